//! Cuts the rate while the receiver reports that its backlog exceeds what signals show. Rates are
//! bytes per second. `journal/overload.md` has the measurements.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// Reports multiply the estimate by this (RFC 9438's beta), once per interval.
const CUT_FACTOR: f64 = 0.7;
const CUT_INTERVAL: Duration = Duration::from_millis(80);
/// Voice and payments bypass the receiver's backlog, so they keep their rate for this long after a cut.
const HOLD_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Overload {
    /// The time of the latest cut.
    cut_at: Option<Timestamp>,
    /// The estimate of voice and payments at that time.
    held_estimate: f64,
}

impl Overload {
    /// Takes a report. Returns the reduced `estimate`, or `None` within `CUT_INTERVAL` of a cut.
    pub(crate) fn cut_estimate(&mut self, now: Timestamp, estimate: f64) -> Option<f64> {
        if self.has_cut_within(now, CUT_INTERVAL) {
            return None;
        }
        self.held_estimate = self.get_priority_estimate(now, estimate);
        self.cut_at = Some(now);
        Some(estimate * CUT_FACTOR)
    }

    /// The estimate for voice and payments: `estimate` without the recent cuts.
    pub(crate) fn get_priority_estimate(&self, now: Timestamp, estimate: f64) -> f64 {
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
    fn reports_cut_once_per_interval_and_spare_priority_traffic() {
        let (mut overload, mut estimate) = (Overload::default(), 1e6);
        for millis in 0..100 {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            estimate = overload.cut_estimate(now, estimate).unwrap_or(estimate);
        }
        assert_eq!(estimate, 1e6 * CUT_FACTOR * CUT_FACTOR);
        let during_hold = Timestamp::ZERO + HOLD_DURATION;
        assert_eq!(overload.get_priority_estimate(during_hold, estimate), 1e6);
        assert_eq!(overload.get_priority_estimate(during_hold, 2e6), 2e6);
        assert_eq!(overload.get_priority_estimate(during_hold + CUT_INTERVAL, estimate), estimate);
    }
}
