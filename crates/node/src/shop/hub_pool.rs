//! The hubs that a shop knows, and the tunnels that it keeps: one active, one standby.

mod search;

use std::time::Duration;

use nestgate_cluster::{MOVE_DELAY, SiteId, compute_rank};
use nestgate_policy::{HubAddress, HubEntry};
use nestgate_proxy::LONG_RTT;
use nestgate_tunnel::Tunnel;
use nestgate_wire::{GatewayId, Role, Timestamp};
use rand::rngs::StdRng;

use self::search::{DialSchedule, Search};
use super::hub_link::{HubLink, update_states};
use super::hub_stalls::compare_stalls;
use crate::message::ConnectorReport;
use crate::select_worker;
use crate::stall_counter::StallCounter;

/// The number of healthy hubs to keep tunnels with. From [`LONG_RTT`] it is one more, because a dial
/// after the failure of two would end too late.
const HEALTHY_HUB_COUNT: usize = 2;
/// A hub that is not healthy gets this long before the next is dialled too: with a working active
/// hub, and without one.
const DIAL_GRACE: Duration = Duration::from_secs(2);
const URGENT_DIAL_GRACE: Duration = Duration::from_millis(250);
/// The same at the start, for a hub that has not answered the handshake: over a satellite's RTT.
const START_DIAL_GRACE: Duration = Duration::from_millis(750);
/// The same for a hub that has answered before, so that a second failure finds a new standby.
const REPLACEMENT_DIAL_GRACE: Duration = Duration::from_millis(500);
/// A shop tries this many hubs of a site before it takes the site for failed.
const MAX_DIALS_PER_SITE: usize = 3;
/// A tunnel that is no longer needed stays this long, for the packets in flight.
const LINGER: Duration = Duration::from_secs(3);

pub(super) struct HubPool {
    shop: GatewayId,
    /// The hubs of the configuration file. No policy removes them, so none cuts the control channel.
    configured: Vec<HubEntry>,
    /// Every known hub, most preferred first.
    entries: Vec<(GatewayId, HubEntry)>,
    /// The hubs of each site in `entries`, without those that are only a last resort.
    sites: Vec<(SiteId, Vec<usize>)>,
    /// The sites that need a tunnel, whatever the active hub and the standby are.
    pub(super) probed_sites: Vec<SiteId>,
    /// Whether the shop's first flows wait for the RTT of a site.
    pub(super) is_measuring: bool,
    /// In the order of `entries`.
    pub(super) links: Vec<HubLink>,
    searches: Vec<Search>,
    route_search: Option<DialSchedule>,
    /// Whether the fastest uplink that has last worked has an RTT of at least [`LONG_RTT`].
    pub(super) has_long_rtt: bool,
    pub(super) shop_stalls: StallCounter,
}

/// One run of [`HubPool::update_links`].
struct DialRound {
    now: Timestamp,
    active: Option<GatewayId>,
    /// Whether no hub is healthy.
    is_urgent: bool,
    /// The number of usable hubs that are still needed.
    missing_count: usize,
    /// Only the first deficient hub is replaced, so that a fault of all causes no storm of handshakes.
    has_deficient: bool,
    /// Indexes of the entries.
    visited: Vec<usize>,
    dial_at: Timestamp,
}

/// The state of a dialled hub, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DialResult {
    Failed,
    /// It works, but the shop needs a further hub.
    Replaced,
    /// It is not healthy, and its grace period has not ended.
    Pending,
    Healthy,
}

impl HubPool {
    pub(super) fn new(shop: GatewayId, configured: Vec<HubEntry>) -> Self {
        let mut pool = Self {
            shop,
            configured,
            entries: Vec::new(),
            sites: Vec::new(),
            probed_sites: Vec::new(),
            is_measuring: false,
            links: Vec::new(),
            searches: Vec::new(),
            route_search: None,
            has_long_rtt: false,
            shop_stalls: StallCounter::default(),
        };
        pool.set_policy_hubs([]);
        pool
    }

    /// Takes the policy's hubs, most preferred first. Hubs that only the configuration lists come
    /// last, in the order of the rendezvous hash.
    pub(super) fn set_policy_hubs<'a>(&mut self, hubs: impl IntoIterator<Item = &'a HubEntry>) {
        let make_entry = |hub: &HubEntry| (hub.key.derive_id(), hub.clone());
        self.entries = hubs.into_iter().map(make_entry).collect();
        let listed_count = self.entries.len();
        let is_unlisted = |hub: &&HubEntry| self.entries.iter().all(|it| it.1.key != hub.key);
        let mut unlisted =
            Vec::from_iter(self.configured.iter().filter(is_unlisted).map(make_entry));
        unlisted.sort_by_cached_key(|(id, _)| compute_rank(self.shop, *id));
        self.entries.append(&mut unlisted);
        self.sites.clear();
        let count = if listed_count == 0 { self.entries.len() } else { listed_count };
        for (index, (_, hub)) in self.entries[..count].iter().enumerate() {
            let site = SiteId::from_name(&hub.site);
            match self.sites.iter_mut().find(|known| known.0 == site) {
                Some((_, indexes)) => indexes.push(index),
                None => self.sites.push((site, vec![index])),
            }
        }
        for link in &mut self.links {
            if let Some((_, hub)) = self.entries.iter().find(|entry| entry.0 == link.dialer.hub) {
                link.site = SiteId::from_name(&hub.site);
                link.dialer.update_entry(Role::Shop, hub, select_worker(self.shop, hub.workers));
                link.dialer.set_fallback_addresses(list_fallback_addresses(hub, &self.configured));
            }
        }
        self.sort_links();
    }

    /// Every known hub: those of the policy, and those that only the configuration lists.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &(GatewayId, HubEntry)> {
        self.entries.iter()
    }

    /// Dials `hub` unless it has a link, which then stays for `LINGER`.
    pub(super) fn keep_link(&mut self, now: Timestamp, hub: &HubEntry, rng: &mut StdRng) {
        match self.find_link_mut(hub.key.derive_id()) {
            Some(link) => link.needed_at = now,
            None => self.links.push(create_link(now, self.shop, hub, &self.configured, rng)),
        }
    }

    /// What the hubs that answer say about `connector`.
    pub(super) fn iter_reports(
        &self,
        connector: GatewayId,
    ) -> impl Iterator<Item = &ConnectorReport> {
        let working = self.links.iter().filter(|link| link.dialer.is_working());
        working.filter_map(move |link| link.find_report(connector))
    }

    pub(super) fn find_link(&self, hub: GatewayId) -> Option<&HubLink> {
        self.links.iter().find(|link| link.dialer.hub == hub)
    }

    pub(super) fn find_link_mut(&mut self, hub: GatewayId) -> Option<&mut HubLink> {
        self.links.iter_mut().find(|link| link.dialer.hub == hub)
    }

    /// The most preferred hub beside `active` that reaches `connector`: unimpaired, and in another
    /// site, if there is one.
    pub(super) fn find_standby(
        &self,
        active: GatewayId,
        connector: GatewayId,
    ) -> Option<GatewayId> {
        let active_site = self.find_link(active).map(|link| link.site);
        let others = self.links.iter().filter(|link| link.dialer.hub != active);
        others
            .filter(|link| link.is_healthy() && link.can_reach(connector) && !link.is_saturated())
            .min_by_key(|link| (link.compute_rank(&[]), Some(link.site) == active_site))
            .map(|link| link.dialer.hub)
    }

    /// Dials hubs in order until two are healthy, in different sites if possible, and drops the other
    /// tunnels. Returns when the next hub is dialled if none answers.
    pub(super) fn update_links(
        &mut self,
        now: Timestamp,
        active: Option<GatewayId>,
        rng: &mut StdRng,
    ) -> Timestamp {
        compare_stalls(now, &mut self.links, &self.shop_stalls);
        update_states(now, &mut self.links);
        if let Some(link) = active.and_then(|hub| self.find_link_mut(hub)) {
            link.needed_at = now;
        }
        let is_urgent = !self.links.iter().any(HubLink::is_healthy);
        let rtt = self.links.iter().filter_map(HubLink::get_fastest_rtt).min();
        // The first handshake shows a long RTT one round trip before the first feedback does.
        let rtt = rtt.or_else(|| {
            let new =
                self.links.iter().filter(|it| it.answer.is_none() && it.dialer.tunnel.is_some());
            new.map(|link| now - link.dialled_at).min().filter(|&time| time >= LONG_RTT)
        });
        self.has_long_rtt = rtt.map_or(self.has_long_rtt, |rtt| rtt >= LONG_RTT);
        let mut round = DialRound {
            now,
            active,
            is_urgent,
            missing_count: HEALTHY_HUB_COUNT + usize::from(self.has_long_rtt),
            has_deficient: false,
            visited: Vec::new(),
            dial_at: Timestamp::MAX,
        };
        for position in 0..self.sites.len() {
            if round.missing_count > 0 || self.probed_sites.contains(&self.sites[position].0) {
                self.dial_site(&mut round, position, rng);
            }
        }
        for index in 0..self.entries.len() {
            if round.missing_count > 0
                && !round.visited.contains(&index)
                && self.dial_hub(&mut round, index, rng) >= DialResult::Pending
            {
                round.missing_count -= 1;
            }
        }
        self.links.retain(|link| now - link.needed_at < LINGER);
        let tunnels = self.links.iter().flat_map(|link| &link.dialer.tunnel);
        let needs_metered =
            tunnels.flat_map(Tunnel::iter_paths).all(|(_, path)| path.is_metered || !path.is_up());
        for link in &mut self.links {
            link.dialer.is_urgent = is_urgent;
            link.dialer.needs_metered = needs_metered;
        }
        self.sort_links();
        round.dial_at
    }

    /// Keeps a tunnel to the first usable hub of the site at `position`.
    fn dial_site(&mut self, round: &mut DialRound, position: usize, rng: &mut StdRng) {
        let mut has_failure = false;
        for attempt in 0..self.sites[position].1.len().min(MAX_DIALS_PER_SITE) {
            let index = self.sites[position].1[attempt];
            match self.dial_hub(round, index, rng) {
                DialResult::Replaced => {}
                DialResult::Failed => has_failure = true,
                // The whole site may have failed, so the shop dials the next one too.
                DialResult::Pending if has_failure && !round.is_urgent => return,
                DialResult::Pending | DialResult::Healthy => {
                    round.missing_count = round.missing_count.saturating_sub(1);
                    return;
                }
            }
        }
    }

    /// Keeps a tunnel to the entry at `index`.
    fn dial_hub(&mut self, round: &mut DialRound, index: usize, rng: &mut StdRng) -> DialResult {
        let (now, (id, hub)) = (round.now, &self.entries[index]);
        let position =
            self.links.iter().position(|link| link.dialer.hub == *id).unwrap_or_else(|| {
                self.links.push(create_link(now, self.shop, hub, &self.configured, rng));
                self.links.len() - 1
            });
        let link = &mut self.links[position];
        link.needed_at = now;
        round.visited.push(index);
        let grace = match (&link.answer, &link.dialer.tunnel) {
            _ if round.is_urgent && round.active.is_some() => URGENT_DIAL_GRACE,
            (Some(_), _) => REPLACEMENT_DIAL_GRACE,
            (None, None) if round.is_urgent => START_DIAL_GRACE,
            (None, None) if self.is_measuring && !self.has_long_rtt => URGENT_DIAL_GRACE,
            (None, _) => DIAL_GRACE,
        };
        let grace_ends_at = link.get_change_time() + grace;
        // The shop needs another hub of its site before it leaves a full one, and until it returns.
        let lacks_capacity = link.site == self.sites[0].0
            && !link.is_saturated()
            && match round.active == Some(*id) {
                true => link.load.get_full_time(now) >= Some(MOVE_DELAY.start / 2),
                false => !link.load.has_capacity(now),
            }
            && self.sites[0].1.len() > 1;
        if (link.is_deficient() || lacks_capacity)
            && !std::mem::replace(&mut round.has_deficient, true)
        {
            DialResult::Replaced
        } else if link.is_healthy() {
            DialResult::Healthy
        } else if now < grace_ends_at {
            round.dial_at = round.dial_at.min(grace_ends_at);
            DialResult::Pending
        } else {
            // Each round of new hubs is twice as large as the one that has not answered.
            round.missing_count += usize::from(round.is_urgent && link.answer.is_none());
            DialResult::Failed
        }
    }

    fn sort_links(&mut self) {
        let find_position =
            |link: &HubLink| self.entries.iter().position(|entry| entry.0 == link.dialer.hub);
        self.links.sort_by_key(|link| find_position(link).unwrap_or(usize::MAX));
    }
}

fn create_link(
    now: Timestamp,
    shop: GatewayId,
    hub: &HubEntry,
    configured: &[HubEntry],
    rng: &mut StdRng,
) -> HubLink {
    let mut link = HubLink::new(now, shop, hub, rng);
    link.dialer.set_fallback_addresses(list_fallback_addresses(hub, configured));
    link
}

/// The addresses of worker 0 of `hub`, by its entry and by the shop's file.
fn list_fallback_addresses(hub: &HubEntry, configured: &[HubEntry]) -> Vec<HubAddress> {
    let entries = std::iter::once(hub).chain(configured.iter().filter(|it| it.key == hub.key));
    entries.flat_map(|entry| entry.addresses.clone()).collect()
}
