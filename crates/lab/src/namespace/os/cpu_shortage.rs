//! Detects threads that wait for a core, from the kernel's scheduler statistics.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The least time between two samples.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CpuShortageDetector {
    sampled_at: Option<Instant>,
    /// The previous sample, by each thread's directory in `/proc`.
    threads: HashMap<PathBuf, ThreadTimes>,
}

#[derive(Clone, Copy)]
struct ThreadTimes {
    is_runnable: bool,
    run_time: Duration,
    /// The kernel adds a wait only when it ends.
    wait_time: Duration,
}

impl CpuShortageDetector {
    /// Takes a sample if one is due. Returns whether a thread of the processes with `host_pids` has
    /// waited for a core for most of the time since the previous sample.
    pub(crate) fn poll_shortage(&mut self, host_pids: impl Iterator<Item = u32>) -> bool {
        let elapsed = self.sampled_at.map_or(SAMPLE_INTERVAL, |time| time.elapsed());
        if elapsed < SAMPLE_INTERVAL {
            return false;
        }
        self.sampled_at = Some(Instant::now());
        let directories =
            host_pids.filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let paths = directories.flatten().flatten().map(|entry| entry.path());
        let threads = paths.filter_map(|path| ThreadTimes::read(&path).map(|times| (path, times)));
        let previous = std::mem::replace(&mut self.threads, threads.collect());
        previous.iter().any(|(path, earlier)| {
            self.threads.get(path).is_some_and(|times| times.was_starved(earlier, elapsed))
        })
    }
}

impl ThreadTimes {
    fn read(directory: &Path) -> Option<Self> {
        // The state is field 3 of proc_pid_stat(5); field 2 ends with a parenthesis.
        let stat = fs::read_to_string(directory.join("stat")).ok()?;
        let is_runnable = stat.rsplit_once(')')?.1.trim_start().starts_with('R');
        let text = fs::read_to_string(directory.join("schedstat")).ok()?;
        let mut times =
            text.split_whitespace().map(|field| field.parse().map(Duration::from_nanos));
        Some(Self { is_runnable, run_time: times.next()?.ok()?, wait_time: times.next()?.ok()? })
    }

    fn was_starved(&self, earlier: &Self, elapsed: Duration) -> bool {
        let is_still_waiting =
            earlier.is_runnable && self.is_runnable && self.run_time == earlier.run_time;
        is_still_waiting || self.wait_time.saturating_sub(earlier.wait_time) > elapsed / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_thread_is_starved_but_a_sleeping_or_running_one_is_not() {
        // The state at both samples, and the milliseconds of running and of completed waits between.
        for (is_runnable, run_millis, wait_millis, expected) in [
            (false, 0, 0, false),
            (true, 900, 100, false),
            (false, 10, 600, true),
            (true, 0, 0, true),
        ] {
            let create_times = |run_millis: u64, wait_millis: u64| ThreadTimes {
                is_runnable,
                run_time: Duration::from_millis(7000 + run_millis),
                wait_time: Duration::from_millis(9000 + wait_millis),
            };
            let times = create_times(run_millis, wait_millis);
            assert_eq!(times.was_starved(&create_times(0, 0), SAMPLE_INTERVAL), expected);
        }
    }

    #[test]
    fn calling_thread_is_runnable() {
        assert!(ThreadTimes::read(Path::new("/proc/thread-self")).is_some_and(|it| it.is_runnable));
    }
}
