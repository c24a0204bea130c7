//! Reads and commits policy versions.

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, Operators, PolicyMetadata, SignedPolicy, SigningKey, Stage};
use nestgate_wire::PolicyVersion;

use super::audit::{
    AUDIT_PREFIX, Content, SignedRecord, StateId, Transition, describe_push, format_key,
};
use super::backend::{Entry, Precondition};
use super::operators::{Amendment, identify_administrator};
use super::{POLICY_KEY, Store, get_unix_time, retry_swap};

const NO_POLICY_MESSAGE: &str = "the store has no policy; run `nestgate policy push`";
pub(super) const HISTORY_PREFIX: &str = "history/";
/// The most superseded versions that are kept. Of the largest size, they take an eighth of etcd's
/// default quota.
const MAX_HISTORY_LENGTH: usize = 1000;

/// What a push commits besides the text.
#[derive(Clone, Debug, Default)]
pub struct PushOptions {
    /// The version to assign, which must be above the current one. The default is the next.
    pub version: Option<PolicyVersion>,
    /// The highest version that was pushed before the store was restored from a backup.
    /// Only a push with this option makes a restored store serve again.
    pub after_restore: Option<PolicyVersion>,
    /// What the history says about the version.
    pub description: String,
    /// Another text for the canary shops.
    pub stage: Option<Stage>,
    /// Whether the audit trail calls it a rollback.
    pub is_rollback: bool,
}

impl PushOptions {
    /// The options that push the text of `current` again, unless another push intervenes.
    pub(super) fn for_repetition(current: &SignedPolicy, description: &str) -> Self {
        Self {
            version: Some(PolicyVersion(current.version().0.saturating_add(1))),
            description: description.to_owned(),
            stage: current.get_metadata().and_then(|it| it.stage.clone()),
            ..Self::default()
        }
    }
}

/// What a push takes from the administrator and the newest commit.
pub(super) struct PolicySigner<'a> {
    pub(super) name: &'a str,
    pub(super) key: &'a SigningKey,
    pub(super) key_chain: &'a KeyChain,
    pub(super) operators: &'a Operators,
}

impl PolicySigner<'_> {
    /// Fails if the text of `current` could not be pushed again with `description`.
    pub(super) fn check_size(
        &self,
        current: &SignedPolicy,
        description: &str,
    ) -> anyhow::Result<()> {
        let options = PushOptions::for_repetition(current, description);
        let signed = self.sign_policy(&options, current.version(), current.get_text()?, None);
        let result = signed.verify(&self.key.derive_verifying_key());
        result.map(drop).context("nothing has changed; push a smaller policy first")
    }

    /// Without `record_key`, the result has one of the same length.
    fn sign_policy(
        &self,
        options: &PushOptions,
        version: PolicyVersion,
        text: &str,
        record_key: Option<&str>,
    ) -> SignedPolicy {
        let metadata = PolicyMetadata {
            key_chain: self.key_chain.clone(),
            pushed_at: get_unix_time().as_secs(),
            description: options.description.clone(),
            stage: options.stage.clone(),
            pushed_by: self.name.to_owned(),
            operators: self.operators.clone(),
            record_key: record_key.map_or_else(|| format_key(AUDIT_PREFIX, 0, &[]), str::to_owned),
            ..PolicyMetadata::default()
        };
        SignedPolicy::sign_with_metadata(self.key, version, text, Some(metadata))
    }
}

/// A push named a version that is not above the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("version {requested} is stale: version {current} is already committed")]
pub struct StaleVersion {
    /// The version that the push named.
    pub requested: PolicyVersion,
    /// The highest committed version.
    pub current: PolicyVersion,
}

/// The store may lack versions that gateways have acknowledged, so it serves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the store was copied or restored from a backup at version {0}; repeat later revocations, then \
     run `nestgate policy push FILE --after-restore VERSION` with the latest policy and version"
)]
pub struct RestoredStore(pub PolicyVersion);

/// The result of one read of the policy and its copies.
pub(super) struct PolicyState {
    /// `None` in an empty store.
    revision: Option<u64>,
    /// Unverified; `None` also if it cannot be decoded.
    stored: Option<SignedPolicy>,
    is_restored: bool,
    /// A verified copy that is newer than `stored`.
    pub(super) lost: Option<SignedPolicy>,
}

impl PolicyState {
    /// Fails with [`RestoredStore`] if the store may lack a committed version.
    pub(super) fn check_integrity(&self) -> anyhow::Result<()> {
        let version = self.stored.as_ref().map(SignedPolicy::version);
        let error = anyhow::Error::new(RestoredStore(version.unwrap_or_default()));
        match (version, self.lost.as_ref().map(SignedPolicy::version)) {
            (None, _) if self.revision.is_some() => {
                Err(error.context("the store's policy is damaged, or from a later release"))
            }
            (Some(version), Some(lost)) if version >= lost => {
                Err(error.context("rejected a policy that has the signature of a retired key"))
            }
            (_, Some(lost)) => Err(error.context(format!("the store has lost version {lost}"))),
            (_, None) if self.is_restored => Err(error),
            (_, None) => Ok(()),
        }
    }

    /// The newest policy of the store and the copies.
    pub(super) fn into_newest(self) -> Option<SignedPolicy> {
        self.lost.or(self.stored)
    }

    pub(super) fn into_policy(self) -> anyhow::Result<SignedPolicy> {
        self.check_integrity()?;
        self.stored.context(NO_POLICY_MESSAGE)
    }
}

impl Store {
    /// The current policy, unverified. It fails with [`RestoredStore`] after a restore.
    pub fn read_policy(&self) -> anyhow::Result<SignedPolicy> {
        self.read_policy_state()?.into_policy()
    }

    /// The newest policy of the store and the copies, unverified, even after a restore.
    pub fn read_newest_policy(&self) -> anyhow::Result<SignedPolicy> {
        self.read_policy_state()?.into_newest().context(NO_POLICY_MESSAGE)
    }

    pub(super) fn read_policy_state(&self) -> anyhow::Result<PolicyState> {
        let copies = self.read_policy_copies()?;
        let entry = self.backend.read_untrusted(POLICY_KEY)?;
        let stored = entry.as_ref().and_then(|entry| decode_policy(entry).ok());
        Ok(PolicyState {
            revision: entry.as_ref().map(|entry| entry.revision),
            is_restored: entry.is_some_and(|entry| entry.is_restored),
            lost: self.detect_rollback(copies, stored.as_ref()),
            stored,
        })
    }

    /// Whether the store's entry is `policy`, and no restored one.
    pub(super) fn has_policy(&self, policy: &SignedPolicy) -> anyhow::Result<bool> {
        let entry = self.backend.read_untrusted(POLICY_KEY)?;
        Ok(entry.is_some_and(|entry| !entry.is_restored && entry.value == policy.as_bytes()))
    }

    /// A superseded policy, unverified, even in a restored store; `None` if it is absent or damaged.
    pub fn find_superseded_policy(
        &self,
        version: PolicyVersion,
    ) -> anyhow::Result<Option<SignedPolicy>> {
        let entry = self.backend.read_untrusted(&format!("{HISTORY_PREFIX}{version}"))?;
        // The signature covers the version, but not the key that it is stored under.
        Ok(entry.and_then(|entry| decode_policy(&entry).ok()).filter(|it| it.version() == version))
    }

    /// The current or a superseded policy, unverified.
    pub fn read_policy_version(&self, version: PolicyVersion) -> anyhow::Result<SignedPolicy> {
        let current = self.read_policy()?;
        if current.version() == version {
            return Ok(current);
        }
        self.find_superseded_policy(version)?.with_context(|| {
            format!("the store has no version {version}; the current one is {}", current.version())
        })
    }

    /// The superseded versions that the store has, newest first.
    pub fn list_history(&self) -> anyhow::Result<Vec<PolicyVersion>> {
        let names = self.backend.list_names(HISTORY_PREFIX)?;
        let mut versions: Vec<_> =
            names.iter().filter_map(|name| name.parse().ok().map(PolicyVersion)).collect();
        versions.sort_unstable_by(|first, second| second.cmp(first));
        Ok(versions)
    }

    /// Validates, numbers, signs and commits `text`. Concurrent pushes get different versions.
    /// It fails with [`StaleVersion`] or [`RestoredStore`] as described in [`PushOptions`].
    pub fn push_policy(
        &self,
        key: &SigningKey,
        text: &str,
        options: PushOptions,
    ) -> anyhow::Result<PolicyVersion> {
        self.push_checked_policy(key, text, options, |_| Ok(()))
    }

    /// Like [`push_policy`](Self::push_policy), but it commits nothing unless `check` accepts the
    /// version that the push replaces, unverified. `check` runs again if another push intervenes.
    pub fn push_checked_policy(
        &self,
        key: &SigningKey,
        text: &str,
        options: PushOptions,
        mut check: impl FnMut(&SignedPolicy) -> anyhow::Result<()>,
    ) -> anyhow::Result<PolicyVersion> {
        let signed = retry_swap(POLICY_KEY, || {
            // It is read first, so that the push cannot replace a version that has newer operators.
            let revision = self.backend.read_revision(POLICY_KEY)?;
            // Gateways require a signed inventory as soon as the policy has metadata.
            let amendment = options.after_restore.map_or(Amendment::None, |_| Amendment::Forced);
            let verified =
                self.commit_inventory(key, amendment, &Default::default(), |_| Ok(()))?;
            let operators = &self.select_operators(&verified)?;
            let (name, policy_key) = &identify_administrator(key, &verified, operators)?;
            let key_chain = &verified.get_newest().get_key_chain();
            let signer = PolicySigner { name, key: policy_key, key_chain, operators };
            let sign_text =
                |version, record_key| signer.sign_policy(&options, version, text, record_key);
            let public_key = policy_key.derive_verifying_key();
            let policy = sign_text(PolicyVersion(1), None).verify(&public_key)?;
            verified.merged.inventory.check_against_policy(&policy)?;
            let first_key =
                key_chain.list_retired_keys().first().copied().unwrap_or(self.policy_key);
            let state = self.read_policy_state()?;
            if state.revision != revision {
                return Ok(None);
            }
            if options.after_restore.is_none() {
                state.check_integrity()?;
            }
            let mut current = options.after_restore.unwrap_or_default();
            for previous in state.stored.iter().chain(&state.lost) {
                previous.verify(&first_key).context("the store's current policy")?;
                let signer = key_chain.find_signer(previous.find_signer(&first_key));
                ensure!(signer == public_key, "the policy key is now {signer}");
                // Only committed versions enter the history, so concurrent writes are identical.
                let history_key = format!("{HISTORY_PREFIX}{}", previous.version());
                self.backend.write(&history_key, previous.as_bytes())?;
                current = current.max(previous.version());
            }
            let version = options.version.unwrap_or(PolicyVersion(current.0.saturating_add(1)));
            ensure!(version > current, StaleVersion { requested: version, current });
            let previous = state.into_newest();
            previous.as_ref().map(&mut check).transpose()?;
            let draft = sign_text(version, None);
            let states =
                (previous.as_ref().map(StateId::from_policy), StateId::from_policy(&draft));
            let inventory = verified.build_inventory();
            let changes = Vec::from_iter(describe_push(previous.as_ref(), &draft, &inventory));
            let parents = self.list_audit_parents(&verified, previous.as_ref())?;
            let action = if options.is_rollback { "rollback" } else { "push" };
            let transition = Transition::new(action, parents, states, &changes)?;
            let record = SignedRecord::sign(name, key, Content::Commit(transition))?;
            let signed = signer.sign_policy(&options, version, text, Some(&record.key));
            let preconditions = [Precondition::new(POLICY_KEY, revision)];
            let commit =
                || self.backend.commit_value(POLICY_KEY, signed.as_bytes(), &preconditions);
            Ok(self.commit_with_record(&record, commit)?.then_some(signed))
        })?;
        self.save_policy_copy(&signed);
        if let Err(error) = self.prune_history() {
            tracing::debug!("old versions remain until the next push: {error:#}");
        }
        Ok(signed.version())
    }

    /// The current policy, unverified, even in a restored store; `None` if it is absent or damaged.
    pub(super) fn find_policy(&self) -> anyhow::Result<Option<SignedPolicy>> {
        Ok(self.backend.read_untrusted(POLICY_KEY)?.and_then(|entry| decode_policy(&entry).ok()))
    }

    fn prune_history(&self) -> anyhow::Result<()> {
        let mut excess = self.list_history()?.into_iter().skip(MAX_HISTORY_LENGTH);
        excess.try_for_each(|version| self.backend.delete(&format!("{HISTORY_PREFIX}{version}")))
    }
}

fn decode_policy(entry: &Entry) -> anyhow::Result<SignedPolicy> {
    SignedPolicy::from_bytes(entry.value.clone()).context("cannot decode a policy in the store")
}
