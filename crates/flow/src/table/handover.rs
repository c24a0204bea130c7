//! The table as a new process receives it, in the format of release 0.2.1. Verdicts are not part of it.

use std::collections::HashMap;

use nestgate_wire::{FlowTuple, GatewayId, Timestamp};
use serde::{Deserialize, Serialize};

use super::entry::{Entry, EntryKey, TrackedFlow};
use super::store::{EntryStore, Location};
use crate::FragmentTable;

/// The result of [`FlowTable::export_state`](super::FlowTable::export_state).
#[derive(Serialize, Deserialize)]
pub struct FlowTableState {
    trackers: HashMap<Option<GatewayId>, ShopState>,
    pub(super) fragments: FragmentTable,
    /// Always empty. Release 0.2.1 requires the field, and discards its value.
    datagram_flows: HashMap<FlowTuple, u8>,
}

#[derive(Default, Serialize, Deserialize)]
struct ShopState {
    entries: HashMap<EntryKey, TrackedFlow>,
    /// Always zero. Release 0.2.1 requires the field.
    sweep_at: Timestamp,
}

impl FlowTableState {
    pub(super) fn new(store: &EntryStore, fragments: FragmentTable) -> Self {
        let mut trackers = HashMap::<_, ShopState>::new();
        for (shop, key, flow) in store.iter_flows() {
            trackers.entry(shop).or_default().entries.insert(key, flow);
        }
        Self { trackers, fragments, datagram_flows: HashMap::new() }
    }

    pub(super) fn build_store(&self) -> EntryStore {
        let mut store = EntryStore::default();
        for (&shop, state) in &self.trackers {
            for (&key, &flow) in &state.entries {
                store.insert_entry(&Location { shop, key, index: 0 }, Entry::new(flow));
                store.events.clear();
            }
        }
        store
    }
}
