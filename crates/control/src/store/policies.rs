//! Reads and commits policy versions.

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, PolicyMetadata, SignedPolicy, SigningKey, Stage};
use nestgate_wire::PolicyVersion;

use super::backend::{Entry, Precondition};
use super::{POLICY_KEY, Store, get_unix_time, retry_swap};

const NO_POLICY_MESSAGE: &str = "the store has no policy; run `nestgate policy push`";
pub(super) const HISTORY_PREFIX: &str = "history/";
/// The most superseded versions that are kept. Of the largest size, they take an eighth of etcd's
/// default quota.
const MAX_HISTORY_LENGTH: usize = 1000;
/// The most characters of an operator's name that a version records.
const MAX_OPERATOR_NAME_LENGTH: usize = 128;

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
}

impl PushOptions {
    /// Signs `text` as a push with these options does.
    pub fn sign_policy(
        &self,
        key: &SigningKey,
        key_chain: &KeyChain,
        version: PolicyVersion,
        text: &str,
    ) -> SignedPolicy {
        let metadata = PolicyMetadata {
            key_chain: key_chain.clone(),
            pushed_at: get_unix_time().as_secs(),
            description: self.description.clone(),
            stage: self.stage.clone(),
            pushed_by: get_operator_name(),
            ..PolicyMetadata::default()
        };
        SignedPolicy::sign_with_metadata(key, version, text, Some(metadata))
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
        let state = self.read_policy_state()?;
        state.lost.or(state.stored).context(NO_POLICY_MESSAGE)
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
        // Gateways require a signed inventory as soon as the policy has metadata.
        let state = self.commit_inventory(
            key,
            None,
            options.after_restore.is_some(),
            &Default::default(),
            |_| Ok(()),
        )?;
        let key_chain = state.get_newest().get_key_chain();
        let sign_text = |version| options.sign_policy(key, &key_chain, version, text);
        let policy = sign_text(PolicyVersion(1)).verify(&key.derive_verifying_key())?;
        state.merged.inventory.check_against_policy(&policy)?;
        let first_key = key_chain.list_retired_keys().first().copied().unwrap_or(self.policy_key);
        let signed = retry_swap(POLICY_KEY, || {
            let state = self.read_policy_state()?;
            if options.after_restore.is_none() {
                state.check_integrity()?;
            }
            let mut current = options.after_restore.unwrap_or_default();
            for previous in state.stored.iter().chain(&state.lost) {
                previous.verify(&first_key).context("the store's current policy")?;
                let signer = key_chain.find_signer(previous.find_signer(&first_key));
                ensure!(signer == key.derive_verifying_key(), "the policy key is now {signer}");
                // Only committed versions enter the history, so concurrent writes are identical.
                let history_key = format!("{HISTORY_PREFIX}{}", previous.version());
                self.backend.write(&history_key, previous.as_bytes())?;
                current = current.max(previous.version());
            }
            let version = options.version.unwrap_or(PolicyVersion(current.0.saturating_add(1)));
            ensure!(version > current, StaleVersion { requested: version, current });
            state.lost.as_ref().or(state.stored.as_ref()).map(&mut check).transpose()?;
            let signed = sign_text(version);
            let preconditions = [Precondition::new(POLICY_KEY, state.revision)];
            let is_committed =
                self.backend.commit_value(POLICY_KEY, signed.as_bytes(), &preconditions)?;
            Ok(is_committed.then_some(signed))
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

/// `NESTGATE_OPERATOR`, or else `USER@HOST` with the user who invoked `sudo`, if there is one.
pub fn get_operator_name() -> String {
    let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let name = read_variable("NESTGATE_OPERATOR").unwrap_or_else(|| {
        let user_id = nix::unistd::getuid();
        let user = read_variable("SUDO_USER")
            .or_else(|| Some(nix::unistd::User::from_uid(user_id).ok()??.name))
            .unwrap_or_else(|| user_id.to_string());
        format!("{user}@{}", nix::unistd::gethostname().unwrap_or_default().display())
    });
    name.chars().filter(|it| !it.is_control()).take(MAX_OPERATOR_NAME_LENGTH).collect()
}
