//! The state that a shop or a connector hands to the process that replaces it.

use std::sync::Arc;

use bytes::Bytes;
use nestgate_flow::{FlowKey, FlowTableState, ShopProfile};
use nestgate_policy::{PolicyError, Roster};
use nestgate_proxy::{FlowId, FlowSummary, SessionState};
use nestgate_wire::{Attachment, GatewayId, MAX_PATHS, PublicKey, Timestamp, Transport};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::SessionTable;
use crate::FlowHandle;
use crate::health::ReportState;
use crate::payment_monitor::PaymentMonitor;
use crate::policy_agent::PolicyAgent;

/// The state of one worker. A driver encodes it with field names, so that a later release can add
/// fields with `#[serde(default)]`. Its timestamps are valid until the host restarts.
#[derive(Serialize, Deserialize)]
pub struct EdgeState {
    /// A connector's roster. All workers share it, so the driver transfers it separately.
    #[serde(skip)]
    pub roster: Option<Arc<Roster>>,
    /// The signed policy in force.
    pub(crate) policy: Option<Bytes>,
    pub(crate) shop_profile: Option<ShopProfile>,
    pub(crate) attachment: Option<Attachment>,
    /// The uplinks on which a shop uses TCP.
    #[serde(default)]
    pub(crate) udp_blocked_uplinks: [bool; MAX_PATHS],
    /// The starts of the packets that a connector has passed on, and that have no receipt yet.
    pub(crate) unconfirmed_quotes: Vec<Vec<u8>>,
    /// By how much the frozen connectors of a connector's pool had lowered their routes' metrics.
    #[serde(default)]
    pub(crate) frozen_undercuts: Vec<(GatewayId, u8)>,
    #[serde(default)]
    pub(crate) report: ReportState,
    #[serde(default)]
    payments: PaymentMonitor,
    next_handle: u64,
    peers: Vec<PeerState>,
    routed: FlowTableState,
}

#[derive(Serialize, Deserialize)]
struct PeerState {
    name: String,
    key: PublicKey,
    shop: ShopProfile,
    handles: FxHashMap<FlowId, FlowHandle>,
    session: SessionState,
}

/// Why a gateway cannot export or import its state.
#[derive(Debug, thiserror::Error)]
pub enum HandoverError {
    /// The gateway has no such state.
    #[error("this gateway does not support a handover")]
    Unsupported,
    /// The new process rejects the policy in force.
    #[error("the policy in force is invalid for the new process: {0}")]
    InvalidPolicy(#[from] PolicyError),
}

impl<State> SessionTable<State> {
    pub(crate) fn export_state(&mut self, policy: &PolicyAgent) -> EdgeState {
        for index in self.list_indexes() {
            self.update(index, |peer| peer.session.flows.release_deferred_messages());
        }
        let peers = self.peers.iter_mut().map(|(index, peer)| {
            self.turn_timers.mark_ready(index);
            PeerState {
                name: peer.name.clone(),
                key: peer.session.get_peer_key(),
                shop: peer.shop.clone(),
                handles: peer.handles.clone(),
                session: peer.session.export_state(),
            }
        });
        EdgeState {
            roster: policy.roster.clone(),
            policy: policy.export_policy(),
            shop_profile: None,
            attachment: None,
            udp_blocked_uplinks: Default::default(),
            unconfirmed_quotes: Vec::new(),
            frozen_undercuts: Vec::new(),
            report: ReportState::default(),
            payments: self.payments.clone(),
            next_handle: self.next_handle,
            peers: peers.collect(),
            routed: self.flow_table.export_state(),
        }
    }

    /// Fills an empty table. The caller applies the policy afterwards.
    pub(crate) fn import_state(
        &mut self,
        now: Timestamp,
        state: EdgeState,
        create_peer_state: impl Fn() -> State,
    ) {
        self.next_handle = state.next_handle;
        self.payments = state.payments;
        self.flow_table.import_state(state.routed);
        for PeerState { name, key, shop, handles, session } in state.peers {
            let index = self.insert(now, &name, key, shop, create_peer_state());
            self.peers[index].session.import_state(now, session);
            let summaries: Vec<_> = self.peers[index].session.flows.iter_summaries().collect();
            for FlowSummary { flow, opening, class, opened_locally, .. } in summaries {
                if let Some(&handle) = handles.get(&flow) {
                    self.bind_handle(handle, index, flow, &opening, class);
                    if opening.transport == Transport::Udp {
                        let (direction, peer) =
                            (self.get_direction(index, opened_locally), self.peers[index].id);
                        self.flow_table.import_datagram_flow(
                            now,
                            direction,
                            &FlowKey::from_opening(&opening),
                            peer,
                        );
                    }
                }
            }
        }
    }
}
