//! Undoes a spurious reduction of the estimate, after RFC 4015 (`journal/recorded-noise.md`).
//!
//! A host or a network that holds packets looks like a queue. Unlike a queue, the hold ends without
//! a lower rate: packets that left before the reduction already find the path empty.

use nestgate_wire::Timestamp;

#[derive(Default)]
pub(super) struct EstimateUndo {
    /// The time of the first reduction whose effect no report shows yet, and the estimate before it.
    reduction: Option<(Timestamp, f64)>,
    /// When the newest packet of the previous report left.
    reported_at: Timestamp,
}

impl EstimateUndo {
    /// Returns the estimate that replaces `next`, which the rate law has derived from `previous`.
    /// The newest packet of the latest report left at `sent_at`.
    pub(super) fn correct_estimate(
        &mut self,
        now: Timestamp,
        sent_at: Timestamp,
        is_queue_empty: bool,
        [previous, next]: [f64; 2],
    ) -> f64 {
        let first_sent_at = std::mem::replace(&mut self.reported_at, sent_at);
        self.reduction.take_if(|(at, _)| first_sent_at > *at);
        if let Some((_, estimate)) = self.reduction.take_if(|_| is_queue_empty) {
            return next.max(estimate);
        }
        if next < previous {
            self.reduction.get_or_insert((now, previous));
        }
        next
    }
}
