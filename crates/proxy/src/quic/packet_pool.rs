//! Reuses the buffers of received packets. An allocation costs a busy gateway several cache misses,
//! and page faults after the allocator has released free pages.

use std::cell::RefCell;

use bytes::BytesMut;

/// Capacities are powers of two from this.
const MIN_CAPACITY: usize = 2 << 10;
/// The number of capacities that are kept, which covers the largest packet that a peer sends.
const CAPACITY_COUNT: usize = 6;
/// The most buffers of each capacity that a thread keeps: 4 MB in all.
const MAX_BUFFER_COUNT: usize = 32;

thread_local! {
    /// By capacity, the empty remainders of buffers. Their packets may still be in use.
    static BUFFERS: RefCell<[Vec<BytesMut>; CAPACITY_COUNT]> = RefCell::default();
}

/// Frees this thread's unused buffers.
pub(crate) fn release_spare_buffers() {
    BUFFERS.take();
}

/// Returns an empty buffer for at least `length` bytes.
pub(super) fn take_buffer(length: usize) -> BytesMut {
    let capacity = length.next_power_of_two().max(MIN_CAPACITY);
    let spare = BUFFERS.with_borrow_mut(|buffers| {
        let buffers = buffers.get_mut(compute_list_index(capacity))?;
        let index = buffers.iter_mut().rposition(|buffer| buffer.try_reclaim(capacity))?;
        Some(buffers.remove(index))
    });
    spare.unwrap_or_else(|| BytesMut::with_capacity(capacity))
}

/// Returns the bytes in `buffer`, which is reused once they have been dropped.
pub(super) fn split_packet(mut buffer: BytesMut) -> BytesMut {
    let index = compute_list_index(buffer.capacity());
    let packet = buffer.split();
    BUFFERS.with_borrow_mut(|buffers| {
        let Some(buffers) = buffers.get_mut(index) else { return };
        if buffers.len() == MAX_BUFFER_COUNT {
            buffers.remove(0);
        }
        buffers.push(buffer);
    });
    packet
}

fn compute_list_index(capacity: usize) -> usize {
    (capacity / MIN_CAPACITY).ilog2() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_packet(byte: u8) -> BytesMut {
        let mut buffer = take_buffer(5000);
        buffer.resize(5000, byte);
        split_packet(buffer)
    }

    #[test]
    fn buffer_is_reused_only_after_the_last_slice_of_its_packet_is_dropped() {
        let slice = make_packet(1).freeze().slice(..10);
        let (address, other) = (slice.as_ptr(), make_packet(2));
        assert_eq!((&slice[..], other[0]), (&[1; 10][..], 2));
        drop(slice);
        assert_eq!(make_packet(3).as_ptr(), address);
    }
}
