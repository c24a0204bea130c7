//! The `nestgate` program. It executes `nestgate-lab` for the lab's commands, so that a gateway
//! contains neither the lab nor its unauthenticated `uncoupled` stack.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};

use anyhow::{anyhow, ensure};

#[derive(clap::Subcommand)]
enum LabCommand {
    /// Run scenarios on emulated links. Needs the program nestgate-lab.
    Lab(UnparsedArguments),
    /// Run a built-in scenario. Needs the program nestgate-lab.
    Demo(UnparsedArguments),
}

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct UnparsedArguments {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true, hide = true)]
    _arguments: Vec<OsString>,
}

fn main() -> ExitCode {
    // Only `nestgate-lab` can describe the lab's options. Without it, this program describes its own.
    if std::env::args_os().nth(1).is_some_and(|name| name == "help" || name == "completions")
        && let Ok(program) = find_lab_program()
    {
        execute_program(&program);
    }
    nestgate::run_program(|_: LabCommand| Err(execute_program(&find_lab_program()?)))
}

/// Returns this program's path with `-lab` appended, so that a renamed copy never runs the lab and
/// the gateways of another build.
fn find_lab_program() -> anyhow::Result<PathBuf> {
    let mut path = std::env::current_exe()?;
    path.as_mut_os_string().push("-lab");
    ensure!(
        path.exists(),
        "this command needs {}, which does not exist; install the package nestgate-lab, or copy \
         target/release/nestgate-lab of the same build there",
        path.display()
    );
    Ok(path)
}

/// Replaces this process with `program`, with the same arguments. Returns only on failure.
fn execute_program(program: &Path) -> anyhow::Error {
    let error = process::Command::new(program).args(std::env::args_os().skip(1)).exec();
    anyhow!(error).context(format!("cannot execute {}", program.display()))
}
