//! The simulator: the real state machines, link model and workloads in virtual time.
//!
//! One seed gives one history, on any number of threads. Computation takes no virtual time.

mod clock;
mod deployment;
mod engine;
mod fault;
mod lan;
mod log;
mod network;
mod node;
mod process;
mod queue;
mod socket;
mod stack;
mod store;
mod trace;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;

use self::engine::Engine;
pub use self::stack::Stack;
use crate::history::Record;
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

/// Receives the history of a simulation.
pub trait Observer: Send {
    /// Takes the next record.
    fn handle_record(&mut self, record: Record) -> anyhow::Result<()>;

    /// Reports the virtual time, in seconds after the end of warm-up, once per virtual second.
    fn handle_progress(&mut self, _time_s: f64) {}
}

impl Observer for Vec<Record> {
    fn handle_record(&mut self, record: Record) -> anyhow::Result<()> {
        self.push(record);
        Ok(())
    }
}

/// Runs `plan` to the end of its drain.
pub fn simulate(
    plan: Arc<Plan>,
    options: &SimOptions,
    observer: &mut dyn Observer,
) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = options.thread_count.unwrap_or(core_count.min(1 + plan.shops.len() / 3));
    let dispatch = log::create_dispatch(options)?;
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count.max(1))
        .build_scoped(
            |thread| tracing::dispatcher::with_default(&dispatch, || thread.run()),
            |pool| pool.install(|| Engine::new(plan, options)?.run(observer)),
        )
        .context("cannot start the simulator's threads")?
}
