//! Which machine runs which part of a scenario.

use std::sync::Arc;

use nestgate_cluster::find_cell;
use nestgate_control::deployment::Deployment;
use nestgate_wire::Role;
use rayon::prelude::*;

use crate::history::GatewayIndex;
use crate::namespace::Options;
use crate::scenario::Plan;

/// Gives each machine whole cells: hubs, with the connectors and the shops that prefer them. Only the
/// traffic of a shop that has left its cell crosses the network.
#[derive(Clone, Debug)]
pub(crate) struct Placement {
    /// This machine's index.
    pub(crate) machine: usize,
    pub(crate) machine_count: usize,
    hub_machines: Arc<[usize]>,
    connector_machines: Arc<[usize]>,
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
        let cells = deployment.roster.par_iter().zip(&plan.shops).map(|(record, shop)| {
            let cell = find_cell(&deployment.policy, record.key.derive_id(), &shop.group);
            (cell.hubs[0], cell.connector.unwrap_or(0))
        });
        let (hubs, connectors): (Vec<_>, Vec<_>) = cells.unzip();
        let hub_machines = assign_hubs(plan, machine_count);
        let shop_machines = Vec::from_iter(hubs.iter().map(|&hub| hub_machines[hub]));
        let mut shop_counts = vec![vec![0; machine_count]; plan.connector_count];
        for (&connector, &machine) in connectors.iter().zip(&shop_machines) {
            shop_counts[connector][machine] += 1;
        }
        // A connector without shops takes the machines in turn.
        let connector_machines = shop_counts.iter().enumerate().map(|(connector, counts)| {
            let get_rank = |&index: &usize| (counts[index], index == connector % machine_count);
            (0..machine_count).max_by_key(get_rank).unwrap_or(0)
        });
        Self {
            machine,
            machine_count,
            connector_machines: connector_machines.collect(),
            hub_machines: hub_machines.into(),
            shop_machines: shop_machines.into(),
            is_hosted: select_hosted_shops(plan, options.shop_process_count).into(),
            preferred_connectors: connectors.into(),
        }
    }

    /// Returns the machine of a gateway, with its applications and its uplinks.
    pub(crate) fn get_machine(&self, gateway: GatewayIndex) -> usize {
        self.list_machines(gateway.role)[gateway.index]
    }

    /// Returns the machine that holds both queues of an upstream.
    pub(crate) fn get_upstream_machine(&self, upstream: usize) -> usize {
        upstream % self.machine_count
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
        let list_gateways =
            |role| self.list_local(role).into_iter().map(move |index| GatewayIndex { role, index });
        [Role::Hub, Role::Connector, Role::Shop].into_iter().flat_map(list_gateways).collect()
    }

    /// Lists the indices of this machine's gateways with `role`.
    pub(crate) fn list_local(&self, role: Role) -> Vec<usize> {
        let machines = self.list_machines(role);
        (0..machines.len()).filter(|&index| machines[index] == self.machine).collect()
    }

    /// Lists the shops that this machine's threads host.
    pub(crate) fn list_hosted_shops(&self) -> Vec<usize> {
        self.list_local(Role::Shop).into_iter().filter(|&shop| self.is_hosted[shop]).collect()
    }

    fn list_machines(&self, role: Role) -> &[usize] {
        match role {
            Role::Hub => &self.hub_machines,
            Role::Connector => &self.connector_machines,
            Role::Shop => &self.shop_machines,
        }
    }
}

/// Consecutive hubs of one site share a machine, because they can share a connector.
fn assign_hubs(plan: &Plan, machine_count: usize) -> Vec<usize> {
    let mut hubs = Vec::from_iter(0..plan.hub_count);
    hubs.sort_by_key(|&hub| plan.get_hub_site(hub));
    let mut machines = vec![0; hubs.len()];
    for (position, hub) in hubs.into_iter().enumerate() {
        machines[hub] = position * machine_count / plan.hub_count;
    }
    machines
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

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::namespace::gateways::stack::build_deployment;
    use crate::namespace::{Machines, Stack, StoreKind};
    use crate::scenario::Scenario;

    #[test]
    fn each_shop_shares_a_machine_with_its_hub_and_its_connector() {
        let text = include_str!("../../../../../scenarios/hub-share.toml");
        for (hub_count, connector_count, machine_count) in [(6, 6, 6), (6, 12, 6), (6, 6, 3)] {
            let mut scenario = Scenario::parse(text, Path::new("hub-share.toml")).unwrap();
            (scenario.hubs.count, scenario.hubs.sites) = (hub_count, 3);
            scenario.connectors.as_mut().unwrap().count = connector_count;
            let plan = Plan::new(scenario).unwrap();
            let addresses = vec!["127.0.0.1:1".parse().unwrap(); machine_count];
            let options = Options {
                stack: Stack::Coupled,
                store: StoreKind::File,
                hub_worker_count: 1,
                connector_worker_count: None,
                shop_process_count: None,
                log_directory: None,
                machines: Some(Machines { index: 0, addresses }),
            };
            let deployment = build_deployment(&plan, &options, Path::new("unused"));
            let placement = Placement::new(&plan, &deployment, &options);
            for (shop, record) in deployment.roster.iter().enumerate() {
                let cell = find_cell(&deployment.policy, record.key.derive_id(), "standard");
                let machines = [
                    placement.hub_machines[cell.hubs[0]],
                    placement.connector_machines[cell.connector.unwrap()],
                ];
                assert_eq!(machines, [placement.shop_machines[shop]; 2], "shop {shop}");
            }
            for machine in 0..machine_count {
                let local = Placement { machine, ..placement.clone() };
                let counts = [Role::Hub, Role::Connector].map(|role| local.list_local(role).len());
                assert_eq!(counts, [hub_count, connector_count].map(|it| it / machine_count));
            }
        }
    }
}
