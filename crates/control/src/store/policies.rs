//! Reads and commits policy versions.

use anyhow::{Context, ensure};
use nestgate_policy::{KeyChain, PolicyMetadata, SignedPolicy, SigningKey, Stage};
use nestgate_wire::PolicyVersion;

use super::backend::Entry;
use super::{POLICY_KEY, Store, get_unix_time, retry_swap};

const HISTORY_PREFIX: &str = "history/";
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

impl Store {
    /// The current policy, unverified. It fails with [`RestoredStore`] after a restore.
    pub fn read_policy(&self) -> anyhow::Result<SignedPolicy> {
        let copies = self.read_policy_copies()?;
        let policy = self.read_policy_entry()?;
        ensure!(self.detect_rollback(copies, &policy).is_none(), RestoredStore(policy.version()));
        Ok(policy)
    }

    /// Like [`read_policy`](Self::read_policy) in one request, but it detects no rollback of disks.
    pub(super) fn read_policy_entry(&self) -> anyhow::Result<SignedPolicy> {
        let entry = self.backend.read(POLICY_KEY)?;
        let entry = entry.context("the store has no policy; run `nestgate policy push`")?;
        let policy = decode_policy(&entry)?;
        ensure!(!entry.is_restored, RestoredStore(policy.version()));
        Ok(policy)
    }

    /// The current or a superseded policy, unverified.
    pub fn read_policy_version(&self, version: PolicyVersion) -> anyhow::Result<SignedPolicy> {
        let current = self.read_policy()?;
        if current.version() == version {
            return Ok(current);
        }
        let entry =
            self.backend.read(&format!("{HISTORY_PREFIX}{version}"))?.with_context(|| {
                format!(
                    "the store has no version {version}; the current one is {}",
                    current.version()
                )
            })?;
        decode_policy(&entry)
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
        let sign_text = |version, key_chain: &KeyChain| {
            let metadata = PolicyMetadata {
                key_chain: key_chain.clone(),
                pushed_at: get_unix_time().as_secs(),
                description: options.description.clone(),
                stage: options.stage.clone(),
                pushed_by: get_operator_name(),
                ..PolicyMetadata::default()
            };
            SignedPolicy::sign_with_metadata(key, version, text, Some(metadata))
        };
        // Gateways require a signed inventory as soon as the policy has metadata.
        let state =
            self.commit_inventory(key, None, options.after_restore.is_some(), |_| Ok(()))?;
        let key_chain = state.get_key_chain();
        let policy = sign_text(PolicyVersion(1), &key_chain).verify(&key.derive_verifying_key())?;
        state.inventory.check_against_policy(&policy)?;
        let first_key = key_chain.list_retired_keys().first().copied().unwrap_or(self.policy_key);
        let signed = retry_swap(POLICY_KEY, || {
            let copies = self.read_policy_copies()?;
            let entry = self.backend.read(POLICY_KEY)?;
            let mut current = options.after_restore.unwrap_or_default();
            if let Some(entry) = &entry {
                let previous = decode_policy(entry)?;
                let lost_version = self.detect_rollback(copies, &previous);
                let is_restored = entry.is_restored || lost_version.is_some();
                let is_blocked = is_restored && options.after_restore.is_none();
                ensure!(!is_blocked, RestoredStore(previous.version()));
                previous.verify(&first_key).context("the store's current policy")?;
                let signer = key_chain.find_signer(previous.find_signer(&first_key));
                ensure!(signer == key.derive_verifying_key(), "the policy key is now {signer}");
                // Only committed versions enter the history, so concurrent writes are identical.
                self.backend
                    .write(&format!("{HISTORY_PREFIX}{}", previous.version()), &entry.value)?;
                current = current.max(lost_version.unwrap_or(previous.version()));
            }
            let version = options.version.unwrap_or(PolicyVersion(current.0.saturating_add(1)));
            ensure!(version > current, StaleVersion { requested: version, current });
            let revision = entry.map(|entry| entry.revision);
            let signed = sign_text(version, &key_chain);
            Ok(self
                .backend
                .compare_and_swap(POLICY_KEY, revision, signed.as_bytes())?
                .then_some(signed))
        })?;
        self.save_policy_copy(&signed);
        if let Err(error) = self.prune_history() {
            tracing::debug!("old versions remain until the next push: {error:#}");
        }
        Ok(signed.version())
    }

    /// The current policy, unverified, even in a restored store.
    pub(super) fn find_policy(&self) -> anyhow::Result<Option<SignedPolicy>> {
        self.backend.read(POLICY_KEY)?.as_ref().map(decode_policy).transpose()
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
