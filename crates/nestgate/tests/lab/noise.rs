//! A noise trace replayed on gateway processes.

use crate::fixture::{assert_invariants_hold, create_lab_command, get_scenario_path, read_report};

/// The trace stops the hub for 0.6 s of every 1.5 s, or holds its packets to the shops that long.
#[test]
fn replayed_pauses_and_delays_stall_a_call() {
    for channel in ["hub-0,0,", "hub-0,,shop-0"] {
        let trace = tempfile::NamedTempFile::new().expect("a temporary file");
        let text = format!("host,thread,destination,start_ms,length_ms\n{channel},900,600\n");
        std::fs::write(&trace, text).expect("the file is writable");
        let mut command = create_lab_command("run");
        command.arg(get_scenario_path("noise")).arg(format!("--noise={}", trace.path().display()));
        let report = read_report(&mut command);
        assert_invariants_hold(&report);
        for check in report["checks"].as_array().expect("a list of checks") {
            assert_eq!(check["holds"], true, "{channel}: {check:#}");
        }
    }
}
