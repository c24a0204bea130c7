//! Measures how often a link's delay has spikes, as it does where the capacity changes within one
//! round. Elastic traffic must then leave room for real-time traffic.

/// A queue that exceeds the target by this much is a spike.
const SPIKE_DELAY: f64 = 0.01;
/// The level settles where spikes take this fraction of the time: the promise is a 99th percentile.
const SPIKE_FRACTION: f64 = 0.01;
/// Without spikes the level falls from 1 to 0 in this time.
const DECAY_TIME: f64 = 50.0;
/// A longer spike is a single change of the link, and no sign that it is unsteady.
const MAX_SPIKE_TIME: f64 = 0.06;
/// A report counts for at most this long: twice the feedback interval of a busy path.
const MAX_INTERVAL: f64 = 0.05;

#[derive(Default)]
pub(super) struct DelaySpikeFilter {
    level: f64,
    /// The duration of the present spike.
    spike_time: f64,
}

impl DelaySpikeFilter {
    /// From 0 on a steady link to 1.
    pub(super) fn get_level(&self) -> f64 {
        self.level
    }

    /// Takes a report that covers `interval`, and whose queue was `excess_delay` above the target.
    pub(super) fn record_sample(&mut self, interval: f64, excess_delay: f64) {
        let interval = interval.min(MAX_INTERVAL);
        let is_spike = excess_delay > SPIKE_DELAY;
        self.spike_time = if is_spike { self.spike_time + interval } else { 0.0 };
        let is_counted = is_spike && self.spike_time <= MAX_SPIKE_TIME;
        let change = if is_counted { 1.0 / SPIKE_FRACTION } else { -1.0 };
        self.level = (self.level + change * interval / DECAY_TIME).clamp(0.0, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level after 40 s of reports of 20 ms.
    fn compute_level(is_spike: impl Fn(u32) -> bool) -> f64 {
        let mut filter = DelaySpikeFilter::default();
        for index in 0..2000 {
            filter.record_sample(0.02, if is_spike(index) { 0.1 } else { 0.002 });
        }
        filter.get_level()
    }

    #[test]
    fn only_frequent_spikes_raise_the_level() {
        assert!(compute_level(|index| index % 20 == 0) > 0.98);
        assert_eq!(compute_level(|index| index % 400 == 0), 0.0);
        assert_eq!(compute_level(|index| index < 400), 0.0);
    }
}
