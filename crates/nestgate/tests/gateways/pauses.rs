//! Detects pauses of the machine, during which a correct gateway drops datagrams for their age.

use std::ops::Range;
use std::process::Command;
use std::sync::{LazyLock, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, gettid};

/// How often [`run_probe`] tries to get a valid result.
const MAX_ATTEMPT_COUNT: usize = 5;
const SLEEP_INTERVAL: Duration = Duration::from_millis(20);
/// With less pause than this, a gateway has at least 50 ms of a datagram's age limit for itself.
const MIN_TOTAL_PAUSE: Duration = Duration::from_millis(100);
/// For this long after a pause, its queues and the failover that it causes can lose a datagram.
const RECOVERY_TIME: Duration = Duration::from_millis(300);

static CORES: LazyLock<Vec<&Mutex<CoreRecord>>> = LazyLock::new(|| {
    let cores = sched_getaffinity(Pid::this()).unwrap();
    (0..CpuSet::count()).filter(|&core| cores.is_set(core).unwrap()).map(start_monitor).collect()
});

struct CoreRecord {
    woken_at: Instant,
    /// The sleeps that took over twice as long as [`SLEEP_INTERVAL`].
    pauses: Vec<Range<Instant>>,
}

impl CoreRecord {
    fn get_current_pause(&self) -> Option<Range<Instant>> {
        (self.woken_at.elapsed() > 2 * SLEEP_INTERVAL).then(|| self.woken_at..Instant::now())
    }
}

/// Starts one thread per core that measures its pauses, unless those run already.
pub(crate) fn start_pause_monitors() {
    LazyLock::force(&CORES);
}

/// Returns the result of `probe`. A failure during pauses of [`MIN_TOTAL_PAUSE`] shows neither that
/// traffic passes nor that it is blocked, so only then is `probe` called again.
#[track_caller]
pub(crate) fn run_probe<T, E>(mut probe: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let started_at = Instant::now();
        let result = probe();
        let pause = sum_pauses(started_at - RECOVERY_TIME);
        if result.is_ok() || pause < MIN_TOTAL_PAUSE {
            return result;
        }
        println!("a probe is invalid, because the machine paused for {pause:?}");
        thread::sleep(RECOVERY_TIME);
    }
    panic!("the machine has paused during each of {MAX_ATTEMPT_COUNT} probes");
}

/// The time since `start` in which any core was paused.
fn sum_pauses(start: Instant) -> Duration {
    let mut pauses = Vec::new();
    for record in CORES.iter() {
        let record = record.lock().unwrap();
        pauses.extend(record.pauses.iter().cloned().chain(record.get_current_pause()));
    }
    pauses.sort_by_key(|pause| pause.start);
    let (mut total, mut counted_until) = (Duration::ZERO, start);
    for pause in pauses {
        total += pause.end.saturating_duration_since(pause.start.max(counted_until));
        counted_until = counted_until.max(pause.end);
    }
    total
}

fn start_monitor(core: usize) -> &'static Mutex<CoreRecord> {
    let record = Mutex::new(CoreRecord { woken_at: Instant::now(), pauses: Vec::new() });
    let record = &*Box::leak(Box::new(record));
    thread::spawn(move || {
        let mut cores = CpuSet::new();
        cores.set(core).unwrap();
        sched_setaffinity(Pid::from_raw(0), &cores).unwrap();
        // At the highest priority, no load delays this thread.
        let arguments = ["--fifo", "--pid", "99", &gettid().to_string()];
        assert!(Command::new("chrt").args(arguments).status().unwrap().success());
        record.lock().unwrap().woken_at = Instant::now();
        loop {
            thread::sleep(SLEEP_INTERVAL);
            let mut record = record.lock().unwrap();
            let pause = record.get_current_pause();
            record.pauses.extend(pause);
            record.woken_at = Instant::now();
        }
    });
    record
}
