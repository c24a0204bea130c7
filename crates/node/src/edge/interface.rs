//! The [`Edge`] interface, which is the same for shops and connectors.

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_flow::{AllowedPacket, FlowKey};
use nestgate_proxy::{DatagramRefusal, FlowOpening};
use nestgate_wire::{Class, FlowTuple, GatewayId, HostClock, ResetReason, Timestamp};

use super::datagram_flows::is_tracked_opening;
use super::{RefusalCause, SessionTable};
use crate::payment_monitor::{Payload, PaymentEvent};
use crate::policy_agent::PolicyAgent;
use crate::{
    Confirmation, DatagramId, DatagramOutcome, Edge, EdgeState, FlowHandle, FlowRecord,
    FlowRequest, Gateway, HandoverError, PacketHeaders, Refusal, ResourceBudget, StreamView,
};

/// What differs between a shop and a connector in the implementation of [`Edge`].
pub(crate) trait EdgeRole: Gateway {
    /// What the role keeps about the peer of each session.
    type PeerState: 'static;

    fn get_sessions(&self) -> &SessionTable<Self::PeerState>;

    fn get_sessions_mut(&mut self) -> &mut SessionTable<Self::PeerState>;

    fn get_policy_agent(&mut self) -> &mut PolicyAgent;

    /// Returns the index of the session for a local application's new flow.
    fn find_session(&mut self, now: Timestamp, key: &FlowKey) -> Result<usize, Refusal>;

    /// Whether a new flow could use more than one far gateway.
    fn has_alternative(&self, _key: &FlowKey) -> bool {
        false
    }

    /// Returns the index of the session for a local application's routed packet, and its flow.
    fn resolve_packet(
        &mut self,
        now: Timestamp,
        headers: &PacketHeaders,
    ) -> Result<(usize, AllowedPacket), Refusal>;

    fn export_role_state(&mut self) -> EdgeState;

    /// Takes all of `state` except the policy.
    fn import_role_state(&mut self, now: Timestamp, state: EdgeState);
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
        Self {
            transport,
            tuple,
            dscp,
            opener_group: None,
            forward_client: None,
            has_alternative: false,
        }
    }
}

/// Like [`EdgeRole::resolve_packet`], and records a denial in the packet's tracked flow.
fn resolve_local_packet(
    role: &mut impl EdgeRole,
    now: Timestamp,
    headers: &PacketHeaders,
) -> Result<(usize, AllowedPacket), Refusal> {
    let result = role.resolve_packet(now, headers);
    if let Err(Refusal::Denied) = result {
        role.get_sessions_mut().deny_local_packet(now, headers);
    }
    result
}

/// Returns the index of the session for a new flow. A datagram flow can continue a tracked one.
fn select_session(
    role: &mut impl EdgeRole,
    now: Timestamp,
    request: FlowRequest,
) -> Result<usize, Refusal> {
    let opening = request.into();
    if is_tracked_opening(&opening)
        && let (index, AllowedPacket { required_peer: Some(_), .. }) =
            resolve_local_packet(role, now, &request.into())?
    {
        return Ok(index);
    }
    role.find_session(now, &FlowKey::from_opening(&opening))
}

fn open_flow(
    role: &mut impl EdgeRole,
    now: Timestamp,
    request: FlowRequest,
    opening: FlowOpening,
) -> Result<FlowHandle, Refusal> {
    let has_alternative = role.has_alternative(&FlowKey::from_opening(&opening));
    let opening = FlowOpening { has_alternative, ..opening };
    let index = select_session(role, now, request);
    let flow = index.and_then(|index| role.get_sessions_mut().open_flow(now, index, opening));
    if flow == Err(Refusal::Denied) {
        let cause = RefusalCause::Denied;
        role.get_sessions_mut().refusals.record_refusal(cause, None, &opening);
    }
    flow
}

impl<Role: EdgeRole> Edge for Role {
    fn open_flow(&mut self, now: Timestamp, request: FlowRequest) -> Result<FlowHandle, Refusal> {
        let roster = self.get_sessions().flow_table.get_roster();
        let opener = roster.and_then(|roster| roster.find_by_address(request.tuple.source.ip()));
        let opener_group = opener.map(|shop| nestgate_policy::hash_group(&shop.group));
        let opening = FlowOpening { opener_group, ..request.into() };
        open_flow(self, now, request, opening)
    }

    fn open_forwarded_flow(
        &mut self,
        now: Timestamp,
        request: FlowRequest,
        client: IpAddr,
    ) -> Result<FlowHandle, Refusal> {
        open_flow(
            self,
            now,
            request,
            FlowOpening { forward_client: Some(client), ..request.into() },
        )
    }

    fn set_budget(&mut self, budget: Arc<ResourceBudget>) {
        self.get_sessions_mut().budget = budget;
    }

    fn get_socket_buffer_size(&mut self, flow: FlowHandle) -> Option<usize> {
        let (flows, id) = self.get_sessions_mut().find_flow_mut(flow)?;
        flows.get_socket_buffer_size(id)
    }

    fn request_socket_buffer(&mut self, flow: FlowHandle, size: usize) {
        if let Some((flows, id)) = self.get_sessions_mut().find_flow_mut(flow) {
            flows.request_socket_buffer(id, size);
        }
    }

    fn check_pending_stream(&mut self, now: Timestamp, flow: FlowHandle) {
        if let Some((index, opening)) = self.get_sessions_mut().find_unreachable_opening(flow)
            && self.find_session(now, &FlowKey::from_opening(&opening)) != Ok(index)
        {
            self.reset_flow(now, flow, ResetReason::PeerLost);
        }
    }

    fn confirm_connection(&mut self, _now: Timestamp, flow: FlowHandle, dscp: u8) {
        self.get_sessions_mut()
            .update_flow(flow, |session, id| session.flows.confirm_connection(id, dscp));
    }

    fn abort_stream(&mut self, _now: Timestamp, flow: FlowHandle, is_drained: bool) {
        self.get_sessions_mut()
            .update_flow(flow, |session, id| session.flows.abort_stream(id, is_drained));
    }

    fn forward_abort(&mut self, flow: FlowHandle) -> bool {
        self.get_sessions_mut()
            .find_flow_mut(flow)
            .is_some_and(|(flows, id)| flows.forward_abort(id))
    }

    fn reset_flow(&mut self, _now: Timestamp, flow: FlowHandle, reason: ResetReason) {
        self.get_sessions_mut()
            .update_flow(flow, |session, id| session.flows.reset_flow(id, reason));
    }

    fn get_flow_class(&mut self, flow: FlowHandle) -> Option<Class> {
        self.get_sessions_mut().find_flow_mut(flow).and_then(|(flows, id)| flows.get_class(id))
    }

    fn find_retryable_tuple(&self, flow: FlowHandle) -> Option<FlowTuple> {
        let sessions = self.get_sessions();
        let (index, id) = *sessions.flows.get(&flow)?;
        let opening = sessions.peers[index].session.flows.get_opening(id)?;
        opening.has_alternative.then_some(opening.tuple)
    }

    fn find_flow_opener(&self, flow: FlowHandle) -> Option<(GatewayId, IpAddr)> {
        let sessions = self.get_sessions();
        let (index, id) = *sessions.flows.get(&flow)?;
        let peer = &sessions.peers[index];
        Some((peer.id, peer.session.flows.get_opening(id)?.get_source().ip()))
    }

    fn is_stream_one_way(&mut self, flow: FlowHandle) -> bool {
        self.get_sessions_mut().find_flow_mut(flow).is_some_and(|(flows, id)| flows.is_one_way(id))
    }

    fn poll_write_capacity(&mut self, flow: FlowHandle) -> usize {
        self.get_sessions_mut()
            .find_flow_mut(flow)
            .map_or(0, |(flows, id)| flows.poll_write_capacity(id))
    }

    fn write_stream_from(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        self.get_sessions_mut().write_stream_from(now, flow, source, max_length)
    }

    fn mark_out_of_band(&mut self, flow: FlowHandle) {
        self.get_sessions_mut().update_flow(flow, |session, id| session.flows.mark_out_of_band(id));
    }

    fn finish_stream(&mut self, now: Timestamp, flow: FlowHandle) {
        self.get_sessions_mut().record_stream_event(now, flow, PaymentEvent::Finished);
        self.get_sessions_mut().update_flow(flow, |session, id| session.flows.finish_stream(id));
    }

    fn is_finish_acknowledged(&mut self, flow: FlowHandle) -> bool {
        let flow = self.get_sessions_mut().find_flow_mut(flow);
        flow.is_some_and(|(flows, id)| flows.is_finish_acknowledged(id))
    }

    fn peek_stream(&self, flow: FlowHandle) -> StreamView<'_> {
        self.get_sessions().peek_stream(flow).unwrap_or_default()
    }

    fn consume_stream(&mut self, flow: FlowHandle, length: usize) -> Confirmation {
        if length > 0 {
            let event = PaymentEvent::Received(Payload { length, end_sequence: None });
            self.get_sessions_mut().record_stream_event(Timestamp::ZERO, flow, event);
        }
        self.get_sessions_mut().consume_stream(flow, length)
    }

    fn confirm_delivery(&mut self, now: Timestamp, flow: FlowHandle, offset: u64, finished: bool) {
        self.get_sessions_mut().pass_confirmation(now, flow, |session, id| {
            session.flows.confirm_delivery(id, offset, finished)
        });
    }

    fn send_datagram(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        received_at: Timestamp,
        traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        self.get_sessions_mut().send_datagram(now, flow, received_at, traffic_class, payload)
    }

    fn has_datagram_path(&self, flow: FlowHandle) -> bool {
        let sessions = self.get_sessions();
        let entry = sessions.flows.get(&flow);
        entry.is_some_and(|&(index, id)| sessions.peers[index].session.has_datagram_path(id))
    }

    fn confirm_datagram(
        &mut self,
        now: Timestamp,
        datagram_id: DatagramId,
        outcome: DatagramOutcome,
    ) {
        self.get_sessions_mut().confirm_datagram(now, datagram_id, outcome);
    }

    fn send_ip_segments(
        &mut self,
        now: Timestamp,
        packet: &[u8],
        layout: Option<crate::SegmentLayout>,
    ) -> Result<(), Refusal> {
        let headers = self.get_sessions_mut().parse_local_packet(packet);
        let (index, routed) = resolve_local_packet(self, now, &headers.ok_or(Refusal::Denied)?)?;
        self.get_sessions_mut().send_ip_packet(now, index, &routed, packet, layout)
    }

    fn discard_routed_packets(&mut self) {
        let sessions = self.get_sessions_mut();
        sessions.list_indexes().into_iter().for_each(|it| sessions.discard_routed_packets(it));
    }

    fn record_routed_drops(&mut self, packet_count: u64) {
        self.get_sessions_mut().counters[Class::Bulk as usize].routed_packets_dropped +=
            packet_count;
    }

    fn is_routed(&mut self, now: Timestamp, request: FlowRequest) -> bool {
        self.resolve_packet(now, &request.into()).is_ok_and(|(_, it)| !it.is_realtime())
    }

    fn has_routed_flow(&self, now: Timestamp, headers: &PacketHeaders) -> bool {
        self.get_sessions().has_routed_flow(now, headers)
    }

    fn is_reply_flow(&self, now: Timestamp, flow: FlowHandle) -> bool {
        self.get_sessions().is_reply_flow(now, flow)
    }

    fn report_closed_port(&mut self, now: Timestamp, flow: FlowHandle) {
        self.get_sessions_mut().report_closed_port(now, flow);
    }

    fn set_batch_time(&mut self, batch_time: Duration) {
        self.get_sessions_mut().batch_time = batch_time;
    }

    fn set_host_clock(&mut self, clock: HostClock) {
        self.get_sessions_mut().host_clock = clock;
    }

    fn export_state(&mut self) -> Result<EdgeState, HandoverError> {
        Ok(self.export_role_state())
    }

    fn import_state(&mut self, now: Timestamp, state: EdgeState) -> Result<(), HandoverError> {
        if let Some(policy) = &state.policy {
            self.get_policy_agent().import_policy(policy)?;
        }
        self.import_role_state(now, state);
        Ok(())
    }

    fn iter_flow_records(&self) -> Box<dyn Iterator<Item = FlowRecord> + '_> {
        Box::new(self.get_sessions().iter_flow_records())
    }
}
