//! The coupled controller: the only code that decides a rate. Times are seconds, rates bytes per
//! second. `journal/rate-controller.md` has the measurements behind the constants.
//!
//! For each path it keeps an `estimate` of this sender's share of the capacity, and sends at
//! `estimate x (1 + (target - queue) / (DRAIN_LOOPS x loop_delay))`. The target is the outer
//! layer's budget plus `ALPHA / total_rate`. That last term couples the paths: a shop keeps `ALPHA`
//! bytes queued in all, however many of its paths cross a bottleneck.

use nestgate_wire::{PathSignal, Timestamp};

use crate::congestion::caution::Caution;
use crate::congestion::cruise::{self, Cruise};
use crate::congestion::drain::Drain;
use crate::congestion::foreign_queue::{ForeignQueue, Observation};
use crate::congestion::loss::LossClassifier;
use crate::congestion::overload::Overload;
use crate::congestion::pacer::Allowance;

/// The bytes that a shop keeps queued above the budget: one packet.
const ALPHA: f64 = 1500.0;
/// Above this delay (under 3 Mbit/s), the term grows only with the cube root: 10 ms at 200 kbit/s.
const MAX_LINEAR_DELAY: f64 = 0.004;
/// A loop delay is at least the time of this many bytes: two packets.
const MIN_LOOP_BYTES: f64 = 3000.0;
/// With fewer bytes per round trip (twelve packets), one packet more or less in a sample outweighs
/// the fairness term. Up to `MAX_THIN_TARGETS` times the target, the rate is derived instead.
const MAX_THIN_BYTES: f64 = 18_000.0;
const MAX_THIN_TARGETS: f64 = 4.0;
/// A thin sender uses under this fraction of its link.
const MAX_THIN_SHARE: f64 = 0.25;
/// With more jitter, the queue's slope is no more exact than a sample.
const MAX_THIN_JITTER: f32 = 0.002;
/// The loop delays that `full_rate` and `usual_rate` average.
const FULL_RATE_LOOPS: f64 = 8.0;
const USUAL_RATE_LOOPS: f64 = 64.0;
/// A cruise sends this fraction under the estimate, and ends at this many times the target.
const CRUISE_MARGIN: f64 = 0.005;
const MAX_CRUISE_TARGETS: f64 = 1.5;
/// A report with this many bytes shows the queue that a burst builds. Fewer packets show jitter.
const MIN_BURST_BYTES: f64 = 12_000.0;
/// 1 Mbit/s at the start, and never under two packets in 200 ms.
const INITIAL_RATE: f64 = 125_000.0;
const MIN_RATE: f64 = 12_500.0;
/// Payments and voice each get at least 512 kbit/s: four calls.
const MIN_PRIORITY_RATE: f64 = 64_000.0;
/// Under this, the queue is lost in the noise of timestamps.
const MIN_BUDGET: f64 = 0.0008;
/// A queue error is corrected over this many loop delays. A delayed first-order loop is stable
/// above 2/pi, and free of overshoot above e.
const DRAIN_LOOPS: f64 = 2.0;
/// Under this fraction of the target, the queue counts as empty and the estimate grows.
const EMPTY_FRACTION: f64 = 0.45;
/// Jitter delays single packets, so it stays empty for this many packets unless it exceeds twice
/// the target.
const FILTER_PACKETS: f64 = 6.0;
/// The greatest growth per loop delay, with and without real-time traffic on the path.
const MAX_REALTIME_GROWTH: f64 = 0.2;
const MAX_GROWTH: f64 = 0.6;

/// The first growth per loop delay adds this fraction of the target to the queue.
const FIRST_STEP: f64 = 0.25;
/// Full caution removes this fraction of the greatest growth. From the window, which stops the
/// sender when the capacity falls, it removes the slack and this fraction of the feedback interval.
const CAUTIOUS_GROWTH_CUT: f64 = 0.8;
const CAUTIOUS_WINDOW_CUT: f64 = 0.55;
/// It also ignores this fraction of a rate sample's excess over the estimate. A radio link
/// delivers its backlog after a gap at a rate that it does not sustain.
const CAUTIOUS_RISE_CUT: f64 = 0.8;
/// Caution disregards this much of a report's peak delay, which the hosts' scheduling can cause.
const PEAK_NOISE: f64 = 0.002;

/// The window covers the loop delay, the target and this much scheduling delay.
const WINDOW_SLACK: f64 = 0.008;

/// The controller of one path.
pub(crate) struct PathController {
    pub(crate) signal: PathSignal,
    estimate: f64,
    /// The delivery rate, averaged over one loop delay.
    delivered: f64,
    /// The average estimate while the link was full, and the long-term delivery rate.
    full_rate: f64,
    usual_rate: f64,
    target: f64,
    /// The loop delays for which the queue has been empty while traffic waited.
    empty_loops: f64,
    /// The packets reported since the queue was last empty.
    queued_packets: f64,
    is_starting: bool,
    caution: Caution,
    cruise: Cruise,
    foreign: ForeignQueue,
    loss: LossClassifier,
    drain: Drain,
    overload: Overload,
    /// Until one loop delay after this, samples show a reduced rate and not the capacity.
    disturbed_until: Timestamp,
}

impl Default for PathController {
    fn default() -> Self {
        Self {
            signal: PathSignal::default(),
            estimate: INITIAL_RATE,
            delivered: 0.0,
            full_rate: 0.0,
            usual_rate: 0.0,
            target: 0.0,
            empty_loops: 0.0,
            queued_packets: 0.0,
            is_starting: true,
            caution: Caution::default(),
            cruise: Cruise::default(),
            foreign: ForeignQueue::default(),
            loss: LossClassifier::default(),
            drain: Drain::default(),
            overload: Overload::default(),
            disturbed_until: Timestamp::ZERO,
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
            + f64::from(self.signal.queue_delay).min(self.foreign.get_delay() + self.target)
    }

    /// Takes a signal. `backlog` is the fraction of the reported time in which traffic waited for
    /// the pacer, and `total_rate` the sum of all paths' coupled rates.
    pub(crate) fn handle_signal(
        &mut self,
        now: Timestamp,
        signal: PathSignal,
        backlog: f64,
        total_rate: f64,
    ) {
        let is_sample = signal.sample_interval > 0.0 && self.signal.is_up() && signal.is_up();
        let derived_rate = self.derive_delivery_rate(now, &signal);
        self.signal = signal;
        self.foreign.limit_delay(f64::from(signal.queue_delay));

        let shop_rate = total_rate.max(self.estimate) / f64::from(signal.weight).max(0.01);
        self.target = self.get_budget()
            + (f64::from(self.signal.jitter) + compute_fairness_delay(shop_rate))
                * self.loss.get_budget_factor();
        if is_sample {
            self.loss.observe(now, &signal, self.get_loop_delay());
            self.caution.observe(
                f64::from(signal.sample_interval),
                f64::from(signal.peak_queue_delay) - self.foreign.get_delay(),
                signal.carries_realtime && !self.is_starting,
            );
            let kept_queue = (backlog > 0.9).then_some(self.target + self.foreign.get_delay());
            self.drain.observe(now, &signal, kept_queue, self.get_loop_delay());
            self.disturbed_until = self.disturbed_until.max(self.drain.paused_until);
            self.update_estimate(now, backlog, derived_rate);
            self.check_foreign_queue(now);
        }
        tracing::trace!(
            base_rtt = signal.base_rtt,
            queue = signal.queue_delay,
            peak = signal.peak_queue_delay,
            target = self.target,
            foreign = self.foreign.get_delay(),
            estimate = self.estimate,
            sample = signal.delivery_rate,
            interval = signal.sample_interval,
            caution = self.caution.get_level(),
            loss = signal.loss,
            backlog,
            cruise = u8::from(self.cruise.is_active()),
        );
    }

    /// Takes the receiver's report that its backlog exceeds what signals show. The delay then
    /// does not respond to the rate, and would pass for a foreign queue.
    pub(crate) fn handle_overload(&mut self, now: Timestamp) {
        let Some(estimate) = self.overload.cut_estimate(now, self.estimate) else { return };
        self.estimate = estimate.max(MIN_RATE);
        (self.foreign, self.is_starting, self.empty_loops) = (ForeignQueue::default(), false, 0.0);
    }

    /// What may be sent from `now` until the next signal.
    pub(crate) fn get_allowance(&self, now: Timestamp) -> Allowance {
        let queue = self.get_queue();

        let (target, margin) = if self.cruise.is_active() {
            (f64::from(self.signal.jitter).min(queue), CRUISE_MARGIN)
        } else {
            (self.target, 0.0)
        };
        let correction =
            ((target - queue) / (DRAIN_LOOPS * self.get_loop_delay()) - margin).clamp(-0.5, 0.1);
        let rate = self.estimate * (1.0 + correction);
        let floor = self.foreign.get_rate_floor(now);
        let cut = WINDOW_SLACK + CAUTIOUS_WINDOW_CUT * f64::from(self.signal.feedback_interval);
        let slack = WINDOW_SLACK + f64::from(self.signal.jitter) - cut * self.get_caution();
        let window_time = self.get_feedback_delay() + slack;
        let window = (self.estimate * (window_time - queue + self.target)).max(floor * window_time);
        // Above this queue delay, voice and payments themselves overload the path.
        let priority_gain = if queue < self.target + 0.040 { 1.25 } else { 1.0 + correction };
        let priority_estimate = self.overload.get_priority_estimate(now, self.estimate);
        Allowance {
            rate: rate.max(floor).max(MIN_RATE),
            priority_rate: (priority_estimate * priority_gain).max(MIN_PRIORITY_RATE),
            window: window + 2.0 * ALPHA,
            pause: (self.drain.pause.start, self.drain.pause.end),
            is_shallow: self.loss.get_budget_factor() < 1.0,
            burst_time: self.get_budget().min(0.008) / 2.0,
        }
    }

    /// A shallow buffer drops packets before the queue reaches a loose budget, so congestion loss
    /// tightens it.
    fn get_budget(&self) -> f64 {
        (f64::from(self.signal.queue_budget) * self.loss.get_budget_factor()).max(MIN_BUDGET)
    }

    fn get_caution(&self) -> f64 {
        if self.signal.carries_realtime { self.caution.get_level() } else { 0.0 }
    }

    /// The queue delay that the controller holds at the target.
    fn get_queue(&self) -> f64 {
        let PathSignal { queue_delay, peak_queue_delay, .. } = self.signal;
        let spread = (f64::from(peak_queue_delay - queue_delay) - PEAK_NOISE).max(0.0);
        f64::from(queue_delay) + self.get_caution() * spread - self.foreign.get_delay()
    }

    /// The time from a change of the rate until a signal shows its effect.
    fn get_loop_delay(&self) -> f64 {
        self.get_feedback_delay().max(MIN_LOOP_BYTES / self.estimate)
    }

    /// The longest time from sending a packet until a signal reports it.
    fn get_feedback_delay(&self) -> f64 {
        f64::from(self.signal.get_rtt() + self.signal.feedback_interval).max(0.004)
    }

    /// Whether the sender has few packets per round trip on a link that is much faster. Where it
    /// fills the link, its packets arrive back to back and their rate is exact.
    fn is_thin(&self) -> bool {
        self.estimate * self.get_feedback_delay() < MAX_THIN_BYTES
            && self.estimate * f64::from(self.signal.serialization_time) < MAX_THIN_SHARE * ALPHA
            && self.signal.jitter < MAX_THIN_JITTER
    }

    /// The rate at which paced packets arrived: the sending rate, less what the queue has gained.
    fn derive_delivery_rate(&self, now: Timestamp, next: &PathSignal) -> f64 {
        let slope = (next.queue_delay - self.signal.queue_delay) / next.sample_interval.max(1e-4);
        self.get_allowance(now).rate * (1.0 - f64::from(slope))
    }

    fn update_estimate(&mut self, now: Timestamp, backlog: f64, derived_rate: f64) {
        let (queue, loop_delay) = (self.get_queue(), self.get_loop_delay());

        let loops = (f64::from(self.signal.sample_interval) / loop_delay).min(1.0);
        let sample = f64::from(self.signal.delivery_rate) / (1.0 - self.loss.get_random_loss());
        self.delivered += (sample - self.delivered) * loops;
        self.usual_rate += (self.delivered - self.usual_rate) * loops / USUAL_RATE_LOOPS;
        let loops_since_drain = (now - self.disturbed_until).as_secs_f64() / loop_delay;
        if loops_since_drain < 1.0 {
            return;
        }

        if backlog < 0.9 && self.limit_bursts(loops) {
            return;
        }
        // Caution adds the peak to the queue, and the peak is never near zero.
        let empty_fraction = EMPTY_FRACTION + (1.0 - EMPTY_FRACTION) * self.get_caution();
        self.queued_packets = if queue < empty_fraction * self.target {
            0.0
        } else {
            self.queued_packets + f64::from(self.signal.sample_packets.0)
        };
        let is_empty = self.queued_packets < FILTER_PACKETS && queue < 2.0 * self.target;
        if self.update_cruise(now, loops, backlog, is_empty) {
            return;
        }
        if is_empty && !self.loss.is_congestion() {
            // After a drain, the correction alone refills the queue.
            if loops_since_drain > 1.0 + 2.0 * DRAIN_LOOPS {
                self.grow_estimate(loops * backlog, backlog);
            }
            return;
        }
        self.empty_loops = 0.0;
        self.is_starting &= backlog < 0.5 || (queue < self.target && !self.loss.is_congestion());
        // Without a backlog, the delivery rate says little unless the queue is well over target.
        let excess = (queue - self.target).max(0.0);
        let confidence = if backlog > 0.9 { 1.0 } else { excess / (excess + 0.020) };
        let speed = 1.0 + (excess / (2.0 * self.target + 0.004)).min(2.0);

        let is_derived = self.is_thin()
            && backlog > 0.9
            && queue < MAX_THIN_TARGETS * self.target
            && !self.loss.is_congestion();
        let sample = if is_derived { derived_rate } else { sample };
        let cut = if sample > self.estimate { CAUTIOUS_RISE_CUT * self.get_caution() } else { 0.0 };
        self.estimate +=
            (sample - self.estimate) * (loops * speed * confidence * (1.0 - cut)).min(1.0);
        self.full_rate += (self.estimate - self.full_rate) * loops * confidence / FULL_RATE_LOOPS;
        self.estimate = self.estimate.max(self.foreign.get_rate_floor(now)).max(MIN_RATE);
    }

    /// Returns whether a cruise keeps the estimate as it is.
    fn update_cruise(&mut self, now: Timestamp, loops: f64, backlog: f64, is_empty: bool) -> bool {
        let was_cruising = self.cruise.is_active();
        self.cruise.observe(&cruise::Observation {
            loops,
            estimate: self.estimate,
            is_eligible: self.signal.carries_realtime
                && backlog > 0.9
                && self.get_queue() < MAX_CRUISE_TARGETS * self.target
                && self.foreign.get_delay() < self.target
                && !self.loss.is_congestion(),
            is_queue_empty: is_empty,
        });
        let needs_refill = was_cruising && is_empty && !self.cruise.is_active();
        if needs_refill {
            self.disturbed_until = now;
        }
        needs_refill || self.cruise.is_active()
    }

    /// A sender that pauses between bursts always sees an empty queue at their starts. If the queue
    /// grows beyond the budget during a burst, this lowers the estimate and returns `true`.
    fn limit_bursts(&mut self, loops: f64) -> bool {
        let PathSignal { delivery_rate, sample_interval, queue_delay, peak_queue_delay, .. } =
            self.signal;
        let bytes = f64::from(delivery_rate * sample_interval);
        let excess = f64::from(peak_queue_delay - queue_delay) - 1.25 * self.get_budget();
        let is_too_fast =
            bytes >= MIN_BURST_BYTES && excess > 0.0 && f64::from(queue_delay) < self.target;
        if is_too_fast {
            let link_rate = bytes / (bytes / self.estimate + excess);
            self.estimate += (link_rate - self.estimate) * loops;
            self.empty_loops = 0.0;
        }
        is_too_fast
    }

    /// The first step is one whose queue fits the target if the guess is wrong. Once its effect
    /// can be seen, steps double while the queue stays empty.
    fn grow_estimate(&mut self, loops: f64, backlog: f64) {
        // Short bursts build no queue at any rate, so an empty one proves little. Growing on that
        // evidence, the estimate passes the capacity and the next long burst delays the call.
        let is_bursty = backlog <= 0.9;
        self.empty_loops += if is_bursty { 0.0 } else { loops };
        let has_call = self.signal.carries_realtime && !self.is_starting;
        let loops = if has_call { loops * backlog * backlog } else { loops };
        let max_growth =
            if self.signal.carries_realtime { MAX_REALTIME_GROWTH } else { MAX_GROWTH };
        let growth = if self.is_starting {
            max_growth
        } else {
            let first_step = FIRST_STEP * self.target / self.get_loop_delay();
            (first_step * (self.empty_loops - 1.0).max(0.0).exp2())
                .min(max_growth * (1.0 - CAUTIOUS_GROWTH_CUT * self.get_caution()))
        };
        // Voice and payments can exceed the estimate, which would leave nothing for other traffic.
        // For a thin sender, one packet in a loop delay is only the sample's resolution.
        let resolution = if self.is_thin() { ALPHA / self.get_loop_delay() } else { 0.0 };
        if self.delivered > self.estimate + resolution {
            self.estimate = self.delivered;
        }
        // Delivery lags the rate by two loops. An estimate beyond that is not being tested.
        let limit = self.delivered / backlog.max(0.1) * (1.05 + growth).powi(2);
        let mut estimate = (self.estimate * (1.0 + growth * loops)).min(limit);
        // After a stall has lowered the estimate, large steps would overshoot the known capacity.
        if self.estimate < self.full_rate && self.full_rate < estimate {
            (estimate, self.empty_loops) = (self.full_rate, 0.0);
        }
        self.estimate = self.estimate.max(estimate);
    }

    fn check_foreign_queue(&mut self, now: Timestamp) {
        let observation = Observation {
            queue_delay: f64::from(self.signal.queue_delay),
            target: self.target,
            headroom: f64::from(self.signal.elastic_budget - self.signal.queue_budget),
            loop_delay: self.get_loop_delay(),
            rate: self.estimate.max(self.delivered),
            usual_rate: self.usual_rate,
            drained_delay: self.drain.get_emptied_delay(),
            has_congestion_loss: self.loss.is_congestion(),
        };
        if let Some(rate) = self.foreign.observe(now, &observation) {
            // The next samples still show the reduced rate, like those after a drain.
            (self.estimate, self.disturbed_until) = (rate, now);
        }
    }
}

/// The queue delay that a shop with `total_rate` adds to its targets. It falls with the rate, so
/// shops that see the same queue converge on the same rate.
fn compute_fairness_delay(total_rate: f64) -> f64 {
    let delay = ALPHA / total_rate;
    // One packet each from thousands of slow senders would be a queue of 60 ms or more.
    if delay > MAX_LINEAR_DELAY {
        MAX_LINEAR_DELAY * (delay / MAX_LINEAR_DELAY).cbrt()
    } else {
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_lowers_the_rate_of_elastic_traffic_only() {
        let (mut controller, now) = (PathController::default(), Timestamp::ZERO);
        let before = controller.get_allowance(now);
        controller.handle_overload(now);
        let after = controller.get_allowance(now);
        assert!(after.rate < before.rate);
        assert_eq!(after.priority_rate, before.priority_rate);
    }
}
