//! Separates congestion loss, which falls with the rate, from random loss, which does not.
//! Policers and shallow buffers drop packets before the delay rises, so loss must count too.

use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

/// Loss counts as congestion when it exceeds the random loss by this fraction.
const LOSS_MARGIN: f64 = 0.02;
/// A round is one loop delay and at least this many packets.
const ROUND_PACKETS: f64 = 20.0;
/// Loss is random if it continues at a sending rate under this fraction of the peak delivery rate. A policer drops
/// packets only at its own rate. The peak decays over `PEAK_TIME` seconds.
const TEST_FRACTION: f64 = 0.8;
const PEAK_TIME: f64 = 20.0;
/// Greater loss is never taken as random.
const MAX_RANDOM_LOSS: f64 = 0.2;
/// The random loss may return to the loss of the latest test while it is within this factor of it.
const MAX_RECOVERY_FACTOR: f64 = 2.0;
/// It may do so for this long after a queue has shown that the buffer holds the elastic budget.
/// In a shallower buffer, the same allowance would hide congestion loss.
const DEEP_BUFFER_DURATION: Duration = Duration::from_secs(20);
/// The number of packets that the random loss averages.
const AVERAGE_PACKETS: f64 = 500.0;
/// The queue target halves in each round with congestion loss, and regains this much per second.
const BUDGET_RECOVERY: f64 = 0.04;
/// Loss behind a longer queue is not caused by a target that exceeds the buffer.
const MAX_SHALLOW_QUEUE: f32 = 0.030;

pub(crate) struct LossClassifier {
    random_loss: f64,
    /// The loss in the latest round under `TEST_FRACTION` of the peak rate.
    tested_loss: f64,
    deep_buffer_until: Timestamp,
    round_started_at: Timestamp,
    /// Packets sent and lost in this round.
    round: (f64, f64),
    /// The bytes delivered in this round.
    round_bytes: f64,
    /// Whether this round or the previous one has had congestion loss.
    is_congestion: bool,
    peak_rate: f64,
    budget_factor: f64,
}

impl Default for LossClassifier {
    fn default() -> Self {
        Self {
            random_loss: 0.0,
            tested_loss: 0.0,
            deep_buffer_until: Timestamp::ZERO,
            round_started_at: Timestamp::ZERO,
            round: (0.0, 0.0),
            round_bytes: 0.0,
            is_congestion: false,
            peak_rate: 0.0,
            budget_factor: 1.0,
        }
    }
}

impl LossClassifier {
    pub(crate) fn is_congestion(&self) -> bool {
        self.is_congestion
    }

    /// The fraction of packets that the path loses at any rate.
    pub(crate) fn get_random_loss(&self) -> f64 {
        self.random_loss
    }

    pub(crate) fn get_budget_factor(&self) -> f64 {
        self.budget_factor
    }

    /// Takes a signal with a sample.
    pub(crate) fn observe(&mut self, now: Timestamp, signal: &PathSignal, loop_delay: f64) {
        if signal.queue_delay > signal.elastic_budget + signal.jitter + signal.serialization_time {
            self.deep_buffer_until = now + DEEP_BUFFER_DURATION;
        }
        self.round_bytes += f64::from(signal.delivery_rate * signal.sample_interval);
        self.round.0 += f64::from(signal.sample_packets.0);
        self.round.1 += f64::from(signal.sample_packets.1);
        let (sent_count, lost_count) = self.round;
        // Two standard deviations of the count of random losses, and one more packet.
        let expected_count = self.random_loss * sent_count;
        let has_excess = lost_count
            > expected_count + 2.0 * expected_count.sqrt() + LOSS_MARGIN * sent_count + 1.0;
        self.is_congestion |= has_excess;
        let elapsed = (now - self.round_started_at).as_secs_f64();
        if sent_count < ROUND_PACKETS || elapsed < loop_delay {
            return;
        }
        (self.round, self.round_started_at, self.is_congestion) = ((0.0, 0.0), now, has_excess);
        let delivered = std::mem::take(&mut self.round_bytes) / elapsed;
        self.peak_rate = delivered.max(self.peak_rate * (1.0 - elapsed / PEAK_TIME));
        // The outer layer's average subtracts packets that were only reordered.
        let loss = (lost_count / sent_count).min(2.0 * f64::from(signal.loss));
        let is_underused = delivered
            < TEST_FRACTION * self.peak_rate * (1.0 - lost_count / sent_count)
            && signal.queue_delay < signal.queue_budget + signal.jitter;
        let limit = if is_underused { MAX_RANDOM_LOSS } else { self.get_untested_limit(now) };
        if is_underused || !has_excess {
            self.random_loss +=
                (loss - self.random_loss) * (sent_count / AVERAGE_PACKETS).min(0.25);
            self.random_loss = self.random_loss.min(limit);
        }
        if is_underused {
            self.tested_loss =
                loss.min(f64::from(signal.loss)).min(MAX_RANDOM_LOSS).max(self.random_loss);
        }
        self.tested_loss = self.tested_loss.min(MAX_RECOVERY_FACTOR * self.random_loss);
        self.budget_factor =
            if has_excess && signal.queue_delay < MAX_SHALLOW_QUEUE + signal.jitter {
                self.budget_factor / 2.0
            } else {
                self.budget_factor + BUDGET_RECOVERY * elapsed
            }
            .clamp(0.1, 1.0);
    }

    /// The greatest random loss after a round near the peak rate. Without `tested_loss`, the
    /// average could only fall, and the rounds' variance would take it down to `LOSS_MARGIN`.
    fn get_untested_limit(&self, now: Timestamp) -> f64 {
        let tested_loss = if now < self.deep_buffer_until { self.tested_loss } else { 0.0 };
        self.random_loss.max(tested_loss).max(LOSS_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The random loss after rounds of 100 packets: one at the peak rate with `first_queue_delay`,
    /// 20 at half of it with `test_lost_count` losses, and 100 at the peak rate with 3 and 7 in turn.
    fn compute_random_loss(first_queue_delay: f32, test_lost_count: u16) -> f64 {
        let (mut classifier, mut now) = (LossClassifier::default(), Timestamp::ZERO);
        let rounds = std::iter::once((1e6, first_queue_delay, 0))
            .chain([(5e5, 0.0, test_lost_count); 20])
            .chain([(1e6, 0.0, 3), (1e6, 0.0, 7)].repeat(50));
        for (delivery_rate, queue_delay, lost_count) in rounds {
            now += Duration::from_millis(100);
            let signal = PathSignal {
                delivery_rate,
                queue_delay,
                sample_interval: 0.1,
                sample_packets: (100, lost_count),
                loss: 0.05,
                queue_budget: 0.001,
                elastic_budget: 0.008,
                ..PathSignal::default()
            };
            classifier.observe(now, &signal, 0.05);
        }
        classifier.get_random_loss()
    }

    #[test]
    fn only_tested_loss_before_a_deep_buffer_stays_random() {
        assert!((compute_random_loss(0.020, 5) - 0.05).abs() < 0.002);
        assert!(compute_random_loss(0.002, 5) < 0.031);
        assert!(compute_random_loss(0.020, 0) <= LOSS_MARGIN);
    }
}
