//! The report as text.

use std::fmt;

use nestgate_wire::Role;

use super::{
    Breakdown, CheckResult, ControlExcess, Figures, InvariantResult, OnTimeResult, Outcome, Report,
    Violation, VoiceDelay,
};
use crate::report::Runner;
use crate::scenario::{Aggregation, SettleOn, ShopFilter};

/// The terminal shows this many violations of each invariant; the files have more.
const PRINTED_VIOLATION_COUNT: usize = 3;

/// The cells of one table row.
pub(super) type Row = [String; 7];

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}\n", escape_controls(&self.format_title()))?;
        for invariant in &self.invariants {
            let outcome = if invariant.violation_count == 0 { "pass" } else { "FAIL" };
            write!(formatter, "{outcome}    invariant {}: {}", invariant.number, invariant.title)?;
            match invariant.violation_count {
                0 => writeln!(formatter)?,
                _ => writeln!(formatter, " ({})", invariant.format_count())?,
            }
            for violation in invariant.examples.iter().take(PRINTED_VIOLATION_COUNT) {
                writeln!(formatter, "          {}", escape_controls(&violation.to_string()))?;
            }
        }
        writeln!(formatter)?;
        for (title, rows) in self.list_flow_timelines() {
            writeln!(formatter, "{}", escape_controls(&title))?;
            write_table(formatter, &rows)?;
            writeln!(formatter)?;
        }
        if !self.checks.is_empty() {
            write_table(formatter, &self.list_rows())?;
        }
        writeln!(formatter)?;
        for line in self.list_notes() {
            writeln!(formatter, "{}", escape_controls(&line))?;
        }
        formatter.write_str(&self.verdict)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {:.3} s: {}", self.time_s, self.detail)
    }
}

impl Report {
    pub(super) fn format_title(&self) -> String {
        let runner = match self.runner {
            Runner::Simulator => "simulated".to_owned(),
            Runner::Namespaces => "namespaces on one machine".to_owned(),
            Runner::Machines => format!("{} machines", self.machine_count),
        };
        let counts = [Role::Shop, Role::Hub, Role::Connector].map(|role| {
            let count = self.gateway_counts[&role];
            format!("{count} {role}{}", if count == 1 { "" } else { "s" })
        });
        let Self { scenario, stack, seed, .. } = self;
        format!("{scenario} ({runner}, stack {stack}, seed {seed}): {}", counts.join(", "))
    }

    /// The content of `breakdown.md`.
    pub(super) fn format_breakdown(&self) -> String {
        let Figures { payload_gbit, offered_load_pct, .. } = self.figures;
        let load = format!(
            "payload {} Gbit/s; {offered_load_pct:.1}% of the scheduled load was offered",
            format_number(payload_gbit)
        );
        let lines = [self.verdict.clone(), load].into_iter().chain(self.list_on_time_notes());
        let items = String::from_iter(lines.map(|line| format!("- {}\n", escape_controls(&line))));
        let tables = self.breakdown.as_ref().map(Breakdown::format_tables).unwrap_or_default();
        format!("# {}\n\n{items}{tables}", escape_controls(&self.format_title()))
    }

    fn list_on_time_notes(&self) -> Vec<String> {
        let Some(OnTimeResult { shop_count, checks }) = &self.on_time else { return Vec::new() };
        let total_count = self.gateway_counts[&Role::Shop];
        let share_pct = 100.0 * *shop_count as f64 / total_count as f64;
        let share = format!(
            "the machines of {shop_count} of {total_count} shops ({share_pct:.1}%) were on time"
        );
        let results = checks.iter().filter(|result| result.value.is_some()).map(|result| {
            let outcome = if result.holds { "holds" } else { "fails" };
            format!("in those shops, this {outcome}: {}", result.describe_value())
        });
        [share].into_iter().chain(results).collect()
    }

    /// The table of checks, with its header.
    pub(super) fn list_rows(&self) -> Vec<Row> {
        let header = ["result", "basis", "metric", "value", "limit", "worst shop", "filters"];
        let rows = self.checks.iter().map(|result| {
            let outcome = match (result.outcome, result.holds) {
                (Outcome::Passed, _) => "pass",
                (Outcome::Failed, _) => "FAIL",
                (Outcome::NotSelected, true) => "(pass)",
                (Outcome::NotSelected, false) => "(fail)",
                (Outcome::NotApplicable, _) => "n/a",
            };
            [
                outcome.to_owned(),
                result.check.basis.clone(),
                result.check.metric.to_string(),
                result.format_value(),
                result.format_limit(),
                result.format_remark(),
                result.format_filters(),
            ]
        });
        [header.map(str::to_owned)].into_iter().chain(rows).collect()
    }

    /// The title and the table of each failed check's worst flow.
    pub(super) fn list_flow_timelines(&self) -> Vec<(String, Vec<Vec<String>>)> {
        let tables = self.checks.iter().filter_map(|result| {
            let timeline = result.worst_flow.as_ref()?;
            let title = format!("worst flow of {}: {}", result.check.metric, timeline.title);
            Some((title, timeline.format_cells()))
        });
        tables.collect()
    }

    /// The figures without a threshold, and remarks on the run.
    pub(super) fn list_notes(&self) -> Vec<String> {
        let (figures, harness) = (&self.figures, &self.harness);
        let mut lines = vec![format!(
            "payload {} Mbit/s, {:.0} packets/s at the hubs; {} MB on LTE, {} MB on satellite",
            format_number(figures.payload_gbit * 1e3),
            figures.hub_packets_per_s,
            format_number(figures.lte_bytes as f64 / 1e6),
            format_number(figures.satellite_bytes as f64 / 1e6),
        )];
        lines.extend(figures.voice_delay.list_notes());
        lines.extend(self.list_on_time_notes());
        for (name, gbit, packets) in [
            ("hub", figures.gbit_per_hub_core, figures.packets_per_s_per_hub_core),
            (
                "hub or connector",
                figures.gbit_per_datacenter_core,
                figures.packets_per_s_per_datacenter_core,
            ),
        ] {
            lines.extend(gbit.zip(packets).map(|(gbit, packets)| {
                format!("per {name} core: {} Gbit/s, {packets:.0} packets/s", format_number(gbit))
            }));
        }
        for (role, frames) in &figures.frames {
            let [received, sent] = [frames.received, frames.sent]
                .map(|count| count.packet_count as f64 / count.frame_count.max(1) as f64);
            let cores = figures.cores.get(role).copied().unwrap_or(0.0);
            lines.push(format!(
                "{role} processes: {cores:.2} cores; {received:.2} packets per received batch, \
                 {sent:.2} per sent batch"
            ));
        }
        if !figures.peak_rss_mb.is_empty() {
            let peaks = figures.peak_rss_mb.iter().map(|(role, mb)| format!("{role} {mb:.1} MB"));
            lines.push(format!("peak memory: {}", Vec::from_iter(peaks).join(", ")));
        }
        if self.runner != Runner::Simulator {
            lines.extend(harness.lateness_p99_ms.map(|ms| {
                let (dropped, total) = (harness.dropped_packet_count, harness.packet_count);
                format!("harness: {ms:.2} ms late at p99, dropped {dropped} of {total} packets")
            }));
        }
        if self.runner == Runner::Machines {
            let (lost, error_ms) = (harness.transit_lost_packet_count, harness.clock_error_ms);
            let delay_ms = harness.transit_delay_p99_ms.unwrap_or(0.0);
            let sent = harness.transit_packet_count;
            lines.push(format!(
                "between machines: {sent} packets, {lost} lost, {delay_ms:.2} ms one way at p99, \
                 clock error {error_ms:.3} ms"
            ));
        }
        lines.extend(self.not_applied.iter().map(|field| format!("not applied: {field}")));
        lines.extend(self.not_run.iter().map(|field| format!("not run: {field}")));
        lines
    }
}

impl InvariantResult {
    pub(super) fn format_count(&self) -> String {
        let parts =
            self.named_counts.iter().map(|(name, count)| format!(", {count} of them {name}"));
        format!("{} violations{}", self.violation_count, String::from_iter(parts))
    }
}

impl VoiceDelay {
    fn list_notes(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (name, delay) in [("voice", &self.voice), ("control stream", &self.control)] {
            lines.extend(delay.as_ref().map(|delay| {
                format!(
                    "{name} above the base RTT at p99: {:.2} ms pooled, {:.2} ms in the worst shop",
                    delay.pooled_p99_ms, delay.worst_shop_p99_ms
                )
            }));
        }
        if let Some((ms, excess)) = self.worst_above_control_ms.zip(self.above_control.as_ref()) {
            let ControlExcess { median_shop_ms, p99_shop_ms, worst_shop, .. } = excess;
            lines.push(format!(
                "voice above the same shop's control stream: {median_shop_ms:.2} ms in the median \
                 shop, at most {p99_shop_ms:.2} ms in 99% of the shops, {ms:.2} ms in {worst_shop}"
            ));
            lines.push(format!(
                "the machine of {worst_shop} paused for {:.1}% of the time, at most {:.0} ms at once",
                excess.paused_pct, excess.longest_pause_ms
            ));
        }
        if !self.residence_p99_ms.is_empty() {
            let times = self.residence_p99_ms.iter().map(|(role, ms)| format!("{role} {ms:.2} ms"));
            lines.push(format!(
                "voice inside a gateway at p99: {}",
                Vec::from_iter(times).join(", ")
            ));
        }
        lines
    }
}

impl CheckResult {
    /// The metric, its value and its limit, with the filters and the worst shop.
    pub(super) fn describe_value(&self) -> String {
        let details = [self.format_filters(), self.format_remark()];
        let details =
            Vec::from_iter(details.into_iter().filter(|text| !text.is_empty())).join("; ");
        let details = if details.is_empty() { details } else { format!(" [{details}]") };
        let (value, limit) = (self.format_value(), self.format_limit());
        format!("{} is {value}, limit {limit}{details}", self.check.metric)
    }

    pub(super) fn format_value(&self) -> String {
        self.value.map_or_else(|| "-".to_owned(), format_number)
    }

    pub(super) fn format_limit(&self) -> String {
        match (self.check.min, self.check.max) {
            (Some(min), Some(max)) => format!("{min}..{max}"),
            (Some(min), None) => format!(">= {min}"),
            (None, max) => format!("<= {}", max.unwrap_or(f64::INFINITY)),
        }
    }

    /// The worst shop, how many shops fail, and the note.
    pub(super) fn format_remark(&self) -> String {
        let failures = (self.failed_shop_count > 0)
            .then(|| format!("{} of {} fail", self.failed_shop_count, self.shop_count));
        let parts = [self.worst_shop.clone(), failures, self.note.clone()];
        Vec::from_iter(parts.into_iter().flatten()).join(", ")
    }

    pub(super) fn format_filters(&self) -> String {
        let check = &self.check;
        let settled =
            if check.settle_on == SettleOn::Faults { "settled on faults" } else { "settled" };
        let parts = [
            check.groups.as_ref().map(|groups| groups.join(",")),
            (check.classes.as_ref())
                .map(|c| Vec::from_iter(c.iter().map(|c| c.as_str())).join(",")),
            check.link_kind.map(|kind| format!("link {kind}")),
            check.upstream.as_ref().map(|name| format!("upstream {name}")),
            check.direction.map(|direction| direction.as_str().to_owned()),
            check.version.map(|version| format!("version {version}")),
            check.window_s.map(|[start, end]| format!("{start}..{end} s")),
            (check.shops == ShopFilter::Bystanders).then(|| "bystanders".to_owned()),
            (check.over == Aggregation::Pooled).then(|| "pooled".to_owned()),
            check.settled.then(|| settled.to_owned()),
        ];
        Vec::from_iter(parts.into_iter().flatten()).join(" ")
    }
}

/// Writes `rows`, which have equal lengths, in aligned columns.
fn write_table(formatter: &mut fmt::Formatter<'_>, rows: &[impl AsRef<[String]>]) -> fmt::Result {
    let escape_row = |row: &[String]| Vec::from_iter(row.iter().map(|cell| escape_controls(cell)));
    let rows = Vec::from_iter(rows.iter().map(|row| escape_row(row.as_ref())));
    let get_width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths = Vec::from_iter((0..rows.first().map_or(0, Vec::len)).filter_map(get_width));
    for row in &rows {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}"));
        writeln!(formatter, "{}", Vec::from_iter(cells).join("  ").trim_end())?;
    }
    Ok(())
}

/// Keeps text from a scenario file on one line, and out of the terminal's control.
pub(super) fn escape_controls(text: &str) -> String {
    let escape =
        |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    text.chars().map(escape).collect()
}

/// Formats with four significant digits and at most three decimals.
pub(super) fn format_number(number: f64) -> String {
    let decimal_count = match number.abs() {
        _ if number.fract() == 0.0 => 0,
        1000.0.. => 0,
        100.0.. => 1,
        10.0.. => 2,
        _ => 3,
    };
    // Adding 0 turns the -0 of an empty sum into 0.
    format!("{:.decimal_count$}", number + 0.0)
}
