//! Stores the inventory as an immutable base and a small patch, so that an enrollment writes a few
//! kilobytes. A compare-and-swap of the patch, which names its base, commits both.

use std::sync::{Arc, PoisonError};

use anyhow::bail;
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::backend::Entry;
use super::{INVENTORY_KEY, Inventory, InventoryShop, Store, decode_record, encode_record};

const BASE_PREFIX: &str = "inventory/";
/// A change that needs a longer patch writes a new base. The square root of 4,200 shops minimizes
/// the bytes written during a rollout.
const MAX_PATCH_LENGTH: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct Patch {
    /// The number of bases so far; 0 stands for an empty base.
    generation: u64,
    /// Separates the bases that concurrent writers propose for one generation.
    nonce: u64,
    /// Each replaced or appended shop, in the order of its index.
    shops: Vec<(usize, InventoryShop)>,
    revoked_keys: Vec<PublicKey>,
}

/// The inventory at one revision.
pub(super) struct InventoryState {
    pub(super) inventory: Inventory,
    /// The revision of the patch; `None` before the first write.
    pub(super) revision: Option<u64>,
    patch: Patch,
    base: Arc<Inventory>,
}

impl Store {
    pub(super) fn read_inventory_state(&self) -> anyhow::Result<InventoryState> {
        let mut missing_key = String::new();
        loop {
            let entry = self.backend.read(INVENTORY_KEY)?;
            let patch: Patch = decode_record(entry.as_ref())?;
            match self.read_base(&patch)? {
                Some(base) => {
                    let revision = entry.map(|Entry { revision, .. }| revision);
                    return Ok(InventoryState {
                        inventory: patch.apply_to(&base),
                        revision,
                        patch,
                        base,
                    });
                }
                None if missing_key == patch.get_base_key() => {
                    bail!("the store lacks {missing_key}")
                }
                // A writer has replaced the base since the patch was read.
                None => missing_key = patch.get_base_key(),
            }
        }
    }

    /// Commits `inventory` if the store is still at `state`, and returns whether it did.
    pub(super) fn swap_inventory(
        &self,
        state: &InventoryState,
        inventory: &Inventory,
    ) -> anyhow::Result<bool> {
        let Patch { generation, nonce, .. } = state.patch;
        let shops = inventory.shops.iter().enumerate();
        let shops = shops.filter(|(index, shop)| state.base.shops.get(*index) != Some(shop));
        let mut patch = Patch {
            generation,
            nonce,
            shops: shops.map(|(index, shop)| (index, shop.clone())).collect(),
            revoked_keys: (&inventory.revoked_keys - &state.base.revoked_keys)
                .into_iter()
                .collect(),
        };
        let needs_base = patch.shops.len().max(patch.revoked_keys.len()) > MAX_PATCH_LENGTH
            || patch.apply_to(&state.base) != *inventory;
        if needs_base {
            patch = Patch { generation: generation + 1, nonce: rand::random(), ..Patch::default() };
            self.backend.write(&patch.get_base_key(), &encode_record(inventory)?)?;
        }
        let value = encode_record(&patch)?;
        let is_committed = self.backend.compare_and_swap(INVENTORY_KEY, state.revision, &value)?;
        if is_committed && needs_base {
            // No later patch can name an earlier generation.
            let end = format_generation(patch.generation);
            if let Err(error) = self.backend.delete_range(BASE_PREFIX, &end) {
                tracing::debug!("old inventories remain until the next base: {error:#}");
            }
        }
        Ok(is_committed)
    }

    fn read_base(&self, patch: &Patch) -> anyhow::Result<Option<Arc<Inventory>>> {
        let key = patch.get_base_key();
        let mut cache = self.inventory_base.lock().unwrap_or_else(PoisonError::into_inner);
        if cache.0 != key {
            let entry = self.backend.read(&key)?;
            if entry.is_none() && patch.generation > 0 {
                return Ok(None);
            }
            *cache = (key, Arc::new(decode_record(entry.as_ref())?));
        }
        Ok(Some(Arc::clone(&cache.1)))
    }
}

impl Patch {
    fn apply_to(&self, base: &Inventory) -> Inventory {
        let mut inventory = base.clone();
        for (index, shop) in &self.shops {
            match inventory.shops.get_mut(*index) {
                Some(replaced) => replaced.clone_from(shop),
                None => inventory.shops.push(shop.clone()),
            }
        }
        inventory.revoked_keys.extend(&self.revoked_keys);
        inventory
    }

    fn get_base_key(&self) -> String {
        format!("{BASE_PREFIX}{}-{:016x}", format_generation(self.generation), self.nonce)
    }
}

/// The fixed width makes the order of keys that of generations.
fn format_generation(generation: u64) -> String {
    format!("{generation:020}")
}
