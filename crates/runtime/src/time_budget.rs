//! Bounds the time of one step of the event loop (`journal/priority.md`).

use std::cell::Cell;
use std::time::Duration;

use nestgate_wire::Timestamp;
use nix::time::ClockId;

use crate::clock::{get_time, read_clock};
use crate::cpu_quota::get_cpu_quota;

/// The time between two reads of the thread's CPU clock: a fifth of the least quota that Linux
/// accepts. A read takes 0.1% of it.
const CHARGE_INTERVAL: Duration = Duration::from_micros(200);

thread_local! {
    static CHARGED_AT: Cell<Timestamp> = const { Cell::new(Timestamp::ZERO) };
}

/// A time limit that starts with the first unit of work.
pub(crate) struct TimeBudget {
    duration: Duration,
    end: Option<Timestamp>,
}

impl TimeBudget {
    pub(crate) fn new(duration: Duration) -> Self {
        Self { duration, end: None }
    }

    /// Returns the time, if another unit of work may start.
    pub(crate) fn start_unit(&mut self) -> Option<Timestamp> {
        let mut now = get_time();
        if self.end.is_some()
            && get_cpu_quota().is_some()
            && now - CHARGED_AT.get() >= CHARGE_INTERVAL
        {
            // This makes the kernel charge the CPU quota of the control group. At
            // the next timer tick, the thread could be 4 ms in debt, and would stop for many periods.
            read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID);
            now = get_time();
            CHARGED_AT.set(now);
        }
        (now < *self.end.get_or_insert(now + self.duration)).then_some(now)
    }
}
