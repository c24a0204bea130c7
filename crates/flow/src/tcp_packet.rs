//! The packets that open and refuse a proxied TCP connection.

use std::net::SocketAddr;

use etherparse::{IpSlice, PacketBuilder, TcpSlice};
use nestgate_wire::FlowTuple;
use serde::{Deserialize, Serialize};

use crate::{PacketHeaders, PacketKind};

const HOP_LIMIT: u8 = 64;

/// A TCP segment with the SYN flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakePacket {
    /// Without the ACK flag.
    Syn(Syn),
    /// With it.
    SynAck(SynAck),
}

/// The fields of a SYN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Syn {
    /// The initial sequence number.
    pub sequence_number: u32,
    /// The DSCP of its IP header.
    pub dscp: u8,
}

/// The fields of a SYN-ACK.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SynAck {
    /// That of the SYN that it answers.
    pub syn_sequence_number: u32,
    /// The DSCP of its IP header.
    pub dscp: u8,
}

impl HandshakePacket {
    /// Parses `packet`, whose `headers` have the protocol TCP.
    pub fn parse(headers: &PacketHeaders, packet: &[u8]) -> Option<Self> {
        let is_whole = headers.kind != PacketKind::Error && headers.fragment.is_none();
        let ip = IpSlice::from_slice(packet).ok().filter(|_| is_whole)?;
        let tcp =
            TcpSlice::from_slice(ip.payload().payload).ok().filter(|it| it.syn() && !it.rst())?;
        let dscp = headers.traffic_class >> 2;
        Some(if tcp.ack() {
            let syn_sequence_number = tcp.acknowledgment_number().wrapping_sub(1);
            Self::SynAck(SynAck { syn_sequence_number, dscp })
        } else {
            Self::Syn(Syn { sequence_number: tcp.sequence_number(), dscp })
        })
    }
}

/// The reset with which a host refuses `syn` (RFC 9293, section 3.10.7.1).
pub fn build_reset(tuple: FlowTuple, syn: Syn) -> Option<Vec<u8>> {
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
