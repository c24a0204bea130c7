//! Stores the inventory as an immutable base and a small patch, so that a revocation writes a few
//! kilobytes. A compare-and-swap of the patch, which names its base, commits both. The signature
//! and the commit's record follow the patch in the same value. The table of labels follows the base.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::backend::Precondition;
use super::chain::{CommitRecord, SignedCommit};
use super::verified_inventory::VerifiedInventory;
use super::{
    BASE_PREFIX, INVENTORY_KEY, Inventory, InventoryShop, Store, encode_record, split_record,
};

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

#[derive(Default)]
struct Base {
    inventory: Inventory,
    labels: Vec<u8>,
}

impl Base {
    fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        split_record(bytes).map(|(inventory, labels)| Self { inventory, labels: labels.to_vec() })
    }
}

/// What a client remembers between reads.
#[derive(Default)]
pub(super) struct InventoryCache {
    /// The key and the content of the base that was read last.
    base_key: String,
    base: Arc<Base>,
    pub(super) verified: Option<Arc<VerifiedInventory>>,
    /// The identity of the copy on the disk, when it was last read or written.
    pub(super) copy_identity: Option<[u8; 8]>,
    /// The warnings of the last read. Only new ones are logged.
    pub(super) warnings: Vec<String>,
}

/// The inventory as the store has it at one revision, unverified.
pub(super) struct StoredInventory {
    /// The commit, or why it cannot be decoded.
    pub(super) content: anyhow::Result<SignedCommit>,
    /// The revision of the patch; `None` before the first write.
    pub(super) revision: Option<u64>,
    /// Whether the patch was copied into the store.
    pub(super) is_restored: bool,
    patch: Patch,
    base: Arc<Base>,
}

impl Store {
    /// Fails only if the store cannot be read.
    pub(super) fn read_stored_inventory(
        &self,
        cache: &mut InventoryCache,
    ) -> anyhow::Result<StoredInventory> {
        let mut missing_key = String::new();
        loop {
            let entry = self.backend.read_untrusted(INVENTORY_KEY)?;
            let revision = entry.as_ref().map(|entry| entry.revision);
            let is_restored = entry.as_ref().is_some_and(|entry| entry.is_restored);
            let build_result = |content| {
                Ok(StoredInventory {
                    content,
                    revision,
                    is_restored,
                    patch: Patch::default(),
                    base: Arc::default(),
                })
            };
            let Some(entry) = entry else { return build_result(Ok(Default::default())) };
            let (patch, rest) = match split_record::<Patch>(&entry.value) {
                Ok(parts) => parts,
                Err(error) => return build_result(Err(error)),
            };
            let base_key = patch.get_base_key();
            if cache.base_key != base_key {
                let base = self.backend.read_untrusted(&base_key)?;
                cache.base = match base.map(|it| Base::decode(&it.value)) {
                    Some(Ok(base)) => Arc::new(base),
                    Some(Err(error)) => return build_result(Err(error)),
                    None if patch.generation == 0 => Arc::default(),
                    None if missing_key == base_key => {
                        return build_result(Err(anyhow!("the store lacks {base_key}")));
                    }
                    // A writer has replaced the base since the patch was read.
                    None => {
                        missing_key = base_key;
                        continue;
                    }
                };
                cache.base_key = base_key;
            }
            let signature = (!rest.is_empty()).then(|| split_record(rest)).transpose();
            let content = signature.map(|parts| {
                let (signature, rest) = parts.unzip();
                let record = rest.and_then(|rest| postcard::take_from_bytes(rest).ok());
                let mut record: CommitRecord = record.map(|(record, _)| record).unwrap_or_default();
                record.swap_labels(&mut cache.base.labels.clone());
                SignedCommit { inventory: patch.apply_to(&cache.base.inventory), signature, record }
            });
            let base = Arc::clone(&cache.base);
            return Ok(StoredInventory { content, revision, is_restored, patch, base });
        }
    }

    /// Writes the commit if the store is still at `state` and `preconditions` hold, and returns
    /// whether it did.
    pub(super) fn swap_inventory(
        &self,
        state: &StoredInventory,
        SignedCommit { inventory, signature, record }: &SignedCommit,
        mut preconditions: Vec<Precondition>,
    ) -> anyhow::Result<bool> {
        let Patch { generation, nonce, .. } = state.patch;
        let (base, mut record, mut labels) = (&state.base.inventory, record.clone(), Vec::new());
        record.swap_labels(&mut labels);
        let shops = inventory.shops.iter().enumerate();
        let shops = shops.filter(|(index, shop)| base.shops.get(*index) != Some(shop));
        let mut patch = Patch {
            generation,
            nonce,
            shops: shops.map(|(index, shop)| (index, shop.clone())).collect(),
            revoked_keys: (&inventory.revoked_keys - &base.revoked_keys).into_iter().collect(),
        };
        let needs_base = patch.shops.len().max(patch.revoked_keys.len()) > MAX_PATCH_LENGTH
            || state.content.is_err()
            || labels != state.base.labels
            || patch.apply_to(base) != *inventory;
        if needs_base {
            patch = Patch {
                generation: generation.saturating_add(1),
                nonce: rand::random(),
                ..Patch::default()
            };
            self.backend
                .write(&patch.get_base_key(), &[encode_record(inventory)?, labels].concat())?;
        }
        let signature = signature.as_ref().context("the commit has no signature")?;
        // The variant of the record replaces a format byte.
        let value = [encode_record(&patch)?, encode_record(signature)?, postcard::to_vec(&record)?]
            .concat();
        preconditions.push(Precondition::new(INVENTORY_KEY, state.revision));
        let is_committed = self.backend.commit_value(INVENTORY_KEY, &value, &preconditions)?;
        if is_committed && needs_base {
            // No later patch can name an earlier generation.
            let end = format_generation(patch.generation);
            if let Err(error) = self.backend.delete_range(BASE_PREFIX, &end) {
                tracing::debug!("old inventories remain until the next base: {error:#}");
            }
        }
        Ok(is_committed)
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
