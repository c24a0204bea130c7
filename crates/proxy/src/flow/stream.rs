//! Both directions of one reliable flow.

mod handover;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::handover::StreamState;
use crate::error::ProtocolError;
use crate::flow::readable::ReadableBytes;
use crate::flow::reassembler::Reassembler;
use crate::flow::send_buffer::SendBuffer;
use crate::flow_descriptor::FlowId;

/// The most unacknowledged bytes of a flow. A sender keeps bytes until they are delivered, so this
/// also bounds the receiver. It covers 70 Mbit/s while a loss on a 600 ms path is repaired.
pub(crate) const FLOW_WINDOW: usize = 10 << 20;
/// The most out-of-order pieces of a flow: its window in pieces of 100 bytes.
const MAX_PIECES: usize = FLOW_WINDOW / 100;

/// What the application host's receive queue has received of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub(crate) offset: u64,
    /// Whether it has the end of stream.
    pub(crate) is_finished: bool,
}

#[derive(Default)]
pub(crate) struct Stream {
    pub(crate) send: SendBuffer,
    /// Whether the local application has ended its bytes.
    pub(crate) is_send_finished: bool,
    pub(crate) is_finish_acknowledged: bool,
    /// Whether the flow is in its class's round-robin queue.
    pub(crate) is_scheduled: bool,

    reassembler: Reassembler,
    /// Bytes in order that the driver has not consumed.
    pub(crate) readable: ReadableBytes,
    /// All bytes held for the application, in order or not.
    held_length: usize,
    final_length: Option<u64>,
    pub(crate) delivered: Delivery,
    /// The value of `delivered` that the sender was last told.
    pub(crate) announced: Delivery,
    /// Whether its confirmation or its write waits for the next report.
    pub(crate) awaits_report: bool,
    /// The large packets that its chunks have ended since the local application last wrote.
    pub(crate) large_packet_count: u8,
}

impl Stream {
    pub(crate) fn get_received_offset(&self) -> u64 {
        self.reassembler.get_offset()
    }

    pub(crate) fn get_consumed_offset(&self) -> u64 {
        self.get_received_offset() - self.readable.get_length() as u64
    }

    pub(crate) fn get_held_length(&self) -> usize {
        self.held_length
    }

    /// The bytes of both buffers, and those that wait in the socket's send queue.
    pub(crate) fn get_memory(&self) -> usize {
        let spare_capacity = self.readable.get_spare_capacity();
        let socket_length = (self.get_consumed_offset() - self.delivered.offset) as usize;
        self.send.get_length() + self.held_length + spare_capacity + socket_length
    }

    /// Whether every byte up to the end of stream has arrived.
    pub(crate) fn is_receive_finished(&self) -> bool {
        self.final_length == Some(self.get_received_offset())
    }

    /// Whether both directions are delivered to their ends, and the sender has been told.
    pub(crate) fn is_complete(&self) -> bool {
        self.is_finish_acknowledged && self.announced.is_finished
    }

    /// Takes received bytes, and returns how many were new.
    pub(crate) fn receive(
        &mut self,
        flow: FlowId,
        offset: u64,
        data: Bytes,
    ) -> Result<usize, ProtocolError> {
        let limit = self
            .final_length
            .unwrap_or(u64::MAX)
            .min(self.get_consumed_offset() + FLOW_WINDOW as u64);
        let end = offset.saturating_add(data.len() as u64);
        if end > limit {
            return Err(ProtocolError::DataBeyondLimit { flow, offset: end, limit });
        }
        if self.reassembler.get_piece_count() > MAX_PIECES {
            return Err(ProtocolError::TooManyPieces { limit: MAX_PIECES });
        }
        let new_count = self.reassembler.insert(offset, data, |it| self.readable.push_slice(it));
        self.held_length += new_count;
        Ok(new_count)
    }

    pub(crate) fn set_final_length(
        &mut self,
        flow: FlowId,
        length: u64,
    ) -> Result<(), ProtocolError> {
        let received_offset = self.get_received_offset();
        if length < received_offset || self.final_length.replace(length).is_some() {
            return Err(ProtocolError::InvalidEnd { flow, length, received_offset });
        }
        Ok(())
    }

    /// Removes at most `length` readable bytes, and returns their number.
    pub(crate) fn consume(&mut self, length: usize) -> usize {
        let length = self.readable.consume(length);
        self.held_length -= length;
        length
    }
}
