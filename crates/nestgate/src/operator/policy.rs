//! `nestgate policy`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use nestgate_control::store::{PushOptions, StaleVersion};
use nestgate_policy::{Policy, SignedPolicy, is_same_name, normalize_name};
use nestgate_wire::{Class, LinkKind, PolicyVersion};
use serde_json::json;

use super::acknowledgements::{StatusArguments, print_status};
use super::gateway_changes::{describe_gateway_changes, keep_current_gateways};
use super::rollout::{
    RolloutArguments, abort_version, get_next_version, get_stage, promote_version, stage_policy,
};
use super::{Operator, OperatorArguments, read_policy_file};
use crate::output::{format_table, join_items, print_line};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check a policy file. It needs no store.
    Validate { file: PathBuf },
    /// Compare the current policy with a file. The exit status is 1 if they differ.
    Diff { file: PathBuf },
    /// Print the text of the current or an earlier version.
    Show {
        version: Option<u64>,
        /// Print the text that the selected shops of a staged version use.
        #[arg(long)]
        candidate: bool,
    },
    /// List the latest versions, newest first.
    History {
        /// How many versions to list.
        #[arg(long, value_name = "COUNT", default_value_t = 20)]
        limit: usize,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Number, sign and commit a policy file.
    Push {
        file: PathBuf,
        /// The number to assign (default: the next). The exit status is 1 if it is stale.
        #[arg(long, value_name = "NUMBER")]
        version: Option<u64>,
        /// Make a restored store serve again. NUMBER is the highest version ever pushed.
        #[arg(long, value_name = "NUMBER")]
        after_restore: Option<u64>,
        /// Push even if no current hub remains.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        rollout: RolloutArguments,
    },
    /// Give the candidate of the staged version to every shop.
    Promote,
    /// Push the rules of an earlier version under the next number, with the current hubs and connectors.
    Rollback {
        /// The earlier version. Without it, the staged version is withdrawn.
        version: Option<u64>,
        /// Also return to that version's hubs and connectors, and trust their keys again.
        #[arg(long, requires = "version")]
        restore_gateways: bool,
        /// Push even if no current hub remains.
        #[arg(long)]
        force: bool,
    },
    /// Replace the signing key. Gateways learn the new one with the next version, and then refuse the old.
    RotateKey,
    /// Show which gateways have acknowledged the current version.
    Status(StatusArguments),
}

pub(super) fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let is_rotation = matches!(arguments.command, Command::RotateKey);
    match dispatch_command(arguments) {
        Err(error) if error.is::<StaleVersion>() && !is_rotation => {
            eprintln!("refused: {error:#}");
            Ok(ExitCode::FAILURE)
        }
        result => result,
    }
}

fn dispatch_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let open_operator = || Operator::open(&arguments.operator);
    match arguments.command {
        Command::Validate { file } => validate_file(&file),
        Command::Diff { file } => print_difference(&open_operator()?, &file),
        Command::Show { version, candidate: true } => {
            let operator = open_operator()?;
            let signed = read_version(&operator, version)?;
            operator.verify_policy(&signed)?;
            print_line(get_stage(&signed)?.text.trim_end())?;
            Ok(ExitCode::SUCCESS)
        }
        Command::History { limit, json } => print_history(&open_operator()?, limit, json),
        Command::Promote => {
            let operator = open_operator()?;
            promote_version(&operator, &operator.store.read_policy()?)
        }
        Command::Rollback { version: None, .. } => {
            let operator = open_operator()?;
            abort_version(&operator, &operator.store.read_policy()?, "")
        }
        Command::Show { version, candidate: false } => {
            print_line(read_version_text(&open_operator()?, version)?.1.trim_end())?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Push { file, version, after_restore, force, rollout } => {
            let (text, policy) = read_policy_file(&file)?;
            if rollout.is_staged() {
                warn_about_denied_classes(&policy);
                let operator = open_operator()?;
                warn_about_unknown_names(&operator, &policy);
                return stage_policy(&operator, &text, version.map(PolicyVersion), &rollout);
            }
            let options = PushOptions {
                version: version.map(PolicyVersion),
                after_restore: after_restore.map(PolicyVersion),
                ..PushOptions::default()
            };
            push_policy(&open_operator()?, &text, &policy, options, force)
        }
        Command::Rollback { version: Some(version), restore_gateways, force } => {
            roll_back_policy(&open_operator()?, version, restore_gateways, force)
        }
        Command::RotateKey => {
            super::rotation::rotate_key(&open_operator()?, &arguments.operator.config)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Status(status) => print_status(&open_operator()?, &status),
    }
}

fn validate_file(file: &Path) -> anyhow::Result<ExitCode> {
    let (_, policy) = read_policy_file(file)?;
    warn_about_denied_classes(&policy);
    let document = policy.document();
    print_line(format_args!(
        "valid: hubs {}, connectors {}, services {}, rules {}, link rules {}",
        document.hubs.len(),
        document.connectors.len(),
        document.services.len(),
        document.rules.len(),
        document.link_rules.len()
    ))?;
    Ok(ExitCode::SUCCESS)
}

fn print_difference(operator: &Operator, file: &Path) -> anyhow::Result<ExitCode> {
    let (text, policy) = read_policy_file(file)?;
    let (current, current_text) = read_version_text(operator, None)?;
    let current_label = format!("version {}", current.version());
    if text == current_text {
        print_line(format_args!("no difference from {current_label}"))?;
        return Ok(ExitCode::SUCCESS);
    }
    let difference = similar::TextDiff::from_lines(&current_text, &text);
    let label = file.display().to_string();
    print_line(difference.unified_diff().header(&current_label, &label).to_string().trim_end())?;
    for change in describe_gateway_changes(operator, &current, &policy)? {
        eprintln!("the file {change}");
    }
    Ok(ExitCode::FAILURE)
}

fn roll_back_policy(
    operator: &Operator,
    version: u64,
    restore_gateways: bool,
    force: bool,
) -> anyhow::Result<ExitCode> {
    let (earlier, earlier_text) = read_version_text(operator, Some(version))?;
    let signed = operator.store.read_policy()?;
    let current = operator.verify_policy(&signed)?;
    let text = match restore_gateways {
        true => earlier_text.clone(),
        false => keep_current_gateways((&earlier, &earlier_text), (&current, signed.get_text()?))?,
    };
    let mut description = format!("the text of version {version}");
    if text != earlier_text {
        description += &format!(", with the gateways of version {}", current.version());
        let changes = describe_gateway_changes(operator, &current, &earlier)?;
        eprintln!("keeping the current hubs and connectors, unlike --restore-gateways, which:");
        changes.iter().for_each(|change| eprintln!("  {change}"));
    }
    // The number makes the push fail if another one has changed the gateways since the read.
    let version = Some(get_next_version(&signed));
    let options = PushOptions { version, description, is_rollback: true, ..PushOptions::default() };
    push_policy(operator, &text, &Policy::parse(current.version(), &text)?, options, force)
}

fn push_policy(
    operator: &Operator,
    text: &str,
    policy: &Policy,
    options: PushOptions,
    force: bool,
) -> anyhow::Result<ExitCode> {
    let key = operator.read_signing_key()?;
    let mut changes = Vec::new();
    let version = operator.store.push_checked_policy(&key, text, options, |current| {
        let current = operator.verify_policy(current)?;
        ensure!(
            force || has_common_hub(&current, policy),
            "no hub of version {} keeps its key and an address, so shops could not fetch this \
             policy; replace the hubs in two pushes, or pass --force",
            current.version()
        );
        changes = describe_gateway_changes(operator, &current, policy)?;
        Ok(())
    })?;
    print_line(format_args!("pushed version {version}"))?;
    changes.iter().try_for_each(|change| print_line(format_args!("  {change}")))?;
    warn_about_denied_classes(policy);
    warn_about_unknown_names(operator, policy);
    Ok(ExitCode::SUCCESS)
}

/// A failure to read the shops must not change the exit status of a push.
fn warn_about_unknown_names(operator: &Operator, policy: &Policy) {
    let shops = operator.store.read_inventory().unwrap_or_default().shops;
    for group in list_groups(policy) {
        if !shops.is_empty() && !shops.iter().any(|shop| is_same_name(&shop.group, group)) {
            eprintln!("warning: no shop is in the group {group:?}");
        }
    }
    let names: BTreeSet<_> = shops.iter().map(|shop| normalize_name(&shop.name)).collect();
    for name in policy.document().uplinks.iter().flat_map(|entry| &entry.shops) {
        if !names.contains(&normalize_name(name)) {
            eprintln!("warning: no shop is named {name:?}");
        }
    }
}

fn print_history(operator: &Operator, limit: usize, json: bool) -> anyhow::Result<ExitCode> {
    let mut versions = vec![operator.store.read_policy()?];
    let earlier = operator.store.list_history()?.into_iter();
    let current_version = versions[0].version();
    // One more version than is listed gives the last one's changes.
    for version in earlier.filter(|version| *version < current_version).take(limit) {
        versions.push(operator.store.read_policy_version(version)?);
    }
    let authors = operator.store.find_authors(&versions)?;
    let (mut rows, mut entries) = (Vec::new(), Vec::new());
    for (index, signed) in versions.iter().enumerate().take(limit) {
        operator.verify_policy(signed)?;
        let previous_text = versions.get(index + 1).map_or(Ok(""), SignedPolicy::get_text)?;
        let stage = get_stage(signed).ok();
        let text = stage.map_or(signed.get_text(), |stage| Ok(&stage.text))?;
        let difference = similar::TextDiff::from_lines(previous_text, text);
        let [added, removed] = [similar::ChangeTag::Insert, similar::ChangeTag::Delete]
            .map(|tag| difference.iter_all_changes().filter(|change| change.tag() == tag).count());
        let metadata = signed.get_metadata();
        let pushed_at = metadata.map(|it| {
            humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(it.pushed_at)).to_string()
        });
        let description = metadata.map_or("", |metadata| &metadata.description);
        let claimed_name = metadata.map(|it| it.pushed_by.as_str()).filter(|name| !name.is_empty());
        let (pushed_by, is_verified) =
            (authors[index].as_deref().or(claimed_name), authors[index].is_some());
        entries.push(json!({
            "version": signed.version(), "pushed_at": pushed_at, "pushed_by": pushed_by,
            "is_verified": is_verified, "staged": stage.is_some(),
            "added_lines": added, "removed_lines": removed, "description": description,
        }));
        let pushed_at = pushed_at.unwrap_or("-".to_owned());
        rows.push([
            signed.version().to_string(),
            pushed_at,
            match pushed_by {
                Some(name) if !is_verified => format!("{name} (unverified)"),
                name => name.unwrap_or("-").to_owned(),
            },
            format!("+{added} -{removed}"),
            description.to_owned(),
        ]);
    }
    match json {
        true => print_line(json!(entries))?,
        false => print_line(format_table("VERSION|PUSHED|BY|LINES|DESCRIPTION", rows))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Reads and verifies a version, by default the current one.
fn read_version_text(
    operator: &Operator,
    version: Option<u64>,
) -> anyhow::Result<(Policy, String)> {
    let signed = read_version(operator, version)?;
    Ok((operator.verify_policy(&signed)?, signed.get_text()?.to_owned()))
}

fn read_version(operator: &Operator, version: Option<u64>) -> anyhow::Result<SignedPolicy> {
    match version {
        Some(version) => operator.store.read_policy_version(PolicyVersion(version)),
        None => operator.store.read_policy(),
    }
}

fn has_common_hub(current: &Policy, next: &Policy) -> bool {
    current.hubs().iter().any(|old| {
        let mut same_key = next.hubs().iter().filter(|new| new.key == old.key);
        same_key.any(|new| new.addresses.iter().any(|address| old.addresses.contains(address)))
    })
}

fn warn_about_denied_classes(policy: &Policy) {
    // No group has an empty name, so it stands for the groups that the policy does not name.
    for group in list_groups(policy).into_iter().chain([""]) {
        let is_denied = |class: &Class| {
            LinkKind::ALL
                .iter()
                .all(|kind| policy.get_link_preference(group, *class, *kind).is_none())
        };
        let classes = join_items(Class::ALL.into_iter().filter(is_denied), ", ");
        match group {
            _ if classes.is_empty() => {}
            "" => eprintln!("warning: every link kind is denied to {classes}"),
            _ => eprintln!("warning: every link kind is denied to {classes} in {group:?}"),
        }
    }
}

fn list_groups(policy: &Policy) -> BTreeSet<&str> {
    let document = policy.document();
    (document.services.iter().flat_map(|service| &service.groups))
        .chain(document.rules.iter().flat_map(|rule| &rule.groups))
        .chain(document.segments.iter().flat_map(|segment| &segment.groups))
        .chain(document.access_rules.iter().flat_map(|rule| &rule.groups))
        .chain(document.breakout_rules.iter().flat_map(|rule| &rule.groups))
        .chain(document.link_rules.iter().flat_map(|rule| &rule.groups))
        .chain(document.site_rules.iter().flat_map(|rule| &rule.groups))
        .chain(document.uplinks.iter().flat_map(|entry| &entry.groups))
        .map(String::as_str)
        .collect()
}
