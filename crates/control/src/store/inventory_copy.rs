//! The copies of the inventory that outlast a rollback of the store.
//!
//! Each client keeps the newest inventory that it has verified on its disk. If the store lacks that
//! inventory or one of its changes, the client writes it there as a proof, for the clients whose
//! own copies are old. It has the operator's signature, so no gateway can change a shop with one.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use nestgate_policy::VerifyingKey;

use super::disk::get_file_identity;
use super::inventory_patch::InventoryCache;
use super::rollback::PROOF_HEADER;
use super::verified_inventory::VerifiedInventory;
use super::{
    INVENTORY_COPY_NAME, Inventory, Store, decode_record, encode_record, replace_file, split_record,
};
use crate::config::GatewayConfig;
use crate::durable_file::{acquire_lock, get_parent_directory};

const PROOF_KEY: &str = "acknowledgements/newest-inventory";

impl Store {
    /// Returns the newest inventory that this client, or another process with its files, has verified.
    pub(super) fn load_known_inventory(
        &self,
        cache: &mut InventoryCache,
    ) -> Option<Arc<VerifiedInventory>> {
        if let Some(copy) = self.load_changed_copy(cache)
            && cache.verified.as_ref().is_none_or(|it| copy.is_newer_than(it, self.policy_key))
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
        let lost_branches =
            Vec::from_iter(verified.lost_branches.iter().map(|it| (it, &it.change_log)));
        let bytes = [
            encode_record(&*verified)?,
            encode_record(&verified.lost_revocations)?,
            encode_record(&(&verified.change_log, &verified.lost_shops))?,
            encode_record(&lost_branches)?,
        ]
        .concat();
        if fs::read(path).is_ok_and(|saved| saved == bytes) {
            return Ok(());
        }
        replace_file(path, |file| file.write_all(&bytes))?;
        self.lock_cache().copy_identity = read_file_identity(path);
        Ok(())
    }

    /// The proof in the store and its log, both unverified.
    pub(super) fn read_inventory_proof(&self) -> anyhow::Result<Option<VerifiedInventory>> {
        let entry = self.backend.read_untrusted(PROOF_KEY)?;
        Ok(entry.and_then(|entry| {
            let bytes = entry.value.strip_prefix(PROOF_HEADER)?;
            let (mut proof, rest) = split_record::<VerifiedInventory>(bytes).ok()?;
            proof.change_log = decode_record(rest).unwrap_or_default();
            Some(proof)
        }))
    }

    /// Also makes the running gateways read the proof.
    pub(super) fn write_inventory_proof(&self, proof: &VerifiedInventory) -> anyhow::Result<()> {
        let records = [encode_record(proof)?, encode_record(&proof.change_log)?];
        self.write_proof(PROOF_KEY, &records.concat())?;
        self.announce_claims()
    }

    pub(super) fn delete_inventory_proof(&self) -> anyhow::Result<()> {
        self.backend.delete(PROOF_KEY)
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
fn load_inventory_copy(path: &Path, policy_key: VerifyingKey) -> Option<Arc<VerifiedInventory>> {
    let bytes = fs::read(path).ok()?;
    let (mut copy, rest) = split_record::<VerifiedInventory>(&bytes).ok()?;
    let (lost_revocations, rest) = split_record(rest).unwrap_or_default();
    let ((change_log, lost_shops), rest) = split_record(rest).unwrap_or_default();
    let lost_branches: Vec<(VerifiedInventory, _)> = decode_record(rest).unwrap_or_default();
    copy.lost_branches = lost_branches
        .into_iter()
        .filter(|(branch, _)| branch.is_signed_by(policy_key))
        .map(|(branch, log)| branch.with_change_log(log, policy_key))
        .collect();
    (copy.lost_revocations, copy.lost_shops) = (lost_revocations, lost_shops);
    copy.is_signed_by(policy_key).then(|| Arc::new(copy.with_change_log(change_log, policy_key)))
}

fn read_file_identity(path: &Path) -> Option<[u8; 8]> {
    fs::metadata(path).ok().as_ref().map(get_file_identity)
}
