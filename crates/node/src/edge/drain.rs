//! The orderly exit of a shop or a connector.

use std::time::Duration;

use nestgate_proxy::{FlowOpening, Side};
use nestgate_wire::{ResetReason, Timestamp, Transport};

use super::SessionTable;
use crate::Event;
use crate::authorization::FlowKey;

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
            sessions.late_openings_until = Some(now + (timeout - FINISH_TIME.min(timeout / 4 * 3)));
        }
    }

    /// When [`advance`](Self::advance) has work, at the latest.
    pub(crate) fn get_deadline(&self) -> Timestamp {
        self.reset_at.or(self.exit_at).unwrap_or(Timestamp::MAX)
    }

    /// Call it periodically.
    pub(crate) fn advance<State>(&mut self, now: Timestamp, sessions: &mut SessionTable<State>) {
        /// Covers the one-way delay of a satellite.
        const LINGER: Duration = Duration::from_millis(500);
        if self.reset_at.take_if(|reset_at| now >= *reset_at || !sessions.has_streams()).is_some() {
            self.exit_at = Some(now + LINGER);
            sessions.late_openings_until = None;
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

impl<State> SessionTable<State> {
    /// Whether a drain serves `opening` of the session at `index`. It does if no other connector can,
    /// while a stream has time to finish. A datagram flow needs no such time.
    pub(super) fn admits_late_opening(
        &self,
        now: Timestamp,
        index: usize,
        opening: &FlowOpening,
    ) -> bool {
        let count_connectors = || {
            let decision = self.decide_flow(index, &FlowKey::from_opening(opening), false)?;
            let policy = self.select_policy(self.get_shop_id(index))?;
            Some(policy.services().get(decision.service)?.connectors.len())
        };
        let is_in_time = |until| now < until || opening.transport == Transport::Udp;
        self.side == Side::Connector
            && self.late_openings_until.is_some_and(is_in_time)
            && count_connectors() == Some(1)
    }
}
