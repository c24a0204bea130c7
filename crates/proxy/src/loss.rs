//! Separates congestion loss, which falls with the rate, from random loss, which does not.
//! Policers and shallow buffers drop packets before the delay rises, so loss must count too.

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
/// The number of packets that the random loss averages.
const AVERAGE_PACKETS: f64 = 500.0;
/// The queue target halves in each round with congestion loss, and regains this much per second.
const BUDGET_RECOVERY: f64 = 0.04;
/// Loss behind a longer queue is not caused by a target that exceeds the buffer.
const MAX_SHALLOW_QUEUE: f32 = 0.030;

pub(crate) struct LossClassifier {
    random_loss: f64,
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
        let limit = if is_underused { MAX_RANDOM_LOSS } else { self.random_loss.max(LOSS_MARGIN) };
        if is_underused || !has_excess {
            self.random_loss +=
                (loss - self.random_loss) * (sent_count / AVERAGE_PACKETS).min(0.25);
            self.random_loss = self.random_loss.min(limit);
        }
        self.budget_factor =
            if has_excess && signal.queue_delay < MAX_SHALLOW_QUEUE + signal.jitter {
                self.budget_factor / 2.0
            } else {
                self.budget_factor + BUDGET_RECOVERY * elapsed
            }
            .clamp(0.1, 1.0);
    }
}
