//! The gateway's own copy of the policy, and the identity of a file.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use nestgate_policy::SignedPolicy;
use nestgate_wire::PolicyVersion;

use crate::config::GatewayConfig;
use crate::durable_file::{get_parent_directory, replace_file, sync_parent_directory};

/// Reads the policy in the state directory.
///
/// An unreadable or forged file counts as absent. That is safe, because a gateway applies no
/// version until the store has confirmed the current one.
pub fn load_stored_policy(gateway: &GatewayConfig) -> Option<SignedPolicy> {
    let path = get_policy_path(gateway);
    let verify_bytes = |bytes: io::Result<Vec<u8>>| {
        let policy = SignedPolicy::from_bytes(bytes?)?;
        policy.verify(&gateway.policy_key)?;
        // The previous process may have exited between its rename and its sync.
        sync_parent_directory(&path)?;
        anyhow::Ok(policy)
    };
    match fs::read(&path) {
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
    version: PolicyVersion,
}

impl PolicyFile {
    pub(super) fn open(gateway: &GatewayConfig) -> Self {
        let version = load_stored_policy(gateway).map(|policy| policy.version());
        Self { path: get_policy_path(gateway), version: version.unwrap_or_default() }
    }

    pub(super) fn get_version(&self) -> PolicyVersion {
        self.version
    }

    /// Writes `policy` unless the file has the same or a higher version. It creates the directory.
    pub(super) fn persist_policy(&mut self, policy: &SignedPolicy) -> anyhow::Result<()> {
        if policy.version() > self.version {
            crate::config::create_directory(get_parent_directory(&self.path))?;
            replace_file(&self.path, |file| file.write_all(policy.as_bytes()))?;
            self.version = policy.version();
        }
        Ok(())
    }
}

fn get_policy_path(gateway: &GatewayConfig) -> PathBuf {
    gateway.state_directory.join(super::POLICY_COPY_NAME)
}
