//! A link's capacity over time: a scheduled rate or a trace, times a random walk.

use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::scenario::{Curve, Direction, Plan, Walk, convert_millis};

/// The bytes that may leave per line of a mahimahi trace.
const TRACE_OPPORTUNITY_BYTES: f64 = 1500.0;
/// A ramp is approximated by constant rates of this duration.
const RAMP_STEP: Duration = Duration::from_millis(5);
/// The most stored steps of a walk. A longer run repeats them backwards and forwards.
const MAX_WALK_STEPS: usize = 100_000;

/// The capacity of one direction of a link. Blackholes are not part of it.
#[derive(Clone, Debug)]
pub struct Capacity {
    rate_mbit: Curve,
    trace: Option<Trace>,
    /// The step duration, and the factor during each step.
    walk: Option<(Duration, Vec<f32>)>,
    /// The rate of the policer in front of the link, which limits its sustained capacity.
    policer_mbit: Option<f64>,
    /// The most recently used interval of constant rate.
    segment: Segment,
}

#[derive(Clone, Copy, Debug, Default)]
struct Segment {
    start: Timestamp,
    end: Timestamp,
    bytes_per_nano: f64,
}

#[derive(Clone, Debug)]
struct Trace {
    times_ms: Arc<[u32]>,
    opportunity_bytes: f64,
    /// The index of the opportunity in use, counted across loops.
    index: u64,
    /// The fraction of that opportunity that is used up.
    used_fraction: f64,
}

impl Capacity {
    /// Creates the capacity of an uplink.
    pub fn for_uplink(plan: &Plan, uplink: usize, direction: Direction) -> Self {
        let uplink = &plan.uplinks[uplink];
        let length = plan.get_drain_deadline() - Timestamp::ZERO;
        let policer = uplink.profile.get_direction(direction).policer;
        Self {
            trace: uplink.trace_ms[direction as usize].clone().map(|times_ms| Trace {
                times_ms,
                opportunity_bytes: TRACE_OPPORTUNITY_BYTES * uplink.rate_factor,
                index: 0,
                used_fraction: 0.0,
            }),
            walk: uplink.profile.walk.map(|walk| draw_walk(walk, uplink.seed, length)),
            policer_mbit: policer.map(|policer| policer.rate_mbit),
            ..Self::from_rate(uplink.rate_mbit[direction as usize].clone())
        }
    }

    /// Creates a capacity that follows `rate_mbit`.
    pub fn from_rate(rate_mbit: Curve) -> Self {
        Self { rate_mbit, trace: None, walk: None, policer_mbit: None, segment: Segment::default() }
    }

    /// Returns the bytes that can leave from `start` until just before `end`.
    pub fn get_bytes(&self, mut start: Timestamp, end: Timestamp) -> f64 {
        let max_bytes =
            self.policer_mbit.map_or(f64::MAX, |mbit| mbit * 125e3 * (end - start).as_secs_f64());
        let mut bytes = 0.0;
        while start < end {
            let segment = self.find_segment(start);
            let next = segment.end.min(end);
            bytes += match &self.trace {
                Some(trace) => {
                    let count = trace.count_before(next) - trace.count_before(start);
                    count as f64 * trace.opportunity_bytes * self.get_walk_step(start).0
                }
                None => segment.bytes_per_nano * (next - start).as_nanos() as f64,
            };
            start = next;
        }
        max_bytes.min(bytes)
    }

    /// Transmits `size` bytes from `start`, and returns when the first and the last byte leave.
    pub(super) fn transmit(&mut self, start: Timestamp, size: usize) -> (Timestamp, Timestamp) {
        let mut remaining = size as f64;
        if self.trace.is_some() {
            let factor = self.get_walk_step(start).0;
            if let Some(trace) = &mut self.trace {
                return trace.transmit(start, remaining / (trace.opportunity_bytes * factor));
            }
        }
        let mut time = start;
        loop {
            if !(self.segment.start..self.segment.end).contains(&time) {
                self.segment = self.find_segment(time);
            }
            let nanos = remaining / self.segment.bytes_per_nano;
            let available_nanos = (self.segment.end.as_nanos() - time.as_nanos()) as f64;
            if nanos <= available_nanos {
                return (start, time + Duration::from_nanos(nanos.round() as u64));
            }
            remaining -= available_nanos * self.segment.bytes_per_nano;
            time = self.segment.end;
        }
    }

    fn find_segment(&self, start: Timestamp) -> Segment {
        let (factor, step_end) = self.get_walk_step(start);
        let mut end = self.rate_mbit.get_next_breakpoint(start).min(step_end);
        let is_ramp = self.rate_mbit.get_value(end - Duration::from_nanos(1))
            != self.rate_mbit.get_value(start);
        if is_ramp {
            end = end.min(start + RAMP_STEP);
        }
        let rate_mbit = self.rate_mbit.get_value(start + (end - start) / 2);
        Segment { start, end, bytes_per_nano: rate_mbit * factor / 8e3 }
    }

    /// Returns the walk's factor at `time`, and the time of its next step.
    fn get_walk_step(&self, time: Timestamp) -> (f64, Timestamp) {
        let Some((step, factors)) = &self.walk else { return (1.0, Timestamp::MAX) };
        let step_nanos = step.as_nanos() as u64;
        let step_index = time.as_nanos() / step_nanos;
        let phase = step_index as usize % (2 * factors.len());
        let factor = factors[phase.min(2 * factors.len() - 1 - phase)];
        (factor.into(), Timestamp::from_nanos((step_index + 1) * step_nanos))
    }
}

impl Trace {
    /// Uses `opportunities` (a fraction for a small packet) that are not before `start`.
    fn transmit(&mut self, start: Timestamp, opportunities: f64) -> (Timestamp, Timestamp) {
        if self.get_time(self.index) < start {
            self.index = self.count_before(start);
            self.used_fraction = 0.0;
        }
        let first = self.get_time(self.index);
        let total = self.used_fraction + opportunities;
        let last = self.get_time(self.index + (total.ceil() as u64).saturating_sub(1));
        self.index += total as u64;
        self.used_fraction = total.fract();
        (first, last)
    }

    fn get_time(&self, index: u64) -> Timestamp {
        let length = self.times_ms.len() as u64;
        let offset_ms = u64::from(self.times_ms[(index % length) as usize]);
        Timestamp::from_nanos((index / length * self.get_period_ms() + offset_ms) * 1_000_000)
    }

    fn count_before(&self, time: Timestamp) -> u64 {
        let Some(last_nanos) = time.as_nanos().checked_sub(1) else { return 0 };
        let last_ms = last_nanos / 1_000_000;
        let (loop_count, offset_ms) =
            (last_ms / self.get_period_ms(), last_ms % self.get_period_ms());
        let partial_count = self.times_ms.partition_point(|&ms| u64::from(ms) <= offset_ms);
        loop_count * self.times_ms.len() as u64 + partial_count as u64
    }

    fn get_period_ms(&self) -> u64 {
        self.times_ms.last().map_or(1, |&last_ms| last_ms.into())
    }
}

fn draw_walk(walk: Walk, seed: u64, length: Duration) -> (Duration, Vec<f32>) {
    let step = convert_millis(walk.every_ms);
    let step_count = (length.div_duration_f64(step) as usize + 1).min(MAX_WALK_STEPS);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let levels_pct =
        std::iter::successors(Some(100f64.clamp(walk.min_pct, walk.max_pct)), |level| {
            let change = walk.max_step_pct * rng.random_range(-1.0..=1.0);
            Some((level + change).clamp(walk.min_pct, walk.max_pct))
        });
    (step, levels_pct.take(step_count).map(|level_pct| (level_pct / 100.0) as f32).collect())
}
