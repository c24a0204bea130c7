//! Measures how far elastic traffic must give way to real-time traffic on an unsteady link.
//! Times are seconds.

/// A queue delay above this is a spike: 5 ms under the promise.
const SPIKE_DELAY: f64 = 0.025;
/// The level settles where spikes take this fraction of the time, so `SPIKE_DELAY` becomes the 99th
/// percentile.
const SPIKE_FRACTION: f64 = 0.01;
/// Without spikes the level falls from 1 to 0 in this time, so a spike of 100 ms adds 0.2.
const DECAY_TIME: f64 = 50.0;
/// A longer spike is a single change of the link, and no sign that it is unsteady.
const MAX_SPIKE_TIME: f64 = 0.15;
/// A report counts for at most this long: twice the feedback interval of a busy path.
const MAX_INTERVAL: f64 = 0.05;

#[derive(Default)]
pub(crate) struct Caution {
    level: f64,
    /// The duration of the present spike.
    spike_time: f64,
}

impl Caution {
    /// From 0 on a steady link to 1.
    pub(crate) fn get_level(&self) -> f64 {
        self.level
    }

    /// Takes a report that covers `interval`. A spike raises the level only if `counts_spikes`.
    pub(crate) fn observe(&mut self, interval: f64, peak_queue_delay: f64, counts_spikes: bool) {
        let (interval, is_spike) = (interval.min(MAX_INTERVAL), peak_queue_delay > SPIKE_DELAY);
        self.spike_time = if is_spike { self.spike_time + interval } else { 0.0 };
        let is_counted = is_spike && counts_spikes && self.spike_time <= MAX_SPIKE_TIME;
        let change = if is_counted { 1.0 / SPIKE_FRACTION } else { -1.0 };
        self.level = (self.level + change * interval / DECAY_TIME).clamp(0.0, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level after 40 s of reports of 20 ms.
    fn compute_level(is_spike: impl Fn(u32) -> bool) -> f64 {
        let mut caution = Caution::default();
        for index in 0..2000 {
            caution.observe(0.02, if is_spike(index) { 0.1 } else { 0.002 }, true);
        }
        caution.get_level()
    }

    #[test]
    fn only_frequent_spikes_raise_the_level() {
        assert!(compute_level(|index| index % 20 == 0) > 0.99);
        assert_eq!(compute_level(|index| index % 400 == 0), 0.0);
        assert_eq!(compute_level(|index| index < 400), 0.0);
    }
}
