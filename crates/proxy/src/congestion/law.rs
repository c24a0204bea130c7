//! The rate law: pure functions of the state and the model.
//!
//! The estimate follows the rate at which the bottleneck serves this sender, and the sender paces
//! at `gain x estimate`. The state selects the gain.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

use super::model::{JITTER_MARGIN, PACKET_SIZE, PathModel};
use super::state::State;

/// 1 Mbit/s at the start, and never under two packets in 240 ms.
pub(super) const INITIAL_RATE: f64 = 125_000.0;
pub(super) const MIN_RATE: f64 = 12_500.0;
/// Payments and voice each get at least 512 kbit/s: four calls.
pub(super) const MIN_PRIORITY_RATE: f64 = 64_000.0;

/// The greatest growth per round in `Startup` and in `ProbeUp`.
const MAX_STARTUP_GROWTH: f64 = 1.0;
const MAX_PROBE_GROWTH: f64 = 0.6;
/// Beside real-time traffic, one round of that growth on a full link adds at most this queue delay.
const STARTUP_OVERSHOOT: f64 = 0.025;
const PROBE_OVERSHOOT: f64 = 0.016;
/// This applies where faster growth gains little: near a known line rate in `Startup`, and around a
/// rate limit. Both directions together stay under the 15 ms of a full data centre.
const LIMITED_OVERSHOOT: f64 = 0.006;
/// The serialization time shows the line rate, up to which `Startup` uses this gain. A shaper can
/// allow less than the line rate, so `SERIALIZATION_ERROR` also keeps that rate under 30 Mbit/s.
const MAX_STARTUP_GAIN: f64 = 2.5;
const SERIALIZATION_ERROR: f64 = 0.0004;
/// Up to that rate, the first round sends this much per base RTT. It exceeds the ten packets of
/// RFC 6928, because a round is longer than an RTT.
const INITIAL_WINDOW: f64 = 20_000.0;
/// A burst of real-time video, which cannot wait for a second round, may have this much instead.
const MAX_BURST_WINDOW: f64 = 100_000.0;
/// Many shops can start together behind a hub or an upstream. So above that window, the rate grows
/// by at most itself in this time.
const MIN_DOUBLING_TIME: f64 = 0.16;
/// That time falls above this rate (12 Mbit/s), which a contended bottleneck gives to no shop.
const MAX_SHARE_RATE: f64 = 1_500_000.0;
/// Routed TCP leaves its slow start when packets wait (RFC 9406), so up to the line rate it gets
/// this gain, which stays ahead of a rate that doubles in each RTT.
const ROUTED_STARTUP_GAIN: f64 = 8.0;
/// The first round of `ProbeUp` adds this fraction of the target to the queue of a full link.
const FIRST_STEP_FRACTION: f64 = 0.3;
/// The step stays the same for this many rounds, until its effect shows. It then grows by
/// `STEP_GROWTH` per round.
const FIRST_STEP_ROUNDS: f64 = 3.0;
const STEP_GROWTH: f64 = 1.55;
/// A queue error is corrected over this many rounds. A delayed first-order loop is stable above
/// 2/pi, and free of overshoot above e.
const CORRECTION_ROUNDS: f64 = 1.3;
const MIN_GAIN: f64 = 0.5;

/// The rounds over which the estimate follows samples: while the rate grows, and with a queue.
const PROBE_FILTER_ROUNDS: f64 = 0.2;
const STEADY_FILTER_ROUNDS: f64 = 0.6;
/// With this queue delay above the target, the delivery rate of an app-limited sender counts half
/// as much as a sample.
const OVERLOAD_DELAY: f64 = 0.018;

/// Voice and payments are slowed from this queue delay above the target of elastic traffic.
const PRIORITY_HEADROOM: f64 = 0.012;
const MAX_PRIORITY_GAIN: f64 = 1.25;

/// With a smaller window, one unreported packet would stop the sender (RFC 9002).
const MIN_WINDOW: f64 = 2.0 * PACKET_SIZE;
/// A path that loses more than this fraction of its packets also loses reports, too rarely for the
/// feedback delay's bound. Each would stop the sender, so the window covers one more report.
const REPORT_LOSS: f32 = 0.01;
/// Beside real-time traffic, a late report removes this multiple of its excess delay from the window.
/// The packets in flight are then in a queue, and the call needs it to drain before more leave.
const LATE_REPORT_WEIGHT: f64 = 2.0;

/// At the full spike level, the window covers only the base RTT and this fraction of the interval
/// between reports, which stops the sender when the capacity falls.
const SPIKE_WINDOW_INTERVALS: f64 = 0.6;
/// That level also ignores this fraction of a sample's excess over the estimate. A radio link delivers
/// its backlog after a gap at a rate that it does not sustain.
const SPIKE_BACKOFF_RISE: f64 = 0.8;

/// Without real-time traffic, it instead adds this multiple to the first step of `ProbeUp`, so that
/// the rate returns with the capacity.
const SPIKE_STEP_BOOST: f64 = 8.0;

/// `ProbeRtt` lasts this many times the target plus `PROBE_RTT_PHASE_ERROR`, which is the usual
/// difference between the senders' starts.
const PROBE_RTT_TARGETS: f64 = 1.25;
const PROBE_RTT_PHASE_ERROR: f64 = 0.005;
const MAX_PROBE_RTT_DURATION: f64 = 0.3;
/// A new path may have been measured only behind the first packets of many other senders. In its
/// first `INITIAL_PROBE_RTT_PERIOD`, `ProbeRtt` therefore drains this many bytes per sender.
const INITIAL_PROBE_RTT_BYTES: f64 = 12_000.0;
const INITIAL_PROBE_RTT_PERIOD: Duration = Duration::from_secs(9);
/// The burst on a path without real-time traffic. Longer ones save little CPU time.
const MAX_BURST_TIME: f64 = 0.004;
/// The burst beside real-time traffic, which waits behind it in both directions.
const REALTIME_BURST_TIME: f64 = 0.0004;

/// The estimate after the model's latest sample.
pub(super) fn compute_estimate(state: State, model: &PathModel, estimate: f64) -> f64 {
    if let Some(detection) = model.cross_traffic.get_detection() {
        return detection.reference_rate.max(get_rate_floor(state));
    }
    let sample = model.sample;
    let sample_rounds = sample.rounds * sample.pacing_limited_fraction;
    let follow = |rate: f64, weight: f64| estimate + (rate - estimate) * weight.min(1.0);
    let excess_delay = model.get_excess_delay();
    match state {
        State::ProbeRtt { .. } => estimate,
        State::Startup | State::ProbeUp => {
            // Short bursts build no queue at any rate, so beside a call they prove little.
            let is_valid_sample = !sample.is_app_limited() || !model.carries_realtime;
            let weight = if is_valid_sample {
                1.0 / PROBE_FILTER_ROUNDS
            } else {
                sample.pacing_limited_fraction.powi(2)
            };
            // Voice and payments are not paced, so only the delivery rate shows them.
            let unpaced_rate = if sample.is_app_limited() { model.delivery_rate } else { 0.0 };
            // A policer drops the excess, and the loss bound needs several reports to act.
            let fraction = if state == State::Startup { sample.delivered_fraction } else { 1.0 };
            follow(fraction * sample.rate.min(sample.send_rate), sample_rounds * weight)
                .max(estimate)
                .max(unpaced_rate)
        }
        State::Steady if model.may_be_hold() => estimate,
        // While a host is paused the link idles, and the burst after the pause queues at any rate.
        State::Steady
            if sample.follows_pause
                && !sample.is_app_limited()
                && excess_delay < OVERLOAD_DELAY =>
        {
            estimate
        }
        State::Steady | State::Competing { .. } => {
            let has_queued_burst = sample.send_rate > 0.0 && excess_delay > model.target_delay;
            // A long queue lengthens the loop delay, but leaves no doubt about the rate.
            let speedup =
                1.0 + excess_delay / (model.loop_delay - excess_delay).max(OVERLOAD_DELAY);
            let next = if sample.is_app_limited() && (has_queued_burst || model.is_overloaded()) {
                let confidence = excess_delay / (excess_delay + OVERLOAD_DELAY);
                follow(
                    model.delivery_rate,
                    sample.rounds * speedup * confidence / STEADY_FILTER_ROUNDS,
                )
            } else {
                let confidence = if sample.rate > estimate {
                    1.0 - SPIKE_BACKOFF_RISE * model.get_spike_backoff()
                } else if excess_delay < OVERLOAD_DELAY {
                    // While the window stopped the sender, the link may have been idle.
                    (sample.send_rate / estimate).min(1.0)
                } else {
                    1.0
                };
                follow(sample.rate, sample_rounds * speedup * confidence / STEADY_FILTER_ROUNDS)
            };
            next.max(get_rate_floor(state))
        }
    }
}

/// The pacing rate of all traffic together.
pub(super) fn compute_rate(state: State, model: &PathModel, estimate: f64) -> f64 {
    (compute_gain(state, model, estimate) * estimate).max(get_rate_floor(state))
}

/// The rate of voice, and that of payments. Their target is above that of any elastic traffic, so
/// they are slowed only where they overload the path themselves.
pub(super) fn compute_priority_rate(state: State, model: &PathModel, estimate: f64) -> f64 {
    let gain = compute_correction(model, model.elastic_target_delay + PRIORITY_HEADROOM);
    (gain.min(MAX_PRIORITY_GAIN) * estimate).max(compute_rate(state, model, estimate))
}

/// Whether voice or payments at [`compute_priority_rate`] can explain the whole queue.
pub(super) fn is_priority_queue(model: &PathModel) -> bool {
    model.queue_delay < model.elastic_target_delay + 2.0 * PRIORITY_HEADROOM
}

/// The most unreported bytes at `rate`. The window stops the sender within one round when the
/// capacity falls or signals stop.
pub(super) fn compute_window(model: &PathModel, signal: &PathSignal, rate: f64) -> f64 {
    let base_rtt = f64::from(signal.base_rtt);
    let lost_report_time = if signal.loss > REPORT_LOSS { signal.feedback_interval } else { 0.0 };
    let extra_time = model.cross_traffic.get_ignored_delay()
        + model.feedback_delay.get_bound()
        + f64::from(lost_report_time);
    if signal.is_reliable {
        // TCP holds back the packets behind a lost one for an RTT, which is no queue of the link.
        return (rate * (2.0 * base_rtt + extra_time)).max(MIN_WINDOW);
    }
    let min_extra_time = SPIKE_WINDOW_INTERVALS * f64::from(signal.feedback_interval);
    let spike_time = (extra_time - min_extra_time) * model.get_spike_backoff();
    let excess_delay =
        if model.carries_realtime { model.feedback_delay.get_excess_delay() } else { 0.0 };
    let window_time = base_rtt + extra_time - spike_time - LATE_REPORT_WEIGHT * excess_delay;
    (rate * window_time.max(base_rtt / 2.0)).max(MIN_WINDOW)
}

/// The longest burst that saves CPU time. A call waits for it and for the jitter, so they share it.
pub(super) fn compute_max_batch_time(signal: &PathSignal) -> f64 {
    let jitter = if signal.carries_realtime { signal.jitter } else { 0.0 };
    (MAX_BURST_TIME - f64::from(jitter)).max(0.0)
}

/// The time's worth of elastic traffic that may leave back to back.
pub(super) fn compute_burst_time(signal: &PathSignal) -> f64 {
    if signal.carries_realtime { REALTIME_BURST_TIME } else { MAX_BURST_TIME }
}

/// The `ProbeRtt` interval at the next instant at which all senders drain their queues; empty if
/// none is needed.
pub(super) fn plan_probe_rtt(
    now: Timestamp,
    state: State,
    model: &PathModel,
    signal: &PathSignal,
    estimate: f64,
) -> Range<Timestamp> {
    let is_new_path = model.first_sample_at.is_some_and(|at| now - at < INITIAL_PROBE_RTT_PERIOD);
    let own_delay = if matches!(state, State::Competing { .. }) {
        model.queue_delay
    } else {
        model.target_delay
    };
    let kept_delay = own_delay + model.cross_traffic.get_ignored_delay();
    let hidden_delay = if is_new_path { INITIAL_PROBE_RTT_BYTES / estimate } else { 0.0 };
    let duration = if state == State::Startup {
        0.0
    } else {
        (PROBE_RTT_TARGETS * kept_delay + PROBE_RTT_PHASE_ERROR)
            .max(hidden_delay)
            .min(MAX_PROBE_RTT_DURATION)
    };
    let start = now + Duration::from_secs_f32(signal.time_to_probe_rtt);
    start..start + Duration::from_secs_f64(duration)
}

fn compute_gain(state: State, model: &PathModel, estimate: f64) -> f64 {
    let limit_growth = |growth: f64, overshoot: f64| {
        let overshoot = if model.was_rate_limited { LIMITED_OVERSHOOT } else { overshoot };
        let max_growth = overshoot / model.loop_delay;
        if model.carries_realtime { growth.min(max_growth) } else { growth }
    };
    match state {
        State::Startup if model.was_rate_limited && model.carries_realtime => {
            1.0 + limit_growth(MAX_STARTUP_GROWTH, STARTUP_OVERSHOOT)
        }
        State::Startup => {
            let line_rate = PACKET_SIZE / (model.serialization_time + SERIALIZATION_ERROR);
            let doubling_time = MIN_DOUBLING_TIME * (MAX_SHARE_RATE / estimate).min(1.0).powi(2);
            // If the serialization time exceeds its error, `line_rate` is over half of the capacity.
            let is_line_rate_known =
                model.serialization_time > SERIALIZATION_ERROR.max(JITTER_MARGIN * model.jitter);
            let overshoot = if is_line_rate_known { LIMITED_OVERSHOOT } else { STARTUP_OVERSHOOT };
            let gain = (line_rate / estimate)
                .max(1.0 + limit_growth(MAX_STARTUP_GROWTH, overshoot))
                .min(1.0 + model.loop_delay / doubling_time)
                .min(MAX_STARTUP_GAIN);
            let routed_rate =
                if model.carries_routed { ROUTED_STARTUP_GAIN * estimate } else { 0.0 };
            let window =
                (model.burst_rate * model.base_rtt).clamp(INITIAL_WINDOW, MAX_BURST_WINDOW);
            let initial_rate = if model.base_rtt > 0.0 { window / model.base_rtt } else { 0.0 };
            gain.max(initial_rate.max(routed_rate).min(line_rate) / estimate)
        }
        State::ProbeUp => {
            let boost =
                1.0 + SPIKE_STEP_BOOST * (model.spike_level - model.get_realtime_spike_level());
            let first_step = boost * FIRST_STEP_FRACTION * model.target_delay / model.loop_delay;
            let step =
                first_step * STEP_GROWTH.powf((model.empty_rounds - FIRST_STEP_ROUNDS).max(0.0));
            1.0 + limit_growth(step.min(MAX_PROBE_GROWTH), PROBE_OVERSHOOT)
        }
        State::ProbeRtt { is_refilling: false, .. } => {
            compute_correction(model, model.target_delay).min(1.0)
        }
        State::Steady | State::Competing { .. } | State::ProbeRtt { .. } => {
            compute_correction(model, model.target_delay)
        }
    }
}

/// The gain that takes the queue to `target_delay` in `CORRECTION_ROUNDS`.
fn compute_correction(model: &PathModel, target_delay: f64) -> f64 {
    let correction_time = CORRECTION_ROUNDS * model.loop_delay;
    (1.0 + (target_delay - model.queue_delay) / correction_time).max(MIN_GAIN)
}

fn get_rate_floor(state: State) -> f64 {
    if let State::Competing { rate_floor, .. } = state { rate_floor } else { 0.0 }
}
