//! The base-delay estimators that `journal/controller-alternatives.md` compares with the product's.

use nestgate_wire::Timestamp;
use nestgate_wire::variant::{get_choice, get_parameter};

use super::Estimator;

/// The number of buckets in a window, as in RFC 6817.
const BUCKET_COUNT: usize = 10;

/// The least forward delay, return delay and RTT in each bucket, newest first.
#[derive(Default)]
pub(super) struct WindowedMinima {
    bucket_started_at: Timestamp,
    buckets: Vec<[f64; 3]>,
}

impl WindowedMinima {
    fn update(&mut self, now: Timestamp, sample: [f64; 3]) -> [f64; 3] {
        let merge = |a: [f64; 3], b: [f64; 3]| std::array::from_fn(|index| a[index].min(b[index]));
        let bucket_time = get_parameter("history", 10.0) / BUCKET_COUNT as f64;
        if self.buckets.is_empty() || (now - self.bucket_started_at).as_secs_f64() > bucket_time {
            self.buckets.insert(0, sample);
            self.buckets.truncate(BUCKET_COUNT);
            self.bucket_started_at = now;
        }
        self.buckets[0] = merge(self.buckets[0], sample);
        self.buckets.iter().copied().fold(sample, merge)
    }
}

impl Estimator {
    /// Replaces the base delays with those of the selected estimator.
    pub(super) fn apply_alternative(&mut self, now: Timestamp, forward: f64, backward: f64) {
        let choice = get_choice("estimator");
        if choice.is_empty() {
            return;
        }
        let [least_forward, least_backward, least_rtt] =
            self.minima.update(now, [forward, backward, forward + backward]);
        self.base_rtt = least_rtt.max(1e-6);
        (self.base_forward, self.return_queue_delay) = match choice {
            // LEDBAT: each direction's delay above its windowed minimum.
            "one-way" => (least_forward, backward - least_backward),
            // Vegas, Copa and BBR: the RTT above its windowed minimum.
            "rtt" => (least_rtt - backward, 0.0),
            other => panic!("NESTGATE_VARIANT: unknown estimator {other}"),
        };
        self.step = None;
    }
}
