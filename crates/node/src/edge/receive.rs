//! The receive stage of a worker: from segments to whole packets of a session.

use std::collections::VecDeque;

use nestgate_proxy::{Confirmation, FlowId, SegmentJoiner, is_direct_packet, is_packet_end};
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Class, Timestamp, prefetch_value};

use super::SessionTable;
use crate::{FlowHandle, StreamView};

/// The bytes that the driver has not consumed are copied out of their packets after this many calls of
/// `advance`, or when more streams than this wait for it. A busy driver needs a few iterations.
const MAX_BORROW_ADVANCES: u64 = 16;
const MAX_BORROWING_STREAMS: usize = 128;

/// The incomplete packets of all sessions, and the complete ones that streams still refer to.
#[derive(Default)]
pub(super) struct ReceiveStage {
    /// By session index.
    joiners: Vec<SegmentJoiner>,
    /// The streams with bytes that the driver has yet to consume, oldest first.
    readable: VecDeque<ReadableStream>,
    advance_count: u64,
}

struct ReadableStream {
    session: usize,
    id: FlowId,
    /// The `advance_count` at which its bytes are copied.
    release_at: u64,
}

impl ReceiveStage {
    /// Discards the state at `index`, where a session has begun or ended.
    pub(super) fn reset_session(&mut self, index: usize) {
        self.joiners.resize_with(self.joiners.len().max(index + 1), SegmentJoiner::default);
        self.joiners[index] = SegmentJoiner::default();
    }

    pub(super) fn record_readable(&mut self, index: usize, id: FlowId) {
        let release_at = self.advance_count + MAX_BORROW_ADVANCES;
        self.readable.push_back(ReadableStream { session: index, id, release_at });
    }

    /// Records that a stream holds no packet. The driver serves streams in about their order.
    fn record_drained(&mut self, index: usize, id: FlowId) {
        let mut oldest = self.readable.iter().take(MAX_BORROWING_STREAMS);
        if let Some(position) = oldest.position(|it| (it.session, it.id) == (index, id)) {
            self.readable.remove(position);
        }
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.joiners.iter_mut().for_each(|joiner| joiner.remove_expired(now));
    }
}

impl<State> SessionTable<State> {
    /// Takes an inner packet or a segment. Returns whether the session has had a packet. If not,
    /// none of its state was touched.
    pub(crate) fn receive_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        header: RelayHeader,
        payload: &[u8],
    ) -> bool {
        self.realtime_packet_count += u64::from(header.realtime);
        let RelayHeader { path, class, .. } = header;
        if class == Class::Payment && is_direct_packet(payload) {
            self.receive_direct_packet(now, index, path, payload);
            return true;
        }
        let joiner = &mut self.receive_stage.joiners[index];
        let Some(packet) = joiner.insert(now, path, payload) else { return false };
        self.pass_input(now, index, |peer| peer.session.handle_packet(now, path, class, packet));
        true
    }

    /// The first step of the prefetches for [`receive_packet`](Self::receive_packet).
    pub(crate) fn prefetch_packet_state(&self, index: usize, header: RelayHeader, payload: &[u8]) {
        let is_direct = is_direct_packet(payload);
        if !is_direct {
            self.receive_stage.joiners[index].prefetch_entry(header.path);
        }
        if is_packet_end(payload) {
            let session = &self.peers[index].session;
            session.prefetch_header();
            session.prefetch_packet_state(header.path, header.class, is_direct);
        }
    }

    /// The second step.
    pub(crate) fn prefetch_packet_data(
        &mut self,
        index: usize,
        header: RelayHeader,
        payload: &[u8],
    ) {
        let is_direct = is_direct_packet(payload);
        if !is_direct {
            self.receive_stage.joiners[index].prefetch_buffer(header.path, payload.len());
        }
        if is_packet_end(payload) {
            self.peers[index].session.prefetch_packet_keys(header.path, header.class, is_direct);
        }
    }

    /// The first step of the prefetches for a signal of `path`.
    pub(crate) fn prefetch_signal_state(&self, index: usize, path: usize) {
        let peer = &self.peers[index];
        prefetch_value(&peer.state);
        prefetch_value(&peer.selector);
        peer.session.prefetch_header();
        peer.session.prefetch_signal_state(path);
    }

    pub(super) fn peek_stream(&self, flow: FlowHandle) -> Option<StreamView<'_>> {
        let (index, id) = *self.flows.get(&flow)?;
        let (slices, finished) = self.peers[index].session.flows.peek_stream(id)?;
        Some(StreamView { slices, finished })
    }

    pub(super) fn consume_stream(&mut self, flow: FlowHandle, length: usize) -> Confirmation {
        let Some(&(index, id)) = self.flows.get(&flow) else { return Confirmation::Immediate };
        let session = &mut self.peers[index].session;
        let confirmation = session.flows.consume_stream(id, length);
        self.turn_timers.set_timer(index, session.get_turn_time());
        if !session.flows.has_readable_bytes(id) {
            self.receive_stage.record_drained(index, id);
        }
        confirmation
    }

    /// Copies the bytes that the driver has not taken in time out of their packets.
    pub(super) fn release_packets(&mut self) {
        let ReceiveStage { readable, advance_count, .. } = &mut self.receive_stage;
        *advance_count += 1;
        let expired_count =
            readable.iter().take_while(|it| it.release_at <= *advance_count).count();
        let excess_count = readable.len().saturating_sub(MAX_BORROWING_STREAMS);
        for stream in readable.drain(..expired_count.max(excess_count)) {
            if let Some(peer) = self.peers.get_mut(stream.session) {
                peer.session.flows.release_packets(stream.id);
            }
        }
    }
}
