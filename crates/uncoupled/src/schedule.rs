//! A table of state machines, ordered by their next timeout.

use std::collections::{BTreeMap, BTreeSet};

use nestgate_wire::Timestamp;

pub(crate) struct Schedule<Key, Value> {
    entries: BTreeMap<Key, (Timestamp, Value)>,
    timeouts: BTreeSet<(Timestamp, Key)>,
}

impl<Key: Copy + Ord, Value> Schedule<Key, Value> {
    pub(crate) fn new() -> Self {
        Self { entries: BTreeMap::new(), timeouts: BTreeSet::new() }
    }

    /// Inserts a value, due at once, unless `key` has one.
    pub(crate) fn insert_if_absent(&mut self, key: Key, make_value: impl FnOnce() -> Value) {
        self.entries.entry(key).or_insert_with(|| {
            self.timeouts.insert((Timestamp::ZERO, key));
            (Timestamp::ZERO, make_value())
        });
    }

    pub(crate) fn get(&self, key: Key) -> Option<&Value> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    /// Borrows a value for modification, which makes it due at once.
    pub(crate) fn get_mut(&mut self, key: Key) -> Option<&mut Value> {
        let (timeout, value) = self.entries.get_mut(&key)?;
        if *timeout != Timestamp::ZERO {
            self.timeouts.remove(&(*timeout, key));
            *timeout = Timestamp::ZERO;
            self.timeouts.insert((Timestamp::ZERO, key));
        }
        Some(value)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Key, &Value)> {
        self.entries.iter().map(|(key, (_, value))| (*key, value))
    }

    /// Calls `advance` once on each value that is due. It returns the value's next timeout.
    pub(crate) fn advance_due(
        &mut self,
        now: Timestamp,
        mut advance: impl FnMut(Key, &mut Value) -> Timestamp,
    ) {
        let due: Vec<_> =
            self.timeouts.iter().take_while(|(timeout, _)| *timeout <= now).copied().collect();
        for (old_timeout, key) in due {
            self.timeouts.remove(&(old_timeout, key));
            if let Some((timeout, value)) = self.entries.get_mut(&key) {
                *timeout = advance(key, value);
                self.timeouts.insert((*timeout, key));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.timeouts.first().map_or(Timestamp::MAX, |(timeout, _)| *timeout)
    }
}
