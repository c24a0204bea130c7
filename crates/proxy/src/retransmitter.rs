//! Repeats the overdue chunks of payments and session control, in small datagrams.
//!
//! QUIC retransmits a full packet once per round trip at best, and a short buffer that is never
//! empty drops it again and again. With a round trip of 600 ms, three such losses exceed the
//! failover limit (`journal/payment-recovery.md`).

use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{Timestamp, encode_record};

use crate::congestion::controller::PathController;
use crate::flow::table::FlowTable;
use crate::message::DatagramHeader;
use crate::quic::subflow::Subflow;

/// A chunk is overdue this long after one RTT: the interval of reports, and some scheduling delay.
const RECEIPT_DELAY: Duration = Duration::from_millis(125);
/// The most stream bytes in one copy. It fits a 2 kB buffer behind a full packet.
const MAX_COPY_LENGTH: u64 = 400;
/// Two copies are the time of this many bytes apart, so that they do not meet the same full buffer:
/// three packets. Their rate counts against that of payments.
const SPACING_BYTES: f64 = 4500.0;
const MAX_SPACING: Duration = Duration::from_millis(60);
/// The pause after a round is an eighth of the timeout. It doubles this many times while the same
/// chunk is the oldest.
const MAX_DOUBLINGS: u32 = 3;

/// The state of one payment subflow. A round copies each overdue chunk once.
#[derive(Default)]
pub(crate) struct ChunkRetransmitter {
    /// No copy is due before this.
    next_copy_at: Timestamp,
    /// When the oldest chunk was sent. The rounds start again when this changes.
    oldest_sent_at: Timestamp,
    /// The offset in the subflow's stream up to which this round has copied.
    copied_offset: u64,
    round_count: u32,
}

impl ChunkRetransmitter {
    /// When to call [`poll_copy`](Self::poll_copy).
    pub(crate) fn poll_timeout(&self, subflow: &Subflow) -> Timestamp {
        if subflow.sent_chunks.is_empty() { Timestamp::MAX } else { self.next_copy_at }
    }

    /// Returns the DATAGRAM frame of the next copy, if one is due.
    pub(crate) fn poll_copy(
        &mut self,
        now: Timestamp,
        subflow: &Subflow,
        controller: &PathController,
        flows: &mut FlowTable,
    ) -> Option<Bytes> {
        if now < self.poll_timeout(subflow) {
            return None;
        }
        let timeout = Duration::from_secs_f32(controller.signal.get_rtt()) + RECEIPT_DELAY;
        let oldest_sent_at = subflow.sent_chunks.front()?.sent_at;
        if std::mem::replace(&mut self.oldest_sent_at, oldest_sent_at) != oldest_sent_at {
            self.copied_offset = 0;
            self.round_count = 0;
        }
        if now < oldest_sent_at + timeout {
            self.next_copy_at = oldest_sent_at + timeout;
            return None;
        }
        // On TCP, a copy would only wait behind its original.
        let can_overtake = controller.signal.is_up() && !controller.signal.is_reliable;
        let frame = can_overtake.then(|| self.copy_next(now - timeout, subflow, flows));
        let Some(frame) = frame.flatten() else {
            self.next_copy_at = now + timeout / 8 * (1 << self.round_count.min(MAX_DOUBLINGS));
            self.copied_offset = 0;
            self.round_count = self.round_count.saturating_add(1);
            return None;
        };
        let spacing = Duration::from_secs_f64(SPACING_BYTES / controller.get_estimate());
        self.next_copy_at = now + spacing.min(MAX_SPACING);
        Some(frame)
    }

    /// Encodes the next unacknowledged bytes of this round that were sent by `sent_by`.
    fn copy_next(
        &mut self,
        sent_by: Timestamp,
        subflow: &Subflow,
        flows: &mut FlowTable,
    ) -> Option<Bytes> {
        let chunks = &subflow.sent_chunks;
        let first_index = chunks.partition_point(|chunk| chunk.position <= self.copied_offset);
        for chunk in chunks.range(first_index..).take_while(|chunk| chunk.sent_at <= sent_by) {
            let Some(stream) = flows.get_stream_mut(chunk.flow) else { continue };
            let uncopied_start =
                chunk.range.end.saturating_sub(chunk.position - self.copied_offset);
            let offset = uncopied_start.max(chunk.range.start).max(stream.send.get_start());
            let end = chunk.range.end.min(offset + MAX_COPY_LENGTH);
            if offset < end {
                self.copied_offset = chunk.position - (chunk.range.end - end);
                let mut frame = Vec::new();
                encode_record(&DatagramHeader::Chunk { flow: chunk.flow, offset }, &mut frame);
                stream.send.copy_range(offset..end, &mut frame);
                return Some(frame.into());
            }
        }
        None
    }
}
