//! The store as a directory: one file per key, replaced by rename.
//!
//! Only a compare-and-swap takes the lock, so a paused reader blocks nobody.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use super::backend::{Backend, Entry, Watch, WatchScope};
use super::disk::get_file_identity;
use crate::durable_file::{replace_file, sync_parent_directory};

/// The start of every file, with the format version. The revision, the file's identity when it was
/// written and the value follow.
const MAGIC: &[u8; 8] = b"NGSTORE\x01";
/// A poll costs a few microseconds, and needs none of the 128 inotify instances that a user has.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A watch ends after this long, so that its thread can exit with the gateway's workers.
const WATCH_DURATION: Duration = Duration::from_secs(1);
/// Far above the duration of two fsync calls: only a paused writer holds the lock this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct DirectoryBackend {
    root: PathBuf,
}

impl DirectoryBackend {
    pub(super) fn new(root: &Path) -> Self {
        Self { root: root.to_owned() }
    }

    /// Reads the header and at most `value_limit` bytes of the value.
    fn read_file(&self, path: &Path, value_limit: u64) -> anyhow::Result<Option<Entry>> {
        let read_entry = || {
            let mut file = File::open(path)?;
            let mut header = [[0; 8]; 3];
            file.read_exact(header.as_flattened_mut())?;
            let [magic, revision, identity] = header;
            if magic != *MAGIC {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "not a store file of this release",
                ));
            }
            let is_restored = identity != get_file_identity(&file.metadata()?);
            let mut value = Vec::new();
            file.take(value_limit).read_to_end(&mut value)?;
            Ok(Entry { value, revision: u64::from_be_bytes(revision), is_restored })
        };
        match read_entry() {
            Err(error) if error.kind() == ErrorKind::NotFound => self.check_root().map(|()| None),
            result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// The files of the keys that start with `prefix`, without the temporary ones of writers.
    fn list_files(&self, prefix: &str) -> anyhow::Result<Vec<PathBuf>> {
        let mut files = match fs::read_dir(self.root.join(prefix)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return self.check_root().map(|()| Vec::new());
            }
            result => result?.collect::<io::Result<Vec<_>>>()?,
        };
        files.retain(|file| !file.file_name().as_encoded_bytes().starts_with(b"."));
        Ok(files.iter().map(fs::DirEntry::path).collect())
    }

    fn check_root(&self) -> anyhow::Result<()> {
        ensure!(self.root.is_dir(), "the store directory {} does not exist", self.root.display());
        Ok(())
    }

    fn acquire_lock(&self) -> anyhow::Result<File> {
        let root = self.root.display();
        let directory = File::open(&self.root).with_context(|| format!("cannot open {root}"))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while Instant::now() < deadline {
            match directory.try_lock() {
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
                result => return Ok(result.map(|()| directory)?),
            }
        }
        bail!("another process has held the lock on {root} for {LOCK_TIMEOUT:?}")
    }
}

impl Backend for DirectoryBackend {
    fn read(&self, key: &str) -> anyhow::Result<Option<Entry>> {
        let path = self.root.join(key);
        let entry = self.read_file(&path, u64::MAX)?;
        if entry.is_some() {
            // A rename is visible before its writer has synced it. Without this, a gateway could
            // acknowledge a version that a power loss then removes from the store.
            sync_parent_directory(&path)?;
        }
        Ok(entry)
    }

    fn read_revision(&self, key: &str) -> anyhow::Result<Option<u64>> {
        Ok(self.read_file(&self.root.join(key), 0)?.map(|entry| entry.revision))
    }

    fn read_prefix(&self, prefix: &str) -> anyhow::Result<Vec<Entry>> {
        let paths = self.list_files(prefix)?;
        let is_malformed = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(io::Error::kind);
            matches!(kind, Some(ErrorKind::InvalidData | ErrorKind::UnexpectedEof))
        };
        let results = paths.iter().filter_map(|path| self.read_file(path, u64::MAX).transpose());
        results.filter(|result| !result.as_ref().is_err_and(is_malformed)).collect()
    }

    fn list_names(&self, prefix: &str) -> anyhow::Result<Vec<String>> {
        let paths = self.list_files(prefix)?;
        Ok(paths.iter().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
    }

    fn delete(&self, key: &str) -> anyhow::Result<()> {
        Ok(fs::remove_file(self.root.join(key))?)
    }

    fn write(&self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.check_root()?;
        let path = self.root.join(key);
        if let Some(directory) = path.parent().filter(|directory| !directory.exists()) {
            fs::create_dir_all(directory)
                .and_then(|()| sync_parent_directory(directory))
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        replace_file(&path, |file| {
            // A random revision cannot recur after a restore, as a counter would.
            let header = [*MAGIC, rand::random(), get_file_identity(&file.metadata()?)];
            file.write_all(header.as_flattened())?;
            file.write_all(value)
        })
    }

    /// No write outlasts its call, and a gateway that is paused must not hold the lock.
    fn replace_value(&self, key: &str, _: Option<u64>, value: &[u8]) -> anyhow::Result<bool> {
        self.write(key, value).map(|()| true)
    }

    fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool> {
        let _lock = self.acquire_lock()?;
        if self.read_revision(key)? != expected {
            return Ok(false);
        }
        self.write(key, value).map(|()| true)
    }

    fn delete_range(&self, prefix: &str, end: &str) -> anyhow::Result<()> {
        let end = self.root.join(prefix).join(end);
        Ok(self
            .list_files(prefix)?
            .iter()
            .filter(|path| **path < end)
            .try_for_each(fs::remove_file)?)
    }

    fn start_watch(&self, scope: WatchScope) -> anyhow::Result<Watch> {
        let backend = Self::new(&self.root);
        let read_revisions = move || {
            let enrollment_key = (scope == WatchScope::All).then_some(super::ENROLLMENT_KEY);
            [Some(super::POLICY_KEY), Some(super::INVENTORY_KEY), enrollment_key]
                .map(|key| backend.read_revision(key?).ok())
        };
        let initial = read_revisions();
        let deadline = Instant::now() + WATCH_DURATION;
        Ok(Box::new(move || {
            while read_revisions() == initial && Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
        }))
    }
}
