//! Keeps a class's datagrams from starving its routed packets and streams.

use std::time::Duration;

use nestgate_wire::{MAX_REALTIME_AGE, Timestamp};

/// Datagrams go first for this long. A backlog that lasts longer is an overload, not a keyframe.
const MAX_PRECEDENCE_TIME: Duration = MAX_REALTIME_AGE;
/// Afterwards they get this many times the bytes of the other traffic.
const DATAGRAM_WEIGHT: usize = 3;

#[derive(Default)]
pub(super) struct StarvationGuard {
    /// Since when other traffic has waited without a gap between the datagrams.
    waiting_since: Option<Timestamp>,
    /// The bytes of datagrams since the other traffic's latest turn.
    datagram_bytes: usize,
}

impl StarvationGuard {
    /// Returns whether the other traffic takes a turn of up to `turn_bytes` now, although datagrams
    /// are queued.
    pub(super) fn take_turn(&mut self, now: Timestamp, turn_bytes: usize) -> bool {
        let waiting_since = *self.waiting_since.get_or_insert(now);
        let is_due = now - waiting_since >= MAX_PRECEDENCE_TIME
            && self.datagram_bytes >= DATAGRAM_WEIGHT * turn_bytes;
        if is_due {
            self.datagram_bytes = 0;
        }
        is_due
    }

    pub(super) fn record_datagram(&mut self, byte_count: usize) {
        self.datagram_bytes += byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_traffic_gets_a_quarter_once_the_backlog_outlasts_a_keyframe() {
        let mut guard = StarvationGuard::default();
        let turns = (0..162).filter(|&millis| {
            let is_due = guard.take_turn(Timestamp::ZERO + Duration::from_millis(millis), 1000);
            guard.record_datagram(if is_due { 0 } else { 1000 });
            is_due
        });
        assert_eq!(Vec::from_iter(turns), [150, 154, 158]);
    }
}
