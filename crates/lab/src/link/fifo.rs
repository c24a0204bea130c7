//! A tail-drop queue whose limit is in bytes.

use std::collections::VecDeque;

use nestgate_wire::Timestamp;

use super::{Capacity, QueueService};

#[derive(Clone, Debug)]
pub(super) struct Fifo {
    pub(super) capacity: Capacity,
    limit_bytes: usize,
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
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            busy_until: Timestamp::ZERO,
        }
    }

    /// Appends a packet unless the buffer is full. One packet always fits into an empty buffer.
    pub(super) fn enqueue(&mut self, now: Timestamp, size: usize) -> Option<QueueService> {
        while let Some((_, size)) = self.waiting.pop_front_if(|(start, _)| *start <= now) {
            self.waiting_bytes -= size;
        }
        if self.waiting_bytes > 0 && self.waiting_bytes + size > self.limit_bytes {
            return None;
        }
        let (start, departure) = self.capacity.transmit(now.max(self.busy_until), size);
        self.busy_until = departure;
        self.waiting.push_back((start, size));
        self.waiting_bytes += size;
        Some(QueueService { wait: start - now, departure })
    }
}
