//! Undoes an `upgrade` whose new process carries no traffic.
//!
//! After the commit, the old process executes its own program file again, which the kernel keeps even
//! if a package has replaced it. That closes all of its sockets. It then watches the new process,
//! and either exits or becomes the gateway again, with the configuration that it had.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use anyhow::{Context, anyhow};
use nestgate_node::Status;
use nestgate_wire::Role;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::process::Signal as ProcessSignal;
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use crate::admin::{UPGRADE_CONFIRMATION, fetch_snapshot, fetch_status, request_upgrade};
use crate::config::ConfigFile;
use crate::handover::{ROLLBACK_STATE_VARIABLE, Start, SuccessorProcess};
use crate::health::{find_connectivity_fault, has_working_tunnel};
use crate::intercept::remove_unknown_rules;
use crate::service_manager::notify_service_manager;

/// The time in which a new process must connect. That takes five round trips, or 3 s by satellite.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Part of the answer to an `upgrade` that is being undone.
const ROLLBACK_NOTICE: &str = "the previous program and configuration run again";

/// How far a gateway's traffic gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Connectivity {
    Isolated,
    Hub,
    /// A shop reaches a connector, or a connector a shop.
    Session,
}

impl Connectivity {
    pub(crate) fn from_statuses(workers: &[Status]) -> Self {
        if !workers.iter().any(|worker| has_working_tunnel(worker, Role::Hub)) {
            return Self::Isolated;
        }
        let mut sessions = workers.iter().flat_map(|worker| &worker.sessions);
        if sessions.any(|session| session.connected) { Self::Session } else { Self::Hub }
    }
}

/// What the old process keeps after the commit.
#[derive(Serialize, Deserialize)]
pub(crate) struct RollbackState {
    pub(crate) name: String,
    pub(crate) admin_socket: PathBuf,
    /// The configuration in force. Its file has the new one.
    #[serde(skip)]
    pub(crate) config: serde_json::Value,
    /// The path at which a package installs the next release.
    pub(crate) program: Option<PathBuf>,
    /// That of the old process before the handover. The new one must reach it.
    pub(crate) connectivity: Connectivity,
    pub(crate) successor_id: i32,
}

impl RollbackState {
    /// Replaces this process's image, and returns only an error. `client` awaits the outcome.
    pub(crate) fn execute_watcher(&self, client: UnixStream) -> anyhow::Error {
        let Err(error) = self.execute_program(&client);
        notify_service_manager(&format!("MAINPID={}", self.successor_id));
        // The command itself checks that the new process carries traffic.
        self.confirm_upgrade(&client);
        anyhow!(error).context("cannot execute /proc/self/exe to watch the new process")
    }

    fn execute_program(&self, client: &UnixStream) -> io::Result<std::convert::Infallible> {
        // An environment variable holds only 128 KiB.
        let mut config_file = File::from(memfd_create("configuration", MFdFlags::empty())?);
        config_file.write_all(&serde_json::to_vec(&self.config)?)?;
        let mut arguments = env::args_os();
        Err(process::Command::new("/proc/self/exe")
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(ROLLBACK_STATE_VARIABLE, serde_json::to_string(&(self, config_file.as_raw_fd()))?)
            .stdin(OwnedFd::from(client.try_clone()?))
            .exec())
    }

    fn confirm_upgrade(&self, mut client: &UnixStream) {
        let Self { name, successor_id, .. } = self;
        _ = writeln!(
            client,
            "{UPGRADE_CONFIRMATION} {name}: process {successor_id} has taken over"
        );
    }

    /// Returns the state without `config`, and the descriptor of the file that has it.
    fn load() -> anyhow::Result<Option<(Self, RawFd)>> {
        let state = env::var(ROLLBACK_STATE_VARIABLE).ok().map(|text| serde_json::from_str(&text));
        state.transpose().with_context(|| format!("{ROLLBACK_STATE_VARIABLE} is invalid"))
    }

    /// Returns how this process must start again, or `None` if the upgrade has succeeded or the
    /// gateway has been stopped.
    fn watch_successor(&self) -> anyhow::Result<Option<Start>> {
        let mut client = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let successor_id = &self.successor_id;
        let successor = SuccessorProcess::open(*successor_id).ok();
        let has_exited = || successor.as_ref().is_none_or(|it| it.wait_for_exit(Duration::ZERO));
        let is_connected = |it: &[Status]| Connectivity::from_statuses(it) >= self.connectivity;
        let forwarder = SignalForwarder::new(successor.as_ref())?;
        let is_draining = |workers: &[Status]| workers.iter().any(|worker| worker.draining);
        let result = poll_status(
            &self.admin_socket,
            |workers| is_connected(workers) || is_draining(workers),
            || forwarder.forward_signals() || has_exited(),
        );
        if forwarder.forward_signals() || result.as_deref().is_ok_and(is_draining) {
            _ = writeln!(client, "the gateway was stopped before the new process had connected");
            forwarder.wait_for_exit();
            return Ok(None);
        }
        let (start, cause) = match result {
            Ok(workers) if is_connected(&workers) => {
                info!(successor_id, "the new process is connected");
                if self.config.get("intercept").is_some() {
                    hand_over_rules(&self.admin_socket);
                }
                notify_service_manager(&format!("MAINPID={successor_id}"));
                self.confirm_upgrade(&client);
                if forwarder.forward_signals() {
                    forwarder.wait_for_exit();
                }
                return Ok(None);
            }
            Ok(workers) => {
                let fault = workers.iter().find_map(find_connectivity_fault);
                let fault = fault.as_deref().unwrap_or("no session is connected");
                (Start::TakeOver, format!("carries no traffic ({fault})"))
            }
            Err(_) => {
                let outcome = if has_exited() { "has exited" } else { "hangs" };
                successor.iter().for_each(|successor| _ = successor.kill_process());
                (Start::Fresh, format!("{outcome}, which resets the open connections"))
            }
        };
        error!("the new process {cause}; {ROLLBACK_NOTICE}");
        _ = writeln!(client, "the new process {cause}; {ROLLBACK_NOTICE}");
        Ok(Some(start))
    }
}

/// Returns the configuration at `path` and `start`, unless this process has handed the gateway to
/// a new one. It then waits for that process to connect and returns `None`, or returns its own earlier
/// configuration and the start that takes the gateway back.
pub fn load_config_or_roll_back<Config: ConfigFile>(
    path: &Path,
    start: Start,
) -> anyhow::Result<Option<(Config, Start)>> {
    let Some((mut state, descriptor)) = RollbackState::load()? else {
        return Ok(Some((Config::load(path)?, start)));
    };
    state.config = serde_json::from_slice(&std::fs::read(format!("/proc/self/fd/{descriptor}"))?)?;
    nix::unistd::close(descriptor)?;
    // The kernel has named the process after `/proc/self/exe`.
    _ = rustix::thread::set_name(c"nestgate");
    crate::standard_error::start_writer_thread()?;
    let Some(start) = state.watch_successor()? else { return Ok(None) };
    Ok(Some((serde_json::from_value(state.config)?, start)))
}

/// Removes the kernel rules that the new process at `admin_socket` does not know, after a downgrade.
pub(crate) fn hand_over_rules(admin_socket: &Path) {
    let snapshot = fetch_snapshot(admin_socket);
    if let Err(error) = snapshot.and_then(|it| remove_unknown_rules(it.rule_format)) {
        error!("cannot remove the rules that the new process may not know: {error:#}");
    }
}

/// The path at which a package installs the next release. After a rollback, another file runs.
pub(crate) fn find_program_path() -> Option<PathBuf> {
    RollbackState::load().ok()?.map_or_else(|| env::current_exe().ok(), |(state, _)| state.program)
}

/// Upgrades the shop or connector at `admin_socket`, and returns its confirmation once the new process
/// carries traffic.
pub fn upgrade_gateway(admin_socket: &Path) -> anyhow::Result<String> {
    // Under `[fallback]`, a shop has sessions without a policy version.
    let find_fault = |workers: &[Status]| {
        let is_faulty = |it: &&Status| {
            it.role != Role::Shop || Connectivity::from_statuses(workers) < Connectivity::Session
        };
        workers.iter().filter(is_faulty).find_map(find_connectivity_fault)
    };
    let wait_for_traffic = || {
        let workers = poll_status(admin_socket, |it| find_fault(it).is_none(), || false)?;
        find_fault(&workers).map_or(Ok(()), |fault| Err(anyhow!(fault)))
    };
    match request_upgrade(admin_socket) {
        // An offline gateway keeps its new process, and earlier releases confirm at the commit.
        Ok(answer) => match wait_for_traffic() {
            Ok(()) => Ok(answer),
            Err(error) => {
                Err(error.context("the new process has taken over, but carries no traffic"))
            }
        },
        Err(error) if error.to_string().contains(ROLLBACK_NOTICE) => {
            wait_for_traffic().with_context(|| format!("{error}, but carry no traffic"))?;
            Err(error)
        }
        Err(error) => Err(error),
    }
}

/// Returns the first status that `is_expected`, or the last result after [`CONNECT_TIMEOUT`] or
/// once `is_aborted`.
fn poll_status(
    admin_socket: &Path,
    is_expected: impl Fn(&[Status]) -> bool,
    is_aborted: impl Fn() -> bool,
) -> anyhow::Result<Vec<Status>> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        let is_last = is_aborted();
        let result = fetch_status(admin_socket);
        if is_last || result.as_deref().is_ok_and(&is_expected) || Instant::now() >= deadline {
            return result;
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Passes the stop signals of this process, which the service manager knows, to the new one. They stay
/// pending, because `exec` has kept the gateway's signal mask.
struct SignalForwarder<'a> {
    signals: SignalFd,
    successor: Option<&'a SuccessorProcess>,
    has_forwarded: Cell<bool>,
}

impl<'a> SignalForwarder<'a> {
    fn new(successor: Option<&'a SuccessorProcess>) -> io::Result<Self> {
        let mask = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
        let signals = SignalFd::with_flags(&mask, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?;
        Ok(Self { signals, successor, has_forwarded: Cell::new(false) })
    }

    /// Returns whether there has been a signal so far.
    fn forward_signals(&self) -> bool {
        while let Ok(Some(info)) = self.signals.read_signal() {
            let is_interrupt = info.ssi_signo == Signal::SIGINT as u32;
            let signal = if is_interrupt { ProcessSignal::INT } else { ProcessSignal::TERM };
            self.successor.inspect(|successor| successor.send_signal(signal));
            self.has_forwarded.set(true);
        }
        self.has_forwarded.get()
    }

    /// systemd kills the whole unit once its main process has exited, which would end the drain.
    fn wait_for_exit(&self) {
        while self.successor.is_some_and(|successor| !successor.wait_for_exit(POLL_INTERVAL)) {
            self.forward_signals();
        }
    }
}
