//! `nestgate policy rotate-key`. Each step is durable, and repeating the command completes it.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use nestgate_control::config::{generate_seed, read_key_file, read_text_file, write_private_file};
use nestgate_control::store::{PushOptions, replace_file, sync_file};
use nestgate_policy::SigningKey;

use super::Operator;
use super::rollout::{get_next_version, get_stage};
use crate::output::print_line;

pub(super) fn rotate_key(operator: &Operator, config_path: &Path) -> anyhow::Result<()> {
    let Operator { config, store } = operator;
    let current = store.read_policy()?;
    operator.verify_policy(&current)?;
    let next_file = config.signing_key_file.with_added_extension("next");
    if !next_file.exists() {
        write_private_file(&next_file, &SigningKey::from_seed(generate_seed()).to_base64())?;
    }
    sync_file(&next_file)?;
    let next_key: SigningKey = read_key_file(&next_file)?;
    let public_key = next_key.derive_verifying_key();
    if operator.read_current_key()? != public_key {
        store.rotate_key(&operator.read_signing_key()?, &next_key)?;
    }
    let options = PushOptions {
        version: Some(get_next_version(&current)),
        description: "rotated the key".to_owned(),
        stage: get_stage(&current).ok().cloned(),
        after_restore: None,
    };
    let version = store.push_policy(&next_key, current.get_text()?, options);
    let version = version.context("the old key is retired; repeat the command to finish")?;
    let text = read_text_file(config_path)?
        .replace(&config.policy_key.to_string(), &public_key.to_string());
    replace_file(config_path, |file| file.write_all(text.as_bytes()))?;
    fs::rename(&next_file, &config.signing_key_file)
        .with_context(|| format!("cannot move {}", next_file.display()))?;
    sync_file(&config.signing_key_file)?;
    print_line(format_args!("pushed version {version}; the policy key is now {public_key}"))
}
