//! The delays of a radio link: wake-up, transmission grants, link-layer retransmission and handovers.

use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::scenario::{
    Direction, Grant, Handover, Retransmission, UplinkPlan, Wakeup, convert_millis, derive_seed,
};

/// The packets that leave within this time form one transport block: an LTE subframe.
const BLOCK_NANOS: u64 = 1_000_000;
/// The most retransmissions of one block. The last one always succeeds.
const MAX_RETRANSMISSIONS: usize = 3;

/// The radio state of one direction of an uplink. Without radio fields, it adds no delay.
#[derive(Debug)]
pub(super) struct Radio {
    wakeup: Option<Wakeup>,
    grant: Option<Grant>,
    retransmission: Option<Retransmission>,
    handover: Option<Handover>,
    /// Both directions derive the same route changes from this.
    uplink_seed: u64,
    rng: Xoshiro256PlusPlus,
    block_index: u64,
    block_delay: Duration,
}

impl Radio {
    pub(super) fn new(plan: &UplinkPlan, direction: Direction) -> Self {
        let side = plan.profile.get_direction(direction);
        let seed = derive_seed(plan.seed, "radio", direction as usize);
        Self {
            wakeup: side.wakeup,
            grant: side.grant,
            retransmission: side.retransmission,
            handover: plan.profile.handover,
            uplink_seed: plan.seed,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            block_index: u64::MAX,
            block_delay: Duration::ZERO,
        }
    }

    /// The earliest transmission start of a packet offered at `now`, if the previous packet
    /// leaves at `busy_until`.
    pub(super) fn get_start_time(&self, now: Timestamp, busy_until: Timestamp) -> Timestamp {
        let idle_ms = (now - busy_until).as_secs_f64() * 1e3;
        let wakeup = self.wakeup.filter(|wakeup| idle_ms > wakeup.idle_ms);
        let grant = self.grant.filter(|grant| idle_ms > grant.every_ms);
        let delay_ms = wakeup.map_or(0.0, |wakeup| wakeup.delay_ms)
            + grant.map_or(0.0, |grant| grant.request_ms);
        let start = (now + convert_millis(delay_ms)).max(busy_until);
        let Some(handover) = self.handover else { return start };
        match count_handovers(handover, start) {
            0 => start,
            count => {
                let gap_end_ms = count as f64 * handover.every_s * 1e3 + handover.gap_ms;
                start.max(Timestamp::ZERO + convert_millis(gap_end_ms))
            }
        }
    }

    /// The delay that the radio adds to a packet that leaves the queue at `departure`.
    pub(super) fn draw_delay(&mut self, departure: Timestamp) -> Duration {
        let aggregation_delay = self.grant.map_or(Duration::ZERO, |grant| {
            let period_nanos = convert_millis(grant.every_ms).as_nanos() as u64;
            Timestamp::from_nanos(departure.as_nanos().next_multiple_of(period_nanos)) - departure
        });
        aggregation_delay
            + self.draw_retransmission_delay(departure + aggregation_delay)
            + self.get_route_delay(departure)
    }

    fn draw_retransmission_delay(&mut self, sent_at: Timestamp) -> Duration {
        let Some(retransmission) = self.retransmission else { return Duration::ZERO };
        let block_index = sent_at.as_nanos() / BLOCK_NANOS;
        if std::mem::replace(&mut self.block_index, block_index) != block_index {
            let error_count = (0..MAX_RETRANSMISSIONS)
                .take_while(|_| self.rng.random_bool(retransmission.error_pct / 100.0))
                .count();
            self.block_delay = convert_millis(retransmission.delay_ms * error_count as f64);
        }
        self.block_delay
    }

    /// This direction's half of the extra round-trip time since the latest handover.
    fn get_route_delay(&self, time: Timestamp) -> Duration {
        let Some(handover) = self.handover else { return Duration::ZERO };
        let seed = derive_seed(self.uplink_seed, "handover", count_handovers(handover, time));
        let fraction: f64 = Xoshiro256PlusPlus::seed_from_u64(seed).random();
        convert_millis(handover.extra_rtt_ms * fraction / 2.0)
    }
}

fn count_handovers(handover: Handover, time: Timestamp) -> usize {
    (time.as_secs_f64() / handover.every_s) as usize
}
