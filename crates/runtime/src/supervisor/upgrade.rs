//! The main thread's part in replacing this process.

use std::io::Write;
use std::os::unix::net::UnixStream;

use anyhow::{Context, ensure};
use nestgate_wire::Role;
use tracing::error;

use super::Supervisor;
use super::monitor::notify_service_manager;
use crate::admin::UPGRADE_CONFIRMATION;
use crate::handover::{ProcessState, hand_over, spawn_successor};
use crate::worker::WorkerHandle;

impl Supervisor<'_> {
    /// Starts a successor, which then requests the handover.
    pub(super) fn start_upgrade(&mut self, mut client: UnixStream, is_draining: bool) {
        let result = self.check_upgrade(is_draining).and_then(|()| {
            let program = self.program.as_ref().context("the program's path is unknown")?;
            spawn_successor(program, client.try_clone()?)
        });
        match result {
            Ok(()) => self.upgrade_client = Some(client),
            Err(error) => _ = writeln!(client, "{error:#}"),
        }
    }

    /// Returns whether the process at the other end of `successor` has taken over.
    pub(super) fn serve_handover(
        &mut self,
        successor: UnixStream,
        workers: &[WorkerHandle],
        is_draining: bool,
    ) -> bool {
        self.flush_usage();
        let process = ProcessState {
            key: self.settings.key.derive_public_key(),
            roster: self.roster.as_ref().map(|roster| roster.iter().cloned().collect()),
            shop_ranges: self.roster.iter().flat_map(|it| it.get_ranges()).copied().collect(),
            installed_table: self
                .interception
                .as_ref()
                .map(|it| it.installed_table.clone())
                .unwrap_or_default(),
        };
        let result =
            self.check_upgrade(is_draining).and_then(|()| hand_over(successor, process, workers));
        let Ok(process_id) = result.inspect_err(|error| {
            error!("the handover failed, and this process continues: {error:#}")
        }) else {
            return false;
        };
        self.admin_socket.is_shared = true;
        notify_service_manager(&format!("MAINPID={process_id}"));
        if let Some(client) = &mut self.upgrade_client {
            _ = writeln!(
                client,
                "{UPGRADE_CONFIRMATION} {}: process {process_id} has taken over",
                self.config.name
            );
        }
        true
    }

    fn check_upgrade(&self, is_draining: bool) -> anyhow::Result<()> {
        ensure!(self.config.role != Role::Hub, "a hub holds no flows; restart it instead");
        ensure!(!is_draining, "the gateway is draining");
        Ok(())
    }
}
