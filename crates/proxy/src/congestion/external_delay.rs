//! Estimates the part of the queue delay that does not respond to this sender, and its owner: shops
//! with a higher target, cross traffic that fills a buffer, or a longer route. Yielding to it would
//! starve the sender and shorten no queue.
//!
//! Two tests give the evidence. The rate law lowers the rate while the queue is above the target,
//! which drains the sender's own queue. `ProbeRtt` drains that of all shops.

use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

/// The rate law keeps a sender's own queue under this many times its target.
pub(super) const TARGET_TOLERANCE: f64 = 1.35;
/// A change of the sender's rate has its full effect on the signal after this many rounds.
pub(super) const RESPONSE_ROUNDS: f64 = 3.0;
/// A queue that other senders share, or whose link still loses capacity, takes this much longer.
const RESPONSE_TIME: f64 = 0.7;
/// The queue responds if it falls to this fraction of its peak.
const RESPONSE_FRACTION: f64 = 0.8;
/// A response is due once the excess delays of the rounds, each divided by the loop delay, sum to
/// this. The rate law has by then cut the rate by a quarter.
const PROBE_EXCESS_ROUNDS: f64 = 0.4;
/// A short queue then counts as a longer route at once. A slow fall of the capacity looks the same,
/// so the rate returns by at most this factor.
const MAX_ROUTE_GAIN: f64 = 1.12;
/// A longer route adds at most this many times as much delay in one direction as in the other.
const MAX_ROUTE_ASYMMETRY: f64 = 4.0;
/// Its delay never falls under this fraction. That of a few Cubic flows does so every few seconds.
const MIN_ROUTE_FRACTION: f64 = 0.92;
/// The mean delay of a round errs by this fraction of the jitter. Without that allowance, the ignored
/// delay would sink to the lowest mean, and the rest would pass for a queue.
const ROUND_JITTER_FRACTION: f64 = 0.25;
/// `ProbeRtt` has emptied the queue if it falls to this fraction within `RESPONSE_ROUNDS`.
const EMPTIED_FRACTION: f64 = 0.4;
/// Shops keep a queue of up to this many times the one that the latest `ProbeRtt` emptied.
const MAX_EMPTIED_FACTOR: f64 = 2.0;
/// A sender yields to external delay down to this fraction of its earlier rate. That rate does not
/// grow with the delay, so the queue drains when cross traffic ends.
pub(super) const RATE_FLOOR_FRACTION: f64 = 0.5;
/// The queue is that of shops without a call after this many more rounds at their level than under it.
const SHARED_QUEUE_ROUNDS: u8 = 6;
/// Above this fraction of the line rate, the queue is that of the shop's own link.
pub(super) const MAX_LINE_LOAD: f64 = 0.5;
/// Many slow shops keep a queue of up to `MAX_SHARED_DELAY`. Under `MAX_SLOW_SHOP_RATE` (2 Mbit/s),
/// they have too few packets to see that `ProbeRtt` empties it.
const MAX_SHARED_DELAY: f64 = 0.045;
const MAX_SLOW_SHOP_RATE: f64 = 250_000.0;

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

impl QueueSample {
    /// The time after which a queue that has not responded never will.
    fn get_response_timeout(&self) -> f64 {
        RESPONSE_TIME + RESPONSE_ROUNDS * self.loop_delay
    }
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
pub(super) struct ExternalDelay {
    ignored_delay: f64,
    /// Whether cross traffic causes `ignored_delay`.
    is_cross_traffic: bool,
    /// Present from the detection of a long delay until the delay is short again.
    long_delay: Option<LongDelay>,
    /// Whether shops without a call keep the queue, so that the sender takes their target.
    is_shared: bool,
    /// The rounds at their level less those under it, from 0 to `SHARED_QUEUE_ROUNDS`.
    shared_round_count: u8,
    hidden_queue: HiddenQueue,
    round: Round,
    probe: Option<Probe>,
    detection: Option<Detection>,
    response: ProbeRttResponse,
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
    /// Whether the whole delay has been well under that, which the sender's own queue cannot cause.
    has_fallen: bool,
}

/// The standing queue at a change of hub. The path to the new hub is first measured behind it, so it
/// passes for base delay until the next `ProbeRtt`.
#[derive(Default)]
struct HiddenQueue {
    /// The base RTT of the new path if the queue has stayed as it was.
    assumed_base_rtt: f32,
    /// A greater rise of the base RTT is a longer route.
    max_delay: f32,
    expires_at: Timestamp,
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
    /// Whether the queue was shared before. The sender leaves it to the other shops to rebuild it.
    was_shared: bool,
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

impl ExternalDelay {
    /// The part of the standing queue delay that the sender does not cause.
    pub(super) fn get_ignored_delay(&self) -> f64 {
        self.ignored_delay
    }

    pub(super) fn is_queue_shared(&self) -> bool {
        self.is_shared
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
        self.response.is_pending = false;
    }

    /// Records that all gateways pause until `probe_rtt_end`.
    pub(super) fn record_probe_rtt(&mut self, probe_rtt_end: Timestamp) {
        let delay = self.standing_delay;
        self.response = ProbeRttResponse {
            ended_at: probe_rtt_end,
            delay_before: delay,
            min_delay_after: delay,
            is_pending: true,
            was_shared: std::mem::take(&mut self.is_shared)
                || (self.response.was_shared && self.response.ended_at == probe_rtt_end),
            ..ProbeRttResponse::default()
        };
        if self.response.was_shared {
            self.shared_round_count = 0;
        }
    }

    /// Takes the first `signal` of another hub, and the `previous` one.
    pub(super) fn record_hub_change(
        &mut self,
        now: Timestamp,
        previous: &PathSignal,
        signal: &PathSignal,
        loop_delay: f64,
    ) {
        let max_delay = previous.get_standing_delay().min(MAX_SHARED_DELAY as f32);
        let duration = f64::from(signal.time_to_probe_rtt) + RESPONSE_ROUNDS * loop_delay;
        self.hidden_queue = HiddenQueue {
            assumed_base_rtt: previous.base_rtt.max(signal.base_rtt - max_delay),
            max_delay,
            expires_at: now + Duration::from_secs_f64(duration),
        };
    }

    /// Returns `signal` with the hidden queue moved from its base RTT to its queue delays.
    pub(super) fn correct_signal(&self, now: Timestamp, signal: PathSignal) -> PathSignal {
        let HiddenQueue { assumed_base_rtt, max_delay, expires_at } = self.hidden_queue;
        let hidden_delay = (signal.base_rtt - assumed_base_rtt).min(max_delay);
        if now >= expires_at || hidden_delay <= 0.0 {
            return signal;
        }
        PathSignal {
            base_rtt: signal.base_rtt - hidden_delay,
            queue_delay: signal.queue_delay + hidden_delay,
            peak_queue_delay: signal.peak_queue_delay + hidden_delay,
            ..signal
        }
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
        if self.response.is_pending {
            // A fall of the base RTT reveals queue that was hidden before the pause.
            self.response.delay_before -= base_rtt_rise.min(0.0);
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
        let response = &mut self.response;
        response.min_delay_after = response.min_delay_after.min(sample.standing_delay);
        response.is_pending =
            (now - response.ended_at).as_secs_f64() < RESPONSE_ROUNDS * sample.loop_delay;
        if (now - response.ended_at).as_secs_f64() > sample.loop_delay {
            response.delay_sum += sample.standing_delay;
            response.sample_count += 1.0;
        }
        // What remains is a change of the route. It could also be the share of senders that did not
        // pause, and would then grow each time. So a long remainder counts only if it costs rate.
        let is_yielding = response.delay_before
            > self.ignored_delay + TARGET_TOLERANCE * sample.target_delay
            || sample.rate < RATE_FLOOR_FRACTION * sample.uncontended_rate;
        let max_residual_delay = if is_yielding {
            self.ignored_delay + MAX_SHARED_DELAY
        } else {
            sample.min_elastic_target_delay
        };
        // `ProbeRtt` drains only the length of the target, and a slow sender can miss its effect.
        let is_partial = sample.uncontended_rate < MAX_SLOW_SHOP_RATE
            || response.delay_before > TARGET_TOLERANCE * sample.elastic_target_delay;
        let min_residual_delay =
            response.delay_before * if is_partial { RESPONSE_FRACTION } else { EMPTIED_FRACTION };
        if !response.is_pending
            && (min_residual_delay..max_residual_delay).contains(&response.min_delay_after)
        {
            // Noise lowers the minimum, and the refill raises the mean.
            let mean_delay = response.delay_sum / response.sample_count;
            self.ignored_delay = mean_delay.min(2.0 * response.min_delay_after);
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
        let is_short = total_delay < TARGET_TOLERANCE * sample.elastic_target_delay;
        self.is_cross_traffic &= !is_short;
        self.long_delay.take_if(|_| is_short);
        if let Some(long_delay) = &mut self.long_delay {
            long_delay.record_round(self.ignored_delay, total_delay + sample.jitter);
        }
        let is_kept_by_shops = !self.is_cross_traffic && self.is_kept_by_shops(total_delay, sample);
        if self.detect_shared_queue(now, delay, is_short || is_kept_by_shops, sample) {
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
                !self.is_cross_traffic && delay < TARGET_TOLERANCE * sample.elastic_target_delay;
            let has_probe_ended = if is_small_rise {
                probe.excess_rounds > PROBE_EXCESS_ROUNDS
            } else {
                probe.reduced_time >= sample.get_response_timeout()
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
            Some(LongDelay { max_delay, has_fallen }) => {
                has_fallen || (is_one_way && max_delay < MIN_ROUTE_FRACTION * delay)
            }
        };
        if self.is_cross_traffic { QueueOwner::CrossTraffic } else { QueueOwner::Route }
    }

    /// Takes the mean queue `delay` of a round. `is_plausible` is whether shops can keep so long a
    /// queue. Returns whether it has just proved to be that of shops without a call.
    fn detect_shared_queue(
        &mut self,
        now: Timestamp,
        delay: f64,
        is_plausible: bool,
        sample: &QueueSample,
    ) -> bool {
        let min_level = sample.min_elastic_target_delay;
        // Without the upper limit, the high target of a starved sender would hide those shops.
        let own_level = TARGET_TOLERANCE * sample.target_delay.min(min_level);
        let is_starving = is_plausible
            && sample.target_delay < sample.elastic_target_delay
            && sample.line_load < MAX_LINE_LOAD
            && delay > own_level;
        let change = if delay > min_level && (self.is_shared || is_starving) { 1 } else { -1 };
        self.shared_round_count =
            self.shared_round_count.saturating_add_signed(change).min(SHARED_QUEUE_ROUNDS);
        let awaits_refill = self.response.was_shared
            && !self.response.is_pending
            && (now - self.response.ended_at).as_secs_f64() < sample.get_response_timeout();
        // While this sender yields, the others take its share and stay a little under their level.
        if awaits_refill && is_starving && delay > min_level / TARGET_TOLERANCE {
            self.shared_round_count = SHARED_QUEUE_ROUNDS;
        }
        let is_detected = !self.is_shared && self.shared_round_count == SHARED_QUEUE_ROUNDS;
        // A sender that alone kept the higher target would take the others' shares.
        self.is_shared = is_detected || (self.is_shared && self.shared_round_count > 0);
        is_detected
    }

    fn is_kept_by_shops(&self, delay: f64, sample: &QueueSample) -> bool {
        let ProbeRttResponse { delay_before, min_delay_after, .. } = self.response;
        let was_emptied = min_delay_after < EMPTIED_FRACTION * delay_before;
        let rate = self.probe.as_ref().map_or(0.0, |probe| probe.reference_rate).max(sample.rate);
        (was_emptied && delay < MAX_EMPTIED_FACTOR * delay_before)
            || (rate < MAX_SLOW_SHOP_RATE && delay < MAX_SHARED_DELAY)
    }
}

impl LongDelay {
    fn record_round(&mut self, ignored_delay: f64, total_delay: f64) {
        self.max_delay = self.max_delay.max(ignored_delay);
        self.has_fallen |= total_delay < MIN_ROUTE_FRACTION * self.max_delay;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hidden_queue_counts_until_probe_rtt_and_a_longer_route_does_not() {
        let previous = PathSignal { base_rtt: 0.02, queue_delay: 0.015, ..PathSignal::default() };
        let signal = PathSignal { base_rtt: 0.04, time_to_probe_rtt: 1.0, ..PathSignal::default() };
        let mut delay = ExternalDelay::default();
        delay.record_hub_change(Timestamp::ZERO, &previous, &signal, 0.05);
        assert!((delay.correct_signal(Timestamp::ZERO, signal).queue_delay - 0.015).abs() < 1e-6);
        let longer = delay.correct_signal(Timestamp::ZERO, PathSignal { base_rtt: 0.05, ..signal });
        assert_eq!(longer.queue_delay, 0.015);
        assert_eq!(delay.correct_signal(Timestamp::ZERO + Duration::from_secs(2), signal), signal);
    }
}
