//! What a worker remembers of the other connectors' workers, also while their tunnels are down.

use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::select_worker;

/// A connector counts as failed after this much silence. A shorter one can be a pause or an upgrade.
/// A starting worker gives the others as long to connect.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(in crate::connector) struct Member {
    worker_count: u16,
    heard_at: Timestamp,
    /// The lowest and the highest source port of its connections.
    pub(in crate::connector) source_ports: (u16, u16),
}

#[derive(Default)]
pub(super) struct Members {
    /// Per connector, by the index of the worker.
    workers: FxHashMap<GatewayId, FxHashMap<u16, Member>>,
    /// Per connector, the run of the worker that has last completed a handshake.
    run_ids: FxHashMap<GatewayId, u64>,
    /// The connectors that have not been heard since a hub announced their exit.
    exited: FxHashSet<GatewayId>,
    /// When this worker joined the pool.
    joined_at: Timestamp,
}

impl Members {
    pub(super) fn new(now: Timestamp) -> Self {
        Self { joined_at: now, ..Self::default() }
    }

    pub(super) fn record_report(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        (worker_index, worker_count): (u16, u16),
        source_ports: (u16, u16),
    ) {
        let workers = self.workers.entry(connector).or_default();
        workers.retain(|_, member| member.worker_count == worker_count);
        workers.insert(worker_index, Member { worker_count, heard_at: now, source_ports });
        self.exited.remove(&connector);
    }

    /// An idle worker reports only after a keepalive, so its silence starts with an unanswered packet.
    pub(super) fn record_silence(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        worker_index: u16,
    ) {
        if let Some(member) =
            self.workers.get_mut(&connector).and_then(|it| it.get_mut(&worker_index))
        {
            member.heard_at = now;
        }
    }

    pub(super) fn record_run(&mut self, connector: GatewayId, run_id: u64) {
        self.run_ids.insert(connector, run_id);
        self.exited.remove(&connector);
    }

    /// Ignores the exit of another run than the known one. A hub that the next process does not reach
    /// goes on announcing it.
    pub(super) fn record_exit(&mut self, connector: GatewayId, run_id: u64) {
        if self.run_ids.get(&connector).is_none_or(|known| *known == run_id) {
            self.exited.insert(connector);
        }
    }

    pub(super) fn has_exited(&self, connector: GatewayId) -> bool {
        self.exited.contains(&connector)
    }

    pub(super) fn retain_connectors(&mut self, is_retained: impl Fn(&GatewayId) -> bool) {
        self.workers.retain(|connector, _| is_retained(connector));
        self.run_ids.retain(|connector, _| is_retained(connector));
        self.exited.retain(is_retained);
    }

    /// This worker's own pause is not the others' silence.
    pub(super) fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        let heard_times = self.workers.values_mut().flatten().map(|(_, it)| &mut it.heard_at);
        for time in heard_times.chain([&mut self.joined_at]) {
            *time = (*time + duration).min(now);
        }
    }

    /// The worker of `connector` that serves `shop`.
    pub(super) fn find_member(&self, connector: GatewayId, shop: GatewayId) -> Option<&Member> {
        let workers = self.workers.get(&connector)?;
        workers.get(&select_worker(shop, workers.values().next()?.worker_count))
    }

    pub(super) fn has_failed(&self, now: Timestamp, connector: GatewayId, shop: GatewayId) -> bool {
        let heard_at = self.find_member(connector, shop).map_or(self.joined_at, |it| it.heard_at);
        now - heard_at >= FAILURE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exit_of_the_known_run_counts() {
        let (mut members, connector) = (Members::default(), GatewayId(1));
        members.record_run(connector, 2);
        members.record_exit(connector, 1);
        assert!(!members.has_exited(connector));
        members.record_exit(connector, 2);
        assert!(members.has_exited(connector));
        members.record_run(connector, 3);
        members.record_exit(connector, 2);
        assert!(!members.has_exited(connector));
    }
}
