//! The call stage of a worker: datagrams between applications and direct packets, without a turn of
//! their sessions.

use bytes::BytesMut;
use nestgate_flow::Direction;
use nestgate_proxy::{DirectInput, FlowSummary, InnerPacket, ReceivedDatagram, Side};
use nestgate_wire::{GatewayId, MAX_REALTIME_AGE, Timestamp};

use super::SessionTable;
use crate::{DatagramId, DatagramOutcome, Event, FlowHandle, Refusal};

/// The bytes of each buffer in which consecutive direct packets are decrypted.
const RECEIVE_BUFFER_SIZE: usize = 8 << 10;

#[derive(Default)]
pub(super) struct CallStage {
    /// The sessions with queued voice. An index can occur twice.
    ready: Vec<usize>,
    send_buffer: Vec<u8>,
    /// It is used again once the driver has dropped the payloads that point into it.
    receive_buffer: BytesMut,
}

impl CallStage {
    pub(super) fn poll_timeout(&self) -> Timestamp {
        if self.ready.is_empty() { Timestamp::MAX } else { Timestamp::ZERO }
    }
}

impl<State> SessionTable<State> {
    /// Takes a direct packet from `path`.
    pub(super) fn receive_direct_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        path: usize,
        packet: &[u8],
    ) {
        let buffer = &mut self.call_stage.receive_buffer;
        if !buffer.try_reclaim(packet.len()) {
            *buffer = BytesMut::with_capacity(RECEIVE_BUFFER_SIZE);
        }
        buffer.extend_from_slice(packet);
        let peer = &mut self.peers[index];
        peer.session.set_host_clock(self.host_clock);
        match peer.session.handle_direct_packet(now, path, buffer.split()) {
            DirectInput::Message => return self.schedule_work(now, index),
            DirectInput::Datagram(handle, datagram) => {
                self.events.push_back(make_datagram_event(FlowHandle(handle), datagram))
            }
            DirectInput::Dropped => {}
        }
        self.schedule_decision(now, index);
    }

    /// See [`Edge::confirm_datagram`](crate::Edge::confirm_datagram).
    pub(super) fn confirm_datagram(
        &mut self,
        now: Timestamp,
        DatagramId { flow, sequence }: DatagramId,
        outcome: DatagramOutcome,
    ) {
        let is_expired = match outcome {
            DatagramOutcome::Delivered => false,
            DatagramOutcome::Expired => true,
            DatagramOutcome::Lost => return,
        };
        let Some((index, _)) = self.calls.find_flow(flow) else { return };
        self.calls.record_arrival(flow, is_expired);
        if self.peers[index].session.confirm_datagram(sequence, is_expired) {
            self.schedule_work(now, index);
        }
    }

    /// See [`Edge::send_datagram`](crate::Edge::send_datagram).
    pub(super) fn send_datagram(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        received_at: Timestamp,
        traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let (index, id) = self.calls.find_flow(flow).ok_or(Refusal::NoPath)?;
        let peer = &mut self.peers[index];
        let get_tuple = || {
            let FlowSummary { opening, opened_locally, .. } = peer.session.flows.get_summary(id)?;
            Some((Direction { shop: None, is_from_shop: opened_locally }, opening.tuple))
        };
        // Such a datagram expires, and is reported to its sender.
        let can_overtake = self.flow_table.can_overtake(now, peer.id, get_tuple);
        let received_at = if can_overtake { received_at - MAX_REALTIME_AGE } else { received_at };
        let result = peer.session.send_datagram(now, id, received_at, traffic_class, payload);
        self.calls.record_datagram(now, flow, peer);
        match result {
            Ok(()) if self.side == Side::Shop => {
                peer.datagrams_expire_at = now + MAX_REALTIME_AGE;
                self.traffic.record_datagram(flow, true, payload.len());
            }
            Ok(()) => {}
            Err(_) => self.calls.record_loss(flow),
        }
        if peer.session.has_queued_calls() {
            self.call_stage.ready.push(index);
        } else {
            self.schedule_work(now, index);
        }
        Ok(result?)
    }

    /// Sends the queued voice of all sessions. It leaves to the send stage what cannot leave at once.
    pub(super) fn run_call_stage(
        &mut self,
        now: Timestamp,
        emit: &mut impl FnMut(GatewayId, &State, InnerPacket<'_>),
    ) {
        let mut ready = std::mem::take(&mut self.call_stage.ready);
        for index in ready.drain(..) {
            if !self.peers.contains(index) {
                continue;
            }
            self.schedule_decision(now, index);
            let peer = &mut self.peers[index];
            peer.session.set_host_clock(self.host_clock);
            let send_at =
                peer.session.send_calls(now, &mut self.call_stage.send_buffer, |packet| {
                    emit(peer.id, &peer.state, packet)
                });
            if send_at < Timestamp::MAX {
                self.schedule_send(now, index, send_at);
            }
        }
        self.call_stage.ready = ready;
    }
}

pub(super) fn make_datagram_event(flow: FlowHandle, datagram: ReceivedDatagram) -> Event {
    let ReceivedDatagram { sequence, deadline, traffic_class, payload, .. } = datagram;
    let datagram_id = DatagramId { flow, sequence };
    Event::Datagram { flow, deadline, traffic_class, payload, datagram_id }
}
