//! Returns to the store what only one member's disk still has.
//!
//! A member on a rolled-back snapshot and a lagging one can form a quorum that lacks a confirmed change.
//! The member that has the change would lose it when it catches up, so it first saves its state here.
//! It has no policy key, and verifies nothing: every client verifies what it writes.

use nestgate_policy::{SignedPolicy, VerifyingKey};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::backend::{Backend, Precondition};
use super::chain::{Commit, CommitRecord, SignedCommit};
use super::claim::{Claims, add_claims};
use super::inventory_copy::CommitFields;
use super::policies::HISTORY_PREFIX;
use super::rollback::PROOF_KEY;
use super::{POLICY_KEY, Store, retry_swap};

/// The most policy versions that are saved. If the store has lost more, it counts as restored.
const MAX_POLICY_COUNT: usize = 16;

/// The signed state of one member's data.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MemberState {
    /// The newest first.
    policies: Vec<Vec<u8>>,
    inventory: Option<(CommitFields, CommitRecord)>,
}

impl MemberState {
    pub(super) fn read(backend: impl Backend + 'static) -> anyhow::Result<Self> {
        let store = open_unverified_store(backend);
        let mut policies = Vec::from_iter(store.find_policy()?);
        let current = policies.first().map(SignedPolicy::version);
        let earlier = store.list_history()?.into_iter().filter(|it| Some(*it) < current);
        for version in earlier.take(MAX_POLICY_COUNT - 1) {
            policies.extend(store.find_superseded_policy(version)?);
        }
        let mut inventory = None;
        if let Some(commit) = store.read_unverified_commit()? {
            let tokens = Vec::from_iter(commit.get_inventory().iter_unused_tokens());
            let (stored_claims, mut claims) = (store.read_claims(&tokens)?, Claims::new());
            add_claims(&mut claims, tokens, &stored_claims);
            let signed = commit.signed;
            inventory = Some(((signed.inventory, signed.signature, claims), signed.record));
        }
        let policies = policies.iter().map(|policy| policy.as_bytes().to_vec()).collect();
        Ok(Self { policies, inventory })
    }

    /// Writes what the store lacks, and returns whether it lacked a commit. A repetition is harmless.
    pub(super) fn restore(self, backend: impl Backend + 'static) -> anyhow::Result<bool> {
        let store = open_unverified_store(backend);
        let decode_policy = |bytes| SignedPolicy::from_bytes(bytes).ok();
        let policies = Vec::from_iter(self.policies.into_iter().filter_map(decode_policy));
        // A gateway that gets the policy must find its inventory too.
        let has_lost_inventory =
            self.inventory.map_or(Ok(false), |it| store.restore_inventory(it))?;
        Ok(retry_swap(POLICY_KEY, || store.try_restore_policies(&policies))? || has_lost_inventory)
    }
}

impl Store {
    /// `None` if the store's inventory is damaged or has no signature.
    fn read_unverified_commit(&self) -> anyhow::Result<Option<Commit>> {
        let signed = self.read_stored_inventory(&mut self.lock_cache())?.content.ok();
        Ok(signed.filter(|it| it.signature.is_some()).map(|it| it.assume_signer(self.policy_key)))
    }

    fn restore_inventory(&self, saved: (CommitFields, CommitRecord)) -> anyhow::Result<bool> {
        let ((inventory, signature, claims), record) = saved;
        let saved = SignedCommit { inventory, signature, record }.assume_signer(self.policy_key);
        let current = self.read_unverified_commit()?;
        if let Some(inventory) = current.as_ref().map(Commit::get_inventory) {
            let stored_claims =
                self.read_claims(&Vec::from_iter(inventory.iter_unused_tokens()))?;
            self.write_missing_claims(inventory, &claims, &stored_claims)?;
        }
        let is_lost = current.is_none_or(|it| it != saved && !it.descends_from(&saved));
        if is_lost {
            warn!("restoring an inventory that the other members have lost");
            self.write_inventory_proof(&[saved.into()], &claims)?;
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
