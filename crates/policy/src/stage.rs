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
}

/// A validated [`Stage`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    canaries: CanarySet,
    policy: Arc<Policy>,
}

impl Policy {
    /// The policy that `shop`, and each connector for that shop's traffic, must use.
    pub fn select_for_shop(self: &Arc<Self>, shop: GatewayId) -> &Arc<Self> {
        let candidate = self.candidate.as_ref().filter(|it| it.canaries.contains(shop));
        candidate.map_or(self, |candidate| &candidate.policy)
    }

    /// The policy of the canary shops, if this version is staged.
    pub fn get_candidate(&self) -> Option<&Self> {
        self.candidate.as_ref().map(|candidate| &*candidate.policy)
    }

    pub(crate) fn with_stage(mut self, stage: &Stage) -> Result<Self, PolicyError> {
        let policy = Self::parse(self.version(), &stage.text)?;
        if policy.hubs() != self.hubs() || policy.connectors() != self.connectors() {
            return Err(PolicyError::StagedGateways);
        }
        self.candidate =
            Some(Candidate { canaries: stage.canaries.clone(), policy: Arc::new(policy) });
        Ok(self)
    }
}
