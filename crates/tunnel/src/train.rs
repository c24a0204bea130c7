//! The video and bulk that wait for a leg. Their frames are written once, at their positions in a GSO
//! batch, which is then sealed in place (`journal/hub-fast-path.md`).

use std::cell::RefCell;
use std::collections::VecDeque;

use nestgate_wire::frame::{Frame, RELAY_HEADER_LENGTH, RelayHeader};
use nestgate_wire::packet::{DATA_OVERHEAD, MAX_BATCH_PACKETS, TAG_LENGTH};
use nestgate_wire::prefetch_value;

/// The bytes of a packet before its frames.
const PREFIX_LENGTH: usize = DATA_OVERHEAD - TAG_LENGTH;
/// The packets of a train move together if all have more padding than this many bytes.
const MAX_COMMON_PADDING: usize = 24;
/// The most unused buffers of a thread.
const MAX_SPARE_BUFFERS: usize = 8;

thread_local! {
    /// A train takes the most recently emptied buffer, whose memory may still be in the cache.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = RefCell::default();
}

/// The trains of one path, oldest first. None is empty.
#[derive(Default)]
pub(crate) struct TrainQueue(VecDeque<Train>);

/// Consecutive packets with room for their headers and tags. All but the last have `packet_size` bytes.
pub(crate) struct Train {
    bytes: Vec<u8>,
    packet_size: usize,
    packet_count: usize,
    /// A bit for each packet that holds more than one frame.
    shared_packets: u64,
    /// The greatest size of a packet without its padding.
    max_size: usize,
}

impl TrainQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Counts every train but the newest as full.
    pub(crate) fn count_bytes(&self) -> usize {
        let Some(newest) = self.0.back() else { return 0 };
        (self.0.len() - 1) * MAX_BATCH_PACKETS * newest.packet_size + newest.bytes.len()
    }

    /// Queues a relay frame that fits a packet of `packet_size` bytes.
    pub(crate) fn push_relay(&mut self, header: RelayHeader, payload: &[u8], packet_size: usize) {
        let length = RELAY_HEADER_LENGTH + payload.len();
        let has_room = |train: &&mut Train| {
            train.packet_size == packet_size
                && (train.packet_count < MAX_BATCH_PACKETS || train.has_room_in_packet(length))
        };
        let train = match self.0.back_mut().filter(has_room) {
            Some(train) => train,
            None => self.0.push_back_mut(Train::new(packet_size)),
        };
        if train.has_room_in_packet(length) {
            train.shared_packets |= 1 << (train.packet_count - 1);
        } else {
            train.bytes.resize(train.packet_count * packet_size + PREFIX_LENGTH, 0);
            train.packet_count += 1;
        }
        Frame::Relay(header, payload).encode(&mut train.bytes);
        let size = train.bytes.len() + TAG_LENGTH - (train.packet_count - 1) * packet_size;
        train.max_size = train.max_size.max(size);
        // The next frame probably has the same length.
        let spare_bytes = train.bytes.spare_capacity_mut();
        prefetch_value(&spare_bytes[..size.min(spare_bytes.len())]);
    }

    pub(crate) fn pop_train(&mut self) -> Option<Train> {
        let mut train = self.0.pop_front()?;
        train.bytes.extend([0; TAG_LENGTH]);
        if train.packet_size - train.max_size > MAX_COMMON_PADDING {
            train.remove_padding();
        }
        Some(train)
    }
}

impl Train {
    fn new(packet_size: usize) -> Self {
        let mut bytes = SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
        bytes.reserve(MAX_BATCH_PACKETS * packet_size);
        Self { bytes, packet_size, packet_count: 0, shared_packets: 0, max_size: 0 }
    }

    /// The size of each packet but the last.
    pub(crate) fn get_segment_size(&self) -> usize {
        self.packet_size.min(self.bytes.len())
    }

    /// Each packet, and whether it holds only one frame.
    pub(crate) fn iter_packets_mut(&mut self) -> impl Iterator<Item = (&mut [u8], bool)> {
        let packets = self.bytes.chunks_mut(self.packet_size).enumerate();
        packets.map(|(index, packet)| (packet, self.shared_packets >> index & 1 == 0))
    }

    /// Appends the packets to `buffer`. An empty one takes them without a copy.
    pub(crate) fn move_packets(mut self, buffer: &mut Vec<u8>) {
        if buffer.is_empty() {
            std::mem::swap(buffer, &mut self.bytes);
        } else {
            buffer.extend_from_slice(&self.bytes);
            self.bytes.clear();
        }
        SPARE_BUFFERS.with_borrow_mut(|spares| {
            spares.truncate(MAX_SPARE_BUFFERS - 1);
            spares.push(self.bytes);
        });
    }

    fn has_room_in_packet(&self, frame_length: usize) -> bool {
        self.bytes.len() + frame_length + TAG_LENGTH <= self.packet_count * self.packet_size
    }

    fn remove_padding(&mut self) {
        for index in 1..self.packet_count {
            let start = index * self.packet_size;
            let end = self.bytes.len().min(start + self.max_size);
            self.bytes.copy_within(start..end, index * self.max_size);
        }
        let padding = (self.packet_count - 1) * (self.packet_size - self.max_size);
        self.bytes.truncate(self.bytes.len() - padding);
        self.packet_size = self.max_size;
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{Class, GatewayId};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_leave_in_order_in_valid_batches(
            lengths in prop::collection::vec(prop_oneof![0..200usize, 700..=1436usize], 0..200),
            max_length in 1000..=1436usize,
        ) {
            let (peer, class) = (GatewayId(1), Class::Bulk);
            let header = RelayHeader { peer, path: 0, class, realtime: false, deferrable: false };
            let payloads = lengths.iter().zip(1u8..).map(|(it, byte)| vec![byte; max_length.min(*it)]);
            let (mut queue, expected, mut actual) = (TrainQueue::default(), Vec::from_iter(payloads), Vec::new());
            expected.iter().for_each(|payload| queue.push_relay(header, payload, 1472));
            while let Some(mut train) = queue.pop_train() {
                let (segment_size, packet_count) = (train.get_segment_size(), train.packet_count);
                let mut min_padding = usize::MAX;
                prop_assert_eq!(train.iter_packets_mut().count(), packet_count);
                for (packet, has_one_frame) in train.iter_packets_mut() {
                    let (mut frames, first_index) = (&packet[PREFIX_LENGTH..packet.len() - TAG_LENGTH], actual.len());
                    while let Some(Frame::Relay(_, payload)) = Frame::parse(&mut frames).unwrap() {
                        actual.push(payload.to_vec());
                    }
                    prop_assert_eq!(has_one_frame, actual.len() == first_index + 1);
                    min_padding = min_padding.min(segment_size - packet.len() + frames.len());
                }
                prop_assert!(packet_count <= MAX_BATCH_PACKETS && min_padding <= MAX_COMMON_PADDING);
                train.move_packets(&mut Vec::new());
            }
            prop_assert_eq!(actual, expected);
        }
    }
}
