//! Keeps the bytes that senders can still write within the gateway's memory limit.
//!
//! All streams can fill at once, as in an outage, and TCP cannot retract a socket's window. So a
//! socket's first buffer counts from the admission, and a stream without deliveries takes the fewer
//! bytes into the process the less memory is left. Each read checks that, for all sessions together.

use std::time::Duration;

use super::window::{INITIAL_WINDOW, MIN_WINDOW};
use super::{Flow, FlowTable};
use crate::flow::budget::get_class_limit;

/// How much of the memory limit is left for a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scarcity {
    /// At least a quarter.
    Ample,
    Short,
    Exhausted,
}

impl Scarcity {
    /// The window of a stream without recent deliveries, in bytes.
    pub(super) fn get_initial_window(self) -> usize {
        match self {
            Self::Ample => INITIAL_WINDOW,
            Self::Short => MIN_WINDOW,
            Self::Exhausted => 1 << 10,
        }
    }

    /// How long a delivery is recent.
    pub(super) fn get_idle_timeout(self) -> Duration {
        match self {
            // A receiver's window limit lasts at least this long without a repetition.
            Self::Ample => Duration::from_secs(8),
            Self::Short => Duration::from_secs(2),
            Self::Exhausted => Duration::from_millis(250),
        }
    }
}

impl FlowTable {
    pub(super) fn get_scarcity(&self, flow: &Flow) -> Scarcity {
        let limit = get_class_limit(self.reservation.budget.get_limit().memory, flow.profile.class);
        let projection = self.reservation.get_projection();
        // An eviction frees the memory beyond a share for the owners that have headroom.
        let freed = if flow.window.limit > MIN_WINDOW { projection.excess } else { 0 };
        let memory =
            if self.is_peer_unreachable { projection.in_outage } else { projection.current };
        let memory = memory.saturating_sub(freed);
        if memory <= limit / 4 * 3 {
            Scarcity::Ample
        } else if memory <= limit {
            Scarcity::Short
        } else {
            Scarcity::Exhausted
        }
    }
}
