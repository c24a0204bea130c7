//! Gives an operator the access to the store that the role needs, and takes it away.

use std::path::Path;

use nestgate_policy::OperatorRole;
use nestgate_wire::PublicKey;

use super::etcd::{EtcdBackend, Login, OPERATOR_USER};
use super::member::{
    build_client_config, build_reader_config, copy_certificates, find_gateway_credentials,
};
use crate::config::{EtcdConfig, StoreConfig};

/// Where an operator's directory has the credentials of the operator, and those for new gateways.
const CLIENT_PATH: &str = "etcd/client";
const GATEWAY_PATH: &str = "etcd/gateway";

impl StoreConfig {
    /// Whether it is an etcd cluster whose certificates and users nestgate creates.
    pub fn has_own_credentials(&self) -> anyhow::Result<bool> {
        Ok(self.load_administrator_login()?.is_some())
    }

    /// Writes the credentials of the operator with `key` and `role` into `directory`, if nestgate creates
    /// them. Returns the store as the `operator.toml` there names it.
    pub fn grant_access(
        &self,
        key: &PublicKey,
        role: OperatorRole,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let endpoints = match self {
            Self::Directory(path) => return Ok(Self::Directory(path.canonicalize()?)),
            Self::Etcd(etcd) => etcd.endpoints.clone(),
        };
        if let Some((etcd, login)) = self.load_administrator_login()? {
            let (gateway, reader) = (find_gateway_credentials(etcd), build_reader_config(etcd));
            let write_credentials = |source, login: &Login, path| {
                login.save(&copy_certificates(source, &directory.join(path))?.get_login_file())
            };
            if role == OperatorRole::Administrator {
                write_credentials(etcd, &login, CLIENT_PATH)?;
                write_credentials(&gateway, &login.derive_gateway_login(), GATEWAY_PATH)?;
            } else {
                // With either certificate, the members' request filter applies.
                let reader = Some(&reader).filter(|it| it.key_file.exists()).unwrap_or(&gateway);
                let login = login.derive_reader_login(key);
                EtcdBackend::new(etcd)?.add_reader(&login)?;
                write_credentials(reader, &login, CLIENT_PATH)?;
            }
        }
        Ok(Self::Etcd(EtcdConfig {
            endpoints,
            ..build_client_config(Path::new(CLIENT_PATH), [].iter())
        }))
    }

    /// Deletes the login of the viewer or the helpdesk operator with `key`, if there is one.
    pub fn revoke_access(&self, key: &PublicKey) -> anyhow::Result<()> {
        let Some((etcd, login)) = self.load_administrator_login()? else { return Ok(()) };
        EtcdBackend::new(etcd)?.delete_user(&login.derive_reader_login(key).user)
    }

    fn load_administrator_login(&self) -> anyhow::Result<Option<(&EtcdConfig, Login)>> {
        let Self::Etcd(etcd) = self else { return Ok(None) };
        Ok(Login::load(etcd)?.filter(|it| it.user == OPERATOR_USER).map(|login| (etcd, login)))
    }
}
