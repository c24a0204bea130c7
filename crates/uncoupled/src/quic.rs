//! One stock quinn connection with its own endpoint, on the gateway's clock.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use nestgate_wire::Timestamp;
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointConfig,
    ServerConfig, Side, StreamId, TransportConfig,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

/// Frames identify the peer, so quinn sees a constant address.
const PEER_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const SERVER_NAME: &str = "uncoupled.invalid";
/// The PKCS #8 header of an Ed25519 seed (RFC 8410, section 10.3).
const PKCS8_HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// Keeps NAT mappings and idle connections open.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// An inner packet of this size fills one outer packet on a link with an MTU of 1,500 bytes.
const INNER_MTU: u16 = 1400;
/// quinn's default of 1.25 MB would limit one flow to 17 Mbit/s at 600 ms.
const STREAM_WINDOW_BYTES: u32 = 8_000_000;
/// The limit of packets in flight on one path: 100 Mbit/s for 900 ms.
const MAX_OUTER_STREAMS: u32 = 8192;
/// The limit of flows that one side opens, per shop and class.
const MAX_INNER_STREAMS: u32 = 1024;

#[derive(Clone, Copy)]
pub(crate) enum Layer {
    Outer,
    Inner,
}

/// Creates the connections of one layer.
pub(crate) struct QuicFactory {
    client_config: ClientConfig,
    server_config: Arc<ServerConfig>,
    /// The `Instant` that stands for `Timestamp::ZERO`. Only differences from it are used.
    origin: Instant,
    rng: StdRng,
}

impl QuicFactory {
    pub(crate) fn new(layer: Layer, seed: [u8; 32]) -> Self {
        let mut transport = TransportConfig::default();
        transport.keep_alive_interval(Some(KEEP_ALIVE_INTERVAL));
        match layer {
            Layer::Outer => {
                transport.send_fairness(false).max_concurrent_uni_streams(MAX_OUTER_STREAMS.into())
            }
            Layer::Inner => transport
                .initial_mtu(INNER_MTU)
                .min_mtu(INNER_MTU)
                .mtu_discovery_config(None)
                .stream_receive_window(STREAM_WINDOW_BYTES.into())
                .max_concurrent_bidi_streams(MAX_INNER_STREAMS.into()),
        };
        let transport = Arc::new(transport);
        let (mut client_config, mut server_config) =
            make_tls_configs().expect("the certificate's inputs are constant");
        client_config.transport_config(Arc::clone(&transport));
        server_config.transport_config(transport);
        Self {
            client_config,
            server_config: Arc::new(server_config),
            origin: Instant::now(),
            rng: StdRng::from_seed(seed),
        }
    }

    pub(crate) fn make_peer(&mut self, side: Side) -> QuicPeer {
        let server_config = side.is_server().then(|| Arc::clone(&self.server_config));
        let endpoint_config = Arc::new(EndpointConfig::default());
        QuicPeer {
            endpoint: Endpoint::new(endpoint_config, server_config, true, Some(self.rng.random())),
            client_config: side.is_client().then(|| self.client_config.clone()),
            connection: None,
            origin: self.origin,
            was_replaced: false,
        }
    }
}

/// Every gateway derives the same key and certificate: packets cost what encrypted ones cost, but
/// nothing is authenticated.
fn make_tls_configs() -> Option<(ClientConfig, ServerConfig)> {
    let key = PrivatePkcs8KeyDer::from([PKCS8_HEADER, &[0; 32]].concat());
    let parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()]).ok()?;
    let certificate: CertificateDer =
        parameters.self_signed(&rcgen::KeyPair::try_from(&key).ok()?).ok()?.into();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).ok()?;
    Some((
        ClientConfig::with_root_certificates(Arc::new(roots)).ok()?,
        ServerConfig::with_single_cert(vec![certificate], key.into()).ok()?,
    ))
}

/// One end of a connection. A client reconnects; a server accepts the latest connection.
pub(crate) struct QuicPeer {
    endpoint: Endpoint,
    client_config: Option<ClientConfig>,
    connection: Option<(ConnectionHandle, Connection)>,
    origin: Instant,
    was_replaced: bool,
}

impl QuicPeer {
    pub(crate) fn handle_packet(&mut self, now: Timestamp, packet: &[u8]) {
        let now = self.to_instant(now);
        // Stateless responses are not sent: a peer without a connection times out.
        let response = &mut Vec::new();
        match self.endpoint.handle(now, PEER_ADDRESS, None, None, BytesMut::from(packet), response)
        {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some((current_handle, connection)) = &mut self.connection
                    && *current_handle == handle
                {
                    connection.handle_event(event);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                if let Ok(connection) = self.endpoint.accept(incoming, now, response, None) {
                    self.was_replaced |= self.connection.replace(connection).is_some();
                }
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    /// Runs the timers. Returns whether a connection has ended, which invalidates its streams.
    pub(crate) fn advance(&mut self, now: Timestamp) -> bool {
        let now = self.to_instant(now);
        let mut has_ended = std::mem::take(&mut self.was_replaced);
        if let Some((handle, connection)) = &mut self.connection {
            connection.handle_timeout(now);
            while let Some(event) = connection.poll_endpoint_events() {
                if let Some(reply) = self.endpoint.handle_event(*handle, event) {
                    connection.handle_event(reply);
                }
            }
            while let Some(event) = connection.poll() {
                if let quinn_proto::Event::ConnectionLost { reason } = event {
                    tracing::warn!(%reason, "a QUIC connection ended");
                    has_ended = true;
                }
            }
            if connection.is_drained() {
                self.connection = None;
            }
        }
        if let (None, Some(config)) = (&self.connection, &self.client_config) {
            self.connection =
                self.endpoint.connect(now, config.clone(), PEER_ADDRESS, SERVER_NAME).ok();
        }
        has_ended
    }

    pub(crate) fn is_established(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|(_, connection)| !connection.is_handshaking() && !connection.is_closed())
    }

    /// The connection, if it is established.
    pub(crate) fn get_connection(&mut self) -> Option<&mut Connection> {
        let is_usable = self.is_established() && !self.was_replaced;
        self.connection.as_mut().filter(|_| is_usable).map(|(_, connection)| connection)
    }

    /// Passes each pending packet to `send`, and returns the next timeout.
    pub(crate) fn flush_packets(
        &mut self,
        now: Timestamp,
        mut send: impl FnMut(&[u8]),
    ) -> Timestamp {
        let instant = self.to_instant(now);
        let Some((_, connection)) = &mut self.connection else { return Timestamp::MAX };
        let mut packet = Vec::new();
        while connection.poll_transmit(instant, 1, &mut packet).is_some() {
            send(&packet);
            packet.clear();
        }
        // The lower bound keeps a pacing delay that rounds to zero from stopping virtual time.
        connection.poll_timeout().map_or(Timestamp::MAX, |timeout| {
            now + timeout.saturating_duration_since(instant).max(Duration::from_micros(10))
        })
    }

    fn to_instant(&self, time: Timestamp) -> Instant {
        self.origin + (time - Timestamp::ZERO)
    }
}

/// The state of a stream after [`read_stream`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadState {
    Open,
    Finished,
    Reset,
}

/// Appends available bytes of `stream` to `buffer`, until its length is `max_length`.
pub(crate) fn read_stream(
    connection: &mut Connection,
    stream: StreamId,
    buffer: &mut BytesMut,
    max_length: usize,
) -> ReadState {
    let mut receiver = connection.recv_stream(stream);
    let Ok(mut chunks) = receiver.read(true) else { return ReadState::Reset };
    while buffer.len() < max_length {
        match chunks.next(max_length - buffer.len()) {
            Ok(Some(chunk)) => buffer.extend_from_slice(&chunk.bytes),
            Ok(None) => return ReadState::Finished,
            Err(quinn_proto::ReadError::Blocked) => break,
            Err(quinn_proto::ReadError::Reset(_)) => return ReadState::Reset,
        }
    }
    ReadState::Open
}
