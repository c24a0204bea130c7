//! Which machine runs which part of a scenario.

use nestgate_wire::Role;

use super::Machines;
use crate::history::GatewayIndex;
use crate::scenario::Plan;

/// Assigns hubs, connectors and upstreams to the first machines, and shops to the remaining ones.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placement {
    /// This machine's index.
    pub(super) machine: usize,
    pub(super) machine_count: usize,
    hub_count: usize,
    connector_count: usize,
    datacenter_machine_count: usize,
    shop_machine_count: usize,
}

impl Placement {
    pub(super) fn new(plan: &Plan, machines: Option<&Machines>) -> Self {
        let (machine, machine_count) =
            machines.map_or((0, 1), |machines| (machines.index, machines.addresses.len()));
        let part_count = plan.hub_count + plan.connector_count + plan.upstreams.len();
        let datacenter_machine_count = (machines.and_then(|machines| machines.datacenter_count))
            .unwrap_or(part_count.min(machine_count / 2));
        Self {
            machine,
            machine_count,
            hub_count: plan.hub_count,
            connector_count: plan.connector_count,
            datacenter_machine_count,
            shop_machine_count: machine_count - datacenter_machine_count,
        }
    }

    /// Returns the machine of a gateway, with its applications and its uplinks.
    pub(super) fn get_machine(&self, gateway: GatewayIndex) -> usize {
        match gateway.role {
            Role::Shop => self.datacenter_machine_count + gateway.index % self.shop_machine_count,
            Role::Hub => self.get_datacenter_machine(gateway.index),
            Role::Connector => self.get_datacenter_machine(self.hub_count + gateway.index),
        }
    }

    /// Returns the machine that holds both queues of an upstream.
    pub(super) fn get_upstream_machine(&self, upstream: usize) -> usize {
        self.get_datacenter_machine(self.hub_count + self.connector_count + upstream)
    }

    /// Consecutive shops of one machine have consecutive values of `shop / get_shop_stride()`.
    pub(super) fn get_shop_stride(&self) -> usize {
        self.shop_machine_count
    }

    pub(super) fn is_local(&self, gateway: GatewayIndex) -> bool {
        self.get_machine(gateway) == self.machine
    }

    /// Lists this machine's hubs, connectors and shops, in that order.
    pub(super) fn list_local_gateways(&self, plan: &Plan) -> Vec<GatewayIndex> {
        let counts = [
            (Role::Hub, plan.hub_count),
            (Role::Connector, plan.connector_count),
            (Role::Shop, plan.shops.len()),
        ];
        (counts.into_iter())
            .flat_map(|(role, count)| (0..count).map(move |index| GatewayIndex { role, index }))
            .filter(|&gateway| self.is_local(gateway))
            .collect()
    }

    fn get_datacenter_machine(&self, part: usize) -> usize {
        part % self.datacenter_machine_count.max(1)
    }
}
