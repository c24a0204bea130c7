//! A safe translation of deadlines to the peer's clock. By default it needs no synchronization and
//! no assumption about the symmetry of paths (`journal/age-bound.md`).
//!
//! The offset is the peer's raw clock minus the local one, and the skew is its rate of change. A
//! report proves a lower bound of the offset, which is loose by the report's delay. Its echo proves
//! an upper bound. An old upper bound and a new lower bound together bound the average skew, so a
//! tight lower bound stays useful after the path that gave it is gone. Times are raw nanoseconds.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{AgeBoundSource, ClockCredit, DRIFT_DIVISOR, HostClock, PathSignal, Timestamp};
use serde::{Deserialize, Serialize};

use crate::message::{ClockDetails, ClockEcho};

/// The assumed limit of the skew.
const MAX_SKEW: f64 = 1.0 / DRIFT_DIVISOR as f64;
/// The assumed limit of the difference between the skew and its average over the previous hours.
/// An AT-cut crystal changes by under 0.5 ppm per kelvin at room temperature.
const MAX_WANDER: f64 = 10e-6;
/// One upper bound is kept for each epoch of 15 minutes, for four hours.
const EPOCH_NANOS: i128 = 900_000_000_000;
const MAX_EPOCH_COUNT: usize = 16;
/// The greatest error of the two hosts' [`HostClock::slew_nanos`] together.
const SLEW_ERROR_NANOS: i128 = 500_000;
/// The least time between two reports with [`ClockDetails`].
const DETAILS_INTERVAL: Duration = Duration::from_millis(900);
/// A smaller credit, in seconds, is the jitter of one report.
const MIN_CREDIT: f32 = 0.010;

/// A bound of the offset at every local time.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bound {
    offset: i128,
    at: i128,
    /// The change of the bound per unit of time after `at`.
    slope: f64,
}

impl Bound {
    fn evaluate(self, time: i128) -> i128 {
        self.offset + ((time - self.at).max(0) as f64 * self.slope) as i128
    }

    /// Stores `self` in `best` if it is a tighter lower bound.
    fn update_best_bound(self, best: &mut Option<Self>) -> bool {
        let is_tighter = best.is_none_or(|known| self.offset > known.evaluate(self.at));
        if is_tighter {
            *best = Some(self);
        }
        is_tighter
    }
}

/// The proven bounds. They hold for every process until the host restarts.
#[derive(Serialize, Deserialize)]
pub(super) struct ClockHistory {
    lower_bound: Option<Bound>,
    upper_bounds: VecDeque<Bound>,
}

/// How a report arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arrival {
    pub(crate) at: Timestamp,
    pub(crate) path: usize,
    /// The queue delay of that path toward this end, in seconds.
    pub(crate) queue_delay: f32,
}

/// What one end of a session knows about the other's clock.
#[derive(Default)]
#[repr(C)]
pub(crate) struct PeerClock {
    credit: ClockCredit,
    pub(crate) host: HostClock,
    /// The tightest lower bound from timestamps alone.
    proven: Option<Bound>,
    /// The tightest one that also rests on a declaration, and which declaration that is.
    declared: Option<Bound>,
    declared_source: AgeBoundSource,
    /// The tightest upper bound of each epoch, oldest first.
    upper_bounds: VecDeque<Bound>,
    /// The upper bound that is tightest now.
    latest_upper: Option<Bound>,
    echo: Option<ClockEcho>,
    next_details_at: Timestamp,
}

impl PeerClock {
    /// Discards the peer's clock, after the peer has restarted.
    pub(crate) fn reset(&mut self) {
        *self = Self { host: self.host, ..Self::default() };
    }

    pub(super) fn export_history(&self) -> ClockHistory {
        ClockHistory { lower_bound: self.proven, upper_bounds: self.upper_bounds.clone() }
    }

    pub(super) fn import_history(&mut self, history: ClockHistory) {
        self.proven = history.lower_bound;
        self.latest_upper = history.upper_bounds.back().copied();
        self.upper_bounds = history.upper_bounds;
    }

    /// The raw clock in microseconds, rounded down.
    pub(crate) fn read_micros(&self, now: Timestamp) -> u64 {
        (self.to_raw(now) / 1000).max(0) as u64
    }

    /// The details for a report that leaves at `now`, if they are due.
    pub(crate) fn take_details(&mut self, now: Timestamp) -> Option<ClockDetails> {
        if now < self.next_details_at {
            return None;
        }
        self.next_details_at = now + DETAILS_INTERVAL;
        Some(ClockDetails {
            echo: self.echo.take(),
            max_utc_micros: self.bound_utc(now, 1).map(|nanos| (nanos / 1000 + 1).max(0) as u64),
            min_one_way_micros: self.host.min_one_way_delay.as_micros() as u32,
        })
    }

    /// Takes a report that left when the peer's raw clock read `peer_micros`.
    pub(crate) fn record_sample(
        &mut self,
        arrival: Arrival,
        peer_micros: u64,
        details: Option<ClockDetails>,
    ) {
        let now = self.to_raw(arrival.at);
        let sample = to_nanos(peer_micros) - now;
        self.echo = Some(ClockEcho {
            sent_micros: peer_micros,
            received_micros: self.read_micros(arrival.at) + 1,
        });
        if let Some(details) = details {
            details.echo.into_iter().for_each(|echo| self.record_echo(now, echo));
            if let Some((delay, source)) = self.find_declared_delay(arrival.at, details)
                && self.make_lower_bound(now, sample + delay).update_best_bound(&mut self.declared)
            {
                self.declared_source = source;
            }
        }
        self.discard_disproved_bounds(now, sample);
        self.make_lower_bound(now, sample).update_best_bound(&mut self.proven);
        let gain = self.get_offset(now).map_or(0, |offset| offset - sample);
        let seconds = gain as f32 / 1e9 - arrival.queue_delay;
        self.credit = ClockCredit {
            path: arrival.path,
            seconds: if seconds < MIN_CREDIT { 0.0 } else { seconds },
        };
    }

    /// Takes two consecutive signals of `path`. The credit excludes the queue delay of its report,
    /// so it regains the part of that delay that has proved to be base delay.
    pub(crate) fn record_route_change(
        &mut self,
        path: usize,
        previous: &PathSignal,
        signal: &PathSignal,
    ) {
        if path == self.credit.path && signal.base_rtt > previous.base_rtt + MIN_CREDIT {
            self.credit.seconds +=
                (previous.return_queue_delay - signal.return_queue_delay).max(0.0);
        }
    }

    /// A time on the peer's raw clock, in nanoseconds, that is no later than `local_time`.
    pub(crate) fn translate(&self, local_time: Timestamp) -> Option<u64> {
        let time = self.to_raw(local_time);
        Some((time + self.get_offset(time)?).clamp(0, u64::MAX.into()) as u64)
    }

    /// Converts a deadline that the peer has translated to the gateway's clock.
    pub(crate) fn convert_raw_time(&self, raw_nanos: u64) -> Timestamp {
        Timestamp::from_nanos(raw_nanos.saturating_add_signed(self.host.slew_nanos))
    }

    /// Whether [`translate`](Self::translate) has a result.
    pub(crate) fn is_known(&self) -> bool {
        self.proven.is_some()
    }

    pub(crate) fn get_credit(&self) -> ClockCredit {
        self.credit
    }

    pub(crate) fn get_source(&self, now: Timestamp) -> AgeBoundSource {
        let evaluate = |bound: Option<Bound>| bound.map(|bound| bound.evaluate(self.to_raw(now)));
        if evaluate(self.declared) > evaluate(self.proven) {
            self.declared_source
        } else if self.credit.seconds > 0.0 {
            AgeBoundSource::Retained
        } else {
            AgeBoundSource::Measured
        }
    }

    fn get_offset(&self, time: i128) -> Option<i128> {
        [self.proven, self.declared].into_iter().flatten().map(|bound| bound.evaluate(time)).max()
    }

    fn to_raw(&self, time: Timestamp) -> i128 {
        i128::from(time.as_nanos()) - i128::from(self.host.slew_nanos)
    }

    /// UTC at `now`: its latest value if `sign` is 1, and its earliest if `sign` is -1.
    fn bound_utc(&self, now: Timestamp, sign: i128) -> Option<i128> {
        let utc = self.host.utc?;
        let error = sign * utc.max_error.as_nanos() as i128;
        Some(i128::from(now.as_nanos()) + i128::from(utc.nanos) + error)
    }

    /// The least time, on the peer's clock, that the declarations allow for a report's delay.
    fn find_declared_delay(
        &self,
        now: Timestamp,
        details: ClockDetails,
    ) -> Option<(i128, AgeBoundSource)> {
        let min_delay = to_nanos(details.min_one_way_micros.into())
            .max(self.host.min_one_way_delay.as_nanos() as i128);
        let utc_delay = (self.bound_utc(now, -1).zip(details.max_utc_micros))
            .map_or(0, |(arrived_at, sent_micros)| arrived_at - to_nanos(sent_micros));
        let (delay, source) = if utc_delay > min_delay {
            (utc_delay, AgeBoundSource::TrustedClock)
        } else {
            (min_delay, AgeBoundSource::DeclaredDelay)
        };
        (delay > 0).then_some(((delay as f64 * (1.0 - MAX_SKEW)) as i128, source))
    }

    fn make_lower_bound(&self, now: i128, offset: i128) -> Bound {
        let earlier = self.upper_bounds.iter().filter(|upper| upper.at < now);
        let skews = earlier.map(|upper| (offset - upper.offset) as f64 / (now - upper.at) as f64);
        let slope = skews.fold(f64::MIN, f64::max) - MAX_WANDER;
        Bound { offset, at: now, slope: slope.clamp(-MAX_SKEW, MAX_SKEW) }
    }

    fn record_echo(&mut self, now: i128, echo: ClockEcho) {
        let at = to_nanos(echo.sent_micros);
        let upper = Bound { offset: to_nanos(echo.received_micros) - at, at, slope: MAX_SKEW };
        if at > now || self.latest_upper.is_some_and(|known| known.evaluate(at) <= upper.offset) {
            return;
        }
        self.latest_upper = Some(upper);
        match self.upper_bounds.back_mut() {
            Some(known) if at - known.at < EPOCH_NANOS => {
                if upper.offset < (Bound { slope: -MAX_SKEW, ..*known }).evaluate(at) {
                    *known = upper;
                }
            }
            _ => self.upper_bounds.push_back(upper),
        }
        if self.upper_bounds.len() > MAX_EPOCH_COUNT {
            self.upper_bounds.pop_front();
        }
    }

    /// A lower bound above the upper bound shows a wrong declaration, or a raw clock that jumped,
    /// as after a suspend or the migration of a virtual machine.
    fn discard_disproved_bounds(&mut self, now: i128, sample: i128) {
        let Some(upper) = self.latest_upper else { return };
        let upper = upper.evaluate(now) + SLEW_ERROR_NANOS;
        self.declared.take_if(|declared| declared.evaluate(now) > upper);
        if sample > upper || self.proven.is_some_and(|proven| proven.evaluate(now) > upper) {
            tracing::warn!("the offset to the peer's clock jumped; measuring it again");
            self.reset();
        }
    }
}

fn to_nanos(micros: u64) -> i128 {
    i128::from(micros) * 1000
}

#[cfg(test)]
mod tests {
    use nestgate_wire::UtcOffset;
    use proptest::prelude::*;

    use super::*;

    /// Two ends that exchange one report every 20 s. Times are seconds, and end 0 has the true time.
    struct Pair {
        clocks: [PeerClock; 2],
        time: f64,
        offset: f64,
        skew_ppm: f64,
    }

    impl Pair {
        fn new(skew_ppm: f64) -> Self {
            Self { clocks: Default::default(), time: 1000.0, offset: 5e5, skew_ppm }
        }

        fn read_clock(&self, end: usize) -> Timestamp {
            let raw_time = self.time + self.offset * end as f64;
            self.clocks[end].convert_raw_time((raw_time * 1e9) as u64)
        }

        fn advance(&mut self, duration: f64) {
            self.time += duration;
            self.offset += duration * self.skew_ppm / 1e6;
        }

        /// `delays` are from end 0 and from end 1.
        fn run_for(&mut self, duration: f64, delays: [f64; 2]) {
            for _ in 0..(duration / 20.0) as usize {
                self.advance(20.0 - delays[0] - delays[1]);
                for (sender, delay) in delays.into_iter().enumerate() {
                    let now = self.read_clock(sender);
                    let micros = self.clocks[sender].read_micros(now);
                    let details = self.clocks[sender].take_details(now);
                    self.advance(delay);
                    let arrival = Arrival { at: self.read_clock(1 - sender), ..Arrival::default() };
                    self.clocks[1 - sender].record_sample(arrival, micros, details);
                }
            }
        }

        /// By how much end 0's deadlines are early.
        fn get_earliness_ms(&self) -> f64 {
            let translated = self.clocks[0].translate(self.read_clock(0)).unwrap();
            (self.time + self.offset) * 1e3 - translated as f64 / 1e6
        }

        fn get_source(&self) -> AgeBoundSource {
            self.clocks[0].get_source(self.read_clock(0))
        }
    }

    proptest! {
        #[test]
        fn translated_deadline_is_never_late_and_at_most_one_delay_early(
            skew_ppm in -400.0..400.0f64,
            phases in prop::collection::vec(
                (20.0..4000.0f64, [0.0001..0.5f64, 0.0001..0.5f64], -4.9..4.9f64),
                1..12,
            ),
        ) {
            let mut pair = Pair::new(skew_ppm);
            for (duration, delays, wander_ppm) in phases {
                pair.skew_ppm = skew_ppm + wander_ppm;
                pair.run_for(duration, delays);
                prop_assert!((0.0..delays[1] * 1e3 + 1.0).contains(&pair.get_earliness_ms()));
            }
        }
    }

    #[test]
    fn best_offset_outlives_its_path_and_a_slewed_clock() {
        for skew_ppm in [-150.0, 0.0, 150.0] {
            let mut pair = Pair::new(skew_ppm);
            pair.run_for(7200.0, [0.010; 2]);
            assert_eq!(pair.get_source(), AgeBoundSource::Measured);
            pair.clocks[0].host.slew_nanos = 3_000_000_000;
            pair.run_for(600.0, [0.115; 2]);
            assert!((10.0..18.0).contains(&pair.get_earliness_ms()), "{skew_ppm} ppm");
            assert_eq!(pair.get_source(), AgeBoundSource::Retained);
        }
    }

    #[test]
    fn jump_of_a_raw_clock_discards_the_history() {
        for jump in [-2.0, 2.0] {
            let mut pair = Pair::new(0.0);
            pair.run_for(3600.0, [0.010; 2]);
            pair.offset += jump;
            pair.run_for(40.0, [0.010; 2]);
            pair.run_for(600.0, [0.100; 2]);
            assert!((99.0..101.0).contains(&pair.get_earliness_ms()), "jump of {jump} s");
        }
    }

    #[test]
    fn declared_delay_of_either_end_applies_unless_it_is_disproved() {
        for (end, delay_ms, expected_ms, expected_source) in [
            (0, 90, 25.0, AgeBoundSource::DeclaredDelay),
            (1, 90, 25.0, AgeBoundSource::DeclaredDelay),
            (0, 300, 115.0, AgeBoundSource::Measured),
        ] {
            let mut pair = Pair::new(0.0);
            pair.clocks[end].host.min_one_way_delay = Duration::from_millis(delay_ms);
            pair.run_for(60.0, [0.115; 2]);
            assert_eq!(pair.get_earliness_ms().round(), expected_ms);
            assert_eq!(pair.get_source(), expected_source);
        }
    }

    #[test]
    fn wall_clocks_count_only_if_both_are_trusted() {
        let mut pair = Pair::new(0.0);
        let max_error = Duration::from_millis(5);
        pair.clocks[0].host.utc = Some(UtcOffset { nanos: 0, max_error });
        pair.run_for(60.0, [0.115; 2]);
        assert_eq!(pair.get_earliness_ms().round(), 115.0);
        pair.clocks[1].host.utc = Some(UtcOffset { nanos: (-pair.offset * 1e9) as i64, max_error });
        pair.run_for(60.0, [0.115; 2]);
        assert_eq!(pair.get_earliness_ms().round(), 10.0);
        assert_eq!(pair.get_source(), AgeBoundSource::TrustedClock);
    }
}
