//! Fills one QUIC packet with chunks of flows.

use std::cell::Cell;

use bytes::{Buf, Bytes};
use nestgate_wire::{Timestamp, encode_record};

use crate::chunk::{bound_header_length, encode_chunk_header};
use crate::flow::table::FlowTable;
use crate::flow_descriptor::FlowId;
use crate::message::DatagramHeader;
use crate::quic::subflow::{SentChunk, Subflow};
use crate::quic::subflow_set::reinject;

/// A chunk shorter than this is not worth its header.
const MIN_CHUNK: usize = 32;
/// Unused bytes before a DATAGRAM frame. quinn copies the frame to a few bytes past the start of
/// another page-aligned buffer, and at that distance `rep movsb` is several times slower on AMD Zen 3.
const FRAME_OFFSET: usize = 128;

thread_local! {
    /// The buffer of the latest DATAGRAM frame. quinn has released it by the time of
    /// the next one, so all sessions build their frames in the same cached memory.
    static FRAME_BUFFER: Cell<Bytes> = Cell::default();
}

/// Collects the chunks of one packet, and records them as in flight.
pub(super) struct ChunkWriter<'a> {
    now: Timestamp,
    subflow: &'a mut Subflow,
    bytes: Vec<u8>,
    capacity: usize,
    /// Whether the chunks go into a DATAGRAM frame instead of the subflow's stream.
    is_datagram: bool,
    /// In that frame, the index after the header, whose last byte is `is_drained`.
    header_end: usize,
}

impl<'a> ChunkWriter<'a> {
    /// Starts a packet of `packet_size` bytes on a priority subflow.
    pub(super) fn for_stream(now: Timestamp, subflow: &'a mut Subflow, packet_size: usize) -> Self {
        subflow.prefetch_connection();
        let capacity = subflow.get_stream_capacity(packet_size);
        Self { now, subflow, bytes: Vec::new(), capacity, is_datagram: false, header_end: 0 }
    }

    /// Starts a DATAGRAM frame of at most `capacity` bytes on an elastic subflow.
    pub(super) fn for_datagram(now: Timestamp, subflow: &'a mut Subflow, capacity: usize) -> Self {
        subflow.prefetch_connection();
        let mut bytes = Vec::from(FRAME_BUFFER.take());
        bytes.resize(FRAME_OFFSET, 0);
        let number = subflow.elastic.next_number;
        encode_record(&DatagramHeader::Chunks { number, is_drained: false }, &mut bytes);
        subflow.elastic.next_number += 1;
        let (header_end, capacity) = (bytes.len(), FRAME_OFFSET + capacity);
        Self { now, subflow, bytes, capacity, is_datagram: true, header_end }
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.bytes.len() + 2 * MIN_CHUNK < self.capacity
    }

    /// Whether this packet is half full and would cut a chunk of `length` bytes that fits the next one.
    pub(super) fn is_next_packet_better(&self, length: usize) -> bool {
        let room = self.capacity - self.bytes.len();
        2 * room < self.capacity && (room..self.capacity - FRAME_OFFSET).contains(&length)
    }

    /// Adds at most `max_length` bytes of `flow`, after its first `skip` unsent ones. Returns the
    /// length of the chunk with its header.
    pub(super) fn add_chunk(
        &mut self,
        flows: &mut FlowTable,
        flow: FlowId,
        skip: usize,
        max_length: usize,
    ) -> usize {
        let Some(send) = flows.get_stream_mut(flow).map(|stream| &mut stream.send) else {
            return 0;
        };
        let start = self.bytes.len();
        let header_length = bound_header_length(flow, send.get_end());
        let available_bytes = self.capacity - start - header_length;
        let Some(range) = send.take_unsent(skip, available_bytes.min(max_length)) else { return 0 };
        let length = (range.end - range.start) as usize;
        self.bytes.reserve(header_length + length);
        encode_chunk_header(flow, range.start, length, &mut self.bytes);
        send.copy_range(range.clone(), &mut self.bytes);
        let position = if self.is_datagram {
            self.bytes[self.header_end - 1] = u8::from(send.get_unsent_length() == 0);
            self.subflow.elastic.next_number
        } else {
            self.subflow.get_written_length() + self.bytes.len() as u64
        };
        self.subflow.sent_chunks.push_back(SentChunk { flow, range, position, sent_at: self.now });
        self.bytes.len() - start
    }

    /// Gives the bytes to the subflow, and returns their number.
    pub(super) fn finish(self, flows: &mut FlowTable) -> usize {
        let length = self.bytes.len();
        if self.is_datagram {
            let mut frame = Bytes::from(self.bytes);
            // An empty slice would not keep the allocation.
            FRAME_BUFFER.set(frame.slice(..1));
            frame.advance(FRAME_OFFSET);
            self.subflow.send_datagram(self.now, frame, false);
            return length - FRAME_OFFSET;
        }
        if length > 0 && !self.subflow.write_stream(self.now, self.bytes) {
            reinject(self.subflow.withdraw_chunks(), flows);
        }
        length
    }
}
