//! A queue of items ordered by time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use nestgate_wire::Timestamp;
use slab::Slab;

/// Items with equal times leave in the order in which they entered.
pub(super) struct TimeQueue<T> {
    /// The time, the sequence number and the key in `items`.
    heap: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    items: Slab<T>,
    next_sequence: u64,
}

impl<T> Default for TimeQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), items: Slab::new(), next_sequence: 0 }
    }
}

impl<T> TimeQueue<T> {
    pub(super) fn push(&mut self, time: Timestamp, item: T) {
        self.heap.push(Reverse((time, self.next_sequence, self.items.insert(item))));
        self.next_sequence += 1;
    }

    /// Returns the earliest time, or [`Timestamp::MAX`] if the queue is empty.
    pub(super) fn get_next_time(&self) -> Timestamp {
        self.heap.peek().map_or(Timestamp::MAX, |Reverse((time, ..))| *time)
    }

    /// Removes the earliest item if its time is before `end`.
    pub(super) fn pop_before(&mut self, end: Timestamp) -> Option<(Timestamp, T)> {
        if self.get_next_time() >= end {
            return None;
        }
        let Reverse((time, _, key)) = self.heap.pop()?;
        Some((time, self.items.remove(key)))
    }
}
