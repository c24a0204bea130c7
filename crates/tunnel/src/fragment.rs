//! Joins the two fragments of a frame, in either order.

use std::collections::VecDeque;

/// The most fragments that wait for their other half; a further one replaces the oldest. It covers
/// 10 ms of reordering at 9 Mbit/s of fragmented frames.
const MAX_PENDING_COUNT: usize = 8;

/// The fragments of one path that wait for their other half.
#[derive(Default)]
pub(crate) struct FragmentBuffer {
    /// The identifier of each, whether it is the last half, and its bytes.
    pending: VecDeque<(u16, bool, Vec<u8>)>,
}

impl FragmentBuffer {
    /// Takes a fragment, and returns the encoded frame if that is complete.
    pub(crate) fn insert(&mut self, id: u16, is_last: bool, payload: &[u8]) -> Option<Vec<u8>> {
        // Identifiers wrap, so a half whose partner was lost must not stay until its reuse.
        let is_recent = |other: u16| (id.wrapping_sub(other) as i16).unsigned_abs() < 256;
        self.pending.retain(|half| is_recent(half.0));
        let Some(index) = self.pending.iter().position(|half| (half.0, half.1) == (id, !is_last))
        else {
            self.pending.truncate(MAX_PENDING_COUNT - 1);
            self.pending.push_front((id, is_last, payload.to_vec()));
            return None;
        };
        let (.., other) = self.pending.remove(index)?;
        Some(if is_last { [&other, payload] } else { [payload, &other] }.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reordered_and_interleaved_fragments_are_joined() {
        let mut buffer = FragmentBuffer::default();
        assert_eq!(buffer.insert(u16::MAX, true, b"b"), None);
        assert_eq!(buffer.insert(0, false, b"c"), None);
        assert_eq!(buffer.insert(u16::MAX, false, b"a").unwrap(), b"ab");
        assert_eq!(buffer.insert(0, true, b"d").unwrap(), b"cd");
    }

    #[test]
    fn buffer_is_bounded_and_discards_a_half_before_its_identifier_is_reused() {
        let mut buffer = FragmentBuffer::default();
        (0..100).for_each(|id| assert_eq!(buffer.insert(id, true, b"old"), None));
        assert_eq!(buffer.pending.len(), MAX_PENDING_COUNT);
        for id in (100..=u16::MAX).chain(0..100) {
            assert_eq!(buffer.insert(id, false, b"a"), None);
            assert_eq!(buffer.insert(id, true, b"b").unwrap(), b"ab");
        }
    }
}
