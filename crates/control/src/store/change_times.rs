//! When each part of each shop last changed, by which the branches of a fork are merged.
//!
//! A time is the sequence number of a commit. A change keeps it when a later commit signs the shop
//! again. An enrollment has the number after that of its token, as the operator does not know its time.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use super::{Change, Identity, Inventory, InventoryShop};

/// The least difference between the sequence numbers of two commits. It reserves one for enrollments.
pub(super) const MIN_SEQUENCE_STEP: u64 = 2;
/// The most ancestors that a commit names, and the most times of one part. Each takes about 10 bytes.
pub(super) const MAX_SEQUENCE_COUNT: usize = 1024;

/// The parts of a shop that are merged independently.
#[derive(Clone, Copy)]
pub(super) enum Part {
    /// What an import sets: the name's spelling, the group, the prefixes and the labels.
    Listing,
    Identity,
    Token,
}

pub(super) const PARTS: [Part; 3] = [Part::Listing, Part::Identity, Part::Token];

/// One value for each [`Part`].
type PerPart<T> = [T; PARTS.len()];

impl Part {
    pub(super) fn copy_fields(self, source: &InventoryShop, target: &mut InventoryShop) {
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

    /// What the audit trail calls a command with these assignments and `changes`.
    pub(super) fn get_action(&self, changes: &[Change]) -> &'static str {
        let has_field = |name| changes.iter().flat_map(|it| &it.fields).any(|it| it.field == name);
        match () {
            () if !self.listed_names.is_empty() => "import",
            () if !self.revoked_names.is_empty() => "revoke",
            () if has_field("disputed_key") => "resolve",
            () if has_field("token") => "token",
            () if changes.is_empty() => "sign-inventory",
            () => "import",
        }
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

#[derive(Clone, PartialEq)]
pub(super) struct ChangeTimes {
    /// A part whose time is 0 has not changed after this sequence number.
    starts: PerPart<u64>,
    /// In the order of the inventory's shops.
    pub(super) by_shop: Vec<PerPart<u64>>,
}

impl ChangeTimes {
    /// The time of the last change, or 0 if that is unknown.
    pub(super) fn get_time(&self, index: usize, part: Part) -> u64 {
        self.by_shop.get(index).map_or(0, |times| times[part as usize])
    }

    /// The time after which the part has not changed.
    pub(super) fn get_limit(&self, index: usize, part: Part) -> u64 {
        Some(self.get_time(index, part)).filter(|it| *it > 0).unwrap_or(self.starts[part as usize])
    }

    /// The time of a change of `part` by an enrollment.
    pub(super) fn compute_enrollment_time(&self, index: usize, part: Part) -> u64 {
        self.get_limit(index, part).max(self.get_limit(index, Part::Token)).saturating_add(1)
    }

    /// The times of a commit with `sequence`. These are the times of `previous`, which its claims
    /// turn into `enrolled`, and the operator then into `next`.
    pub(super) fn build_successor(
        &self,
        [previous, enrolled, next]: [&Inventory; 3],
        assignments: &Assignments,
        sequence: u64,
    ) -> Self {
        let mut assigned_indexes = PARTS.map(|part| assignments.list_indexes(part, next));
        let resolved_indexes =
            enrolled.disputes.keys().filter(|it| !next.disputes.contains_key(it));
        assigned_indexes[Part::Identity as usize].extend(resolved_indexes);
        let find_time = |index: usize, part: Part| {
            let shop = enrolled.shops.get(index);
            if assigned_indexes[part as usize].contains(&index)
                || part.is_overridden(shop, &next.shops[index])
            {
                sequence
            } else if shop.is_some_and(|shop| !part.is_equal(&previous.shops[index], shop)) {
                self.compute_enrollment_time(index, part)
            } else {
                self.get_time(index, part)
            }
        };
        // After a rotation, the numbers of the retired key can be above `sequence`.
        let find_times = |index| PARTS.map(|part| find_time(index, part).min(sequence));
        let by_shop = (0..next.shops.len()).map(find_times).collect();
        Self { starts: self.starts.map(|start| start.min(sequence)), by_shop }
    }

    /// It keeps the latest [`MAX_SEQUENCE_COUNT`] times of each part.
    pub(super) fn pack(&self) -> PackedTimes {
        PackedTimes(PARTS.map(|part| {
            let part = part as usize;
            let times = BTreeSet::from_iter(self.by_shop.iter().map(|times| times[part]));
            let dropped = times.iter().nth_back(MAX_SEQUENCE_COUNT).copied().unwrap_or_default();
            let (mut runs, mut first_index) = (Vec::new(), 0);
            for chunk in self.by_shop.chunk_by(|first, second| first[part] == second[part]) {
                let (count, time) = (chunk.len(), chunk[0][part]);
                runs.extend((time > dropped).then_some(Run { first_index, count, time }));
                first_index += count;
            }
            (self.starts[part].max(dropped), runs)
        }))
    }
}

/// Adjacent shops with one time.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    first_index: usize,
    count: usize,
    time: u64,
}

/// The stored form of [`ChangeTimes`]: the start and the runs of each part.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PackedTimes(PerPart<(u64, Vec<Run>)>);

impl PackedTimes {
    /// The times of an inventory of which only `sequence` is known.
    pub(super) fn new(sequence: u64) -> Self {
        Self(PARTS.map(|_| (sequence, Vec::new())))
    }

    pub(super) fn unpack(&self, shop_count: usize) -> ChangeTimes {
        let mut by_shop = vec![PerPart::default(); shop_count];
        for (part, (_, runs)) in self.0.iter().enumerate() {
            for run in runs {
                let shops = by_shop.iter_mut().skip(run.first_index).take(run.count);
                shops.for_each(|times| times[part] = run.time);
            }
        }
        ChangeTimes { starts: self.0.each_ref().map(|(start, _)| *start), by_shop }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_times(times: impl IntoIterator<Item = u64>) -> ChangeTimes {
        ChangeTimes { starts: [5; 3], by_shop: times.into_iter().map(|it| [it; 3]).collect() }
    }

    #[test]
    fn full_record_drops_its_oldest_times_and_starts_after_them() {
        let times =
            build_times([0, 0].into_iter().chain((11..=MAX_SEQUENCE_COUNT as u64 + 12).rev()));
        let packed = times.pack();
        assert_eq!((packed.0[0].0, packed.0[0].1.len()), (12, MAX_SEQUENCE_COUNT));
        let unpacked = packed.unpack(times.by_shop.len());
        let found = [1, 2, MAX_SEQUENCE_COUNT + 1, MAX_SEQUENCE_COUNT + 2]
            .map(|index| unpacked.get_time(index, Part::Listing));
        assert_eq!(found, [0, MAX_SEQUENCE_COUNT as u64 + 12, 13, 0]);
    }

    #[test]
    fn one_commit_of_scattered_shops_drops_no_time() {
        let times = build_times([7, 9].repeat(2 * MAX_SEQUENCE_COUNT));
        assert!(times.pack().unpack(times.by_shop.len()) == times);
    }
}
