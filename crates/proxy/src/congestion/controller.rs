//! The controller of one path, which passes each signal through the model, the state machine and
//! the rate law.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

use super::hidden_queue::HiddenQueue;
use super::law;
use super::loss::LossBound;
use super::model::PathModel;
use super::overload_bound::OverloadBound;
use super::pacer::{SendLimits, SendSample};
use super::state::State;

/// A smaller rise of the base RTT, in seconds, hides no queue that matters.
const MIN_BASE_RTT_RISE: f32 = 0.001;
/// A longer report after a pause is no sample. The receiver has removed the queue from it together
/// with the pause, so the rate of a peer that rarely runs would grow beyond the link's.
const MAX_PAUSED_INTERVAL: f32 = 0.3;

/// A requested burst rate lasts as long as the datagrams of its burst.
const BURST_HOLD: Duration = Duration::from_millis(150);
/// After a failover on a long path, the estimate is at most this multiple of the delivered rate, or
/// half of what it was.
const BACKLOG_GAIN: f64 = 1.25;

/// The controller of one path.
pub(crate) struct PathController {
    /// The latest signal.
    pub(crate) signal: PathSignal,
    /// This sender's share of the path's capacity. Only `set_estimate` writes it.
    estimate: f64,
    model: PathModel,
    hidden_queue: HiddenQueue,
    state: State,
    /// Whether the uplink has no radio, whose delay spikes are real changes of its capacity.
    pub(crate) is_wired: bool,
    loss: LossBound,
    overload: OverloadBound,
    /// The present or next interval of `State::ProbeRtt`; empty if none is planned.
    probe_rtt_interval: Range<Timestamp>,
    /// When the model's `burst_rate` expires.
    burst_until: Timestamp,
    /// Whether voice or payments have waited for their rate since the previous sample.
    pub(crate) has_priority_backlog: bool,
}

impl Default for PathController {
    fn default() -> Self {
        Self {
            signal: PathSignal::default(),
            estimate: law::INITIAL_RATE,
            model: PathModel::new(law::INITIAL_RATE),
            hidden_queue: HiddenQueue::default(),
            state: State::Startup,
            is_wired: false,
            loss: LossBound::default(),
            overload: OverloadBound::default(),
            probe_rtt_interval: Range::default(),
            burst_until: Timestamp::ZERO,
            has_priority_backlog: false,
        }
    }
}

impl PathController {
    /// Continues from the result of [`get_measured_estimate`](Self::get_measured_estimate).
    pub(crate) fn from_estimate(estimate: f64) -> Self {
        Self { estimate, model: PathModel::new(estimate), state: State::Steady, ..Self::default() }
    }

    /// The estimate, once startup has found the path's capacity.
    pub(crate) fn get_measured_estimate(&self) -> Option<f64> {
        (!matches!(self.state, State::Startup)).then_some(self.estimate)
    }

    pub(crate) fn get_estimate(&self) -> f64 {
        self.estimate
    }

    /// This path's part of the sender's total rate.
    pub(crate) fn get_coupled_rate(&self) -> f64 {
        if self.signal.is_up() { self.model.delivery_rate } else { 0.0 }
    }

    /// The one-way delay that a packet sent now will have.
    pub(crate) fn get_forward_delay(&self) -> f64 {
        f64::from(self.signal.base_rtt / 2.0 + self.signal.queue_delay)
            - self.model.get_excess_delay()
    }

    /// Takes a signal. `sent` describes how the reported packets were sent, and `total_rate` is
    /// the sum of all paths' coupled rates.
    pub(crate) fn handle_signal(
        &mut self,
        now: Timestamp,
        signal: PathSignal,
        sent: SendSample,
        total_rate: f64,
    ) {
        let spans_pause = signal.follows_pause && signal.sample_interval > MAX_PAUSED_INTERVAL;
        let has_sample =
            signal.sample_interval > 0.0 && !spans_pause && self.signal.is_up() && signal.is_up();
        // On one path, the base RTT rises only with a sample.
        if !has_sample && signal.base_rtt > self.signal.base_rtt + MIN_BASE_RTT_RISE {
            self.hidden_queue.record_hub_change(now, &self.signal, &signal);
        }
        self.signal = signal;
        if now >= self.burst_until {
            self.model.burst_rate = 0.0;
        }
        self.model.is_wired = self.is_wired;
        self.model.was_rate_limited = self.overload.was_limited(now);
        let signal = self.hidden_queue.correct_signal(now, signal);
        self.model.update_delays(&signal, self.estimate, total_rate);
        if !has_sample {
            return;
        }
        self.model.record_sample(now, &signal, sent, self.estimate);
        if !matches!(self.state, State::ProbeRtt { .. }) {
            self.model.update_empty_rounds(self.estimate);
        }
        self.loss.record_sample(now, &signal, &self.model);
        let has_congestion_loss = self.loss.is_congested(now);
        let has_rate_floor = matches!(self.state, State::Competing { .. });
        if std::mem::take(&mut self.has_priority_backlog) && law::is_priority_queue(&self.model) {
            self.model.cross_traffic.cancel_probe();
        } else {
            self.model.test_cross_traffic(
                now,
                &signal,
                self.estimate,
                has_congestion_loss,
                has_rate_floor,
                &self.probe_rtt_interval,
            );
        }
        self.state = self.state.compute_next(
            now,
            &self.model,
            &self.probe_rtt_interval,
            has_congestion_loss,
        );
        self.set_estimate(now, law::compute_estimate(self.state, &self.model, self.estimate));
        if !self.probe_rtt_interval.contains(&now) {
            self.probe_rtt_interval =
                law::plan_probe_rtt(now, self.state, &self.model, &signal, self.estimate);
        }
        tracing::trace!(
            state = ?self.state,
            base_rtt = signal.base_rtt,
            min_delay = signal.queue_delay,
            max_delay = signal.peak_queue_delay,
            jitter = signal.jitter,
            queue = self.model.queue_delay,
            target = self.model.target_delay,
            ignored = self.model.cross_traffic.get_ignored_delay(),
            estimate = self.estimate,
            sample = self.model.sample.rate,
            interval = signal.sample_interval,
            spike_level = self.model.spike_level,
            loss = signal.loss,
            loss_bound = self.loss.get_max_rate(),
            pacing_limited = sent.pacing_limited_fraction,
        );
    }

    /// Prepares for the backlog of a failover on a long path. The estimate of a sender that sends in
    /// bursts can be far above the link's rate, and the queue of one round trip then delays every
    /// repair.
    pub(crate) fn limit_estimate_for_backlog(&mut self) {
        let tested_rate = BACKLOG_GAIN * self.model.delivery_rate;
        self.estimate = tested_rate.clamp(self.estimate / 2.0, self.estimate).max(law::MIN_RATE);
    }

    /// Says whether voice on this path is a copy of another path's.
    pub(crate) fn set_carries_copies(&mut self, carries_copies: bool) {
        self.model.carries_copies = carries_copies;
    }

    /// Whether the path is slow only because it resumes after a rate limit.
    pub(crate) fn is_ramping_up(&self) -> bool {
        self.overload.is_ramping_up
    }

    /// Records that the data centre limits this session's rate. Call it before each signal.
    pub(crate) fn record_rate_limit(&mut self, now: Timestamp) {
        self.overload.record_rate_limit(now);
    }

    /// Sets whether the path carries routed flows, whose endpoints have a slow start of their own.
    pub(crate) fn set_carries_routed(&mut self, carries_routed: bool) {
        self.model.carries_routed = carries_routed;
    }

    /// Asks `Startup` for `rate`, in bytes per second. Returns whether the send limits can have changed.
    pub(crate) fn request_burst_rate(&mut self, now: Timestamp, rate: f64) -> bool {
        let is_raised = self.state == State::Startup
            && !self.model.was_rate_limited
            && rate > self.estimate.max(self.model.burst_rate);
        if is_raised {
            self.model.burst_rate = rate;
            self.burst_until = now + BURST_HOLD;
        }
        is_raised
    }

    /// What may be sent from `now` until the next signal.
    pub(crate) fn get_send_limits(&self, now: Timestamp) -> SendLimits {
        let Self { state, ref model, estimate, .. } = *self;
        let max_rate = self.loss.get_max_rate();
        let rate = law::compute_rate(state, model, estimate).min(max_rate).max(law::MIN_RATE);
        let is_shallow = self.loss.has_shallow_buffer(now);
        SendLimits {
            rate,
            priority_rate: law::compute_priority_rate(state, model, estimate)
                .min(max_rate)
                .max(law::MIN_PRIORITY_RATE),
            window: law::compute_window(model, &self.signal, rate.max(estimate)),
            probe_rtt_interval: self.probe_rtt_interval.clone(),
            is_shallow,
            max_batch_time: law::compute_max_batch_time(&self.signal),
            burst_time: if is_shallow { 0.0 } else { law::compute_burst_time(&self.signal) },
        }
    }

    fn set_estimate(&mut self, now: Timestamp, estimate: f64) {
        let model = &self.model;
        let has_queue =
            model.get_excess_delay() > 0.0 && !model.is_queue_empty && !model.may_be_hold();
        // One pause takes the delivery rate of a round to nothing.
        let min_rate = if has_queue { 0.0 } else { model.long_term_rate };
        let overload_rate =
            self.overload.get_max_estimate(now, model.delivery_rate.max(min_rate), has_queue);
        let is_congested = has_queue || estimate >= self.loss.get_max_rate();
        self.overload.update_ramp(now, estimate >= overload_rate, is_congested);
        let max_rate = self.loss.get_max_rate().min(overload_rate);
        self.estimate = estimate.min(max_rate).max(law::MIN_RATE);
    }
}
