//! Signs and verifies the inventory, so that write access to the store changes no shop.
//!
//! A client uses its own copy, or another client's, while the store has a forged or an older
//! inventory. It never forgets a revocation or another change, even if a newer inventory lacks it.

use std::collections::BTreeSet;
use std::sync::{Arc, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use nestgate_policy::{InventoryVersion, KeyChain, Signature, SigningKey, VerifyingKey};
use nestgate_wire::{PublicKey, hash_with_label};
use serde::{Deserialize, Serialize};
use tracing::{debug, warn};

use super::backend::Precondition;
use super::claim::{Claim, Claims, merge_claims};
use super::enrolled_inventory::EnrolledInventory;
use super::inventory_merge::{
    Assignments, Branch, ChangeLog, DerivedChanges, LostShops, MIN_SEQUENCE_STEP, Predecessor,
};
use super::inventory_patch::{InventoryCache, StoredInventory};
use super::{
    INVENTORY_KEY, Inventory, POLICY_KEY, Store, encode_record, get_unix_time, retry_swap,
};

const INVENTORY_LABEL: &[u8] = b"nestgate inventory v1";
/// The most inventories of other branches that a client keeps until a commit has their changes.
const MAX_LOST_BRANCH_COUNT: usize = 4;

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

    pub(super) fn get_sequence(&self) -> u64 {
        self.sequence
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
    /// The revoked keys that `inventory` lacks, because it derives from a store that was rolled back.
    #[serde(skip)]
    pub(super) lost_revocations: BTreeSet<PublicKey>,
    /// The other changes that it lacks for that reason.
    #[serde(skip)]
    pub(super) lost_shops: LostShops,
    /// The signed inventories that prove the lost changes to other clients, the newest first.
    #[serde(skip)]
    pub(super) lost_branches: Vec<VerifiedInventory>,
    #[serde(skip)]
    pub(super) change_log: Option<ChangeLog>,
}

impl VerifiedInventory {
    pub(super) fn new(inventory: Inventory, signature: Option<InventorySignature>) -> Self {
        let (claims, lost_revocations, lost_shops, lost_branches, change_log) = Default::default();
        Self {
            inventory,
            signature,
            claims,
            lost_revocations,
            lost_shops,
            lost_branches,
            change_log,
        }
    }

    /// Keeps `log` only if it has this inventory's signer, a successor of `policy_key` or that key.
    pub(super) fn with_change_log(self, log: Option<ChangeLog>, policy_key: VerifyingKey) -> Self {
        let is_authentic = |log: &ChangeLog| {
            let signer = self.find_signer(policy_key);
            self.signature.as_ref().is_some_and(|signature| log.is_authentic(signer, signature))
        };
        Self { change_log: log.filter(is_authentic), ..self }
    }

    /// Returns this inventory, with its log if that is authentic, if `key` or a successor has signed it.
    fn verify_proof(mut self, key: VerifyingKey) -> Option<Self> {
        let log = self.change_log.take();
        self.is_signed_by(key).then(|| self.with_change_log(log, key))
    }

    /// Like [`verify_proof`](Self::verify_proof), for a `proof` by a key that this inventory has retired.
    fn verify_retired_proof(&self, proof: Self) -> Option<Self> {
        let retired_keys = self.get_key_chain().list_retired_keys();
        let first_key = *retired_keys.first()?;
        proof
            .verify_proof(first_key)
            .filter(|it| retired_keys.get(it.count_rotations()) == Some(&it.find_signer(first_key)))
    }

    fn count_rotations(&self) -> usize {
        self.signature.as_ref().map_or(0, |it| it.key_chain.list_retired_keys().len())
    }

    pub(super) fn get_branch(&self) -> Branch<'_> {
        let (sequence, log) = (self.get_sequence(), self.change_log.as_ref());
        Branch { inventory: &self.inventory, sequence, log }
    }

    /// The inventory with the changes that it lacks, and without its claims.
    fn merge_lost_changes(&self) -> Inventory {
        let mut inventory = self.inventory.clone();
        inventory.revoked_keys.extend(&self.lost_revocations);
        self.lost_shops.apply_to(&mut inventory);
        inventory
    }

    /// Adds the changes of `other` that this inventory lacks.
    fn add_lost_shops(&mut self, other: &Self, policy_key: VerifyingKey) {
        // A retired key may be a stolen one.
        if other.find_signer(policy_key) != self.find_signer(policy_key) {
            return;
        }
        let mut lost_shops = std::mem::take(&mut self.lost_shops);
        lost_shops.add_changes(self.get_branch(), other.lost_shops.iter_changes());
        if other.signature != self.signature {
            lost_shops.add_changes(self.get_branch(), other.get_branch().iter_changes());
        }
        self.lost_shops = lost_shops;
    }

    /// The enrollments of `other` that no commit has signed, and its keys that a later change replaces.
    /// If a retired key has signed `other`, only the tokens that it has withdrawn, which admit no device.
    fn derive_changes(&self, other: &Self) -> DerivedChanges {
        let (branch, other_branch) = (self.get_branch(), other.get_branch());
        if other.signature == self.signature {
            DerivedChanges::default()
        } else if other.count_rotations() < self.count_rotations() {
            branch.find_lost_withdrawals(other_branch, &self.claims)
        } else {
            let mut derived =
                branch.find_lost_enrollments(&self.lost_shops, other_branch, &other.claims);
            let changes = other_branch.iter_changes().chain(other.lost_shops.iter_changes());
            derived.revoked_keys.extend(self.lost_shops.list_replaced_keys(branch, changes));
            derived
        }
    }

    /// Adds the result of [`derive_changes`](Self::derive_changes), and returns whether there is any.
    fn add_derived_changes(&mut self, other: &Self) -> bool {
        let changes = self.derive_changes(other);
        let mut lost_shops = std::mem::take(&mut self.lost_shops);
        lost_shops.add_changes(self.get_branch(), changes.iter_changes());
        self.lost_shops = lost_shops;
        self.lost_revocations.extend(&(&changes.revoked_keys - &self.inventory.revoked_keys));
        changes.iter_changes().next().is_some()
    }

    /// Whether `other` proves one of the lost changes or revocations.
    fn has_lost_change_from(&self, other: &Self) -> bool {
        if other.signature == self.signature
            || (self.lost_shops.is_empty() && self.lost_revocations.is_empty())
        {
            return false;
        }
        let derived = self.derive_changes(other);
        !self.lost_revocations.is_disjoint(&derived.revoked_keys)
            || self.lost_shops.has_any_change(derived.iter_changes())
            || (other.count_rotations() == self.count_rotations()
                && (!self.lost_revocations.is_disjoint(&other.inventory.revoked_keys)
                    || self.lost_shops.has_any_change(other.get_branch().iter_changes())))
    }

    /// Sets `lost_branches` to those of `candidates` that prove a lost change.
    fn select_lost_branches(&mut self, candidates: &[&Self]) {
        let mut branches: Vec<_> =
            candidates.iter().copied().filter(|it| self.has_lost_change_from(it)).collect();
        branches.sort_by_key(|it| std::cmp::Reverse(it.get_sequence()));
        // Clients can know different claims of one inventory.
        let merge_copies = |copies: &[&Self]| Self {
            claims: copies[1..].iter().fold(copies[0].claims.clone(), |claims, copy| {
                let other_claims = Vec::from_iter(copy.claims.values().copied());
                merge_claims(&copies[0].inventory, &claims, &other_claims)
            }),
            change_log: copies[0].change_log.clone(),
            ..Self::new(copies[0].inventory.clone(), copies[0].signature.clone())
        };
        let copies = branches.chunk_by(|first, second| first.signature == second.signature);
        self.lost_branches = copies.take(MAX_LOST_BRANCH_COUNT).map(merge_copies).collect();
    }

    /// The inventory that must replace `proof` in the store, if any. The store has one proof, which is
    /// the newest inventory with a change that the store lacks. The others follow after a commit.
    fn find_next_proof(&self, proof: Option<&Self>, is_rejected: bool) -> Option<&Self> {
        if is_rejected {
            return proof.is_none_or(|it| it.signature != self.signature).then_some(self);
        }
        let proof = proof.filter(|it| self.has_lost_change_from(it));
        let newest = self.lost_branches.first()?;
        let is_older = |proof: &Self| match proof.signature == newest.signature {
            true => newest.claims.keys().any(|key| !proof.claims.contains_key(key)),
            false => proof.get_sequence() < newest.get_sequence(),
        };
        proof.is_none_or(is_older).then_some(newest)
    }

    /// The inventory with its enrollments.
    pub(super) fn build_inventory(&self) -> Inventory {
        self.apply_claims().inventory
    }

    pub(super) fn apply_claims(&self) -> EnrolledInventory {
        let mut enrolled = EnrolledInventory::new(self.merge_lost_changes(), &self.claims);
        // Shops must prefer a merged listing. No commit has the number after another commit's.
        let sequence = self.get_sequence().saturating_add(self.lost_shops.has_listing().into());
        enrolled.version =
            InventoryVersion { rotation_count: self.count_rotations() as u32, sequence };
        enrolled
    }

    /// Whether `key`, or a successor of it, has signed the inventory.
    pub(super) fn is_signed_by(&self, key: VerifyingKey) -> bool {
        self.signature.as_ref().is_some_and(|it| it.verify_inventory(key, &self.inventory).is_ok())
    }

    /// Both inventories must be verified, from `policy_key` or a successor of it.
    pub(super) fn is_newer_than(&self, other: &Self, policy_key: VerifyingKey) -> bool {
        let other_signer = other.find_signer(policy_key);
        self.find_signer(other_signer) != other_signer
            || (self.find_signer(policy_key) == other_signer
                && self.get_sequence() > other.get_sequence())
    }

    fn find_signer(&self, key: VerifyingKey) -> VerifyingKey {
        self.signature.as_ref().map_or(key, |it| it.key_chain.find_signer(key))
    }

    /// Adds those of `revoked_keys` that this inventory lacks.
    fn add_revocations(&mut self, revoked_keys: &BTreeSet<PublicKey>) {
        let mut lost = revoked_keys - &self.inventory.revoked_keys;
        if !lost.is_empty() {
            lost = &lost - &self.build_inventory().revoked_keys;
            self.lost_revocations.extend(&lost);
        }
    }

    pub(super) fn get_key_chain(&self) -> KeyChain {
        self.signature.as_ref().map(|it| it.key_chain.clone()).unwrap_or_default()
    }

    pub(super) fn get_sequence(&self) -> u64 {
        self.signature.as_ref().map_or(0, |it| it.sequence)
    }
}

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

fn build_message(
    key_chain: &KeyChain,
    sequence: u64,
    inventory: &Inventory,
) -> anyhow::Result<Vec<u8>> {
    let hash = hash_with_label(INVENTORY_LABEL, &encode_record(&(key_chain, sequence, inventory))?);
    Ok([INVENTORY_LABEL, &hash].concat())
}
