//! The received bytes of a session's streams, from a chunk to the confirmation of its delivery.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::frame::MAX_INNER_PACKET;
use nestgate_wire::{Class, Timestamp};

use super::coalescing::UnansweredWrites;
use super::{Flow, FlowTable};
use crate::chunk::split_chunk;
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow::readable::MAX_STREAM_SLICES;
use crate::flow::stream::{Delivery, Stream};
use crate::flow_descriptor::FlowId;

/// A received stream is one-way once it has ended this many large packets without a byte from the
/// local application. A request or a response of a few packets thus never waits.
const ONE_WAY_PACKET_COUNT: u8 = 32;
/// A write costs as much as copying 100 kB, and loss makes packets short. So a busy receiver joins the
/// parts of a one-way stream's chunk, up to this many bytes per second of its batch time: 64 kB at 8 ms
/// (`journal/fast-path-uploads.md`).
const COMBINED_BYTES_PER_S: f32 = 8e6;

/// When a driver reports which of the bytes that it has written are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// As soon as they are.
    Immediate,
    /// At the session's request, which precedes its next report. The sender learns nothing sooner.
    Deferred,
}

/// The streams whose confirmation or whose write waits for the next report.
#[derive(Default)]
pub(super) struct DeferredStreams {
    flows: Vec<FlowId>,
    /// The bytes that were consumed with [`Confirmation::Deferred`].
    byte_count: u64,
    /// A one-way stream's write may wait while it has fewer bytes than this.
    combined_length: usize,
    /// Whether the report that is due has waited for the driver already.
    is_requested: bool,
}

impl DeferredStreams {
    fn insert(&mut self, id: FlowId, stream: &mut Stream) {
        if !std::mem::replace(&mut stream.awaits_report, true) {
            self.flows.push(id);
        }
    }
}

impl Flow {
    /// Nothing waits in a payment, or before an end of stream or a reset.
    fn may_await_report(&self) -> bool {
        matches!(self.profile.class, Class::Video | Class::Bulk)
            && !self.stream.is_receive_finished()
            && self.peer_abort.is_none()
    }

    /// Gives the driver what has waited for a report.
    pub(super) fn resume_driver(&self, id: FlowId, events: &mut VecDeque<SessionEvent>) {
        events.push_back(SessionEvent::ConfirmationRequested(id));
        if self.stream.readable.get_length() > 0 {
            events.push_back(SessionEvent::Readable(id));
        }
    }
}

impl FlowTable {
    /// Takes the chunks of one packet of video or bulk. See [`DatagramHeader::Chunks`] for `is_drained`.
    ///
    /// [`DatagramHeader::Chunks`]: crate::message::DatagramHeader::Chunks
    pub(crate) fn receive_chunks(
        &mut self,
        now: Timestamp,
        mut chunks: Bytes,
        is_drained: bool,
    ) -> Result<(), ProtocolError> {
        let is_large = chunks.len() > MAX_INNER_PACKET;
        while !chunks.is_empty() {
            let (id, offset, data) = split_chunk(&mut chunks)?;
            self.add_chunk(now, id, offset, data, is_large && !is_drained && chunks.is_empty())?;
        }
        Ok(())
    }

    /// Takes a chunk from a subflow. After [`SessionEvent::Readable`], the stream keeps the chunk's packet
    /// until its bytes are consumed or [`release_packets`](Self::release_packets) is called.
    pub(crate) fn receive_chunk(
        &mut self,
        now: Timestamp,
        id: FlowId,
        offset: u64,
        data: Bytes,
    ) -> Result<(), ProtocolError> {
        self.add_chunk(now, id, offset, data, false)
    }

    /// A chunk that `is_cut` has ended a large packet, and probably continues in the next one.
    fn add_chunk(
        &mut self,
        now: Timestamp,
        id: FlowId,
        offset: u64,
        data: Bytes,
        is_cut: bool,
    ) -> Result<(), ProtocolError> {
        if id == FlowId::CONTROL {
            self.control.receive(id, offset, data)?;
            return self.read_control_messages(now);
        }
        if !self.is_local(id) && id.0 > self.highest_remote_id {
            self.check_flow_count()?;
            self.flows.entry(id).or_insert_with(|| Flow::new(now));
        }
        let length = data.len();
        let Some(flow) = self.flows.get_mut(&id) else { return Ok(()) };
        if flow.is_aborted && flow.opening.is_none() {
            return Ok(());
        }
        let previous_count =
            if flow.is_awaiting_answer() { 0 } else { flow.stream.large_packet_count };
        flow.stream.large_packet_count = previous_count.saturating_add(is_cut.into());
        flow.unanswered = UnansweredWrites::default();
        let received_offset = flow.stream.get_received_offset();
        let new_count = flow.stream.receive(id, offset, data)?;
        self.counters[flow.profile.class as usize].stream_bytes_duplicated +=
            (length - new_count) as u64;
        let event = SessionEvent::Readable(id);
        if flow.opening.is_none() {
            flow.stream.readable.release_packets();
        } else if flow.stream.get_received_offset() > received_offset {
            let can_wait = is_cut
                && previous_count >= ONE_WAY_PACKET_COUNT
                && flow.stream.readable.get_length() < self.deferred_streams.combined_length
                && flow.may_await_report();
            if can_wait {
                self.deferred_streams.insert(id, &mut flow.stream);
            } else if self.events.back() != Some(&event) {
                self.events.push_back(event);
            }
        }
        self.add_buffered_bytes(new_count);
        Ok(())
    }

    /// The bytes that are next in order, and whether the end of stream follows them.
    pub fn peek_stream(&self, id: FlowId) -> Option<([&[u8]; MAX_STREAM_SLICES], bool)> {
        let stream = &self.flows.get(&id)?.stream;
        Some((stream.readable.get_slices(), stream.is_receive_finished()))
    }

    /// Whether a stream has bytes in order that the driver has not consumed.
    pub fn has_readable_bytes(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.stream.readable.get_length() > 0)
    }

    /// Copies the unconsumed bytes of a stream out of their packets.
    pub fn release_packets(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.stream.readable.release_packets();
        }
    }

    /// Removes bytes that the driver has written to the application.
    pub fn consume_stream(&mut self, id: FlowId, length: usize) -> Confirmation {
        let Some(flow) = self.flows.get_mut(&id) else { return Confirmation::Immediate };
        let length = flow.stream.consume(length);
        self.buffered_bytes -= length;
        if !flow.may_await_report() {
            return Confirmation::Immediate;
        }
        self.deferred_streams.byte_count += length as u64;
        self.deferred_streams.insert(id, &mut flow.stream);
        Confirmation::Deferred
    }

    /// Whether the next report may acknowledge further bytes or an end of stream.
    pub(crate) fn has_unannounced_deliveries(&self) -> bool {
        !self.unannounced.is_empty() || !self.deferred_streams.flows.is_empty()
    }

    /// The most bytes that the next report acknowledges.
    pub(crate) fn count_unannounced_bytes(&self) -> u64 {
        self.unannounced_bytes.max(self.deferred_streams.byte_count)
    }

    /// Call it when a report is due, with this end's `batch_time`. Returns whether that report first waits
    /// for the driver to handle [`SessionEvent::ConfirmationRequested`], which it does only once.
    pub(crate) fn request_confirmations(&mut self, batch_time: Duration) -> bool {
        let deferred = &mut self.deferred_streams;
        deferred.combined_length = (batch_time.as_secs_f32() * COMBINED_BYTES_PER_S) as usize;
        if std::mem::take(&mut deferred.is_requested) || deferred.flows.is_empty() {
            return false;
        }
        for id in deferred.flows.drain(..) {
            if let Some(flow) = self.flows.get_mut(&id) {
                flow.stream.awaits_report = false;
                flow.resume_driver(id, &mut self.events);
            }
        }
        (deferred.byte_count, deferred.is_requested) = (0, true);
        true
    }

    /// Records that the application's host has `offset` bytes, and the end of stream if `finished`.
    pub fn confirm_delivery(&mut self, id: FlowId, offset: u64, finished: bool) {
        let Some(Flow { stream, profile, peer_abort, window, .. }) =
            self.flows.get_mut(&id).map(Box::as_mut)
        else {
            return;
        };
        let offset = offset.min(stream.get_consumed_offset());
        let is_finished =
            finished && stream.is_receive_finished() && offset == stream.get_received_offset();
        let delivered = Delivery { offset, is_finished };
        if delivered > stream.delivered {
            if stream.delivered == stream.announced {
                self.unannounced.push(id);
            }
            window.record_peer_delivery(
                self.advanced_at,
                (offset - stream.delivered.offset) as usize,
            );
            self.unannounced_bytes += offset - stream.delivered.offset;
            self.counters[profile.class as usize].stream_bytes_delivered +=
                offset - stream.delivered.offset;
            stream.delivered = delivered;
            if peer_abort.is_some() {
                self.complete_abort(id);
            }
        }
    }
}
