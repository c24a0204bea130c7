//! Tracks which of many peers need work now, and when each needs it next.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use nestgate_wire::Timestamp;

/// Peers are slab indexes. A removed peer may still be returned, and is then ignored.
#[derive(Default)]
pub(crate) struct Agenda {
    ready: VecDeque<usize>,
    entries: Vec<Entry>,
    /// A timer that moves later stays here and fires early, so a busy peer costs no heap operation
    /// per packet.
    timers: BinaryHeap<Reverse<(Timestamp, usize)>>,
}

#[derive(Clone, Copy)]
struct Entry {
    is_ready: bool,
    timer: Timestamp,
}

impl Agenda {
    pub(crate) fn mark_ready(&mut self, index: usize) {
        if index >= self.entries.len() {
            self.entries.resize(index + 1, Entry { is_ready: false, timer: Timestamp::MAX });
        }
        if !std::mem::replace(&mut self.entries[index].is_ready, true) {
            self.ready.push_back(index);
        }
    }

    /// Marks the peers whose timers have expired.
    pub(crate) fn expire_timers(&mut self, now: Timestamp) {
        while let Some(&Reverse((timer, index))) =
            self.timers.peek().filter(|first| first.0.0 <= now)
        {
            self.timers.pop();
            if self.entries[index].timer == timer {
                self.entries[index].timer = Timestamp::MAX;
                self.mark_ready(index);
            }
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

    /// Records that the first ready peer needs no work before `timer`.
    pub(crate) fn complete_first(&mut self, timer: Timestamp) {
        let Some(index) = self.ready.pop_front() else { return };
        let entry = &mut self.entries[index];
        entry.is_ready = false;
        if timer < entry.timer {
            entry.timer = timer;
            self.timers.push(Reverse((timer, index)));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        if self.ready.is_empty() {
            self.timers.peek().map_or(Timestamp::MAX, |first| first.0.0)
        } else {
            Timestamp::ZERO
        }
    }
}
