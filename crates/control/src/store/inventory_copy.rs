//! The copies of the inventory that outlast a rollback of the store.
//!
//! Each client keeps the commits that it knows on its disk. If the store lacks one of them, the client
//! writes it there as a proof, for the clients whose own copies are old. It has the operator's
//! signature, so no gateway can change a shop with one.
//!
//! | copy | records |
//! | --- | --- |
//! | the file | the newest commit and the claims; the revoked keys that it lacks; its record and an empty table; the other commits; the helpdesk's requests |
//! | the proof | the newest commit and the claims; its record; the other commits |

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use nestgate_policy::VerifyingKey;

use super::audit::SignedRecord;
use super::chain::{Commit, CommitRecord, InventorySignature, SignedCommit};
use super::claim::Claims;
use super::disk::get_file_identity;
use super::inventory_patch::InventoryCache;
use super::rollback::PROOF_HEADER;
use super::verified_inventory::{MAX_COMMIT_COUNT, VerifiedInventory};
use super::{
    INVENTORY_COPY_NAME, Inventory, InventoryShop, Store, decode_record, encode_record,
    replace_file, split_record,
};
use crate::config::GatewayConfig;
use crate::durable_file::{acquire_lock, get_parent_directory};

const PROOF_KEY: &str = "acknowledgements/newest-inventory";

/// The stored form of a commit without its record, and of claims.
pub(super) type CommitFields = (Inventory, Option<InventorySignature>, Claims);
/// Release 0.2.1 also stored the changes that follow from the other commits.
type MergedChanges = BTreeMap<String, (InventoryShop, [u64; 3])>;

/// The content of a copy, unverified.
#[derive(Default)]
pub(super) struct InventoryCopy {
    pub(super) commits: Vec<SignedCommit>,
    pub(super) claims: Claims,
}

impl InventoryCopy {
    /// `others` is the record of the further commits, if there is one.
    fn decode(first: (CommitFields, CommitRecord), others: &[u8]) -> Self {
        let others: Vec<(CommitFields, CommitRecord)> = decode_record(others).unwrap_or_default();
        let mut copy = Self::default();
        let entries = [first].into_iter().chain(others).take(MAX_COMMIT_COUNT);
        for ((inventory, signature, mut claims), record) in entries {
            copy.commits.push(SignedCommit { inventory, signature, record });
            claims.append(&mut copy.claims);
            copy.claims = claims;
        }
        copy
    }

    /// The authentic commits. Without `newest`, the first must be by `policy_key` or a successor.
    pub(super) fn verify_commits(
        &self,
        newest: Option<&Commit>,
        policy_key: VerifyingKey,
    ) -> Vec<Arc<Commit>> {
        let mut commits = self.commits.iter().cloned();
        let first = newest.is_none().then(|| commits.next()?.verify(policy_key).ok()).flatten();
        let Some(newest) = newest.or(first.as_ref()) else { return Vec::new() };
        let others = Vec::from_iter(commits.filter_map(|it| it.verify_beside(newest)));
        first.into_iter().chain(others).map(Arc::new).collect()
    }
}

/// Returns the record of the first of `commits` with `claims`, and that of the others.
fn encode_commits(commits: &[Arc<Commit>], claims: &Claims) -> anyhow::Result<[Vec<u8>; 2]> {
    let first = &commits[0].signed;
    let others = commits[1..].iter().map(|it| &it.signed);
    let others = others.map(|it| (&it.inventory, &it.signature, Claims::new(), &it.record));
    Ok([
        encode_record(&(&first.inventory, &first.signature, claims))?,
        encode_record(&Vec::from_iter(others))?,
    ])
}

impl Store {
    /// Returns the newest inventory that this client, or another process with its files, has verified.
    pub(super) fn load_known_inventory(
        &self,
        cache: &mut InventoryCache,
    ) -> Option<Arc<VerifiedInventory>> {
        if let Some(copy) = self.load_changed_copy(cache)
            && cache
                .verified
                .as_ref()
                .is_none_or(|it| copy.get_newest().is_newer_than(it.get_newest()))
        {
            cache.verified = Some(copy);
        }
        cache.verified.clone()
    }

    /// Writes the newest verified inventory to the disk, unless the disk has it or a newer one.
    pub(super) fn save_newest_inventory(&self) -> anyhow::Result<()> {
        let path = &self.inventory_copy_path;
        let _lock = acquire_lock(get_parent_directory(path))?;
        let Some(verified) = self.load_known_inventory(&mut self.lock_cache()) else {
            return Ok(());
        };
        let [first, others] = encode_commits(&verified.commits, &verified.claims)?;
        let signed_keys = &verified.get_newest().get_inventory().revoked_keys;
        let bytes = [
            first,
            // Release 0.2.1 cannot derive them, as it reads none of the other commits.
            encode_record(&(&verified.merged.inventory.revoked_keys - signed_keys))?,
            encode_record(&(&verified.get_newest().signed.record, MergedChanges::new()))?,
            others,
            encode_record(&Vec::from_iter(verified.requests.iter().map(|it| &it.bytes)))?,
        ]
        .concat();
        if fs::read(path).is_ok_and(|saved| saved == bytes) {
            return Ok(());
        }
        replace_file(path, |file| file.write_all(&bytes))?;
        self.lock_cache().copy_identity = read_file_identity(path);
        Ok(())
    }

    /// An absent or malformed proof is empty.
    pub(super) fn read_inventory_proof(&self) -> anyhow::Result<InventoryCopy> {
        let decode_proof = |bytes: &[u8]| {
            let (fields, rest) = split_record(bytes.strip_prefix(PROOF_HEADER)?).ok()?;
            let (record, rest) = split_record(rest).unwrap_or_default();
            Some(InventoryCopy::decode((fields, record), rest))
        };
        let entry = self.backend.read_untrusted(PROOF_KEY)?;
        Ok(entry.and_then(|entry| decode_proof(&entry.value)).unwrap_or_default())
    }

    /// Also makes the running gateways read the proof. `commits` must not be empty.
    pub(super) fn write_inventory_proof(
        &self,
        commits: &[Arc<Commit>],
        claims: &Claims,
    ) -> anyhow::Result<()> {
        let [first, others] = encode_commits(commits, claims)?;
        let records = [first, encode_record(&commits[0].signed.record)?, others];
        self.write_proof(PROOF_KEY, &records.concat())?;
        self.announce_claims()
    }

    /// A gateway that has written a commit since the caller's read then writes it again.
    pub(super) fn delete_inventory_proof(&self) -> anyhow::Result<()> {
        self.backend.delete(PROOF_KEY)?;
        self.announce_claims()
    }

    fn load_changed_copy(&self, cache: &mut InventoryCache) -> Option<Arc<VerifiedInventory>> {
        let identity = read_file_identity(&self.inventory_copy_path);
        let has_changed = std::mem::replace(&mut cache.copy_identity, identity) != identity;
        (has_changed || cache.verified.is_none())
            .then(|| load_inventory_copy(&self.inventory_copy_path, self.policy_key))?
    }
}

/// Reads the inventory in the state directory of a hub or a connector, without the store.
pub fn load_stored_inventory(gateway: &GatewayConfig) -> Option<Inventory> {
    let path = gateway.state_directory.join(INVENTORY_COPY_NAME);
    Some(load_inventory_copy(&path, gateway.policy_key)?.build_inventory())
}

/// An unreadable or forged copy counts as absent.
pub(super) fn load_inventory_copy(
    path: &Path,
    policy_key: VerifyingKey,
) -> Option<Arc<VerifiedInventory>> {
    let bytes = fs::read(path).ok()?;
    let (fields, rest) = split_record(&bytes).ok()?;
    let (revoked_keys, rest) = split_record(rest).unwrap_or_default();
    let ((record, _), rest) = split_record::<(_, MergedChanges)>(rest).unwrap_or_default();
    let copy = InventoryCopy::decode((fields, record), rest);
    let commits = Some(copy.verify_commits(None, policy_key)).filter(|it| !it.is_empty())?;
    let (_, rest) = split_record::<Vec<(CommitFields, CommitRecord)>>(rest).unwrap_or_default();
    let requests = decode_record::<Vec<_>>(rest).unwrap_or_default().into_iter();
    let requests = requests.filter_map(|bytes| SignedRecord::verify(bytes).ok().map(Arc::new));
    Some(Arc::new(VerifiedInventory::new(
        commits,
        copy.claims,
        requests.collect(),
        &revoked_keys,
        None,
    )))
}

fn read_file_identity(path: &Path) -> Option<[u8; 8]> {
    fs::metadata(path).ok().as_ref().map(get_file_identity)
}
