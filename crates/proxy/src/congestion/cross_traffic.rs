//! Detects queue delay that does not respond to this sender: the queue of shops with a higher
//! target, cross traffic that fills a buffer, or a longer route. Yielding to it would starve the
//! sender and shorten no queue.

use nestgate_wire::Timestamp;

use super::sharing::SharedQueueDetector;

/// The queue responds if it falls to this fraction of its peak.
const RESPONSE_FRACTION: f64 = 0.8;
/// It is not the sender's own if it has not done so `PROBE_TIME` and `PROBE_ROUNDS` after the
/// excess delays of the rounds have summed to `PROBE_EXCESS_ROUNDS`. The rate law has by then cut
/// the rate faster than a link loses capacity.
const PROBE_TIME: f64 = 0.8;
const PROBE_ROUNDS: f64 = 2.0;
const PROBE_EXCESS_ROUNDS: f64 = 1.0;
/// A short queue counts as a longer route from this sum. A slow fall of the capacity looks the
/// same, so the rate then returns by at most `MAX_ROUTE_GAIN`.
const ROUTE_EXCESS_ROUNDS: f64 = 0.4;
const MAX_ROUTE_GAIN: f64 = 1.12;
/// A longer route adds at most this many times as much delay in one direction as in the other.
const MAX_ROUTE_ASYMMETRY: f64 = 4.0;
/// Its delay never falls under this fraction. That of a few Cubic flows does so every few seconds.
const MIN_ROUTE_FRACTION: f64 = 0.92;
/// A rise of the capacity also empties a queue at once. So such a fall counts only for a sender under this
/// fraction of its uncontended rate, and beyond this multiple of the jitter, which a radio link has.
const MAX_BACKOFF_RATE_FRACTION: f64 = 0.125;
const BACKOFF_JITTER_MARGIN: f64 = 3.0;
/// The mean delay of a round errs by this fraction of the jitter. Without that allowance, the ignored
/// delay would sink to the lowest mean, and the rest would pass for a queue.
const ROUND_JITTER_FRACTION: f64 = 0.25;
/// Other shops keep a queue of at most this many times the target of a shop without a call.
const MAX_SHARED_TARGETS: f64 = 1.4;
/// `ProbeRtt` has emptied the queue if it falls to this fraction within `RESPONSE_ROUNDS`.
const EMPTIED_FRACTION: f64 = 0.4;
const RESPONSE_ROUNDS: f64 = 3.0;
/// If it has not, the remainder is a change of the route. It could also be the share of senders
/// that did not pause, and would then grow with `ProbeRtt`. So a long remainder counts only if the
/// queue exceeded this many targets, or has cut the rate to `STARVED_FRACTION`.
const MIN_RESIDUAL_TARGETS: f64 = 1.3;
const STARVED_FRACTION: f64 = 0.6;
/// A queue up to this many times the one that the latest `ProbeRtt` emptied is not cross traffic.
const MAX_EMPTIED_FACTOR: f64 = 2.0;
/// Nor is one under `MAX_CROWDED_DELAY` for a sender under `MAX_CROWDED_RATE` (2 Mbit/s). Many slow
/// shops keep such a queue, and they have too few packets to see all that `ProbeRtt` does.
const MAX_CROWDED_DELAY: f64 = 0.045;
const MAX_CROWDED_RATE: f64 = 250_000.0;

/// What the model knows at one sample.
pub(super) struct QueueSample {
    pub(super) standing_delay: f64,
    pub(super) target_delay: f64,
    /// The target of a shop without real-time traffic: at this sender's rate, and at any rate.
    pub(super) elastic_target_delay: f64,
    pub(super) min_elastic_target_delay: f64,
    pub(super) loop_delay: f64,
    pub(super) base_rtt: f64,
    pub(super) rate: f64,
    /// The time that the sample covers, and the delivery rate in it.
    pub(super) interval: f64,
    pub(super) delivery_rate: f64,
    /// The queue delay of the opposite direction.
    pub(super) return_delay: f64,
    pub(super) jitter: f64,
    pub(super) uncontended_rate: f64,
    /// `rate` as a fraction of the line rate; 0 if that is unknown.
    pub(super) line_load: f64,
    pub(super) has_congestion_loss: bool,
    /// Whether the rate does not fall with the queue, which therefore cannot be tested.
    pub(super) has_rate_floor: bool,
}

/// Who keeps a queue that does not respond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueOwner {
    /// Shops without a call. Only an equal target gives an equal share.
    OtherShops,
    /// Traffic that does not pass through gateways.
    CrossTraffic,
    /// The delay is no queue: the route has become longer.
    Route,
}

/// The finding that a queue does not respond.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Detection {
    pub(super) owner: QueueOwner,
    /// The rate that the path has delivered at this delay.
    pub(super) reference_rate: f64,
}

#[derive(Default)]
pub(super) struct CrossTrafficDetector {
    ignored_delay: f64,
    /// Whether cross traffic causes `ignored_delay`.
    is_cross_traffic: bool,
    /// Present from the detection of a long delay until the delay is short again.
    long_delay: Option<LongDelay>,
    sharing: SharedQueueDetector,
    round: Round,
    probe: Option<Probe>,
    detection: Option<Detection>,
    probe_rtt_interval: ProbeRttResponse,
    /// The values of the previous sample.
    base_rtt: f64,
    standing_delay: f64,
    has_rate_floor: bool,
}

/// A long delay that has not responded. A route adds to both directions, and then stays as it is.
/// Other senders fill the buffer of one direction, and back off when it overflows.
#[derive(Clone, Copy, Default)]
struct LongDelay {
    /// The greatest ignored delay since the detection.
    max_delay: f64,
    /// Whether the whole delay has fallen in a way that the sender's own queue does not explain.
    has_fallen: bool,
    /// The whole delay of the previous round, and the rates of the two previous ones, oldest first.
    previous_delay: f64,
    previous_rates: [f64; 2],
}

/// The queue delay before the latest `ProbeRtt`, and the minimum just after it.
#[derive(Default)]
struct ProbeRttResponse {
    ended_at: Timestamp,
    delay_before: f64,
    min_delay_after: f64,
    /// The sum and the number of the delays from one round after it.
    delay_sum: f64,
    sample_count: f64,
    is_pending: bool,
}

/// A period in which the queue is above the target, so that the rate falls.
#[derive(Default)]
struct Probe {
    /// The delay when it last changed, and the greatest delivery rate of a round since then. Older
    /// rates prove nothing, because the capacity may have changed with the delay.
    level_delay: f64,
    reference_rate: f64,
    /// The greatest queue delay of the rounds since it last fell.
    peak_delay: f64,
    /// The sum of their delays above the target, each divided by the loop delay.
    excess_rounds: f64,
    /// The time since `excess_rounds` reached `PROBE_EXCESS_ROUNDS`.
    reduced_time: f64,
}

/// The samples of one round, whose mean is free of most noise.
#[derive(Default)]
struct Round {
    started_at: Timestamp,
    duration: f64,
    delivered_bytes: f64,
    delay_sum: f64,
    return_delay_sum: f64,
    sample_count: f64,
}

impl CrossTrafficDetector {
    /// The part of the standing queue delay that the sender does not cause.
    pub(super) fn get_ignored_delay(&self) -> f64 {
        self.ignored_delay
    }

    pub(super) fn is_queue_shared(&self) -> bool {
        self.sharing.is_shared()
    }

    /// What the latest sample has proved.
    pub(super) fn get_detection(&self) -> Option<Detection> {
        self.detection
    }

    pub(super) fn limit_ignored_delay(&mut self, max_delay: f64) {
        self.ignored_delay = self.ignored_delay.min(max_delay);
    }

    /// Takes a sample whose queue is known to be the sender's own.
    pub(super) fn cancel_probe(&mut self) {
        self.probe = None;
        self.detection = None;
        self.probe_rtt_interval.is_pending = false;
    }

    /// Records that all gateways pause until `probe_rtt_end`.
    pub(super) fn record_probe_rtt(&mut self, probe_rtt_end: Timestamp) {
        let delay = self.standing_delay;
        self.probe_rtt_interval = ProbeRttResponse {
            ended_at: probe_rtt_end,
            delay_before: delay,
            min_delay_after: delay,
            is_pending: true,
            ..ProbeRttResponse::default()
        };
        self.sharing.record_probe_rtt(probe_rtt_end);
    }

    pub(super) fn record_sample(&mut self, now: Timestamp, sample: &QueueSample) {
        self.standing_delay = sample.standing_delay;
        let had_rate_floor = std::mem::replace(&mut self.has_rate_floor, sample.has_rate_floor);
        let is_above_target = sample.standing_delay > self.ignored_delay + sample.target_delay;
        if had_rate_floor && !sample.has_rate_floor && is_above_target {
            self.ignored_delay = 0.0;
        }
        let base_rtt_rise =
            sample.base_rtt - std::mem::replace(&mut self.base_rtt, sample.base_rtt);
        if self.probe_rtt_interval.is_pending {
            // A fall of the base RTT reveals queue that was hidden before the pause.
            self.probe_rtt_interval.delay_before -= base_rtt_rise.min(0.0);
            self.measure_probe_rtt_response(now, sample);
        }
        let owner = if base_rtt_rise > sample.target_delay {
            Some(QueueOwner::Route)
        } else {
            self.advance_round(now, sample)
        };
        self.detection = owner.and_then(|owner| {
            Some(Detection {
                owner,
                reference_rate: self.probe.take()?.reference_rate.max(sample.rate),
            })
        });
    }

    fn measure_probe_rtt_response(&mut self, now: Timestamp, sample: &QueueSample) {
        let probe_rtt_interval = &mut self.probe_rtt_interval;
        probe_rtt_interval.min_delay_after =
            probe_rtt_interval.min_delay_after.min(sample.standing_delay);
        probe_rtt_interval.is_pending =
            (now - probe_rtt_interval.ended_at).as_secs_f64() < RESPONSE_ROUNDS * sample.loop_delay;
        if (now - probe_rtt_interval.ended_at).as_secs_f64() > sample.loop_delay {
            probe_rtt_interval.delay_sum += sample.standing_delay;
            probe_rtt_interval.sample_count += 1.0;
        }
        let is_yielding = probe_rtt_interval.delay_before
            > self.ignored_delay + MIN_RESIDUAL_TARGETS * sample.target_delay
            || sample.rate < STARVED_FRACTION * sample.uncontended_rate;
        let max_residual_delay = if is_yielding {
            self.ignored_delay + MAX_CROWDED_DELAY
        } else {
            sample.min_elastic_target_delay
        };
        // `ProbeRtt` drains only the length of the target, and a slow sender can miss its effect.
        let is_partial = sample.uncontended_rate < MAX_CROWDED_RATE
            || probe_rtt_interval.delay_before > MAX_SHARED_TARGETS * sample.elastic_target_delay;
        let min_residual_delay = probe_rtt_interval.delay_before
            * if is_partial { RESPONSE_FRACTION } else { EMPTIED_FRACTION };
        if !probe_rtt_interval.is_pending
            && (min_residual_delay..max_residual_delay)
                .contains(&probe_rtt_interval.min_delay_after)
        {
            // Noise lowers the minimum, and the refill raises the mean.
            let mean_delay = probe_rtt_interval.delay_sum / probe_rtt_interval.sample_count;
            self.ignored_delay = mean_delay.min(2.0 * probe_rtt_interval.min_delay_after);
        }
    }

    /// Returns the queue's owner at the end of the round that proves it.
    fn advance_round(&mut self, now: Timestamp, sample: &QueueSample) -> Option<QueueOwner> {
        self.round.delay_sum += sample.standing_delay - self.ignored_delay;
        self.round.return_delay_sum += sample.return_delay;
        self.round.duration += sample.interval;
        self.round.delivered_bytes += sample.delivery_rate * sample.interval;
        self.round.sample_count += 1.0;
        if (now - self.round.started_at).as_secs_f64() < sample.loop_delay {
            return None;
        }
        let round =
            std::mem::replace(&mut self.round, Round { started_at: now, ..Round::default() });
        let delay = round.delay_sum / round.sample_count;

        let total_delay = self.ignored_delay + delay;
        self.limit_ignored_delay(total_delay.max(0.0) + ROUND_JITTER_FRACTION * sample.jitter);
        let is_short = total_delay < MAX_SHARED_TARGETS * sample.elastic_target_delay;
        self.is_cross_traffic &= !is_short;
        self.long_delay.take_if(|_| is_short);
        if let Some(long_delay) = &mut self.long_delay {
            long_delay.record_round(self.ignored_delay, total_delay + sample.jitter);
            long_delay.detect_backoff(total_delay, self.probe_rtt_interval.is_pending, sample);
        }
        let is_kept_by_shops = !self.is_cross_traffic && self.is_kept_by_shops(total_delay, sample);
        if self.sharing.record_round(now, delay, is_short || is_kept_by_shops, sample) {
            return Some(QueueOwner::OtherShops);
        }
        if delay < sample.target_delay || sample.has_rate_floor {
            self.probe = None;
            return None;
        }
        let probe = self.probe.get_or_insert_default();
        probe.update_reference_rate(total_delay, round.delivered_bytes / round.duration, sample);
        probe.record_round(total_delay, delay - sample.target_delay, sample);
        let is_sawtooth =
            !self.is_cross_traffic && self.long_delay.is_some_and(|long| long.has_fallen);
        if !is_sawtooth {
            let is_small_rise =
                !self.is_cross_traffic && delay < MAX_SHARED_TARGETS * sample.elastic_target_delay;
            let has_probe_ended = if is_small_rise {
                probe.excess_rounds > ROUTE_EXCESS_ROUNDS
            } else {
                probe.reduced_time >= PROBE_TIME + PROBE_ROUNDS * sample.loop_delay
            };
            if !has_probe_ended {
                return None;
            }
            if is_kept_by_shops {
                // Slower shops keep this queue, and this one is above its share.
                self.probe = None;
                return None;
            }
            if is_small_rise {
                self.ignored_delay = total_delay;
                probe.reference_rate = probe.reference_rate.min(MAX_ROUTE_GAIN * sample.rate);
                return Some(QueueOwner::Route);
            }
        }
        Some(self.record_long_delay(total_delay, round.return_delay_sum / round.sample_count))
    }

    /// Ignores a long `delay` that has not responded, and returns its owner. A mistaken
    /// [`QueueOwner::CrossTraffic`] fills the buffer of a link that has lost half of its capacity.
    fn record_long_delay(&mut self, delay: f64, return_delay: f64) -> QueueOwner {
        let is_one_way = delay > MAX_ROUTE_ASYMMETRY * return_delay;
        self.ignored_delay = delay;
        self.is_cross_traffic = match self.long_delay.replace(LongDelay::default()) {
            None => is_one_way,
            Some(LongDelay { max_delay, has_fallen, .. }) => {
                has_fallen || (is_one_way && max_delay < MIN_ROUTE_FRACTION * delay)
            }
        };
        if self.is_cross_traffic { QueueOwner::CrossTraffic } else { QueueOwner::Route }
    }

    fn is_kept_by_shops(&self, delay: f64, sample: &QueueSample) -> bool {
        let ProbeRttResponse { delay_before, min_delay_after, .. } = self.probe_rtt_interval;
        let was_emptied = min_delay_after < EMPTIED_FRACTION * delay_before;
        let rate = self.probe.as_ref().map_or(0.0, |probe| probe.reference_rate).max(sample.rate);
        (was_emptied && delay < MAX_EMPTIED_FACTOR * delay_before)
            || (rate < MAX_CROWDED_RATE && delay < MAX_CROWDED_DELAY)
    }
}

impl LongDelay {
    fn record_round(&mut self, ignored_delay: f64, total_delay: f64) {
        self.max_delay = self.max_delay.max(ignored_delay);
        self.has_fallen |= total_delay < MIN_ROUTE_FRACTION * self.max_delay;
    }

    /// Finds a fall within one round that neither a pause nor a lower rate explains. The ignored delay
    /// can stay near the bottom of a sawtooth, whose peaks then pass for the sender's own queue.
    fn detect_backoff(&mut self, total_delay: f64, follows_pause: bool, sample: &QueueSample) {
        let [earlier_rate, previous_rate] = self.previous_rates;
        let rate_cut = 1.0 - sample.rate / earlier_rate.max(previous_rate).max(sample.rate);
        let explained_fall = rate_cut * sample.loop_delay + BACKOFF_JITTER_MARGIN * sample.jitter;
        self.has_fallen |= !follows_pause
            && sample.rate < MAX_BACKOFF_RATE_FRACTION * sample.uncontended_rate
            && total_delay + explained_fall < MIN_ROUTE_FRACTION * self.previous_delay;
        (self.previous_delay, self.previous_rates) = (total_delay, [previous_rate, sample.rate]);
    }
}

impl Probe {
    /// Takes the mean delay and the delivery rate of a round.
    fn update_reference_rate(&mut self, delay: f64, delivery_rate: f64, sample: &QueueSample) {
        let rise = delay - self.level_delay;
        if rise.abs() > sample.elastic_target_delay {
            self.level_delay = delay;
            // A round in which the delay rose began at the earlier capacity.
            self.reference_rate = if rise > 0.0 { 0.0 } else { delivery_rate };
        } else {
            self.reference_rate = self.reference_rate.max(delivery_rate);
        }
    }

    /// Takes the mean queue delay of a round, and the part of it to which the rate law responds.
    fn record_round(&mut self, delay: f64, excess_delay: f64, sample: &QueueSample) {
        if sample.has_congestion_loss || delay < RESPONSE_FRACTION * self.peak_delay {
            (self.peak_delay, self.excess_rounds, self.reduced_time) = (0.0, 0.0, 0.0);
        } else if self.excess_rounds > PROBE_EXCESS_ROUNDS {
            self.reduced_time += sample.loop_delay;
        }
        self.peak_delay = self.peak_delay.max(delay);
        self.excess_rounds += excess_delay / sample.loop_delay;
    }
}
