//! Detects a store whose disks were rolled back, which changes none of its identifiers.
//!
//! Only committed versions are copied to a client's disk, so a copy above the store's version
//! proves a rollback. The client writes that proof to the store, for the clients whose own disks are
//! old or empty. It has the operator's signature, so no gateway can block an intact store with one.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use nestgate_policy::SignedPolicy;
use nestgate_wire::PolicyVersion;

use super::{POLICY_COPY_NAME, Store, replace_file};

/// Gateways can write only a few prefixes.
const PROOF_KEY: &str = "acknowledgements/newest-policy";
/// Precedes the proof. It is no `RECORD_FORMAT`, so readers of acknowledgements skip the value.
const PROOF_HEADER: &[u8] = &[0];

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

    /// Returns the highest committed version above `current`, the store's policy, if `copies` has one.
    pub(super) fn detect_rollback(
        &self,
        copies: PolicyCopies,
        current: &SignedPolicy,
    ) -> Option<PolicyVersion> {
        let key = current.find_signer(&self.policy_key);
        let [local, proof] = [copies.local, copies.proof].map(|copy| {
            copy.filter(|it| it.version() > current.version() && it.verify(&key).is_ok())
        });
        let proven_version = proof.map(|proof| proof.version());
        let Some(local) = local.filter(|it| Some(it.version()) > proven_version) else {
            return proven_version;
        };
        let value = [PROOF_HEADER, local.as_bytes()].concat();
        if let Err(error) = self.backend.write(PROOF_KEY, &value) {
            tracing::debug!("cannot write {PROOF_KEY}: {error:#}");
        }
        Some(local.version())
    }

    /// Keeps a policy that this operator has committed.
    pub(super) fn save_policy_copy(&self, policy: &SignedPolicy) {
        let path = self.get_policy_copy_path();
        if let Err(error) = replace_file(&path, |file| file.write_all(policy.as_bytes())) {
            tracing::warn!("cannot keep a copy of version {}: {error:#}", policy.version());
        }
    }

    /// On a gateway, this is the policy in its state directory.
    fn get_policy_copy_path(&self) -> PathBuf {
        self.inventory_copy_path.with_file_name(POLICY_COPY_NAME)
    }
}
