//! Tells a lost packet from one that still waits in the receiver's other queue.
//!
//! Both priorities share a path's sequence numbers, so an urgent packet that is read first leaves a
//! gap. The gap is loss only once everything that arrived before that packet has been read.

use std::ops::Range;

use nestgate_wire::Timestamp;
use smallvec::SmallVec;

/// The most open gaps: one per urgent batch of a busy leg, for 50 ms. Beyond it, the oldest counts
/// as loss until its packets are read.
const MAX_GAP_COUNT: usize = 256;

/// When a packet reached the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The kernel's timestamp. The wait for CPU time after it is no delay of the path.
    pub time: Timestamp,
    /// Every packet that arrived before this time has been passed to the gateway.
    pub complete_until: Timestamp,
}

impl From<Timestamp> for Arrival {
    /// The arrival of a packet that has overtaken no other.
    fn from(time: Timestamp) -> Self {
        Self { time, complete_until: time }
    }
}

/// The missing packets of one path that may not have been read yet.
#[derive(Default)]
pub(crate) struct OpenGaps {
    /// Oldest first. On an uplink, each voice packet opens one for about a millisecond.
    gaps: SmallVec<[Gap; 2]>,
}

struct Gap {
    sequences: Range<u64>,
    missing_count: u32,
    /// The arrival of the packet after it.
    found_at: Timestamp,
}

impl OpenGaps {
    /// Records a new `sequence` on a path whose highest one was `highest`.
    pub(crate) fn record_packet(&mut self, highest: u64, sequence: u64, arrival: Arrival) {
        while self.pop_lost_gap(arrival).is_some() {}
        if self.gaps.is_empty() {
            self.gaps.shrink_to_fit();
        }
        if sequence < highest {
            let position = self.gaps.partition_point(|gap| gap.sequences.end <= sequence);
            if let Some(gap) = self.gaps.get_mut(position)
                && gap.sequences.contains(&sequence)
            {
                gap.missing_count -= 1;
                if gap.missing_count == 0 {
                    self.gaps.remove(position);
                }
            }
        } else if sequence > highest + 1 && arrival.time > arrival.complete_until {
            if self.gaps.len() == MAX_GAP_COUNT {
                self.gaps.remove(0);
            }
            let missing_count = (sequence - highest - 1) as u32;
            let sequences = highest + 1..sequence;
            self.gaps.push(Gap { sequences, missing_count, found_at: arrival.time });
        }
    }

    /// Removes the oldest gap if its packets would have been read before `arrival`. Returns their
    /// count, and the sequence number after the gap.
    pub(crate) fn pop_lost_gap(&mut self, arrival: Arrival) -> Option<(u32, u64)> {
        self.gaps.first().filter(|gap| gap.found_at < arrival.complete_until)?;
        let gap = self.gaps.remove(0);
        Some((gap.missing_count, gap.sequences.end))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }

    pub(crate) fn count_missing_packets(&self) -> u32 {
        self.gaps.iter().fold(0, |sum, gap| sum.wrapping_add(gap.missing_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_is_loss_only_after_the_other_queue_has_passed_it() {
        let (mut gaps, mut highest) = (OpenGaps::default(), 0);
        // Packet n arrives at time n. 4 and 7 are urgent, 3 and 6 are lost, and 9 overtakes nothing.
        let missing_counts =
            [(4, 0), (7, 0), (1, 1), (2, 2), (5, 5), (9, 9)].map(|(sequence, complete_until)| {
                let [time, complete_until] = [sequence, complete_until].map(Timestamp::from_nanos);
                gaps.record_packet(highest, sequence, Arrival { time, complete_until });
                highest = highest.max(sequence);
                gaps.count_missing_packets()
            });
        assert_eq!(missing_counts, [3, 5, 4, 3, 1, 0]);
    }
}
