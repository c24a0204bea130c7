//! Any route to the pool of connectors works for every shop.

use std::io::{ErrorKind, Read};
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nestgate_wire::Class;
use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use crate::cluster::*;
use crate::network::*;
use crate::probes::*;

const RECOVERY_LIMIT: Duration = Duration::from_secs(3);
const BIRD_EXAMPLE: &str = include_str!("../../../../packaging/examples/bird.conf");

#[test]
fn static_route_or_ecmp_to_any_connector_serves_every_shop() {
    let network = Network::start(PoolRoute::Ecmp);
    for route in [PoolRoute::Static(0), PoolRoute::Static(1), PoolRoute::Ecmp] {
        network.set_pool_route(route);
        for (from, to) in (0..SHOP_NAMES.len()).flat_map(|shop| network.list_pairs(shop)) {
            let results = [
                from.can_ping(to),
                from.can_query(to, DNS_PORT),
                from.can_query(to, RTP_PORT),
                from.can_connect(to, 0),
                from.can_connect(to, 443),
            ];
            assert_eq!(results, [true; 5], "{route:?} from {} to {}", from.ip, to.ip);
        }
    }
}

#[test]
fn connections_survive_a_change_of_route() {
    let network = Network::start(PoolRoute::Static(0));
    let pairs = (0..2).flat_map(|shop| network.list_pairs(shop));
    let streams: Vec<_> = pairs.map(|(from, to)| open_connection(from, to)).collect();
    network.set_pool_route(PoolRoute::Static(1));
    for (client, server) in &streams {
        exchange_bytes(client, server, 1 << 20);
    }
}

/// The new connector has three workers, and the source port ranges of the others move.
#[test]
fn third_connector_joins_without_a_reset() {
    let network = Network::start(PoolRoute::Static(0));
    let pairs = (0..SHOP_NAMES.len()).flat_map(|shop| network.list_pairs(shop));
    let streams: Vec<_> = pairs.map(|(from, to)| open_connection(from, to)).collect();
    let host = Namespace::create();
    host.connect_to(&network.internet, "third", 7);
    host.connect_to(&network.router, "third-inside", 8);
    for ((services, shops), link) in
        SERVICE_PREFIXES.iter().zip(SHOP_RANGES).zip(["10.8.0.", "fd08::"])
    {
        host.run_script(&format!("ip route add {services} via {link}1"));
        network.router.run_script(&format!("ip route add {shops} via {link}2 metric 2000"));
    }
    let entry = network.run_nestgate("provision connector connector-3");
    network.replace_text("connector-3/config.toml", "schema = 1", "schema = 1\nworkers = 3");
    network.replace_text("policy.toml", "connectors = [", "connectors = ['connector-3', ");
    network.extend_policy(&entry);
    let mut command = Command::new(NESTGATE);
    command.args(["connector", "--config"]).arg(network.get_config_path("connector-3"));
    let _connector = Daemon(host.enter(|| command.spawn()).unwrap());
    wait_until("it reaches both connectors", || {
        let routes = host.run_script("ip route list table all");
        ["10", "20", "30"].iter().any(|metric| routes.contains(&format!("metric {metric} ")))
    });
    assert_recovery(&network, Instant::now());
    network.router.run_script(&SHOP_RANGES.map(|range| format!("ip route del {range};")).concat());
    assert_recovery(&network, Instant::now());
    streams.iter().for_each(|(client, server)| exchange_bytes(client, server, 100_000));
}

#[test]
fn connectors_that_cannot_reach_each_other_pass_packets_through_a_hub() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.internet.run_script(
        r#"nft 'table inet firewall { chain forward { type filter hook forward priority 0;
        iifname "connector*" oifname "connector*" drop; }; }'"#,
    );
    network.start_all_gateways();
    network.assert_traffic_passes(1);
    for name in HUB_NAMES {
        let (client, server) = network.open_stream(1, 0);
        network.kill_gateway(name);
        assert_recovery(&network, Instant::now());
        exchange_bytes(&client, &server, 100_000);
        network.start_gateway(name);
        CONNECTOR_NAMES.into_iter().chain(SHOP_NAMES).for_each(|it| network.wait_until_ready(it));
    }
}

#[test]
fn stream_bytes_between_connectors_are_encrypted() {
    let network = Network::start(PoolRoute::Static(1));
    let all_protocols = i32::from((nix::libc::ETH_P_ALL as u16).to_be()).into();
    let open_capture = || Socket::new(Domain::PACKET, Type::RAW.nonblocking(), Some(all_protocols));
    let capture = network.connectors[1].enter(open_capture).unwrap();
    setsockopt(&capture, sockopt::RcvBufForce, &(16 << 20)).unwrap();
    let (client, server) = network.open_stream(0, 0);
    exchange_bytes(&client, &server, 20_000);
    let (payload, mut frame) = (build_payload(20_000), vec![0; 1 << 17]);
    // Indexed by whether the frame is IPv4 UDP, as those of the tunnels are.
    let mut clear_frame_counts = [0, 0];
    while let Ok(length) = (&capture).read(&mut frame) {
        let is_clear = frame[..length].windows(32).any(|bytes| bytes == &payload[5000..5032]);
        clear_frame_counts[usize::from(frame[23] == 17)] += usize::from(is_clear);
    }
    assert!(clear_frame_counts[0] > 0, "the server's bytes did not pass the second connector");
    assert_eq!(clear_frame_counts[1], 0);
}

/// Promise 2: the age includes the time in the connector that passes the datagram.
#[test]
fn reply_expires_in_a_paused_connector_that_does_not_own_its_flow() {
    let network = Network::start(PoolRoute::Static(1));
    let (phone, server) =
        (network.get_device(0, 0).bind_udp(0), network.get_server(0).bind_udp(RTP_PORT));
    assert!(can_send(&phone, &server, 172) && can_send(&server, &phone, 3000));
    network.send_signal("connector-2", Signal::SIGSTOP);
    server.send_to(STALE_PAYLOAD, phone.local_addr().unwrap()).unwrap();
    thread::sleep(Duration::from_millis(200));
    network.send_signal("connector-2", Signal::SIGCONT);
    wait_until("a new datagram is the first to arrive", || can_send(&server, &phone, 172));
}

/// Promise 3. The second connector passes the datagram to the first, which owns its flow.
#[test]
fn datagram_that_is_lost_between_connectors_is_refused() {
    let network = Network::start(PoolRoute::Static(1));
    let (phone, server) =
        (network.get_device(0, 0).bind_udp(0), network.get_server(0).bind_udp(RTP_PORT));
    setsockopt(&server, sockopt::Ipv4RecvErr, &true).unwrap();
    assert!(can_send(&phone, &server, 172) && can_send(&server, &phone, 172));
    server.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert_eq!(server.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    network.connectors[0].run_script(
        "nft 'table inet loss { chain input { type filter hook input priority 0;
        udp length 1000-1150 drop; }; }'",
    );
    server.send_to(&[0; 1000], phone.local_addr().unwrap()).unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(server.recv(&mut [0]).unwrap_err().kind(), ErrorKind::HostUnreachable);
}

#[test]
fn traffic_recovers_after_a_shop_restarts_and_after_its_connector_dies() {
    let mut network = Network::start(PoolRoute::Static(0));
    assert_recovery(&network, Instant::now());
    network.kill_gateway("shop-2");
    let start = Instant::now();
    network.start_gateway("shop-2");
    assert_recovery(&network, start);
    // Unlike after SIGKILL, no host reports that the connector's ports are closed.
    network.send_signal("connector-2", Signal::SIGSTOP);
    assert_recovery(&network, Instant::now());
}

/// The second connector's host sends to a shop that prefers the first.
#[test]
fn application_on_a_connector_reaches_a_shop_after_its_restart() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.connectors[1].run_script("ip address add 10.0.9.9 dev lo");
    for _ in 0..2 {
        network.kill_gateway("shop-1");
        let start = Instant::now();
        network.start_gateway("shop-1");
        let application = Host { namespace: &network.connectors[1], ip: "10.0.9.9" };
        wait_until("a query passes", || application.can_query(network.get_device(0, 0), DNS_PORT));
        assert!(start.elapsed() < RECOVERY_LIMIT, "{:?}", start.elapsed());
    }
}

#[test]
fn bird_announces_the_published_routes_and_follows_a_connector_that_freezes_dies_and_returns() {
    let mut network = Network::create(PoolRoute::Ecmp);
    network.router.run_script(&SHOP_RANGES.map(|range| format!("ip route del {range};")).concat());
    let _daemons = start_routing_daemons(&network);
    network.start_all_gateways();
    wait_for_routes(&network, PREFERRED_CONNECTORS);

    network.send_signal("connector-2", Signal::SIGSTOP);
    assert_recovery(&network, Instant::now());
    network.send_signal("connector-2", Signal::SIGCONT);
    wait_for_routes(&network, PREFERRED_CONNECTORS);

    let start = Instant::now();
    network.kill_gateway("connector-2");
    wait_for_routes(&network, [0; 3]);
    assert_recovery(&network, start);

    let pairs = network.list_pairs(1).into_iter();
    let streams: Vec<_> = pairs.map(|(from, to)| open_connection(from, to)).collect();
    let (phone, server) =
        (network.get_device(1, 0).bind_udp(0), network.get_server(0).bind_udp(RTP_PORT));
    assert!(can_send(&phone, &server, 172));
    network.start_gateway("connector-2");
    wait_for_routes(&network, PREFERRED_CONNECTORS);
    streams.iter().for_each(|(client, server)| exchange_bytes(client, server, 100_000));
    let count_realtime_datagrams = |name| -> u64 {
        let statuses = network.fetch_statuses(name);
        statuses.iter().map(|it| it.classes[Class::Voice as usize].datagrams_delivered).sum()
    };
    let previous_counts = ["connector-1", "shop-2"].map(|it| (it, count_realtime_datagrams(it)));
    assert!(can_send(&server, &phone, 172) && can_send(&phone, &server, 172));
    wait_until("the call's owner has carried both directions as real-time", || {
        previous_counts.iter().all(|(name, count)| count_realtime_datagrams(name) > *count)
    });
}

struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Runs the example on both connectors, and their BGP peer on the router.
fn start_routing_daemons(network: &Network) -> Vec<Daemon> {
    let mut router_config = "router id 172.16.0.1; protocol device {} protocol bfd {}".to_owned();
    for (family, pattern) in [("ipv4", "172.16.N.2"), ("ipv6", "fd16:0:0:N::2")] {
        router_config += &format!("\nprotocol kernel {{ {family} {{ export all; }}; }}");
        for neighbor in ["1", "2"].map(|number| pattern.replace('N', number)) {
            router_config += &format!(
                "\nprotocol bgp {{ local as 65000; neighbor {neighbor} as 65001; passive; bfd on;
                error wait time 1, 5; {family} {{ import all; export none; }}; }}"
            );
        }
    }
    let second_config = BIRD_EXAMPLE.replace("172.16.1.", "172.16.2.").replace(":1::", ":2::");
    let configs = [
        (&network.router, &*router_config),
        (&network.connectors[0], BIRD_EXAMPLE),
        (&network.connectors[1], &second_config),
    ];
    let daemons = configs.into_iter().enumerate().map(|(index, (namespace, config))| {
        let path = network.get_directory().join(format!("bird-{index}.conf"));
        fs::write(&path, config).unwrap();
        let mut command = Command::new("bird");
        command.args(["-f", "-c"]).arg(&path).arg("-s").arg(path.with_extension("sock"));
        Daemon(namespace.enter(|| command.spawn()).expect("this test needs the package bird2"))
    });
    daemons.collect()
}

/// Waits until the router sends each shop's packets to the connector with the given index.
#[track_caller]
fn wait_for_routes(network: &Network, connectors: [usize; 3]) {
    for (devices, connector) in DEVICES.into_iter().zip(connectors.map(|it| CONNECTOR_NAMES[it])) {
        for device in devices {
            wait_until(&format!("{device} is routed to {connector}"), || {
                let output = network.router.run_program("ip", &["route", "get", device]);
                String::from_utf8_lossy(&output.stdout).contains(connector)
            });
        }
    }
}

fn open_connection(from: Host<'_>, to: Host<'_>) -> (std::net::TcpStream, std::net::TcpStream) {
    let listener = to.namespace.listen_tcp(to.ip);
    (from.namespace.connect_tcp(listener.local_addr().unwrap()), accept_stream(&listener))
}

/// Asserts that all kinds of traffic of all shops work within the limit after `start`.
#[track_caller]
fn assert_recovery(network: &Network, start: Instant) {
    let pairs = (0..SHOP_NAMES.len()).flat_map(|shop| network.list_pairs(shop));
    let end = thread::scope(|scope| {
        let probes: Vec<_> =
            pairs.map(|(from, to)| scope.spawn(move || from.wait_until_reachable(to))).collect();
        probes.into_iter().map(|probe| probe.join().unwrap()).max().unwrap()
    });
    println!("recovered after {:?}", end - start);
    assert!(end - start < RECOVERY_LIMIT);
}
