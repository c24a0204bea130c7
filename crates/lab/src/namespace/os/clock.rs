//! The reference clock of a run.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use nestgate_wire::Timestamp;
use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Three clock readings that take longer were interrupted, even without the vDSO.
const MAX_READING_NS: i64 = 20_000;

/// Converts this machine's clocks to the reference clock, whose origin is the start of warm-up.
/// Earlier times convert to the origin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReferenceClock {
    /// The origin on `CLOCK_MONOTONIC`, which the gateways' logs use too.
    pub(crate) origin_ns: i64,
}

impl ReferenceClock {
    /// Creates a clock whose origin is now.
    pub(crate) fn start() -> Self {
        Self { origin_ns: read_monotonic_time_ns() }
    }

    /// Returns the reading of `CLOCK_MONOTONIC` at `time`.
    pub(crate) fn to_monotonic_time(self, time: Timestamp) -> i64 {
        self.origin_ns.saturating_add_unsigned(time.as_nanos())
    }

    pub(crate) fn get_time(&self) -> Timestamp {
        self.convert_monotonic_time(read_monotonic_time_ns())
    }

    pub(crate) fn convert_monotonic_time(&self, monotonic_time_ns: i64) -> Timestamp {
        Timestamp::from_nanos((monotonic_time_ns - self.origin_ns).max(0) as u64)
    }

    /// Converts a kernel receive timestamp of the last moments. The result is not in the future.
    pub(crate) fn convert_wall_time(&self, wall_time_ns: i64) -> Timestamp {
        let (now_ns, offset_ns) = read_wall_clock_offset_ns();
        self.convert_monotonic_time((wall_time_ns - offset_ns).min(now_ns))
    }

    /// Returns how long it is until `time`.
    pub(crate) fn get_delay(&self, time: Timestamp) -> Duration {
        let delay_ns = self.to_monotonic_time(time) - read_monotonic_time_ns();
        Duration::from_nanos(delay_ns.max(0) as u64)
    }
}

pub(crate) fn read_monotonic_time_ns() -> i64 {
    read_clock_ns(ClockId::CLOCK_MONOTONIC)
}

/// Returns the monotonic time, and the wall clock minus it. The kernel slews both clocks alike, so
/// the offset changes only at a step. It is kept until then, because an offset that varied with
/// preemption between the two readings would swap packets that are microseconds apart.
fn read_wall_clock_offset_ns() -> (i64, i64) {
    static OFFSET_NS: AtomicI64 = AtomicI64::new(0);
    loop {
        let before_ns = read_monotonic_time_ns();
        let wall_time_ns = read_clock_ns(ClockId::CLOCK_REALTIME);
        let after_ns = read_monotonic_time_ns();
        let offset_ns = OFFSET_NS.load(Ordering::Relaxed);
        if (before_ns..=after_ns + MAX_READING_NS).contains(&(wall_time_ns - offset_ns)) {
            return (after_ns, offset_ns);
        }
        if after_ns - before_ns <= MAX_READING_NS {
            // This bound makes no converted time earlier than the true one.
            OFFSET_NS.store(wall_time_ns - after_ns, Ordering::Relaxed);
            return (after_ns, wall_time_ns - after_ns);
        }
    }
}

fn read_clock_ns(clock: ClockId) -> i64 {
    Duration::from(clock_gettime(clock).expect("Linux has this clock")).as_nanos() as i64
}
