//! A client's certificates and login, which are read again when their files change.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use ureq::Agent;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};

use super::transport::create_agent;
use super::{Login, RESPONSE_TIMEOUT, TRANSFER_TIMEOUT};
use crate::config::{EtcdConfig, read_key_file, read_text_file};

type ModificationTimes = [Option<SystemTime>; 4];

pub(super) struct Credentials {
    /// Presents the certificate, and keeps the connections that were made with it.
    pub(super) agent: Agent,
    pub(super) login: Option<Login>,
}

pub(super) struct CredentialFiles {
    config: EtcdConfig,
    loaded: Mutex<(ModificationTimes, Arc<Credentials>)>,
}

impl CredentialFiles {
    pub(super) fn load(config: &EtcdConfig) -> anyhow::Result<Self> {
        let loaded = (read_modification_times(config), Arc::new(load_credentials(config)?));
        Ok(Self { config: config.clone(), loaded: Mutex::new(loaded) })
    }

    /// Returns the last valid content of the files.
    pub(super) fn get_current(&self) -> Arc<Credentials> {
        let mut loaded = self.loaded.lock().unwrap_or_else(PoisonError::into_inner);
        let times = read_modification_times(&self.config);
        if std::mem::replace(&mut loaded.0, times) != times {
            match load_credentials(&self.config) {
                Ok(credentials) => loaded.1 = Arc::new(credentials),
                Err(error) => tracing::warn!("keeping the store's previous credentials: {error:#}"),
            }
        }
        Arc::clone(&loaded.1)
    }
}

fn read_modification_times(config: &EtcdConfig) -> ModificationTimes {
    [&config.ca_file, &config.certificate_file, &config.key_file, &config.get_login_file()]
        .map(|path| path.metadata().and_then(|metadata| metadata.modified()).ok())
}

fn load_credentials(config: &EtcdConfig) -> anyhow::Result<Credentials> {
    let key_text: String = read_key_file(&config.key_file)?;
    let describe_missing_key = || format!("{} has no PEM private key", config.key_file.display());
    let key = PrivateKey::from_pem(key_text.as_bytes()).with_context(describe_missing_key)?;
    let chain = read_certificates(&config.certificate_file)?;
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    // `ureq` panics at the first connection if they do not match.
    CertifiedKey::from_der(
        chain.iter().map(|it| CertificateDer::from(it.der().to_vec())).collect(),
        PrivateKeyDer::from_pem_slice(key_text.as_bytes()).with_context(describe_missing_key)?,
        &provider,
    )
    .with_context(|| {
        let (key, certificate) = (config.key_file.display(), config.certificate_file.display());
        format!("{key} is not the key of {certificate}")
    })?;
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&read_certificates(&config.ca_file)?))
        .client_cert(Some(ClientCert::new_with_certs(&chain, key)))
        .unversioned_rustls_crypto_provider(Arc::new(provider));
    let agent = Agent::config_builder()
        .tls_config(tls.build())
        .proxy(None)
        // etcd 3.4 logs a warning for each JSON request that has an `Accept` header.
        .accept("")
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_resolve(Some(RESPONSE_TIMEOUT))
        .timeout_connect(Some(RESPONSE_TIMEOUT))
        .timeout_global(Some(TRANSFER_TIMEOUT));
    Ok(Credentials { agent: create_agent(agent.build()), login: Login::load(config)? })
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<Certificate<'static>>> {
    let text = read_text_file(path)?;
    let certificates: Vec<_> = parse_pem(text.as_bytes())
        .filter_map(|item| match item {
            Ok(PemItem::Certificate(certificate)) => Some(certificate),
            _ => None,
        })
        .collect();
    ensure!(!certificates.is_empty(), "{} has no PEM certificate", path.display());
    Ok(certificates)
}
