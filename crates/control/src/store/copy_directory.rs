//! Where an operator keeps its copies of a store's policy and inventory.
//!
//! A copy proves a rollback of the store that it is from. So that a rehearsed restore changes nothing
//! in production, only the first store has its copies beside the signing key. Each further store has a
//! subdirectory, which starts with those copies, because that store can be the first one's successor.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use super::{INVENTORY_COPY_NAME, POLICY_COPY_NAME, hash_to_hex, replace_file};
use crate::config::{OperatorConfig, StoreConfig, create_directory};
use crate::durable_file::get_parent_directory;

/// Lists the endpoints or the paths of the store that a directory's copies are from.
const LOCATION_FILE_NAME: &str = "store.location";
const OTHER_STORES_NAME: &str = "other-stores";
/// Has the hash of the first store's copies that a subdirectory has last taken.
const ORIGIN_FILE_NAME: &str = "origin";

pub(super) fn select_copy_directory(config: &OperatorConfig) -> PathBuf {
    let key_directory = get_parent_directory(&config.signing_key_file);
    let locations = list_locations(&config.store, key_directory);
    let read_locations = |directory: &Path| fs::read_to_string(directory.join(LOCATION_FILE_NAME));
    let is_same_store = |text: String| text.lines().any(|it| locations.iter().any(|own| own == it));
    let text = locations.join("\n") + "\n";
    let directory = if read_locations(key_directory).map_or(true, is_same_store) {
        key_directory.to_owned()
    } else {
        let parent = key_directory.join(OTHER_STORES_NAME);
        let mut others = fs::read_dir(&parent).into_iter().flatten().flatten().map(|it| it.path());
        let known = others.find(|directory| read_locations(directory).is_ok_and(is_same_store));
        known.unwrap_or_else(|| parent.join(hash_to_hex(text.as_bytes())))
    };
    let prepare_directory = || {
        if directory != key_directory {
            take_copies(key_directory, &directory)?;
        }
        update_file(&directory.join(LOCATION_FILE_NAME), text.as_bytes())
    };
    if let Err(error) = prepare_directory() {
        tracing::debug!("{error:#}");
    }
    // An operator who cannot create a subdirectory cannot replace the first store's copies either.
    if directory.exists() { directory } else { key_directory.to_owned() }
}

/// Two configurations that share one of these name the same store.
fn list_locations(store: &StoreConfig, key_directory: &Path) -> Vec<String> {
    match store {
        StoreConfig::Etcd(etcd) => {
            etcd.endpoints.iter().map(|it| it.trim_end_matches('/').to_owned()).collect()
        }
        StoreConfig::Directory(path) => {
            let [path, base] = [path, key_directory]
                .map(|it: &Path| std::path::absolute(it).unwrap_or_else(|_| it.to_owned()));
            // The relative form outlasts a move of the whole deployment.
            let relative = path.strip_prefix(base).unwrap_or(&path).to_owned();
            let paths = [relative].into_iter().chain(path.canonicalize());
            paths.map(|it| it.display().to_string()).collect()
        }
    }
}

/// Gives `directory` the copies in `key_directory`, if those have changed since the last call.
fn take_copies(key_directory: &Path, directory: &Path) -> anyhow::Result<()> {
    let names = [POLICY_COPY_NAME, INVENTORY_COPY_NAME];
    let copies = names.map(|name| fs::read(key_directory.join(name)).unwrap_or_default());
    let (origin_path, origin) = (directory.join(ORIGIN_FILE_NAME), hash_to_hex(&copies.concat()));
    if fs::read_to_string(&origin_path).is_ok_and(|it| it == origin) {
        return Ok(());
    }
    create_directory(directory)?;
    for (name, bytes) in names.iter().zip(&copies).filter(|(_, bytes)| !bytes.is_empty()) {
        update_file(&directory.join(name), bytes)?;
    }
    update_file(&origin_path, origin.as_bytes())
}

fn update_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|it| it == content) {
        return Ok(());
    }
    replace_file(path, |file| file.write_all(content))
}
