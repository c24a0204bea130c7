//! A staged version: most shops use its stable text, and the canary shops use a candidate.
//!
//! Every gateway gets both texts under one version number, so the version rules do not change.

use std::ops::RangeInclusive;
use std::sync::Arc;

use nestgate_wire::GatewayId;
use serde::{Deserialize, Serialize};

use crate::{Policy, PolicyError};

/// The candidate of a staged version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// The shops that use `text`.
    pub canaries: CanarySet,
    /// The candidate's TOML text.
    pub text: String,
}

/// A set of shops, as ranges of their identifiers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CanarySet(pub Vec<RangeInclusive<u32>>);

impl CanarySet {
    /// Whether `shop` is in the set.
    pub fn contains(&self, shop: GatewayId) -> bool {
        self.0.iter().any(|range| range.contains(&shop.0))
    }

    /// The same set as sorted, disjoint ranges. A group has one range per shop, and a connector
    /// searches them for each flow.
    fn merge_ranges(&self) -> Vec<RangeInclusive<u32>> {
        let mut ranges = self.0.clone();
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| *range.start());
        ranges.dedup_by(|next, kept| {
            let is_overlapping = next.start() <= kept.end();
            if is_overlapping {
                *kept = *kept.start()..=*kept.end().max(next.end());
            }
            is_overlapping
        });
        ranges
    }
}

/// A validated [`Stage`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    /// Sorted and disjoint.
    canaries: Vec<RangeInclusive<u32>>,
    policy: Arc<Policy>,
}

impl Policy {
    /// The policy that `shop`, and each connector for that shop's traffic, must use.
    pub fn select_for_shop(self: &Arc<Self>, shop: GatewayId) -> &Arc<Self> {
        let candidate = self.candidate.as_ref().filter(|Candidate { canaries, .. }| {
            let index = canaries.partition_point(|range| *range.end() < shop.0);
            canaries.get(index).is_some_and(|range| range.contains(&shop.0))
        });
        candidate.map_or(self, |candidate| &candidate.policy)
    }

    /// The policy of the canary shops, if this version is staged.
    pub fn get_candidate(&self) -> Option<&Self> {
        self.candidate.as_ref().map(|candidate| &*candidate.policy)
    }

    /// The policy of the other shops, if this is the candidate of a staged version.
    pub fn get_stable(&self) -> Option<&Self> {
        self.stable.as_deref()
    }

    pub(crate) fn with_stage(mut self, stage: &Stage) -> Result<Self, PolicyError> {
        let mut policy = Self::parse(self.version(), &stage.text)?;
        if policy.hubs() != self.hubs() || policy.connectors() != self.connectors() {
            return Err(PolicyError::StagedGateways);
        }
        policy.stable = Some(Arc::new(self.clone()));
        self.candidate =
            Some(Candidate { canaries: stage.canaries.merge_ranges(), policy: Arc::new(policy) });
        Ok(self)
    }
}

#[test]
fn overlapping_and_unsorted_ranges_are_merged() {
    let canaries = CanarySet(vec![0..=50, 90..=90, 7..=7, 50..=60, 70..=70, 70..=70]);
    assert_eq!(canaries.merge_ranges(), [0..=60, 70..=70, 90..=90]);
}
