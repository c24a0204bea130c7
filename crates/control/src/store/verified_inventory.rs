//! All that a client knows of the inventory, which is also its high-water mark on the disk.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use nestgate_policy::{InventoryVersion, Policy};
use nestgate_wire::PublicKey;

use super::Inventory;
use super::chain::Commit;
use super::claim::Claims;
use super::enrolled_inventory::EnrolledInventory;
use super::merge::{MergedInventory, is_head};

/// The most commits that a client keeps until a later one has their changes.
pub(super) const MAX_COMMIT_COUNT: usize = 5;

#[derive(Clone)]
pub(super) struct VerifiedInventory {
    /// The newest first. The others have a change, a revocation or a claim that it lacks.
    pub(super) commits: Vec<Arc<Commit>>,
    /// Authentic claims of the commits' unused tokens.
    pub(super) claims: Claims,
    pub(super) merged: MergedInventory,
}

impl VerifiedInventory {
    /// `commits` has the newest first. The result has at least `revoked_keys` revoked.
    pub(super) fn new(
        mut commits: Vec<Arc<Commit>>,
        mut claims: Claims,
        revoked_keys: &BTreeSet<PublicKey>,
        policy: Option<&Policy>,
    ) -> Self {
        let merged = MergedInventory::new(&mut commits, &claims, policy);
        commits.truncate(MAX_COMMIT_COUNT);
        let tokens = commits.iter().flat_map(|it| it.get_inventory().iter_unused_tokens());
        let token_keys: HashSet<_> = tokens.map(|token| token.public_key).collect();
        claims.retain(|token_key, _| token_keys.contains(token_key));
        let mut verified = Self { commits, claims, merged };
        if !revoked_keys.is_subset(&verified.merged.inventory.revoked_keys) {
            let unproven_keys = revoked_keys - &verified.build_inventory().revoked_keys;
            verified.merged.inventory.revoked_keys.extend(unproven_keys);
            verified.merged.inventory.apply_revocations();
        }
        verified
    }

    pub(super) fn get_newest(&self) -> &Commit {
        &self.commits[0]
    }

    /// The parents of the next commit, the newest first. There are several after a fork.
    pub(super) fn list_heads(&self) -> Vec<&Commit> {
        self.commits.iter().map(|it| &**it).filter(|it| is_head(it, &self.commits)).collect()
    }

    /// The inventory with its enrollments.
    pub(super) fn build_inventory(&self) -> Inventory {
        self.apply_claims().inventory
    }

    pub(super) fn apply_claims(&self) -> EnrolledInventory {
        let mut enrolled = EnrolledInventory::new(self.merged.inventory.clone(), &self.claims);
        let newest = self.get_newest();
        enrolled.version = InventoryVersion {
            rotation_count: newest.get_key_chain().list_retired_keys().len() as u32,
            // Shops must prefer a merged listing. No commit has the number after another commit's.
            sequence: newest.get_sequence().saturating_add(self.merged.has_merged_listing().into()),
        };
        enrolled
    }

    /// Describes what the operator must know about a fork.
    pub(super) fn list_warnings(&self) -> Vec<String> {
        let mut warnings = self.merged.conflicts.clone();
        if let count @ 2.. = self.list_heads().len() {
            warnings.push(format!(
                "the inventory has {count} branches after a rollback of the store; the next change or push signs their merge"
            ));
        }
        if self.merged.inventory.disputes.is_empty() {
            return warnings;
        }
        // A claim of the shop's current token ends its dispute.
        let inventory = self.build_inventory();
        warnings.extend(inventory.disputes.iter().map(|(index, key)| {
            format!(
                "shop {:?} is suspended, because a device with the key {key} has enrolled with a replaced token; see `nestgate shops resolve --help`",
                inventory.shops[*index].name
            )
        }));
        warnings
    }
}
