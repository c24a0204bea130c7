//! A minimum service for routed flows without a standing queue, such as DNS.
//!
//! The turns of video and bulk can be 0.5 s apart: after a large packet of the streams, under a rate
//! limit, or on a path that calls fill. A sparse flow would then lose its packets to `MAX_SOJOURN`.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{SpareCapacity, Timestamp};

/// A sparse packet that has waited this long leaves without a turn of its class.
const MAX_WAIT: Duration = Duration::from_millis(40);
/// The most bytes per second that leave in this way: 64 kbit/s, without bursts that would delay voice.
const MAX_RATE: f64 = 8e3;
/// Above this many entries the oldest is removed, and its packet waits for a turn.
const MAX_ENTRY_COUNT: usize = 1024;

/// The packets that found no standing queue in their flow, oldest first.
#[derive(Default)]
pub(super) struct SparsePackets {
    /// The bucket of each, and when it was queued. An entry can outlive its packet.
    entries: VecDeque<(u64, Timestamp)>,
    next_send_at: Timestamp,
}

impl SparsePackets {
    pub(super) fn push_entry(&mut self, now: Timestamp, bucket: u64) {
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back((bucket, now));
    }

    /// Returns the bucket of the oldest packet for which `is_queued` holds, and when it may leave.
    pub(super) fn find_next_entry(
        &mut self,
        is_queued: impl Fn(u64, Timestamp) -> bool,
    ) -> Option<(u64, Timestamp)> {
        while self.entries.pop_front_if(|entry| !is_queued(entry.0, entry.1)).is_some() {}
        let &(bucket, queued_at) = self.entries.front()?;
        Some((bucket, (queued_at + MAX_WAIT).max(self.next_send_at)))
    }

    pub(super) fn pop_entry(&mut self) {
        self.entries.pop_front();
    }

    pub(super) fn record_sent(&mut self, now: Timestamp, byte_count: usize) {
        self.next_send_at = now + Duration::from_secs_f64(byte_count as f64 / MAX_RATE);
    }

    pub(super) fn release_spare_capacity(&mut self) {
        self.entries.release_spare_capacity();
    }
}
