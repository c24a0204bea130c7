//! The thread that checks a gateway's health, and tells the service manager when it is ready.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use nestgate_node::{HostProblem, Shop, Status};
use nestgate_wire::Role;
use nix::sys::statvfs::{FsFlags, statvfs};

use super::versions::VersionLog;
use crate::admin::SnapshotSource;
use crate::config::GatewayConfig;
use crate::health::{Severity, Subject, find_connectivity_fault, has_working_tunnel};
use crate::intercept::find_table_fault;
use crate::intercept::firewall::{FirewallMonitor, has_staged_denial};
use crate::service_manager::notify_service_manager;
use crate::shop_history::check_history;

/// The time between two checks, before and after the gateway is ready.
const START_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A hub or a connector that has a policy is ready after this time even without a peer, because one
/// of the two starts first. It exceeds the interval at which connectors dial a hub.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// While its workers answer, a gateway that waits for the store renews its start timeout this often.
const EXTENSION_INTERVAL: Duration = Duration::from_secs(5);
/// systemd's default for `TimeoutStartSec`.
const START_TIMEOUT: Duration = Duration::from_secs(90);

pub(super) struct Monitor {
    role: Role,
    state_directory: PathBuf,
    source: SnapshotSource,
    versions: Arc<VersionLog>,
    firewall: FirewallMonitor,
    policy_applied_at: Option<Instant>,
    /// When the start timeout was last renewed.
    extended_at: Instant,
    is_ready: bool,
}

impl Monitor {
    pub(super) fn start(
        config: &GatewayConfig,
        source: SnapshotSource,
        versions: Arc<VersionLog>,
    ) -> io::Result<()> {
        let mut monitor = Self {
            role: config.role,
            state_directory: config.state_directory.clone(),
            source,
            versions,
            firewall: FirewallMonitor::new(),
            policy_applied_at: None,
            extended_at: Instant::now(),
            is_ready: false,
        };
        let run_checks = move || loop {
            monitor.check_workers();
            monitor.check_host();
            monitor.report_host_problem();
            monitor.report_staged_denials();
            thread::sleep(if monitor.is_ready { CHECK_INTERVAL } else { START_CHECK_INTERVAL });
        };
        thread::Builder::new().name("health".to_owned()).spawn(run_checks).map(drop)
    }

    fn check_workers(&mut self) {
        // A hub never loses its policy, and its status lists every shop.
        if self.is_ready && self.role == Role::Hub {
            return;
        }
        let Ok(workers) = self.source.collect_statuses() else { return };
        let fault = workers.iter().find_map(find_connectivity_fault);
        self.source.health.record_check(Subject::CONNECTIVITY, fault);
        if self.is_ready {
            return;
        }
        self.is_ready = self.can_serve(&workers);
        if self.is_ready {
            notify_service_manager("READY=1");
        } else if self.extended_at.elapsed() >= EXTENSION_INTERVAL {
            self.extended_at = Instant::now();
            notify_service_manager(&format!("EXTEND_TIMEOUT_USEC={}", START_TIMEOUT.as_micros()));
        }
    }

    fn check_host(&mut self) {
        let SnapshotSource { health, log, .. } = &self.source;
        let unacknowledged = self.versions.find_unacknowledged_version();
        let uninstalled = unacknowledged.filter(|version| self.versions.are_rules_older(*version));
        let fault = unacknowledged.filter(|_| uninstalled.is_none()).map(|version| {
            let other_cause = match self.role {
                Role::Shop => ", or because the hubs or connectors of the previous version lack it",
                Role::Hub | Role::Connector => "",
            };
            format!("policy version {version} is in force but unacknowledged, because it cannot be written to the disk{other_cause}")
        });
        let fault = fault.or(check_history()).or_else(|| check_disk(&self.state_directory));
        health.record_check(Subject::STATE_DIRECTORY, fault);
        health.record_check(Subject::FLOW_LOG, log.get_failure());
        health.record_check(Subject::KERNEL_TABLES, find_table_fault());
        if self.role != Role::Hub {
            let fault = uninstalled.map(|version| {
                format!("policy version {version} is unacknowledged, because its rules cannot be installed; the log has the cause")
            });
            health.record_check(Subject::FIREWALL, self.firewall.find_fault().or(fault));
        }
    }

    /// A hub sees a shop's connectivity itself.
    fn report_host_problem(&self) {
        let (Role::Shop, [worker]) = (self.role, &self.source.workers[..]) else { return };
        let problems = self.source.health.list_problems().into_iter();
        let problems = problems.filter(|it| it.subject != Subject::CONNECTIVITY.name).map(|it| {
            HostProblem { subject: it.subject, is_error: it.severity == Severity::Error }
        });
        let problem = problems.max_by_key(|it| it.is_error);
        worker.update_shop(|shop| shop.set_host_problem(problem));
    }

    /// A canary's worker sees only the denials of traffic for the tunnel.
    fn report_staged_denials(&self) {
        let (Role::Shop, [worker]) = (self.role, &self.source.workers[..]) else { return };
        let version = worker.call_gateway(|it| it.downcast_mut::<Shop>()?.get_candidate_version());
        let Ok(Some(version)) = version else { return };
        if self.source.breakout.get_denying_version() == Some(version) || has_staged_denial(version)
        {
            worker.update_shop(move |shop| shop.record_denying_version(version));
        }
    }

    /// A rolling restart proceeds when this holds. A shop has no replacement that would wait for it,
    /// and must start without an uplink.
    fn can_serve(&mut self, workers: &[Status]) -> bool {
        let peer_role = match self.role {
            Role::Shop => return true,
            Role::Hub => Role::Connector,
            Role::Connector => Role::Hub,
        };
        workers.iter().all(|worker| worker.policy_version.is_some())
            && (self.policy_applied_at.get_or_insert_with(Instant::now).elapsed() >= PEER_TIMEOUT
                || workers.iter().all(|worker| has_working_tunnel(worker, peer_role)))
    }
}

/// Returns why `directory` accepts no data. A periodic write would wear a shop's flash memory.
fn check_disk(directory: &Path) -> Option<String> {
    let disk = statvfs(directory).ok()?;
    // A file system without a limit reports a total of 0.
    let is_full = (disk.blocks() > 0 && disk.blocks_available() == 0)
        || (disk.files() > 0 && disk.files_available() == 0);
    let is_read_only = disk.flags().contains(FsFlags::ST_RDONLY);
    let state = is_read_only.then_some("read-only").or(is_full.then_some("full"))?;
    Some(format!("the disk of {} is {state}", directory.display()))
}
