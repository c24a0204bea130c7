//! A hub's configured addresses, and what its DNS names resolve to.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_policy::{HubAddress, HubEntry};
use nestgate_wire::{Role, Timestamp};

use super::Dialer;
use crate::{Event, StoreRequest};

/// The time between lookups while the hub does not answer. A working tunnel needs none.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct AddressList {
    configured: Vec<HubAddress>,
    resolved: BTreeMap<String, Vec<IpAddr>>,
    lookup_at: Timestamp,
}

impl AddressList {
    /// Takes the hub's entry, and returns the addresses to dial.
    pub(super) fn set_entry(
        &mut self,
        role: Role,
        hub: &HubEntry,
        worker_index: u16,
    ) -> Vec<SocketAddr> {
        let addresses =
            if role == Role::Shop { &hub.addresses } else { hub.get_connector_addresses() };
        let add_worker =
            |address: &HubAddress| address.with_port(address.get_port().wrapping_add(worker_index));
        self.configured = addresses.iter().map(add_worker).collect();
        self.resolved.retain(|host, _| addresses.iter().any(|it| it.get_host_name() == Some(host)));
        self.list_addresses()
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self.configured.iter().flat_map(|address| {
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
        if now >= self.names.lookup_at && !self.is_working() {
            self.names.lookup_at = now + LOOKUP_INTERVAL;
            let hosts = self.names.configured.iter().filter_map(HubAddress::get_host_name);
            events
                .extend(hosts.map(|host| Event::Store(StoreRequest::ResolveHost(host.to_owned()))));
        }
    }

    /// Takes the result of any dialer's lookup, and returns whether this hub's addresses changed.
    pub(crate) fn handle_lookup(&mut self, now: Timestamp, host: &str, ips: &[IpAddr]) -> bool {
        let is_own = self.names.configured.iter().any(|it| it.get_host_name() == Some(host));
        if !is_own || self.names.resolved.get(host).is_some_and(|known| known == ips) {
            return false;
        }
        self.names.resolved.insert(host.to_owned(), ips.to_vec());
        self.addresses = self.names.list_addresses();
        self.retry_at = now;
        true
    }
}
