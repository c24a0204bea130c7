//! Durable files, and the gateway's own copy of the policy.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Context;
use nestgate_policy::SignedPolicy;
use nestgate_wire::PolicyVersion;

use crate::config::GatewayConfig;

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

/// Replaces the file at `path` with what `write_content` writes, atomically and durably.
/// Every user can read the file.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    replace_file_with_mode(path, 0o644, write_content)
}

pub(super) fn replace_file_with_mode(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let write_and_rename = || {
        let mut temporary = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(get_parent_directory(path))
            // Without the random file name, the messages of repeated failures are equal.
            .map_err(|error| error.kind())?;
        write_content(temporary.as_file_mut())?;
        temporary.as_file().sync_all()?;
        temporary.persist(path)?;
        sync_parent_directory(path)
    };
    write_and_rename().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes the content and the name of the file at `path` durable.
pub fn sync_file(path: &Path) -> anyhow::Result<()> {
    File::open(path)
        .and_then(|file| file.sync_all())
        .and_then(|()| sync_parent_directory(path))
        .with_context(|| format!("cannot sync {}", path.display()))
}

/// Makes the directory entry of `path` durable.
pub(super) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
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
    gateway.state_directory.join("policy.signed")
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
