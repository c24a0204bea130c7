//! Cuts a large packet into [segments](super::segment).

use std::cell::RefCell;

use nestgate_wire::frame::MAX_INNER_PACKET;
use nestgate_wire::packet::MAX_BATCH_PACKETS;
use nestgate_wire::{Class, prefetch_value};

use super::segment::{MAX_SEGMENT_COUNT, SEGMENT_MARKER, TRAILER_LENGTH};

/// A packet that fills less than its buffer divided by this is copied, so that it holds little memory.
const MAX_CAPACITY_RATIO: usize = 8;
const MAX_SPARE_BUFFERS: usize = 8;
/// quinn reserves this much for any packet of video or bulk.
const MIN_SPARE_CAPACITY: usize = MAX_BATCH_PACKETS * MAX_INNER_PACKET;

thread_local! {
    /// The next packet is sealed in the most recently emptied buffer, which may still be cached.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = RefCell::default();
}

/// Frees this thread's unused buffers.
pub(crate) fn release_spare_packets() {
    SPARE_BUFFERS.take();
}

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
    /// `segment_size` includes the trailer. A long `packet` is exchanged for a spare buffer.
    pub(crate) fn new(id: u8, class: Class, packet: &mut Vec<u8>, segment_size: usize) -> Self {
        let min_length = packet.len().div_ceil(MAX_SEGMENT_COUNT.into());
        let data_length = min_length.max(segment_size - TRAILER_LENGTH);
        let segment_count = packet.len().div_ceil(data_length) as u8;
        packet.extend([0; TRAILER_LENGTH]);
        let bytes = if MAX_CAPACITY_RATIO * packet.len() > packet.capacity() {
            std::mem::replace(packet, SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default())
        } else {
            packet.clone()
        };
        Self { class, bytes, data_length, id, next_index: 0, segment_count }
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.next_index == self.segment_count
    }

    pub(crate) fn count_unsent_segments(&self) -> usize {
        (self.segment_count - self.next_index).into()
    }

    /// The length of a full segment with its trailer.
    pub(crate) fn get_segment_size(&self) -> usize {
        self.data_length + TRAILER_LENGTH
    }

    pub(crate) fn prefetch_next_segment(&self) {
        self.prefetch_segment(self.next_index.into());
    }

    fn prefetch_segment(&self, index: usize) {
        let rest = self.bytes.get(index * self.data_length..).unwrap_or_default();
        prefetch_value(&rest[..rest.len().min(self.get_segment_size())]);
    }

    /// Passes the next segments, at most `max_count`, to `emit`.
    pub(crate) fn emit_segments(&mut self, max_count: usize, mut emit: impl FnMut(&[u8])) {
        for index in (self.next_index..self.segment_count).take(max_count) {
            let start = usize::from(index) * self.data_length;
            let end = self.bytes.len().min(start + self.data_length + TRAILER_LENGTH);
            self.prefetch_segment(usize::from(index) + 1);
            // The trailer temporarily replaces the first bytes of the next segment.
            let mut trailer = [self.id, index, self.segment_count, SEGMENT_MARKER];
            self.bytes[end - TRAILER_LENGTH..end].swap_with_slice(&mut trailer);
            emit(&self.bytes[start..end]);
            self.bytes[end - TRAILER_LENGTH..end].swap_with_slice(&mut trailer);
            self.next_index += 1;
        }
    }
}

impl Drop for SegmentedPacket {
    fn drop(&mut self) {
        SPARE_BUFFERS.with_borrow_mut(|buffers| {
            if self.bytes.capacity() >= MIN_SPARE_CAPACITY && buffers.len() < MAX_SPARE_BUFFERS {
                buffers.push(std::mem::take(&mut self.bytes));
            }
        });
    }
}
