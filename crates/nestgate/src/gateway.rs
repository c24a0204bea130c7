//! `nestgate shop`, `nestgate hub` and `nestgate connector`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a shop gateway.
    Shop(GatewayArguments),
    /// Run a hub.
    Hub(GatewayArguments),
    /// Run a connector.
    Connector(GatewayArguments),
}

#[derive(clap::Args)]
pub(crate) struct GatewayArguments {
    /// The gateway's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let (Command::Shop(arguments) | Command::Hub(arguments) | Command::Connector(arguments)) =
        command;
    bail!("cannot run {}: the gateway roles are not implemented yet", arguments.config.display())
}
