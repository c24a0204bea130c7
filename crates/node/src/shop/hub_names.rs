//! Resolves the names of all of a shop's hubs in advance. The driver saves each answer, so a failover
//! or a restart needs no DNS server (`journal/bug-hub-names-resolved-too-late.md`).

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::hub_pool::HubPool;
use crate::{Event, StoreRequest};

/// The time between lookups of a name without an answer doubles within this range.
const RETRY_INTERVAL: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(1800);
/// The time between lookups of a name with one. A hub that does not answer has its own lookups.
const REFRESH_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct HubNames(BTreeMap<String, NameState>);

#[derive(Default)]
struct NameState {
    ips: Option<Vec<IpAddr>>,
    lookup_at: Timestamp,
    retry_interval: Duration,
}

impl HubNames {
    pub(super) fn handle_lookup(&mut self, now: Timestamp, host: &str, ips: &[IpAddr]) {
        if let Some(state) = self.0.get_mut(host) {
            (state.ips, state.lookup_at) = (Some(ips.to_vec()), now + REFRESH_INTERVAL);
        }
    }

    /// Requests the lookups that are due, and gives the known answers to new links.
    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        pool: &mut HubPool,
        events: &mut VecDeque<Event>,
    ) {
        let addresses = pool.iter_entries().flat_map(|(_, hub)| &hub.addresses);
        let hosts: Vec<_> = addresses.filter_map(|address| address.get_host_name()).collect();
        self.0.retain(|host, _| hosts.contains(&host.as_str()));
        for host in hosts {
            if !self.0.contains_key(host) {
                self.0.insert(host.to_owned(), NameState::default());
            }
        }
        for (host, state) in &mut self.0 {
            if now >= state.lookup_at {
                state.retry_interval =
                    (2 * state.retry_interval).clamp(RETRY_INTERVAL.start, RETRY_INTERVAL.end);
                state.lookup_at = now + state.retry_interval;
                events.push_back(Event::Store(StoreRequest::ResolveHost(host.clone())));
            }
            if let Some(ips) = &state.ips {
                pool.links
                    .iter_mut()
                    .for_each(|link| _ = link.dialer.handle_lookup(now, host, ips));
            }
        }
    }
}
