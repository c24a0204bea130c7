//! The orderly exit of a shop or a connector.

use std::time::Duration;

use nestgate_wire::{ResetReason, Timestamp};

use super::SessionTable;
use crate::Event;

/// The last part of a drain's timeout, in which it accepts no stream at all.
const FINISH_TIME: Duration = Duration::from_secs(20);

/// The end of a drain at a shop or a connector.
#[derive(Default)]
pub(crate) struct Drain {
    /// When the remaining flows are reset, and when the resets have had time to arrive.
    reset_at: Option<Timestamp>,
    exit_at: Option<Timestamp>,
}

impl Drain {
    /// Refuses new flows, and gives open streams `timeout` to finish.
    pub(crate) fn start<State>(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        sessions: &mut SessionTable<State>,
    ) {
        if !std::mem::replace(&mut sessions.is_draining, true) {
            self.reset_at = Some(now + timeout);
            sessions.late_openings_until = now + (timeout - FINISH_TIME.min(timeout / 4 * 3));
        }
    }

    /// Call it periodically.
    pub(crate) fn advance<State>(&mut self, now: Timestamp, sessions: &mut SessionTable<State>) {
        /// Covers the one-way delay of a satellite.
        const LINGER: Duration = Duration::from_millis(500);
        if self.reset_at.take_if(|reset_at| now >= *reset_at || !sessions.has_streams()).is_some() {
            self.exit_at = Some(now + LINGER);
            sessions.late_openings_until = Timestamp::ZERO;
        }
        if self.exit_at.is_some() {
            for index in sessions.list_indexes() {
                sessions.reset_flows(index, None, ResetReason::Shutdown);
            }
        }
        if self.exit_at.take_if(|exit_at| now >= *exit_at).is_some() {
            sessions.events.push_back(Event::Drained);
        }
    }
}
