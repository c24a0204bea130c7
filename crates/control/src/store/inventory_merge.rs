//! Recovers the changes that are lost if an operator changes an inventory after a rollback of the store.
//!
//! The two branches of the inventory then have no order. So each commit also signs when each shop last
//! changed, and a client that sees both branches keeps the later change. The next commit signs the result.
//! A change keeps its sequence number when a later commit signs it. An enrollment has the number after
//! that of its token, as the operator does not know its time.

mod tokens;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use nestgate_policy::{
    Policy, Signature, SigningKey, VerifyingKey, lowercase_name, normalize_name,
};
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};
use tracing::warn;

pub(super) use self::tokens::DerivedChanges;
use self::tokens::TokenHistory;
use super::inventory::GatewayConflict;
use super::verified_inventory::InventorySignature;
use super::{Identity, Inventory, InventoryShop, encode_record};

const LOG_LABEL: &[u8] = b"nestgate inventory changes v3";
/// The least difference between the sequence numbers of two commits. It reserves one for enrollments.
pub(super) const MIN_SEQUENCE_STEP: u64 = 2;
/// The most sequence numbers in the log of one part. Each has at least one run, and at most one for each
/// shop. A run takes about 10 bytes in every commit.
const MAX_SEQUENCE_COUNT: usize = 1024;
/// With more conflicts than this, no listing is recovered; with twice as many, no change.
const MAX_CONFLICT_COUNT: usize = 64;
const CONFLICT_MESSAGE: &str = "a change that a rollback of the store has lost must be repeated";

/// The parts of a shop that are merged independently.
#[derive(Clone, Copy)]
enum Part {
    /// What an import sets: the name's spelling, the group and the prefixes.
    Listing,
    Identity,
    Token,
}

const PARTS: [Part; 3] = [Part::Listing, Part::Identity, Part::Token];

/// One value for each [`Part`].
type PerPart<T> = [T; PARTS.len()];

impl Part {
    fn copy_fields(self, source: &InventoryShop, target: &mut InventoryShop) {
        match self {
            Self::Listing => {
                let InventoryShop { identity, token, .. } = *target;
                *target = InventoryShop { identity, token, ..source.clone() };
            }
            Self::Identity => target.identity = source.identity,
            Self::Token => target.token = source.token,
        }
    }

    /// Whether an operator who turns `previous` into `next` overrides this part in other branches.
    fn is_overridden(self, previous: Option<&InventoryShop>, next: &InventoryShop) -> bool {
        let has_changed = |part: Self| match (previous, part) {
            // Another branch may have enrolled a shop that is new or pending in this one.
            (_, Self::Identity) if next.identity == Identity::Pending => false,
            (None, Self::Token) => next.token.is_some(),
            _ => previous.is_none_or(|previous| !part.is_equal(previous, next)),
        };
        // A revocation also withdraws a key or a token that only another branch has.
        let is_revoked = next.identity == Identity::Revoked && next.token.is_none();
        match self {
            Self::Identity | Self::Token if is_revoked => {
                has_changed(Self::Identity) || has_changed(Self::Token)
            }
            // An imported key withdraws such a token too.
            Self::Token if next.token.is_none() => {
                has_changed(Self::Identity) || has_changed(Self::Token)
            }
            _ => has_changed(self),
        }
    }

    fn is_equal(self, first: &InventoryShop, second: &InventoryShop) -> bool {
        let mut copy = first.clone();
        self.copy_fields(second, &mut copy);
        copy == *first
    }
}

/// What a command sets, by name. It overrides other branches even where this one has the
/// same value already.
#[derive(Default)]
pub struct Assignments {
    listed_names: Vec<String>,
    revoked_names: Vec<String>,
}

impl Assignments {
    /// The command revokes the shops with `names`.
    pub fn for_revocations<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        Self { revoked_names: names.into_iter().cloned().collect(), ..Self::default() }
    }

    pub(super) fn for_listings<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        Self { listed_names: names.into_iter().cloned().collect(), ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.listed_names.is_empty() && self.revoked_names.is_empty()
    }

    /// The indexes of the shops of `inventory` whose `part` the command sets.
    fn list_indexes(&self, part: Part, inventory: &Inventory) -> HashSet<usize> {
        let names = match part {
            Part::Listing => &self.listed_names,
            Part::Identity | Part::Token => &self.revoked_names,
        };
        let find_index = std::cell::LazyCell::new(|| inventory.build_index_lookup());
        names.iter().filter_map(|name| find_index(name)).collect()
    }
}

/// Adjacent shops whose part was last changed by the commit with `sequence`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Run {
    first_index: usize,
    count: usize,
    sequence: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct PartLog {
    /// The shops that are in no run have not changed after this sequence number.
    start: u64,
    /// In the order of their indexes.
    runs: Vec<Run>,
}

impl PartLog {
    fn find_sequence(&self, index: usize) -> Option<u64> {
        let run = self.runs[..self.runs.partition_point(|it| it.first_index <= index)].last()?;
        (index - run.first_index < run.count).then_some(run.sequence)
    }

    /// `sequences` has the last change of each shop, if that is known.
    fn from_sequences(mut start: u64, sequences: &[Option<u64>]) -> Self {
        let (mut runs, mut first_index) = (Vec::new(), 0);
        for chunk in sequences.chunk_by(PartialEq::eq) {
            runs.extend(chunk[0].map(|sequence| Run { first_index, count: chunk.len(), sequence }));
            first_index += chunk.len();
        }
        let sequences = BTreeSet::from_iter(runs.iter().map(|run| run.sequence));
        if let Some(&dropped) = sequences.iter().nth_back(MAX_SEQUENCE_COUNT) {
            start = dropped;
            runs.retain(|run| run.sequence > start);
        }
        Self { start, runs }
    }
}

/// When the shops of one signed inventory last changed. Earlier releases write none, and ignore it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    parts: PerPart<PartLog>,
    tokens: TokenHistory,
    signature: Signature,
}

impl ChangeLog {
    /// The log of `next`, which has `signature` and succeeds `previous`.
    pub(super) fn sign(
        key: &SigningKey,
        previous: &Predecessor<'_>,
        (next, assignments): (&Inventory, &Assignments),
        signature: &InventorySignature,
    ) -> anyhow::Result<Self> {
        let sequence = signature.get_sequence();
        let names = list_merge_names(previous.merged);
        // After a rotation, the numbers of the retired key can be above `sequence`.
        let parts = PARTS.map(|part| {
            let assigned_indexes = assignments.list_indexes(part, next);
            let find_sequence = |(index, shop): (usize, &InventoryShop)| {
                if assigned_indexes.contains(&index)
                    || part.is_overridden(previous.enrolled.shops.get(index), shop)
                {
                    Some(sequence)
                } else {
                    let name = names.get(index)?;
                    previous.find_enrolled_sequence(part, index, name).map(|it| it.min(sequence))
                }
            };
            let sequences = Vec::from_iter(next.shops.iter().enumerate().map(find_sequence));
            PartLog::from_sequences(previous.branch.get_start(part).min(sequence), &sequences)
        });
        let tokens = TokenHistory::build_successor(previous, sequence);
        let signature = key.sign_message(&build_message(&parts, &tokens, signature)?);
        Ok(Self { parts, tokens, signature })
    }

    /// Whether `key` has signed this log for the inventory with `signature`.
    pub(super) fn is_authentic(&self, key: VerifyingKey, signature: &InventorySignature) -> bool {
        let message = build_message(&self.parts, &self.tokens, signature);
        message.is_ok_and(|message| key.verify_message(&message, self.signature).is_ok())
    }
}

fn build_message(
    parts: &PerPart<PartLog>,
    tokens: &TokenHistory,
    signature: &InventorySignature,
) -> anyhow::Result<Vec<u8>> {
    Ok([LOG_LABEL, &encode_record(&(parts, tokens, signature))?].concat())
}

/// A signed inventory.
#[derive(Clone, Copy)]
pub(super) struct Branch<'a> {
    pub(super) inventory: &'a Inventory,
    pub(super) sequence: u64,
    pub(super) log: Option<&'a ChangeLog>,
}

impl Branch<'_> {
    fn find_sequence(&self, part: Part, index: usize) -> Option<u64> {
        self.log?.parts[part as usize].find_sequence(index)
    }

    fn get_start(&self, part: Part) -> u64 {
        self.log.map_or(self.sequence, |log| log.parts[part as usize].start)
    }

    /// Each shop with a known change, and the sequence number of each part, or 0.
    pub(super) fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> {
        let shops = self.inventory.shops.iter().zip(list_merge_names(self.inventory)).enumerate();
        let changes = shops.map(|(index, (shop, name))| {
            (name, shop, PARTS.map(|part| self.find_sequence(part, index).unwrap_or_default()))
        });
        changes.filter(|(_, _, sequences)| *sequences != [0; PARTS.len()])
    }
}

/// The inventory that a commit changes.
pub(super) struct Predecessor<'a> {
    pub(super) branch: Branch<'a>,
    pub(super) lost_shops: &'a LostShops,
    /// `branch` with `lost_shops`.
    pub(super) merged: &'a Inventory,
    /// `merged` with the claims.
    pub(super) enrolled: &'a Inventory,
    /// The branches that `lost_shops` is from.
    pub(super) lost_branches: Vec<Branch<'a>>,
    /// Whether the store is known to be restored or rolled back.
    pub(super) is_restored: bool,
    /// Whether the commit rotates the policy key.
    pub(super) is_key_retired: bool,
}

impl Predecessor<'_> {
    fn find_merged_sequence(&self, part: Part, index: usize, name: &str) -> Option<u64> {
        self.lost_shops.find_sequence(part, name).or(self.branch.find_sequence(part, index))
    }

    fn find_enrolled_sequence(&self, part: Part, index: usize, name: &str) -> Option<u64> {
        if part.is_equal(self.merged.shops.get(index)?, self.enrolled.shops.get(index)?) {
            return self.find_merged_sequence(part, index, name);
        }
        let get_sequence = |part| {
            self.find_merged_sequence(part, index, name).unwrap_or(self.branch.get_start(part))
        };
        Some(get_sequence(part).max(get_sequence(Part::Token)).saturating_add(1))
    }
}

/// The name is from [`list_merge_names`].
type Change<'a> = (String, &'a InventoryShop, PerPart<u64>);

/// The changes of other branches that are later than those of one inventory, by merge name. A
/// part with the sequence number 0 is not lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostShops(BTreeMap<String, (InventoryShop, PerPart<u64>)>);

impl LostShops {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.0.iter().map(|(name, (shop, sequences))| (name.clone(), shop, *sequences))
    }

    fn find_sequence(&self, part: Part, name: &str) -> Option<u64> {
        Some(self.0.get(name)?.1[part as usize]).filter(|sequence| *sequence > 0)
    }

    pub(super) fn has_listing(&self) -> bool {
        self.iter_changes().any(|(_, _, sequences)| sequences[Part::Listing as usize] > 0)
    }

    pub(super) fn has_any_change<'a>(&self, mut changes: impl Iterator<Item = Change<'a>>) -> bool {
        !self.is_empty()
            && changes.any(|(name, _, sequences)| {
                PARTS
                    .iter()
                    .any(|it| self.find_sequence(*it, &name) == Some(sequences[*it as usize]))
            })
    }

    /// Adds those of `changes` that `current` lacks.
    pub(super) fn add_changes<'a>(
        &mut self,
        current: Branch<'_>,
        changes: impl Iterator<Item = Change<'a>>,
    ) {
        let indexes = std::cell::LazyCell::new(|| index_names(current.inventory));
        for (name, shop, sequences) in changes {
            for part in PARTS {
                let known = indexes.get(&name).and_then(|it| current.find_sequence(part, *it));
                let sequence = sequences[part as usize];
                if sequence <= known.unwrap_or(current.get_start(part)) {
                    continue;
                }
                let lost =
                    self.0.entry(name.clone()).or_insert_with(|| (shop.clone(), [0; PARTS.len()]));
                if sequence > lost.1[part as usize] {
                    part.copy_fields(shop, &mut lost.0);
                    lost.1[part as usize] = sequence;
                }
            }
        }
    }

    /// The keys of `changes` that a later identity replaces, in `current` or among these changes.
    pub(super) fn list_replaced_keys<'a>(
        &self,
        current: Branch<'_>,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> BTreeSet<PublicKey> {
        let indexes = std::cell::LazyCell::new(|| index_names(current.inventory));
        let find_replaced_key = |(name, shop, [_, sequence, _]): Change<'_>| {
            let key = shop.get_key().filter(|_| sequence > 0)?;
            let (later_shop, later_sequence) = match self.find_sequence(Part::Identity, &name) {
                Some(later_sequence) => (&self.0[&name].0, later_sequence),
                None => {
                    let index = *indexes.get(&name)?;
                    (&current.inventory.shops[index], current.find_sequence(Part::Identity, index)?)
                }
            };
            (later_sequence > sequence && later_shop.get_key() != Some(key)).then_some(key)
        };
        changes.filter_map(find_replaced_key).collect()
    }

    /// Gives up the changes with which `inventory` would be invalid, as with a prefix in two shops,
    /// or a shop with the name of a hub in `policy`.
    pub(super) fn remove_conflicts(&mut self, inventory: &Inventory, policy: Option<&Policy>) {
        for conflict_count in 0..=2 * MAX_CONFLICT_COUNT {
            if conflict_count == MAX_CONFLICT_COUNT {
                warn!("{CONFLICT_MESSAGE}: every import, as {MAX_CONFLICT_COUNT} have conflicts");
                let indexes = index_names(inventory);
                self.0.retain(|name, (_, [listing, others @ ..])| {
                    *listing = 0;
                    indexes.contains_key(name) && *others != [0; 2]
                });
            }
            if self.is_empty() {
                return;
            }
            let mut merged = inventory.clone();
            self.apply_to(&mut merged);
            let Some(conflict) = find_conflict(&merged, policy) else { return };
            // A withdrawal of a token goes last, so that another change's conflict does not undo it.
            let parts = &PARTS[usize::from(conflict.is_about_key)..];
            let merge_names = list_merge_names(&merged);
            let names = Vec::from_iter(
                conflict.names.iter().filter_map(|it| merge_names.get(merged.find_index(it).ok()?)),
            );
            let mut candidates =
                parts.iter().flat_map(|part| names.iter().map(move |name| (*part, *name)));
            if !candidates.any(|(part, name)| self.remove_change(inventory, part, name)) {
                // `inventory` itself can conflict with the policy.
                if merged.build_roster().is_ok() {
                    return;
                }
                break;
            }
            warn!("{CONFLICT_MESSAGE}: {}", conflict.message);
        }
        self.0.clear();
    }

    /// Removes the change of `part` of the shop with the merge name `name`, and returns whether there was one. A shop that
    /// `inventory` lacks is removed as a whole.
    fn remove_change(&mut self, inventory: &Inventory, part: Part, name: &str) -> bool {
        let Some((_, sequences)) = self.0.get_mut(name) else { return false };
        let has_change = std::mem::take(&mut sequences[part as usize]) > 0;
        if *sequences == [0; PARTS.len()] || !index_names(inventory).contains_key(name) {
            return self.0.remove(name).is_some();
        }
        has_change
    }

    /// Also revokes each shop whose key is in `inventory.revoked_keys`.
    pub(super) fn apply_to(&self, inventory: &mut Inventory) {
        let indexes = if self.is_empty() { HashMap::new() } else { index_names(inventory) };
        for (name, (shop, sequences)) in &self.0 {
            let Some(&index) = indexes.get(name) else {
                inventory.shops.push(shop.clone());
                continue;
            };
            if sequences[Part::Identity as usize] > 0 {
                inventory.set_identity(index, shop.identity);
            }
            let merged = &mut inventory.shops[index];
            for part in PARTS.into_iter().filter(|part| sequences[*part as usize] > 0) {
                part.copy_fields(shop, merged);
            }
            // A token that is later than the revocation reserves the shop's prefixes again.
            if merged.identity == Identity::Revoked && merged.token.is_some_and(|it| !it.is_used) {
                merged.identity = Identity::Pending;
            }
        }
        for shop in &mut inventory.shops {
            if shop.get_key().is_some_and(|key| inventory.revoked_keys.contains(&key)) {
                // A device can still enroll with an unused token, so the prefixes stay reserved.
                let has_token = shop.token.is_some_and(|it| !it.is_used);
                shop.identity = if has_token { Identity::Pending } else { Identity::Revoked };
            }
        }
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

fn index_names(inventory: &Inventory) -> HashMap<String, usize> {
    list_merge_names(inventory).into_iter().zip(0..).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_log_drops_its_oldest_runs_and_starts_after_them() {
        let sequences = Vec::from_iter((11..=MAX_SEQUENCE_COUNT as u64 + 12).rev().map(Some));
        let log = PartLog::from_sequences(5, &[&[None, None], &sequences[..]].concat());
        assert_eq!((log.start, log.runs.len()), (12, MAX_SEQUENCE_COUNT));
        let found =
            [1, 2, MAX_SEQUENCE_COUNT + 1, MAX_SEQUENCE_COUNT + 2].map(|it| log.find_sequence(it));
        assert_eq!(found, [None, sequences[0], Some(13), None]);
    }

    #[test]
    fn one_commit_of_scattered_shops_drops_no_run() {
        let sequences = [Some(7), Some(9)].repeat(2 * MAX_SEQUENCE_COUNT);
        let log = PartLog::from_sequences(5, &sequences);
        let found = Vec::from_iter((0..sequences.len()).map(|it| log.find_sequence(it)));
        assert_eq!((log.start, found), (5, sequences));
    }
}
