//! The lower bound of the estimate on a wired path with frequent delay spikes
//! (`journal/recorded-noise.md`).
//!
//! A host that holds packets looks like a queue. Each hold lowers the estimate by a factor, and
//! dense holds leave it no time to grow, so it would fall to its minimum on an empty link.

use super::model::PathModel;

/// The bound is this fraction of the recent peak rate, so a shared upstream can still slow a
/// shop to an eighth with the least gain.
const PEAK_FRACTION: f64 = 0.25;
/// The spike level from which the bound applies in full.
const FULL_SPIKE_LEVEL: f64 = 0.5;
/// The time constant with which the peak decays.
const DECAY_TIME: f64 = 60.0;
/// A longer queue than a healthy host's hold shows a lower capacity, so the peak then decays quickly.
const MAX_HOLD_DELAY: f64 = 0.15;
const QUEUED_DECAY_TIME: f64 = 0.3;
/// A report counts for at most this long, so that one long hold does not erase the peak.
const MAX_INTERVAL: f64 = 0.05;

#[derive(Default)]
pub(super) struct SpikeFloor {
    peak_rate: f64,
}

impl SpikeFloor {
    /// Takes the `estimate` after a report that covers `interval`, and returns it with the bound.
    pub(super) fn limit_estimate(
        &mut self,
        model: &PathModel,
        interval: f64,
        estimate: f64,
    ) -> f64 {
        let decay_time =
            if model.queue_delay > MAX_HOLD_DELAY { QUEUED_DECAY_TIME } else { DECAY_TIME };
        let decayed_rate = self.peak_rate * (1.0 - interval.min(MAX_INTERVAL) / decay_time);
        self.peak_rate = decayed_rate.max(estimate.min(model.delivery_rate));
        let weight = (model.spike_level / FULL_SPIKE_LEVEL).min(1.0);
        estimate.max(weight * PEAK_FRACTION * self.peak_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_holds_only_with_spikes_and_without_a_long_queue() {
        for (spike_level, queue_delay, expected_percent) in
            [(1.0, 0.04, 24.0), (0.0, 0.04, 1.0), (1.0, 0.2, 1.0)]
        {
            let (mut floor, mut model) = (SpikeFloor::default(), PathModel::new(1e6));
            (model.spike_level, model.delivery_rate) = (spike_level, 1e6);
            floor.limit_estimate(&model, 0.02, 1e6);
            model.queue_delay = queue_delay;
            let estimates = [1e4; 100].map(|it| floor.limit_estimate(&model, 0.02, it));
            assert_eq!((estimates[99] / 1e4).round(), expected_percent);
        }
    }
}
