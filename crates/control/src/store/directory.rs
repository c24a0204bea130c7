//! The store as a directory: one file per key, replaced by rename.
//!
//! Only conditional writes and announcements take the lock, so a paused reader blocks nobody.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use super::backend::{Backend, Entry, MalformedValue, Precondition, Watch, WatchScope};
use super::disk::get_file_identity;
use crate::durable_file::{acquire_lock, create_subdirectory, replace_file, sync_parent_directory};

/// The start of every file, with the format version. The revision, the file's identity when it was
/// written and the value follow.
const MAGIC: &[u8; 8] = b"NGSTORE\x01";
/// A poll costs a few microseconds, and needs none of the 128 inotify instances that a user has.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A watch ends after this long, so that its thread can exit with the gateway's workers.
const WATCH_DURATION: Duration = Duration::from_secs(1);

pub(super) struct DirectoryBackend {
    root: PathBuf,
}

impl DirectoryBackend {
    pub(super) fn new(root: &Path) -> Self {
        Self { root: root.to_owned() }
    }

    /// Reads the header and at most `value_limit` bytes of the value. The inner error is the revision
    /// of a file that has no valid header.
    fn read_file(
        &self,
        path: &Path,
        value_limit: u64,
    ) -> anyhow::Result<Option<Result<Entry, u64>>> {
        let read_entry = || {
            let mut file = File::open(path)?;
            let own_identity = get_file_identity(&file.metadata()?);
            let mut header = [[0; 8]; 3];
            let is_complete = match file.read_exact(header.as_flattened_mut()) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => false,
                result => result.map(|()| true)?,
            };
            let [magic, revision, identity] = header;
            if !is_complete || magic != *MAGIC {
                return Ok(Err(u64::from_be_bytes(own_identity)));
            }
            let mut value = Vec::new();
            file.take(value_limit).read_to_end(&mut value)?;
            let is_restored = identity != own_identity;
            io::Result::Ok(Ok(Entry { value, revision: u64::from_be_bytes(revision), is_restored }))
        };
        match read_entry() {
            Err(error) if error.kind() == ErrorKind::NotFound => self.check_root().map(|()| None),
            result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    fn write_file(&self, key: &str, value: &[u8], is_restored: bool) -> anyhow::Result<()> {
        self.check_root()?;
        let path = self.root.join(key);
        if let Some(directory) = path.parent().filter(|directory| !directory.exists()) {
            create_subdirectory(directory)?;
        }
        replace_file(&path, |file| {
            let identity = if is_restored { [0; 8] } else { get_file_identity(&file.metadata()?) };
            // A random revision cannot recur after a restore, as a counter would.
            file.write_all([*MAGIC, rand::random(), identity].as_flattened())?;
            file.write_all(value)
        })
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

    fn is_satisfied(&self, precondition: &Precondition) -> anyhow::Result<bool> {
        Ok(self.read_revision(&precondition.key)? == precondition.revision)
    }
}

impl Backend for DirectoryBackend {
    fn read(&self, key: &str) -> anyhow::Result<Option<Entry>> {
        let path = self.root.join(key);
        let entry = self.read_file(&path, u64::MAX)?.transpose().or(Err(MalformedValue));
        let entry = entry.with_context(|| format!("cannot read {}", path.display()))?;
        if entry.is_some() {
            // A rename is visible before its writer has synced it. Without this, a gateway could
            // acknowledge a version that a power loss then removes from the store.
            sync_parent_directory(&path)?;
        }
        Ok(entry)
    }

    fn read_revision(&self, key: &str) -> anyhow::Result<Option<u64>> {
        let file = self.read_file(&self.root.join(key), 0)?;
        Ok(file.map(|file| file.map_or_else(|revision| revision, |entry| entry.revision)))
    }

    fn read_from(&self, prefix: &str, start: &str) -> anyhow::Result<Vec<Entry>> {
        let (mut paths, start) = (self.list_files(prefix)?, self.root.join(prefix).join(start));
        paths.retain(|path| *path >= start);
        let read_entry = |path: &PathBuf| Ok(self.read_file(path, u64::MAX)?.and_then(Result::ok));
        paths.iter().map(read_entry).filter_map(Result::transpose).collect()
    }

    fn list_names(&self, prefix: &str) -> anyhow::Result<Vec<String>> {
        let paths = self.list_files(prefix)?;
        Ok(paths.iter().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
    }

    fn delete(&self, key: &str) -> anyhow::Result<()> {
        Ok(fs::remove_file(self.root.join(key))?)
    }

    fn write(&self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.write_file(key, value, false)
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
        self.commit_value(key, value, &[Precondition::new(key, expected)])
    }

    fn commit_value(
        &self,
        key: &str,
        value: &[u8],
        preconditions: &[Precondition],
    ) -> anyhow::Result<bool> {
        let _lock = acquire_lock(&self.root)?;
        for precondition in preconditions {
            if !self.is_satisfied(precondition)? {
                return Ok(false);
            }
        }
        self.write(key, value).map(|()| true)
    }

    fn mark_restored(&self, key: &str, precondition: &Precondition) -> anyhow::Result<()> {
        if self.read_untrusted(key)?.is_none_or(|entry| entry.is_restored) {
            return Ok(());
        }
        let _lock = acquire_lock(&self.root)?;
        match self.read_untrusted(key)? {
            Some(entry) if self.is_satisfied(precondition)? => {
                self.write_file(key, &entry.value, true)
            }
            _ => Ok(()),
        }
    }

    /// The key can be the precondition of a commit.
    fn write_announcement(&self, _record: &[u8]) -> anyhow::Result<()> {
        let _lock = acquire_lock(&self.root)?;
        self.write(super::ENROLLMENT_KEY, &[])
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
