//! The thread that returns freed memory to the kernel (`journal/memory.md`), or moves the large heap
//! of a busy gateway to huge pages (`journal/huge-pages.md`).
//!
//! mimalloc would return it during later allocations. That stalls a worker, and a gateway that idles
//! after a burst would keep the burst's pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::allocator::{self, HugePages};
use crate::clock::read_cpu_time;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Growth by this many pages (4 MiB at 4 KiB each) between two polls is a burst. Every poll of the
/// following `BURST_DURATION` releases memory, because the same bytes then fill the sockets too.
const BURST_PAGE_COUNT: usize = 1024;
const BURST_DURATION: Duration = Duration::from_secs(3);
/// The time between releases otherwise. Each costs the workers a page fault per page that they reuse.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// Huge pages pay from this many allocated bytes, and this average of the cores in use.
const MIN_LARGE_HEAP: usize = 48 << 20;
const MIN_BUSY_CORES: f64 = 0.3;
/// They may raise the resident bytes above the allocated ones by their amount, and by at most this.
const MAX_EXCESS_LENGTH: usize = 128 << 20;

pub(super) fn start_memory_thread() -> io::Result<()> {
    allocator::disable_automatic_purging();
    let statistics = File::open("/proc/self/statm").ok();
    let (mut previous_count, mut burst_at, mut released_at) = (0, Instant::now(), Instant::now());
    let (mut cpu_time, mut core_count, mut huge_pages) =
        (read_cpu_time(), 0.0, HugePages::default());
    let manage_memory = move || loop {
        thread::sleep(POLL_INTERVAL);
        allocator::request_thread_collections();
        let page_count = statistics.as_ref().and_then(count_anonymous_pages).unwrap_or(0);
        if page_count > std::mem::replace(&mut previous_count, page_count) + BURST_PAGE_COUNT {
            burst_at = Instant::now();
        }
        let previous_time = std::mem::replace(&mut cpu_time, read_cpu_time());
        core_count +=
            ((cpu_time - previous_time).div_duration_f64(POLL_INTERVAL) - core_count) / 8.0;
        let allocated_length =
            allocator::get_allocated_length().filter(|_| core_count >= MIN_BUSY_CORES);
        let resident_length = page_count * rustix::param::page_size();
        if let Some(length) = allocated_length.and_then(|it| compute_allowance(it, resident_length))
        {
            huge_pages.collapse_regions(length);
        } else if burst_at.elapsed() < BURST_DURATION || released_at.elapsed() >= RELEASE_INTERVAL {
            allocator::release_free_pages();
            (released_at, huge_pages) = (Instant::now(), HugePages::default());
        }
    };
    thread::Builder::new().name("memory".to_owned()).spawn(manage_memory).map(drop)
}

/// The bytes that huge pages may add, or `None` if the heap should return its free pages, which splits
/// them. That needs half as much excess again, so that the two do not alternate.
fn compute_allowance(allocated_length: usize, resident_length: usize) -> Option<usize> {
    let excess_length = allocated_length.min(MAX_EXCESS_LENGTH);
    (allocated_length >= MIN_LARGE_HEAP
        && resident_length <= allocated_length + excess_length / 2 * 3)
        .then(|| (allocated_length + excess_length).saturating_sub(resident_length))
}

/// The resident pages, without those of files and of the receive rings.
fn count_anonymous_pages(statistics: &File) -> Option<usize> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut counts = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse::<usize>);
    let (resident_count, shared_count) = (counts.nth(1)?.ok()?, counts.next()?.ok()?);
    resident_count.checked_sub(shared_count)
}

#[test]
fn only_a_large_heap_gets_huge_pages_and_only_within_its_excess() {
    let cases = [
        (47, 47, None),
        (80, 90, Some(70)),
        (80, 190, Some(0)),
        (80, 201, None),
        (700, 720, Some(108)),
        (700, 893, None),
    ];
    for (allocated_mib, resident_mib, expected_mib) in cases {
        let allowance = compute_allowance(allocated_mib << 20, resident_mib << 20);
        assert_eq!(allowance.map(|it| it >> 20), expected_mib, "{allocated_mib}, {resident_mib}");
    }
}
