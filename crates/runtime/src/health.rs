//! The problems that a running gateway cannot repair. The log, `status`, `doctor` and the metrics
//! all report them from here.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use nestgate_node::{Status, TunnelStatus};
use nestgate_wire::{PathState, Role};
use serde::{Deserialize, Serialize};
use tracing::{error, info, warn};

/// A condition becomes a problem when it has lasted this long, which a start or a failover does not.
const GRACE_PERIOD: Duration = Duration::from_millis(3500);

/// How much a problem or a failed check matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The gateway runs, with the stated restriction.
    Warning,
    /// The gateway does not start, or carries no traffic.
    Error,
}

/// A fault that the operator must repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// One of a fixed set of names.
    pub subject: String,
    /// How much it matters.
    pub severity: Severity,
    /// The cause and the remedy.
    pub description: String,
}

/// The name and the severity of a kind of problem.
#[derive(Clone, Copy)]
pub(crate) struct Subject {
    pub(crate) name: &'static str,
    severity: Severity,
}

impl Subject {
    pub(crate) const CONNECTIVITY: Self = Self { name: "connectivity", severity: Severity::Error };
    pub(crate) const FIREWALL: Self = Self { name: "firewall", severity: Severity::Error };
    pub(crate) const FLOW_LOG: Self = Self { name: "flow_log", severity: Severity::Warning };
    pub(crate) const KERNEL_TABLES: Self =
        Self { name: "kernel_tables", severity: Severity::Warning };
    pub(crate) const STATE_DIRECTORY: Self =
        Self { name: "state_directory", severity: Severity::Warning };
    pub(crate) const TCP_FALLBACK: Self =
        Self { name: "tcp_fallback", severity: Severity::Warning };
    pub(crate) const ALL: &[Self] = &[
        Self::CONNECTIVITY,
        Self::FIREWALL,
        Self::FLOW_LOG,
        Self::KERNEL_TABLES,
        Self::STATE_DIRECTORY,
        Self::TCP_FALLBACK,
    ];
}

/// The conditions of one gateway, by subject.
#[derive(Clone, Default)]
pub(crate) struct Health(Arc<Mutex<BTreeMap<&'static str, Condition>>>);

struct Condition {
    started_at: Instant,
    /// `None` during the grace period.
    problem: Option<Problem>,
}

impl Health {
    /// Takes the result of a periodic check, and logs a problem's start and end.
    pub(crate) fn record_check(&self, subject: Subject, failure: Option<String>) {
        let mut conditions = self.0.lock().expect("no holder of this lock panics");
        let Subject { name, severity } = subject;
        let Some(description) = failure else {
            if conditions.remove(name).is_some_and(|condition| condition.problem.is_some()) {
                info!(subject = name, "the problem has ended");
            }
            return;
        };
        let condition = conditions
            .entry(name)
            .or_insert(Condition { started_at: Instant::now(), problem: None });
        let is_logged = condition.problem.as_ref().is_some_and(|it| it.description == description);
        if !is_logged && condition.started_at.elapsed() >= GRACE_PERIOD {
            match severity {
                Severity::Warning => warn!(subject = name, "{description}"),
                Severity::Error => error!(subject = name, "{description}"),
            }
            condition.problem = Some(Problem { subject: name.to_owned(), severity, description });
        }
    }

    pub(crate) fn list_problems(&self) -> Vec<Problem> {
        let conditions = self.0.lock().expect("no holder of this lock panics");
        conditions.values().filter_map(|condition| condition.problem.clone()).collect()
    }
}

/// Returns why a worker carries no traffic, if it lacks a peer or a policy.
pub(crate) fn find_connectivity_fault(status: &Status) -> Option<String> {
    let has_hub = has_working_tunnel(status, Role::Hub);
    let has_session = status.sessions.iter().any(|session| session.connected);
    let cause = match status.role {
        Role::Shop if !has_hub => {
            "no hub answers on any uplink; check the routes and firewalls toward the hubs' UDP \
            ports or TCP port 443, that the hubs run, and that this shop is enrolled and not revoked"
        }
        _ if status.policy_version.is_none() => {
            "the store has confirmed no policy version; check that it runs and has a policy"
        }
        Role::Connector if !has_hub => {
            "no hub answers; check the routes and firewalls toward the hubs' UDP ports, that the \
            hubs run, and that the policy lists this connector's key"
        }
        Role::Shop if !status.sessions.is_empty() && !has_session => {
            "the hubs answer, but no connector does; run `nestgate doctor` on the connectors"
        }
        _ => return None,
    };
    Some(cause.to_owned())
}

pub(crate) fn has_working_tunnel(status: &Status, peer_role: Role) -> bool {
    let is_up = |tunnel: &TunnelStatus| tunnel.paths.iter().any(|path| path.state == PathState::Up);
    status.tunnels.iter().any(|tunnel| tunnel.peer_role == peer_role && is_up(tunnel))
}
