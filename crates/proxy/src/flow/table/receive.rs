//! The received bytes of a session's streams, from a chunk to the confirmation of its delivery.

use bytes::Bytes;
use nestgate_wire::Timestamp;

use super::coalescing::UnansweredWrites;
use super::{Flow, FlowTable};
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow::stream::Delivery;
use crate::flow_descriptor::FlowId;

impl FlowTable {
    /// Takes a chunk from a subflow.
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
        if flow.stream.get_received_offset() > received_offset
            && flow.opening.is_some()
            && self.events.back() != Some(&event)
        {
            self.events.push_back(event);
        }
        self.add_buffered_bytes(new_count);
        Ok(())
    }

    /// The bytes that are next in order, and whether the end of stream follows them.
    pub fn peek_stream(&self, id: FlowId) -> Option<([&[u8]; 2], bool)> {
        let stream = &self.flows.get(&id)?.stream;
        Some((stream.readable.as_slices().into(), stream.is_receive_finished()))
    }

    /// Removes bytes that the driver has written to the application.
    pub fn consume_stream(&mut self, id: FlowId, length: usize) {
        self.buffered_bytes -=
            self.flows.get_mut(&id).map_or(0, |flow| flow.stream.consume(length));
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
