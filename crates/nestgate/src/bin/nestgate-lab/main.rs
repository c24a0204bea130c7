//! The `nestgate-lab` program, which `nestgate lab` and `nestgate demo` execute with their arguments.

mod run;
mod sim;
mod topology;
mod uncoupled;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use nestgate_lab::namespace::{self, Stack, StoreKind};
use nestgate_lab::scenario::{Connectors, Noise, Plan, Scenario};

#[derive(clap::Subcommand)]
enum Command {
    /// Run scenarios on emulated links, or keep a topology running for your own programs.
    #[command(subcommand)]
    Lab(LabCommand),
    /// Run a built-in scenario of under a minute: saturated links, a call, payments and a hub crash.
    Demo(run::DemoArguments),
}

#[derive(clap::Subcommand)]
enum LabCommand {
    #[command(flatten)]
    Run(Box<run::Command>),
    #[command(flatten)]
    Simulation(Box<sim::Command>),
    #[command(flatten)]
    Topology(topology::Command),
    /// Run one traffic generator of `lab run`.
    #[command(hide = true)]
    Generate,
    /// Run one gateway of `--stack uncoupled`, which does not authenticate its peers.
    #[command(hide = true)]
    Uncoupled(uncoupled::Arguments),
}

#[derive(clap::Args)]
struct ScenarioArguments {
    /// The scenario file.
    file: PathBuf,
    /// Replace the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace the file's number of hubs, which is also the default number of connectors.
    #[arg(long, value_name = "N")]
    hubs: Option<usize>,
    /// Replace the file's number of connectors.
    #[arg(long, value_name = "N")]
    connectors: Option<usize>,
    /// Replay the machines' pauses and delays from this noise.csv, or else from the built-in one.
    #[arg(long, value_name = "FILE", require_equals = true)]
    noise: Option<Option<PathBuf>>,
}

/// How the gateways run in namespaces.
#[derive(clap::Args)]
struct GatewayArguments {
    /// The gateways under test.
    #[arg(long, value_name = "NAME", default_value = "coupled")]
    stack: Stack,
    /// The store: `file` stands outside the hubs' failure domains, `etcd` runs inside them.
    #[arg(long, value_name = "file|etcd", default_value = "file")]
    store: StoreKind,
    /// The worker threads of each hub.
    #[arg(long, value_name = "N", default_value_t = 1)]
    hub_workers: u16,
    /// The worker threads of each connector. [default: by its shops, calls and traffic]
    #[arg(long, value_name = "N")]
    connector_workers: Option<u16>,
}

fn main() -> ExitCode {
    nestgate::run_program(run_command)
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => run::run_demo(arguments),
        Command::Lab(LabCommand::Run(command)) => run::run_command(*command),
        Command::Lab(LabCommand::Simulation(command)) => sim::run_command(*command),
        Command::Lab(LabCommand::Topology(command)) => topology::run_command(command),
        Command::Lab(LabCommand::Uncoupled(arguments)) => {
            uncoupled::run_gateway(arguments).map(|()| ExitCode::SUCCESS)
        }
        Command::Lab(LabCommand::Generate) => {
            namespace::run_generator().map(|()| ExitCode::SUCCESS)
        }
    }
}

impl ScenarioArguments {
    fn load_plan(&self) -> anyhow::Result<Arc<Plan>> {
        let mut scenario = Scenario::load(&self.file)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        if let Some(count) = self.hubs {
            scenario.hubs.count = count;
            scenario.validate().with_context(|| format!("--hubs {count}"))?;
        }
        if let Some(count) = self.connectors {
            let default_pool = Connectors { count, cpu_speed: None, route: None };
            scenario.connectors.get_or_insert(default_pool).count = count;
            scenario.validate().with_context(|| format!("--connectors {count}"))?;
        }
        if let Some(trace) = &self.noise {
            let trace = trace.as_ref().map(std::path::absolute).transpose()?;
            let length_factor = scenario.noise.map_or(1.0, |noise| noise.length_factor);
            scenario.noise = Some(Noise { trace, length_factor });
        }
        Ok(Arc::new(Plan::new(scenario)?))
    }
}

impl GatewayArguments {
    fn to_options(&self, log_directory: Option<PathBuf>) -> namespace::Options {
        namespace::Options {
            stack: self.stack,
            store: self.store,
            hub_worker_count: self.hub_workers,
            connector_worker_count: self.connector_workers,
            shop_process_count: None,
            log_directory,
            machines: None,
        }
    }
}
