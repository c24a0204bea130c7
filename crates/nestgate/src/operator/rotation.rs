//! `nestgate policy rotate-key`. Each step is durable, and repeating the command completes it.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use nestgate_control::config::{generate_seed, read_key_file, read_text_file, write_private_file};
use nestgate_control::store::{PushOptions, replace_file, sync_file};
use nestgate_policy::{KeyChain, SigningKey};

use super::Operator;
use super::rollout::{get_next_version, get_stage};
use crate::output::print_line;

pub(super) fn rotate_key(operator: &Operator, config_path: &Path) -> anyhow::Result<()> {
    let Operator { config, store } = operator;
    let current = store.read_policy()?;
    operator.verify_policy(&current)?;
    let mut key_chain = store.read_key_chain()?;
    let next_file = operator.get_next_key_file();
    let next_key = load_or_create_next_key(&next_file, &key_chain)?;
    let public_key = next_key.derive_verifying_key();
    let (version, text) = (get_next_version(&current), current.get_text()?);
    let options = PushOptions {
        version: Some(version),
        description: "rotated the key".to_owned(),
        stage: get_stage(&current).ok().cloned(),
        after_restore: None,
    };
    if key_chain.find_signer(config.policy_key) != public_key {
        let key = operator.read_signing_key()?;
        key_chain.add_rotation(&key, public_key)?;
        let signed = options.sign_policy(&next_key, &key_chain, version, text);
        signed.verify(&public_key).context("the key is unchanged; push a smaller policy first")?;
        store.rotate_key(&key, &next_key)?;
    }
    let version = store.push_policy(&next_key, text, options);
    let version = version.context("the old key is retired; repeat the command to finish")?;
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

fn load_or_create_next_key(path: &Path, key_chain: &KeyChain) -> anyhow::Result<SigningKey> {
    if path.exists() {
        let key: SigningKey = read_key_file(path)?;
        if !key_chain.list_retired_keys().contains(&key.derive_verifying_key()) {
            return sync_file(path).map(|()| key);
        }
        // It is a copy from an earlier rotation.
        fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    let key = SigningKey::from_seed(generate_seed());
    write_private_file(path, &key.to_base64()).map(|()| key)
}
