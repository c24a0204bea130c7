//! Joins the fragments of a frame, in any order.

use std::collections::VecDeque;

use nestgate_wire::frame::FragmentHeader;

/// The most frames that wait for a fragment; a further one replaces the oldest. It covers 10 ms of
/// reordering at 9 Mbit/s of fragmented frames.
const MAX_PENDING_COUNT: usize = 8;

/// The incomplete frames of one path.
#[derive(Default)]
pub(crate) struct FragmentBuffer {
    /// The identifier and the fragments of each, newest first.
    pending: VecDeque<(u16, Vec<Option<Vec<u8>>>)>,
}

impl FragmentBuffer {
    /// Takes a fragment, and returns the encoded frame if that is complete.
    pub(crate) fn insert(&mut self, header: FragmentHeader, payload: &[u8]) -> Option<Vec<u8>> {
        let (id, count) = (header.id, usize::from(header.count));
        // Identifiers wrap, so a frame that lost a fragment must not stay until its reuse.
        let is_recent = |other: u16| (id.wrapping_sub(other) as i16).unsigned_abs() < 256;
        self.pending.retain(|frame| is_recent(frame.0));
        let index = self.pending.iter().position(|frame| (frame.0, frame.1.len()) == (id, count));
        let index = index.unwrap_or_else(|| {
            self.pending.truncate(MAX_PENDING_COUNT - 1);
            self.pending.push_front((id, vec![None; count]));
            0
        });
        let fragments = &mut self.pending[index].1;
        *fragments.get_mut(usize::from(header.index))? = Some(payload.to_vec());
        if fragments.contains(&None) {
            return None;
        }
        Some(self.pending.remove(index)?.1.into_iter().flatten().collect::<Vec<_>>().concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_header(id: u16, index: u8, count: u8) -> FragmentHeader {
        FragmentHeader { id, index, count }
    }

    #[test]
    fn reordered_and_interleaved_fragments_are_joined() {
        let mut buffer = FragmentBuffer::default();
        assert_eq!(buffer.insert(make_header(u16::MAX, 1, 2), b"b"), None);
        assert_eq!(buffer.insert(make_header(0, 2, 3), b"e"), None);
        assert_eq!(buffer.insert(make_header(0, 0, 3), b"c"), None);
        assert_eq!(buffer.insert(make_header(u16::MAX, 0, 2), b"a").unwrap(), b"ab");
        assert_eq!(buffer.insert(make_header(0, 1, 3), b"d").unwrap(), b"cde");
    }

    #[test]
    fn buffer_is_bounded_and_discards_a_frame_before_its_identifier_is_reused() {
        let mut buffer = FragmentBuffer::default();
        (0..100).for_each(|id| assert_eq!(buffer.insert(make_header(id, 1, 2), b"old"), None));
        assert_eq!(buffer.pending.len(), MAX_PENDING_COUNT);
        for id in (100..=u16::MAX).chain(0..100) {
            assert_eq!(buffer.insert(make_header(id, 0, 2), b"a"), None);
            assert_eq!(buffer.insert(make_header(id, 1, 2), b"b").unwrap(), b"ab");
        }
    }
}
