//! What a session knows about the age that a real-time datagram will appear to have.

use std::time::Duration;

use nestgate_wire::{
    AgeBoundSource, Class, ClockCredit, HostClock, MAX_PATHS, Timestamp, compute_age_bound,
};

use super::Session;

/// A datagram that arrives less than this before its deadline causes a clock sample, at most once
/// per interval. The peer's bound loses 0.5 ms in that interval.
const MIN_DEADLINE_MARGIN: Duration = Duration::from_millis(30);
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

impl Session {
    /// Takes the present state of the host's clock. Call it before any input.
    pub fn set_host_clock(&mut self, clock: HostClock) {
        self.datagrams.peer_clock.host = clock;
    }

    /// The input for the outer layer's choice of real-time paths.
    pub fn get_clock_credit(&self) -> ClockCredit {
        self.datagrams.peer_clock.get_credit()
    }

    /// The age bound of a voice datagram that meets no queue, in seconds; `None` without a path.
    pub fn get_voice_age_bound(&self) -> Option<f32> {
        self.paths[self.routes.pinned[Class::Voice as usize]?].age_bound
    }

    /// What the age bounds rest on.
    pub fn get_age_bound_source(&self) -> AgeBoundSource {
        self.datagrams.peer_clock.get_source(self.received_at)
    }

    pub(super) fn update_age_bounds(&mut self) {
        let signals = self.paths.each_ref().map(|path| path.controller.signal);
        let credit = self.get_clock_credit();
        for (path, signal) in self.paths.iter_mut().zip(&signals) {
            path.age_bound =
                Some(compute_age_bound(signal, &signals, credit)).filter(|bound| bound.is_finite());
        }
    }

    /// Makes a report due on the path with the least forward delay, if a received datagram's
    /// `deadline` is near. The peer's deadlines are early by the least delay of any report, and the
    /// control path, which has the least RTT, need not be the fastest in this direction.
    pub(super) fn plan_clock_sample(&mut self, now: Timestamp, deadline: Timestamp) {
        if deadline > now + MIN_DEADLINE_MARGIN || now < self.peer.next_clock_sample_at {
            return;
        }
        self.peer.next_clock_sample_at = now + CLOCK_SAMPLE_INTERVAL;
        let Some(control) = self.routes.control else { return };
        let get_forward_micros = |path: usize| self.get_signal(path).base_forward_micros;
        let fastest =
            (0..MAX_PATHS).filter(|&path| self.get_signal(path).is_up()).min_by_key(|&path| {
                get_forward_micros(path).wrapping_sub(get_forward_micros(control)) as i32
            });
        if fastest.is_some_and(|path| path != control) {
            self.peer.clock_sample_path = fastest;
            self.peer.reported_at = None;
            self.needs_turn = true;
        }
    }
}
