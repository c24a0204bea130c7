//! Signs and verifies the inventory, so that write access to the store changes no shop.
//!
//! Each client keeps a copy of the newest inventory that it has verified. It uses that copy while
//! the store has a forged or an older one.

use std::io::Write;
use std::path::Path;
use std::sync::{Arc, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, Signature, SigningKey, VerifyingKey};
use nestgate_wire::hash_with_label;
use serde::{Deserialize, Serialize};
use tracing::{debug, warn};

use super::claim::{Claim, Claims, merge_claims};
use super::enrolled_inventory::EnrolledInventory;
use super::inventory_patch::{InventoryCache, StoredInventory};
use super::{
    INVENTORY_COPY_NAME, INVENTORY_KEY, Inventory, Store, decode_record, encode_record,
    get_unix_time, replace_file, retry_swap,
};
use crate::config::GatewayConfig;

const INVENTORY_LABEL: &[u8] = b"nestgate inventory v1";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct InventorySignature {
    key_chain: KeyChain,
    /// Increases with each change. It is at least the Unix time in milliseconds, so that it also
    /// increases after a restore from a backup.
    sequence: u64,
    signature: Signature,
}

impl InventorySignature {
    fn new(
        key: &SigningKey,
        key_chain: KeyChain,
        sequence: u64,
        inventory: &Inventory,
    ) -> anyhow::Result<Self> {
        let signature = key.sign_message(&build_message(&key_chain, sequence, inventory)?);
        Ok(Self { key_chain, sequence, signature })
    }

    fn verify_inventory(
        &self,
        trusted_key: VerifyingKey,
        inventory: &Inventory,
    ) -> anyhow::Result<()> {
        let message = build_message(&self.key_chain, self.sequence, inventory)?;
        Ok(self.key_chain.find_signer(trusted_key).verify_message(&message, self.signature)?)
    }
}

/// The inventory as the operator signed it, and the enrollments since.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct VerifiedInventory {
    pub(super) inventory: Inventory,
    /// `None` in an empty store, and in one that only the first release has written.
    signature: Option<InventorySignature>,
    pub(super) claims: Claims,
}

impl VerifiedInventory {
    /// The inventory with its enrollments.
    pub(super) fn build_inventory(&self) -> Inventory {
        self.apply_claims().inventory
    }

    pub(super) fn apply_claims(&self) -> EnrolledInventory {
        EnrolledInventory::new(self.inventory.clone(), &self.claims)
    }

    pub(super) fn get_key_chain(&self) -> KeyChain {
        self.signature.as_ref().map(|it| it.key_chain.clone()).unwrap_or_default()
    }

    fn get_sequence(&self) -> u64 {
        self.signature.as_ref().map_or(0, |it| it.sequence)
    }
}

/// The result of one read.
pub(super) struct InventoryState {
    pub(super) verified: Arc<VerifiedInventory>,
    stored: StoredInventory,
    stored_claims: Vec<Claim>,
    /// Whether `verified` is the local copy, because the store's inventory was rejected.
    is_rejected: bool,
}

impl Store {
    /// Every shop; empty before the first import.
    pub fn read_inventory(&self) -> anyhow::Result<Inventory> {
        Ok(self.read_inventory_state()?.verified.build_inventory())
    }

    /// The rotations of the policy key so far.
    pub fn read_key_chain(&self) -> anyhow::Result<KeyChain> {
        Ok(self.read_inventory_state()?.verified.get_key_chain())
    }

    /// Signs and commits the result of `modify` atomically, or nothing if `modify` or validation
    /// fails. `modify` runs again if another writer intervenes.
    pub fn update_inventory<T>(
        &self,
        key: &SigningKey,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut output = None;
        self.commit_inventory(key, None, false, |inventory| {
            output = Some(modify(inventory)?);
            inventory.validate(self.find_policy()?.as_ref())
        })?;
        Ok(output.expect("a commit calls `modify`"))
    }

    /// Retires `key`, and signs the inventory with `next_key`. A push with `next_key` must follow.
    pub fn rotate_key(&self, key: &SigningKey, next_key: &SigningKey) -> anyhow::Result<()> {
        self.commit_inventory(key, Some(next_key), true, |_| Ok(())).map(drop)
    }

    /// Writes nothing if the store has the signed result already, unless `is_forced`.
    pub(super) fn commit_inventory(
        &self,
        key: &SigningKey,
        next_key: Option<&SigningKey>,
        is_forced: bool,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<()>,
    ) -> anyhow::Result<Arc<VerifiedInventory>> {
        self.backend.restrict_gateways()?;
        retry_swap(INVENTORY_KEY, || {
            let InventoryState { verified, stored, is_rejected, .. } =
                self.read_inventory_state()?;
            let mut key_chain = verified.get_key_chain();
            let signer = key_chain.find_signer(self.policy_key);
            ensure!(
                signer == key.derive_verifying_key(),
                "`signing_key_file` is not the secret half of the current policy key, {signer}"
            );
            let mut inventory = verified.build_inventory();
            modify(&mut inventory)?;
            let is_signed = verified.signature.is_some();
            if is_signed && !is_rejected && !is_forced && inventory == verified.inventory {
                return Ok(Some(verified));
            }
            if let Some(next_key) = next_key {
                key_chain.add_rotation(key, next_key.derive_verifying_key())?;
            }
            // A retired key may be a stolen one, so its sequence numbers do not bind the next key.
            let previous = if next_key.is_some() { 0 } else { verified.get_sequence() };
            let sequence = previous.saturating_add(1).max(get_unix_time().as_millis() as u64);
            let signature =
                InventorySignature::new(next_key.unwrap_or(key), key_chain, sequence, &inventory)?;
            if !self.swap_inventory(&stored, &inventory, &signature)? {
                return Ok(None);
            }
            if !is_signed && stored.revision.is_some() {
                warn!(
                    "signed the inventory for the first time: review `nestgate shops list`, and issue unused tokens again"
                );
            }
            if let Err(error) = self.delete_old_claims() {
                debug!("old enrollments remain until the next change: {error:#}");
            }
            let verified = Arc::new(VerifiedInventory {
                inventory,
                signature: Some(signature),
                claims: Claims::new(),
            });
            self.lock_cache().verified = Some(Arc::clone(&verified));
            self.save_newest_inventory();
            Ok(Some(verified))
        })
    }

    pub(super) fn read_inventory_state(&self) -> anyhow::Result<InventoryState> {
        let mut cache = self.lock_cache();
        let load_copy = || load_inventory_copy(&self.inventory_copy_path, self.policy_key);
        let known = cache.verified.clone().or_else(load_copy);
        let stored = self.read_stored_inventory(&mut cache)?;
        let (mut verified, is_rejected) =
            match (self.verify_stored(&stored, known.as_deref()), &known) {
                (Ok(verified), _) => (verified, false),
                (Err(error), Some(known)) => {
                    let path = self.inventory_copy_path.display();
                    warn!("using {path}, because the store's inventory is invalid: {error:#}");
                    (VerifiedInventory::clone(known), true)
                }
                (Err(error), None) => return Err(error.context("the store's inventory is invalid")),
            };
        let stored_claims = self.read_claims(&verified.inventory)?;
        let known_claims = known.map(|known| known.claims.clone()).unwrap_or_default();
        verified.claims = merge_claims(&verified.inventory, &known_claims, &stored_claims);
        let verified = Arc::new(verified);
        cache.verified = verified.signature.is_some().then(|| Arc::clone(&verified));
        Ok(InventoryState { verified, stored, stored_claims, is_rejected })
    }

    /// Writes the claims that this client has verified, and that the store has lost since.
    pub(super) fn restore_claims(&self, state: &InventoryState) -> anyhow::Result<()> {
        let stored_claims: Claims =
            state.stored_claims.iter().map(|claim| (claim.token_key, *claim)).collect();
        let mut has_written = false;
        for token in state.verified.inventory.iter_unused_tokens() {
            let claim = state.verified.claims.get(&token.public_key);
            if let Some(claim) = claim.filter(|it| stored_claims.get(&it.token_key) != Some(it)) {
                has_written |= self.write_claim(&token, claim)? == Some(*claim);
            }
        }
        if has_written { self.announce_claims() } else { Ok(()) }
    }

    /// A failure is only logged: the copy matters only if the store is tampered with later.
    pub(super) fn save_newest_inventory(&self) {
        let Some(verified) = self.lock_cache().verified.clone() else { return };
        let save_bytes =
            |bytes: Vec<u8>| replace_file(&self.inventory_copy_path, |file| file.write_all(&bytes));
        if let Err(error) = encode_record(&*verified).and_then(save_bytes) {
            warn!("{error:#}");
        }
    }

    pub(super) fn lock_cache(&self) -> MutexGuard<'_, InventoryCache> {
        self.inventory_cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn verify_stored(
        &self,
        stored: &StoredInventory,
        known: Option<&VerifiedInventory>,
    ) -> anyhow::Result<VerifiedInventory> {
        let (inventory, signature) =
            stored.content.as_ref().map_err(|error| anyhow::anyhow!("{error:#}"))?;
        let mut inventory = inventory.clone();
        if let Some(signature) = signature {
            let key = known.map_or(self.policy_key, |known| {
                known.get_key_chain().find_signer(self.policy_key)
            });
            signature.verify_inventory(key, &inventory)?;
            let has_next_key = signature.key_chain.find_signer(key) != key;
            let known_sequence = known.map_or(0, VerifiedInventory::get_sequence);
            ensure!(has_next_key || signature.sequence >= known_sequence, "it is an older one");
        } else {
            let is_permitted =
                known.is_none() && (stored.revision.is_none() || self.is_unmigrated()?);
            ensure!(is_permitted, "it has no signature");
            // The first release stored a hash of each token's secret, which verifies no claim.
            inventory.shops.iter_mut().for_each(|shop| shop.token = None);
        }
        Ok(VerifiedInventory { inventory, signature: signature.clone(), claims: Claims::new() })
    }

    /// Whether the last push was by the first release, which signed no inventory. That release
    /// also permitted an import before the first push.
    fn is_unmigrated(&self) -> anyhow::Result<bool> {
        let Some(policy) = self.find_policy()? else { return Ok(self.is_operator) };
        policy.verify(&self.policy_key).context("the store's current policy")?;
        Ok(policy.get_metadata().is_none())
    }
}

/// Reads the inventory in the state directory of a hub or a connector, without the store.
pub fn load_stored_inventory(gateway: &GatewayConfig) -> Option<Inventory> {
    let path = gateway.state_directory.join(INVENTORY_COPY_NAME);
    Some(load_inventory_copy(&path, gateway.policy_key)?.build_inventory())
}

/// An unreadable or forged copy counts as absent.
fn load_inventory_copy(path: &Path, policy_key: VerifyingKey) -> Option<Arc<VerifiedInventory>> {
    let copy: VerifiedInventory = decode_record(&std::fs::read(path).ok()?).ok()?;
    copy.signature.as_ref()?.verify_inventory(policy_key, &copy.inventory).ok()?;
    Some(Arc::new(copy))
}

fn build_message(
    key_chain: &KeyChain,
    sequence: u64,
    inventory: &Inventory,
) -> anyhow::Result<Vec<u8>> {
    let hash = hash_with_label(INVENTORY_LABEL, &encode_record(&(key_chain, sequence, inventory))?);
    Ok([INVENTORY_LABEL, &hash].concat())
}
