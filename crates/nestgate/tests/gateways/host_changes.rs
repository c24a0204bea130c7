//! Other software configures the gateway's host.

use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::cluster::*;
use crate::network::*;
use crate::probes::*;

#[test]
fn lan_on_a_bridge_works_with_bridge_netfilter_and_source_validation_by_mark() {
    let mut network = Network::create(PoolRoute::Static(1));
    network.shops[0].run_script(
        "ip address flush lan; ip link set lan down; ip link set lan name port
        ip link add lan type bridge; ip link set port master lan up; ip link set lan up
        ip address add 10.128.0.1/24 dev lan; ip address add fd80::1/64 dev lan nodad",
    );
    network.start_all_gateways();
    for namespace in [&network.shops[0], &network.connectors[0], &network.connectors[1]] {
        namespace.run_script(
            "cd /proc/sys/net/ipv4/conf; echo 1 > all/src_valid_mark; echo 2 > all/rp_filter",
        );
    }
    for (value, route) in [(0, PoolRoute::Static(0)), (1, PoolRoute::Static(1))] {
        network.set_pool_route(route);
        network.shops[0].run_script(&format!(
            "cd /proc/sys/net/bridge; echo {value} | tee bridge-nf-call-iptables bridge-nf-call-ip6tables"
        ));
        wait_until_all_traffic_passes(&network);
        network.assert_traffic_passes(0);
    }
    // Promise 2 needs the arrival time of a datagram from the bridge.
    let (phone, server) =
        (network.get_device(0, 0).bind_udp(0), network.get_server(0).bind_udp(RTP_PORT));
    network.send_signal("shop-1", Signal::SIGSTOP);
    phone.send_to(STALE_PAYLOAD, server.local_addr().unwrap()).unwrap();
    thread::sleep(Duration::from_millis(200));
    network.send_signal("shop-1", Signal::SIGCONT);
    wait_until("a new datagram is the first to arrive", || can_send(&phone, &server, 3000));
}

#[test]
fn gateway_restores_what_another_program_removes() {
    let network = Network::start(PoolRoute::Static(0));
    for script in [
        "nft flush table inet nestgate",
        "nft flush set inet nestgate tunnel_ip",
        "for family in -4 -6; do ip $family rule del priority 90; ip $family rule del priority 91; done",
        "for family in -4 -6; do ip $family route flush table 28263; done",
        "ip link set nestgate0 down",
        "ip link del nestgate0",
    ] {
        println!("{script}");
        network.shops[0].run_script(script);
        network.connectors[0].run_script(script);
        wait_until_all_traffic_passes(&network);
    }
    wait_until("the connector publishes its routes", || {
        network.connectors[0].run_script("ip route list table all").contains("table 28265")
    });
}

#[test]
fn local_routes_win_over_a_service_prefix_that_covers_them() {
    let mut network = Network::create(PoolRoute::Static(0));
    for file in ["policy.toml", "shop-1/config.toml"] {
        network.replace_text(file, SERVICE_PREFIXES[0], "10.0.0.0/8");
        network.replace_text(file, SERVICE_PREFIXES[1], "fd00::/8");
    }
    network.extend_policy("");
    network.start_all_gateways();
    wait_until_all_traffic_passes(&network);
    let (shop, lan) = (&network.shops[0], &network.lans[0]);
    let resolvers = ["10.128.0.1", "fd80::1"].map(|ip| Host { namespace: shop, ip });
    for (family, resolver) in resolvers.into_iter().enumerate() {
        let device = network.get_device(0, family);
        assert!(device.can_query(resolver, DNS_PORT));
        assert!(!device.can_query(network.get_device(1, family), DNS_PORT));
    }
    lan.run_script("ip address add 10.50.0.2 dev lo");
    shop.run_script("ip route add 10.50.0.0/24 via 10.128.0.2");
    let printer = Host { namespace: lan, ip: "10.50.0.2" };
    wait_until("the new route applies", || printer.can_query(resolvers[0], DNS_PORT));
}

#[track_caller]
fn wait_until_all_traffic_passes(network: &Network) {
    for (from, to) in network.list_pairs(0) {
        from.wait_until_reachable(to);
    }
}
