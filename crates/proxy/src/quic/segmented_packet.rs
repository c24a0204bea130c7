//! Cuts a large packet into [segments](super::segment).

use nestgate_wire::Class;

use super::segment::{MAX_SEGMENT_COUNT, SEGMENT_MARKER, TRAILER_LENGTH};

/// A packet whose segments have not all been sent.
pub(crate) struct SegmentedPacket {
    pub(crate) class: Class,
    /// The packet, followed by room for a trailer.
    bytes: Vec<u8>,
    data_length: usize,
    id: u8,
    next_index: u8,
    segment_count: u8,
}

impl SegmentedPacket {
    /// `segment_size` includes the trailer. A `packet` that fills most of its buffer is taken
    /// instead of copied.
    pub(crate) fn new(id: u8, class: Class, packet: &mut Vec<u8>, segment_size: usize) -> Self {
        let min_length = packet.len().div_ceil(MAX_SEGMENT_COUNT.into());
        let data_length = min_length.max(segment_size - TRAILER_LENGTH);
        let segment_count = packet.len().div_ceil(data_length) as u8;
        packet.extend([0; TRAILER_LENGTH]);
        let bytes = if 2 * packet.len() > packet.capacity() {
            std::mem::take(packet)
        } else {
            packet.clone()
        };
        Self { class, bytes, data_length, id, next_index: 0, segment_count }
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.next_index == self.segment_count
    }

    /// Passes the next segments, at most `max_count`, to `emit`.
    pub(crate) fn emit_segments(&mut self, max_count: usize, mut emit: impl FnMut(&[u8])) {
        for index in (self.next_index..self.segment_count).take(max_count) {
            let start = usize::from(index) * self.data_length;
            let end = self.bytes.len().min(start + self.data_length + TRAILER_LENGTH);
            // The trailer temporarily replaces the first bytes of the next segment.
            let mut trailer = [self.id, index, self.segment_count, SEGMENT_MARKER];
            self.bytes[end - TRAILER_LENGTH..end].swap_with_slice(&mut trailer);
            emit(&self.bytes[start..end]);
            self.bytes[end - TRAILER_LENGTH..end].swap_with_slice(&mut trailer);
            self.next_index += 1;
        }
    }
}
