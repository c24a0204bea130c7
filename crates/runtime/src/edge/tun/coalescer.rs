//! Joins consecutive segments of one flow into one write to the TUN device, as GRO does.

use std::io::IoSlice;

use bytes::Bytes;
use nestgate_node::{MAX_GSO_SEGMENTS, SegmentLayout};

use super::header::{HEADER_LENGTH, build_gso_header};

/// The packets of the next write. It copies no payload.
#[derive(Default)]
pub(super) struct Coalescer {
    /// Whether the kernel takes GSO packets of UDP, as Linux does since 6.2.
    pub(super) has_udp_offload: bool,
    /// That of the first packet; `None` if there are no packets.
    layout: Option<SegmentLayout>,
    packets: Vec<Bytes>,
    /// The headers of the joined packet.
    header: Vec<u8>,
    payload_length: usize,
}

impl Coalescer {
    pub(super) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// Takes an ordinary packet, or a GSO packet with `segment_size`. Calls `write` for what cannot
    /// wait for [`flush`](Self::flush).
    pub(super) fn add_packet(
        &mut self,
        packet: Bytes,
        segment_size: u16,
        write: &mut impl FnMut(&[IoSlice<'_>]),
    ) {
        let layout = SegmentLayout::parse(&packet, segment_size);
        let Some(layout) = layout.filter(|it| it.is_tcp || self.has_udp_offload) else {
            self.flush(write);
            match layout.filter(|_| segment_size != 0) {
                Some(it) => it.split_packet(&packet, 0).for_each(|it| write_ordinary(&it, write)),
                None => write_ordinary(&packet, write),
            }
            return;
        };
        if self.can_join(&packet, layout) {
            layout.copy_flags(&packet, &mut self.header);
        } else {
            self.flush(write);
            self.layout = Some(layout);
            self.header.clear();
            self.header.extend_from_slice(&packet[..layout.header_length]);
        }
        self.payload_length += packet.len() - layout.header_length;
        self.packets.push(packet);
    }

    /// Passes the waiting packets to `write`.
    pub(super) fn flush(&mut self, write: &mut impl FnMut(&[IoSlice<'_>])) {
        let Some(layout) = self.layout.take() else { return };
        if self.payload_length == layout.segment_size {
            write_ordinary(&self.packets[0], write);
        } else {
            layout.set_payload_length(&mut self.header, self.payload_length);
            let gso_header = build_gso_header(layout);
            let payloads = self.packets.iter().map(|packet| &packet[layout.header_length..]);
            let parts = [&gso_header[..], &self.header].into_iter().chain(payloads);
            write(&Vec::from_iter(parts.map(IoSlice::new)));
        }
        self.packets.clear();
        self.payload_length = 0;
    }

    /// Whether `packet` continues the waiting ones.
    fn can_join(&self, packet: &[u8], next: SegmentLayout) -> bool {
        let Some(layout) = self.layout else { return false };
        let length = packet.len() - next.header_length;
        let (total_length, is_single) = (self.payload_length + length, length == next.segment_size);
        // The kernel computes new checksums, which must not make a corrupt segment valid.
        SegmentLayout { segment_size: layout.segment_size, ..next } == layout
            && (next.segment_size == layout.segment_size
                || (is_single && length < layout.segment_size))
            && self.payload_length.is_multiple_of(layout.segment_size)
            && layout.count_segments(total_length) <= MAX_GSO_SEGMENTS
            && layout.header_length + total_length <= u16::MAX.into()
            && layout.is_continuation(&self.header, self.payload_length, packet)
            && (self.payload_length > layout.segment_size
                || layout.has_valid_checksums(&self.packets[0]))
            && (!is_single || next.has_valid_checksums(packet))
    }
}

fn write_ordinary(packet: &[u8], write: &mut impl FnMut(&[IoSlice<'_>])) {
    write(&[IoSlice::new(&[0; HEADER_LENGTH]), IoSlice::new(packet)]);
}
