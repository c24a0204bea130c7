//! Measures how long packets wait for CPU time after they have reached the host.

use std::time::Duration;

use nestgate_wire::packet::Priority;
use nestgate_wire::{DropCause, Timestamp};

use crate::ReceivedPacket;

/// A wait counts only if every packet of this time has it, so a burst or a short pause does not.
pub(crate) const INTERVAL: Duration = Duration::from_millis(20);

/// Where urgent packets alone exceed a worker. A call's datagram then passes a hub and a connector
/// within its 150 ms.
const URGENT_LIMIT: WaitLimit =
    WaitLimit { max_wait: Duration::from_millis(40), overload_time: Duration::from_millis(500) };
/// Where rate limits do not help. With a longer queue, each handshake would be replaced before its
/// answer, and the replacements would keep that queue.
const ELASTIC_LIMIT: WaitLimit =
    WaitLimit { max_wait: Duration::from_millis(400), overload_time: Duration::from_secs(2) };

/// Packets that have waited over `max_wait` are dropped once their queue has not drained for
/// `overload_time`. The backlog of a pause drains sooner.
struct WaitLimit {
    max_wait: Duration,
    overload_time: Duration,
}

/// When the first of the latest packets with a long wait was read, and the last.
#[derive(Default)]
struct Backlog(Option<(Timestamp, Timestamp)>);

impl Backlog {
    fn admit_packet(
        &mut self,
        now: Timestamp,
        wait: Duration,
        limit: &WaitLimit,
    ) -> Result<(), DropCause> {
        // A gap between two reads is a pause, which starts a backlog of its own.
        let backlog = self.0.filter(|&(_, read_at)| now - read_at < limit.max_wait);
        let since = backlog.map_or(now, |(since, _)| since);
        self.0 = (wait > limit.max_wait / 2).then_some((since, now));
        let is_stale = wait > limit.max_wait && now - since > limit.overload_time;
        if is_stale { Err(DropCause::QueueFull) } else { Ok(()) }
    }
}

/// The least wait of an elastic packet in each interval, as in CoDel (RFC 8289).
#[derive(Default)]
pub(crate) struct InputWait {
    min_wait: Option<Duration>,
    previous_min_wait: Duration,
    started_at: Timestamp,
    /// When the latest elastic packet was read.
    read_at: Timestamp,
    /// The wait of that packet.
    latest_wait: Duration,
    urgent_backlog: Backlog,
    elastic_backlog: Backlog,
}

impl InputWait {
    /// Records the wait of `packet`, and refuses a stale one in a standing queue.
    pub(crate) fn admit_packet(
        &mut self,
        now: Timestamp,
        packet: &ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        if Priority::from_packet(packet.bytes) == Priority::Urgent {
            return self.urgent_backlog.admit_packet(now, now - packet.arrival.time, &URGENT_LIMIT);
        }
        // A packet that found the queue empty has waited for a pause, and not for other packets.
        let was_empty = packet.arrival.time > std::mem::replace(&mut self.read_at, now);
        let wait = if was_empty { Duration::ZERO } else { now - packet.arrival.time };
        self.latest_wait = wait;
        self.min_wait = Some(self.min_wait.map_or(wait, |min_wait| min_wait.min(wait)));
        self.elastic_backlog.admit_packet(now, wait, &ELASTIC_LIMIT)
    }

    /// Ends the interval if it is over, and returns its length.
    pub(crate) fn poll_interval(&mut self, now: Timestamp) -> Option<Duration> {
        let length = Some(now - self.started_at).filter(|&length| length >= INTERVAL)?;
        self.started_at = now;
        // Urgent packets or a pause can take a whole interval, so one without a read shows no empty queue.
        let unread_wait = Some(self.latest_wait).filter(|&wait| now - self.read_at < wait);
        self.previous_min_wait = self.min_wait.take().or(unread_wait).unwrap_or_default();
        Some(length)
    }

    /// The least wait since the start of the previous interval.
    pub(crate) fn get_standing_wait(&self) -> Duration {
        self.previous_min_wait.min(self.min_wait.unwrap_or(Duration::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_urgent_packets_are_dropped_in_a_standing_queue_but_not_after_a_pause() {
        let (mut backlog, mut now) = (Backlog::default(), Timestamp::ZERO);
        // The gap before a phase, its packets at one per millisecond, their wait, and the drops.
        for (gap_ms, packet_count, wait_ms, expected) in [
            (0, 400, 2000, 0),
            (2000, 601, 2000, 100),
            (0, 10, 30, 0),
            (0, 10, 50, 10),
            (0, 1, 5, 0),
            (0, 10, 50, 0),
        ] {
            now += Duration::from_millis(gap_ms);
            let drops = (0..packet_count).filter(|_| {
                now += Duration::from_millis(1);
                backlog.admit_packet(now, Duration::from_millis(wait_ms), &URGENT_LIMIT).is_err()
            });
            assert_eq!(drops.count(), expected, "{packet_count} packets after {wait_ms} ms");
        }
    }

    #[test]
    fn interval_without_a_read_keeps_the_latest_wait_for_as_long_as_that_wait() {
        let (mut input_wait, start) = (InputWait::default(), Timestamp::ZERO + INTERVAL * 3);
        let (remote, bytes) = ("192.0.2.1:1".parse().unwrap(), &mut [0x20]);
        let packet = ReceivedPacket::new(Timestamp::ZERO, 0, remote, bytes);
        input_wait.admit_packet(start, &packet).unwrap();
        let waits = [0, 1, 2, 3].map(|index| {
            input_wait.poll_interval(start + INTERVAL * index).unwrap();
            input_wait.get_standing_wait().as_millis()
        });
        assert_eq!(waits, [60, 60, 60, 0]);
    }

    #[test]
    fn only_a_wait_of_all_elastic_packets_of_an_interval_counts() {
        let (mut input_wait, mut now) = (InputWait::default(), Timestamp::ZERO + INTERVAL);
        let remote = "192.0.2.1:1".parse().unwrap();
        let elastic = 0x20;
        // In the first and the fourth, a packet has arrived after the previous one was read.
        let intervals: [&[(u8, u64)]; 5] = [
            &[(elastic, 15)],
            &[(elastic, 29), (elastic, 21)],
            &[(elastic, 29), (Priority::URGENT_VALUE, 0)],
            &[(elastic, 19), (elastic, 18)],
            &[],
        ];
        let waits = intervals.map(|packets| {
            for &(first_byte, wait_ms) in packets {
                let (time, bytes) = (now - Duration::from_millis(wait_ms), &mut [first_byte]);
                input_wait.admit_packet(now, &ReceivedPacket::new(time, 0, remote, bytes)).unwrap();
            }
            now += INTERVAL;
            input_wait.poll_interval(now).unwrap();
            input_wait.get_standing_wait().as_millis()
        });
        assert_eq!(waits, [0, 21, 29, 0, 0]);
    }
}
