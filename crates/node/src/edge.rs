//! What shops and connectors share: sessions, flow handles and the application interface.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nestgate_policy::Policy;
use nestgate_proxy::{
    Credentials, DatagramRefusal, FlowId, FlowOpening, FlowProfile, FlowSummary, FlowTable,
    InnerPacket, ROUTED_MTU, Session, SessionEvent, Side,
};
use nestgate_tunnel::{PathRules, PathSelector};
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{
    Attachment, Class, ClassCounters, FlowEnd, GatewayId, MAX_PATHS, PathSignal, PublicKey,
    ResetReason, SecretKey, Timestamp, Transport,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::agenda::Agenda;
use crate::authorization::{FlowKey, make_path_rules};
use crate::inbox::Inbox;
use crate::message::{ShopProfile, Uplink};
use crate::{DatagramTicket, Event, FlowHandle, FlowRecord, FlowRequest, Refusal, SessionStatus};

/// A session that receives nothing for this long ends, with its flows. Flows survive any shorter
/// outage of every hub and uplink.
pub(crate) const SESSION_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// One session, with what the role keeps about its peer in `state`.
pub(crate) struct Peer<State> {
    pub(crate) id: GatewayId,
    pub(crate) name: String,
    pub(crate) session: Session,
    pub(crate) shop: ShopProfile,
    pub(crate) uplinks: [Option<Uplink>; MAX_PATHS],
    /// An attachment that the role has not handled yet.
    pub(crate) new_attachment: Option<Attachment>,
    pub(crate) state: State,
    inbox: Inbox,
    selector: PathSelector,
    rules: [PathRules; MAX_PATHS],
    needs_routes: bool,
    handles: FxHashMap<FlowId, FlowHandle>,
}

impl<State> Peer<State> {
    pub(crate) fn handle_signal(&mut self, now: Timestamp, path: usize, signal: PathSignal) {
        self.needs_routes |=
            self.session.get_signal(path).get_condition() != signal.get_condition();
        self.session.handle_signal(now, path, signal);
    }

    pub(crate) fn get_status(&self, hub: Option<String>) -> SessionStatus {
        let rates =
            self.session.get_rates().into_iter().take(self.uplinks.iter().flatten().count());
        let mut counters = [ClassCounters::default(); 4];
        self.session.add_counters(&mut counters);
        SessionStatus {
            delivered_bytes: counters.iter().map(|class| class.stream_bytes_delivered).sum(),
            duplicated_bytes: counters.iter().map(|class| class.stream_bytes_duplicated).sum(),
            peer: self.name.clone(),
            hub,
            connected: self.session.is_connected(),
            flow_count: self.session.flows.get_flow_count(),
            rates_mbit: rates.map(|rate| rate * 8e-6).collect(),
            pinned_paths: self.session.get_routes().pinned,
        }
    }

    fn drain_inbox(&mut self, now: Timestamp) {
        for (path, class, packet) in self.inbox.drain() {
            self.session.handle_packet(now, path, class, packet);
        }
    }

    fn update_routes(&mut self, now: Timestamp, rng: &mut StdRng) {
        let signals = std::array::from_fn(|path| *self.session.get_signal(path));
        self.session.set_routes(self.selector.select_routes(now, &signals, &self.rules, rng));
        self.needs_routes = false;
    }

    fn make_record(
        &self,
        summary: &FlowSummary,
        flow: FlowHandle,
        end: Option<FlowEnd>,
    ) -> FlowRecord {
        let FlowSummary {
            opening,
            opened_locally,
            class,
            accepted_bytes,
            acknowledged_bytes,
            delivered_bytes,
            ..
        } = *summary;
        let (peer, transport, tuple) = (self.name.clone(), opening.transport, opening.tuple);
        FlowRecord {
            flow,
            peer,
            opened_locally,
            transport,
            tuple,
            class,
            accepted_bytes,
            acknowledged_bytes,
            delivered_bytes,
            end,
        }
    }
}

/// The sessions of a shop or a connector.
pub(crate) struct SessionTable<State> {
    pub(crate) peers: Slab<Peer<State>>,
    pub(crate) events: VecDeque<Event>,
    pub(crate) is_draining: bool,
    side: Side,
    name: String,
    credentials: Arc<Credentials>,
    policy: Option<Arc<Policy>>,
    indexes: FxHashMap<GatewayId, usize>,
    flows: FxHashMap<FlowHandle, (usize, FlowId)>,
    next_handle: u64,
    agenda: Agenda,
    /// The counters of sessions that have ended.
    counters: [ClassCounters; 4],
    buffer: Vec<u8>,
    rng: StdRng,
}

impl<State> SessionTable<State> {
    pub(crate) fn new(side: Side, name: &str, key: &SecretKey, rng: &mut StdRng) -> Self {
        Self {
            peers: Slab::new(),
            events: VecDeque::new(),
            is_draining: false,
            side,
            name: name.to_owned(),
            credentials: Arc::new(Credentials::new(side, key)),
            policy: None,
            indexes: FxHashMap::default(),
            flows: FxHashMap::default(),
            next_handle: 1,
            agenda: Agenda::default(),
            counters: Default::default(),
            buffer: Vec::new(),
            rng: StdRng::from_rng(rng),
        }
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
            inbox: Inbox::default(),
            selector: PathSelector::default(),
            rules: Default::default(),
            needs_routes: true,
            handles: FxHashMap::default(),
        });
        self.indexes.insert(id, index);
        self.agenda.mark_ready(index);
        index
    }

    /// Ends a session, and resets its flows.
    pub(crate) fn remove(&mut self, index: usize, reason: ResetReason) {
        self.update(index, |peer| peer.session.reset(reason));
        let peer = self.peers.remove(index);
        tracing::info!(peer = peer.name, %reason, "session ended");
        peer.session.add_counters(&mut self.counters);
        self.indexes.remove(&peer.id);
    }

    /// Changes a session, handles its events and schedules it.
    pub(crate) fn update<T>(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Peer<State>) -> T,
    ) -> T {
        let result = change(&mut self.peers[index]);
        self.agenda.mark_ready(index);
        self.handle_events(index);
        result
    }

    /// Passes an inner packet to a session, at once unless it is deferrable.
    pub(crate) fn receive_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        header: RelayHeader,
        payload: &[u8],
    ) {
        let RelayHeader { path, class, .. } = header;
        let inbox = &mut self.peers[index].inbox;
        if matches!(class, Class::Payment | Class::Voice) {
            self.update(index, |peer| peer.session.handle_packet(now, path, class, payload.into()));
        } else if inbox.push(now, header, payload) {
            self.update(index, |peer| peer.drain_inbox(now));
        } else {
            self.agenda.set_timer(index, inbox.get_deadline());
        }
    }

    /// Applies a policy to every session, before any of them sends again.
    pub(crate) fn set_policy(&mut self, now: Timestamp, policy: Arc<Policy>) {
        self.policy = Some(policy);
        for index in self.list_indexes() {
            self.apply_policy(now, index);
        }
    }

    /// Applies the policy to one session, after a change of the policy, its shop or its uplinks.
    pub(crate) fn apply_policy(&mut self, now: Timestamp, index: usize) {
        let Some(policy) = &self.policy else { return };
        let peer = &mut self.peers[index];
        peer.rules = make_path_rules(policy, &peer.shop.group, &peer.uplinks);
        for summary in peer.session.flows.iter_summaries().collect::<Vec<_>>() {
            let profile = self.authorize(
                index,
                &FlowKey::from_opening(&summary.opening),
                summary.opened_locally,
            );
            let flows = &mut self.peers[index].session.flows;
            match profile {
                Some(profile) => flows.set_profile(summary.flow, profile),
                None => flows.reset_flow(summary.flow, ResetReason::Denied),
            }
        }
        self.peers[index].update_routes(now, &mut self.rng);
        self.update(index, |_| ());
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

    /// Runs the sessions that have work, and passes their packets to `emit`.
    pub(crate) fn advance(
        &mut self,
        now: Timestamp,
        mut emit: impl FnMut(GatewayId, &State, InnerPacket<'_>),
    ) {
        self.agenda.expire_timers(now);
        while let Some(index) = self.agenda.get_ready(0) {
            let Some(peer) = self.peers.get_mut(index) else {
                self.agenda.complete_first(Timestamp::MAX);
                continue;
            };
            if now >= peer.inbox.get_deadline() {
                peer.drain_inbox(now);
            }
            if peer.needs_routes || now >= peer.selector.get_decision_time() {
                peer.update_routes(now, &mut self.rng);
            }
            let timeout = peer
                .session
                .advance(now, &mut self.buffer, |packet| emit(peer.id, &peer.state, packet));
            self.agenda.complete_first(timeout.min(peer.inbox.get_deadline()));
            self.handle_events(index);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.agenda.poll_timeout()
    }

    pub(crate) fn sum_counters(&self) -> [ClassCounters; 4] {
        let mut totals = self.counters;
        self.peers.iter().for_each(|(_, peer)| peer.session.add_counters(&mut totals));
        totals
    }

    pub(crate) fn open_flow(
        &mut self,
        now: Timestamp,
        index: usize,
        opening: FlowOpening,
    ) -> Result<FlowHandle, Refusal> {
        if self.is_draining {
            return Err(Refusal::Draining);
        }
        let profile =
            self.authorize(index, &FlowKey::from_opening(&opening), true).ok_or(Refusal::Denied)?;
        let id = self.update(index, |peer| peer.session.flows.open_flow(now, opening, profile));
        Ok(self.register_flow(index, id.ok_or(Refusal::LimitReached)?))
    }

    pub(crate) fn send_ip_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        key: &FlowKey,
        packet: &[u8],
    ) -> Result<(), Refusal> {
        let profile = self.authorize(index, key, true).ok_or(Refusal::Denied)?;
        if packet.len() > ROUTED_MTU {
            return Err(Refusal::TooBig { mtu: ROUTED_MTU as u16 });
        }
        Ok(self.update(index, |peer| {
            peer.session.send_routed(now, profile.class, key.compute_hash(), packet)
        })?)
    }

    /// Calls `change` with the session and identifier of an open flow.
    pub(crate) fn update_flow<T>(
        &mut self,
        flow: FlowHandle,
        change: impl FnOnce(&mut Session, FlowId) -> T,
    ) -> Option<T> {
        let (index, id) = *self.flows.get(&flow)?;
        Some(self.update(index, |peer| change(&mut peer.session, id)))
    }

    /// The table and identifier of an open flow, for calls that give the session no work.
    pub(crate) fn find_flow_mut(&mut self, flow: FlowHandle) -> Option<(&mut FlowTable, FlowId)> {
        self.flows.get(&flow).map(|&(index, id)| (&mut self.peers[index].session.flows, id))
    }

    pub(crate) fn peek_stream(&self, flow: FlowHandle) -> Option<([&[u8]; 2], bool)> {
        let (index, id) = *self.flows.get(&flow)?;
        self.peers[index].session.flows.peek_stream(id)
    }

    pub(crate) fn get_flow_records(&self) -> Vec<FlowRecord> {
        let records = self.peers.iter().flat_map(|(_, peer)| {
            let summaries = peer.session.flows.iter_summaries();
            summaries.filter_map(|summary| {
                Some(peer.make_record(&summary, *peer.handles.get(&summary.flow)?, None))
            })
        });
        records.collect()
    }

    fn authorize(&self, index: usize, key: &FlowKey, is_local: bool) -> Option<FlowProfile> {
        let peer = &self.peers[index];
        let is_shop = self.side == Side::Shop;
        let connector = if is_shop { &peer.name } else { &self.name };
        key.authorize(self.policy.as_ref()?, &peer.shop, connector, is_local == is_shop)
    }

    fn register_flow(&mut self, index: usize, id: FlowId) -> FlowHandle {
        let handle = FlowHandle(self.next_handle);
        self.next_handle += 1;
        self.flows.insert(handle, (index, id));
        self.peers[index].handles.insert(id, handle);
        handle
    }

    fn handle_events(&mut self, index: usize) {
        while let Some(event) = self.peers[index].session.poll_event() {
            let event = self.translate_event(index, event);
            let is_repeated = matches!(
                (&event, self.events.back()),
                (Some(Event::StreamReadable(flow)), Some(Event::StreamReadable(previous))) if flow == previous
            );
            self.events.extend(event.filter(|_| !is_repeated));
        }
    }

    fn translate_event(&mut self, index: usize, event: SessionEvent) -> Option<Event> {
        let peer = &mut self.peers[index];
        Some(match event {
            SessionEvent::Opened(id, opening) => return self.handle_opening(index, id, opening),
            SessionEvent::Readable(id) => Event::StreamReadable(*peer.handles.get(&id)?),
            SessionEvent::Writable(id) => Event::StreamWritable(*peer.handles.get(&id)?),
            SessionEvent::Closed(summary, end) => {
                let handle = peer.handles.remove(&summary.flow)?;
                self.flows.remove(&handle);
                Event::FlowClosed(Box::new(peer.make_record(&summary, handle, Some(end))))
            }
            SessionEvent::Datagram(datagram) => {
                let flow = *peer.handles.get(&datagram.flow)?;
                let ticket = DatagramTicket { flow, sequence: datagram.sequence };
                Event::Datagram {
                    flow,
                    deadline: datagram.deadline,
                    payload: datagram.payload,
                    ticket,
                }
            }
            SessionEvent::Undelivered(datagram) => Event::DatagramUndelivered {
                flow: *peer.handles.get(&datagram.flow)?,
                length: datagram.length,
                head: datagram.head,
            },
            SessionEvent::Routed(packet) => {
                self.authorize(index, &FlowKey::from_packet(&packet)?, false)?;
                Event::IpPacket(packet)
            }
            SessionEvent::Attached(attachment) => {
                peer.new_attachment = Some(attachment);
                return None;
            }
        })
    }

    fn handle_opening(&mut self, index: usize, id: FlowId, opening: FlowOpening) -> Option<Event> {
        let profile = self.authorize(index, &FlowKey::from_opening(&opening), false);
        let peer = &mut self.peers[index];
        match profile {
            Some(profile) if peer.handles.len() < 2 * nestgate_proxy::MAX_FLOWS => {
                peer.session.flows.accept_flow(id, profile);
                let (transport, tuple) = (opening.transport, opening.tuple);
                Some(Event::FlowOpened {
                    flow: self.register_flow(index, id),
                    transport,
                    tuple,
                    class: profile.class,
                })
            }
            _ => {
                let reason =
                    if profile.is_some() { ResetReason::LimitReached } else { ResetReason::Denied };
                tracing::debug!(peer = peer.name, ?opening, %reason, "refused a flow");
                peer.session.flows.reset_flow(id, reason);
                None
            }
        }
    }
}

impl From<DatagramRefusal> for Refusal {
    fn from(refusal: DatagramRefusal) -> Self {
        match refusal {
            DatagramRefusal::NoPath => Self::NoPath,
            DatagramRefusal::QueueFull => Self::LimitReached,
        }
    }
}

impl From<FlowRequest> for FlowOpening {
    fn from(FlowRequest { transport, tuple, dscp }: FlowRequest) -> Self {
        Self { transport, tuple, dscp }
    }
}

/// Implements [`Edge`](crate::Edge) for a role that has a `sessions` field, and a `find_session`
/// method that selects the session for a [`FlowKey`].
macro_rules! implement_edge {
    ($role:ty) => {
        const _: () = {
            use nestgate_wire::{ResetReason, Timestamp};
            use $crate::authorization::FlowKey;
            use $crate::{
                DatagramOutcome, DatagramTicket, FlowHandle, FlowRecord, FlowRequest, Refusal,
                StreamView,
            };

            impl $crate::Edge for $role {
                fn open_flow(
                    &mut self,
                    now: Timestamp,
                    request: FlowRequest,
                ) -> Result<FlowHandle, Refusal> {
                    let index = self.find_session(now, &FlowKey::from_opening(&request.into()))?;
                    self.sessions.open_flow(now, index, request.into())
                }

                fn reset_flow(&mut self, _now: Timestamp, flow: FlowHandle, reason: ResetReason) {
                    self.sessions
                        .update_flow(flow, |session, id| session.flows.reset_flow(id, reason));
                }

                fn poll_write_capacity(&mut self, flow: FlowHandle) -> usize {
                    self.sessions
                        .find_flow_mut(flow)
                        .map_or(0, |(flows, id)| flows.poll_write_capacity(id))
                }

                fn write_stream(&mut self, _now: Timestamp, flow: FlowHandle, data: &[u8]) {
                    self.sessions
                        .update_flow(flow, |session, id| session.flows.write_stream(id, data));
                }

                fn finish_stream(&mut self, _now: Timestamp, flow: FlowHandle) {
                    self.sessions.update_flow(flow, |session, id| session.flows.finish_stream(id));
                }

                fn peek_stream(&self, flow: FlowHandle) -> StreamView<'_> {
                    let (slices, finished) = self.sessions.peek_stream(flow).unwrap_or_default();
                    StreamView { slices, finished }
                }

                fn consume_stream(&mut self, flow: FlowHandle, length: usize) {
                    if let Some((flows, id)) = self.sessions.find_flow_mut(flow) {
                        flows.consume_stream(id, length);
                    }
                }

                fn confirm_delivery(
                    &mut self,
                    _now: Timestamp,
                    flow: FlowHandle,
                    offset: u64,
                    finished: bool,
                ) {
                    self.sessions.update_flow(flow, |session, id| {
                        session.flows.confirm_delivery(id, offset, finished)
                    });
                }

                fn send_datagram(
                    &mut self,
                    now: Timestamp,
                    flow: FlowHandle,
                    received_at: Timestamp,
                    payload: &[u8],
                ) -> Result<(), Refusal> {
                    let result = self.sessions.update_flow(flow, |session, id| {
                        session.send_datagram(now, id, received_at, payload)
                    });
                    Ok(result.ok_or(Refusal::NoPath)??)
                }

                fn confirm_datagram(
                    &mut self,
                    _now: Timestamp,
                    ticket: DatagramTicket,
                    outcome: DatagramOutcome,
                ) {
                    if outcome != DatagramOutcome::Lost {
                        let expired = outcome == DatagramOutcome::Expired;
                        self.sessions.update_flow(ticket.flow, |session, _| {
                            session.confirm_datagram(ticket.sequence, expired)
                        });
                    }
                }

                fn send_ip_packet(&mut self, now: Timestamp, packet: &[u8]) -> Result<(), Refusal> {
                    let key = FlowKey::from_packet(packet).ok_or(Refusal::Denied)?;
                    let index = self.find_session(now, &key)?;
                    self.sessions.send_ip_packet(now, index, &key, packet)
                }

                fn get_flow_records(&self) -> Vec<FlowRecord> {
                    self.sessions.get_flow_records()
                }
            }
        };
    };
}
pub(crate) use implement_edge;

/// The end of a drain at a shop or a connector.
#[derive(Default)]
pub(crate) struct Drain {
    /// When the remaining flows are reset, and when the resets have had time to arrive.
    reset_at: Option<Timestamp>,
    exit_at: Option<Timestamp>,
}

impl Drain {
    /// Refuses new flows, and gives open streams `timeout` to finish.
    pub(crate) fn start<State>(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        sessions: &mut SessionTable<State>,
    ) {
        if !std::mem::replace(&mut sessions.is_draining, true) {
            self.reset_at = Some(now + timeout);
        }
    }

    /// Call it periodically.
    pub(crate) fn advance<State>(&mut self, now: Timestamp, sessions: &mut SessionTable<State>) {
        /// Covers the one-way delay of a satellite.
        const LINGER: Duration = Duration::from_millis(500);
        if self.reset_at.take_if(|reset_at| now >= *reset_at || !sessions.has_streams()).is_some() {
            self.exit_at = Some(now + LINGER);
        }
        if self.exit_at.is_some() {
            for index in sessions.list_indexes() {
                sessions.reset_flows(index, None, ResetReason::Shutdown);
            }
        }
        if self.exit_at.take_if(|exit_at| now >= *exit_at).is_some() {
            sessions.events.push_back(Event::Drained);
        }
    }
}
