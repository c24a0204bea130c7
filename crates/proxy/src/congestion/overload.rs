//! The upper bounds that an overloaded receiver or data centre sets on the rate.
//! `journal/overload.md` has the measurements.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// A report bounds the rate by this fraction of the estimate (RFC 9438's beta), for one interval.
const CUT_FACTOR: f64 = 0.7;
const CUT_INTERVAL: Duration = Duration::from_millis(80);
/// Voice and payments bypass the receiver's backlog, so they keep their rate for this long after a cut.
const HOLD_DURATION: Duration = Duration::from_secs(2);
/// For this long after the data centre has limited the session, a path does not resume at its full
/// rate. The bound is `RESTART_GAIN` times its delivery rate, and at least `RESTART_RATE` (2 Mbit/s).
const RESTART_DURATION: Duration = Duration::from_secs(30);
const RESTART_GAIN: f64 = 3.0;
const RESTART_RATE: f64 = 250_000.0;
/// The delivery rate is an average, and lags a rising limit by about this factor.
const QUEUED_GAIN: f64 = 1.25;

#[derive(Default)]
pub(super) struct OverloadBound {
    /// The time of the latest cut.
    cut_at: Option<Timestamp>,
    max_rate: f64,
    /// The estimate of voice and payments at that time.
    held_estimate: f64,
    /// The time of the latest signal under a rate limit.
    limited_at: Option<Timestamp>,
    /// Whether the estimate was lowered for a restart, and has met no congestion since.
    pub(super) is_ramping_up: bool,
}

impl OverloadBound {
    /// Takes a report. Those within `CUT_INTERVAL` of a cut have no effect.
    pub(super) fn record_report(&mut self, now: Timestamp, estimate: f64) {
        if !self.has_cut_within(now, CUT_INTERVAL) {
            self.held_estimate = self.get_priority_estimate(now, estimate);
            self.max_rate = CUT_FACTOR * estimate;
            self.cut_at = Some(now);
        }
    }

    pub(super) fn get_max_rate(&self, now: Timestamp) -> f64 {
        if self.has_cut_within(now, CUT_INTERVAL) { self.max_rate } else { f64::INFINITY }
    }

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
            return self.get_max_rate(now).min((QUEUED_GAIN * delivery_rate).max(RESTART_RATE));
        }
        let restart_rate = (RESTART_GAIN * delivery_rate).max(RESTART_RATE);
        self.get_max_rate(now).min(if self.is_restarting(now) {
            restart_rate
        } else {
            f64::INFINITY
        })
    }

    /// Takes whether [`get_max_estimate`](Self::get_max_estimate) has just bounded the estimate.
    pub(super) fn update_ramp(&mut self, now: Timestamp, is_bounded: bool, is_congested: bool) {
        self.is_ramping_up =
            (self.is_ramping_up || is_bounded) && !is_congested && self.is_restarting(now);
    }

    fn is_restarting(&self, now: Timestamp) -> bool {
        self.limited_at.is_some_and(|at| at < now && now - at < RESTART_DURATION)
    }

    /// The estimate for voice and payments: `estimate` without the recent cuts.
    pub(super) fn get_priority_estimate(&self, now: Timestamp, estimate: f64) -> f64 {
        let is_held = self.has_cut_within(now, HOLD_DURATION);
        if is_held { self.held_estimate.max(estimate) } else { estimate }
    }

    fn has_cut_within(&self, now: Timestamp, duration: Duration) -> bool {
        self.cut_at.is_some_and(|cut_at| now - cut_at < duration)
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

    #[test]
    fn reports_cut_once_per_interval_and_spare_priority_traffic() {
        let mut overload = OverloadBound::default();
        let mut estimate: f64 = 1e6;
        for millis in 0..100 {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            overload.record_report(now, estimate);
            estimate = estimate.min(overload.get_max_rate(now));
        }
        assert_eq!(estimate, 1e6 * CUT_FACTOR * CUT_FACTOR);
        let during_hold = Timestamp::ZERO + HOLD_DURATION;
        assert_eq!(overload.get_priority_estimate(during_hold, estimate), 1e6);
        assert_eq!(overload.get_priority_estimate(during_hold, 2e6), 2e6);
        assert_eq!(overload.get_priority_estimate(during_hold + CUT_INTERVAL, estimate), estimate);
    }
}
