//! Watches and kills the process of a successor.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::TAKE_OVER_ARGUMENT;

/// The longest wait for the exit of a killed process. Closing 100,000 sockets takes about a second.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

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
        let timeout = Timespec::try_from(timeout).ok();
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], timeout.as_ref()) == Ok(1)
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
