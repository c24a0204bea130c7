//! The orderly exit of a shop or a connector.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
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

/// Lets the workers of a connector end their drains together. Each serves its shops for as long as
/// another keeps the process running.
#[derive(Clone)]
pub struct DrainGroup {
    /// The workers whose drains have not begun, or that had streams at their latest check.
    busy_count: Arc<AtomicUsize>,
}

impl DrainGroup {
    /// Creates the group of `worker_count` workers, each of which must get a clone.
    pub fn new(worker_count: usize) -> Self {
        Self { busy_count: Arc::new(worker_count.into()) }
    }
}

/// The end of a drain at a shop or a connector.
#[derive(Default)]
pub(crate) struct Drain {
    /// When the remaining flows are reset, and when the resets have had time to arrive.
    reset_at: Option<Timestamp>,
    exit_at: Option<Timestamp>,
    /// Until then, further streams can arrive.
    announced_at: Timestamp,
    pub(crate) group: Option<DrainGroup>,
    /// Whether `group` counts this worker as idle.
    is_idle: bool,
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
        let is_finished = self.update_group(now >= self.announced_at && !sessions.has_streams());
        if self.reset_at.take_if(|reset_at| now >= *reset_at || is_finished).is_some() {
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

    /// Records whether this worker `is_idle`, and returns whether all are.
    fn update_group(&mut self, is_idle: bool) -> bool {
        let Some(DrainGroup { busy_count }) = &self.group else { return is_idle };
        match (std::mem::replace(&mut self.is_idle, is_idle), is_idle) {
            (false, true) => _ = busy_count.fetch_sub(1, Ordering::Relaxed),
            (true, false) => _ = busy_count.fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
        busy_count.load(Ordering::Relaxed) == 0
    }
}

impl<State> SessionTable<State> {
    /// Whether a drain refuses `opening`. It serves one for which no other connector is available.
    pub(super) fn is_refused_by_drain(&self, now: Timestamp, opening: &FlowOpening) -> bool {
        self.is_draining
            && (opening.has_alternative || !self.admits_late_opening(now, opening.transport))
    }

    /// Whether a new flow has time to finish before the drain ends. A datagram flow needs no such time.
    pub(crate) fn admits_late_opening(&self, now: Timestamp, transport: Transport) -> bool {
        let is_in_time = |until| now < until || transport == Transport::Udp;
        self.side == Side::Connector && self.late_openings_until.is_some_and(is_in_time)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_ends_only_while_all_workers_are_idle() {
        let group = DrainGroup::new(2);
        let mut drains = [(); 2].map(|()| Drain { group: Some(group.clone()), ..Drain::default() });
        let steps = [(0, true), (0, true), (0, false), (1, true), (0, true), (1, true)];
        let results = steps.map(|(worker, is_idle)| drains[worker].update_group(is_idle));
        assert_eq!(results, [false, false, false, false, true, true]);
    }
}
