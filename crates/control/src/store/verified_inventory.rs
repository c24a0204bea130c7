//! All that a client knows of the inventory, which is also its high-water mark on the disk.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use nestgate_policy::{InventoryVersion, Operators, Policy, SignedPolicy, VerifyingKey};
use nestgate_wire::PublicKey;

use super::Inventory;
use super::audit::SignedRecord;
use super::chain::Commit;
use super::claim::Claims;
use super::enrolled_inventory::EnrolledInventory;
use super::merge::{MergedInventory, is_head};
use super::requests::iter_requested_tokens;

/// The most commits that a client keeps until a later one has their changes.
pub(super) const MAX_COMMIT_COUNT: usize = 5;

#[derive(Clone)]
pub(super) struct VerifiedInventory {
    /// The newest first. The others have a change, a revocation or a claim that it lacks.
    pub(super) commits: Vec<Arc<Commit>>,
    /// Authentic claims of the unused tokens of the commits and the requests.
    pub(super) claims: Claims,
    /// The valid requests of helpdesk operators, in the order in which this client has found them.
    pub(super) requests: Vec<Arc<SignedRecord>>,
    pub(super) operators: Operators,
    pub(super) merged: MergedInventory,
}

impl VerifiedInventory {
    /// `commits` has the newest first. The result has at least `revoked_keys` revoked.
    pub(super) fn new(
        mut commits: Vec<Arc<Commit>>,
        claims: Claims,
        mut requests: Vec<Arc<SignedRecord>>,
        revoked_keys: &BTreeSet<PublicKey>,
        policy: Option<&Policy>,
    ) -> Self {
        let merged = MergedInventory::new(&mut commits, &claims, policy);
        commits.truncate(MAX_COMMIT_COUNT);
        let mut operators = Operators::default();
        for head in commits.iter().filter(|it| is_head(it, &commits)) {
            operators.merge_branch(&head.attribution.operators);
        }
        let mut verified = Self { commits, claims, requests: Vec::new(), operators, merged };
        verified.retain_valid_requests(&mut requests);
        let tokens = verified.commits.iter().flat_map(|it| it.get_inventory().iter_unused_tokens());
        let tokens = tokens.chain(iter_requested_tokens(&requests));
        let token_keys: HashSet<_> = tokens.map(|token| token.public_key).collect();
        verified.claims.retain(|token_key, _| token_keys.contains(token_key));
        verified.merged.apply_requests(&requests, &verified.claims);
        verified.requests = requests;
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

    /// The policy key before the first rotation, which verifies every version.
    pub(super) fn get_first_key(&self) -> VerifyingKey {
        let newest = self.get_newest();
        newest.get_key_chain().list_retired_keys().first().copied().unwrap_or(newest.signer)
    }

    /// The operators. If every copy of the newest commit lacks its record, they are those of `policy`.
    pub(super) fn select_operators(&self, policy: Option<&SignedPolicy>) -> Operators {
        let metadata = policy.and_then(SignedPolicy::get_metadata);
        let metadata = metadata.filter(|_| self.get_newest().lacks_record());
        metadata.map_or(&self.operators, |it| &it.operators).clone()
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
