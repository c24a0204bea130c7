//! A signed inventory, with its enrollments and with the changes of other branches that it lacks.

use std::collections::BTreeSet;

use nestgate_policy::{InventoryVersion, KeyChain, Signature, SigningKey, VerifyingKey};
use nestgate_wire::{PublicKey, hash_with_label};
use serde::{Deserialize, Serialize};

use super::claim::{Claims, merge_claims};
use super::enrolled_inventory::EnrolledInventory;
use super::inventory_merge::{Branch, ChangeLog, DerivedChanges, LostShops};
use super::{Inventory, encode_record};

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
    pub(super) fn new(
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

    pub(super) fn verify_inventory(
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
    pub(super) signature: Option<InventorySignature>,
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
    pub(super) fn verify_proof(mut self, key: VerifyingKey) -> Option<Self> {
        let log = self.change_log.take();
        self.is_signed_by(key).then(|| self.with_change_log(log, key))
    }

    /// Like [`verify_proof`](Self::verify_proof), for a `proof` by a key that this inventory has retired.
    pub(super) fn verify_retired_proof(&self, proof: Self) -> Option<Self> {
        let retired_keys = self.get_key_chain().list_retired_keys();
        let first_key = *retired_keys.first()?;
        proof
            .verify_proof(first_key)
            .filter(|it| retired_keys.get(it.count_rotations()) == Some(&it.find_signer(first_key)))
    }

    pub(super) fn count_rotations(&self) -> usize {
        self.signature.as_ref().map_or(0, |it| it.key_chain.list_retired_keys().len())
    }

    pub(super) fn get_branch(&self) -> Branch<'_> {
        let (sequence, log) = (self.get_sequence(), self.change_log.as_ref());
        Branch { inventory: &self.inventory, sequence, log }
    }

    /// The inventory with the changes that it lacks, and without its claims.
    pub(super) fn merge_lost_changes(&self) -> Inventory {
        let mut inventory = self.inventory.clone();
        inventory.revoked_keys.extend(&self.lost_revocations);
        self.lost_shops.apply_to(&mut inventory);
        inventory
    }

    /// Adds the changes of `other` that this inventory lacks.
    pub(super) fn add_lost_shops(&mut self, other: &Self, policy_key: VerifyingKey) {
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
    /// Unless `uses_lost_shops`, these are only the keys that `other` shows to a client without copies.
    fn derive_changes(&self, other: &Self, uses_lost_shops: bool) -> DerivedChanges {
        let (branch, other_branch) = (self.get_branch(), other.get_branch());
        if other.signature == self.signature {
            DerivedChanges::default()
        } else if other.count_rotations() < self.count_rotations() {
            branch.find_lost_withdrawals(other_branch, &self.claims)
        } else {
            let mut derived =
                branch.find_lost_enrollments(&self.lost_shops, other_branch, &other.claims);
            let empty = LostShops::default();
            let [lost_shops, other_lost_shops] =
                [self, other].map(|it| if uses_lost_shops { &it.lost_shops } else { &empty });
            let changes = other_branch.iter_changes().chain(other_lost_shops.iter_changes());
            derived.revoked_keys.extend(lost_shops.list_replaced_keys(branch, changes));
            derived
        }
    }

    /// Adds the result of [`derive_changes`](Self::derive_changes), and returns whether there is any.
    pub(super) fn add_derived_changes(&mut self, other: &Self) -> bool {
        let changes = self.derive_changes(other, true);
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
        let derived = self.derive_changes(other, false);
        !self.lost_revocations.is_disjoint(&derived.revoked_keys)
            || self.lost_shops.has_any_change(derived.iter_changes())
            || (other.count_rotations() == self.count_rotations()
                && (!self.lost_revocations.is_disjoint(&other.inventory.revoked_keys)
                    || self.lost_shops.has_any_change(other.get_branch().iter_changes())))
    }

    /// Sets `lost_branches` to those of `candidates` that prove a lost change.
    pub(super) fn select_lost_branches(&mut self, candidates: &[&Self]) {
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
    pub(super) fn find_next_proof(&self, proof: Option<&Self>, is_rejected: bool) -> Option<&Self> {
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

    pub(super) fn find_signer(&self, key: VerifyingKey) -> VerifyingKey {
        self.signature.as_ref().map_or(key, |it| it.key_chain.find_signer(key))
    }

    /// Adds those of `revoked_keys` that this inventory lacks.
    pub(super) fn add_revocations(&mut self, revoked_keys: &BTreeSet<PublicKey>) {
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

fn build_message(
    key_chain: &KeyChain,
    sequence: u64,
    inventory: &Inventory,
) -> anyhow::Result<Vec<u8>> {
    let hash = hash_with_label(INVENTORY_LABEL, &encode_record(&(key_chain, sequence, inventory))?);
    Ok([INVENTORY_LABEL, &hash].concat())
}
