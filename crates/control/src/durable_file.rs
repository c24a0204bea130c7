//! Writes files so that they survive a power loss.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tempfile::NamedTempFile;

/// Far above the duration of two fsync calls: only a paused writer holds a lock this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// Replaces the file at `path` with what `write_content` writes, atomically and durably.
/// Every user can read the file, whatever the umask.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    replace_file_with_mode(path, 0o644, write_content)
}

pub(crate) fn replace_file_with_mode(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let write_and_rename = || {
        write_temporary_file(path, mode, write_content)?.persist(path)?;
        sync_parent_directory(path)
    };
    write_and_rename().with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`replace_file_with_mode`], but it fails if `path` exists.
pub(crate) fn create_file(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let write_and_rename = || {
        write_temporary_file(path, mode, write_content)?.persist_noclobber(path)?;
        sync_parent_directory(path)
    };
    write_and_rename().with_context(|| format!("cannot create {}", path.display()))
}

/// Creates a directory with the mode of its parent, and with its owner if this user may assign that.
pub(crate) fn create_subdirectory(path: &Path) -> anyhow::Result<()> {
    let create_directory = || {
        let parent = fs::metadata(get_parent_directory(path))?;
        match fs::create_dir(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => {
                result?;
                let _ = chown(path, None, Some(parent.gid()));
                let _ = chown(path, Some(parent.uid()), None);
                fs::set_permissions(path, Permissions::from_mode(parent.mode() & 0o777))?;
            }
        }
        sync_parent_directory(path)
    };
    create_directory().with_context(|| format!("cannot create {}", path.display()))
}

/// Locks the file or the directory at `path` until the result is closed.
pub(crate) fn acquire_lock(path: &Path) -> anyhow::Result<File> {
    acquire_lock_within(path, LOCK_TIMEOUT)
}

pub(crate) fn acquire_lock_within(path: &Path, timeout: Duration) -> anyhow::Result<File> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
            result => return Ok(result.map(|()| file)?),
        }
    }
    bail!("another process has held the lock on {} for {timeout:?}", path.display())
}

/// Makes the content and the name of the file at `path` durable.
pub fn sync_file(path: &Path) -> anyhow::Result<()> {
    File::open(path)
        .and_then(|file| file.sync_all())
        .and_then(|()| sync_parent_directory(path))
        .with_context(|| format!("cannot sync {}", path.display()))
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}

fn write_temporary_file(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<NamedTempFile> {
    // Without the random file name, the messages of repeated failures are equal.
    let mut temporary =
        NamedTempFile::new_in(get_parent_directory(path)).map_err(|error| error.kind())?;
    // The umask applies to the mode of `open`, but not to this one.
    temporary.as_file().set_permissions(Permissions::from_mode(mode))?;
    write_content(temporary.as_file_mut())?;
    temporary.as_file().sync_all()?;
    Ok(temporary)
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
