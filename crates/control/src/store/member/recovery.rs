//! Decides whether a member may vote with the data on its disk, and rebuilds it otherwise.
//!
//! Raft assumes that a member never loses a vote or a log entry, and a disk that was rolled back
//! looks like one that was not. So whenever the other members have a quorum, they first commit an
//! entry without the starting member. Every majority then includes a member that has all committed
//! entries, whatever this one has lost. It stays a voter, so a restart costs no redundancy. Only if
//! its data is absent, a copy or unusable does it rejoin as a learner. See `journal/store.md`.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tracing::{info, warn};

use super::program::{ChildProcess, EtcdVersion, run_program};
use super::{
    EtcdMember, LOG_BYTES, MemberLaunch, build_client_config, delete_directory, format_peer_url,
    get_free_bytes, get_peer_address,
};
use crate::config::create_directory;
use crate::durable_file::acquire_lock_within;
use crate::store::POLICY_KEY;
use crate::store::backend::Backend;
use crate::store::etcd::{EtcdBackend, get_integer};

/// The pause between attempts to reach the other members.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Far above the round trip between members, as etcd's election timeout is.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long running members get to elect a leader: five of etcd's longest election timeouts.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Far above the time that etcd takes to start.
pub(super) const MEMBER_START_TIMEOUT: Duration = Duration::from_secs(5);
/// Another member's learner is removed if it runs, and is not promoted within this time.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a member gets to catch up with its own data while the others have a quorum.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a running member may refuse the login that the others accept.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Far above the time that a killed process takes to release its lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// What the operator has asserted about a member's data.
#[derive(Clone, Copy, Debug, Default)]
pub struct StartOptions {
    /// Permits a start with no data.
    pub is_new_cluster: bool,
    /// Accepts a copy of the data as the original.
    pub is_disk_trusted: bool,
}

/// The identifier of the learner that this member waits for, and when the wait began.
type LearnerWait = Option<(Value, Instant)>;

impl EtcdMember {
    /// Blocks until this stopped member can start safely, and returns what runs it.
    pub fn prepare_start(&self, options: StartOptions) -> anyhow::Result<MemberLaunch> {
        let lock = acquire_lock_within(&self.directory, LOCK_TIMEOUT).context("the member runs")?;
        let address = self.addresses[self.index];
        // The request filter of a killed member exits a moment after etcd.
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while probe_address(address).is_listening() {
            ensure!(Instant::now() < deadline, "{address} is in use: the member runs");
            std::thread::sleep(RETRY_DELAY);
        }
        let version =
            self.check_installation().context("the member cannot start; its data is unchanged")?;
        let is_first_start = !self.has_data()? && options.is_new_cluster;
        if is_first_start {
            self.delete_saved_state()?;
        }
        let joined_cluster =
            if is_first_start { None } else { self.wait_for_cluster(version, options, &lock)? };
        self.record_identity()?;
        let mut command = match joined_cluster {
            Some(initial_cluster) => self.build_command(version, "existing", &initial_cluster),
            None => self.build_restart_command(version),
        };
        // etcd holds the lock until it exits.
        command.stdin(lock);
        Ok(MemberLaunch { etcd: command, listener: self.bind_client_port()? })
    }

    /// Blocks until this member, which runs as the process `etcd_pid`, may serve clients.
    pub(super) fn wait_for_promotion(&self, etcd_pid: u32) {
        let (mut stalled_since, mut last_message) = (None, String::new());
        while let Err(error) = self.promote(etcd_pid, &mut stalled_since) {
            let message = format!("{error:#}");
            if message != last_message {
                info!("the member serves no client yet: {message}");
                last_message = message;
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Makes this member a voter if it is a learner. It fails until the member has caught up.
    /// `stalled_since` must be `None` at the first call.
    ///
    /// A member that has started without a quorum can have entries that the elected leader lacks, and
    /// then never catches up, or diverges. This removes it from the cluster, so that etcd exits and its
    /// next start rejoins. If a restart suffices, this only stops the process `etcd_pid`.
    fn promote(&self, etcd_pid: u32, stalled_since: &mut Option<Instant>) -> anyhow::Result<()> {
        let previous_stall = stalled_since.take();
        let peers = self.connect_to_peers()?;
        let members = list_members(&peers)?;
        let member = self.find_own_entry(&members).context("it is not in the cluster")?;
        if member["isLearner"] == true {
            peers.call_method("cluster/member/promote", &json!({ "ID": member["ID"] }))?;
        }
        // Members store that the promotion is committed only together with the next entry.
        let result = self.connect_to_member(self.addresses[self.index])?.commit_barrier();
        let has_diverged = self.restore_saved_state()?;
        if let Err(error) = &result {
            // The stall counts only while the other members can write.
            peers.commit_barrier()?;
            let since = stalled_since.insert(previous_stall.unwrap_or_else(Instant::now));
            // etcd 3.4.16 accepts no token if a snapshot has turned its authentication on.
            let needs_restart = error.to_string().contains("invalid auth token") && !has_diverged;
            if needs_restart && since.elapsed() >= LOGIN_TIMEOUT {
                warn!("stopping etcd, as it refuses every login until its restart; start it again");
                kill(Pid::from_raw(etcd_pid.try_into()?), Signal::SIGTERM)?;
            } else if has_diverged || since.elapsed() >= CATCH_UP_TIMEOUT {
                self.leave_cluster(&peers, member)?;
            }
        }
        result?;
        if !self.has_data_of_majority()? {
            self.leave_cluster(&peers, member)?;
            anyhow::bail!("its data differs from that of the other members");
        }
        self.replace_unrestored_members()?;
        delete_directory(&self.get_previous_directory())
    }

    /// Removes the running `member`, unless the others need its vote for their quorum.
    fn leave_cluster(&self, peers: &EtcdBackend, member: &Value) -> anyhow::Result<()> {
        let probes = self.list_peer_addresses().into_iter().map(probe_address);
        let running_count = probes.filter(|probe| probe.is_listening()).count();
        ensure!(running_count >= self.get_quorum_size(), "the other members need this one");
        warn!("leaving the cluster, as this member cannot catch up; start it again");
        peers.call_method("cluster/member/remove", &json!({ "ID": member["ID"] })).map(drop)
    }

    /// Compares this running member with the others. It fails while neither answer has a majority.
    fn has_data_of_majority(&self) -> anyhow::Result<bool> {
        let member = self.connect_to_member(self.addresses[self.index])?;
        let (mut equal_count, mut different_count) = (1, 0);
        for address in self.list_peer_addresses() {
            if equal_count < self.get_quorum_size() && probe_address(address).is_listening() {
                match member.has_same_data(&self.connect_to_member(address)?) {
                    Ok(true) => equal_count += 1,
                    Ok(false) => different_count += 1,
                    Err(error) => tracing::debug!("cannot compare with {address}: {error:#}"),
                }
            }
        }
        if different_count >= self.get_quorum_size() {
            warn!("the data on the disk differs from that of the other members");
            return Ok(false);
        }
        ensure!(
            equal_count >= self.get_quorum_size(),
            "{equal_count} of {} members have its data, and {different_count} have other data",
            self.addresses.len()
        );
        Ok(true)
    }

    fn get_quorum_size(&self) -> usize {
        self.addresses.len() / 2 + 1
    }

    /// etcd ignores the initial cluster and its state once it has a write-ahead log.
    fn build_restart_command(&self, version: EtcdVersion) -> Command {
        self.build_command(version, "new", &self.format_initial_cluster())
    }

    /// Checks what etcd needs to start: its program, flags, credentials, ports and directory.
    fn check_installation(&self) -> anyhow::Result<EtcdVersion> {
        let version = EtcdVersion::read_installed()?;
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
        self.create_filter()?;
        // etcd parses every flag before it acts on `--version`.
        run_program(self.build_restart_command(version).arg("--version"))?;
        Ok(version)
    }

    /// Returns the initial cluster after a rejoin, or `None` if the member keeps its data.
    fn wait_for_cluster(
        &self,
        version: EtcdVersion,
        options: StartOptions,
        lock: &File,
    ) -> anyhow::Result<Option<String>> {
        let peer_addresses = self.list_peer_addresses();
        if peer_addresses.is_empty() {
            self.check_data(options)
                .context("restore a backup, or see `nestgate store run --help`")?;
            return Ok(None);
        }
        self.save_state();
        let peers = self.connect_to_peers()?;
        let quorum_size = self.get_quorum_size();
        let mut election_start = None;
        let mut learner_wait = None;
        let mut last_message = String::new();
        let mut is_data_usable = self.check_data(options).is_ok();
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
                match self.update_peers(&peers, &mut is_data_usable) {
                    Err(error) => Err(error),
                    Ok(true) if is_data_usable => {
                        if self.catch_up_with_data(version, &peers, lock)? {
                            return Ok(None);
                        }
                        is_data_usable = false;
                        continue;
                    }
                    Ok(is_voter) => {
                        if is_voter {
                            self.check_free_space(&peers)?;
                        }
                        let result = self.rejoin_as_learner(&peers, &mut learner_wait);
                        is_data_usable &= self.has_data()?;
                        result.map(Some)
                    }
                }
            } else if is_electing {
                Err(anyhow::anyhow!("the other members have no leader"))
            } else if probes.iter().all(|probe| *probe == Probe::Unreachable) {
                Err(anyhow::anyhow!("no other member's host is reachable"))
            } else if is_data_usable && let Some(initial_cluster) = self.find_own_placeholder()? {
                self.retire_data()?;
                info!("joining as the placeholder that the restored cluster has added");
                Ok(Some(initial_cluster))
            } else {
                self.check_data(options).map(|()| None).context("the other members have no quorum")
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

    /// Makes the other members commit an entry without this one, and gives them what only its data has.
    /// Returns whether it is a voter.
    fn update_peers(&self, peers: &EtcdBackend, is_data_usable: &mut bool) -> anyhow::Result<bool> {
        peers.commit_barrier()?;
        *is_data_usable &= !self.restore_saved_state()?;
        Ok(self.find_own_entry(&list_members(peers)?).is_some_and(|it| it["isLearner"] != true))
    }

    /// Runs etcd until it has caught up, and returns whether it did. etcd exits if its data is
    /// damaged, is that of a removed member, or lacks entries that the leader has had acknowledged.
    fn catch_up_with_data(
        &self,
        version: EtcdVersion,
        peers: &EtcdBackend,
        lock: &File,
    ) -> anyhow::Result<bool> {
        info!("catching up with the data on the disk");
        let member = self.connect_to_member(self.addresses[self.index])?;
        let mut command = self.build_restart_command(version);
        command.stdin(lock.try_clone()?);
        let _filter = self.create_filter()?.start_thread(self.bind_client_port()?)?;
        let mut etcd = ChildProcess::spawn(command)?;
        let mut deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while Instant::now() < deadline {
            std::thread::sleep(RETRY_DELAY);
            if let Some(status) = etcd.poll_exit()? {
                warn!("etcd cannot use the data on the disk ({status})");
                return Ok(false);
            }
            // A member whose committed entries the cluster has lost still answers reads.
            let result = member.read_revision(POLICY_KEY).and_then(|_| member.commit_barrier());
            if let Ok(has_same_data) = result.and_then(|()| self.has_data_of_majority()) {
                return Ok(has_same_data);
            }
            if peers.read_revision(POLICY_KEY).is_err() {
                deadline = Instant::now() + CATCH_UP_TIMEOUT;
            }
        }
        warn!("etcd has not caught up with the data on the disk in {CATCH_UP_TIMEOUT:?}");
        Ok(false)
    }

    /// A learner needs a log, and a snapshot beside its database, while the old data is kept.
    fn check_free_space(&self, peers: &EtcdBackend) -> anyhow::Result<()> {
        let status = peers.call_method("maintenance/status", &json!({})).unwrap_or_default();
        let required = LOG_BYTES + 2 * get_integer(&status["dbSize"]);
        let directory = self.get_data_directory();
        let available = get_free_bytes(&directory)?;
        ensure!(
            available >= required,
            "{} has {available} free bytes, and a learner needs {required}; its data is unchanged",
            directory.display()
        );
        Ok(())
    }

    /// Fails if the data is absent, or is a copy.
    fn check_data(&self, options: StartOptions) -> anyhow::Result<()> {
        let directory = self.get_data_directory();
        ensure!(self.has_data()?, "{} has no data", directory.display());
        let is_original = options.is_disk_trusted || self.is_data_original();
        ensure!(is_original, "{} is a copy, and may be out of date", directory.display());
        Ok(())
    }

    /// Once this member is removed, the cluster adopts the lowest version of the others, and
    /// refuses a member below that.
    fn check_peer_versions(&self, version: EtcdVersion) -> anyhow::Result<()> {
        let read_version = |address: &SocketAddr| {
            let peer = self.connect_to_member(*address).ok()?;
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
        let timeout = if is_running { LEARNER_TIMEOUT } else { MEMBER_START_TIMEOUT };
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
        if own_entry.is_some_and(|member| member["isLearner"] != true) && self.has_data()? {
            delete_directory(&self.get_previous_directory())?;
        }
        if let Some(member) = own_entry {
            peers.call_method("cluster/member/remove", &json!({ "ID": member["ID"] }))?;
        }
        self.retire_data()?;
        let request = json!({ "peerURLs": [self.get_peer_url()], "isLearner": true });
        peers.call_method("cluster/member/add", &request)?;
        let members = list_members(peers)?;
        info!("joining as a learner");
        Ok(self.format_listed_members(&members))
    }

    /// Moves the data to where the promotion deletes it.
    fn retire_data(&self) -> anyhow::Result<()> {
        let (directory, previous) = (self.get_etcd_directory(), self.get_previous_directory());
        // If both exist, `directory` is from a learner that never caught up.
        if directory.exists() && !previous.exists() {
            fs::rename(&directory, &previous)
                .with_context(|| format!("cannot move {}", directory.display()))?;
        }
        delete_directory(&directory)
    }

    pub(super) fn format_listed_members(&self, members: &[Value]) -> String {
        self.format_members(|url| members.iter().any(|member| member["peerURLs"][0] == url))
    }

    pub(super) fn connect_to_member(&self, address: SocketAddr) -> anyhow::Result<EtcdBackend> {
        EtcdBackend::new(&build_client_config(&self.directory, [address].iter()))
    }

    pub(super) fn find_own_entry<'a>(&self, members: &'a [Value]) -> Option<&'a Value> {
        members.iter().find(|member| member["peerURLs"][0] == self.get_peer_url())
    }

    fn get_previous_directory(&self) -> PathBuf {
        self.get_data_directory().join("etcd.previous")
    }
}

/// The result of a TCP connection to a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Probe {
    Listening,
    Stopped,
    Unreachable,
}

impl Probe {
    pub(super) fn is_listening(self) -> bool {
        self == Self::Listening
    }
}

pub(super) fn probe_address(address: SocketAddr) -> Probe {
    match TcpStream::connect_timeout(&address, CONNECT_TIMEOUT) {
        Ok(_) => Probe::Listening,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Probe::Stopped,
        Err(_) => Probe::Unreachable,
    }
}

/// In etcd 3.4 the list is local to one member, so a linearizable read of that member precedes it.
pub(super) fn list_members(peers: &EtcdBackend) -> anyhow::Result<Vec<Value>> {
    peers.read_revision(POLICY_KEY)?;
    let mut response = peers.call_method("cluster/member/list", &json!({}))?;
    Ok(serde_json::from_value(response["members"].take())?)
}

#[cfg(test)]
mod tests;
