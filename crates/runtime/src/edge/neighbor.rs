//! Tells whether a packet would leave at once, or wait for ARP or neighbor discovery.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ipnet::IpNet;
use mio::{Interest, Registry};
use nestgate_wire::{SpareCapacity, Timestamp};
use netlink_packet_core::{NLM_F_ACK, NLM_F_CREATE};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourFlags, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteType, RouteVia,
};
use rustc_hash::FxHashMap;
use socket2::Type;
use tracing::debug;

use crate::event_source::{Source, register_source};
use crate::netlink::{HEADER_LENGTH, Monitor, RouteSocket, build_route_query, find_attribute};
use crate::socket::create_socket;

/// How long a usable entry is trusted, unless a notification invalidates it.
const RESOLVED_LIFETIME: Duration = Duration::from_secs(5);
/// The length of `ndmsg`, and of `rtmsg`.
const FAMILY_HEADER_LENGTH: usize = 12;
const LOOPBACK_INDEX: u32 = 1;
/// How often an unresolved address is queried again: the first, and the longest interval.
const QUERY_INTERVALS: [Duration; 2] = [Duration::from_micros(500), Duration::from_millis(20)];
/// The discard service (RFC 863). An empty datagram to it makes the kernel resolve the next hop.
const DISCARD_PORT: u16 = 9;
/// The neighbor states that have a link-layer address.
const VALID_STATES: u16 = libc::NUD_PERMANENT
    | libc::NUD_NOARP
    | libc::NUD_REACHABLE
    | libc::NUD_STALE
    | libc::NUD_DELAY
    | libc::NUD_PROBE;

/// A cache of the kernel's answers, with at most one entry per pair of addresses in use.
pub(super) struct Neighbors {
    netlink: RouteSocket,
    monitor: Monitor,
    mark: Option<u32>,
    /// By source and destination. Multipath routes and routing rules read both. The destination
    /// has the interface index of a link-local address, or 0.
    entries: FxHashMap<(IpAddr, IpAddr, u32), Entry>,
    /// Whether each address that was asked about since the last expiry is the host's own.
    local_addresses: FxHashMap<IpAddr, bool>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// When the address was first found unresolved; `None` if it is resolved.
    unresolved_since: Option<Timestamp>,
    expires_at: Timestamp,
    next_hop: Option<NextHop>,
}

impl Entry {
    fn get_resolved_end(&self) -> Timestamp {
        if self.unresolved_since.is_none() { self.expires_at } else { Timestamp::ZERO }
    }
}

/// What a notification can have invalidated.
enum Change {
    /// This next hop has no link-layer address any more.
    Neighbor(NextHop),
    /// The route to these destinations.
    Route(IpNet),
    /// The routes through the interface with this index.
    Link(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NextHop {
    interface_index: u32,
    address: IpAddr,
}

impl NextHop {
    fn build_message(self) -> NeighbourMessage {
        let mut message = NeighbourMessage::default();
        message.header.family = self.address.into();
        message.header.ifindex = self.interface_index;
        message.attributes.push(NeighbourAttribute::Destination(self.address.into()));
        message
    }
}

impl Neighbors {
    pub(super) fn open(registry: &Registry, mark: Option<u32>) -> io::Result<Self> {
        let groups = libc::RTMGRP_NEIGH
            | libc::RTMGRP_LINK
            | libc::RTMGRP_IPV4_ROUTE
            | libc::RTMGRP_IPV6_ROUTE;
        let monitor = Monitor::open(libc::NETLINK_ROUTE, groups as u32)?;
        let token = Source::NetworkChange.into();
        register_source(registry, monitor.get_socket(), token, Interest::READABLE)?;
        Ok(Self {
            netlink: RouteSocket::open()?,
            monitor,
            mark,
            entries: FxHashMap::default(),
            local_addresses: FxHashMap::default(),
        })
    }

    /// Returns until when the next hop from `source` toward `destination` counts as resolved, unless
    /// [`handle_changes`](Self::handle_changes) returns true. If it is not, resolution is started.
    pub(super) fn resolve_next_hop(
        &mut self,
        now: Timestamp,
        source: IpAddr,
        destination: SocketAddr,
    ) -> Timestamp {
        let (address, scope) = match destination {
            SocketAddr::V6(it) if it.ip().is_unicast_link_local() => {
                (destination.ip(), it.scope_id())
            }
            _ => (destination.ip(), 0),
        };
        let previous = self.entries.get(&(source, address, scope)).copied();
        if let Some(entry) = previous.filter(|entry| now < entry.expires_at) {
            return entry.get_resolved_end();
        }
        // Without a route, the write itself fails at once.
        let next_hop = self.query_next_hop(source, address, scope);
        let state = next_hop.map_or(libc::NUD_NOARP, |hop| self.query_state(hop));
        let expires_at = now + RESOLVED_LIFETIME;
        let mut entry = Entry { unresolved_since: None, expires_at, next_hop };
        if state & VALID_STATES == 0 {
            if state != libc::NUD_INCOMPLETE
                && let Some(Err(error)) = next_hop.map(|hop| self.start_resolution(address, hop))
            {
                debug!(%address, %error, "cannot start address resolution");
            }
            let since = previous.and_then(|entry| entry.unresolved_since).unwrap_or(now);
            let interval = (now - since).clamp(QUERY_INTERVALS[0], QUERY_INTERVALS[1]);
            entry = Entry { unresolved_since: Some(since), expires_at: now + interval, ..entry };
        }
        self.entries.insert((source, address, scope), entry);
        entry.get_resolved_end()
    }

    /// Reads the kernel's notifications, and removes the resolved entries that they invalidate.
    /// Returns whether there were any.
    pub(super) fn handle_changes(&mut self) -> bool {
        let (mut lost_hops, entry_count) = (BTreeSet::new(), self.entries.len());
        let has_overflowed = self.monitor.take_changes(|kind, message| {
            let Some(change) = parse_change(kind, message) else { return false };
            self.entries.retain(|(_, destination, _), entry| {
                let is_affected = match change {
                    _ if entry.unresolved_since.is_some() => false,
                    Change::Neighbor(hop) => entry.next_hop == Some(hop),
                    Change::Route(prefix) => prefix.contains(destination),
                    Change::Link(index) => {
                        entry.next_hop.is_some_and(|hop| hop.interface_index == index)
                    }
                };
                lost_hops.extend(entry.next_hop.filter(|_| is_affected));
                !is_affected
            });
            false
        });
        if has_overflowed {
            let resolved = self.entries.extract_if(|_, entry| entry.unresolved_since.is_none());
            lost_hops.extend(resolved.filter_map(|(_, entry)| entry.next_hop));
        }
        // A datagram that was written between the change and its notification waits in the kernel's
        // entry. Deleting the entry discards it.
        for hop in lost_hops.into_iter().filter(|it| self.query_state(*it) == libc::NUD_INCOMPLETE)
        {
            let request = RouteNetlinkMessage::DelNeighbour(hop.build_message());
            if let Err(error) = self.netlink.send_request(request, NLM_F_ACK, drop) {
                debug!(address = %hop.address, %error, "cannot delete a neighbor entry");
            }
        }
        self.entries.len() < entry_count
    }

    pub(super) fn is_local(&mut self, address: IpAddr) -> bool {
        self.local_addresses.get(&address).copied().unwrap_or_else(|| {
            let route = self.query_route(address, &[]);
            let is_local = route.is_some_and(|route| route.header.kind == RouteType::Local);
            self.local_addresses.insert(address, is_local);
            is_local
        })
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.local_addresses.clear();
        self.entries.retain(|_, entry| now < entry.expires_at);
        self.entries.release_spare_capacity();
    }

    fn start_resolution(&self, address: IpAddr, next_hop: NextHop) -> io::Result<()> {
        let mut request = next_hop.build_message();
        request.header.flags = NeighbourFlags::Use;
        let request = RouteNetlinkMessage::NewNeighbour(request);
        self.netlink.send_request(request, NLM_F_ACK | NLM_F_CREATE, drop).or_else(|_| {
            // A gateway with only forwards has no CAP_NET_ADMIN.
            let socket = create_socket(address, Type::DGRAM, None, self.mark)?;
            socket.send_to(&[], &SocketAddr::new(address, DISCARD_PORT).into()).map(drop)
        })
    }

    fn query_route(&self, address: IpAddr, selectors: &[RouteAttribute]) -> Option<RouteMessage> {
        let mut request = build_route_query(address);
        if !selectors.is_empty() {
            request.header.source_prefix_length = request.header.destination_prefix_length;
            request.attributes.extend_from_slice(selectors);
        }
        request.attributes.extend(self.mark.map(RouteAttribute::Mark));
        match self.query_kernel(RouteNetlinkMessage::GetRoute(request))? {
            RouteNetlinkMessage::NewRoute(route) => Some(route),
            _ => None,
        }
    }

    /// Returns `None` for a local address. `scope` is the interface index of a link-local one, or 0.
    fn query_next_hop(&self, source: IpAddr, address: IpAddr, scope: u32) -> Option<NextHop> {
        // IPv4 accepts a source that is not local only in the query for a forwarded packet, which
        // in turn needs forwarding and passes the reverse-path filter.
        let selectors =
            [RouteAttribute::Source(source.into()), RouteAttribute::Iif(LOOPBACK_INDEX)];
        let scoped = [RouteAttribute::Source(source.into()), RouteAttribute::Oif(scope)];
        let route = [if scope == 0 { &selectors[..1] } else { &scoped }, &selectors, &[]]
            .into_iter()
            .find_map(|selectors| self.query_route(address, selectors))?;
        let (mut interface_index, mut next_hop) = (None, address);
        for attribute in route.attributes {
            match attribute {
                RouteAttribute::Oif(index) => interface_index = Some(index),
                RouteAttribute::Gateway(RouteAddress::Inet(hop)) => next_hop = hop.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(hop))
                | RouteAttribute::Via(RouteVia::Inet6(hop)) => next_hop = hop.into(),
                _ => {}
            }
        }
        (route.header.kind == RouteType::Unicast)
            .then_some(NextHop { interface_index: interface_index?, address: next_hop })
    }

    fn query_state(&self, next_hop: NextHop) -> u16 {
        let request = next_hop.build_message();
        match self.query_kernel(RouteNetlinkMessage::GetNeighbour(request)) {
            Some(RouteNetlinkMessage::NewNeighbour(entry)) => entry.header.state.into(),
            // In IPv4, all next hops of a point-to-point interface share one entry.
            _ if self.needs_no_resolution(next_hop.interface_index) => libc::NUD_NOARP,
            _ => libc::NUD_NONE,
        }
    }

    fn needs_no_resolution(&self, interface_index: u32) -> bool {
        let mask = (libc::IFF_POINTOPOINT | libc::IFF_NOARP | libc::IFF_LOOPBACK) as u32;
        self.netlink.get_link_flags(interface_index).is_ok_and(|flags| flags & mask != 0)
    }

    fn query_kernel(&self, request: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
        let mut answer = None;
        self.netlink.send_request(request, 0, |message| answer = Some(message)).ok()?;
        answer
    }
}

/// Reads only the needed fields, so that an unknown attribute cannot hide a change.
fn parse_change(kind: u16, message: &[u8]) -> Option<Change> {
    let (header, attributes) =
        message.get(HEADER_LENGTH..)?.split_first_chunk::<FAMILY_HEADER_LENGTH>()?;
    // `ndmsg` and `ifinfomsg` have the index at the same offset.
    let interface_index = u32::from_ne_bytes(header.as_chunks().0[1]);
    let find_address = |kind| {
        let bytes = find_attribute(attributes, kind);
        match i32::from(header[0]) {
            libc::AF_INET => Some(IpAddr::from(*bytes.unwrap_or(&[0; 4]).as_array::<4>()?)),
            libc::AF_INET6 => Some(IpAddr::from(*bytes.unwrap_or(&[0; 16]).as_array::<16>()?)),
            _ => None,
        }
    };
    let is_usable = u16::from_ne_bytes([header[8], header[9]]) & VALID_STATES != 0;
    match kind {
        libc::RTM_NEWNEIGH if is_usable => None,
        libc::RTM_NEWNEIGH | libc::RTM_DELNEIGH => Some(Change::Neighbor(NextHop {
            interface_index,
            address: find_address(libc::NDA_DST)?,
        })),
        libc::RTM_NEWROUTE | libc::RTM_DELROUTE => {
            IpNet::new(find_address(libc::RTA_DST)?, header[1]).ok().map(Change::Route)
        }
        libc::RTM_NEWLINK | libc::RTM_DELLINK => Some(Change::Link(interface_index)),
        _ => None,
    }
}
