//! A tail-drop queue with a limit in bytes and one in packets.

use std::collections::VecDeque;

use nestgate_wire::Timestamp;

use super::{Capacity, QueueService};

#[derive(Clone, Debug)]
pub(super) struct Fifo {
    pub(super) capacity: Capacity,
    pub(super) limit_bytes: usize,
    pub(super) limit_packets: usize,
    /// The transmission start and size of each waiting packet.
    waiting: VecDeque<(Timestamp, usize)>,
    waiting_bytes: usize,
    /// The departure of the last packet.
    pub(super) busy_until: Timestamp,
}

impl Fifo {
    /// Creates a queue that holds `buffer_ms` of data at `rate_mbit`.
    pub(super) fn new(capacity: Capacity, rate_mbit: f64, buffer_ms: f64) -> Self {
        Self {
            capacity,
            limit_bytes: (rate_mbit * buffer_ms * 125.0) as usize,
            limit_packets: usize::MAX,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            busy_until: Timestamp::ZERO,
        }
    }

    /// Appends a packet unless the buffer is full. One packet always fits into an empty buffer.
    pub(super) fn enqueue(&mut self, now: Timestamp, size: usize) -> Option<QueueService> {
        self.enqueue_delayed(now, now, size)
    }

    /// Like [`enqueue`](Self::enqueue), for a packet that cannot leave before `earliest_start`.
    pub(super) fn enqueue_delayed(
        &mut self,
        now: Timestamp,
        earliest_start: Timestamp,
        size: usize,
    ) -> Option<QueueService> {
        while let Some((_, size)) = self.waiting.pop_front_if(|(start, _)| *start <= now) {
            self.waiting_bytes -= size;
        }
        let is_full = self.waiting_bytes + size > self.limit_bytes
            || self.waiting.len() >= self.limit_packets;
        if self.waiting_bytes > 0 && is_full {
            return None;
        }
        let (start, departure) = self.capacity.transmit(earliest_start.max(self.busy_until), size);
        self.busy_until = departure;
        self.waiting.push_back((start, size));
        self.waiting_bytes += size;
        Some(QueueService { wait: start - now, departure })
    }
}
