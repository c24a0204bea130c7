//! The measurement model of one path: filters for its delays and rates. It decides nothing.

use std::ops::Range;

use nestgate_wire::{PacketCounts, PathSignal, Timestamp};

use super::cross_traffic::{CrossTrafficDetector, QueueSample};
use super::feedback_delay::FeedbackDelay;
use super::pacer::SendSample;
use super::sharing::MAX_LINE_LOAD;
use super::spike_filter::DelaySpikeFilter;

pub(super) const PACKET_SIZE: f64 = 1500.0;
/// The fairness term of the target is `FAIRNESS_DELAY x ln(1 + FAIRNESS_RATE / total rate)`: the
/// time of 1.5 packets for a fast shop, and 15 ms at 200 kbit/s, where a call still keeps 30 ms.
const FAIRNESS_DELAY: f64 = 0.005;
const FAIRNESS_RATE: f64 = 450_000.0;
/// With real-time traffic, the target has a fraction of that term: the first on the shop's own link,
/// and the second where the bottleneck may be shared. Each gives at most this delay.
const OWN_LINK_FAIRNESS_FRACTION: f64 = 0.4;
const REALTIME_FAIRNESS_FRACTION: f64 = 0.65;
const MAX_REALTIME_FAIRNESS_DELAY: f64 = 0.004;
/// The loop delay is at least the time of this many packets.
const MIN_LOOP_PACKETS: f64 = 2.0;
/// The removal of jitter leaves an error of this fraction of it. The queue budget covers the error
/// of `COVERED_JITTER`, and the target includes the rest.
pub(super) const JITTER_MARGIN: f64 = 0.15;
const COVERED_JITTER: f64 = 0.007;
/// The queue counts as empty until it has exceeded this fraction of the target for this many packets.
const EMPTY_FRACTION: f64 = 0.33;
const FILTER_PACKETS: f64 = 3.0;
/// Jitter leaves up to this much noise in the standing queue. That replaces a lower threshold, up
/// to `MAX_EMPTY_FRACTION` of the target, and must then last for twice as many packets.
const QUEUE_NOISE: f64 = 0.002;
const MAX_EMPTY_FRACTION: f64 = 0.75;
/// A greater fall between two reports is no noise: it exceeds one retransmission of LTE.
const MAX_NOISE_FALL: f64 = 0.01;
/// A queue at the target divides `empty_rounds` by e this many times per round.
const EMPTY_ROUNDS_DECAY: f64 = 0.35;
/// The evidence from which the step of `ProbeUp` no longer grows.
const MAX_EMPTY_ROUNDS: f64 = 13.0;
/// The part of the evidence that remains when the estimate returns to `bottleneck_rate`.
const KNOWN_CAPACITY_FACTOR: f64 = 0.2;
/// Delay spikes of an idle path stay under this, and say nothing about its capacity.
const MAX_NOISE_DELAY: f64 = 0.03;
/// With a long queue, a sample is at least this fraction of the counted delivery rate.
const MIN_COUNTED_FRACTION: f64 = 0.85;
/// A sample is app-limited if traffic waited for the pacer for less than this fraction of it.
const MIN_PACING_LIMITED_FRACTION: f64 = 0.9;
/// The rounds that `bottleneck_rate` and `long_term_rate` average.
const BOTTLENECK_RATE_ROUNDS: f64 = 8.0;
const LONG_TERM_RATE_ROUNDS: f64 = 64.0;
/// A path that carries copies of voice backs off by this fraction, because its spikes matter only
/// during those of the first path (`journal/redundancy.md`).
const COPY_SPIKE_WEIGHT: f64 = 0.8;
/// Held packets arrive at once, so a hold ends within this many reports. They count in full from this
/// spike level, which one spike does not reach (`journal/fleet-tail.md`).
const MAX_HOLD_REPORTS: f64 = 4.0;
const HOLD_SPIKE_LEVEL: f64 = 0.15;

/// What the latest report says about the rate.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RateSample {
    /// The rate at which packets left while traffic waited for the pacer.
    pub(super) send_rate: f64,
    /// The rate at which the bottleneck served them.
    pub(super) rate: f64,
    /// The time that the report covers, in rounds; at most 1.
    pub(super) rounds: f64,
    pub(super) pacing_limited_fraction: f64,
    /// The fraction of the packets that arrived.
    pub(super) delivered_fraction: f64,
    /// See [`PathSignal::follows_pause`].
    pub(super) follows_pause: bool,
}

impl RateSample {
    pub(super) fn is_app_limited(&self) -> bool {
        self.pacing_limited_fraction < MIN_PACING_LIMITED_FRACTION
    }
}

#[derive(Default)]
pub(super) struct PathModel {
    /// The time from a change of the rate until a signal shows its effect.
    pub(super) loop_delay: f64,
    /// The queue delay, without jitter and without the part that does not respond to this sender.
    pub(super) queue_delay: f64,
    /// The value at which the controller holds `queue_delay`.
    pub(super) target_delay: f64,
    /// The target that this sender would have without real-time traffic.
    pub(super) elastic_target_delay: f64,
    pub(super) feedback_delay: FeedbackDelay,
    pub(super) jitter: f64,
    pub(super) serialization_time: f64,
    pub(super) is_queue_empty: bool,
    pub(super) carries_realtime: bool,
    pub(super) carries_routed: bool,
    /// The rate that a recent burst of real-time video needs; 0 without one.
    pub(super) burst_rate: f64,
    /// Whether the data centre limits the session, or has done so recently.
    pub(super) was_rate_limited: bool,
    /// From 0 to 1 as delay spikes become frequent.
    pub(super) spike_level: f64,
    /// Whether the capacity is constant, so that a spike is a host's hold of packets.
    pub(super) is_wired: bool,
    /// Whether voice on this path is a copy of another path's.
    pub(super) carries_copies: bool,
    pub(super) sample: RateSample,
    /// The delivery rate, averaged over one round.
    pub(super) delivery_rate: f64,
    /// The average estimate while the queue was not empty.
    bottleneck_rate: f64,
    /// The evidence of spare capacity: the rounds with an empty queue while traffic waited.
    pub(super) empty_rounds: f64,
    /// The delivery rate, averaged over `LONG_TERM_RATE_ROUNDS`.
    pub(super) long_term_rate: f64,
    /// `long_term_rate` before the present long queue appeared.
    pub(super) uncontended_rate: f64,
    pub(super) cross_traffic: CrossTrafficDetector,
    pub(super) first_sample_at: Option<Timestamp>,
    min_elastic_target_delay: f64,
    line_load: f64,
    pub(super) base_rtt: f64,
    spike_filter: DelaySpikeFilter,
    /// The packets reported since the queue was last under the threshold of an empty one.
    queued_packet_count: f64,
    /// The consecutive reports whose queue was not empty.
    queued_report_count: f64,
    previous_standing_delay: f64,
    previous_estimate: f64,
}

impl PathModel {
    pub(super) fn new(estimate: f64) -> Self {
        let mut model = Self::default();
        model.update_delays(&PathSignal::default(), estimate, 0.0);
        model
    }

    /// The queue delay above the target.
    pub(super) fn get_excess_delay(&self) -> f64 {
        (self.queue_delay - self.target_delay).max(0.0)
    }

    /// Whether the queue is too long for noise, even while no traffic waits for the pacer. A lone
    /// packet does not count, because it may have waited for a radio to wake up.
    pub(super) fn is_overloaded(&self) -> bool {
        self.get_excess_delay() > MAX_NOISE_DELAY
            && self.sample.rounds < 1.0
            && self.queued_packet_count > FILTER_PACKETS
    }

    /// Whether the queue is too new to tell from the holds that the path has recently had.
    pub(super) fn may_be_hold(&self) -> bool {
        let weight = (self.spike_level / HOLD_SPIKE_LEVEL).min(1.0);
        self.is_wired && self.queued_report_count < weight * MAX_HOLD_REPORTS
    }

    /// Whether this sender's rate can have caused the queue. Routed flows are clocked by their own
    /// acknowledgements, so their backlog stands in the link, and never waits for a faster pacer.
    pub(super) fn can_fill_queue(&self) -> bool {
        !self.sample.is_app_limited()
            || (self.carries_routed && self.queued_report_count > MAX_HOLD_REPORTS)
    }

    /// How far elastic traffic gives way to real-time traffic, from 0 to 1. That shortens no hold.
    pub(super) fn get_spike_backoff(&self) -> f64 {
        if self.is_wired { 0.0 } else { self.get_realtime_spike_level() }
    }

    /// The part of `spike_level` that delays real-time traffic.
    pub(super) fn get_realtime_spike_level(&self) -> f64 {
        let weight = if self.carries_copies { COPY_SPIKE_WEIGHT } else { 1.0 };
        if self.carries_realtime { weight * self.spike_level } else { 0.0 }
    }

    /// Takes any signal. `total_rate` is the sender's delivery rate over all paths.
    pub(super) fn update_delays(&mut self, signal: &PathSignal, estimate: f64, total_rate: f64) {
        self.base_rtt = f64::from(signal.base_rtt);
        self.jitter = f64::from(signal.jitter);
        self.carries_realtime = signal.carries_realtime;
        self.serialization_time = f64::from(signal.serialization_time);
        self.spike_level =
            if self.cross_traffic.is_queue_shared() { 0.0 } else { self.spike_filter.get_level() };
        self.loop_delay = f64::from(signal.get_rtt() + signal.feedback_interval)
            .max(MIN_LOOP_PACKETS * PACKET_SIZE / estimate);

        let standing_delay = f64::from(signal.get_standing_delay());
        self.cross_traffic.limit_ignored_delay(standing_delay + self.jitter);
        self.queue_delay = (standing_delay - self.cross_traffic.get_ignored_delay()).max(0.0);

        let shop_rate = total_rate.max(estimate) / f64::from(signal.weight).max(0.01);
        self.line_load = estimate * self.serialization_time / PACKET_SIZE;
        let is_line_full = self.line_load >= MAX_LINE_LOAD;
        let margin = JITTER_MARGIN * (self.jitter - COVERED_JITTER).max(0.0);
        let fairness_delay = compute_fairness_delay(shop_rate);
        self.min_elastic_target_delay = f64::from(signal.elastic_budget) + margin;
        self.elastic_target_delay = self.min_elastic_target_delay + fairness_delay;
        self.target_delay = if self.cross_traffic.is_queue_shared() || !signal.carries_realtime {
            self.elastic_target_delay
        } else {
            f64::from(signal.queue_budget)
                + margin
                + compute_realtime_delay(fairness_delay, self.serialization_time, is_line_full)
        };
    }

    /// Takes a signal with a sample, after `update_delays`.
    pub(super) fn record_sample(
        &mut self,
        now: Timestamp,
        signal: &PathSignal,
        sent: SendSample,
        estimate: f64,
    ) {
        self.first_sample_at.get_or_insert(now);
        let interval = f64::from(signal.sample_interval);
        let rounds = (interval / self.loop_delay).min(1.0);
        self.delivery_rate += (f64::from(signal.delivery_rate) - self.delivery_rate) * rounds;
        self.long_term_rate +=
            (self.delivery_rate - self.long_term_rate) * rounds / LONG_TERM_RATE_ROUNDS;
        if f64::from(signal.get_standing_delay()) < self.elastic_target_delay {
            // Without a long queue, a much lower estimate shows that the capacity has fallen.
            self.long_term_rate = self.long_term_rate.min(2.0 * estimate);
            self.uncontended_rate = self.long_term_rate;
        }

        let PacketCounts { sent: sent_count, lost: lost_count } = signal.sample_packets;
        self.sample = RateSample {
            send_rate: sent.rate,
            rate: sent.rate,
            rounds,
            pacing_limited_fraction: sent.pacing_limited_fraction,
            delivered_fraction: 1.0
                - (f64::from(lost_count) / f64::from(sent_count.max(1))).min(1.0),
            follows_pause: signal.follows_pause,
        };
        self.feedback_delay.record_sample(
            now,
            signal,
            self.sample.is_app_limited(),
            self.cross_traffic.get_ignored_delay(),
        );
        // A burst starts at an empty queue, so only its last packets show that it was too fast.
        let burst_delay = compute_spread(signal) - self.target_delay;
        let is_burst_queued = self.sample.is_app_limited() && sent.rate > 0.0 && burst_delay > 0.0;
        if is_burst_queued {
            let burst_time = sent.pacing_limited_fraction * interval;
            self.sample.rate *= burst_time / (burst_time + burst_delay);
        } else if !self.sample.is_app_limited() {
            // The sending rate, less what the queue has gained. Unlike a count of delivered bytes,
            // this is exact for one packet per report, and under jitter.
            let queue_gain = f64::from(signal.get_standing_delay()) - self.previous_standing_delay;
            self.sample.rate *= (1.0 - queue_gain / interval).max(0.0);
            // The queue of a full buffer gains nothing, because the excess is dropped.
            if self.get_excess_delay() > MAX_NOISE_DELAY {
                self.sample.rate *= self.sample.delivered_fraction;
            }
            // A long queue can also drain while the sender is stopped, which shows no greater capacity.
            if queue_gain < -MAX_NOISE_FALL {
                let max_rate = f64::from(signal.delivery_rate).max(sent.rate);
                self.sample.rate = self.sample.rate.min(max_rate);
            }
            // Where small packets bypass the queue, `sent` is newer than the delays and already
            // includes the response to them.
            if self.get_excess_delay() > self.target_delay {
                let counted_rate = f64::from(signal.delivery_rate).min(estimate);
                self.sample.rate = self.sample.rate.max(MIN_COUNTED_FRACTION * counted_rate);
            }
        }
        self.previous_standing_delay = f64::from(signal.get_standing_delay());

        self.is_queue_empty = self.filter_empty_queue(signal) && !is_burst_queued;
        self.queued_report_count =
            if self.is_queue_empty { 0.0 } else { self.queued_report_count + 1.0 };

        // Yielding shortens only the sender's own queue. The first one is the overshoot of `Startup`.
        let is_own_queue = !self.cross_traffic.is_queue_shared()
            && self.cross_traffic.get_ignored_delay() < self.elastic_target_delay
            && self.bottleneck_rate > estimate / 2.0;
        self.spike_filter
            .record_sample(interval, if is_own_queue { self.get_excess_delay() } else { 0.0 });
    }

    /// Returns whether the link shows spare capacity.
    fn filter_empty_queue(&mut self, signal: &PathSignal) -> bool {
        let threshold = EMPTY_FRACTION * self.target_delay;
        let noise = QUEUE_NOISE.min(self.jitter);
        let (threshold, max_packet_count) = if threshold < noise {
            (noise.min(MAX_EMPTY_FRACTION * self.target_delay), 2.0 * FILTER_PACKETS)
        } else {
            (threshold, FILTER_PACKETS)
        };
        if self.queue_delay < threshold {
            self.queued_packet_count = 0.0;
        } else {
            self.queued_packet_count += f64::from(signal.sample_packets.sent);
        }
        self.queued_packet_count < max_packet_count
    }

    /// Adds the latest sample to `empty_rounds`. A queue removes evidence in proportion to its
    /// length and duration, so noise removes little.
    pub(super) fn update_empty_rounds(&mut self, estimate: f64) {
        let rounds = self.sample.rounds;
        let previous_estimate = std::mem::replace(&mut self.previous_estimate, estimate);
        if !self.is_queue_empty {
            self.bottleneck_rate +=
                (estimate - self.bottleneck_rate) * rounds / BOTTLENECK_RATE_ROUNDS;
            self.empty_rounds *=
                (-EMPTY_ROUNDS_DECAY * rounds * self.queue_delay / self.target_delay).exp();
        } else if (previous_estimate..estimate).contains(&self.bottleneck_rate) {
            // After a stall has lowered the estimate, large steps would overshoot the known capacity.
            self.empty_rounds *= KNOWN_CAPACITY_FACTOR;
        } else if !self.sample.is_app_limited() {
            self.empty_rounds = (self.empty_rounds + rounds).min(MAX_EMPTY_ROUNDS);
        }
    }

    /// Passes the latest sample to `cross_traffic`. `probe_rtt_interval` is the planned `ProbeRtt`.
    pub(super) fn test_cross_traffic(
        &mut self,
        now: Timestamp,
        signal: &PathSignal,
        estimate: f64,
        has_congestion_loss: bool,
        has_rate_floor: bool,
        probe_rtt_interval: &Range<Timestamp>,
    ) {
        if !probe_rtt_interval.is_empty() && now >= probe_rtt_interval.start {
            self.cross_traffic.record_probe_rtt(probe_rtt_interval.end);
        }
        let sample = QueueSample {
            standing_delay: self.previous_standing_delay,
            target_delay: self.target_delay,
            elastic_target_delay: self.elastic_target_delay,
            loop_delay: self.loop_delay,
            uncontended_rate: self.uncontended_rate,
            base_rtt: self.base_rtt,
            rate: estimate,
            interval: f64::from(signal.sample_interval),
            delivery_rate: f64::from(signal.delivery_rate),
            return_delay: f64::from(signal.return_queue_delay),
            jitter: self.jitter,
            min_elastic_target_delay: self.min_elastic_target_delay,
            line_load: self.line_load,
            has_congestion_loss,
            has_rate_floor,
        };
        self.cross_traffic.record_sample(now, &sample);
    }
}

/// The part of a report's greatest delay that neither jitter nor the standing queue explains.
fn compute_spread(signal: &PathSignal) -> f64 {
    f64::from(signal.peak_queue_delay - signal.jitter - signal.get_standing_delay()).max(0.0)
}

/// The queue delay that a shop with `total_rate` adds to its targets. It falls with the rate, so
/// shops that see the same queue converge on the same rate, however many of their paths cross it.
fn compute_fairness_delay(total_rate: f64) -> f64 {
    FAIRNESS_DELAY * (FAIRNESS_RATE / total_rate).ln_1p()
}

/// What replaces `fairness_delay` in the target of a path with real-time traffic.
fn compute_realtime_delay(fairness_delay: f64, serialization_time: f64, is_line_full: bool) -> f64 {
    // On a slow link beside a fast one, the shop's rate alone gives a target under the noise.
    let full_delay = fairness_delay.max(serialization_time);
    if is_line_full {
        return (OWN_LINK_FAIRNESS_FRACTION * full_delay).min(MAX_REALTIME_FAIRNESS_DELAY);
    }
    // A shop with under 1.5 Mbit/s of an upstream gets the rest of the term in full, because its
    // measurement of jitter errs by more than a fraction would correct.
    let remaining_delay = fairness_delay - MAX_REALTIME_FAIRNESS_DELAY / REALTIME_FAIRNESS_FRACTION;
    (REALTIME_FAIRNESS_FRACTION * full_delay).min(MAX_REALTIME_FAIRNESS_DELAY)
        + remaining_delay.max(0.0)
}
