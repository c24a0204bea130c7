//! The packets of proxied TCP connections that pass through the TUN device.

use std::net::SocketAddr;

use etherparse::{IpNumber, IpSlice, LaxIpSlice, PacketBuilder, TcpSlice};
use nestgate_wire::FlowTuple;
use serde::{Deserialize, Serialize};

/// The bytes of an ICMP error before the quoted packet.
const ICMP_HEADER_LENGTH: usize = 8;
const HOP_LIMIT: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TcpPacket {
    Syn(Syn),
    SynAck(SynAck),
    /// An ICMP error that quotes a TCP segment.
    IcmpError,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Syn {
    pub(super) sequence_number: u32,
    pub(super) dscp: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SynAck {
    /// That of the SYN that it answers.
    pub(super) syn_sequence_number: u32,
    pub(super) dscp: u8,
}

impl TcpPacket {
    /// Returns the addresses of the segment, or of the quoted one, and the packet's kind.
    pub(super) fn parse(packet: &[u8]) -> Option<(FlowTuple, Self)> {
        let ip = IpSlice::from_slice(packet).ok().filter(|ip| !ip.is_fragmenting_payload())?;
        let payload = ip.payload().payload;
        match (ip.payload_ip_number(), payload.first()?) {
            (IpNumber::TCP, _) => {}
            // Destination unreachable, packet too big, time exceeded and parameter problem.
            (IpNumber::ICMP, 3 | 11 | 12) | (IpNumber::IPV6_ICMP, 1..=4) => {
                return Some((parse_tuple(payload.get(ICMP_HEADER_LENGTH..)?)?, Self::IcmpError));
            }
            _ => return None,
        }
        let tcp = TcpSlice::from_slice(payload).ok().filter(|tcp| tcp.syn() && !tcp.rst())?;
        let dscp = match &ip {
            IpSlice::Ipv4(ip) => ip.header().dcp().value(),
            IpSlice::Ipv6(ip) => ip.header().traffic_class() >> 2,
        };
        let kind = if tcp.ack() {
            let syn_sequence_number = tcp.acknowledgment_number().wrapping_sub(1);
            Self::SynAck(SynAck { syn_sequence_number, dscp })
        } else {
            Self::Syn(Syn { sequence_number: tcp.sequence_number(), dscp })
        };
        Some((parse_tuple(packet)?, kind))
    }
}

/// The reset with which a host refuses `syn` (RFC 9293, section 3.10.7.1).
pub(super) fn build_reset(tuple: FlowTuple, syn: Syn) -> Option<Vec<u8>> {
    let builder = match (tuple.destination, tuple.source) {
        (SocketAddr::V4(from), SocketAddr::V4(to)) => {
            PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), HOP_LIMIT)
        }
        (SocketAddr::V6(from), SocketAddr::V6(to)) => {
            PacketBuilder::ipv6(from.ip().octets(), to.ip().octets(), HOP_LIMIT)
        }
        _ => return None,
    };
    let builder = builder.tcp(tuple.destination.port(), tuple.source.port(), 0, 0);
    let mut packet = Vec::new();
    builder.rst().ack(syn.sequence_number.wrapping_add(1)).write(&mut packet, &[]).ok()?;
    Some(packet)
}

/// The addresses of a TCP packet, which may be truncated after its ports.
fn parse_tuple(packet: &[u8]) -> Option<FlowTuple> {
    let (ip, _) = LaxIpSlice::from_slice(packet).ok()?;
    let [source, destination, ..] = *ip.payload().payload.as_chunks().0 else { return None };
    (ip.payload_ip_number() == IpNumber::TCP).then(|| FlowTuple {
        source: SocketAddr::new(ip.source_addr(), u16::from_be_bytes(source)),
        destination: SocketAddr::new(ip.destination_addr(), u16::from_be_bytes(destination)),
    })
}
