//! The file that each machine of a run writes, and `lab merge` reads.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::channel::{read_message, write_message};
use super::cluster::Cluster;
use crate::history::{HistoryReader, HistoryWriter, Record};
use crate::namespace::gateways::testbed::compute_fingerprint;
use crate::namespace::run::run_on_cluster;
use crate::namespace::{Options, Sandbox};
use crate::scenario::{Plan, Scenario};

/// What precedes the history in the file.
#[derive(Serialize, Deserialize)]
struct Header {
    machine: usize,
    machine_count: usize,
    fingerprint: [u8; 32],
    stack: String,
    scenario_path: PathBuf,
    scenario_text: String,
}

/// Runs this machine's part of a scenario, and writes `machine-INDEX.record` in `directory`.
/// Machine 0 also receives the records of all others there. Returns the path of this machine's.
pub fn record_machine(
    sandbox: &Sandbox,
    plan: Arc<Plan>,
    options: Options,
    directory: &Path,
) -> anyhow::Result<PathBuf> {
    let machines = options.machines.clone().context("no machines are listed")?;
    let (machine_count, hub_count) = (machines.addresses.len(), plan.hub_count);
    ensure!(
        machine_count <= hub_count,
        "--machines has {machine_count} machines for {hub_count} hubs, but each runs at least one \
         hub; pass --hubs {machine_count}"
    );
    let header = Header {
        machine: machines.index,
        machine_count,
        fingerprint: compute_fingerprint(&plan, &options),
        stack: options.stack.get_name().to_owned(),
        scenario_path: plan.scenario.path.clone(),
        scenario_text: plan.scenario.to_toml(),
    };
    let cluster = Cluster::connect(&machines, header.fingerprint, directory)?;
    let path = write_record(directory, header.machine, |mut output| {
        write_message(&mut output, &header)?;
        let mut writer = HistoryWriter::new(output)?;
        run_on_cluster(sandbox, plan, options, cluster.clone(), |record| {
            Ok(writer.write_record(record)?)
        })
    })?;
    cluster.gather_records(&path)?;
    Ok(path)
}

/// Writes the record of `machine`, which gets its name only when it is complete. Returns its path.
pub(super) fn write_record(
    directory: &Path,
    machine: usize,
    write_content: impl FnOnce(&mut BufWriter<File>) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let path = directory.join(format!("machine-{machine}.record"));
    let partial_path = path.with_extension("partial");
    let file = fs::create_dir_all(directory).and_then(|()| File::create(&partial_path));
    let mut output =
        BufWriter::new(file.with_context(|| format!("cannot create {}", partial_path.display()))?);
    write_content(&mut output)?;
    output.flush()?;
    fs::rename(partial_path, &path)?;
    Ok(path)
}

/// The records of every machine of one run.
pub struct MachineRecords {
    /// The scenario, with the seed of the run.
    pub scenario: Scenario,
    /// The name of the stack.
    pub stack: String,
    paths: Vec<PathBuf>,
}

impl MachineRecords {
    /// Checks that `paths` has one file from each machine, all with the same scenario and options.
    pub fn open(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let (first, _) = open_record(paths.first().context("no record is given")?)?;
        let machine_count = first.machine_count;
        ensure!(
            paths.len() == machine_count,
            "expected {machine_count} records, got {}",
            paths.len()
        );
        let mut machines = std::collections::HashSet::new();
        for path in paths {
            let (Header { machine, fingerprint, .. }, _) = open_record(path)?;
            let path = path.display();
            ensure!(
                fingerprint == first.fingerprint,
                "{path} has another scenario, seed or option"
            );
            ensure!(machines.insert(machine), "{path} is a second record of machine {machine}");
        }
        let scenario = Scenario::parse(&first.scenario_text, &first.scenario_path)?;
        Ok(Self { scenario, stack: first.stack, paths: paths.to_vec() })
    }

    /// Passes every record to `handle_record`.
    pub fn replay(
        &self,
        mut handle_record: impl FnMut(&Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for path in &self.paths {
            for record in open_record(path)?.1 {
                handle_record(&record.with_context(|| format!("cannot read {}", path.display()))?)?;
            }
        }
        Ok(())
    }
}

fn open_record(path: &Path) -> anyhow::Result<(Header, HistoryReader<BufReader<File>>)> {
    let open = || {
        let mut input = BufReader::new(File::open(path)?);
        anyhow::Ok((read_message(&mut input)?, HistoryReader::new(input)?))
    };
    open().with_context(|| format!("cannot read the machine record {}", path.display()))
}
