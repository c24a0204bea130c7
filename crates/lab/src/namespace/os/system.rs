//! Process and socket calls.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::OnceLock;
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};
use nix::unistd::Pid;

/// `USER_HZ` is 100 on every architecture that Rust supports.
pub(super) const MICROS_PER_TICK: u64 = 10_000;

/// Waits until one of `descriptors` is readable, with a timeout of nanosecond resolution.
pub(crate) fn wait_for_input<'a>(
    descriptors: impl IntoIterator<Item = BorrowedFd<'a>>,
    timeout: Duration,
) {
    let mut entries: Vec<_> = descriptors
        .into_iter()
        .map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN))
        .collect();
    // An interruption is a spurious wake-up.
    _ = ppoll(&mut entries, Some(timeout.into()), None);
}

/// Sets both buffers of a socket. In a user namespace, `net.core.rmem_max` and `wmem_max` limit
/// them.
pub(crate) fn set_buffer_sizes(socket: &impl AsFd, size: usize) -> io::Result<()> {
    setsockopt(socket, sockopt::RcvBufForce, &size)
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &size))?;
    setsockopt(socket, sockopt::SndBufForce, &size)
        .or_else(|_| setsockopt(socket, sockopt::SndBuf, &size))?;
    Ok(())
}

/// Makes the kernel kill the command's process when the calling thread exits.
pub(crate) fn kill_on_parent_exit(command: &mut Command) {
    #[expect(unsafe_code)]
    // SAFETY: `prctl` is async-signal-safe, and the closure does not allocate.
    unsafe {
        command.pre_exec(|| Ok(prctl::set_pdeathsig(Signal::SIGKILL)?));
    }
}

/// Returns this process's ID in `/proc`, which belongs to the PID namespace outside the sandbox.
pub(crate) fn get_own_host_pid() -> u32 {
    static HOST_PID: OnceLock<u32> = OnceLock::new();
    *HOST_PID.get_or_init(|| {
        let link = fs::read_link("/proc/self").ok();
        link.and_then(|link| link.to_str()?.parse().ok()).unwrap_or_else(std::process::id)
    })
}

/// Returns a child's ID in `/proc`.
pub(crate) fn get_host_pid(child: &Child) -> anyhow::Result<u32> {
    #[expect(unsafe_code)]
    // SAFETY: `pidfd_open` takes no pointer, and a result that is not negative is a new descriptor.
    let descriptor = unsafe {
        match libc::syscall(libc::SYS_pidfd_open, child.id(), 0) {
            -1 => return Err(io::Error::last_os_error()).context("pidfd_open failed"),
            descriptor => OwnedFd::from_raw_fd(descriptor as i32),
        }
    };
    let text = fs::read_to_string(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd()))?;
    Ok(parse_proc_field(&text, "Pid:").context("a pidfd has no Pid field")? as u32)
}

/// Lists the threads of a process, by their IDs inside the sandbox.
pub(crate) fn list_threads(host_pid: u32) -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir(format!("/proc/{host_pid}/task")).into_iter().flatten();
    entries.filter_map(|entry| {
        let text = fs::read_to_string(entry.ok()?.path().join("status")).ok()?;
        let ids = text.lines().find_map(|line| line.strip_prefix("NSpid:"))?;
        Some(Pid::from_raw(ids.split_whitespace().last()?.parse().ok()?))
    })
}

/// Returns the CPU time of a process in user space and in the kernel, in microseconds.
pub(crate) fn read_user_and_kernel_micros(host_pid: u32) -> Option<[u64; 2]> {
    let text = fs::read_to_string(format!("/proc/{host_pid}/stat")).ok()?;
    // utime and stime are fields 14 and 15 of proc_pid_stat(5); field 2 ends with a parenthesis.
    let mut fields = text.rsplit_once(')')?.1.split_whitespace().skip(11);
    let mut read_field = || Some(fields.next()?.parse::<u64>().ok()? * MICROS_PER_TICK);
    Some([read_field()?, read_field()?])
}

/// Returns the peak resident memory of a process, in bytes.
pub(crate) fn read_peak_memory(host_pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{host_pid}/status")).ok()?;
    Some(parse_proc_field(&text, "VmHWM:")? * 1024)
}

fn parse_proc_field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
