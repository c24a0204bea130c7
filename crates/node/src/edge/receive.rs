//! The receive stage of a worker: from segments to whole packets of a session.

use nestgate_proxy::{Confirmation, FlowId, SegmentJoiner, is_direct_packet};
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Class, Timestamp};

use super::SessionTable;
use crate::{FlowHandle, StreamView};

/// The incomplete packets of all sessions, and the complete ones that streams still refer to.
#[derive(Default)]
pub(super) struct ReceiveStage {
    /// By session index.
    joiners: Vec<SegmentJoiner>,
    /// The streams that have become readable since the latest `advance`, with their sessions.
    readable: Vec<(usize, FlowId)>,
}

impl ReceiveStage {
    /// Discards the state at `index`, where a session has begun or ended.
    pub(super) fn reset_session(&mut self, index: usize) {
        self.joiners.resize_with(self.joiners.len().max(index + 1), SegmentJoiner::default);
        self.joiners[index] = SegmentJoiner::default();
    }

    pub(super) fn record_readable(&mut self, index: usize, id: FlowId) {
        self.readable.push((index, id));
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

    /// Prefetches what [`prefetch_packet`](Self::prefetch_packet) reads.
    pub(crate) fn prefetch_joiner(&self, index: usize, path: usize) {
        self.receive_stage.joiners[index].prefetch_entry(path);
    }

    /// Prefetches what [`receive_packet`](Self::receive_packet) touches for a segment of `length` bytes.
    pub(crate) fn prefetch_packet(&mut self, index: usize, path: usize, length: usize) {
        if self.receive_stage.joiners[index].prefetch_buffer(path, length) {
            self.peers[index].session.prefetch_stream_state(path);
        }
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
        confirmation
    }

    /// Copies the bytes that the driver has not taken out of their packets.
    pub(super) fn release_packets(&mut self) {
        for (index, id) in self.receive_stage.readable.drain(..) {
            if let Some(peer) = self.peers.get_mut(index) {
                peer.session.flows.release_packets(id);
            }
        }
    }
}
