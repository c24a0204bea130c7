//! A program in a node that can be killed, frozen and started again.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::netns::NetworkNamespace;
use super::scheduling::{self, ThreadPolicy};
use super::system;
use crate::namespace::lock;

/// How much of a log an error message quotes.
const QUOTED_LINE_COUNT: usize = 5;

pub(crate) struct Process {
    pub(crate) namespace: Arc<NetworkNamespace>,
    policy: ThreadPolicy,
    is_pinned: AtomicBool,
    /// Receives standard output and standard error.
    log_path: PathBuf,
    instance: Mutex<Option<Instance>>,
}

struct Instance {
    child: Child,
    host_pid: u32,
    /// Whether a fault has stopped it.
    is_paused: bool,
    /// Whether replayed noise has.
    is_held: bool,
    is_exit_expected: bool,
}

impl Process {
    pub(crate) fn new(
        namespace: Arc<NetworkNamespace>,
        policy: ThreadPolicy,
        log_path: PathBuf,
    ) -> Self {
        Self {
            namespace,
            policy,
            is_pinned: AtomicBool::new(false),
            log_path,
            instance: Mutex::new(None),
        }
    }

    /// Starts `command`, in place of the running program if there is one.
    pub(crate) fn start(&self, command: Command) -> anyhow::Result<()> {
        self.kill();
        self.start_successor(command)
    }

    /// Starts `command`, and leaves it to the running program to exit.
    pub(crate) fn start_successor(&self, mut command: Command) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open {}", self.log_path.display()))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = self.namespace.run(|| {
            self.policy.apply();
            if self.policy.is_single_core() && !self.is_pinned.load(Ordering::Relaxed) {
                scheduling::use_all_cores();
            }
            self.namespace.spawn(&mut command)
        })?;
        let host_pid = system::get_host_pid(&child)?;
        let instance =
            Instance { child, host_pid, is_paused: false, is_held: false, is_exit_expected: false };
        if let Some(mut predecessor) = lock(&self.instance).replace(instance) {
            if predecessor.is_held {
                _ = kill(Pid::from_raw(predecessor.child.id() as i32), Signal::SIGCONT);
            }
            std::thread::spawn(move || predecessor.child.wait());
        }
        Ok(())
    }

    /// Moves the program to its one core, if it has one. Before this call it uses all cores, because
    /// many pinned programs that start at once pass the kernel's locks to threads that cannot run.
    pub(crate) fn pin(&self) {
        self.is_pinned.store(true, Ordering::Relaxed);
        for thread in self.get_host_pid().into_iter().flat_map(system::list_threads) {
            self.policy.set_affinity(thread);
        }
    }

    /// Sends `SIGKILL`, and waits until the program has exited.
    pub(crate) fn kill(&self) {
        if let Some(mut instance) = lock(&self.instance).take() {
            _ = instance.child.kill();
            _ = instance.child.wait();
        }
    }

    /// Starts or ends the pause of a fault.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.update_run_state(|instance| instance.is_paused = is_paused);
    }

    /// Starts or ends a pause of replayed noise.
    pub(crate) fn set_held(&self, is_held: bool) {
        self.update_run_state(|instance| instance.is_held = is_held);
    }

    /// Sends `SIGSTOP` if either kind of pause applies after `update`, and otherwise `SIGCONT`.
    fn update_run_state(&self, update: impl FnOnce(&mut Instance)) {
        if let Some(instance) = lock(&self.instance).as_mut() {
            update(instance);
            let is_stopped = instance.is_paused || instance.is_held;
            let signal = if is_stopped { Signal::SIGSTOP } else { Signal::SIGCONT };
            _ = kill(Pid::from_raw(instance.child.id() as i32), signal);
        }
    }

    /// Announces that the program will exit with status 0.
    pub(crate) fn expect_exit(&self) {
        if let Some(instance) = lock(&self.instance).as_mut() {
            instance.is_exit_expected = true;
        }
    }

    /// Returns the running program's process ID outside the sandbox.
    pub(crate) fn get_host_pid(&self) -> Option<u32> {
        lock(&self.instance).as_ref().map(|instance| instance.host_pid)
    }

    /// Whether the program runs and is not frozen.
    pub(crate) fn is_responsive(&self) -> bool {
        lock(&self.instance).as_ref().is_some_and(|instance| !instance.is_paused)
    }

    /// Reaps the program if it has exited. Returns a description, once, if that was unexpected.
    pub(crate) fn poll_unexpected_exit(&self) -> Option<String> {
        let mut instance = lock(&self.instance);
        let status = instance.as_mut()?.child.try_wait().ok()??;
        let is_expected = instance.take()?.is_exit_expected && status.success();
        (!is_expected).then(|| self.describe_exit(status))
    }

    fn describe_exit(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(QUOTED_LINE_COUNT)..].join(" | ");
        format!("{status}; its log ends with: {last_lines}")
    }
}
