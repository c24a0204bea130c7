//! One direction of one shop's uplink.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fifo::Fifo;
use super::policer::TokenBucket;
use super::radio::Radio;
use super::{Arrival, Capacity, DropCause, StageResult};
use crate::history::{LinkId, LinkRecorder, Record};
use crate::scenario::{
    Direction, EcnMode, FaultAction, Plan, UplinkPlan, convert_millis, derive_seed,
};

/// How much longer a reordered packet takes.
const REORDER_DELAY: Duration = Duration::from_millis(10);
/// The queue delay above which `ecn = "mark"` sets CE.
const MARK_THRESHOLD: Duration = Duration::from_millis(5);
/// The ECN codepoint "congestion experienced" (RFC 3168).
const ECN_CE: u8 = 0b11;

/// One direction of an uplink: MTU, policer, queue, radio, loss, delay, jitter, reordering and
/// duplication.
#[derive(Debug)]
pub struct UplinkQueue {
    plan: UplinkPlan,
    direction: Direction,
    policer: Option<TokenBucket>,
    fifo: Fifo,
    radio: Radio,
    recorder: LinkRecorder,
    blackholes: Vec<Range<Timestamp>>,
    rng: Xoshiro256PlusPlus,
    is_in_loss_burst: bool,
    last_arrival: Timestamp,
}

impl UplinkQueue {
    /// Creates one direction of the uplink with index `uplink` in `plan`.
    pub fn new(plan: &Plan, uplink: usize, direction: Direction) -> Self {
        let blackholes = plan.faults.iter().filter_map(|fault| match &fault.action {
            FaultAction::UplinkBlackhole { uplinks, up, down, .. }
                if uplinks.contains(&uplink) && [*up, *down][direction as usize] =>
            {
                Some(fault.start..fault.end.unwrap_or(Timestamp::MAX))
            }
            _ => None,
        });
        let uplink_plan = plan.uplinks[uplink].clone();
        let side = uplink_plan.profile.get_direction(direction);
        let rate_mbit = side.rate_mbit * uplink_plan.rate_factor;
        let seed = derive_seed(uplink_plan.seed, "packets", direction as usize);
        let capacity = Capacity::for_uplink(plan, uplink, direction);
        let mut fifo = Fifo::new(capacity, rate_mbit, side.buffer_ms);
        fifo.limit_packets = side.buffer_packets.unwrap_or(usize::MAX);
        Self {
            policer: side.policer.map(TokenBucket::new),
            fifo,
            radio: Radio::new(&uplink_plan, direction),
            recorder: LinkRecorder::new(LinkId::Uplink { index: uplink, direction }),
            plan: uplink_plan,
            direction,
            blackholes: blackholes.collect(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            is_in_loss_burst: false,
            last_arrival: Timestamp::ZERO,
        }
    }

    /// Decides the outcome of an IP packet of `size` bytes with the ECN bits `ecn`.
    pub fn offer(&mut self, now: Timestamp, size: usize, ecn: u8) -> StageResult {
        let result = self.process_packet(now, size, ecn);
        if let Err(cause) = result.result {
            let (socket, direction) = (self.plan.socket, self.direction);
            tracing::trace!(socket, ?direction, size, ?cause, "uplink dropped a packet");
        }
        result.record(&mut self.recorder, now, size);
        result
    }

    /// Records that the NAT or the upstream of this uplink dropped one of its packets.
    pub fn record_loss(&mut self, now: Timestamp) {
        self.recorder.record_loss(now);
    }

    /// Removes the records of the bins that end by `until`. Call it every few seconds.
    pub fn flush_record(&mut self, until: Timestamp) -> Record {
        self.recorder.flush(until, |start, end| self.fifo.capacity.get_bytes(start, end) as u64)
    }

    /// Returns the capacity over time.
    pub fn get_capacity(&self) -> &Capacity {
        &self.fifo.capacity
    }

    /// Returns the time until the last queued packet has left.
    pub fn get_backlog(&self, now: Timestamp) -> Duration {
        self.fifo.busy_until - now
    }

    fn process_packet(&mut self, now: Timestamp, size: usize, ecn: u8) -> StageResult {
        if self.is_blackholed(now) {
            return StageResult::reject(DropCause::Blackhole);
        }
        if size as f64 > self.plan.mtu.get_value(now) {
            return StageResult::reject(DropCause::TooBig);
        }
        if self.policer.as_mut().is_some_and(|policer| !policer.take_tokens(now, size)) {
            return StageResult::reject(DropCause::Policed);
        }
        let start = self.radio.get_start_time(now, self.fifo.busy_until);
        let Some(service) = self.fifo.enqueue_delayed(now, start, size) else {
            return StageResult::reject(DropCause::BufferFull);
        };
        let ecn = match self.plan.profile.ecn {
            EcnMode::Bleach => 0,
            EcnMode::Mark if ecn != 0 && service.wait > MARK_THRESHOLD => ECN_CE,
            EcnMode::Mark | EcnMode::Pass => ecn,
        };
        StageResult { service: Some(service), result: self.propagate(service.departure, ecn) }
    }

    fn is_blackholed(&self, time: Timestamp) -> bool {
        self.blackholes.iter().any(|interval| interval.contains(&time))
    }

    fn propagate(&mut self, departure: Timestamp, ecn: u8) -> Result<Arrival, DropCause> {
        if self.is_blackholed(departure) {
            return Err(DropCause::Blackhole);
        }
        if self.draw_loss(departure) {
            return Err(DropCause::Random);
        }
        let side = self.plan.profile.get_direction(self.direction);
        let up_share = self.plan.up_share.get_value(departure);
        let share = [up_share, 1.0 - up_share][self.direction as usize];
        let delay_ms = self.plan.base_rtt_ms.get_value(departure) * share
            + side.jitter_ms * self.rng.random::<f64>();
        let delay = convert_millis(delay_ms) + self.radio.draw_delay(departure);
        self.last_arrival = self.last_arrival.max(departure + delay);
        let is_reordered = self.rng.random_bool(side.reorder_pct / 100.0);
        Ok(Arrival {
            time: self.last_arrival + if is_reordered { REORDER_DELAY } else { Duration::ZERO },
            ecn,
            is_duplicated: self.rng.random_bool(side.duplicate_pct / 100.0),
        })
    }

    /// Steps a two-state Markov chain (Gilbert, 1960) with the configured mean loss and run length.
    fn draw_loss(&mut self, time: Timestamp) -> bool {
        let loss = self.plan.loss_pct[self.direction as usize].get_value(time) / 100.0;
        let burst_length = self.plan.profile.get_direction(self.direction).loss_burst;
        // Independent losses already have a mean run length of 1 / (1 - loss).
        let probability = if loss == 0.0 || burst_length * (1.0 - loss) <= 1.0 {
            loss
        } else if self.is_in_loss_burst {
            1.0 - 1.0 / burst_length
        } else {
            loss / (burst_length * (1.0 - loss))
        };
        self.is_in_loss_burst = self.rng.random::<f64>() < probability;
        self.is_in_loss_burst
    }
}
