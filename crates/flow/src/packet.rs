//! The headers of a routed IP packet.

use std::net::{IpAddr, SocketAddr};

use etherparse::{
    Icmpv4Type, Icmpv6Slice, Icmpv6Type, Ipv6ExtensionSlice, LaxIpSlice, PacketBuilder, TcpSlice,
    UdpSlice, icmpv4, icmpv6,
};
use nestgate_policy::Protocol;
use nestgate_wire::FlowTuple;

/// The length of a UDP header, and of an ICMP header.
const HEADER_LENGTH: usize = 8;
const TCP_FLAGS_OFFSET: usize = 13;
const TCP_SYN: u8 = 0x02;
const TCP_ACK: u8 = 0x10;
/// The bytes that an ICMP error quotes: IPv6 and UDP headers, and 64 bytes of payload.
const QUOTE_LENGTH: usize = 112;
const ERROR_HOP_LIMIT: u8 = 64;
/// Every IPv6 link carries packets of this many bytes (RFC 8200).
pub const MIN_IPV6_MTU: u32 = 1280;

/// What identifies the flow of an IP packet.
///
/// An ICMP error counts as a packet of the flow that it quotes, in the direction opposite to the
/// quote. The identifier of an ICMP echo counts as the requester's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketHeaders {
    /// The IP protocol.
    pub protocol: Protocol,
    /// The addresses. Ports are 0 in other protocols, and in fragments after the first.
    pub tuple: FlowTuple,
    /// The DSCP and ECN fields.
    pub traffic_class: u8,
    /// What the packet can be in its flow.
    pub kind: PacketKind,
    pub(crate) fragment: Option<Fragment>,
}

/// What a packet can be in its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    /// A TCP SYN or an echo request. It is never a reply.
    Opening,
    /// An ICMP error. It never opens a flow.
    Error,
    /// Any other packet.
    Data,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub(crate) identification: u32,
    pub(crate) is_first: bool,
}

impl PacketHeaders {
    /// The headers of an unfragmented packet.
    pub fn new(protocol: Protocol, tuple: FlowTuple, traffic_class: u8, kind: PacketKind) -> Self {
        Self { protocol, tuple, traffic_class, kind, fragment: None }
    }

    /// Returns `None` for a malformed packet, and for a first fragment that ends before its ports.
    pub fn parse(packet: &[u8]) -> Option<Self> {
        let (outer, transport) = parse_headers(packet)?;
        if outer.kind != PacketKind::Error {
            return Some(outer);
        }
        let (quote, _) = parse_headers(transport.get(HEADER_LENGTH..)?)?;
        let tuple = reverse_tuple(quote.tuple);
        let is_valid =
            tuple.destination.ip() == outer.tuple.destination.ip() && outer.fragment.is_none();
        is_valid.then_some(Self { protocol: quote.protocol, tuple, ..outer })
    }

    /// Whether the packet holds only a part of a UDP datagram.
    pub fn is_udp_fragment(&self) -> bool {
        self.protocol == Protocol::UDP && self.fragment.is_some()
    }

    /// The identification that the fragments of a packet share; `None` if it is whole.
    pub fn get_identification(&self) -> Option<u32> {
        self.fragment.map(|fragment| fragment.identification)
    }

    /// RFC 1812, section 4.3.2.7: no error about an error, a later fragment or a multicast packet.
    pub fn permits_icmp_error(&self) -> bool {
        self.kind != PacketKind::Error
            && self.fragment.is_none_or(|fragment| fragment.is_first)
            && !self.tuple.destination.ip().is_multicast()
    }

    /// The headers and the payload of `packet`, if it is a whole UDP datagram with a valid checksum.
    pub fn parse_datagram(packet: &[u8]) -> Option<(Self, &[u8])> {
        let (headers, transport) = parse_headers(packet)?;
        if headers.protocol != Protocol::UDP || headers.fragment.is_some() {
            return None;
        }
        let udp = UdpSlice::from_slice(transport).ok()?;
        let (header, payload) = (udp.to_header(), udp.payload());
        let expected_checksum = match (headers.tuple.source.ip(), headers.tuple.destination.ip()) {
            (IpAddr::V4(_), _) if header.checksum == 0 => Ok(0),
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                header.calc_checksum_ipv4_raw(from.octets(), to.octets(), payload)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                header.calc_checksum_ipv6_raw(from.octets(), to.octets(), payload)
            }
            _ => return None,
        };
        (expected_checksum == Ok(header.checksum)).then_some((headers, payload))
    }

    /// The MTU in `packet`, which has these headers, if it is an IPv6 packet-too-big error about UDP.
    pub fn parse_datagram_mtu(&self, packet: &[u8]) -> Option<u16> {
        let is_candidate = self.kind == PacketKind::Error
            && self.protocol == Protocol::UDP
            && self.tuple.source.is_ipv6();
        let (_, transport) = is_candidate.then(|| parse_headers(packet))??;
        match Icmpv6Slice::from_slice(transport).ok()?.icmp_type() {
            Icmpv6Type::PacketTooBig { mtu } => mtu.max(MIN_IPV6_MTU).try_into().ok(),
            _ => None,
        }
    }
}

/// The flags and the payload of a TCP segment, or the payload of a UDP datagram.
#[derive(Clone, Copy, Default)]
pub struct Segment {
    /// The SYN flag.
    pub is_syn: bool,
    /// The FIN flag.
    pub is_fin: bool,
    /// The RST flag.
    pub is_reset: bool,
    /// The bytes of payload.
    pub length: usize,
    /// For TCP: the sequence number after the payload.
    pub end_sequence: Option<u32>,
}

impl Segment {
    /// Returns `None` for other protocols, and for fragments after the first.
    pub fn parse(packet: &[u8]) -> Option<Self> {
        let (headers, transport) = parse_headers(packet)?;
        match headers.protocol {
            _ if headers.fragment.is_some_and(|fragment| !fragment.is_first) => None,
            Protocol::UDP => Some(Self {
                length: transport.len().checked_sub(HEADER_LENGTH)?,
                ..Self::default()
            }),
            Protocol::TCP => {
                let tcp = TcpSlice::from_slice(transport).ok()?;
                let length = tcp.payload().len();
                Some(Self {
                    is_syn: tcp.syn(),
                    is_fin: tcp.fin(),
                    is_reset: tcp.rst(),
                    length,
                    end_sequence: Some(tcp.sequence_number().wrapping_add(length as u32)),
                })
            }
            _ => None,
        }
    }
}

/// Whether `packet` is an ICMP destination-unreachable error, other than "fragmentation needed".
pub fn is_unreachable_error(packet: &[u8]) -> bool {
    parse_headers(packet).is_some_and(|(headers, transport)| match (headers.protocol, transport) {
        (Protocol::ICMP, [icmpv4::TYPE_DEST_UNREACH, code, ..]) => {
            *code != icmpv4::CODE_DST_UNREACH_NEED_FRAG
        }
        (Protocol::ICMPV6, [icmpv6::TYPE_DST_UNREACH, ..]) => true,
        _ => false,
    })
}

/// Why a packet was not carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IcmpError {
    /// A soft error: sockets without `IP_RECVERR` ignore it, so phones do not hang up.
    HostUnreachable,
    /// No route leads to the destination.
    NetworkUnreachable,
    /// Nothing listens on the port.
    PortUnreachable,
    /// The policy or a firewall denies it.
    Prohibited,
    /// It exceeds an MTU.
    TooBig {
        /// In bytes.
        mtu: u16,
    },
}

impl IcmpError {
    /// Its type and code in ICMP for IPv4, and in ICMPv6.
    pub fn to_icmp_types(self) -> (Icmpv4Type, Icmpv6Type) {
        use icmpv4::DestUnreachableHeader as V4;
        use icmpv6::DestUnreachableCode as V6;
        let unreachable = Icmpv6Type::DestinationUnreachable;
        let (code_v4, type_v6) = match self {
            Self::HostUnreachable => (V4::Host, unreachable(V6::Address)),
            Self::NetworkUnreachable => (V4::Network, unreachable(V6::NoRoute)),
            Self::PortUnreachable => (V4::Port, unreachable(V6::Port)),
            Self::Prohibited => (V4::FilterProhibited, unreachable(V6::Prohibited)),
            Self::TooBig { mtu } => (
                V4::FragmentationNeeded { next_hop_mtu: mtu },
                Icmpv6Type::PacketTooBig { mtu: mtu.into() },
            ),
        };
        (Icmpv4Type::DestinationUnreachable(code_v4), type_v6)
    }
}

/// The error that a router or a firewall at the destination of `packet` would send.
pub fn build_unreachable_error(
    headers: &PacketHeaders,
    packet: &[u8],
    code: IcmpError,
) -> Option<Vec<u8>> {
    if !headers.permits_icmp_error() {
        return None;
    }
    let (mut error, quote) = (Vec::new(), &packet[..packet.len().min(QUOTE_LENGTH)]);
    let (type_v4, type_v6) = code.to_icmp_types();
    let result = match (headers.tuple.destination.ip(), headers.tuple.source.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            PacketBuilder::ipv4(from.octets(), to.octets(), ERROR_HOP_LIMIT)
                .icmpv4(type_v4)
                .write(&mut error, quote)
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            PacketBuilder::ipv6(from.octets(), to.octets(), ERROR_HOP_LIMIT)
                .icmpv6(type_v6)
                .write(&mut error, quote)
        }
        _ => return None,
    };
    result.ok().map(|()| error)
}

/// The source in the IP header. The [`PacketHeaders`] of an ICMP error have that of its flow.
pub fn parse_source_address(packet: &[u8]) -> Option<IpAddr> {
    Some(parse_headers(packet)?.0.tuple.source.ip())
}

/// The addresses of the packets in the other direction.
pub fn reverse_tuple(tuple: FlowTuple) -> FlowTuple {
    FlowTuple { source: tuple.destination, destination: tuple.source }
}

/// Also returns the bytes after the IP headers. It does not look into an ICMP error.
fn parse_headers(packet: &[u8]) -> Option<(PacketHeaders, &[u8])> {
    let (ip, None) = LaxIpSlice::from_slice(packet).ok()? else { return None };
    let (traffic_class, fragment) = match &ip {
        LaxIpSlice::Ipv4(ip) => {
            let header = ip.header();
            let fragment = header.is_fragmenting_payload().then(|| Fragment {
                identification: header.identification().into(),
                is_first: header.fragments_offset().value() == 0,
            });
            (header.dcp().value() << 2 | header.ecn().value(), fragment)
        }
        LaxIpSlice::Ipv6(ip) => {
            let fragment = ip.extensions().clone().into_iter().find_map(|header| match header {
                Ipv6ExtensionSlice::Fragment(header) if header.is_fragmenting_payload() => {
                    let is_first = header.fragment_offset().value() == 0;
                    Some(Fragment { identification: header.identification(), is_first })
                }
                _ => None,
            });
            (ip.header().traffic_class(), fragment)
        }
    };
    let (protocol, transport) = (Protocol(ip.payload_ip_number().0), ip.payload().payload);
    let (kind, [source_port, destination_port]) = match fragment {
        Some(Fragment { is_first: false, .. }) => (PacketKind::Data, [0, 0]),
        _ => parse_transport(protocol, transport)?,
    };
    let tuple = FlowTuple {
        source: SocketAddr::new(ip.source_addr(), source_port),
        destination: SocketAddr::new(ip.destination_addr(), destination_port),
    };
    Some((PacketHeaders { protocol, tuple, traffic_class, kind, fragment }, transport))
}

/// Needs only the first 8 bytes, which is all that an ICMP error must quote (RFC 792).
fn parse_transport(protocol: Protocol, bytes: &[u8]) -> Option<(PacketKind, [u16; 2])> {
    let read_word = |offset: usize| Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?));
    let is_syn =
        || bytes.get(TCP_FLAGS_OFFSET).is_some_and(|it| it & (TCP_SYN | TCP_ACK) == TCP_SYN);
    Some(match (protocol, bytes.first()) {
        (Protocol::TCP, _) if is_syn() => (PacketKind::Opening, [read_word(0)?, read_word(2)?]),
        (Protocol::TCP | Protocol::UDP, _) => (PacketKind::Data, [read_word(0)?, read_word(2)?]),
        // Echo request, echo reply, and the errors of RFC 792 and RFC 4443.
        (Protocol::ICMP, Some(8)) | (Protocol::ICMPV6, Some(128)) => {
            (PacketKind::Opening, [read_word(4)?, 0])
        }
        (Protocol::ICMP, Some(0)) | (Protocol::ICMPV6, Some(129)) => {
            (PacketKind::Data, [0, read_word(4)?])
        }
        (Protocol::ICMP, Some(3 | 11 | 12)) | (Protocol::ICMPV6, Some(1..=4)) => {
            (PacketKind::Error, [0, 0])
        }
        _ => (PacketKind::Data, [0, 0]),
    })
}
