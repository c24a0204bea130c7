//! Decides whether the hub's own pauses are so frequent that its shops should use other hubs, as
//! under a CPU quota. Each is too short for a failover (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Hub;

/// The event loop measures a pause as the lateness of a timer, so a hub has one at this interval.
const TIMER_INTERVAL: Duration = Duration::from_millis(10);
/// A shorter pause leaves a call within its 30 ms.
const MIN_STALL: Duration = Duration::from_millis(30);
/// Each stall adds this to the time until `expires_at`. Two a second are thus tolerated for ever.
const DECAY_TIME: Duration = Duration::from_millis(500);
/// The hub is stalling when that time exceeds this: after three stalls in 0.3 s, or four in 0.8 s.
const MAX_TOLERATED_TIME: Duration = Duration::from_millis(1200);
/// It then counts as stalling for this long, which outlasts the gaps of a periodic cause.
const HOLD_TIME: Duration = Duration::from_secs(20);

impl Hub {
    /// Tells the shops when this hub begins or ceases to stall. Call it in every turn.
    pub(super) fn announce_stalls(&mut self, now: Timestamp) {
        if self.stalls.update_verdict(now) {
            if self.stalls.is_stalling {
                tracing::warn!("the process is repeatedly frozen; shops will use other hubs");
            }
            self.schedule_announcements(now, |_, _| true);
        }
    }
}

#[derive(Default)]
pub(super) struct StallDetector {
    turn_at: Timestamp,
    /// When all recorded stalls will have decayed.
    expires_at: Timestamp,
    stalling_until: Timestamp,
    is_stalling: bool,
}

impl StallDetector {
    pub(super) fn is_stalling(&self) -> bool {
        self.is_stalling
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.turn_at + TIMER_INTERVAL
    }

    pub(super) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        if duration >= MIN_STALL {
            self.expires_at = self.expires_at.clamp(now, now + MAX_TOLERATED_TIME) + DECAY_TIME;
            if self.expires_at - now > MAX_TOLERATED_TIME {
                self.stalling_until = now + HOLD_TIME;
            }
        }
    }

    /// Records a turn of the event loop, and returns whether the verdict has changed.
    fn update_verdict(&mut self, now: Timestamp) -> bool {
        if now >= self.poll_timeout() {
            self.turn_at = now;
        }
        let is_stalling = now < self.stalling_until;
        std::mem::replace(&mut self.is_stalling, is_stalling) != is_stalling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times of the changes of the verdict, if pauses of `pause_millis` end at `end_times`.
    fn list_changes(pause_millis: u64, end_times: impl Iterator<Item = u64>) -> Vec<u64> {
        let (mut detector, mut end_times) = (StallDetector::default(), end_times.peekable());
        let has_changed = |&millis: &u64| {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            if end_times.next_if_eq(&millis).is_some() {
                detector.record_pause(now, Duration::from_millis(pause_millis));
            }
            detector.update_verdict(now)
        };
        (0..60_000).step_by(10).filter(has_changed).collect()
    }

    #[test]
    fn only_frequent_stalls_mark_the_hub_until_they_end() {
        assert_eq!(list_changes(8000, [9000].into_iter()), [0; 0]);
        assert_eq!(list_changes(100, (1000..60_000).step_by(1000)), [0; 0]);
        assert_eq!(list_changes(20, (100..60_000).step_by(100)), [0; 0]);
        assert_eq!(list_changes(60, (250..=3000).step_by(250)), [1000, 23_000]);
    }
}
