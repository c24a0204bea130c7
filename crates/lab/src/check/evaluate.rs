//! Combines the results of all shops into a report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use nestgate_wire::{LinkKind, Role};
use rayon::prelude::*;

use super::CheckOptions;
use super::breakdown::{BreakdownPlan, ShopBreakdown};
use super::invariant::{Findings, TITLES};
use super::load::OfferedLoad;
use super::voice_delay::VoiceDelayTotals;
use crate::history::GatewayEvent;
use crate::metric::{self, Measurement, Value};
use crate::report::{
    ChangeMark, CheckResult, FaultMark, Figures, FlowTimeline, HarnessSummary, InvariantResult,
    OnTimeResult, Outcome, Report, Runner, Timeline, Violation,
};
use crate::run_history::{RunHistory, ShopHistory, Window};
use crate::scenario::{Check, Metric, Service};
use crate::workload::DATAGRAM_HEADER_BYTES;

/// Shops are evaluated in groups of this many, which bounds the memory for unmerged results.
const SHOPS_PER_BATCH: usize = 256;
/// The HTML report plots the worst shop of each check, and about this many others.
const PLOTTED_SHOP_COUNT: usize = 32;
/// The stack whose gateways must report flow logs, policy versions and every lost datagram.
const PRODUCT_STACK: &str = "coupled";

/// The results of the shops that were evaluated so far.
struct Totals {
    findings: Findings,
    /// One per check of the scenario.
    checks: Vec<CheckTotal>,
    /// The same for the shops whose machines were on time. Only the checks of delay have samples.
    on_time_checks: Vec<CheckTotal>,
    on_time_shop_count: usize,
    breakdowns: Vec<ShopBreakdown>,
    traffic: TrafficTotals,
    /// By group name.
    timelines: BTreeMap<String, Timeline>,
}

/// The results of one check.
#[derive(Clone, Default)]
struct CheckTotal {
    pooled: Option<Measurement>,
    /// The value that is worst so far, and its shop.
    worst: Option<(Value, usize)>,
    shop_count: usize,
    failed_shop_count: usize,
}

/// Traffic between the end of warm-up and the end of the run.
#[derive(Default)]
struct TrafficTotals {
    payload_bytes: f64,
    hub_packets: f64,
    load: OfferedLoad,
    voice_delay: VoiceDelayTotals,
    /// IP bytes offered, indexed by `LinkKind as usize`.
    link_bytes: [f64; 3],
}

pub(super) fn evaluate_run(
    run: &RunHistory,
    partitions: &[Vec<u8>],
    options: &CheckOptions,
    started_at: Instant,
) -> Report {
    let scenario = &run.plan.scenario;
    let has_plots = options.report_directory.is_some();
    let decode = |index: usize| ShopHistory::decode(run, index, &partitions[index]);
    let breakdown_plan = has_plots.then(|| BreakdownPlan::new(run));
    let evaluate = |&index: &usize| evaluate_shop(&decode(index), options, breakdown_plan.as_ref());
    let mut totals = Totals {
        findings: Findings::from_run(run),
        checks: vec![CheckTotal::default(); scenario.checks.len()],
        on_time_checks: vec![CheckTotal::default(); scenario.checks.len()],
        on_time_shop_count: 0,
        breakdowns: Vec::new(),
        traffic: TrafficTotals::default(),
        timelines: BTreeMap::new(),
    };
    for batch in Vec::from_iter(0..partitions.len()).chunks(SHOPS_PER_BATCH) {
        let results: Vec<_> = batch.par_iter().map(evaluate).collect();
        results.into_iter().for_each(|result| totals.merge(result, &scenario.checks));
    }

    let mut timelines = Vec::from_iter(std::mem::take(&mut totals.timelines).into_values());
    if has_plots {
        let shops = select_plotted_shops(run, &totals.checks);
        timelines.par_extend(shops.par_iter().map(|&index| Timeline::from_shop(&decode(index))));
    }
    let checks = scenario.checks.iter().zip(totals.checks).map(|(check, total)| {
        let worst_shop = total.worst.as_ref().map(|&(_, index)| index);
        let mut result = total.into_result(run, check, options);
        if result.outcome == Outcome::Failed {
            // A pooled check has no worst shop, so all are searched.
            let shops = worst_shop.map_or(0..partitions.len(), |index| index..index + 1);
            let candidates = shops.into_par_iter().filter_map(|index| {
                Some((index, metric::find_worst_interval(&decode(index), check)?))
            });
            let worst = candidates.max_by(|a, b| a.1.severity.total_cmp(&b.1.severity));
            result.worst_flow =
                worst.map(|(index, worst)| FlowTimeline::new(&decode(index), &worst));
        }
        result
    });
    let on_time_checks = (scenario.checks.iter().zip(totals.on_time_checks))
        .filter(|(check, _)| is_delay_check(check))
        .map(|(check, total)| total.into_result(run, check, options));
    let has_noise = options.runner != Runner::Simulator || !run.plan.noise.is_empty();
    let mut report = Report {
        scenario: scenario.name.clone(),
        theme: scenario.theme.clone(),
        seed: scenario.seed,
        runner: options.runner,
        stack: options.stack.clone(),
        gateway_counts: BTreeMap::from([
            (Role::Shop, run.plan.shops.len()),
            (Role::Hub, run.plan.hub_count),
            (Role::Connector, run.plan.connector_count),
        ]),
        machine_count: run.count_machines(),
        exit_status: 0,
        verdict: String::new(),
        checks: checks.collect(),
        on_time: has_noise.then(|| OnTimeResult {
            shop_count: totals.on_time_shop_count,
            checks: on_time_checks.collect(),
        }),
        breakdown: breakdown_plan.map(|plan| plan.summarize_run(run, &totals.breakdowns)),
        not_run: list_not_run(run, options, &totals.findings),
        not_applied: run.not_applied.iter().cloned().collect(),
        invariants: list_invariants(run, totals.findings),
        harness: HarnessSummary::new(run),
        figures: compute_figures(run, &totals.traffic),
        faults: FaultMark::list(run),
        link_changes: ChangeMark::list(scenario),
        wall_time_s: started_at.elapsed().as_secs_f64(),
        wall_budget_s: scenario.run.wall_budget_s,
        timelines,
    };
    (report.exit_status, report.verdict) = report.decide_verdict();
    report
}

fn evaluate_shop(
    shop: &ShopHistory<'_>,
    options: &CheckOptions,
    breakdown_plan: Option<&BreakdownPlan>,
) -> Totals {
    let has_plots = options.report_directory.is_some();
    let checks = &shop.run.plan.scenario.checks;
    let totals = checks.iter().map(|check| {
        let measurement = metric::measure_shop(shop, check);
        if metric::is_pooled(check) {
            let shop_count = usize::from(measurement.is_some());
            return CheckTotal { pooled: measurement, shop_count, ..CheckTotal::default() };
        }
        let value = measurement.and_then(Measurement::into_value);
        CheckTotal {
            pooled: None,
            shop_count: usize::from(value.is_some()),
            failed_shop_count: usize::from(value.as_ref().is_some_and(|v| !is_passing(check, v))),
            worst: value.map(|value| (value, shop.index)),
        }
    });
    let totals = Vec::from_iter(totals);
    let is_on_time = shop.has_timely_machines();
    let on_time_checks = checks.iter().zip(&totals).map(|(check, total)| {
        if is_on_time && is_delay_check(check) { total.clone() } else { CheckTotal::default() }
    });
    let timeline =
        has_plots.then(|| (shop.plan.group.clone(), Timeline::from_shop(shop).into_group()));
    Totals {
        findings: Findings::from_shop(shop, options.stack == PRODUCT_STACK),
        on_time_checks: on_time_checks.collect(),
        checks: totals,
        on_time_shop_count: usize::from(is_on_time),
        breakdowns: Vec::from_iter(breakdown_plan.map(|plan| plan.measure_shop(shop))),
        traffic: TrafficTotals::new(shop),
        timelines: timeline.into_iter().collect(),
    }
}

fn is_delay_check(check: &Check) -> bool {
    matches!(check.metric, Metric::VoiceAddedRttP99Ms | Metric::PaymentAddedP99Ms)
}

/// How far `value` is outside the limits of `check`; negative if it is inside.
fn get_excess(check: &Check, value: &Value) -> f64 {
    let below = check.min.map_or(f64::NEG_INFINITY, |min| min - value.number);
    below.max(check.max.map_or(f64::NEG_INFINITY, |max| value.number - max))
}

fn is_passing(check: &Check, value: &Value) -> bool {
    value.failure.is_none() && get_excess(check, value) <= 0.0
}

impl Totals {
    fn merge(&mut self, other: Self, checks: &[Check]) {
        self.findings.merge(other.findings);
        let pairs =
            [(&mut self.checks, other.checks), (&mut self.on_time_checks, other.on_time_checks)];
        for (own, other) in pairs {
            for ((own, other), check) in own.iter_mut().zip(other).zip(checks) {
                own.merge(other, check);
            }
        }
        self.on_time_shop_count += other.on_time_shop_count;
        self.breakdowns.extend(other.breakdowns);
        self.traffic.payload_bytes += other.traffic.payload_bytes;
        self.traffic.hub_packets += other.traffic.hub_packets;
        self.traffic.load.merge(&other.traffic.load);
        self.traffic.voice_delay.merge(&other.traffic.voice_delay);
        for (own, other) in self.traffic.link_bytes.iter_mut().zip(other.traffic.link_bytes) {
            *own += other;
        }
        for (group, timeline) in other.timelines {
            match self.timelines.get_mut(&group) {
                Some(own) => own.merge(&timeline),
                None => drop(self.timelines.insert(group, timeline)),
            }
        }
    }
}

impl CheckTotal {
    fn merge(&mut self, other: Self, check: &Check) {
        self.shop_count += other.shop_count;
        self.failed_shop_count += other.failed_shop_count;
        match (&mut self.pooled, other.pooled) {
            (Some(own), Some(other)) => own.merge(other),
            (own, other) => *own = own.take().or(other),
        }
        let get_severity = |worst: &Option<(Value, usize)>| {
            worst.as_ref().map(|(value, _)| (!is_passing(check, value), get_excess(check, value)))
        };
        if get_severity(&other.worst) > get_severity(&self.worst) {
            self.worst = other.worst;
        }
    }

    fn into_result(self, run: &RunHistory, check: &Check, options: &CheckOptions) -> CheckResult {
        let (worst_value, worst_shop) = self.worst.unzip();
        let value = worst_value.or_else(|| self.pooled?.into_value()).or_else(|| {
            metric::measure_run(run, check).map(|number| Value { number, failure: None })
        });
        let holds = value.as_ref().is_some_and(|value| is_passing(check, value));
        let outcome = if options.runner == Runner::Simulator && !metric::is_simulated(check.metric)
        {
            Outcome::NotApplicable
        } else if options.basis.as_ref().is_some_and(|basis| *basis != check.basis) {
            Outcome::NotSelected
        } else if holds {
            Outcome::Passed
        } else {
            Outcome::Failed
        };
        let worst_shop = worst_shop.map(|index| &run.plan.shops[index]);
        CheckResult {
            check: check.clone(),
            outcome,
            holds,
            value: value.as_ref().map(|value| value.number),
            note: match value {
                Some(value) => value.failure,
                None => (outcome != Outcome::NotApplicable).then(|| "no samples".to_owned()),
            },
            worst_shop: worst_shop.map(|shop| format!("{} ({})", shop.name, shop.group)),
            shop_count: self.shop_count,
            failed_shop_count: self.failed_shop_count,
            worst_flow: None,
        }
    }
}

impl TrafficTotals {
    fn new(shop: &ShopHistory<'_>) -> Self {
        let window = Window::new(shop.run.get_default_interval());
        let mut totals = Self {
            load: OfferedLoad::from_shop(shop),
            voice_delay: VoiceDelayTotals::from_shop(shop),
            ..Self::default()
        };
        for (_, flow) in &shop.flows {
            totals.payload_bytes += flow.sum_payload(0, &window) + flow.sum_payload(1, &window);
        }
        for traffic in &shop.hub_traffic {
            totals.hub_packets +=
                f64::from(traffic.packets) * window.get_coverage(traffic.get_interval());
        }
        for (uplink, links) in &shop.uplinks {
            for link in links {
                totals.link_bytes[uplink.kind as usize] +=
                    link.sum_window(&window, |b| b.offered_bytes);
            }
        }
        totals
    }
}

fn select_plotted_shops(run: &RunHistory, checks: &[CheckTotal]) -> Vec<usize> {
    let mut shops: BTreeSet<_> =
        checks.iter().filter_map(|total| Some(total.worst.as_ref()?.1)).collect();
    let groups = &run.plan.scenario.shops;
    let mut first_shop = 0;
    for group in groups {
        shops.extend(
            (first_shop..).take(group.count.min(PLOTTED_SHOP_COUNT.div_ceil(groups.len()))),
        );
        first_shop += group.count;
    }
    shops.into_iter().collect()
}

/// Adds to the runner's list whatever would otherwise pass for lack of records.
fn list_not_run(run: &RunHistory, options: &CheckOptions, findings: &Findings) -> Vec<String> {
    let scenario = &run.plan.scenario;
    let mut items = Vec::from_iter(run.not_run.iter().cloned());
    for (name, traffic) in scenario.traffic.iter().filter(|(_, t)| t.service == Service::Realtime) {
        if traffic.datagram_bytes.is_some_and(|range| range.min < DATAGRAM_HEADER_BYTES as f64) {
            items.push(format!("traffic.{name}.datagram_bytes below {DATAGRAM_HEADER_BYTES}"));
        }
    }
    if let Some(basis) = options.basis.as_ref().filter(|_| !scenario.checks.is_empty())
        && scenario.checks.iter().all(|check| check.basis != *basis)
    {
        items.push(format!("--basis {basis} (no check has this basis)"));
    }
    if options.stack == PRODUCT_STACK {
        if findings.connection_count > 0 && findings.flow_log_line_count == 0 {
            items.push("invariant 2 (the history has no flow log)".to_owned());
        }
        let mut events = run.gateways.values().flatten();
        if !events.any(|(_, event)| matches!(event, GatewayEvent::PolicyApplied(_))) {
            items.push("invariant 6 (no gateway applied a policy)".to_owned());
        }
    }
    items
}

fn list_invariants(run: &RunHistory, findings: Findings) -> Vec<InvariantResult> {
    let warmup_s = run.plan.scenario.run.warmup_s;
    let results =
        findings.violations.into_iter().enumerate().map(|(index, violations)| InvariantResult {
            number: index + 1,
            title: TITLES[index],
            violation_count: violations.count,
            named_counts: violations.named_counts,
            examples: (violations.examples.into_iter())
                .map(|(time, detail)| Violation { time_s: time - warmup_s, detail })
                .collect(),
        });
    results.collect()
}

fn compute_figures(run: &RunHistory, traffic: &TrafficTotals) -> Figures {
    let window = Window::new(run.get_default_interval());
    let payload_gbit = traffic.payload_bytes * 8.0 / 1e9 / window.get_length();
    let hub_packets_per_s = traffic.hub_packets / window.get_length();
    let sum_cores = |role| metric::get_cores(run, role, &window).reduce(|a, b| a + b);
    let hub_cores = sum_cores(Role::Hub);
    let datacenter_cores = hub_cores.map(|cores| cores + sum_cores(Role::Connector).unwrap_or(0.0));
    let get_peak =
        |role| run.list_gateways(role).filter_map(metric::get_peak_rss_mb).reduce(f64::max);
    Figures {
        payload_gbit,
        voice_delay: traffic.voice_delay.to_figures(run),
        offered_load_pct: traffic.load.get_percentage(),
        hub_packets_per_s,
        gbit_per_hub_core: hub_cores.map(|cores| payload_gbit / cores),
        packets_per_s_per_hub_core: hub_cores.map(|cores| hub_packets_per_s / cores),
        gbit_per_datacenter_core: datacenter_cores.map(|cores| payload_gbit / cores),
        packets_per_s_per_datacenter_core: datacenter_cores.map(|cores| hub_packets_per_s / cores),
        cores: Role::ALL.into_iter().filter_map(|role| Some((role, sum_cores(role)?))).collect(),
        frames: (Role::ALL.into_iter().map(|role| (role, run.harness.frames[role as usize])))
            .filter(|(_, frames)| frames.sent.frame_count > 0)
            .collect(),
        peak_rss_mb: Role::ALL
            .into_iter()
            .filter_map(|role| Some((role, get_peak(role)?)))
            .collect(),
        lte_bytes: traffic.link_bytes[LinkKind::Lte as usize].round() as u64,
        satellite_bytes: traffic.link_bytes[LinkKind::Satellite as usize].round() as u64,
    }
}
