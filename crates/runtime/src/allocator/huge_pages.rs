//! Moves the densest parts of mimalloc's heap to huge pages (`journal/huge-pages.md`).
//!
//! The process has transparent huge pages disabled, because the kernel would fill sparse parts without a limit.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ffi::c_void;
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::prctl::set_thp_disable;

const REGION_SIZE: usize = 2 << 20;
/// A region with fewer resident bytes keeps its small pages.
const MIN_RESIDENT_LENGTH: usize = REGION_SIZE / 8;
/// A smaller anonymous mapping is no arena of mimalloc.
const MIN_ARENA_SIZE: usize = 32 << 20;
/// The least time between two searches for regions.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The most regions of one search, and the time after each in which a worker can have the core.
const MAX_COLLAPSE_COUNT: usize = 32;
const COLLAPSE_INTERVAL: Duration = Duration::from_millis(2);
/// From `linux/mman.h` of Linux 6.1.
const MADV_COLLAPSE: i32 = 25;

#[derive(Default)]
pub(crate) struct HugePages {
    /// The start addresses of the regions that need no further attempt.
    regions: BTreeSet<usize>,
    searched_at: Option<Instant>,
}

impl HugePages {
    /// Gives huge pages to the densest regions, as long as that adds at most `allowance` resident bytes.
    pub(crate) fn collapse_regions(&mut self, allowance: usize) {
        if self.searched_at.is_some_and(|time| time.elapsed() < SEARCH_INTERVAL) {
            return;
        }
        self.searched_at = Some(Instant::now());
        let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
        if !setting.is_ok_and(|it| !it.contains("[never]")) {
            return;
        }
        let mappings = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let arenas = mappings.lines().filter_map(parse_arena);
        let starts = arenas.flat_map(|it| it.step_by(REGION_SIZE));
        for start in select_regions(starts.filter(|it| !self.regions.contains(it)), allowance) {
            self.regions.insert(start);
            _ = set_thp_disable(false);
            // SAFETY: this advice changes no byte, and fails for an unmapped address.
            unsafe { libc::madvise(start as *mut c_void, REGION_SIZE, MADV_COLLAPSE) };
            _ = set_thp_disable(true);
            thread::sleep(COLLAPSE_INTERVAL);
        }
    }
}

/// Returns the whole regions of a line of `/proc/self/maps`, if it describes an arena.
fn parse_arena(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
    let range = start?.next_multiple_of(REGION_SIZE)..end? / REGION_SIZE * REGION_SIZE;
    (range.len() >= MIN_ARENA_SIZE).then_some(range)
}

/// Returns those of `starts` with the most resident bytes, whose other bytes fit `allowance`.
fn select_regions(starts: impl Iterator<Item = usize>, mut allowance: usize) -> Vec<usize> {
    let page_size = rustix::param::page_size();
    let mut states = vec![0u8; REGION_SIZE / page_size];
    let mut regions = Vec::from_iter(starts.filter_map(|start| {
        // SAFETY: the kernel writes one byte for each page of the region.
        let result =
            unsafe { libc::mincore(start as *mut c_void, REGION_SIZE, states.as_mut_ptr()) };
        let length = page_size * states.iter().filter(|it| *it & 1 == 1).count();
        (result == 0 && length >= MIN_RESIDENT_LENGTH).then_some((Reverse(length), start))
    }));
    regions.sort_unstable();
    let selection = regions.into_iter().map_while(|(Reverse(length), start)| {
        allowance = allowance.checked_sub(REGION_SIZE - length)?;
        Some(start)
    });
    selection.take(MAX_COLLAPSE_COUNT).collect()
}

#[test]
fn densest_regions_are_selected_within_the_allowance() {
    // mimalloc may have allowed the kernel to fill a region at its first page fault.
    set_thp_disable(true).unwrap();
    let mut memory = vec![0u8; 2 * MIN_ARENA_SIZE];
    let address = memory.as_ptr() as usize;
    let first = address.next_multiple_of(REGION_SIZE);
    for (index, length) in [(1, REGION_SIZE / 2), (2, 4096), (3, REGION_SIZE / 4), (4, REGION_SIZE)]
    {
        memory[first - address + index * REGION_SIZE..][..length].fill(1);
    }
    std::hint::black_box(&memory);
    let mappings = fs::read_to_string("/proc/self/maps").unwrap();
    assert!(mappings.lines().filter_map(parse_arena).any(|it| it.contains(&first)));
    let get_start = |index| first + index * REGION_SIZE;
    for (allowance, expected) in [(0, &[4][..]), (REGION_SIZE, &[4, 1]), (usize::MAX, &[4, 1, 3])] {
        let expected = Vec::from_iter(expected.iter().copied().map(get_start));
        assert_eq!(select_regions((1..8).map(get_start), allowance), expected);
    }
}
