//! When sources produce data. Each schedule is a function of the flow's seed.

use std::time::Duration;

use nestgate_wire::{Class, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::payload::mix;
use crate::scenario::{Direction, FlowPlan, Plan, Service};

/// A paced bulk source writes this often, unless a write would be smaller than
/// [`MIN_PACED_WRITE_BYTES`].
const PACING_INTERVAL_S: f64 = 0.01;
/// The smallest write of a paced bulk source: one page, as a program that copies a file writes.
const MIN_PACED_WRITE_BYTES: f64 = 4096.0;
/// Persistent payment connections open within this time, since real tills do not start in step.
const PAYMENT_OPEN_SPREAD: Duration = Duration::from_secs(1);

/// The independent random streams of one flow.
#[derive(Clone, Copy)]
pub(super) enum RandomStream {
    OpenTime,
    Phase,
    Arrivals,
    Payment,
    FileSize,
    Datagrams,
}

/// Creates the generator for item `index` of one random stream.
pub(super) fn create_rng(seed: u64, stream: RandomStream, index: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(mix(mix(!seed, stream as u64), index))
}

/// Draws from the exponential distribution with mean `mean_s`, truncated at one year.
pub(super) fn draw_exponential(rng: &mut Xoshiro256PlusPlus, mean_s: f64) -> Duration {
    Duration::from_secs_f64((-mean_s * (1.0 - rng.random::<f64>()).ln()).abs().min(3e7))
}

/// When the opener of `flow` first runs.
pub(super) fn get_open_time(flow: &FlowPlan) -> Timestamp {
    if flow.class != Class::Payment {
        return flow.start;
    }
    let mut arrivals = create_rng(flow.seed, RandomStream::Arrivals, 0);
    let first_arrival = draw_payment_gap(flow, &mut arrivals);
    let fraction = create_rng(flow.seed, RandomStream::OpenTime, 0).random();
    flow.start + PAYMENT_OPEN_SPREAD.mul_f64(fraction).min(first_arrival)
}

/// Draws the time between two payments.
pub(super) fn draw_payment_gap(flow: &FlowPlan, arrivals: &mut Xoshiro256PlusPlus) -> Duration {
    draw_exponential(arrivals, 60.0 / flow.traffic.per_min.unwrap_or_default())
}

/// The direction of a camera or of a bulk flow's files; `None` if both ends send.
pub fn get_data_direction(flow: &FlowPlan) -> Option<Direction> {
    match flow.class {
        Class::Video => flow.traffic.direction.or(Some(Direction::Up)),
        Class::Bulk => flow.traffic.direction,
        Class::Payment | Class::Voice => None,
    }
}

/// Equally spaced bursts: the frames of a camera, or the writes of a paced bulk source.
#[derive(Clone, Copy, Debug)]
pub struct BurstSchedule {
    first_burst: Timestamp,
    stop: Timestamp,
    interval_nanos: u64,
    burst_bytes: f64,
    /// What a keyframe has in addition to `burst_bytes`.
    keyframe_extra_bytes: f64,
    bursts_per_keyframe: u64,
    first_keyframe: u64,
}

impl BurstSchedule {
    /// Returns `None` for a flow without a `rate_mbit`.
    pub fn new(plan: &Plan, index: usize) -> Option<Self> {
        let flow = &plan.flows[index];
        let traffic = &flow.traffic;
        let bytes_per_s = traffic.rate_mbit? * 1e6 / 8.0;
        let paced_interval_s = PACING_INTERVAL_S.max(MIN_PACED_WRITE_BYTES / bytes_per_s);
        let interval_s = traffic.fps.map_or(paced_interval_s, |fps| 1.0 / fps).min(3e7);
        let mean_bytes = bytes_per_s * interval_s;
        let period = (traffic.keyframe_every_s.unwrap_or(0.0) / interval_s).round().max(1.0);
        let keyframe_bytes = traffic.keyframe_kb.filter(|_| period > 1.0).map(|kb| kb * 1e3);
        let burst_bytes = keyframe_bytes
            .map_or(mean_bytes, |bytes| ((mean_bytes * period - bytes) / (period - 1.0)).max(0.0));
        let is_aligned = traffic.keyframes_aligned == Some(true);
        let seed = if is_aligned { mix(plan.scenario.seed, flow.shop as u64) } else { flow.seed };
        let mut rng = create_rng(seed, RandomStream::Phase, 0);
        Some(Self {
            first_burst: flow.start + Duration::from_secs_f64(interval_s * rng.random::<f64>()),
            stop: flow.stop,
            interval_nanos: ((interval_s * 1e9) as u64).max(1),
            burst_bytes,
            keyframe_extra_bytes: keyframe_bytes.map_or(0.0, |bytes| bytes - burst_bytes),
            bursts_per_keyframe: period as u64,
            first_keyframe: rng.random_range(0..period as u64),
        })
    }

    /// The bytes that the source has produced up to and including `time`.
    pub fn get_produced_bytes(&self, time: Timestamp) -> u64 {
        self.sum_bytes(self.count_bursts(time.min(self.stop - Duration::from_nanos(1))))
    }

    /// The number of bursts up to and including `time`.
    pub(super) fn count_bursts(&self, time: Timestamp) -> u64 {
        let elapsed = time.as_nanos().checked_sub(self.first_burst.as_nanos());
        elapsed.map_or(0, |nanos| nanos / self.interval_nanos + 1)
    }

    pub(super) fn get_burst_time(&self, index: u64) -> Timestamp {
        self.first_burst + Duration::from_nanos(index.saturating_mul(self.interval_nanos))
    }

    /// The size of the first `burst_count` bursts.
    pub(super) fn sum_bytes(&self, burst_count: u64) -> u64 {
        let keyframe_count =
            burst_count.saturating_sub(self.first_keyframe).div_ceil(self.bursts_per_keyframe);
        let extra_bytes = keyframe_count as f64 * self.keyframe_extra_bytes;
        (burst_count as f64 * self.burst_bytes + extra_bytes).round() as u64
    }
}

/// Counts the datagrams that the flow with `index` schedules in `direction` from `start` on.
pub(crate) fn count_scheduled_datagrams(
    plan: &Plan,
    index: usize,
    direction: Direction,
    start: Timestamp,
) -> usize {
    let mut schedule = DatagramSchedule::new(plan, index, direction);
    std::iter::from_fn(|| schedule.as_mut()?.draw_next(&plan.flows[index]))
        .filter(|datagram| datagram.time >= start)
        .count()
}

/// One datagram of a [`DatagramSchedule`].
#[derive(Clone, Copy, Debug)]
pub(super) struct PlannedDatagram {
    pub(super) time: Timestamp,
    pub(super) sequence: u32,
    pub(super) length: usize,
    pub(super) starts_frame: bool,
}

/// The datagrams of one direction of a realtime flow. Every far end of a call computes the same
/// schedule, so one can take over from another.
pub(super) struct DatagramSchedule {
    rng: Xoshiro256PlusPlus,
    next_sequence: u32,
    source: DatagramSource,
}

enum DatagramSource {
    Voice { next_time: Timestamp, is_talking: bool, period_end: Timestamp },
    Video { frames: BurstSchedule, frame_count: u64, remaining_bytes: u64 },
}

/// In silence, a call sends one datagram in this time.
const SILENCE_INTERVAL: Duration = Duration::from_millis(400);

impl DatagramSchedule {
    /// Returns `None` if the flow sends nothing in `direction`.
    pub(super) fn new(plan: &Plan, index: usize, direction: Direction) -> Option<Self> {
        let flow = &plan.flows[index];
        if flow.service != Service::Realtime
            || get_data_direction(flow) == Some(direction.reverse())
        {
            return None;
        }
        let mut rng = create_rng(flow.seed, RandomStream::Datagrams, direction as u64);
        let source = match BurstSchedule::new(plan, index) {
            Some(frames) => DatagramSource::Video { frames, frame_count: 0, remaining_bytes: 0 },
            None => DatagramSource::Voice {
                next_time: flow.start + get_voice_interval(flow).mul_f64(rng.random()),
                is_talking: false,
                period_end: flow.start,
            },
        };
        Some(Self { rng, next_sequence: 0, source })
    }

    /// Returns the next datagram; `None` once the traffic has stopped.
    pub(super) fn draw_next(&mut self, flow: &FlowPlan) -> Option<PlannedDatagram> {
        let mut length = flow.traffic.datagram_bytes?.draw_uniform(&mut self.rng).round() as u64;
        let mut starts_frame = false;
        let time = match &mut self.source {
            DatagramSource::Voice { next_time, is_talking, period_end } => {
                let time = *next_time;
                if time >= *period_end {
                    *is_talking = !*is_talking;
                    let mean_s =
                        if *is_talking { flow.traffic.talk_s } else { flow.traffic.silence_s };
                    *period_end = mean_s
                        .map_or(Timestamp::MAX, |s| time + draw_exponential(&mut self.rng, s));
                }
                let regular_time = time + get_voice_interval(flow);
                let silent_time = (time + SILENCE_INTERVAL).min(*period_end).max(regular_time);
                *next_time = if *is_talking { regular_time } else { silent_time };
                time
            }
            DatagramSource::Video { frames, frame_count, remaining_bytes } => {
                if *remaining_bytes == 0 {
                    let previous_bytes = frames.sum_bytes(*frame_count);
                    *frame_count += 1;
                    *remaining_bytes =
                        frames.sum_bytes(*frame_count).saturating_sub(previous_bytes);
                    starts_frame = true;
                }
                length = length.min(*remaining_bytes);
                *remaining_bytes -= length;
                frames.get_burst_time(*frame_count - 1)
            }
        };
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let length = (length as usize).max(super::DATAGRAM_HEADER_BYTES);
        (time < flow.stop).then_some(PlannedDatagram { time, sequence, length, starts_frame })
    }
}

fn get_voice_interval(flow: &FlowPlan) -> Duration {
    let interval = Duration::from_secs_f64(flow.traffic.interval_ms.unwrap_or_default() / 1e3);
    interval.max(Duration::from_micros(1))
}
