//! The records of the audit trail.
//!
//! An operator's own key signs each record, and the record's key in the store has its hash. Each commit
//! of the inventory and each policy version names its record, and a record names its parents. So the
//! signed state that gateways keep covers the whole trail. `journal/operators-and-audit.md` has the design.

mod changes;
mod trail;

use anyhow::Context;
use nestgate_policy::{Signature, SignedPolicy, SigningKey, VerifyingKey};
use nestgate_wire::{PublicKey, hash_with_label};
use serde::{Deserialize, Serialize};

pub use self::changes::Change;
pub(super) use self::changes::{
    describe_capture, describe_operator_changes, describe_push, describe_renewal,
    describe_rotation, describe_shop_changes,
};
pub use self::trail::{AuditEntry, AuditProblem, AuditTrail, list_audit_evidence};
use super::backend::Backend;
use super::chain::Commit;
use super::directory::DirectoryBackend;
use super::requests::{REQUEST_PREFIX, Request};
use super::verified_inventory::VerifiedInventory;
use super::{Store, encode_record, get_unix_time, hash_to_hex};

pub(super) const AUDIT_PREFIX: &str = "audit/";
const RECORD_LABEL: &[u8] = b"nestgate audit record v1";
/// The fastest.
const COMPRESSION_LEVEL: u8 = 1;
/// Above the decompressed changes of the largest import.
const MAX_CHANGES_BYTES: usize = 1 << 30;
/// The directory beside an operator's key that has the records which that operator has written or read.
const COPY_DIRECTORY_NAME: &str = "audit-copy";

/// What an operator signs.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// In Unix milliseconds, by the operator's clock.
    pub(super) time_ms: u64,
    /// Gives equal concurrent commands different keys, as the one that fails deletes its record.
    nonce: [u8; 8],
    pub(super) operator: String,
    pub(super) operator_key: PublicKey,
    pub(super) content: Content,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Content {
    /// An administrator's commit of the inventory or of a policy version.
    Commit(Transition),
    /// A helpdesk operator's request, which applies to the commit with the sequence number `base`.
    Request { base: u64, request: Request },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Transition {
    action: String,
    /// The keys of the records that the previous state names.
    parents: Vec<String>,
    /// `None` for the first policy version or commit.
    before: Option<StateId>,
    after: StateId,
    /// The changes, compressed, so that an import's record is no larger than its inventory.
    changes: Vec<u8>,
}

impl Transition {
    pub(super) fn new(
        action: &str,
        parents: Vec<String>,
        (before, after): (Option<StateId>, StateId),
        changes: &[Change],
    ) -> anyhow::Result<Self> {
        let changes =
            miniz_oxide::deflate::compress_to_vec(&postcard::to_vec(changes)?, COMPRESSION_LEVEL);
        Ok(Self { action: action.to_owned(), parents, before, after, changes })
    }

    fn decode_changes(&self) -> Option<Vec<Change>> {
        let bytes =
            miniz_oxide::inflate::decompress_to_vec_with_limit(&self.changes, MAX_CHANGES_BYTES);
        postcard::from_bytes(&bytes.ok()?).ok()
    }
}

/// Identifies a signed state by its number and the hash of its content.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum StateId {
    Inventory(u64, [u8; 32]),
    Policy(u64, [u8; 32]),
}

impl StateId {
    pub(super) fn from_inventory(sequence: u64, inventory: &super::Inventory) -> Self {
        Self::Inventory(sequence, hash_value(inventory))
    }

    /// `None` if `commit` is that of an empty or unsigned store.
    pub(super) fn from_commit(commit: &Commit) -> Option<Self> {
        let is_signed = commit.signed.signature.is_some();
        is_signed.then(|| Self::from_inventory(commit.get_sequence(), commit.get_inventory()))
    }

    pub(super) fn from_policy(policy: &SignedPolicy) -> Self {
        let metadata = policy.get_metadata().map(|it| (&it.stage, &it.operators));
        Self::Policy(policy.version().0, hash_value(&(policy.get_text().ok(), metadata)))
    }
}

/// A record that the key in it has signed. Whether that key is an operator's is not checked.
pub(super) struct SignedRecord {
    pub(super) record: Record,
    /// Its key in the store.
    pub(super) key: String,
    /// Its value in the store.
    pub(super) bytes: Vec<u8>,
}

impl SignedRecord {
    pub(super) fn sign(operator: &str, key: &SigningKey, content: Content) -> anyhow::Result<Self> {
        let record = Record {
            time_ms: get_unix_time().as_millis() as u64,
            nonce: rand::random(),
            operator: operator.to_owned(),
            operator_key: key.derive_public_key(),
            content,
        };
        Self::sign_record(record, key)
    }

    pub(super) fn sign_record(record: Record, key: &SigningKey) -> anyhow::Result<Self> {
        let body = postcard::to_vec(&record)?;
        let bytes = encode_record(&(key.sign_message(&build_message(&body)), body))?;
        Ok(Self::new(record, bytes))
    }

    pub(super) fn verify(bytes: Vec<u8>) -> anyhow::Result<Self> {
        let (signature, body): (Signature, &[u8]) = match &bytes[..] {
            [super::RECORD_FORMAT, rest @ ..] => postcard::from_bytes(rest)?,
            _ => anyhow::bail!("the record has an unknown format"),
        };
        let record: Record = postcard::from_bytes(body).context("the record is malformed")?;
        VerifyingKey::from_bytes(record.operator_key.signing)
            .verify_message(&build_message(body), signature)?;
        // Other encodings of one signed body would have other keys, and count as further records.
        anyhow::ensure!(bytes == encode_record(&(signature, body))?, "the record is malformed");
        Ok(Self::new(record, bytes))
    }

    fn new(record: Record, bytes: Vec<u8>) -> Self {
        let (prefix, number) = match record.content {
            Content::Commit(_) => (AUDIT_PREFIX, record.time_ms),
            Content::Request { base, .. } => (REQUEST_PREFIX, base),
        };
        Self { record, key: format_key(prefix, number, &bytes), bytes }
    }
}

impl Store {
    /// Stores `record`, and calls `commit`, which returns whether it has written the state that names it.
    pub(super) fn commit_with_record(
        &self,
        record: &SignedRecord,
        commit: impl FnOnce() -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        self.backend.write(&record.key, &record.bytes)?;
        let is_committed = commit()?;
        if is_committed {
            self.save_record_copy(record);
        } else if let Err(error) = self.backend.delete(&record.key) {
            tracing::warn!("cannot delete the audit record {}: {error:#}", record.key);
        }
        Ok(is_committed)
    }

    /// Adds `record`, which has taken effect, to this operator's copy.
    pub(super) fn save_record_copy(&self, SignedRecord { key, bytes, .. }: &SignedRecord) {
        if let Err(error) = self.open_audit_copy().and_then(|copy| copy.write(key, bytes)) {
            tracing::warn!("cannot copy the audit record {key}: {error:#}");
        }
    }

    /// The parents of the next record. `policy` is the newest version.
    pub(super) fn list_audit_parents(
        &self,
        verified: &VerifiedInventory,
        policy: Option<&SignedPolicy>,
    ) -> anyhow::Result<Vec<String>> {
        let policy = policy.filter(|it| it.verify(&verified.get_first_key()).is_ok());
        let mut parents = list_named_records(verified, policy);
        // A command of release 0.2.1 names no record, and has replaced the state that named the last one.
        if verified.get_newest().attribution.record_key.is_empty()
            || policy.and_then(get_record_key).is_none()
        {
            let last_name = self.backend.list_names(AUDIT_PREFIX)?.into_iter().max();
            parents.extend(last_name.map(|name| format!("{AUDIT_PREFIX}{name}")));
        }
        Ok(parents)
    }

    fn open_audit_copy(&self) -> anyhow::Result<DirectoryBackend> {
        let path = self.inventory_copy_path.with_file_name(COPY_DIRECTORY_NAME);
        crate::config::create_directory(&path)?;
        Ok(DirectoryBackend::new(&path))
    }
}

/// The keys of the records at the end of the trail.
fn list_named_records(verified: &VerifiedInventory, policy: Option<&SignedPolicy>) -> Vec<String> {
    let commits = verified.list_heads().into_iter().map(|it| &it.attribution.record_key);
    let requests = verified.requests.iter().map(|it| &it.key);
    let keys = commits.chain(policy.and_then(get_record_key)).chain(requests);
    keys.filter(|key| !key.is_empty()).cloned().collect()
}

fn get_record_key(policy: &SignedPolicy) -> Option<&String> {
    Some(&policy.get_metadata()?.record_key).filter(|key| !key.is_empty())
}

/// The fixed width makes the order of keys that of their numbers.
pub(super) fn format_key(prefix: &str, number: u64, bytes: &[u8]) -> String {
    format!("{prefix}{number:020}-{}", hash_to_hex(bytes))
}

fn build_message(body: &[u8]) -> Vec<u8> {
    [RECORD_LABEL, &hash_with_label(RECORD_LABEL, body)].concat()
}

fn hash_value(value: &impl Serialize) -> [u8; 32] {
    hash_with_label(RECORD_LABEL, &encode_record(value).expect("every field has a postcard form"))
}
