//! Runs `scenarios/failover/` and `scenarios/promises/` in the simulator.

#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;

use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, StoreModel, judge_simulation};

#[test]
fn every_failover_scenario_passes() {
    run_scenarios("failover");
}

#[test]
fn every_promise_scenario_passes() {
    run_scenarios("promises");
}

fn run_scenarios(directory_name: &str) {
    let options =
        SimOptions { store: StoreModel::Etcd, ..SimOptions::new(Stack::find("coupled").unwrap()) };
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(directory_name);
    let reports = directory.read_dir().unwrap().map(|entry| {
        let plan = Plan::new(Scenario::load(&entry.unwrap().path()).unwrap()).unwrap();
        judge_simulation(Arc::new(plan), &options, None, None, &|_| ()).unwrap()
    });
    let (passed, failed): (Vec<_>, Vec<_>) = reports.partition(|report| report.exit_status == 0);
    assert_eq!(failed.iter().map(|report| &report.verdict[..]).collect::<Vec<_>>(), [""; 0]);
    assert!(!passed.is_empty());
}
