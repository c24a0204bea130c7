//! A topology that keeps running without generated traffic: `lab up` and the commands that use it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, anyhow, bail, ensure};
use nestgate_wire::{Class, Role};
use nix::sched::{CloneFlags, setns};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use super::gateways::testbed::Testbed;
use super::machines::channel::{read_message, write_message};
use super::machines::cluster::Cluster;
use super::network::{ROUTER_ADDRESS, get_gateway_name, get_lan_router};
use super::os::netns::NetworkNamespace;
use super::os::sandbox::{self, Lifetime};
use super::os::system;
use super::{Options, Sandbox};
use crate::history::GatewayIndex;
use crate::scenario::{Disk, Plan};
use crate::topology::{self, APPLICATION_ADDRESS};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the lab waits for a client's request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The nodes and addresses of a running lab.
#[derive(Debug, Serialize, Deserialize)]
pub struct LabDescription {
    /// The process ID of the lab's main process.
    pub pid: u32,
    /// The address of the data centre's applications.
    pub application_address: Ipv4Addr,
    /// The first destination port of each class. The next 4,999 ports have the same class.
    pub class_ports: BTreeMap<Class, u16>,
    /// The configuration of the operator's commands, as programs in the lab see it.
    pub operator_config: PathBuf,
    /// Every node.
    pub nodes: Vec<NodeDescription>,
}

/// One network namespace of a running lab.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    /// `hub-N`, `connector-N`, `shop-N`, `lan-N`, `router` or `server`.
    pub name: String,
    /// Its addresses.
    pub addresses: Vec<Ipv4Addr>,
    /// The process ID of its gateway, if one runs.
    pub pid: Option<u32>,
    /// Its gateway's configuration file, as programs in the lab see it.
    pub config: Option<PathBuf>,
    /// A path of its namespace, as `nsenter --net` takes it.
    pub namespace: PathBuf,
}

/// What `lab fault` does to a gateway.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NodeAction {
    /// Kill it; a hub loses power.
    Kill,
    /// Kill it if it runs, and start it with its disk.
    Restart,
    /// Freeze it.
    Pause,
    /// Undo a pause.
    Resume,
    /// Drop every packet on its links.
    Cut,
    /// Undo a cut.
    Heal,
    /// Let a new process of a shop or a connector take over.
    Upgrade,
}

impl FromStr for NodeAction {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut actions = [
            Self::Kill,
            Self::Restart,
            Self::Pause,
            Self::Resume,
            Self::Cut,
            Self::Heal,
            Self::Upgrade,
        ]
        .into_iter();
        (actions.find(|action| format!("{action:?}").eq_ignore_ascii_case(text)))
            .ok_or("expected kill, restart, pause, resume, cut, heal or upgrade")
    }
}

#[derive(Serialize, Deserialize)]
enum Request {
    Describe,
    Apply { action: NodeAction, node: String },
}

type Response = Result<LabDescription, String>;

/// Builds the topology, and answers requests until the process is killed.
pub fn serve_lab(
    sandbox: &Sandbox,
    name: &str,
    plan: Arc<Plan>,
    options: Options,
) -> anyhow::Result<()> {
    let mut testbed = Testbed::start(sandbox, plan, options, Cluster::default())?;
    let listener = UnixListener::bind(RunningLab::new(name)?.socket_path)?;
    for stream in listener.incoming() {
        let mut stream = stream?;
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let result = read_message(&mut stream).and_then(|request| match request {
            Request::Describe => Ok(()),
            Request::Apply { action, node } => apply_action(&mut testbed, action, &node),
        });
        let response: Response =
            result.map(|()| describe_testbed(&testbed)).map_err(|error| format!("{error:#}"));
        // The client may have been interrupted.
        _ = write_message(&mut stream, &response);
    }
    Ok(())
}

/// A client of the lab with a given name.
pub struct RunningLab {
    name: String,
    socket_path: PathBuf,
}

impl RunningLab {
    /// Checks the name. It does not contact the lab yet.
    pub fn new(name: &str) -> anyhow::Result<Self> {
        nestgate_policy::validate_name(name)
            .map_err(|cause| anyhow!("--name {name:?}: {cause}"))?;
        let socket_path = sandbox::get_runtime_directory()?.join(format!("{name}.sock"));
        Ok(Self { name: name.to_owned(), socket_path })
    }

    /// Starts this program again in a detached sandbox, and waits until it serves the lab.
    pub fn start(&self) -> anyhow::Result<LabDescription> {
        // The lab holds the lock through its standard error.
        let log = self.open_log()?;
        ensure!(log.try_lock().is_ok(), "the lab {:?} is already running", self.name);
        log.set_len(0)?;
        _ = fs::remove_file(&self.socket_path);
        let mut command = sandbox::create_self_command()?;
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let mut child = sandbox::spawn_in_sandbox(&mut command, Lifetime::Detached)?;
        while child.try_wait()?.is_none() {
            if let Ok(description) = self.describe() {
                return Ok(description);
            }
            thread::sleep(POLL_INTERVAL);
        }
        let log = fs::read_to_string(self.get_log_path())?;
        fs::remove_file(self.get_log_path())?;
        bail!("{}", log.trim().trim_start_matches("error: "))
    }

    /// Returns the lab's current state.
    pub fn describe(&self) -> anyhow::Result<LabDescription> {
        self.send_request(&Request::Describe)
    }

    /// Injects or undoes a fault.
    pub fn apply_action(&self, action: NodeAction, node: &str) -> anyhow::Result<()> {
        self.send_request(&Request::Apply { action, node: node.to_owned() }).map(drop)
    }

    /// Replaces this process, which must have one thread, with a program in a node. It returns only
    /// an error.
    pub fn execute(&self, node: &str, command_line: &[OsString]) -> anyhow::Result<()> {
        let description = self.describe()?;
        let node = description.nodes.iter().find(|candidate| candidate.name == node).with_context(
            || format!("there is no node {node:?}; `nestgate lab nodes` lists the names"),
        )?;
        let network_namespace = NetworkNamespace::open(&node.namespace)?;
        let working_directory = env::current_dir()?;
        for (kind, flag) in [("user", CloneFlags::CLONE_NEWUSER), ("mnt", CloneFlags::CLONE_NEWNS)]
        {
            let [path, own_path] = [description.pid, system::get_own_host_pid()]
                .map(|pid| get_namespace_path(pid, kind));
            if fs::read_link(&path)? != fs::read_link(own_path)? {
                setns(File::open(path)?, flag)
                    .with_context(|| format!("cannot enter the lab's {kind} namespace"))?;
            }
        }
        network_namespace.enter()?;
        let (program, arguments) = command_line.split_first().context("no command is given")?;
        let mut command = Command::new(program);
        command.args(arguments).current_dir(working_directory).env("PATH", sandbox::get_path());
        Err(command.exec()).with_context(|| format!("cannot run {program:?}"))
    }

    /// Kills the lab and the programs that [`execute`](Self::execute) started in it, which are the
    /// processes in its mount namespace.
    pub fn stop(&self) -> anyhow::Result<()> {
        let read_namespace = |pid| fs::read_link(get_namespace_path(pid, "mnt"));
        let lab_namespace = read_namespace(self.describe()?.pid)?;
        let pids = fs::read_dir("/proc")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        for pid in pids.filter(|&pid| pid != system::get_own_host_pid()) {
            if read_namespace(pid).is_ok_and(|namespace| namespace == lab_namespace) {
                _ = kill(Pid::from_raw(pid as i32), Signal::SIGKILL);
            }
        }
        self.open_log()?.lock()?;
        fs::remove_file(&self.socket_path)?;
        Ok(fs::remove_file(self.get_log_path())?)
    }

    fn send_request(&self, request: &Request) -> anyhow::Result<LabDescription> {
        let mut stream = UnixStream::connect(&self.socket_path).ok().with_context(|| {
            format!("no lab named {:?} is running; start one with `nestgate lab up`", self.name)
        })?;
        write_message(&mut stream, request)?;
        read_message::<Response>(&mut stream)?.map_err(anyhow::Error::msg)
    }

    fn open_log(&self) -> std::io::Result<File> {
        File::options().create(true).append(true).open(self.get_log_path())
    }

    fn get_log_path(&self) -> PathBuf {
        self.socket_path.with_extension("log")
    }
}

fn get_namespace_path(pid: u32, kind: &str) -> PathBuf {
    Path::new("/proc").join(format!("{pid}/ns/{kind}"))
}

fn apply_action(testbed: &mut Testbed, action: NodeAction, node: &str) -> anyhow::Result<()> {
    let gateway =
        testbed.gateways.keys().copied().find(|&gateway| get_gateway_name(gateway) == node);
    let gateway = gateway.with_context(|| format!("there is no gateway {node:?}"))?;
    match action {
        NodeAction::Kill => testbed.kill_gateway(gateway),
        NodeAction::Restart => {
            testbed.kill_gateway(gateway);
            testbed.restart_gateway(gateway, Disk::Kept)?;
        }
        NodeAction::Upgrade => {
            ensure!(gateway.role != Role::Hub, "a hub holds no flows; use restart");
            testbed.upgrade_gateway(gateway)?;
        }
        NodeAction::Pause => testbed.set_paused(gateway, true),
        NodeAction::Resume => testbed.set_paused(gateway, false),
        NodeAction::Cut => {
            testbed.update_outages(|outages| _ = outages.disconnected.insert(gateway))
        }
        NodeAction::Heal => {
            testbed.update_outages(|outages| _ = outages.disconnected.remove(&gateway))
        }
    }
    Ok(())
}

fn describe_testbed(testbed: &Testbed) -> LabDescription {
    let mut nodes = Vec::new();
    for (&gateway, node) in &testbed.network.nodes {
        let name = get_gateway_name(gateway);
        let process = &testbed.gateways[&gateway].process;
        process.poll_unexpected_exit();
        nodes.push(NodeDescription {
            addresses: list_addresses(&testbed.plan, gateway),
            pid: process.get_host_pid(),
            config: Some(testbed.deployment.get_config_path(&name)),
            namespace: node.namespace.get_path(),
            name,
        });
        nodes.extend(node.lan_namespace.as_ref().map(|namespace| {
            let address = topology::get_device_address(gateway.index);
            describe_host(format!("lan-{}", gateway.index), address, namespace)
        }));
    }
    if let Some(datacenter) = &testbed.network.datacenter {
        let hosts = [
            ("router", ROUTER_ADDRESS, &datacenter.router),
            ("server", APPLICATION_ADDRESS, &datacenter.server),
        ];
        nodes.extend(
            hosts.map(|(name, address, namespace)| {
                describe_host(name.to_owned(), address, namespace)
            }),
        );
    }
    LabDescription {
        pid: system::get_own_host_pid(),
        application_address: APPLICATION_ADDRESS,
        class_ports: Class::ALL
            .map(|class| (class, *topology::get_class_ports(class).start()))
            .into(),
        operator_config: testbed.deployment.get_operator_config_path(),
        nodes,
    }
}

/// Describes a node that runs no gateway.
fn describe_host(name: String, address: Ipv4Addr, namespace: &NetworkNamespace) -> NodeDescription {
    NodeDescription {
        name,
        addresses: vec![address],
        pid: None,
        config: None,
        namespace: namespace.get_path(),
    }
}

fn list_addresses(plan: &Plan, GatewayIndex { role, index }: GatewayIndex) -> Vec<Ipv4Addr> {
    match role {
        Role::Hub => vec![topology::get_hub_address(index), topology::get_hub_inner_address(index)],
        Role::Connector if plan.get_pool_route().is_some() => {
            vec![topology::get_connector_address(index)]
        }
        Role::Connector => vec![APPLICATION_ADDRESS, topology::get_connector_address(index)],
        Role::Shop => {
            let sockets = 0..plan.shops[index].uplinks.len();
            let uplinks = sockets.map(|socket| topology::get_uplink_address(index, socket));
            [get_lan_router(index)].into_iter().chain(uplinks).collect()
        }
    }
}
