//! The command line of the programs `nestgate` and `nestgate-lab`, except the lab's commands.
//!
//! Each group of subcommands is a module with a clap `Command` enumeration and a function
//! `run_command(Command) -> anyhow::Result<ExitCode>`.

mod duration;
mod gateway;
mod logging;
mod operator;
mod output;
mod status;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use nestgate_runtime::standard_error::StandardError;

pub use self::output::print_line;

#[global_allocator]
static ALLOCATOR: nestgate_runtime::Allocator = nestgate_runtime::Allocator;

/// The exit status for invalid input and for failures that prevent a result. Clap uses it too.
const ERROR_STATUS: u8 = 2;

/// A multipath gateway cluster with coupled congestion control, and its testbed.
#[derive(Parser)]
#[command(name = "nestgate", bin_name = "nestgate", version)]
struct Arguments<LabCommand: Subcommand> {
    /// The format of log lines on standard error. NESTGATE_LOG sets the level (default: info).
    #[arg(long, global = true, value_enum, default_value_t = logging::LogFormat::Text)]
    log_format: logging::LogFormat,
    #[command(subcommand)]
    command: Command<LabCommand>,
}

#[derive(Subcommand)]
enum Command<LabCommand: Subcommand> {
    /// Print a completion script for a shell.
    #[command(display_order = 100)]
    Completions { shell: clap_complete::Shell },
    #[command(flatten)]
    Gateway(gateway::Command),
    #[command(flatten)]
    Status(status::Command),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    Lab(LabCommand),
}

/// Parses the process's arguments and runs their command, with `run_lab_command` for `lab` and `demo`.
pub fn run_program<LabCommand: Subcommand>(
    run_lab_command: fn(LabCommand) -> anyhow::Result<ExitCode>,
) -> ExitCode {
    let arguments = Arguments::parse();
    logging::initialize_logging(arguments.log_format);
    let result = match arguments.command {
        Command::Completions { shell } => {
            print_completions(shell, Arguments::<LabCommand>::command())
        }
        Command::Gateway(command) => gateway::run_command(command),
        Command::Status(command) => status::run_command(command),
        Command::Operator(command) => operator::run_command(command),
        Command::Lab(command) => run_lab_command(command),
    };
    let status = result.unwrap_or_else(|error| {
        _ = StandardError.write_all(format!("error: {error:#}\n").as_bytes());
        ExitCode::from(ERROR_STATUS)
    });
    _ = nestgate_runtime::shop_history::HistoryWriter.flush();
    _ = StandardError.flush();
    status
}

fn print_completions(
    shell: clap_complete::Shell,
    mut command: clap::Command,
) -> anyhow::Result<ExitCode> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "nestgate", &mut script);
    output::print_line(String::from_utf8(script)?.trim_end())?;
    Ok(ExitCode::SUCCESS)
}
