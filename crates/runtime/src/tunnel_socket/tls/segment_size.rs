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

/// An index in `SEGMENT_SIZES`.
#[derive(Clone, Copy, Default)]
pub(super) struct SegmentSize(usize);

impl SegmentSize {
    pub(super) fn get_bytes(self) -> u32 {
        SEGMENT_SIZES[self.0]
    }

    /// The size that follows a connection which has failed `lifetime` after its SYN.
    pub(super) fn select_next(self, was_established: bool, lifetime: Duration) -> Self {
        let last = SEGMENT_SIZES.len() - 1;
        match (was_established, lifetime < MAX_BLOCKED_LIFETIME) {
            (true, true) => Self((self.0 + 1).min(last)),
            // Some firewalls drop a SYN that announces less than 500 bytes.
            (false, _) if self.0 < last => self,
            _ => Self(self.0.saturating_sub(1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_falls_only_after_an_established_connection_has_failed_early() {
        let mut size = SegmentSize::default();
        let failures =
            [(false, 4), (true, 2), (false, 4), (true, 2), (true, 2), (false, 4), (true, 60)];
        let sizes = failures.map(|(was_established, seconds)| {
            size = size.select_next(was_established, Duration::from_secs(seconds));
            size.get_bytes()
        });
        assert_eq!(sizes, [1220, 536, 536, 196, 196, 536, 1220]);
    }
}
