//! Shops that are pinned to cores. Two shards then share each uplink and its NAT.

use std::collections::BTreeSet;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use serde_json::Value;

use crate::fixture::{
    Lab, assert_invariants_hold, create_lab_command, get_scenario_path, read_report, read_stdout,
};

/// The fewest cores with which the lab pins shops. Two of them get the shops.
const CORE_COUNT: usize = 4;
const CALLING_THREAD: Pid = Pid::from_raw(0);

#[test]
fn every_shop_gets_one_core() {
    let cores = confine_thread();
    let lab = Lab::start("pinned", "pinned", &[]);
    let description = read_stdout(lab.create_command("nodes").arg("--json"));
    let description: Value = serde_json::from_str(&description).expect("the output is JSON");
    let nodes = description["nodes"].as_array().expect("a list of nodes").iter();
    let affinities: BTreeSet<_> = nodes
        .filter(|node| node["name"].as_str().is_some_and(|name| name.starts_with("shop-")))
        .map(|node| list_cores(Pid::from_raw(node["pid"].as_i64().expect("a process ID") as i32)))
        .collect();
    let expected = match cores[..] {
        [_, _, third, fourth] => BTreeSet::from([vec![third], vec![fourth]]),
        _ => BTreeSet::from([cores]),
    };
    assert_eq!(affinities, expected);
}

#[test]
fn pinned_shops_deliver_in_both_directions() {
    confine_thread();
    // Invariant 2 fails if a shop delivers nothing.
    assert_invariants_hold(&read_report(
        create_lab_command("run").arg(get_scenario_path("pinned")),
    ));
}

/// Confines the calling thread and its children to at most [`CORE_COUNT`] cores, and returns them.
fn confine_thread() -> Vec<usize> {
    let mut cores = list_cores(CALLING_THREAD);
    cores.truncate(CORE_COUNT);
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core).expect("a valid core"));
    sched_setaffinity(CALLING_THREAD, &set).expect("the cores are permitted");
    cores
}

fn list_cores(thread: Pid) -> Vec<usize> {
    let set = sched_getaffinity(thread).expect("the thread exists");
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
}
