//! Puts the pieces of a byte stream in order.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};

#[derive(Default)]
pub(crate) struct Reassembler {
    /// Every byte before this has been passed on.
    offset: u64,
    /// Disjoint pieces that wait for earlier bytes.
    pieces: BTreeMap<u64, Bytes>,
}

impl Reassembler {
    pub(crate) fn new(offset: u64) -> Self {
        Self { offset, ..Self::default() }
    }

    pub(crate) fn iter_pieces(&self) -> impl Iterator<Item = (u64, Bytes)> {
        self.pieces.iter().map(|(&offset, piece)| (offset, piece.clone()))
    }

    pub(crate) fn get_offset(&self) -> u64 {
        self.offset
    }

    pub(crate) fn get_piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Adds bytes, passes those now in order to `emit`, and returns how many bytes were new.
    pub(crate) fn insert(
        &mut self,
        mut start: u64,
        mut data: Bytes,
        mut emit: impl FnMut(Bytes),
    ) -> usize {
        if start == self.offset && self.pieces.is_empty() && !data.is_empty() {
            let length = data.len();
            self.offset += length as u64;
            emit(data);
            return length;
        }
        let mut new_count = 0;
        while !data.is_empty() {
            let previous = self.pieces.range(..=start).next_back();
            let known_end = previous.map_or(self.offset, |(at, piece)| at + piece.len() as u64);
            if known_end > start {
                let known_length = data.len().min((known_end - start) as usize);
                data.advance(known_length);
                start += known_length as u64;
                continue;
            }
            let gap = self.pieces.range(start..).next().map_or(u64::MAX, |(at, _)| at - start);
            let piece = data.split_to((data.len() as u64).min(gap) as usize);
            let length = piece.len();
            new_count += length;
            if start == self.offset {
                self.offset += length as u64;
                emit(piece);
                while let Some(entry) =
                    self.pieces.first_entry().filter(|entry| *entry.key() == self.offset)
                {
                    self.offset += entry.get().len() as u64;
                    emit(entry.remove());
                }
            } else {
                // A slice would keep the memory of its whole packet, up to 64 KB.
                self.pieces.insert(start, Bytes::copy_from_slice(&piece));
            }
            start += length as u64;
        }
        new_count
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn overlapping_pieces_give_each_byte_once_and_in_order(
            pieces in prop::collection::vec((0..200usize, 0..56usize), 0..80),
        ) {
            let source: Bytes = (0..=255).collect();
            let (mut reassembler, mut output, mut seen) = (Reassembler::default(), Vec::new(), [false; 257]);
            for (start, length) in pieces {
                let range = start..start + length;
                let expected_count = seen[range.clone()].iter().filter(|&&seen| !seen).count();
                seen[range.clone()].fill(true);
                let new_count = reassembler.insert(start as u64, source.slice(range), |piece| output.extend(piece));
                prop_assert_eq!(new_count, expected_count);
                prop_assert_eq!(&output[..], &source[..seen.iter().position(|seen| !seen).unwrap()]);
            }
        }
    }
}
