//! Compacts the send buffers after many have been freed (`journal/bug-sparse-pages-keep-freed-memory.md`).
//!
//! Streams that fill at the same time share the allocator's pages, and one block keeps a whole page
//! resident. New allocations fill the gaps of some pages, so that the others become empty. A shop
//! needs no compaction, because the C library's allocator releases the gaps themselves.

use std::time::Duration;

use nestgate_proxy::CompactionCursor;
use nestgate_wire::Timestamp;

use super::Connector;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// A compaction starts once the buffers are this many bytes, and a third, below their peak. It thus
/// copies at most twice the bytes that were freed.
const MIN_FREED_BYTES: usize = 4 << 20;
/// One step copies this many bytes, which bounds the delay of urgent packets.
const STEP_BYTES: usize = 256 << 10;
const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// What the visit of a session costs, in bytes that take as long to copy.
const SESSION_COST: usize = 512;

#[derive(Default)]
pub(super) struct Compaction {
    /// The most buffered bytes since the start of the last compaction.
    peak_bytes: usize,
    /// The index of the session, and the position in it, of a running compaction.
    cursor: Option<(usize, CompactionCursor)>,
    /// The time of its next step, or else of the next measurement.
    run_at: Timestamp,
}

impl Compaction {
    /// A measurement needs no timer, because the connector's maintenance is more frequent.
    pub(super) fn poll_timeout(&self) -> Timestamp {
        if self.cursor.is_some() { self.run_at } else { Timestamp::MAX }
    }

    fn record_measurement(&mut self, buffered_bytes: usize) {
        self.peak_bytes = self.peak_bytes.max(buffered_bytes);
        if self.peak_bytes - buffered_bytes >= MIN_FREED_BYTES.max(self.peak_bytes / 3) {
            self.peak_bytes = buffered_bytes;
            self.cursor = Some(Default::default());
        }
    }
}

impl Connector {
    pub(super) fn advance_compaction(&mut self, now: Timestamp) {
        if now < self.compaction.run_at {
            return;
        }
        if let Some((index, cursor)) = self.compaction.cursor {
            self.compaction.cursor = self.compact_sessions(index, cursor);
        } else {
            let peers = self.sessions.peers.iter();
            let lengths = peers.map(|(_, peer)| peer.session.flows.get_buffered_bytes());
            self.compaction.record_measurement(lengths.sum());
        }
        let is_running = self.compaction.cursor.is_some();
        self.compaction.run_at =
            now + if is_running { STEP_INTERVAL } else { MEASUREMENT_INTERVAL };
    }

    /// Runs one step, and returns the start of the next.
    fn compact_sessions(
        &mut self,
        first_index: usize,
        first_cursor: CompactionCursor,
    ) -> Option<(usize, CompactionCursor)> {
        let mut budget = STEP_BYTES;
        let peers = self.sessions.peers.iter_mut();
        for (index, peer) in peers.skip_while(|(index, _)| *index < first_index) {
            let cursor = if index == first_index { first_cursor } else { Default::default() };
            if let Some(cursor) = peer.session.flows.compact_buffers(cursor, &mut budget) {
                return Some((index, cursor));
            }
            budget = budget.saturating_sub(SESSION_COST);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the measurements, in MiB, that start a compaction.
    fn find_starts(measurements_mib: &[usize]) -> Vec<usize> {
        let mut compaction = Compaction::default();
        let starts_compaction = |mib: &usize| {
            compaction.record_measurement(mib << 20);
            compaction.cursor.take().is_some()
        };
        measurements_mib.iter().copied().filter(starts_compaction).collect()
    }

    #[test]
    fn compaction_starts_once_for_each_third_that_is_freed() {
        assert_eq!(find_starts(&[0, 120, 12, 12, 12]), [12]);
        assert_eq!(find_starts(&[90, 80, 70, 60, 50, 40, 40]), [60, 40]);
    }

    #[test]
    fn fluctuation_starts_no_compaction() {
        assert_eq!(find_starts(&[3, 0, 3, 0, 100, 70, 100, 70]), [0; 0]);
    }
}
