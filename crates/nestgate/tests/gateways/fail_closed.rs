//! No tunnel traffic leaves in clear, whatever the host's routes and firewall reloads do.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nestgate_runtime::config::{ConfigFile, ShopConfig};
use nestgate_wire::PathState;
use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};
use serde_json::Value;

use crate::cluster::*;
use crate::network::*;

/// The tests send to this port only what must stay inside the tunnel.
const SECRET_PORT: u16 = 8583;
/// An address of a service that the first policy lacks.
const NEW_SERVER: &str = "192.0.2.7";
const NEW_SERVICE: &str =
    "[[service]]\nname = 'new'\nconnectors = ['connector-1']\nprefixes = ['192.0.2.0/24']";

#[test]
fn subnet_or_route_of_an_uplink_takes_nothing_out_of_the_tunnel() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    // The carrier answers for the server's and the device's addresses.
    network.internet.run_script(
        "ip address add 10.0.1.2/32 dev fiber-1; ip address add fd00:0:0:1::2/128 dev fiber-1 nodad
        ip address add 10.128.0.2/32 dev fiber-1",
    );
    for (change, expected_overlap) in [
        ("ip address add 10.0.1.50/24 dev fiber", "10.0.1.0/24, which is in 10.0.0.0/16"),
        ("ip route add 10.0.1.2/32 dev fiber", "10.0.1.2/32, which is in 10.0.0.0/16"),
        ("ip route add fd00:0:0:1::/64 dev fiber", "fd00:0:0:1::/64, which is in fd00::/48"),
    ] {
        network.shops[0].run_script(change);
        network.wait_for_rule_update();
        send_secrets(&network.lans[0], &SERVERS[0]);
        network.assert_traffic_passes(0);
        let (_, output) = network.run_doctor("shop-1");
        assert!(output.contains(&format!("fiber has a route to {expected_overlap}")), "{output}");
    }
    network.shops[0].run_script("ip route add 10.128.0.2/32 dev fiber");
    send_secrets(&network.servers[0], &DEVICES[0][..1]);
    assert!(network.run_doctor("shop-1").1.contains("10.128.0.2/32, which is in 10.128.0.0/24"));
    network.shops[0].run_script("ip route del 10.128.0.2/32 dev fiber");

    network.stop_gateway("shop-1");
    send_secrets(&network.lans[0], &SERVERS[0]);
    network.reboot_shop();
    send_secrets(&network.lans[0], &SERVERS[0]);
    network.assert_no_clear_text();
    network.shops[0].run_script(&format!("{NESTGATE} cleanup"));
    send_secrets(&network.lans[0], &SERVERS[0]);
    assert!(network.count_clear_packets() > 0, "the observer must be able to see a leak");
}

/// Carriers often use private addresses.
#[test]
fn uplinks_work_with_subnets_inside_a_service_and_strict_reverse_path_filters() {
    let mut network = Network::create(PoolRoute::Ecmp);
    let prefixes = "'10.0.0.0/16', '100.64.0.0/16', '2001:db8:64::/48'";
    network.replace_text("shop-1/config.toml", "\"10.0.0.0/16\"", prefixes);
    for namespace in network.shops.iter().chain(&network.connectors).chain(&network.hubs) {
        namespace.run_script("echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    }
    network.reboot_shop();
    network.shops[0].run_script(
        "ip route del default dev lte; ip route add default via 100.64.11.1 dev lte metric 2",
    );
    network.start_all_gateways();
    for shop in SHOP_NAMES {
        wait_until("both hubs answer on both uplinks", || {
            let tunnels = network.fetch_statuses(shop).remove(0).tunnels;
            let paths = tunnels.iter().flat_map(|tunnel| &tunnel.paths);
            paths.filter(|path| path.state == PathState::Up).count() == 4
        });
    }
    network.internet.run_script("ip link del fiber-1; ip neighbor flush all");
    for (from, to) in (0..SHOP_NAMES.len()).flat_map(|shop| network.list_pairs(shop)) {
        from.wait_until_reachable(to);
    }
}

#[test]
fn new_prefix_is_intercepted_when_acknowledged_after_an_upgrade() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    let mut predecessor = network.processes.remove("shop-1").unwrap();
    network.start_gateway_with("shop-1", |command| _ = command.arg("--take-over"));
    assert!(predecessor.wait().unwrap().success());
    network.assert_acknowledged_service_is_intercepted();
}

#[test]
fn new_prefix_is_intercepted_when_acknowledged_while_a_successor_hangs() {
    let network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    let mut successor = UnixStream::connect(network.get_admin_socket("shop-1")).unwrap();
    successor.write_all(b"handover\n").unwrap();
    successor.read_exact(&mut [0; 4]).unwrap();
    network.assert_acknowledged_service_is_intercepted();
}

#[test]
fn version_is_unacknowledged_while_its_rules_cannot_be_installed() {
    let mut network = Network::create(PoolRoute::Static(0));
    let directory = network.get_directory().to_owned();
    // /dev/shm can be mounted without the permission to execute.
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (wrapper, fault_path) = (programs.path().join("nft"), directory.join("fault"));
    let nft = network.router.run_script("command -v nft");
    let script =
        format!("#!/bin/sh\n[ ! -e {} ] && exec {} \"$@\"\n", fault_path.display(), nft.trim());
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    ["hub-1", "connector-1"].into_iter().for_each(|name| network.start_gateway(name));
    network.start_gateway_with("shop-1", |command| _ = command.env("PATH", programs.path()));
    wait_until("the shop acknowledges", || network.has_acknowledged("shop-1"));

    fs::write(&fault_path, "").unwrap();
    network.extend_policy(NEW_SERVICE);
    network.assert_problem_is_reported("shop-1", "because its rules cannot be installed");
    assert!(!network.has_acknowledged("shop-1"));
    fs::remove_file(&fault_path).unwrap();
    wait_until("the shop acknowledges", || network.has_acknowledged("shop-1"));
}

#[test]
fn flush_of_nftables_opens_no_stopped_crashed_or_frozen_gateway() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    let flush_and_send = |network: &Network| {
        network.shops[0].run_script("nft flush ruleset");
        network.connectors[0].run_script("nft flush ruleset");
        for namespace in [&network.lans[0], &network.shops[0]] {
            send_secrets(namespace, &[SERVERS[0], DEVICES[1]].concat());
        }
        send_secrets(&network.servers[0], &DEVICES[0]);
        network.assert_no_clear_text();
    };
    let names = ["connector-1", "shop-1"];
    names.into_iter().for_each(|name| network.send_signal(name, Signal::SIGSTOP));
    flush_and_send(&network);
    names.into_iter().for_each(|name| network.kill_gateway(name));
    flush_and_send(&network);
    names.into_iter().for_each(|name| network.start_gateway(name));
    names.into_iter().for_each(|name| network.stop_gateway(name));
    flush_and_send(&network);
    let has_finding = |network: &Network, text| network.run_doctor("shop-1").1.contains(text);
    assert!(has_finding(&network, "only its unreachable routes"));
    network.shops[0].run_script("ip rule del priority 91");
    assert!(has_finding(&network, "traffic to 10.0.0.0/16 leaves in clear"));
    network.reboot_shop();
    assert!(!has_finding(&network, "nestgate guard"));
    flush_and_send(&network);
}

#[test]
fn start_with_an_empty_disk_keeps_the_prefixes_of_the_previous_run() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    network.assert_acknowledged_service_is_intercepted();
    HUB_NAMES.into_iter().for_each(|name| network.kill_gateway(name));
    network.stop_gateway("shop-1");
    fs::remove_dir_all(network.get_directory().join("shop-1/state")).unwrap();
    network.start_gateway("shop-1");
    send_secrets(&network.lans[0], &[NEW_SERVER]);
    network.assert_no_clear_text();
}

#[test]
fn gateway_without_prefixes_forwards_nothing_until_its_first_policy() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.observe_clear_text();
    let path = network.get_config_path("shop-1");
    let mut config = ShopConfig::load(&path).unwrap();
    config.intercept.as_mut().unwrap().prefixes.clear();
    fs::remove_file(&path).unwrap();
    config.save(&path).unwrap();
    let assert_nothing_leaks = |network: &Network| {
        network.shops[0].run_script("nft flush ruleset");
        send_secrets(&network.lans[0], &SERVERS[0]);
        network.assert_no_clear_text();
    };
    assert!(network.run_doctor("shop-1").1.contains("does not know yet leaves in clear"));
    network.start_gateway("shop-1");
    assert_nothing_leaks(&network);
    network.stop_gateway("shop-1");
    assert_nothing_leaks(&network);
    network.reboot_shop();
    assert_nothing_leaks(&network);
    assert!(!network.run_doctor("shop-1").1.contains("in clear"));
    let config = network.get_config_path("connector-1");
    network.connectors[0].run_script(&format!("{NESTGATE} guard --config {}", config.display()));
    send_secrets(&network.servers[0], &DEVICES[0]);
    network.assert_no_clear_text();

    network.start_all_gateways();
    network.assert_traffic_passes(0);
    send_secrets(&network.lans[0], &[NEW_SERVER]);
    assert!(network.count_clear_packets() > 0, "other addresses must follow the host's routes");
}

#[test]
fn intercepting_gateway_does_not_start_without_a_tun_device() {
    let network = Network::create(PoolRoute::Static(0));
    for (role, name) in [("shop", "shop-1"), ("connector", "connector-1")] {
        let output = network.get_namespace(name).run_script(&format!(
            "unshare --mount sh -c 'mount -t tmpfs none /dev/net &&
                timeout 10 {NESTGATE} {role} --config {} 2>&1; echo status $?'",
            network.get_config_path(name).display()
        ));
        assert!(output.contains("cannot create nestgate0 with /dev/net/tun"), "{output}");
        assert!(output.ends_with("status 2\n"), "{output}");
    }
}

#[test]
fn connector_keeps_packets_for_pending_and_revoked_shops_off_its_default_route() {
    let network = Network::start(PoolRoute::Static(0));
    network.observe_clear_text();
    let path = network.get_directory().join("shops.csv");
    let mut inventory = fs::File::options().append(true).open(path).unwrap();
    writeln!(inventory, "pending,default,10.128.9.0/24,").unwrap();
    let is_published = || {
        let routes = network.connectors[0].run_script("ip route list table all");
        routes.lines().any(|line| line.contains("10.128.2.0") && line.contains("table 28265"))
    };
    wait_until("the connector publishes the third shop's route", is_published);
    network.run_nestgate("shops import shops.csv");
    network.run_nestgate("shops revoke shop-3");
    wait_until("the connector has the inventory", || !is_published());
    send_secrets(&network.servers[0], &["10.128.9.2", DEVICES[2][0]]);
    network.assert_no_clear_text();
}

#[test]
fn held_packet_that_finds_no_path_draws_an_icmp_error() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.assert_traffic_passes(0);
    HUB_NAMES.into_iter().for_each(|name| network.kill_gateway(name));
    let socket = network.lans[0].bind_udp(DEVICES[0][0], 0);
    setsockopt(&socket, sockopt::Ipv4RecvErr, &true).unwrap();
    wait_until("the shop has no path", || {
        let tunnels = network.fetch_statuses("shop-1").remove(0).tunnels;
        let mut paths = tunnels.iter().filter(|it| it.active).flat_map(|it| &it.paths);
        paths.all(|path| path.state != PathState::Up)
    });
    socket.send_to(b"query", build_address(SERVERS[0][0], 53)).unwrap();
    assert_eq!(socket.recv(&mut [0]).unwrap_err().kind(), ErrorKind::HostUnreachable);
    // A packet that is refused at once is not counted here.
    let classes = network.fetch_statuses("shop-1").remove(0).classes;
    assert_eq!(classes.iter().map(|it| it.routed_packets_dropped).sum::<u64>(), 1);
}

/// Sends a datagram and a SYN to each of `destinations`.
fn send_secrets(namespace: &Namespace, destinations: &[&str]) {
    for destination in destinations.iter().map(|ip| build_address(ip, SECRET_PORT)) {
        let socket = namespace.bind_udp(if destination.is_ipv6() { "::" } else { "0.0.0.0" }, 0);
        // A guard can fail the send of a local application.
        _ = socket.send_to(b"secret", destination);
        _ = namespace
            .enter(|| TcpStream::connect_timeout(&destination, Duration::from_millis(100)));
    }
}

impl Network {
    fn observe_clear_text(&self) {
        self.connectors[0].run_script(&format!("ip route add {NEW_SERVER} via 172.16.1.1"));
        self.internet.run_script(&format!(
            "nft 'table inet observer {{ counter leaked {{}}; chain prerouting {{
                type filter hook prerouting priority raw;
                meta l4proto {{ tcp, udp }} th dport {SECRET_PORT} counter name leaked; }}; }}'"
        ));
    }

    fn count_clear_packets(&self) -> u64 {
        let output = self.internet.run_script("nft --json list counter inet observer leaked");
        let listing: Value = serde_json::from_str(&output).unwrap();
        listing["nftables"][1]["counter"]["packets"].as_u64().unwrap()
    }

    #[track_caller]
    fn assert_no_clear_text(&self) {
        assert_eq!(self.count_clear_packets(), 0, "packets have left in clear");
    }

    #[track_caller]
    fn assert_acknowledged_service_is_intercepted(&self) {
        let started_at = Instant::now();
        self.extend_policy(NEW_SERVICE);
        wait_until("the shop acknowledges", || self.has_acknowledged("shop-1"));
        println!("acknowledged after {:?}", started_at.elapsed());
        send_secrets(&self.lans[0], &[NEW_SERVER]);
        self.assert_no_clear_text();
    }

    /// Waits until the first shop has seen its host's present routes.
    fn wait_for_rule_update(&self) {
        self.shops[0].run_script("ip rule del priority 90");
        wait_until("the rule is restored", || self.shops[0].run_script("ip rule").contains("90:"));
        // The update that restores the rule ends before the next one starts.
        self.shops[0].run_script("nft flush ruleset");
        wait_until("the table is restored", || {
            self.shops[0].list_rules("ruleset").contains(POLICY_RULE)
        });
    }

    /// Whether `policy status` shows the current version for the gateway `name`.
    pub(crate) fn has_acknowledged(&self, name: &str) -> bool {
        let status: Value =
            serde_json::from_str(&self.run_nestgate("policy status --json")).unwrap();
        let mut gateways = status["gateways"].as_array().unwrap().iter();
        gateways.any(|it| it["name"] == name && it["acknowledged"] == status["version"])
    }

    pub(crate) fn stop_gateway(&mut self, name: &str) {
        self.send_signal(name, Signal::SIGINT);
        assert!(self.wait_for_exit(name).success());
    }

    /// Gives the first shop, which is stopped, the rules that it has after a boot.
    pub(crate) fn reboot_shop(&self) {
        let config = self.get_config_path("shop-1");
        let script = format!("{NESTGATE} cleanup; {NESTGATE} guard --config {}", config.display());
        self.shops[0].run_script(&script);
    }
}
