//! Shops that the lab's threads host, beside shop processes.

use crate::fixture::{assert_invariants_hold, create_lab_command, get_scenario_path, read_report};

#[test]
fn hosted_shops_deliver_and_suffer_their_faults() {
    let mut command = create_lab_command("run");
    let report =
        read_report(command.arg(get_scenario_path("hosted")).args(["--shop-processes", "1"]));
    assert_invariants_hold(&report);
    let delay = &report["figures"]["voice_delay"];
    assert!(delay["control"]["pooled_p99_ms"].as_f64() > Some(0.0), "{delay:#}");
    for role in ["shop", "hub", "connector"] {
        assert!(delay["residence_p99_ms"][role].as_f64() > Some(0.0), "{delay:#}");
    }
    for check in report["checks"].as_array().expect("a list of checks") {
        assert_eq!(check["holds"], true, "{check:#}");
    }
}
