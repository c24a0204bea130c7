//! The adapter to quinn-proto. No other module calls a `Connection`, and each assumption about
//! quinn's internals has a test here, so run them after a change of the pinned version.

mod config;
#[cfg(test)]
mod tests;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestgate_wire::{PublicKey, Timestamp, prefetch_value};
use quinn_proto::{Connection, DatagramEvent, Dir, Endpoint, Event, StreamId, VarInt};

pub(crate) use self::config::{ConnectionKind, MAX_QUIC_PACKET};
use self::config::{MAX_ACK_DELAY, make_client_config, make_endpoint_config, make_server_config};
use crate::quic::direct::DirectKeys;
use crate::quic::tls::Credentials;

/// quinn-proto needs a remote address. This one (RFC 5737) never reaches a socket.
const PEER_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1));
/// Set in the first byte of handshake packets (RFC 9000, section 17.2).
pub(crate) const LONG_HEADER_BIT: u8 = 0x80;
/// What QUIC adds to a datagram of under 16 KiB in a packet without an ACK: the short header with
/// a two-byte packet number, the frame's type and length, and the tag.
pub(crate) const DATAGRAM_OVERHEAD: usize = 3 + 3 + 16;

/// The label of the direct packets' keys (RFC 5705).
const DIRECT_KEY_LABEL: &[u8] = b"EXPORTER-nestgate direct packets";

/// What is needed to create a connection.
pub(crate) struct ConnectionSettings<'a> {
    pub(crate) credentials: &'a Credentials,
    pub(crate) peer_key: &'a PublicKey,
    pub(crate) kind: ConnectionKind,
    /// The path's RTT; zero if it is unknown.
    pub(crate) rtt: Duration,
    pub(crate) seed: [u8; 32],
}

/// A QUIC connection with datagrams and one stream each way.
pub(crate) struct QuicConnection {
    quinn: Box<QuinnState>,
    /// What reports and maintenance read, as of the latest packet in or out. It spares them cache misses.
    is_closed: bool,
    packet_counts: [u64; 2],
    rtt: Duration,
    /// The `Instant` that stands for `Timestamp::ZERO`.
    origin: Instant,
    /// When the first of quinn's timers expires.
    timer_at: Timestamp,
    /// When to send the ping that repairs the ACK timer. In quinn-proto 0.11, an ACK in a handshake
    /// packet stops the timer for 1-RTT packets too, and only a sent 1-RTT ACK lets it start again.
    ack_repair_at: Timestamp,
    send_stream: Option<StreamId>,
    /// The bytes written to `send_stream`.
    written_length: u64,
    receive_stream: Option<StreamId>,
    /// Whether a stream has had an event since [`take_stream_event`](Self::take_stream_event).
    has_stream_event: bool,
}

/// About 7 kB.
struct QuinnState {
    endpoint: Endpoint,
    connection: Connection,
}

impl QuicConnection {
    /// Starts the client's end.
    pub(crate) fn connect(now: Timestamp, settings: &ConnectionSettings<'_>) -> Option<Self> {
        let mut endpoint = Endpoint::new(make_endpoint_config(), None, false, Some(settings.seed));
        let (origin, config) = (settings.credentials.origin, make_client_config(settings)?);
        let (_, connection) =
            endpoint.connect(to_instant(origin, now), config, PEER_ADDRESS, "nestgate").ok()?;
        Some(Self::new(origin, endpoint, connection))
    }

    /// Starts the server's end, if `packet` is a valid QUIC Initial.
    pub(crate) fn accept(
        now: Timestamp,
        settings: &ConnectionSettings<'_>,
        packet: &[u8],
    ) -> Option<Self> {
        let config = Some(Arc::new(make_server_config(settings)?));
        let mut endpoint =
            Endpoint::new(make_endpoint_config(), config, false, Some(settings.seed));
        let origin = settings.credentials.origin;
        let (instant, mut response) = (to_instant(origin, now), Vec::new());
        let event =
            endpoint.handle(instant, PEER_ADDRESS, None, None, packet.into(), &mut response)?;
        let DatagramEvent::NewConnection(incoming) = event else { return None };
        let (_, connection) = endpoint.accept(incoming, instant, &mut response, None).ok()?;
        Some(Self::new(origin, endpoint, connection))
    }

    fn new(origin: Instant, endpoint: Endpoint, connection: Connection) -> Self {
        Self {
            is_closed: false,
            packet_counts: [0; 2],
            rtt: connection.rtt(),
            quinn: Box::new(QuinnState { endpoint, connection }),
            origin,
            timer_at: Timestamp::MAX,
            ack_repair_at: Timestamp::MAX,
            send_stream: None,
            written_length: 0,
            receive_stream: None,
            has_stream_event: false,
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Starts to load quinn's state, which a connector's other sessions have evicted from the cache.
    pub(crate) fn prefetch_state(&self) {
        prefetch_value(&*self.quinn);
    }

    fn update_summary(&mut self) {
        let connection = &self.quinn.connection;
        let stats = connection.stats().path;
        self.packet_counts = [stats.sent_packets, stats.lost_packets];
        (self.is_closed, self.rtt) = (connection.is_closed(), stats.rtt);
    }

    pub(crate) fn is_client(&self) -> bool {
        self.quinn.connection.side().is_client()
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.quinn.connection.is_handshaking()
    }

    /// At the client: whether the server has completed the handshake too (RFC 9001, section 4.1.2).
    pub(crate) fn is_handshake_confirmed(&self) -> bool {
        self.quinn.connection.stats().frame_rx.handshake_done > 0
    }

    /// Returns `None` during the handshake.
    pub(crate) fn export_direct_keys(&self) -> Option<DirectKeys> {
        let session = self.quinn.connection.crypto_session();
        let mut keys = DirectKeys::default();
        session.export_keying_material(keys.as_flattened_mut(), DIRECT_KEY_LABEL, &[]).ok()?;
        if self.quinn.connection.side().is_server() {
            keys.reverse();
        }
        Some(keys)
    }

    pub(crate) fn count_sent_and_lost_packets(&self) -> [u64; 2] {
        self.packet_counts
    }

    /// Takes a QUIC packet, and returns whether it is addressed to this connection.
    pub(crate) fn handle_packet(&mut self, now: Timestamp, packet: BytesMut) -> bool {
        let instant = to_instant(self.origin, now);
        match self.quinn.endpoint.handle(instant, PEER_ADDRESS, None, None, packet, &mut Vec::new())
        {
            Some(DatagramEvent::ConnectionEvent(_, event)) => {
                self.quinn.connection.handle_event(event)
            }
            Some(DatagramEvent::NewConnection(other)) => self.quinn.endpoint.ignore(other),
            Some(DatagramEvent::Response(_)) | None => return false,
        }
        // With connection IDs of length 0, the endpoint has nothing to do for the connection.
        while self.quinn.connection.poll_endpoint_events().is_some() {}
        while let Some(event) = self.quinn.connection.poll() {
            match event {
                Event::ConnectionLost { reason } => tracing::debug!(%reason, "subflow closed"),
                Event::Stream(_) => self.has_stream_event = true,
                _ => {}
            }
        }
        self.update_summary();
        true
    }

    /// Returns whether the peer may have opened or written a stream since the previous call.
    pub(crate) fn take_stream_event(&mut self) -> bool {
        std::mem::take(&mut self.has_stream_event)
    }

    /// Replaces the content of `buffer` with the next packet, and returns whether there is one.
    pub(crate) fn poll_packet(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> bool {
        buffer.clear();
        if self.quinn.connection.poll_transmit(to_instant(self.origin, now), 1, buffer).is_none() {
            self.timer_at =
                self.quinn.connection.poll_timeout().map_or(Timestamp::MAX, |instant| {
                    Timestamp::ZERO + instant.saturating_duration_since(self.origin)
                });
            self.update_summary();
            return false;
        }
        if buffer[0] & LONG_HEADER_BIT != 0 {
            // quinn adds an ACK to other frames once per RTT or maximum ACK delay.
            self.ack_repair_at = now + self.quinn.connection.rtt() + 2 * MAX_ACK_DELAY;
        }
        true
    }

    /// When the next timer expires, as of the last call of [`poll_packet`](Self::poll_packet)
    /// that returned `false`.
    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.timer_at.min(self.ack_repair_at)
    }

    /// Runs the expired timers. A late call delays ACKs and loss probes, and has no other effect.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.timer_at {
            self.quinn.connection.handle_timeout(to_instant(self.origin, now));
        }
        if now >= self.ack_repair_at {
            self.ack_repair_at = Timestamp::MAX;
            if !self.is_handshaking() {
                self.send_ping();
            }
        }
    }

    pub(crate) fn send_ping(&mut self) {
        self.quinn.connection.ping();
    }

    /// Discards QUIC's RTT estimate if it exceeds `limit`, and returns whether it did.
    pub(crate) fn limit_rtt(&mut self, now: Timestamp, limit: Duration) -> bool {
        let is_exceeded = self.rtt > limit;
        if is_exceeded {
            self.quinn.connection.path_changed(to_instant(self.origin, now));
            self.update_summary();
        }
        is_exceeded
    }

    pub(crate) fn send_datagram(&mut self, now: Timestamp, frame: Bytes) {
        // quinn takes a few losses of large packets for an MTU black hole, and that detection has
        // no switch. The outer layer finds the MTU, so this restores the initial one.
        if self.quinn.connection.datagrams().max_size().is_some_and(|size| size < frame.len()) {
            self.quinn.connection.path_changed(to_instant(self.origin, now));
        }
        if let Err(error) = self.quinn.connection.datagrams().send(frame, true) {
            tracing::debug!(%error, "subflow dropped a datagram");
        }
    }

    pub(crate) fn poll_datagram(&mut self) -> Option<Bytes> {
        self.quinn.connection.datagrams().recv()
    }

    /// Opens the stream for sending if there is none and the peer allows one. Returns whether it did.
    pub(crate) fn open_stream(&mut self) -> bool {
        if self.send_stream.is_some() {
            return false;
        }
        self.send_stream = self.quinn.connection.streams().open(Dir::Uni);
        self.send_stream.is_some()
    }

    /// Abandons the stream for sending, so that QUIC retransmits none of it.
    pub(crate) fn reset_stream(&mut self) {
        if let Some(id) = self.send_stream.take() {
            // The only error is a stream that is closed already.
            let _ = self.quinn.connection.send_stream(id).reset(VarInt::from_u32(0));
        }
        self.written_length = 0;
    }

    /// Returns whether QUIC took all of `bytes`.
    pub(crate) fn write_stream(&mut self, bytes: Bytes) -> bool {
        let (Some(id), length) = (self.send_stream, bytes.len()) else { return false };
        self.written_length += length as u64;
        let result = self.quinn.connection.send_stream(id).write_chunks(&mut [bytes]);
        result.is_ok_and(|written| written.bytes == length)
    }

    pub(crate) fn get_send_stream_index(&self) -> Option<u64> {
        self.send_stream.map(StreamId::index)
    }

    pub(crate) fn get_written_length(&self) -> u64 {
        self.written_length
    }

    /// The most stream bytes that quinn puts into one packet of `packet_size` bytes.
    pub(crate) fn get_stream_capacity(&self, packet_size: usize) -> usize {
        let measure_varint = |value: u64| match value {
            0..64 => 1,
            64..0x4000_0000 => 4,
            _ => 8,
        };
        let id = self.send_stream.map_or(0, |id| VarInt::from(id).into_inner());
        // Unless a STREAM frame fills its packet exactly, quinn reserves 8 bytes for its length.
        let frame_header =
            1 + measure_varint(id) + measure_varint(self.written_length + (1 << 20)) + 8;
        packet_size - (3 + frame_header + 16)
    }

    /// Moves to the peer's newest stream, and returns whether that is a new one.
    pub(crate) fn accept_stream(&mut self) -> bool {
        let previous = self.receive_stream;
        while let Some(id) = self.quinn.connection.streams().accept(Dir::Uni) {
            if let Some(abandoned) = self.receive_stream.replace(id) {
                // The only error is a stream that is closed already.
                let _ = self.quinn.connection.recv_stream(abandoned).stop(VarInt::from_u32(0));
            }
        }
        self.receive_stream != previous
    }

    pub(crate) fn get_receive_stream_index(&self) -> Option<u64> {
        self.receive_stream.map(StreamId::index)
    }

    /// Passes the new pieces of the peer's stream to `handle_piece`, each with its offset.
    pub(crate) fn read_stream(&mut self, mut handle_piece: impl FnMut(u64, Bytes)) {
        let Some(id) = self.receive_stream else { return };
        let mut stream = self.quinn.connection.recv_stream(id);
        // An unordered read avoids quinn's limit of 1,024 gaps, and shows which packets are duplicates.
        let Ok(mut chunks) = stream.read(false) else { return };
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            handle_piece(chunk.offset, chunk.bytes);
        }
        let _ = chunks.finalize();
    }
}

fn to_instant(origin: Instant, time: Timestamp) -> Instant {
    origin + Duration::from_nanos(time.as_nanos())
}
