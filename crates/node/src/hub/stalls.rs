//! Counts the hub's own pauses for its shops, which leave if another hub has far fewer, as under a
//! CPU quota. Each is too short for a failover (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Class, Timestamp};

use super::Hub;
use crate::message::MIN_STALL_COUNT;
use crate::stall_counter::StallCounter;

/// The event loop measures a pause as the delay of a timer, so a hub has one at this interval.
const TIMER_INTERVAL: Duration = Duration::from_millis(10);
/// From this count, over two stalls a second, the hub warns, and again only after a count of 0.
const STALLING_COUNT: u8 = 12;
/// After a pause, the hub relays no video, bulk or real-time packet that has waited longer than this.
/// Its shop has probably moved, and the unpaced burst would delay the calls on the same uplink.
const MAX_PAUSED_WAIT: Duration = Duration::from_millis(400);

impl Hub {
    /// Tells the shops when this hub begins or ceases to stall. Call it in every turn.
    pub(super) fn announce_stalls(&mut self, now: Timestamp) {
        let previous = self.stalls.level;
        let level = self.stalls.update_level(now);
        if level != previous {
            if level == StallLevel::Stalling {
                tracing::warn!("the process is repeatedly frozen; shops will use a steadier hub");
            }
            self.schedule_announcements(now, |_, _| true);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum StallLevel {
    #[default]
    Quiet,
    /// Shops compare the count with that of their other hubs.
    Pausing,
    /// The hub has logged a warning.
    Stalling,
}

#[derive(Default)]
pub(super) struct StallDetector {
    counter: StallCounter,
    updated_at: Timestamp,
    level: StallLevel,
    /// The end of the latest long pause, less `MAX_PAUSED_WAIT`.
    stale_before: Timestamp,
}

impl StallDetector {
    pub(super) fn get_count(&self, now: Timestamp) -> u8 {
        self.counter.get_count(now)
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.updated_at + TIMER_INTERVAL
    }

    pub(super) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        self.counter.record_pause(now, duration);
        self.updated_at = Timestamp::ZERO;
        if duration > MAX_PAUSED_WAIT {
            self.stale_before = now - MAX_PAUSED_WAIT;
        }
    }

    /// Whether a pause has made the relayed packet that arrived at `arrived_at` too old.
    pub(super) fn is_stale(&self, arrived_at: Timestamp, relay: RelayHeader) -> bool {
        arrived_at < self.stale_before
            && (relay.realtime || matches!(relay.class, Class::Video | Class::Bulk))
    }

    fn update_level(&mut self, now: Timestamp) -> StallLevel {
        if now < self.poll_timeout() {
            return self.level;
        }
        self.updated_at = now;
        self.level = match self.get_count(now) {
            0 => StallLevel::Quiet,
            STALLING_COUNT.. => StallLevel::Stalling,
            MIN_STALL_COUNT.. => self.level.max(StallLevel::Pausing),
            _ => self.level,
        };
        self.level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The whole seconds at which the level changes, if pauses of `pause_millis` end at `end_times`.
    fn list_changes(
        pause_millis: u64,
        end_times: impl Iterator<Item = u64>,
    ) -> Vec<(u64, StallLevel)> {
        let (mut detector, mut end_times) = (StallDetector::default(), end_times.peekable());
        let find_change = |millis: u64| {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            if end_times.next_if_eq(&millis).is_some() {
                detector.record_pause(now, Duration::from_millis(pause_millis));
            }
            let previous = detector.level;
            (detector.update_level(now) != previous).then_some((millis / 1000, detector.level))
        };
        (0..60_000).step_by(10).filter_map(find_change).collect()
    }

    #[test]
    fn long_pause_makes_old_packets_stale_except_for_payments() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        for (pause_millis, arrival_millis, class, expected) in [
            (1000, 9500, Class::Bulk, true),
            (1000, 9500, Class::Payment, false),
            (1000, 9700, Class::Bulk, false),
            (100, 9500, Class::Bulk, false),
        ] {
            let mut detector = StallDetector::default();
            detector.record_pause(make_time(10_000), Duration::from_millis(pause_millis));
            let peer = nestgate_wire::GatewayId(1);
            let relay = RelayHeader { peer, path: 0, class, realtime: false, deferrable: false };
            assert_eq!(detector.is_stale(make_time(arrival_millis), relay), expected);
        }
    }

    #[test]
    fn only_frequent_stalls_mark_the_hub_until_they_end() {
        use StallLevel::{Pausing, Quiet, Stalling};
        assert_eq!(list_changes(8000, [9000].into_iter()), []);
        assert_eq!(list_changes(60, (6000..60_000).step_by(6000)), []);
        assert_eq!(list_changes(20, (100..60_000).step_by(100)), []);
        assert_eq!(list_changes(100, (1000..60_000).step_by(1000)), [(4, Pausing)]);
        let changes = list_changes(60, (250..=6000).step_by(250));
        assert_eq!(changes, [(0, Pausing), (4, Stalling), (22, Quiet)]);
    }
}
