//! Returns the memory of tables and queues that a burst has enlarged.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, Hash};

/// A collection keeps capacity for this many entries, so that ordinary bursts cause no allocation.
const MIN_CAPACITY: usize = 64;

/// A collection that never shrinks by itself.
pub trait SpareCapacity {
    /// Shrinks the collection if under a quarter of it is in use. Call it periodically.
    fn release_spare_capacity(&mut self);
}

impl<K: Eq + Hash, V, S: BuildHasher> SpareCapacity for HashMap<K, V, S> {
    fn release_spare_capacity(&mut self) {
        // Removed entries lower `capacity()`, so only `shrink_to` knows the table's size.
        self.shrink_to(compute_capacity(self.len()));
    }
}

impl<T> SpareCapacity for VecDeque<T> {
    fn release_spare_capacity(&mut self) {
        let capacity = compute_capacity(self.len());
        if self.capacity() > 2 * capacity {
            self.shrink_to(capacity);
        }
    }
}

fn compute_capacity(length: usize) -> usize {
    (2 * length).max(MIN_CAPACITY)
}
