//! Lets a shop reach a hub whose entry it has in an outdated or wrong version
//! (`journal/bug-fewer-hub-workers.md`).
//!
//! The entry selects a worker and its addresses. The *fallback* is worker 0, which always exists, at
//! those addresses and at the ones in the shop's file. A dialer uses one of the two targets, and
//! probes the other with a handshake initiation, whose response it does not accept.

#[cfg(test)]
mod tests;

use std::time::Duration;

use nestgate_policy::HubAddress;
use nestgate_tunnel::{PathAddress, PathTransport};
use nestgate_wire::Timestamp;
use rand::rngs::StdRng;

use super::tcp_fallback::RESPONSE_TIMEOUT;
use super::{Dialer, LocalIdentity, MIN_RETRY};

/// The time between probes is the age of the outage, or of the use of the fallback, divided by this.
const AGE_DIVISOR: u32 = 4;
/// Its minimum, which is also the delay of the first probe, and its maximum.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_QUIET_PROBE_INTERVAL: Duration = Duration::from_secs(600);
/// After the fallback's response, the selected worker gets this long, because the hub may just have
/// started. It exceeds two RTTs of a satellite.
const SELECTED_WORKER_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Fallback {
    /// The worker that the hub's entry selects.
    pub(super) selected_worker: u16,
    /// Since when the dialer uses the fallback.
    pub(super) used_since: Option<Timestamp>,
    probed_at: Timestamp,
    /// When the dialer changes to the fallback, unless the selected worker responds.
    pub(super) switch_at: Option<Timestamp>,
}

impl Fallback {
    pub(super) fn new(selected_worker: u16) -> Self {
        Self { selected_worker, ..Self::default() }
    }
}

impl Dialer {
    /// Takes the addresses of the hub's worker 0.
    pub(crate) fn set_fallback_addresses(&mut self, addresses: Vec<HubAddress>) {
        self.names.set_fallback(addresses);
        self.apply_target();
    }

    /// Whether `source` belongs to the target that is not in use.
    pub(super) fn is_probed_address(&self, source: PathAddress) -> bool {
        !self.addresses.contains(&source.remote)
            && self.find_rekey_address() != Some(source)
            && self
                .names
                .list_addresses(self.fallback.used_since.is_none())
                .contains(&source.remote)
    }

    pub(super) fn handle_target_response(&mut self, now: Timestamp) {
        if self.fallback.used_since.take().is_some() {
            self.apply_target();
            self.restart_handshake();
        } else if self.fallback.switch_at.is_none() {
            self.fallback.switch_at = Some(now + SELECTED_WORKER_TIMEOUT);
            (self.retry_at, self.retry_interval) = (now, MIN_RETRY);
        }
    }

    /// Changes to the fallback, or queues a probe, if that is due.
    pub(super) fn update_target(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        rng: &mut StdRng,
    ) {
        if !self.names.has_fallback() {
            return;
        }
        let is_working = self.is_working();
        if self.fallback.switch_at.take_if(|at| is_working || now >= *at).is_some() && !is_working {
            tracing::warn!(
                hub = self.name,
                worker = self.worker_index,
                "the hub answers only on its first worker or at its address in the configuration; \
                compare its `workers` and `addresses` with the policy"
            );
            self.fallback.used_since = Some(now);
            self.apply_target();
            self.restart_handshake();
        }
        let outage_at = (!is_working).then_some(self.working_at);
        let Some(since) = outage_at.or(self.fallback.used_since) else { return };
        let max_interval =
            if self.is_quiet { MAX_QUIET_PROBE_INTERVAL } else { MAX_PROBE_INTERVAL };
        let interval = ((now - since) / AGE_DIVISOR).clamp(MIN_PROBE_INTERVAL, max_interval);
        if now >= self.fallback.probed_at.max(since) + interval {
            self.fallback.probed_at = now;
            self.queue_target_probes(now, identity, rng);
        }
    }

    /// Derives the worker and the addresses to dial.
    pub(super) fn apply_target(&mut self) {
        self.fallback.used_since.take_if(|_| !self.names.has_fallback());
        let uses_fallback = self.fallback.used_since.is_some();
        self.addresses = self.names.list_addresses(uses_fallback);
        let worker_index = if uses_fallback { 0 } else { self.fallback.selected_worker };
        if std::mem::replace(&mut self.worker_index, worker_index) != worker_index {
            self.restart_handshake();
        }
    }

    fn restart_handshake(&mut self) {
        self.is_changing_target = true;
        // Only the previous worker has the keys, so a path that failed could not recover.
        self.key_usage.request_rekey();
        // The change loses the packets in flight. A shop that has just started has none yet.
        self.retry_at = Timestamp::ZERO;
    }

    fn queue_target_probes(&mut self, now: Timestamp, identity: &LocalIdentity, rng: &mut StdRng) {
        self.renew_handshake(now, identity, rng);
        self.tcp_fallback.response_deadline = now + RESPONSE_TIMEOUT;
        let probes_fallback = self.fallback.used_since.is_none();
        let worker_index = if probes_fallback { 0 } else { self.fallback.selected_worker };
        let remotes = self.names.list_addresses(probes_fallback);
        for socket in self.list_initiation_sockets(identity) {
            let working = self.get_path(socket).filter(|path| path.is_up());
            let uses_tcp = working.map(|path| path.get_address().is_tcp());
            let transports = [
                (uses_tcp != Some(true)).then_some(PathTransport::Udp),
                uses_tcp
                    .unwrap_or(identity.has_tcp_fallback)
                    .then_some(PathTransport::Tls { worker_index }),
            ];
            for transport in transports.into_iter().flatten() {
                let probes =
                    remotes.iter().map(|&remote| PathAddress { socket, remote, transport });
                self.unsent_initiations.extend(probes);
            }
        }
    }
}
