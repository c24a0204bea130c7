//! The state of a stream, as a new process receives it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Delivery, Stream};
use crate::flow::reassembler::Reassembler;
use crate::flow::send_buffer::SendBuffer;

#[derive(Serialize, Deserialize)]
pub(crate) struct StreamState {
    unacknowledged: Piece,
    /// The parts of `unacknowledged` that the peer is not known to hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unsent: Vec<Range<u64>>,
    /// The length of the last of those, if it waits for room in the window.
    #[serde(skip_serializing_if = "Option::is_none")]
    withheld_length: Option<usize>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_send_finished: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_finish_acknowledged: bool,
    readable: Piece,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    out_of_order: Vec<Piece>,
    #[serde(skip_serializing_if = "Option::is_none")]
    final_length: Option<u64>,
    delivered: Delivery,
    announced: Delivery,
}

#[derive(Serialize, Deserialize)]
struct Piece {
    offset: u64,
    bytes: Bytes,
}

impl Stream {
    pub(crate) fn export_state(&self) -> StreamState {
        let mut unacknowledged = Vec::with_capacity(self.send.get_length());
        self.send.copy_range(self.send.get_start()..self.send.get_end(), &mut unacknowledged);
        let readable = self.readable.get_slices().concat();
        let pieces = self.reassembler.iter_pieces();
        StreamState {
            unacknowledged: Piece { offset: self.send.get_start(), bytes: unacknowledged.into() },
            unsent: self.send.iter_unsent().collect(),
            withheld_length: Some(self.send.get_withheld_length()).filter(|&length| length > 0),
            is_send_finished: self.is_send_finished,
            is_finish_acknowledged: self.is_finish_acknowledged,
            readable: Piece { offset: self.get_consumed_offset(), bytes: readable.into() },
            out_of_order: pieces.map(|(offset, bytes)| Piece { offset, bytes }).collect(),
            final_length: self.final_length,
            delivered: self.delivered,
            announced: self.announced,
        }
    }
}

impl From<StreamState> for Stream {
    fn from(state: StreamState) -> Self {
        let StreamState { unacknowledged, readable, .. } = state;
        let mut held_length = readable.bytes.len();
        let mut reassembler = Reassembler::new(readable.offset + held_length as u64);
        for Piece { offset, bytes } in state.out_of_order {
            held_length += reassembler.insert(offset, bytes, drop);
        }
        let mut send =
            SendBuffer::from_parts(unacknowledged.offset, &unacknowledged.bytes, state.unsent);
        send.restore_withheld(state.withheld_length.unwrap_or(0));
        Self {
            send,
            is_send_finished: state.is_send_finished,
            is_finish_acknowledged: state.is_finish_acknowledged,
            is_scheduled: false,
            reassembler,
            readable: Vec::from(readable.bytes).into(),
            held_length,
            final_length: state.final_length,
            delivered: state.delivered,
            announced: state.announced,
            awaits_report: false,
            large_packet_count: 0,
        }
    }
}
