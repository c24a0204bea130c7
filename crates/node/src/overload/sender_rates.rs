//! The recent rate of each session in one class, so that drops spare those below their share.

/// The time constant of the averages, in seconds. It spans several frames of a camera.
const AVERAGE_TIME: f64 = 0.5;
/// A sender below this many bytes per second counts as silent.
const MIN_RATE: f32 = 1.0;

/// Indexed by the sessions of the worker. Rates are bytes per second.
#[derive(Default)]
pub(super) struct SenderRates {
    rates: Vec<f32>,
    /// The greatest rate at the end of the latest interval.
    max_rate: f64,
}

impl SenderRates {
    pub(super) fn record_packet(&mut self, sender: usize, length: usize) {
        if self.rates.len() <= sender {
            self.rates.resize(sender + 1, 0.0);
        }
        self.rates[sender] += (length as f64 / AVERAGE_TIME) as f32;
    }

    /// Takes the interval's length in seconds.
    pub(super) fn end_interval(&mut self, interval: f64) {
        let decay = (-interval / AVERAGE_TIME).exp() as f32;
        for rate in &mut self.rates {
            *rate = Some(*rate * decay).filter(|&rate| rate >= MIN_RATE).unwrap_or(0.0);
        }
        self.max_rate = self.rates.iter().copied().fold(0.0, f32::max).into();
    }

    /// Whether `sender` is below `fraction` of a full share: `limit`, or the greatest rate if less.
    pub(super) fn is_below_share(&self, sender: usize, fraction: f64, limit: Option<f64>) -> bool {
        let share = limit.map_or(self.max_rate, |limit| limit.min(self.max_rate));
        self.rates.get(sender).is_some_and(|&rate| rate > 0.0 && f64::from(rate) < fraction * share)
    }
}
