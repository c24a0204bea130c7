//! Runs the files of `scenarios/` in the simulator, with all of their checks.

#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;

use nestgate_lab::fuzz::{FuzzOptions, run_seeds};
use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, StoreModel, judge_simulation};

/// Larger scenarios take many minutes each.
const MAX_SHOP_COUNT: usize = 100;
/// The scenario whose capacity trace is not in the repository.
const TRACE_SCENARIO: &str = "real-lte.toml";

#[test]
fn every_small_acceptance_scenario_passes() {
    run_scenarios(".");
}

#[test]
fn every_failover_scenario_passes() {
    run_scenarios("failover");
}

#[test]
fn every_promise_scenario_passes() {
    run_scenarios("promises");
}

#[test]
fn every_small_trap_scenario_passes() {
    run_scenarios("traps");
}

/// `nestgate lab fuzz --seed N --count 1` reduces a seed that fails here.
#[test]
fn fixed_fuzz_seeds_pass() {
    let directory = tempfile::tempdir().unwrap();
    let options = FuzzOptions {
        stack: Stack::find("coupled").unwrap(),
        seeds: 0..300,
        job_count: std::thread::available_parallelism().unwrap().get(),
        minimize: false,
        output_directory: directory.path().to_owned(),
    };
    let mut results = Vec::new();
    run_seeds(&options, |failure| results.push(failure)).unwrap();
    assert_eq!(results.len(), 300);
    let verdicts: Vec<_> = results.into_iter().flatten().map(|failure| failure.verdict).collect();
    assert_eq!(verdicts, [""; 0]);
}

fn run_scenarios(directory_name: &str) {
    let options =
        SimOptions { store: StoreModel::Etcd, ..SimOptions::new(Stack::find("coupled").unwrap()) };
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(directory_name);
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let plans = paths
        .filter(|path| path.is_file() && !path.ends_with(TRACE_SCENARIO))
        .map(|path| Arc::new(Plan::new(Scenario::load(&path).unwrap()).unwrap()))
        .filter(|plan| plan.shops.len() <= MAX_SHOP_COUNT);
    let simulate = |plan| judge_simulation(plan, &options, None, None, &|_| ()).unwrap();
    let (passed, failed): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let threads: Vec<_> = plans.map(|plan| scope.spawn(|| simulate(plan))).collect();
        let reports = threads.into_iter().map(|thread| thread.join().unwrap());
        reports.partition(|report| report.exit_status == 0)
    });
    assert_eq!(failed.iter().map(|report| &report.verdict[..]).collect::<Vec<_>>(), [""; 0]);
    assert!(!passed.is_empty());
}
