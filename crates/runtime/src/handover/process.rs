//! Handles to the other process of a handover.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, getpid, pidfd_open, pidfd_send_signal};

use super::TAKE_OVER_ARGUMENT;

/// The longest wait for the exit of a killed process. Closing 100,000 sockets takes about a second.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A watcher that has neither exited nor rolled back after this long hangs.
const WATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// The name under which a predecessor that will watch its successor offers its own process.
pub(super) const WATCHER_DESCRIPTOR_NAME: &str = "watcher";

/// The predecessor of this process, which can undo the upgrade until it exits.
pub(crate) struct WatcherProcess {
    handle: OwnedFd,
    deadline: Instant,
}

impl WatcherProcess {
    pub(super) fn new(handle: OwnedFd) -> Self {
        Self { handle, deadline: Instant::now() + WATCH_TIMEOUT }
    }

    /// Tells the watcher that the operator stops the gateway, so that it starts no other process.
    pub(crate) fn announce_stop(&self) {
        _ = pidfd_send_signal(&self.handle, Signal::TERM);
    }

    /// Returns whether the upgrade has become final within `timeout`.
    pub(crate) fn wait_for_confirmation(&self, timeout: Duration) -> bool {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        wait_for_exit(&self.handle, timeout.min(remaining)) || remaining <= timeout
    }
}

pub(super) fn open_own_process() -> io::Result<OwnedFd> {
    Ok(pidfd_open(getpid(), PidfdFlags::empty())?)
}

fn wait_for_exit(process: &OwnedFd, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).ok();
    poll(&mut [PollFd::new(process, PollFlags::IN)], timeout.as_ref()) == Ok(1)
}

/// A handle that, unlike a process ID, never refers to another process.
pub(crate) struct SuccessorProcess(OwnedFd);

impl SuccessorProcess {
    /// Fails for a process that has exited, is in another PID namespace, or is no successor.
    pub(crate) fn open(process_id: i32) -> io::Result<Self> {
        let pid = Pid::from_raw(process_id).ok_or(io::ErrorKind::NotFound)?;
        let handle = pidfd_open(pid, PidfdFlags::empty())?;
        let arguments = std::fs::read(format!("/proc/{process_id}/cmdline"))?;
        let flag = format!("--{TAKE_OVER_ARGUMENT}");
        let is_successor = arguments.split(|byte| *byte == 0).any(|it| it == flag.as_bytes());
        is_successor.then_some(Self(handle)).ok_or(io::ErrorKind::InvalidInput.into())
    }

    /// Returns whether the process has exited within `timeout`.
    pub(crate) fn wait_for_exit(&self, timeout: Duration) -> bool {
        wait_for_exit(&self.0, timeout)
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        _ = pidfd_send_signal(&self.0, signal);
    }

    /// Returns whether the process has exited, and so has closed its copies of the sockets.
    pub(crate) fn kill_process(&self) -> bool {
        self.send_signal(Signal::KILL);
        self.wait_for_exit(EXIT_TIMEOUT)
    }
}
