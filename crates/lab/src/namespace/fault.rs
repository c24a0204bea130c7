//! Injects the plan's faults into a testbed.
//!
//! Every machine resolves every fault from the same byte counts, and acts on its own gateways. The
//! link model applies blackholes and NAT rebindings by itself.

use std::collections::VecDeque;
use std::thread;

use nestgate_runtime::admin::request_drain;
use nestgate_wire::{Role, Timestamp};
use tracing::warn;

use super::RecordSender;
use super::gateways::stack::ADMIN_SOCKET_NAME;
use super::gateways::store::{self, StoreKind};
use super::gateways::testbed::Testbed;
use super::generator::{Generators, Request};
use super::os::clock::ReferenceClock;
use crate::history::{FaultRecord, GatewayIndex, Record};
use crate::scenario::{Disk, FaultAction, Plan};
use crate::topology::{ActiveFaults, ByteRates, HubSelector, Recovery};

pub(super) struct FaultInjector {
    clock: ReferenceClock,
    records: RecordSender,
    /// The time, index and phase of each pending step, in order.
    steps: VecDeque<(Timestamp, usize, Phase)>,
    active: ActiveFaults,
    hub_selector: HubSelector,
    connector_rates: ByteRates,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Start,
    End,
}

impl FaultInjector {
    pub(super) fn new(plan: &Plan, clock: ReferenceClock, records: RecordSender) -> Self {
        let mut steps = Vec::new();
        for (index, fault) in plan.faults.iter().enumerate() {
            steps.push((fault.start, index, Phase::Start));
            steps.extend(fault.end.map(|end| (end, index, Phase::End)));
        }
        steps.sort();
        Self {
            clock,
            records,
            steps: steps.into(),
            active: ActiveFaults::default(),
            hub_selector: HubSelector::default(),
            connector_rates: ByteRates::default(),
        }
    }

    /// Takes the cumulative byte counts of all machines.
    pub(super) fn record_traffic(&mut self, time: Timestamp, hubs: &[u64], connectors: &[u64]) {
        self.hub_selector.rates.record(time, hubs.to_vec());
        self.connector_rates.record(time, connectors.to_vec());
    }

    /// Returns the time of the next step.
    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.steps.front().map_or(Timestamp::MAX, |(time, ..)| *time)
    }

    /// Takes the next step. Returns the fault's index and gateways if it starts one.
    pub(super) fn run_step(
        &mut self,
        testbed: &mut Testbed,
        generators: &mut Generators,
    ) -> anyhow::Result<Option<(usize, Vec<GatewayIndex>)>> {
        let Some((_, index, phase)) = self.steps.pop_front() else { return Ok(None) };
        let plan = testbed.plan.clone();
        let fault = &plan.faults[index];
        if let FaultAction::AppStopReading { flows, .. } = &fault.action {
            let is_enabled = phase == Phase::End;
            generators.send_request(&Request::SetReading { flows: flows.clone(), is_enabled })?;
        }
        if phase == Phase::End {
            return self.undo_fault(testbed, index).map(|()| None);
        }
        let targets = self.resolve_targets(&plan, index);
        // The link model applies its faults exactly on schedule.
        let start = if targets.is_empty() { fault.start } else { self.clock.get_time() };
        let problem = self.apply_fault(testbed, index, &targets);
        if testbed.placement.machine == 0 {
            let (hubs, connectors) =
                (list_indices(&targets, Role::Hub), list_indices(&targets, Role::Connector));
            let end = fault.end.map(|end| end.max(start));
            let record = Record::Fault(FaultRecord { index, start, end, hubs, connectors });
            _ = self.records.send([record].into_iter().chain(problem).collect());
        }
        self.active.insert(index, &fault.action, &targets);
        Ok(Some((index, targets)))
    }

    /// Returns the gateways that a fault makes unavailable.
    fn resolve_targets(&mut self, plan: &Plan, index: usize) -> Vec<GatewayIndex> {
        let fault = &plan.faults[index];
        let (role, indices) = match (&fault.action, fault.action.get_failed_hubs()) {
            (_, Some(target)) => {
                let is_healthy = self.active.list_health(Role::Hub, plan.hub_count);
                (
                    Role::Hub,
                    self.hub_selector.resolve(plan, target, fault.label.as_deref(), &is_healthy),
                )
            }
            (FaultAction::ConnectorKill { site: Some(site), .. }, _) => {
                (Role::Connector, plan.list_site_connectors(*site))
            }
            (
                FaultAction::ConnectorKill { .. }
                | FaultAction::ConnectorPause
                | FaultAction::ConnectorUpgrade,
                _,
            ) => {
                let is_healthy = self.active.list_health(Role::Connector, plan.connector_count);
                (Role::Connector, Vec::from_iter(self.connector_rates.find_busiest(&is_healthy)))
            }
            (
                FaultAction::ShopRestart { shop, .. }
                | FaultAction::ShopPause { shop }
                | FaultAction::ShopUpgrade { shop },
                _,
            ) => (Role::Shop, vec![*shop]),
            _ => return Vec::new(),
        };
        indices.into_iter().map(|index| GatewayIndex { role, index }).collect()
    }

    /// Returns a record if the fault cannot be applied.
    fn apply_fault(
        &mut self,
        testbed: &mut Testbed,
        index: usize,
        targets: &[GatewayIndex],
    ) -> Option<Record> {
        let plan = testbed.plan.clone();
        let fault = &plan.faults[index];
        let needs_nestgate = matches!(
            fault.action,
            FaultAction::HubDrain { .. }
                | FaultAction::PolicyPush { .. }
                | FaultAction::ConnectorUpgrade
                | FaultAction::ShopUpgrade { .. }
        );
        if needs_nestgate && !testbed.options.stack.is_nestgate() {
            return Some(Record::NotRun(format!("{} on another stack", fault.kind)));
        }
        match &fault.action {
            FaultAction::HubKill { disk, .. }
            | FaultAction::ConnectorKill { disk, .. }
            | FaultAction::ShopRestart { disk, .. } => {
                if fault.kind == crate::scenario::FaultKind::SiteKill {
                    testbed.update_outages(|outages| outages.disconnected.extend(targets));
                }
                targets.iter().for_each(|&gateway| testbed.kill_gateway(gateway));
                let loses_store = testbed.options.store == StoreKind::Etcd
                    && store::breaks_quorum(plan.hub_count, &list_indices(targets, Role::Hub));
                if loses_store && *disk != Disk::Kept && fault.end.is_some() {
                    let cause = "the loss of most etcd disks, which needs a restore from a backup";
                    return Some(Record::NotRun(cause.to_owned()));
                }
            }
            FaultAction::HubPause { .. }
            | FaultAction::ConnectorPause
            | FaultAction::ShopPause { .. } => {
                targets.iter().for_each(|&gateway| testbed.set_paused(gateway, true));
            }
            FaultAction::HubCut { rejects: true, .. } => {
                return Some(Record::NotRun("hub_cut with reject".to_owned()));
            }
            FaultAction::HubCut { .. } => {
                let hubs = list_indices(targets, Role::Hub);
                testbed.update_outages(|outages| outages.cuts.start(index, &fault.action, &hubs));
            }
            FaultAction::ConnectorUpgrade | FaultAction::ShopUpgrade { .. } => {
                let result =
                    targets.iter().try_for_each(|&gateway| testbed.upgrade_gateway(gateway));
                return result.err().map(|error| Record::NotRun(format!("an upgrade: {error:#}")));
            }
            FaultAction::HubDrain { .. } => {
                for gateway in targets.iter().filter_map(|hub| testbed.gateways.get(hub)) {
                    gateway.process.expect_exit();
                    let socket_path = gateway.directory.join(ADMIN_SOCKET_NAME);
                    run_in_background("the drain", move || request_drain(&socket_path).map(drop));
                }
            }
            FaultAction::PolicyPush { version, via } => {
                let is_healthy = self.active.list_health(Role::Hub, plan.hub_count);
                let resolve =
                    |target| self.hub_selector.resolve(&plan, target, None, &is_healthy).pop();
                let via = via.as_ref().and_then(resolve);
                let spec =
                    plan.scenario.policies.iter().find(|spec| spec.version == *version)?.clone();
                let (namespace, deployment) =
                    (testbed.get_operator_namespace()?, testbed.deployment.clone());
                run_in_background("the policy push", move || {
                    namespace.enter()?;
                    store::push_policy(&deployment, &plan, &spec, via)
                });
            }
            FaultAction::ClockStep { .. }
            | FaultAction::HubClockStep { .. }
            | FaultAction::UplinkBlackhole { .. }
            | FaultAction::NatRebind { .. }
            | FaultAction::PortBlackhole { .. }
            | FaultAction::AppStopReading { .. } => {}
        }
        None
    }

    fn undo_fault(&mut self, testbed: &mut Testbed, index: usize) -> anyhow::Result<()> {
        if matches!(testbed.plan.faults[index].action, FaultAction::HubCut { .. }) {
            testbed.update_outages(|outages| outages.cuts.stop(index));
        }
        for (gateway, recovery) in self.active.remove(index) {
            match recovery {
                Some(Recovery::Restart(disk)) => testbed.restart_gateway(gateway, disk)?,
                Some(Recovery::Resume) => testbed.set_paused(gateway, false),
                None => {}
            }
        }
        Ok(())
    }
}

fn list_indices(gateways: &[GatewayIndex], role: Role) -> Vec<usize> {
    gateways.iter().filter(|gateway| gateway.role == role).map(|gateway| gateway.index).collect()
}

/// Runs an operator's command without delaying the schedule. The checks show the effect of a
/// failure.
fn run_in_background(
    name: &'static str,
    command: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) {
    thread::spawn(move || {
        if let Err(error) = command() {
            warn!("{name} failed: {error:#}");
        }
    });
}
