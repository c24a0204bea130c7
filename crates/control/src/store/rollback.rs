//! Detects a store whose disks were rolled back, which changes none of its identifiers.
//!
//! Only committed versions are copied to a client's disk, so a copy above the store's version
//! proves a rollback. The client writes that proof to the store, for the clients whose own disks are
//! old or empty. It has the operator's signature, so no gateway can block an intact store with one.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use nestgate_policy::SignedPolicy;

use super::{INVENTORY_KEY, POLICY_COPY_NAME, POLICY_KEY, Store, replace_file};
use crate::durable_file::{acquire_lock, get_parent_directory};

/// Gateways can write only a few prefixes.
pub(super) const PROOF_KEY: &str = "acknowledgements/newest-policy";
/// Precedes the proof. It is no `RECORD_FORMAT`, so readers of acknowledgements skip the value.
pub(super) const PROOF_HEADER: &[u8] = &[0];
/// Above the time that the deletion of a directory store takes. A new file would make it fail.
const DELETION_DURATION: Duration = Duration::from_secs(1);

/// Unverified policies. They must be read before the store's current one, which can only increase.
pub(super) struct PolicyCopies {
    local: Option<SignedPolicy>,
    proof: Option<SignedPolicy>,
}

impl Store {
    pub(super) fn read_policy_copies(&self) -> anyhow::Result<PolicyCopies> {
        let local = fs::read(self.get_policy_copy_path()).ok();
        let entry = self.backend.read_untrusted(PROOF_KEY)?;
        let proof = entry.and_then(|it| it.value.strip_prefix(PROOF_HEADER).map(<[u8]>::to_vec));
        let [local, proof] = [local, proof].map(|bytes| SignedPolicy::from_bytes(bytes?).ok());
        Ok(PolicyCopies { local, proof })
    }

    /// Returns the newest of `copies`, if it is newer than `current`, the store's policy.
    pub(super) fn detect_rollback(
        &self,
        copies: PolicyCopies,
        current: Option<&SignedPolicy>,
    ) -> Option<SignedPolicy> {
        let proof = copies.proof.filter(|proof| self.is_newer_policy(proof, current));
        let newest = proof.as_ref().or(current);
        let Some(local) = copies.local.filter(|local| self.is_newer_policy(local, newest)) else {
            return proof;
        };
        if let Err(error) = self.write_proof(PROOF_KEY, local.as_bytes()) {
            tracing::debug!("cannot write {PROOF_KEY}: {error:#}");
        }
        Some(local)
    }

    pub(super) fn write_proof(&self, key: &str, signed: &[u8]) -> anyhow::Result<()> {
        let is_absent = |key| self.backend.read_revision(key).is_ok_and(|it| it.is_none());
        if !self.is_operator && (is_absent(POLICY_KEY) || is_absent(INVENTORY_KEY)) {
            std::thread::sleep(DELETION_DURATION);
        }
        self.backend.write(key, &[PROOF_HEADER, signed].concat())
    }

    /// Keeps a policy that this operator has committed, unless a concurrent push has kept a newer one.
    pub(super) fn save_policy_copy(&self, policy: &SignedPolicy) {
        let path = self.get_policy_copy_path();
        let save_policy = || {
            let _lock = acquire_lock(get_parent_directory(&path))?;
            let saved = fs::read(&path).ok().and_then(|bytes| SignedPolicy::from_bytes(bytes).ok());
            if saved.is_some_and(|saved| self.is_newer_policy(&saved, Some(policy))) {
                return Ok(());
            }
            replace_file(&path, |file| file.write_all(policy.as_bytes()))
        };
        if let Err(error) = save_policy() {
            tracing::warn!("cannot keep a copy of version {}: {error:#}", policy.version());
        }
    }

    /// Whether `copy` is authentic, and has a higher version than `other` or a successor of its key.
    fn is_newer_policy(&self, copy: &SignedPolicy, other: Option<&SignedPolicy>) -> bool {
        let key = other.map_or(self.policy_key, |other| other.find_signer(&self.policy_key));
        let is_higher = other.is_none_or(|other| copy.version() > other.version());
        (is_higher || copy.find_signer(&key) != key) && copy.verify(&key).is_ok()
    }

    /// On a gateway, this is the policy in its state directory.
    fn get_policy_copy_path(&self) -> PathBuf {
        self.inventory_copy_path.with_file_name(POLICY_COPY_NAME)
    }
}
