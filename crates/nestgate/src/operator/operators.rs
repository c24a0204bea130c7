//! `nestgate operators`.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use nestgate_control::config::{
    ConfigFile, OperatorConfig, StoreConfig, generate_seed, read_key_file, write_private_file,
};
use nestgate_policy::{FIRST_ADMINISTRATOR, OperatorRole, SigningKey, is_same_name};
use nestgate_wire::PublicKey;
use serde_json::json;

use super::rehearsal::DEFAULT_CONFIG_NAME;
use super::store::renew_credentials;
use super::{Operator, OperatorArguments};
use crate::output::{format_table, print_line};

const KEY_FILE_NAME: &str = "operator.key";
const METRICS_TOKEN_FILE_NAME: &str = "metrics.token";
const ROLES: [(&str, OperatorRole); 3] = [
    ("viewer", OperatorRole::Viewer),
    ("helpdesk", OperatorRole::Helpdesk),
    ("administrator", OperatorRole::Administrator),
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// As a new operator: write operator.key unless it exists, and print its public half.
    CreateKey,
    /// Add an operator, or change the role of one, and write the files that the operator needs.
    Add {
        /// The name in the audit trail.
        name: String,
        /// What the operator may do.
        #[arg(long, ignore_case = true, value_parser = build_role_parser())]
        role: OperatorRole,
        /// What the operator's `nestgate operators create-key` has printed.
        #[arg(long)]
        key: PublicKey,
        /// The directory to create.
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
    /// List the operators.
    List {
        /// Print JSON, with the removed keys.
        #[arg(long)]
        json: bool,
    },
    /// Remove an operator. An administrator's removal replaces the policy key and etcd's credentials.
    Remove {
        name: String,
        /// The directory to create for etcd's new credentials.
        #[arg(long, value_name = "DIRECTORY", default_value = "renewed")]
        output: PathBuf,
    },
}

fn build_role_parser() -> impl TypedValueParser<Value = OperatorRole> {
    PossibleValuesParser::new(ROLES.map(|(name, _)| name)).try_map(|text| {
        let role = ROLES.iter().find(|(name, _)| name.eq_ignore_ascii_case(&text));
        role.map(|(_, role)| *role).context("unknown role")
    })
}

pub(super) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let open_operator = || Operator::open(&arguments.operator);
    match arguments.command {
        Command::CreateKey => {
            let path = Path::new(KEY_FILE_NAME);
            if !path.exists() {
                write_private_file(path, &SigningKey::from_seed(generate_seed()).to_base64())?;
            }
            print_line(read_key_file::<SigningKey>(path)?.derive_public_key())
        }
        Command::Add { name, role, key, output } => {
            add_operator(&open_operator()?, &name, role, key, &output)
        }
        Command::List { json } => list_operators(&open_operator()?, json),
        Command::Remove { name, output } => remove_operator(&open_operator()?, &name, &output),
    }
}

fn add_operator(
    operator: &Operator,
    name: &str,
    role: OperatorRole,
    key: PublicKey,
    output_directory: &Path,
) -> anyhow::Result<()> {
    let (Operator { config, store }, own_key) = (operator, operator.read_signing_key()?);
    operator.read_policy()?;
    let path = output_directory.display();
    // It gets secrets. A directory that cannot be created must leave the operators unchanged.
    let result = fs::DirBuilder::new().mode(0o700).create(output_directory);
    result.with_context(|| format!("cannot create the directory {path}"))?;
    let add_and_write = || {
        store.set_operator(&own_key, name, key, role)?;
        let finish_addition = || {
            let version = store.publish_operators(&own_key)?;
            if let Some(source) = &config.metrics_token_file {
                let token: String = read_key_file(source)?;
                write_private_file(&output_directory.join(METRICS_TOKEN_FILE_NAME), &token)?;
            }
            let config = OperatorConfig {
                signing_key_file: KEY_FILE_NAME.into(),
                metrics_token_file: config
                    .metrics_token_file
                    .as_ref()
                    .map(|_| METRICS_TOKEN_FILE_NAME.into()),
                store: config.store.grant_access(&key, role, output_directory)?,
                ..config.clone()
            };
            config.save(&output_directory.join(DEFAULT_CONFIG_NAME)).map(|()| version)
        };
        finish_addition().context("the operator is added; repeat the command to finish")
    };
    let version = add_and_write().inspect_err(|_| _ = fs::remove_dir_all(output_directory))?;
    print_line(format_args!(
        "pushed version {version}; {name} has the role {role}\n\
         Give the content of {path} to {name}, to put beside {KEY_FILE_NAME}."
    ))?;
    match &config.store {
        StoreConfig::Etcd(_) if !config.store.has_own_credentials()? => {
            eprintln!(
                "notice: add this operator's certificates for your etcd to {path}/etcd/client"
            );
        }
        StoreConfig::Directory(_) if role != OperatorRole::Administrator => {
            eprintln!(
                "notice: give this operator an account that can read the store's directory, and not write it"
            );
        }
        _ => {}
    }
    Ok(())
}

fn list_operators(operator: &Operator, json: bool) -> anyhow::Result<()> {
    let operators = operator.store.read_operators()?.0.into_iter();
    let mut entries = Vec::from_iter(operators.map(|it| (it.name, it.role, it.key.to_string())));
    if entries.is_empty() {
        let key = operator.read_current_key()?.to_string();
        entries.push((FIRST_ADMINISTRATOR.to_owned(), Some(OperatorRole::Administrator), key));
    }
    let entries = entries.into_iter();
    if json {
        let entries =
            entries.map(|(name, role, key)| json!({ "name": name, "role": role, "key": key }));
        return print_line(entries.collect::<serde_json::Value>());
    }
    let rows = entries.filter_map(|(name, role, key)| Some([name, role?.to_string(), key]));
    print_line(format_table("NAME|ROLE|KEY", rows))
}

fn remove_operator(operator: &Operator, name: &str, output_directory: &Path) -> anyhow::Result<()> {
    let (Operator { config, store }, own_key) = (operator, operator.read_signing_key()?);
    operator.read_policy()?;
    let mut entries = store.read_operators()?.0;
    entries.retain(|entry| is_same_name(&entry.name, name));
    // This also copies the operator's records, which nobody else might have after a restore.
    let trail = store.read_audit_trail(&[]).inspect_err(|error| eprintln!("warning: {error:#}"));
    let was_administrator = entries.iter().any(|it| it.role == Some(OperatorRole::Administrator))
        || trail.is_ok_and(|it| it.has_removal_without_renewal(name));
    let needs_renewal = was_administrator && config.store.has_own_credentials()?;
    let path = output_directory.display();
    ensure!(
        !needs_renewal || !output_directory.exists(),
        "{path} exists; name another directory for the store's new credentials with --output"
    );
    store.remove_operator(&own_key, name)?;
    let finish_removal = || {
        let version = store.publish_operators(&own_key)?;
        entries
            .iter()
            .try_for_each(|entry| config.store.revoke_access(&entry.key))
            .map(|()| version)
    };
    let version = finish_removal()
        .context("the operator is removed, but shops do not know yet; repeat the command")?;
    print_line(format_args!("pushed version {version}; removed {name}"))?;
    if was_administrator {
        print_line(format_args!("the policy key is now {}", operator.read_current_key()?))?;
    }
    if config.metrics_token_file.is_some() {
        eprintln!(
            "notice: this operator can read the hubs' status until you replace metrics.token"
        );
    }
    if needs_renewal {
        renew_credentials(operator, output_directory).context(
            "the operator still has the store's credentials; run `nestgate store renew-credentials`",
        )?;
    } else if !config.store.has_own_credentials()? {
        eprintln!("notice: also end this operator's access to the store");
    }
    Ok(())
}
