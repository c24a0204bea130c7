//! TLS configuration. Both ends authenticate with raw Ed25519 keys (RFC 7250).

use std::sync::Arc;
use std::time::Instant;

use nestgate_wire::{PublicKey, SecretKey, VersionRange};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, alg_id};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, public_key_to_spki};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};

use crate::side::Side;

const ALPN_PREFIX: &str = "nestgate/";

/// What all sessions of one gateway share.
pub struct Credentials {
    pub(crate) side: Side,
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    /// quinn-proto takes `Instant`s. This arbitrary one stands for `Timestamp::ZERO`.
    pub(crate) origin: Instant,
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
        Self {
            side,
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![certificate], signing_key)),
            #[expect(clippy::disallowed_methods, reason = "`Instant` has no other constructor")]
            origin: Instant::now(),
        }
    }

    pub(crate) fn make_client_config(&self, peer: &PublicKey) -> Option<rustls::ClientConfig> {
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
        Some(tls)
    }

    pub(crate) fn make_server_config(&self, peer: &PublicKey) -> Option<rustls::ServerConfig> {
        let mut tls = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .ok()?
            .with_client_cert_verifier(self.make_verifier(peer))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        tls.alpn_protocols = list_alpn_protocols();
        tls.session_storage = Arc::new(NoServerSessionStorage {});
        tls.send_tls13_tickets = 0;
        Some(tls)
    }

    fn make_verifier(&self, peer: &PublicKey) -> Arc<PinnedKey> {
        Arc::new(PinnedKey { key: encode_public_key(peer), provider: self.provider.clone() })
    }
}

/// The supported protocol versions, highest first: a rustls server selects its first match.
fn list_alpn_protocols() -> Vec<Vec<u8>> {
    let VersionRange { min, max } = VersionRange::SUPPORTED;
    (min..=max).rev().map(|version| format!("{ALPN_PREFIX}{version}").into_bytes()).collect()
}

fn encode_public_key(key: &PublicKey) -> SubjectPublicKeyInfoDer<'static> {
    public_key_to_spki(&alg_id::ED25519, key.signing)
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
