//! Keeps the queue of a steady link empty beside a call. A standing queue only proves that the link
//! is full, so the controller builds one briefly and then sends just under the proven rate, like
//! BBR's cruise phase. Times are in loop delays, rates in bytes per second.

/// A link is steady when the estimate has stayed within this fraction, with a queue, for this long.
const RATE_TOLERANCE: f64 = 0.03;
const STEADY_LOOPS: f64 = 8.0;
/// The length of a cruise, which is also the longest delay in finding more capacity: 0.7 s on fiber.
const CRUISE_LOOPS: f64 = 24.0;
/// Between two cruises, a queue must confirm the rate for this long.
const PROBE_LOOPS: f64 = 1.0;
/// The sender's own queue drains within this time. A longer one is shared, and the other senders
/// would take what a cruise leaves, so the next attempt waits for `BACKOFF_LOOPS`.
const MAX_QUEUED_LOOPS: f64 = 5.0;
const BACKOFF_LOOPS: f64 = 100.0;

/// What the controller knows at one signal.
pub(crate) struct Observation {
    /// The time that the signal covers.
    pub(crate) loops: f64,
    pub(crate) estimate: f64,
    /// Whether a call shares the path with waiting traffic, and the path is not overloaded.
    pub(crate) is_eligible: bool,
    pub(crate) is_queue_empty: bool,
}

#[derive(Default)]
pub(crate) struct Cruise {
    /// The time since the present cruise began.
    cruise_loops: Option<f64>,
    /// The time in this cruise since the queue was last empty.
    queued_loops: f64,
    /// The estimate has been near `reference_rate`, with a queue, for `steady_loops`.
    reference_rate: f64,
    steady_loops: f64,
}

impl Cruise {
    pub(crate) fn is_active(&self) -> bool {
        self.cruise_loops.is_some()
    }

    pub(crate) fn observe(&mut self, observation: &Observation) {
        let Observation { loops, estimate, is_eligible, is_queue_empty } = *observation;
        if (estimate - self.reference_rate).abs() > RATE_TOLERANCE * self.reference_rate {
            (self.reference_rate, self.steady_loops) = (estimate, self.steady_loops.min(0.0));
        }
        if let Some(cruise_loops) = &mut self.cruise_loops {
            *cruise_loops += loops;
            self.queued_loops = if is_queue_empty { 0.0 } else { self.queued_loops + loops };
            if self.queued_loops > MAX_QUEUED_LOOPS {
                (self.cruise_loops, self.steady_loops) = (None, -BACKOFF_LOOPS);
            } else if *cruise_loops > CRUISE_LOOPS || !is_eligible {
                (self.cruise_loops, self.steady_loops) = (None, STEADY_LOOPS - PROBE_LOOPS);
            }
        } else if !is_queue_empty {
            self.steady_loops += loops;
            if self.steady_loops >= STEADY_LOOPS && is_eligible {
                (self.cruise_loops, self.queued_loops) = (Some(0.0), 0.0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fraction of 1,000 loop delays that is spent in cruises.
    fn compute_cruise_fraction(get_estimate: impl Fn(u32) -> f64, is_shared: bool) -> f64 {
        let mut cruise = Cruise::default();
        let cruise_loops = (0..1000).filter(|&index| {
            let (estimate, is_queue_empty) =
                (get_estimate(index), cruise.is_active() && !is_shared);
            cruise.observe(&Observation {
                loops: 1.0,
                estimate,
                is_eligible: true,
                is_queue_empty,
            });
            cruise.is_active()
        });
        cruise_loops.count() as f64 / 1000.0
    }

    #[test]
    fn only_a_steady_link_without_other_senders_cruises() {
        assert!(compute_cruise_fraction(|_| 1e6, false) > 0.9);
        assert!(compute_cruise_fraction(|_| 1e6, true) < 0.06);
        assert_eq!(compute_cruise_fraction(|index| 1e6 + 5e4 * f64::from(index % 5), false), 0.0);
    }
}
