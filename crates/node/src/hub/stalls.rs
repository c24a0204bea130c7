//! Detects that the hub's own process is repeatedly frozen, as by a CPU quota or a busy hypervisor.
//! Each stall is too short for a failover, and too long for a call (`journal/degraded-hubs.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Hub;

/// A longer gap between two turns is a stall: a working leg has a packet every 30 ms.
const MIN_STALL: Duration = Duration::from_millis(50);
/// One stall is forgotten in this time. Less frequent ones take under 1% of the time.
const DECAY_TIME: Duration = Duration::from_secs(5);
/// The hub is stalling from the third stall, until all are forgotten. It remembers at most four.
const MAX_TOLERATED_COUNT: u32 = 2;
const MAX_COUNT: u32 = 4;

impl Hub {
    /// Tells the shops when this hub begins or ceases to stall. Call it in every turn.
    pub(super) fn detect_stalls(&mut self, now: Timestamp) {
        let legs = &self.connectors.table.peers;
        if self
            .stalls
            .record_turn(now, || legs.iter().any(|(_, leg)| leg.state.state.is_reachable()))
        {
            if self.stalls.is_stalling {
                tracing::warn!(
                    ?MIN_STALL,
                    "the process is repeatedly frozen; shops will use other hubs"
                );
            }
            self.schedule_announcements(now, |_| true);
        }
    }
}

#[derive(Default)]
pub(super) struct StallDetector {
    turn_at: Timestamp,
    /// When all stalls will be forgotten.
    forgotten_at: Timestamp,
    is_stalling: bool,
}

impl StallDetector {
    pub(super) fn is_stalling(&self) -> bool {
        self.is_stalling
    }

    /// Records a turn of the event loop, and returns whether the verdict has changed.
    fn record_turn(&mut self, now: Timestamp, has_working_leg: impl FnOnce() -> bool) -> bool {
        if now - std::mem::replace(&mut self.turn_at, now) >= MIN_STALL && has_working_leg() {
            self.forgotten_at =
                (self.forgotten_at.max(now) + DECAY_TIME).min(now + MAX_COUNT * DECAY_TIME);
        }
        let limit =
            if self.is_stalling { Duration::ZERO } else { MAX_TOLERATED_COUNT * DECAY_TIME };
        let is_stalling = self.forgotten_at - now > limit;
        std::mem::replace(&mut self.is_stalling, is_stalling) != is_stalling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times of the changes of the verdict, if `is_frozen` holds in some milliseconds.
    fn list_changes(is_frozen: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut detector = StallDetector::default();
        let turns = (0..60_000).step_by(10).filter(|&millis| !is_frozen(millis));
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        turns.filter(|&millis| detector.record_turn(make_time(millis), || true)).collect()
    }

    #[test]
    fn only_frequent_stalls_mark_the_hub_until_they_end() {
        assert_eq!(list_changes(|millis| (1000..9000).contains(&millis)), [0; 0]);
        assert_eq!(list_changes(|millis| millis % 6000 >= 5940), [0; 0]);
        assert_eq!(list_changes(|millis| millis < 3000 && millis % 300 >= 240), [900, 23_000]);
    }
}
