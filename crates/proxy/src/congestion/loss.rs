//! The upper bound that loss sets on the rate. Policers and shallow buffers drop packets before
//! the delay rises.
//!
//! Loss above the random loss lowers the bound to just under the rate that was delivered. Loss that
//! continues there cannot come from the rate, so it raises the estimate of the random loss.

use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

use super::model::PathModel;

/// Loss counts as congestion above `RANDOM_LOSS_FACTOR` times the random loss plus `LOSS_MARGIN`.
const RANDOM_LOSS_FACTOR: f64 = 1.5;
const LOSS_MARGIN: f64 = 0.006;
/// The bound falls when the losses above that sum to this many (Page's CUSUM test), plus those
/// that the random loss causes in `THRESHOLD_PACKETS`.
const MIN_EXCESS_LOSSES: f64 = 4.5;
const THRESHOLD_PACKETS: f64 = 100.0;
/// One report adds at most this fraction of that sum, so that a single burst of losses is ignored.
const MAX_REPORT_FRACTION: f64 = 0.3;
/// The bound falls to this fraction of the delivered rate, and to no less than `MIN_CUT_FACTOR` of
/// the sending rate.
const SAFE_FRACTION: f64 = 0.95;
const MIN_CUT_FACTOR: f64 = 0.2;
/// It returns to the delivered rate after this many rounds, along a cubic curve that starts flat,
/// and ends at `MAX_BOUND_FACTOR` times that rate.
const RECOVERY_ROUNDS: f64 = 11.0;
const MAX_BOUND_FACTOR: f64 = 1.5;
/// Each return costs a few packets, so a round counts as at least this long.
const MIN_ROUND_TIME: f64 = 0.06;
/// The number of packets that the random loss averages. Greater loss is never taken as random.
const AVERAGE_PACKETS: f64 = 250.0;
const MAX_RANDOM_LOSS: f64 = 0.25;
/// Loss behind a longer queue needs no bound, because the delay already lowers the rate.
const MAX_SHALLOW_QUEUE: f64 = 0.030;
/// The buffer counts as shallow for this long after congestion loss.
const SHALLOW_BUFFER_DURATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct LossBound {
    /// The fraction of packets that the path loses at any rate.
    random_loss: f64,
    excess: ExcessLoss,
    bound: Option<Bound>,
    /// Reports until then cover packets that were sent before the bound last fell.
    ignore_samples_until: Timestamp,
    shallow_until: Timestamp,
}

/// The reports since the loss was last within the expected one.
#[derive(Default)]
struct ExcessLoss {
    excess_count: f64,
    sent_count: f64,
    /// The sum of the sending rates of the delivered packets.
    delivered_rate_sum: f64,
}

#[derive(Clone, Copy)]
struct Bound {
    /// The rate that the path delivered during the loss.
    delivered_rate: f64,
    elapsed_rounds: f64,
    /// Whether the loss was low enough to be random. After more, `delivered_rate` may include a
    /// policer's burst, and still be too high.
    can_test_loss: bool,
}

impl Bound {
    fn compute_factor(&self) -> f64 {
        SAFE_FRACTION + (1.0 - SAFE_FRACTION) * (self.elapsed_rounds / RECOVERY_ROUNDS).powi(3)
    }
}

impl LossBound {
    pub(super) fn get_max_rate(&self) -> f64 {
        self.bound.map_or(f64::INFINITY, |bound| bound.delivered_rate * bound.compute_factor())
    }

    /// Whether the bound has fallen in the last round.
    pub(super) fn is_congested(&self, now: Timestamp) -> bool {
        now < self.ignore_samples_until
    }

    pub(super) fn has_shallow_buffer(&self, now: Timestamp) -> bool {
        now < self.shallow_until
    }

    /// Takes a signal with a sample, which `model` has already recorded.
    pub(super) fn record_sample(&mut self, now: Timestamp, signal: &PathSignal, model: &PathModel) {
        if let Some(bound) = &mut self.bound {
            bound.elapsed_rounds +=
                model.sample.rounds * (model.loop_delay / MIN_ROUND_TIME).min(1.0);
        }
        self.bound.take_if(|bound| bound.compute_factor() > MAX_BOUND_FACTOR);
        if self.is_congested(now) || model.get_excess_delay() > MAX_SHALLOW_QUEUE {
            return;
        }
        // Packets that others have overtaken count as lost until they arrive. A report of them has
        // both a queue and a wide spread of delays.
        let spread = f64::from(signal.peak_queue_delay - signal.queue_delay - signal.jitter);
        if model.queue_delay > model.target_delay
            && spread > model.target_delay
            && model.cross_traffic.get_ignored_delay() < model.target_delay
        {
            self.excess = ExcessLoss::default();
            return;
        }
        let sent_count = f64::from(signal.sample_packets.sent);
        let lost_count = f64::from(signal.sample_packets.lost);
        // The outer layer's average subtracts packets that were only reordered, and falls when the
        // random loss ends.
        let average_loss = f64::from(signal.loss);
        let threshold = MIN_EXCESS_LOSSES + THRESHOLD_PACKETS * self.random_loss;
        let expected_count = (RANDOM_LOSS_FACTOR * self.random_loss + LOSS_MARGIN) * sent_count;
        let excess_count = (lost_count - expected_count).min(MAX_REPORT_FRACTION * threshold);

        let send_rate = model.sample.send_rate.max(model.delivery_rate);
        let is_rate_safe = model.sample.send_rate == 0.0
            || self.bound.is_some_and(|bound| bound.can_test_loss && bound.compute_factor() < 1.0);
        if is_rate_safe || average_loss < self.random_loss / 2.0 {
            let error = expected_count + excess_count - self.random_loss * sent_count;
            self.random_loss =
                (self.random_loss + error / AVERAGE_PACKETS.max(sent_count)).min(MAX_RANDOM_LOSS);
        }

        self.excess.excess_count += excess_count;
        self.excess.sent_count += sent_count;
        self.excess.delivered_rate_sum += (sent_count - lost_count).max(0.0) * send_rate;
        if self.excess.excess_count <= 0.0 {
            self.excess = ExcessLoss::default();
        } else if self.excess.excess_count >= threshold && model.sample.send_rate > 0.0 {
            let excess = std::mem::take(&mut self.excess);
            if average_loss < LOSS_MARGIN / 2.0 {
                return;
            }
            let delivered_rate = (excess.delivered_rate_sum / excess.sent_count)
                .clamp(MIN_CUT_FACTOR * send_rate, send_rate);
            let can_test_loss = delivered_rate > (1.0 - MAX_RANDOM_LOSS) * send_rate;
            self.bound = Some(Bound { delivered_rate, elapsed_rounds: 0.0, can_test_loss });
            self.ignore_samples_until = now + Duration::from_secs_f64(model.loop_delay);
            self.shallow_until = now + SHALLOW_BUFFER_DURATION;
        }
    }
}
