//! `nestgate audit`.

use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nestgate_control::store::{AuditEntry, FieldChange};
use nestgate_runtime::admin::fetch_audit_evidence;

use super::{Operator, OperatorArguments};
use crate::output::print_line;
use crate::status::sampler::Sampler;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    /// Show only the records and the problems of this period, such as 90days.
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse_duration)]
    since: Option<Duration>,
    /// First write the records that the store has lost, from this administrator's copy.
    #[arg(long)]
    repair: bool,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub(super) fn run_command(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let operator = Operator::open(&arguments.operator)?;
    if arguments.repair {
        let count = operator.store.repair_audit_trail(&operator.read_signing_key()?)?;
        eprintln!("records that were written again: {count}");
    }
    let mut trail = operator.store.read_audit_trail(&collect_evidence(&operator))?;
    if let Some(since) = arguments.since {
        let start = SystemTime::now().duration_since(UNIX_EPOCH)?.saturating_sub(since);
        trail.records.retain(|it| Duration::from_millis(it.time_ms) >= start);
        trail.problems.retain(|it| Duration::from_millis(it.time_ms) >= start);
    }
    if arguments.json {
        print_line(serde_json::to_string(&trail)?)?;
    } else {
        trail.records.iter().try_for_each(|record| print_line(format_record(record)))?;
        trail.problems.iter().for_each(|it| eprintln!("problem: {}", escape_text(&it.message)));
    }
    Ok(ExitCode::from(u8::from(!trail.problems.is_empty())))
}

/// The keys of the records that the hubs' disks name, each with its hub.
fn collect_evidence(operator: &Operator) -> Vec<(String, String)> {
    let results = match Sampler::for_fleet(&operator.config, None) {
        Ok(hubs) => hubs.query_hubs(|hub, token| {
            let keys = fetch_audit_evidence(hub, token)?.into_iter();
            Ok(Vec::from_iter(keys.map(|key| (key, format!("the hub at {hub}")))))
        }),
        Err(error) => vec![Err(error)],
    };
    let print_warning =
        |error: &anyhow::Error| eprintln!("warning: a hub's evidence is not checked: {error:#}");
    results.into_iter().filter_map(|it| it.inspect_err(print_warning).ok()).flatten().collect()
}

fn format_record(
    AuditEntry { time, operator, action, is_confirmed, changes, .. }: &AuditEntry,
) -> String {
    let note = if *is_confirmed { "" } else { "  (unconfirmed)" };
    let mut lines = vec![format!("{time}  {operator}  {action}{note}")];
    for change in changes {
        let subject = format!("{} {}", change.kind, change.name);
        lines.extend(change.fields.iter().map(|FieldChange { field, before, after }| {
            let [before, after] = [before, after]
                .map(|it| it.as_deref().map_or("-", |it| it.strip_suffix('\n').unwrap_or(it)));
            format!("    {}: {field}: {before} -> {after}", subject.trim_end())
        }));
    }
    Vec::from_iter(lines.iter().map(|line| escape_text(line))).join("\n")
}

/// Operators and hubs write parts of `text`, and must neither add lines nor control the terminal.
fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    for letter in text.chars() {
        match letter.is_control() {
            true => escaped.extend(letter.escape_default()),
            false => escaped.push(letter),
        }
    }
    escaped
}
