//! The main thread's part in replacing this process.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_wire::Role;
use nix::net::if_::if_nametoindex;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tracing::error;

use super::{Notification, Supervisor, notify_service_manager};
use crate::admin::SnapshotSource;
use crate::handover::{Handover, ProcessState, SuccessorEnd, spawn_successor};
use crate::rollback::{Connectivity, RollbackState};
use crate::worker::Command;

/// A watcher exits just after it has answered its `upgrade` command, which the next may follow at once.
const WATCHER_EXIT_TIMEOUT: Duration = Duration::from_millis(500);

/// An `upgrade` command that awaits its answer.
pub(super) struct Upgrade {
    pub(super) client: UnixStream,
    process_group: Pid,
    /// Present once the successor has taken over.
    pub(super) rollback: Option<RollbackState>,
}

impl Supervisor<'_> {
    /// Starts a successor, which then requests the handover.
    pub(super) fn start_upgrade(&mut self, mut client: UnixStream, is_draining: bool) {
        let result = self.check_upgrade(is_draining).and_then(|()| {
            let is_confirmed =
                self.watcher.iter().all(|it| it.wait_for_confirmation(WATCHER_EXIT_TIMEOUT));
            ensure!(self.upgrade.is_none() && is_confirmed, "another upgrade is in progress");
            self.watcher = None;
            let program = self.program.as_ref().context("the program's path is unknown")?;
            let sender = self.sender.clone();
            spawn_successor(program, move |end| _ = sender.send(Notification::SuccessorEnded(end)))
        });
        match result {
            Ok(process_group) => {
                self.upgrade = Some(Upgrade { client, process_group, rollback: None })
            }
            Err(error) => _ = writeln!(client, "{error:#}"),
        }
    }

    /// Ends an upgrade whose successor has not taken over.
    pub(super) fn fail_upgrade(&mut self, end: SuccessorEnd) {
        let Some(Upgrade { mut client, process_group, .. }) = self.upgrade.take() else { return };
        let outcome = match end {
            SuccessorEnd::Exited => "exited",
            SuccessorEnd::TimedOut => {
                _ = killpg(process_group, Signal::SIGKILL);
                "timed out"
            }
        };
        error!("the new process {outcome} before it took over");
        _ = writeln!(client, "the new process {outcome}; the gateway's log has the cause");
    }

    /// Offers the gateway to the process at the other end of `successor`. This thread goes on updating
    /// the rules during that process's setup.
    pub(super) fn offer_handover(
        &mut self,
        successor: UnixStream,
        worker_count: usize,
        is_draining: bool,
    ) {
        self.flush_usage();
        let roster = self.roster.as_deref();
        let process = ProcessState {
            key: self.settings.key.derive_public_key(),
            roster: roster.map(|roster| roster.iter().cloned().collect()),
            shop_ranges: roster.map(|it| it.get_ranges().to_vec()).unwrap_or_default(),
            inventory_prefixes: roster
                .map(|it| it.get_inventory_prefixes().to_vec())
                .unwrap_or_default(),
            installed_table: self
                .interception
                .as_ref()
                .map(|it| it.installed_table.clone())
                .unwrap_or_default(),
            rule_version: self.interception.as_ref().and_then(|it| it.inputs.get_version()),
        };
        let sender = self.sender.clone();
        let is_watched = self.upgrade.is_some();
        let notify = move |handover| _ = sender.send(Notification::SuccessorReady(handover));
        let result = self
            .check_upgrade(is_draining)
            .and_then(|()| Handover::start(successor, process, worker_count, is_watched, notify));
        _ = result.inspect_err(Handover::log_failure);
    }

    /// Returns whether the successor has taken over.
    pub(super) fn complete_handover(
        &mut self,
        handover: Handover,
        source: &SnapshotSource,
        is_draining: bool,
    ) -> bool {
        let connectivity =
            Connectivity::from_statuses(&source.collect_statuses().unwrap_or_default());
        let send_request =
            |index: usize, request| source.workers[index].send_command(Command::Export(request));
        let result =
            self.check_upgrade(is_draining).and_then(|()| handover.transfer_state(send_request));
        let Ok(successor_id) = result.inspect_err(Handover::log_failure) else { return false };
        self.admin_socket.is_shared = true;
        match &mut self.upgrade {
            Some(upgrade) => {
                upgrade.rollback = Some(RollbackState {
                    name: self.config.name.clone(),
                    admin_socket: self.config.get_admin_socket(),
                    config: self.role_config.take(),
                    program: self.program.take(),
                    connectivity,
                    successor_id,
                })
            }
            // The supervisor that has started the successor is responsible for it.
            None => notify_service_manager(&format!("MAINPID={successor_id}")),
        }
        true
    }

    /// Fails if this process, a successor, certainly could not carry traffic.
    pub(super) fn check_interfaces(&self) -> anyhow::Result<()> {
        let is_present = |name: &String| if_nametoindex(name.as_str()).is_ok();
        let uplinks = self.list_uplink_interfaces().names;
        ensure!(
            uplinks.is_empty() || uplinks.iter().any(|it| it.as_ref().is_none_or(is_present)),
            "no `interface` of an [[uplink]] exists: {:?}",
            Vec::from_iter(uplinks.iter().flatten())
        );
        let lans = self.interception.as_ref().map_or(&[][..], |it| &it.inputs.config.interfaces);
        ensure!(
            lans.is_empty() || lans.iter().any(is_present),
            "none of the `interfaces` of [intercept] exists: {lans:?}"
        );
        Ok(())
    }

    fn check_upgrade(&self, is_draining: bool) -> anyhow::Result<()> {
        ensure!(self.config.role != Role::Hub, "a hub holds no flows; restart it instead");
        ensure!(!is_draining, "the gateway is draining");
        Ok(())
    }
}
