//! `nestgate status`, `history`, `web`, `drain` and `doctor`.

mod fleet;
mod history;
mod labels;
mod load;
mod render;
pub(crate) mod sampler;
mod web;

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use nestgate_control::config::{ConfigFile, GatewayConfig, OperatorConfig};
use nestgate_control::store::build_label_name;
use nestgate_policy::HubAddress;
use nestgate_runtime::admin::{Snapshot, read_token, request_drain};
use nestgate_runtime::doctor::{Finding, Severity, check_host};
use nestgate_wire::Role;

pub(crate) use self::fleet::{ShopStatus, list_shops};
use self::sampler::{GroupFilter, Sample, Sampler, Target};
use crate::output::print_line;

/// The time between the samples of `--watch`.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the two samples from which a single table derives rates.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// Clears a terminal, and moves its cursor to the top.
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show the paths, traffic and policy versions of one gateway, or of the fleet through its hubs.
    ///
    /// The exit status is 1 if some gateways did not answer, and 2 if none did.
    Status(StatusArguments),
    /// Show what happened to one shop: outages, calls and changes of health, from all hubs.
    ///
    /// The exit status is 1 if some hubs did not answer, and 2 if none did.
    History(history::HistoryArguments),
    /// Serve read-only web pages with the sites, the worst shops, and each shop's links, calls and events.
    Web(web::WebArguments),
    /// Move the work of a local gateway elsewhere, and wait until it has exited.
    Drain {
        /// The gateway's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check whether this host can run a gateway. The exit status is 1 if it cannot.
    Doctor {
        /// The gateway's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(Default, clap::Args)]
#[command(group = clap::ArgGroup::new("gateways").required(true).multiple(true))]
pub(crate) struct StatusArguments {
    /// The configuration files of gateways on this host.
    #[arg(long, value_name = "FILE", num_args = 1.., group = "gateways")]
    config: Vec<PathBuf>,
    /// The `metrics_address` of gateways on other hosts.
    #[arg(long, value_name = "ADDRESS", num_args = 1.., group = "gateways")]
    remote: Vec<HubAddress>,
    /// The operator's configuration file: ask every hub in the policy, at its connector address.
    #[arg(long, value_name = "FILE", group = "gateways")]
    fleet: Option<PathBuf>,
    /// The port of the hubs' `metrics_address`, for --fleet. Default: each hub's `metrics_port`.
    #[arg(long)]
    port: Option<u16>,
    /// The file with the remote gateways' `metrics_token_file` token.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// List every peer of the hubs, instead of those with a fault.
    #[arg(long)]
    all: bool,
    /// List only this peer of the hubs.
    #[arg(long, value_name = "NAME")]
    peer: Option<String>,
    /// List only the COUNT shops whose traffic fares worst.
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["all", "peer"])]
    worst: Option<usize>,
    #[command(flatten)]
    groups: GroupFilter,
    /// Select only the shops with this label, such as region=North or carrier=Telia. Repeatable.
    #[arg(long, value_name = "NAME=VALUE", value_parser = labels::parse_selector)]
    label: Vec<(String, String)>,
    /// Count the shops and uplinks for each value of this label, or of `group`. Default: carrier.
    #[arg(long, value_name = "LABEL", value_parser = |text: &str| anyhow::Ok(build_label_name(text)))]
    by: Option<String>,
    /// Refresh every second.
    #[arg(long)]
    watch: bool,
    /// Print one JSON array per sample, with an element per gateway, with --worst, --group or --label per
    /// shop, or with --by per value.
    #[arg(long)]
    json: bool,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Status(arguments) => show_status(&arguments),
        Command::History(arguments) => history::print_history(&arguments),
        Command::Web(arguments) => web::serve_pages(&arguments),
        Command::Drain { config } => {
            let gateway = GatewayConfig::load(&config)?;
            let drain = request_drain(&gateway.get_admin_socket())?;
            let (name, timeout_s) = (&gateway.name, gateway.drain_timeout_s);
            print_line(format!("draining {name} for at most {timeout_s} s"))?;
            drain.wait_for_exit()?;
            print_line(format!("{name} has stopped"))?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Doctor { config } => {
            let mut has_error = false;
            let findings = check_host(&config).unwrap_or_else(|error| {
                let (subject, severity) = ("configuration".to_owned(), Severity::Error);
                vec![Finding { subject, severity, result: Err(error) }]
            });
            for finding in findings {
                let subject = finding.subject;
                print_line(match (finding.result, finding.severity) {
                    (Ok(()), _) => format!("ok       {subject}"),
                    (Err(error), Severity::Warning) => format!("warning  {subject}: {error:#}"),
                    (Err(error), Severity::Error) => {
                        has_error = true;
                        format!("error    {subject}: {error:#}")
                    }
                })?;
            }
            Ok(ExitCode::from(u8::from(has_error)))
        }
    }
}

fn show_status(arguments: &StatusArguments) -> anyhow::Result<ExitCode> {
    let sampler = create_sampler(arguments)?;
    let mut sample = sampler.take_sample();
    let mut previous = None;
    let has_rates = |snapshot: &Snapshot| snapshot.workers.iter().any(|w| w.role != Role::Hub);
    if !arguments.json && sample.snapshots.iter().any(has_rates) {
        thread::sleep(RATE_INTERVAL);
        previous = Some(std::mem::replace(&mut sample, sampler.take_sample()));
    }
    loop {
        let has_selection = arguments.worst.is_some()
            || !arguments.groups.names.is_empty()
            || !arguments.label.is_empty();
        let text = if let Some(name) = arguments.by.as_ref().filter(|_| arguments.json) {
            let shops = fleet::select_shops(&sample, arguments);
            serde_json::to_string(&labels::summarize_by_label(&shops, name))? + "\n"
        } else if arguments.json && has_selection {
            let shops = fleet::select_shops(&sample, arguments);
            let count = arguments.worst.unwrap_or(usize::MAX);
            serde_json::to_string(&shops[..count.min(shops.len())])? + "\n"
        } else if arguments.json {
            serde_json::to_string(&sample.snapshots)? + "\n"
        } else {
            let is_redrawn = arguments.watch && io::stdout().is_terminal();
            let prefix = if is_redrawn { CLEAR_SCREEN } else { "" };
            format!("{prefix}{}", render::render_sample(&sample, previous.as_ref(), arguments))
        };
        match io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                return Ok(ExitCode::SUCCESS);
            }
            result => result?,
        }
        sample.errors.iter().for_each(|error| eprintln!("error: {error:#}"));
        if !arguments.watch {
            let status =
                u8::from(!sample.errors.is_empty()) + u8::from(sample.snapshots.is_empty());
            return Ok(ExitCode::from(status));
        }
        thread::sleep(WATCH_INTERVAL);
        previous = Some(std::mem::replace(&mut sample, sampler.take_sample()));
    }
}

/// Prints one gateway's snapshot as `status` does. The tables take two, for their rates.
pub(crate) fn print_snapshots(
    mut fetch_snapshot: impl FnMut() -> anyhow::Result<Snapshot>,
    is_json: bool,
) -> anyhow::Result<ExitCode> {
    let mut take_sample = || {
        let (snapshots, errors) = (vec![fetch_snapshot()?], Vec::new());
        anyhow::Ok(Sample { time: Instant::now(), snapshots, errors, fleet: Default::default() })
    };
    let previous = take_sample()?;
    if is_json {
        print_line(serde_json::to_string(&previous.snapshots)?)?;
    } else {
        thread::sleep(RATE_INTERVAL);
        let arguments = StatusArguments::default();
        print_line(render::render_sample(&take_sample()?, Some(&previous), &arguments).trim_end())?;
    }
    Ok(ExitCode::SUCCESS)
}

fn create_sampler(arguments: &StatusArguments) -> anyhow::Result<Sampler> {
    let mut sampler = match &arguments.fleet {
        Some(path) => Sampler::for_fleet(&OperatorConfig::load(path)?, arguments.port)?,
        None => Sampler::default(),
    };
    let has_inventory = arguments.fleet.is_some();
    ensure!(has_inventory || arguments.groups.names.is_empty(), "--group needs --fleet");
    arguments.groups.select_shops(&sampler.fleet.roster)?;
    sampler.targets.extend(arguments.remote.iter().cloned().map(Target::Remote));
    for path in &arguments.config {
        sampler.targets.push(Target::Local(GatewayConfig::load(path)?.get_admin_socket()));
    }
    if let Some(path) = &arguments.token_file {
        sampler.token = Some(read_token(path)?);
    }
    if !has_inventory && (arguments.by.is_some() || !arguments.label.is_empty()) {
        sampler.fetch_listings()?;
    }
    arguments.by.iter().try_for_each(|name| labels::check_label(&sampler.fleet, name, None))?;
    for (name, value) in &arguments.label {
        labels::check_label(&sampler.fleet, name, Some(value))?;
    }
    Ok(sampler)
}
