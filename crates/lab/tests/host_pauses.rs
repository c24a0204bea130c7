//! Checks what the gateways log while their hosts pause.

#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;

use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, evaluate_simulation};

/// The messages by which a gateway reports a failed uplink, hub or connector, or reacts to one.
const FAILURE_MESSAGES: [&str; 8] = [
    "restarted a subflow",
    "uplink failed",
    "traffic moved",
    "active hub changed",
    "hub state changed",
    "connector state changed",
    "payment failed",
    " WARN ",
];

fn parse_time_s(line: &str) -> f64 {
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Runs a scenario that must pass, and returns the failures that are logged after its warm-up.
fn list_logged_failures(name: &str) -> Vec<String> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let scenario = Scenario::load(&directory.join(name).with_extension("toml")).unwrap();
    let log = tempfile::NamedTempFile::new().unwrap();
    let options = SimOptions {
        log_filter: Some("info".to_owned()),
        log_path: Some(log.path().to_owned()),
        ..SimOptions::new(Stack::find("coupled").unwrap())
    };
    let plan = Arc::new(Plan::new(scenario).unwrap());
    let report = evaluate_simulation(plan, &options, None, None, &|_| ()).unwrap();
    assert_eq!(report.exit_status, 0, "{report}");
    let is_failure = |line: &&str| {
        parse_time_s(line) >= 0.0 && FAILURE_MESSAGES.iter().any(|message| line.contains(message))
    };
    let text = std::fs::read_to_string(log.path()).unwrap();
    text.lines().filter(is_failure).map(str::to_owned).collect()
}

#[test]
fn pauses_are_not_reported_as_failures() {
    assert_eq!(list_logged_failures("paused-hosts"), [""; 0]);
}

#[test]
fn starved_shop_does_not_withdraw_its_chunks() {
    assert_eq!(list_logged_failures("overload/starved-shop"), [""; 0]);
}

#[test]
fn long_pauses_of_every_host_move_no_shop_and_fail_no_payment() {
    let failures = list_logged_failures("overload/shared-hosts");
    let precedes_crash = |line: &&String| parse_time_s(line) < 16.0;
    let has_needless_reaction = |line: &&String| {
        !line.contains("this hub is preferred")
            && [
                "active hub changed",
                "connector state changed",
                "the hub is impaired",
                "payment failed",
            ]
            .iter()
            .any(|message| line.contains(message))
    };
    let reactions = failures.iter().filter(precedes_crash).filter(has_needless_reaction);
    assert_eq!(Vec::from_iter(reactions), [""; 0]);
}

#[test]
fn stalling_hub_is_not_left_while_the_connector_stalls_too() {
    let mut failures = list_logged_failures("failover/stalling-cell");
    failures.retain(|line| line.contains("active hub changed"));
    assert_eq!(failures, [""; 0]);
}

#[test]
fn crash_during_a_pause_is_reported() {
    let failures = list_logged_failures("crash-during-pause");
    for message in ["active hub changed", "hub state changed"] {
        assert!(failures.iter().any(|line| line.contains(message)), "{failures:#?}");
    }
}
