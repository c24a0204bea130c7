//! Which machine runs which part of a scenario.

use std::sync::Arc;

use nestgate_control::deployment::Deployment;
use nestgate_node::compute_rank;
use nestgate_wire::{GatewayId, Role};

use crate::history::GatewayIndex;
use crate::namespace::Options;
use crate::scenario::Plan;

/// Spreads a hub's traffic, because virtual networks often limit the rate between two machines.
const MIN_MACHINES_PER_HUB: usize = 5;

/// Assigns hubs, connectors and upstreams to the first machines, and shops to the remaining ones.
#[derive(Clone, Debug)]
pub(crate) struct Placement {
    /// This machine's index.
    pub(crate) machine: usize,
    pub(crate) machine_count: usize,
    hub_count: usize,
    connector_count: usize,
    pub(crate) datacenter_machine_count: usize,
    /// The machine of each shop, counted from the first one that has shops.
    shop_machines: Arc<[usize]>,
    /// Whether each shop runs in a thread of the lab, and not as a process.
    is_hosted: Arc<[bool]>,
    /// The connector that each shop uses while all work.
    pub(crate) preferred_connectors: Arc<[usize]>,
}

impl Placement {
    pub(crate) fn new(plan: &Plan, deployment: &Deployment, options: &Options) -> Self {
        let machines = options.machines.as_ref();
        let (machine, machine_count) =
            machines.map_or((0, 1), |machines| (machines.index, machines.addresses.len()));
        let part_count = plan.hub_count + plan.connector_count + plan.upstreams.len();
        let datacenter_machine_count = (machines.and_then(|machines| machines.datacenter_count))
            .unwrap_or(part_count.min(machine_count / 2));
        let shop_machine_count = machine_count - datacenter_machine_count;
        let connectors =
            Vec::from_iter(deployment.policy.connectors.iter().map(|entry| entry.key.derive_id()));
        Self {
            machine,
            machine_count,
            hub_count: plan.hub_count,
            connector_count: plan.connector_count,
            datacenter_machine_count,
            shop_machines: assign_shops(plan, deployment, shop_machine_count).into(),
            is_hosted: select_hosted_shops(plan, options.shop_process_count).into(),
            preferred_connectors: list_preferred(deployment, &connectors).into(),
        }
    }

    /// Returns the machine of a gateway, with its applications and its uplinks.
    pub(crate) fn get_machine(&self, gateway: GatewayIndex) -> usize {
        match gateway.role {
            Role::Shop => self.datacenter_machine_count + self.shop_machines[gateway.index],
            Role::Hub => self.get_datacenter_machine(gateway.index),
            Role::Connector => self.get_datacenter_machine(self.hub_count + gateway.index),
        }
    }

    /// Returns the machine that holds both queues of an upstream.
    pub(crate) fn get_upstream_machine(&self, upstream: usize) -> usize {
        self.get_datacenter_machine(self.hub_count + self.connector_count + upstream)
    }

    pub(crate) fn is_local(&self, gateway: GatewayIndex) -> bool {
        self.get_machine(gateway) == self.machine
    }

    /// Lists this machine's hubs, connectors and shop processes, in that order.
    pub(crate) fn list_local_gateways(&self) -> Vec<GatewayIndex> {
        let mut gateways = self.list_all_local_gateways();
        gateways.retain(|gateway| gateway.role != Role::Shop || !self.is_hosted[gateway.index]);
        gateways
    }

    /// Lists this machine's hubs, connectors and shops, with the hosted ones.
    pub(crate) fn list_all_local_gateways(&self) -> Vec<GatewayIndex> {
        let counts = [
            (Role::Hub, self.hub_count),
            (Role::Connector, self.connector_count),
            (Role::Shop, self.shop_machines.len()),
        ];
        (counts.into_iter())
            .flat_map(|(role, count)| (0..count).map(move |index| GatewayIndex { role, index }))
            .filter(|&gateway| self.is_local(gateway))
            .collect()
    }

    pub(crate) fn list_local_shops(&self) -> Vec<usize> {
        let is_local = |&index: &usize| self.is_local(GatewayIndex { role: Role::Shop, index });
        (0..self.shop_machines.len()).filter(is_local).collect()
    }

    /// Lists the shops that this machine's threads host.
    pub(crate) fn list_hosted_shops(&self) -> Vec<usize> {
        self.list_local_shops().into_iter().filter(|&shop| self.is_hosted[shop]).collect()
    }

    fn get_datacenter_machine(&self, part: usize) -> usize {
        part % self.datacenter_machine_count.max(1)
    }
}

/// Returns whether each shop is hosted. Every group gets one of the `process_count` processes, and
/// the others are divided in proportion to the groups' sizes.
fn select_hosted_shops(plan: &Plan, process_count: Option<usize>) -> Vec<bool> {
    let groups = plan.shops.chunk_by(|first, second| first.group == second.group);
    let positions =
        groups.flat_map(|group| (0..group.len()).map(|rank| rank as f64 / group.len() as f64));
    let mut order = Vec::from_iter(positions.enumerate());
    order.sort_by(|(_, first), (_, second)| first.total_cmp(second));
    let mut is_hosted = vec![false; order.len()];
    for (shop, _) in order.into_iter().skip(process_count.unwrap_or(usize::MAX)) {
        is_hosted[shop] = true;
    }
    is_hosted
}

/// Lists the index of each shop's first choice among `gateways`.
fn list_preferred(deployment: &Deployment, gateways: &[GatewayId]) -> Vec<usize> {
    let shops = deployment.roster.iter().map(|record| record.key.derive_id());
    let find_preferred =
        |shop| (0..gateways.len()).min_by_key(|&index| compute_rank(shop, gateways[index]));
    shops.map(|shop| find_preferred(shop).unwrap_or(0)).collect()
}

/// Gives every machine about the same number of flows. Shops that prefer the same hub share
/// machines, so that a hub's packets go to few machines and fill large datagrams.
fn assign_shops(plan: &Plan, deployment: &Deployment, machine_count: usize) -> Vec<usize> {
    let hubs: Vec<_> = deployment.policy.hubs.iter().map(|hub| hub.key.derive_id()).collect();
    let mut order: Vec<_> = (0..plan.shops.len()).collect();
    let preferred_hubs = list_preferred(deployment, &hubs);
    // The pseudo-random identifier interleaves the groups.
    order.sort_by_cached_key(|&index| {
        (preferred_hubs[index], deployment.roster[index].key.derive_id().0)
    });
    let total_weight = plan.flows.len() + plan.shops.len();
    let slice_count = (MIN_MACHINES_PER_HUB * hubs.len()).next_multiple_of(machine_count);
    let mut machines = vec![0; plan.shops.len()];
    let mut cumulative_weight = 0;
    for index in order {
        machines[index] = cumulative_weight * slice_count / total_weight % machine_count;
        cumulative_weight += plan.shops[index].flows.len() + 1;
    }
    machines
}
