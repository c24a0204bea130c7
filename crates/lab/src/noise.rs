//! The noise of real machines: scheduling pauses of their threads, and delays between them.
//!
//! Both are *holds*. A thread that is runnable during a hold runs at its end, and a packet that is
//! sent during a hold arrives no earlier than its end. A run on several machines records them with
//! [`HoldRecorder`], its report exports them as a `NoiseTrace`, and `NoiseReplay` applies a trace
//! to the gateways of any scenario.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;
use serde::{Deserialize, Serialize};

/// Shorter holds are not recorded. Packets between machines wait up to 3 ms for their batch.
const MIN_HOLD_TIME: Duration = Duration::from_millis(5);

/// An interval in which a thread does not run, or in which sent packets do not arrive.
pub type Hold = Range<Timestamp>;

/// What a series of holds applies to, on one machine. `Peer` identifies another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel<Peer = usize> {
    /// The thread with this index.
    Thread(usize),
    /// The packets that the machine sends to the peer.
    Packets(Peer),
}

/// Holds that one machine has measured.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoiseRecord {
    /// The index of the paused or the sending machine.
    pub machine: usize,
    /// What was held.
    pub channel: Channel,
    /// The holds, in order of their ends.
    pub holds: Vec<Hold>,
}

/// Collects the holds of one channel: at most one per [`MIN_HOLD_TIME`].
#[derive(Debug, Default)]
pub(crate) struct HoldRecorder {
    holds: Vec<Hold>,
}

impl HoldRecorder {
    /// Records work that was due, or a packet that was sent, at `hold.start`, and was handled at
    /// `hold.end`.
    pub(crate) fn record_hold(&mut self, hold: Hold) {
        let previous_end = self.holds.last().map_or(Timestamp::ZERO, |previous| previous.end);
        if hold.end - hold.start.max(previous_end) >= MIN_HOLD_TIME {
            self.holds.push(hold);
        }
    }

    pub(crate) fn into_record(self, machine: usize, channel: Channel) -> NoiseRecord {
        NoiseRecord { machine, channel, holds: self.holds }
    }
}

/// Sorts `holds` by their starts, and removes each one that lies within another. Their ends are
/// then in order too.
pub(crate) fn normalize_holds(holds: &mut Vec<Hold>) {
    holds.sort_by_key(|hold| (hold.start, std::cmp::Reverse(hold.end)));
    holds.dedup_by(|next, kept| next.end <= kept.end);
}

/// Returns those of the normalized `holds` that overlap `interval`.
pub(crate) fn find_holds<'a>(holds: &'a [Hold], interval: &Hold) -> &'a [Hold] {
    let holds = &holds[holds.partition_point(|hold| hold.end <= interval.start)..];
    &holds[..holds.partition_point(|hold| hold.start < interval.end)]
}

/// Returns the part of `interval` that the normalized `holds` cover. They may overlap.
pub(crate) fn sum_held_time(holds: &[Hold], interval: &Hold) -> Duration {
    let mut counted_until = interval.start;
    let measure_new_part = |hold: &Hold| {
        let end = hold.end.min(interval.end);
        end - hold.start.max(std::mem::replace(&mut counted_until, end))
    };
    find_holds(holds, interval).iter().map(measure_new_part).sum()
}

#[cfg(test)]
mod tests;
