//! `goodput_pct`: delivered payload against the lesser of offered payload and capacity.

use std::collections::BTreeMap;

use super::reliable::get_backlog;
use super::{Measurement, Selection};
use crate::run_history::{FlowHistory, Window, to_timestamp};
use crate::scenario::Plan;
use crate::workload::{BurstSchedule, get_data_direction};

/// One direction of one or more shops.
#[derive(Clone, Debug, Default)]
pub(crate) struct Goodput {
    pub(super) delivered_bytes: f64,
    /// Infinite if a flow is greedy.
    offered_bytes: f64,
    /// The capacity of the uplinks that are behind no upstream.
    direct_capacity_bytes: f64,
    /// By upstream and bin: the capacity of the uplinks behind it, and its own.
    shared_capacity_bytes: BTreeMap<(usize, usize), [f64; 2]>,
}

impl Goodput {
    pub(super) fn merge(&mut self, other: Self) {
        self.delivered_bytes += other.delivered_bytes;
        self.offered_bytes += other.offered_bytes;
        self.direct_capacity_bytes += other.direct_capacity_bytes;
        for (key, capacities) in other.shared_capacity_bytes {
            self.add_shared_capacity(key, capacities);
        }
    }

    /// The lesser of the offered payload and the max-flow capacity.
    pub(super) fn get_possible_bytes(&self) -> f64 {
        let shared = self.shared_capacity_bytes.values().map(|[uplinks, own]| uplinks.min(*own));
        self.offered_bytes.min(self.direct_capacity_bytes + shared.sum::<f64>())
    }

    fn add_shared_capacity(&mut self, key: (usize, usize), [uplinks, own]: [f64; 2]) {
        let total = self.shared_capacity_bytes.entry(key).or_default();
        *total = [total[0] + uplinks, total[1].max(own)];
    }
}

pub(super) fn measure_goodput(selection: &Selection<'_>) -> Option<Measurement> {
    let shop = selection.shop;
    let mut directions = <[Goodput; 2]>::default();
    for direction in selection.list_directions().filter(|&direction| selection.has_data(direction))
    {
        let goodput = &mut directions[direction];
        goodput.delivered_bytes = selection.sum_direction(direction);
        for (index, (plan, flow)) in shop.plan.flows.clone().zip(&shop.flows) {
            if selection.check.classes.as_ref().is_none_or(|classes| classes.contains(&plan.class))
            {
                goodput.offered_bytes +=
                    sum_offer(&shop.run.plan, index, flow, direction, &selection.window);
            }
        }
        add_capacity(selection, direction, goodput);
    }
    Some(Measurement::Goodput(Box::new(directions)))
}

/// The payload that flow `index` offered in `window`, with its backlog at the start. A backlog
/// that grew in an omitted interval counts too.
fn sum_offer(
    plan: &Plan,
    index: usize,
    flow: &FlowHistory,
    direction: usize,
    window: &Window,
) -> f64 {
    let flow_plan = &plan.flows[index];
    let datagrams = &flow.datagrams[direction];
    if !datagrams.is_empty() {
        let offered = datagrams.iter().filter(|datagram| window.contains(datagram.sent_at));
        return offered.map(|datagram| f64::from(datagram.length)).sum();
    }
    let is_source = get_data_direction(flow_plan).is_some_and(|d| d as usize == direction);
    let (start, stop) = (flow_plan.start.as_secs_f64(), flow_plan.stop.as_secs_f64());
    if is_source
        && flow_plan.traffic.greedy == Some(true)
        && window.get_longest_overlap(start..stop) > 0.0
    {
        return f64::INFINITY;
    }
    let schedule = BurstSchedule::new(plan, index).filter(|_| is_source);
    let single_file_kb = flow_plan.traffic.once_kb.filter(|_| is_source);
    let get_written =
        |time| flow.list_streams(direction).map(|s| s.written.get_total_at(time)).sum();
    let get_produced = |time: f64| match (schedule, single_file_kb) {
        (Some(schedule), _) => schedule.get_produced_bytes(to_timestamp(time)) as f64,
        (_, Some(kb)) => f64::from(time >= start) * kb * 1e3,
        _ => get_written(time),
    };
    let get_total_backlog = |time: f64| {
        let accepted: f64 =
            flow.list_streams(direction).map(|stream| get_backlog(stream, time)).sum();
        accepted + (get_produced(time) - get_written(time)).max(0.0)
    };
    let mut counted_backlog = 0.0;
    let offers = window.get_intervals().iter().map(|interval| {
        let new_backlog = (get_total_backlog(interval.start) - counted_backlog).max(0.0);
        counted_backlog = get_total_backlog(interval.end);
        new_backlog + get_produced(interval.end) - get_produced(interval.start)
    });
    offers.sum()
}

/// Adds the uplinks that work and that at least one selected class with data may use.
fn add_capacity(selection: &Selection<'_>, direction: usize, goodput: &mut Goodput) {
    let shop = selection.shop;
    let mut classes: Vec<_> = (selection.list_flows())
        .filter(|(plan, _)| get_data_direction(plan).is_none_or(|d| d as usize == direction))
        .map(|(plan, _)| plan.class)
        .collect();
    classes.sort();
    classes.dedup();
    for (position, (uplink, links)) in shop.uplinks.iter().enumerate() {
        let link = &links[direction];
        for (index, bin) in link.bins.iter().enumerate() {
            let interval = link.get_bin_interval(index);
            let coverage = selection.window.get_coverage(interval.clone());
            let middle = interval.start.midpoint(interval.end);
            if coverage == 0.0
                || !classes.iter().any(|&class| shop.is_usable(position, class, middle))
            {
                continue;
            }
            let capacity_bytes = bin.capacity_bytes as f64 * coverage;
            match uplink.upstream {
                None => goodput.direct_capacity_bytes += capacity_bytes,
                Some(upstream) => {
                    let shared = &shop.run.upstreams[upstream][direction];
                    let shared_bytes = shared.sum_interval(&interval, |bin| bin.capacity_bytes);
                    goodput.add_shared_capacity(
                        (upstream, index),
                        [capacity_bytes, shared_bytes * coverage],
                    );
                }
            }
        }
    }
}
