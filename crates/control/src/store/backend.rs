//! What the store needs from a key-value service.

use super::{ENROLLMENT_KEY, INVENTORY_KEY};

/// A stored value.
pub(super) struct Entry {
    pub(super) value: Vec<u8>,
    /// Changes with every write of the key.
    pub(super) revision: u64,
    /// Whether the value was written to another instance of the store, and copied to this one.
    pub(super) is_restored: bool,
}

/// A stored value lacks the backend's header.
#[derive(Debug, thiserror::Error)]
#[error("a value in the store has a format that this release cannot read")]
pub(super) struct MalformedValue;

/// The revision that a key must have for a commit to take place; `None` means absent.
#[derive(Clone)]
pub(super) struct Precondition {
    pub(super) key: String,
    pub(super) revision: Option<u64>,
}

impl Precondition {
    pub(super) fn new(key: &str, revision: Option<u64>) -> Self {
        Self { key: key.to_owned(), revision }
    }
}

/// Blocks until a key under `state/` may have changed since the watch started. It may return early.
pub(super) type Watch = Box<dyn FnOnce()>;

/// The keys that end a [`Watch`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WatchScope {
    All,
    /// The policy and the inventory. The watch also ends after a second.
    OperatorKeys,
}

/// Identifies the latest write of [`ENROLLMENT_KEY`] that a reader has seen.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct AnnouncementCursor {
    /// Changes when `revision` and `count` restart.
    pub(super) epoch: u64,
    pub(super) revision: u64,
    /// The number of writes so far.
    pub(super) count: u64,
}

/// The announcements after a cursor.
pub(super) struct Announcements {
    pub(super) cursor: AnnouncementCursor,
    /// The record of each; `None` if one of them has no record, or the backend no longer has it.
    pub(super) records: Option<Vec<Vec<u8>>>,
    /// The revision of [`INVENTORY_KEY`], which every reader needs too.
    pub(super) inventory_revision: Option<u64>,
}

/// A linearizable key-value service whose writes are durable when they return.
/// A key is `directory/name`.
pub(super) trait Backend: Send + Sync {
    fn read(&self, key: &str) -> anyhow::Result<Option<Entry>>;

    /// Like [`read`](Self::read), but a malformed value is returned as an empty one.
    fn read_untrusted(&self, key: &str) -> anyhow::Result<Option<Entry>> {
        match self.read(key) {
            Err(error) if error.is::<MalformedValue>() => {}
            result => return result,
        }
        // The revision is read first, so that a swap fails if the value has changed since.
        let Some(revision) = self.read_revision(key)? else { return Ok(None) };
        match self.read(key) {
            Err(error) if error.is::<MalformedValue>() => {
                Ok(Some(Entry { value: Vec::new(), revision, is_restored: false }))
            }
            result => result,
        }
    }

    /// Reads the revision without transferring the value.
    fn read_revision(&self, key: &str) -> anyhow::Result<Option<u64>>;

    /// Reads every key that starts with `prefix`, which is `directory/`. Gateways write these
    /// keys, so a malformed value is skipped.
    fn read_prefix(&self, prefix: &str) -> anyhow::Result<Vec<Entry>> {
        self.read_from(prefix, "")
    }

    /// Like [`read_prefix`](Self::read_prefix), without the names that sort before `start`.
    fn read_from(&self, prefix: &str, start: &str) -> anyhow::Result<Vec<Entry>>;

    /// Lists the names of the keys that start with `prefix`, in any order.
    fn list_names(&self, prefix: &str) -> anyhow::Result<Vec<String>>;

    fn delete(&self, key: &str) -> anyhow::Result<()>;

    /// With the operator's credentials: limits what gateways can write, if the service can.
    fn restrict_gateways(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Writes a key that [`compare_and_swap`](Self::compare_and_swap) is never used on.
    fn write(&self, key: &str, value: &[u8]) -> anyhow::Result<()>;

    /// Replaces the value at `revision` of a key that has one writer, and returns whether it did.
    /// Unlike a [`write`](Self::write) that has timed out, it cannot replace a later value.
    fn replace_value(
        &self,
        key: &str,
        revision: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool> {
        self.compare_and_swap(key, revision, value)
    }

    /// Writes only if the key's revision is `expected`, where `None` means absent. It may return
    /// `false` for a write that took place, if another writer has replaced the value since.
    fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool>;

    /// With the operator's credentials: writes only if every precondition holds, and returns
    /// whether it did. One of them must be about `key`.
    fn commit_value(
        &self,
        key: &str,
        value: &[u8],
        preconditions: &[Precondition],
    ) -> anyhow::Result<bool>;

    /// Makes the entry of `key` count as restored, if `precondition` holds. Only a backend whose
    /// keys can be restored one by one needs that.
    fn mark_restored(&self, _key: &str, _precondition: &Precondition) -> anyhow::Result<()> {
        Ok(())
    }

    /// Deletes the keys that start with `prefix`, and whose name sorts before `end`.
    fn delete_range(&self, prefix: &str, end: &str) -> anyhow::Result<()>;

    /// Writes [`ENROLLMENT_KEY`]. The backend may keep `record` for readers.
    fn write_announcement(&self, _record: &[u8]) -> anyhow::Result<()> {
        self.write(ENROLLMENT_KEY, &[])
    }

    fn read_announcements(
        &self,
        since: Option<AnnouncementCursor>,
    ) -> anyhow::Result<Announcements> {
        let revision = self.read_revision(ENROLLMENT_KEY)?.unwrap_or_default();
        let cursor = AnnouncementCursor { revision, ..AnnouncementCursor::default() };
        Ok(Announcements {
            cursor,
            records: (since == Some(cursor)).then(Vec::new),
            inventory_revision: self.read_revision(INVENTORY_KEY)?,
        })
    }

    fn start_watch(&self, scope: WatchScope) -> anyhow::Result<Watch>;
}
