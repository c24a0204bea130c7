//! Cache hints. A hub's state for hundreds of shops does not stay in the L2 cache between packets.

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load `value` into the cache, so that its misses overlap with others. It does nothing
/// on processors other than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_span(value, value);
}

/// Like [`prefetch_value`], for the fields from `first` to `last` of one `repr(C)` structure.
#[inline]
pub fn prefetch_span<First: ?Sized, Last: ?Sized>(first: &First, last: &Last) {
    let start = std::ptr::from_ref(first).cast::<i8>();
    let size = std::ptr::from_ref(last).addr() + size_of_val(last) - start.addr();
    (0..size.div_ceil(CACHE_LINE_SIZE))
        .for_each(|index| prefetch_line(start.wrapping_add(index * CACHE_LINE_SIZE)));
    if size > align_of_val(first) {
        prefetch_line(start.wrapping_add(size - 1));
    }
}

/// Like [`prefetch_value`], for the first `byte_count` bytes of a value that starts a cache line.
#[inline]
pub fn prefetch_start<T>(value: &T, byte_count: usize) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    (0..byte_count).step_by(CACHE_LINE_SIZE).for_each(|it| prefetch_line(start.wrapping_add(it)));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
