//! Asks several gateways for their state at once.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use nestgate_control::config::OperatorConfig;
use nestgate_control::store::Store;
use nestgate_policy::{DEFAULT_METRICS_PORT, HubAddress, Roster};
use nestgate_runtime::admin::{Snapshot, fetch_remote_snapshot, fetch_snapshot, read_token};

pub(crate) enum Target {
    Local(PathBuf),
    Remote(HubAddress),
}

#[derive(Default)]
pub(crate) struct Sampler {
    pub(crate) targets: Vec<Target>,
    pub(crate) token: Option<String>,
    /// The enrolled shops; empty unless the targets are the whole fleet.
    pub(crate) roster: Arc<Roster>,
}

/// The answers of all targets at one time.
pub(crate) struct Sample {
    pub(crate) time: Instant,
    pub(crate) snapshots: Vec<Snapshot>,
    pub(crate) errors: Vec<anyhow::Error>,
    pub(crate) roster: Arc<Roster>,
}

impl Sampler {
    /// Targets every hub of the current policy, at `port` if that is given.
    pub(crate) fn for_fleet(operator: &OperatorConfig, port: Option<u16>) -> anyhow::Result<Self> {
        let store = Store::open_as_operator(operator)?;
        let signed =
            store.read_policy().context("cannot list the hubs; name them with --remote")?;
        let policy = signed.verify(&operator.policy_key)?;
        let targets = policy.hubs().iter().filter_map(|hub| {
            let port = port.or(hub.metrics_port).unwrap_or(DEFAULT_METRICS_PORT);
            Some(Target::Remote(hub.get_connector_addresses().first()?.with_port(port)))
        });
        Ok(Self {
            targets: targets.collect(),
            token: operator.metrics_token_file.as_deref().map(read_token).transpose()?,
            roster: Arc::new(store.read_inventory()?.build_roster()?),
        })
    }

    pub(crate) fn take_sample(&self) -> Sample {
        let mut sample = Sample {
            time: Instant::now(),
            snapshots: Vec::new(),
            errors: Vec::new(),
            roster: Arc::clone(&self.roster),
        };
        let token = self.token.as_deref();
        thread::scope(|scope| {
            let fetch_target = |target: &Target| match target {
                Target::Local(socket_path) => fetch_snapshot(socket_path),
                Target::Remote(address) => fetch_remote_snapshot(address, token),
            };
            let threads: Vec<_> = self
                .targets
                .iter()
                .map(|target| scope.spawn(move || fetch_target(target)))
                .collect();
            for thread in threads {
                match thread.join().expect("fetching does not panic") {
                    Ok(snapshot) => sample.snapshots.push(snapshot),
                    Err(error) => sample.errors.push(error),
                }
            }
        });
        sample
    }
}
