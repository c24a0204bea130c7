//! Keeps a rehearsed restore from changing production.
//!
//! The operator's copies of the policy and the inventory are beside the signing key. Whatever it signs
//! for a second store would make the first count as rolled back, and be merged into it.

use anyhow::bail;
use nestgate_control::config::{ConfigFile, OperatorConfig, StoreConfig};
use nestgate_control::store::{RestoredStore, Store};

pub(super) const DEFAULT_CONFIG_NAME: &str = "operator.toml";

/// Fails if `store` is restored, and the default configuration beside its key names another store.
pub(super) fn reject_rehearsal(config: &OperatorConfig, store: &Store) -> anyhow::Result<()> {
    let path = config.signing_key_file.with_file_name(DEFAULT_CONFIG_NAME);
    let has_other_store = OperatorConfig::load(&path).is_ok_and(|default| {
        default.signing_key_file.canonicalize().ok() == config.signing_key_file.canonicalize().ok()
            && !is_same_store(&default.store, &config.store)
    });
    if has_other_store && store.read_policy().is_err_and(|error| error.is::<RestoredStore>()) {
        bail!(
            "this store is restored, and {0} names another one with the same key. To rehearse a \
             restore, work in a copy of that directory, and change the store in its {DEFAULT_CONFIG_NAME}. \
             If this store replaces the other, change {0} itself",
            path.display()
        );
    }
    Ok(())
}

fn is_same_store(first: &StoreConfig, second: &StoreConfig) -> bool {
    match (first, second) {
        (StoreConfig::Etcd(first), StoreConfig::Etcd(second)) => {
            first.endpoints.iter().any(|endpoint| second.endpoints.contains(endpoint))
        }
        (StoreConfig::Directory(first), StoreConfig::Directory(second)) => {
            first.canonicalize().ok() == second.canonicalize().ok()
        }
        _ => false,
    }
}
