//! Measures how long a worker waits for a core after a wake-up.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The time between two readings of the kernel's counters. A reading takes about 20 us.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A longer mean wait is a stall, which fewer wake-ups do not shorten.
const MAX_WAIT: Duration = Duration::from_millis(2);
/// An interval with fewer wake-ups counts as having this many, so that one late one changes little.
const MIN_WAKEUP_COUNT: u64 = 25;

#[derive(Default)]
pub(crate) struct Contention {
    sample_at: Timestamp,
    /// The nanoseconds spent in the run queue, and the number of waits, at the latest reading.
    totals: Option<(u64, u64)>,
    mean_wait: Duration,
}

impl Contention {
    /// Takes a reading of the calling thread if one is due.
    pub(crate) fn update(&mut self, now: Timestamp) {
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_INTERVAL;
            self.record_totals(read_totals());
        }
    }

    /// The mean wait over about the last second; zero on a kernel without scheduler statistics.
    pub(crate) fn get_mean_wait(&self) -> Duration {
        self.mean_wait
    }

    fn record_totals(&mut self, totals: Option<(u64, u64)>) {
        if let Some((previous, latest)) = std::mem::replace(&mut self.totals, totals).zip(totals) {
            let wakeup_count = latest.1.saturating_sub(previous.1).max(MIN_WAKEUP_COUNT);
            let wait = Duration::from_nanos(latest.0.saturating_sub(previous.0) / wakeup_count);
            self.mean_wait = (self.mean_wait * 3 + wait.min(MAX_WAIT)) / 4;
        }
    }
}

/// The second and third field of `schedstat` (Linux, `Documentation/scheduler/sched-stats.rst`).
fn read_totals() -> Option<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = text.split_ascii_whitespace().skip(1).map(str::parse);
    Some((fields.next()?.ok()?, fields.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_wait_follows_the_counters_and_limits_a_stall() {
        let mut contention = Contention::default();
        (0..50).for_each(|step| contention.record_totals(Some((step * 40_000_000, step * 100))));
        assert_eq!(contention.get_mean_wait().as_micros(), 399);
        contention.record_totals(Some((60_000_000_000, 5000)));
        assert_eq!(contention.get_mean_wait().as_micros(), 799);
    }
}
