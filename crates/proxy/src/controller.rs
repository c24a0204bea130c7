//! The coupled controller: the only code that decides a rate. Times are seconds, rates bytes per
//! second. `journal/rate-controller.md` has the measurements behind the constants.
//!
//! For each path it keeps an `estimate` of this sender's share of the capacity, and sends at
//! `estimate x (1 + (target - queue) / (DRAIN_LOOPS x loop_delay))`. The target is the outer
//! layer's budget plus `ALPHA / total_rate`. That last term couples the paths: a shop keeps `ALPHA`
//! bytes queued in all, however many of its paths cross a bottleneck.

use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::pacer::Allowance;

/// The bytes that a shop keeps queued above the budget: one packet.
const ALPHA: f64 = 1500.0;
/// 1 Mbit/s at the start, and never under two packets in 200 ms.
const INITIAL_RATE: f64 = 125_000.0;
const MIN_RATE: f64 = 12_500.0;
/// Payments and voice each get at least 512 kbit/s: four calls.
const MIN_PRIORITY_RATE: f64 = 64_000.0;
/// A queue error is corrected over this many loop delays. A delayed first-order loop is stable
/// above 2/pi, and free of overshoot above e.
const DRAIN_LOOPS: f64 = 2.0;
/// Under this fraction of the target, the queue counts as empty and the estimate grows.
const EMPTY_FRACTION: f64 = 0.6;
/// The greatest growth per loop delay, with and without real-time traffic on the path.
const MAX_REALTIME_GROWTH: f64 = 0.2;
const MAX_GROWTH: f64 = 0.6;
/// Loss up to this fraction is taken as random, and does not lower the rate.
const RANDOM_LOSS: f64 = 0.03;
/// The window covers the loop delay, the target and this much scheduling delay.
const WINDOW_SLACK: f64 = 0.008;
/// The mean time between drains, which let the outer layer see the base delay. At 200 ppm of
/// clock drift the error in between stays under the tightest budget.
const DRAIN_INTERVAL: Duration = Duration::from_secs(4);

/// The controller of one path.
pub(crate) struct PathController {
    pub(crate) signal: PathSignal,
    estimate: f64,
    /// The delivery rate, averaged over one loop delay.
    delivered: f64,
    target: f64,
    /// The present growth per loop delay. It doubles with each loop in which the queue stays empty.
    growth: f64,
    is_starting: bool,
    /// Queue delay that does not respond to this sender: a longer route, or foreign traffic.
    foreign_delay: f64,
    backoff: Option<Backoff>,
    drain_until: Timestamp,
    next_drain_at: Timestamp,
}

/// A period in which the queue is above the target.
struct Backoff {
    /// The estimate when the queue last fell, or first exceeded the target.
    initial_estimate: f64,
    round_started_at: Timestamp,
    /// The least queue delay in this round, and the greatest such value of the earlier rounds.
    least_queue: f64,
    peak_queue: f64,
    /// Rounds that have ended with an estimate well below the initial one.
    reduced_rounds: u32,
}

impl Default for PathController {
    fn default() -> Self {
        Self {
            signal: PathSignal::default(),
            estimate: INITIAL_RATE,
            delivered: 0.0,
            target: 0.0,
            growth: 0.0,
            is_starting: true,
            foreign_delay: 0.0,
            backoff: None,
            drain_until: Timestamp::ZERO,
            next_drain_at: Timestamp::ZERO,
        }
    }
}

impl PathController {
    pub(crate) fn get_estimate(&self) -> f64 {
        self.estimate
    }

    /// This path's part of the sender's total rate.
    pub(crate) fn get_coupled_rate(&self) -> f64 {
        if self.signal.is_up() { self.delivered } else { 0.0 }
    }

    /// The one-way delay that a packet sent now will have.
    pub(crate) fn get_forward_delay(&self) -> f64 {
        f64::from(self.signal.base_rtt) / 2.0
            + f64::from(self.signal.queue_delay).min(self.foreign_delay + self.target)
    }

    /// Takes a signal. `backlog` is the fraction of the reported time in which traffic waited for
    /// the pacer, and `total_rate` the sum of all paths' coupled rates.
    pub(crate) fn handle_signal(
        &mut self,
        now: Timestamp,
        signal: PathSignal,
        backlog: f64,
        total_rate: f64,
        rng: &mut StdRng,
    ) {
        let is_sample = signal.sample_interval > 0.0 && self.signal.is_up() && signal.is_up();
        self.signal = signal;
        self.foreign_delay = self.foreign_delay.min(f64::from(signal.queue_delay));
        // A shallow buffer drops packets before the queue reaches a loose budget.
        let budget =
            f64::from(signal.queue_budget) * (1.0 - f64::from(signal.loss) / RANDOM_LOSS).max(0.15);
        let coupled_rate = total_rate.max(self.estimate);
        self.target = budget.max(0.001)
            + f64::from(signal.jitter)
            + ALPHA * f64::from(signal.weight) / coupled_rate;
        if is_sample {
            self.update_estimate(now, backlog);
            self.test_queue_response(now);
            self.schedule_drain(now, backlog, rng);
        }
        tracing::trace!(
            base_rtt = signal.base_rtt,
            queue = signal.queue_delay,
            peak = signal.peak_queue_delay,
            target = self.target,
            foreign = self.foreign_delay,
            estimate = self.estimate,
            sample = signal.delivery_rate,
            interval = signal.sample_interval,
            growth = self.growth,
            loss = signal.loss,
            backlog,
        );
    }

    /// What may be sent from `now` until the next signal.
    pub(crate) fn get_allowance(&self, now: Timestamp) -> Allowance {
        let (queue, loop_delay) = (self.get_queue(), self.get_loop_delay());
        let correction = ((self.target - queue) / (DRAIN_LOOPS * loop_delay)).clamp(-0.5, 0.1);
        let rate = self.estimate * if now < self.drain_until { 0.5 } else { 1.0 + correction };
        let window_time =
            loop_delay - queue + self.target + WINDOW_SLACK + f64::from(self.signal.jitter);
        // Above this queue delay, voice and payments themselves overload the path.
        let priority_gain = if queue < self.target + 0.040 { 1.25 } else { 1.0 + correction };
        Allowance {
            rate: rate.max(MIN_RATE),
            priority_rate: (self.estimate * priority_gain).max(MIN_PRIORITY_RATE),
            window: self.estimate * window_time + 2.0 * ALPHA,
            burst_time: f64::from(self.signal.queue_budget).min(0.008) / 2.0,
        }
    }

    fn get_queue(&self) -> f64 {
        f64::from(self.signal.queue_delay) - self.foreign_delay
    }

    /// The time from a change of the rate until a signal shows its effect.
    fn get_loop_delay(&self) -> f64 {
        f64::from(self.signal.get_rtt() + self.signal.feedback_interval).max(0.004)
    }

    fn update_estimate(&mut self, now: Timestamp, backlog: f64) {
        let (queue, loop_delay) = (self.get_queue(), self.get_loop_delay());
        let loss = f64::from(self.signal.loss);
        let loops = (f64::from(self.signal.sample_interval) / loop_delay).min(1.0);
        let sample = f64::from(self.signal.delivery_rate);
        self.delivered += (sample - self.delivered) * loops;
        if now < self.drain_until + Duration::from_secs_f64(loop_delay) {
            return;
        }

        if queue < EMPTY_FRACTION * self.target && loss < RANDOM_LOSS {
            // The first step is the one whose queue fits the target if the guess is wrong.
            let max_growth = if self.signal.carries_realtime && !self.is_starting {
                MAX_REALTIME_GROWTH
            } else {
                MAX_GROWTH
            };
            let min_growth =
                if self.is_starting { max_growth } else { 0.5 * self.target / loop_delay };
            self.growth = (self.growth * (loops * backlog).exp2()).max(min_growth).min(max_growth);
            // Delivery lags the rate by two loops. An estimate beyond that is not being tested.
            let limit = self.delivered / backlog.max(0.1) * (1.05 + self.growth).powi(2);
            let grown = self.estimate * (1.0 + self.growth * loops * backlog);
            self.estimate = self.estimate.max(grown.min(limit));
            return;
        }
        self.growth = 0.0;
        self.is_starting &= backlog < 0.5 || queue < self.target;
        // Without a backlog, the delivery rate says little unless the queue is well over target.
        let excess = (queue - self.target).max(0.0);
        let confidence = if backlog > 0.9 { 1.0 } else { excess / (excess + 0.020) };
        let speed = 1.0 + (excess / (2.0 * self.target + 0.004)).min(2.0);
        let sample = sample / (1.0 - loss.min(RANDOM_LOSS));
        self.estimate += (sample - self.estimate) * (loops * speed * confidence).min(1.0);
        self.estimate = self.estimate.max(MIN_RATE);
    }

    /// If the rate has fallen far and the queue has not, this sender does not cause the queue. The
    /// delay is then set aside, and the rate restored.
    fn test_queue_response(&mut self, now: Timestamp) {
        let (queue, loop_delay) = (self.get_queue(), self.get_loop_delay());
        let estimate = self.estimate;
        if queue < self.target {
            self.backoff = None;
            return;
        }
        let backoff = self.backoff.get_or_insert(Backoff {
            initial_estimate: estimate,
            round_started_at: now,
            least_queue: queue,
            peak_queue: 0.0,
            reduced_rounds: 0,
        });
        backoff.least_queue = backoff.least_queue.min(queue);
        if (now - backoff.round_started_at).as_secs_f64() < loop_delay {
            return;
        }
        if backoff.least_queue < 0.8 * backoff.peak_queue
            || f64::from(self.signal.loss) > RANDOM_LOSS
        {
            (backoff.initial_estimate, backoff.reduced_rounds, backoff.peak_queue) =
                (estimate, 0, 0.0);
        } else if self.delivered < 0.7 * backoff.initial_estimate
            && estimate < 0.7 * backoff.initial_estimate
        {
            backoff.reduced_rounds += 1;
        }
        if backoff.reduced_rounds >= 3 {
            self.foreign_delay += backoff.least_queue;
            self.estimate = backoff.initial_estimate;
            self.drain_until = now;
            self.backoff = None;
            return;
        }
        backoff.peak_queue = backoff.peak_queue.max(backoff.least_queue);
        (backoff.round_started_at, backoff.least_queue) = (now, f64::MAX);
    }

    fn schedule_drain(&mut self, now: Timestamp, backlog: f64, rng: &mut StdRng) {
        let is_empty = f64::from(self.signal.queue_delay) < f64::from(self.signal.jitter) + 0.0002;
        if now >= self.next_drain_at && backlog > 0.9 && !is_empty {
            // Half the rate for this long removes the target's queue, and as much again.
            self.drain_until = now + Duration::from_secs_f64((4.0 * self.target).min(0.1));
        }
        if now >= self.next_drain_at {
            self.next_drain_at = now + DRAIN_INTERVAL.mul_f64(rng.random_range(0.75..1.25));
        }
    }
}
