//! The store (signed policy, shop inventory and acknowledged versions) and the local disk.
//!
//! [`Store`] has blocking operations for commands. Gateways use [`start_store_client`], which runs
//! them on threads of its own.
//!
//! | key | value |
//! | --- | --- |
//! | `state/policy` | the current signed policy |
//! | `state/inventory` | the name of the base inventory, and the changes since |
//! | `inventory/GENERATION-NONCE` | a base inventory |
//! | `history/VERSION` | each superseded signed policy |
//! | `acknowledgements/HASH` | the versions that one hub or connector reports |

mod backend;
mod client;
mod directory;
mod disk;
mod etcd;
mod import;
mod inventory;
mod inventory_patch;
mod member;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nestgate_policy::{Policy, SignedPolicy, SigningKey};
use nestgate_wire::{PolicyVersion, hash_with_label};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::backend::{Backend, Entry};
pub use self::client::{StoreHandle, Waker, start_store_client};
pub use self::disk::{load_stored_policy, replace_file, sync_file};
pub use self::import::{ImportSummary, ShopImport};
pub use self::inventory::{EnrollmentToken, Identity, Inventory, InventoryShop};
pub use self::member::{EtcdMember, create_etcd_cluster};
use crate::config::StoreConfig;

const POLICY_KEY: &str = "state/policy";
const INVENTORY_KEY: &str = "state/inventory";
const ACKNOWLEDGEMENT_PREFIX: &str = "acknowledgements/";
/// The first byte of an encoded inventory or acknowledgement table.
const RECORD_FORMAT: u8 = 1;
/// How often a compare-and-swap is tried. Each failure means that another writer succeeded.
const MAX_SWAP_ATTEMPTS: u64 = 100;

/// The highest acknowledged version of each gateway, by name.
pub type Acknowledgements = BTreeMap<String, PolicyVersion>;

/// A connection to the store. Every read is linearizable.
pub struct Store {
    backend: Box<dyn Backend>,
    /// The key and the content of the base inventory that was read last.
    inventory_base: Mutex<(String, Arc<Inventory>)>,
}

/// How a push selects its version.
#[derive(Clone, Copy, Debug, Default)]
pub struct PushOptions {
    /// The version to assign, which must be above the current one. The default is the next.
    pub version: Option<PolicyVersion>,
    /// The highest version that was pushed before the store was restored from a backup.
    /// Only a push with this option makes a restored store serve again.
    pub after_restore: Option<PolicyVersion>,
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
    /// Reads the credentials. It does not contact the store yet.
    pub fn open(config: &StoreConfig) -> anyhow::Result<Self> {
        let backend: Box<dyn Backend> = match config {
            StoreConfig::Directory(path) => Box::new(directory::DirectoryBackend::new(path)),
            StoreConfig::Etcd(config) => Box::new(etcd::EtcdBackend::new(config)?),
        };
        Ok(Self { backend, inventory_base: Mutex::default() })
    }

    /// The current policy, unverified. It fails with [`RestoredStore`] after a restore.
    pub fn read_policy(&self) -> anyhow::Result<SignedPolicy> {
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
        let entry = self.backend.read(&format!("history/{version}"))?.with_context(|| {
            format!("the store has no version {version}; the current one is {}", current.version())
        })?;
        decode_policy(&entry)
    }

    /// Validates, numbers, signs and commits `text`. Concurrent pushes get different versions.
    /// It fails with [`StaleVersion`] or [`RestoredStore`] as described in [`PushOptions`].
    pub fn push_policy(
        &self,
        key: &SigningKey,
        text: &str,
        options: PushOptions,
    ) -> anyhow::Result<PolicyVersion> {
        let verifying_key = key.derive_verifying_key();
        let policy = SignedPolicy::sign(key, PolicyVersion(1), text).verify(&verifying_key)?;
        self.read_inventory()?.check_against_policy(&policy)?;
        retry_swap(POLICY_KEY, || {
            let entry = self.backend.read(POLICY_KEY)?;
            let mut current = options.after_restore.unwrap_or_default();
            if let Some(entry) = &entry {
                let previous = decode_policy(entry)?;
                let is_blocked = entry.is_restored && options.after_restore.is_none();
                ensure!(!is_blocked, RestoredStore(previous.version()));
                previous.verify(&verifying_key).context("the store's current policy")?;
                // Only committed versions enter the history, so concurrent writes are identical.
                self.backend.write(&format!("history/{}", previous.version()), &entry.value)?;
                current = current.max(previous.version());
            }
            let version = options.version.unwrap_or(PolicyVersion(current.0.saturating_add(1)));
            ensure!(version > current, StaleVersion { requested: version, current });
            let (revision, signed) =
                (entry.map(|entry| entry.revision), SignedPolicy::sign(key, version, text));
            Ok(self
                .backend
                .compare_and_swap(POLICY_KEY, revision, signed.as_bytes())?
                .then_some(version))
        })
    }

    /// Every shop; empty before the first import.
    pub fn read_inventory(&self) -> anyhow::Result<Inventory> {
        Ok(self.read_inventory_state()?.inventory)
    }

    /// Commits the result of `modify` atomically, or nothing if `modify` or validation fails.
    /// `modify` runs again if another writer intervenes.
    pub fn update_inventory<T>(
        &self,
        mut modify: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        retry_swap(INVENTORY_KEY, || {
            let state = self.read_inventory_state()?;
            let mut inventory = state.inventory.clone();
            let output = modify(&mut inventory)?;
            inventory.build_roster()?;
            if let Some(entry) = self.backend.read(POLICY_KEY)? {
                let signed = decode_policy(&entry)?;
                inventory
                    .check_against_policy(&Policy::parse(signed.version(), signed.get_text()?)?)?;
            }
            let is_committed =
                inventory == state.inventory || self.swap_inventory(&state, &inventory)?;
            Ok(is_committed.then_some(output))
        })
    }

    /// The highest version that any hub or connector reports for each gateway.
    pub fn read_acknowledgements(&self) -> anyhow::Result<Acknowledgements> {
        let mut merged = Acknowledgements::new();
        for entry in self.backend.read_prefix(ACKNOWLEDGEMENT_PREFIX)? {
            merge_acknowledgements(&mut merged, decode_record::<Acknowledgements>(Some(&entry))?);
        }
        Ok(merged)
    }

    /// Adds to the table of the gateway named `reporter`, which is that table's only writer.
    fn record_acknowledgements(
        &self,
        reporter: &str,
        batch: Acknowledgements,
    ) -> anyhow::Result<()> {
        // Names can contain any character; keys are also file names.
        let key = format!("{ACKNOWLEDGEMENT_PREFIX}{}", hash_to_hex(reporter.as_bytes()));
        let mut table = decode_record(self.backend.read(&key)?.as_ref())?;
        merge_acknowledgements(&mut table, batch);
        self.backend.write(&key, &encode_record(&table)?)
    }
}

/// Repeats `swap` while it returns `None`, which means that another writer has changed `key`.
fn retry_swap<T>(
    key: &str,
    mut swap: impl FnMut() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    for attempt in 1..=MAX_SWAP_ATTEMPTS {
        if let Some(output) = swap()? {
            return Ok(output);
        }
        std::thread::sleep(Duration::from_millis(rand::random_range(0..5 * attempt)));
    }
    bail!("other writers changed {key} {MAX_SWAP_ATTEMPTS} times; nothing was written")
}

fn merge_acknowledgements(
    table: &mut Acknowledgements,
    updates: impl IntoIterator<Item = (String, PolicyVersion)>,
) {
    for (gateway, version) in updates {
        let highest = table.entry(gateway).or_default();
        *highest = version.max(*highest);
    }
}

fn hash_to_hex(input: &[u8]) -> String {
    let hash = hash_with_label(b"nestgate store v1", input);
    hash[..16].iter().map(|byte| format!("{byte:02x}")).collect()
}

fn decode_policy(entry: &Entry) -> anyhow::Result<SignedPolicy> {
    SignedPolicy::from_bytes(entry.value.clone()).context("cannot decode a policy in the store")
}

fn encode_record(record: &impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok(postcard::to_vec(&(RECORD_FORMAT, record))?)
}

fn decode_record<T: DeserializeOwned + Default>(entry: Option<&Entry>) -> anyhow::Result<T> {
    match entry.map(|entry| &entry.value[..]) {
        None => Ok(T::default()),
        Some([RECORD_FORMAT, body @ ..]) => {
            postcard::from_bytes(body).context("a record in the store is corrupt")
        }
        Some(_) => bail!("a record in the store has a format that this release cannot read"),
    }
}
