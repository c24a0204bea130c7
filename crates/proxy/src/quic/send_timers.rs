//! When each part of a session has to send next.

use nestgate_wire::{MAX_PATHS, Timestamp};

use crate::quic::subflow_set::{SUBFLOW_COUNT, SubflowIndex};

/// The scheduler skips a subflow whose timer has not expired, which spares its cache misses.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct SendTimers {
    /// Until when each subflow has nothing to send by itself.
    pub(crate) subflows: [Timestamp; SUBFLOW_COUNT],
    /// When the pacer of each path lets its backlog of video and bulk continue.
    pub(crate) bursts: [Timestamp; MAX_PATHS],
    /// Per path, whether that backlog is a sealed packet, with nothing to send between its segments.
    pub(crate) has_only_segments: [bool; MAX_PATHS],
    /// The first timer that belongs to no subflow: that of copies, or of coalesced writes.
    pub(crate) session: Timestamp,
}

impl Default for SendTimers {
    fn default() -> Self {
        Self {
            subflows: [Timestamp::ZERO; SUBFLOW_COUNT],
            bursts: [Timestamp::MAX; MAX_PATHS],
            has_only_segments: [false; MAX_PATHS],
            session: Timestamp::MAX,
        }
    }
}

impl SendTimers {
    /// Makes the scheduler visit the subflow at `index` at `time` or earlier.
    pub(crate) fn set_timer(&mut self, index: SubflowIndex, time: Timestamp) {
        self.subflows[index.0] = self.subflows[index.0].min(time);
    }

    pub(crate) fn wake_subflow(&mut self, index: SubflowIndex) {
        self.subflows[index.0] = Timestamp::ZERO;
    }

    pub(crate) fn wake_all_subflows(&mut self) {
        self.subflows = Default::default();
    }

    /// When the scheduler has work other than a burst.
    pub(crate) fn get_scheduler_time(&self) -> Timestamp {
        self.subflows.into_iter().fold(self.session, Timestamp::min)
    }

    pub(crate) fn get_burst_time(&self) -> Timestamp {
        self.bursts.into_iter().fold(Timestamp::MAX, Timestamp::min)
    }
}
