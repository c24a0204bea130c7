//! The changes of another branch that its signature alone does not justify: enrollments that no commit
//! has signed, and the withdrawals of tokens that a retired key has signed.

use std::collections::BTreeSet;

use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::super::claim::{Claim, Claims};
use super::super::enrolled_inventory::EnrolledInventory;
use super::super::{EnrollmentToken, InventoryShop};
use super::{
    Branch, Change, LostShops, MAX_SEQUENCE_COUNT, PARTS, Part, PerPart, Predecessor, index_names,
    list_merge_names,
};

/// Which tokens a branch has withdrawn although it knew them. No later claim of those counts, as
/// otherwise a hub could enroll a device with a withdrawn token.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TokenHistory {
    /// The tokens with sequence numbers up to this one count as known.
    start: u64,
    /// The sequence numbers of the later commits whose tokens the branch has known.
    known_sequences: BTreeSet<u64>,
    last_restore: Option<Restore>,
    /// The sequence number of the last rotation of the policy key, or 0.
    rotation_sequence: u64,
}

/// Consecutive commits to a restored store, which may have lacked claims.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Restore {
    /// The sequence number of the inventory before the first of them.
    base_sequence: u64,
    last_sequence: u64,
}

impl TokenHistory {
    /// The history of the commit with `sequence`, which succeeds `previous`.
    pub(super) fn build_successor(previous: &Predecessor<'_>, sequence: u64) -> Self {
        let branch = previous.branch;
        let empty = || Self { start: branch.sequence, ..Self::default() };
        let mut history = branch.log.map_or_else(empty, |log| log.tokens.clone());
        for log in previous.lost_branches.iter().filter_map(|it| it.log) {
            history.known_sequences.extend(&log.tokens.known_sequences);
        }
        history.known_sequences.insert(sequence);
        if previous.is_restored {
            let restore = history.last_restore.filter(|it| it.last_sequence == branch.sequence);
            let base_sequence = restore.map_or(branch.sequence, |it| it.base_sequence);
            history.last_restore = Some(Restore { base_sequence, last_sequence: sequence });
        }
        if previous.is_key_retired {
            history.rotation_sequence = sequence;
            history.start = history.start.min(sequence);
            history.last_restore.take_if(|it| it.last_sequence > sequence);
        }
        history.known_sequences.retain(|it| history.start < *it && *it <= sequence);
        while history.known_sequences.len() > MAX_SEQUENCE_COUNT {
            history.start = history.known_sequences.pop_first().unwrap_or_default();
        }
        history
    }

    fn is_unknown(&self, token_sequence: u64) -> bool {
        token_sequence > self.start && !self.known_sequences.contains(&token_sequence)
    }

    /// Whether the commit with `commit_sequence` changed a restored store, which may have lacked the
    /// claims of the inventory with `inventory_sequence`.
    fn may_lack_claims(&self, commit_sequence: u64, inventory_sequence: u64) -> bool {
        self.last_restore.is_some_and(|restore| {
            (restore.base_sequence..commit_sequence).contains(&inventory_sequence)
                && commit_sequence <= restore.last_sequence
        })
    }
}

/// Changes that derive from another branch, but that its log does not list.
#[derive(Default)]
pub(in super::super) struct DerivedChanges {
    shops: Vec<(String, InventoryShop, PerPart<u64>)>,
    /// The keys of the devices that the changes replace.
    pub(in super::super) revoked_keys: BTreeSet<PublicKey>,
}

impl DerivedChanges {
    pub(in super::super) fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.shops.iter().map(|(name, shop, sequences)| (name.clone(), shop, *sequences))
    }

    fn add_change(&mut self, name: &str, shop: InventoryShop, part: Part, sequence: u64) {
        let mut sequences = [0; PARTS.len()];
        sequences[part as usize] = sequence;
        self.shops.push((name.to_owned(), shop, sequences));
    }
}

impl Branch<'_> {
    /// The enrollments by `claims`, which are unverified, with tokens of `other` that this branch has
    /// replaced without knowing them, or in a restored store. `lost_shops` is what this branch lacks.
    pub(in super::super) fn find_lost_enrollments(
        &self,
        lost_shops: &LostShops,
        other: Branch<'_>,
        claims: &Claims,
    ) -> DerivedChanges {
        let mut changes = DerivedChanges::default();
        let Some(log) = self.log.filter(|_| !claims.is_empty()) else { return changes };
        let indexes = std::cell::LazyCell::new(|| index_names(self.inventory));
        let names = std::cell::LazyCell::new(|| list_merge_names(other.inventory));
        let select_claim = |(index, shop): (usize, &InventoryShop)| {
            let token = get_unused_token(shop)?;
            let claim =
                claims.get(&token.public_key).filter(|it| it.token_key == token.public_key)?;
            let name = &names[index];
            let replacement = self.find_sequence(Part::Token, *indexes.get(name)?)?;
            let is_unknown = (other.find_sequence(Part::Token, index))
                .is_some_and(|it| it < replacement && log.tokens.is_unknown(it));
            // A third branch that has changed the token may have known it.
            let is_lost = (is_unknown || log.tokens.may_lack_claims(replacement, other.sequence))
                && lost_shops.find_sequence(Part::Token, name).is_none();
            (is_lost && claim.is_authentic()).then_some((token.public_key, *claim))
        };
        let claims: Claims =
            other.inventory.shops.iter().enumerate().filter_map(select_claim).collect();
        if claims.is_empty() {
            return changes;
        }
        let enrolled = EnrolledInventory::new(other.inventory.clone(), &claims).inventory;
        changes.revoked_keys = &enrolled.revoked_keys - &other.inventory.revoked_keys;
        for (index, shop) in enrolled.shops.into_iter().enumerate() {
            if shop.identity != other.inventory.shops[index].identity {
                let [identity, token] =
                    [Part::Identity, Part::Token].map(|part| other.get_sequence_limit(part, index));
                changes.add_change(
                    &names[index],
                    shop,
                    Part::Identity,
                    identity.max(token).saturating_add(1),
                );
            }
        }
        changes
    }

    /// Withdraws the unused tokens from before the last rotation that `other`, which a retired key has
    /// signed, has changed later. A token stays if one of `claims` enrolls the key that `other` has.
    pub(in super::super) fn find_lost_withdrawals(
        &self,
        other: Branch<'_>,
        claims: &Claims,
    ) -> DerivedChanges {
        let mut changes = DerivedChanges::default();
        let Some(log) = self.log else { return changes };
        let indexes = std::cell::LazyCell::new(|| index_names(other.inventory));
        let names = std::cell::LazyCell::new(|| list_merge_names(self.inventory));
        for (index, shop) in self.inventory.shops.iter().enumerate() {
            let Some(token) = get_unused_token(shop) else { continue };
            let Some(&other_index) = indexes.get(&names[index]) else { continue };
            let other_shop = &other.inventory.shops[other_index];
            let sequence = self.get_sequence_limit(Part::Token, index);
            let has_same_key = |claim: &Claim| other_shop.get_key() == Some(claim.device_key);
            if sequence < log.tokens.rotation_sequence
                && other.find_sequence(Part::Token, other_index) > Some(sequence)
                && other_shop.token != shop.token
                && !claims.get(&token.public_key).is_some_and(has_same_key)
            {
                let shop = InventoryShop { token: None, ..shop.clone() };
                changes.add_change(&names[index], shop, Part::Token, sequence + 1);
            }
        }
        changes
    }

    /// Whether the commit with `sequence` is certainly no predecessor of this branch.
    pub(in super::super) fn lacks_commit(&self, sequence: u64) -> bool {
        self.log.map_or(sequence > self.sequence, |log| log.tokens.is_unknown(sequence))
    }

    /// The sequence number after which `part` of the shop at `index` has not changed.
    fn get_sequence_limit(&self, part: Part, index: usize) -> u64 {
        self.find_sequence(part, index).unwrap_or(self.get_start(part))
    }
}

fn get_unused_token(shop: &InventoryShop) -> Option<EnrollmentToken> {
    shop.token.filter(|token| !token.is_used)
}
