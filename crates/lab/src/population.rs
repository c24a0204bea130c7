//! Evaluates congestion control on random shops with realistic links, one simulation per shop.

mod generate;

use std::fmt;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use anyhow::Context;

use self::generate::{ShopScenario, generate_shop};
use crate::link::measure_cubic_rate;
use crate::report::Report;
use crate::scenario::{Metric, Plan, Scenario};
use crate::sim::{SimOptions, Stack, evaluate_simulation};

/// The least load of a steady link, in percent.
const MIN_LOAD_PCT: f64 = 85.0;
/// A call may have this much added delay, or `MAX_EXTRA_VOICE_DELAY_MS` more than it has alone.
const MAX_VOICE_DELAY_MS: f64 = 30.0;
const MAX_EXTRA_VOICE_DELAY_MS: f64 = 12.0;
/// The least payload rate, relative to one Cubic flow on the shop's best link.
const MIN_CUBIC_RATIO: f64 = 0.5;

/// A limit on one value of each shop.
struct Criterion {
    name: &'static str,
    get_value: fn(&ShopResult) -> Option<f64>,
    is_met: fn(&ShopResult) -> bool,
    /// The share of the shops that must meet it.
    min_share_pct: f64,
}

const CRITERIA: [Criterion; 4] = [
    Criterion {
        name: "steady link load (%)",
        get_value: |shop| shop.min_load_pct,
        is_met: |shop| shop.min_load_pct.is_none_or(|load| load >= MIN_LOAD_PCT),
        min_share_pct: 99.0,
    },
    Criterion {
        name: "voice p99 (ms)",
        get_value: |shop| Some(shop.voice_delay_ms),
        is_met: |shop| {
            shop.voice_delay_ms
                <= MAX_VOICE_DELAY_MS.max(shop.idle_voice_delay_ms + MAX_EXTRA_VOICE_DELAY_MS)
        },
        min_share_pct: 99.0,
    },
    Criterion {
        name: "rate / Cubic's",
        get_value: |shop| Some(shop.cubic_ratio),
        is_met: |shop| shop.cubic_ratio >= MIN_CUBIC_RATIO,
        min_share_pct: 100.0,
    },
    Criterion {
        name: "invariant violations",
        get_value: |shop| Some(shop.violation_count as f64),
        is_met: |shop| shop.violation_count == 0,
        min_share_pct: 100.0,
    },
];

struct ShopResult {
    seed: u64,
    description: String,
    /// The load of the least loaded steady link; `None` if the shop has no steady link.
    min_load_pct: Option<f64>,
    voice_delay_ms: f64,
    /// The delay of the call without other traffic.
    idle_voice_delay_ms: f64,
    cubic_ratio: f64,
    violation_count: u64,
}

/// The results of all shops. Its `Display` form lists the misses, and ends with the verdict.
pub struct Summary(Vec<ShopResult>);

/// Simulates the shop of each seed, one per core at a time. The scenarios of those that miss a
/// criterion go to `output_directory`. `report_progress` gets the number of started shops.
pub fn evaluate_shops(
    seeds: Range<u64>,
    output_directory: Option<&Path>,
    report_progress: &(dyn Fn(u64) + Sync),
) -> anyhow::Result<Summary> {
    if let Some(directory) = output_directory {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let next_seed = AtomicU64::new(seeds.start);
    let run_worker = || {
        std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| seeds.contains(seed))
            .inspect(|seed| report_progress(seed - seeds.start))
            .map(|seed| evaluate_shop(seed, output_directory))
            .collect::<Vec<_>>()
    };
    let mut results = thread::scope(|scope| {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let workers: Vec<_> = (0..core_count).map(|_| scope.spawn(run_worker)).collect();
        workers
            .into_iter()
            .flat_map(|worker| {
                worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
            .collect::<anyhow::Result<Vec<_>>>()
    })?;
    results.sort_by_key(|result| result.seed);
    Ok(Summary(results))
}

fn evaluate_shop(seed: u64, output_directory: Option<&Path>) -> anyhow::Result<ShopResult> {
    let ShopScenario { scenario, idle_scenario, direction, rate_window_s } = generate_shop(seed);
    let (plan, report) = simulate_scenario(&scenario)?;
    let (_, idle_report) = simulate_scenario(&idle_scenario)?;
    let demand_start = scenario.run.to_interval(Some(0.0), None).start;
    let window = scenario.run.to_interval(Some(rate_window_s[0]), Some(rate_window_s[1]));
    let cubic_rate = (0..plan.uplinks.len())
        .map(|uplink| measure_cubic_rate(&plan, uplink, direction, demand_start, window.clone()))
        .fold(0.0, f64::max);
    let get_voice_delay =
        |report| find_min_value(report, Metric::VoiceAddedRttP99Ms).unwrap_or(f64::INFINITY);
    let result = ShopResult {
        seed,
        description: scenario.theme.clone(),
        min_load_pct: find_min_value(&report, Metric::LinkLoadPct),
        voice_delay_ms: get_voice_delay(&report),
        idle_voice_delay_ms: get_voice_delay(&idle_report),
        cubic_ratio: find_min_value(&report, Metric::PayloadMinKbit).unwrap_or(0.0) * 1e3
            / cubic_rate,
        violation_count: report.invariants.iter().map(|result| result.violation_count).sum(),
    };
    let has_miss = CRITERIA.iter().any(|criterion| !(criterion.is_met)(&result));
    if let Some(directory) = output_directory.filter(|_| has_miss) {
        let path = directory.join(format!("shop-{seed}.toml"));
        fs::write(&path, scenario.to_toml())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(result)
}

fn simulate_scenario(scenario: &Scenario) -> anyhow::Result<(Arc<Plan>, Report)> {
    let stack = Stack::find("coupled").map_err(anyhow::Error::msg)?;
    let options = SimOptions { thread_count: Some(1), ..SimOptions::new(stack) };
    let plan = Arc::new(Plan::new(scenario.clone())?);
    Ok((plan.clone(), evaluate_simulation(plan, &options, None, None, &|_| ())?))
}

fn find_min_value(report: &Report, metric: Metric) -> Option<f64> {
    let results = report.checks.iter().filter(|result| result.check.metric == metric);
    results.filter_map(|result| result.value).reduce(f64::min)
}

impl Summary {
    /// Whether enough shops meet each criterion.
    pub fn has_passed(&self) -> bool {
        CRITERIA
            .iter()
            .all(|criterion| self.compute_share_pct(criterion) >= criterion.min_share_pct)
    }

    fn compute_share_pct(&self, criterion: &Criterion) -> f64 {
        100.0 * self.0.iter().filter(|shop| (criterion.is_met)(shop)).count() as f64
            / self.0.len() as f64
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for criterion in &CRITERIA {
            for shop in self.0.iter().filter(|shop| !(criterion.is_met)(shop)) {
                let ShopResult { seed, description, idle_voice_delay_ms, .. } = shop;
                let value = (criterion.get_value)(shop).unwrap_or(f64::NAN);
                write!(formatter, "seed {seed}: {} is {value:.2}; ", criterion.name)?;
                writeln!(formatter, "call alone {idle_voice_delay_ms:.1} ms; {description}")?;
            }
        }
        writeln!(
            formatter,
            "\ncriterion              met (%)  required      min       p1   median      p99      max"
        )?;
        for criterion in &CRITERIA {
            let share_pct = self.compute_share_pct(criterion);
            write!(
                formatter,
                "{:22}{share_pct:8.1}{:10}",
                criterion.name, criterion.min_share_pct
            )?;
            let mut values: Vec<_> = self.0.iter().filter_map(criterion.get_value).collect();
            values.sort_by(f64::total_cmp);
            let last_index = values.len().saturating_sub(1);
            for value in [0, 1, 50, 99, 100]
                .into_iter()
                .filter_map(|percent| values.get(last_index * percent / 100))
            {
                write!(formatter, "{value:9.2}")?;
            }
            writeln!(formatter)?;
        }
        let verdict = if self.has_passed() { "PASS" } else { "FAIL" };
        write!(formatter, "{verdict} population of {} shops (simulated)", self.0.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_shops_survive_a_round_trip() {
        for seed in 0..300 {
            let scenario = generate_shop(seed).scenario;
            assert_eq!(Scenario::parse(&scenario.to_toml(), &scenario.path).unwrap(), scenario);
        }
    }

    #[test]
    fn small_population_passes_and_fails_if_a_shop_falls_behind_cubic() {
        let mut summary = evaluate_shops(0..8, None, &|_| ()).unwrap();
        assert!(summary.has_passed(), "{summary}");
        summary.0[3].cubic_ratio = 0.49;
        assert!(!summary.has_passed());
        assert!(summary.to_string().starts_with("seed 3: rate / Cubic's is 0.49"));
    }
}
