//! The bytes of a stream from the application's write until their acknowledgement.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, IoSliceMut, Read};
use std::ops::Range;

use smallvec::SmallVec;

/// Bytes are kept in blocks, so that memory follows the backlog and growth copies nothing.
const BLOCK_SIZE: usize = if cfg!(test) { 16 } else { 8 << 10 };
/// The most unused blocks that a thread keeps: the bytes of two reports on a fast flow.
const MAX_SPARE_BLOCKS: usize = 64;

thread_local! {
    /// A read needs initialized memory, and these blocks provide it without a `memset`.
    static SPARE_BLOCKS: RefCell<Vec<Box<[u8]>>> = RefCell::default();
}

/// Frees this thread's unused blocks, each of which keeps a page of the allocator resident.
pub(crate) fn release_spare_blocks() {
    SPARE_BLOCKS.take();
}

/// A shorter run of unsent bytes before a taken range would become a short packet of its own.
const MIN_GAP: u64 = if cfg!(test) { 8 } else { 1400 };

/// Whether `skip` is ignored. A faster path that owes a flow less than a packet can take seconds to
/// reach it.
pub(crate) fn takes_first_bytes(skip: usize) -> bool {
    (skip as u64) < MIN_GAP
}

#[derive(Default)]
pub(crate) struct SendBuffer {
    /// Every byte before this offset is acknowledged.
    start: u64,
    end: u64,
    /// All but the last are full. Each has `BLOCK_SIZE` bytes, except the only one of a short write.
    blocks: VecDeque<Box<[u8]>>,
    /// The offset of the first byte of the first block.
    blocks_start: u64,
    /// Sorted, disjoint ranges that no subflow holds.
    unsent: VecDeque<Range<u64>>,
    unsent_length: usize,
    /// The last bytes, which are not in `unsent` yet.
    withheld_length: usize,
    /// Whether any byte may have left the gateway.
    is_transmitted: bool,
}

impl SendBuffer {
    /// A buffer that holds `data` from the offset `start`, and has the ranges `unsent` left to send.
    pub(crate) fn from_parts(start: u64, data: &[u8], unsent: Vec<Range<u64>>) -> Self {
        let mut buffer = Self { start, end: start, blocks_start: start, ..Self::default() };
        buffer.append(data);
        buffer.unsent_length = unsent.iter().map(|range| (range.end - range.start) as usize).sum();
        buffer.unsent = unsent.into();
        buffer.is_transmitted = buffer.end > 0;
        buffer
    }

    /// Withholds the last `length` bytes again, if they are the last range of [`iter_unsent`](Self::iter_unsent).
    pub(crate) fn restore_withheld(&mut self, length: usize) {
        let range = self.end.saturating_sub(length as u64)..self.end;
        if length > 0 && self.unsent.pop_back_if(|last| *last == range).is_some() {
            self.unsent_length -= length;
            self.withheld_length = length;
        }
    }

    /// The unsent ranges, and the withheld one.
    pub(crate) fn iter_unsent(&self) -> impl Iterator<Item = Range<u64>> {
        let withheld = self.end - self.withheld_length as u64..self.end;
        self.unsent.iter().cloned().chain((!withheld.is_empty()).then_some(withheld))
    }

    pub(crate) fn get_start(&self) -> u64 {
        self.start
    }

    pub(crate) fn get_end(&self) -> u64 {
        self.end
    }

    pub(crate) fn get_length(&self) -> usize {
        (self.end - self.start) as usize
    }

    pub(crate) fn get_unsent_length(&self) -> usize {
        self.unsent_length
    }

    pub(crate) fn is_transmitted(&self) -> bool {
        self.is_transmitted
    }

    pub(crate) fn get_withheld_length(&self) -> usize {
        self.withheld_length
    }

    pub(crate) fn append(&mut self, data: &[u8]) {
        self.append_withheld(data);
        self.release_withheld(usize::MAX);
    }

    /// Makes at most `max_length` withheld bytes unsent.
    pub(crate) fn release_withheld(&mut self, max_length: usize) {
        let start = self.end - self.withheld_length as u64;
        let length = self.withheld_length.min(max_length);
        self.withheld_length -= length;
        self.mark_unsent(start..start + length as u64);
    }

    /// Appends bytes that cannot be taken before [`release_withheld`](Self::release_withheld).
    pub(crate) fn append_withheld(&mut self, mut data: &[u8]) {
        let length = data.len();
        self.read_withheld(&mut data, length).expect("reading a slice cannot fail");
    }

    /// Like [`append_withheld`](Self::append_withheld), with one vectored read of at most
    /// `max_length` bytes straight into the blocks. Returns the result of that read.
    pub(crate) fn read_withheld(
        &mut self,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        let used_length = (self.end - self.blocks_start) as usize % BLOCK_SIZE;
        let tail_length = (BLOCK_SIZE - used_length) % BLOCK_SIZE;
        let count_new_blocks =
            |length: usize| length.saturating_sub(tail_length).div_ceil(BLOCK_SIZE);
        SPARE_BLOCKS.with_borrow_mut(|spare_blocks| {
            let allocate_block = || vec![0; BLOCK_SIZE].into_boxed_slice();
            if let Some(short) = self.blocks.back_mut().filter(|last| last.len() < BLOCK_SIZE) {
                let mut block = spare_blocks.pop().unwrap_or_else(allocate_block);
                block[..short.len()].copy_from_slice(short);
                *short = block;
            }
            spare_blocks
                .resize_with(spare_blocks.len().max(count_new_blocks(max_length)), allocate_block);
            let tail = self.blocks.back_mut().filter(|_| tail_length > 0);
            let tail = tail.map(|last| &mut last[used_length..]);
            let targets = tail.into_iter().chain(spare_blocks.iter_mut().rev().map(|it| &mut **it));
            let mut slices = SmallVec::<[_; 16]>::new();
            let mut remaining_length = max_length;
            for target in targets.take(usize::from(tail_length > 0) + count_new_blocks(max_length))
            {
                let length = target.len().min(remaining_length);
                remaining_length -= length;
                slices.push(IoSliceMut::new(&mut target[..length]));
            }
            let result = source.read_vectored(&mut slices);
            drop(slices);
            let length = *result.as_ref().unwrap_or(&0);
            let first_index = spare_blocks.len() - count_new_blocks(length);
            self.blocks.extend(spare_blocks.drain(first_index..).rev());
            self.end += length as u64;
            self.withheld_length += length;
            // Thousands of flows with one short request each must not hold a block each.
            let stored_length = (self.end - self.blocks_start) as usize;
            if (1..BLOCK_SIZE / 2).contains(&stored_length) && (used_length == 0 || length == 0) {
                let short = self.blocks[0][..stored_length].into();
                spare_blocks.push(std::mem::replace(&mut self.blocks[0], short));
            }
            spare_blocks.truncate(MAX_SPARE_BLOCKS);
            result
        })
    }

    /// Takes at most `max_length` consecutive unsent bytes, after the first `skip` unsent bytes.
    pub(crate) fn take_unsent(&mut self, skip: usize, max_length: usize) -> Option<Range<u64>> {
        if skip >= self.unsent_length || max_length == 0 {
            return None;
        }
        let (mut index, mut skip) = (0, if takes_first_bytes(skip) { 0 } else { skip as u64 });
        while skip >= self.unsent[index].end - self.unsent[index].start {
            skip -= self.unsent[index].end - self.unsent[index].start;
            index += 1;
        }
        let whole = self.unsent[index].clone();
        let start = if skip < MIN_GAP { whole.start } else { whole.start + skip };
        let taken = start..whole.end.min(start + max_length as u64);
        match (whole.start < taken.start, taken.end < whole.end) {
            (false, false) => drop(self.unsent.remove(index)),
            (false, true) => self.unsent[index].start = taken.end,
            (true, has_tail) => {
                self.unsent[index].end = taken.start;
                if has_tail {
                    self.unsent.insert(index + 1, taken.end..whole.end);
                }
            }
        }
        self.unsent_length -= (taken.end - taken.start) as usize;
        self.is_transmitted = true;
        Some(taken)
    }

    /// Returns a taken range to the unsent bytes. Returns its length without acknowledged bytes.
    pub(crate) fn mark_unsent(&mut self, range: Range<u64>) -> usize {
        let range = range.start.max(self.start)..range.end;
        if range.is_empty() {
            return 0;
        }
        let length = (range.end - range.start) as usize;
        self.unsent_length += length;
        let index = self.unsent.partition_point(|other| other.start < range.start);
        match index.checked_sub(1).filter(|&previous| self.unsent[previous].end == range.start) {
            Some(previous) => self.unsent[previous].end = range.end,
            None => self.unsent.insert(index, range),
        }
        length
    }

    /// Appends the bytes of a range that is not acknowledged.
    pub(crate) fn copy_range(&self, range: Range<u64>, output: &mut Vec<u8>) {
        let mut position = (range.start - self.blocks_start) as usize;
        let end = (range.end - self.blocks_start) as usize;
        while position < end {
            let tail = &self.blocks[position / BLOCK_SIZE][position % BLOCK_SIZE..];
            let length = tail.len().min(end - position);
            output.extend_from_slice(&tail[..length]);
            position += length;
        }
    }

    /// Copies the blocks from `offset` on to new allocations, and subtracts their bytes from `budget`.
    /// Returns the offset of the next block if `budget` has reached 0 first.
    pub(crate) fn reallocate_blocks(&mut self, offset: u64, budget: &mut usize) -> Option<u64> {
        let first_index = offset.saturating_sub(self.blocks_start) as usize / BLOCK_SIZE;
        for (index, block) in self.blocks.iter_mut().enumerate().skip(first_index) {
            if *budget == 0 {
                return Some(self.blocks_start + (index * BLOCK_SIZE) as u64);
            }
            *budget = budget.saturating_sub(block.len());
            *block = block.clone();
        }
        None
    }

    /// Releases the bytes before `offset`, which is at most the end. Returns their number.
    pub(crate) fn acknowledge(&mut self, offset: u64) -> usize {
        let length = offset.saturating_sub(self.start) as usize;
        self.start += length as u64;
        self.withheld_length = self.withheld_length.min(self.get_length());
        while let Some(first) = self.unsent.front_mut().filter(|first| first.start < offset) {
            self.unsent_length -= (first.end.min(offset) - first.start) as usize;
            first.start = offset;
            if first.end <= offset {
                self.unsent.pop_front();
            }
        }
        while self.end.min(self.blocks_start + BLOCK_SIZE as u64) <= self.start
            && let Some(block) = self.blocks.pop_front()
        {
            self.blocks_start = self.end.min(self.blocks_start + BLOCK_SIZE as u64);
            SPARE_BLOCKS.with_borrow_mut(|spare_blocks| {
                if block.len() == BLOCK_SIZE && spare_blocks.len() < MAX_SPARE_BLOCKS {
                    spare_blocks.push(block);
                }
            });
        }
        length
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn short_write_holds_no_whole_block_after_a_read_without_bytes() {
        let mut buffer = SendBuffer::default();
        buffer.append(b"pay");
        assert_eq!(buffer.read_withheld(&mut io::empty(), 100).unwrap(), 0);
        assert_eq!(buffer.blocks, [Box::from(*b"pay")]);
    }

    proptest! {
        #[test]
        fn every_unacknowledged_byte_is_unsent_or_taken_exactly_once(
            steps in prop::collection::vec((0..5u8, 0..60usize, 1..40usize), 0..200),
        ) {
            let (mut buffer, mut taken) = (SendBuffer::default(), Vec::new());
            for (operation, a, b) in steps {
                match operation {
                    0 => {
                        let bytes = Vec::from_iter((buffer.get_end()..).take(a).map(|offset| offset as u8));
                        prop_assert_eq!(buffer.read_withheld(&mut &bytes[..], 2 * b).unwrap(), a.min(2 * b));
                        buffer.release_withheld(usize::MAX);
                    }
                    1 => if let Some(range) = buffer.take_unsent(a, b) {
                        let mut bytes = Vec::new();
                        buffer.copy_range(range.clone(), &mut bytes);
                        prop_assert!(bytes.into_iter().eq(range.clone().map(|offset| offset as u8)));
                        taken.push(range);
                    },
                    2 if !taken.is_empty() => drop(buffer.mark_unsent(taken.swap_remove(a % taken.len()))),
                    3 => drop(buffer.reallocate_blocks(buffer.get_start() + a as u64, &mut { b })),
                    _ => drop(buffer.acknowledge((buffer.get_start() + b as u64 / 4).min(buffer.get_end()))),
                }
                let memory: usize = buffer.blocks.iter().map(|block| block.len()).sum();
                prop_assert!(memory <= buffer.get_length().min(1) * (buffer.get_length() + 2 * BLOCK_SIZE));
                let unsent = buffer.unsent.iter().cloned().flatten();
                prop_assert_eq!(unsent.clone().count(), buffer.get_unsent_length());
                let mut offsets: Vec<_> = taken.iter().cloned().flatten().filter(|&offset| offset >= buffer.start).chain(unsent).collect();
                offsets.sort_unstable();
                prop_assert!(offsets.into_iter().eq(buffer.get_start()..buffer.get_end()));
            }
        }
    }
}
