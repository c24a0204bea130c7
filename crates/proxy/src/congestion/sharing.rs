//! Detects that a path with real-time traffic shares its queue with shops that have none. Their
//! target is higher, so they would take all of the capacity.

use nestgate_wire::Timestamp;

use super::cross_traffic::QueueSample;

/// The rate law takes a sender's own queue to the target within a few rounds. Each round at the
/// other shops' level adds 1 to the evidence, any other subtracts `CONTRARY_ROUND_WEIGHT`, and the
/// queue is shared from `MIN_EVIDENCE_ROUNDS` until no evidence is left.
const MIN_EVIDENCE_ROUNDS: f64 = 6.0;
const CONTRARY_ROUND_WEIGHT: f64 = 1.5;
/// That level is this many times the sender's own target, from 1 to this many times the lowest target
/// of such shops. Without the upper limit, the high target of a starved sender would hide them.
const MIN_SHARED_TARGETS: f64 = 1.3;
/// Above this fraction of the line rate, the queue is that of the shop's own link.
pub(super) const MAX_LINE_LOAD: f64 = 0.5;
/// Other shops rebuild their queue within this time and `REFILL_ROUNDS` after `ProbeRtt`.
const REFILL_TIME: f64 = 0.6;
const REFILL_ROUNDS: f64 = 6.0;
/// Until this many rounds after `ProbeRtt`, a round has samples from before it.
const STALE_ROUNDS: f64 = 2.0;

pub(super) enum SharedQueueDetector {
    Exclusive {
        evidence_rounds: f64,
    },
    Shared {
        evidence_rounds: f64,
    },
    /// The queue was shared before `ProbeRtt`. The sender leaves it to the others to rebuild it.
    Unconfirmed {
        probe_rtt_end: Timestamp,
    },
}

impl Default for SharedQueueDetector {
    fn default() -> Self {
        Self::Exclusive { evidence_rounds: 0.0 }
    }
}

impl SharedQueueDetector {
    pub(super) fn is_shared(&self) -> bool {
        matches!(self, Self::Shared { .. })
    }

    pub(super) fn record_probe_rtt(&mut self, probe_rtt_end: Timestamp) {
        if self.is_shared() {
            *self = Self::Unconfirmed { probe_rtt_end };
        }
    }

    /// Takes the mean queue delay of a round. `is_plausible` is whether shops can keep so long a
    /// queue. Returns whether the queue has just proved shared.
    pub(super) fn record_round(
        &mut self,
        now: Timestamp,
        delay: f64,
        is_plausible: bool,
        sample: &QueueSample,
    ) -> bool {
        let min_level = sample.min_elastic_target_delay;
        let own_level = MIN_SHARED_TARGETS * sample.target_delay;
        let is_evidence = is_plausible
            && sample.target_delay < sample.elastic_target_delay
            && sample.line_load < MAX_LINE_LOAD
            && delay > own_level.clamp(min_level, MIN_SHARED_TARGETS * min_level);
        let compute_change = |is_evidence| if is_evidence { 1.0 } else { -CONTRARY_ROUND_WEIGHT };
        let is_proved = match self {
            Self::Shared { evidence_rounds } => {
                // A sender that alone has the higher target would take the others' shares.
                let change = compute_change(delay > sample.min_elastic_target_delay);
                *evidence_rounds = (*evidence_rounds + change).min(MIN_EVIDENCE_ROUNDS);
                if *evidence_rounds <= 0.0 {
                    *self = Self::default();
                }
                false
            }
            Self::Exclusive { evidence_rounds } => {
                *evidence_rounds = (*evidence_rounds + compute_change(is_evidence)).max(0.0);
                *evidence_rounds >= MIN_EVIDENCE_ROUNDS
            }
            Self::Unconfirmed { probe_rtt_end } => {
                let elapsed = (now - *probe_rtt_end).as_secs_f64();
                if elapsed > REFILL_TIME + REFILL_ROUNDS * sample.loop_delay {
                    *self = Self::default();
                }
                is_evidence && elapsed > STALE_ROUNDS * sample.loop_delay
            }
        };
        if is_proved {
            *self = Self::Shared { evidence_rounds: MIN_EVIDENCE_ROUNDS };
        }
        is_proved
    }
}
