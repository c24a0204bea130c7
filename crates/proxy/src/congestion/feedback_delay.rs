//! Measures how long a packet stays unreported, beyond the base RTT and any queue of cross traffic.
//! That time includes the interval between reports, the jitter and queues of both directions, and
//! the scheduling delay of the gateways.

use nestgate_wire::{PathSignal, Timestamp};

/// The values before the first sample: the longest interval between reports, and the jitter of LTE.
const INITIAL_MEAN: f64 = 0.025;
const INITIAL_DEVIATION: f64 = 0.006;
/// The weight of a sample, with which the averages cover about 0.7 s.
const SAMPLE_WEIGHT: f64 = 0.03;
/// The mean deviations in the bound. A normal distribution exceeds three of them in 1% of reports.
const BOUND_DEVIATIONS: f64 = 3.0;
/// The bound exceeds the mean by at least the queue that other shops build after `ProbeRtt`.
const MIN_MARGIN: f64 = 0.004;
/// A sample counts for at most the bound plus this, so that one outage does not raise the bound.
const MAX_EXCESS: f64 = 0.002;

pub(super) struct FeedbackDelay {
    mean: f64,
    deviation: f64,
    sampled_at: Timestamp,
    /// The delay of the newest packet of the latest report.
    report_delay: f64,
}

impl Default for FeedbackDelay {
    fn default() -> Self {
        Self {
            mean: INITIAL_MEAN,
            deviation: INITIAL_DEVIATION,
            sampled_at: Timestamp::ZERO,
            report_delay: 0.0,
        }
    }
}

impl FeedbackDelay {
    /// The delay that few reports exceed.
    pub(super) fn get_bound(&self) -> f64 {
        self.mean + (BOUND_DEVIATIONS * self.deviation).max(MIN_MARGIN)
    }

    /// How much longer the newest packet of the latest report took than the oldest usually does.
    pub(super) fn get_excess_delay(&self) -> f64 {
        (self.report_delay - self.mean).max(0.0)
    }

    /// Takes a signal with a sample. The gap before an app-limited one may be idle time.
    pub(super) fn record_sample(
        &mut self,
        now: Timestamp,
        signal: &PathSignal,
        is_app_limited: bool,
        cross_traffic_delay: f64,
    ) {
        let delay = self.report_delay + (now - self.sampled_at).as_secs_f64();
        self.sampled_at = now;
        self.report_delay = f64::from(signal.feedback_age - signal.base_rtt) - cross_traffic_delay;
        if !is_app_limited {
            let error = delay.clamp(0.0, self.get_bound() + MAX_EXCESS) - self.mean;
            self.mean += SAMPLE_WEIGHT * error;
            self.deviation += SAMPLE_WEIGHT * (error.abs() - self.deviation);
        }
    }
}
