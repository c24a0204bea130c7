//! Signs and verifies the inventory, so that write access to the store changes no shop.
//!
//! A client uses its own copy, or another client's, while the store has a forged or an older
//! inventory. It never forgets a revocation or another change, even if a newer inventory lacks it.

use std::collections::BTreeSet;
use std::sync::{Arc, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, Policy, SigningKey};
use tracing::{debug, warn};

use super::audit::{
    Content, SignedRecord, StateId, Transition, describe_operator_changes, describe_rotation,
    describe_shop_changes,
};
use super::backend::Precondition;
use super::chain::{Ancestry, Attribution, Commit, SignedCommit, sort_commits};
use super::change_times::{Assignments, MIN_SEQUENCE_STEP};
use super::claim::{Claim, Claims, add_claims};
use super::inventory_patch::{InventoryCache, StoredInventory};
use super::merge::is_head;
use super::operators::{Amendment, identify_administrator};
use super::policies::PolicySigner;
use super::requests::{REQUEST_MARKER_KEY, iter_requested_tokens};
use super::verified_inventory::VerifiedInventory;
use super::{INVENTORY_KEY, Inventory, POLICY_KEY, Store, get_unix_time, retry_swap};

/// How often a commit starts again to include a concurrent request. A later attempt voids that request,
/// so that a helpdesk operator cannot keep administrators from committing.
const MAX_YIELDING_ATTEMPTS: usize = 10;

/// The result of one read.
pub(super) struct InventoryState {
    pub(super) verified: Arc<VerifiedInventory>,
    stored: StoredInventory,
    stored_claims: Vec<Claim>,
    /// Whether the newest commit is a copy, because the store's is invalid or older.
    is_rejected: bool,
    /// Whether the store has a valid proof.
    has_proof: bool,
}

impl Store {
    /// Every shop; empty before the first import.
    pub fn read_inventory(&self) -> anyhow::Result<Inventory> {
        Ok(self.read_inventory_state()?.verified.build_inventory())
    }

    /// The rotations of the policy key so far.
    pub fn read_key_chain(&self) -> anyhow::Result<KeyChain> {
        Ok(self.read_inventory_state()?.verified.get_newest().get_key_chain())
    }

    /// Signs and commits the result of `modify` atomically, or nothing if `modify` or validation
    /// fails. `modify` runs again if another writer intervenes.
    pub fn update_inventory<T>(
        &self,
        key: &SigningKey,
        modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.assign_shops(key, &Assignments::default(), modify)
    }

    /// Like [`update_inventory`](Self::update_inventory), but `assignments` count as changes even if
    /// `modify` changes nothing, as a rollback of the store may hide an earlier change of them.
    pub fn assign_shops<T>(
        &self,
        key: &SigningKey,
        assignments: &Assignments,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut output = None;
        let amendment = if assignments.is_empty() { Amendment::None } else { Amendment::Forced };
        self.commit_inventory(key, amendment, assignments, |inventory| {
            output = Some(modify(inventory)?);
            self.validate_inventory(inventory)
        })?;
        Ok(output.expect("a commit calls `modify`"))
    }

    /// Makes the checks that [`update_inventory`](Self::update_inventory) makes before a commit.
    pub fn validate_inventory(&self, inventory: &Inventory) -> anyhow::Result<()> {
        inventory.validate(self.find_policy()?.as_ref())
    }

    /// Commits as the administrator with `key`, with an audit record of every change. Without an
    /// `amendment`, it writes nothing if the store has the signed result already.
    pub(super) fn commit_inventory(
        &self,
        key: &SigningKey,
        amendment: Amendment<'_>,
        assignments: &Assignments,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<()>,
    ) -> anyhow::Result<Arc<VerifiedInventory>> {
        self.backend.restrict_gateways()?;
        let mut attempt_count = 0;
        retry_swap(INVENTORY_KEY, || {
            attempt_count += 1;
            let marker_revision = self.backend.read_revision(REQUEST_MARKER_KEY)?;
            let InventoryState { verified, stored, is_rejected, has_proof, .. } =
                self.read_inventory_state()?;
            let newest = verified.get_newest();
            let previous_operators = self.select_operators(&verified)?;
            let (name, policy_key) = identify_administrator(key, &verified, &previous_operators)?;
            let mut operators = previous_operators.clone();
            let next_key = amendment.apply_to(&mut operators, key, &policy_key)?;
            let mut key_chain = newest.get_key_chain();
            let first_key = key_chain.list_retired_keys().first().copied();
            // The store of another deployment has an invalid inventory too.
            if is_rejected && let Some(policy) = self.find_policy()? {
                let first_key = first_key.unwrap_or(self.policy_key);
                policy.verify(&first_key).context("the store's current policy")?;
            }
            let previous_inventory = verified.build_inventory();
            let mut inventory = previous_inventory.clone();
            modify(&mut inventory)?;
            let (heads, is_signed) = (verified.list_heads(), newest.signed.signature.is_some());
            // A change back to the signed value must still override the lost change.
            let is_unchanged =
                inventory == *newest.get_inventory() && inventory == previous_inventory;
            let is_forced = match amendment {
                Amendment::None | Amendment::SetOperator { .. } | Amendment::RemoveOperator(_) => {
                    operators != previous_operators || !verified.requests.is_empty()
                }
                Amendment::Forced | Amendment::Rotation(_) | Amendment::Event(..) => true,
            };
            if is_signed && is_unchanged && heads.len() == 1 && !is_rejected && !is_forced {
                return Ok(Some(verified));
            }
            // A retired key may be a stolen one, so its sequence numbers do not bind the next key.
            let previous = if next_key.is_some() { 0 } else { newest.get_sequence() };
            let sequence =
                previous.saturating_add(MIN_SEQUENCE_STEP).max(get_unix_time().as_millis() as u64);
            let policy_state = self.read_policy_state()?;
            let is_restored = is_rejected || policy_state.check_integrity().is_err();
            let mut ancestry = Ancestry::from_parents(&heads, sequence, is_restored);
            if let Some(next_key) = &next_key {
                ensure!(
                    inventory.disputes.is_empty(),
                    "a rotation would end the suspension of disputed shops; run `nestgate shops resolve` first"
                );
                key_chain.add_rotation(&policy_key, next_key.derive_verifying_key())?;
                ancestry.rotation_sequence = sequence;
            }
            let inventories = [&verified.merged.inventory, &previous_inventory, &inventory];
            let times = verified.merged.times.build_successor(inventories, assignments, sequence);
            let preconditions = self.read_claim_preconditions(&previous_inventory, &inventory)?;
            let Some(mut preconditions) = preconditions else { return Ok(None) };
            if attempt_count <= MAX_YIELDING_ATTEMPTS {
                preconditions.push(Precondition::new(REQUEST_MARKER_KEY, marker_revision));
            }

            let policy = policy_state.into_newest();
            let signing_key = next_key.as_ref().unwrap_or(&policy_key);
            let signer = signing_key.derive_verifying_key();
            if next_key.is_some() || operators != previous_operators {
                let signer = PolicySigner {
                    name: &name,
                    key: signing_key,
                    key_chain: &key_chain,
                    operators: &operators,
                };
                policy
                    .iter()
                    .try_for_each(|it| signer.check_size(it, amendment.get_description()))?;
            }
            let mut changes = describe_shop_changes(&previous_inventory, &inventory);
            let action = amendment.get_action().unwrap_or_else(|| assignments.get_action(&changes));
            changes.extend(describe_operator_changes(&previous_operators, &operators));
            changes.extend(describe_rotation([newest.signer, signer]));
            changes.extend(amendment.describe_event());
            let states =
                (StateId::from_commit(newest), StateId::from_inventory(sequence, &inventory));
            let parents = self.list_audit_parents(&verified, policy.as_ref())?;
            let transition = Transition::new(action, parents, states, &changes)?;
            let record = SignedRecord::sign(&name, key, Content::Commit(transition))?;

            inventory.disputes.clear();
            let attribution = Attribution { operators, record_key: record.key.clone() };
            let keys = (signing_key, key_chain);
            let signed =
                SignedCommit::new(keys, sequence, inventory, &times, &ancestry, &attribution)?;
            if !self.commit_with_record(&record, || {
                self.swap_inventory(&stored, &signed, preconditions)
            })? {
                return Ok(None);
            }
            if !is_signed && stored.revision.is_some() {
                warn!(
                    "signed the inventory for the first time: review `nestgate shops list`, and issue unused tokens again"
                );
            }
            if let Err(error) = self.delete_old_claims() {
                debug!("old enrollments remain until the next change: {error:#}");
            }
            let commit = Arc::new(signed.assume_signer(signer));
            let commits = [commit].into_iter().chain(verified.commits.iter().cloned()).collect();
            let claims = verified.claims.clone();
            let verified = Arc::new(VerifiedInventory::new(
                commits,
                claims,
                Vec::new(),
                &Default::default(),
                None,
            ));
            if has_proof
                && verified.commits.len() == 1
                && let Err(error) = self.delete_inventory_proof()
            {
                debug!("the proof of a rollback remains until the next change: {error:#}");
            }
            self.lock_cache().verified = Some(Arc::clone(&verified));
            // The copy matters only if the store is rolled back or tampered with later.
            if let Err(error) = self.save_newest_inventory() {
                warn!("{error:#}");
            }
            Ok(Some(verified))
        })
    }

    pub(super) fn read_inventory_state(&self) -> anyhow::Result<InventoryState> {
        let known = self.load_known_inventory(&mut self.lock_cache());
        let state = retry_swap(INVENTORY_KEY, || self.try_read_state(&mut self.lock_cache()))?;
        // An operator who changes no shop needs the key chain and the revocations after a restore too.
        let list_revoked_keys = |it: &VerifiedInventory| it.build_inventory().revoked_keys;
        if self.is_operator
            && known.is_none_or(|known| {
                known.commits != state.verified.commits
                    || known.requests.len() != state.verified.requests.len()
                    || list_revoked_keys(&known) != list_revoked_keys(&state.verified)
            })
            && let Err(error) = self.save_newest_inventory()
        {
            debug!("{error:#}");
        }
        Ok(state)
    }

    /// Returns `None` if the operator has changed the inventory during the read.
    fn try_read_state(&self, cache: &mut InventoryCache) -> anyhow::Result<Option<InventoryState>> {
        // The copies are read first, so an intact store has no older inventory than they have.
        let known = self.load_known_inventory(cache);
        let proof = self.read_inventory_proof()?;
        let stored = self.read_stored_inventory(cache)?;
        let stored_commit = self.verify_stored(&stored, known.as_deref()).map(Arc::new);
        let mut commits = known.as_ref().map(|it| it.commits.clone()).unwrap_or_default();
        commits.extend(stored_commit.iter().cloned());
        sort_commits(&mut commits);
        // Any hub can write an old proof, so a gateway with no commit waits for the operator's repair.
        let proven = match commits.first() {
            None if !self.is_operator => Vec::new(),
            newest => proof.verify_commits(newest.map(|it| &**it), self.policy_key),
        };
        commits.extend(proven.iter().cloned());
        sort_commits(&mut commits);
        let stored_commit = match stored_commit {
            Err(error) if commits.is_empty() => {
                return Err(error.context("the store's inventory is invalid"));
            }
            result => result,
        };
        let rejection = match &stored_commit {
            Ok(commit) => (*commit != commits[0]).then(|| "it is an older one".to_owned()),
            Err(error) => Some(format!("{error:#}")),
        };
        let is_rejected = rejection.is_some();
        if stored.is_restored && !is_rejected && commits[0].signed.signature.is_some() {
            // A restore can skip the file of the policy, which decides whether the store serves.
            let precondition = Precondition::new(INVENTORY_KEY, stored.revision);
            self.backend.mark_restored(POLICY_KEY, &precondition)?;
        }

        // The store can have the refused claim of a token that a descendant has removed.
        let heads = Vec::from_iter(commits.iter().filter(|it| is_head(it, &commits)));
        let requests = self.read_requests(known.as_ref().map_or(&[], |it| &it.requests), &heads)?;
        let tokens = heads.iter().flat_map(|it| it.get_inventory().iter_unused_tokens());
        let tokens = Vec::from_iter(tokens.chain(iter_requested_tokens(&requests)));
        let stored_claims = self.read_claims(&tokens)?;
        let mut claims = known.as_ref().map(|it| it.claims.clone()).unwrap_or_default();
        let mut has_new_claim = add_claims(&mut claims, tokens, &stored_claims);
        let tokens = commits.iter().flat_map(|it| it.get_inventory().iter_unused_tokens());
        has_new_claim |= add_claims(&mut claims, tokens, proof.claims.values());
        // A claim that came after its token's removal must revoke no key.
        if has_new_claim && self.backend.read_revision(INVENTORY_KEY)? != stored.revision {
            return Ok(None);
        }
        let policy = if heads.len() > 1 { self.find_verified_policy()? } else { None };
        let mut revoked_keys =
            known.map(|it| it.build_inventory().revoked_keys).unwrap_or_default();
        revoked_keys.extend(stored_commit.iter().flat_map(|it| &it.get_inventory().revoked_keys));
        commits.retain(|it| it.signed.signature.is_some() || !is_rejected);
        let verified = Arc::new(VerifiedInventory::new(
            commits,
            claims,
            requests,
            &revoked_keys,
            policy.as_ref(),
        ));

        let mut lost_commits = verified.commits.clone();
        lost_commits.retain(|it| stored_commit.as_ref().ok() != Some(it));
        let has_lost_claim = || {
            let stored_keys = BTreeSet::from_iter(stored_claims.iter().map(|it| &it.token_key));
            verified
                .claims
                .keys()
                .any(|it| !proof.claims.contains_key(it) && !stored_keys.contains(it))
        };
        let is_proven = |commit: &Arc<Commit>| {
            proven.iter().any(|it| it == commit && it.lacks_record() == commit.lacks_record())
        };
        if !lost_commits.is_empty()
            && (!lost_commits.iter().all(is_proven) || has_lost_claim())
            && let Err(error) = self.write_inventory_proof(&lost_commits, &verified.claims)
        {
            debug!("cannot write the proof of a rollback: {error:#}");
        }
        let mut warnings = verified.list_warnings();
        warnings.extend(rejection.map(|cause| {
            format!("using a client's copy, because the store's inventory is invalid: {cause}")
        }));
        warnings.iter().filter(|it| !cache.warnings.contains(it)).for_each(|it| warn!("{it}"));
        cache.warnings = warnings;
        cache.verified =
            verified.get_newest().signed.signature.is_some().then(|| Arc::clone(&verified));
        let has_proof = !proven.is_empty();
        Ok(Some(InventoryState { verified, stored, stored_claims, is_rejected, has_proof }))
    }

    fn find_verified_policy(&self) -> anyhow::Result<Option<Policy>> {
        Ok(self.find_policy()?.and_then(|it| it.verify(&self.policy_key).ok()))
    }

    /// Writes the claims that this client has verified, and that the store has lost since.
    pub(super) fn restore_claims(&self, state: &InventoryState) -> anyhow::Result<()> {
        let VerifiedInventory { merged, claims, .. } = &*state.verified;
        self.write_missing_claims(&merged.inventory, claims, &state.stored_claims)
    }

    /// Writes those of `claims` that are for unused tokens of `inventory`, and not in `stored_claims`.
    pub(super) fn write_missing_claims(
        &self,
        inventory: &Inventory,
        claims: &Claims,
        stored_claims: &[Claim],
    ) -> anyhow::Result<()> {
        let stored_claims: Claims =
            stored_claims.iter().map(|claim| (claim.token_key, *claim)).collect();
        let mut has_written = false;
        for token in inventory.iter_unused_tokens() {
            let claim = claims.get(&token.public_key);
            if let Some(claim) = claim.filter(|it| stored_claims.get(&it.token_key) != Some(it)) {
                has_written |= self.write_claim(&token, claim)? == Some(*claim);
            }
        }
        if has_written { self.announce_claims() } else { Ok(()) }
    }

    pub(super) fn lock_cache(&self) -> MutexGuard<'_, InventoryCache> {
        self.inventory_cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn verify_stored(
        &self,
        stored: &StoredInventory,
        known: Option<&VerifiedInventory>,
    ) -> anyhow::Result<Commit> {
        let mut signed = stored.content.as_ref().map_err(|it| anyhow::anyhow!("{it:#}"))?.clone();
        if signed.signature.is_none()
            && known.is_none()
            && (stored.revision.is_none() || self.is_unmigrated()?)
        {
            // The first release stored a hash of each token's secret, which verifies no claim.
            signed.inventory.shops.iter_mut().for_each(|shop| shop.token = None);
            return Ok(signed.assume_signer(self.policy_key));
        }
        signed.verify(known.map_or(self.policy_key, |known| known.get_newest().signer))
    }

    /// Whether the last push was by the first release, which signed no inventory. That release
    /// also permitted an import before the first push.
    fn is_unmigrated(&self) -> anyhow::Result<bool> {
        let Some(policy) = self.find_policy()? else { return Ok(self.is_operator) };
        policy.verify(&self.policy_key).context("the store's current policy")?;
        Ok(policy.get_metadata().is_none())
    }
}
