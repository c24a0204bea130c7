//! Combines the policy versions of a gateway's workers.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;

use nestgate_node::Event;
use nestgate_wire::PolicyVersion;
use tracing::info;

use super::Notification;
use crate::event_log::{EventLog, LogEvent};
use crate::worker::WorkerEvent;

/// Logs a policy version when the last worker reaches it. Workers call it, so times are exact.
pub(super) struct VersionLog {
    log: EventLog,
    applied: Mutex<Vec<PolicyVersion>>,
    acknowledged: Mutex<Vec<PolicyVersion>>,
    /// The version of the kernel's rules; `None` if the gateway installs none.
    rule_version: Mutex<Option<PolicyVersion>>,
    /// The last result of [`take_new_rule_version`](Self::take_new_rule_version).
    announced_rule_version: Mutex<Option<PolicyVersion>>,
    are_uplinks_pending: AtomicBool,
}

impl VersionLog {
    pub(super) fn new(log: EventLog, worker_count: usize) -> Self {
        let create_versions = || Mutex::new(vec![PolicyVersion::default(); worker_count]);
        let rule_version = Mutex::new(None);
        Self {
            log,
            applied: create_versions(),
            acknowledged: create_versions(),
            rule_version,
            announced_rule_version: Mutex::new(None),
            are_uplinks_pending: false.into(),
        }
    }

    pub(super) fn set_rule_version(&self, version: PolicyVersion) {
        *self.rule_version.lock().expect("no holder of this lock panics") = Some(version);
    }

    /// Returns the version of the kernel's rules, if it is higher than at the last call.
    pub(super) fn take_new_rule_version(&self) -> Option<PolicyVersion> {
        let [current, mut announced] = [&self.rule_version, &self.announced_rule_version]
            .map(|version| version.lock().expect("no holder of this lock panics"));
        current.filter(|version| announced.replace(*version) < Some(*version))
    }

    /// Whether the kernel's rules are older than `version`.
    pub(super) fn are_rules_older(&self, version: PolicyVersion) -> bool {
        self.rule_version
            .lock()
            .expect("no holder of this lock panics")
            .is_some_and(|it| it < version)
    }

    /// Returns the version in force, unless it is acknowledged or awaits a change of the uplinks.
    pub(super) fn find_unacknowledged_version(&self) -> Option<PolicyVersion> {
        let [applied, acknowledged] = [&self.applied, &self.acknowledged].map(|versions| {
            versions.lock().expect("no holder of this lock panics").iter().min().copied()
        });
        applied
            .filter(|_| applied > acknowledged && !self.are_uplinks_pending.load(Ordering::Relaxed))
    }

    pub(super) fn forward_notice(
        &self,
        index: usize,
        notice: WorkerEvent,
        supervisor: &Sender<Notification>,
    ) {
        let notification = match notice {
            // A fallback policy must not narrow the intercepted prefixes.
            WorkerEvent::Event(Event::PolicyApplied { policy, group })
                if policy.version().0 > 0 =>
            {
                update_version(&self.applied, index, policy.version(), |version| {
                    info!(%version, "applied a policy");
                    self.log.record_events([LogEvent::PolicyApplied { version }]);
                });
                (index == 0)
                    .then_some(Notification::RuleEvent(Event::PolicyApplied { policy, group }))
            }
            WorkerEvent::Event(Event::PolicyAcknowledged(version)) => {
                update_version(&self.acknowledged, index, version, |version| {
                    self.log.record_events([LogEvent::PolicyAcknowledged { version }]);
                });
                None
            }
            WorkerEvent::Event(event @ Event::Reachability(_)) => {
                Some(Notification::RuleEvent(event))
            }
            WorkerEvent::Event(event @ Event::ShopAddresses(_)) => {
                (index == 0).then_some(Notification::RuleEvent(event))
            }
            WorkerEvent::Event(Event::UplinksChanged(change)) => {
                self.are_uplinks_pending.store(change.is_pending, Ordering::Relaxed);
                Some(Notification::UplinksChanged(change))
            }
            WorkerEvent::Event(Event::HubChanged(cause)) => {
                self.log.record_events([LogEvent::HubChanged { cause: cause.to_owned() }]);
                None
            }
            WorkerEvent::Event(Event::Drained) => Some(Notification::WorkerDrained(index)),
            WorkerEvent::Event(_) => None,
            WorkerEvent::Roster(roster) => {
                (index == 0).then_some(Notification::RosterChanged(roster))
            }
        };
        // The supervisor outlives its workers.
        let _ = notification.map(|notification| supervisor.send(notification));
    }
}

/// Stores a worker's version, and reports the lowest of all workers if that has changed.
fn update_version(
    versions: &Mutex<Vec<PolicyVersion>>,
    index: usize,
    version: PolicyVersion,
    report_version: impl FnOnce(PolicyVersion),
) {
    let mut versions = versions.lock().expect("no holder of this lock panics");
    let previous = versions.iter().min().copied();
    versions[index] = version;
    versions.iter().min().copied().filter(|lowest| Some(*lowest) != previous).map(report_version);
}
