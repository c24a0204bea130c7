//! Finds a TCP segment size that passes a path without ICMP errors
//! (`journal/bug-tcp-fallback-mtu-black-hole.md`).
//!
//! The shop's SYN announces the size, so it holds in both directions. A size that is too large lets
//! the connection open, and blocks it with its first full segment.

use std::time::Duration;

/// They fit the MTUs 1,280, 596 and 256, in both address families.
const SEGMENT_SIZES: [u32; 3] = [1220, 536, 196];
/// A connection that was open for less than this may have failed for its segment size.
const MAX_BLOCKED_LIFETIME: Duration = Duration::from_secs(10);
/// A hub gives up on a blocked segment after 4 s or more, in which no later one can be read.
const MIN_HUB_TIMEOUT: Duration = Duration::from_secs(3);

/// An index in `SEGMENT_SIZES`.
#[derive(Clone, Copy, Default)]
pub(super) struct SegmentSize(usize);

impl SegmentSize {
    pub(super) fn get_bytes(self) -> u32 {
        SEGMENT_SIZES[self.0]
    }

    /// The size that follows a connection with this one.
    pub(super) fn select_next(self, failure: &Failure) -> Self {
        let larger = Self(self.0.saturating_sub(1));
        let smaller = SEGMENT_SIZES.get(self.0 + 1);
        if failure.acknowledged_bytes == 0 {
            // Some firewalls drop a SYN that announces less than 500 bytes.
            return if smaller.is_some() { self } else { larger };
        }
        if failure.lifetime >= MAX_BLOCKED_LIFETIME {
            return larger;
        }
        let SegmentRecord { written_bytes, sent_length, sent_end, received_length } =
            failure.segments;
        // After the handshake, a hub gives up silently, and resets the connection only when the shop
        // writes. A process that exits, or is at its limits, ends it unasked.
        let has_hub_given_up = failure.has_hub_given_up
            && failure.silence >= MIN_HUB_TIMEOUT
            && (failure.is_handshaking || failure.acknowledged_bytes <= written_bytes);
        let is_blocked = smaller.is_some_and(|&smaller| {
            // An outage leaves the largest segment acknowledged, and ends in a timeout at the shop.
            (sent_length > smaller as usize && failure.acknowledged_bytes <= sent_end)
                || (has_hub_given_up && received_length < self.get_bytes() as usize)
        });
        Self(self.0 + usize::from(is_blocked))
    }
}

/// The largest segments of one connection, as far as its writes and its packets show them.
#[derive(Clone, Copy, Default)]
pub(super) struct SegmentRecord {
    written_bytes: u64,
    /// The first of the longest writes, up to the largest size: its length, and the offset of its end.
    sent_length: usize,
    sent_end: u64,
    received_length: usize,
}

impl SegmentRecord {
    pub(super) fn record_write(&mut self, length: usize) {
        let segment_length = length.min(SEGMENT_SIZES[0] as usize);
        if segment_length > self.sent_length {
            self.sent_length = segment_length;
            self.sent_end = self.written_bytes + segment_length as u64;
        }
        self.written_bytes += length as u64;
    }

    pub(super) fn record_packet(&mut self, length: usize) {
        self.received_length = self.received_length.max(length);
    }
}

/// How a shop's connection has ended.
pub(super) struct Failure {
    /// The time since its SYN.
    pub(super) lifetime: Duration,
    /// The time since it last received bytes in order.
    pub(super) silence: Duration,
    /// The SYN counts as one.
    pub(super) acknowledged_bytes: u64,
    /// Whether the hub has reset it, or has not completed the TLS handshake.
    pub(super) has_hub_given_up: bool,
    pub(super) is_handshaking: bool,
    pub(super) segments: SegmentRecord,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_falls_only_if_the_largest_segment_may_have_been_blocked() {
        // The index before, acknowledged bytes, whether the hub has given up, the longest received
        // packet, the lifetime in seconds, and the expected size.
        for (index, acknowledged_bytes, has_hub_given_up, received_length, seconds, expected) in [
            (0, 301, false, 100, 2, 536),
            (1, 301, false, 100, 2, 196),
            (2, 301, false, 100, 2, 196),
            (0, 1701, false, 100, 2, 1220),
            (0, 1701, true, 100, 5, 536),
            (0, 1701, true, 1400, 5, 1220),
            (0, 1701, true, 100, 1, 1220),
            (0, 3101, true, 100, 5, 1220),
            (1, 0, false, 0, 4, 536),
            (2, 0, false, 0, 4, 536),
            (1, 1701, false, 1400, 60, 1220),
        ] {
            let mut segments = SegmentRecord::default();
            [300, 1400, 1400].into_iter().for_each(|length| segments.record_write(length));
            segments.record_packet(received_length);
            let lifetime = Duration::from_secs(seconds);
            let failure = Failure {
                lifetime,
                silence: lifetime,
                acknowledged_bytes,
                has_hub_given_up,
                is_handshaking: false,
                segments,
            };
            assert_eq!(SegmentSize(index).select_next(&failure).get_bytes(), expected);
        }
    }
}
