//! Loss recovery for video and bulk.
//!
//! Their chunks travel in numbered QUIC DATAGRAM frames, which QUIC does not retransmit. The
//! receiver's reports list the missing numbers, and the sender returns those chunks to their flows.
//! The flow's send buffer is thus the only copy, and a repair can take any path.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::frame::MAX_INNER_PACKET;

use crate::message::PacketReceipt;

/// A missing packet counts as lost after this long: about two retransmissions of an LTE radio.
/// A packet that arrives later raises the time, up to the maximum.
const MIN_REORDERING_TIME: Duration = Duration::from_millis(16);
const MAX_REORDERING_TIME: Duration = Duration::from_millis(100);
/// Receipts repeat the latest gaps, up to this number and for this long. The packets before those
/// count as lost if no earlier receipt has arrived.
const MAX_REPORTED_GAPS: usize = 24;
const GAP_LIFETIME: Duration = Duration::from_secs(1);
/// The most gaps that are tracked: every second packet of 16 ms at 1.5 Gbit/s.
const MAX_GAPS: usize = 1024;
/// The loss of the last packet leaves no gap, so an idle sender follows it with an empty one. On
/// a path without loss it first waits for the receipt of a short round trip.
const LOSSY_PROBE_DELAY: Duration = Duration::from_millis(10);
const PROBE_DELAY: Duration = Duration::from_millis(150);
/// The time between probes doubles up to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(600);

/// The numbers of the packets that a subflow has received.
#[derive(Default)]
pub(crate) struct ReceivedPackets {
    /// Nothing is known of the numbers before this.
    start: u64,
    /// The highest number plus one.
    end: u64,
    gaps: VecDeque<Gap>,
    /// What late packets have added to [`MIN_REORDERING_TIME`].
    extra_reordering_time: Duration,
}

struct Gap {
    numbers: Range<u64>,
    detected_at: Timestamp,
}

impl ReceivedPackets {
    /// Records the packet with `number`.
    pub(crate) fn insert(&mut self, now: Timestamp, number: u64) {
        if number < self.end {
            self.fill_gap(now, number);
        } else {
            if number > self.end {
                self.gaps.push_back(Gap { numbers: self.end..number, detected_at: now });
            }
            self.end = number.saturating_add(1);
        }
        if self.gaps.len() > MAX_GAPS {
            self.remove_oldest_gap();
        }
    }

    /// When the first gap that was no loss at `reported_at` becomes one.
    pub(crate) fn get_next_loss_time(&self, reported_at: Timestamp) -> Option<Timestamp> {
        self.gaps.get(self.count_lost_gaps(reported_at)).map(|gap| self.get_loss_time(gap))
    }

    /// Describes the packets up to the first gap that may still be filled.
    pub(crate) fn make_receipt(&mut self, now: Timestamp) -> PacketReceipt {
        while self.count_lost_gaps(now) > MAX_REPORTED_GAPS
            || self.gaps.front().is_some_and(|gap| now - gap.detected_at > GAP_LIFETIME)
        {
            self.remove_oldest_gap();
        }
        let lost_count = self.count_lost_gaps(now);
        let end = self.gaps.get(lost_count).map_or(self.end, |gap| gap.numbers.start);
        let lost = self.gaps.range(..lost_count);
        let boundaries = lost.flat_map(|gap| [gap.numbers.start, gap.numbers.end]).chain([end]);
        let mut previous = self.start;
        let run_lengths = boundaries.map(|next| next - std::mem::replace(&mut previous, next));
        PacketReceipt { start: self.start, run_lengths: run_lengths.collect() }
    }

    fn fill_gap(&mut self, now: Timestamp, number: u64) {
        let index = self.gaps.partition_point(|gap| gap.numbers.end <= number);
        if !self.gaps.get(index).is_some_and(|gap| gap.numbers.contains(&number)) {
            return;
        }
        let Some(Gap { numbers, detected_at }) = self.gaps.remove(index) else { return };
        let reordering_time = ((now - detected_at) * 5 / 4).min(MAX_REORDERING_TIME);
        self.extra_reordering_time =
            self.extra_reordering_time.max(reordering_time.saturating_sub(MIN_REORDERING_TIME));
        for numbers in [number + 1..numbers.end, numbers.start..number] {
            if !numbers.is_empty() {
                self.gaps.insert(index, Gap { numbers, detected_at });
            }
        }
    }

    fn remove_oldest_gap(&mut self) {
        self.start = self.gaps.pop_front().map_or(self.start, |gap| gap.numbers.end);
        // 44 true losses halve what reordering has added.
        self.extra_reordering_time -= self.extra_reordering_time / 64;
    }

    fn count_lost_gaps(&self, now: Timestamp) -> usize {
        self.gaps.partition_point(|gap| self.get_loss_time(gap) <= now)
    }

    fn get_loss_time(&self, gap: &Gap) -> Timestamp {
        gap.detected_at + MIN_REORDERING_TIME + self.extra_reordering_time
    }
}

impl PacketReceipt {
    /// The end of each run of packet numbers, in order, and whether its packets have arrived.
    pub(crate) fn iter_runs(&self) -> impl Iterator<Item = (u64, bool)> {
        let lengths = std::iter::once(&self.start).chain(&self.run_lengths);
        let ends = lengths.scan(0u64, |end, &length| {
            *end = end.saturating_add(length);
            Some(*end)
        });
        ends.zip([false, true].into_iter().cycle())
    }
}

/// When a sender with chunks in flight sends an empty packet, which shows the receiver a gap.
#[derive(Default)]
pub(crate) struct ProbeTimer {
    pub(crate) expires_at: Timestamp,
    interval: Duration,
}

impl ProbeTimer {
    /// Starts the timer after a packet with data. `loss` is the path's recent fraction of lost packets.
    pub(crate) fn restart(&mut self, now: Timestamp, loss: f32, extra_report_delay: Duration) {
        self.interval =
            if loss > 0.001 { LOSSY_PROBE_DELAY } else { PROBE_DELAY + extra_report_delay };
        self.expires_at = now + self.interval;
    }

    /// Records a probe.
    pub(crate) fn back_off(&mut self, now: Timestamp) {
        self.interval = (2 * self.interval).clamp(PROBE_DELAY, MAX_PROBE_INTERVAL);
        self.expires_at = now + self.interval;
    }
}

/// Shortens the packets of a subflow that loses long ones.
///
/// A path's loss estimate covers only its uplink. If a leg drops a segment of every long packet, as
/// a short buffer does at the end of each burst, the same packets would be repeated forever.
#[derive(Clone)]
pub(crate) struct LengthLimit {
    max_length: usize,
}

impl Default for LengthLimit {
    fn default() -> Self {
        Self { max_length: usize::MAX }
    }
}

impl LengthLimit {
    /// The limit grows by the bytes received over this. It settles where 8% of the packets are lost.
    const GROWTH_DIVISOR: usize = 16;

    pub(crate) fn get_max_length(&self) -> usize {
        self.max_length
    }

    /// Takes the outcome of a packet with `length` bytes of chunks.
    pub(crate) fn record_outcome(&mut self, length: usize, is_received: bool) {
        if is_received {
            self.max_length = self.max_length.saturating_add(length / Self::GROWTH_DIVISOR);
        } else if length > MAX_INNER_PACKET {
            self.max_length = self.max_length.min(length / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn to_time(millis: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(millis)
    }

    fn list_runs(packets: &mut ReceivedPackets, millis: u64) -> Vec<(u64, bool)> {
        packets.make_receipt(to_time(millis)).iter_runs().collect()
    }

    #[test]
    fn gap_is_reported_after_the_reordering_time_and_expires() {
        let mut packets = ReceivedPackets::default();
        [0, 1, 4].into_iter().for_each(|number| packets.insert(to_time(10), number));
        assert_eq!(packets.get_next_loss_time(to_time(0)), Some(to_time(26)));
        assert_eq!(list_runs(&mut packets, 25), [(0, false), (2, true)]);
        assert_eq!(list_runs(&mut packets, 26), [(0, false), (2, true), (4, false), (5, true)]);
        assert_eq!(packets.get_next_loss_time(to_time(26)), None);
        assert_eq!(list_runs(&mut packets, 1011), [(4, false), (5, true)]);
    }

    #[test]
    fn late_packet_raises_the_reordering_time() {
        let mut packets = ReceivedPackets::default();
        for (millis, number) in [(0, 1), (40, 0), (100, 3)] {
            packets.insert(to_time(millis), number);
        }
        assert_eq!(packets.get_next_loss_time(to_time(100)), Some(to_time(150)));
    }

    proptest! {
        #[test]
        fn receipt_confirms_only_packets_that_have_arrived(
            arrivals in prop::collection::vec((0..30u64, 0..300u64), 1..200),
        ) {
            let (mut packets, mut millis, mut has_arrived) = (ReceivedPackets::default(), 0, [false; 300]);
            for (delay, number) in arrivals {
                millis += delay;
                packets.insert(to_time(millis), number);
                has_arrived[number as usize] = true;
                for pair in list_runs(&mut packets, millis).windows(2) {
                    let (start, (end, is_received)) = (pair[0].0, pair[1]);
                    prop_assert!((start..end).all(|number| has_arrived[number as usize] == is_received));
                }
            }
            prop_assert_eq!(list_runs(&mut packets, millis + 100).pop(), Some((packets.end, true)));
        }
    }
}
