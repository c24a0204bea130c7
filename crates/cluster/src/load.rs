//! Decides when a shop leaves a full site, hub or connector for one with capacity
//! (`journal/overload.md`).

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

/// A shop moves after a delay in this range, and only if the overload lasts that long. About 5% of
/// the shops leave per second, and an overload shows as ended within 2 s, so few too many leave.
pub const MOVE_DELAY: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(20);
/// A shop returns to a preferred hub or site after a delay in this range, so all do within a minute.
pub const RETURN_DELAY: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(55);
/// A gateway has capacity if it has not been full for this long. A shop that can fill any gateway
/// by itself therefore moves at most once in this time.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

/// When one site, hub or connector was full.
#[derive(Clone, Default)]
pub struct LoadHistory {
    /// The start of the present overload.
    full_since: Option<Timestamp>,
    room_at: Timestamp,
}

impl LoadHistory {
    /// Takes the latest report.
    pub fn record_state(&mut self, now: Timestamp, is_full: bool) {
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        // A shorter overload, such as that of arriving shops that catch up, must not stop the others.
        if self.get_full_time(now) >= Some(MOVE_DELAY.start) {
            self.room_at = now + RECOVERY_TIME;
        }
    }

    /// Returns how long the present overload has lasted.
    pub fn get_full_time(&self, now: Timestamp) -> Option<Duration> {
        self.full_since.map(|start| now - start)
    }

    /// Whether it is not full, and has not been for `RECOVERY_TIME`.
    pub fn has_capacity(&self, now: Timestamp) -> bool {
        self.full_since.is_none() && now >= self.room_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_overload_starts_the_recovery_time() {
        for (full_seconds, expected_has_capacity) in [(1, true), (2, false)] {
            let get_time = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
            let mut load = LoadHistory::default();
            (0..=3).for_each(|second| load.record_state(get_time(second), second <= full_seconds));
            assert_eq!(load.has_capacity(get_time(3)), expected_has_capacity);
        }
    }
}
