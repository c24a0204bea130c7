//! Authorizes the flows of all sessions, and maps them to the handles and events of the driver.

use nestgate_proxy::{
    FlowId, FlowOpening, FlowProfile, FlowSummary, FlowTable, Session, SessionEvent, Side,
};
use nestgate_wire::{Class, FlowEnd, ResetReason, Timestamp, Transport};

use super::call_stage::make_datagram_event;
use super::calls::CallLog;
use super::reopening::DetachedStream;
use super::{RefusalCause, SessionTable};
use crate::budget_exemption::{find_exempt_class, is_exempt};
use crate::payment_monitor::PaymentEvent;
use crate::{Event, FlowHandle, FlowRecord, Refusal};
use nestgate_flow::FlowKey;

impl<State> SessionTable<State> {
    pub(crate) fn open_flow(
        &mut self,
        now: Timestamp,
        index: usize,
        opening: FlowOpening,
    ) -> Result<FlowHandle, Refusal> {
        if self.is_unlisted || self.is_refused_by_drain(now, &opening) {
            return Err(Refusal::Draining);
        }
        let (key, profile) =
            self.authorize_opening(now, index, &opening, true).ok_or(Refusal::Denied)?;
        // With this DSCP, a far gateway that does not know the flow gives it the same class.
        let opening = FlowOpening { dscp: key.dscp, ..opening };
        let id = self.peers[index].session.flows.open_flow(now, opening, profile);
        let id = id.map_err(|limit| {
            self.record_refused_flow(now, &key, profile.class);
            let peer = Some(&*self.peers[index].name);
            self.refusals.record_refusal(RefusalCause::Limit(limit), peer, &opening);
            Refusal::LimitReached
        })?;
        self.track_opening(now, index, &opening, &key, true);
        let handle = self.register_flow(index, id, &opening, profile.class);
        self.record_stream_event(now, handle, PaymentEvent::Opened);
        self.schedule_session(index);
        Ok(handle)
    }

    /// The session index and the opening of a stream that waits for an unreachable gateway.
    pub(crate) fn find_unreachable_opening(
        &self,
        flow: FlowHandle,
    ) -> Option<(usize, FlowOpening)> {
        let (index, id) = *self.flows.get(&flow)?;
        let opening = self.peers[index].session.flows.get_pending_opening(id)?;
        (!self.is_reachable(index)).then_some((index, opening))
    }

    /// Whether the session at `index` has a subflow and a working path.
    pub(super) fn is_reachable(&self, index: usize) -> bool {
        self.peers[index].is_reachable()
    }

    /// The index of the service of a flow in the session at `index`. A datagram flow can have been
    /// opened again by its other end.
    pub(crate) fn find_service(&self, index: usize, flow: &FlowSummary) -> Option<usize> {
        let key = FlowKey::from_opening(&flow.opening);
        let decide = |key| self.decide_flow(index, &key, flow.opened_locally);
        Some(decide(key).or_else(|| decide(key.into_reply(key.dscp)))?.service)
    }

    /// Why a new policy ends a flow of the session at `index`. A stream that has no answer yet is
    /// opened again, because only its connector may have left its service. So is one that an
    /// unlisted connector ends with `Shutdown`.
    pub(super) fn select_denial_reason(&self, index: usize, flow: &FlowSummary) -> ResetReason {
        let is_pending = self.peers[index].session.flows.get_pending_opening(flow.flow).is_some();
        let key = FlowKey::from_opening(&flow.opening);
        let is_allowed = || self.decide_flow(index, &key, true).is_some();
        if self.is_unlisted {
            ResetReason::Shutdown
        } else if is_pending && self.side == Side::Shop && is_allowed() {
            ResetReason::PeerLost
        } else {
            ResetReason::Denied
        }
    }

    pub(crate) fn is_lossy_call(&self, index: usize, flow: FlowId) -> bool {
        self.peers[index].handles.get(&flow).is_some_and(|handle| self.calls.is_lossy(*handle))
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

    /// Like [`update_flow`](Self::update_flow), for a confirmation of delivery.
    pub(crate) fn pass_confirmation(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        confirm: impl FnOnce(&mut Session, FlowId),
    ) {
        if let Some(&(index, id)) = self.flows.get(&flow) {
            self.pass_input(now, index, |peer| confirm(&mut peer.session, id));
        }
    }

    /// The table and identifier of an open flow, for calls that give the session no work.
    pub(crate) fn find_flow_mut(&mut self, flow: FlowHandle) -> Option<(&mut FlowTable, FlowId)> {
        self.flows.get(&flow).map(|&(index, id)| (&mut self.peers[index].session.flows, id))
    }

    pub(crate) fn iter_flow_records(&self) -> impl Iterator<Item = FlowRecord> {
        self.peers.iter().flat_map(|(_, peer)| {
            let summaries = peer.session.flows.iter_summaries();
            summaries.filter_map(|summary| {
                let handle = *peer.handles.get(&summary.flow)?;
                Some(peer.make_record(&summary, handle, None, self.calls.get_quality(handle)))
            })
        })
    }

    pub(super) fn authorize(
        &self,
        index: usize,
        key: &FlowKey,
        is_local: bool,
    ) -> Option<FlowProfile> {
        let (classifier, carrier) = (self.get_classifier(index)?, self.get_carrier(index));
        let profile =
            classifier.authorize_flow(key, self.is_from_shop(is_local), carrier.connector)?;
        Some(self.apply_budget_exemption(index, key, profile))
    }

    /// The flow table does not cache this, because it depends on the uplinks of the session at `index`.
    pub(super) fn apply_budget_exemption(
        &self,
        index: usize,
        key: &FlowKey,
        profile: FlowProfile,
    ) -> FlowProfile {
        let Some(classifier) = is_exempt(key).then(|| self.get_classifier(index)).flatten() else {
            return profile;
        };
        let (policy, uplinks) = (classifier.policy, &self.peers[index].uplinks);
        let class = find_exempt_class(profile.class, policy, classifier.lan.group, uplinks);
        FlowProfile { class: class.unwrap_or(profile.class), ..profile }
    }

    fn register_flow(
        &mut self,
        index: usize,
        id: FlowId,
        opening: &FlowOpening,
        class: Class,
    ) -> FlowHandle {
        let is_datagram_flow = opening.transport == Transport::Udp;
        let slot = if is_datagram_flow { self.calls.find_vacant_slot() } else { 0 };
        let handle = FlowHandle::new(self.next_handle, slot);
        self.next_handle += 1;
        self.bind_handle(handle, index, id, opening, class);
        handle
    }

    pub(super) fn bind_handle(
        &mut self,
        handle: FlowHandle,
        index: usize,
        id: FlowId,
        opening: &FlowOpening,
        class: Class,
    ) {
        self.flows.insert(handle, (index, id));
        self.peers[index].handles.insert(id, handle);
        if opening.transport == Transport::Udp {
            let (peer, is_shop) = (&mut self.peers[index], self.side == Side::Shop);
            peer.session.flows.set_datagram_handle(id, handle.0);
            let shop = if is_shop { &self.name } else { &peer.name };
            let log = (class == Class::Voice)
                .then(|| CallLog::new(peer.id, shop, is_shop, opening.tuple));
            self.calls.add_flow(handle, index, id, log);
        }
    }

    pub(super) fn handle_events(&mut self, index: usize) {
        while let Some(event) = self.peers[index].session.poll_event() {
            let event = self.translate_event(index, event);
            if let Some(Event::DatagramUndelivered { flow, .. }) = event {
                self.calls.record_loss(flow);
            }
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
            SessionEvent::Renumbered(previous_id, id) => {
                let handle = peer.handles.remove(&previous_id)?;
                peer.handles.insert(id, handle);
                self.flows.insert(handle, (index, id));
                return None;
            }
            SessionEvent::Connected(id, dscp) => {
                let flow = *peer.handles.get(&id)?;
                self.record_stream_event(Timestamp::ZERO, flow, PaymentEvent::Connected);
                Event::StreamConnected { flow, dscp }
            }
            SessionEvent::Readable(id) => {
                self.receive_stage.record_readable(index, id);
                Event::StreamReadable(*peer.handles.get(&id)?)
            }
            SessionEvent::ConfirmationRequested(id) => {
                Event::ConfirmationRequested(*peer.handles.get(&id)?)
            }
            SessionEvent::OutOfBand(id, offset) => {
                Event::StreamOutOfBand { flow: *peer.handles.get(&id)?, offset }
            }
            SessionEvent::Writable(id) => Event::StreamWritable(*peer.handles.get(&id)?),
            SessionEvent::SocketBufferResized(id, size) => {
                Event::SocketBufferResized { flow: *peer.handles.get(&id)?, size }
            }
            SessionEvent::Detached { summary, reason, bytes, is_finished } => {
                let handle = peer.handles.remove(&summary.flow)?;
                self.flows.remove(&handle);
                let opening = summary.opening;
                if reason == ResetReason::LimitReached {
                    self.refusals.record_refusal(RefusalCause::Reset, Some(&peer.name), &opening);
                }
                let record = peer.make_record(&summary, handle, Some(FlowEnd::Reset(reason)), None);
                let stream = DetachedStream { record, opening, bytes, is_finished };
                self.reopenings.detached.push(stream);
                return None;
            }
            SessionEvent::Closed(summary, end) => {
                let handle = peer.handles.remove(&summary.flow)?;
                self.flows.remove(&handle);
                self.reopenings.retries.remove(&handle);
                if summary.opening.transport == Transport::Udp {
                    let carrier = (peer.id, peer.datagrams_expire_at);
                    let direction = self.get_direction(index, summary.opened_locally);
                    self.flow_table.close_datagram_flow(
                        direction,
                        summary.opening.tuple,
                        end,
                        carrier,
                    );
                }
                let peer = &self.peers[index];
                if let FlowEnd::Reset(reason) = end {
                    tracing::debug!(peer = peer.name, flow = handle.0, %reason, "flow reset");
                }
                if end == FlowEnd::Reset(ResetReason::LimitReached) {
                    self.refusals.record_refusal(
                        RefusalCause::Reset,
                        Some(&peer.name),
                        &summary.opening,
                    );
                }
                let call = self.calls.remove_flow(handle);
                Event::FlowClosed(Box::new(peer.make_record(&summary, handle, Some(end), call)))
            }
            SessionEvent::Datagram(datagram) => {
                make_datagram_event(*peer.handles.get(&datagram.flow)?, datagram)
            }
            SessionEvent::Undelivered(datagram) => Event::DatagramUndelivered {
                flow: *peer.handles.get(&datagram.flow)?,
                length: datagram.length,
                payload_prefix: datagram.payload_prefix,
            },
            SessionEvent::Routed { packet, segment_size } => Event::IpPacket {
                segment_size,
                is_reply: self.accept_ip_packet(index, &packet, segment_size)?.is_reply,
                packet,
            },
            SessionEvent::RoutedOpened(opening) => {
                self.handle_routed_opening(index, opening);
                return None;
            }
            SessionEvent::RoutedExpired(quote) => Event::PacketUndelivered { quote },
            SessionEvent::Attached(attachment) => {
                peer.new_attachment = Some(attachment);
                return None;
            }
        })
    }

    fn handle_opening(&mut self, index: usize, id: FlowId, opening: FlowOpening) -> Option<Event> {
        // After an outage, an opening can arrive together with its timeout.
        self.peers[index].session.flows.get_class(id)?;
        let now = self.peers[index].session.get_receive_time();
        let authorized = self.authorize_opening(now, index, &opening, false);
        if self.is_unlisted || self.is_refused_by_drain(now, &opening) {
            self.peers[index].session.flows.reset_flow(id, ResetReason::Shutdown);
            return None;
        }
        let peer = &mut self.peers[index];
        let result = authorized.ok_or(RefusalCause::Denied).and_then(|(key, profile)| {
            peer.session.flows.accept_flow(id, profile).map_err(RefusalCause::Limit)?;
            Ok((key, profile))
        });
        match result {
            Ok((key, profile)) => {
                self.track_opening(now, index, &opening, &key, false);
                let (transport, tuple) = (opening.transport, opening.tuple);
                Some(Event::FlowOpened {
                    flow: self.register_flow(index, id, &opening, profile.class),
                    transport,
                    tuple,
                    class: profile.class,
                    dscp: opening.dscp,
                })
            }
            Err(cause) => {
                let reason = if authorized.is_some() {
                    ResetReason::LimitReached
                } else {
                    ResetReason::Denied
                };
                self.refusals.record_refusal(cause, Some(&peer.name), &opening);
                peer.session.flows.reset_flow(id, reason);
                None
            }
        }
    }
}
