//! Separates the backlog that follows a pause from an overload (`journal/fleet-tail.md`). Times are seconds.
//!
//! A pause of either worker, or a hold of the leg's packets, leaves a backlog that drains by itself.
//! An overload's backlog lasts longer, or grows beyond the pause.

/// The time constant with which the longest pause decays.
const DECAY_TIME: f64 = 5.0;
/// A pause counts for at most this long.
const MAX_PAUSE: f64 = 0.6;
/// A backlog drains in this multiple of its pause, at up to 80% of the capacity.
const DRAIN_FACTOR: f64 = 4.0;

#[derive(Default)]
pub(super) struct PauseFilter {
    longest_pause: f64,
    /// The time since an interval last ended without a backlog.
    backlog_time: f64,
}

impl PauseFilter {
    /// Ends an `interval` that had a pause of length `pause`.
    pub(super) fn record_interval(&mut self, interval: f64, pause: f64, has_backlog: bool) {
        let decayed_pause = self.longest_pause * (-interval / DECAY_TIME).exp();
        self.longest_pause = decayed_pause.max(pause.min(MAX_PAUSE));
        self.backlog_time = if has_backlog { self.backlog_time + interval } else { 0.0 };
    }

    /// The greatest delay that recent pauses explain.
    pub(super) fn get_explained_delay(&self) -> f64 {
        let can_drain = self.backlog_time < DRAIN_FACTOR * self.longest_pause;
        if can_drain { self.longest_pause } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_explains_a_backlog_only_until_that_should_have_drained() {
        let mut filter = PauseFilter::default();
        filter.record_interval(0.02, 0.1, false);
        let delays = [0.2, 0.2].map(|interval| {
            filter.record_interval(interval, 0.0, true);
            (filter.get_explained_delay() * 1e3).round()
        });
        assert_eq!(delays, [96.0, 0.0]);
    }
}
