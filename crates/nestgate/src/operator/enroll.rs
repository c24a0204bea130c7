//! `nestgate enroll`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nestgate_control::config::{
    ConfigFile, GatewayConfig, ShopConfig, create_directory, generate_seed, read_key_file,
    read_text_file, write_private_file,
};
use nestgate_control::deployment::CONFIG_FILE_NAME;
use nestgate_control::enrollment::{Token, enroll_device};
use nestgate_control::store::sync_file;
use nestgate_runtime::intercept::save_service_prefixes;
use nestgate_wire::{Role, SecretKey};

use super::shop_arguments::ShopArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory for the key and the configuration.
    directory: PathBuf,
    /// The file with the token from `nestgate shops token`.
    #[arg(long, value_name = "FILE", default_value = "/dev/stdin")]
    token_file: PathBuf,
    #[command(flatten)]
    shop: ShopArguments,
}

pub(super) fn enroll_shop(arguments: &Arguments) -> anyhow::Result<()> {
    let config_path = arguments.directory.join(CONFIG_FILE_NAME);
    ensure!(!config_path.exists(), "{} exists; move it away first", config_path.display());
    let token = read_text_file(&arguments.token_file)?.parse::<Token>();
    let token = token.with_context(|| arguments.token_file.display().to_string())?;
    let mut gateway = GatewayConfig::new(Role::Shop, "", token.policy_key);
    let state_directory = arguments.directory.join(&gateway.state_directory);
    create_directory(&state_directory)?;
    let key = load_or_create_key(&arguments.directory.join(&gateway.key_file))?;
    let enrollment = enroll_device(&token, &key)?;
    gateway.name = enrollment.name;
    let mut config = ShopConfig::new(gateway, enrollment.hubs, Vec::new());
    let prefixes = [&enrollment.service_prefixes[..], &enrollment.shop_ranges].concat();
    arguments.shop.configure_shop(&mut config, &prefixes);
    if config.intercept.is_some() {
        save_service_prefixes(&state_directory, &enrollment.service_prefixes)?;
    }
    config.save(&config_path).context("the key is enrolled; repeat the command to finish")?;
    sync_file(&config_path)?;
    arguments.shop.warn_about_metering();
    let (name, path) = (&config.gateway.name, config_path.display());
    print_line(format_args!("enrolled as {name}; start it with: nestgate shop --config {path}"))
}

/// The key is durable before the token is spent, and a repeated attempt uses it again.
fn load_or_create_key(path: &Path) -> anyhow::Result<SecretKey> {
    if !path.exists() {
        write_private_file(path, &SecretKey::from_seed(generate_seed()).to_base64())?;
    }
    sync_file(path)?;
    read_key_file(path)
}
