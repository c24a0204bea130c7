//! Reading and writing configuration and key files.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use nestgate_policy::{DocumentError, parse_toml};
use nestgate_wire::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{
    ConnectorConfig, GatewayConfig, HubConfig, OperatorConfig, ShopConfig, StoreConfig, validate,
};

/// The largest text file: an inventory of 20,000 shops with 1 kB per row fits.
const MAX_TEXT_FILE_BYTES: u64 = 32 << 20;
/// The permission bits that a key file must not have: any for others, write for the group.
const EXPOSING_MODE_BITS: u32 = 0o027;

/// A type that is the whole content of a configuration file.
pub trait ConfigFile: Serialize + DeserializeOwned {
    /// The role that the file must declare, if it configures a gateway.
    const ROLE: Option<Role>;

    /// Checks what the types cannot express.
    fn validate(&self) -> Result<(), DocumentError>;

    /// Every path in the file.
    fn list_paths(&mut self) -> Vec<&mut PathBuf>;

    /// Reads and validates the file at `path`. An error names the file, line, key and cause.
    fn load(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path)?;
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

    /// Validates the configuration and writes it to `path`.
    fn save(&self, path: &Path) -> anyhow::Result<()> {
        self.validate().with_context(|| path.display().to_string())?;
        fs::write(path, toml::to_string(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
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
        self.store.list_paths().into_iter().chain([&mut self.signing_key_file]).collect()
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

/// Reads a file that a person wrote: UTF-8, or the encoding that its byte order mark names.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let path = path.display();
    ensure!(bytes.len() as u64 <= MAX_TEXT_FILE_BYTES, "{path}: over {MAX_TEXT_FILE_BYTES} bytes");
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        let line = 1 + text.lines().take_while(|line| !line.contains('\u{fffd}')).count();
        anyhow::bail!("{path}: line {line}: invalid {}; save the file as UTF-8", encoding.name());
    }
    Ok(text.into_owned())
}

/// Reads and parses a secret key. It refuses a file that other users can access.
pub fn read_key_file<K: FromStr<Err: std::fmt::Display>>(path: &Path) -> anyhow::Result<K> {
    let text = read_text_file(path)?;
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    let path = path.display();
    ensure!(
        mode & EXPOSING_MODE_BITS == 0,
        "{path}: mode {mode:o} exposes the secret key to other users; run `chmod 600 {path}`"
    );
    text.parse().map_err(|error| anyhow!("{path}: {error}"))
}

/// Creates a file that only its owner can read. It never replaces an existing file.
pub fn write_private_file(path: &Path, content: &str) -> anyhow::Result<()> {
    File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| writeln!(file, "{}", content.trim_end()))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Returns 32 bytes from a cryptographic generator.
pub fn generate_seed() -> [u8; 32] {
    rand::random()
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
