//! `nestgate lab` and `nestgate demo`.

mod sim;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use nestgate_lab::scenario::{Plan, Scenario};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run scenarios on emulated links, or keep a topology running for your own programs.
    #[command(subcommand)]
    Lab(LabCommand),
}

#[derive(clap::Subcommand)]
pub(crate) enum LabCommand {
    #[command(flatten)]
    Simulation(sim::Command),
}

#[derive(clap::Args)]
struct ScenarioArguments {
    /// The scenario file.
    file: PathBuf,
    /// Replace the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Lab(LabCommand::Simulation(command)) => sim::run_command(command),
    }
}

impl ScenarioArguments {
    fn load_plan(&self) -> anyhow::Result<Arc<Plan>> {
        let mut scenario = Scenario::load(&self.file)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(Arc::new(Plan::new(scenario)?))
    }
}
