//! The store (signed policy, shop inventory and acknowledged versions) and the local disk.
//!
//! [`Store`] has blocking operations for commands. Gateways use [`start_store_client`], which runs
//! them on threads of its own.
//!
//! | key | value | writer |
//! | --- | --- | --- |
//! | `state/policy` | the current signed policy | operator |
//! | `state/inventory` | the name of the base inventory, the changes since, the signature, and the commit's record | operator |
//! | `inventory/GENERATION-NONCE` | a base inventory, and the shops' labels | operator |
//! | `history/VERSION` | a superseded signed policy | operator |
//! | `audit/TIME-HASH` | the audit record of a commit or a policy version | operator |
//! | `requests/SEQUENCE-HASH` | the audit record of a helpdesk operator's tokens or capture | hubs |
//! | `requests/-` | nothing; a write makes a concurrent commit read the requests again | hubs |
//! | `enrollments/EXPIRY-HASH` | a device's key, signed with its token | hubs |
//! | `enrollments/~REVISION-NONCE` | in etcd, a copy of a recent enrollment | hubs |
//! | `state/enrollment` | nothing; a write tells watchers about an enrollment | hubs |
//! | `acknowledgements/HASH` | the versions that one hub or connector reports | that gateway |
//! | `acknowledgements/newest-policy` | a signed policy that proves a rollback of the store | any client |
//! | `acknowledgements/newest-inventory` | signed inventories that the store has lost | any client |
//! | `receipts/REVISION-NONCE` | in etcd, nothing; it shows that a recent commit took place | operator |

mod access;
mod acknowledgements;
mod audit;
mod backend;
mod chain;
mod change_times;
mod claim;
mod client;
mod directory;
mod disk;
mod enrolled_inventory;
mod etcd;
mod import;
mod inventory;
mod inventory_copy;
mod inventory_follower;
mod inventory_patch;
mod labels;
mod member;
mod member_state;
mod merge;
mod operators;
mod policies;
mod requests;
mod rollback;
mod signed_inventory;
#[cfg(test)]
mod tests;
mod verified_inventory;

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail};
use nestgate_policy::VerifyingKey;
use nestgate_wire::hash_with_label;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::acknowledgements::Acknowledgements;
use self::acknowledgements::merge_acknowledgements;
pub use self::audit::{AuditEntry, AuditProblem, AuditTrail, Change, list_audit_evidence};
use self::backend::Backend;
pub use self::change_times::Assignments;
pub(crate) use self::claim::{Claim, TokenRefusal};
pub use self::client::{StoreHandle, Waker, start_store_client};
pub use self::disk::{load_previous_policy, load_stored_policy};
pub use self::import::{
    ChangeKind, ImportOptions, ImportSummary, ShopChange, ShopImport, build_label_name,
};
pub use self::inventory::{
    EnrollmentToken, FieldChange, Identity, Inventory, InventoryShop, list_field_changes,
};
pub use self::inventory_copy::load_stored_inventory;
pub(crate) use self::inventory_follower::InventoryView;
use self::inventory_patch::InventoryCache;
pub use self::labels::Labels;
pub(crate) use self::member::find_gateway_credentials;
pub use self::member::{
    EtcdMember, MemberLaunch, RenewalStep, StartOptions, create_etcd_cluster,
    install_etcd_credentials, renew_etcd_credentials,
};
pub use self::operators::Actor;
pub use self::policies::{PushOptions, RestoredStore, StaleVersion};
pub use self::requests::{MAX_REQUEST_BYTES, RequestOutcome, SubmitRequest, build_receipt_message};
use crate::config::{GatewayConfig, OperatorConfig, StoreConfig};
pub use crate::durable_file::{replace_file, sync_file};

const POLICY_KEY: &str = "state/policy";
const INVENTORY_KEY: &str = "state/inventory";
const ENROLLMENT_KEY: &str = "state/enrollment";
const BASE_PREFIX: &str = "inventory/";
const CLAIM_PREFIX: &str = "enrollments/";
const ACKNOWLEDGEMENT_PREFIX: &str = "acknowledgements/";
const INVENTORY_COPY_NAME: &str = "inventory.signed";
const POLICY_COPY_NAME: &str = "policy.signed";
/// The issuer of the clients' certificates in an etcd cluster that `nestgate init` has created.
const CLIENT_AUTHORITY_NAME: &str = "nestgate store authority";
/// The first byte of an encoded inventory or acknowledgement table.
const RECORD_FORMAT: u8 = 1;
/// How often a compare-and-swap is tried. Each failure means that another writer succeeded.
const MAX_SWAP_ATTEMPTS: u64 = 100;

/// A connection to the store. Every read is linearizable.
pub struct Store {
    backend: Box<dyn Backend>,
    policy_key: VerifyingKey,
    /// Holds the newest inventory that this client has verified, so that no older one replaces it.
    inventory_copy_path: PathBuf,
    is_operator: bool,
    inventory_cache: Mutex<InventoryCache>,
}

impl Store {
    /// Reads the operator's credentials. It does not contact the store yet.
    pub fn open_as_operator(config: &OperatorConfig) -> anyhow::Result<Self> {
        let copy_path = config.signing_key_file.with_file_name(INVENTORY_COPY_NAME);
        Ok(Self { is_operator: true, ..Self::open(&config.store, config.policy_key, copy_path)? })
    }

    /// Reads a hub's or a connector's credentials. It does not contact the store yet.
    pub fn open_as_gateway(config: &StoreConfig, gateway: &GatewayConfig) -> anyhow::Result<Self> {
        Self::open(config, gateway.policy_key, get_inventory_copy_path(gateway))
    }

    fn open(
        config: &StoreConfig,
        policy_key: VerifyingKey,
        inventory_copy_path: PathBuf,
    ) -> anyhow::Result<Self> {
        let backend: Box<dyn Backend> = match config {
            StoreConfig::Directory(path) => Box::new(directory::DirectoryBackend::new(path)),
            StoreConfig::Etcd(config) => Box::new(etcd::EtcdBackend::new(config)?),
        };
        Ok(Self {
            backend,
            policy_key,
            inventory_copy_path,
            is_operator: false,
            inventory_cache: Mutex::default(),
        })
    }
}

/// The file in which a hub or a connector keeps the inventory.
pub fn get_inventory_copy_path(gateway: &GatewayConfig) -> PathBuf {
    gateway.state_directory.join(INVENTORY_COPY_NAME)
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

fn hash_to_hex(input: &[u8]) -> String {
    let hash = hash_with_label(b"nestgate store v1", input);
    hash[..16].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The time since the Unix epoch.
pub(crate) fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn encode_record(record: &impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok(postcard::to_vec(&(RECORD_FORMAT, record))?)
}

fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    Ok(split_record(bytes)?.0)
}

/// Returns the record at the start of `bytes`, and the bytes after it.
fn split_record<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<(T, &[u8])> {
    match bytes {
        [RECORD_FORMAT, body @ ..] => {
            postcard::take_from_bytes(body).context("a record in the store is corrupt")
        }
        _ => bail!("a record in the store has a format that this release cannot read"),
    }
}
