//! Signs and verifies the inventory, so that write access to the store changes no shop.
//!
//! A client uses its own copy, or another client's, while the store has a forged or an older
//! inventory. It never forgets a revocation or another change, even if a newer inventory lacks it.

use std::sync::{Arc, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, SigningKey};
use tracing::{debug, warn};

use super::backend::Precondition;
use super::claim::{Claim, Claims, merge_claims};
use super::inventory_merge::{Assignments, ChangeLog, MIN_SEQUENCE_STEP, Predecessor};
use super::inventory_patch::{InventoryCache, StoredInventory};
use super::verified_inventory::{InventorySignature, VerifiedInventory};
use super::{INVENTORY_KEY, Inventory, POLICY_KEY, Store, get_unix_time, retry_swap};

/// The result of one read.
pub(super) struct InventoryState {
    pub(super) verified: Arc<VerifiedInventory>,
    stored: StoredInventory,
    stored_claims: Vec<Claim>,
    /// Whether `verified` is a copy, because the store's inventory was rejected.
    is_rejected: bool,
    /// Whether the store has a valid proof.
    has_proof: bool,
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
        modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.assign_shops(key, &Assignments::default(), modify)
    }

    /// Like [`update_inventory`](Self::update_inventory), but `assignments` count as changes even if
    /// `modify` changes nothing, as a rollback of the store may hide an earlier change of them.
    pub fn assign_shops<T>(
        &self,
        key: &SigningKey,
        assignments: &Assignments,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut output = None;
        self.commit_inventory(key, None, !assignments.is_empty(), assignments, |inventory| {
            output = Some(modify(inventory)?);
            self.validate_inventory(inventory)
        })?;
        Ok(output.expect("a commit calls `modify`"))
    }

    /// Makes the checks that [`update_inventory`](Self::update_inventory) makes before a commit.
    pub fn validate_inventory(&self, inventory: &Inventory) -> anyhow::Result<()> {
        inventory.validate(self.find_policy()?.as_ref())
    }

    /// Retires `key`, and signs the inventory with `next_key`. A push with `next_key` must follow.
    pub fn rotate_key(&self, key: &SigningKey, next_key: &SigningKey) -> anyhow::Result<()> {
        self.commit_inventory(key, Some(next_key), true, &Assignments::default(), |_| Ok(()))
            .map(drop)
    }

    /// Writes nothing if the store has the signed result already, unless `is_forced`.
    pub(super) fn commit_inventory(
        &self,
        key: &SigningKey,
        next_key: Option<&SigningKey>,
        is_forced: bool,
        assignments: &Assignments,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<()>,
    ) -> anyhow::Result<Arc<VerifiedInventory>> {
        self.backend.restrict_gateways()?;
        retry_swap(INVENTORY_KEY, || {
            let InventoryState { verified, stored, is_rejected, has_proof, .. } =
                self.read_inventory_state()?;
            let mut key_chain = verified.get_key_chain();
            let signer = key_chain.find_signer(self.policy_key);
            ensure!(
                signer == key.derive_verifying_key(),
                "`signing_key_file` is not the secret half of the current policy key, {signer}"
            );
            let first_key = key_chain.list_retired_keys().first().copied();
            // The store of another deployment has an invalid inventory too.
            if is_rejected && let Some(policy) = self.find_policy()? {
                let first_key = first_key.unwrap_or(self.policy_key);
                policy.verify(&first_key).context("the store's current policy")?;
            }
            let previous_inventory = verified.build_inventory();
            let mut inventory = previous_inventory.clone();
            modify(&mut inventory)?;
            let is_signed = verified.signature.is_some();
            // A change back to the signed value must still override the lost change in the log.
            let is_unchanged = inventory == verified.inventory && inventory == previous_inventory;
            if is_signed && !is_rejected && !is_forced && is_unchanged {
                return Ok(Some(verified));
            }
            if let Some(next_key) = next_key {
                key_chain.add_rotation(key, next_key.derive_verifying_key())?;
            }
            // A retired key may be a stolen one, so its sequence numbers do not bind the next key.
            let previous = if next_key.is_some() { 0 } else { verified.get_sequence() };
            let sequence =
                previous.saturating_add(MIN_SEQUENCE_STEP).max(get_unix_time().as_millis() as u64);
            let signature =
                InventorySignature::new(next_key.unwrap_or(key), key_chain, sequence, &inventory)?;
            let lost_branches = (verified.lost_branches.iter())
                .filter(|it| it.count_rotations() == verified.count_rotations());
            let previous = Predecessor {
                branch: verified.get_branch(),
                lost_shops: &verified.lost_shops,
                merged: &verified.merge_lost_changes(),
                enrolled: &previous_inventory,
                lost_branches: lost_branches.map(VerifiedInventory::get_branch).collect(),
                is_restored: is_rejected || self.read_policy_state()?.check_integrity().is_err(),
                is_key_retired: next_key.is_some(),
            };
            let log = ChangeLog::sign(
                next_key.unwrap_or(key),
                &previous,
                (&inventory, assignments),
                &signature,
            )?;
            let preconditions = self.read_claim_preconditions(&previous_inventory, &inventory)?;
            let Some(preconditions) = preconditions else { return Ok(None) };
            if !self.swap_inventory(&stored, &inventory, (&signature, &log), preconditions)? {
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
            if has_proof && let Err(error) = self.delete_inventory_proof() {
                debug!("the proof of a rollback remains until the next change: {error:#}");
            }
            let verified = VerifiedInventory::new(inventory, Some(signature));
            let verified = Arc::new(VerifiedInventory { change_log: Some(log), ..verified });
            self.lock_cache().verified = Some(Arc::clone(&verified));
            // The copy matters only if the store is rolled back or tampered with later.
            if let Err(error) = self.save_newest_inventory() {
                warn!("{error:#}");
            }
            Ok(Some(verified))
        })
    }

    pub(super) fn read_inventory_state(&self) -> anyhow::Result<InventoryState> {
        let known = self.load_known_inventory(&mut self.lock_cache());
        let state = retry_swap(INVENTORY_KEY, || self.try_read_state(&mut self.lock_cache()))?;
        // An operator who changes no shop needs the key chain and the revocations after a restore too.
        let list_revoked_keys = |it: &VerifiedInventory| it.build_inventory().revoked_keys;
        if self.is_operator
            && known.is_none_or(|known| {
                known.signature != state.verified.signature
                    || known.lost_shops != state.verified.lost_shops
                    || list_revoked_keys(&known) != list_revoked_keys(&state.verified)
            })
            && let Err(error) = self.save_newest_inventory()
        {
            debug!("{error:#}");
        }
        Ok(state)
    }

    /// Returns `None` if the operator has changed the inventory during the read.
    fn try_read_state(&self, cache: &mut InventoryCache) -> anyhow::Result<Option<InventoryState>> {
        // The copies are read first, so an intact store has no older inventory than they have.
        let known = self.load_known_inventory(cache);
        let proof = self.read_inventory_proof()?;
        let stored = self.read_stored_inventory(cache)?;
        // The inventories whose changes count, besides the newest one.
        let mut others = Vec::new();
        let mut warnings = Vec::new();
        let (mut verified, mut is_rejected) =
            match (self.verify_stored(&stored, known.as_deref()), &known) {
                (Ok(older), Some(known)) if known.is_newer_than(&older, self.policy_key) => {
                    others.push(older);
                    warnings.push(self.describe_rejection("it is an older one"));
                    (VerifiedInventory::clone(known), true)
                }
                (Ok(verified), _) => (verified, false),
                (Err(error), Some(known)) => {
                    warnings.push(self.describe_rejection(&format!("{error:#}")));
                    (VerifiedInventory::clone(known), true)
                }
                (Err(error), None) => {
                    // Any hub can write an old proof, so a gateway waits for the operator's repair.
                    let proof = proof.clone().filter(|_| self.is_operator);
                    let Some(proof) = proof.and_then(|it| it.verify_proof(self.policy_key)) else {
                        return Err(error.context("the store's inventory is invalid"));
                    };
                    warnings.push(format!(
                    "using another client's inventory, because the store's is invalid: {error:#}"
                ));
                    (proof, true)
                }
            };
        if stored.is_restored && !is_rejected && verified.signature.is_some() {
            // A restore can skip the file of the policy, which decides whether the store serves.
            let precondition = Precondition::new(INVENTORY_KEY, stored.revision);
            self.backend.mark_restored(POLICY_KEY, &precondition)?;
        }
        let retired_proof = proof.clone().and_then(|it| verified.verify_retired_proof(it));
        let proof = proof.and_then(|it| it.verify_proof(verified.find_signer(self.policy_key)));
        let mut proven_claims = Vec::new();
        if let Some(proof) = &proof {
            let mut other = VerifiedInventory { claims: Claims::new(), ..proof.clone() };
            proven_claims.extend(proof.claims.values());
            if proof.is_newer_than(&verified, self.policy_key) {
                let warning =
                    "using another client's inventory, because the store has an older one";
                warnings.push(warning.to_owned());
                std::mem::swap(&mut verified, &mut other);
                is_rejected = true;
            }
            others.push(other);
        }
        if cache.warnings != warnings {
            warnings.iter().for_each(|warning| warn!("{warning}"));
            cache.warnings = warnings;
        }
        for other in known.as_deref().into_iter().chain(&others) {
            verified.add_lost_shops(other, self.policy_key);
        }
        self.remove_conflicts(&mut verified)?;
        let merged = verified.merge_lost_changes();
        let stored_claims = self.read_claims(&merged)?;
        let known_claims = known.as_ref().map(|known| known.claims.clone()).unwrap_or_default();
        let new_claims = [&stored_claims[..], &proven_claims].concat();
        verified.claims = merge_claims(&merged, &known_claims, &new_claims);
        let proof = proof.or(retired_proof);
        let known_branches = known.iter().flat_map(|it| it.lost_branches.iter().chain([&**it]));
        let branches: Vec<_> = known_branches.chain(&proof).collect();
        if branches.iter().filter(|it| verified.add_derived_changes(it)).count() > 0 {
            self.remove_conflicts(&mut verified)?;
            verified.claims = merge_claims(&verified.merge_lost_changes(), &verified.claims, &[]);
        }
        // A claim that came after its token's removal must revoke no key.
        if verified.claims.keys().any(|token_key| !known_claims.contains_key(token_key))
            && self.backend.read_revision(INVENTORY_KEY)? != stored.revision
        {
            return Ok(None);
        }
        for other in others.iter().chain(known.as_deref()) {
            verified.add_revocations(&other.inventory.revoked_keys);
        }
        if let Some(known) = &cache.verified {
            verified.add_revocations(&known.lost_revocations);
            if known.signature != verified.signature && !known.claims.is_empty() {
                verified.add_revocations(&known.build_inventory().revoked_keys);
            }
        }
        verified.select_lost_branches(&branches);
        if let Some(next_proof) = verified.find_next_proof(proof.as_ref(), is_rejected)
            && let Err(error) = self.write_inventory_proof(next_proof)
        {
            debug!("cannot write the proof of a rollback: {error:#}");
        }
        let verified = Arc::new(verified);
        cache.verified = verified.signature.is_some().then(|| Arc::clone(&verified));
        let has_proof = proof.is_some();
        Ok(Some(InventoryState { verified, stored, stored_claims, is_rejected, has_proof }))
    }

    fn describe_rejection(&self, cause: &str) -> String {
        let path = self.inventory_copy_path.display();
        format!("using {path}, because the store's inventory is invalid: {cause}")
    }

    fn remove_conflicts(&self, verified: &mut VerifiedInventory) -> anyhow::Result<()> {
        if !verified.lost_shops.is_empty() {
            let policy = self.find_policy()?.and_then(|it| it.verify(&self.policy_key).ok());
            verified.lost_shops.remove_conflicts(&verified.inventory, policy.as_ref());
        }
        Ok(())
    }

    /// Writes the claims that this client has verified, and that the store has lost since.
    pub(super) fn restore_claims(&self, state: &InventoryState) -> anyhow::Result<()> {
        let inventory = state.verified.merge_lost_changes();
        self.write_missing_claims(&inventory, &state.verified.claims, &state.stored_claims)
    }

    /// Writes those of `claims` that are for unused tokens of `inventory`, and not in `stored_claims`.
    pub(super) fn write_missing_claims(
        &self,
        inventory: &Inventory,
        claims: &Claims,
        stored_claims: &[Claim],
    ) -> anyhow::Result<()> {
        let stored_claims: Claims =
            stored_claims.iter().map(|claim| (claim.token_key, *claim)).collect();
        let mut has_written = false;
        for token in inventory.iter_unused_tokens() {
            let claim = claims.get(&token.public_key);
            if let Some(claim) = claim.filter(|it| stored_claims.get(&it.token_key) != Some(it)) {
                has_written |= self.write_claim(&token, claim)? == Some(*claim);
            }
        }
        if has_written { self.announce_claims() } else { Ok(()) }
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
            let key = known.map_or(self.policy_key, |known| known.find_signer(self.policy_key));
            signature.verify_inventory(key, &inventory)?;
        } else {
            let is_permitted =
                known.is_none() && (stored.revision.is_none() || self.is_unmigrated()?);
            ensure!(is_permitted, "it has no signature");
            // The first release stored a hash of each token's secret, which verifies no claim.
            inventory.shops.iter_mut().for_each(|shop| shop.token = None);
        }
        let verified = VerifiedInventory::new(inventory, signature.clone());
        Ok(verified.with_change_log(stored.change_log.clone(), self.policy_key))
    }

    /// Whether the last push was by the first release, which signed no inventory. That release
    /// also permitted an import before the first push.
    fn is_unmigrated(&self) -> anyhow::Result<bool> {
        let Some(policy) = self.find_policy()? else { return Ok(self.is_operator) };
        policy.verify(&self.policy_key).context("the store's current policy")?;
        Ok(policy.get_metadata().is_none())
    }
}
