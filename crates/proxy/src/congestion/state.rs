//! The controller's states and its one transition function. `docs/internals/congestion-control.md` has the
//! diagram.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::cross_traffic::QueueOwner;
use super::model::PathModel;

/// `Startup` ends when the queue exceeds the target by this fraction of the jitter.
const STARTUP_JITTER_MARGIN: f64 = 0.4;
/// `ProbeRtt` keeps the queue empty for this long, so that the outer layer can measure the jitter
/// at the full packet rate: eight reports.
const PROBE_RTT_HOLD: Duration = Duration::from_millis(200);
/// It then refills the queue for at most this many rounds. Growth instead would overshoot, because
/// all senders see the empty queue at once.
const MAX_REFILL_ROUNDS: f64 = 6.0;
const MAX_REFILL_TIME: Duration = Duration::from_millis(700);
/// After this many rounds with an empty queue, `ProbeRtt` would show nothing new.
const EMPTY_QUEUE_ROUNDS: f64 = 4.5;
/// Beside cross traffic, the sender keeps this fraction of its earlier rate. That rate does not
/// grow with the delay, so the queue drains when the cross traffic ends.
const RATE_FLOOR_FRACTION: f64 = 0.5;
/// The queue is then tested again after this long. The interval has no random part, so that shops
/// that one event has misled all yield together.
const COMPETING_DURATION: Duration = Duration::from_secs(12);
/// Cross traffic varies its queue. A delay that is constant for this many rounds is a longer route.
const CONSTANT_DELAY_ROUNDS: f64 = 8.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// The path has never been full, so the rate grows as fast as its traffic tolerates.
    Startup,
    /// The queue is empty, so the rate grows by steps that start small.
    ProbeUp,
    /// A queue proves that the path is full, and the rate holds it at the target.
    Steady,
    /// All senders pause together, so that the base delay and the jitter show.
    ProbeRtt {
        probe_rtt_end: Timestamp,
        /// Whether the measurement is complete, and the queue returns at the earlier estimate.
        is_refilling: bool,
    },
    /// The queue does not respond to this sender, which therefore stops yielding to it.
    Competing { rate_floor: f64, until: Timestamp },
}

impl State {
    /// The state after the model's latest sample. `probe_rtt_interval` is the planned `ProbeRtt`.
    pub(super) fn compute_next(
        self,
        now: Timestamp,
        model: &PathModel,
        probe_rtt_interval: &Range<Timestamp>,
        has_congestion_loss: bool,
    ) -> Self {
        if let Some(detection) = model.cross_traffic.get_detection()
            && detection.owner == QueueOwner::CrossTraffic
        {
            let rate_floor = RATE_FLOOR_FRACTION * model.uncontended_rate;
            return Self::Competing { rate_floor, until: now + COMPETING_DURATION };
        }
        let is_above_target = model.queue_delay > model.target_delay;
        let total_delay = model.queue_delay + model.cross_traffic.get_ignored_delay();
        let is_path_full = has_congestion_loss
            || model.is_overloaded()
            || (model.get_excess_delay() > STARTUP_JITTER_MARGIN * model.jitter
                && !model.is_queue_empty
                && model.can_fill_queue());
        let loop_delay = Duration::from_secs_f64(model.loop_delay);
        let hold_time = loop_delay.max(PROBE_RTT_HOLD);
        let refill_time = loop_delay.mul_f64(MAX_REFILL_ROUNDS).min(MAX_REFILL_TIME);
        match self {
            Self::Startup if !is_path_full => self,
            Self::Competing { until, .. }
                if now < until
                    && total_delay > model.target_delay
                    && model.empty_rounds < CONSTANT_DELAY_ROUNDS =>
            {
                self
            }
            Self::ProbeRtt { probe_rtt_end, .. } if now < probe_rtt_end + loop_delay => self,
            Self::ProbeRtt { probe_rtt_end, .. }
                if now < probe_rtt_end + hold_time + refill_time && !is_above_target =>
            {
                Self::ProbeRtt { probe_rtt_end, is_refilling: now > probe_rtt_end + hold_time }
            }
            _ if !probe_rtt_interval.is_empty()
                && now >= probe_rtt_interval.start
                && model.empty_rounds < EMPTY_QUEUE_ROUNDS =>
            {
                Self::ProbeRtt { probe_rtt_end: probe_rtt_interval.end, is_refilling: false }
            }
            _ if !model.is_queue_empty || has_congestion_loss => Self::Steady,
            _ => Self::ProbeUp,
        }
    }
}
