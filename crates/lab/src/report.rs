//! The result of a run, and its files.

mod breakdown;
mod flow_timeline;
mod html;
mod table;
mod timeline;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

use nestgate_wire::Role;
use serde::Serialize;

pub use self::breakdown::{Breakdown, Cores, HubChanges, MachineSummary, ProgramCores, Tail};
pub use self::flow_timeline::FlowTimeline;
pub(crate) use self::timeline::Timeline;
use crate::history::InterfaceFrames;
use crate::run_history::RunHistory;
use crate::scenario::{Check, FaultKind, Scenario};

/// A run is void if the harness is later than this at p99.
const MAX_LATENESS_MS: f64 = 2.0;
/// A run is void if the harness drops more than this fraction of its packets.
const MAX_DROP_FRACTION: f64 = 1e-5;
/// A run has offered its full load at this percentage of the schedule. The rest allows for the far
/// end of a call, which starts when the first datagram arrives, and for a stream's last burst.
const MIN_FULL_LOAD_PCT: f64 = 99.0;

/// The content of `report.json`. Its `Display` form is the table, with the verdict as last line.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// Its theme.
    pub theme: String,
    /// The seed of this run.
    pub seed: u64,
    /// What ran the gateways.
    pub runner: Runner,
    /// The stack under test.
    pub stack: String,
    /// The number of gateways of each role.
    pub gateway_counts: BTreeMap<Role, usize>,
    /// The number of machines.
    pub machine_count: usize,
    /// 0 if everything holds, 1 if something fails, 2 if the run is void or a field was not run.
    pub exit_status: u8,
    /// One line that names the first failure.
    pub verdict: String,
    /// The seven invariants, in order.
    pub invariants: Vec<InvariantResult>,
    /// The scenario's checks, in order.
    pub checks: Vec<CheckResult>,
    /// The checks of delay again, for the shops whose machines were on time. They do not affect the
    /// verdict. `None` for a simulation without noise.
    pub on_time: Option<OnTimeResult>,
    /// Where the time went; `None` without a report directory.
    pub breakdown: Option<Breakdown>,
    /// What the runner could not honour.
    pub not_run: Vec<String>,
    /// What does not apply to the runner.
    pub not_applied: Vec<String>,
    /// The accuracy of the harness.
    pub harness: HarnessSummary,
    /// Figures that have no threshold.
    pub figures: Figures,
    /// The injected faults.
    pub faults: Vec<FaultMark>,
    /// The scheduled changes of links and upstreams.
    pub link_changes: Vec<ChangeMark>,
    /// The real time from set-up to verdict.
    pub wall_time_s: f64,
    /// The scenario's limit on that time.
    pub wall_budget_s: Option<f64>,
    #[serde(skip)]
    pub(crate) timelines: Vec<Timeline>,
}

/// The result of one invariant.
#[derive(Debug, Serialize)]
pub struct InvariantResult {
    /// Its number, from 1.
    pub number: usize,
    /// What it states.
    pub title: &'static str,
    /// How often it was violated.
    pub violation_count: u64,
    /// For invariant 2, how many of those are `lost_bytes` and how many `late_bytes`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub named_counts: BTreeMap<&'static str, u64>,
    /// The earliest violations.
    pub examples: Vec<Violation>,
}

/// One violation of an invariant.
#[derive(Debug, Serialize)]
pub struct Violation {
    /// When it happened, counted from the end of warm-up.
    pub time_s: f64,
    /// What happened.
    pub detail: String,
}

/// The result of one `[[check]]`.
#[derive(Debug, Serialize)]
pub struct CheckResult {
    /// The check.
    #[serde(flatten)]
    pub check: Check,
    /// Its effect on the verdict.
    pub outcome: Outcome,
    /// Whether the value is within the limits, also if the check is not evaluated.
    pub holds: bool,
    /// The worst or the pooled value. JSON has `null` for no samples and for infinity.
    pub value: Option<f64>,
    /// Why the check fails whatever its limits are.
    pub note: Option<String>,
    /// The shop that has the value, unless shops are pooled.
    pub worst_shop: Option<String>,
    /// The number of measured shops.
    pub shop_count: usize,
    /// Of those, the number that are outside the limits, unless shops are pooled.
    pub failed_shop_count: usize,
    /// If it fails, its worst flow over time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_flow: Option<FlowTimeline>,
}

/// The shops to whose round trips the machines added at most 8 ms at p99.
#[derive(Debug, Serialize)]
pub struct OnTimeResult {
    /// Their number.
    pub shop_count: usize,
    /// The scenario's checks of voice and payment delay, over those shops alone.
    pub checks: Vec<CheckResult>,
}

/// The effect of a check on the verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It holds.
    Passed,
    /// It does not hold.
    Failed,
    /// `--basis` selects other checks.
    #[serde(rename = "not_judged")]
    NotSelected,
    /// The runner cannot measure the metric.
    NotApplicable,
}

/// The pooled accuracy of emulators and generators.
#[derive(Debug, Serialize)]
pub struct HarnessSummary {
    /// Their lateness; `None` if none was recorded.
    pub lateness_p99_ms: Option<f64>,
    /// The packets that they handled.
    pub packet_count: u64,
    /// The packets that they dropped although the scenario did not say so.
    pub dropped_packet_count: u64,
    /// The packets that were sent between machines.
    pub transit_packet_count: u64,
    /// The packets that were lost between machines.
    pub transit_lost_packet_count: u64,
    /// The one-way delay between machines; `None` on one machine.
    pub transit_delay_p99_ms: Option<f64>,
    /// The largest measured error of a machine's reference clock.
    pub clock_error_ms: f64,
}

/// Figures from the end of warm-up to the end of traffic. Those per core need real processes.
#[derive(Debug, Serialize)]
pub struct Figures {
    /// Delivered payload, in both directions together.
    pub payload_gbit: f64,
    /// What the generators offered, as a percentage of the scheduled datagrams or of the scheduled
    /// stream bytes, whichever is less. Backpressure lowers it too.
    pub offered_load_pct: f64,
    /// Voice delay and its sources.
    pub voice_delay: VoiceDelay,
    /// Packets between shops and hubs, in both directions together.
    pub hub_packets_per_s: f64,
    /// `payload_gbit` per core that hubs used.
    pub gbit_per_hub_core: Option<f64>,
    /// `hub_packets_per_s` per core that hubs used.
    pub packets_per_s_per_hub_core: Option<f64>,
    /// `payload_gbit` per core that hubs and connectors used.
    pub gbit_per_datacenter_core: Option<f64>,
    /// `hub_packets_per_s` per core that hubs and connectors used.
    pub packets_per_s_per_datacenter_core: Option<f64>,
    /// The CPU seconds per second of all gateway processes of each role together.
    pub cores: BTreeMap<Role, f64>,
    /// The frames and packets on the tunnel interfaces of each role's processes, over the whole run.
    pub frames: BTreeMap<Role, InterfaceFrames>,
    /// The peak resident memory of the largest gateway of each role.
    pub peak_rss_mb: BTreeMap<Role, f64>,
    /// IP bytes offered to LTE uplinks.
    pub lte_bytes: u64,
    /// IP bytes offered to satellite uplinks.
    pub satellite_bytes: u64,
}

/// Voice delay beside the harness's and the gateways' parts of it. No time around a fault is omitted.
#[derive(Debug, Serialize)]
pub struct VoiceDelay {
    /// The round trip of delivered voice above the best base RTT.
    pub voice: Option<DelayQuantiles>,
    /// The same for the control stream, which bypasses the gateways. The simulator has none.
    pub control: Option<DelayQuantiles>,
    /// The largest difference between one shop's voice and its control stream, both at p99.
    pub worst_above_control_ms: Option<f64>,
    /// How that difference is distributed over the shops.
    pub above_control: Option<ControlExcess>,
    /// The time from the kernel's receive timestamp to the send, in each role's processes.
    pub residence_p99_ms: BTreeMap<Role, f64>,
}

/// The shops' voice delays above their own control streams, both at p99.
#[derive(Debug, Serialize)]
pub struct ControlExcess {
    /// The median of the shops.
    pub median_shop_ms: f64,
    /// The value that 99% of the shops do not exceed.
    pub p99_shop_ms: f64,
    /// The shop with the largest value.
    pub worst_shop: String,
    /// The longest pause on that shop's machine.
    pub longest_pause_ms: f64,
    /// The share of the time for which the most paused thread of that machine was paused.
    pub paused_pct: f64,
}

/// A delay at p99.
#[derive(Debug, Serialize)]
pub struct DelayQuantiles {
    /// Of all shops' samples together.
    pub pooled_p99_ms: f64,
    /// Of the shop where it is largest.
    pub worst_shop_p99_ms: f64,
}

/// One `change` of a link profile or an upstream. Times count from the end of warm-up.
#[derive(Debug, Serialize)]
pub struct ChangeMark {
    /// The link or upstream, and its new values.
    pub description: String,
    /// When it starts.
    pub start_s: f64,
    /// When its ramp ends, if it has one.
    pub end_s: Option<f64>,
    /// The groups whose shops use the link.
    pub groups: Vec<String>,
}

/// One injected fault. Times count from the end of warm-up.
#[derive(Debug, Serialize)]
pub struct FaultMark {
    /// Its kind.
    pub kind: FaultKind,
    /// When it started.
    pub start_s: f64,
    /// When it was undone.
    pub end_s: Option<f64>,
    /// The name of the targeted shop.
    pub shop: Option<String>,
    /// That shop's group.
    pub group: Option<String>,
    /// The targeted hubs.
    pub hubs: Vec<usize>,
    /// The targeted connectors.
    pub connectors: Vec<usize>,
}

impl Report {
    /// Writes `report.json`, `report.html` and `breakdown.md`.
    pub(crate) fn write_files(&self, directory: &Path) -> io::Result<()> {
        fs::write(directory.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        fs::write(directory.join("breakdown.md"), self.format_breakdown())?;
        fs::write(directory.join("report.html"), html::render_page(self)?)
    }

    /// Returns the exit status and the verdict line.
    pub(crate) fn decide_verdict(&self) -> (u8, String) {
        let failure = self.describe_first_failure();
        let suffix =
            failure.as_ref().map(|text| format!("; also failed: {text}")).unwrap_or_default();
        let mut inaccuracy = self.harness.find_void_cause();
        let load_pct = self.figures.offered_load_pct;
        let is_conclusive =
            failure.is_none() && self.not_run.is_empty() && load_pct >= MIN_FULL_LOAD_PCT;
        let (status, label, text) = if let Some(cause) = inaccuracy.take_if(|_| !is_conclusive) {
            (2, "VOID", format!("{cause}; {load_pct:.1}% of the load was offered{suffix}"))
        } else if !self.not_run.is_empty() {
            (2, "NOT RUN", self.not_run.join(", ") + &suffix)
        } else if let Some(text) = failure {
            (1, "FAIL", text)
        } else {
            let count = self.checks.iter().filter(|check| check.outcome == Outcome::Passed).count();
            let remark = inaccuracy
                .map(|cause| format!(" at full load, although {cause}"))
                .unwrap_or_default();
            (
                0,
                "PASS",
                format!("{} invariants and {count} checks hold{remark}", self.invariants.len()),
            )
        };
        (status, table::escape_controls(&format!("{label} {}: {text}", self.scenario)))
    }

    fn describe_first_failure(&self) -> Option<String> {
        let invariant = self.invariants.iter().find_map(|invariant| {
            let (number, count, first) =
                (invariant.number, invariant.format_count(), invariant.examples.first()?);
            Some(format!("invariant {number} has {count}, limit 0; {first}"))
        });
        let check = self.checks.iter().find(|check| check.outcome == Outcome::Failed);
        let check = check.map(CheckResult::describe_value);
        let overrun = self
            .wall_budget_s
            .filter(|&budget| self.wall_time_s > budget)
            .map(|budget| format!("wall time is {:.1} s, limit <= {budget}", self.wall_time_s));
        invariant.or(check).or(overrun)
    }
}

impl HarnessSummary {
    pub(crate) fn new(run: &RunHistory) -> Self {
        let record = &run.harness;
        Self {
            lateness_p99_ms: record.lateness.get_quantile_ms(0.99),
            packet_count: record.packet_count,
            dropped_packet_count: record.dropped_packet_count,
            transit_packet_count: run.transit_packet_count,
            transit_lost_packet_count: record.transit_lost_packet_count,
            transit_delay_p99_ms: record.transit_delay.get_quantile_ms(0.99),
            clock_error_ms: record.clock_error_micros as f64 / 1e3,
        }
    }

    fn find_void_cause(&self) -> Option<String> {
        let (dropped, total) = (self.dropped_packet_count, self.packet_count);
        if let Some(ms) = self.lateness_p99_ms.filter(|&ms| ms > MAX_LATENESS_MS) {
            Some(format!("the harness was {ms:.2} ms late at p99, limit {MAX_LATENESS_MS}"))
        } else if dropped as f64 > total as f64 * MAX_DROP_FRACTION {
            Some(format!("the harness dropped {dropped} of {total} packets, limit 1 in 100,000"))
        } else {
            None
        }
    }
}

impl ChangeMark {
    pub(crate) fn list(scenario: &Scenario) -> Vec<Self> {
        let list_groups = |is_user: &dyn Fn(&crate::scenario::ShopGroup) -> bool| {
            Vec::from_iter(
                scenario
                    .shops
                    .iter()
                    .filter(|group| is_user(group))
                    .map(|group| group.group.clone()),
            )
        };
        let mut marks = Vec::new();
        for (name, link) in &scenario.links {
            let groups =
                list_groups(&|group| group.uplinks.iter().any(|uplink| uplink.link == *name));
            marks.extend(
                link.changes
                    .iter()
                    .filter_map(|change| Self::new(&format!("link {name}"), change, &groups)),
            );
        }
        for (name, upstream) in &scenario.upstreams {
            let groups = list_groups(&|group| {
                group.uplinks.iter().any(|uplink| uplink.upstream.as_ref() == Some(name))
            });
            marks.extend(
                upstream
                    .changes
                    .iter()
                    .filter_map(|change| Self::new(&format!("upstream {name}"), change, &groups)),
            );
        }
        marks
    }

    fn new(target: &str, change: &impl Serialize, groups: &[String]) -> Option<Self> {
        let mut fields = toml::Table::try_from(change).ok()?;
        let start_s = fields.remove("at_s")?.as_float()?;
        let ramp_s = fields.remove("ramp_s")?.as_float()?;
        let values = Vec::from_iter(fields.iter().map(|(key, value)| format!("{key} = {value}")));
        Some(Self {
            description: format!("{target} changes to {}", values.join(", ")),
            start_s,
            end_s: (ramp_s > 0.0).then_some(start_s + ramp_s),
            groups: groups.to_vec(),
        })
    }
}

impl FaultMark {
    pub(crate) fn list(run: &RunHistory) -> Vec<Self> {
        let warmup_s = run.plan.scenario.run.warmup_s;
        let marks = run.faults.iter().map(|fault| {
            let shop = fault.action.get_shop().map(|index| &run.plan.shops[index]);
            Self {
                kind: run.plan.faults[fault.index].kind,
                start_s: fault.interval.start - warmup_s,
                end_s: Some(fault.interval.end - warmup_s).filter(|end| end.is_finite()),
                shop: shop.map(|shop| shop.name.clone()),
                group: shop.map(|shop| shop.group.clone()),
                hubs: fault.hubs.clone(),
                connectors: fault.connectors.clone(),
            }
        });
        marks.collect()
    }
}

/// What ran the gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Runner {
    /// State machines in virtual time.
    Simulator,
    /// Processes in network namespaces on one machine.
    Namespaces,
    /// Processes on several machines.
    Machines,
}
