//! Another project's tunnel in place of the gateways.

use crate::fixture::{create_lab_command, get_scenario_path};

#[test]
fn wireguard_go_delivers_in_both_directions() {
    let mut command = create_lab_command("run");
    let output =
        command.arg(get_scenario_path("pinned")).args(["--stack", "wireguard-go"]).output();
    let output = output.expect("the lab starts");
    let table = String::from_utf8_lossy(&output.stdout);
    // Invariant 2 fails if a shop delivers nothing, and invariant 7 if payload bypasses the tunnel.
    // A loaded machine can make the run void.
    assert_eq!(table.matches("pass    invariant").count(), 7, "{output:?}");
}
