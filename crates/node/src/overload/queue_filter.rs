//! Separates a leg's queue from its jitter and stalls. Delays are seconds.
//!
//! The tunnel's jitter estimate covers noise that every report has. Stalls are rarer. They differ
//! from a queue in that the delay falls back within one report, although no sender has slowed down.

use nestgate_wire::PathSignal;

/// The time constant with which the noise estimate decays.
const NOISE_DECAY_TIME: f64 = 2.0;
/// One report raises it by at most this much, so that a single pause hides no later queue.
const MAX_NOISE_STEP: f64 = 0.004;
/// Shedding makes a real queue fall as fast as a stall. For this long after it, the noise estimate
/// therefore stays under its earlier value.
const HOLD_TIME: f64 = 0.2;

#[derive(Default)]
pub(super) struct QueueFilter {
    /// The least delay in the previous report.
    previous_delay: f64,
    /// The greatest recent jitter, or fall of the delay between two reports.
    noise: f64,
    /// What remains of `HOLD_TIME`, and the noise before that began.
    hold_time: f64,
    held_noise: f64,
    queue_delay: f64,
}

impl QueueFilter {
    pub(super) fn record_signal(&mut self, signal: &PathSignal) {
        let delay = f64::from(signal.queue_delay);
        let previous_delay = std::mem::replace(&mut self.previous_delay, delay);
        let interval = f64::from(signal.sample_interval);
        self.noise *= 1.0 - (interval / NOISE_DECAY_TIME).min(1.0);
        self.hold_time -= interval;
        let noise = (previous_delay - delay).max(signal.jitter.into());
        self.noise += (noise - self.noise).clamp(0.0, MAX_NOISE_STEP);
        if self.hold_time <= 0.0 {
            self.held_noise = self.noise;
        }
        self.noise = self.noise.min(self.held_noise);
        self.queue_delay = (delay.min(previous_delay) - self.noise).max(0.0);
    }

    /// Records that a drop or a limit has reduced the traffic.
    pub(super) fn record_shedding(&mut self) {
        self.hold_time = HOLD_TIME;
    }

    /// The least delay in the latest report, with its noise.
    pub(super) fn get_raw_delay(&self) -> f64 {
        self.previous_delay
    }

    /// The delay that two consecutive reports have shown, less the noise.
    pub(super) fn get_queue_delay(&self) -> f64 {
        self.queue_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records reports 25 ms apart, and returns the greatest filtered delay in milliseconds.
    fn record_delays(filter: &mut QueueFilter, delays_ms: &[u16]) -> f64 {
        delays_ms.iter().fold(0.0, |max_delay_ms, &delay_ms| {
            filter.record_signal(&PathSignal {
                queue_delay: f32::from(delay_ms) / 1e3,
                sample_interval: 0.025,
                ..PathSignal::default()
            });
            (filter.get_queue_delay() * 1e3).max(max_delay_ms)
        })
    }

    #[test]
    fn recurring_stalls_are_no_queue() {
        let (mut filter, stall) = (QueueFilter::default(), [40, 15, 0, 0, 0, 0]);
        record_delays(&mut filter, &stall.repeat(4));
        assert_eq!(record_delays(&mut filter, &stall.repeat(20)), 0.0);
    }

    #[test]
    fn single_pause_is_no_queue_and_hides_none() {
        let mut filter = QueueFilter::default();
        assert_eq!(record_delays(&mut filter, &[0, 2000, 0]), 0.0);
        assert!(record_delays(&mut filter, &[5, 10, 15, 20]) > 10.0);
    }
}
