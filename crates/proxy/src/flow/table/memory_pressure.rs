//! Keeps the bytes that senders can still write within the gateway's memory limit.
//!
//! All streams can fill at once, as in an outage, and TCP cannot retract a socket's window. So a
//! socket's first buffer counts from the admission, and a stream without deliveries takes the fewer
//! bytes into the process the less memory is left. Each read checks that, for all sessions together.

use std::time::Duration;

use super::window::{INITIAL_WINDOW, MIN_WINDOW};
use super::{Flow, FlowTable};
use crate::flow::budget::get_class_limit;

/// How much of the memory limit is in use, as a stream sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MemoryPressure {
    /// At most three quarters.
    Low,
    High,
    Critical,
}

impl MemoryPressure {
    /// The window of a stream without recent deliveries, in bytes.
    pub(super) fn get_initial_window(self) -> usize {
        match self {
            Self::Low => INITIAL_WINDOW,
            Self::High => MIN_WINDOW,
            Self::Critical => 1 << 10,
        }
    }

    /// How long a delivery is recent.
    pub(super) fn get_idle_timeout(self) -> Duration {
        match self {
            // A receiver's window limit lasts at least this long without a repetition.
            Self::Low => Duration::from_secs(8),
            Self::High => Duration::from_secs(2),
            Self::Critical => Duration::from_millis(250),
        }
    }
}

impl FlowTable {
    pub(super) fn get_memory_pressure(&self, flow: &Flow) -> MemoryPressure {
        let limit = get_class_limit(self.reservation.budget.get_limit().memory, flow.profile.class);
        let projection = self.reservation.get_projection();
        // An eviction frees the memory beyond a share for the owners that have headroom.
        let freed = if flow.window.limit > MIN_WINDOW { projection.excess } else { 0 };
        let memory =
            if self.is_peer_unreachable { projection.in_outage } else { projection.current };
        let memory = memory.saturating_sub(freed);
        if memory <= limit / 4 * 3 {
            MemoryPressure::Low
        } else if memory <= limit {
            MemoryPressure::High
        } else {
            MemoryPressure::Critical
        }
    }
}
