//! Faults of the network that carries the outer tunnel, and a second gateway with a shop's key.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use crate::cluster::*;
use crate::network::*;

#[test]
fn hub_on_a_wildcard_address_answers_from_the_dialled_one() {
    // The hubs' addresses are on the loopback interface, so no route selects them.
    let mut cluster = Cluster::create(|deployment| {
        for (hub, wildcard) in deployment.hubs.iter_mut().zip(["0.0.0.0", "::"]) {
            hub.listen.set_ip(wildcard.parse().unwrap());
            // The TCP fallback would hide a UDP answer from the wrong address.
            hub.tcp_listen = Some(Vec::new());
        }
        deployment.hubs[1].listen.set_port(4600);
        let address = &mut deployment.policy.hubs[1].addresses[0];
        *address = address.with_port(4600);
    });
    for namespace in [&cluster.shop, &cluster.connector] {
        namespace.run_script(
            "nft 'table inet firewall { chain input { type filter hook input priority 0;
                udp sport 4500-4601 ct state new drop; }; }'",
        );
    }
    cluster.start_all_gateways();
    wait_until("both hubs answer on both uplinks", || {
        let tunnels = cluster.get_shop_status().tunnels;
        let paths = tunnels.iter().flat_map(|tunnel| &tunnel.paths);
        paths.filter(|path| path.state == nestgate_wire::PathState::Up).count() == 4
    });
    let (client, server) = cluster.open_stream();
    exchange_bytes(&client, &server, 1_000_000);
}

#[test]
fn shop_changes_source_ports_that_the_carrier_drops() {
    let network = Network::start(PoolRoute::Ecmp);
    let (client, server) = network.open_stream(0, 0);
    network.internet.run_script(
        "nft 'table inet carrier { set ports { type inet_service; flags dynamic; };
            chain learn { type filter hook forward priority 0;
                iifname { fiber-1, lte-1 } add @ports { udp sport }; }; }'",
    );
    // The standby hub gets a packet on each uplink within 8 s.
    wait_until("the carrier has seen all four sockets", || {
        let set = network.internet.run_script("nft list set inet carrier ports");
        set.split_once("elements").is_some_and(|(_, ports)| ports.matches(',').count() >= 3)
    });
    network.internet.run_script(
        "nft 'flush chain inet carrier learn
            add rule inet carrier learn tcp dport 443 drop
            add rule inet carrier learn iifname { fiber-1, lte-1 } udp sport @ports counter drop'",
    );
    let started_at = Instant::now();
    exchange_bytes(&client, &server, 300);
    let stall = started_at.elapsed();
    assert!(stall < Duration::from_secs(2), "{stall:?}");
    println!("stall: {stall:?}");
    let rules = network.internet.run_script("nft list chain inet carrier learn");
    assert!(!rules.contains("packets 0 "), "{rules}");
}

#[test]
fn uplinks_with_a_small_mtu_carry_streams() {
    let network = Network::start(PoolRoute::Static(0));
    // The TCP fallback would hide a failure of the UDP paths.
    network.internet.run_script(
        "nft 'table inet carrier { chain forward { type filter hook forward priority 0;
            tcp dport 443 drop; }; }'",
    );
    for mtu in [1200, 576, 296] {
        let (client, server) = network.open_stream(0, 0);
        let set_mtu = |names| format!("for name in {names}; do ip link set $name mtu {mtu}; done");
        network.internet.run_script(&set_mtu("fiber-1 lte-1"));
        network.shops[0].run_script(&set_mtu("fiber lte"));
        exchange_bytes(&client, &server, 1_000_000);
    }
}

#[test]
fn firewall_reject_between_one_hub_and_a_connector_resets_no_flow() {
    let network = Network::start(PoolRoute::Static(0));
    let (client, server) = network.open_stream(0, 0);
    // The first hub has an IPv4 address, and the second an IPv6 one.
    let family = if network.find_active_hub("shop-1") == HUB_NAMES[0] { "ipv4" } else { "ipv6" };
    network.connectors[0].run_script(&format!(
        "nft 'table inet firewall {{ chain input {{ type filter hook input priority 0;
            meta nfproto {family} udp sport 7000-7001 reject; }}; }}'"
    ));
    thread::sleep(Duration::from_secs(2));
    exchange_bytes(&client, &server, 100_000);
}

#[test]
fn firewall_reject_between_all_hubs_and_a_connector_resets_no_flow() {
    let network = Network::start(PoolRoute::Static(0));
    let (client, server) = network.open_stream(0, 0);
    for (namespace, hook, rules) in [
        (&network.connectors[0], "input", "udp sport 7000-7001 reject"),
        (&network.internet, "forward", "oifname connector-1 reject; iifname connector-1 reject"),
    ] {
        namespace.run_script(&format!(
            "nft 'table inet firewall {{ chain {hook} {{ type filter hook {hook} priority 0;
                {rules}; }}; }}'"
        ));
        (&client).write_all(b"x").unwrap();
        thread::sleep(Duration::from_secs(3));
        assert_eq!(rustix::io::ioctl_fionread(&server), Ok(0), "the {hook} rule blocks nothing");
        namespace.run_script("nft delete table inet firewall");
        (&server).read_exact(&mut [0]).unwrap();
    }
    exchange_bytes(&client, &server, 100_000);
}

#[test]
fn shop_recovers_from_a_copy_of_its_disk_and_reports_it() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.kill_gateway("shop-2");
    let directory = network.get_directory().display();
    network.shops[1].run_script(&format!(
        "cd {directory}; rm --recursive shop-2; cp --recursive shop-1 shop-2"
    ));
    network.start_gateway("shop-2");
    thread::sleep(Duration::from_secs(2));
    assert!(!network.fetch_statuses("shop-2")[0].sessions.is_empty());
    network.kill_gateway("shop-2");

    let ended_at = Instant::now();
    let listener = network.servers[0].listen_tcp(SERVERS[0][0]);
    let address = listener.local_addr().unwrap();
    listener.set_nonblocking(true).unwrap();
    wait_until("a connection reaches the server", || {
        let connect = || TcpStream::connect_timeout(&address, Duration::from_millis(100));
        network.lans[0].enter(connect).is_ok() && listener.accept().is_ok()
    });
    let stall = ended_at.elapsed();
    assert!(stall < Duration::from_secs(3), "{stall:?}");
    println!("stall: {stall:?}");
    network.assert_traffic_passes(0);
    let has_conflict = |name| {
        let statuses = network.fetch_statuses(name);
        statuses.iter().flat_map(|status| &status.tunnels).any(|tunnel| tunnel.has_key_conflict)
    };
    assert!(has_conflict("shop-1") && HUB_NAMES.into_iter().any(has_conflict));
    assert!(!has_conflict("shop-3"));
    assert!(network.read_log("shop-1").contains("another gateway uses this shop's key"));
}
