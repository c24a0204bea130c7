//! `nestgate policy status`.

use std::collections::HashSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use nestgate_node::HealthLevel;
use nestgate_wire::Role;
use serde_json::json;

use super::Operator;
use crate::output::{format_table, print_line};
use crate::status::list_shops;
use crate::status::sampler::{GroupFilter, Sampler};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two requests to the hubs for the shops that are offline.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The most lagging gateways that the table names. The JSON form has all of them.
const MAX_LISTED_GATEWAYS: usize = 20;

#[derive(clap::Args)]
pub(super) struct StatusArguments {
    /// Wait this long (such as 10s) for all of them. The exit status is 1 on timeout.
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse_duration)]
    wait: Option<Duration>,
    /// Count the shops that reach no hub as offline instead of lagging, and do not wait for them.
    #[arg(long)]
    skip_offline: bool,
    #[command(flatten)]
    groups: GroupFilter,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Acknowledged,
    Lagging,
    Offline,
}

pub(super) fn print_status(
    operator: &Operator,
    arguments: &StatusArguments,
) -> anyhow::Result<ExitCode> {
    let start = Instant::now();
    let has_timed_out = || start.elapsed() >= arguments.wait.unwrap_or_default();
    let signed = retry_read(has_timed_out, || operator.store.read_policy())?;
    let policy = operator.verify_policy(&signed)?;
    let version = policy.version();
    let roster = retry_read(has_timed_out, || operator.store.read_inventory())?.build_roster()?;
    let shops = arguments.groups.select_shops(&roster)?;
    let gateways: Vec<(Role, &String)> = (policy.hubs().iter().map(|hub| (Role::Hub, &hub.name)))
        .chain(policy.connectors().iter().map(|connector| (Role::Connector, &connector.name)))
        .chain(shops.iter().map(|shop| (Role::Shop, &shop.name)))
        .collect();
    let create_sampler =
        || retry_read(has_timed_out, || Sampler::for_fleet(&operator.config, None));
    let sampler = arguments.skip_offline.then(create_sampler).transpose()?;
    let (mut offline_names, mut errors) = (HashSet::new(), Vec::new());
    let mut sample_at = start;
    let (acknowledgements, states) = loop {
        let acknowledgements =
            retry_read(has_timed_out, || operator.store.read_acknowledgements(&roster))?;
        if let Some(sampler) = sampler.as_ref().filter(|_| Instant::now() >= sample_at) {
            let sample = sampler.take_sample();
            let shops = list_shops(&sample).into_iter();
            let offline = shops.filter(|shop| shop.level == Some(HealthLevel::Offline));
            offline_names = offline.map(|shop| shop.name.to_owned()).collect();
            (errors, sample_at) = (sample.errors, Instant::now() + SAMPLE_INTERVAL);
        }
        let get_state = |&(_, name): &(Role, &String)| match acknowledgements.get(name) {
            Some(acknowledged) if *acknowledged >= version => State::Acknowledged,
            _ if offline_names.contains(name) => State::Offline,
            _ => State::Lagging,
        };
        let states: Vec<_> = gateways.iter().map(get_state).collect();
        if !states.contains(&State::Lagging) || has_timed_out() {
            break (acknowledgements, states);
        }
        std::thread::sleep(POLL_INTERVAL);
    };
    for error in errors {
        eprintln!("warning: shops on this hub cannot be told from offline ones: {error:#}");
    }
    let select = |expected| gateways.iter().zip(&states).filter(move |(_, it)| **it == expected);
    let lagging_count = select(State::Lagging).count();
    if arguments.json {
        let entries = gateways.iter().zip(&states).map(|((role, name), state)| {
            let acknowledged = acknowledgements.get(*name);
            json!({ "name": name, "role": role, "acknowledged": acknowledged, "state": state })
        });
        let gateways: Vec<_> = entries.collect();
        print_line(json!({ "version": version, "lagging": lagging_count, "gateways": gateways }))?;
    } else {
        let staged = signed.get_metadata().filter(|metadata| metadata.stage.is_some());
        let note = staged.map(|metadata| format!(" ({})", metadata.description));
        print_line(format_args!("current version: {version}{}", note.unwrap_or_default()))?;
        let rows = Role::ALL.map(|role| {
            let count = |state| select(state).filter(|((listed, _), _)| *listed == role).count();
            let [acknowledged, lagging] = [State::Acknowledged, State::Lagging].map(count);
            [role.to_string(), acknowledged.to_string(), lagging.to_string()]
        });
        print_line(format_table("ROLE|ACKNOWLEDGED|LAGGING", rows))?;
        for ((role, name), _) in select(State::Lagging).take(MAX_LISTED_GATEWAYS) {
            let version = acknowledgements.get(*name).map_or("none".to_owned(), |v| v.to_string());
            print_line(format_args!("lagging: {role} {name} (acknowledged: {version})"))?;
        }
        if lagging_count > MAX_LISTED_GATEWAYS {
            print_line(format_args!("and {} more", lagging_count - MAX_LISTED_GATEWAYS))?;
        }
        if arguments.skip_offline {
            print_line(format_args!("offline shops left out: {}", select(State::Offline).count()))?;
        }
    }
    Ok(ExitCode::from(u8::from(arguments.wait.is_some() && lagging_count > 0)))
}

/// Repeats a failed `read` of the store until `has_timed_out`.
pub(super) fn retry_read<T>(
    has_timed_out: impl Fn() -> bool,
    read: impl Fn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    loop {
        match read() {
            Err(_) if !has_timed_out() => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}
