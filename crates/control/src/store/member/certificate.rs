//! The private certificate authority of an etcd cluster.

use std::fs;
use std::net::IpAddr;

use nestgate_wire::{SecretKey, hash_with_label};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, SanType,
};

use crate::config::{EtcdConfig, write_private_file};

/// Issues certificates that are valid from 1975 to 4096, so that no clock fault stops the store.
/// Its own key is never written.
pub(super) struct Authority {
    seed: [u8; 32],
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    pub(super) fn new(seed: [u8; 32], name: &str) -> anyhow::Result<Self> {
        let seed = hash_with_label(name.as_bytes(), &seed);
        let (mut parameters, key) = derive_subject(seed, name)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        Ok(Self { seed, issuer: CertifiedIssuer::self_signed(parameters, key)? })
    }

    /// Writes a client's credentials, which are also a server's if `server_address` is given.
    pub(super) fn write_credentials(
        &self,
        paths: &EtcdConfig,
        name: &str,
        server_address: Option<IpAddr>,
    ) -> anyhow::Result<()> {
        let (mut parameters, key) = derive_subject(self.seed, name)?;
        // A member is a client too: of its peers, and of its own gRPC port for the JSON API.
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if let Some(address) = server_address {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            parameters.subject_alt_names.push(SanType::IpAddress(address));
        }
        write_private_file(&paths.key_file, &key.serialize_pem())?;
        fs::write(&paths.certificate_file, parameters.signed_by(&key, &self.issuer)?.pem())?;
        Ok(fs::write(&paths.ca_file, self.issuer.pem())?)
    }
}

fn derive_subject(seed: [u8; 32], name: &str) -> anyhow::Result<(CertificateParams, KeyPair)> {
    let key = SecretKey::from_seed(hash_with_label(&seed, name.as_bytes())).derive_signing_key();
    let mut parameters = CertificateParams::default();
    // etcd would take a common name as the client's user name.
    parameters.distinguished_name.remove(DnType::CommonName);
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, name);
    Ok((parameters, KeyPair::try_from(key.to_pkcs8v1()?.as_ref())?))
}
