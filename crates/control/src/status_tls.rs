//! The TLS certificate of a status port.
//!
//! Its key is derived from the port's token, so a client that has the token can authenticate the
//! server before it sends the token, and needs no other file.

use std::sync::Arc;

use nestgate_wire::{SecretKey, hash_with_label};
use rcgen::{CertificateParams, KeyPair};
use rustls::ServerConfig;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::tcp_fallback::{build_server_config, create_provider};

/// A token with this prefix is accepted only over TLS. Any other is also accepted in clear, for the
/// scrapers of deployments that predate the prefix. Commands always use TLS.
pub const TLS_TOKEN_PREFIX: &str = "ngtls1-";
/// The DNS name in the certificate.
pub const SERVER_NAME: &str = "nestgate";

/// Whether `token` is accepted without TLS.
pub fn is_clear_text_permitted(token: &str) -> bool {
    !token.starts_with(TLS_TOKEN_PREFIX)
}

/// A self-signed certificate that is valid from 1975 to 4096, and its key.
pub struct StatusCertificate {
    certificate: rcgen::Certificate,
    key: KeyPair,
}

impl StatusCertificate {
    /// Returns `None` without a token.
    pub fn from_token(token: Option<&str>) -> anyhow::Result<Option<Self>> {
        let Some(token) = token else { return Ok(None) };
        let seed = match token.strip_prefix(TLS_TOKEN_PREFIX) {
            Some(secret) => hash_with_label(b"nestgate status tls v1", secret.as_bytes()),
            None => hash_with_label(b"nestgate status optional tls v1", token.as_bytes()),
        };
        let key = SecretKey::from_seed(seed).derive_signing_key().to_pkcs8v1()?;
        let key = KeyPair::try_from(key.as_ref())?;
        let certificate = CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&key)?;
        Ok(Some(Self { certificate, key }))
    }

    /// The certificate without its key, for other clients.
    pub fn to_pem(&self) -> String {
        self.certificate.pem()
    }

    /// The configuration of a status port.
    pub fn into_server_config(self) -> anyhow::Result<Arc<ServerConfig>> {
        build_server_config(self.certificate, &self.key)
    }

    /// The configuration of a client that trusts only this certificate.
    pub fn into_client_config(self) -> TlsConfig {
        let root = Certificate::from_der(self.certificate.der()).to_owned();
        let builder = TlsConfig::builder().root_certs(RootCerts::new_with_certs(&[root]));
        builder.unversioned_rustls_crypto_provider(create_provider()).build()
    }
}
