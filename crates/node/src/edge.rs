//! What shops and connectors share: the table of sessions.

mod api;
mod call_stage;
mod calls;
mod candidate;
mod datagram_flows;
mod drain;
mod flows;
mod handover;
mod held_packets;
mod interface;
mod payments;
mod peer;
mod queued_packets;
mod receive;
mod refusal_log;
mod reopening;
mod routed;
mod routed_openings;
mod routed_queue;
mod send;
mod traffic;
mod turns;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nestgate_flow::{Classifier, EarlyFragments, FlowTable, ShopProfile};
use nestgate_policy::Policy;
use nestgate_proxy::{
    Credentials, FlowId, FlowSummary, InnerPacket, ResourceBudget, Session, Side,
};
use nestgate_tunnel::{Path, PathSelector};
use nestgate_wire::{
    Class, ClassCounters, DropCause, DropCounters, GatewayId, HostClock, PublicKey, ResetReason,
    SecretKey, SpareCapacity, Timestamp, Transport,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

pub use self::api::Edge;
use self::call_stage::CallStage;
use self::calls::CallTable;
pub(crate) use self::candidate::LinkKinds;
pub(crate) use self::drain::Drain;
pub use self::drain::DrainGroup;
pub use self::handover::{EdgeState, HandoverError};
use self::held_packets::HeldPackets;
pub(crate) use self::interface::EdgeRole;
pub(crate) use self::peer::Peer;
use self::receive::ReceiveStage;
pub(crate) use self::refusal_log::{RefusalCause, RefusalLog};
use self::reopening::Reopenings;
pub(crate) use self::reopening::{detach_unsent_streams, reopen_streams};
use self::send::SendStage;
use crate::path_rules::make_path_rules;
use crate::payment_monitor::PaymentMonitor;
use crate::work_queue::WorkQueue;
use crate::{Event, FlowHandle};

/// A session that receives nothing for this long ends, with its flows. Flows survive any shorter
/// outage of every hub and uplink.
pub(crate) const SESSION_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// The time between checks for tables that a burst has left too large.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

/// The sessions of a shop or a connector.
pub(crate) struct SessionTable<State> {
    pub(crate) peers: Slab<Peer<State>>,
    pub(crate) events: VecDeque<Event>,
    pub(crate) is_draining: bool,
    /// During a drain, until when a shop's last working connector accepts streams. `None` once it accepts no
    /// flow at all.
    late_openings_until: Option<Timestamp>,
    pub(crate) batch_time: Duration,
    pub(crate) host_clock: HostClock,
    pub(crate) realtime_packet_count: u64,
    /// It has the policy and a connector's roster.
    pub(crate) flow_table: FlowTable,
    early_fragments: EarlyFragments,
    pub(crate) calls: CallTable,
    pub(crate) payments: PaymentMonitor,
    reopenings: Reopenings,
    pub(crate) budget: Arc<ResourceBudget>,
    pub(crate) refusals: RefusalLog,
    pub(crate) traffic: traffic::TrafficCounts,
    side: Side,
    name: String,
    key: PublicKey,
    /// Whether this is a connector whose `key` the policy lacks. It then carries no flow.
    is_unlisted: bool,
    credentials: Arc<Credentials>,
    /// The peers with traffic that the candidate of the policy stops. Each has had a session under it.
    denied_peers: FxHashSet<GatewayId>,
    /// The kinds of a shop's uplinks under that candidate and under its stable text. A connector has none.
    pub(crate) staged_link_kinds: [LinkKinds; 2],
    /// The paths that were down when the policy replaced a version. A later failure is not the candidate's.
    paths_down_at_push: [bool; nestgate_wire::MAX_PATHS],
    indexes: FxHashMap<GatewayId, usize>,
    flows: FxHashMap<FlowHandle, (usize, FlowId)>,
    next_handle: u64,
    /// When each session needs its next turn.
    turn_timers: WorkQueue,
    call_stage: CallStage,
    receive_stage: ReceiveStage,
    send_stage: SendStage,
    /// The counters of sessions that have ended, and of packets that reached none.
    counters: [ClassCounters; 4],
    release_at: Timestamp,
    rng: StdRng,
}

impl<State> SessionTable<State> {
    pub(crate) fn new(side: Side, name: &str, key: &SecretKey, rng: &mut StdRng) -> Self {
        Self {
            peers: Slab::new(),
            events: VecDeque::new(),
            is_draining: false,
            late_openings_until: None,
            batch_time: Duration::ZERO,
            host_clock: HostClock::default(),
            realtime_packet_count: 0,
            flow_table: FlowTable::default(),
            early_fragments: EarlyFragments::default(),
            calls: CallTable::default(),
            payments: PaymentMonitor::default(),
            reopenings: Reopenings::default(),
            budget: Arc::default(),
            refusals: RefusalLog::default(),
            traffic: Default::default(),
            side,
            name: name.to_owned(),
            key: key.derive_public_key(),
            is_unlisted: false,
            credentials: Arc::new(Credentials::new(side, key)),
            denied_peers: FxHashSet::default(),
            staged_link_kinds: Default::default(),
            paths_down_at_push: Default::default(),
            indexes: FxHashMap::default(),
            flows: FxHashMap::default(),
            next_handle: 1,
            turn_timers: WorkQueue::default(),
            call_stage: CallStage::default(),
            receive_stage: ReceiveStage::default(),
            send_stage: SendStage::default(),
            counters: Default::default(),
            release_at: Timestamp::ZERO,
            rng: StdRng::from_rng(rng),
        }
    }

    /// The name by which the policy's services list this gateway.
    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) fn set_name(&mut self, name: &str) {
        name.clone_into(&mut self.name);
    }

    pub(crate) fn find_index(&self, id: GatewayId) -> Option<usize> {
        self.indexes.get(&id).copied()
    }

    /// Creates a session, and returns its index.
    pub(crate) fn insert(
        &mut self,
        now: Timestamp,
        name: &str,
        key: PublicKey,
        shop: ShopProfile,
        state: State,
    ) -> usize {
        let id = key.derive_id();
        let index = self.peers.insert(Peer {
            id,
            name: name.to_owned(),
            session: Session::new(now, self.credentials.clone(), key, &mut self.rng),
            shop,
            uplinks: Default::default(),
            new_attachment: None,
            state,
            selector: PathSelector::default(),
            rules: Default::default(),
            routes_at: Timestamp::ZERO,
            held_packets: std::array::from_fn(|_| HeldPackets::new(now)),
            openings_limited_until: Timestamp::ZERO,
            datagrams_expire_at: Timestamp::ZERO,
            handles: FxHashMap::default(),
        });
        self.peers[index].session.flows.set_budget(self.budget.clone());
        self.indexes.insert(id, index);
        self.receive_stage.reset_session(index);
        self.turn_timers.mark_ready(index);
        index
    }

    /// Ends a session, and resets its flows.
    pub(crate) fn remove(&mut self, index: usize, reason: ResetReason) {
        self.update(index, |peer| peer.session.reset(reason));
        self.discard_routed_packets(index);
        let peer = self.peers.remove(index);
        tracing::info!(peer = peer.name, %reason, "session ended");
        peer.session.add_counters(&mut self.counters);
        self.indexes.remove(&peer.id);
        self.receive_stage.reset_session(index);
        self.flow_table.remove_shop(peer.id);
    }

    /// Reports the routed packets that the peer of a session has not confirmed as undelivered.
    fn discard_routed_packets(&mut self, index: usize) {
        self.update(index, |peer| {
            peer.session.discard_routed_packets();
            for (class, queue) in Class::ALL.into_iter().zip(&mut peer.held_packets) {
                let packets = queue.take_expired(Timestamp::MAX);
                packets.into_iter().for_each(|it| peer.session.expire_routed(class, it.bytes));
            }
        });
    }

    /// Changes a session, handles its events and schedules it.
    pub(crate) fn update<T>(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Peer<State>) -> T,
    ) -> T {
        self.peers[index].session.set_host_clock(self.host_clock);
        let result = change(&mut self.peers[index]);
        self.schedule_session(index);
        result
    }

    /// Applies a policy to every session, before any of them sends again. A shop passes its `profile`.
    pub(crate) fn set_policy(
        &mut self,
        now: Timestamp,
        policy: Arc<Policy>,
        profile: Option<ShopProfile>,
    ) {
        // A version can rename a connector. Its key stays.
        for (_, peer) in self.peers.iter_mut().filter(|_| self.side == Side::Shop) {
            if let Some(entry) = policy.find_connector(peer.session.get_peer_key()) {
                peer.name.clone_from(&entry.name);
            }
        }
        if self.flow_table.get_policy().is_some_and(|current| current.version() != policy.version())
        {
            self.reset_candidate_checks();
        }
        self.is_unlisted =
            self.side == Side::Connector && policy.find_connector(self.key).is_none();
        self.flow_table.set_policy(policy, profile);
        for index in self.list_indexes() {
            self.apply_policy(now, index);
        }
    }

    /// Applies the policy to one session, after a change of the policy, its shop or its uplinks.
    pub(crate) fn apply_policy(&mut self, now: Timestamp, index: usize) {
        let Some(Classifier { policy, lan, .. }) = self.get_classifier(index) else { return };
        let rules = make_path_rules(policy, lan.group, &self.peers[index].uplinks);
        let peer = &mut self.peers[index];
        peer.rules = rules;
        for summary in peer.session.flows.iter_summaries().collect::<Vec<_>>() {
            let profile =
                self.authorize_open_flow(now, index, &summary).filter(|_| !self.is_unlisted);
            let profile = profile.ok_or_else(|| self.select_denial_reason(index, &summary));
            let flows = &mut self.peers[index].session.flows;
            match profile {
                Ok(profile) => flows.set_profile(summary.flow, profile),
                Err(reason) => {
                    flows.reset_flow(summary.flow, reason);
                    self.peers[index].session.withdraw_sealed_packets();
                }
            }
        }
        let withdrawn = self.withdraw_outdated_packets(now, index);
        self.peers[index].update_routes(now, &mut self.rng);
        withdrawn.into_iter().for_each(|packet| self.requeue_packet(now, index, packet));
        self.schedule_session(index);
    }

    /// The peer of the session at `index`, if it is a shop.
    fn get_shop_id(&self, index: usize) -> Option<GatewayId> {
        (self.side == Side::Connector).then(|| self.peers[index].id)
    }

    /// Evaluates the stable or the candidate text, whichever applies to the session at `index`.
    fn get_classifier(&self, index: usize) -> Option<Classifier<'_>> {
        self.flow_table.get_classifier(self.get_shop_id(index))
    }

    pub(crate) fn list_indexes(&self) -> Vec<usize> {
        self.peers.iter().map(|(index, _)| index).collect()
    }

    /// Resets the flows of a session, or only those with `transport`.
    pub(crate) fn reset_flows(
        &mut self,
        index: usize,
        transport: Option<Transport>,
        reason: ResetReason,
    ) {
        self.update(index, |peer| {
            let flows = &mut peer.session.flows;
            let is_selected = |summary: &FlowSummary| {
                transport.is_none_or(|transport| summary.opening.transport == transport)
            };
            for summary in flows.iter_summaries().filter(is_selected).collect::<Vec<_>>() {
                flows.reset_flow(summary.flow, reason);
            }
        });
    }

    /// Whether any stream is open.
    pub(crate) fn has_streams(&self) -> bool {
        let mut summaries =
            self.peers.iter().flat_map(|(_, peer)| peer.session.flows.iter_summaries());
        summaries.any(|summary| summary.opening.transport == Transport::Tcp)
    }

    pub(crate) fn has_flows(&self) -> bool {
        !self.flows.is_empty()
    }

    fn release_spare_capacity(&mut self, now: Timestamp) {
        self.release_at = now + RELEASE_INTERVAL;
        nestgate_proxy::release_spare_send_buffers();
        self.events.release_spare_capacity();
        self.flows.release_spare_capacity();
        self.reopenings.retries.release_spare_capacity();
        self.flow_table.remove_expired(now);
        self.early_fragments.remove_expired(now);
        for (_, peer) in &mut self.peers {
            peer.handles.release_spare_capacity();
            peer.session.release_spare_capacity();
        }
    }

    pub(crate) fn sum_counters(&self) -> [ClassCounters; 4] {
        let mut totals = self.counters;
        self.peers.iter().for_each(|(_, peer)| peer.session.add_counters(&mut totals));
        totals
    }
}

/// Queues a session's packet for `peer` on `path`, or counts it in `drops`.
pub(crate) fn relay_packet(
    now: Timestamp,
    path: Option<&mut Path>,
    peer: GatewayId,
    packet: InnerPacket<'_>,
    drops: &mut DropCounters,
) {
    path.ok_or(DropCause::NoRoute)
        .and_then(|path| path.send_relay(now, packet.make_header(peer), packet.payload))
        .unwrap_or_else(|cause| drops.record(cause));
}
