//! Merges the commits that a rollback of the store has left on different branches.
//!
//! The result depends only on the commits, the claims and the policy, so all clients that have those
//! agree. For each part of a shop the later change counts. What the commits cannot decide becomes a
//! [dispute](Inventory::disputes).

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use nestgate_policy::{Policy, lowercase_name, normalize_name};
use nestgate_wire::PublicKey;

use super::chain::Commit;
use super::change_times::{ChangeTimes, PARTS, Part};
use super::claim::Claims;
use super::enrolled_inventory::EnrolledInventory;
use super::inventory::GatewayConflict;
use super::{Identity, Inventory, InventoryShop};

/// With more conflicts than this, no listing is merged; with twice as many, no change.
const MAX_CONFLICT_COUNT: usize = 64;
const CONFLICT_MESSAGE: &str = "a change that a rollback of the store has lost must be repeated";

/// The newest commit with the changes of the others, and without the claims of its unused tokens.
#[derive(Clone)]
pub(super) struct MergedInventory {
    newest: Arc<Commit>,
    pub(super) inventory: Inventory,
    pub(super) times: ChangeTimes,
    /// Describes each change that was dropped, because the result would be invalid.
    pub(super) conflicts: Vec<String>,
}

/// Whether `commit` has the current key, and none of `commits` descends from it. The newest is first.
pub(super) fn is_head(commit: &Commit, commits: &[Arc<Commit>]) -> bool {
    let has_current_key = |it: &Commit| it.signer == commits[0].signer;
    has_current_key(commit)
        && !commits.iter().any(|it| has_current_key(it) && it.descends_from(commit))
}

impl MergedInventory {
    /// Merges `commits`, of which the newest is first, and removes those that add nothing.
    pub(super) fn new(
        commits: &mut Vec<Arc<Commit>>,
        claims: &Claims,
        policy: Option<&Policy>,
    ) -> Self {
        let newest = Arc::clone(&commits[0]);
        let (inventory, times) = (newest.get_inventory().clone(), newest.times.clone());
        let mut merged =
            Self { newest: Arc::clone(&newest), inventory, times, conflicts: Vec::new() };
        let heads = Vec::from_iter(commits.iter().filter(|it| is_head(it, commits)).cloned());
        heads.iter().skip(1).for_each(|head| merged.add_changes(head));
        let mut is_needed = Vec::from_iter(commits.iter().map(|it| heads.contains(it)));
        if let Some(index @ 1..) = commits.iter().position(|it| it.has_label_table()) {
            is_needed[index] |= merged.add_labels(&commits[index]);
        }
        for (commit, is_needed) in commits.iter().zip(&mut is_needed).skip(1) {
            // A retired key may be a stolen one.
            *is_needed |= match commit.signer == newest.signer {
                true => merged.add_revocations(commit) | merged.add_enrollments(commit, claims),
                false => merged.add_withdrawals(commit, claims),
            };
        }
        merged.remove_conflicts(policy);
        if merged.has_changes() || heads.len() > 1 {
            heads.iter().for_each(|head| merged.revoke_replaced_keys(head));
        }
        merged.inventory.apply_revocations();
        for (commit, is_needed) in commits.iter().zip(&mut is_needed) {
            *is_needed |= commit.signer == newest.signer && merged.add_disputes(commit, claims);
        }
        let mut is_needed = is_needed.into_iter();
        commits.retain(|_| is_needed.next() == Some(true));
        merged
    }

    /// Whether a shop has another group or other prefixes than in the newest commit.
    pub(super) fn has_merged_listing(&self) -> bool {
        (0..self.times.by_shop.len()).any(|index| self.is_merged(index, Part::Listing))
    }

    fn has_changes(&self) -> bool {
        self.times != self.newest.times
    }

    /// Whether the part is from another commit than the newest.
    fn is_merged(&self, index: usize, part: Part) -> bool {
        self.times.get_time(index, part) != self.newest.times.get_time(index, part)
    }

    /// For each shop of `other`, the index of the shop with its name.
    fn match_shops(&self, other: &Commit) -> Vec<Option<usize>> {
        let indexes: HashMap<_, _> =
            list_merge_names(&self.inventory).into_iter().zip(0..).collect();
        list_merge_names(other.get_inventory()).iter().map(|it| indexes.get(it).copied()).collect()
    }

    fn set_part(&mut self, index: usize, part: Part, source: &InventoryShop, time: u64) {
        part.copy_fields(source, &mut self.inventory.shops[index]);
        self.times.by_shop[index][part as usize] = time;
    }

    fn add_changes(&mut self, other: &Commit) {
        for (source, index) in self.match_shops(other).into_iter().enumerate() {
            let shop = &other.get_inventory().shops[source];
            let index = index.unwrap_or(self.inventory.shops.len());
            for part in PARTS {
                let time = other.times.get_time(source, part);
                if time > self.times.get_limit(index, part) {
                    if index == self.inventory.shops.len() {
                        self.inventory.shops.push(shop.clone());
                        self.times.by_shop.push(Default::default());
                    }
                    self.set_part(index, part, shop, time);
                }
            }
        }
    }

    /// Keeps the labels across commits by release 0.2.1, and returns whether there are any.
    fn add_labels(&mut self, other: &Commit) -> bool {
        let shops = &other.get_inventory().shops;
        for (shop, index) in shops.iter().zip(self.match_shops(other)) {
            if let Some(index) = index {
                self.inventory.shops[index].labels = shop.labels.clone();
            }
        }
        shops.iter().any(|shop| shop.labels != Default::default())
    }

    /// Returns whether the newest commit lacks one. So can a commit whose ancestry is cut off.
    fn add_revocations(&mut self, other: &Commit) -> bool {
        let keys = &other.get_inventory().revoked_keys - &self.newest.get_inventory().revoked_keys;
        self.inventory.revoked_keys.extend(&keys);
        !keys.is_empty()
    }

    fn revoke_replaced_keys(&mut self, other: &Commit) {
        for (source, index) in self.match_shops(other).into_iter().enumerate() {
            if let Some((index, key)) = index.zip(other.get_inventory().shops[source].get_key())
                && self.times.get_time(index, Part::Identity)
                    > other.times.get_time(source, Part::Identity)
                && self.inventory.shops[index].get_key() != Some(key)
            {
                self.inventory.revoked_keys.insert(key);
            }
        }
    }

    /// The enrollments with tokens of `other` that this inventory has replaced: the shop's index in
    /// `other` and here, and the device's key.
    fn list_lost_enrollments(
        &self,
        other: &Commit,
        claims: &Claims,
    ) -> Vec<(usize, usize, PublicKey)> {
        let select_claim = |key| Some((key, *claims.get(&key)?));
        let tokens = other.get_inventory().iter_unused_tokens();
        let mut claims: Claims = tokens.filter_map(|it| select_claim(it.public_key)).collect();
        for token in self.inventory.shops.iter().filter_map(|shop| shop.token) {
            claims.remove(&token.public_key);
        }
        if claims.is_empty() {
            return Vec::new();
        }
        let enrolled = EnrolledInventory::new(other.get_inventory().clone(), &claims).inventory;
        let find_enrollment = |(source, index): (usize, Option<usize>)| {
            let key = enrolled.shops[source].get_key()?;
            let is_new = other.get_inventory().shops[source].get_key() != Some(key);
            is_new.then_some((source, index?, key))
        };
        self.match_shops(other).into_iter().enumerate().filter_map(find_enrollment).collect()
    }

    /// Adds the enrollments whose tokens the newest commit has replaced without knowing them, or in
    /// a restored store. Returns whether that changes anything.
    fn add_enrollments(&mut self, other: &Commit, claims: &Claims) -> bool {
        let mut has_changed = false;
        for (source, index, key) in self.list_lost_enrollments(other, claims) {
            let ancestry = &self.newest.ancestry;
            let issued_at = other.times.get_time(source, Part::Token);
            let replaced_at = self.times.get_time(index, Part::Token);
            let is_unknown = issued_at < replaced_at && !ancestry.has_commit(issued_at, &[]);
            // A third branch that has changed the token may have known it.
            if self.is_merged(index, Part::Token)
                || !(is_unknown || ancestry.may_lack_claims(replaced_at, other.get_sequence()))
            {
                continue;
            }
            let shop = &other.get_inventory().shops[source];
            has_changed |= shop.get_key().is_some_and(|it| self.inventory.revoked_keys.insert(it));
            let time = other.times.compute_enrollment_time(source, Part::Identity);
            if time > self.times.get_limit(index, Part::Identity) {
                let shop = InventoryShop { identity: Identity::Enrolled(key), ..shop.clone() };
                self.set_part(index, Part::Identity, &shop, time);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Adds the other lost enrollments of shops that still wait for a device, and returns whether
    /// there is one.
    fn add_disputes(&mut self, other: &Commit, claims: &Claims) -> bool {
        let mut enrollments = self.list_lost_enrollments(other, claims);
        enrollments.retain(|(source, index, key)| {
            let shop = &self.inventory.shops[*index];
            let previous_key = other.get_inventory().shops[*source].get_key();
            shop.token.is_some_and(|token| !token.is_used)
                && shop.get_key().is_none_or(|it| Some(it) == previous_key)
                && self.times.get_limit(*index, Part::Identity) <= other.get_sequence()
                && !self.inventory.revoked_keys.contains(key)
        });
        for (_, index, key) in &enrollments {
            self.inventory.disputes.entry(*index).or_insert(*key);
        }
        !enrollments.is_empty()
    }

    /// Withdraws the unused tokens from before the last rotation that `retired` has changed later,
    /// unless a claim enrolls the key that `retired` has. Returns whether there is one.
    fn add_withdrawals(&mut self, retired: &Commit, claims: &Claims) -> bool {
        let mut has_changed = false;
        for (source, index) in self.match_shops(retired).into_iter().enumerate() {
            let Some(index) = index else { continue };
            let (shop, other) =
                (&self.inventory.shops[index], &retired.get_inventory().shops[source]);
            let Some(token) = shop.token.filter(|token| !token.is_used) else { continue };
            let time = self.times.get_limit(index, Part::Token);
            if time < self.newest.ancestry.rotation_sequence
                && retired.times.get_time(source, Part::Token) > time
                && other.token != shop.token
                && claims
                    .get(&token.public_key)
                    .is_none_or(|it| other.get_key() != Some(it.device_key))
            {
                self.set_part(
                    index,
                    Part::Token,
                    &InventoryShop { token: None, ..other.clone() },
                    time + 1,
                );
                has_changed = true;
            }
        }
        has_changed
    }

    /// Drops the changes with which the inventory would be invalid, as with a prefix in two shops, or
    /// a shop with the name of a hub in `policy`.
    fn remove_conflicts(&mut self, policy: Option<&Policy>) {
        while self.has_changes() {
            let mut inventory = self.inventory.clone();
            inventory.apply_revocations();
            let Some(conflict) = find_conflict(&inventory, policy) else { return };
            // A withdrawal of a token goes last, so that another change's conflict does not undo it.
            let parts = &PARTS[usize::from(conflict.is_about_key)..];
            let indexes = Vec::from_iter(
                conflict.names.iter().filter_map(|it| inventory.find_index(it).ok()),
            );
            let has_dropped = parts
                .iter()
                .any(|part| indexes.iter().any(|index| self.drop_change(*index, *part)));
            // The newest commit itself can conflict with the policy.
            if !has_dropped && inventory.build_roster().is_ok() {
                return;
            }
            self.conflicts.push(format!("{CONFLICT_MESSAGE}: {}", conflict.message));
            let (parts, description) = match self.conflicts.len() {
                count if !has_dropped || count > 2 * MAX_CONFLICT_COUNT => (&PARTS[..], "change"),
                MAX_CONFLICT_COUNT => (&PARTS[..1], "import"),
                _ => continue,
            };
            self.conflicts.push(format!("{CONFLICT_MESSAGE}: every {description}"));
            for part in parts {
                (0..self.inventory.shops.len())
                    .rev()
                    .for_each(|index| _ = self.drop_change(index, *part));
            }
        }
    }

    /// Returns whether the part was merged. A shop that the newest commit lacks is dropped as a whole.
    fn drop_change(&mut self, index: usize, part: Part) -> bool {
        let (newest, is_merged) = (Arc::clone(&self.newest), self.is_merged(index, part));
        let Some(shop) = newest.get_inventory().shops.get(index) else {
            self.inventory.shops.remove(index);
            self.times.by_shop.remove(index);
            return true;
        };
        self.set_part(index, part, shop, newest.times.get_time(index, part));
        is_merged
    }
}

/// Why an inventory is invalid.
struct Conflict {
    /// One shop or two.
    names: Vec<String>,
    is_about_key: bool,
    message: String,
}

fn find_conflict(inventory: &Inventory, policy: Option<&Policy>) -> Option<Conflict> {
    let Err(error) = inventory.build_roster() else {
        let error = inventory.check_against_policy(policy?).err()?;
        let (message, conflict) = (error.to_string(), error.downcast::<GatewayConflict>().ok()?);
        let is_about_key = conflict.attribute != "name";
        return Some(Conflict { names: vec![conflict.name], is_about_key, message });
    };
    let indexes = [error.index].into_iter().chain(error.other_index);
    let shops = Vec::from_iter(indexes.filter_map(|index| inventory.shops.get(index)));
    let ids = Vec::from_iter(shops.iter().filter_map(|shop| Some(shop.get_key()?.derive_id())));
    Some(Conflict {
        names: shops.iter().map(|shop| shop.name.clone()).collect(),
        is_about_key: matches!(ids[..], [first, second] if first == second),
        message: error.to_string(),
    })
}

/// The names by which two branches match their shops. An earlier release can have imported several
/// shops with one [`normalize_name`], so all but the first of those also get their own spelling.
fn list_merge_names(inventory: &Inventory) -> Vec<String> {
    let mut used_names = HashSet::new();
    let build_name = |shop: &InventoryShop| {
        let name = normalize_name(&shop.name);
        match used_names.insert(name.clone()) {
            true => name,
            false => format!("{name}\n{}", lowercase_name(&shop.name)),
        }
    };
    inventory.shops.iter().map(build_name).collect()
}
