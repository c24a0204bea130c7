//! The gateway's clock, its timer, and the conversion of the kernel's receive timestamps.

use std::io;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::Duration;

use mio::{Interest, Registry, Token};
use nestgate_wire::{HostClock, PROBE_RTT_PERIOD, Timestamp, UtcOffset};
use nix::sys::time::TimeSpec;
use nix::sys::timerfd::{self, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use nix::time::{ClockId, clock_gettime};

use crate::config::GatewayConfig;
use crate::event_source::register_source;

/// The largest error of the measured wall-clock offset, and the smallest step that is detected
/// without the kernel's notification, in nanoseconds.
const OFFSET_TOLERANCE_NANOS: i64 = 100_000;

/// The time between two measurements of the slew. chrony's fastest slew adds 0.17 ms in it.
const HOST_CLOCK_INTERVAL: Duration = Duration::from_millis(2);

/// What the gateway's clock adds to `CLOCK_BOOTTIME` to have the phase of the wall clock within
/// [`PROBE_RTT_PERIOD`], in nanoseconds. Hubs with correct wall clocks thus drain together.
static PHASE_NANOS: LazyLock<i64> = LazyLock::new(|| {
    let offset = read_clock(ClockId::CLOCK_REALTIME) - read_clock(ClockId::CLOCK_BOOTTIME);
    offset.rem_euclid(PROBE_RTT_PERIOD.as_nanos() as i64)
});

/// Reads the gateway's clock. It runs with `CLOCK_BOOTTIME`, which also counts a suspend.
pub fn get_time() -> Timestamp {
    Timestamp::from_nanos((*PHASE_NANOS + read_clock(ClockId::CLOCK_BOOTTIME)) as u64)
}

/// Converts a time of [`get_time`] to `CLOCK_BOOTTIME`.
pub(crate) fn to_boot_time(time: Timestamp) -> Duration {
    Duration::from_nanos(time.as_nanos() - *PHASE_NANOS as u64)
}

pub(crate) fn read_clock(clock: ClockId) -> i64 {
    to_nanos(clock_gettime(clock).expect("Linux supports this clock"))
}

/// The CPU time that all threads of this process have used.
pub(crate) fn read_cpu_time() -> Duration {
    Duration::from_nanos(read_clock(ClockId::CLOCK_PROCESS_CPUTIME_ID) as u64)
}

/// `CLOCK_TAI` minus `CLOCK_REALTIME`, in nanoseconds. It is a whole number of seconds.
pub(crate) fn measure_tai_offset() -> i64 {
    const SECOND: i64 = 1_000_000_000;
    let offset = read_clock(ClockId::CLOCK_TAI) - read_clock(ClockId::CLOCK_REALTIME);
    (offset + SECOND / 2).div_euclid(SECOND) * SECOND
}

pub(crate) fn to_nanos(time: TimeSpec) -> i64 {
    time.tv_sec().saturating_mul(1_000_000_000).saturating_add(time.tv_nsec())
}

/// Wakes the event loop with the precision of a high-resolution timer; epoll's is 1 ms.
pub(crate) struct Timer {
    descriptor: TimerFd,
    armed_for: Timestamp,
}

impl Timer {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let descriptor = create_timer(timerfd::ClockId::CLOCK_BOOTTIME, registry, token)?;
        Ok(Self { descriptor, armed_for: Timestamp::ZERO })
    }

    /// Ensures a wake-up at or before `deadline`, which is later than `now`. With
    /// `keeps_earlier`, a pending earlier expiry is kept, which suits a loop that is about to wake
    /// up anyway.
    pub(crate) fn arm(
        &mut self,
        now: Timestamp,
        deadline: Timestamp,
        keeps_earlier: bool,
    ) -> io::Result<()> {
        let is_pending = keeps_earlier && now < self.armed_for && self.armed_for < deadline;
        if !is_pending && self.armed_for != deadline {
            let expiration = Expiration::OneShot(to_boot_time(deadline).into());
            self.descriptor.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
            self.armed_for = deadline;
        }
        Ok(())
    }
}

/// Converts `CLOCK_REALTIME` stamps. Both clocks are slewed alike, so only steps change the offset.
pub(crate) struct WallClock {
    /// Becomes readable when the wall clock is set.
    step_notifier: TimerFd,
    /// An upper bound of wall time minus gateway time, so that conversions overstate an age.
    offset_nanos: i64,
    step_count: u64,
}

impl WallClock {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let step_notifier = create_timer(timerfd::ClockId::CLOCK_REALTIME, registry, token)?;
        let mut clock = Self { step_notifier, offset_nanos: 0, step_count: 0 };
        clock.handle_step();
        Ok(clock)
    }

    /// Measures the offset again, and renews the notification.
    pub(crate) fn handle_step(&mut self) {
        let never = Expiration::OneShot(TimeSpec::new(libc::time_t::MAX, 0));
        let flags =
            TimerSetTimeFlags::TFD_TIMER_ABSTIME | TimerSetTimeFlags::TFD_TIMER_CANCEL_ON_SET;
        // After a step the call arms the timer and also reports ECANCELED (timerfd_create(2)).
        let _ = self.step_notifier.set(never, flags);
        self.step_count += 1;
        self.offset_nanos = measure_precisely(measure_offset);
    }

    /// Detects a step that happened since the event loop last polled. Call it after receiving.
    pub(crate) fn detect_step(&mut self) {
        let (lower, upper) = measure_offset();
        if !(lower..=upper + OFFSET_TOLERANCE_NANOS).contains(&self.offset_nanos) {
            self.handle_step();
        }
    }

    /// A stamp is valid only if its socket has been empty since this count last changed.
    pub(crate) fn get_step_count(&self) -> u64 {
        self.step_count
    }

    pub(crate) fn convert_stamp(&self, wall_nanos: i64) -> Timestamp {
        Timestamp::from_nanos(wall_nanos.saturating_sub(self.offset_nanos).max(0) as u64)
    }
}

/// Measures the [`HostClock`].
#[derive(Clone, Copy, Default)]
pub(crate) struct HostClockReader {
    clock: HostClock,
    max_utc_error: Option<Duration>,
    next_read_at: Timestamp,
}

impl HostClockReader {
    pub(crate) fn new(config: &GatewayConfig) -> Self {
        let to_duration = |millis: u16| Duration::from_millis(millis.into());
        let min_one_way_delay = to_duration(config.min_one_way_delay_ms.unwrap_or(0));
        Self {
            clock: HostClock { min_one_way_delay, ..HostClock::default() },
            max_utc_error: config.max_clock_error_ms.map(to_duration),
            next_read_at: Timestamp::ZERO,
        }
    }

    /// Returns a new measurement, if one is due.
    pub(crate) fn poll_clock(&mut self) -> Option<HostClock> {
        let now = get_time();
        if now < self.next_read_at {
            return None;
        }
        self.next_read_at = now + HOST_CLOCK_INTERVAL;
        // Neither of these two clocks counts a suspend, so their difference is only the slew.
        // Without the phase, the raw clock is the same for the process that replaces this one.
        self.clock.slew_nanos = *PHASE_NANOS
            + measure_precisely(|| {
                bound_difference(ClockId::CLOCK_MONOTONIC, || {
                    read_clock(ClockId::CLOCK_MONOTONIC_RAW)
                })
            });
        self.clock.utc = self.max_utc_error.map(|error| UtcOffset {
            nanos: measure_precisely(measure_offset),
            max_error: error + Duration::from_nanos(OFFSET_TOLERANCE_NANOS as u64),
        });
        Some(self.clock)
    }
}

/// Repeats `measure_bounds` until no preemption has separated the bounds, and returns the upper one.
fn measure_precisely(measure_bounds: impl Fn() -> (i64, i64)) -> i64 {
    loop {
        let (lower, upper) = measure_bounds();
        if upper - lower <= OFFSET_TOLERANCE_NANOS {
            return upper;
        }
    }
}

/// Returns bounds of wall time minus gateway time.
fn measure_offset() -> (i64, i64) {
    bound_difference(ClockId::CLOCK_REALTIME, || get_time().as_nanos() as i64)
}

/// Returns bounds of `clock` minus the clock of `read_reference`.
fn bound_difference(clock: ClockId, read_reference: impl Fn() -> i64) -> (i64, i64) {
    let before = read_reference();
    let reading = read_clock(clock);
    (reading - read_reference(), reading - before)
}

fn create_timer(clock: timerfd::ClockId, registry: &Registry, token: Token) -> io::Result<TimerFd> {
    let timer = TimerFd::new(clock, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
    register_source(registry, &timer.as_fd(), token, Interest::READABLE)?;
    Ok(timer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converted_stamp_never_understates_age() {
        let poll = mio::Poll::new().unwrap();
        let clock = WallClock::new(poll.registry(), Token(0)).unwrap();
        let before = get_time();
        let converted = clock.convert_stamp(read_clock(ClockId::CLOCK_REALTIME));
        assert!(converted <= get_time());
        assert!(before - converted <= Duration::from_nanos(OFFSET_TOLERANCE_NANOS as u64));
    }

    #[test]
    fn changed_offset_counts_as_step() {
        let poll = mio::Poll::new().unwrap();
        let mut clock = WallClock::new(poll.registry(), Token(0)).unwrap();
        clock.detect_step();
        assert_eq!(clock.get_step_count(), 1);
        for (step_nanos, expected_count) in [(3_600_000_000_000, 2), (-3_600_000_000_000, 3)] {
            clock.offset_nanos += step_nanos;
            clock.detect_step();
            assert_eq!(clock.get_step_count(), expected_count);
        }
    }
}
