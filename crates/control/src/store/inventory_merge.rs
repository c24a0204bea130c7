//! Recovers the changes that are lost if an operator changes an inventory after a rollback of the store.
//!
//! The two branches of the inventory then have no order. So each commit also signs when each shop last
//! changed, and a client that sees both branches keeps the later change. The next commit signs the result.

use std::collections::{BTreeMap, HashMap};

use nestgate_policy::{Signature, SigningKey, VerifyingKey, normalize_name};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::signed_inventory::InventorySignature;
use super::{Identity, Inventory, InventoryShop, encode_record};

const LOG_LABEL: &[u8] = b"nestgate inventory changes v1";
/// The most runs of one part. Each takes about 10 bytes in every commit.
const MAX_RUN_COUNT: usize = 1024;
/// With more lost shops than this that conflict with others, none is recovered.
const MAX_CONFLICT_COUNT: usize = 64;

/// The parts of a shop that are merged independently.
#[derive(Clone, Copy)]
enum Part {
    /// What an import sets: the name's spelling, the group and the prefixes.
    Listing,
    /// The identity and the token.
    Enrollment,
}

const PARTS: [Part; 2] = [Part::Listing, Part::Enrollment];

impl Part {
    fn copy_fields(self, source: &InventoryShop, target: &mut InventoryShop) {
        let enrollment = if matches!(self, Self::Enrollment) { source } else { &*target };
        let listing = if matches!(self, Self::Listing) { source } else { &*target };
        let InventoryShop { identity, token, .. } = *enrollment;
        *target = InventoryShop { identity, token, ..listing.clone() };
    }

    fn is_equal(self, first: &InventoryShop, second: &InventoryShop) -> bool {
        let mut copy = first.clone();
        self.copy_fields(second, &mut copy);
        copy == *first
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
        if let Some(excess) = runs.len().checked_sub(MAX_RUN_COUNT + 1) {
            let mut sequences: Vec<_> = runs.iter().map(|run| run.sequence).collect();
            start = *sequences.select_nth_unstable(excess).1;
            runs.retain(|run| run.sequence > start);
        }
        Self { start, runs }
    }
}

/// When the shops of one signed inventory last changed. Earlier releases write none, and ignore it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    /// Indexed by [`Part`].
    parts: [PartLog; 2],
    signature: Signature,
}

impl ChangeLog {
    /// The log of `next`, which has `signature` and succeeds `previous`.
    pub(super) fn sign(
        key: &SigningKey,
        previous: Branch<'_>,
        next: &Inventory,
        signature: &InventorySignature,
    ) -> anyhow::Result<Self> {
        let parts = PARTS.map(|part| {
            let find_sequence = |(index, shop): (usize, &InventoryShop)| match previous
                .inventory
                .shops
                .get(index)
                .is_some_and(|it| part.is_equal(it, shop))
            {
                true => previous.find_sequence(part, index),
                false => Some(signature.get_sequence()),
            };
            let sequences = Vec::from_iter(next.shops.iter().enumerate().map(find_sequence));
            PartLog::from_sequences(previous.get_start(part), &sequences)
        });
        let signature = key.sign_message(&build_message(&parts, signature)?);
        Ok(Self { parts, signature })
    }

    /// Whether `key` has signed this log for the inventory with `signature`.
    pub(super) fn is_authentic(&self, key: VerifyingKey, signature: &InventorySignature) -> bool {
        let message = build_message(&self.parts, signature);
        message.is_ok_and(|message| key.verify_message(&message, self.signature).is_ok())
    }
}

fn build_message(parts: &[PartLog; 2], signature: &InventorySignature) -> anyhow::Result<Vec<u8>> {
    Ok([LOG_LABEL, &encode_record(&(parts, signature))?].concat())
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
        let shops = self.inventory.shops.iter().enumerate();
        let changes = shops.map(|(index, shop)| {
            (shop, PARTS.map(|part| self.find_sequence(part, index).unwrap_or_default()))
        });
        changes.filter(|(_, sequences)| *sequences != [0; 2])
    }
}

type Change<'a> = (&'a InventoryShop, [u64; 2]);

/// The changes of other branches that are later than those of one inventory, by normalized name. A
/// part with the sequence number 0 is not lost.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostShops(BTreeMap<String, (InventoryShop, [u64; 2])>);

impl LostShops {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.0.values().map(|(shop, sequences)| (shop, *sequences))
    }

    /// Adds those of `changes` that `current` lacks, and returns whether there are any.
    pub(super) fn add_changes<'a>(
        &mut self,
        current: Branch<'_>,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> bool {
        let indexes = std::cell::LazyCell::new(|| index_names(current.inventory));
        let mut has_lost_change = false;
        for (shop, sequences) in changes {
            let name = normalize_name(&shop.name);
            for part in PARTS {
                let known = indexes.get(&name).and_then(|it| current.find_sequence(part, *it));
                let sequence = sequences[part as usize];
                if sequence <= known.unwrap_or(current.get_start(part)) {
                    continue;
                }
                has_lost_change = true;
                let lost = self.0.entry(name.clone()).or_insert_with(|| (shop.clone(), [0; 2]));
                if sequence > lost.1[part as usize] {
                    part.copy_fields(shop, &mut lost.0);
                    lost.1[part as usize] = sequence;
                }
            }
        }
        has_lost_change
    }

    /// Gives up the changes with which `inventory` would be invalid, as with a prefix in two shops.
    pub(super) fn remove_conflicts(&mut self, inventory: &Inventory) {
        for _ in 0..=MAX_CONFLICT_COUNT {
            if self.is_empty() {
                return;
            }
            let mut merged = inventory.clone();
            self.apply_to(&mut merged);
            let Err(error) = merged.build_roster() else { return };
            warn!("a change that a rollback of the store has lost must be repeated: {error}");
            let indexes = [error.index].into_iter().chain(error.other_index);
            let mut shops = indexes.filter_map(|index| merged.shops.get(index));
            if !shops.any(|shop| self.0.remove(&normalize_name(&shop.name)).is_some()) {
                break;
            }
        }
        self.0.clear();
    }

    /// Also revokes each shop whose key is in `inventory.revoked_keys`.
    pub(super) fn apply_to(&self, inventory: &mut Inventory) {
        let indexes = if self.is_empty() { HashMap::new() } else { index_names(inventory) };
        for (name, (shop, sequences)) in &self.0 {
            let Some(&index) = indexes.get(name) else {
                inventory.shops.push(shop.clone());
                continue;
            };
            for part in PARTS.into_iter().filter(|part| sequences[*part as usize] > 0) {
                part.copy_fields(shop, &mut inventory.shops[index]);
            }
        }
        for shop in &mut inventory.shops {
            if shop.get_key().is_some_and(|key| inventory.revoked_keys.contains(&key)) {
                shop.identity = Identity::Revoked;
            }
        }
    }
}

fn index_names(inventory: &Inventory) -> HashMap<String, usize> {
    inventory
        .shops
        .iter()
        .enumerate()
        .map(|(index, it)| (normalize_name(&it.name), index))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_log_drops_its_oldest_runs_and_starts_after_them() {
        let sequences = Vec::from_iter((11..=MAX_RUN_COUNT as u64 + 12).rev().map(Some));
        let log = PartLog::from_sequences(5, &[&[None, None], &sequences[..]].concat());
        assert_eq!((log.start, log.runs.len()), (12, MAX_RUN_COUNT));
        let found = [1, 2, MAX_RUN_COUNT + 1, MAX_RUN_COUNT + 2].map(|it| log.find_sequence(it));
        assert_eq!(found, [None, sequences[0], Some(13), None]);
    }
}
