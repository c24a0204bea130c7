//! Tells whether a packet would leave at once, or wait for ARP or neighbor discovery.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_wire::Timestamp;
use netlink_packet_core::{NLM_F_ACK, NLM_F_CREATE};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourFlags, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteType, RouteVia,
};
use rustc_hash::FxHashMap;
use socket2::Type;
use tracing::debug;

use crate::netlink::RouteSocket;
use crate::socket::create_socket;

/// How long a usable entry is trusted. The kernel probes an entry for 3 s before it fails.
const RESOLVED_LIFETIME: Duration = Duration::from_millis(500);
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

/// A cache of the kernel's answers, with at most one entry per application address in use.
pub(super) struct Neighbors {
    netlink: RouteSocket,
    mark: Option<u32>,
    entries: FxHashMap<IpAddr, Entry>,
    /// Whether each address that was asked about since the last expiry is the host's own.
    local_addresses: FxHashMap<IpAddr, bool>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// When the address was first found unresolved; `None` if it is resolved.
    unresolved_since: Option<Timestamp>,
    expires_at: Timestamp,
}

#[derive(Clone, Copy)]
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
    pub(super) fn open(mark: Option<u32>) -> io::Result<Self> {
        let netlink = RouteSocket::open()?;
        Ok(Self {
            netlink,
            mark,
            entries: FxHashMap::default(),
            local_addresses: FxHashMap::default(),
        })
    }

    /// Whether the next hop toward `address` is resolved. If it is not, resolution is started.
    pub(super) fn is_resolved(&mut self, now: Timestamp, address: IpAddr) -> bool {
        let previous = self.entries.get(&address).copied();
        if let Some(entry) = previous.filter(|entry| now < entry.expires_at) {
            return entry.unresolved_since.is_none();
        }
        // Without a route, the write itself fails at once.
        let next_hop = self.query_next_hop(address);
        let state = next_hop.map_or(libc::NUD_NOARP, |hop| self.query_state(hop));
        let mut entry = Entry { unresolved_since: None, expires_at: now + RESOLVED_LIFETIME };
        if state & VALID_STATES == 0 {
            if state != libc::NUD_INCOMPLETE
                && let Some(Err(error)) = next_hop.map(|hop| self.start_resolution(address, hop))
            {
                debug!(%address, %error, "cannot start address resolution");
            }
            let since = previous.and_then(|entry| entry.unresolved_since).unwrap_or(now);
            let interval = (now - since).clamp(QUERY_INTERVALS[0], QUERY_INTERVALS[1]);
            entry = Entry { unresolved_since: Some(since), expires_at: now + interval };
        }
        self.entries.insert(address, entry);
        entry.unresolved_since.is_none()
    }

    pub(super) fn is_local(&mut self, address: IpAddr) -> bool {
        self.local_addresses.get(&address).copied().unwrap_or_else(|| {
            let route = self.query_route(address);
            let is_local = route.is_some_and(|route| route.header.kind == RouteType::Local);
            self.local_addresses.insert(address, is_local);
            is_local
        })
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.local_addresses.clear();
        self.entries.retain(|_, entry| now < entry.expires_at);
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

    fn query_route(&self, address: IpAddr) -> Option<RouteMessage> {
        let mut request = RouteMessage::default();
        request.header.address_family = address.into();
        request.header.destination_prefix_length = if address.is_ipv4() { 32 } else { 128 };
        request.attributes.push(RouteAttribute::Destination(address.into()));
        request.attributes.extend(self.mark.map(RouteAttribute::Mark));
        match self.query_kernel(RouteNetlinkMessage::GetRoute(request))? {
            RouteNetlinkMessage::NewRoute(route) => Some(route),
            _ => None,
        }
    }

    /// Returns `None` for a local address.
    fn query_next_hop(&self, address: IpAddr) -> Option<NextHop> {
        let route = self.query_route(address)?;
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
            _ => libc::NUD_NONE,
        }
    }

    fn query_kernel(&self, request: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
        let mut answer = None;
        self.netlink.send_request(request, 0, |message| answer = Some(message)).ok()?;
        answer
    }
}
