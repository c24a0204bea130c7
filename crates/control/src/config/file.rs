//! Loads and saves configuration files.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nestgate_policy::{DocumentError, parse_toml};
use nestgate_wire::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::de::DeTable;

use super::{
    ConnectorConfig, EtcdConfig, GatewayConfig, HubConfig, OperatorConfig, ShopConfig, StoreConfig,
    read_text_file, validate,
};
use crate::durable_file::replace_file;

/// A type that is the whole content of a configuration file.
pub trait ConfigFile: Serialize + DeserializeOwned {
    /// The role that the file must declare, if it configures a gateway.
    const ROLE: Option<Role>;

    /// The top-level keys that only earlier releases have. [`load`](Self::load) discards them.
    const OBSOLETE_KEYS: &[&str] = &[];

    /// Checks what the types cannot express.
    fn validate(&self) -> Result<(), DocumentError>;

    /// Every path in the file.
    fn list_paths(&mut self) -> Vec<&mut PathBuf>;

    /// Reads and validates the file at `path`. An error names the file, line, key and cause.
    fn load(path: &Path) -> anyhow::Result<Self> {
        let mut text = read_text_file(path)?;
        for key in Self::OBSOLETE_KEYS {
            if let Some(migrated) = remove_key(&text, key) {
                tracing::warn!("{}: `{key}` is obsolete and has no effect", path.display());
                text = migrated;
            }
        }
        let parse_text = || {
            check_role(&text, Self::ROLE)?;
            let config: Self = parse_toml(&text)?;
            config.validate().map_err(|error| error.with_line_in(&text))?;
            Ok::<_, DocumentError>(config)
        };
        let mut config = parse_text().with_context(|| path.display().to_string())?;
        resolve_paths(config.list_paths(), path);
        Ok(config)
    }

    /// Validates the configuration and writes it to `path`, atomically and durably.
    fn save(&self, path: &Path) -> anyhow::Result<()> {
        self.validate().with_context(|| path.display().to_string())?;
        let text = toml::to_string(self)?;
        replace_file(path, |file| file.write_all(text.as_bytes()))
    }
}

impl ConfigFile for ShopConfig {
    const ROLE: Option<Role> = Some(Role::Shop);

    fn validate(&self) -> Result<(), DocumentError> {
        validate::validate_shop(self)
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        list_gateway_paths(&mut self.gateway)
    }
}

impl ConfigFile for HubConfig {
    const ROLE: Option<Role> = Some(Role::Hub);
    const OBSOLETE_KEYS: &[&str] = &["xdp_interface"];

    fn validate(&self) -> Result<(), DocumentError> {
        validate::validate_hub(self)
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        list_gateway_paths(&mut self.gateway).into_iter().chain(self.store.list_paths()).collect()
    }
}

impl ConfigFile for ConnectorConfig {
    const ROLE: Option<Role> = Some(Role::Connector);

    fn validate(&self) -> Result<(), DocumentError> {
        validate::validate_connector(self)
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        list_gateway_paths(&mut self.gateway).into_iter().chain(self.store.list_paths()).collect()
    }
}

impl ConfigFile for OperatorConfig {
    const ROLE: Option<Role> = None;

    fn validate(&self) -> Result<(), DocumentError> {
        validate::validate_schema(self.schema)?;
        validate::validate_store(&self.store)
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        let paths = self.store.list_paths().into_iter().chain([&mut self.signing_key_file]);
        paths.chain(&mut self.metrics_token_file).collect()
    }
}

impl StoreConfig {
    /// Every path in the table.
    pub fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        match self {
            Self::Directory(path) => vec![path],
            Self::Etcd(etcd) => {
                vec![&mut etcd.ca_file, &mut etcd.certificate_file, &mut etcd.key_file]
            }
        }
    }
}

impl EtcdConfig {
    /// The optional file with the client's user name and password.
    pub fn get_login_file(&self) -> PathBuf {
        self.key_file.with_extension("login")
    }
}

pub(super) fn load_gateway_table(path: &Path) -> anyhow::Result<GatewayConfig> {
    let text = read_text_file(path)?;
    let mut file: AnyRoleFile = parse_toml(&text).with_context(|| path.display().to_string())?;
    resolve_paths(list_gateway_paths(&mut file.gateway), path);
    Ok(file.gateway)
}

#[derive(Deserialize)]
struct AnyRoleFile {
    gateway: GatewayConfig,
}

/// Returns the TOML `text` without its top-level `key`, if it has one. Line numbers do not change.
fn remove_key(text: &str, key: &str) -> Option<String> {
    let document = DeTable::parse(text).ok()?;
    let (key, value) = document.get_ref().iter().find(|(name, _)| name.get_ref() == key)?;
    let (start, end) = (key.span().start, value.span().end);
    let line_breaks: String = text.get(start..end)?.matches('\n').collect();
    Some([&text[..start], &line_breaks, &text[end..]].concat())
}

/// Rejects another role's file, whose other keys would give a misleading error.
fn check_role(text: &str, expected: Option<Role>) -> Result<(), DocumentError> {
    let Ok(AnyRoleFile { gateway }) = parse_toml(text) else { return Ok(()) };
    if Some(gateway.role) == expected {
        return Ok(());
    }
    let expected = expected.map_or("operator", Role::as_str);
    let message = format!("the file configures a {}; expected the {expected} file", gateway.role);
    Err(DocumentError::new("gateway.role", message).with_line_in(text))
}

fn list_gateway_paths(gateway: &mut GatewayConfig) -> Vec<&mut PathBuf> {
    let required = [&mut gateway.key_file, &mut gateway.state_directory];
    let optional =
        [&mut gateway.admin_socket, &mut gateway.metrics_token_file, &mut gateway.flow_log];
    required.into_iter().chain(optional.into_iter().flatten()).collect()
}

fn resolve_paths(paths: Vec<&mut PathBuf>, config_path: &Path) {
    let directory = config_path.parent().unwrap_or(Path::new(""));
    for path in paths {
        *path = directory.join(&*path);
    }
}
