//! The thread that returns freed memory to the kernel (`journal/memory.md`).
//!
//! mimalloc would return it during later allocations. That stalls a worker, and a gateway that idles
//! after a burst would keep the burst's pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::allocator;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Growth by this many pages (4 MiB at 4 KiB each) between two polls is a burst. Every poll of the
/// following `BURST_DURATION` releases memory, because the same bytes then fill the sockets too.
const BURST_PAGE_COUNT: usize = 1024;
const BURST_DURATION: Duration = Duration::from_secs(3);
/// The time between releases otherwise. Each costs the workers a page fault per page that they reuse.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn start_memory_thread() -> io::Result<()> {
    allocator::disable_automatic_purging();
    let statistics = File::open("/proc/self/statm").ok();
    let (mut previous_count, mut burst_at, mut released_at) = (0, Instant::now(), Instant::now());
    let manage_memory = move || loop {
        thread::sleep(POLL_INTERVAL);
        allocator::request_thread_collections();
        let page_count = statistics.as_ref().and_then(count_anonymous_pages).unwrap_or(0);
        if page_count > std::mem::replace(&mut previous_count, page_count) + BURST_PAGE_COUNT {
            burst_at = Instant::now();
        }
        if burst_at.elapsed() < BURST_DURATION || released_at.elapsed() >= RELEASE_INTERVAL {
            allocator::release_free_pages();
            released_at = Instant::now();
        }
    };
    thread::Builder::new().name("memory".to_owned()).spawn(manage_memory).map(drop)
}

/// The resident pages, without those of files and of the receive rings.
fn count_anonymous_pages(statistics: &File) -> Option<usize> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut counts = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse::<usize>);
    let (resident_count, shared_count) = (counts.nth(1)?.ok()?, counts.next()?.ok()?);
    resident_count.checked_sub(shared_count)
}
