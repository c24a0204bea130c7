//! Compares what the generators offered with what the scenario scheduled.

use crate::run_history::ShopHistory;
use crate::scenario::{Direction, Service};
use crate::workload::{BurstSchedule, count_scheduled_datagrams, get_data_direction};

/// The load of the flows that have a schedule, from the end of warm-up to the end of traffic.
/// Payments need no entry, because their times count from their scheduled arrivals.
#[derive(Default)]
pub(super) struct OfferedLoad {
    datagrams: Ratio,
    stream_bytes: Ratio,
}

#[derive(Default)]
struct Ratio {
    offered: f64,
    scheduled: f64,
}

impl OfferedLoad {
    pub(super) fn from_shop(shop: &ShopHistory<'_>) -> Self {
        let plan = &shop.run.plan;
        let (start, stop) = (plan.to_timestamp(0.0), plan.get_stop_time());
        let mut load = Self::default();
        for (index, (flow_plan, flow)) in shop.plan.flows.clone().zip(&shop.flows) {
            if flow_plan.service == Service::Realtime {
                for direction in Direction::ALL {
                    let sent = flow.datagrams[direction as usize].iter();
                    let offered = sent.filter(|sent| sent.sent_at >= start.as_secs_f64()).count();
                    let scheduled = count_scheduled_datagrams(plan, index, direction, start);
                    load.datagrams.add(offered as f64, scheduled as f64);
                }
            } else if let Some(schedule) = BurstSchedule::new(plan, index)
                && let Some(direction) = get_data_direction(flow_plan)
            {
                let offered = flow.list_streams(direction as usize).map(|stream| {
                    stream.written.get_total() as f64
                        - stream.written.get_total_at(start.as_secs_f64())
                });
                let scheduled =
                    schedule.get_produced_bytes(stop) - schedule.get_produced_bytes(start);
                load.stream_bytes.add(offered.sum(), scheduled as f64);
            }
        }
        load
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.datagrams.add(other.datagrams.offered, other.datagrams.scheduled);
        self.stream_bytes.add(other.stream_bytes.offered, other.stream_bytes.scheduled);
    }

    /// The lesser of the offered shares of datagrams and of paced stream bytes.
    pub(super) fn get_percentage(&self) -> f64 {
        let ratios = [&self.datagrams, &self.stream_bytes].into_iter();
        (ratios.filter(|ratio| ratio.scheduled > 0.0))
            .map(|ratio| 100.0 * ratio.offered / ratio.scheduled)
            .fold(100.0, f64::min)
    }
}

impl Ratio {
    /// A flow that catches up does not compensate for another that falls behind.
    fn add(&mut self, offered: f64, scheduled: f64) {
        self.offered += offered.min(scheduled);
        self.scheduled += scheduled;
    }
}
