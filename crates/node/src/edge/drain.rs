//! The orderly exit of a shop or a connector.

use std::time::Duration;

use nestgate_proxy::{FlowOpening, Side};
use nestgate_wire::{MAX_PATHS, ResetReason, Timestamp, Transport};

use super::SessionTable;
use crate::Event;

/// The last part of a drain's timeout, in which it accepts no stream at all.
const FINISH_TIME: Duration = Duration::from_secs(20);
/// A drain lasts for at least this many of its shops' longest RTT, up to `MAX_ANNOUNCEMENT_TIME`.
const RTT_MARGIN: f32 = 1.25;
const MAX_ANNOUNCEMENT_TIME: Duration = Duration::from_secs(2);

/// The end of a drain at a shop or a connector.
#[derive(Default)]
pub(crate) struct Drain {
    /// When the remaining flows are reset, and when the resets have had time to arrive.
    reset_at: Option<Timestamp>,
    exit_at: Option<Timestamp>,
    /// Until then, further streams can arrive.
    announced_at: Timestamp,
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
            self.announced_at = now + sessions.compute_announcement_time();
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
        let is_finished = || now >= self.announced_at && !sessions.has_streams();
        if self.reset_at.take_if(|reset_at| now >= *reset_at || is_finished()).is_some() {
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
    /// Whether a drain serves `opening`. It does if the shop has no other connector for it, while a
    /// stream has time to finish. A datagram flow needs no such time.
    pub(super) fn admits_late_opening(&self, now: Timestamp, opening: &FlowOpening) -> bool {
        let is_in_time = |until| now < until || opening.transport == Transport::Udp;
        self.side == Side::Connector
            && !opening.has_alternative
            && self.late_openings_until.is_some_and(is_in_time)
    }

    /// For how long openings arrive that shops have sent before they learned of a connector's drain.
    fn compute_announcement_time(&self) -> Duration {
        let sessions = self.peers.iter().take_while(|_| self.side == Side::Connector);
        let signals =
            sessions.flat_map(|(_, it)| (0..MAX_PATHS).map(|path| it.session.get_signal(path)));
        let rtts = signals.filter(|it| it.is_up()).map(|it| it.base_rtt + it.queue_delay);
        let rtt = Duration::try_from_secs_f32(rtts.fold(0.0, f32::max) * RTT_MARGIN);
        rtt.unwrap_or_default().min(MAX_ANNOUNCEMENT_TIME)
    }
}
