//! The gateway's own copy of the policy, and the identity of a file.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use nestgate_policy::{Policy, SignedPolicy, VerifyingKey};
use nestgate_wire::{PolicyVersion, Role};

use crate::config::GatewayConfig;
use crate::durable_file::{get_parent_directory, replace_file, sync_parent_directory};

/// Exists while a shop has not acknowledged the version on its disk.
const PREVIOUS_POLICY_NAME: &str = "previous-policy.signed";

/// Reads the policy in the state directory.
///
/// An unreadable or forged file counts as absent. That is safe, because a gateway applies no
/// version until the store has confirmed the current one.
pub fn load_stored_policy(gateway: &GatewayConfig) -> Option<SignedPolicy> {
    load_policy_file(&get_policy_path(gateway), &gateway.policy_key)
}

/// The policy that a shop's disk had before the versions that it has not acknowledged.
pub fn load_previous_policy(gateway: &GatewayConfig) -> Option<Policy> {
    let path = gateway.state_directory.join(PREVIOUS_POLICY_NAME);
    load_policy_file(&path, &gateway.policy_key)?.verify(&gateway.policy_key).ok()
}

fn load_policy_file(path: &Path, key: &VerifyingKey) -> Option<SignedPolicy> {
    let verify_bytes = |bytes: io::Result<Vec<u8>>| {
        let policy = SignedPolicy::from_bytes(bytes?)?;
        policy.verify(key)?;
        // The previous process may have exited between its rename and its sync.
        sync_parent_directory(path)?;
        anyhow::Ok(policy)
    };
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => verify_bytes(bytes)
            .inspect_err(|error| tracing::warn!("ignoring {}: {error:#}", path.display()))
            .ok(),
    }
}

/// Combines the inode number and the creation time, which a rename keeps and a copy changes.
pub(super) fn get_file_identity(metadata: &Metadata) -> [u8; 8] {
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    (metadata.ino().rotate_left(32) ^ created.unwrap_or_default().as_nanos() as u64).to_be_bytes()
}

/// The only writer of the policy in a state directory.
pub(super) struct PolicyFile {
    path: PathBuf,
    /// Only a shop keeps its previous policy.
    previous_path: Option<PathBuf>,
    key: VerifyingKey,
    version: PolicyVersion,
}

impl PolicyFile {
    pub(super) fn open(gateway: &GatewayConfig) -> Self {
        let version = load_stored_policy(gateway).map(|policy| policy.version());
        Self {
            path: get_policy_path(gateway),
            previous_path: (gateway.role == Role::Shop)
                .then(|| gateway.state_directory.join(PREVIOUS_POLICY_NAME)),
            key: gateway.policy_key,
            version: version.unwrap_or_default(),
        }
    }

    pub(super) fn get_version(&self) -> PolicyVersion {
        self.version
    }

    /// Writes `policy` unless the file has the same or a higher version. It creates the directory.
    pub(super) fn persist_policy(&mut self, policy: &SignedPolicy) -> anyhow::Result<()> {
        if policy.version() > self.version {
            crate::config::create_directory(get_parent_directory(&self.path))?;
            self.save_previous_policy()?;
            replace_file(&self.path, |file| file.write_all(policy.as_bytes()))?;
            self.version = policy.version();
        }
        Ok(())
    }

    /// Removes the previous policy if the acknowledged `version` is that of the file.
    pub(super) fn handle_acknowledgement(&self, version: PolicyVersion) {
        if let Some(path) = self.previous_path.as_ref().filter(|_| version >= self.version)
            && path.exists()
            && let Err(error) = fs::remove_file(path)
        {
            tracing::warn!("cannot remove {}: {error}", path.display());
        }
    }

    /// Copies the file before its replacement, unless an earlier copy awaits an acknowledgement.
    fn save_previous_policy(&self) -> anyhow::Result<()> {
        if let Some(path) = &self.previous_path
            && load_policy_file(path, &self.key).is_none()
            && let Some(policy) = load_policy_file(&self.path, &self.key)
        {
            replace_file(path, |file| file.write_all(policy.as_bytes()))?;
        }
        Ok(())
    }
}

fn get_policy_path(gateway: &GatewayConfig) -> PathBuf {
    gateway.state_directory.join(super::POLICY_COPY_NAME)
}
