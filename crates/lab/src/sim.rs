//! The simulator: the real state machines, link model and workloads in virtual time.
//!
//! One seed gives one history, on any number of threads. Computation takes no virtual time,
//! unless the scenario gives hubs or connectors a `cpu_speed`.

mod clock;
mod cpu;
mod deployment;
mod engine;
mod fault;
mod lan;
mod log;
mod lookahead;
mod network;
mod node;
mod process;
mod queue;
mod routed;
mod socket;
mod stack;
mod store;
mod tcp;
mod trace;
mod window;

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;

use self::engine::Engine;
pub(crate) use self::log::create_dispatch;
pub(crate) use self::network::Packet;
pub(crate) use self::node::hosted::{HostedShop, ShopAction};
pub use self::stack::Stack;
use crate::check::{CheckOptions, Checker};
use crate::history::Record;
use crate::report::{Report, Runner};
use crate::scenario::Plan;

/// How to run a simulation.
#[derive(Clone, Debug)]
pub struct SimOptions {
    /// The gateways under test.
    pub stack: Stack,
    /// Where the store runs.
    pub store: StoreModel,
    /// The number of threads; by default chosen from the number of shops and cores.
    pub thread_count: Option<usize>,
    /// A periodic trace of path and session status.
    pub trace: Option<TraceOptions>,
    /// Selects `tracing` output, in the syntax of `NESTGATE_LOG`; `None` disables it.
    pub log_filter: Option<String>,
    /// If not empty, only the gateways with these names write `tracing` output.
    pub log_gateways: Vec<String>,
    /// The file for `tracing` output; by default standard error.
    pub log_path: Option<PathBuf>,
}

impl SimOptions {
    /// Creates the default options for `stack`.
    pub fn new(stack: Stack) -> Self {
        Self {
            stack,
            store: StoreModel::File,
            thread_count: None,
            trace: None,
            log_filter: None,
            log_gateways: Vec::new(),
            log_path: None,
        }
    }
}

/// Where the store runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreModel {
    /// Outside the hubs' failure domains.
    File,
    /// As a quorum of 1, 3 or 5 members inside them.
    Etcd,
}

impl FromStr for StoreModel {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut models = [Self::File, Self::Etcd].into_iter();
        models.find(|model| model.to_string() == name).ok_or("expected file or etcd")
    }
}

impl fmt::Display for StoreModel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::File { "file" } else { "etcd" })
    }
}

/// A CSV file with one row per sample, sending gateway and path of the chosen shops.
#[derive(Clone, Debug)]
pub struct TraceOptions {
    /// The output file.
    pub path: PathBuf,
    /// The indices of the shops.
    pub shops: Vec<usize>,
    /// The time between samples.
    pub interval: Duration,
}

/// Runs `plan` and evaluates its history. `basis` and `report_directory` are as in
/// [`CheckOptions`].
pub fn evaluate_simulation(
    plan: Arc<Plan>,
    options: &SimOptions,
    basis: Option<String>,
    report_directory: Option<PathBuf>,
    report_progress: &(dyn Fn(f64) + Sync),
) -> anyhow::Result<Report> {
    let stack = options.stack.name.to_owned();
    let check_options = CheckOptions { runner: Runner::Simulator, stack, basis, report_directory };
    let mut checker =
        Checker::new(plan.clone(), check_options).context("cannot create the report")?;
    simulate(plan, options, &mut |record| Ok(checker.add_record(&record)?), report_progress)?;
    checker.finish().context("cannot write the report")
}

/// Takes each record of a history.
pub type RecordSink<'a> = dyn FnMut(Record) -> anyhow::Result<()> + Send + 'a;

/// Runs `plan` to the end of its drain. `report_progress` gets the scenario time in seconds, once
/// per virtual second.
pub fn simulate(
    plan: Arc<Plan>,
    options: &SimOptions,
    sink: &mut RecordSink<'_>,
    report_progress: &(dyn Fn(f64) + Sync),
) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = options.thread_count.unwrap_or(core_count.min(1 + plan.shops.len() / 3));
    let dispatch = log::create_dispatch(options)?;
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count.max(1))
        .build_scoped(
            |thread| tracing::dispatcher::with_default(&dispatch, || thread.run()),
            |pool| pool.install(|| Engine::new(plan, options)?.run(sink, report_progress)),
        )
        .context("cannot start the simulator's threads")?
}

#[cfg(test)]
mod tests;
