//! `nestgate lab run`, `nestgate lab merge` and `nestgate demo`.

use std::net::{SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use nestgate::print_line;
use nestgate_lab::check::{CheckOptions, Checker, Runner};
use nestgate_lab::namespace::{self, MachineRecords, Machines, Options, Sandbox};
use nestgate_lab::scenario::{Plan, Scenario};

use super::{GatewayArguments, ScenarioArguments};

const DEMO_SCENARIO: &str = include_str!("../../../../../scenarios/demo.toml");

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a scenario on real gateway processes in network namespaces, and evaluate it.
    ///
    /// The exit status is 0 if every invariant and check holds, 1 if one fails, and 2 for an invalid
    /// file or a void run.
    Run(RunArguments),
    /// Evaluate the records that the machines of one run have written.
    Merge {
        /// Every machine's machine-INDEX.record.
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        report: ReportArguments,
    },
}

#[derive(clap::Args)]
pub(crate) struct RunArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    #[command(flatten)]
    report: ReportArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// Run N shops, spread over the groups, as processes, and the others in the lab's threads.
    /// [default: all]
    #[arg(long, value_name = "N")]
    shop_processes: Option<usize>,
    /// Share the run between these machines. Each runs at least one hub, with the connectors and
    /// shops that prefer it, and writes a record for `lab merge` in --report-dir. Machine 0 receives
    /// a copy of every record.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve_address)]
    #[arg(requires_all = ["machine_index", "report_dir"], conflicts_with = "basis")]
    machines: Vec<SocketAddrV4>,
    /// This machine's index in --machines, from 0.
    #[arg(long, value_name = "N", requires = "machines")]
    machine_index: Option<usize>,
}

#[derive(clap::Args)]
pub(crate) struct DemoArguments {
    #[command(flatten)]
    report: ReportArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
}

#[derive(clap::Args)]
pub(crate) struct ReportArguments {
    /// Write report.json, report.html, the history and the gateways' logs there.
    #[arg(long, value_name = "DIR")]
    report_dir: Option<PathBuf>,
    /// Evaluate only the checks with this basis, and the invariants.
    #[arg(long, value_name = "NAME")]
    basis: Option<String>,
}

pub(super) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(arguments) => {
            let machines = arguments
                .machine_index
                .map(|index| Machines { index, addresses: arguments.machines });
            let plan = arguments.scenario.load_plan()?;
            let options = Options {
                machines,
                shop_process_count: arguments.shop_processes,
                ..arguments.gateways.to_options(None)
            };
            run_plan(plan, arguments.report, options)
        }
        Command::Merge { records, report } => {
            let records = MachineRecords::open(&records)?;
            let plan = Arc::new(Plan::new(records.scenario.clone())?);
            let mut checker = report.create_checker(plan, Runner::Machines, &records.stack)?;
            records.replay(|record| Ok(checker.add_record(record)?))?;
            print_verdict(checker)
        }
    }
}

pub(super) fn run_demo(arguments: DemoArguments) -> anyhow::Result<ExitCode> {
    let plan = Plan::new(Scenario::parse(DEMO_SCENARIO, Path::new("demo.toml"))?)?;
    run_plan(Arc::new(plan), arguments.report, arguments.gateways.to_options(None))
}

fn run_plan(
    plan: Arc<Plan>,
    report: ReportArguments,
    options: Options,
) -> anyhow::Result<ExitCode> {
    let Some(sandbox) = Sandbox::enter()? else {
        return namespace::run_self_in_sandbox().map(ExitCode::from);
    };
    nestgate_runtime::disable_automatic_purging();
    let log_directory = report.report_dir.as_ref().map(|directory| directory.join("logs"));
    let options = Options { log_directory, ..options };
    if let (Some(_), Some(directory)) = (&options.machines, &report.report_dir) {
        let path = namespace::record_machine(&sandbox, plan, options, directory)?;
        print_line(format!("wrote {}", path.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut checker =
        report.create_checker(plan.clone(), Runner::Namespaces, options.stack.get_name())?;
    namespace::run_scenario(&sandbox, plan, options, |record| Ok(checker.add_record(record)?))?;
    print_verdict(checker)
}

impl ReportArguments {
    fn create_checker(
        self,
        plan: Arc<Plan>,
        runner: Runner,
        stack: &str,
    ) -> anyhow::Result<Checker> {
        let Self { report_dir: report_directory, basis } = self;
        let options = CheckOptions { runner, stack: stack.to_owned(), basis, report_directory };
        Checker::new(plan, options).context("cannot write to --report-dir")
    }
}

fn print_verdict(checker: Checker) -> anyhow::Result<ExitCode> {
    let report = checker.finish().context("cannot write the report")?;
    print_line(&report)?;
    Ok(report.exit_status.into())
}

fn resolve_address(text: &str) -> anyhow::Result<SocketAddrV4> {
    let to_ipv4 =
        |address| if let SocketAddr::V4(address) = address { Some(address) } else { None };
    text.trim().to_socket_addrs()?.find_map(to_ipv4).context("the host has no IPv4 address")
}
