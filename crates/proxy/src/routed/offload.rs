//! GSO packets: consecutive TCP segments or UDP datagrams of one flow under one header, as a TUN
//! device with offloads passes them.
//!
//! Every segment but the last has `segment_size` bytes of payload. The transport checksum of a GSO
//! packet is never read. A packet with `segment_size` 0 is an ordinary one, with a full checksum.

use std::ops::Range;

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, IpSlice, Ipv6Header, TcpSlice, UdpHeader, UdpSlice};

/// The most segments in a packet from a peer or to a TUN device: Linux 6.2's limit for UDP.
pub const MAX_GSO_SEGMENTS: usize = 64;

/// The bytes of a segment's payload that an ICMP error quotes.
const QUOTED_PAYLOAD_LENGTH: usize = 64;
const TCP_SEQUENCE_OFFSET: usize = 4;
const TCP_FLAGS_OFFSET: usize = 13;
const TCP_FIN: u8 = 0x01;
const TCP_PSH: u8 = 0x08;
const TCP_ACK: u8 = 0x10;
const TCP_ECE: u8 = 0x40;
const TCP_CWR: u8 = 0x80;
const IPV4_DONT_FRAGMENT: u8 = 0x40;

/// The offsets in an unfragmented TCP or UDP packet. Methods take the packet that was parsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentLayout {
    /// Otherwise IPv4.
    pub is_ipv6: bool,
    /// Otherwise UDP.
    pub is_tcp: bool,
    /// Where the transport header starts.
    pub transport_offset: usize,
    /// Where the payload starts.
    pub header_length: usize,
    /// The payload of a full segment. It is not 0.
    pub segment_size: usize,
}

impl SegmentLayout {
    /// Returns `None` for another protocol, a fragment, a packet without payload, and length fields
    /// that differ from the length of `packet`. With `segment_size` 0, the payload is one segment.
    pub fn parse(packet: &[u8], segment_size: u16) -> Option<Self> {
        let ip = IpSlice::from_slice(packet).ok().filter(|ip| !ip.is_fragmenting_payload())?;
        let (transport, is_tcp) = (ip.payload().payload, ip.payload_ip_number() == IpNumber::TCP);
        let payload = match ip.payload_ip_number() {
            IpNumber::TCP => TcpSlice::from_slice(transport).ok()?.payload(),
            IpNumber::UDP => UdpSlice::from_slice(transport).ok()?.payload(),
            _ => return None,
        };
        // The parser tolerates trailing bytes, and a length of 0.
        let is_exact = packet.len()
            == match ip {
                IpSlice::Ipv4(_) => usize::from(read_word(packet, 2)),
                IpSlice::Ipv6(_) => usize::from(read_word(packet, 4)) + Ipv6Header::LEN,
            }
            && (is_tcp || usize::from(read_word(transport, 4)) == transport.len());
        (is_exact && !payload.is_empty()).then(|| Self {
            is_ipv6: ip.ipv6().is_some(),
            is_tcp,
            transport_offset: packet.len() - transport.len(),
            header_length: packet.len() - payload.len(),
            segment_size: match segment_size {
                0 => payload.len(),
                size => payload.len().min(size.into()),
            },
        })
    }

    /// The layout that cuts a TCP packet above `mtu` into segments that fit, if its checksum is right.
    pub fn parse_oversized(packet: &[u8], mtu: usize) -> Option<Self> {
        let layout = Self::parse(packet, 0).filter(|it| it.is_tcp && packet.len() > mtu)?;
        let segment_size = mtu.checked_sub(layout.header_length).filter(|size| *size > 0)?;
        layout.has_valid_checksums(packet).then_some(Self { segment_size, ..layout })
    }

    /// The length of a full segment as a packet of its own.
    pub fn get_segment_length(&self) -> usize {
        self.header_length + self.segment_size
    }

    /// The segments in `payload_length` bytes.
    pub fn count_segments(&self, payload_length: usize) -> usize {
        payload_length.div_ceil(self.segment_size)
    }

    /// The offset of the checksum in the transport header.
    pub fn get_checksum_offset(&self) -> usize {
        if self.is_tcp { 16 } else { 6 }
    }

    /// Appends a packet with the bytes of the payload in `range`, which starts at a segment. Returns
    /// its `segment_size`.
    pub fn write_segments(&self, packet: &[u8], range: Range<usize>, output: &mut Vec<u8>) -> u16 {
        let (header, payload) = packet.split_at(self.header_length);
        let start = output.len();
        output.reserve(header.len() + range.len());
        output.extend_from_slice(header);
        output.extend_from_slice(&payload[range.clone()]);
        let part = &mut output[start..];
        if !self.is_ipv6 {
            let index = (range.start / self.segment_size) as u16;
            write_word(part, 4, read_word(part, 4).wrapping_add(index));
        }
        if self.is_tcp {
            let sequence = self.read_sequence(packet).wrapping_add(range.start as u32);
            let tcp = &mut part[self.transport_offset..];
            tcp[TCP_SEQUENCE_OFFSET..][..4].copy_from_slice(&sequence.to_be_bytes());
            tcp[TCP_FLAGS_OFFSET] &= !(if range.start > 0 { TCP_CWR } else { 0 }
                | if range.end < payload.len() { TCP_FIN | TCP_PSH } else { 0 });
        }
        self.set_payload_length(part, range.len());
        if range.len() > self.segment_size {
            return self.segment_size as u16;
        }
        complete_checksum(&mut part[self.transport_offset..], self.get_checksum_offset());
        0
    }

    /// The segments as ordinary packets, from the one at `payload_offset`.
    pub fn split_packet(
        self,
        packet: &[u8],
        payload_offset: usize,
    ) -> impl Iterator<Item = Vec<u8>> {
        let end = packet.len() - self.header_length;
        (payload_offset..end).step_by(self.segment_size).map(move |start| {
            let mut segment = Vec::new();
            self.write_segments(packet, start..end.min(start + self.segment_size), &mut segment);
            segment
        })
    }

    /// What an ICMP error about each segment quotes, from the one at `payload_offset`: the headers
    /// with that segment's lengths, and the start of its payload.
    pub fn iter_quotes(
        self,
        packet: &[u8],
        payload_offset: usize,
    ) -> impl Iterator<Item = Vec<u8>> {
        let (header, payload) = packet.split_at(self.header_length);
        payload[payload_offset..].chunks(self.segment_size).map(move |segment| {
            let mut quote = [header, &segment[..segment.len().min(QUOTED_PAYLOAD_LENGTH)]].concat();
            self.set_payload_length(&mut quote, segment.len());
            quote
        })
    }

    /// Sets the lengths and the IPv4 checksum in `header`. The transport checksum becomes the sum of
    /// the pseudo-header, which [`complete_checksum`] or the kernel continues.
    pub fn set_payload_length(&self, header: &mut [u8], payload_length: usize) {
        let packet_length = self.header_length + payload_length;
        if self.is_ipv6 {
            write_word(header, 4, (packet_length - Ipv6Header::LEN) as u16);
        } else {
            write_word(header, 2, packet_length as u16);
            write_word(header, 10, 0);
            let ip_header = &header[..4 * usize::from(header[0] & 0xf)];
            let checksum = Sum16BitWords::new().add_slice(ip_header).ones_complement();
            write_word(header, 10, checksum.to_be());
        }
        let transport_length = packet_length - self.transport_offset;
        let sum = !self.sum_pseudo_header(header, transport_length).ones_complement();
        let transport = &mut header[self.transport_offset..];
        write_word(transport, self.get_checksum_offset(), sum.to_be());
        if !self.is_tcp {
            write_word(transport, 4, (UdpHeader::LEN + payload_length) as u16);
        }
    }

    /// Whether the checksums of an ordinary packet are present and right.
    pub fn has_valid_checksums(&self, packet: &[u8]) -> bool {
        let (ip_header, transport) = packet.split_at(self.transport_offset);
        let sum = self.sum_pseudo_header(packet, transport.len()).add_slice(transport);
        (self.is_ipv6 || Sum16BitWords::new().add_slice(ip_header).ones_complement() == 0)
            && (self.is_tcp || read_word(transport, self.get_checksum_offset()) != 0)
            && sum.ones_complement() == 0
    }

    /// Whether segmentation of a packet with `header` would produce the headers of `next` after
    /// `payload_length` bytes, apart from a last PSH flag. `next` has the same offsets.
    pub fn is_continuation(&self, header: &[u8], payload_length: usize, next: &[u8]) -> bool {
        let is_equal = |range: Range<usize>| header[range.clone()] == next[range];
        let start = self.transport_offset;
        let is_same_ip = if self.is_ipv6 {
            start == Ipv6Header::LEN && is_equal(0..4) && is_equal(6..start)
        } else {
            let index = self.count_segments(payload_length) as u16;
            let is_numbered = read_word(next, 4) == read_word(header, 4).wrapping_add(index);
            // RFC 6864: the identification of a packet that cannot be fragmented has no meaning.
            (is_numbered || header[6] & IPV4_DONT_FRAGMENT != 0)
                && [0..2, 6..10, 12..start].into_iter().all(is_equal)
        };
        let flags_index = start + TCP_FLAGS_OFFSET;
        let is_next_segment = || {
            header[flags_index] & !TCP_ECE == TCP_ACK
                && header[flags_index] == next[flags_index] & !TCP_PSH
                && self.read_sequence(next)
                    == self.read_sequence(header).wrapping_add(payload_length as u32)
                && [start + 8..flags_index, start + 14..start + 16, start + 18..self.header_length]
                    .into_iter()
                    .all(is_equal)
        };
        is_same_ip && is_equal(start..start + 4) && (!self.is_tcp || is_next_segment())
    }

    /// Gives `header` the TCP flags of `packet`.
    pub fn copy_flags(&self, packet: &[u8], header: &mut [u8]) {
        if self.is_tcp {
            let index = self.transport_offset + TCP_FLAGS_OFFSET;
            header[index] = packet[index];
        }
    }

    fn read_sequence(&self, packet: &[u8]) -> u32 {
        let index = self.transport_offset + TCP_SEQUENCE_OFFSET;
        u32::from(read_word(packet, index)) << 16 | u32::from(read_word(packet, index + 2))
    }

    fn sum_pseudo_header(&self, packet: &[u8], transport_length: usize) -> Sum16BitWords {
        let protocol = if self.is_tcp { IpNumber::TCP } else { IpNumber::UDP };
        Sum16BitWords::new()
            .add_slice(&packet[if self.is_ipv6 { 8..40 } else { 12..20 }])
            .add_2bytes([0, protocol.0])
            .add_2bytes((transport_length as u16).to_be_bytes())
    }
}

/// Does what a network card does: the field at `offset` holds the sum of the pseudo-header, and
/// gets the checksum of all `bytes`. Returns `None` if there is no such field.
pub fn complete_checksum(bytes: &mut [u8], offset: usize) -> Option<()> {
    let checksum = Sum16BitWords::new().add_slice(bytes).to_ones_complement_with_no_zero();
    *bytes.get_mut(offset..)?.first_chunk_mut()? = checksum.to_ne_bytes();
    Some(())
}

fn read_word(bytes: &[u8], index: usize) -> u16 {
    u16::from_be_bytes([bytes[index], bytes[index + 1]])
}

fn write_word(bytes: &mut [u8], index: usize, word: u16) {
    bytes[index..index + 2].copy_from_slice(&word.to_be_bytes());
}
