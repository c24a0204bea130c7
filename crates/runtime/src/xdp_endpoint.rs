//! A hub's optional `AF_XDP` path, which works beside its UDP socket (`journal/af-xdp.md`).
//!
//! It takes the IPv4 packets that arrive singly, and sends those that leave singly. It bypasses the
//! routing table: a packet leaves the way that its destination's latest authentic packet came.

use std::net::{SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use etherparse::{EtherType, Ethernet2Header, IpNumber, Ipv4Header, UdpHeader};
use mio::{Interest, Registry};
use nestgate_node::Gateway;
use nestgate_wire::Timestamp;
use nix::net::if_::if_nametoindex;
use rustc_hash::FxHashMap;

use crate::clock::get_time;
use crate::socket::{Message, XdpSocket, attach_xdp_program, register_source};
use crate::worker::Source;

/// Bytes of the Ethernet, IPv4 and UDP headers.
const HEADER_LENGTH: usize = 42;
/// The packets that share one reading of the clock, and those of one iteration of the event loop.
const RECEIVE_BATCH_SIZE: u32 = 32;
const RECEIVE_BUDGET: u32 = 256;
/// Above this many packets, one GSO send through the UDP socket is cheaper.
const MAX_SEND_PACKETS: usize = 2;
/// The table of return routes is emptied at this size. The UDP socket serves unknown destinations,
/// and so sends the responses to handshakes.
const MAX_ROUTE_COUNT: usize = 1 << 16;
/// A return route ends this long after its latest packet, because the peer's packets may now arrive
/// on another interface. A shop queries its hubs every second.
const ROUTE_LIFETIME: Duration = Duration::from_secs(2);

/// The `AF_XDP` socket of one worker.
pub(crate) struct XdpEndpoint {
    socket: XdpSocket,
    port: u16,
    routes: RouteTable,
    pub(crate) is_readable: bool,
    /// The program stays attached while an endpoint exists.
    _program: Arc<OwnedFd>,
}

/// The return route of each peer, and when it expires. Peers behind one NAT differ only in their port.
#[derive(Default)]
struct RouteTable(FxHashMap<SocketAddrV4, (ReturnRoute, Timestamp)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ReturnRoute {
    local_mac: [u8; 6],
    router_mac: [u8; 6],
    local_address: [u8; 4],
}

impl XdpEndpoint {
    /// Opens an endpoint for each worker. Worker `i` has queue `i` of `interface`.
    pub(crate) fn open_all(
        interface: &str,
        first_port: u16,
        worker_count: u16,
    ) -> anyhow::Result<Vec<Self>> {
        let interface_index = if_nametoindex(interface)?;
        let bind = |queue_index| {
            XdpSocket::bind(interface_index, queue_index)
                .with_context(|| format!("cannot bind to queue {queue_index}"))
        };
        let sockets = (0..worker_count.into()).map(bind).collect::<anyhow::Result<Vec<_>>>()?;
        let program = attach_xdp_program(interface_index, first_port, &sockets);
        let program = Arc::new(program.context("cannot attach the XDP program")?);
        let endpoints = sockets.into_iter().zip(first_port..=u16::MAX).map(|(socket, port)| Self {
            socket,
            port,
            routes: RouteTable::default(),
            is_readable: true,
            _program: program.clone(),
        });
        Ok(endpoints.collect())
    }

    pub(crate) fn register(&self, registry: &Registry) -> std::io::Result<()> {
        register_source(registry, &self.socket, Source::Xdp.into(), Interest::READABLE)
    }

    /// Passes at most [`RECEIVE_BUDGET`] packets to `gateway`. Their AEAD tags replace the checksums.
    pub(crate) fn receive(&mut self, gateway: &mut impl Gateway) {
        for _ in 0..RECEIVE_BUDGET / RECEIVE_BATCH_SIZE {
            let now = get_time();
            let count = self.socket.receive_frames(RECEIVE_BATCH_SIZE, |frame| {
                let Some((remote, route, payload)) = parse_frame(frame) else { return };
                if gateway.handle_and_verify_packet(now, remote.into(), payload) {
                    self.routes.insert(now, remote, route);
                }
            });
            self.is_readable = count == RECEIVE_BATCH_SIZE;
            if !self.is_readable {
                break;
            }
        }
    }

    /// Queues `message`, unless the UDP socket must send it. Returns whether it did.
    pub(crate) fn queue_message(&mut self, now: Timestamp, message: Message<'_>) -> bool {
        let SocketAddr::V4(destination) = message.destination else { return false };
        let mut packets = message.payload.chunks(message.segment_size);
        let route = self.routes.get(now, destination).filter(|_| packets.len() <= MAX_SEND_PACKETS);
        // If frames run out within a batch, the receiver's replay check drops the repeated packets.
        route.is_some_and(|route| {
            packets.all(|payload| {
                let header = build_header(route, self.port, destination, payload.len() as u16);
                self.socket.queue_frame(&header, payload)
            })
        })
    }

    pub(crate) fn flush(&mut self) {
        self.socket.flush();
    }
}

impl RouteTable {
    fn insert(&mut self, now: Timestamp, peer: SocketAddrV4, route: ReturnRoute) {
        if self.0.len() == MAX_ROUTE_COUNT {
            self.0.clear();
        }
        self.0.insert(peer, (route, now + ROUTE_LIFETIME));
    }

    fn get(&self, now: Timestamp, peer: SocketAddrV4) -> Option<&ReturnRoute> {
        self.0.get(&peer).filter(|(_, expires_at)| now < *expires_at).map(|(route, _)| route)
    }
}

/// Splits a frame whose protocols the XDP program has checked.
fn parse_frame(frame: &mut [u8]) -> Option<(SocketAddrV4, ReturnRoute, &mut [u8])> {
    let (header, payload) = frame.split_first_chunk_mut::<HEADER_LENGTH>()?;
    let (ethernet, rest) = Ethernet2Header::from_slice(header).ok()?;
    let (source, rest) = rest[12..].split_first_chunk::<4>()?;
    let (&local_address, rest) = rest.split_first_chunk()?;
    let (udp, _) = UdpHeader::from_slice(rest).ok()?;
    let route =
        ReturnRoute { local_mac: ethernet.destination, router_mac: ethernet.source, local_address };
    let payload = payload.get_mut(..usize::from(udp.length).checked_sub(UdpHeader::LEN)?)?;
    Some((SocketAddrV4::new((*source).into(), udp.source_port), route, payload))
}

/// Builds the headers of a packet with DF set and without a UDP checksum, which IPv4 allows.
fn build_header(
    route: &ReturnRoute,
    source_port: u16,
    destination: SocketAddrV4,
    payload_length: u16,
) -> [u8; HEADER_LENGTH] {
    let ethernet = Ethernet2Header {
        source: route.local_mac,
        destination: route.router_mac,
        ether_type: EtherType::IPV4,
    };
    let length = UdpHeader::LEN_U16 + payload_length;
    let mut ip = Ipv4Header {
        total_len: Ipv4Header::MIN_LEN_U16 + length,
        dont_fragment: true,
        time_to_live: 64,
        protocol: IpNumber::UDP,
        source: route.local_address,
        destination: destination.ip().octets(),
        ..Ipv4Header::default()
    };
    ip.header_checksum = ip.calc_header_checksum();
    let udp = UdpHeader { source_port, destination_port: destination.port(), length, checksum: 0 };
    let mut header = [0; HEADER_LENGTH];
    header[..14].copy_from_slice(&ethernet.to_bytes());
    header[14..34].copy_from_slice(&ip.to_bytes());
    header[34..].copy_from_slice(&udp.to_bytes());
    header
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUTE: ReturnRoute =
        ReturnRoute { local_mac: [1; 6], router_mac: [2; 6], local_address: [10, 0, 0, 1] };

    #[test]
    fn parsing_a_built_frame_gives_the_reverse_route() {
        let header = build_header(&ROUTE, 4500, "10.0.0.2:7".parse().unwrap(), 3);
        let mut frame = [&header[..], b"abc", b"padding"].concat();
        let (remote, reverse, payload) = parse_frame(&mut frame).unwrap();
        assert_eq!((remote, &*payload), ("10.0.0.1:4500".parse().unwrap(), &b"abc"[..]));
        let expected =
            ReturnRoute { local_mac: [2; 6], router_mac: [1; 6], local_address: [10, 0, 0, 2] };
        assert_eq!(reverse, expected);
        assert!(parse_frame(&mut frame[..HEADER_LENGTH + 2]).is_none());
    }

    #[test]
    fn route_expires_without_packets() {
        let (mut routes, peer) = (RouteTable::default(), "10.0.0.2:7".parse().unwrap());
        routes.insert(Timestamp::ZERO, peer, ROUTE);
        assert_eq!(routes.get(Timestamp::ZERO + ROUTE_LIFETIME / 2, peer), Some(&ROUTE));
        assert_eq!(routes.get(Timestamp::ZERO + ROUTE_LIFETIME, peer), None);
    }
}
