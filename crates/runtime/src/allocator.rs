//! The allocator. mimalloc takes less CPU time, and the C library's takes less memory, so a shop
//! changes to that one (`journal/shop-memory.md`).
#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

static USES_SYSTEM: AtomicBool = AtomicBool::new(false);

/// The global allocator of a program that runs gateways.
pub struct Allocator;

/// Takes every later allocation from the C library.
pub(crate) fn select_system_allocator() {
    USES_SYSTEM.store(true, Ordering::Relaxed);
}

/// Allows or forbids new transparent huge pages in mimalloc's first arena, which holds 1 GiB.
/// mimalloc forbids them at the start, and a shop never gets them.
pub(crate) fn set_huge_pages(is_enabled: bool) {
    if is_system_selected() {
        return;
    }
    _ = nix::sys::prctl::set_thp_disable(!is_enabled);
    let block = std::hint::black_box(Box::new(0u8));
    if is_enabled && let Some(arena) = find_mapping(std::ptr::from_ref(&*block).addr()) {
        // SAFETY: the advice changes no content of the mapping. A kernel without huge pages rejects it.
        unsafe { libc::madvise(arena.start as *mut _, arena.len(), libc::MADV_HUGEPAGE) };
    }
}

/// The addresses of the mapping that contains `address`.
fn find_mapping(address: usize) -> Option<Range<usize>> {
    std::fs::read_to_string("/proc/self/maps").ok()?.lines().find_map(|line| {
        let mut bounds = line.split(['-', ' ']).map(|word| usize::from_str_radix(word, 16).ok());
        Some(bounds.next()??..bounds.next()??).filter(|range| range.contains(&address))
    })
}

/// Leaves mimalloc's free pages resident until `release_free_pages`. By default, whichever thread
/// allocates next returns them to the kernel, which took up to 0.1 s after an overload.
pub fn disable_automatic_purging() {
    // A negative delay would disable `release_free_pages` too.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, libc::c_long::MAX);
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
        unsafe { if is_system_selected() { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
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
        unsafe {
            if is_system_block(block) {
                System.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}
