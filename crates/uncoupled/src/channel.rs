//! The inner layer: one stock QUIC connection for one class of one shop.
//!
//! Each flow is a bidirectional stream that begins with a header. A UDP flow's datagrams are QUIC
//! datagrams that begin with the identifier of its stream.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, BytesMut};
use nestgate_node::{DatagramId, Event, FlowHandle, FlowRecord, Refusal};
use nestgate_wire::{Class, FlowEnd, FlowTuple, ResetReason, Timestamp, Transport};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, Dir, StreamId, WriteError};

use crate::quic::{QuicPeer, ReadState, read_stream};

/// Room for a transport protocol and two IPv6 socket addresses.
const HEADER_LENGTH: usize = 48;
/// The limit of a flow's buffer in each direction, in addition to quinn's.
pub(crate) const FLOW_BUFFER_BYTES: usize = 128 * 1024;

pub(crate) struct Channel {
    pub(crate) quic: QuicPeer,
    pub(crate) flows: BTreeMap<FlowHandle, Flow>,
    class: Class,
    incomplete_headers: BTreeMap<StreamId, BytesMut>,
}

pub(crate) struct Flow {
    pub(crate) record: FlowRecord,
    pub(crate) unsent: BytesMut,
    pub(crate) received: BytesMut,
    /// The local application has finished sending.
    pub(crate) write_finished: bool,
    /// The end of stream follows `received`.
    pub(crate) read_finished: bool,
    /// The local application has received the end of stream.
    pub(crate) delivery_finished: bool,
    stream: StreamId,
}

impl Channel {
    pub(crate) fn new(quic: QuicPeer, class: Class) -> Self {
        Self { quic, flows: BTreeMap::new(), class, incomplete_headers: BTreeMap::new() }
    }

    pub(crate) fn open_flow(
        &mut self,
        handle: FlowHandle,
        transport: Transport,
        tuple: FlowTuple,
    ) -> Result<(), Refusal> {
        let connection = self.quic.get_connection().ok_or(Refusal::NoPath)?;
        let stream = connection.streams().open(Dir::Bi).ok_or(Refusal::LimitReached)?;
        let mut flow = Flow::new(handle, stream, self.class, transport, tuple);
        flow.record.opened_locally = true;
        flow.unsent.resize(HEADER_LENGTH, 0);
        postcard::to_slice(&(transport, tuple), &mut flow.unsent).expect("the header fits");
        self.flows.insert(handle, flow);
        Ok(())
    }

    pub(crate) fn send_datagram(
        &mut self,
        flow: FlowHandle,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let mut datagram = BytesMut::new();
        self.flows.get(&flow).ok_or(Refusal::NoPath)?.stream.encode(&mut datagram);
        datagram.extend_from_slice(payload);
        let connection = self.quic.get_connection().ok_or(Refusal::NoPath)?;
        connection.datagrams().send(datagram.freeze(), true).map_err(|_| Refusal::LimitReached)
    }

    /// Moves data between the flows and the connection. `allocate_handle` names each new flow.
    pub(crate) fn advance(
        &mut self,
        now: Timestamp,
        events: &mut VecDeque<Event>,
        allocate_handle: impl FnMut() -> FlowHandle,
    ) {
        if self.quic.advance(now) {
            self.incomplete_headers.clear();
            for mut flow in std::mem::take(&mut self.flows).into_values() {
                flow.record.end = Some(FlowEnd::Reset(ResetReason::PeerLost));
                events.push_back(Event::FlowClosed(Box::new(flow.record)));
            }
        }
        self.accept_flows(events, allocate_handle);
        let Some(connection) = self.quic.get_connection() else { return };

        while let Some(mut payload) = connection.datagrams().recv() {
            let stream = StreamId::decode(&mut payload).ok();
            if let Some((&flow, _)) = self.flows.iter().find(|(_, f)| Some(f.stream) == stream) {
                let datagram_id = DatagramId { flow, sequence: 0 };
                events.push_back(Event::Datagram {
                    traffic_class: 0,
                    flow,
                    deadline: Timestamp::MAX,
                    payload,
                    datagram_id,
                });
            }
        }

        self.flows.retain(|_, flow| {
            if flow.record.end.is_none() {
                flow.record.end = flow.transfer_bytes(connection, events);
            }
            if let Some(FlowEnd::Reset(_)) = flow.record.end {
                connection.send_stream(flow.stream).reset(0u8.into()).ok();
                connection.recv_stream(flow.stream).stop(0u8.into()).ok();
            }
            if flow.record.end.is_some() {
                events.push_back(Event::FlowClosed(Box::new(flow.record.clone())));
            }
            flow.record.end.is_none()
        });
    }

    fn accept_flows(
        &mut self,
        events: &mut VecDeque<Event>,
        mut allocate_handle: impl FnMut() -> FlowHandle,
    ) {
        let Some(connection) = self.quic.get_connection() else { return };
        while let Some(stream) = connection.streams().accept(Dir::Bi) {
            self.incomplete_headers.insert(stream, BytesMut::new());
        }
        let class = self.class;
        self.incomplete_headers.retain(|&stream, header| {
            let state = read_stream(connection, stream, header, HEADER_LENGTH);
            if header.len() < HEADER_LENGTH {
                return state == ReadState::Open;
            }
            if let Ok((transport, tuple)) = postcard::from_bytes(header) {
                let flow = allocate_handle();
                self.flows.insert(flow, Flow::new(flow, stream, class, transport, tuple));
                events.push_back(Event::FlowOpened { flow, transport, tuple, class, dscp: 0 });
            }
            false
        });
    }
}

impl Flow {
    fn new(
        handle: FlowHandle,
        stream: StreamId,
        class: Class,
        transport: Transport,
        tuple: FlowTuple,
    ) -> Self {
        let record = FlowRecord {
            call: None,
            flow: handle,
            peer: String::new(),
            opened_locally: false,
            transport,
            tuple,
            class,
            accepted_bytes: 0,
            acknowledged_bytes: 0,
            delivered_bytes: 0,
            is_request_aborted: false,
            end: None,
        };
        Self {
            record,
            unsent: BytesMut::new(),
            received: BytesMut::new(),
            write_finished: false,
            read_finished: false,
            delivery_finished: false,
            stream,
        }
    }

    /// Writes to and reads from the flow's stream. Returns how the flow ended, if it has.
    fn transfer_bytes(
        &mut self,
        connection: &mut Connection,
        events: &mut VecDeque<Event>,
    ) -> Option<FlowEnd> {
        const PEER_RESET: Option<FlowEnd> = Some(FlowEnd::Reset(ResetReason::Application));
        let mut sender = connection.send_stream(self.stream);
        if !self.unsent.is_empty() {
            match sender.write(&self.unsent) {
                Ok(length) => {
                    if self.unsent.len() >= FLOW_BUFFER_BYTES {
                        events.push_back(Event::StreamWritable(self.record.flow));
                    }
                    self.unsent.advance(length);
                }
                Err(WriteError::Blocked) => {}
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => return PEER_RESET,
            }
        }
        let is_sent = self.write_finished && self.unsent.is_empty();
        if is_sent {
            // Repeating the call has no effect.
            sender.finish().ok();
        }

        if !self.read_finished {
            let old_length = self.received.len();
            match read_stream(connection, self.stream, &mut self.received, FLOW_BUFFER_BYTES) {
                ReadState::Open => {}
                ReadState::Finished => self.read_finished = true,
                ReadState::Reset => return PEER_RESET,
            }
            if self.read_finished || self.received.len() > old_length {
                events.push_back(Event::StreamReadable(self.record.flow));
            }
        }
        (is_sent && self.delivery_finished).then_some(FlowEnd::Finished)
    }
}
