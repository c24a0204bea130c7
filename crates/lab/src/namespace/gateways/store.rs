//! The lab's store: a directory, or etcd members inside the hubs' failure domains.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use nestgate_control::deployment::Deployment;
use nestgate_control::store::{EtcdMember, PushOptions, StaleVersion, Store, create_etcd_cluster};
use nestgate_runtime::config::{ConfigFile, OperatorConfig, StoreConfig};
use nestgate_wire::PolicyVersion;

use super::stack::{derive_key_seed, find_gateway_program};
use crate::namespace::os::process::Process;
use crate::scenario::{Disk, Plan, PolicySpec};
use crate::topology::{get_hub_inner_address, set_policy_rules};

const ETCD_CLIENT_PORT: u16 = 2379;
/// How long an operation is retried while the store has no leader or no majority.
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The value of `--store`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// A directory on each machine, outside the hubs' failure domains.
    File,
    /// etcd, with members beside the first hubs.
    Etcd,
}

impl FromStr for StoreKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_ascii_lowercase().as_str() {
            "file" => Ok(Self::File),
            "etcd" => Ok(Self::Etcd),
            _ => Err("expected file or etcd"),
        }
    }
}

/// The etcd member beside one hub.
pub(crate) struct StoreMember {
    pub(crate) process: Process,
    member: EtcdMember,
}

/// Writes the members' directories, and points `deployment` to them. Member `i` belongs to hub `i`,
/// and consecutive hubs are in different sites.
pub(crate) fn provision_etcd(
    plan: &Plan,
    deployment: &mut Deployment,
    directory: &Path,
) -> anyhow::Result<Vec<EtcdMember>> {
    let addresses: Vec<_> = (0..count_members(plan.hub_count))
        .map(|hub| SocketAddr::from((get_hub_inner_address(hub), ETCD_CLIENT_PORT)))
        .collect();
    let (members, config) = create_etcd_cluster(directory, &addresses, derive_key_seed(plan))?;
    deployment.store = StoreConfig::Etcd(config);
    Ok(members)
}

/// Whether the members beside the hubs with `hub_indices` are a majority.
pub(crate) fn breaks_quorum(hub_count: usize, hub_indices: &[usize]) -> bool {
    let member_count = count_members(hub_count);
    2 * hub_indices.iter().filter(|&&hub| hub < member_count).count() > member_count
}

fn count_members(hub_count: usize) -> usize {
    match hub_count {
        ..3 => 1,
        3..5 => 3,
        5.. => 5,
    }
}

impl StoreMember {
    /// Starts a member of a new cluster.
    pub(crate) fn start(member: EtcdMember, process: Process) -> anyhow::Result<Self> {
        let member = Self { process, member };
        member.run_member(&["--new-cluster"]).map(|()| member)
    }

    /// Starts the member again, as its service does. A stale disk is deleted like a lost one,
    /// because the member treats a copy of its data as no data.
    pub(crate) fn restart(&self, disk: Disk) -> anyhow::Result<()> {
        if disk != Disk::Kept && self.member.get_data_directory().exists() {
            std::fs::remove_dir_all(self.member.get_data_directory())?;
        }
        self.run_member(&[])
    }

    fn run_member(&self, options: &[&str]) -> anyhow::Result<()> {
        let mut command = Command::new(find_gateway_program()?);
        command.args(["store", "run"]).arg(self.member.get_directory()).args(options);
        self.process.start(command)
    }
}

/// Commits the roster and the scenario's first policy. With etcd, the calling thread must be in a
/// namespace that reaches the members, of which `members` run on this machine.
pub(crate) fn populate_store(
    plan: &Plan,
    deployment: &Deployment,
    members: &[&StoreMember],
) -> anyhow::Result<()> {
    let store = open_store(deployment, None)?;
    if matches!(deployment.store, StoreConfig::Etcd(_)) {
        let poll_start = || match members.iter().find_map(|it| it.process.poll_unexpected_exit()) {
            Some(exit) => Ok(Err(anyhow::anyhow!("a member has exited with {exit}"))),
            None => store.read_inventory().map(Ok),
        };
        retry_until_timeout(poll_start).flatten().context("etcd did not start")?;
    }
    deployment.populate_store()?;
    push_policy(deployment, plan, &plan.scenario.policies[0], None)
}

/// Pushes a version as an operator would, first through the etcd member of the hub `via`. A refusal
/// of a stale version is a success.
pub(crate) fn push_policy(
    deployment: &Deployment,
    plan: &Plan,
    spec: &PolicySpec,
    via: Option<usize>,
) -> anyhow::Result<()> {
    let mut document = deployment.policy.clone();
    set_policy_rules(&mut document, plan, spec);
    let store = open_store(deployment, via)?;
    retry_until_timeout(|| {
        let options =
            PushOptions { version: Some(PolicyVersion(spec.version)), ..PushOptions::default() };
        match store.push_policy(deployment.get_signing_key(), &document.to_toml(), options) {
            Err(error) if !error.is::<StaleVersion>() => Err(error),
            _ => Ok(()),
        }
    })
}

fn open_store(deployment: &Deployment, via: Option<usize>) -> anyhow::Result<Store> {
    let mut config = OperatorConfig::load(&deployment.get_operator_config_path())?;
    match (&mut config.store, via) {
        (StoreConfig::Directory(path), _) => std::fs::create_dir_all(path)?,
        (StoreConfig::Etcd(etcd), Some(hub)) if hub < etcd.endpoints.len() => {
            etcd.endpoints.rotate_left(hub);
        }
        (StoreConfig::Etcd(_), _) => {}
    }
    Store::open_as_operator(&config)
}

fn retry_until_timeout<T>(operation: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        match operation() {
            Err(_) if start.elapsed() < STORE_TIMEOUT => thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_of_members_breaks_the_quorum() {
        assert!(breaks_quorum(2, &[0]) && !breaks_quorum(2, &[1]));
        assert!(breaks_quorum(4, &[0, 2]) && !breaks_quorum(4, &[1, 3]));
        assert!(breaks_quorum(12, &[0, 1, 4]) && !breaks_quorum(12, &[1, 4, 7, 10]));
    }
}
