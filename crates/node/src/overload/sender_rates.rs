//! The recent rate of each session in one class, so that drops spare those below their share.

use rustc_hash::FxHashMap;

/// The time constant of the averages, in seconds. It spans several frames of a camera.
const AVERAGE_TIME: f64 = 0.5;
/// A sender below this many bytes per second has no entry.
const MIN_RATE: f64 = 1.0;

/// Has at most one entry per session of the worker. Rates are bytes per second.
#[derive(Default)]
pub(super) struct SenderRates {
    rates: FxHashMap<usize, f64>,
    /// The greatest rate at the end of the latest interval.
    max_rate: f64,
}

impl SenderRates {
    pub(super) fn record_packet(&mut self, sender: usize, length: usize) {
        *self.rates.entry(sender).or_default() += length as f64 / AVERAGE_TIME;
    }

    /// Takes the interval's length in seconds.
    pub(super) fn end_interval(&mut self, interval: f64) {
        let decay = (-interval / AVERAGE_TIME).exp();
        self.rates.retain(|_, rate| {
            *rate *= decay;
            *rate >= MIN_RATE
        });
        self.max_rate = self.rates.values().copied().fold(0.0, f64::max);
    }

    /// Whether `sender` is below `fraction` of a full share: `limit`, or the greatest rate if less.
    pub(super) fn is_below_share(&self, sender: usize, fraction: f64, limit: Option<f64>) -> bool {
        let share = limit.map_or(self.max_rate, |limit| limit.min(self.max_rate));
        self.rates.get(&sender).is_some_and(|&rate| rate < fraction * share)
    }
}
