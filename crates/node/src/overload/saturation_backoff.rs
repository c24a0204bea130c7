//! Lowers the minimum rates of video and bulk while a worker cannot carry even those, as when calls
//! take nearly all of its time. Its queue would otherwise grow until every stream stalls. Times are seconds.

/// The rates halve in each such time of a long wait, and double in each such time of recovery.
const HALVING_TIME: f64 = 0.5;
const DOUBLING_TIME: f64 = 1.0;
const MAX_HALVING_COUNT: f64 = 4.0;

#[derive(Default)]
pub(super) struct SaturationBackoff {
    /// The base-2 logarithm of the factor.
    exponent: f64,
    /// The exponent at which the recovery ends: as far above 0 as it has been below. Senders have a
    /// backlog, and would saturate the worker again if their limit ended at the minimum.
    final_exponent: f64,
}

impl SaturationBackoff {
    /// Records `interval` seconds of saturation. `is_wait_long` says that the rates must fall.
    pub(super) fn record_saturation(&mut self, interval: f64, is_wait_long: bool) {
        let decrease = if is_wait_long { interval / HALVING_TIME } else { 0.0 };
        self.exponent = (self.exponent.min(0.0) - decrease).max(-MAX_HALVING_COUNT);
        self.final_exponent = self.final_exponent.max(-self.exponent);
    }

    /// Records `interval` seconds without saturation.
    pub(super) fn record_recovery(&mut self, interval: f64) {
        self.exponent += interval / DOUBLING_TIME;
        if self.exponent >= self.final_exponent {
            *self = Self::default();
        }
    }

    /// Returns the greatest multiple of the minimum rates that a limit may be, if there is one.
    pub(super) fn get_factor(&self) -> Option<f64> {
        (self.final_exponent > 0.0).then(|| self.exponent.exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_halves_in_saturation_and_recovers_as_far_above_one() {
        let mut backoff = SaturationBackoff::default();
        backoff.record_saturation(1.0, false);
        assert_eq!(backoff.get_factor(), None);
        backoff.record_saturation(1.0, true);
        let factors = [0.0, 3.0, 1.0].map(|interval| {
            backoff.record_recovery(interval);
            backoff.get_factor()
        });
        assert_eq!(factors, [Some(0.25), Some(2.0), None]);
    }
}
