//! `nestgate policy rotate-key`. Each step is durable, and repeating the command completes it.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use nestgate_control::config::{generate_seed, read_key_file, read_text_file, write_private_file};
use nestgate_control::store::{Store, replace_file, sync_file};
use nestgate_policy::{OperatorRole, SigningKey};

use super::Operator;
use crate::output::print_line;

pub(super) fn rotate_key(operator: &Operator, config_path: &Path) -> anyhow::Result<()> {
    let Operator { config, store } = operator;
    operator.verify_policy(&store.read_policy()?)?;
    let key = operator.read_signing_key()?;
    store.identify_operator(&key, OperatorRole::Administrator)?;
    let next_file = operator.get_next_key_file();
    let next_key = load_or_create_next_key(&next_file, store)?;
    if key.derive_public_key() != next_key.derive_public_key() {
        store.rotate_key(&key, &next_key)?;
    }
    let version = store.publish_rotation(&next_key);
    let version = version.context("the old key is retired; repeat the command to finish")?;
    let public_key = operator.read_current_key()?;
    let text = read_text_file(config_path)?
        .replace(&config.policy_key.to_string(), &public_key.to_string());
    // Both files can be symbolic links.
    replace_file(&config_path.canonicalize()?, |file| file.write_all(text.as_bytes()))?;
    let key_file = next_file.with_extension("");
    fs::rename(&next_file, &key_file)
        .with_context(|| format!("cannot move {}", next_file.display()))?;
    sync_file(&key_file)?;
    print_line(format_args!("pushed version {version}; the policy key is now {public_key}"))
}

fn load_or_create_next_key(path: &Path, store: &Store) -> anyhow::Result<SigningKey> {
    if path.exists() {
        let key: SigningKey = read_key_file(path)?;
        let operators = store.read_operators()?;
        let is_retired = match operators.find_entry(&key.derive_public_key()) {
            Some(entry) => entry.role.is_none(),
            None => {
                store.read_key_chain()?.list_retired_keys().contains(&key.derive_verifying_key())
            }
        };
        if !is_retired {
            return sync_file(path).map(|()| key);
        }
        // It is a copy from an earlier rotation.
        fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    let key = SigningKey::from_seed(generate_seed());
    write_private_file(path, &key.to_base64()).map(|()| key)
}
