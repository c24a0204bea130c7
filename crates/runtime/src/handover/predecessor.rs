//! The old process's side of a handover.

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use anyhow::Context;
use nix::sys::signal::{Signal, killpg};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use tracing::{error, info};

use super::descriptors::list_open_descriptors;
use super::{Channel, FORMAT_VERSION, Offer, ProcessState, Step, TAKE_OVER_ARGUMENT};
use crate::worker::{Command, WorkerHandle};

/// The longest wait for a successor's setup, during which traffic flows.
pub(super) const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time for which the workers stop. They resume if the successor needs longer.
const IMPORT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A spawned successor that has not taken over after this long is killed.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);

static HAS_HANDED_OVER: Mutex<bool> = Mutex::new(false);

/// Tells a worker to send its state, and to wait for the outcome.
pub(crate) struct ExportRequest {
    channel: Arc<Channel>,
    commit: Receiver<()>,
}

impl ExportRequest {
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

/// Hands the gateway to the process at the other end of `stream`, and returns its process ID.
/// After an error, the workers continue.
pub(crate) fn hand_over(
    stream: UnixStream,
    process: ProcessState,
    workers: &[WorkerHandle],
) -> anyhow::Result<i32> {
    let mut has_handed_over = HAS_HANDED_OVER.lock().expect("no holder of this lock panics");
    let process_id = getsockopt(&stream, sockopt::PeerCredentials)?.pid();
    let successor = Channel(stream);
    successor.set_timeout(SETUP_TIMEOUT)?;
    let channels = send_offer(&successor, process, workers.len())?;
    successor.wait_for_step(Step::Ready)?;
    successor.set_timeout(IMPORT_TIMEOUT)?;
    let paused_at = Instant::now();
    let mut commits = Vec::new();
    for (worker, channel) in workers.iter().zip(&channels) {
        let (sender, commit) = mpsc::channel();
        worker.send_command(Command::Export(ExportRequest { channel: channel.clone(), commit }));
        commits.push(sender);
    }
    let result = successor.wait_for_step(Step::Imported);
    // This ends a write in which a worker is blocked.
    channels.iter().for_each(|channel| _ = channel.0.shutdown(Shutdown::Both));
    result.and_then(|()| successor.send_message(&Step::Commit, &[]))?;
    commits.iter().for_each(|commit| _ = commit.send(()));
    *has_handed_over = true;
    info!(
        process_id,
        pause_ms = paused_at.elapsed().as_millis() as u64,
        "a new process has taken over"
    );
    Ok(process_id)
}

/// Starts `program` with this process's arguments as a successor. Tells `client` if it exits.
pub(crate) fn spawn_successor(program: &Path, mut client: UnixStream) -> anyhow::Result<()> {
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
        .stdout(OwnedFd::from(output))
        .process_group(0)
        .spawn()
        .context("cannot run /bin/sh")?;
    let process_group = Pid::from_raw(shell.id().try_into()?);
    shell.wait()?;
    thread::Builder::new().name("successor".to_owned()).spawn(move || {
        let has_exited = io::copy(&mut exit_monitor, &mut io::sink()).is_ok();
        // The lock keeps a handover from committing to a process that is being killed.
        if let Ok(false) = HAS_HANDED_OVER.lock().as_deref() {
            if !has_exited {
                _ = killpg(process_group, Signal::SIGKILL);
            }
            let outcome = if has_exited { "exited" } else { "timed out" };
            error!("the new process {outcome} before it took over");
            _ = writeln!(client, "the new process {outcome}; the gateway's log has the cause");
        }
    })?;
    Ok(())
}

/// Returns this end of each worker's channel.
fn send_offer(
    successor: &Channel,
    process: ProcessState,
    worker_count: usize,
) -> anyhow::Result<Vec<Arc<Channel>>> {
    let (descriptor_names, open_descriptors) = list_open_descriptors();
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
