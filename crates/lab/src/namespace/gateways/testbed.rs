//! This machine's part of a running topology: namespaces, emulator, store and gateways.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail};
use nestgate_control::deployment::Deployment;
use nestgate_runtime::event_log::LogEvent;
use nestgate_wire::{Role, hash_with_label};
use tracing::{debug, warn};

use super::hosting::HostedShops;
use super::monitor::read_flow_log;
use super::peer::READY_FILE_NAME;
use super::stack;
use super::store::{self, StoreKind, StoreMember};
use crate::history::GatewayIndex;
use crate::namespace::emulator::{Emulator, Outages, Peers};
use crate::namespace::machines::cluster::{ClockOffset, Cluster};
use crate::namespace::machines::placement::Placement;
use crate::namespace::network::{Network, get_gateway_name};
use crate::namespace::os::netns::{NetworkNamespace, map_in_parallel};
use crate::namespace::os::process::Process;
use crate::namespace::os::scheduling::CoreLayout;
use crate::namespace::{Machines, Options, Sandbox, Stack};
use crate::scenario::{Disk, Plan};
use crate::sim::ShopAction;

/// How long the gateways may take to apply their first policy. The run then starts regardless.
const READY_TIMEOUT: Duration = Duration::from_secs(60);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const STATE_DIRECTORY_NAME: &str = "state";
const STALE_STATE_DIRECTORY_NAME: &str = "stale-state";

pub(crate) struct Testbed {
    pub(crate) plan: Arc<Plan>,
    pub(crate) options: Options,
    pub(crate) placement: Placement,
    pub(crate) cores: CoreLayout,
    pub(crate) cluster: Cluster,
    pub(crate) clock_offset: ClockOffset,
    pub(crate) network: Network,
    pub(crate) emulator: Emulator,
    pub(crate) deployment: Arc<Deployment>,
    pub(crate) gateways: Arc<Gateways>,
    pub(crate) hosted_shops: HostedShops,
    /// The time from the start of the first shop until all shops of this machine were ready.
    pub(crate) shop_start_duration: Duration,
    outages: Outages,
}

pub(crate) type Gateways = BTreeMap<GatewayIndex, Gateway>;

pub(crate) struct Gateway {
    pub(crate) process: Process,
    /// Holds its configuration, state, flow log and admin socket.
    pub(crate) directory: PathBuf,
    command_line: Vec<OsString>,
    pub(super) store_member: Option<StoreMember>,
}

impl Testbed {
    /// Builds the topology, and returns when the gateways of every machine are ready.
    pub(crate) fn start(
        sandbox: &Sandbox,
        plan: Arc<Plan>,
        options: Options,
        cluster: Cluster,
    ) -> anyhow::Result<Self> {
        let mut deployment = stack::build_deployment(&plan, &options, &sandbox.work_directory);
        let placement = Placement::new(&plan, &deployment, &options);
        let hubs = placement.list_local(Role::Hub).into_iter();
        let connectors = placement.list_local(Role::Connector).into_iter();
        let worker_counts = (hubs.map(|index| deployment.hubs[index].workers))
            .chain(connectors.map(|index| deployment.connectors[index].get_worker_count()));
        let cores = CoreLayout::new(&plan, &placement, worker_counts.map(usize::from).sum());
        let network = Network::create(&plan, &placement.list_local_gateways())?;
        debug!("configured the network");
        let clock_offset = cluster.measure_clock_offset()?;
        let peers = (options.machines.as_ref())
            .map(|machines| exchange_peers(&cluster, machines, &placement, &cores, clock_offset))
            .transpose()?;
        cores.confine_own_threads();
        let emulator =
            Emulator::start(&plan, &placement, &cores, &network.emulator_namespace, peers)?;
        let gateways =
            provision_gateways(sandbox, &plan, &options, &cores, &network, &mut deployment)?;
        let mut testbed = Self {
            plan,
            options,
            placement,
            cores,
            cluster,
            clock_offset,
            network,
            emulator,
            deployment: Arc::new(deployment),
            gateways: Arc::new(gateways),
            hosted_shops: HostedShops::default(),
            shop_start_duration: Duration::ZERO,
            outages: Outages::default(),
        };
        debug!("wrote the deployment");
        testbed.cluster.synchronize()?;
        let members = Vec::from_iter(testbed.gateways.values().flat_map(|it| &it.store_member));
        let populate = || store::populate_store(&testbed.plan, &testbed.deployment, &members);
        testbed.get_operator_namespace().map(|namespace| namespace.run(populate)).transpose()?;
        debug!("populated the store");
        testbed.cluster.synchronize()?;
        for role in [Role::Hub, Role::Connector, Role::Shop] {
            let start = Instant::now();
            testbed.start_gateways(role)?;
            if role == Role::Shop {
                testbed.start_hosted_shops()?;
            }
            testbed.shop_start_duration = start.elapsed();
            testbed.cluster.synchronize()?;
            debug!(%role, "started the gateways");
        }
        testbed.gateways.values().for_each(|gateway| gateway.process.pin());
        Ok(testbed)
    }

    /// Returns the namespace from which this machine writes to the store, if it does. With etcd the
    /// operator stands beside connector 0.
    pub(crate) fn get_operator_namespace(&self) -> Option<Arc<NetworkNamespace>> {
        let is_operator = |gateway: &GatewayIndex| match self.options.store {
            StoreKind::File => gateway.role != Role::Shop,
            StoreKind::Etcd => *gateway == GatewayIndex { role: Role::Connector, index: 0 },
        };
        let (_, node) = self.network.nodes.iter().find(|(gateway, _)| is_operator(gateway))?;
        Some(node.namespace.clone())
    }

    /// Changes the outages that the emulator applies.
    pub(crate) fn update_outages(&mut self, update: impl FnOnce(&mut Outages)) {
        update(&mut self.outages);
        self.emulator.set_outages(&self.outages);
    }

    /// Kills a gateway. A hub loses power, so its host falls silent and its etcd member stops too.
    pub(crate) fn kill_gateway(&mut self, index: GatewayIndex) {
        self.hosted_shops.apply_action(index, ShopAction::Kill);
        if index.role == Role::Hub {
            self.update_outages(|outages| _ = outages.disconnected.insert(index));
        }
        if let Some(gateway) = self.gateways.get(&index) {
            gateway.process.kill();
            gateway.store_member.iter().for_each(|member| member.process.kill());
        }
    }

    /// Starts a gateway that [`kill_gateway`](Self::kill_gateway) or a drain has stopped.
    pub(crate) fn restart_gateway(
        &mut self,
        index: GatewayIndex,
        disk: Disk,
    ) -> anyhow::Result<()> {
        self.hosted_shops.apply_action(index, ShopAction::Restart(disk));
        let was_disconnected = self.outages.disconnected.contains(&index);
        if was_disconnected {
            self.update_outages(|outages| _ = outages.disconnected.remove(&index));
        }
        let Some(gateway) = self.gateways.get(&index) else { return Ok(()) };
        let state_directory = gateway.directory.join(STATE_DIRECTORY_NAME);
        if disk != Disk::Kept {
            fs::remove_dir_all(&state_directory)?;
            fs::create_dir(&state_directory)?;
        }
        if disk == Disk::Stale {
            copy_files(&gateway.directory.join(STALE_STATE_DIRECTORY_NAME), &state_directory)?;
        }
        // A drain leaves the hub's host connected, and its etcd member running.
        if let Some(member) = gateway.store_member.as_ref().filter(|_| was_disconnected) {
            member.restart(disk)?;
        }
        gateway.start()
    }

    /// Starts a process that takes over a running shop or connector.
    pub(crate) fn upgrade_gateway(&self, index: GatewayIndex) -> anyhow::Result<()> {
        self.hosted_shops.apply_action(index, ShopAction::Upgrade);
        let gateway = self.gateways.get(&index).filter(|gateway| gateway.process.is_responsive());
        let Some(Gateway { command_line, process, .. }) = gateway else { return Ok(()) };
        let mut command = Command::new(&command_line[0]);
        command
            .args(&command_line[1..])
            .arg(format!("--{}", nestgate_runtime::handover::TAKE_OVER_ARGUMENT));
        process.start_successor(command)
    }

    /// Freezes or resumes a gateway, with its etcd member.
    pub(crate) fn set_paused(&self, index: GatewayIndex, is_paused: bool) {
        self.hosted_shops.apply_action(index, ShopAction::SetPaused(is_paused));
        if let Some(gateway) = self.gateways.get(&index) {
            gateway.process.set_paused(is_paused);
            gateway.store_member.iter().for_each(|member| member.process.set_paused(is_paused));
        }
    }

    fn start_hosted_shops(&mut self) -> anyhow::Result<()> {
        let Self { plan, options, deployment, placement, cores, emulator, .. } = self;
        self.hosted_shops =
            HostedShops::start(plan, options, deployment, placement, cores, emulator)?;
        let deadline = Instant::now() + READY_TIMEOUT;
        while !self.hosted_shops.is_ready() {
            if Instant::now() > deadline {
                warn!("a hosted shop is not ready after {READY_TIMEOUT:?}");
                break;
            }
            thread::sleep(READY_POLL_INTERVAL);
        }
        Ok(())
    }

    fn start_gateways(&self, role: Role) -> anyhow::Result<()> {
        let gateways: Vec<_> =
            self.gateways.iter().filter(|(index, _)| index.role == role).collect();
        map_in_parallel(&gateways, |(_, gateway)| gateway.start())?;
        let deadline = Instant::now() + READY_TIMEOUT;
        for (index, gateway) in gateways {
            while !gateway.is_ready(self.options.stack) {
                if let Some(description) = gateway.process.poll_unexpected_exit() {
                    bail!("{index} did not start: {description}");
                }
                if Instant::now() > deadline {
                    warn!("{index} is not ready after {READY_TIMEOUT:?}");
                    break;
                }
                thread::sleep(READY_POLL_INTERVAL);
            }
            let [state, stale_state] = [STATE_DIRECTORY_NAME, STALE_STATE_DIRECTORY_NAME]
                .map(|name| gateway.directory.join(name));
            copy_files(&state, &stale_state)?;
        }
        Ok(())
    }
}

impl Gateway {
    pub(crate) fn start(&self) -> anyhow::Result<()> {
        let Some((program, arguments)) = self.command_line.split_first() else { return Ok(()) };
        let mut command = Command::new(program);
        command.args(arguments);
        self.process.start(command)
    }

    fn is_ready(&self, stack: Stack) -> bool {
        let has_logged =
            |is_match: fn(&LogEvent) -> bool| read_flow_log(self).any(|line| is_match(&line.event));
        match stack {
            Stack::Coupled => {
                has_logged(|event| matches!(event, LogEvent::PolicyAcknowledged { .. }))
            }
            Stack::Uncoupled => has_logged(|event| matches!(event, LogEvent::PolicyApplied { .. })),
            Stack::Peer(_) => self.directory.join(READY_FILE_NAME).exists(),
            Stack::None => true,
        }
    }
}

/// Identifies everything that the machines of one run must agree on.
pub(crate) fn compute_fingerprint(plan: &Plan, options: &Options) -> [u8; 32] {
    let Options { stack, store, hub_worker_count, connector_worker_count, machines, .. } = options;
    let machine_count = machines.as_ref().map(|machines| machines.addresses.len());
    let settings = (
        stack,
        store,
        hub_worker_count,
        connector_worker_count,
        options.shop_process_count,
        machine_count,
    );
    hash_with_label(format!("{settings:?}").as_bytes(), plan.scenario.to_toml().as_bytes())
}

/// Tells every machine the shards of the others.
fn exchange_peers(
    cluster: &Cluster,
    machines: &Machines,
    placement: &Placement,
    cores: &CoreLayout,
    clock_offset: ClockOffset,
) -> anyhow::Result<Peers> {
    let own_shards = cores.shard_map.get_datacenter_shards();
    let mut ranges = vec![[0; 2]; placement.machine_count];
    ranges[placement.machine] = [own_shards.start as u64, own_shards.end as u64];
    let sums = cluster.sum(ranges.concat())?;
    let ranges = sums.as_chunks().0.iter().map(|&[start, end]| start as usize..end as usize);
    Ok(Peers {
        machine: placement.machine,
        shards: machines.addresses.iter().copied().zip(ranges).collect(),
        clock_offset_ns: clock_offset.offset_ns,
    })
}

/// Writes the deployment, and starts this machine's etcd members.
fn provision_gateways(
    sandbox: &Sandbox,
    plan: &Plan,
    options: &Options,
    cores: &CoreLayout,
    network: &Network,
    deployment: &mut Deployment,
) -> anyhow::Result<Gateways> {
    let directory = &sandbox.work_directory;
    let log_directory = options.log_directory.clone().unwrap_or_else(|| directory.join("logs"));
    fs::create_dir_all(&log_directory)
        .with_context(|| format!("cannot create {}", log_directory.display()))?;
    let members = match options.store {
        StoreKind::File => Vec::new(),
        StoreKind::Etcd => store::provision_etcd(plan, deployment, &directory.join("etcd"))?,
    };
    deployment.write_files()?;
    let mut gateways = Gateways::new();
    for (&index, node) in &network.nodes {
        let name = get_gateway_name(index);
        let create_process = |log_name: String| {
            let log_path = log_directory.join(log_name);
            fs::write(&log_path, "").map(|()| {
                Process::new(node.namespace.clone(), cores.get_gateway_policy(index), log_path)
            })
        };
        let member = members.get(index.index).filter(|_| index.role == Role::Hub).cloned();
        let start_member =
            |member| StoreMember::start(member, create_process(format!("{name}-etcd.log"))?);
        let gateway = Gateway {
            store_member: member.map(start_member).transpose()?,
            process: create_process(format!("{name}.log"))?,
            command_line: options.stack.build_command_line(plan, index, deployment)?,
            directory: directory.join(&name),
        };
        gateways.insert(index, gateway);
    }
    Ok(gateways)
}

/// Copies the files directly in `source`; a state directory has no subdirectories.
fn copy_files(source: &Path, destination: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source).into_iter().flatten() {
        let entry = entry?;
        fs::copy(entry.path(), destination.join(entry.file_name()))
            .with_context(|| format!("cannot copy {}", entry.path().display()))?;
    }
    Ok(())
}
