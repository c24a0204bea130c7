//! Pauses elastic traffic periodically, so that the base delay shows. All senders pause at the same
//! instant, because one alone cannot empty a shared queue. Times are seconds.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

/// A drain lasts this many times the target plus `PHASE_ERROR`, and at most `MAX_DRAIN_TIME`.
const DRAIN_TARGETS: f64 = 1.5;
/// The usual difference between the senders' starts, from signal delays and the hubs' clocks.
const PHASE_ERROR: f64 = 0.005;
const MAX_DRAIN_TIME: f64 = 0.05;
/// A drain has emptied the queue if it falls to this fraction, within `RESPONSE_LOOPS` loop delays.
const EMPTIED_FRACTION: f64 = 0.4;
const RESPONSE_LOOPS: f64 = 3.0;

#[derive(Default)]
pub(crate) struct Drain {
    /// The present or next pause.
    pub(crate) pause: Range<Timestamp>,
    /// The end of the latest pause that has begun.
    pub(crate) paused_until: Timestamp,
    /// The queue delay before that pause, and the least one just after it.
    queue_before: f64,
    queue_after: f64,
}

impl Drain {
    /// The queue delay that the latest drain removed, which only gateways can therefore have kept.
    pub(crate) fn get_emptied_delay(&self) -> f64 {
        let is_emptied = self.queue_after < EMPTIED_FRACTION * self.queue_before;
        if is_emptied { self.queue_before } else { 0.0 }
    }

    /// Takes a signal with a sample. `target` is the queue delay that the sender keeps, or `None`
    /// if no traffic waits.
    pub(crate) fn observe(
        &mut self,
        now: Timestamp,
        signal: &PathSignal,
        target: Option<f64>,
        loop_delay: f64,
    ) {
        let queue_delay = f64::from(signal.queue_delay);
        if !self.pause.is_empty() && now >= self.pause.start && self.paused_until < self.pause.end {
            self.paused_until = self.pause.end;
            (self.queue_before, self.queue_after) = (queue_delay, queue_delay);
        }
        if (now - self.paused_until).as_secs_f64() < RESPONSE_LOOPS * loop_delay {
            self.queue_after = self.queue_after.min(queue_delay);
        }
        if !self.pause.contains(&now) {
            let has_queue = signal.queue_delay > signal.jitter + 0.0002;
            let duration = target
                .filter(|_| has_queue)
                .map_or(0.0, |target| DRAIN_TARGETS * target + PHASE_ERROR);
            let start = now + Duration::from_secs_f32(signal.time_to_drain);
            self.pause = start..start + Duration::from_secs_f64(duration.min(MAX_DRAIN_TIME));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a drain at 100 ms, after which a queue of 20 ms is `remaining_delay` for 50 ms.
    fn compute_emptied_delay(remaining_delay: f32) -> f64 {
        let mut drain = Drain::default();
        for millis in (0..1000).step_by(10) {
            let signal = PathSignal {
                queue_delay: if (150..200).contains(&millis) { remaining_delay } else { 0.020 },
                time_to_drain: (0.1 - millis as f32 / 1e3).rem_euclid(4.0),
                ..PathSignal::default()
            };
            drain.observe(
                Timestamp::ZERO + Duration::from_millis(millis),
                &signal,
                Some(0.02),
                0.05,
            );
        }
        drain.get_emptied_delay()
    }

    #[test]
    fn only_a_queue_that_vanishes_counts_as_emptied() {
        assert!((compute_emptied_delay(0.001) - 0.020).abs() < 1e-6);
        assert_eq!(compute_emptied_delay(0.015), 0.0);
    }
}
