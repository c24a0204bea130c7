//! The `nestgate` command line.
//!
//! Each group of subcommands is a module with a clap `Command` enumeration and a function
//! `run_command(Command) -> anyhow::Result<ExitCode>`.

mod gateway;
mod lab;
mod logging;
mod operator;
mod output;
mod status;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use nestgate_runtime::standard_error::StandardError;

#[global_allocator]
static ALLOCATOR: nestgate_runtime::Allocator = nestgate_runtime::Allocator;

/// The exit status for invalid input and for failures that prevent a result. Clap uses it too.
const ERROR_STATUS: u8 = 2;

/// A multipath gateway cluster with coupled congestion control, and its testbed.
#[derive(Parser)]
#[command(name = "nestgate", version)]
struct Arguments {
    /// The format of log lines on standard error. NESTGATE_LOG sets the level (default: info).
    #[arg(long, global = true, value_enum, default_value_t = logging::LogFormat::Text)]
    log_format: logging::LogFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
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
    Lab(lab::Command),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    logging::initialize_logging(arguments.log_format);
    let result = match arguments.command {
        Command::Completions { shell } => print_completions(shell),
        Command::Gateway(command) => gateway::run_command(command),
        Command::Status(command) => status::run_command(command),
        Command::Operator(command) => operator::run_command(command),
        Command::Lab(command) => lab::run_command(command),
    };
    let status = result.unwrap_or_else(|error| {
        _ = StandardError.write_all(format!("error: {error:#}\n").as_bytes());
        ExitCode::from(ERROR_STATUS)
    });
    _ = nestgate_runtime::shop_history::HistoryWriter.flush();
    _ = StandardError.flush();
    status
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "nestgate", &mut script);
    output::print_line(String::from_utf8(script)?.trim_end())?;
    Ok(ExitCode::SUCCESS)
}
