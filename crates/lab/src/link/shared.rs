//! Queues that several shops share: upstreams and hub rate caps.

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::buffer::{Flow, SharedBuffer};
use super::cross_traffic::CrossTrafficSources;
use super::fifo::Fifo;
use super::{Arrival, Capacity, DropCause, StageResult};
use crate::history::{LinkId, LinkRecorder, Record};
use crate::scenario::{Curve, Direction, Plan, QueueDiscipline, convert_millis, derive_seed};

/// The buffer in front of a hub's rate cap. Scenarios do not set it; this is a switch port's.
const HUB_BUFFER_MS: f64 = 10.0;

/// One direction of an upstream, with its cross traffic, or of a hub's rate cap.
#[derive(Debug)]
pub struct SharedQueue {
    buffer: SharedBuffer,
    /// `None` for a hub's rate cap.
    recorder: Option<LinkRecorder>,
    loss_pct: Curve,
    extra_rtt_ms: Curve,
    cross_traffic: CrossTrafficSources,
    rng: Xoshiro256PlusPlus,
    now: Timestamp,
    last_arrival: Timestamp,
}

impl SharedQueue {
    /// Creates one direction of the upstream with index `upstream` in `plan`.
    pub fn for_upstream(plan: &Plan, upstream: usize, direction: Direction) -> Self {
        let upstream_plan = &plan.upstreams[upstream];
        let spec = &upstream_plan.spec;
        let capacity = Capacity::from_rate(upstream_plan.rate_mbit[direction as usize].clone());
        let initial_mbit = [spec.up_mbit, spec.down_mbit][direction as usize];
        let seed = derive_seed(upstream_plan.seed, "packets", direction as usize);
        Self {
            recorder: Some(LinkRecorder::new(LinkId::Upstream { index: upstream, direction })),
            loss_pct: upstream_plan.loss_pct.clone(),
            extra_rtt_ms: upstream_plan.extra_rtt_ms.clone(),
            cross_traffic: CrossTrafficSources::new(plan, upstream, direction),
            ..Self::new(Fifo::new(capacity, initial_mbit, spec.buffer_ms), spec.queue, seed)
        }
    }

    /// Creates one direction of one hub's rate cap.
    pub fn for_hub(plan: &Plan) -> Self {
        let rate_mbit = plan.scenario.hubs.rate_mbit;
        let capacity = Capacity::from_rate(Curve::new(rate_mbit, []));
        Self::new(Fifo::new(capacity, rate_mbit, HUB_BUFFER_MS), QueueDiscipline::Fifo, 0)
    }

    fn new(fifo: Fifo, discipline: QueueDiscipline, seed: u64) -> Self {
        Self {
            buffer: SharedBuffer::new(fifo, discipline),
            recorder: None,
            loss_pct: Curve::new(0.0, []),
            extra_rtt_ms: Curve::new(0.0, []),
            cross_traffic: CrossTrafficSources::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: Timestamp::ZERO,
            last_arrival: Timestamp::ZERO,
        }
    }

    /// Decides the outcome of an IP packet of `size` bytes of `uplink`, which matters only with a queue
    /// per flow. A `now` that is earlier than that of the previous call counts as equal to it.
    pub fn offer(&mut self, now: Timestamp, uplink: usize, size: usize, ecn: u8) -> StageResult {
        self.advance(now);
        let result = self.process_packet(uplink, size, ecn);
        if let Some(recorder) = &mut self.recorder {
            result.record(recorder, self.now, size);
        }
        result
    }

    fn process_packet(&mut self, uplink: usize, size: usize, ecn: u8) -> StageResult {
        let Some(service) = self.buffer.enqueue(self.now, Flow::Uplink(uplink), size) else {
            return StageResult::reject(DropCause::BufferFull);
        };
        let result = if self.rng.random::<f64>() * 100.0 < self.loss_pct.get_value(self.now) {
            Err(DropCause::Random)
        } else {
            let delay = convert_millis(self.extra_rtt_ms.get_value(service.departure) / 2.0);
            self.last_arrival = self.last_arrival.max(service.departure + delay);
            Ok(Arrival { time: self.last_arrival, ecn, is_duplicated: false })
        };
        StageResult { service: Some(service), result }
    }

    /// Runs the cross traffic until `now`. [`offer`](Self::offer) does so too; a real-time runner
    /// can call it periodically to bound the work of one offer.
    pub fn advance(&mut self, now: Timestamp) {
        self.now = self.now.max(now);
        self.cross_traffic.advance(self.now, &mut self.buffer, &self.loss_pct, &mut self.rng);
    }

    /// Removes an upstream's records of the bins that end by `until`. They count only the shops'
    /// packets. A hub's rate cap has no records.
    pub fn flush_record(&mut self, until: Timestamp) -> Option<Record> {
        let get_capacity_bytes =
            |start, end| self.buffer.fifo.capacity.get_bytes(start, end) as u64;
        Some(self.recorder.as_mut()?.flush(until, get_capacity_bytes))
    }

    /// Returns the bytes of cross traffic that the queue has accepted.
    pub fn get_cross_traffic_bytes(&self) -> u64 {
        self.cross_traffic.accepted_bytes
    }
}
