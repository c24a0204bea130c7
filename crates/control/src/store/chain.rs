//! The hash chain of the inventory's commits.
//!
//! Each commit signs a record beside its inventory: the hashes of its ancestors, and the
//! [`ChangeTimes`] of its shops. So a client can tell from two commits alone whether one descends from
//! the other, or whether the store has forked. `journal/store-hash-chain.md` has the design.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use nestgate_policy::{KeyChain, Operators, Signature, SigningKey, VerifyingKey};
use nestgate_wire::{decode_record_body, hash_with_label};
use serde::{Deserialize, Serialize};

use super::change_times::{ChangeTimes, MAX_SEQUENCE_COUNT, PackedTimes};
use super::labels::{apply_table, encode_table};
use super::{Inventory, encode_record};

const INVENTORY_LABEL: &[u8] = b"nestgate inventory v1";
const UNCHAINED_RECORD_LABEL: &[u8] = b"nestgate inventory changes v3";
const RECORD_LABEL: &[u8] = b"nestgate inventory commit v1";
/// A parent's whole hash covers all earlier commits, so theirs only need to tell branches apart.
const SHORT_HASH_BYTES: usize = 4;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct InventorySignature {
    key_chain: KeyChain,
    /// Increases with each change. It is at least the Unix time in milliseconds, so that it also
    /// increases after a restore from a backup.
    sequence: u64,
    signature: Signature,
}

impl InventorySignature {
    /// Returns the signer, which must be `trusted_key` or a successor of it.
    pub(super) fn verify_inventory(
        &self,
        trusted_key: VerifyingKey,
        inventory: &Inventory,
    ) -> anyhow::Result<VerifyingKey> {
        let signer = self.key_chain.find_signer(trusted_key);
        let message = build_inventory_message(&self.key_chain, self.sequence, inventory)?;
        signer.verify_message(&message, self.signature)?;
        Ok(signer)
    }
}

/// The stored form of a commit's record. Release 0.2.1 reads the first two variants as an `Option`,
/// and the third as absent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) enum CommitRecord {
    #[default]
    Absent,
    /// Of release 0.2.1, which names an ancestor by its sequence number alone.
    Unchained { times: PackedTimes, ancestry: Ancestry<u64>, signature: Signature },
    /// `body` has [`PackedTimes`], an [`Ancestry`] and an [`Attribution`]. A later release can append fields: a
    /// client verifies, hashes, stores and relays the bytes as they are. The signature also covers
    /// `labels`, the table of the shops' labels.
    Chained { body: Vec<u8>, signature: Signature, labels: Vec<u8> },
}

impl CommitRecord {
    fn is_authentic(&self, signer: VerifyingKey, inventory: &InventorySignature) -> bool {
        let (message, signature) = match self {
            Self::Absent => return true,
            Self::Unchained { times, ancestry, signature } => {
                let fields = encode_record(&(times, ancestry, inventory)).unwrap_or_default();
                ([UNCHAINED_RECORD_LABEL, &fields].concat(), signature)
            }
            Self::Chained { body, signature, labels } => {
                ([RECORD_LABEL, &hash_commit(inventory, body, labels)].concat(), signature)
            }
        };
        signer.verify_message(&message, signature).is_ok()
    }

    /// Exchanges the table of labels with `table`. Only a chained record has one.
    pub(super) fn swap_labels(&mut self, table: &mut Vec<u8>) {
        if let Self::Chained { labels, .. } = self {
            std::mem::swap(labels, table);
        }
    }

    fn decode_body(&self) -> Option<(PackedTimes, Ancestry, Attribution)> {
        match self {
            Self::Absent => None,
            Self::Unchained { times, ancestry, .. } => {
                let Ancestry { start, last_restore, rotation_sequence, .. } = *ancestry;
                let commits = ancestry.commits.iter().map(|it| (*it, Vec::new())).collect();
                let ancestry = Ancestry { start, commits, last_restore, rotation_sequence };
                Some((times.clone(), ancestry, Attribution::default()))
            }
            Self::Chained { body, .. } => decode_record_body(body),
        }
    }
}

/// Who may change the deployment, and where the audit trail ends.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Attribution {
    pub(super) operators: Operators,
    /// The key of the commit's audit record. It is empty in a commit of an earlier release.
    pub(super) record_key: String,
}

/// A commit's sequence number, and the start of its hash. That is empty without a chained record.
type CommitId = (u64, Vec<u8>);

/// The commits that one commit descends from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Ancestry<Id: Ord = CommitId> {
    /// Every commit up to this sequence number counts as an ancestor.
    start: u64,
    /// The later ancestors. The parents have their whole hashes.
    commits: BTreeSet<Id>,
    last_restore: Option<Restore>,
    /// The sequence number of the last rotation of the policy key, or 0.
    pub(super) rotation_sequence: u64,
}

/// Consecutive commits to a restored store, which may have lacked claims.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Restore {
    /// The sequence number of the inventory before the first of them.
    base_sequence: u64,
    last_sequence: u64,
}

impl Ancestry {
    /// The ancestry of a commit with `sequence`. `parents` has the newest first.
    pub(super) fn from_parents(parents: &[&Commit], sequence: u64, is_restored: bool) -> Self {
        let newest = parents[0];
        let mut ancestry = Self { commits: BTreeSet::new(), ..newest.ancestry };
        // After a rotation, the numbers of the retired key can be above `sequence`.
        ancestry.start = ancestry.start.min(sequence);
        let earlier = parents.iter().flat_map(|parent| &parent.ancestry.commits);
        for (number, hash) in earlier.filter(|it| (ancestry.start..sequence).contains(&it.0)) {
            ancestry
                .commits
                .insert((*number, hash.iter().copied().take(SHORT_HASH_BYTES).collect()));
        }
        while ancestry.commits.len() + parents.len() > MAX_SEQUENCE_COUNT {
            ancestry.start = ancestry.commits.pop_first().map_or(ancestry.start, |it| it.0);
        }
        ancestry.commits.extend(parents.iter().map(|it| (it.get_sequence(), it.hash.clone())));
        ancestry.last_restore.take_if(|it| it.last_sequence > sequence);
        if is_restored {
            let restore =
                ancestry.last_restore.filter(|it| it.last_sequence == newest.get_sequence());
            let base_sequence = restore.map_or(newest.get_sequence(), |it| it.base_sequence);
            ancestry.last_restore = Some(Restore { base_sequence, last_sequence: sequence });
        }
        ancestry
    }

    /// Whether an ancestor has `sequence`, and the start of `hash` unless that is empty. An ancestor
    /// without a hash was merged without its record, so the commit with that record can have more changes.
    pub(super) fn has_commit(&self, sequence: u64, hash: &[u8]) -> bool {
        let agrees = |other: &[u8]| hash.is_empty() || !other.is_empty() && hash.starts_with(other);
        sequence <= self.start || self.commits.iter().any(|it| it.0 == sequence && agrees(&it.1))
    }

    /// Whether the commit with `commit_sequence` changed a restored store, which may have lacked the
    /// claims of the inventory with `inventory_sequence`.
    pub(super) fn may_lack_claims(&self, commit_sequence: u64, inventory_sequence: u64) -> bool {
        self.last_restore.is_some_and(|restore| {
            (restore.base_sequence..commit_sequence).contains(&inventory_sequence)
                && commit_sequence <= restore.last_sequence
        })
    }
}

/// The stored parts of a commit, unverified.
#[derive(Clone, Default)]
pub(super) struct SignedCommit {
    pub(super) inventory: Inventory,
    /// `None` in an empty store, and in one that only release 0.1.0 has written.
    pub(super) signature: Option<InventorySignature>,
    pub(super) record: CommitRecord,
}

impl SignedCommit {
    pub(super) fn new(
        (key, key_chain): (&SigningKey, KeyChain),
        sequence: u64,
        mut inventory: Inventory,
        times: &ChangeTimes,
        ancestry: &Ancestry,
        attribution: &Attribution,
    ) -> anyhow::Result<Self> {
        let signature =
            key.sign_message(&build_inventory_message(&key_chain, sequence, &inventory)?);
        let signature = InventorySignature { key_chain, sequence, signature };
        let body = postcard::to_vec(&(times.pack(), ancestry, attribution))?;
        let labels = encode_table(&inventory.shops)?;
        inventory.shops.iter_mut().for_each(|shop| shop.labels = Default::default());
        let message = [RECORD_LABEL, &hash_commit(&signature, &body, &labels)].concat();
        let record = CommitRecord::Chained { body, signature: key.sign_message(&message), labels };
        Ok(Self { inventory, signature: Some(signature), record })
    }

    /// The commit, if `trusted_key` or a successor has signed it. A forged record counts as absent.
    pub(super) fn verify(mut self, trusted_key: VerifyingKey) -> anyhow::Result<Commit> {
        let Some(signature) = &self.signature else { anyhow::bail!("it has no signature") };
        let signer = signature.verify_inventory(trusted_key, &self.inventory)?;
        if !self.record.is_authentic(signer, signature) {
            self.record = CommitRecord::Absent;
        }
        Ok(self.assume_signer(signer))
    }

    /// Like [`verify`](Self::verify), but a key that `newest` has retired may have signed it too.
    pub(super) fn verify_beside(self, newest: &Commit) -> Option<Commit> {
        let rotation_count = self.signature.as_ref()?.key_chain.list_retired_keys().len();
        let retired_key = newest.get_key_chain().list_retired_keys().get(rotation_count).copied();
        let retired = retired_key.and_then(|key| self.clone().verify(key).ok());
        retired
            .filter(|it| Some(it.signer) == retired_key)
            .or_else(|| self.verify(newest.signer).ok())
    }

    /// Decodes the record without any verification.
    pub(super) fn assume_signer(mut self, signer: VerifyingKey) -> Commit {
        let sequence = self.signature.as_ref().map_or(0, |it| it.sequence);
        let (times, ancestry, attribution) = self.record.decode_body().unwrap_or_else(|| {
            let ancestry = Ancestry { start: sequence, ..Ancestry::default() };
            (PackedTimes::new(sequence), ancestry, Attribution::default())
        });
        let hash = match (&self.signature, &self.record) {
            (Some(signature), CommitRecord::Chained { body, labels, .. }) => {
                apply_table(labels, &mut self.inventory.shops);
                hash_commit(signature, body, labels)
            }
            _ => Vec::new(),
        };
        let times = times.unpack(self.inventory.shops.len());
        Commit { signed: self, signer, hash, times, ancestry, attribution }
    }
}

/// One version of the inventory.
pub(super) struct Commit {
    pub(super) signed: SignedCommit,
    pub(super) signer: VerifyingKey,
    /// Empty without a chained record.
    hash: Vec<u8>,
    pub(super) times: ChangeTimes,
    pub(super) ancestry: Ancestry,
    pub(super) attribution: Attribution,
}

impl Commit {
    pub(super) fn get_inventory(&self) -> &Inventory {
        &self.signed.inventory
    }

    pub(super) fn get_sequence(&self) -> u64 {
        self.signed.signature.as_ref().map_or(0, |it| it.sequence)
    }

    pub(super) fn get_key_chain(&self) -> KeyChain {
        self.signed.signature.as_ref().map(|it| it.key_chain.clone()).unwrap_or_default()
    }

    /// Whether its record says which labels the shops have. That of release 0.2.1 does not.
    pub(super) fn has_label_table(&self) -> bool {
        !self.hash.is_empty()
    }

    /// Release 0.2.1 drops a chained record from its copies.
    pub(super) fn lacks_record(&self) -> bool {
        matches!(self.signed.record, CommitRecord::Absent)
    }

    /// Whether it has a successor of the key of `other`, or the same key and a higher sequence number.
    pub(super) fn is_newer_than(&self, other: &Self) -> bool {
        match self.signer == other.signer {
            true => self.get_sequence() > other.get_sequence(),
            false => self.get_key_chain().find_signer(other.signer) != other.signer,
        }
    }

    pub(super) fn descends_from(&self, other: &Self) -> bool {
        self.get_sequence() > other.get_sequence()
            && self.ancestry.has_commit(other.get_sequence(), &other.hash)
    }
}

/// Puts the newest of `commits` first, and removes repetitions. A copy with a record is preferred.
pub(super) fn sort_commits(commits: &mut Vec<Arc<Commit>>) {
    commits.sort_by_key(|commit| {
        // Two branches can have one sequence number, and every client must choose the same one.
        let signature = commit.signed.signature.as_ref().map(|it| it.signature.as_ref().to_vec());
        (Reverse(commit.get_sequence()), signature, commit.lacks_record())
    });
    commits.dedup();
    for index in 1..commits.len() {
        if commits[index].is_newer_than(&commits[0]) {
            commits[..=index].rotate_right(1);
        }
    }
}

/// A copy of a commit can lack its record.
impl PartialEq for Commit {
    fn eq(&self, other: &Self) -> bool {
        self.signed.signature == other.signed.signature
    }
}

fn build_inventory_message(
    key_chain: &KeyChain,
    sequence: u64,
    inventory: &Inventory,
) -> anyhow::Result<Vec<u8>> {
    let hash = hash_with_label(INVENTORY_LABEL, &encode_record(&(key_chain, sequence, inventory))?);
    Ok([INVENTORY_LABEL, &hash].concat())
}

fn hash_commit(signature: &InventorySignature, body: &[u8], labels: &[u8]) -> Vec<u8> {
    let signature = encode_record(signature).expect("every field has a postcard form");
    let labels_hash = hash_with_label(RECORD_LABEL, labels);
    hash_with_label(RECORD_LABEL, &[&signature, &labels_hash[..], body].concat()).to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY_SEED: [u8; 32] = [1; 32];

    fn sign_commit(parent: &Commit, sequence: u64) -> SignedCommit {
        let ancestry = Ancestry::from_parents(&[parent], sequence, false);
        let key = (&SigningKey::from_seed(KEY_SEED), KeyChain::default());
        SignedCommit::new(
            key,
            sequence,
            Inventory::default(),
            &parent.times,
            &ancestry,
            &parent.attribution,
        )
        .unwrap()
    }

    /// The commits have the sequence numbers 0, 2, 4 and so on.
    fn build_chain(commit_count: usize) -> Vec<Commit> {
        let key = SigningKey::from_seed(KEY_SEED).derive_verifying_key();
        let mut chain = vec![SignedCommit::default().assume_signer(key)];
        for index in 1..commit_count {
            chain.push(sign_commit(&chain[index - 1], 2 * index as u64).verify(key).unwrap());
        }
        chain
    }

    #[test]
    fn long_chain_has_a_bounded_record_and_still_shows_a_recent_fork() {
        let chain = build_chain(MAX_SEQUENCE_COUNT + 10);
        let (last, ancestors) = chain.split_last().unwrap();
        assert_eq!(last.ancestry.commits.len(), MAX_SEQUENCE_COUNT);
        assert!(ancestors.iter().all(|it| last.descends_from(it) && !it.descends_from(last)));
        // It has the sequence number of an ancestor, and another parent.
        let sibling = sign_commit(&chain[18], chain[20].get_sequence()).assume_signer(last.signer);
        assert!(!last.descends_from(&sibling));
    }

    #[test]
    fn appended_field_of_a_later_release_is_verified_and_hashed() {
        let chain = build_chain(3);
        let (mut signed, signer) = (chain[2].signed.clone(), chain[2].signer);
        let CommitRecord::Chained { mut body, signature, .. } = signed.record else { panic!() };
        body.extend(b"appended");
        signed.record = CommitRecord::Chained { body: body.clone(), signature, labels: Vec::new() };
        assert!(signed.clone().verify(signer).unwrap().hash.is_empty());

        let hash = hash_commit(signed.signature.as_ref().unwrap(), &body, &[]);
        let signature =
            SigningKey::from_seed(KEY_SEED).sign_message(&[RECORD_LABEL, &hash].concat());
        signed.record = CommitRecord::Chained { body, signature, labels: Vec::new() };
        let commit = signed.verify(signer).unwrap();
        assert!(
            commit.hash != chain[2].hash && commit.ancestry.commits == chain[2].ancestry.commits
        );
    }
}
