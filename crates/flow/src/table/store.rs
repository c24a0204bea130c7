//! Holds the entries within their limits, and reports their ends.

use std::cmp::Reverse;
use std::collections::VecDeque;

use indexmap::IndexMap;
use nestgate_wire::{GatewayId, SpareCapacity, Timestamp};
use rustc_hash::FxHashMap;

use super::entry::{Entry, EntryKey, IDLE_TIMEOUT, TrackedFlow};
use super::{FlowEvent, FlowEventKind};

/// The most entries of one shop, which take about 5 MB. Open datagram flows have their own limit.
pub(super) const MAX_SHOP_ENTRIES: usize = 16_384;
/// The most entries of all shops of a worker.
pub(super) const MAX_ENTRIES: usize = 16 * MAX_SHOP_ENTRIES;

#[derive(Default)]
struct ShopEntries {
    /// The keys come from the network, so it has the standard keyed hasher.
    entries: IndexMap<EntryKey, Entry>,
    /// The number of entries that the latest eviction could not remove, because their flows were open.
    open_count: usize,
    sweep_at: Timestamp,
}

/// Where an entry is, or would be.
#[derive(Clone, Copy)]
pub(super) struct Location {
    /// `None` at a shop, which has one set of entries for all its connectors.
    pub(super) shop: Option<GatewayId>,
    pub(super) key: EntryKey,
    /// Where it was found last. Removals make that outdated.
    pub(super) index: usize,
}

#[derive(Default)]
pub(super) struct EntryStore {
    shops: FxHashMap<Option<GatewayId>, ShopEntries>,
    entry_count: usize,
    pub(super) events: VecDeque<FlowEvent>,
}

impl ShopEntries {
    fn find_index(&self, location: &Location) -> Option<usize> {
        let is_current =
            self.entries.get_index(location.index).is_some_and(|(key, _)| *key == location.key);
        is_current.then_some(location.index).or_else(|| self.entries.get_index_of(&location.key))
    }

    fn count_evictable(&self) -> usize {
        self.entries.len().saturating_sub(self.open_count)
    }
}

impl EntryStore {
    /// Also updates `location.index`, so that the next call needs no hash.
    pub(super) fn find_entry(&self, location: &mut Location) -> Option<&Entry> {
        let shop = self.shops.get(&location.shop)?;
        location.index = shop.find_index(location)?;
        Some(&shop.entries[location.index])
    }

    pub(super) fn find_entry_mut(&mut self, location: &Location) -> Option<&mut Entry> {
        let shop = self.shops.get_mut(&location.shop)?;
        shop.find_index(location).map(|index| &mut shop.entries[index])
    }

    /// Adds an entry that the store does not have.
    pub(super) fn insert_entry(&mut self, location: &Location, entry: Entry) {
        if self.shops.entry(location.shop).or_default().count_evictable() >= MAX_SHOP_ENTRIES {
            self.evict_entries(location.shop);
        } else if self.entry_count >= MAX_ENTRIES
            && let Some((&shop, _)) = self.shops.iter().max_by_key(|it| it.1.count_evictable())
        {
            self.evict_entries(shop);
        }
        self.events.push_back(FlowEvent::new(FlowEventKind::Opened, location, Some(&entry)));
        self.shops.entry(location.shop).or_default().entries.insert(location.key, entry);
        self.entry_count += 1;
    }

    pub(super) fn remove_entry(&mut self, location: &Location) {
        let shop = self.shops.get_mut(&location.shop);
        if let Some(entry) = shop.and_then(|it| it.entries.swap_remove(&location.key)) {
            self.entry_count -= 1;
            self.events.push_back(FlowEvent::new(FlowEventKind::Closed, location, Some(&entry)));
        }
    }

    pub(super) fn remove_shop(&mut self, shop: Option<GatewayId>) {
        self.retain_entries(shop, |_, _| false);
        self.shops.remove(&shop);
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        let due = self.shops.iter_mut().filter(|(_, it)| now >= it.sweep_at).map(|(shop, it)| {
            it.sweep_at = now + IDLE_TIMEOUT / 4;
            *shop
        });
        for shop in due.collect::<Vec<_>>() {
            self.retain_entries(shop, |key, entry| {
                if entry.open_count > 0 && entry.flow.is_proxied {
                    entry.flow.used_at = now;
                }
                entry.open_count > 0 || entry.is_alive(now, key)
            });
        }
        self.events.release_spare_capacity();
    }

    pub(super) fn iter_flows(
        &self,
    ) -> impl Iterator<Item = (Option<GatewayId>, EntryKey, TrackedFlow)> {
        self.iter_entries().map(|(location, entry)| (location.shop, location.key, entry.flow))
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (Location, &Entry)> {
        self.shops.iter().flat_map(|(&shop, it)| {
            it.entries.iter().map(move |(&key, entry)| (Location { shop, key, index: 0 }, entry))
        })
    }

    /// Removes a quarter of the entries of `shop` at once, so that the search for them is rare. Each
    /// device keeps its most recently used ones, up to a number that is the same for all devices.
    fn evict_entries(&mut self, shop: Option<GatewayId>) {
        let Some(ShopEntries { entries, open_count, .. }) = self.shops.get_mut(&shop) else {
            return;
        };
        let evictable = entries.iter().enumerate().filter(|(_, (_, it))| it.open_count == 0);
        let mut evictable = Vec::from_iter(evictable.map(|(index, (key, entry))| {
            (key.shop_address.ip(), Reverse(entry.flow.used_at), index)
        }));
        *open_count = entries.len() - evictable.len();
        evictable.sort_unstable();
        let devices = evictable.chunk_by(|a, b| a.0 == b.0);
        let mut ranks = Vec::from_iter(devices.flat_map(|it| it.iter().map(|it| it.2).enumerate()));
        ranks.sort_unstable();
        let mut is_kept = vec![true; entries.len()];
        ranks[ranks.len() * 3 / 4..].iter().for_each(|(_, index)| is_kept[*index] = false);
        let mut is_kept = is_kept.into_iter();
        self.retain_entries(shop, |_, _| is_kept.next() == Some(true));
    }

    /// Calls `is_kept` for the entries of `shop` in the order of their indexes.
    fn retain_entries(
        &mut self,
        shop: Option<GatewayId>,
        mut is_kept: impl FnMut(&EntryKey, &mut Entry) -> bool,
    ) {
        let Some(ShopEntries { entries, open_count, .. }) = self.shops.get_mut(&shop) else {
            return;
        };
        entries.retain(|key, entry| {
            let is_kept = is_kept(key, entry);
            if !is_kept {
                let location = Location { shop, key: *key, index: 0 };
                self.events.push_back(FlowEvent::new(
                    FlowEventKind::Closed,
                    &location,
                    Some(entry),
                ));
                self.entry_count -= 1;
            }
            is_kept
        });
        *open_count = entries.values().filter(|it| it.open_count > 0).count().min(*open_count);
        entries.shrink_to(2 * entries.len());
    }
}
