//! Another project's tunnel in place of the gateways.

use crate::fixture::{assert_invariants_hold, create_lab_command, get_scenario_path, read_report};

#[test]
fn wireguard_go_delivers_in_both_directions() {
    let mut command = create_lab_command("run");
    command.arg(get_scenario_path("pinned")).args(["--stack", "wireguard-go"]);
    // Invariant 2 fails if a shop delivers nothing, and invariant 7 if payload bypasses the tunnel.
    assert_invariants_hold(&read_report(&mut command));
}
