//! Counts the pauses that delay calls (`journal/fleet-tail.md`).
//!
//! A call suffers the stalls of its shop and its leg as well as its hub's. So a hub's count is compared
//! with those, and with that of another hub.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// A hub is worth leaving if it has this many times those counts together.
pub(crate) const STALL_RATIO: f32 = 4.0;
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
            self.record_stall(now);
        }
    }

    pub(crate) fn record_stall(&mut self, now: Timestamp) {
        (self.count, self.stalled_at) = (self.compute_decayed_count(now) + 1.0, now);
    }

    pub(crate) fn get_count(&self, now: Timestamp) -> u8 {
        self.compute_decayed_count(now).round() as u8
    }

    pub(crate) fn compute_decayed_count(&self, now: Timestamp) -> f32 {
        self.count * (-(now - self.stalled_at).div_duration_f32(DECAY_TIME)).exp()
    }
}
