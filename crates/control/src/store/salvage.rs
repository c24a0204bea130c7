//! Returns to the store what only one member's disk still has.
//!
//! A member on a rolled-back snapshot and a lagging one can form a quorum that lacks a confirmed change.
//! The member that has the change would lose it when it catches up, so it first saves its state here.
//! It has no policy key, and verifies nothing: every client verifies what it writes.

use nestgate_policy::{SignedPolicy, VerifyingKey};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::backend::{Backend, Precondition};
use super::claim::{Claims, merge_claims};
use super::inventory_merge::ChangeLog;
use super::policies::HISTORY_PREFIX;
use super::rollback::PROOF_KEY;
use super::verified_inventory::VerifiedInventory;
use super::{POLICY_KEY, Store, retry_swap};

/// The most policy versions that are saved. If the store has lost more, it counts as restored.
const MAX_POLICY_COUNT: usize = 16;

/// The signed state of one member's data.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SalvagedState {
    /// The newest first.
    policies: Vec<Vec<u8>>,
    inventory: Option<(VerifiedInventory, Option<ChangeLog>)>,
}

impl SalvagedState {
    pub(super) fn read(backend: impl Backend + 'static) -> anyhow::Result<Self> {
        let store = open_unverified_store(backend);
        let mut policies = Vec::from_iter(store.find_policy()?);
        let current = policies.first().map(SignedPolicy::version);
        let earlier = store.list_history()?.into_iter().filter(|it| Some(*it) < current);
        for version in earlier.take(MAX_POLICY_COUNT - 1) {
            policies.extend(store.find_superseded_policy(version)?);
        }
        let mut inventory = store.read_unverified_inventory()?;
        if let Some(inventory) = &mut inventory {
            let claims = store.read_claims(&inventory.inventory)?;
            inventory.claims = merge_claims(&inventory.inventory, &Claims::new(), &claims);
        }
        Ok(Self {
            policies: policies.iter().map(|policy| policy.as_bytes().to_vec()).collect(),
            inventory: inventory.map(|it| (it.clone(), it.change_log)),
        })
    }

    /// Writes what the store lacks, and returns whether it lacked a commit. A repetition is harmless.
    pub(super) fn restore(self, backend: impl Backend + 'static) -> anyhow::Result<bool> {
        let store = open_unverified_store(backend);
        let decode_policy = |bytes| SignedPolicy::from_bytes(bytes).ok();
        let policies = Vec::from_iter(self.policies.into_iter().filter_map(decode_policy));
        let inventory = self.inventory.map(|(mut inventory, log)| {
            inventory.change_log = log;
            inventory
        });
        // A gateway that gets the policy must find its inventory too.
        let has_lost_inventory = inventory.map_or(Ok(false), |it| store.restore_inventory(&it))?;
        Ok(retry_swap(POLICY_KEY, || store.try_restore_policies(&policies))? || has_lost_inventory)
    }
}

impl Store {
    /// The store's inventory without claims; `None` if it is damaged or has no signature.
    fn read_unverified_inventory(&self) -> anyhow::Result<Option<VerifiedInventory>> {
        let stored = self.read_stored_inventory(&mut self.lock_cache())?;
        let Ok((inventory, Some(signature))) = stored.content else { return Ok(None) };
        let mut inventory = VerifiedInventory::new(inventory, Some(signature));
        inventory.change_log = stored.change_log;
        Ok(Some(inventory))
    }

    fn restore_inventory(&self, salvaged: &VerifiedInventory) -> anyhow::Result<bool> {
        let current = self.read_unverified_inventory()?;
        if let Some(current) = &current {
            let stored_claims = self.read_claims(&current.inventory)?;
            self.write_missing_claims(&current.inventory, &salvaged.claims, &stored_claims)?;
        }
        let is_lost =
            current.is_none_or(|it| it.get_branch().lacks_commit(salvaged.get_sequence()));
        if is_lost {
            warn!("restoring an inventory that the other members have lost");
            self.write_inventory_proof(salvaged)?;
        }
        Ok(is_lost)
    }

    /// Returns `None` if a push intervenes.
    fn try_restore_policies(&self, policies: &[SignedPolicy]) -> anyhow::Result<Option<bool>> {
        let Some((newest, earlier)) = policies.split_first() else { return Ok(Some(false)) };
        let entry = self.backend.read_untrusted(POLICY_KEY)?;
        let current = entry.as_ref().and_then(|it| SignedPolicy::from_bytes(it.value.clone()).ok());
        let version = newest.version();
        if let Some(current) = current.as_ref().filter(|it| it.version() >= version) {
            let is_reused = match current.version() == version {
                true => current != newest,
                false => self.find_superseded_policy(version)?.is_some_and(|it| it != *newest),
            };
            if is_reused {
                warn!("the other members have lost version {version}, and reused its number");
            }
            return Ok(Some(is_reused));
        }
        warn!("restoring version {version}, which the other members have lost");
        let index = earlier.iter().position(|policy| Some(policy) == current.as_ref());
        let Some((entry, index)) = entry.filter(|entry| !entry.is_restored).zip(index) else {
            // The store may have a push that these versions lack, so the operator must choose.
            return self.write_proof(PROOF_KEY, newest.as_bytes()).map(|()| Some(true));
        };
        for policy in &earlier[..=index] {
            let key = format!("{HISTORY_PREFIX}{}", policy.version());
            self.backend.write(&key, policy.as_bytes())?;
        }
        let preconditions = [Precondition::new(POLICY_KEY, Some(entry.revision))];
        let is_committed =
            self.backend.commit_value(POLICY_KEY, newest.as_bytes(), &preconditions)?;
        Ok(is_committed.then_some(true))
    }
}

fn open_unverified_store(backend: impl Backend + 'static) -> Store {
    Store {
        backend: Box::new(backend),
        policy_key: VerifyingKey::from_bytes([0; 32]),
        inventory_copy_path: Default::default(),
        is_operator: true,
        inventory_cache: Default::default(),
    }
}
