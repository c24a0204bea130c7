//! The old process's side of a handover.

use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use anyhow::{Context, bail};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use socket2::SockRef;
use tracing::{error, info};

use super::descriptors::list_open_descriptors;
use super::process::{SuccessorProcess, WATCHER_DESCRIPTOR_NAME, open_own_process};
use super::{
    Channel, FORMAT_VERSION, Offer, ProcessState, ROLLBACK_STATE_VARIABLE, Step, TAKE_OVER_ARGUMENT,
};
use crate::socket::get_unacknowledged_length;

/// The longest wait for a successor's setup, during which traffic flows.
pub(super) const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time for which the workers stop. They resume if the successor needs longer.
const IMPORT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A spawned successor that has not taken over after this long is killed.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);
/// The time in which a successor must read the commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The time in which the successor of a failed handover can log the cause, before it is killed.
const EXIT_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Tells a worker to send its state, and to wait for the outcome.
pub(crate) struct ExportRequest {
    channel: Arc<Channel>,
    commit: Receiver<()>,
}

impl ExportRequest {
    #[cfg(test)]
    pub(crate) fn create_committed() -> Self {
        let (sender, commit) = mpsc::channel();
        sender.send(()).unwrap();
        Self { channel: Arc::new(Channel(UnixStream::pair().unwrap().0)), commit }
    }

    /// Returns whether the successor has taken over. The worker must then use no socket again.
    pub(crate) fn export_state(
        self,
        send_state: impl FnOnce(&Channel) -> anyhow::Result<()>,
    ) -> bool {
        if let Err(error) = send_state(&self.channel) {
            error!("cannot send a worker's state: {error:#}");
            _ = self.channel.0.shutdown(Shutdown::Both);
        }
        self.commit.recv().is_ok()
    }
}

/// A handover that is offered. Dropping it before the commit ends the successor, which would
/// otherwise keep its copies of the sockets open if it hangs.
pub(crate) struct Handover {
    successor: Channel,
    process_id: i32,
    /// `None` after the commit, and for a process that this one cannot signal.
    process: Option<SuccessorProcess>,
    /// This end of each worker's channel.
    channels: Vec<Arc<Channel>>,
}

impl Handover {
    /// Offers the gateway to the process at the other end of `stream`. Another thread calls
    /// `handle_ready` if that process completes its setup. With `is_watched`, this process will
    /// watch that one after the commit.
    pub(crate) fn start(
        stream: UnixStream,
        state: ProcessState,
        worker_count: usize,
        is_watched: bool,
        handle_ready: impl FnOnce(Self) + Send + 'static,
    ) -> anyhow::Result<()> {
        let process_id = getsockopt(&stream, sockopt::PeerCredentials)?.pid();
        let process = SuccessorProcess::open(process_id).ok();
        let mut handover =
            Self { successor: Channel(stream), process_id, process, channels: Vec::new() };
        handover.successor.set_timeout(SETUP_TIMEOUT)?;
        thread::Builder::new().name("handover".to_owned()).spawn(move || {
            let result = send_offer(&handover.successor, state, worker_count, is_watched).and_then(
                |channels| {
                    handover.channels = channels;
                    handover.successor.wait_for_step(Step::Ready)
                },
            );
            if result.inspect_err(Self::log_failure).is_ok() {
                handle_ready(handover);
            }
        })?;
        Ok(())
    }

    pub(crate) fn log_failure(error: &anyhow::Error) {
        error!("the handover failed, and this process continues: {error:#}");
    }

    /// Stops the worker with each index by `send_request`, commits, and returns the successor's
    /// process ID. After an error, the workers continue.
    pub(crate) fn transfer_state(
        mut self,
        send_request: impl Fn(usize, ExportRequest),
    ) -> anyhow::Result<i32> {
        self.successor.set_timeout(IMPORT_TIMEOUT)?;
        let paused_at = Instant::now();
        let mut commits = Vec::new();
        for (index, channel) in self.channels.iter().enumerate() {
            let (sender, commit) = mpsc::channel();
            send_request(index, ExportRequest { channel: channel.clone(), commit });
            commits.push(sender);
        }
        let result = self.successor.wait_for_step(Step::Imported);
        // This ends a write in which a worker is blocked.
        self.channels.iter().for_each(|channel| _ = channel.0.shutdown(Shutdown::Both));
        result.and_then(|()| self.send_commit())?;
        commits.iter().for_each(|commit| _ = commit.send(()));
        self.process = None;
        let pause_ms = paused_at.elapsed().as_millis() as u64;
        info!(process_id = self.process_id, pause_ms, "a new process has taken over");
        Ok(self.process_id)
    }

    /// Fails only if the successor has certainly used no socket. Linux reports a reset to the peer of
    /// a Unix socket that is closed with unread bytes, which proves that.
    fn send_commit(&self) -> anyhow::Result<()> {
        self.successor.set_timeout(COMMIT_TIMEOUT)?;
        self.successor.send_message(&Step::Commit, &[])?;
        let wait_for_close =
            || (&self.successor.0).read_to_end(&mut Vec::new()).map_err(|it| it.kind());
        let mut result = wait_for_close();
        let has_unread_commit =
            || get_unacknowledged_length(&SockRef::from(&self.successor.0)).is_ok_and(|it| it > 0);
        if result == Err(ErrorKind::WouldBlock)
            && has_unread_commit()
            && self.process.as_ref().is_some_and(SuccessorProcess::kill_process)
        {
            result = wait_for_close();
        }
        if result == Err(ErrorKind::ConnectionReset) {
            bail!("the new process hung or exited after its import");
        }
        Ok(())
    }
}

impl Drop for Handover {
    fn drop(&mut self) {
        let Some(process) = self.process.take() else { return };
        _ = thread::Builder::new().name("handover".to_owned()).spawn(move || {
            if !process.wait_for_exit(EXIT_GRACE_PERIOD) {
                error!("killing the new process, which hangs");
                process.kill_process();
            }
        });
    }
}

/// Why a spawned successor will not take over.
pub(crate) enum SuccessorEnd {
    Exited,
    TimedOut,
}

/// Starts `program` with this process's arguments as a successor, and returns its process group.
pub(crate) fn spawn_successor(
    program: &Path,
    handle_end: impl FnOnce(SuccessorEnd) + Send + 'static,
) -> anyhow::Result<Pid> {
    let flag = format!("--{TAKE_OVER_ARGUMENT}");
    let arguments = env::args_os().skip(1).filter(|argument| *argument != *flag);
    let (mut exit_monitor, output) = UnixStream::pair()?;
    exit_monitor.set_read_timeout(Some(SUCCESSOR_TIMEOUT))?;
    // The shell exits at once, so the successor becomes a child of the service manager. systemd
    // would not wait for the drain of any other main process.
    let mut shell = process::Command::new("/bin/sh")
        .args(["-c", r#""$0" "$@" &"#])
        .arg(program)
        .args(arguments)
        .arg(&flag)
        .env_remove(ROLLBACK_STATE_VARIABLE)
        .stdout(OwnedFd::from(output))
        .process_group(0)
        .spawn()
        .context("cannot run /bin/sh")?;
    let process_group = Pid::from_raw(shell.id().try_into()?);
    shell.wait()?;
    thread::Builder::new().name("successor".to_owned()).spawn(move || {
        let result = io::copy(&mut exit_monitor, &mut io::sink());
        handle_end(result.map_or(SuccessorEnd::TimedOut, |_| SuccessorEnd::Exited));
    })?;
    Ok(process_group)
}

/// Returns this end of each worker's channel.
fn send_offer(
    successor: &Channel,
    process: ProcessState,
    worker_count: usize,
    is_watched: bool,
) -> anyhow::Result<Vec<Arc<Channel>>> {
    let (mut descriptor_names, mut open_descriptors) = list_open_descriptors()?;
    if is_watched {
        descriptor_names.push(WATCHER_DESCRIPTOR_NAME.to_owned());
        open_descriptors.push(Arc::new(open_own_process()?));
    }
    let offer = Offer {
        format_version: FORMAT_VERSION,
        process,
        descriptor_names,
        open_descriptor_count: fs::read_dir("/proc/self/fd").map_or(0, Iterator::count),
    };
    let pairs: Vec<_> = (0..worker_count).map(|_| UnixStream::pair()).collect::<Result<_, _>>()?;
    let mut descriptors: Vec<_> = open_descriptors.iter().map(AsFd::as_fd).collect();
    descriptors.extend(pairs.iter().map(|(_, remote)| remote.as_fd()));
    successor.send_message(&offer, &descriptors)?;
    Ok(pairs.into_iter().map(|(local, _)| Arc::new(Channel(local))).collect())
}
