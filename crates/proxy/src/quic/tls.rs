//! QUIC and TLS configuration. Both ends authenticate with raw Ed25519 keys (RFC 7250).

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestgate_wire::frame::MAX_INNER_PACKET;
use nestgate_wire::{PublicKey, SecretKey, Timestamp, VersionRange};
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig, ValidationTokenConfig, VarInt,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, alg_id};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, public_key_to_spki};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};

/// The largest QUIC packet. One more byte holds the subflow's generation.
pub(crate) const MAX_QUIC_PACKET: usize = MAX_INNER_PACKET - 1;
/// QUIC's flow-control window. Subflow streams are read at once, so it covers only the bytes in
/// flight and behind a loss: 1 Gbit/s for 1 s.
const QUIC_WINDOW: u32 = 128 << 20;

/// Which end of a session a gateway is. The shop is the QUIC client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The shop.
    Shop,
    /// The connector.
    Connector,
}

/// What all sessions of one gateway share.
pub struct Credentials {
    pub(crate) side: Side,
    pub(crate) endpoint: Arc<EndpointConfig>,
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    /// quinn-proto takes `Instant`s. This arbitrary one stands for `Timestamp::ZERO`.
    origin: Instant,
}

impl Credentials {
    /// Prepares the TLS identity of a gateway.
    pub fn new(side: Side, key: &SecretKey) -> Self {
        let provider = CryptoProvider {
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        };
        // AWS-LC seeds its generator from CPU jitter on first use, which takes about 50 ms. In the
        // first handshake, that would stall the worker. A failure recurs there, and is handled.
        let _ = provider.secure_random.fill(&mut [0]);
        let document =
            key.derive_signing_key().to_pkcs8v1().expect("an Ed25519 key has a PKCS #8 form");
        let signing_key = aws_lc_rs::sign::any_eddsa_type(&document.as_ref().into())
            .expect("the document holds an Ed25519 key");
        let certificate = encode_public_key(&key.derive_public_key()).to_vec().into();
        let mut endpoint = EndpointConfig::default();
        // The relay header identifies the connection.
        endpoint
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)))
            .grease_quic_bit(false);
        Self {
            side,
            endpoint: Arc::new(endpoint),
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![certificate], signing_key)),
            origin: Instant::now(),
        }
    }

    pub(crate) fn to_instant(&self, time: Timestamp) -> Instant {
        self.origin + Duration::from_nanos(time.as_nanos())
    }

    pub(crate) fn to_timestamp(&self, instant: Instant) -> Timestamp {
        Timestamp::ZERO + instant.saturating_duration_since(self.origin)
    }

    pub(crate) fn make_client_config(
        &self,
        peer: &PublicKey,
        recovery: Recovery,
    ) -> Option<ClientConfig> {
        let mut tls = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .ok()?
            .dangerous()
            .with_custom_certificate_verifier(self.make_verifier(peer))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        tls.alpn_protocols = list_alpn_protocols();
        tls.resumption = Resumption::disabled();
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).ok()?));
        config.transport_config(make_transport_config(recovery));
        Some(config)
    }

    pub(crate) fn make_server_config(
        &self,
        peer: &PublicKey,
        recovery: Recovery,
    ) -> Option<ServerConfig> {
        let mut tls = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .ok()?
            .with_client_cert_verifier(self.make_verifier(peer))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        tls.alpn_protocols = list_alpn_protocols();
        tls.session_storage = Arc::new(NoServerSessionStorage {});
        tls.send_tls13_tickets = 0;
        let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).ok()?));
        let mut tokens = ValidationTokenConfig::default();
        tokens.sent(0);
        config
            .transport_config(make_transport_config(recovery))
            .migration(false)
            .validation_token_config(tokens);
        Some(config)
    }

    fn make_verifier(&self, peer: &PublicKey) -> Arc<PinnedKey> {
        Arc::new(PinnedKey { key: encode_public_key(peer), provider: self.provider.clone() })
    }
}

/// The supported protocol versions, highest first: a rustls server selects its first match.
fn list_alpn_protocols() -> Vec<Vec<u8>> {
    let VersionRange { min, max } = VersionRange::SUPPORTED;
    (min..=max).rev().map(|version| format!("nestgate/{version}").into_bytes()).collect()
}

fn encode_public_key(key: &PublicKey) -> SubjectPublicKeyInfoDer<'static> {
    public_key_to_spki(&alg_id::ED25519, key.signing)
}

fn make_transport_config(recovery: Recovery) -> Arc<TransportConfig> {
    let (time_threshold, packet_threshold) = recovery.compute_thresholds();
    // QUIC ACKs drive only loss recovery, so few are needed. A gap still gets one at once.
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(VarInt::from_u32(120))
        .max_ack_delay(Some(MAX_ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(packet_threshold - 1));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(NoController))
        // The first probe timeout is three times this, and the outer layer has measured the RTT.
        .initial_rtt((recovery.rtt / 2).max(Duration::from_millis(50)))
        .initial_mtu(MAX_QUIC_PACKET as u16)
        .min_mtu(MAX_QUIC_PACKET as u16)
        .mtu_discovery_config(None)
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(4))
        .stream_receive_window(QUIC_WINDOW.into())
        .receive_window(QUIC_WINDOW.into())
        .send_window(QUIC_WINDOW.into())
        .packet_threshold(packet_threshold)
        .time_threshold(time_threshold)
        .ack_frequency_config(Some(ack_frequency))
        .allow_spin(false);
    Arc::new(config)
}

/// The reordering that QUIC tolerates, in packets: more than one batch, in which the outer layer
/// moves ACKs to the end. The time threshold of 9/8 RTT detects loss at low rates.
const PACKET_THRESHOLD: u32 = 48;
const TIME_THRESHOLD: f32 = 1.125;
/// The longest time that a receiver holds an ACK.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(40);
/// The reordering that video and bulk tolerate: about two retransmissions of an LTE radio, or this
/// many packets. A quinn receiver discards a packet that is as far behind, so waiting longer would
/// only delay its retransmission. The packet limit is the lower one above 90 Mbit/s.
const REORDERING_DELAY: Duration = Duration::from_millis(16);
const REORDERING_PACKETS: u32 = 129;
/// The time threshold multiplies the RTT, which can grow later, so it has this limit.
const MAX_TIME_THRESHOLD: f32 = 4.0;

/// How a subflow detects loss. quinn fixes the thresholds when a connection starts.
#[derive(Clone, Copy)]
pub(crate) struct Recovery {
    /// The path's RTT; zero if it is unknown.
    pub(crate) rtt: Duration,
    /// Whether to retransmit later, in exchange for fewer spurious retransmissions.
    pub(crate) tolerates_reordering: bool,
}

impl Recovery {
    /// Returns the time threshold, in RTTs, and the packet threshold (RFC 9002, section 6.1).
    fn compute_thresholds(self) -> (f32, u32) {
        if !self.tolerates_reordering || self.rtt.is_zero() {
            return (TIME_THRESHOLD, PACKET_THRESHOLD);
        }
        // A late packet that fills a gap waits for the next regular ACK.
        let factor = 1.0 + (REORDERING_DELAY + MAX_ACK_DELAY).div_duration_f32(self.rtt);
        (factor.clamp(TIME_THRESHOLD, MAX_TIME_THRESHOLD), REORDERING_PACKETS)
    }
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

/// Accepts exactly one public key. It never looks at the wall clock.
#[derive(Debug)]
struct PinnedKey {
    key: SubjectPublicKeyInfoDer<'static>,
    provider: Arc<CryptoProvider>,
}

impl PinnedKey {
    fn verify_key(&self, presented: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        if presented.as_ref() == self.key.as_ref() {
            Ok(())
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &self.key, signature, algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_key(presented).map(|()| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for PinnedKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_key(presented).map(|()| ClientCertVerified::assertion())
    }

    signature_methods!();
}
