//! The bytes that local applications write to a session's streams.

use std::io::{self, Read};

use super::FlowTable;
use super::reopening::Reopening;
use super::round_robin::schedule_flow;
use crate::flow_descriptor::FlowId;
use crate::message::ControlMessage;

impl FlowTable {
    /// Appends bytes, at most the write capacity, to a stream.
    pub fn write_stream(&mut self, id: FlowId, mut data: &[u8]) {
        let length = data.len();
        // The only error is a closed stream.
        _ = self.write_stream_from(id, &mut data, length);
    }

    /// Reads at most `max_length` bytes, which must not exceed the write capacity, from `source` straight into
    /// a stream's buffer. Returns the result of that one vectored read, or `WouldBlock` if the stream
    /// is closed.
    pub fn write_stream_from(
        &mut self,
        id: FlowId,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        let flow = self.flows.get_mut(&id).filter(|flow| !flow.stream.is_send_finished);
        let flow = flow.ok_or(io::ErrorKind::WouldBlock)?;
        let is_withheld = flow.window.credit > 0 || flow.stream.send.get_withheld_length() > 0;
        let length = flow.stream.send.read_withheld(source, max_length)?;
        if length == 0 {
            return Ok(0);
        }
        flow.window.credit = flow.window.credit.saturating_sub(length);
        if !is_withheld {
            flow.stream.send.release_withheld(length);
        }
        self.counters[flow.profile.class as usize].stream_bytes_accepted += length as u64;
        let id = self.release_opening(id);
        // A writer whose window is full cannot add to the bytes that would wait.
        let is_blocked = self.is_one_way(id) && self.get_write_capacity(id) == 0;
        if let Some(flow) = self.flows.get_mut(&id)
            && (!self.coalescer.defer_write(self.advanced_at, id, flow, length) || is_blocked)
        {
            schedule_flow(&mut self.schedules, id, flow);
        }
        self.expect_burst(id, length);
        self.add_buffered_bytes(length);
        Ok(length)
    }

    /// Makes the next byte urgent. The stream sends no further bytes until the peer knows that.
    pub fn mark_out_of_band(&mut self, id: FlowId) {
        let id = self.release_opening(id);
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.window.add_out_of_band_mark();
            // The marks are not kept.
            flow.reopening = Reopening::Impossible;
            let offset = flow.stream.send.get_end();
            self.send_control(ControlMessage::Urgent { flow: id, offset });
        }
    }

    /// Ends the local application's bytes.
    pub fn finish_stream(&mut self, id: FlowId) {
        let id = self.release_opening(id);
        if let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.stream.is_send_finished) {
            flow.stream.is_send_finished = true;
            let length = flow.stream.send.get_end();
            self.send_control(ControlMessage::Finish { flow: id, length });
        }
    }

    /// The bytes of a stream that the peer has acknowledged. The end of stream counts as one.
    pub fn get_acknowledged_length(&self, id: FlowId) -> Option<u64> {
        let stream = &self.flows.get(&id)?.stream;
        Some(stream.send.get_start() + u64::from(stream.is_finish_acknowledged))
    }

    /// Whether the peer has acknowledged a stream's end.
    pub fn is_finish_acknowledged(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.stream.is_finish_acknowledged)
    }
}
