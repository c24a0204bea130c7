//! The main thread's part in keeping the kernel's rules and settings current.

use std::time::{Duration, Instant};

use nestgate_node::StoreEvent;
use nestgate_wire::PolicyVersion;
use tracing::error;

use super::Supervisor;
use super::versions::VersionLog;
use crate::clock::get_time;
use crate::intercept::Interception;
use crate::worker::{Command, WorkerHandle};

/// The pause after the interception rules could not be updated.
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Supervisor<'_> {
    /// Makes the workers acknowledge no version until the kernel's rules have it. Call it before they start.
    pub(super) fn gate_acknowledgements(&self, workers: &[WorkerHandle], versions: &VersionLog) {
        if self.interception.is_some() {
            versions.set_rule_version(PolicyVersion(0));
            announce_version(workers, versions);
        }
    }

    /// Updates the rules, and lets the workers acknowledge their version once the disk has all that
    /// the guard needs. Returns when an update is due next.
    pub(super) fn maintain_rules(
        &mut self,
        due_at: Option<Instant>,
        workers: &[WorkerHandle],
        versions: &VersionLog,
    ) -> Option<Instant> {
        let due_at = self.update_due_rules(due_at, workers, versions);
        if self.interception.as_ref()?.inputs.poll_profile_saved() {
            announce_version(workers, versions);
        }
        due_at
    }

    /// Makes the kernel refuse routed packets before the workers read their last ones. A TUN device
    /// that is being closed discards packets for some milliseconds.
    pub(super) fn withdraw_routes(&self) {
        // After a handover, the routes belong to the other process.
        let interception = self.interception.as_ref().filter(|_| !self.admin_socket.is_shared);
        if let Some(Err(error)) = interception.map(Interception::withdraw_tun_routes) {
            error!("{error:#}");
        }
    }

    /// Updates the rules if `due_at` has passed or the host has changed. Returns when that is due next.
    fn update_due_rules(
        &mut self,
        due_at: Option<Instant>,
        workers: &[WorkerHandle],
        versions: &VersionLog,
    ) -> Option<Instant> {
        let named = self.list_uplink_interfaces().names;
        let detected = self.interception.iter().flat_map(|it| it.iter_uplink_names());
        for uplink in named.iter().flatten().chain(detected) {
            self.reverse_path_filter.loosen_filter(uplink);
        }
        let interception = self.interception.as_mut()?;
        if !interception.detect_host_changes() && due_at.is_none_or(|time| time > Instant::now()) {
            return due_at;
        }
        let inheritance_end = interception.get_inheritance_end();
        // The rules need the breakout thread's device, and must not wait for it.
        let breakout = self.uplinks.as_ref().map_or(Ok(()), |uplinks| {
            self.breakout.apply_inputs(&interception.inputs, uplinks.list_bindings(), &workers[0])
        });
        match interception.update_rules().and_then(|version| breakout.map(|()| version)) {
            Ok(version) => {
                versions.set_rule_version(version);
                inheritance_end
            }
            Err(error) => {
                error!("{error:#}; retrying");
                Some(Instant::now() + RETRY_DELAY)
            }
        }
    }
}

fn announce_version(workers: &[WorkerHandle], versions: &VersionLog) {
    if let Some(version) = versions.take_new_rule_version() {
        for worker in workers {
            worker.send_command(Command::Call(Box::new(move |gateway| {
                gateway.handle_store_event(get_time(), StoreEvent::RulesInstalled(version))
            })));
        }
    }
}
