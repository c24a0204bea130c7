//! `nestgate diagnose`, on the deployment that `init` writes. No command runs on a shop's host.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use nestgate_runtime::admin::Snapshot;
use nestgate_runtime::diagnostics::UplinkThroughput;

use crate::cluster::*;
use crate::network::*;

impl Network {
    #[track_caller]
    fn assert_fleet_output(&self, arguments: &str, status: i32, expected: &str) -> String {
        let (actual_status, output) = self.run_fleet_command(arguments);
        assert!(actual_status == status && output.contains(expected), "{arguments}: {output}");
        output
    }

    /// The bytes that an interface of `shop-1` has sent and received.
    fn count_interface_bytes(&self, interface: &str) -> f64 {
        let output = self.shops[0].run_script(&format!("ip -json -stats link show {interface}"));
        let links: serde_json::Value = serde_json::from_str(&output).unwrap();
        ["rx", "tx"].iter().map(|it| links[0]["stats64"][it]["bytes"].as_f64().unwrap()).sum()
    }
}

#[test]
fn status_needs_the_current_key_and_any_one_hub_but_no_connector() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.assert_fleet_output("diagnose SHOP-1 status", 0, "PAYMENTS ON");
    network.run_nestgate("policy rotate-key");
    network.run_nestgate("policy status --wait 30s");
    CONNECTOR_NAMES.into_iter().for_each(|name| network.kill_gateway(name));
    network.kill_gateway(network.find_active_hub("shop-2"));
    let output = network.assert_fleet_output("diagnose shop-2 status --json", 0, "");
    let [snapshot]: [Snapshot; 1] = serde_json::from_str(&output).unwrap();
    assert_eq!((&*snapshot.workers[0].name, &*snapshot.uplinks[1].name), ("shop-2", "lte"));

    network.assert_fleet_output("diagnose shop-9 status", 2, "no enrolled shop is named");
    network.replace_text("metrics.token", "\n", "x\n");
    network.assert_fleet_output("diagnose shop-1 status", 2, "it may have another token");
}

#[test]
fn captures_are_in_the_audit_trail_with_their_operators() {
    let mut network = Network::start(PoolRoute::Static(0));
    let capture = "diagnose shop-1 capture --output a.pcap --duration 1s";
    network.assert_fleet_output(&format!("{capture} --port 81"), 0, " packets");
    let key = network.assert_fleet_output("operators create-key", 0, "");
    network.run_nestgate(&format!(
        "operators add kim --role helpdesk --output kim --key {}",
        key.trim()
    ));
    let directory = network.get_directory();
    std::fs::rename(directory.join("operator.key"), directory.join("kim/operator.key")).unwrap();
    network.run_nestgate("policy status --wait 30s");
    network.kill_gateway(network.find_active_hub("shop-2"));
    network.assert_fleet_output(
        &format!("{capture} --port 82 --config kim/operator.toml"),
        0,
        " packets",
    );
    network.assert_fleet_output(&format!("{capture} --port 83"), 0, " packets");
    assert!(network.read_log("shop-1").contains("user=\"kim\""));

    let output = network.assert_fleet_output("audit", 0, "");
    let lines = Vec::from_iter(output.lines());
    for (name, port) in [("admin", 81), ("kim", 82), ("admin", 83)] {
        let index = lines.iter().position(|line| line.contains(&format!("\"port\":{port}")));
        assert!(lines[index.unwrap() - 1].ends_with(&format!("  {name}  capture")), "{output}");
    }
}

#[test]
fn throughput_test_finds_each_rate_and_bounds_its_use_of_a_metered_uplink() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.replace_text(
        "shop-1/config.toml",
        "kind = \"lte\"",
        "kind = \"lte\"\nmonthly_budget_mb = 900",
    );
    let rates_mbit = [("fiber", [8.0, 20.0]), ("lte", [5.0, 2.0])];
    for (uplink, [up_mbit, down_mbit]) in rates_mbit {
        let format_shaper = |rate| format!("root tbf rate {rate}mbit burst 6k latency 100ms");
        network.shops[0]
            .run_script(&format!("tc qdisc add dev {uplink} {}", format_shaper(up_mbit)));
        network
            .internet
            .run_script(&format!("tc qdisc add dev {uplink}-1 {}", format_shaper(down_mbit)));
    }
    network.start_all_gateways();
    let skipped = "skipping the metered uplink lte";
    let fiber =
        network.assert_fleet_output("diagnose shop-1 throughput --duration 3s --json", 0, skipped);
    let lte_bytes = network.count_interface_bytes("lte");
    assert!(lte_bytes < 200e3, "{lte_bytes}");
    let command =
        "diagnose shop-1 throughput --uplink LTE --duration 30s --metered-limit-mb 1 --json";
    let lte = network.assert_fleet_output(command, 0, "\"is_truncated\":true");
    let lte_bytes = network.count_interface_bytes("lte") - lte_bytes;
    for (output, (uplink, expected_mbit)) in [fiber, lte].iter().zip(rates_mbit) {
        println!("{output}");
        let [result]: [UplinkThroughput; 1] =
            serde_json::from_str(output.lines().last().unwrap()).unwrap();
        assert_eq!(result.uplink, uplink);
        for (measured, expected) in [&result.up, &result.down].into_iter().zip(expected_mbit) {
            assert!((0.5..1.1).contains(&(measured.mbit / expected)), "{output}");
        }
        if result.up.is_truncated {
            let ratio = (result.up.used_bytes + result.down.used_bytes) as f64 / lte_bytes;
            assert!(lte_bytes < 3e6 && (0.9..1.05).contains(&ratio), "{lte_bytes} bytes: {output}");
        }
    }
    network.wait_for_history("operation=\"throughput of fiber\"");
    network.assert_fleet_output(
        "diagnose shop-1 throughput --uplink dsl",
        2,
        "only [\"fiber\", \"lte\"]",
    );
    network.shops[0].run_script("ip link set fiber down");
    network.wait_for_row("shop-1", &["fiber down"]);
    network.assert_fleet_output("diagnose shop-1 throughput", 1, "the uplink is down");
}

#[test]
fn capture_has_the_selected_headers_and_no_payload_and_outlives_a_hub() {
    const PAYLOAD: &[u8] = b"4111111111111111";
    let mut network = Network::start(PoolRoute::Static(0));
    let (client, server) = network.open_stream(0, 1);
    let (other_client, other_server) = network.open_stream(0, 0);
    let port = server.local_addr().unwrap().port();
    let command =
        format!("diagnose shop-1 capture --output a.pcap --port {port} --count 300 --duration 25s");
    let active_hub = network.find_active_hub("shop-1");
    thread::scope(|scope| {
        let capture =
            scope.spawn(|| network.assert_fleet_output(&command, 0, "300 packets on lan to"));
        wait_until("the capture starts", || {
            network.read_log("shop-1").contains("diagnosis started")
        });
        network.send_signal(active_hub, nix::sys::signal::Signal::SIGKILL);
        while !capture.is_finished() {
            for (mut sender, mut receiver) in [(&client, &server), (&other_client, &other_server)] {
                sender.write_all(PAYLOAD).unwrap();
                receiver.read_exact(&mut [0; PAYLOAD.len()]).unwrap();
            }
            thread::sleep(Duration::from_millis(2));
        }
    });
    network.wait_for_exit(active_hub);
    let path = network.get_directory().join("a.pcap");
    let bytes = std::fs::read(&path).unwrap();
    assert!(!bytes.windows(6).any(|window| window == &PAYLOAD[..6]));
    let lines = network.internet.run_script(&format!("tcpdump -enr - < {}", path.display()));
    assert_eq!(
        lines.lines().filter(|line| line.contains(&format!("::2.{port}"))).count(),
        300,
        "{lines}"
    );
    assert!([" In ", " Out ", "length 16"].iter().all(|it| lines.contains(it)), "{lines}");

    let command = "diagnose shop-1 capture --output a.pcap";
    network.assert_fleet_output(
        &format!("{command} --interface eth9"),
        2,
        "one of: fiber, lan, lo, lte",
    );
    network.assert_fleet_output(&format!("{command} --duration 1h"), 2, "expected 1s to 5m");
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
    network.assert_fleet_output(
        &format!("{command} --host 10.9.9.9 --duration 1s"),
        0,
        " 0 packets",
    );
}
