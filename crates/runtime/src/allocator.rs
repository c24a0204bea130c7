//! The allocator. mimalloc takes less CPU time, and the C library's takes less memory, so a shop
//! changes to that one (`journal/shop-memory.md`).
#![expect(unsafe_code)]

mod huge_pages;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU32, Ordering};

use mimalloc::MiMalloc;

pub(crate) use self::huge_pages::HugePages;

/// The collections after which mimalloc frees the last empty page of a size class.
const RETIRE_CYCLES: u32 = 32;
/// A thread adds its allocations to [`ALLOCATED_LENGTH`] in steps of this many bytes.
const COUNTING_STEP: usize = 256 << 10;

static ALLOCATED_LENGTH: AtomicIsize = AtomicIsize::new(0);
static USES_SYSTEM: AtomicBool = AtomicBool::new(false);
/// Counts the calls of [`request_thread_collections`].
static REQUEST_COUNT: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// The value of [`REQUEST_COUNT`] at this thread's latest collection.
    static COLLECTED_COUNT: Cell<u32> = const { Cell::new(0) };
    /// The bytes that this thread has not added to [`ALLOCATED_LENGTH`].
    static UNCOUNTED_LENGTH: Cell<isize> = const { Cell::new(0) };
}

/// The global allocator of a program that runs gateways.
pub struct Allocator;

/// Takes every later allocation from the C library.
pub(crate) fn select_system_allocator() {
    USES_SYSTEM.store(true, Ordering::Relaxed);
}

/// Leaves mimalloc's free pages resident until `release_free_pages`. By default, whichever thread
/// allocates next returns them to the kernel, which took up to 0.1 s after an overload.
pub fn disable_automatic_purging() {
    // A negative delay would disable `release_free_pages` too.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, libc::c_long::MAX);
}

/// Makes each thread collect its empty pages at its next allocation. mimalloc keeps them per thread
/// and size class, where no other thread can release them, for up to [`RETIRE_CYCLES`] collections.
pub(crate) fn request_thread_collections() {
    REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// A thread that has slept makes up for the requests that it has missed. A forced collection would
/// need no repetition, but would purge the whole heap on this thread.
fn collect_if_requested() {
    let count = REQUEST_COUNT.load(Ordering::Relaxed);
    if COLLECTED_COUNT.get() != count {
        let missed_count = count.wrapping_sub(COLLECTED_COUNT.replace(count));
        (0..missed_count.min(RETIRE_CYCLES)).for_each(|_| mimalloc::collect(false));
    }
}

/// Returns the free pages of both allocators to the kernel.
pub(crate) fn release_free_pages() {
    mimalloc::collect(true);
    #[cfg(target_env = "gnu")]
    if is_system_selected() {
        // SAFETY: the function has no precondition.
        unsafe { libc::malloc_trim(0) };
    }
}

/// The bytes of all live blocks, or `None` if they are the C library's.
pub(crate) fn get_allocated_length() -> Option<usize> {
    (!is_system_selected()).then(|| ALLOCATED_LENGTH.load(Ordering::Relaxed).max(0) as usize)
}

fn add_allocated_length(change: isize) {
    let length = UNCOUNTED_LENGTH.get().wrapping_add(change);
    if length.unsigned_abs() < COUNTING_STEP {
        UNCOUNTED_LENGTH.set(length);
    } else {
        UNCOUNTED_LENGTH.set(0);
        ALLOCATED_LENGTH.fetch_add(length, Ordering::Relaxed);
    }
}

fn is_system_selected() -> bool {
    USES_SYSTEM.load(Ordering::Relaxed)
}

fn is_system_block(block: *mut u8) -> bool {
    // SAFETY: the function takes any address.
    is_system_selected() && !unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each block returns to the allocator that it came from, with the caller's arguments.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        collect_if_requested();
        add_allocated_length(layout.size() as isize);
        unsafe { if is_system_selected() { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add_allocated_length(layout.size() as isize);
        unsafe {
            if is_system_selected() {
                System.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        add_allocated_length(-(layout.size() as isize));
        unsafe {
            if is_system_block(block) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        add_allocated_length(size as isize - layout.size() as isize);
        unsafe {
            if is_system_block(block) {
                System.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn is_resident(address: usize) -> bool {
        let (page, mut state) = (address - address % rustix::param::page_size(), 0u8);
        // SAFETY: the kernel writes one byte for the one page.
        unsafe { libc::mincore(page as *mut _, 1, &raw mut state) == 0 && state & 1 == 1 }
    }

    /// Runs `action` on a new thread, as the memory thread would.
    fn run_on_other_thread(action: impl FnOnce() + Send) {
        thread::scope(|scope| scope.spawn(action).join().unwrap());
    }

    #[test]
    fn empty_pages_of_another_thread_return_to_the_kernel() {
        disable_automatic_purging();
        let layouts = (8..18).map(|shift| Layout::from_size_align(1 << shift, 8).unwrap());
        // SAFETY: no size is 0, and each block is written within its size and freed once.
        let blocks = Vec::from_iter(layouts.map(|layout| unsafe {
            let block = Allocator.alloc(layout);
            block.write_bytes(1, layout.size());
            (block as usize, layout)
        }));
        let free_blocks = |blocks: &[(usize, Layout)]| {
            // SAFETY: as above.
            blocks
                .iter()
                .for_each(|&(block, it)| unsafe { Allocator.dealloc(block as *mut _, it) });
        };
        // mimalloc retires a page that its own thread empties, and does not notice another's frees.
        let (local_blocks, remote_blocks) = blocks.split_at(blocks.len() / 2);
        free_blocks(local_blocks);
        run_on_other_thread(|| free_blocks(remote_blocks));
        (0..RETIRE_CYCLES).for_each(|_| request_thread_collections());
        // SAFETY: as above.
        unsafe { Allocator.dealloc(Allocator.alloc(Layout::new::<u8>()), Layout::new::<u8>()) };
        run_on_other_thread(release_free_pages);
        // The one byte, and the allocator's data of the new threads, may reuse pages.
        let resident_count = blocks.iter().filter(|(block, _)| is_resident(*block)).count();
        assert!(resident_count <= 2, "{resident_count} of {} blocks are resident", blocks.len());
    }
}
