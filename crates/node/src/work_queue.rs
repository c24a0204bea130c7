//! Tracks which of many peers need work now, and when each needs it next.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::ControlFlow;

use nestgate_wire::{Timestamp, prefetch_value};

/// Peers are slab indexes. A removed peer may still be returned, and is then ignored.
#[derive(Default)]
pub(crate) struct WorkQueue {
    ready: VecDeque<usize>,
    entries: Vec<Entry>,
    /// A timer that moves later stays here until it is the first, so a busy peer costs no heap
    /// operation per packet.
    timers: BinaryHeap<Reverse<(Timestamp, usize)>>,
}

#[derive(Clone, Copy)]
struct Entry {
    is_ready: bool,
    /// When the peer needs work.
    timer: Timestamp,
    /// The time of its valid item in `timers`, which is at most `timer`.
    queued_at: Timestamp,
}

impl WorkQueue {
    pub(crate) fn mark_ready(&mut self, index: usize) {
        if !std::mem::replace(&mut self.get_entry(index).is_ready, true) {
            self.ready.push_back(index);
        }
    }

    pub(crate) fn prefetch_entry(&self, index: usize) {
        self.entries.get(index).into_iter().for_each(prefetch_value);
    }

    /// Makes a peer ready at `timer` or earlier.
    pub(crate) fn set_timer(&mut self, index: usize, timer: Timestamp) {
        let entry = self.get_entry(index);
        entry.timer = entry.timer.min(timer);
        if timer < entry.queued_at {
            entry.queued_at = timer;
            self.timers.push(Reverse((timer, index)));
        }
    }

    /// Marks the peers whose timers have expired.
    pub(crate) fn expire_timers(&mut self, now: Timestamp) {
        while let Some((_, index)) = self.find_first_timer().filter(|first| first.0 <= now) {
            self.timers.pop();
            let entry = &mut self.entries[index];
            entry.timer = Timestamp::MAX;
            entry.queued_at = Timestamp::MAX;
            self.mark_ready(index);
        }
    }

    /// Calls `is_selected` for every peer that is ready at `now`, and returns those it selects.
    pub(crate) fn select_ready(
        &mut self,
        now: Timestamp,
        mut is_selected: impl FnMut(usize) -> bool,
    ) -> Vec<usize> {
        self.expire_timers(now);
        self.ready.iter().copied().filter(|&index| is_selected(index)).collect()
    }

    /// The ready peer at `position`. The first is the next to be completed.
    pub(crate) fn get_ready(&self, position: usize) -> Option<usize> {
        self.ready.get(position).copied()
    }

    /// Returns the next output of the ready peers. `poll_peer` breaks with the output of the peer
    /// at an index, or continues with its timer, after which that peer is no longer ready.
    pub(crate) fn poll_output<Output>(
        &mut self,
        mut poll_peer: impl FnMut(usize) -> ControlFlow<Output, Timestamp>,
    ) -> Option<Output> {
        loop {
            match poll_peer(self.get_ready(0)?) {
                ControlFlow::Break(output) => return Some(output),
                ControlFlow::Continue(timer) => self.complete_first(timer),
            }
        }
    }

    /// Records that the first ready peer needs no work before `timer`.
    fn complete_first(&mut self, timer: Timestamp) {
        let Some(index) = self.pop_ready() else { return };
        self.replace_timer(index, timer);
        self.discard_stale_timers();
    }

    /// Removes the first ready peer. It keeps its timer.
    pub(crate) fn pop_ready(&mut self) -> Option<usize> {
        let index = self.ready.pop_front()?;
        self.entries[index].is_ready = false;
        Some(index)
    }

    /// Makes a peer ready at `timer`, and at no time that was set before.
    pub(crate) fn replace_timer(&mut self, index: usize, timer: Timestamp) {
        self.get_entry(index).timer = Timestamp::MAX;
        self.set_timer(index, timer);
    }

    /// Keeps timers that have moved from making [`poll_timeout`](Self::poll_timeout) early.
    pub(crate) fn discard_stale_timers(&mut self) {
        if self.ready.is_empty() {
            self.find_first_timer();
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        if self.ready.is_empty() {
            self.timers.peek().map_or(Timestamp::MAX, |first| first.0.0)
        } else {
            Timestamp::ZERO
        }
    }

    /// Requeues the timers that have moved, until the first item is exact, and returns that item.
    fn find_first_timer(&mut self) -> Option<(Timestamp, usize)> {
        loop {
            let Reverse((queued_at, index)) = *self.timers.peek()?;
            let entry = &mut self.entries[index];
            if (entry.timer, entry.queued_at) == (queued_at, queued_at) {
                return Some((queued_at, index));
            }
            self.timers.pop();
            if entry.queued_at == queued_at {
                entry.queued_at = Timestamp::MAX;
                let timer = entry.timer;
                self.set_timer(index, timer);
            }
        }
    }

    fn get_entry(&mut self, index: usize) -> &mut Entry {
        if index >= self.entries.len() {
            let idle = Entry { is_ready: false, timer: Timestamp::MAX, queued_at: Timestamp::MAX };
            self.entries.resize(index + 1, idle);
        }
        &mut self.entries[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn postponed_timer_causes_no_early_wakeup() {
        let mut work_queue = WorkQueue::default();
        for (index, nanos) in [(0, 10), (1, 20), (0, 30)] {
            work_queue.mark_ready(index);
            work_queue.complete_first(Timestamp::from_nanos(nanos));
        }
        for (index, nanos) in [(1, 20), (0, 30)] {
            assert_eq!(work_queue.poll_timeout(), Timestamp::from_nanos(nanos));
            work_queue.expire_timers(Timestamp::from_nanos(nanos));
            assert_eq!((work_queue.get_ready(0), work_queue.get_ready(1)), (Some(index), None));
            work_queue.complete_first(Timestamp::MAX);
        }
        assert_eq!(work_queue.poll_timeout(), Timestamp::MAX);
    }
}
