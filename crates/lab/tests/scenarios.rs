//! Runs the files of `scenarios/` in the simulator, with all of their checks.

#![allow(clippy::unwrap_used)]

use std::path::{Path, PathBuf};
use std::sync::Arc;

use nestgate_lab::fuzz::{FAULT_PAIR_COUNT, Family, FuzzOptions, run_seeds};
use nestgate_lab::report::Outcome;
use nestgate_lab::scenario::{Metric, Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, StoreModel, evaluate_simulation};

const ROOT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
/// A larger scenario takes minutes, so it must be listed in `SKIPPED` or `REDUCED`.
const MAX_SHOP_COUNT: usize = 100;
/// The scenarios that do not run, with the reason.
const SKIPPED: [(&str, &str); 4] = [
    ("real-lte", "its capacity trace is not in the repository"),
    ("herding-fleet", "its reduced copy is that of herding"),
    ("fleet-wide", "its reduced copy is that of fleet, with more idle hubs"),
    ("fleet-growth", "it is fleet at 2.5 times the size, and its noise alone exceeds 30 ms"),
];
/// The scenarios that run with this fraction of their shops and of their shared capacity.
const REDUCED: [(&str, f64); 6] = [
    ("failover-storm", 0.06),
    ("fleet", 0.002),
    ("fleet-thin", 0.005),
    ("herding", 0.25),
    ("hub-share", 0.1),
    ("thin-senders", 0.1),
];

/// Prints what does not run in full. `.config/nextest.toml` shows this output.
#[test]
fn every_scenario_is_run_or_listed() {
    let root = Path::new(ROOT_DIRECTORY);
    let skipped = SKIPPED.map(|(name, reason)| (name, format!("skipped, because {reason}")));
    let reduced = REDUCED.map(|(name, fraction)| {
        (name, format!("reduced to {fraction} of its shops, without hub_peak_to_mean"))
    });
    for (name, treatment) in skipped.into_iter().chain(reduced) {
        Scenario::load(&find_scenario_file(name)).unwrap();
        println!("{name}: {treatment}");
    }
    for directory in list_entries(root).filter(|path| path.is_dir() && !path.ends_with("field")) {
        let call = format!("run_scenarios({:?})", directory.file_name().unwrap());
        assert!(include_str!("scenarios.rs").contains(&call), "no test calls {call}");
    }
    for path in list_entries(&root.join("field")) {
        let name = path.file_stem().unwrap().to_str().unwrap().replace('-', "_");
        let mut words = include_str!("field_cases.rs").split([' ', ',', '"']);
        assert!(words.any(|word| word == name), "field_cases.rs lacks {name}");
    }
}

#[test]
fn every_acceptance_scenario_passes() {
    run_scenarios(".");
}

#[test]
fn every_failover_scenario_passes() {
    run_scenarios("failover");
}

#[test]
fn every_overlap_scenario_passes() {
    run_scenarios("overlap");
}

#[test]
fn every_promise_scenario_passes() {
    run_scenarios("promises");
}

#[test]
fn every_site_scenario_passes() {
    run_scenarios("sites");
}

#[test]
fn every_trap_scenario_passes() {
    run_scenarios("traps");
}

#[test]
fn every_overload_scenario_passes() {
    run_scenarios("overload");
}

#[test]
fn fixed_fuzz_seeds_pass() {
    run_fuzzer(Family::Mixed, 0..300);
}

#[test]
fn fixed_fuzz_seeds_with_sites_pass() {
    run_fuzzer(Family::Sites, 0..60);
}

#[test]
fn every_pair_of_overlapping_faults_passes() {
    run_fuzzer(Family::Overlap, 0..FAULT_PAIR_COUNT);
}

/// `journal/overlapping-faults.md` has the cause of each.
#[test]
fn seeds_with_an_earlier_stall_pass() {
    for seed in [
        1173, 1359, 2667, 5001, 8813, 10757, 14647, 14973, 17579, 17985, 18924, 19395, 23493,
        28713, 28897, 34077,
    ] {
        run_fuzzer(Family::Overlap, seed..seed + 1);
    }
}

/// A file of `journal/bug-*.md` names each of these seeds.
#[test]
fn scenarios_pass_on_the_seeds_of_earlier_failures() {
    let seeds = [
        ("firewalls", 9103),
        ("lossy-hub-and-cut-standby", 9138),
        ("realtime-overload", 9101),
        ("realtime-overload", 9103),
    ];
    run_plans(seeds.into_iter().map(|(name, seed)| {
        create_plan(Scenario { seed, ..Scenario::load(&find_scenario_file(name)).unwrap() })
    }));
}

/// The second upgrade exports the shop's state before the first new process has applied its policy.
#[test]
fn two_upgrades_at_one_instant_reset_no_flow() {
    run_fuzzer(Family::Overlap, 70822..70823);
}

/// `nestgate lab fuzz --seed N --count 1` reduces a seed that fails here.
fn run_fuzzer(family: Family, seeds: std::ops::Range<u64>) {
    let directory = tempfile::tempdir().unwrap();
    let options = FuzzOptions {
        stack: Stack::find("coupled").unwrap(),
        families: vec![family],
        seeds: seeds.clone(),
        job_count: std::thread::available_parallelism().unwrap().get(),
        minimize: false,
        output_directory: directory.path().to_owned(),
    };
    let mut results = Vec::new();
    run_seeds(&options, |failure| results.push(failure)).unwrap();
    assert_eq!(results.len(), seeds.count());
    let verdicts: Vec<_> = results.into_iter().flatten().map(|failure| failure.verdict).collect();
    assert_eq!(verdicts, [""; 0]);
}

fn run_scenarios(directory_name: &str) {
    let plans = list_entries(&Path::new(ROOT_DIRECTORY).join(directory_name))
        .filter(|path| path.is_file())
        .map(|path| Scenario::load(&path).unwrap())
        .filter(|scenario| SKIPPED.iter().all(|(name, _)| *name != scenario.name))
        .map(create_plan);
    run_plans(plans);
}

fn run_plans(plans: impl Iterator<Item = Plan>) {
    let options =
        SimOptions { store: StoreModel::Etcd, ..SimOptions::new(Stack::find("coupled").unwrap()) };
    let simulate =
        |plan| evaluate_simulation(Arc::new(plan), &options, None, None, &|_| ()).unwrap();
    let (passed, failed): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let threads: Vec<_> = plans.map(|plan| scope.spawn(|| simulate(plan))).collect();
        let reports = threads.into_iter().map(|thread| thread.join().unwrap());
        reports.partition(|report| report.exit_status == 0)
    });
    assert_eq!(failed.iter().map(|report| &report.verdict[..]).collect::<Vec<_>>(), [""; 0]);
    assert!(!passed.is_empty());
    for report in passed {
        let has_check = report.checks.iter().any(|result| result.outcome == Outcome::Passed);
        assert!(has_check, "no check applies to the simulator: {}", report.verdict);
    }
}

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path())
}

fn find_scenario_file(name: &str) -> PathBuf {
    let directories = list_entries(Path::new(ROOT_DIRECTORY)).chain([ROOT_DIRECTORY.into()]);
    let mut paths = directories.map(|directory| directory.join(name).with_extension("toml"));
    paths.find(|path| path.exists()).unwrap_or_else(|| panic!("no scenario is named {name}"))
}

fn create_plan(mut scenario: Scenario) -> Plan {
    let Some(&(_, fraction)) = REDUCED.iter().find(|(name, _)| *name == scenario.name) else {
        let plan = Plan::new(scenario).unwrap();
        assert!(plan.shops.len() <= MAX_SHOP_COUNT, "list {} in REDUCED", plan.scenario.name);
        return plan;
    };
    let full_rate = sum_paced_rates(&scenario);
    for group in &mut scenario.shops {
        group.count = (group.count as f64 * fraction).ceil() as usize;
    }
    for upstream in scenario.upstreams.values_mut() {
        let changes = upstream
            .changes
            .iter_mut()
            .flat_map(|change| [&mut change.up_mbit, &mut change.down_mbit]);
        for rate in changes.flatten().chain([&mut upstream.up_mbit, &mut upstream.down_mbit]) {
            *rate *= fraction;
        }
    }
    // A hash spreads only large numbers of shops evenly.
    scenario.checks.retain(|check| check.metric != Metric::HubPeakToMean);
    let rate_fraction = sum_paced_rates(&scenario) / full_rate;
    for check in scenario.checks.iter_mut().filter(|check| check.metric == Metric::PayloadTotalGbit)
    {
        check.min = check.min.map(|min| min * rate_fraction);
    }
    Plan::new(scenario).unwrap()
}

fn sum_paced_rates(scenario: &Scenario) -> f64 {
    let plan = Plan::new(scenario.clone()).unwrap();
    plan.flows.iter().filter_map(|flow| flow.traffic.rate_mbit).sum()
}
