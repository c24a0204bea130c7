//! The version rules: a gateway never acts on an older policy after acknowledging a newer one.

use std::sync::Arc;

use nestgate_wire::PolicyVersion;

use crate::{Policy, PolicyError, SignedPolicy, VerifyingKey};

/// Decides when a gateway persists, applies and acknowledges policy versions.
///
/// The disk may be older than a version that an earlier run acknowledged, so nothing is applied
/// until [`handle_confirmation`](Self::handle_confirmation) gives a lower bound. Drain
/// [`poll_action`](Self::poll_action) after each `handle_*` call.
#[derive(Debug)]
pub struct VersionTracker {
    key: VerifyingKey,
    newest: Option<(SignedPolicy, Arc<Policy>)>,
    confirmed: Option<PolicyVersion>,
    /// The highest version that the driver was asked to persist.
    requested: PolicyVersion,
    /// The disk holds this version or a higher one.
    persisted: PolicyVersion,
    /// The version of the kernel's rules; `None` if the gateway installs none.
    installed: Option<PolicyVersion>,
    applied: PolicyVersion,
    acknowledged: PolicyVersion,
    is_held: bool,
}

/// What the owner of a [`VersionTracker`] does next.
#[derive(Clone, Debug)]
pub enum VersionAction {
    /// Write this policy to the disk, then call [`VersionTracker::handle_persisted`].
    Persist(SignedPolicy),
    /// Put this policy in force.
    Apply(Arc<Policy>),
    /// Acknowledge this version, which is in force, on the disk and in the kernel's rules.
    Acknowledge(PolicyVersion),
}

impl VersionTracker {
    /// Starts with the policy on the local disk. One that fails verification counts as absent.
    pub fn new(key: VerifyingKey, stored: Option<SignedPolicy>) -> Self {
        let newest = stored.and_then(|signed| {
            let policy = signed.verify(&key).ok()?;
            Some((signed, Arc::new(policy)))
        });
        let persisted = newest.as_ref().map(|(signed, _)| signed.version()).unwrap_or_default();
        let applied = PolicyVersion::default();
        Self {
            key,
            newest,
            confirmed: None,
            requested: persisted,
            persisted,
            installed: None,
            applied,
            acknowledged: applied,
            is_held: false,
        }
    }

    /// The operator's key. After a rotation, the retired ones sign nothing that this gateway accepts.
    pub fn find_current_key(&self) -> VerifyingKey {
        self.get_newest().map_or(self.key, |newest| newest.find_signer(&self.key))
    }

    /// Takes a policy from the store or a peer. One that is not newer is ignored unverified.
    pub fn handle_candidate(&mut self, signed: SignedPolicy) -> Result<(), PolicyError> {
        if signed.version() > self.get_newest().map(SignedPolicy::version).unwrap_or_default() {
            let policy = signed.verify(&self.find_current_key())?;
            self.newest = Some((signed, Arc::new(policy)));
        }
        Ok(())
    }

    /// Takes a version that is at least every one that an earlier run has acknowledged, such as
    /// that of a linearizable read that began after this process started.
    pub fn handle_confirmation(&mut self, version: PolicyVersion) {
        self.confirmed = self.confirmed.max(Some(version));
    }

    /// Reports that `version`, or a higher one, is synced to the local disk.
    pub fn handle_persisted(&mut self, version: PolicyVersion) {
        self.persisted = self.persisted.max(version);
    }

    /// Reports the version of the kernel's rules. From the first call on, no higher version is
    /// acknowledged.
    pub fn handle_installed(&mut self, version: PolicyVersion) {
        self.installed = self.installed.max(Some(version));
    }

    /// While `is_held`, versions are applied but not acknowledged, because a part may still be undone.
    pub fn hold_acknowledgement(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// Whether the start-up read has been answered.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.is_some()
    }

    /// The newest verified policy, for peers that lag. It may not be in force yet.
    pub fn get_newest(&self) -> Option<&SignedPolicy> {
        self.newest.as_ref().map(|(signed, _)| signed)
    }

    /// The content of [`get_newest`](Self::get_newest).
    pub fn get_newest_policy(&self) -> Option<&Arc<Policy>> {
        self.newest.as_ref().map(|(_, policy)| policy)
    }

    /// The highest version that this run has acknowledged.
    pub fn get_acknowledged(&self) -> Option<PolicyVersion> {
        Some(self.acknowledged).filter(|version| version.0 > 0)
    }

    /// Returns the next action. Only the acknowledgement waits for the disk, so a disk that is
    /// full, read-only or slow stops no traffic.
    pub fn poll_action(&mut self) -> Option<VersionAction> {
        let (signed, policy) = self.newest.as_ref()?;
        let version = signed.version();
        if version > self.requested {
            self.requested = version;
            return Some(VersionAction::Persist(signed.clone()));
        }
        if version > self.applied && version >= self.confirmed? {
            self.applied = version;
            return Some(VersionAction::Apply(Arc::clone(policy)));
        }
        let limit = self.installed.map_or(self.persisted, |it| it.min(self.persisted));
        if !self.is_held && self.applied > self.acknowledged && self.applied <= limit {
            self.acknowledged = self.applied;
            return Some(VersionAction::Acknowledge(self.applied));
        }
        None
    }
}
