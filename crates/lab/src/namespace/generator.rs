//! The generator processes, which run the workload's applications on real sockets.
//!
//! They are processes, not threads, because a large scenario has more sockets than one process may
//! open. Each reads [`Request`]s on standard input and writes [`Response`]s to standard output.

mod event_loop;
mod sockets;

use std::io::BufReader;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use anyhow::Context;
use nestgate_wire::{Role, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::event_loop::run_generator;
use super::gateways::hosting::HostedShops;
use super::gateways::testbed::Testbed;
use super::machines::channel::{read_message, write_message};
use super::network::Network;
use super::os::clock::ReferenceClock;
use super::os::scheduling::{CoreLayout, ThreadPolicy};
use super::os::system;
use super::{RecordSender, lock};
use crate::history::{GatewayIndex, Host, Record};
use crate::scenario::Plan;
use crate::sim::ShopAction;
use crate::workload::Application;

/// The most flows that are planned for one process, well below the usual hard limit on descriptors.
const MAX_FLOWS_PER_PROCESS: usize = 3000;
/// With more cores, each side of the tunnel gets one process for this many.
const CORES_PER_PROCESS: usize = 4;
/// Fewer flows do not justify another process.
const MIN_FLOWS_PER_PROCESS: usize = 20;

/// The first message to a generator.
#[derive(Serialize, Deserialize)]
struct Job {
    scenario_text: String,
    scenario_path: PathBuf,
    hosts: Vec<HostJob>,
    policy: ThreadPolicy,
}

/// The applications of one host in one generator.
#[derive(Clone, Serialize, Deserialize)]
struct HostJob {
    host: Host,
    namespace_path: PathBuf,
    /// This process's index among those of the host, and their number.
    shard: (usize, usize),
}

/// A later message to a generator.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Start(ReferenceClock),
    SetReading { flows: Vec<usize>, is_enabled: bool },
    Finish,
}

#[derive(Serialize, Deserialize)]
enum Response {
    Listening,
    Records { records: Vec<Record>, activity: Activity },
    Finished,
}

/// What decides the end of the drain, for some applications.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Activity {
    pub(super) has_open_flows: bool,
    pub(super) last_read_time: Timestamp,
}

impl Activity {
    pub(super) fn measure<'a>(applications: impl Iterator<Item = &'a Application>) -> Self {
        Self::merge(applications.map(|application| Self {
            has_open_flows: !application.is_idle(),
            last_read_time: application.get_last_read_time(),
        }))
    }

    fn merge(parts: impl Iterator<Item = Self>) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            has_open_flows: total.has_open_flows || part.has_open_flows,
            last_read_time: total.last_read_time.max(part.last_read_time),
        })
    }
}

/// The generators of this machine.
pub(super) struct Generators {
    plan: Arc<Plan>,
    processes: Vec<GeneratorProcess>,
    /// They run their own applications.
    hosted_shops: HostedShops,
}

struct GeneratorProcess {
    child: Child,
    input: ChildStdin,
    activity: Arc<Mutex<Activity>>,
    reader: JoinHandle<anyhow::Result<()>>,
}

impl Generators {
    /// Starts the processes, and returns when their sockets listen.
    pub(super) fn start(testbed: &Testbed, records: &RecordSender) -> anyhow::Result<Self> {
        let Testbed { plan, cores, network, hosted_shops, .. } = testbed;
        let scenario_text = plan.scenario.to_toml();
        let processes =
            super::os::netns::map_in_parallel(&assign_hosts(plan, cores, network), |hosts| {
                let shop = if let Host::Shop(shop) = hosts[0].host { Some(shop) } else { None };
                let job = Job {
                    scenario_text: scenario_text.clone(),
                    scenario_path: plan.scenario.path.clone(),
                    hosts: hosts.clone(),
                    policy: cores.get_generator_policy(shop),
                };
                GeneratorProcess::start(&job, records.clone()).context("cannot start a generator")
            })?;
        Ok(Self { plan: plan.clone(), processes, hosted_shops: hosted_shops.clone() })
    }

    pub(super) fn send_request(&mut self, request: &Request) -> anyhow::Result<()> {
        if let Request::SetReading { flows, is_enabled } = request
            && let Some(&flow) = flows.first()
        {
            let shop = GatewayIndex { role: Role::Shop, index: self.plan.flows[flow].shop };
            let action = ShopAction::SetReading { flows: flows.clone(), is_enabled: *is_enabled };
            self.hosted_shops.apply_action(shop, action);
        }
        let mut inputs = self.processes.iter_mut().map(|process| &mut process.input);
        inputs.try_for_each(|input| write_message(input, request)).context("a generator exited")
    }

    pub(super) fn list_host_pids(&self) -> anyhow::Result<Vec<u32>> {
        self.processes.iter().map(|process| system::get_host_pid(&process.child)).collect()
    }

    pub(super) fn get_activity(&self) -> Activity {
        let activities = self.processes.iter().map(|process| *lock(&process.activity));
        Activity::merge(activities.chain(self.hosted_shops.list_activities()))
    }

    /// Collects the last records, and stops the processes.
    pub(super) fn finish(mut self) -> anyhow::Result<()> {
        self.send_request(&Request::Finish)?;
        let mut children = Vec::new();
        for GeneratorProcess { child, input, reader, .. } in self.processes {
            reader.join().expect("the reader does not panic").context("a generator exited")?;
            children.push((child, input));
        }
        // Only now may sockets close, or another generator would record the resets.
        children.into_iter().try_for_each(|(mut child, _)| Ok(child.kill()?))
    }
}

impl GeneratorProcess {
    fn start(job: &Job, record_sender: RecordSender) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["lab", "generate"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        let mut input = child.stdin.take().context("no input pipe")?;
        let mut output = BufReader::new(child.stdout.take().context("no output pipe")?);
        write_message(&mut input, job)?;
        read_message::<Response>(&mut output)?;
        let activity = Arc::new(Mutex::default());
        let shared_activity = activity.clone();
        let reader = thread::spawn(move || {
            while let Response::Records { records, activity } = read_message(&mut output)? {
                *lock(&shared_activity) = activity;
                _ = record_sender.send(records);
            }
            Ok(())
        });
        Ok(Self { child, input, activity, reader })
    }
}

/// Distributes the hosts over processes. Shops share processes, and a connector has several.
fn assign_hosts(plan: &Plan, cores: &CoreLayout, network: &Network) -> Vec<Vec<HostJob>> {
    let list_hosts = |role| {
        let nodes = network.nodes.iter().filter(move |(gateway, _)| gateway.role == role);
        nodes.map(|(gateway, node)| (gateway.index, node.get_application_namespace().get_path()))
    };
    let count_processes = |flow_count: usize, core_count: usize| {
        (core_count.div_ceil(CORES_PER_PROCESS))
            .min(flow_count / MIN_FLOWS_PER_PROCESS)
            .max(flow_count.div_ceil(MAX_FLOWS_PER_PROCESS))
            .max(1)
    };
    let core_count = cores.get_shared_core_count();
    let flow_count: usize =
        list_hosts(Role::Shop).map(|(shop, _)| plan.shops[shop].flows.len()).sum();
    // All shops of one process must be on the same core.
    let mut groups = vec![Vec::new(); cores.get_shop_core_count().max(1)];
    for (shop, namespace_path) in list_hosts(Role::Shop) {
        let group = cores.get_shop_shard(shop) % groups.len();
        groups[group].push(HostJob { host: Host::Shop(shop), namespace_path, shard: (0, 1) });
    }
    let cores_per_group = if cores.get_shop_core_count() > 0 { 1 } else { core_count };
    let process_count = count_processes(flow_count / groups.len(), cores_per_group);
    let mut jobs = Vec::new();
    for (group, first) in
        groups.iter().flat_map(|group| (0..process_count).map(move |first| (group, first)))
    {
        jobs.push(Vec::from_iter(group.iter().skip(first).step_by(process_count).cloned()));
    }
    // Beside pinned shops, the connectors' generators have the other cores to themselves.
    let core_count = if cores.get_shop_core_count() > 0 { 2 * core_count } else { core_count };
    let cores_per_connector = core_count / list_hosts(Role::Connector).count().max(1);
    // When connectors fail, the others take their flows.
    let flow_count = plan.flows.len().min(2 * plan.flows.len() / plan.connector_count);
    let shard_count = count_processes(flow_count, cores_per_connector);
    for (connector, namespace_path) in list_hosts(Role::Connector) {
        jobs.extend((0..shard_count).map(|index| {
            let (host, namespace_path) = (Host::Connector(connector), namespace_path.clone());
            vec![HostJob { host, namespace_path, shard: (index, shard_count) }]
        }));
    }
    jobs.retain(|hosts| !hosts.is_empty());
    jobs
}
