//! The send stage of a worker: which session sends next, and when.

use std::io::{self, Read};

use nestgate_proxy::InnerPacket;
use nestgate_wire::packet::Priority;
use nestgate_wire::{GatewayId, Timestamp};

use super::SessionTable;
use crate::FlowHandle;
use crate::payment_monitor::{Payload, PaymentEvent};
use crate::work_queue::WorkQueue;

/// What a visit of a session costs beyond the bytes that it sends, in bytes that take as long.
const SESSION_COST: usize = 4096;
/// The cost of the visits in one `advance` of sessions without urgent data: about 0.6 ms of work.
const ADVANCE_BUDGET: usize = 384 << 10;
/// The worker is short of CPU time once this many calls in a row have left sessions waiting. Fewer
/// clear the backlog of a pause.
const MAX_INCOMPLETE_ADVANCES: u32 = 128;

/// The sessions that have packets to send.
#[derive(Default)]
pub(super) struct SendStage {
    queue: WorkQueue,
    /// The sessions with payments, voice or control messages to send. It has no timers.
    urgent_queue: WorkQueue,
    buffer: Vec<u8>,
    /// The consecutive calls of `advance` that have left sessions in `queue`.
    incomplete_count: u32,
}

impl SendStage {
    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.queue.poll_timeout().min(self.urgent_queue.poll_timeout())
    }
}

impl<State> SessionTable<State> {
    /// See [`Edge::write_stream_from`](crate::Edge::write_stream_from).
    pub(super) fn write_stream_from(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        let &(index, id) = self.flows.get(&flow).ok_or(io::ErrorKind::WouldBlock)?;
        let result = self.peers[index].session.write_stream_from(now, id, source, max_length);
        let send_at = self.peers[index].session.get_send_time();
        self.schedule_send(now, index, send_at);
        // The write can have changed the flow's identifier.
        self.handle_events(index);
        if let Ok(length @ 1..) = result {
            let payload = Payload { length, end_sequence: None };
            self.record_stream_event(now, flow, PaymentEvent::Sent(payload));
        }
        result
    }

    /// Lets the session at `index` send at `send_at` or earlier.
    pub(super) fn schedule_send(&mut self, now: Timestamp, index: usize, send_at: Timestamp) {
        if send_at > now {
            self.send_stage.queue.set_timer(index, send_at);
        } else if self.peers[index].session.has_urgent_data() {
            self.send_stage.urgent_queue.mark_ready(index);
        } else {
            self.send_stage.queue.mark_ready(index);
        }
    }

    /// Lets the sessions with urgent data send. With [`Priority::Elastic`], a bounded number of the
    /// others follows.
    pub(super) fn run_send_stage(
        &mut self,
        now: Timestamp,
        lowest_priority: Priority,
        emit: &mut impl FnMut(GatewayId, &State, InnerPacket<'_>),
    ) {
        while let Some(index) = self.send_stage.urgent_queue.pop_ready() {
            self.prefetch_sessions(now, &self.send_stage.urgent_queue);
            self.send_packets(now, index, Priority::Urgent, emit);
        }
        if lowest_priority == Priority::Urgent {
            return;
        }
        self.send_stage.queue.expire_timers(now);
        let mut cost = 0;
        while cost < ADVANCE_BUDGET
            && let Some(index) = self.send_stage.queue.pop_ready()
        {
            self.prefetch_sessions(now, &self.send_stage.queue);
            if self.send_stage.incomplete_count >= MAX_INCOMPLETE_ADVANCES
                && let Some(peer) = self.peers.get_mut(index)
            {
                peer.session.record_cpu_shortage(now);
            }
            cost += SESSION_COST + self.send_packets(now, index, Priority::Elastic, emit);
        }
        let SendStage { queue, incomplete_count, .. } = &mut self.send_stage;
        *incomplete_count = queue.get_ready(0).map_or(0, |_| incomplete_count.saturating_add(1));
        self.send_stage.queue.discard_stale_timers();
    }

    /// Takes the next step of the prefetches for each of the first three sessions in `queue`.
    fn prefetch_sessions(&self, now: Timestamp, queue: &WorkQueue) {
        let get_peer = |position| self.peers.get(queue.get_ready(position)?);
        if let Some(peer) = get_peer(0) {
            peer.session.prefetch_send_data(now);
        }
        if let Some(peer) = get_peer(1) {
            peer.session.prefetch_send_state(now);
        }
        if let Some(peer) = get_peer(2) {
            peer.session.prefetch_header();
        }
    }

    /// Returns the bytes that the session has sent.
    fn send_packets(
        &mut self,
        now: Timestamp,
        index: usize,
        lowest_priority: Priority,
        emit: &mut impl FnMut(GatewayId, &State, InnerPacket<'_>),
    ) -> usize {
        let (Some(peer), mut byte_count) = (self.peers.get_mut(index), 0) else { return 0 };
        if lowest_priority == Priority::Elastic
            && let Some(send_at) = peer.session.send_segments(now, |packet| {
                byte_count += packet.payload.len();
                emit(peer.id, &peer.state, packet)
            })
        {
            self.send_stage.queue.replace_timer(index, send_at);
            return byte_count;
        }
        self.run_due_turn(now, index);
        let peer = &mut self.peers[index];
        let send_at = peer.session.send_packets(
            now,
            lowest_priority,
            self.batch_time,
            &mut self.send_stage.buffer,
            |packet| {
                byte_count += packet.payload.len();
                emit(peer.id, &peer.state, packet)
            },
        );
        self.send_stage.queue.replace_timer(index, send_at);
        self.handle_events(index);
        byte_count
    }
}
