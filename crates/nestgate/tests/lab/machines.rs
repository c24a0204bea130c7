//! One run shared by several processes, which stand for machines on the loopback interface.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use crate::fixture::{assert_invariants_hold, create_lab_command, get_scenario_path, read_report};

const MACHINE_COUNT: usize = 3;

#[test]
fn shops_on_several_machines_share_one_upstream() {
    let directory = tempfile::tempdir().expect("a temporary directory");
    let records = run_machines("machines", &[], directory.path());

    let report = read_report(create_lab_command("merge").args(&records));
    assert_invariants_hold(&report);
    assert_eq!(report["runner"], "machines");
    assert_eq!([&report["machine_count"], &report["gateway_counts"]["hub"]], [MACHINE_COUNT; 2]);
    let programs = report["breakdown"]["programs"].as_array().expect("a list of programs");
    let shops = programs.iter().find(|row| row["program"] == "shop").expect("a row for the shops");
    assert!(shops["machine_count"].as_u64() > Some(1), "{shops}");
    // The uplinks alone would carry 60 Mbit/s, and a queue per machine at least 8.
    let payload_mbit = report["figures"]["payload_gbit"].as_f64().expect("a rate") * 1e3;
    assert!((0.5..4.1).contains(&payload_mbit), "{payload_mbit} Mbit/s");

    let output =
        create_lab_command("merge").args(&records[1..]).output().expect("the command starts");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("expected 3 records, got 2"));
}

#[test]
fn shops_of_a_failed_hub_reach_their_connector_through_another_machine() {
    let directory = tempfile::tempdir().expect("a temporary directory");
    let records = run_machines("cells", &["--shop-processes", "3"], directory.path());

    let report = read_report(create_lab_command("merge").args(&records));
    assert_invariants_hold(&report);
    assert_eq!(report["checks"][0]["value"], 0.0, "flows were reset");
    let breakdown = &report["breakdown"];
    let phases = breakdown["hub_changes"].as_array().expect("a list of phases");
    let counts =
        phases.iter().flat_map(|phase| phase["counts"].as_object().expect("counts").values());
    let change_count: u64 = counts.filter_map(|count| count.as_u64()).sum();
    let forced_count = breakdown["forced_hub_change_count"].as_u64().expect("a count");
    assert!((1..=change_count).contains(&forced_count), "{breakdown}");
}

#[test]
fn machine_without_a_hub_is_refused() {
    let directory = tempfile::tempdir().expect("a temporary directory");
    let mut command = create_lab_command("run");
    command.arg(get_scenario_path("machines")).args(["--machines", "127.0.0.1:1,127.0.0.1:2"]);
    command.args(["--machine-index", "1", "--report-dir"]).arg(directory.path());
    let output = command.output().expect("the command starts");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("pass --hubs 2"), "{output:?}");
}

/// Runs `scenario` with one hub on each machine, and returns the records of machine 0's directory.
fn run_machines(scenario: &str, options: &[&str], directory: &Path) -> Vec<PathBuf> {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
    let port = listener.local_addr().expect("an address").port();
    drop(listener);
    // The UDP ports of the other machines are below the ephemeral range.
    let first_port = 10_000 + usize::from(port) % 200 * 100;
    let addresses: Vec<_> = (0..MACHINE_COUNT)
        .map(|index| if index == 0 { port.into() } else { first_port + index * 32 })
        .map(|port: usize| format!("127.0.0.1:{port}"))
        .collect();
    let start_machine = |index: usize| {
        let mut command = create_lab_command("run");
        command.arg(get_scenario_path(scenario)).args(options);
        command.args(["--hubs", &MACHINE_COUNT.to_string(), "--machines", &addresses.join(",")]);
        command.args(["--machine-index", &index.to_string(), "--report-dir"]);
        command.arg(directory.join(index.to_string())).stdout(Stdio::null());
        command.spawn().expect("the lab starts")
    };
    for mut machine in Vec::from_iter((0..MACHINE_COUNT).map(start_machine)) {
        assert!(machine.wait().expect("the lab ends").success());
    }
    (0..MACHINE_COUNT).map(|index| directory.join(format!("0/machine-{index}.record"))).collect()
}
