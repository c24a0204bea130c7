//! Divides a run into phases at its faults, and computes its [`Breakdown`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nestgate_wire::{Class, Role};

use crate::history::{GatewayEvent, GatewayIndex, MachineUsage, ProcessTimes, Program};
use crate::metric::{self, Measurement};
use crate::report::{Breakdown, Cores, HubChanges, MachineSummary, ProgramCores, Tail};
use crate::run_history::{RunHistory, ShopHistory, Window};
use crate::scenario::{Check, FaultAction, Metric};

/// A fault starts no new phase this soon after another, because a phase clips the stalls in it.
const MIN_PHASE_S: f64 = 5.0;
/// The last phase has all further faults.
const MAX_PHASE_COUNT: usize = 12;
const WHOLE_RUN: &str = "whole run";

/// What is measured in each shop.
pub(super) struct BreakdownPlan {
    phases: Vec<Phase>,
    measures: Vec<Measure>,
}

struct Phase {
    name: String,
    interval: Range<f64>,
}

struct Measure {
    phase: String,
    name: String,
    interval: Range<f64>,
    /// `None` stands for the control stream.
    check: Option<Check>,
}

/// The results of one shop.
pub(super) struct ShopBreakdown {
    /// One for each measure.
    samples: Vec<Option<Sample>>,
    forced_hub_change_count: usize,
}

struct Sample {
    value: f64,
    /// The shop, and its hub and its connector if it used any.
    route: Vec<GatewayIndex>,
}

impl BreakdownPlan {
    pub(super) fn new(run: &RunHistory) -> Self {
        let phases = list_phases(run);
        let stalls = Check {
            classes: Some(vec![Class::Payment, Class::Voice]),
            ..Check::new(Metric::StallMaxMs)
        };
        let phase_checks = [
            ("added voice round trip at p99, ms", Check::new(Metric::VoiceAddedRttP99Ms)),
            ("added payment time at p99, ms", Check::new(Metric::PaymentAddedP99Ms)),
            ("goodput, %", Check::new(Metric::GoodputPct)),
            ("longest stall of payments and voice, ms", stalls),
        ];
        let mut measures = Vec::new();
        for Phase { name: phase, interval } in &phases {
            let window_s = [interval.start, interval.end].map(|time| time - run.to_reference(0.0));
            measures.extend(phase_checks.iter().map(|(name, check)| Measure {
                phase: phase.clone(),
                name: (*name).to_owned(),
                interval: interval.clone(),
                check: Some(Check { window_s: Some(window_s), ..check.clone() }),
            }));
        }
        let versions = run.faults.iter().filter_map(|fault| match fault.action {
            FaultAction::PolicyPush { version, .. } => Some(version),
            _ => None,
        });
        let pushes = BTreeSet::from_iter(versions).into_iter().map(|version| {
            let check = Check { version: Some(version), ..Check::new(Metric::PolicyAckMaxMs) };
            (format!("policy {version} acknowledged, ms"), Some(check))
        });
        let run_checks = [
            ("longest stall of any flow, ms".to_owned(), Some(Check::new(Metric::StallMaxMs))),
            ("added round trip of the control stream at p99, ms".to_owned(), None),
        ];
        measures.extend(pushes.chain(run_checks).map(|(name, check)| Measure {
            phase: WHOLE_RUN.to_owned(),
            name,
            interval: run.get_default_interval(),
            check,
        }));
        Self { phases, measures }
    }

    pub(super) fn measure_shop(&self, shop: &ShopHistory<'_>) -> ShopBreakdown {
        let samples = self.measures.iter().map(|Measure { interval, check, .. }| {
            let value = match check {
                Some(check) => {
                    metric::measure_shop(shop, check).and_then(Measurement::into_value)?.number
                }
                None => shop.get_control_delays().get_quantile_ms(0.99)?,
            };
            Some(Sample { value, route: shop.list_route(interval).collect() })
        });
        let traffic = shop.run.get_default_interval();
        let mut failures = Vec::from_iter(shop.run.list_hub_failures().map(|it| &it.interval));
        failures.dedup_by_key(|failure| failure.start);
        let forced_counts = (failures.into_iter())
            .filter(|failure| !shop.is_bystander(&(failure.start..failure.start.next_up())))
            .map(|failure| 1 + usize::from(failure.end < traffic.end));
        ShopBreakdown { samples: samples.collect(), forced_hub_change_count: forced_counts.sum() }
    }

    pub(super) fn summarize_run(&self, run: &RunHistory, shops: &[ShopBreakdown]) -> Breakdown {
        let mut tails = Vec::from_iter(summarize_start(run));
        let mut last_gateways = BTreeMap::new();
        for (index, measure) in self.measures.iter().enumerate() {
            let mut samples = Vec::from_iter(shops.iter().flat_map(|shop| &shop.samples[index]));
            samples.sort_by(|first, second| first.value.total_cmp(&second.value));
            if measure.check.as_ref().is_some_and(|check| check.metric == Metric::GoodputPct) {
                samples.reverse();
            }
            let Some(Sample { route, .. }) = samples.last() else { continue };
            last_gateways.extend(
                route
                    .iter()
                    .filter_map(|&gateway| Some((*run.noise.machines.get(&gateway)?, gateway))),
            );
            let values = Vec::from_iter(samples.iter().map(|sample| sample.value));
            tails.push(create_tail(
                &measure.phase,
                &measure.name,
                &values,
                describe_route(run, route),
            ));
        }
        Breakdown {
            tails,
            programs: self.phases.iter().flat_map(|phase| list_program_cores(run, phase)).collect(),
            hub_changes: self.count_hub_changes(run),
            forced_hub_change_count: shops.iter().map(|shop| shop.forced_hub_change_count).sum(),
            last_machines: (last_gateways.into_iter())
                .map(|(machine, gateway)| summarize_machine(run, machine, gateway))
                .collect(),
        }
    }

    fn count_hub_changes(&self, run: &RunHistory) -> Vec<HubChanges> {
        let traffic = run.get_default_interval();
        let phases = self.phases.iter().map(|phase| (phase.name.as_str(), phase.interval.clone()));
        let phases = [("warm-up", 0.0..traffic.start)].into_iter().chain(phases);
        let changes =
            phases.chain([("drain", traffic.end..f64::INFINITY)]).map(|(name, interval)| {
                let mut counts = BTreeMap::new();
                for (time, event) in run.list_gateways(Role::Shop).flatten() {
                    if let GatewayEvent::HubChanged { cause } = event
                        && interval.contains(time)
                    {
                        *counts.entry(cause.clone()).or_default() += 1;
                    }
                }
                HubChanges { phase: name.to_owned(), counts }
            });
        changes.filter(|changes| !changes.counts.is_empty()).collect()
    }
}

/// Consecutive faults of one kind on single shops share a phase.
fn list_phases(run: &RunHistory) -> Vec<Phase> {
    let traffic = run.get_default_interval();
    let mut phases = vec![Phase { name: "steady".to_owned(), interval: traffic.clone() }];
    let mut previous_kind = None;
    for fault in run.faults.iter().filter(|fault| traffic.contains(&fault.interval.start)) {
        let (kind, start) = (run.plan.faults[fault.index].kind, fault.interval.start);
        let phase_count = phases.len();
        let previous = &mut phases[phase_count - 1].interval;
        let is_continuation = (phase_count > 1 && start < previous.start + MIN_PHASE_S)
            || (fault.action.get_shop().is_some() && previous_kind == Some(kind));
        if !is_continuation && phase_count < MAX_PHASE_COUNT {
            previous.end = start;
            previous_kind = Some(kind);
            let name = format!("{kind} at {:.0} s", start - traffic.start);
            phases.push(Phase { name, interval: start..traffic.end });
        }
    }
    phases
}

/// The shops of a machine start together, so this tail is over the machines.
fn summarize_start(run: &RunHistory) -> Option<Tail> {
    let mut starts =
        Vec::from_iter(run.shop_start_times.iter().map(|(&machine, &time)| (time, machine)));
    starts.sort();
    let last_machine = format!("machine {}", starts.last()?.1);
    let values = Vec::from_iter(starts.iter().map(|(time, _)| time.as_secs_f64() * 1e3));
    Some(create_tail("start", "all shops of a machine have a policy, ms", &values, last_machine))
}

/// `values` are in order from the best, and not empty.
fn create_tail(phase: &str, measure: &str, values: &[f64], last_route: String) -> Tail {
    let [half, ninety_pct, last] =
        [50, 90, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
    Tail {
        phase: phase.to_owned(),
        measure: measure.to_owned(),
        half,
        ninety_pct,
        last,
        last_route,
    }
}

fn describe_route(run: &RunHistory, route: &[GatewayIndex]) -> String {
    let names = route.iter().map(|gateway @ GatewayIndex { role, index }| {
        match run.noise.machines.get(gateway).filter(|_| run.count_machines() > 1) {
            Some(machine) => format!("{role}-{index} on {machine}"),
            None => format!("{role}-{index}"),
        }
    });
    Vec::from_iter(names).join(", ")
}

fn list_program_cores(run: &RunHistory, phase: &Phase) -> Vec<ProgramCores> {
    let mut programs = BTreeMap::<Program, Vec<Cores>>::new();
    for samples in run.machine_usage.values() {
        for &program in samples.last().iter().flat_map(|(_, usage)| usage.programs.keys()) {
            let cores = measure_cores(samples, &phase.interval, Some(program));
            programs.entry(program).or_default().push(cores);
        }
    }
    let rows = programs.into_iter().map(|(program, machines)| ProgramCores {
        phase: phase.name.clone(),
        program,
        machine_count: machines.len(),
        cores: machines.into_iter().fold(Cores::default(), Cores::add_cores),
    });
    rows.collect()
}

/// `gateway` is any that runs on `machine`.
fn summarize_machine(run: &RunHistory, machine: usize, gateway: GatewayIndex) -> MachineSummary {
    let interval = run.get_default_interval();
    let shops = run.noise.machines.iter().filter(|(gateway, _)| gateway.role == Role::Shop);
    let samples = run.machine_usage.get(&machine).map_or(&[][..], Vec::as_slice);
    MachineSummary {
        machine,
        shop_count: shops.filter(|&(_, &other)| other == machine).count(),
        paused_pct: run.get_paused_pct(gateway),
        longest_pause_ms: run.get_longest_pause_ms(gateway, &interval),
        cores: measure_cores(samples, &interval, None),
    }
}

/// Without a `program`, all count.
fn measure_cores(
    samples: &[(f64, MachineUsage)],
    interval: &Range<f64>,
    program: Option<Program>,
) -> Cores {
    let window = Window::new(interval.clone());
    let get_rate = |get_micros: &dyn Fn(&MachineUsage) -> u64| {
        // The machine's counters start at its boot, and not at the origin of the clock.
        let first_micros = samples.first().map_or(0, |(_, usage)| get_micros(usage));
        let increases = samples.windows(2).scan(first_micros, |total, pair| {
            // proc_stat(5): the time for which a core waits for the disk can decrease.
            let increase = get_micros(&pair[1].1).saturating_sub(*total);
            *total += increase;
            Some(increase as f64 * window.get_coverage(pair[0].0..pair[1].0))
        });
        increases.sum::<f64>() / 1e6 / window.get_length().max(f64::MIN_POSITIVE)
    };
    let get_program_rate = |get_micros: fn(&ProcessTimes) -> u64| {
        get_rate(&|usage| {
            let programs = usage.programs.iter();
            let selected = programs.filter(|&(&other, _)| program.is_none_or(|it| it == other));
            selected.map(|(_, times)| get_micros(times)).sum()
        })
    };
    Cores {
        computing: get_program_rate(|times| times.user_micros),
        kernel: get_program_rate(|times| times.kernel_micros),
        waiting: get_program_rate(|times| times.waiting_micros),
        withheld: get_rate(&|usage| usage.withheld_micros),
        disk: get_rate(&|usage| usage.disk_micros),
        idle: get_rate(&|usage| usage.idle_micros),
        total: samples.first().map_or(0.0, |(_, usage)| usage.core_count as f64),
    }
}
