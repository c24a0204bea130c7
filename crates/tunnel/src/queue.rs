//! The class queues of one path, and the packing of frames into packets.

use std::cell::RefCell;
use std::ops::Range;

use nestgate_wire::frame::{
    FRAGMENT_HEADER_LENGTH, FragmentHeader, Frame, HALF_HEADER_LENGTH, RELAY_HEADER_LENGTH,
    RelayHeader,
};
use nestgate_wire::packet::{DATA_OVERHEAD, MAX_BATCH_PACKETS, Priority};
use nestgate_wire::{Class, DropCause, prefetch_value};

use crate::kind::TunnelKind;
use crate::train::{Train, TrainQueue};

/// The most bytes in one queue. Senders pace, so a queue holds the input of one event-loop turn.
const MAX_QUEUE_BYTES: usize = 4 << 20;
/// The most empty queues that a thread keeps for each kind of tunnel and frame class.
const MAX_SPARE_QUEUES: usize = 64;

type SpareQueues = [[Vec<Box<FrameQueue>>; 4]; 3];

thread_local! {
    /// A path takes the most recently emptied queue, whose memory is still in the cache.
    static SPARE_QUEUES: RefCell<SpareQueues> = RefCell::default();
}

/// The order in which frames leave.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FrameClass {
    Urgent,
    Video,
    Bulk,
    /// ACKs of video and bulk, which share packets at the end of a batch. They are not urgent, and
    /// stream data is not here, because QUIC discards a packet that 128 later ones have overtaken.
    Ack,
}

impl FrameClass {
    pub(crate) fn for_relay(header: RelayHeader) -> Self {
        match header.class {
            Class::Payment | Class::Voice => Self::Urgent,
            _ if header.deferrable => Self::Ack,
            Class::Video => Self::Video,
            Class::Bulk => Self::Bulk,
        }
    }

    pub(crate) fn get_priority(self) -> Priority {
        if self == Self::Urgent { Priority::Urgent } else { Priority::Elastic }
    }
}

/// The frame classes that packets of `priority` hold.
fn get_class_range(priority: Priority) -> Range<usize> {
    match priority {
        Priority::Urgent => 0..1,
        Priority::Elastic => 1..4,
    }
}

/// Encoded frames that wait for a packet.
pub(crate) struct ClassQueues {
    kind: TunnelKind,
    /// `None` while a class has no frames.
    queues: [Option<Box<FrameQueue>>; 4],
    /// On a leg, elastic frames wait here instead, unless they need fragments or follow such a frame.
    trains: TrainQueue,
    next_fragment_id: u16,
}

#[derive(Default)]
struct FrameQueue {
    bytes: Vec<u8>,
    lengths: Vec<u16>,
    sent_bytes: usize,
    sent_frames: usize,
}

/// The frame bytes of each packet of a batch.
pub(crate) struct BatchPlan {
    lengths: [u16; MAX_BATCH_PACKETS],
    packet_count: usize,
    /// Every packet but the last is padded to this.
    pub(crate) longest: usize,
}

impl BatchPlan {
    pub(crate) fn get_lengths(&self) -> &[u16] {
        &self.lengths[..self.packet_count]
    }
}

impl ClassQueues {
    pub(crate) fn new(kind: TunnelKind) -> Self {
        Self {
            kind,
            queues: Default::default(),
            trains: TrainQueue::default(),
            next_fragment_id: 0,
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.queues
            .iter()
            .flatten()
            .map(|queue| queue.bytes.len() - queue.sent_bytes)
            .sum::<usize>()
            + self.trains.count_bytes()
    }

    pub(crate) fn has_frames(&self, priority: Priority) -> bool {
        self.queues[get_class_range(priority)].iter().any(Option::is_some)
            || (priority == Priority::Elastic && !self.trains.is_empty())
    }

    /// Like [`push`](Self::push), for an inner packet on a path that can send batches.
    pub(crate) fn push_batched_relay(
        &mut self,
        header: RelayHeader,
        payload: &[u8],
        capacity: usize,
    ) -> Result<(), DropCause> {
        let class = FrameClass::for_relay(header);
        if self.kind != TunnelKind::Backbone
            || class == FrameClass::Urgent
            || RELAY_HEADER_LENGTH + payload.len() > capacity
            || self.queues[get_class_range(Priority::Elastic)].iter().any(Option::is_some)
        {
            return self.push(class, &Frame::Relay(header, payload), capacity);
        }
        if self.trains.count_bytes() > MAX_QUEUE_BYTES {
            return Err(DropCause::QueueFull);
        }
        self.trains.push_relay(header, payload, capacity + DATA_OVERHEAD);
        Ok(())
    }

    /// The next batch of `priority`, unless that needs a [plan](Self::plan_batch).
    pub(crate) fn pop_train(&mut self, priority: Priority) -> Option<Train> {
        if priority == Priority::Elastic { self.trains.pop_train() } else { None }
    }

    /// Queues a frame, in equal fragments if it exceeds `capacity`, the frame bytes of one packet.
    pub(crate) fn push(
        &mut self,
        class: FrameClass,
        frame: &Frame<'_>,
        capacity: usize,
    ) -> Result<(), DropCause> {
        let queue = self.queues[class as usize].get_or_insert_with(|| {
            SPARE_QUEUES.with_borrow_mut(|spares| {
                let spares = &mut spares[self.kind as usize][class as usize];
                let queue = spares.pop();
                spares.last().into_iter().for_each(|next| prefetch_value(&**next));
                queue.unwrap_or_default()
            })
        });
        let start = queue.bytes.len();
        if start > MAX_QUEUE_BYTES {
            return Err(DropCause::QueueFull);
        }
        frame.encode(&mut queue.bytes);
        let length = queue.bytes.len() - start;
        let spare_bytes = queue.bytes.spare_capacity_mut();
        // The next frame probably has the same length.
        prefetch_value(&spare_bytes[..length.min(spare_bytes.len())]);
        if length <= capacity {
            queue.lengths.push(length as u16);
            return Ok(());
        }
        let encoded = queue.bytes.split_off(start);
        let count = if length.div_ceil(2) + HALF_HEADER_LENGTH <= capacity {
            2
        } else {
            length.div_ceil(capacity - FRAGMENT_HEADER_LENGTH)
        };
        let id = self.next_fragment_id;
        self.next_fragment_id = id.wrapping_add(1);
        for (index, payload) in (0..).zip(encoded.chunks(length.div_ceil(count))) {
            let start = queue.bytes.len();
            let header = FragmentHeader { id, index, count: count as u8 };
            Frame::Fragment(header, payload).encode(&mut queue.bytes);
            queue.lengths.push((queue.bytes.len() - start) as u16);
        }
        Ok(())
    }

    /// Plans the next packets of `priority` that can be sent as equal segments, with at most `max_padding` bytes
    /// of padding each. Without `max_padding`, the plan has one packet.
    pub(crate) fn plan_batch(
        &self,
        priority: Priority,
        capacity: usize,
        max_padding: Option<usize>,
    ) -> BatchPlan {
        let mut frames = self.queues[get_class_range(priority)]
            .iter()
            .flatten()
            .flat_map(|queue| &queue.lengths[queue.sent_frames..])
            .map(|&length| usize::from(length))
            .peekable();
        let mut plan = BatchPlan { lengths: [0; MAX_BATCH_PACKETS], packet_count: 0, longest: 0 };
        let mut shortest = usize::MAX;
        while plan.packet_count < MAX_BATCH_PACKETS
            && let Some(mut length) = frames.next()
        {
            while let Some(next) = frames.next_if(|next| length + next <= capacity) {
                length += next;
            }
            if plan.packet_count > 0
                && Some(plan.longest.max(length).saturating_sub(shortest)) > max_padding
            {
                break;
            }
            plan.lengths[plan.packet_count] = length as u16;
            plan.packet_count += 1;
            plan.longest = plan.longest.max(length);
            shortest = shortest.min(length);
        }
        plan
    }

    /// Moves the frames of the next planned packet, `length` bytes, to `buffer`.
    pub(crate) fn pop_packet(
        &mut self,
        priority: Priority,
        mut length: usize,
        buffer: &mut Vec<u8>,
    ) {
        for class in get_class_range(priority) {
            let entry = &mut self.queues[class];
            let Some(queue) = entry else { continue };
            let start = queue.sent_bytes;
            while length > 0
                && let Some(&frame_length) = queue.lengths.get(queue.sent_frames)
            {
                queue.sent_frames += 1;
                queue.sent_bytes += usize::from(frame_length);
                length -= usize::from(frame_length);
            }
            buffer.extend_from_slice(&queue.bytes[start..queue.sent_bytes]);
            if let Some(mut queue) = entry.take_if(|queue| queue.sent_frames == queue.lengths.len())
            {
                queue.bytes.clear();
                queue.lengths.clear();
                queue.sent_bytes = 0;
                queue.sent_frames = 0;
                SPARE_QUEUES.with_borrow_mut(|spares| {
                    let spares = &mut spares[self.kind as usize][class];
                    spares.truncate(MAX_SPARE_QUEUES - 1);
                    spares.push(queue);
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_stream_packet_keeps_its_position_and_an_ack_goes_last() {
        let mut queues = ClassQueues::new(TunnelKind::Uplinks);
        for (length, deferrable) in [(30, true), (1400, false), (40, false), (1400, false)] {
            let (peer, class) = (nestgate_wire::GatewayId(1), Class::Bulk);
            let header = RelayHeader { peer, path: 0, class, realtime: false, deferrable };
            let frame = Frame::Relay(header, &[0; 1400][..length]);
            queues.push(FrameClass::for_relay(header), &frame, 1410).unwrap();
        }
        queues.push(FrameClass::Urgent, &Frame::Ping, 1410).unwrap();
        let plan_batch = |priority| queues.plan_batch(priority, 1410, Some(usize::MAX));
        assert_eq!(plan_batch(Priority::Elastic).get_lengths(), [1407, 47, 1407, 37]);
        assert_eq!(plan_batch(Priority::Urgent).get_lengths(), [1]);
    }
}
