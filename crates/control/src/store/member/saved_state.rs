//! Reads a stopped member's data, by running etcd alone on a copy of it.

use std::fs::{self, DirBuilder};
use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tracing::warn;

use super::filter::{RequestFilter, SOCKET_NAME};
use super::program::ChildProcess;
use super::{EtcdMember, LOG_BYTES, build_client_config, delete_directory, get_free_bytes};
use crate::store::etcd::EtcdBackend;
use crate::store::member_state::MemberState;
use crate::store::{decode_record, encode_record, replace_file, split_record};

/// Far above the time that etcd takes to replay its log.
const START_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a stopped member's data contains.
pub(super) struct MemberData {
    state: MemberState,
    /// The Raft term.
    pub(super) term: u64,
    pub(super) member_id: u64,
}

impl EtcdMember {
    /// Saves the signed state of the data, unless a state from an earlier start is still unrestored.
    /// A failure does not stop the member, because its data can be damaged or its disk nearly full.
    pub(super) fn save_state(&self) {
        let path = self.get_saved_state_path();
        let write_state = || {
            if !path.exists() && self.has_data()? {
                let MemberData { state, term, .. } = self.read_data()?;
                let bytes = [encode_record(&state)?, encode_record(&term)?].concat();
                replace_file(&path, |file| file.write_all(&bytes))?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = write_state() {
            warn!("cannot check whether the other members have lost a change: {error:#}");
        }
    }

    /// Writes the saved changes that the cluster lacks. Returns whether this member's log conflicts
    /// with the cluster's: that lacked a commit, or has a lower term, so this member would be elected.
    pub(super) fn restore_saved_state(&self) -> anyhow::Result<bool> {
        let path = self.get_saved_state_path();
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (state, rest) = split_record::<MemberState>(&bytes).unwrap_or_default();
        let (term, peers) = (decode_record::<u64>(rest).unwrap_or(0), self.connect_to_peers()?);
        let peer_term = peers.read_raft_term()?;
        if term > peer_term {
            warn!("the data has the Raft term {term}, and the other members only {peer_term}");
        }
        let has_diverged = state.restore(peers)? || term > peer_term;
        self.delete_saved_state().map(|()| has_diverged)
    }

    pub(super) fn delete_saved_state(&self) -> anyhow::Result<()> {
        let path = self.get_saved_state_path();
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot delete {}", path.display())),
        }
    }

    pub(super) fn read_data(&self) -> anyhow::Result<MemberData> {
        let directory = self.get_data_directory().join("etcd.copy");
        delete_directory(&directory)?;
        let result = self.read_copy(&directory);
        delete_directory(&directory).and(result)
    }

    fn read_copy(&self, directory: &Path) -> anyhow::Result<MemberData> {
        let mut files = Vec::new();
        for name in ["member/wal", "member/snap"] {
            DirBuilder::new().recursive(true).mode(0o700).create(directory.join(name))?;
            for entry in fs::read_dir(self.get_etcd_directory().join(name))? {
                let entry = entry?;
                if entry.path().extension().is_none_or(|it| it != "tmp") {
                    let target = directory.join(name).join(entry.file_name());
                    files.push((entry.path(), target, entry.metadata()?.len()));
                }
            }
        }
        let required = LOG_BYTES + files.iter().map(|(_, _, length)| length).sum::<u64>();
        ensure!(get_free_bytes(directory)? >= required, "a copy needs {required} free bytes");
        for (source, target, _) in files {
            fs::copy(&source, target)
                .with_context(|| format!("cannot copy {}", source.display()))?;
        }
        // Without certificates, it reaches no other member.
        let mut command = Command::new("etcd");
        command.args(["--data-dir=.", "--force-new-cluster", "--listen-peer-urls=unix://peer:0"]);
        command.args(["--heartbeat-interval=10", "--election-timeout=50"]);
        for flag in ["listen", "advertise"] {
            command.arg(format!("--{flag}-client-urls=unix://{SOCKET_NAME}"));
        }
        command.current_dir(directory).stdin(Stdio::null()).stderr(Stdio::null());
        let mut etcd = ChildProcess::spawn(command)?;
        let listener = TcpListener::bind((self.addresses[self.index].ip(), 0))?;
        let config = build_client_config(&self.directory, [listener.local_addr()?].iter());
        let _filter = RequestFilter::new(&config, directory)?.start_thread(listener)?;
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            if let Some(status) = etcd.poll_exit()? {
                bail!("etcd cannot use a copy of the data ({status})");
            }
            // etcd opens its socket before it replays the log, and accepts on it afterwards.
            let is_late = Instant::now() >= deadline;
            if is_late || directory.join(SOCKET_NAME).exists() {
                let backend = EtcdBackend::new(&config)?;
                let read_fields = || {
                    // The copy has elected itself in the next term.
                    let term = backend.read_raft_term()?.saturating_sub(1);
                    let member_id = backend.read_header_field("member_id")?;
                    Ok(MemberData { state: MemberState::read(backend)?, term, member_id })
                };
                match read_fields() {
                    Err(_) if !is_late => {}
                    result => return result,
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn get_saved_state_path(&self) -> PathBuf {
        self.get_data_directory().join("salvaged")
    }
}
