//! The bytes of a stream that are in order, and wait for the application's socket.
//!
//! They stay in their decrypted packets, so that the socket's `write` is their only copy. A slice
//! keeps the memory of its whole packet, so the owner copies what the socket does not take soon.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

/// The most slices of a stream's readable bytes, which one `writev` takes.
pub const MAX_STREAM_SLICES: usize = 16;
/// The copied bytes take the other two.
const MAX_BORROWED_SLICES: usize = MAX_STREAM_SLICES - 2;

/// It holds no memory while it is empty.
#[derive(Default)]
pub(crate) struct ReadableBytes {
    length: usize,
    copied: VecDeque<u8>,
    /// The slices of packets that follow `copied`.
    borrowed: SmallVec<[Bytes; 1]>,
}

impl From<Vec<u8>> for ReadableBytes {
    fn from(bytes: Vec<u8>) -> Self {
        Self { length: bytes.len(), copied: bytes.into(), borrowed: SmallVec::new() }
    }
}

impl ReadableBytes {
    pub(crate) fn get_length(&self) -> usize {
        self.length
    }

    /// The allocated bytes beyond the length.
    pub(crate) fn get_spare_capacity(&self) -> usize {
        self.copied.capacity() - self.copied.len()
    }

    pub(crate) fn push_slice(&mut self, slice: Bytes) {
        if self.borrowed.len() == MAX_BORROWED_SLICES {
            self.release_packets();
        }
        self.length += slice.len();
        self.borrowed.push(slice);
    }

    /// Copies the borrowed slices, so that their packets can be freed.
    pub(crate) fn release_packets(&mut self) {
        self.copied.reserve(self.length - self.copied.len());
        for slice in std::mem::take(&mut self.borrowed) {
            self.copied.extend(&slice[..]);
        }
    }

    /// The bytes in consecutive slices, followed by empty ones.
    pub(crate) fn get_slices(&self) -> [&[u8]; MAX_STREAM_SLICES] {
        let copied = <[_; 2]>::from(self.copied.as_slices()).into_iter();
        let parts = copied.filter(|it| !it.is_empty()).chain(self.borrowed.iter().map(|it| &**it));
        let mut slices = [&[][..]; MAX_STREAM_SLICES];
        slices.iter_mut().zip(parts).for_each(|(slice, part)| *slice = part);
        slices
    }

    /// The bytes in one slice.
    pub(crate) fn make_contiguous(&mut self) -> &[u8] {
        if self.copied.is_empty() && self.borrowed.len() == 1 {
            return &self.borrowed[0];
        }
        self.release_packets();
        self.copied.make_contiguous()
    }

    /// Removes at most `length` bytes, and returns their number.
    pub(crate) fn consume(&mut self, length: usize) -> usize {
        if length >= self.length {
            return std::mem::take(self).length;
        }
        let mut remaining = length - self.copied.drain(..length.min(self.copied.len())).len();
        self.borrowed.retain_mut(|slice| {
            let count = remaining.min(slice.len());
            remaining -= count;
            slice.advance(count);
            !slice.is_empty()
        });
        self.length -= length;
        length
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slices_hold_every_unconsumed_byte_in_order(
            steps in prop::collection::vec((0..12u8, 1..40usize), 0..200),
        ) {
            let (mut readable, mut expected) = (ReadableBytes::default(), VecDeque::<u8>::new());
            let mut source = (0..251).cycle();
            for (action, length) in steps {
                match action {
                    0 => {
                        let expected_count = expected.drain(..expected.len().min(4 * length)).len();
                        prop_assert_eq!(readable.consume(4 * length), expected_count);
                    }
                    1 if length < 10 => readable.release_packets(),
                    1 if length < 20 => prop_assert_eq!(&expected, &readable.make_contiguous()),
                    _ => {
                        let slice = Bytes::from_iter(source.by_ref().take(length));
                        expected.extend(&slice[..]);
                        readable.push_slice(slice);
                    }
                }
                prop_assert_eq!(readable.get_length(), expected.len());
                prop_assert_eq!(&expected, &readable.get_slices().concat());
            }
        }
    }

    #[test]
    fn bytes_stay_in_their_packet_until_it_is_released() {
        let (mut readable, packet) = (ReadableBytes::default(), Bytes::from(vec![7; 100]));
        readable.push_slice(packet.slice(10..60));
        readable.consume(20);
        assert_eq!(readable.get_slices()[0].as_ptr(), packet[30..].as_ptr());
        readable.release_packets();
        assert!(packet.is_unique());
        assert_eq!(readable.get_slices()[0], [7; 30]);
    }
}
