//! The thread that returns freed memory to the kernel (`journal/memory.md`).
//!
//! mimalloc does that only during later allocations, so a gateway that idles after a burst would
//! keep the burst's pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{io, thread};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Growth by this many pages (4 MiB at 4 KiB each) between two polls is a burst. Every poll of the
/// following `BURST_DURATION` releases memory, because the same bytes then fill the sockets too.
const BURST_PAGE_COUNT: usize = 1024;
const BURST_DURATION: Duration = Duration::from_secs(3);
/// The time between releases otherwise. Each costs the workers a page fault per page that they reuse.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn start_release_thread() -> io::Result<()> {
    let statistics = File::open("/proc/self/statm").ok();
    let (mut previous_count, mut burst_at, mut released_at) = (0, Instant::now(), Instant::now());
    let release_memory = move || loop {
        thread::sleep(POLL_INTERVAL);
        let page_count = statistics.as_ref().and_then(count_resident_pages).unwrap_or(0);
        if page_count > std::mem::replace(&mut previous_count, page_count) + BURST_PAGE_COUNT {
            burst_at = Instant::now();
        }
        if burst_at.elapsed() < BURST_DURATION || released_at.elapsed() >= RELEASE_INTERVAL {
            crate::allocator::release_free_pages();
            released_at = Instant::now();
        }
    };
    thread::Builder::new().name("memory".to_owned()).spawn(release_memory).map(drop)
}

fn count_resident_pages(statistics: &File) -> Option<usize> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}
