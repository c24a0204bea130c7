//! The TLS connections on a hub's TCP port 443, which carry tunnels and enrollments, or show
//! that a connector runs.
//!
//! TLS is there because firewalls admit it. It authenticates neither end, and is trusted no more
//! than UDP is: everything inside has a Noise handshake with the hub's key.

use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::packet::Priority;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, ServerConfig, SignatureScheme,
};
use socket2::TcpKeepalive;

/// The port that shops dial, at each of a hub's addresses.
pub const TCP_FALLBACK_PORT: u16 = 443;
/// The bytes of an encoded [`Preface`].
pub const PREFACE_LENGTH: usize = 24;
/// Keeps a firewall's state for an idle liveness connection, so that its FIN passes.
pub const LIVENESS_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);

const MAGIC: [u8; 4] = *b"ngt1";
const TUNNEL: u8 = 1;
const ENROLLMENT: u8 = 2;
const LIVENESS: u8 = 3;

/// A random number that joins the two connections of one path.
pub type ChannelId = [u8; 16];

/// The first bytes that a client sends inside TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preface {
    /// Tunnel packets follow.
    Tunnel(TunnelPreface),
    /// The messages of an enrollment follow.
    Enrollment,
    /// The hub answers with one byte, and nothing follows until the connector's process ends.
    Liveness {
        /// That of the connector's worker, which it sends only in encrypted handshakes.
        run_id: u64,
    },
}

/// What a connection with tunnel packets belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TunnelPreface {
    /// The priority of its packets.
    pub priority: Priority,
    /// The hub's worker that gets them.
    pub worker_index: u16,
    /// Its path.
    pub channel_id: ChannelId,
}

impl Preface {
    /// Returns the wire format.
    pub fn encode(&self) -> [u8; PREFACE_LENGTH] {
        let mut bytes = [0; PREFACE_LENGTH];
        bytes[..4].copy_from_slice(&MAGIC);
        match self {
            Self::Enrollment => bytes[4] = ENROLLMENT,
            Self::Liveness { run_id } => {
                bytes[4] = LIVENESS;
                bytes[5..13].copy_from_slice(&run_id.to_be_bytes());
            }
            Self::Tunnel(TunnelPreface { priority, worker_index, channel_id }) => {
                let [high, low] = worker_index.to_be_bytes();
                bytes[4..8].copy_from_slice(&[TUNNEL, *priority as u8, high, low]);
                bytes[8..].copy_from_slice(channel_id);
            }
        }
        bytes
    }

    /// Returns `None` if `bytes` belong to another protocol.
    pub fn parse(bytes: &[u8; PREFACE_LENGTH]) -> Option<Self> {
        match *bytes.strip_prefix(&MAGIC)? {
            [ENROLLMENT, ..] => Some(Self::Enrollment),
            [LIVENESS, ref rest @ ..] => {
                Some(Self::Liveness { run_id: u64::from_be_bytes(*rest.first_chunk()?) })
            }
            [TUNNEL, priority, high, low, ref channel_id @ ..] => {
                Some(Self::Tunnel(TunnelPreface {
                    priority: *Priority::ALL.get(usize::from(priority))?,
                    worker_index: u16::from_be_bytes([high, low]),
                    channel_id: channel_id.try_into().ok()?,
                }))
            }
            _ => None,
        }
    }
}

/// Starts the client's end of a connection to the hub at `ip`, with `preface` queued.
pub fn create_client_session(ip: IpAddr, preface: Preface) -> io::Result<rustls::Connection> {
    let provider = create_provider();
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate(provider)))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    let mut session =
        ClientConnection::new(Arc::new(config), ip.into()).map_err(io::Error::other)?;
    session.writer().write_all(&preface.encode())?;
    Ok(session.into())
}

/// Creates a hub's configuration, with a new self-signed certificate.
pub fn create_server_config() -> anyhow::Result<Arc<ServerConfig>> {
    let (key, mut parameters) = (rcgen::KeyPair::generate()?, rcgen::CertificateParams::default());
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "nestgate");
    build_server_config(parameters.self_signed(&key)?, &key)
}

pub(crate) fn build_server_config(
    certificate: rcgen::Certificate,
    key: &rcgen::KeyPair,
) -> anyhow::Result<Arc<ServerConfig>> {
    let key = PrivatePkcs8KeyDer::from(key.serialize_der());
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], key.into())?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![aws_lc_rs::kx_group::X25519];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
}

/// Accepts every server; see the module's documentation.
#[derive(Debug)]
struct AnyCertificate(Arc<CryptoProvider>);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preface_has_its_documented_encoding() {
        let priority = Priority::Urgent;
        let tunnel = TunnelPreface { priority, worker_index: 3, channel_id: *b"channel........." };
        let bytes = b"ngt1\x01\x01\0\x03channel.........";
        assert_eq!(Preface::Tunnel(tunnel).encode(), *bytes);
        assert_eq!(Preface::parse(bytes), Some(Preface::Tunnel(tunnel)));
        assert_eq!(Preface::parse(&Preface::Enrollment.encode()), Some(Preface::Enrollment));
        for invalid in [b"ngt1\x01\x02\0\x03channel.........", b"GET / HTTP/1.1\r\nHost: a\r"] {
            assert_eq!(Preface::parse(invalid), None);
        }
    }
}
