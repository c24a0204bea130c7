//! The allocator. mimalloc takes less CPU time, and the C library's takes less memory, so a shop
//! changes to that one (`journal/shop-memory.md`).
#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

static USES_SYSTEM: AtomicBool = AtomicBool::new(false);

/// The global allocator of a program that runs gateways.
pub struct Allocator;

/// Takes every later allocation from the C library.
pub(crate) fn select_system_allocator() {
    USES_SYSTEM.store(true, Ordering::Relaxed);
}

/// Stops mimalloc from returning free pages to the kernel. It does that on whichever thread allocates
/// next, which stalled the lab's hosted shops for 0.1 s after each overload. Call it before any
/// thread starts.
pub fn disable_page_purging() {
    // SAFETY: the function stores one integer. The value -1 turns purging off.
    unsafe { mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, -1) };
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
