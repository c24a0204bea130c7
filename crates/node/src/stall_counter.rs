//! Counts the pauses of a gateway that delay calls (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

/// A shorter pause leaves a call within its 30 ms.
const MIN_STALL: Duration = Duration::from_millis(30);
/// The time constant with which the count decays. It thus settles at five times the stalls per second.
const DECAY_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StallCounter {
    /// The number of stalls, decayed until `stalled_at`.
    count: f32,
    stalled_at: Timestamp,
}

impl StallCounter {
    pub(crate) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        if duration >= MIN_STALL {
            *self = Self { count: self.compute_decayed_count(now) + 1.0, stalled_at: now };
        }
    }

    pub(crate) fn get_count(&self, now: Timestamp) -> u8 {
        self.compute_decayed_count(now).round() as u8
    }

    fn compute_decayed_count(&self, now: Timestamp) -> f32 {
        self.count * (-(now - self.stalled_at).div_duration_f32(DECAY_TIME)).exp()
    }
}
