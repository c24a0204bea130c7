//! Where the time of a run went: the content of `breakdown.md`.

use std::collections::BTreeMap;

use serde::Serialize;

use super::table::{escape_controls, format_number};
use crate::history::Program;

/// The shops' tails, the use of the cores and the changes of hub. A *phase* starts with a fault.
#[derive(Debug, Serialize)]
pub struct Breakdown {
    /// Each measure over the shops.
    pub tails: Vec<Tail>,
    /// Each program in each phase. The simulator has none.
    pub programs: Vec<ProgramCores>,
    /// By phase and cause, without each start's first choice.
    pub hub_changes: Vec<HubChanges>,
    /// One change for each shop of a failed hub, and one more if that hub returns during the traffic.
    pub forced_hub_change_count: usize,
    /// The machines that ran the last shop of a tail, its hub or its connector.
    pub last_machines: Vec<MachineSummary>,
}

/// The distribution of one measure, from the best shop to the worst.
#[derive(Debug, Serialize)]
pub struct Tail {
    /// The phase's name.
    pub phase: String,
    /// The measure, with its unit.
    pub measure: String,
    /// The value that half of the shops reach.
    pub half: f64,
    /// The value that 90% of them reach.
    pub ninety_pct: f64,
    /// The value of the worst. JSON has `null` for infinity.
    pub last: f64,
    /// That shop, its hub and its connector, with their machines.
    pub last_route: String,
}

/// CPU seconds per second, summed over the machines that run a program.
#[derive(Debug, Serialize)]
pub struct ProgramCores {
    /// The phase's name.
    pub phase: String,
    /// The program.
    pub program: Program,
    /// The number of those machines.
    pub machine_count: usize,
    /// The program's time, and its machines'.
    #[serde(flatten)]
    pub cores: Cores,
}

/// CPU seconds per second of some processes, and of the machines that run them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cores {
    /// The processes in user space.
    pub computing: f64,
    /// The processes in the kernel.
    pub kernel: f64,
    /// Their threads that are runnable, but have no core.
    pub waiting: f64,
    /// The machines' steal time.
    pub withheld: f64,
    /// Their idle time while a thread waits for the disk.
    pub disk: f64,
    /// Their other idle time.
    pub idle: f64,
    /// All their cores.
    pub total: f64,
}

/// The changes of the active hub in one phase.
#[derive(Debug, Serialize)]
pub struct HubChanges {
    /// The phase's name.
    pub phase: String,
    /// The count of each cause, as the shops gave it.
    pub counts: BTreeMap<String, usize>,
}

/// One machine from the end of warm-up to the end of traffic.
#[derive(Debug, Serialize)]
pub struct MachineSummary {
    /// Its index.
    pub machine: usize,
    /// The shops on it.
    pub shop_count: usize,
    /// The share of the time for which its most paused thread was paused.
    pub paused_pct: f64,
    /// Its longest pause.
    pub longest_pause_ms: f64,
    /// The time of all its programs together.
    #[serde(flatten)]
    pub cores: Cores,
}

const CORE_COLUMNS: &str = "computing | in the kernel | waiting for a core | withheld by the host | on disk | idle | cores";

impl Breakdown {
    /// Formats the tables as Markdown.
    pub(super) fn format_tables(&self) -> String {
        let tails = self.tails.iter().map(|tail| {
            let [half, ninety_pct, last] =
                [tail.half, tail.ninety_pct, tail.last].map(format_number);
            let Tail { phase, measure, last_route, .. } = tail;
            format!("{phase} | {measure} | {half} | {ninety_pct} | {last} | {last_route}")
        });
        let programs = self.programs.iter().map(|row| {
            let ProgramCores { phase, program, machine_count, cores } = row;
            format!("{phase} | {program} | {machine_count} | {}", cores.format_cells())
        });
        let hub_changes = self.hub_changes.iter().flat_map(|HubChanges { phase, counts }| {
            counts.iter().map(move |(cause, count)| format!("{phase} | {cause} | {count}"))
        });
        let change_count: usize = self.hub_changes.iter().flat_map(|it| it.counts.values()).sum();
        let totals = [
            format!("whole run | any | {change_count}"),
            format!(
                "whole run | forced by faults, with returns | {}",
                self.forced_hub_change_count
            ),
        ];
        let machines = self.last_machines.iter().map(|summary| {
            let MachineSummary { machine, shop_count, paused_pct, longest_pause_ms, cores } =
                summary;
            let cells = cores.format_cells();
            format!("{machine} | {shop_count} | {paused_pct:.1} | {longest_pause_ms:.0} | {cells}")
        });
        [
            format_table("phase | per shop | half | 90% | last | the last shop", tails),
            format_table(&format!("phase | program | its machines | {CORE_COLUMNS}"), programs),
            format_table("phase | cause of a hub change | count", hub_changes.chain(totals)),
            format_table(
                &format!(
                    "machine of a last shop | shops | paused, % | longest pause, ms | {CORE_COLUMNS}"
                ),
                machines,
            ),
        ]
        .concat()
    }
}

impl Cores {
    pub(crate) fn add_cores(self, other: Self) -> Self {
        Self {
            computing: self.computing + other.computing,
            kernel: self.kernel + other.kernel,
            waiting: self.waiting + other.waiting,
            withheld: self.withheld + other.withheld,
            disk: self.disk + other.disk,
            idle: self.idle + other.idle,
            total: self.total + other.total,
        }
    }

    fn format_cells(&self) -> String {
        let Self { computing, kernel, waiting, withheld, disk, idle, total } = self;
        let cells = [computing, kernel, waiting, withheld, disk, idle].map(|it| format!("{it:.2}"));
        format!("{} | {total}", cells.join(" | "))
    }
}

/// Returns the table after an empty line, or nothing if it has no rows.
fn format_table(header: &str, rows: impl Iterator<Item = String>) -> String {
    let rows = String::from_iter(rows.map(|row| format!("| {} |\n", escape_controls(&row))));
    let rule = "| --- ".repeat(header.split('|').count());
    if rows.is_empty() { rows } else { format!("\n| {header} |\n{rule}|\n{rows}") }
}
