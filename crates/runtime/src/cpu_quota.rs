//! Spreads a gateway's work evenly over the period of its control group's CPU quota. Otherwise it
//! uses the quota at once, and the kernel stops it, calls included, for the rest of each period
//! (`journal/priority.md`).

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use nestgate_wire::Timestamp;

/// The time between two reads of the quota, which an operator can change at any time.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An idle gateway saves the quota of this time. The kernel stops it for no longer when it spends that.
const MAX_CREDIT: Duration = Duration::from_millis(4);
/// The longest wait for the quota. It bounds the lateness of timers after a burst of another thread.
const MAX_DEBT: Duration = Duration::from_millis(20);

/// The bits of the quota, in cores.
static CORE_COUNT: AtomicU64 = AtomicU64::new(f64::INFINITY.to_bits());

/// Returns this process's quota in cores, if it has one.
pub(crate) fn get_cpu_quota() -> Option<f64> {
    Some(f64::from_bits(CORE_COUNT.load(Ordering::Relaxed))).filter(|count| count.is_finite())
}

/// Starts the thread that updates [`get_cpu_quota`].
pub(crate) fn start_quota_thread() -> io::Result<()> {
    let poll_quota = || loop {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let core_count = read_least_quota(Path::new("/sys/fs/cgroup"), &memberships);
        if CORE_COUNT.swap(core_count.to_bits(), Ordering::Relaxed) != core_count.to_bits() {
            tracing::info!(core_count, "the CPU quota has changed");
        }
        thread::sleep(POLL_INTERVAL);
    };
    thread::Builder::new().name("cpu-quota".to_owned()).spawn(poll_quota).map(drop)
}

/// Returns the least quota of the groups in `memberships` and their ancestors, or infinity.
fn read_least_quota(root: &Path, memberships: &str) -> f64 {
    let groups = memberships.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let limits_cpu = controllers.split(',').any(|name| matches!(name, "" | "cpu"));
        limits_cpu.then(|| (root.join(controllers), Path::new(group)))
    });
    let directories =
        groups.flat_map(|(mount, group)| group.ancestors().map(move |it| mount.join(it)));
    directories.filter_map(|directory| read_quota(&directory)).fold(f64::INFINITY, f64::min)
}

/// Reads version 2 or 1 of the kernel's interface. Their values for no limit, `max` and -1, give `None`.
fn read_quota(directory: &Path) -> Option<f64> {
    let names = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
    let text = names.map(|name| fs::read_to_string(directory.join(name)).unwrap_or_default());
    let mut micros = text.iter().flat_map(|it| it.split_whitespace()).map(str::parse::<u32>);
    Some(f64::from(micros.next()?.ok()?) / f64::from(micros.next()?.ok()?))
}

/// A token bucket of the process's CPU time. Every worker has one, and all count the same work.
#[derive(Default)]
pub(crate) struct QuotaPacer {
    cpu_time: Duration,
    /// When the quota has covered the work so far.
    covered_at: Timestamp,
}

impl QuotaPacer {
    /// Returns when the next iteration may start, given the process's total `cpu_time`.
    pub(crate) fn record_work(
        &mut self,
        now: Timestamp,
        cpu_time: Duration,
        core_count: f64,
    ) -> Timestamp {
        let work = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let covered_at = self.covered_at + work.div_f64(core_count);
        self.covered_at = covered_at.clamp(now - MAX_CREDIT, now + MAX_DEBT);
        self.covered_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn least_quota_of_a_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("slice/cpu.max", "50000 100000\n"),
            ("slice/unlimited/cpu.max", "max 100000\n"),
            ("slice/small/cpu.max", "1000 12500\n"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "-1\n"),
            ("cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
            ("cpu,cpuacct/pod/cpu.cfs_quota_us", "250000\n"),
            ("cpu,cpuacct/pod/cpu.cfs_period_us", "100000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        for (memberships, expected) in [
            ("0::/slice/unlimited\n", 0.5),
            ("0::/slice/small\n", 0.08),
            ("2:cpuset:/slice\n1:cpu,cpuacct:/pod\n0::/\n", 2.5),
            ("1:cpu,cpuacct:/\n0::/\n", f64::INFINITY),
        ] {
            assert_eq!(read_least_quota(root.path(), memberships), expected, "{memberships}");
        }
    }

    #[test]
    fn busy_worker_uses_its_quota_in_every_period_to_within_one_iteration() {
        let (work, period) = (Duration::from_micros(300), Duration::from_millis(100));
        let start = Timestamp::ZERO + Duration::from_secs(1);
        let (mut pacer, mut now, mut cpu_time) = (QuotaPacer::default(), start, Duration::ZERO);
        pacer.covered_at = start;
        for period_count in 1..=10 {
            let previous_cpu_time = cpu_time;
            while now < start + period * period_count {
                (now, cpu_time) = (now + work, cpu_time + work);
                now = now.max(pacer.record_work(now, cpu_time, 0.25));
            }
            let used_time = cpu_time - previous_cpu_time;
            assert!((24_700..=25_300).contains(&used_time.as_micros()), "{used_time:?}");
        }
    }
}
