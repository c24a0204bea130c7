//! Continues a session in a new process. Flows are kept; subflows start again.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{Class, GatewayId, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};

use super::Session;
use crate::congestion::controller::PathController;
use crate::datagram::{DatagramState, ReceiptLog};
use crate::flow::table::FlowTableState;
use crate::quic::segment::SEGMENT_MARKER;
use crate::quic::subflow_set::SubflowIndex;
use crate::routed::UnconfirmedPackets;

/// The bits of an instance that count the processes that have held its flows.
const PROCESS_MASK: u64 = 0xff;
/// This many generations before a handshake's own count as older. A shop that restarts draws a new
/// one at random, so the range must be small.
const MAX_SUPERSEDED_COUNT: i16 = 2;

/// What a new process needs to continue a session.
#[derive(Serialize, Deserialize)]
pub struct SessionState {
    flows: FlowTableState,
    local_instance: u64,
    peer_instance: Option<u64>,
    retired_instances: VecDeque<u64>,
    /// The peer takes a handshake that repeats a generation for a packet of the old subflow.
    subflow_generations: Vec<u8>,
    /// Bytes per second for each path. A second startup would build a queue that delays voice.
    rate_estimates: Vec<Option<f64>>,
    datagrams: DatagramState,
    /// Without them, the peer would report the latest delivered datagrams as lost.
    receipts: ReceiptLog,
    #[serde(default)]
    routed_receipts: ReceiptLog,
    /// It includes the queued packets, which the new process does not get.
    #[serde(default)]
    unconfirmed_routed: UnconfirmedPackets,
    /// The second hop of a datagram between shops can still fail in the new process.
    #[serde(default)]
    error_credit: u16,
}

impl Session {
    /// Copies the state. The session remains usable, and sends its chunks in flight again.
    pub fn export_state(&mut self) -> SessionState {
        for index in SubflowIndex::iter_all() {
            self.subflows.reinject_chunks(index, &mut self.flows, |_| true);
        }
        self.copies.withdraw_direct_control(&mut self.flows);
        let mut unconfirmed_routed = self.unconfirmed_routed.clone();
        for (class, queue) in Class::ALL.into_iter().zip(&self.routed) {
            for quote in queue.list_quotes() {
                unconfirmed_routed.record_packet(Timestamp::ZERO, class, Duration::ZERO, &quote);
            }
        }
        SessionState {
            unconfirmed_routed,
            error_credit: self.peer.error_credit,
            routed_receipts: self.peer.routed_receipts.clone(),
            flows: self.flows.export_state(),
            local_instance: self.subflows.local_instance,
            peer_instance: self.peer.instance,
            retired_instances: self.retired_instances.clone(),
            rate_estimates: self
                .paths
                .iter()
                .map(|it| it.controller.get_measured_estimate())
                .collect(),
            subflow_generations: self.subflows.iter_generations_mut().map(|it| *it).collect(),
            datagrams: self.datagrams.export_state(),
            receipts: self.peer.receipts.clone(),
        }
    }

    /// At the connector: sends the packets of new subflows through `hub` instead of the active one,
    /// until the shop has confirmed them. A new process of the shop can name its hub only then.
    pub fn set_handshake_hub(&mut self, hub: Option<GatewayId>) {
        self.copies.handshake_hub = hub;
    }

    /// At the connector: whether the Initial in `packet` is older than a handshake in progress. A hub
    /// that wakes from a pause relays such packets.
    pub fn is_handshake_superseded(&mut self, path: usize, class: Class, packet: &[u8]) -> bool {
        let Some(&generation) = packet.last() else { return false };
        let subflows = self.subflows.iter_slot(SubflowIndex::new(path, class));
        subflows.filter(|subflow| !subflow.is_confirmed()).any(|subflow| {
            let [newer, older, count] =
                [subflow.generation, generation, SEGMENT_MARKER].map(i16::from);
            (1..=MAX_SUPERSEDED_COUNT).contains(&(newer - older).rem_euclid(count))
        })
    }

    /// The identity of the other end.
    pub fn get_peer_key(&self) -> PublicKey {
        self.subflows.peer_key
    }

    /// Identifies the peer's process, once it has connected. A restart or an upgrade changes it.
    pub fn get_peer_instance(&self) -> Option<u64> {
        self.peer.instance
    }

    /// Gives a new session the state of its predecessor.
    pub fn import_state(&mut self, now: Timestamp, state: SessionState) {
        self.flows.import_state(now, state.flows);
        let process_count = state.local_instance.wrapping_add(1) & PROCESS_MASK;
        self.subflows.local_instance = state.local_instance & !PROCESS_MASK | process_count;
        for (path, estimate) in self.paths.iter_mut().zip(state.rate_estimates) {
            path.controller = estimate.map(PathController::from_estimate).unwrap_or_default();
        }
        self.peer.instance = state.peer_instance;
        self.peer.receipts = state.receipts;
        self.peer.error_credit = state.error_credit;
        self.peer.routed_receipts = state.routed_receipts;
        self.unconfirmed_routed = state.unconfirmed_routed;
        self.retired_instances = state.retired_instances;
        for (slot, generation) in
            self.subflows.iter_generations_mut().zip(state.subflow_generations)
        {
            *slot = generation;
        }
        self.datagrams.import_state(now, state.datagrams);
    }
}

/// Whether the peer with `instance` has the flows of the one with `previous`.
pub(super) fn is_continuation(previous: u64, instance: u64) -> bool {
    (previous ^ instance) & !PROCESS_MASK == 0
}

/// Whether the process with `instance` held the flows before the one with `current`.
pub(super) fn is_predecessor(instance: u64, current: u64) -> bool {
    let upgrade_count = current.wrapping_sub(instance) & PROCESS_MASK;
    is_continuation(instance, current) && (1..=PROCESS_MASK / 2).contains(&upgrade_count)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nestgate_wire::SecretKey;
    use rand::SeedableRng;

    use super::*;
    use crate::quic::tls::Credentials;
    use crate::side::Side;

    #[test]
    fn late_handshake_of_a_predecessor_does_not_retire_its_successor() {
        let key = SecretKey::from_seed([1; 32]);
        let credentials = Arc::new(Credentials::new(Side::Shop, &key));
        let rng = &mut SeedableRng::seed_from_u64(1);
        let mut session = Session::new(Timestamp::ZERO, credentials, key.derive_public_key(), rng);
        let results = [0x7fe, 0x700, 0x7ff, 0x700, 0x8ff].map(|it| session.accept_instance(it));
        assert_eq!(results, [true, true, false, true, true]);
    }
}
