//! The configuration of QUIC endpoints and connections.

use std::any::Any;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use nestgate_wire::frame::MAX_INNER_PACKET;
use nestgate_wire::packet::MAX_BATCH_PACKETS;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig, ValidationTokenConfig, VarInt,
};

use super::ConnectionSettings;

/// The largest QUIC packet in one outer packet. One more byte holds the subflow's generation.
pub(crate) const MAX_QUIC_PACKET: usize = MAX_INNER_PACKET - 1;
/// The largest QUIC packet of video and bulk: its segments are about one GSO batch.
pub(crate) const MAX_LARGE_PACKET: usize = MAX_BATCH_PACKETS * MAX_INNER_PACKET;
/// QUIC's flow-control window. Subflow streams are read at once, so it covers only the bytes in
/// flight and behind a loss: 1 Gbit/s for 1 s.
const QUIC_WINDOW: u32 = 128 << 20;
/// The reordering that QUIC tolerates, in packets: more than one batch. The time threshold of
/// 9/8 RTT detects loss at low rates.
const PACKET_THRESHOLD: u32 = 48;
/// The longest time that a receiver holds an ACK, if its timers run on time.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(40);

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConnectionKind {
    /// Payments, voice and session control. Chunks travel on a stream, which QUIC retransmits.
    Priority,
    /// Video and bulk. Chunks travel in large datagrams, and QUIC's ACKs only release its state.
    Elastic,
}

pub(super) fn make_endpoint_config() -> Arc<EndpointConfig> {
    static CONFIG: LazyLock<Arc<EndpointConfig>> = LazyLock::new(|| {
        let mut config = EndpointConfig::default();
        // The relay header identifies the connection.
        config
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)))
            .grease_quic_bit(false)
            .max_udp_payload_size(MAX_LARGE_PACKET as u16)
            .expect("MAX_LARGE_PACKET is between 1,200 and 65,527");
        Arc::new(config)
    });
    CONFIG.clone()
}

pub(super) fn make_client_config(settings: &ConnectionSettings<'_>) -> Option<ClientConfig> {
    let tls = settings.credentials.make_client_config(settings.peer_key)?;
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).ok()?));
    config.transport_config(make_transport_config(settings));
    Some(config)
}

pub(super) fn make_server_config(settings: &ConnectionSettings<'_>) -> Option<ServerConfig> {
    let tls = settings.credentials.make_server_config(settings.peer_key)?;
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).ok()?));
    let mut tokens = ValidationTokenConfig::default();
    tokens.sent(0);
    config
        .transport_config(make_transport_config(settings))
        .migration(false)
        .validation_token_config(tokens);
    Some(config)
}

fn make_transport_config(settings: &ConnectionSettings<'_>) -> Arc<TransportConfig> {
    // A reordering threshold of 0 means that a gap causes no ACK.
    let (mtu, reordering_threshold) = match settings.kind {
        ConnectionKind::Priority => (MAX_QUIC_PACKET, PACKET_THRESHOLD - 1),
        ConnectionKind::Elastic => (MAX_LARGE_PACKET, 0),
    };
    // QUIC's ACKs set no rate, so few are needed.
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(VarInt::from_u32(120))
        .max_ack_delay(Some(MAX_ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(reordering_threshold));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(NoController))
        // The first probe timeout is three times this, and the outer layer has measured the RTT.
        .initial_rtt((settings.rtt / 2).max(Duration::from_millis(50)))
        .initial_mtu(mtu as u16)
        .min_mtu(MAX_QUIC_PACKET as u16)
        .mtu_discovery_config(None)
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(4))
        .stream_receive_window(QUIC_WINDOW.into())
        .receive_window(QUIC_WINDOW.into())
        .send_window(QUIC_WINDOW.into())
        .packet_threshold(PACKET_THRESHOLD)
        .ack_frequency_config(Some(ack_frequency))
        .allow_spin(false);
    Arc::new(config)
}

/// Replaces QUIC's congestion controller. A window above `u32::MAX` also disables quinn's pacer.
struct NoController;

impl ControllerFactory for NoController {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for NoController {
    fn on_congestion_event(
        &mut self,
        _now: Instant,
        _sent: Instant,
        _persistent: bool,
        _lost_bytes: u64,
    ) {
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        1 << 33
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
