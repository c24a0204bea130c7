//! One run shared by several processes, which stand for machines on the loopback interface.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use crate::fixture::{assert_invariants_hold, create_lab_command, get_scenario_path, read_report};

/// A hub, a connector and an upstream have a machine each, and three machines have shops.
const MACHINE_COUNT: usize = 6;

#[test]
fn shops_on_several_machines_share_one_upstream() {
    let directory = tempfile::tempdir().expect("a temporary directory");
    let records = run_machines(directory.path());

    let report = read_report(create_lab_command("merge").args(&records));
    assert_invariants_hold(&report);
    assert_eq!(report["runner"], "machines");
    // The uplinks alone would carry 60 Mbit/s, and a queue per machine 12.
    let payload_mbit = report["figures"]["payload_gbit"].as_f64().expect("a rate") * 1e3;
    assert!((0.5..4.1).contains(&payload_mbit), "{payload_mbit} Mbit/s");

    let output =
        create_lab_command("merge").args(&records[1..]).output().expect("the command starts");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("expected 6 records, got 5"));
}

/// Runs the scenario, and returns the records in the directory of machine 0.
fn run_machines(directory: &Path) -> Vec<PathBuf> {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
    let port = listener.local_addr().expect("an address").port();
    drop(listener);
    // The UDP ports of the other machines are below the ephemeral range.
    let first_port = 10_000 + std::process::id() as usize % 100 * 200;
    let addresses: Vec<_> = (0..MACHINE_COUNT)
        .map(|index| if index == 0 { port.into() } else { first_port + index * 32 })
        .map(|port: usize| format!("127.0.0.1:{port}"))
        .collect();
    let start_machine = |index: usize| {
        let mut command = create_lab_command("run");
        command.arg(get_scenario_path("machines")).args(["--machines", &addresses.join(",")]);
        command.args(["--machine-index", &index.to_string(), "--report-dir"]);
        command.arg(directory.join(index.to_string())).stdout(Stdio::null());
        command.spawn().expect("the lab starts")
    };
    for mut machine in Vec::from_iter((0..MACHINE_COUNT).map(start_machine)) {
        assert!(machine.wait().expect("the lab ends").success());
    }
    (0..MACHINE_COUNT).map(|index| directory.join(format!("0/machine-{index}.record"))).collect()
}
