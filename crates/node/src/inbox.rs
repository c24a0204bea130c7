//! Collects a session's deferrable packets, so that they are handled in one go.
//!
//! A slow uplink delivers packets one by one. Handled at once, each finds the session's state out
//! of the CPU's cache and causes a write to the application (`journal/batching.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::frame::{MAX_CONTROL_PACKET, RelayHeader};

use crate::backlog::Packet;

/// The longest wait of a packet: a video frame of 10 KB at 5 Mbit/s. QUIC counts it as round-trip time.
const MAX_WAIT: Duration = Duration::from_millis(16);
/// The most packets that wait: one GSO batch.
const MAX_PACKETS: usize = 44;

/// Video and bulk packets in their order of arrival.
#[derive(Default)]
pub(crate) struct Inbox {
    packets: Vec<Packet>,
    first_arrival: Timestamp,
}

impl Inbox {
    /// Adds a packet, and returns whether the content must be handled now.
    pub(crate) fn push(&mut self, now: Timestamp, header: RelayHeader, payload: &[u8]) -> bool {
        if self.packets.is_empty() {
            self.first_arrival = now;
        }
        self.packets.push((header.path, header.class, payload.into()));
        !header.deferrable || self.packets.len() == MAX_PACKETS
    }

    /// When the content must be handled.
    pub(crate) fn get_deadline(&self) -> Timestamp {
        if self.packets.is_empty() { Timestamp::MAX } else { self.first_arrival + MAX_WAIT }
    }

    /// Whether a session that runs at `now` should handle the content. ACKs alone gain nothing by
    /// waiting longer, and they release the sender's memory.
    pub(crate) fn is_due(&self, now: Timestamp) -> bool {
        now >= self.get_deadline()
            || self.packets.iter().all(|packet| packet.2.len() <= MAX_CONTROL_PACKET)
    }

    /// Removes every packet, with its path and class.
    pub(crate) fn drain(&mut self) -> impl ExactSizeIterator<Item = Packet> {
        self.packets.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{Class, GatewayId};

    use super::*;

    fn make_header(deferrable: bool) -> RelayHeader {
        RelayHeader { peer: GatewayId(1), path: 0, class: Class::Bulk, realtime: false, deferrable }
    }

    #[test]
    fn packets_wait_for_a_tail_or_the_deadline_of_the_first() {
        let (mut inbox, start) = (Inbox::default(), Timestamp::from_nanos(5));
        assert!(!inbox.push(start, make_header(true), b"a"));
        assert!(!inbox.push(start + MAX_WAIT / 2, make_header(true), b"b"));
        assert_eq!(inbox.get_deadline(), start + MAX_WAIT);
        assert!(inbox.push(start + MAX_WAIT / 2, make_header(false), b"c"));
        assert_eq!(inbox.drain().flat_map(|packet| packet.2).collect::<Vec<_>>(), b"abc");
        assert_eq!(inbox.get_deadline(), Timestamp::MAX);
    }

    #[test]
    fn acks_are_due_at_once_unless_data_waits() {
        let mut inbox = Inbox::default();
        for (length, is_due) in [(30, true), (1400, false), (30, false)] {
            inbox.push(Timestamp::ZERO, make_header(true), &vec![0; length]);
            assert_eq!(inbox.is_due(Timestamp::ZERO), is_due);
        }
    }

    #[test]
    fn full_inbox_is_due() {
        let mut inbox = Inbox::default();
        let due_index = (0..).position(|_| inbox.push(Timestamp::ZERO, make_header(true), b"a"));
        assert_eq!(due_index, Some(MAX_PACKETS - 1));
    }
}
