//! The decoded history of one shop.

use std::collections::BTreeMap;

use nestgate_node::FlowRecord;
use nestgate_wire::{Role, Timestamp};

use super::run::{InjectedFault, LinkHistory};
use super::{FlowHistory, RunHistory};
use crate::history::{
    GatewayEvent, GatewayIndex, Host, HubTraffic, LinkId, Record, SessionCounters,
};
use crate::scenario::{Direction, FlowPlan, ShopPlan, UplinkPlan};

/// One shop's flows, uplinks and flow log.
pub(crate) struct ShopHistory<'a> {
    pub(crate) run: &'a RunHistory,
    pub(crate) index: usize,
    pub(crate) plan: &'a ShopPlan,
    pub(crate) flows: Vec<(&'a FlowPlan, FlowHistory)>,
    /// The links are indexed by direction.
    pub(crate) uplinks: Vec<(&'a UplinkPlan, [LinkHistory; 2])>,
    pub(crate) hub_traffic: Vec<HubTraffic>,
    /// The flow-log lines of the gateways at both ends, with their times.
    pub(crate) flow_log: Vec<(f64, GatewayIndex, FlowRecord)>,
    /// The counters of each session over time, by received direction and connector.
    pub(crate) sessions: BTreeMap<(Direction, usize), Vec<(f64, SessionCounters)>>,
    /// The faults that target this shop, and those that target no single shop.
    pub(crate) faults: Vec<&'a InjectedFault>,
    /// When the applications beside a connector received data of this shop, in time order.
    pub(super) connector_activity: Vec<(Timestamp, usize)>,
}

impl<'a> ShopHistory<'a> {
    /// Decodes the records that the checker encoded into `partition`.
    pub(crate) fn decode(run: &'a RunHistory, index: usize, mut partition: &[u8]) -> Self {
        let plan = &run.plan.shops[index];
        let is_relevant =
            |fault: &&InjectedFault| fault.action.get_shop().is_none_or(|s| s == index);
        let mut shop = Self {
            run,
            index,
            plan,
            flows: run.plan.flows[plan.flows.clone()]
                .iter()
                .map(|f| (f, Default::default()))
                .collect(),
            uplinks: (run.plan.uplinks[plan.uplinks.clone()].iter())
                .map(|uplink| (uplink, Default::default()))
                .collect(),
            hub_traffic: Vec::new(),
            flow_log: Vec::new(),
            sessions: BTreeMap::new(),
            faults: run.faults.iter().filter(is_relevant).collect(),
            connector_activity: Vec::new(),
        };
        while !partition.is_empty() {
            let (record, rest) =
                postcard::take_from_bytes(partition).expect("the checker encoded it");
            shop.add_record(record);
            partition = rest;
        }
        shop.flows.iter_mut().for_each(|(_, flow)| flow.join_ends());
        shop.hub_traffic.sort_by_key(|traffic| (traffic.bin, traffic.hub, traffic.bytes));
        shop.connector_activity.sort();
        shop
    }

    /// Names the flow at `position` in [`flows`](Self::flows), for messages.
    pub(crate) fn describe_flow(&self, position: usize) -> String {
        let index = self.plan.flows.start + position;
        format!("{} flow {index} ({})", self.plan.name, self.flows[position].0.traffic_name)
    }

    fn add_record(&mut self, record: Record) {
        match record {
            Record::Application { flow, host, event } => {
                if let (Host::Connector(connector), Some(time)) = (host, event.get_receive_time()) {
                    self.connector_activity.push((time, connector));
                }
                self.flows[flow - self.plan.flows.start].1.add_event(host, event);
            }
            Record::Link(series) => {
                if let LinkId::Uplink { index, direction } = series.link {
                    let links = &mut self.uplinks[index - self.plan.uplinks.start].1;
                    links[direction as usize].add_series(&series);
                }
            }
            Record::HubTraffic(traffic) => self.hub_traffic.push(traffic),
            Record::Gateway { time, gateway, event: GatewayEvent::Flow { record, .. } } => {
                self.flow_log.push((time.as_secs_f64(), gateway, *record));
            }
            Record::Gateway { time, gateway, event: GatewayEvent::Session(counters) } => {
                let direction =
                    if gateway.role == Role::Shop { Direction::Down } else { Direction::Up };
                let samples = self.sessions.entry((direction, counters.connector)).or_default();
                samples.push((time.as_secs_f64(), counters));
            }
            _ => {}
        }
    }
}
