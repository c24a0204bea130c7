//! `nestgate lab sim`, `nestgate lab fuzz` and `nestgate lab population`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use nestgate::print_line;
use nestgate_lab::fuzz::{self, Family, FuzzOptions};
use nestgate_lab::population;
use nestgate_lab::sim::{self, SimOptions, Stack, StoreModel, TraceOptions};

use super::ScenarioArguments;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a scenario on the real state machines in virtual time. One seed gives one result.
    ///
    /// If NESTGATE_LOG is set, the gateways' logs go to standard error with their virtual times.
    Sim(SimArguments),
    /// Run random scenarios in the simulator, and write each failing one as a scenario file.
    Fuzz(FuzzArguments),
    /// Simulate random shops on realistic links, and evaluate their link load and voice delay.
    Population(PopulationArguments),
}

#[derive(clap::Args)]
pub(crate) struct SimArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Write report.json, report.html, the history and gateways.log there.
    #[arg(long, value_name = "DIR")]
    report_dir: Option<PathBuf>,
    /// Evaluate only the checks with this basis, and the invariants.
    #[arg(long, value_name = "NAME")]
    basis: Option<String>,
    /// The store: `file` stands outside the hubs' failure domains, `etcd` runs inside them.
    #[arg(long, value_name = "file|etcd", default_value = "file")]
    store: StoreModel,
    /// The gateways under test.
    #[arg(long, value_name = "NAME", default_value = "coupled", value_parser = Stack::find)]
    stack: Stack,
    /// The number of threads. It has no effect on the result.
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Write the estimates, rates and true state of each path to this CSV file.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// The indices of the traced shops.
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',', default_value = "0")]
    trace_shops: Vec<usize>,
    /// The time between samples of the trace.
    #[arg(long, value_name = "MS", default_value_t = 100)]
    trace_interval_ms: u64,
    /// Log only these gateways, such as shop-0,hub-1,connector-0.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    log_gateways: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct FuzzArguments {
    /// The first seed.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, value_name = "N", default_value_t = 100)]
    count: u64,
    /// Run only this family of scenarios; by default both, for each seed.
    #[arg(long, value_name = "mixed|overlap|sites", value_parser = Family::find)]
    family: Option<Family>,
    /// The number of simulations at the same time; by default one per core.
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
    /// Where failing scenarios are written.
    #[arg(long, value_name = "DIR", default_value = "fuzz-failures")]
    output_dir: PathBuf,
    /// Write failing scenarios as drawn, without reducing them.
    #[arg(long)]
    no_minimize: bool,
    /// The gateways under test.
    #[arg(long, value_name = "NAME", default_value = "coupled", value_parser = Stack::find)]
    stack: Stack,
}

#[derive(clap::Args)]
pub(crate) struct PopulationArguments {
    /// The seed of the first shop.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u32,
    /// The number of shops, which have consecutive seeds.
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    count: u32,
    /// Write the scenario of each shop that misses a criterion there.
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Sim(arguments) => run_simulation(arguments),
        Command::Fuzz(arguments) => run_fuzzer(arguments),
        Command::Population(arguments) => run_population(arguments),
    }
}

fn run_simulation(arguments: SimArguments) -> anyhow::Result<ExitCode> {
    let plan = arguments.scenario.load_plan()?;
    let log_path = arguments.report_dir.as_ref().map(|directory| directory.join("gateways.log"));
    let log_filter = std::env::var("NESTGATE_LOG").ok();
    let options = SimOptions {
        stack: arguments.stack,
        store: arguments.store,
        thread_count: arguments.threads,
        trace: arguments.trace.map(|path| TraceOptions {
            path,
            shops: arguments.trace_shops,
            interval: Duration::from_millis(arguments.trace_interval_ms),
        }),
        log_filter: log_filter.or(log_path.as_ref().map(|_| "info".to_owned())),
        log_gateways: arguments.log_gateways,
        log_path,
    };
    let duration_s = plan.scenario.run.duration_s;
    let report_progress = |time_s| show_progress(&format!("{time_s:.0} s of {duration_s} s"));
    let report = sim::evaluate_simulation(
        plan,
        &options,
        arguments.basis,
        arguments.report_dir,
        &report_progress,
    )?;
    show_progress("");
    print_line(&report)?;
    Ok(report.exit_status.into())
}

fn run_fuzzer(arguments: FuzzArguments) -> anyhow::Result<ExitCode> {
    let end_seed = arguments.seed.checked_add(arguments.count).filter(|&end| end <= 1 << 63);
    let options = FuzzOptions {
        stack: arguments.stack,
        families: arguments.family.map_or(Family::ALL.to_vec(), |family| vec![family]),
        seeds: arguments.seed..end_seed.context("--seed plus --count must not exceed 2^63")?,
        job_count: arguments.jobs.unwrap_or(std::thread::available_parallelism()?.get()),
        minimize: !arguments.no_minimize,
        output_directory: arguments.output_dir,
    };
    let (mut run_count, mut failure_count) = (0, 0);
    fuzz::run_seeds(&options, |failures| {
        run_count += 1;
        failure_count += u64::from(!failures.is_empty());
        for failure in failures {
            show_progress("");
            let path = failure.path.display();
            // The last line repeats a write error.
            _ = print_line(format!("{path} --store {}: {}", failure.store, failure.verdict));
        }
        show_progress(&format!("{run_count} of {} seeds", arguments.count));
    })?;
    show_progress("");
    print_line(format!("{failure_count} of {run_count} seeds failed"))?;
    Ok(u8::from(failure_count > 0).into())
}

fn run_population(arguments: PopulationArguments) -> anyhow::Result<ExitCode> {
    let first_seed = u64::from(arguments.seed);
    let seeds = first_seed..first_seed + u64::from(arguments.count);
    let report_progress = |count| show_progress(&format!("{count} of {} shops", arguments.count));
    let summary =
        population::evaluate_shops(seeds, arguments.output_dir.as_deref(), &report_progress)?;
    show_progress("");
    print_line(&summary)?;
    Ok(u8::from(!summary.has_passed()).into())
}

/// Replaces the current line of a terminal on standard error.
fn show_progress(text: &str) {
    if io::stderr().is_terminal() {
        eprint!("\r\x1b[K{text}");
    }
}
