//! `nestgate lab up`, and the commands for a running topology.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use nestgate::print_line;
use nestgate_lab::namespace::{LabDescription, NodeAction, RunningLab, Sandbox, serve_lab};

use super::{GatewayArguments, ScenarioArguments};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a scenario's links and gateways in the background, without its traffic and faults.
    Up(UpArguments),
    /// List the nodes of a running lab.
    Nodes {
        #[command(flatten)]
        lab: LabName,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Run a program in a node of a running lab.
    Exec {
        #[command(flatten)]
        lab: LabName,
        /// lan-N, shop-N, hub-N, connector-N, router or server.
        node: String,
        /// The program and its arguments.
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
    /// Kill, freeze or cut off a gateway of a running lab, or undo that.
    Fault {
        #[command(flatten)]
        lab: LabName,
        /// kill, restart, pause, resume, cut, heal or upgrade.
        action: NodeAction,
        /// shop-N, hub-N or connector-N.
        node: String,
    },
    /// Stop a running lab and every program in it.
    Down(LabName),
}

#[derive(clap::Args)]
pub(crate) struct UpArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    #[command(flatten)]
    lab: LabName,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// Write the gateways' logs there.
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct LabName {
    /// The lab's name, which tells several running labs apart.
    #[arg(long, default_value = "default")]
    name: String,
}

pub(super) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Up(UpArguments { scenario, lab, gateways, log_dir }) => {
            let plan = scenario.load_plan()?;
            match Sandbox::enter()? {
                Some(sandbox) => {
                    serve_lab(&sandbox, &lab.name, plan, gateways.to_options(log_dir))?
                }
                None => print_description(&lab.open()?.start()?)?,
            }
        }
        Command::Nodes { lab, json: false } => print_description(&lab.open()?.describe()?)?,
        Command::Nodes { lab, json: true } => {
            print_line(serde_json::to_string_pretty(&lab.open()?.describe()?)?)?;
        }
        Command::Exec { lab, node, command } => lab.open()?.execute(&node, &command)?,
        Command::Fault { lab, action, node } => lab.open()?.apply_action(action, &node)?,
        Command::Down(lab) => lab.open()?.stop()?,
    }
    Ok(ExitCode::SUCCESS)
}

impl LabName {
    fn open(&self) -> anyhow::Result<RunningLab> {
        RunningLab::new(&self.name)
    }
}

fn print_description(description: &LabDescription) -> anyhow::Result<()> {
    let mut text = format!("{:14} {:>8}  ADDRESSES\n", "NODE", "PID");
    for node in &description.nodes {
        let pid = node.pid.map_or("-".to_owned(), |pid| pid.to_string());
        let addresses: Vec<_> = node.addresses.iter().map(ToString::to_string).collect();
        text += &format!("{:14} {pid:>8}  {}\n", node.name, addresses.join(" "));
    }
    let ports: Vec<_> = description
        .class_ports
        .iter()
        .map(|(class, port)| format!("{class} from {port}"))
        .collect();
    print_line(format!(
        "{text}\nApplications are at {}.\nPorts: {}; all others are bulk.",
        description.application_address,
        ports.join(", ")
    ))
}
