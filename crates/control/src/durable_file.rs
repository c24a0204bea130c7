//! Writes files so that they survive a power loss.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;

/// Replaces the file at `path` with what `write_content` writes, atomically and durably.
/// Every user can read the file.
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
pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
