//! The commands that create a deployment and change its policy, shops and store.

mod acknowledgements;
mod audit;
mod diagnose;
mod enroll;
mod explain;
mod gateway_changes;
mod init;
mod operators;
mod policy;
mod rehearsal;
mod rollout;
mod rotation;
mod shop_arguments;
mod shop_import;
mod shops;
mod site_explanation;
mod store;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use nestgate_control::config::{ConfigFile, OperatorConfig, read_key_file, read_text_file};
use nestgate_control::store::{RequestOutcome, Store};
use nestgate_policy::{OperatorRole, Policy, SignedPolicy, SigningKey, VerifyingKey};
use nestgate_runtime::admin::submit_audit_request;
use nestgate_wire::PolicyVersion;

use crate::output::join_items;
use crate::status::sampler::{Sampler, Target};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write the keys, configuration files, policy and store of a new deployment.
    Init(init::InitArguments),
    /// Write the directory of a new hub or connector, and print its policy entry.
    Provision(init::ProvisionArguments),
    /// Validate, compare, push and roll back policies.
    Policy(policy::Arguments),
    /// Import, list and revoke shops, and issue enrollment tokens.
    Shops(shops::Arguments),
    /// Add, list and remove operators.
    Operators(operators::Arguments),
    /// List every change and remote capture. The exit status is 1 if a record is changed or missing.
    Audit(audit::Arguments),
    /// On a shop's device: create its key, register it with a token, and write its configuration.
    Enroll(enroll::Arguments),
    /// Say which service, rule, class and links a flow gets, and why.
    Explain(explain::Arguments),
    /// Get a shop's own status, test its uplinks or capture headers on its LAN, through its hubs.
    Diagnose(diagnose::Arguments),
    /// Run and repair the members of an etcd store.
    #[command(subcommand)]
    Store(store::Command),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let result = match command {
        Command::Policy(arguments) => return policy::run_command(arguments),
        Command::Explain(arguments) => return explain::explain_flow(&arguments),
        Command::Diagnose(arguments) => return diagnose::run_command(arguments),
        Command::Audit(arguments) => return audit::run_command(&arguments),
        Command::Operators(arguments) => operators::run_command(arguments),
        Command::Init(arguments) => init::create_deployment(&arguments),
        Command::Provision(arguments) => init::provision_gateway(&arguments),
        Command::Shops(arguments) => shops::run_command(arguments),
        Command::Enroll(arguments) => enroll::enroll_shop(&arguments),
        Command::Store(command) => store::run_command(command),
    };
    result.map(|()| ExitCode::SUCCESS)
}

#[derive(clap::Args)]
pub(crate) struct OperatorArguments {
    /// The operator's configuration file.
    #[arg(long, global = true, value_name = "FILE", default_value = rehearsal::DEFAULT_CONFIG_NAME)]
    config: PathBuf,
}

/// The operator's configuration, and the store that it names.
struct Operator {
    config: OperatorConfig,
    store: Store,
}

impl Operator {
    fn open(arguments: &OperatorArguments) -> anyhow::Result<Self> {
        let config = OperatorConfig::load(&arguments.config)?;
        Ok(Self { store: Store::open_as_operator(&config)?, config })
    }

    fn read_signing_key(&self) -> anyhow::Result<SigningKey> {
        rehearsal::reject_rehearsal(&self.config, &self.store)?;
        let key_file = &self.config.signing_key_file;
        let key: SigningKey = read_key_file(key_file)?;
        // An interrupted rotation has retired the key, and left its successor beside it.
        let next_file = self.get_next_key_file();
        if next_file.exists() && !self.is_current_key(&key) {
            let next_key = read_key_file(&next_file)?;
            if self.is_current_key(&next_key) {
                return Ok(next_key);
            }
        }
        let public_key = key.derive_verifying_key();
        ensure!(
            public_key == self.config.policy_key
                || !self.store.read_operators()?.0.is_empty()
                || public_key == self.read_current_key()?,
            "{} is not the secret key of `policy_key`",
            key_file.display()
        );
        Ok(key)
    }

    fn is_current_key(&self, key: &SigningKey) -> bool {
        self.store.identify_operator(key, OperatorRole::Viewer).is_ok()
    }

    /// Where `policy rotate-key` keeps the new key until it has finished.
    fn get_next_key_file(&self) -> PathBuf {
        let key_file = &self.config.signing_key_file;
        key_file.canonicalize().unwrap_or_else(|_| key_file.clone()).with_added_extension("next")
    }

    /// `policy_key`, or its last successor.
    fn read_current_key(&self) -> anyhow::Result<VerifyingKey> {
        Ok(self.store.read_key_chain()?.find_signer(self.config.policy_key))
    }

    fn read_policy(&self) -> anyhow::Result<Policy> {
        self.verify_policy(&self.store.read_policy()?)
    }

    fn verify_policy(&self, signed: &SignedPolicy) -> anyhow::Result<Policy> {
        let mut policy = signed.verify(&self.config.policy_key);
        // Versions from before a rotation have the signature of a retired key.
        if policy.is_err()
            && let Some(key) = self.store.read_key_chain()?.list_retired_keys().first()
        {
            policy = signed.verify(key);
        }
        policy.with_context(|| format!("policy version {} in the store", signed.version()))
    }
}

/// Reads a policy file, and makes every check that a gateway would, the size limit included.
fn read_policy_file(path: &Path) -> anyhow::Result<(String, Policy)> {
    let text = read_text_file(path)?.replace("\r\n", "\n");
    let key = SigningKey::from_seed([0; 32]);
    let signed = SignedPolicy::sign(&key, PolicyVersion::default(), &text);
    let policy = signed.verify(&key.derive_verifying_key());
    Ok((text, policy.with_context(|| path.display().to_string())?))
}

/// Gives a helpdesk operator's signed `request` to the first of `hubs` that accepts it.
fn submit_request(hubs: &Sampler, request: &[u8]) -> anyhow::Result<RequestOutcome> {
    let mut causes = Vec::new();
    for target in &hubs.targets {
        let Target::Remote(address) = target else { continue };
        match submit_audit_request(address, hubs.token.as_deref(), request) {
            Ok(outcome) => return Ok(outcome),
            Err(error) => causes.push(format!("{error:#}")),
        }
    }
    anyhow::bail!("no hub has recorded the request ({})", join_items(causes, "; "))
}
