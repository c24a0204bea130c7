//! One QUIC connection on one path. It carries one stream of chunks each way, and datagrams.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nestgate_wire::frame::MAX_CONTROL_PACKET;
use nestgate_wire::{PublicKey, Timestamp};
use quinn_proto::{Connection, DatagramEvent, Dir, Endpoint, Event, StreamId, VarInt};

use crate::FlowId;
use crate::flow::reassembler::Reassembler;
use crate::message::SubflowReceipt;
use crate::quic::chunk::{ChunkParser, StreamItem};
use crate::quic::handshake_repeater::HandshakeRepeater;
use crate::quic::tls::{Credentials, MAX_ACK_DELAY, Recovery};
use crate::session::ProtocolError;

/// quinn-proto needs a remote address. This one (RFC 5737) never reaches a socket.
const PEER_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1));
/// Set in the first byte of handshake packets (RFC 9000, section 17.2).
const LONG_HEADER_BIT: u8 = 0x80;
/// The most out-of-order pieces of a subflow's stream: 128 MB in full packets.
const MAX_PIECES: usize = 100_000;
/// During a call, timers wait up to this long for the next voice packet, which then carries the ACK.
const TIMER_SLACK: Duration = Duration::from_millis(22);

/// Whether an inner packet looks like a client's QUIC Initial (RFC 9000, section 17.2.2).
pub fn is_handshake_start(packet: &[u8]) -> bool {
    packet.len() >= 1200 && packet[0] & 0xb0 == 0x80
}

/// What a subflow received.
pub(crate) enum Incoming {
    Stream(StreamItem),
    Datagram(Bytes),
    /// A packet with about this many stream bytes, none of them new.
    Duplicate(usize),
}

/// A chunk that the peer has not confirmed receiving.
pub(crate) struct SentChunk {
    pub(crate) flow: FlowId,
    pub(crate) range: Range<u64>,
    /// Where the chunk ends in the subflow's stream.
    pub(crate) stream_end: u64,
    pub(crate) sent_at: Timestamp,
}

/// Every turn of the scheduler reads the fields up to `datagram_sent_at`, so they share a cache line.
#[repr(C, align(64))]
pub(crate) struct Subflow {
    /// Distinguishes this connection from earlier ones with the same path and class.
    pub(crate) generation: u8,
    /// The peer's session instance. Nothing is sent or accepted before it is known.
    pub(crate) peer_instance: Option<u64>,
    /// Whether the connection may have packets to send.
    pub(crate) needs_poll: bool,
    /// Whether the connection may have retransmissions that wait for the pacer.
    pub(crate) is_throttled: bool,
    /// Whether the connection is open and has a stream to write to.
    is_writable: bool,
    timeout: Timestamp,
    datagram_sent_at: Timestamp,
    pub(crate) created_at: Timestamp,
    /// When a packet was first sent after the latest one received.
    pub(crate) unanswered_since: Option<Timestamp>,
    pub(crate) sent_chunks: VecDeque<SentChunk>,
    /// The peer's clock in the first report that left the oldest of `sent_chunks` without a receipt.
    pub(crate) stalled_since: Option<Timestamp>,
    local_instance: u64,
    endpoint: Endpoint,
    connection: Connection,
    /// The current stream, and the bytes written to it.
    send_stream: Option<(StreamId, u64)>,
    receive_stream: Option<(StreamId, Reassembler, ChunkParser)>,
    /// When to send the ping that repairs the ACK timer. In quinn-proto 0.11, an ACK in a handshake
    /// packet stops the timer for 1-RTT packets too, and only a sent 1-RTT ACK lets it start again.
    ack_repair_at: Timestamp,
    /// At the shop, until the connector confirms the handshake.
    handshake_repeater: Option<Box<HandshakeRepeater>>,
}

/// What is needed to create a subflow.
pub(crate) struct SubflowSettings<'a> {
    pub(crate) credentials: &'a Credentials,
    pub(crate) peer_key: &'a PublicKey,
    pub(crate) local_instance: u64,
    pub(crate) generation: u8,
    pub(crate) recovery: Recovery,
    pub(crate) seed: [u8; 32],
}

impl Subflow {
    /// Starts the shop's end.
    pub(crate) fn connect(now: Timestamp, settings: &SubflowSettings<'_>) -> Option<Box<Self>> {
        let credentials = settings.credentials;
        let mut endpoint =
            Endpoint::new(credentials.endpoint.clone(), None, false, Some(settings.seed));
        let config = credentials.make_client_config(settings.peer_key, settings.recovery)?;
        let (_, connection) =
            endpoint.connect(credentials.to_instant(now), config, PEER_ADDRESS, "nestgate").ok()?;
        let mut subflow = Self::new(now, settings, endpoint, connection);
        subflow.handshake_repeater =
            Some(Box::new(HandshakeRepeater::new(now, settings.recovery.rtt)));
        Some(subflow)
    }

    /// Starts the connector's end, if `packet` is a valid QUIC Initial.
    pub(crate) fn accept(
        now: Timestamp,
        settings: &SubflowSettings<'_>,
        packet: &[u8],
    ) -> Option<Box<Self>> {
        let credentials = settings.credentials;
        let config = is_handshake_start(packet)
            .then(|| credentials.make_server_config(settings.peer_key, settings.recovery))??;
        let mut endpoint = Endpoint::new(
            credentials.endpoint.clone(),
            Some(Arc::new(config)),
            false,
            Some(settings.seed),
        );
        let (instant, mut response) = (credentials.to_instant(now), Vec::new());
        let event =
            endpoint.handle(instant, PEER_ADDRESS, None, None, packet.into(), &mut response)?;
        let DatagramEvent::NewConnection(incoming) = event else { return None };
        let (_, connection) = endpoint.accept(incoming, instant, &mut response, None).ok()?;
        Some(Self::new(now, settings, endpoint, connection))
    }

    fn new(
        now: Timestamp,
        settings: &SubflowSettings<'_>,
        endpoint: Endpoint,
        connection: Connection,
    ) -> Box<Self> {
        let mut subflow = Box::new(Self {
            generation: settings.generation,
            peer_instance: None,
            created_at: now,
            unanswered_since: None,
            sent_chunks: VecDeque::new(),
            stalled_since: None,
            needs_poll: true,
            is_throttled: false,
            is_writable: false,
            local_instance: settings.local_instance,
            endpoint,
            connection,
            send_stream: None,
            receive_stream: None,
            timeout: Timestamp::MAX,
            datagram_sent_at: Timestamp::ZERO,
            ack_repair_at: Timestamp::MAX,
            handshake_repeater: None,
        });
        subflow.open_stream();
        subflow
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.connection.is_closed()
    }

    /// At the shop: whether the connector has completed the handshake too (RFC 9001, section 4.1.2).
    pub(crate) fn is_handshake_confirmed(&self) -> bool {
        self.connection.stats().frame_rx.handshake_done > 0
    }

    pub(crate) fn is_usable(&self) -> bool {
        self.peer_instance.is_some() && self.is_writable
    }

    /// Takes a QUIC packet, and appends what it held to `incoming`.
    pub(crate) fn handle_packet(
        &mut self,
        now: Timestamp,
        credentials: &Credentials,
        packet: BytesMut,
        incoming: &mut Vec<Incoming>,
    ) -> Result<(), ProtocolError> {
        let is_short_header = packet.first().is_some_and(|first| first & LONG_HEADER_BIT == 0);
        let length = packet.len();
        let instant = credentials.to_instant(now);
        match self.endpoint.handle(instant, PEER_ADDRESS, None, None, packet, &mut Vec::new()) {
            Some(DatagramEvent::ConnectionEvent(_, event)) => self.connection.handle_event(event),
            Some(DatagramEvent::NewConnection(other)) => self.endpoint.ignore(other),
            Some(DatagramEvent::Response(_)) | None => return Ok(()),
        }
        self.needs_poll = true;
        self.unanswered_since = None;
        if self.handshake_repeater.is_some()
            && self.is_handshake_confirmed()
            && self.handshake_repeater.take().is_some_and(|repeater| repeater.has_sent_copy())
        {
            // The ACK shows which data was lost with the Finished, before the backed-off probe.
            self.connection.ping();
        }
        // With connection IDs of length 0, the endpoint has nothing to do for the connection.
        while self.connection.poll_endpoint_events().is_some() {}
        while let Some(event) = self.connection.poll() {
            if let Event::ConnectionLost { reason } = event {
                tracing::debug!(%reason, "subflow closed");
            }
        }
        if self.connection.is_handshaking() {
            return Ok(());
        }
        self.open_stream();
        let mut has_new_data = self.read_stream(incoming)?;
        while let Some(datagram) = self.connection.datagrams().recv() {
            incoming.push(Incoming::Datagram(datagram));
            has_new_data = true;
        }
        if !has_new_data && is_short_header && length > MAX_CONTROL_PACKET {
            incoming.push(Incoming::Duplicate(length - self.get_packet_overhead()));
        }
        Ok(())
    }

    /// The bytes that QUIC adds to stream data in one packet: the short header with a two-byte
    /// packet number, the tag, and the STREAM frame's type, identifier and offset.
    pub(crate) fn get_packet_overhead(&self) -> usize {
        let measure_varint = |value: u64| match value {
            0..64 => 1,
            64..0x4000_0000 => 4,
            _ => 8,
        };
        let (id, written) = self
            .send_stream
            .map_or((0, 0), |(id, written)| (VarInt::from(id).into_inner(), written));
        3 + 16 + 1 + measure_varint(id) + measure_varint(written + (1 << 20))
    }

    pub(crate) fn get_written_length(&self) -> u64 {
        self.send_stream.map_or(0, |stream| stream.1)
    }

    /// Writes whole chunks. Returns `false` if QUIC did not take them all; the stream must then be
    /// restarted.
    pub(crate) fn write_stream(&mut self, now: Timestamp, chunks: Vec<u8>) -> bool {
        let Some((id, written)) = &mut self.send_stream else { return false };
        let length = chunks.len();
        *written += length as u64;
        self.needs_poll = true;
        self.unanswered_since.get_or_insert(now);
        let result = self.connection.send_stream(*id).write_chunks(&mut [chunks.into()]);
        result.is_ok_and(|written| written.bytes == length)
    }

    pub(crate) fn send_datagram(&mut self, now: Timestamp, frame: Bytes, is_realtime: bool) {
        if is_realtime {
            self.datagram_sent_at = now;
        }
        self.needs_poll = true;
        self.unanswered_since.get_or_insert(now);
        if let Err(error) = self.connection.datagrams().send(frame, true) {
            tracing::debug!(%error, "subflow dropped a datagram");
        }
    }

    /// Elicits an ACK, which ends the backoff of QUIC's probe timer.
    pub(crate) fn send_ping(&mut self) {
        self.connection.ping();
        self.needs_poll = true;
    }

    /// Discards QUIC's RTT estimate if it exceeds `limit`. One ACK from a peer that was paused
    /// inflates the estimate, and with it the timeouts of the next hundred packets.
    pub(crate) fn limit_rtt(&mut self, now: Timestamp, credentials: &Credentials, limit: Duration) {
        if self.connection.rtt() > limit {
            self.connection.path_changed(credentials.to_instant(now));
            self.send_ping();
        }
    }

    /// Abandons the stream, so that QUIC retransmits none of it, and starts the next one. Returns
    /// the chunks that the peer may lack.
    pub(crate) fn restart_stream(&mut self) -> VecDeque<SentChunk> {
        if let Some((id, _)) = self.send_stream.take() {
            // The only error is a stream that is closed already.
            let _ = self.connection.send_stream(id).reset(VarInt::from_u32(0));
            self.needs_poll = true;
        }
        self.open_stream();
        self.stalled_since = None;
        std::mem::take(&mut self.sent_chunks)
    }

    pub(crate) fn make_receipt(&self, index: usize) -> Option<SubflowReceipt> {
        let (id, reassembler, _) = self.receive_stream.as_ref().filter(|_| !self.is_closed())?;
        let (generation, offset) = (self.generation, reassembler.get_offset());
        Some(SubflowReceipt { index: index as u8, generation, stream: id.index(), offset })
    }

    /// Takes the peer's receipt for this connection.
    pub(crate) fn handle_receipt(&mut self, receipt: &SubflowReceipt) {
        if self.send_stream.is_some_and(|(id, _)| id.index() == receipt.stream) {
            while self
                .sent_chunks
                .pop_front_if(|chunk| chunk.stream_end <= receipt.offset)
                .is_some()
            {
                self.stalled_since = None;
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.timeout.max(self.datagram_sent_at + TIMER_SLACK).min(self.timeout + TIMER_SLACK)
    }

    /// Runs expired timers, and passes up to `max_packets` packets to `emit`, each followed by the
    /// generation.
    pub(crate) fn transmit(
        &mut self,
        now: Timestamp,
        credentials: &Credentials,
        max_packets: usize,
        buffer: &mut Vec<u8>,
        mut emit: impl FnMut(&[u8]),
    ) {
        let instant = credentials.to_instant(now);
        if now >= self.timeout {
            self.connection.handle_timeout(instant);
        }
        if now >= self.ack_repair_at {
            self.ack_repair_at = Timestamp::MAX;
            if !self.connection.is_handshaking() {
                self.connection.ping();
            }
        }
        buffer.clear();
        let transmit = self.connection.poll_transmit(instant, max_packets, buffer);
        if let Some(transmit) = &transmit {
            if buffer.first().is_some_and(|first| first & LONG_HEADER_BIT != 0) {
                // quinn adds an ACK to other frames once per RTT or maximum ACK delay.
                self.ack_repair_at = now + self.connection.rtt() + 2 * MAX_ACK_DELAY;
            }
            buffer.push(0);
            let segment_size = transmit.segment_size.unwrap_or(transmit.size);
            for start in (0..transmit.size).step_by(segment_size) {
                let end = transmit.size.min(start + segment_size);
                let next_byte = std::mem::replace(&mut buffer[end], self.generation);
                emit(&buffer[start..=end]);
                if let Some(repeater) = &mut self.handshake_repeater {
                    let is_established = !self.connection.is_handshaking();
                    repeater.record_datagram(now, &buffer[start..=end], is_established);
                }
                buffer[end] = next_byte;
            }
        }
        self.needs_poll = transmit.is_some();
        self.update_writable();
        self.timeout = self
            .connection
            .poll_timeout()
            .map_or(Timestamp::MAX, |at| credentials.to_timestamp(at))
            .min(self.ack_repair_at);
        if let Some(repeater) = &mut self.handshake_repeater {
            repeater.poll_packet(now).into_iter().for_each(emit);
            self.timeout = self.timeout.min(repeater.poll_timeout());
        }
    }

    fn open_stream(&mut self) {
        if self.send_stream.is_none()
            && let Some(id) = self.connection.streams().open(Dir::Uni)
        {
            let written = self.connection.send_stream(id).write(&self.local_instance.to_be_bytes());
            self.send_stream = written.ok().filter(|&length| length == 8).map(|_| (id, 8));
        }
        self.update_writable();
    }

    fn update_writable(&mut self) {
        self.is_writable = self.send_stream.is_some() && !self.is_closed();
    }

    /// Reads the peer's newest stream, and returns whether it had new bytes.
    fn read_stream(&mut self, incoming: &mut Vec<Incoming>) -> Result<bool, ProtocolError> {
        while let Some(id) = self.connection.streams().accept(Dir::Uni) {
            if let Some((abandoned, ..)) =
                self.receive_stream.replace((id, Reassembler::default(), ChunkParser::default()))
            {
                // The only error is a stream that is closed already.
                let _ = self.connection.recv_stream(abandoned).stop(VarInt::from_u32(0));
            }
        }
        let Some((id, reassembler, parser)) = &mut self.receive_stream else { return Ok(false) };
        let mut stream = self.connection.recv_stream(*id);
        // An unordered read avoids quinn's limit of 1,024 gaps, and shows which packets are duplicates.
        let Ok(mut chunks) = stream.read(false) else { return Ok(false) };
        let (mut has_new_data, mut result) = (false, Ok(()));
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            has_new_data = true;
            reassembler.insert(chunk.offset, chunk.bytes, |mut bytes| {
                while result.is_ok() {
                    match parser.parse_item(&mut bytes) {
                        Ok(Some(item)) => incoming.push(Incoming::Stream(item)),
                        Ok(None) => break,
                        Err(error) => result = Err(error),
                    }
                }
            });
        }
        let _ = chunks.finalize();
        if reassembler.get_piece_count() > MAX_PIECES {
            return Err(ProtocolError("too many gaps in a subflow"));
        }
        result.map(|()| has_new_data)
    }
}
