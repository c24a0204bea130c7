//! A packet in a flow's queue. A GSO packet leaves in as many parts as the path requires.

use nestgate_wire::Timestamp;

use super::confirmation::QUOTE_LENGTH;
use super::{MAX_GSO_SEGMENTS, SegmentLayout};

pub(super) struct QueuedPacket {
    pub(super) queued_at: Timestamp,
    /// The whole packet, also after some of its segments have left.
    pub(super) bytes: Vec<u8>,
    gso: Option<Box<GsoState>>,
}

struct GsoState {
    layout: SegmentLayout,
    /// The payload before this offset has left.
    payload_offset: usize,
}

impl QueuedPacket {
    pub(super) fn new(now: Timestamp, packet: &[u8], layout: Option<SegmentLayout>) -> Self {
        let gso = layout.map(|layout| Box::new(GsoState { layout, payload_offset: 0 }));
        Self { queued_at: now, bytes: packet.to_vec(), gso }
    }

    /// The length of what remains, as one packet.
    pub(super) fn get_length(&self) -> usize {
        self.bytes.len() - self.gso.as_ref().map_or(0, |gso| gso.payload_offset)
    }

    pub(super) fn count_segments(&self) -> usize {
        self.gso.as_deref().map_or(1, |GsoState { layout, .. }| {
            layout.count_segments(self.get_length() - layout.header_length)
        })
    }

    /// The length of a packet with as many of the next segments as fit `max_length`, at least one.
    pub(super) fn get_part_length(&self, max_length: usize) -> usize {
        let Some(GsoState { layout, .. }) = self.gso.as_deref() else { return self.bytes.len() };
        let count = match self.get_length() <= max_length {
            true => MAX_GSO_SEGMENTS,
            false => max_length.saturating_sub(layout.header_length) / layout.segment_size,
        };
        let payload_length = count.clamp(1, MAX_GSO_SEGMENTS) * layout.segment_size;
        self.get_length().min(layout.header_length + payload_length)
    }

    /// Appends the packet whose `length` is a result of [`get_part_length`](Self::get_part_length),
    /// and returns its `segment_size`.
    pub(super) fn take_part(&mut self, length: usize, output: &mut Vec<u8>) -> u16 {
        let Some(GsoState { layout, payload_offset }) = self.gso.as_deref_mut() else {
            output.extend_from_slice(&self.bytes);
            return 0;
        };
        let start = *payload_offset;
        *payload_offset += length - layout.header_length;
        layout.write_segments(&self.bytes, start..*payload_offset, output)
    }

    /// Appends the start of each remaining segment.
    pub(super) fn append_quotes(&self, quotes: &mut Vec<Vec<u8>>) {
        match &self.gso {
            Some(gso) => quotes.extend(gso.layout.iter_quotes(&self.bytes, gso.payload_offset)),
            None => quotes.push(self.bytes[..self.bytes.len().min(QUOTE_LENGTH)].to_vec()),
        }
    }

    /// Appends what remains as ordinary packets.
    pub(super) fn split_into(self, packets: &mut Vec<Vec<u8>>) {
        match self.gso {
            Some(gso) => packets.extend(gso.layout.split_packet(&self.bytes, gso.payload_offset)),
            None => packets.push(self.bytes),
        }
    }
}
