//! Crashes, exits, drains and interface changes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use nestgate_node::PathStatus;
use nestgate_policy::{PortRange, Rule};
use nestgate_runtime::admin::{fetch_snapshot, request_drain};
use nestgate_runtime::config::FallbackConfig;
use nestgate_wire::{Class, PathState};
use nix::sys::signal::Signal;

use crate::cluster::*;

#[test]
fn tunnel_traffic_never_leaves_in_clear_and_rules_are_repaired() {
    let mut cluster = Cluster::start(|_| {});
    cluster.hub.run_script(
        "nft 'table inet observer { counter leaked {}; chain prerouting { type filter hook prerouting priority 0;
            ip daddr 10.9.0.0/24 counter name leaked; ip6 daddr fd09::/64 counter name leaked; }; }'",
    );
    let has_leaked = |cluster: &Cluster| {
        for (namespace, server) in
            [&cluster.lan, &cluster.shop].into_iter().flat_map(|n| SERVER.map(|s| (n, s)))
        {
            let socket = namespace.bind_udp(if server.contains(':') { "::" } else { "0.0.0.0" }, 0);
            for port in [53, VOICE_PORT] {
                // The guard can fail the send of a local application.
                let _ = socket.send_to(b"secret", build_address(server, port));
            }
            namespace.run_program("ping", &["-c1", "-W0.1", server]);
            let _ = namespace
                .enter(|| TcpStream::connect_timeout(&build_address(server, 80), TIMEOUT / 300));
        }
        !cluster.hub.run_script("nft list counter inet observer leaked").contains("packets 0 ")
    };
    let list_rules = |cluster: &Cluster| cluster.shop.run_script("ip -4 rule; ip -6 rule");
    // The tunnel can carry packets before the kernel has the confirmed version's rules.
    wait_until("the forwarding block is removed", || {
        let rules = list_rules(&cluster);
        rules.contains("\n87:") && !rules.contains("\n94:")
    });
    let running_rules = list_rules(&cluster);

    cluster.send_signal("shop", Signal::SIGKILL);
    cluster.wait_for_exit("shop");
    assert!(!has_leaked(&cluster));
    cluster.start_gateway("shop");
    cluster.wait_until_routed();
    assert_eq!(list_rules(&cluster), running_rules);
    cluster.shop.run_script("nft flush ruleset");
    assert!(!has_leaked(&cluster));
    wait_until("the table is restored", || !cluster.shop.list_rules("tables").is_empty());
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 1000);

    cluster.send_signal("shop", Signal::SIGTERM);
    assert!(cluster.wait_for_exit("shop").success());
    assert!(!has_leaked(&cluster));
    let guard_rules = running_rules.lines().filter(|rule| !rule.starts_with("90:"));
    assert!(list_rules(&cluster).lines().eq(guard_rules));

    // A reboot removes every rule, as `cleanup` does.
    let config = cluster.deployment.get_config_path("shop");
    let guard = format!("{NESTGATE} guard --config {}", config.display());
    cluster.shop.run_script(&format!("{NESTGATE} cleanup; {guard}"));
    assert!(!has_leaked(&cluster));
    cluster.start_gateway("shop");
    cluster.wait_until_routed();
    cluster.shop.run_script(&guard);
    assert_eq!(cluster.shop.run_program(NESTGATE, &["cleanup"]).status.code(), Some(2));
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 1000);
    cluster.send_signal("shop", Signal::SIGINT);
    cluster.wait_for_exit("shop");

    cluster.shop.run_script(&format!("{NESTGATE} cleanup"));
    assert_eq!(cluster.shop.run_script("nft list ruleset"), "");
    assert_eq!(list_rules(&cluster), cluster.lan.run_script("ip -4 rule; ip -6 rule"));
    assert!(has_leaked(&cluster), "the observer must be able to see a leak");
}

#[test]
fn connector_rejects_packets_for_shops_after_a_reboot() {
    let mut cluster = Cluster::start(|_| {});
    let config = cluster.deployment.get_config_path("connector");
    let inventory_path = config.with_file_name("state/inventory.signed");
    wait_until("the connector saves the inventory", || inventory_path.exists());
    cluster.send_signal("connector", Signal::SIGINT);
    cluster.wait_for_exit("connector");
    let list_send_results = || {
        [("0.0.0.0", DEVICE[0]), ("::", DEVICE[1])].map(|(source, device)| {
            let socket = cluster.connector.bind_udp(source, 0);
            socket.send_to(b"secret", build_address(device, 53)).is_ok()
        })
    };
    cluster.connector.run_script(&format!("{NESTGATE} cleanup"));
    assert_eq!(list_send_results(), [true; 2], "the packets must have a route without the guard");
    cluster.connector.run_script(&format!("{NESTGATE} guard --config {}", config.display()));
    assert_eq!(list_send_results(), [false; 2]);
}

/// Field case 6.
#[test]
fn uplink_rejoins_after_every_kind_of_interface_change() {
    let cluster = Cluster::start(|_| {});
    let wait_for_lte = |is_expected_up: bool| {
        wait_until("the LTE path changes its state", || {
            let tunnels = cluster.get_shop_status().tunnels;
            let paths = &tunnels.iter().find(|tunnel| tunnel.active).unwrap().paths;
            (paths[1].state == PathState::Up) == is_expected_up
        });
    };
    let count_descriptors =
        || fs::read_dir(format!("/proc/{}/fd", cluster.get_pid("shop"))).unwrap().count();
    wait_for_lte(true);
    let (client, server) = cluster.open_stream();
    let initial_count = count_descriptors();
    for subnet in [3, 6, 7] {
        cluster.shop.run_script("ip link delete lte");
        wait_for_lte(false);
        cluster.shop.connect_to(&cluster.hub, "lte", subnet);
        wait_for_lte(true);
    }
    cluster.shop.run_script("ip link set lte down");
    wait_for_lte(false);
    cluster.shop.run_script(
        "ip address flush dev lte; ip link set lte up
        ip address add 10.7.0.3/24 dev lte; ip route add default via 10.7.0.1 metric 7
        ip address add fd07::3/64 dev lte; ip route add default via fd07::1 metric 7
        ip link delete fiber",
    );
    wait_for_lte(true);
    wait_until("no descriptor has leaked", || count_descriptors() <= initial_count);
    exchange_bytes(&client, &server, 100_000);
}

#[test]
fn rolling_restart_of_hubs_under_load_resets_no_flow() {
    let mut cluster = Cluster::start(|_| {});
    let (client, server) = cluster.open_stream();
    let block = build_payload(10_000);
    thread::scope(|scope| {
        // Dropping the sender, also in a panic, ends the load.
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let (mut client, block) = (&client, &block);
        scope.spawn(|| io::copy(&mut &server, &mut &server));
        scope.spawn(move || {
            let mut echo = vec![0; block.len()];
            while stop_receiver.try_recv() == Err(mpsc::TryRecvError::Empty) {
                client.write_all(block).unwrap();
                client.read_exact(&mut echo).unwrap();
                assert!(echo == *block);
            }
            client.shutdown(Shutdown::Write).unwrap();
        });
        for name in ["hub-0", "hub-1"] {
            wait_until("the shop has a standby", || {
                let tunnels = cluster.get_shop_status().tunnels;
                let is_up = |path: &PathStatus| path.state == PathState::Up;
                tunnels.iter().filter(|tunnel| tunnel.paths.iter().any(is_up)).count() == 2
            });
            let config = cluster.deployment.get_config_path(name);
            cluster.hub.run_script(&format!("{NESTGATE} drain --config {}", config.display()));
            assert!(cluster.wait_for_exit(name).success());
            cluster.start_gateway(name);
        }
        drop(stop_sender);
    });
    assert!(cluster.get_shop_status().hub_switch_count > 0);
}

#[test]
fn draining_connector_finishes_its_flows() {
    let mut cluster =
        Cluster::start(|deployment| deployment.connectors[0].gateway.drain_timeout_s = 3600);
    let (client, server) = cluster.open_stream();
    request_drain(&cluster.get_admin_socket("connector")).unwrap();
    exchange_bytes(&client, &server, 1_000_000);
    assert!(cluster.wait_for_exit("connector").success());
}

#[test]
fn exhausted_budget_sheds_bulk_but_not_payments_also_after_a_restart() {
    let mut cluster = Cluster::create(|deployment| {
        deployment.shops[0].uplinks.truncate(1);
        // With an interface, the count would be the kernel's own.
        deployment.shops[0].uplinks[0].interface = None;
        deployment.shops[0].uplinks[0].monthly_budget_mb = Some(2);
        let ports = vec![PortRange { first: PAYMENT_PORT, last: PAYMENT_PORT }];
        deployment.policy.rules.push(Rule { ports, ..Rule::new(Class::Payment) });
    });
    // Without segmentation offload, the kernel counts the headers of every packet.
    for namespace in [&cluster.shop, &cluster.hub] {
        namespace.run_script(
            "ethtool --offload fiber tx-udp-segmentation off gro off
            nft 'table inet observer { counter received {}; chain prerouting {
                type filter hook prerouting priority raw; iifname fiber meta l4proto udp counter name received; }; }'",
        );
    }
    cluster.start_all_gateways();
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 350_000);
    wait_until("used_bytes is within 0.5% of the kernel's count", || {
        let usage = fetch_snapshot(&cluster.get_admin_socket("shop")).unwrap().uplinks.remove(0);
        let kernel_bytes = read_received_bytes(&cluster.shop) + read_received_bytes(&cluster.hub);
        assert!(kernel_bytes > 700_000, "{kernel_bytes}");
        usage.used_bytes.abs_diff(kernel_bytes) <= kernel_bytes / 200
    });
    let payment_address = build_address(SERVER[0], PAYMENT_PORT);
    let listener = cluster.server.enter(|| TcpListener::bind(payment_address)).unwrap();
    exchange_bytes(&cluster.lan.connect_tcp(payment_address), &accept_stream(&listener), 700_000);

    cluster.send_signal("shop", Signal::SIGINT);
    cluster.wait_for_exit("shop");
    cluster.start_gateway("shop");
    let bulk_listener = cluster.server.listen_tcp(SERVER[0]);
    let mut bulk = cluster.lan.connect_tcp(bulk_listener.local_addr().unwrap());
    bulk.write_all(b"bulk").unwrap();
    exchange_bytes(&cluster.lan.connect_tcp(payment_address), &accept_stream(&listener), 1000);
    let mut bulk_server = accept_stream(&bulk_listener);
    bulk_server.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert_eq!(bulk_server.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

fn read_received_bytes(namespace: &Namespace) -> u64 {
    let output = namespace.run_script("nft --json list counter inet observer received");
    let listing: serde_json::Value = serde_json::from_str(&output).unwrap();
    listing["nftables"][1]["counter"]["bytes"].as_u64().unwrap()
}

#[test]
fn fallback_route_carries_only_payments_until_the_store_returns() {
    let mut cluster = Cluster::start(|deployment| {
        deployment.shops[0].fallback = Some(FallbackConfig {
            prefixes: vec!["10.9.0.2/32".parse().unwrap()],
            ports: vec![PAYMENT_PORT.into()],
            connectors: deployment.policy.connectors.clone(),
        });
    });
    let [store, moved_store] = ["store", "moved"].map(|name| cluster.directory.path().join(name));
    fs::rename(&store, &moved_store).unwrap();
    // With every hub up, the hubs would confirm the policy.
    for name in ["hub-1", "shop"] {
        cluster.send_signal(name, Signal::SIGKILL);
        cluster.wait_for_exit(name);
    }
    cluster.start_gateway("shop");

    let payment_address = build_address(SERVER[0], PAYMENT_PORT);
    let listener = cluster.server.enter(|| TcpListener::bind(payment_address)).unwrap();
    let (client, server) = (cluster.lan.connect_tcp(payment_address), accept_stream(&listener));
    assert_eq!(cluster.get_shop_status().policy_version, None);
    let other_listener = cluster.server.listen_tcp(SERVER[0]);
    cluster.lan.assert_connection_is_refused(other_listener.local_addr().unwrap());
    wait_until("the shop intercepts the whole service", || {
        cluster.shop.list_rules("set inet nestgate tunnel_ip").contains("10.9.0.0/24")
    });

    fs::rename(&moved_store, &store).unwrap();
    wait_until("a version is confirmed", || cluster.get_shop_status().policy_version.is_some());
    exchange_bytes(&client, &server, 1000);
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 1000);
}
