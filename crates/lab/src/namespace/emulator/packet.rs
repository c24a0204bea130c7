//! IPv4 packets on an emulated link: segmentation, address translation and checksums.
//!
//! Links do not corrupt data, so the checksum of an unfragmented TCP or UDP packet is left to
//! checksum offload, as on a veth pair. All other checksums are kept valid.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZero;
use std::ops::Range;

use nestgate_wire::packet::Priority;

pub(super) const ICMP: u8 = 1;
pub(super) const TCP: u8 = 6;
pub(super) const UDP: u8 = 17;

const MIN_IP_HEADER_LENGTH: usize = 20;
const UDP_HEADER_LENGTH: usize = 8;
const ICMP_HEADER_LENGTH: usize = 8;
const MIN_TCP_HEADER_LENGTH: usize = 20;
/// ICMP types that quote a packet: destination unreachable, time exceeded and parameter problem.
const ICMP_ERROR_TYPES: [u8; 3] = [3, 11, 12];
const TCP_FIN_AND_PSH: u8 = 0x09;
const TCP_CWR: u8 = 0x80;

/// One end of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    Source,
    Destination,
}

/// An IPv4 packet whose IP and transport headers are complete, or a GSO batch of UDP packets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Packet {
    bytes: Vec<u8>,
    /// The payload size of every packet but the last, if this is a batch.
    segment_size: Option<NonZero<u16>>,
}

impl Packet {
    /// Splits `bytes` into packets with `segment_size` bytes of payload, as a network interface
    /// does for GSO. A `segment_size` of 0 gives one packet. Returns `None` for a malformed packet.
    pub(super) fn split(bytes: &[u8], segment_size: usize) -> Option<impl Iterator<Item = Self>> {
        let (headers, payload) = bytes.split_at(parse_header_length(bytes)?);
        let is_batch = segment_size > 0 && payload.len() > segment_size;
        let segment_size = if is_batch { segment_size } else { payload.len().max(1) };
        let segment_count = payload.len().div_ceil(segment_size).max(1);
        Some((0..segment_count).map(move |index| {
            let offset = index * segment_size;
            let segment = &payload[offset..payload.len().min(offset + segment_size)];
            let mut packet = Self { bytes: [headers, segment].concat(), segment_size: None };
            if is_batch {
                packet.adjust_segment(index, offset, index + 1 == segment_count);
            }
            packet
        }))
    }

    /// Builds a UDP packet that must not be fragmented. [`finish_headers`](Self::finish_headers)
    /// sets its lengths and checksums.
    pub(super) fn build_udp(
        source: SocketAddrV4,
        destination: SocketAddrV4,
        payload: &[u8],
    ) -> Self {
        let mut headers = [0; MIN_IP_HEADER_LENGTH + UDP_HEADER_LENGTH];
        // Version 4 with 5 header words, the "don't fragment" flag, and a gateway's TTL.
        let ttl = Priority::from_packet(payload).get_hop_limit(64);
        headers[..10].copy_from_slice(&[0x45, 0, 0, 0, 0, 0, 0x40, 0, ttl, UDP]);
        headers[12..16].copy_from_slice(&source.ip().octets());
        headers[16..20].copy_from_slice(&destination.ip().octets());
        write_u16(&mut headers, MIN_IP_HEADER_LENGTH, source.port());
        write_u16(&mut headers, MIN_IP_HEADER_LENGTH + 2, destination.port());
        Self { bytes: [&headers, payload].concat(), segment_size: None }
    }

    /// Removes the headers.
    pub(super) fn into_payload(mut self) -> Vec<u8> {
        self.bytes.drain(..self.get_header_length());
        self.bytes
    }

    /// Copies a GSO batch without splitting it. Returns `None` unless `bytes` is a batch of UDP packets.
    pub(super) fn from_udp_batch(bytes: &[u8], segment_size: usize) -> Option<Self> {
        let payload_length = bytes.len() - parse_header_length(bytes)?;
        let size = NonZero::new(u16::try_from(segment_size).ok()?)?;
        (bytes[9] == UDP && !is_fragment(bytes) && payload_length > segment_size)
            .then(|| Self { bytes: bytes.to_vec(), segment_size: Some(size) })
    }

    /// Returns the payload size of the first packet.
    pub(super) fn get_segment_size(&self) -> usize {
        self.segment_size.map_or_else(|| self.get_payload().len(), |size| size.get().into())
    }

    pub(super) fn count_segments(&self) -> usize {
        self.segment_size.map_or(1, |size| self.get_payload().len().div_ceil(size.get().into()))
    }

    /// Returns the IP bytes of all packets.
    pub(super) fn get_wire_length(&self) -> usize {
        match self.segment_size {
            Some(_) => self.get_payload().len() + self.count_segments() * self.get_header_length(),
            None => self.bytes.len(),
        }
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn get_protocol(&self) -> u8 {
        self.bytes[9]
    }

    pub(super) fn get_ecn(&self) -> u8 {
        self.bytes[1] & 3
    }

    pub(super) fn set_ecn(&mut self, ecn: u8) {
        self.bytes[1] = self.bytes[1] & !3 | ecn;
    }

    /// Returns the length of the IP header.
    pub(super) fn get_transport_offset(&self) -> usize {
        get_transport_offset(&self.bytes)
    }

    /// Returns the length of the IP and transport headers.
    pub(super) fn get_header_length(&self) -> usize {
        parse_header_length(&self.bytes).expect("the constructor checked the headers")
    }

    pub(super) fn get_payload(&self) -> &[u8] {
        &self.bytes[self.get_header_length()..]
    }

    /// Whether this is a fragment other than the first, which has no ports.
    pub(super) fn is_later_fragment(&self) -> bool {
        is_later_fragment(&self.bytes)
    }

    /// Returns an end's address and port. The identifier of an ICMP query is the port of the
    /// querying end, an ICMP error has the ports of the quoted packet, and other ports are 0.
    pub(super) fn get_endpoint(&self, end: End) -> SocketAddrV4 {
        let port = match self.get_quote_range() {
            Some(quote) => read_port(&self.bytes[quote], end.reverse()),
            None => read_port(&self.bytes, end),
        };
        SocketAddrV4::new(Ipv4Addr::from(read_u32(&self.bytes, end.get_address_offset())), port)
    }

    /// Translates an end's address and port, also in the packet that an ICMP error quotes.
    pub(super) fn set_endpoint(&mut self, end: End, endpoint: SocketAddrV4) {
        translate_endpoint(&mut self.bytes, end, endpoint);
        if let Some(quote) = self.get_quote_range() {
            let quoted = &mut self.bytes[quote];
            translate_endpoint(quoted, end.reverse(), endpoint);
            update_ip_checksum(quoted);
            let offset = self.get_transport_offset();
            update_checksum(&mut self.bytes[offset..], 2);
        }
    }

    /// Whether `next` has the headers to follow this packet in a UDP GSO batch.
    pub(super) fn is_same_udp_flow(&self, next: &Self) -> bool {
        let is_plain_udp = |packet: &Self| {
            packet.get_protocol() == UDP
                && !is_fragment(&packet.bytes)
                && packet.get_transport_offset() == MIN_IP_HEADER_LENGTH
                && !packet.get_payload().is_empty()
        };
        // The type of service; the flags, TTL and protocol; the addresses and ports.
        let mut fields = [1..2, 6..10, 12..24].into_iter();
        is_plain_udp(self)
            && is_plain_udp(next)
            && fields.all(|range| self.bytes[range.clone()] == next.bytes[range])
    }

    /// Completes the headers for a frame of `total_length` bytes that starts with this packet.
    /// Returns the offset of the checksum in the transport header if it is left to offload.
    pub(super) fn finish_headers(&mut self, total_length: usize) -> Option<usize> {
        write_u16(&mut self.bytes, 2, total_length as u16);
        update_ip_checksum(&mut self.bytes);
        let protocol = self.get_protocol();
        if is_fragment(&self.bytes) || protocol == ICMP {
            return None;
        }
        let checksum_offset = get_checksum_offset(protocol)?;
        let offset = self.get_transport_offset();
        let transport_length = (total_length - offset) as u16;
        if protocol == UDP {
            write_u16(&mut self.bytes, offset + 4, transport_length);
        }
        let pseudo_header_sum =
            sum_words(&self.bytes[12..20]) + u32::from(protocol) + u32::from(transport_length);
        write_u16(&mut self.bytes, offset + checksum_offset, fold_sum(pseudo_header_sum));
        Some(checksum_offset)
    }

    fn adjust_segment(&mut self, index: usize, payload_offset: usize, is_last: bool) {
        let identification = read_u16(&self.bytes, 4).wrapping_add(index as u16);
        write_u16(&mut self.bytes, 4, identification);
        if self.get_protocol() != TCP || self.is_later_fragment() {
            return;
        }
        let offset = self.get_transport_offset();
        let sequence = read_u32(&self.bytes, offset + 4).wrapping_add(payload_offset as u32);
        self.bytes[offset + 4..offset + 8].copy_from_slice(&sequence.to_be_bytes());
        if !is_last {
            self.bytes[offset + 13] &= !TCP_FIN_AND_PSH;
        }
        if index > 0 {
            self.bytes[offset + 13] &= !TCP_CWR;
        }
    }

    /// Returns the range of the packet that an ICMP error quotes.
    fn get_quote_range(&self) -> Option<Range<usize>> {
        let offset = self.get_transport_offset();
        if self.get_protocol() != ICMP
            || is_fragment(&self.bytes)
            || !ICMP_ERROR_TYPES.contains(&self.bytes[offset])
        {
            return None;
        }
        let start = offset + ICMP_HEADER_LENGTH;
        parse_ip_header_length(&self.bytes[start..]).map(|_| start..self.bytes.len())
    }
}

impl End {
    fn reverse(self) -> Self {
        match self {
            Self::Source => Self::Destination,
            Self::Destination => Self::Source,
        }
    }

    fn get_address_offset(self) -> usize {
        12 + 4 * self as usize
    }
}

/// Returns the destination address of an IPv4 packet.
pub(super) fn parse_destination(bytes: &[u8]) -> Option<Ipv4Addr> {
    parse_ip_header_length(bytes)?;
    Some(read_u32(bytes, End::Destination.get_address_offset()).into())
}

fn parse_ip_header_length(bytes: &[u8]) -> Option<usize> {
    let is_ipv4 = bytes.first()? >> 4 == 4;
    let length = get_transport_offset(bytes);
    (is_ipv4 && (MIN_IP_HEADER_LENGTH..=bytes.len()).contains(&length)).then_some(length)
}

fn parse_header_length(bytes: &[u8]) -> Option<usize> {
    let offset = parse_ip_header_length(bytes)?;
    let transport_length = match bytes[9] {
        _ if is_later_fragment(bytes) => 0,
        TCP => (usize::from(bytes.get(offset + 12)? >> 4) * 4).max(MIN_TCP_HEADER_LENGTH),
        UDP => UDP_HEADER_LENGTH,
        ICMP => ICMP_HEADER_LENGTH,
        _ => 0,
    };
    Some(offset + transport_length).filter(|&length| length <= bytes.len())
}

fn get_transport_offset(bytes: &[u8]) -> usize {
    usize::from(bytes[0] & 15) * 4
}

fn is_fragment(bytes: &[u8]) -> bool {
    read_u16(bytes, 6) & 0x3fff != 0
}

fn is_later_fragment(bytes: &[u8]) -> bool {
    read_u16(bytes, 6) & 0x1fff != 0
}

fn get_checksum_offset(protocol: u8) -> Option<usize> {
    match protocol {
        ICMP => Some(2),
        TCP => Some(16),
        UDP => Some(6),
        _ => None,
    }
}

/// Returns the offset of an end's port in a packet that may be truncated after its IP header.
fn find_port_offset(bytes: &[u8], end: End) -> Option<usize> {
    const ECHO_REPLY: u8 = 0;
    const ECHO_REQUEST: u8 = 8;
    let offset = get_transport_offset(bytes);
    let header = bytes.get(offset..offset + 8).filter(|_| !is_later_fragment(bytes))?;
    match (bytes[9], header[0], end) {
        (TCP | UDP, _, _) => Some(offset + 2 * end as usize),
        (ICMP, ECHO_REQUEST, End::Source) | (ICMP, ECHO_REPLY, End::Destination) => {
            Some(offset + 4)
        }
        _ => None,
    }
}

fn read_port(bytes: &[u8], end: End) -> u16 {
    find_port_offset(bytes, end).map_or(0, |offset| read_u16(bytes, offset))
}

/// Rewrites an address and a port, and updates the transport checksum as in RFC 1624.
fn translate_endpoint(bytes: &mut [u8], end: End, endpoint: SocketAddrV4) {
    let mut replace = |offset: usize, new: &[u8]| {
        let field = &mut bytes[offset..offset + new.len()];
        let difference = u32::from(!fold_sum(sum_words(field))) + sum_words(new);
        field.copy_from_slice(new);
        difference
    };
    let address_difference = replace(end.get_address_offset(), &endpoint.ip().octets());
    let Some(port_offset) = find_port_offset(bytes, end) else { return };
    let protocol = bytes[9];
    let mut difference = u32::from(!read_u16(bytes, port_offset)) + u32::from(endpoint.port());
    write_u16(bytes, port_offset, endpoint.port());
    // The ICMP checksum has no pseudo-header.
    if protocol != ICMP {
        difference += address_difference;
    }
    let offset = get_checksum_offset(protocol).map(|offset| get_transport_offset(bytes) + offset);
    let Some(offset) = offset.filter(|offset| offset + 2 <= bytes.len()) else { return };
    let checksum = read_u16(bytes, offset);
    // A UDP checksum of 0 means that there is none.
    if protocol != UDP || checksum != 0 {
        let checksum = !fold_sum(u32::from(!checksum) + difference);
        write_u16(bytes, offset, if checksum == 0 { 0xffff } else { checksum });
    }
}

fn update_ip_checksum(bytes: &mut [u8]) {
    let length = get_transport_offset(bytes);
    update_checksum(&mut bytes[..length], 10);
}

fn update_checksum(bytes: &mut [u8], checksum_offset: usize) {
    write_u16(bytes, checksum_offset, 0);
    write_u16(bytes, checksum_offset, !fold_sum(sum_words(bytes)));
}

fn sum_words(bytes: &[u8]) -> u32 {
    let (words, rest) = bytes.as_chunks();
    let last_word = rest.first().map_or(0, |&byte| u32::from(byte) << 8);
    words.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum::<u32>() + last_word
}

fn fold_sum(sum: u32) -> u16 {
    let sum = (sum & 0xffff) + (sum >> 16);
    (sum + (sum >> 16)) as u16
}

fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes([bytes[offset], bytes[offset + 1]])
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from(read_u16(bytes, offset)) << 16 | u32::from(read_u16(bytes, offset + 2))
}

fn write_u16(bytes: &mut [u8], offset: usize, value: u16) {
    bytes[offset..offset + 2].copy_from_slice(&value.to_be_bytes());
}

#[cfg(test)]
mod tests {
    use etherparse::{Icmpv4Type, PacketBuilder, icmpv4};
    use proptest::prelude::*;

    use super::*;

    const PRIVATE: [u8; 4] = [192, 168, 1, 2];
    const PUBLIC: [u8; 4] = [100, 64, 3, 4];
    const HUB: [u8; 4] = [198, 18, 0, 1];

    /// Serializes an etherparse builder, which computes the reference checksums.
    macro_rules! build {
        ($builder:expr, $payload:expr) => {{
            let mut bytes = Vec::new();
            $builder.write(&mut bytes, $payload).unwrap();
            bytes
        }};
    }

    fn translate(bytes: &[u8], end: End, address: [u8; 4], port: u16) -> Vec<u8> {
        let mut packet = Packet::split(bytes, 0).unwrap().next().unwrap();
        let endpoint = SocketAddrV4::new(address.into(), port);
        packet.set_endpoint(end, endpoint);
        assert_eq!(packet.get_endpoint(end), endpoint);
        update_ip_checksum(&mut packet.bytes);
        packet.bytes
    }

    #[test]
    fn translation_keeps_checksums_valid() {
        let build_packets = |address, port| {
            let ip = || PacketBuilder::ipv4(address, HUB, 64);
            [
                build!(ip().udp(port, 443), b"payload"),
                build!(ip().tcp(port, 443, 7, 1000), b"payload"),
                build!(ip().icmpv4_echo_request(port, 3), b"payload"),
            ]
        };
        for (private, public) in build_packets(PRIVATE, 5000).iter().zip(build_packets(PUBLIC, 9)) {
            assert_eq!(translate(private, End::Source, PUBLIC, 9), public);
        }
    }

    #[test]
    fn translation_rewrites_the_quote_of_an_icmp_error() {
        let build_error = |address, port| {
            let quote = build!(PacketBuilder::ipv4(address, HUB, 64).udp(port, 443), b"abc");
            let kind = Icmpv4Type::DestinationUnreachable(icmpv4::DestUnreachableHeader::Port);
            build!(PacketBuilder::ipv4(HUB, address, 64).icmpv4(kind), &quote)
        };
        let translated = translate(&build_error(PUBLIC, 9), End::Destination, PRIVATE, 5000);
        assert_eq!(translated, build_error(PRIVATE, 5000));
    }

    #[test]
    fn tcp_batch_splits_into_consecutive_segments() {
        let builder = PacketBuilder::ipv4(PRIVATE, HUB, 64).tcp(1, 2, u32::MAX, 1000).fin();
        let batch = build!(builder, b"abcdefg");
        let segments: Vec<_> = Packet::split(&batch, 3).unwrap().collect();
        let summary: Vec<_> = (segments.iter())
            .map(|packet| (packet.get_payload(), read_u32(&packet.bytes, 24), packet.bytes[33]))
            .collect();
        assert_eq!(summary, [(&b"abc"[..], u32::MAX, 0), (b"def", 2, 0), (b"g", 5, 1)]);
    }

    #[test]
    fn whole_udp_batch_counts_like_its_segments() {
        let bytes = build!(PacketBuilder::ipv4(PRIVATE, HUB, 64).udp(1, 2), b"abcdefg");
        let batch = Packet::from_udp_batch(&bytes, 3).unwrap();
        let lengths = Packet::split(&bytes, 3).unwrap().map(|packet| packet.get_wire_length());
        assert_eq!((batch.count_segments(), batch.get_wire_length()), (3, lengths.sum()));
        assert_eq!(Packet::from_udp_batch(&bytes, 7), None);
        let bytes = build!(PacketBuilder::ipv4(PRIVATE, HUB, 64).tcp(1, 2, 3, 4), b"abcdefg");
        assert_eq!(Packet::from_udp_batch(&bytes, 3), None);
    }

    proptest! {
        #[test]
        fn arbitrary_packets_keep_their_length(
            mut bytes in prop::collection::vec(any::<u8>(), 20..90),
            protocol in prop::sample::select(vec![ICMP, TCP, UDP, 47]),
            is_whole: bool,
        ) {
            bytes[0] = 0x45;
            bytes[9] = protocol;
            if is_whole {
                bytes[6..8].fill(0);
            }
            for mut packet in Packet::split(&bytes, 0).into_iter().flatten() {
                packet.set_endpoint(End::Source, packet.get_endpoint(End::Destination));
                packet.finish_headers(bytes.len());
                prop_assert_eq!(packet.as_bytes().len(), bytes.len());
            }
        }
    }
}
