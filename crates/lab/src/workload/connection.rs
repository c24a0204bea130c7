//! One end of a TCP connection: it writes and verifies payload, and records what happens.

use std::io;
use std::time::Duration;

use nestgate_wire::{Class, Timestamp};

use super::batch::BatchBuilder;
use super::payload::{Pattern, STREAM_HEADER_BYTES, StreamHeader};
use super::{Context, SocketId, State, Step};
use crate::history::{ApplicationEvent, ConnectionEvent, Progress, Record};
use crate::scenario::Service;

/// An opener waits this long after an error before it connects again.
pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Reads or writes of video and bulk flows that are closer than this share a history entry.
const MERGE_GAP: Duration = Duration::from_millis(20);
/// One read or write loop moves at most this much, so that a fast flow cannot starve timers.
const MAX_BYTES_PER_CALL: u64 = 512 * 1024;
/// The first write of a loop generates at least this much. Each further write doubles it.
const MIN_WRITE_BYTES: usize = 2048;
/// The size of the stream header, for offsets.
const HEADER_BYTES: u64 = STREAM_HEADER_BYTES as u64;

/// An accepted connection whose header has not arrived yet.
pub(super) struct PendingConnection {
    socket: SocketId,
    bytes: [u8; STREAM_HEADER_BYTES],
    length: usize,
}

impl PendingConnection {
    pub(super) fn new(socket: SocketId) -> Self {
        Self { socket, bytes: [0; STREAM_HEADER_BYTES], length: 0 }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) -> Step {
        while self.length < self.bytes.len() {
            match context.sockets.read(self.socket, &mut self.bytes[self.length..]) {
                Ok(length @ 1..) => self.length += length,
                Err(error) if is_blocked(&error) => return Step::Wait(Timestamp::MAX),
                Ok(0) => return self.reject(context, "a stream ended before its header"),
                Err(_) => {
                    if self.length > 0 {
                        let (host, bytes) = (context.state.host, self.bytes[..self.length].into());
                        context.state.records.push(Record::IncompleteHeader { host, bytes });
                    }
                    context.close(self.socket);
                    return Step::Done;
                }
            }
        }
        let state = &context.state;
        let Some(header) = StreamHeader::parse(&self.bytes).filter(|header| {
            state.is_local(header.flow)
                && !state.is_opener(header.flow)
                && state.plan.flows[header.flow].service == Service::Reliable
        }) else {
            return self.reject(context, "a stream's header names no flow of this host");
        };
        let now = context.get_time();
        let mut connection = Connection::new(context.state, self.socket, header);
        connection.record(context.state, ConnectionEvent::Accepted(now));
        connection.count_read(context.state, now, STREAM_HEADER_BYTES);
        Step::Serve(Box::new(connection))
    }

    fn reject(&self, context: &mut Context<'_>, detail: &str) -> Step {
        let (time, host, detail) = (context.get_time(), context.state.host, detail.to_owned());
        context.state.records.push(Record::Misdelivery { time, host, reliable: true, detail });
        context.close(self.socket);
        Step::Done
    }
}

/// One end of an identified connection. Its methods count bytes without the header.
pub(super) struct Connection {
    pub(super) flow: usize,
    pub(super) header: StreamHeader,
    socket: SocketId,
    is_opener: bool,
    merge_gap: Duration,
    outbound: Half,
    inbound: Half,
    last_write_bytes: usize,
    has_failed: bool,
    is_corrupted: bool,
}

/// One direction of a connection.
struct Half {
    pattern: Pattern,
    /// The bytes so far, with the header.
    offset: u64,
    progress: BatchBuilder<Progress>,
    /// Whether the last call did not block.
    is_ready: bool,
    /// Whether a loop stopped at [`MAX_BYTES_PER_CALL`].
    is_interrupted: bool,
    is_finished: bool,
}

impl Connection {
    /// Connects. A failure is recorded, and returns `None`.
    pub(super) fn open(context: &mut Context<'_>, header: StreamHeader) -> Option<Self> {
        let time = context.get_time();
        let outcome = context.connect(header.flow);
        let event = match &outcome {
            Ok((_, tuple)) => ConnectionEvent::Opened { time, tuple: *tuple },
            Err(_) => ConnectionEvent::Failed(time),
        };
        let number = header.connection_number;
        context.state.record(header.flow, ApplicationEvent::Connection { number, event });
        Some(Self::new(context.state, outcome.ok()?.0, header))
    }

    pub(super) fn mark_ready(&mut self) {
        self.inbound.is_ready = true;
        self.outbound.is_ready = true;
    }

    pub(super) fn get_written_bytes(&self) -> u64 {
        self.outbound.offset.saturating_sub(if self.is_opener { HEADER_BYTES } else { 0 })
    }

    pub(super) fn get_read_bytes(&self) -> u64 {
        self.inbound.offset - if self.is_opener { 0 } else { HEADER_BYTES }
    }

    pub(super) fn is_read_finished(&self) -> bool {
        self.inbound.is_finished
    }

    pub(super) fn is_write_finished(&self) -> bool {
        self.outbound.is_finished
    }

    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// When the connection needs to run although its socket reports nothing.
    pub(super) fn get_timeout(&self, context: &Context<'_>) -> Timestamp {
        if self.inbound.is_interrupted || self.outbound.is_interrupted {
            context.get_time() + Duration::from_nanos(1)
        } else if self.is_paused(context) {
            context.state.plan.flows[self.flow].stop
        } else {
            Timestamp::MAX
        }
    }

    /// Reads and verifies what has arrived.
    pub(super) fn read(&mut self, context: &mut Context<'_>) {
        self.inbound.is_interrupted = false;
        if !self.is_paused(context) {
            self.read_at_most(context, MAX_BYTES_PER_CALL);
        }
    }

    /// Writes until `total_bytes` are written or the socket blocks.
    pub(super) fn write(&mut self, context: &mut Context<'_>, total_bytes: u64) {
        let header_bytes = if self.is_opener { HEADER_BYTES } else { 0 };
        let end = total_bytes.saturating_add(header_bytes);
        let start = self.outbound.offset;
        let mut chunk_bytes = self.last_write_bytes.max(MIN_WRITE_BYTES);
        self.outbound.is_interrupted = false;
        while self.outbound.is_ready && self.outbound.offset < end && !self.has_failed {
            let offset = self.outbound.offset;
            if offset - start >= MAX_BYTES_PER_CALL {
                self.outbound.is_interrupted = true;
                break;
            }
            chunk_bytes = chunk_bytes.min(context.buffer.len());
            let chunk = &mut context.buffer[..(end - offset).min(chunk_bytes as u64) as usize];
            self.outbound.pattern.fill(offset, chunk);
            if offset < header_bytes {
                let header = &self.header.encode()[offset as usize..];
                chunk[..header.len()].copy_from_slice(header);
            }
            let now = context.sockets.get_time();
            match context.sockets.write(self.socket, chunk) {
                Ok(0) => self.outbound.is_ready = false,
                Ok(length) => {
                    self.outbound.offset += length as u64;
                    self.last_write_bytes = length;
                    context.state.volume.call_count += 1;
                    // After a short write the next one probably blocks, so it is kept small.
                    chunk_bytes = if length < chunk.len() { MIN_WRITE_BYTES } else { 2 * length };
                    if let Some(batch) =
                        self.outbound.progress.add_bytes(now, length, self.merge_gap)
                    {
                        self.record(context.state, ConnectionEvent::Written(batch));
                    }
                }
                Err(error) if is_blocked(&error) => self.outbound.is_ready = false,
                Err(_) => self.fail(context),
            }
        }
    }

    /// Half-closes the connection, as soon as the header is written.
    pub(super) fn finish_write(&mut self, context: &mut Context<'_>) {
        self.write(context, 0);
        let lacks_header = self.is_opener && self.outbound.offset < HEADER_BYTES;
        if self.outbound.is_finished || self.has_failed || lacks_header {
            return;
        }
        self.outbound.is_finished = true;
        match context.sockets.shutdown_write(self.socket) {
            Ok(()) => self.record(context.state, ConnectionEvent::WriteFinished),
            Err(_) => self.fail(context),
        }
    }

    /// Closes the socket. Bytes in its receive queue count as delivered, so they are read first.
    pub(super) fn close(&mut self, context: &mut Context<'_>) {
        self.finish(context);
        context.close(self.socket);
    }

    /// Reads what is queued, and completes the records.
    pub(super) fn finish(&mut self, context: &mut Context<'_>) {
        self.inbound.is_ready = true;
        self.read_at_most(context, u64::MAX);
        if let Some(batch) = self.outbound.progress.take() {
            self.record(context.state, ConnectionEvent::Written(batch));
        }
        if let Some(batch) = self.inbound.progress.take() {
            self.record(context.state, ConnectionEvent::Read(batch));
        }
    }

    fn new(state: &State, socket: SocketId, header: StreamHeader) -> Self {
        let create_half = |direction| Half {
            pattern: header.derive_pattern(&state.plan, direction),
            offset: 0,
            progress: BatchBuilder::default(),
            is_ready: true,
            is_interrupted: false,
            is_finished: false,
        };
        let is_payment = state.plan.flows[header.flow].class == Class::Payment;
        Self {
            flow: header.flow,
            header,
            socket,
            is_opener: state.is_opener(header.flow),
            merge_gap: if is_payment { Duration::ZERO } else { MERGE_GAP },
            outbound: create_half(state.get_send_direction()),
            inbound: create_half(state.get_send_direction().reverse()),
            last_write_bytes: 0,
            has_failed: false,
            is_corrupted: false,
        }
    }

    fn is_paused(&self, context: &Context<'_>) -> bool {
        context.state.paused_flows.contains(&self.flow)
            && context.get_time() < context.state.plan.flows[self.flow].stop
    }

    fn read_at_most(&mut self, context: &mut Context<'_>, max_bytes: u64) {
        let start = self.inbound.offset;
        while self.inbound.is_ready && !self.inbound.is_finished {
            if self.inbound.offset - start >= max_bytes {
                self.inbound.is_interrupted = true;
                return;
            }
            match context.sockets.read(self.socket, context.buffer) {
                // Linux returns 0 once a write has consumed the socket's error.
                Ok(0) if self.has_failed => return,
                Ok(0) => {
                    self.inbound.is_finished = true;
                    let now = context.get_time();
                    self.record(context.state, ConnectionEvent::ReadFinished(now));
                }
                Ok(length) => {
                    let data = &context.buffer[..length];
                    let mismatch = self.inbound.pattern.find_mismatch(self.inbound.offset, data);
                    if let Some(offset) = mismatch.filter(|_| !self.is_corrupted) {
                        self.is_corrupted = true;
                        self.record(context.state, ConnectionEvent::Corrupted(offset));
                    }
                    let now = context.get_time();
                    self.count_read(context.state, now, length);
                }
                Err(error) if is_blocked(&error) => self.inbound.is_ready = false,
                Err(_) => return self.fail(context),
            }
        }
    }

    fn count_read(&mut self, state: &mut State, now: Timestamp, length: usize) {
        self.inbound.offset += length as u64;
        state.last_read_time = now;
        state.volume.record_read(length);
        if let Some(batch) = self.inbound.progress.add_bytes(now, length, self.merge_gap) {
            self.record(state, ConnectionEvent::Read(batch));
        }
    }

    fn fail(&mut self, context: &mut Context<'_>) {
        if !std::mem::replace(&mut self.has_failed, true) {
            let now = context.get_time();
            self.record(context.state, ConnectionEvent::Failed(now));
        }
    }

    fn record(&self, state: &mut State, event: ConnectionEvent) {
        let number = self.header.connection_number;
        state.record(self.flow, ApplicationEvent::Connection { number, event });
    }
}

fn is_blocked(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}
