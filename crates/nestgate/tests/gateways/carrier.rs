//! What carriers do to the outer tunnel: address translation, a dead address family and ECN.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use nestgate_control::deployment::Deployment;
use nestgate_wire::PathState;

use crate::cluster::*;

/// Applies an nftables rule to the packets that the hubs' namespace receives from and sends to shops.
fn add_uplink_rule(cluster: &Cluster, rule: &str) {
    cluster.hub.run_script(&format!(
        "nft 'table inet carrier {{
            chain up {{ type filter hook prerouting priority 0; iifname {{ fiber, lte }} {rule}; }}
            chain down {{ type filter hook postrouting priority 0; oifname {{ fiber, lte }} {rule}; }}
        }}'"
    ));
}

/// Field cases 2 and 18. The LAN device is the new shop, and the shop's host is its NAT.
#[test]
fn device_enrolls_behind_nat_with_its_clock_at_1970_and_logs_no_secret() {
    let mut cluster = Cluster::create(|Deployment { hubs, roster, .. }| {
        hubs.iter_mut().for_each(|hub| hub.enrollment_listen = Some(hub.listen));
        roster.clear();
    });
    cluster.shop.run_script(
        "nft 'table inet nat { chain out { type nat hook postrouting priority srcnat;
            oifname != lan masquerade fully-random; }; }'",
    );
    let directory = cluster.directory.path().to_owned();
    let log_path = directory.join("all.log");
    let start_gateway = |cluster: &mut Cluster, name: &'static str, role: &str| {
        let log = fs::File::options().create(true).append(true).open(&log_path).unwrap();
        let mut command = Command::new(NESTGATE);
        command.args([role, "--log-format=json", &format!("--config={name}/config.toml")]);
        command.env("NESTGATE_LOG", "trace").current_dir(&directory).stderr(log);
        let namespace = if role == "shop" { &cluster.lan } else { cluster.get_namespace(name) };
        cluster.processes.insert(name, namespace.enter(|| command.spawn()).unwrap());
    };
    for (name, role) in [("hub-0", "hub"), ("hub-1", "hub"), ("connector", "connector")] {
        start_gateway(&mut cluster, name, role);
    }
    let listener = cluster.server.listen_tcp(SERVER[0]);
    let forward = format!("tcp/127.0.0.1:8583={}", listener.local_addr().unwrap());
    fs::write(directory.join("shops.csv"), "name,prefixes\nOslo S,10.1.0.0/24\n").unwrap();
    cluster.lan.run_script(&format!(
        "cd {}; {NESTGATE} policy status --wait 30s; {NESTGATE} shops import shops.csv
        {NESTGATE} shops token 'Oslo S' > token
        DONT_FAKE_MONOTONIC=1 NESTGATE_LOG=trace faketime '1970-01-02' \
            {NESTGATE} enroll device --token-file token --forward {forward} >> all.log 2>&1",
        directory.display()
    ));
    start_gateway(&mut cluster, "device", "shop");
    wait_until("the shop listens", || cluster.lan.run_script("ss -ltn").contains(":8583"));
    let client = cluster.lan.connect_tcp(build_address("127.0.0.1", 8583));
    exchange_bytes(&client, &accept_stream(&listener), 100_000);

    let log = fs::read_to_string(&log_path).unwrap();
    let line = log.lines().find(|line| line.contains("enrolled a shop")).unwrap();
    let line: serde_json::Value = serde_json::from_str(line).unwrap();
    let remote: SocketAddr = line["remote"].as_str().unwrap().parse().unwrap();
    assert!(["10.2.0.2", "fd02::2"].contains(&&*remote.ip().to_string()), "{remote}");
    for name in ["token", "policy.key", "device/gateway.key", "hub-0/gateway.key"] {
        let secret = fs::read_to_string(directory.join(name)).unwrap();
        assert!(!log.contains(secret.trim()), "the log has the content of {name}");
    }
}

/// Field case 3.
#[test]
fn tunnel_uses_the_address_family_that_works() {
    let mut cluster = Cluster::create(|deployment| {
        deployment.shops[0].uplinks.truncate(1);
        let hubs = deployment.hubs.iter_mut().zip(&mut deployment.policy.hubs);
        for ((config, entry), port) in hubs.zip([4500, 4600]) {
            config.listen = build_address("::", port);
            entry.addresses =
                ["10.2.0.1", "fd02::1"].map(|ip| build_address(ip, port).into()).into();
            entry.connector_addresses = vec![build_address("10.4.0.1", port).into()];
        }
    });
    add_uplink_rule(&cluster, "meta nfproto ipv4 meta l4proto { tcp, udp } drop");
    cluster.start_all_gateways();
    let (client, server) = cluster.open_stream();
    cluster.hub.run_script("nft delete table inet carrier");
    add_uplink_rule(&cluster, "meta nfproto ipv6 meta l4proto { tcp, udp } drop");
    exchange_bytes(&client, &server, 1_000_000);
}

/// Field case 16. Tunnel packets are not ECN-capable, and their ECN bits are not read.
#[test]
fn ecn_handling_of_a_carrier_has_no_effect() {
    let cluster = Cluster::start(|_| {});
    for rule in ["ip ecn != not-ect counter drop", "ip6 ecn != not-ect counter drop"] {
        add_uplink_rule(&cluster, rule);
    }
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 3_000_000);
    let rules = cluster.hub.run_script("nft list table inet carrier; nft flush ruleset");
    assert_eq!(rules.matches("counter packets 0 ").count(), 4, "{rules}");

    for rule in ["ip ecn set ce", "ip6 ecn set ce"] {
        add_uplink_rule(&cluster, rule);
    }
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 3_000_000);
}

/// Field case 9.
#[test]
fn status_names_the_direction_that_has_failed() {
    let cluster = Cluster::start(|_| {});
    cluster.hub.run_script(
        "nft 'table inet carrier { chain up { type filter hook prerouting priority 0;
            iifname fiber meta l4proto { tcp, udp } drop; }; }'",
    );
    let (client, server) = cluster.open_stream();
    wait_until("the shop reports that its packets do not arrive", || {
        let tunnels = cluster.get_shop_status().tunnels;
        tunnels.iter().any(|it| it.active && it.paths[0].state == PathState::SendFailed)
    });
    exchange_bytes(&client, &server, 1_000_000);
}
