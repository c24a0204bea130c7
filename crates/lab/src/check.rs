//! Evaluates a history against the invariants and the scenario's checks.
//!
//! Records arrive as a stream. Those of one shop are kept in their compact encoding until the run
//! ends; then each shop is decoded and evaluated by itself, in parallel.

mod breakdown;
mod evaluate;
mod invariant;
mod load;
mod voice_delay;

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use crate::history::{GatewayEvent, HistoryWriter, LinkId, LinkSeries, Record};
use crate::report::Report;
pub use crate::report::Runner;
use crate::run_history::RunHistory;
use crate::scenario::Plan;

/// The name of the history in the report directory.
pub const HISTORY_FILE_NAME: &str = "history.bin";
/// The name of the measured noise trace there.
const NOISE_FILE_NAME: &str = "noise.csv";

/// How a history was produced, and what to do with it.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// What ran the gateways.
    pub runner: Runner,
    /// The name of the stack under test, such as `coupled`.
    pub stack: String,
    /// If set, only checks with this `basis` are evaluated.
    pub basis: Option<String>,
    /// If set, the history, `report.json`, `report.html` and `breakdown.md` are written there.
    pub report_directory: Option<PathBuf>,
}

/// Takes the records of one run and produces its [`Report`].
pub struct Checker {
    options: CheckOptions,
    created_at: Instant,
    run: RunHistory,
    /// The encoded records of each shop.
    partitions: Vec<Vec<u8>>,
    history_file: Option<HistoryWriter<BufWriter<File>>>,
}

impl Checker {
    /// Creates the report directory, if any. `wall_budget_s` counts from this call.
    pub fn new(plan: Arc<Plan>, options: CheckOptions) -> io::Result<Self> {
        let history_file = options.report_directory.as_ref().map(|directory| {
            fs::create_dir_all(directory)?;
            let file = File::create(directory.join(HISTORY_FILE_NAME))?;
            HistoryWriter::new(BufWriter::with_capacity(1 << 20, file))
        });
        Ok(Self {
            history_file: history_file.transpose()?,
            options,
            created_at: Instant::now(),
            partitions: vec![Vec::new(); plan.shops.len()],
            run: RunHistory::new(plan),
        })
    }

    /// Adds one record. It fails if the record names something that the plan does not have.
    pub fn add_record(&mut self, record: &Record) -> io::Result<()> {
        if let Some(file) = &mut self.history_file {
            file.write_record(record)?;
        }
        let is_known = match self.find_shop(record) {
            Some(shop) => match self.partitions.get_mut(shop) {
                Some(partition) => postcard::to_extend(record, partition).is_ok(),
                None => false,
            },
            None => self.run.add_record(record),
        };
        if !is_known {
            return Err(io::Error::other(format!(
                "a record does not fit the scenario: {record:?}"
            )));
        }
        Ok(())
    }

    /// Evaluates the run, and writes the report files.
    pub fn finish(mut self) -> io::Result<Report> {
        self.history_file.map(HistoryWriter::finish).transpose()?;
        self.run.sort();
        let report =
            evaluate::evaluate_run(&self.run, &self.partitions, &self.options, self.created_at);
        if let Some(directory) = &self.options.report_directory {
            report.write_files(directory)?;
            let plan = &self.run.plan;
            let trace =
                self.run.noise.export_trace(&(plan.to_timestamp(0.0)..plan.get_stop_time()));
            if !trace.channels.is_empty() {
                trace.write_file(&directory.join(NOISE_FILE_NAME))?;
            }
        }
        Ok(report)
    }

    /// Returns the shop of a record that concerns only one.
    fn find_shop(&self, record: &Record) -> Option<usize> {
        let plan = &self.run.plan;
        match record {
            Record::Application { flow, .. } => plan.flows.get(*flow).map(|flow| flow.shop),
            Record::Link(LinkSeries { link: LinkId::Uplink { index, .. }, .. }) => {
                plan.uplinks.get(*index).map(|uplink| uplink.shop)
            }
            Record::HubTraffic(traffic) if traffic.hub < plan.hub_count => Some(traffic.shop),
            Record::Gateway { event: GatewayEvent::Flow { shop, .. }, .. } => Some(*shop),
            Record::Gateway { event: GatewayEvent::Session(counters), .. } => Some(counters.shop),
            _ => None,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
