//! The policy's `[[uplink]]` entries, on shops whose own files never change.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::{fs, thread};

use serde_json::Value;

use crate::cluster::*;
use crate::network::*;

/// Starts a network in which `shop-1` has only its fiber in its file.
fn start_network() -> Network {
    let mut network = Network::create(PoolRoute::Static(0));
    let lte = "[[uplink]]\nname = \"lte\"\nkind = \"lte\"\ninterface = \"lte\"\nmetered = false\n";
    network.replace_text("shop-1/config.toml", lte, "");
    network.start_all_gateways();
    network
}

/// Sends `length` bytes one way, then the other, and leaves the connection open.
fn echo_bytes(client: &TcpStream, server: &TcpStream, length: usize) {
    let (expected, mut received) = (build_payload(length), vec![0; length]);
    for (mut sender, mut receiver) in [(client, server), (server, client)] {
        thread::scope(|scope| {
            scope.spawn(|| sender.write_all(&expected).unwrap());
            receiver.read_exact(&mut received).unwrap();
        });
        assert!(received == expected);
    }
}

impl Network {
    /// Pushes the policy of `init` with `entries`, and returns the command's status and output.
    fn push_uplinks(&self, entries: &str, options: &str) -> (i32, String) {
        let text = fs::read_to_string(self.get_directory().join("policy.toml")).unwrap();
        fs::write(self.get_directory().join("next.toml"), format!("{text}\n{entries}")).unwrap();
        self.run_fleet_command(&format!("policy push next.toml {options}"))
    }

    fn list_uplink_names(&self, shop: &str) -> Vec<String> {
        let uplinks = self.fetch_snapshot(shop).unwrap().uplinks.into_iter();
        uplinks.map(|uplink| uplink.name).filter(|name| !name.is_empty()).collect()
    }

    /// The bytes that an interface of `shop-1` has sent and received.
    fn read_interface_bytes(&self, interface: &str) -> u64 {
        let output =
            self.shops[0].run_program("ip", &["-json", "-stats", "link", "show", interface]);
        let links: Value = serde_json::from_slice(&output.stdout).unwrap();
        ["rx", "tx"].iter().map(|it| links[0]["stats64"][it]["bytes"].as_u64().unwrap()).sum()
    }

    /// What the active hub of `shop-1` knows about the bytes of its uplink `name` in this month.
    fn find_month_bytes(&self, name: &str) -> Option<u64> {
        let workers = self.fetch_statuses(self.find_active_hub("shop-1"));
        let tunnels = workers.into_iter().flat_map(|worker| worker.tunnels);
        // The worker that the shop dialled first still has a tunnel.
        let health = tunnels.filter(|it| it.peer == "shop-1").filter_map(|it| it.health);
        let usage = health.flat_map(|it| it.uplinks).filter_map(|uplink| uplink.usage);
        usage.filter(|usage| usage.name == name).map(|usage| usage.used_bytes).max()
    }
}

const REPLACE_FIBER: &str =
    "[[uplink]]\nshops = ['Shop-1']\nname = 'modem'\nkind = 'lte'\ninterface = 'lte'
    [[uplink]]\nshops = ['shop-1']\nname = 'fiber'\nenabled = false\n";

#[test]
fn uplink_is_replaced_without_a_reset_and_survives_an_upgrade_and_a_restart() {
    let mut network = start_network();
    let (client, server) = network.open_stream(0, 0);
    assert_eq!(network.push_uplinks(REPLACE_FIBER, "").0, 0);
    wait_until("the fiber is removed", || {
        echo_bytes(&client, &server, 100_000);
        network.list_uplink_names("shop-1") == ["modem"]
    });
    assert!(network.run_nestgate("policy status").contains("lagging: shop shop-1"));
    let fiber_bytes = network.read_interface_bytes("fiber");
    echo_bytes(&client, &server, 2_000_000);
    assert!(network.read_interface_bytes("fiber") < fiber_bytes + 10_000);
    network.run_nestgate("policy status --wait 60s");
    network.wait_for_row("shop-1", &["healthy"]);
    assert_eq!(network.list_uplink_names("shop-2"), ["fiber", "lte"]);

    network.shops[0].run_script("ip link set fiber down");
    let output = network.shops[0].run_program(
        NESTGATE,
        &["doctor", "--config", network.get_config_path("shop-1").to_str().unwrap()],
    );
    let findings = String::from_utf8(output.stdout).unwrap();
    assert!(findings.contains("uplink modem") && !findings.contains("uplink fiber"), "{findings}");
    network.run_nestgate("upgrade --config shop-1/config.toml");
    echo_bytes(&client, &server, 2_000_000);
    network.run_nestgate("drain --config shop-1/config.toml");
    network.start_gateway("shop-1");
    network.wait_until_ready("shop-1");
    network.assert_traffic_passes(0);
    assert!(!network.read_log("shop-1").contains("kept the previous uplinks"));
}

#[test]
fn shop_that_loses_all_hubs_restores_its_uplink_and_keeps_the_new_rules() {
    let network = start_network();
    let (client, server) = network.open_stream(0, 0);
    let denied = network.open_stream(0, 1);
    let port = denied.1.local_addr().unwrap().port();
    let denial = format!("[[access]]\naction = 'deny'\nports = [{port}]\n");
    network.push_uplinks(&format!("{REPLACE_FIBER}{denial}"), "");
    wait_until("the fiber is removed", || network.list_uplink_names("shop-1") == ["modem"]);
    network.internet.run_script("ip link set lte-1 down");
    network.wait_for_row("shop-1", &["degraded", "it lost all hubs", "it uses the previous fiber"]);
    echo_bytes(&client, &server, 1_000_000);
    assert_eq!(network.fetch_statuses("shop-1")[0].policy_version.unwrap().0, 3);
    assert!(
        denied.0.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::ConnectionReset)
    );
    assert!(network.run_nestgate("policy status").contains("shop-1 (acknowledged: 2)"));
    assert!(!network.read_log("shop-1").contains("is in force but unacknowledged"));
    network.wait_for_history("kept the previous uplinks");

    network.run_nestgate("policy rollback 2");
    network.run_nestgate("policy status --wait 60s");
    network.wait_for_row("shop-1", &["healthy"]);
    echo_bytes(&client, &server, 1_000_000);
}

#[test]
fn wrong_interface_is_reported_and_its_staged_push_is_rolled_back() {
    let network = start_network();
    let (client, server) = network.open_stream(0, 0);
    network.wait_for_row("shop-1", &["healthy"]);
    let entry = "[[uplink]]\nname = 'fiber'\ninterface = 'eth9'";
    let (status, output) = network.push_uplinks(entry, "--shop shop-1 --watch 60s");
    assert!(status == 1 && output.contains("rolled back"), "{output}");
    assert!(output.contains("fiber has no interface"), "{output}");
    network.push_uplinks(entry, "--shop shop-1 --hold");
    network.wait_for_row("shop-1", &["fiber has no interface; it uses the previous fiber"]);
    echo_bytes(&client, &server, 1_000_000);
}

#[test]
fn monthly_bytes_at_the_hub_follow_the_interface_through_a_crash_and_meet_the_budget() {
    let mut network = start_network();
    let start_bytes = network.read_interface_bytes("fiber");
    let (client, server) = network.open_stream(0, 0);
    echo_bytes(&client, &server, 5_000_000);
    network.kill_gateway("shop-1");
    // The traffic of another program, while no gateway runs.
    let socket = network.shops[0].bind_udp("100.64.10.2", 0);
    (0..2000).for_each(|_| _ = socket.send_to(&[0; 1000], "100.64.10.1:9").unwrap());
    network.start_gateway("shop-1");
    network.wait_until_ready("shop-1");
    let (client, server) = network.open_stream(0, 0);
    (0..200).for_each(|_| echo_bytes(&client, &server, 50));
    wait_until("the hub's count is within 2% of the interface's", || {
        let expected = network.read_interface_bytes("fiber") - start_bytes;
        network.find_month_bytes("fiber").is_some_and(|it| it.abs_diff(expected) < expected / 50)
    });

    let entries = "[[uplink]]\nkind = 'fiber'\nmonthly_budget_mb = 1000
        [[uplink]]\nshops = ['shop-1']\nkind = 'fiber'\nmonthly_budget_mb = 10";
    network.push_uplinks(entries, "");
    network.run_nestgate("policy status --wait 60s");
    network.wait_for_row("shop-1", &["an uplink sheds traffic for its budget"]);
    let (_, output) = network.run_fleet_command("status --fleet operator.toml --peer shop-1");
    let cells: Vec<_> = output
        .lines()
        .skip_while(|it| !it.contains("MONTH MB"))
        .nth(1)
        .unwrap()
        .split_whitespace()
        .collect();
    assert_eq!(cells[..4], ["shop-1", "fiber", "fiber", "no"], "{output}");
    assert!(cells[4].parse::<f64>().unwrap() > 12.0 && cells[5] == "10", "{output}");
    assert_eq!(
        network.fetch_snapshot("shop-2").unwrap().uplinks[0].budget_bytes,
        Some(1_000_000_000)
    );
}
