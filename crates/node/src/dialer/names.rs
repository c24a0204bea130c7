//! A hub's configured addresses, and what its DNS names resolve to.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_policy::{HubAddress, HubEntry};
use nestgate_tunnel::Tunnel;
use nestgate_wire::{Role, Timestamp};

use super::Dialer;
use crate::{Event, StoreRequest};

/// The time between lookups while the hub does not answer.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// A working tunnel needs lookups only while a name has no answer, or only the fallback responds. The
/// time between those doubles up to this.
const MAX_WORKING_LOOKUP_INTERVAL: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(super) struct AddressList {
    configured: Vec<HubAddress>,
    /// The addresses of the [fallback](super::fallback) that `configured` lacks.
    fallback: Vec<HubAddress>,
    resolved: BTreeMap<String, Vec<IpAddr>>,
    /// The working addresses that the driver has been told about since the latest answer.
    confirmed: Vec<IpAddr>,
    looked_up_at: Option<Timestamp>,
    working_interval: Duration,
}

impl AddressList {
    pub(super) fn set_entry(&mut self, role: Role, hub: &HubEntry, worker_index: u16) {
        let addresses =
            if role == Role::Shop { &hub.addresses } else { hub.get_connector_addresses() };
        let add_worker =
            |address: &HubAddress| address.with_port(address.get_port().wrapping_add(worker_index));
        self.configured = addresses.iter().map(add_worker).collect();
        self.working_interval = Duration::ZERO;
        let hosts: Vec<_> = self.iter_hosts().map(str::to_owned).collect();
        self.resolved.retain(|host, _| hosts.contains(host));
    }

    pub(super) fn set_fallback(&mut self, addresses: Vec<HubAddress>) {
        self.fallback.clear();
        for address in addresses {
            if !self.configured.contains(&address) && !self.fallback.contains(&address) {
                self.fallback.push(address);
            }
        }
    }

    pub(super) fn has_fallback(&self) -> bool {
        !self.fallback.is_empty()
    }

    fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        self.configured.iter().chain(&self.fallback).filter_map(HubAddress::get_host_name)
    }

    pub(super) fn list_addresses(&self, is_fallback: bool) -> Vec<SocketAddr> {
        let addresses = if is_fallback { &self.fallback } else { &self.configured };
        let addresses = addresses.iter().flat_map(|address| {
            let ips = address.get_host_name().and_then(|host| self.resolved.get(host));
            let resolved =
                ips.into_iter().flatten().map(|ip| SocketAddr::new(*ip, address.get_port()));
            resolved.chain(address.get_socket_address())
        });
        addresses.collect()
    }
}

impl Dialer {
    /// Asks the driver to resolve the hub's names, if that is due.
    pub(crate) fn request_lookups(&mut self, now: Timestamp, events: &mut VecDeque<Event>) {
        self.confirm_addresses(events);
        let (is_working, names) = (self.is_working(), &mut self.names);
        if !is_working {
            names.working_interval = Duration::ZERO;
        }
        let interval = names.working_interval.max(LOOKUP_INTERVAL);
        let mut hosts = names.configured.iter().filter_map(HubAddress::get_host_name);
        let is_needed = !is_working
            || self.fallback.used_since.is_some()
            || hosts.any(|host| !names.resolved.contains_key(host));
        if is_needed && names.looked_up_at.is_none_or(|at| now - at >= interval) {
            names.looked_up_at = Some(now);
            names.working_interval = (2 * interval).min(MAX_WORKING_LOOKUP_INTERVAL);
            let hosts = self.names.iter_hosts();
            events
                .extend(hosts.map(|host| Event::Store(StoreRequest::ResolveHost(host.to_owned()))));
        }
    }

    fn confirm_addresses(&mut self, events: &mut VecDeque<Event>) {
        let AddressList { resolved, confirmed, .. } = &mut self.names;
        let paths = self.tunnel.iter().flat_map(Tunnel::iter_paths);
        for (_, path) in paths.filter(|(_, path)| path.is_up()) {
            let ip = path.get_address().remote.ip();
            let hosts = resolved.iter().filter(|(_, ips)| ips.contains(&ip));
            if !confirmed.contains(&ip) && hosts.clone().next().is_some() {
                confirmed.push(ip);
                let requests =
                    hosts.map(|(host, _)| StoreRequest::ConfirmAddress { host: host.clone(), ip });
                events.extend(requests.map(Event::Store));
            }
        }
    }

    /// Takes the result of any dialer's lookup, and returns whether this hub's addresses changed.
    pub(crate) fn handle_lookup(&mut self, now: Timestamp, host: &str, ips: &[IpAddr]) -> bool {
        let is_own = self.names.iter_hosts().any(|it| it == host);
        if !is_own || self.names.resolved.get(host).is_some_and(|known| known == ips) {
            return false;
        }
        self.names.resolved.insert(host.to_owned(), ips.to_vec());
        self.names.confirmed.clear();
        self.apply_target();
        self.retry_at = now;
        true
    }
}
