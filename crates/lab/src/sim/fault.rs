//! Injects and undoes the faults that the link model does not take from the plan by itself.

use nestgate_wire::{Role, Timestamp};

use super::engine::World;
use super::node::Input;
use super::process::ProcessInput;
use super::queue::TimeQueue;
use crate::history::{FaultRecord, GatewayIndex, Record};
use crate::link::Endpoint;
use crate::scenario::{FaultAction, FaultKind, HubTarget, Plan, ScheduledFault};
use crate::topology::{ActiveFaults, ByteRates, HubSelector, Recovery};

pub(super) struct FaultInjector {
    /// Each entry has the index of a fault in the plan, and whether it starts or ends.
    pub(super) schedule: TimeQueue<(usize, bool)>,
    hub_selector: HubSelector,
    connector_rates: ByteRates,
    active: ActiveFaults,
}

impl FaultInjector {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut schedule = TimeQueue::default();
        for (index, fault) in plan.faults.iter().enumerate() {
            schedule.push(fault.start, (index, true));
            fault.end.into_iter().for_each(|end| schedule.push(end, (index, false)));
        }
        Self {
            schedule,
            hub_selector: HubSelector::default(),
            connector_rates: ByteRates::default(),
            active: ActiveFaults::default(),
        }
    }

    /// Samples the byte counters by which `busiest` and `successor` are resolved.
    pub(super) fn sample_rates(&mut self, world: &World, now: Timestamp) {
        let nodes = world.datacenter.iter();
        let mut hub_bytes: Vec<_> = nodes.map(|node| node.interfaces.total_bytes).collect();
        let connector_bytes = hub_bytes.split_off(world.plan.hub_count);
        self.hub_selector.rates.record(now, hub_bytes);
        self.connector_rates.record(now, connector_bytes);
    }

    /// Starts the fault with `index`, and returns its record.
    pub(super) fn start(&mut self, world: &mut World, now: Timestamp, index: usize) -> Record {
        let plan = world.plan.clone();
        let fault = &plan.faults[index];
        self.sample_rates(world, now);
        let targets = self.resolve_targets(world, fault);
        let list_indices = |role| -> Vec<usize> {
            targets.iter().filter(|target| target.role == role).map(|target| target.index).collect()
        };
        let (hubs, connectors) = (list_indices(Role::Hub), list_indices(Role::Connector));
        world.environment.cuts.start(index, &fault.action, &hubs);
        for &target in &targets {
            let node = world.get_node(target);
            node.wake(now);
            match &fault.action {
                FaultAction::HubKill { .. }
                | FaultAction::ConnectorKill { .. }
                | FaultAction::ShopRestart { .. } => {
                    node.stop(now);
                    node.has_power &= target.role != Role::Hub && fault.kind != FaultKind::SiteKill;
                }
                FaultAction::HubPause { .. }
                | FaultAction::ConnectorPause
                | FaultAction::ShopPause { .. } => node.is_paused = true,
                FaultAction::ConnectorUpgrade | FaultAction::ShopUpgrade { .. } => {
                    node.inbox.push(now, Input::Upgrade)
                }
                FaultAction::HubDrain { .. } => {
                    node.inbox.push(now, Input::Process(ProcessInput::Drain))
                }
                FaultAction::ClockStep { .. } => {
                    node.lan.iter_mut().for_each(|lan| lan.handle_clock_step())
                }
                _ => {}
            }
        }
        match &fault.action {
            FaultAction::AppStopReading { shop, flows } => {
                set_reading(world, now, *shop, flows, false)
            }
            FaultAction::PolicyPush { version, via } => {
                let via = via.as_ref().and_then(|via| self.resolve_hubs(world, via, None).pop());
                let mut policies = world.environment.deployment.policies.iter();
                if let Some(policy) = policies.find(|policy| policy.version().0 == *version) {
                    let origin = via.map_or(Endpoint::Application, Endpoint::Hub);
                    world.store.push_policy(policy.clone(), origin);
                }
            }
            _ => {}
        }
        if fault.kind != FaultKind::ClockStep {
            self.active.insert(index, &fault.action, &targets);
        }
        Record::Fault(FaultRecord { index, start: now, end: fault.end, hubs, connectors })
    }

    /// Undoes the fault with `index`.
    pub(super) fn stop(&mut self, world: &mut World, now: Timestamp, index: usize) {
        let plan = world.plan.clone();
        let fault = &plan.faults[index];
        world.environment.cuts.stop(index);
        if let FaultAction::AppStopReading { shop, flows } = &fault.action {
            set_reading(world, now, *shop, flows, true);
        }
        for (target, recovery) in self.active.remove(index) {
            let node = world.get_node(target);
            node.wake(now);
            match recovery {
                Some(Recovery::Resume) => node.is_paused = false,
                Some(Recovery::Restart(disk)) => world.start_node(target, now, disk),
                None => {}
            }
        }
    }

    fn resolve_targets(&mut self, world: &World, fault: &ScheduledFault) -> Vec<GatewayIndex> {
        let (role, indices) = match (&fault.action, fault.action.get_failed_hubs()) {
            (FaultAction::HubClockStep { hub, .. }, _) | (_, Some(hub)) => {
                (Role::Hub, self.resolve_hubs(world, hub, fault.label.as_deref()))
            }
            (FaultAction::ConnectorKill { site: Some(site), .. }, _) => {
                (Role::Connector, world.plan.list_site_connectors(*site))
            }
            (
                FaultAction::ConnectorKill { .. }
                | FaultAction::ConnectorPause
                | FaultAction::ConnectorUpgrade,
                _,
            ) => {
                let is_healthy =
                    self.active.list_health(Role::Connector, world.plan.connector_count);
                (Role::Connector, Vec::from_iter(self.connector_rates.find_busiest(&is_healthy)))
            }
            (action, _) => (Role::Shop, Vec::from_iter(action.get_shop())),
        };
        indices.into_iter().map(|index| GatewayIndex { role, index }).collect()
    }

    fn resolve_hubs(
        &mut self,
        world: &World,
        target: &HubTarget,
        label: Option<&str>,
    ) -> Vec<usize> {
        let is_healthy = self.active.list_health(Role::Hub, world.plan.hub_count);
        self.hub_selector.resolve(&world.plan, target, label, &is_healthy)
    }
}

fn set_reading(world: &mut World, now: Timestamp, shop: usize, flows: &[usize], enabled: bool) {
    for node in world.datacenter.iter_mut().chain([&mut world.shops[shop]]) {
        node.wake(now);
        if let Some(lan) = &mut node.lan {
            lan.application.set_reading(&mut lan.sockets, flows, enabled);
        }
    }
}
