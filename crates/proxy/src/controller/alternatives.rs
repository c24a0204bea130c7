//! The rate rules that `journal/congestion-signals.md` and `journal/controller-alternatives.md`
//! compare with the product's. All share its pacer, loss classifier and periodic drains.

use std::collections::VecDeque;

use nestgate_wire::Timestamp;
use nestgate_wire::variant::{get_choice, get_parameter};

use super::{INITIAL_RATE, MIN_RATE, PathController};
use crate::pacer::Allowance;

const PACKET: f64 = 1500.0;

#[derive(Default)]
pub(super) struct AlternativeState {
    /// The congestion window of the marks rule, in bytes.
    window: f64,
    /// DCTCP's moving average of the marked fraction.
    alpha: f64,
    /// Loop delays since the last mark or queue, weighted by the backlog.
    clean_loops: f64,
    /// Loop delays since the last decrease.
    loops_since_cut: f64,
    has_left_startup: bool,
    /// The filtered delivery rate.
    pub(super) rate: f64,
    /// The loop delays since the start, and the delivery rate at the end of each recent one.
    loop_count: f64,
    loop_rates: VecDeque<f64>,
}

impl PathController {
    /// Runs the selected rule on a sample. Returns `false` if the product's rule must run.
    pub(super) fn update_alternative(&mut self, now: Timestamp, backlog: f64) -> bool {
        let loops = (f64::from(self.signal.sample_interval) / self.get_loop_delay()).min(1.0);
        let sample = f64::from(self.signal.delivery_rate) / (1.0 - self.loss.get_random_loss());
        let is_draining = (now - self.disturbed_until).as_secs_f64() < self.get_loop_delay();
        match get_choice("rule") {
            "" => return false,
            "both" => {
                self.cut_estimate_on_marks(loops);
                return false;
            }
            "marks" => {
                let rounds = f64::from(self.signal.sample_interval) / self.get_feedback_delay();
                self.update_marks(rounds.min(1.0), backlog);
            }
            "window" | "max-filter" if is_draining => {}
            "window" => self.update_window(loops, sample, backlog),
            "max-filter" => self.update_max_filter(loops, backlog),
            other => panic!("NESTGATE_VARIANT: unknown rule {other}"),
        }
        self.delivered += (sample - self.delivered) * loops;
        true
    }

    /// Replaces the rate and window of the product's `allowance` with those of the selected rule.
    pub(super) fn apply_alternative(&self, now: Timestamp, allowance: Allowance) -> Allowance {
        let (state, feedback_delay) = (&self.alternative, self.get_feedback_delay());
        let empty_delay = (feedback_delay - self.get_queue()).max(0.002);
        let slack = get_parameter("slack", 0.008) * (1.0 - self.get_caution())
            + self.get_jitter_allowance();
        let (rate, window) = match get_choice("rule") {
            "marks" => (self.estimate, state.window + self.estimate * slack),
            "window" => {
                let window = self.estimate * (empty_delay + self.target);
                (window / feedback_delay, window + self.estimate * slack)
            }
            "max-filter" => {
                let probe = get_parameter("probe", 0.25);
                let gain = match state.loop_count as u64 % 8 {
                    _ if !state.has_left_startup => 2.0,
                    0 => 1.0 + probe,
                    1 => 1.0 - probe,
                    _ => get_parameter("cruise", 0.99),
                };
                let window_gain =
                    if state.has_left_startup { get_parameter("window", 2.0) } else { 2.0 };
                (self.estimate * gain, window_gain * self.estimate * empty_delay)
            }
            _ => return allowance,
        };
        let floor = self.foreign.get_rate_floor(now);
        Allowance {
            rate: rate.max(floor).max(MIN_RATE),
            window: window.max(floor * (feedback_delay + slack)) + 2.0 * PACKET,
            ..allowance
        }
    }

    /// The fraction of the report's packets that a step marker at the tunnel's egress would mark.
    /// Their delays are taken as uniform between the least and the greatest. The threshold has
    /// RFC 9332's floor of some packets, which slow links need.
    fn compute_marked_fraction(&self) -> f64 {
        let threshold = get_parameter("threshold", 1.0) * self.get_budget()
            + f64::from(self.signal.jitter)
            + get_parameter("floor", 1.0) * PACKET / self.estimate;
        let (least, greatest) =
            (f64::from(self.signal.queue_delay), f64::from(self.signal.peak_queue_delay));
        ((greatest - threshold) / (greatest - least).max(1e-6)).clamp(0.0, 1.0)
    }

    /// DCTCP's response, at most once per loop delay: the factor for the window.
    fn respond_to_marks(&mut self, loops: f64, marked_fraction: f64) -> f64 {
        let state = &mut self.alternative;
        state.alpha += (marked_fraction - state.alpha) * loops * get_parameter("gain", 1.0 / 16.0);
        state.loops_since_cut += loops;
        if marked_fraction == 0.0 || state.loops_since_cut < 1.0 {
            return 1.0;
        }
        state.loops_since_cut = 0.0;
        1.0 - state.alpha / 2.0
    }

    fn cut_estimate_on_marks(&mut self, loops: f64) {
        // A foreign queue would mark every packet, so explicit feedback overrides marks there.
        let is_foreign = self.foreign.get_delay() > 0.0;
        let fraction = if is_foreign { 0.0 } else { self.compute_marked_fraction() };
        self.estimate = (self.estimate * self.respond_to_marks(loops, fraction)).max(MIN_RATE);
    }

    /// Prague: the sender knows its RTT, losses and marks, but no queue delay or delivery rate.
    fn update_marks(&mut self, loops: f64, backlog: f64) {
        let (loop_delay, marked_fraction) =
            (self.get_feedback_delay(), self.compute_marked_fraction());
        let has_loss = self.loss.is_congestion() && self.alternative.loops_since_cut + loops >= 1.0;
        if self.alternative.window == 0.0 {
            self.alternative.window = INITIAL_RATE * loop_delay;
            self.alternative.alpha = 1.0;
        }
        let factor = self.respond_to_marks(loops, marked_fraction);
        let state = &mut self.alternative;
        if has_loss {
            state.loops_since_cut = 0.0;
        }
        state.window *= if has_loss { 0.7 } else { factor };
        if has_loss || marked_fraction > 0.0 {
            state.has_left_startup |= backlog > 0.5;
            state.clean_loops = 0.0;
        }
        state.clean_loops += loops * backlog;
        let additive = get_parameter("increase", 1.0) * PACKET * (1.0 - marked_fraction);
        let fast_loops = state.clean_loops - get_parameter("fast", 7.0);
        let increase = if !state.has_left_startup {
            0.6 * state.window
        } else if fast_loops > 0.0 {
            // Prague adds 1 ms of data per round. Doubling that step recovers sooner.
            let step = 0.001 / loop_delay * (fast_loops * get_parameter("doubling", 0.0)).exp2();
            additive + step.min(0.2) * state.window
        } else {
            additive
        };
        state.window = (state.window + increase * loops * backlog).max(MIN_RATE * loop_delay);
        self.estimate = state.window / loop_delay;
    }

    /// The starting design: `window = delivery_rate x (base_rtt + feedback_interval + target)`,
    /// where the target includes the coupling term. `boost` adds its faster increase.
    fn update_window(&mut self, loops: f64, sample: f64, backlog: f64) {
        let is_empty = self.get_queue() < 0.5 * self.target && !self.loss.is_congestion();
        let step = self.target / self.get_loop_delay();
        let has_queue = self.get_queue() > 2.0 * self.target;
        let state = &mut self.alternative;
        state.rate = state.rate.max(if state.has_left_startup { MIN_RATE } else { INITIAL_RATE });
        if backlog > 0.9 || has_queue || sample > state.rate {
            state.rate += (sample - state.rate) * (loops * get_parameter("filter", 1.0)).min(1.0);
        }
        state.has_left_startup |= !is_empty && backlog > 0.5;
        state.clean_loops = if is_empty { state.clean_loops + loops * backlog } else { 0.0 };
        let boost = if state.has_left_startup {
            let doublings = (state.clean_loops - get_parameter("wait", 2.0)).clamp(0.0, 30.0);
            (step * (doublings.exp2() - 1.0)).min(get_parameter("boost", 0.2))
        } else {
            1.0
        };
        self.estimate = (state.rate * (1.0 + boost)).max(MIN_RATE);
    }

    /// BBR's model: the greatest delivery rate of the last loops, probed in a gain cycle.
    fn update_max_filter(&mut self, loops: f64, backlog: f64) {
        let has_queue = self.get_queue() > 2.0 * self.target || self.loss.is_congestion();
        let state = &mut self.alternative;
        state.has_left_startup |= has_queue && backlog > 0.5;
        let previous_count = state.loop_count.floor();
        state.loop_count += loops;
        if state.loop_count.floor() > previous_count
            && (backlog > 0.5 || self.delivered > self.estimate)
        {
            state.loop_rates.push_back(self.delivered);
            if state.loop_rates.len() as f64 > get_parameter("loops", 10.0) {
                state.loop_rates.pop_front();
            }
            let floor = if state.has_left_startup { MIN_RATE } else { INITIAL_RATE };
            self.estimate = state.loop_rates.iter().copied().fold(floor, f64::max);
        }
    }
}
