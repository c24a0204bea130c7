//! The call stage of a session: datagrams in both directions, which need no turn.

use bytes::{Bytes, BytesMut};
use nestgate_wire::{Class, Timestamp, split_record};

use super::Session;
use crate::datagram::{DatagramRefusal, ReceivedDatagram};
use crate::event::SessionEvent;
use crate::flow_descriptor::{FlowId, FlowProfile};
use crate::message::{ApplicationHeader, DatagramHeader};
use crate::packet::InnerPacket;
use crate::quic::subflow::Incoming;
use crate::quic::subflow_set::SubflowIndex;

/// The most datagrams and fragments that wait for the opening of their flow, about 350 kB: a camera's
/// first keyframe.
const MAX_EARLY_DATAGRAMS: usize = 256;

/// What a direct packet has brought.
pub enum DirectInput {
    /// Nothing: it was a copy, or not authentic.
    Dropped,
    /// A datagram, with the [handle](crate::FlowTable::set_datagram_handle) of its flow. It has caused
    /// no event, and moved no timer.
    Datagram(u64, ReceivedDatagram),
    /// Input like that of [`Session::handle_packet`].
    Message,
}

impl Session {
    /// Queues a datagram that the kernel received at `received_at`. `traffic_class` holds its DSCP
    /// and ECN bits. Call [`send_calls`](Self::send_calls) before the next
    /// [`send_packets`](Self::send_packets).
    pub fn send_datagram(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        received_at: Timestamp,
        traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), DatagramRefusal> {
        self.record_payload(now);
        let profile = self.flows.refresh_datagram_flow(now, flow).ok_or(DatagramRefusal::NoPath)?;
        let class = profile.class;
        let path = self.find_datagram_path(profile).ok_or(DatagramRefusal::NoPath);
        let result = path.and_then(|path| {
            if class != Class::Voice {
                self.wake_pinned_path(class);
            }
            if !self.check_queue_headroom(class, self.datagrams.get_queued_bytes(class))
                && self.datagrams.is_flow_queued(class, flow)
            {
                return Err(DatagramRefusal::QueueFull);
            }
            self.datagrams.push(now, flow, profile, received_at, traffic_class, payload)?;
            if profile.realtime {
                self.request_keyframe_rate(now, class, path);
            }
            Ok(())
        });
        let counters = &mut self.datagrams.outcomes.counters[class as usize];
        result.inspect_err(|_| counters.datagrams_refused += 1)
    }

    /// Whether [`send_datagram`](Self::send_datagram) would find a path for `flow`.
    pub fn has_datagram_path(&self, flow: FlowId) -> bool {
        self.flows.get_sending_profile(flow).and_then(|it| self.find_datagram_path(it)).is_some()
    }

    /// Whether [`send_calls`](Self::send_calls) has work.
    pub fn has_queued_calls(&self) -> bool {
        self.datagrams.has_queued(Class::Voice)
    }

    /// Passes the queued voice datagrams and their copies to `emit`, unless a decision or other packets
    /// must precede them. Returns when [`send_packets`](Self::send_packets) must follow.
    pub fn send_calls(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
        emit: impl FnMut(InnerPacket<'_>),
    ) -> Timestamp {
        // The opening of a flow precedes its first datagram.
        let is_steady = !self.needs_turn && self.flows.control.send.get_unsent_length() == 0;
        let pinned = self.adjusted_routes.pinned[Class::Voice as usize];
        let mut send_at = now;
        if let Some(path) = pinned.filter(|_| is_steady) {
            let mut scheduler = self.make_scheduler(now, buffer, emit);
            scheduler.send_between_visits(|scheduler| scheduler.send_calls(path));
            send_at = scheduler.timeout;
        }
        if self.has_queued_calls() {
            self.wake_pinned_path(Class::Voice);
            return now;
        }
        if self.datagrams.outcomes.undelivered.is_empty() { send_at } else { now }
    }

    /// Takes an urgent packet from `path` for which [`is_direct_packet`](crate::is_direct_packet) holds.
    pub fn handle_direct_packet(
        &mut self,
        now: Timestamp,
        path: usize,
        packet: BytesMut,
    ) -> DirectInput {
        self.receive_direct_packet(now, path, Class::Voice, packet)
    }

    pub(super) fn receive_direct_packet(
        &mut self,
        now: Timestamp,
        path: usize,
        class: Class,
        mut packet: BytesMut,
    ) -> DirectInput {
        let Some(&generation) = packet.last() else { return DirectInput::Dropped };
        packet.truncate(packet.len() - 1);
        let subflow = self.subflows.find(SubflowIndex::new(path, class), generation);
        let Some((frame, follows_gap)) = subflow.and_then(|it| it.open_direct_packet(packet))
        else {
            return DirectInput::Dropped;
        };
        // The turn measures the loss.
        self.needs_turn |= follows_gap && class < Class::Video;
        if let Ok((Some(DatagramHeader::Application(header)), payload)) = split_record(&frame) {
            self.received_at = now;
            let header_length = frame.len() - payload.len();
            return match self.receive_datagram(now, header, frame.slice(header_length..)) {
                Some((handle, datagram)) => DirectInput::Datagram(handle, datagram),
                None => DirectInput::Dropped,
            };
        }
        let result = self.handle_incoming(now, path, class, generation, Incoming::Datagram(frame));
        result.unwrap_or_else(|error| self.handle_protocol_error(error));
        DirectInput::Message
    }

    /// Records that a received datagram was delivered, or had expired. Returns whether that can have
    /// changed the [time of the next turn](Self::get_turn_time).
    pub fn confirm_datagram(&mut self, sequence: u64, expired: bool) -> bool {
        if !expired {
            self.add_error_credit();
        }
        self.peer.receipts.record(sequence, expired)
    }

    /// The local datagrams of video that were delivered or refused.
    pub fn count_video_datagrams(&self) -> u64 {
        let sent = &self.datagrams.outcomes.counters[Class::Video as usize];
        let shed_count = self.flows.counters[Class::Video as usize].datagrams_refused;
        sent.datagrams_delivered + sent.datagrams_refused + shed_count
    }

    /// Takes a datagram from a QUIC packet.
    pub(super) fn handle_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) {
        if let Some((_, datagram)) = self.receive_datagram(now, header, payload) {
            self.flows.events.push_back(SessionEvent::Datagram(datagram));
        }
    }

    /// Call it after each item of input, so that a later datagram cannot pass those that waited.
    pub(super) fn release_early_datagrams(&mut self, now: Timestamp) {
        if self.peer.early_datagrams.is_empty() {
            return;
        }
        let is_open = |(header, _): &mut (ApplicationHeader, Bytes)| {
            !self.flows.is_opening_pending(header.flow)
        };
        let released: Vec<_> = self.peer.early_datagrams.extract_if(.., is_open).collect();
        for (header, payload) in released {
            self.handle_datagram(now, header, payload);
        }
    }

    /// Returns a datagram that is complete, new and in order, with the handle of its flow.
    fn receive_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) -> Option<(u64, ReceivedDatagram)> {
        // The opening travels on the control flow, so a datagram can overtake it.
        if self.flows.datagram_flows.find(header.flow).is_none()
            && self.flows.is_opening_pending(header.flow)
        {
            if self.peer.early_datagrams.len() < MAX_EARLY_DATAGRAMS {
                self.peer.early_datagrams.push((header, Bytes::copy_from_slice(&payload)));
            }
            return None;
        }
        let (handle, payload) = self.flows.receive_datagram(now, header, payload)?;
        let datagram = self.datagrams.make_received(header, payload);
        self.plan_clock_sample(now, datagram.deadline);
        Some((handle, datagram))
    }

    fn find_datagram_path(&self, profile: FlowProfile) -> Option<usize> {
        let path = self.routes.pinned[profile.class as usize];
        path.filter(|&path| !profile.realtime || self.routes.realtime_capable[path])
    }
}
