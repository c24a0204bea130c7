//! Detects that a worker has not run although it was due: its virtual machine was paused, or its
//! process was stopped or waited for a core (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_node::Gateway;
use nestgate_wire::Timestamp;

/// The least lateness that counts as a pause. It exceeds a full turn of a loaded worker (3 ms) and
/// the scheduler's time slice, and is half of the delay that makes a path unsteady.
const MIN_PAUSE: Duration = Duration::from_millis(10);

/// Measures the lateness of an event loop. The simulator uses it too.
pub struct PauseDetector {
    /// When the loop should next call [`report_pause`](Self::report_pause).
    due_at: Timestamp,
}

impl PauseDetector {
    /// Creates the state of a loop that runs at `now`.
    pub fn new(now: Timestamp) -> Self {
        Self { due_at: now }
    }

    /// Records that the loop waits for input until `deadline`.
    pub fn record_wait(&mut self, deadline: Timestamp) {
        self.due_at = self.due_at.max(deadline);
    }

    /// Calls [`Gateway::handle_pause`] if the loop is late at `now`. Call it before `gateway` gets
    /// packets or runs its timers.
    pub fn report_pause(&mut self, now: Timestamp, gateway: &mut (impl Gateway + ?Sized)) {
        if let Some(duration) = self.measure_pause(now) {
            tracing::debug!(?duration, "the worker was paused");
            gateway.handle_pause(now, duration);
        }
    }

    fn measure_pause(&mut self, now: Timestamp) -> Option<Duration> {
        Some(now - std::mem::replace(&mut self.due_at, now)).filter(|&late| late >= MIN_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_wakeup_and_long_step_are_pauses_but_idle_time_is_not() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut detector = PauseDetector::new(make_time(0));
        // The deadline of a wait, if any, the time of the next check, and the expected pause.
        for (deadline, now, expected) in [
            (Some(1000), 1002, None),
            (Some(2000), 1500, None),
            (None, 1560, Some(60)),
            (None, 1563, None),
            (Some(1600), 1630, Some(30)),
            (Some(0), 1635, None),
        ] {
            deadline.into_iter().for_each(|deadline| detector.record_wait(make_time(deadline)));
            let pause = detector.measure_pause(make_time(now));
            assert_eq!(pause, expected.map(Duration::from_millis), "at {now} ms");
        }
    }
}
