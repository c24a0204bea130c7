//! The received bytes of a session's streams, from a chunk to the confirmation of its delivery.

use bytes::Bytes;
use nestgate_wire::{Class, Timestamp};

use super::coalescing::UnansweredWrites;
use super::{Flow, FlowTable};
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow::readable::MAX_STREAM_SLICES;
use crate::flow::stream::Delivery;
use crate::flow_descriptor::FlowId;

/// When a driver reports which of the bytes that it has written are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// As soon as they are.
    Immediate,
    /// At the session's request, which precedes its next report. The sender learns nothing sooner.
    Deferred,
}

/// The streams with [`Confirmation::Deferred`] since the latest report.
#[derive(Default)]
pub(super) struct DeferredConfirmations {
    flows: Vec<FlowId>,
    byte_count: u64,
    /// Whether the report that is due has waited for the driver already.
    is_requested: bool,
}

impl FlowTable {
    /// Takes a chunk from a subflow. After [`SessionEvent::Readable`], the stream keeps the chunk's packet
    /// until its bytes are consumed or [`release_packets`](Self::release_packets) is called.
    pub(crate) fn receive_chunk(
        &mut self,
        now: Timestamp,
        id: FlowId,
        offset: u64,
        data: Bytes,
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
        flow.unanswered = UnansweredWrites::default();
        let received_offset = flow.stream.get_received_offset();
        let new_count = flow.stream.receive(id, offset, data)?;
        self.counters[flow.profile.class as usize].stream_bytes_duplicated +=
            (length - new_count) as u64;
        let event = SessionEvent::Readable(id);
        if flow.opening.is_none() {
            flow.stream.readable.release_packets();
        } else if flow.stream.get_received_offset() > received_offset
            && self.events.back() != Some(&event)
        {
            self.events.push_back(event);
        }
        self.add_buffered_bytes(new_count);
        Ok(())
    }

    /// The bytes that are next in order, and whether the end of stream follows them.
    pub fn peek_stream(&self, id: FlowId) -> Option<([&[u8]; MAX_STREAM_SLICES], bool)> {
        let stream = &self.flows.get(&id)?.stream;
        Some((stream.readable.get_slices(), stream.is_receive_finished()))
    }

    /// Copies the unconsumed bytes of a stream out of their packets.
    pub fn release_packets(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.stream.readable.release_packets();
        }
    }

    /// Removes bytes that the driver has written to the application. The confirmation of a payment, or
    /// of bytes that precede an end of stream or a reset, is never deferred.
    pub fn consume_stream(&mut self, id: FlowId, length: usize) -> Confirmation {
        let Some(flow) = self.flows.get_mut(&id) else { return Confirmation::Immediate };
        let length = flow.stream.consume(length);
        self.buffered_bytes -= length;
        let is_elastic = matches!(flow.profile.class, Class::Video | Class::Bulk);
        if !is_elastic || flow.stream.is_receive_finished() || flow.peer_abort.is_some() {
            return Confirmation::Immediate;
        }
        self.deferred_confirmations.byte_count += length as u64;
        if !std::mem::replace(&mut flow.stream.is_confirmation_deferred, true) {
            self.deferred_confirmations.flows.push(id);
        }
        Confirmation::Deferred
    }

    /// Whether the next report may acknowledge further bytes or an end of stream.
    pub(crate) fn has_unannounced_deliveries(&self) -> bool {
        !self.unannounced.is_empty() || !self.deferred_confirmations.flows.is_empty()
    }

    /// The most bytes that the next report acknowledges.
    pub(crate) fn count_unannounced_bytes(&self) -> u64 {
        self.unannounced_bytes.max(self.deferred_confirmations.byte_count)
    }

    /// Call it when a report is due. Returns whether that report first waits for the driver to handle
    /// [`SessionEvent::ConfirmationRequested`], which it does only once.
    pub(crate) fn request_confirmations(&mut self) -> bool {
        let deferred = &mut self.deferred_confirmations;
        if std::mem::take(&mut deferred.is_requested) || deferred.flows.is_empty() {
            return false;
        }
        for id in deferred.flows.drain(..) {
            if let Some(flow) = self.flows.get_mut(&id) {
                flow.stream.is_confirmation_deferred = false;
                self.events.push_back(SessionEvent::ConfirmationRequested(id));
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
