//! The upper bound that an overloaded data centre sets on the rate.
//! `journal/overload.md` has the measurements.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// For this long after the data centre has limited the session, a path does not resume at its full
/// rate. The bound is `RESTART_GAIN` times its delivery rate, and at least `RESTART_RATE` (2 Mbit/s).
const RESTART_DURATION: Duration = Duration::from_secs(30);
const RESTART_GAIN: f64 = 3.0;
const RESTART_RATE: f64 = 250_000.0;
/// The delivery rate is an average, and lags a rising limit by about this factor.
const QUEUED_GAIN: f64 = 1.25;

#[derive(Default)]
pub(super) struct OverloadBound {
    /// The time of the latest signal under a rate limit.
    limited_at: Option<Timestamp>,
    /// Whether the estimate was lowered for a restart, and has met no congestion since.
    pub(super) is_ramping_up: bool,
}

impl OverloadBound {
    pub(super) fn record_rate_limit(&mut self, now: Timestamp) {
        self.limited_at = Some(now);
    }

    /// The bound on the estimate of a path that delivers `delivery_rate`. Under a rate limit, the
    /// estimate is untested, so a queue shows at once that the limit has risen above the capacity.
    pub(super) fn get_max_estimate(
        &self,
        now: Timestamp,
        delivery_rate: f64,
        has_queue: bool,
    ) -> f64 {
        if has_queue && self.limited_at == Some(now) {
            (QUEUED_GAIN * delivery_rate).max(RESTART_RATE)
        } else if self.is_restarting(now) {
            (RESTART_GAIN * delivery_rate).max(RESTART_RATE)
        } else {
            f64::INFINITY
        }
    }

    /// Takes whether [`get_max_estimate`](Self::get_max_estimate) has just bounded the estimate.
    pub(super) fn update_ramp(&mut self, now: Timestamp, is_bounded: bool, is_congested: bool) {
        self.is_ramping_up =
            (self.is_ramping_up || is_bounded) && !is_congested && self.is_restarting(now);
    }

    pub(super) fn was_limited(&self, now: Timestamp) -> bool {
        self.limited_at.is_some_and(|at| now - at < RESTART_DURATION)
    }

    fn is_restarting(&self, now: Timestamp) -> bool {
        self.was_limited(now) && self.limited_at != Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_path_restarts_slowly_only_after_a_rate_limit() {
        let mut overload = OverloadBound::default();
        overload.record_rate_limit(Timestamp::ZERO);
        let bounds = [false, true]
            .map(|has_queue| overload.get_max_estimate(Timestamp::ZERO, 1e6, has_queue));
        assert_eq!(bounds, [f64::INFINITY, QUEUED_GAIN * 1e6]);
        let now = Timestamp::ZERO + RESTART_DURATION / 2;
        assert_eq!(overload.get_max_estimate(now, 1e4, false), RESTART_RATE);
        assert_eq!(overload.get_max_estimate(now, 1e6, false), RESTART_GAIN * 1e6);
        assert_eq!(
            overload.get_max_estimate(Timestamp::ZERO + RESTART_DURATION, 1e4, false),
            f64::INFINITY
        );
    }
}
