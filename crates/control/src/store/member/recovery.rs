//! Decides whether a member may vote with the data on its disk, and rebuilds it otherwise.
//!
//! Raft assumes that a member never loses a vote or a log entry, and a disk that was rolled back
//! looks like one that was not. So whenever the other members have a quorum, a starting member
//! sets its data aside and joins as a learner. See `journal/store.md`.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tracing::{info, warn};

use super::program::{EtcdVersion, run_program};
use super::{EtcdMember, build_client_config, format_peer_url, get_peer_address};
use crate::config::create_directory;
use crate::store::backend::Backend;
use crate::store::disk::get_file_identity;
use crate::store::etcd::EtcdBackend;
use crate::store::{POLICY_KEY, replace_file};

/// The pause between attempts to reach the other members.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Far above the round trip between members, as etcd's election timeout is.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long running members get to elect a leader: five of etcd's longest election timeouts.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Another member's learner is removed if its ports stay closed for the first time, which is far
/// above etcd's start, or if it is not promoted within the second.
const LEARNER_START_TIMEOUT: Duration = Duration::from_secs(5);
const LEARNER_TIMEOUT: Duration = Duration::from_secs(300);

/// The identifier of the learner that this member waits for, and when the wait began.
type LearnerWait = Option<(Value, Instant)>;

impl EtcdMember {
    /// Blocks until this stopped member can start safely, and returns the command that runs it.
    /// While it runs, [`promote`](Self::promote) must be called until it succeeds.
    ///
    /// `is_new_cluster` permits a start with no data.
    pub fn prepare_start(&self, is_new_cluster: bool) -> anyhow::Result<Command> {
        let address = self.addresses[self.index];
        ensure!(!probe_address(address).is_listening(), "{address} is in use: the member runs");
        let version =
            self.check_installation().context("the member cannot start; its data is unchanged")?;
        let is_first_start = !self.has_data()? && is_new_cluster;
        let joined_cluster = if is_first_start { None } else { self.wait_for_cluster(version)? };
        self.record_identity()?;
        Ok(match joined_cluster {
            Some(initial_cluster) => self.build_command(version, "existing", &initial_cluster),
            // etcd ignores both arguments once it has a write-ahead log.
            None => self.build_command(version, "new", &self.format_initial_cluster()),
        })
    }

    /// Makes this member a voter if it is a learner. It fails until the learner has caught up.
    pub fn promote(&self) -> anyhow::Result<()> {
        let peers = self.connect_to_peers()?;
        let members = list_members(&peers)?;
        let member = self.find_own_entry(&members).context("it is not in the cluster")?;
        if member["isLearner"] == true {
            peers.call_method("cluster/member/promote", &json!({ "ID": member["ID"] }))?;
        }
        delete_directory(&self.get_previous_directory())?;
        info!("the member votes");
        Ok(())
    }

    /// Marks the data as the original, by a file that holds its own inode number and creation time.
    pub fn record_identity(&self) -> anyhow::Result<()> {
        create_directory(&self.get_data_directory())?;
        replace_file(&self.get_identity_path(), |file| {
            file.write_all(&get_file_identity(&file.metadata()?))
        })
    }

    /// Checks what etcd needs to start: its program, flags, credentials, ports and directory.
    fn check_installation(&self) -> anyhow::Result<EtcdVersion> {
        let version = EtcdVersion::read_installed()?;
        // etcd parses every flag before it acts on `--version`.
        run_program(
            self.build_command(version, "new", &self.format_initial_cluster()).arg("--version"),
        )?;
        self.connect_to_peers()?;
        match self.find_peer_credentials() {
            Some(credentials) => drop(EtcdBackend::new(&credentials)?),
            None => {
                warn!("hubs have full access to this store; run `nestgate store renew-credentials`")
            }
        }
        let address = self.addresses[self.index];
        for address in [address, get_peer_address(address)] {
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        }
        let directory = self.get_data_directory();
        create_directory(&directory)?;
        let file = tempfile::tempfile_in(&directory);
        file.and_then(|mut file| file.write_all(&[0]).and_then(|()| file.sync_all()))
            .with_context(|| format!("cannot write to {}", directory.display()))?;
        Ok(version)
    }

    /// Returns the initial cluster after a rejoin, or `None` if the member keeps its data.
    fn wait_for_cluster(&self, version: EtcdVersion) -> anyhow::Result<Option<String>> {
        let peer_addresses = self.list_peer_addresses();
        if peer_addresses.is_empty() {
            self.check_data().context("restore a backup, or see `nestgate store run --help`")?;
            return Ok(None);
        }
        let peers = self.connect_to_peers()?;
        let quorum_size = self.addresses.len() / 2 + 1;
        let mut election_start = None;
        let mut learner_wait = None;
        let mut last_message = String::new();
        loop {
            let probes: Vec<_> = peer_addresses.iter().copied().map(probe_address).collect();
            let listening_count = probes.iter().filter(|probe| probe.is_listening()).count();
            // A member that is unreachable from here may still reach the others.
            let running_limit = probes.iter().filter(|probe| **probe != Probe::Stopped).count();
            let has_quorum = listening_count > 0
                && running_limit >= quorum_size
                && peers.read_revision(POLICY_KEY).is_ok();
            let is_electing = listening_count >= quorum_size
                && election_start.get_or_insert_with(Instant::now).elapsed() < ELECTION_TIMEOUT;
            let result = if has_quorum {
                self.check_peer_versions(version)?;
                self.rejoin_as_learner(&peers, &mut learner_wait).map(Some)
            } else if is_electing {
                Err(anyhow::anyhow!("the other members have no leader"))
            } else if probes.iter().all(|probe| *probe == Probe::Unreachable) {
                Err(anyhow::anyhow!("no other member's host is reachable"))
            } else {
                self.check_data().map(|()| None).context("the other members have no quorum")
            };
            match result.map_err(|error| format!("{error:#}")) {
                Ok(initial_cluster) => return Ok(initial_cluster),
                Err(message) if message == last_message => {}
                Err(message) => {
                    warn!("waiting to start: {message}");
                    last_message = message;
                }
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Fails if this user cannot read the data, as after a restore by another user.
    fn has_data(&self) -> anyhow::Result<bool> {
        let path = self.get_etcd_directory().join("member/wal");
        path.try_exists().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Fails if the data is absent, or is a copy.
    fn check_data(&self) -> anyhow::Result<()> {
        let (directory, path) = (self.get_data_directory(), self.get_identity_path());
        ensure!(self.has_data()?, "{} has no data", directory.display());
        let identity = fs::metadata(&path).map(|metadata| get_file_identity(&metadata).to_vec());
        let is_original = identity.is_ok_and(|it| fs::read(&path).is_ok_and(|bytes| bytes == it));
        ensure!(is_original, "{} is a copy, and may be out of date", directory.display());
        Ok(())
    }

    /// Once this member is removed, the cluster adopts the lowest version of the others, and
    /// refuses a member below that.
    fn check_peer_versions(&self, version: EtcdVersion) -> anyhow::Result<()> {
        let read_version = |address: &SocketAddr| {
            let peer =
                EtcdBackend::new(&build_client_config(&self.directory, [*address].iter())).ok()?;
            peer.call_method("maintenance/status", &json!({})).ok()?["version"]
                .as_str()?
                .parse()
                .ok()
        };
        let addresses = self.list_peer_addresses();
        let running = addresses.iter().filter(|address| probe_address(**address).is_listening());
        let lowest = running.filter_map(read_version).min().unwrap_or(version);
        ensure!(
            version.can_join(lowest),
            "etcd {version} cannot join members of {lowest}; its data is unchanged"
        );
        Ok(())
    }

    /// Fails while `learner`, another member, is catching up, and removes it if it is dead.
    fn remove_dead_learner(
        &self,
        peers: &EtcdBackend,
        learner: &Value,
        wait: &mut LearnerWait,
    ) -> anyhow::Result<()> {
        wait.take_if(|(id, _)| *id != learner["ID"]);
        let (_, started_at) = wait.get_or_insert_with(|| (learner["ID"].clone(), Instant::now()));
        let url = &learner["peerURLs"][0];
        let address = self.addresses.iter().find(|address| *url == format_peer_url(**address));
        let is_running =
            address.is_some_and(|it| probe_address(get_peer_address(*it)).is_listening());
        let timeout = if is_running { LEARNER_TIMEOUT } else { LEARNER_START_TIMEOUT };
        ensure!(started_at.elapsed() >= timeout, "another member is catching up");
        warn!("removing the learner {url}, which has not caught up in {timeout:?}");
        peers.call_method("cluster/member/remove", &json!({ "ID": learner["ID"] })).map(drop)
    }

    /// Replaces this member with a learner that has no data, and returns the initial cluster.
    /// The old data stays on the disk until the learner is promoted.
    fn rejoin_as_learner(
        &self,
        peers: &EtcdBackend,
        wait: &mut LearnerWait,
    ) -> anyhow::Result<String> {
        let members = list_members(peers)?;
        let own_entry = self.find_own_entry(&members);
        // etcd permits one learner, and refuses to start it if the membership has changed.
        let is_other_learner = |it: &&Value| it["isLearner"] == true && Some(*it) != own_entry;
        if let Some(learner) = members.iter().find(is_other_learner) {
            self.remove_dead_learner(peers, learner, wait)?;
        }
        let (directory, previous) = (self.get_etcd_directory(), self.get_previous_directory());
        if own_entry.is_some_and(|member| member["isLearner"] != true) && self.has_data()? {
            delete_directory(&previous)?;
        }
        if let Some(member) = own_entry {
            peers.call_method("cluster/member/remove", &json!({ "ID": member["ID"] }))?;
        }
        // If both exist, `directory` is from a learner that never caught up.
        if directory.exists() && !previous.exists() {
            fs::rename(&directory, &previous)
                .with_context(|| format!("cannot move {}", directory.display()))?;
        }
        delete_directory(&directory)?;
        let request = json!({ "peerURLs": [self.get_peer_url()], "isLearner": true });
        peers.call_method("cluster/member/add", &request)?;
        let members = list_members(peers)?;
        info!("joining as a learner");
        Ok(self.format_members(|url| members.iter().any(|member| member["peerURLs"][0] == url)))
    }

    fn connect_to_peers(&self) -> anyhow::Result<EtcdBackend> {
        let addresses = self.list_peer_addresses();
        // A sole member answers for itself.
        let addresses = if addresses.is_empty() { &self.addresses } else { &addresses };
        EtcdBackend::new(&build_client_config(&self.directory, addresses.iter()))
    }

    fn list_peer_addresses(&self) -> Vec<SocketAddr> {
        let mut addresses = self.addresses.clone();
        addresses.remove(self.index);
        addresses
    }

    fn find_own_entry<'a>(&self, members: &'a [Value]) -> Option<&'a Value> {
        members.iter().find(|member| member["peerURLs"][0] == self.get_peer_url())
    }

    fn get_previous_directory(&self) -> PathBuf {
        self.get_data_directory().join("etcd.previous")
    }

    fn get_identity_path(&self) -> PathBuf {
        self.get_data_directory().join("identity")
    }
}

/// The result of a TCP connection to a member.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    Listening,
    Stopped,
    Unreachable,
}

impl Probe {
    fn is_listening(self) -> bool {
        self == Self::Listening
    }
}

fn delete_directory(path: &Path) -> anyhow::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}

fn probe_address(address: SocketAddr) -> Probe {
    match TcpStream::connect_timeout(&address, CONNECT_TIMEOUT) {
        Ok(_) => Probe::Listening,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Probe::Stopped,
        Err(_) => Probe::Unreachable,
    }
}

/// In etcd 3.4 the list is local to one member, so a linearizable read of that member precedes it.
fn list_members(peers: &EtcdBackend) -> anyhow::Result<Vec<Value>> {
    peers.read_revision(POLICY_KEY)?;
    let mut response = peers.call_method("cluster/member/list", &json!({}))?;
    Ok(serde_json::from_value(response["members"].take())?)
}
