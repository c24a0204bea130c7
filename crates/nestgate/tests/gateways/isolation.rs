//! One device's excess affects only that device, and one shop's only that shop.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use socket2::SockRef;

use crate::cluster::*;
use crate::network::*;

const BULK_PORT: u16 = 8080;

#[test]
fn udp_flood_leaves_flows_for_payments_and_other_phones() {
    let network = Network::start(PoolRoute::Static(0));
    network.lans[0].run_script("ip address add 10.128.0.3/24 dev eth0");
    let phone = bind_voice_socket(&network, "10.128.0.3");
    exhaust_datagram_flows(&network);
    assert_payments_pass(&network, 0);
    let callee = network.servers[0].bind_udp(SERVERS[0][0], 12_000);
    callee.set_nonblocking(true).unwrap();
    wait_until("another phone's call arrives", || {
        phone.send_to(b"voice", callee.local_addr().unwrap()).unwrap();
        callee.recv(&mut [0; 8]).is_ok()
    });
    let line_count = network.read_log("shop-1").matches("share of the flows").count();
    assert!(line_count < 10, "{line_count} log lines");
}

#[test]
fn connector_returns_the_memory_of_a_flood() {
    let mut network = Network::start(PoolRoute::Static(0));
    let idle_memory = measure_memory(&network, "connector-1");
    exhaust_datagram_flows(&network);
    wait_until("the connector has the flows", || {
        let flow_count = count_flows(&network, "connector-1");
        let sessions = &network.fetch_statuses("shop-1")[0].sessions;
        sessions.iter().any(|it| it.peer == "connector-1" && it.flow_count == flow_count)
    });
    let peak_memory = measure_memory(&network, "connector-1");
    network.kill_gateway("shop-1");
    network.start_gateway("shop-1");
    wait_until("a third of the flood's memory is returned", || {
        let memory = measure_memory(&network, "connector-1");
        println!("{idle_memory} bytes before the flood, {peak_memory} in it, {memory} now");
        thread::sleep(Duration::from_millis(200));
        memory < (idle_memory + 2 * peak_memory) / 3
    });
}

/// Shops 2 and 3 both prefer `connector-2`.
#[test]
fn shop_gets_a_share_of_the_descriptors_and_spills_to_another_connector() {
    const DESCRIPTOR_LIMIT: usize = 300;
    raise_descriptor_limit();
    let mut network = Network::create(PoolRoute::Static(1));
    let mut command = Command::new("prlimit");
    command.arg(format!("--nofile={DESCRIPTOR_LIMIT}")).args([NESTGATE, "connector", "--config"]);
    command.arg(network.get_config_path("connector-2"));
    let process = network.connectors[1].enter(|| command.spawn()).unwrap();
    network.processes.insert("connector-2", process);
    ["hub-1", "hub-2", "connector-1"].into_iter().for_each(|name| network.start_gateway(name));
    CONNECTOR_NAMES.into_iter().for_each(|name| network.wait_until_ready(name));
    for name in ["shop-2", "shop-3"] {
        network.start_gateway(name);
        network.wait_until_ready(name);
    }
    let streams = open_streams(&network, 1, BULK_PORT, DESCRIPTOR_LIMIT + 20);
    let [spilled_count, local_count] = CONNECTOR_NAMES.map(|name| count_flows(&network, name));
    assert_eq!(spilled_count + local_count, streams.len());
    assert!((1..DESCRIPTOR_LIMIT / 2).contains(&local_count), "{local_count} flows");
    network.kill_gateway("connector-1");
    assert_payments_pass(&network, 2);
}

#[test]
fn stalled_readers_hold_little_memory() {
    raise_descriptor_limit();
    let network = Network::start(PoolRoute::Static(0));
    let streams = open_streams(&network, 0, BULK_PORT, 400);
    fill_streams(&streams);
    for name in ["connector-1", "shop-1"] {
        let memory = measure_memory(&network, name);
        println!("{name} holds {memory} bytes");
        assert!(memory < 300_000_000, "{name} holds {memory} bytes");
    }
    // A sender whose segments are dropped instead of refused by the window backs off for seconds.
    let drops = network.connectors[0].run_script("nstat -as TcpExtTCPRcvQDrop TcpExtRcvPruned");
    assert!(!drops.contains("TcpExt"), "{drops}");
    let (client, server) = network.open_stream(0, 0);
    exchange_bytes(&client, &server, 10_000_000);
}

#[test]
fn memory_limit_refuses_bulk_and_keeps_a_reserve_for_payments() {
    raise_descriptor_limit();
    let mut network = Network::create(PoolRoute::Static(0));
    network.replace_text("shop-1/config.toml", "[gateway]", "[gateway]\nmemory_limit_mb = 32");
    network.start_all_gateways();
    let idle_memory = measure_memory(&network, "shop-1");
    let listener = listen_on_port(&network, BULK_PORT);
    let mut streams = Vec::new();
    let error = loop {
        match network.lans[0].enter(|| TcpStream::connect(listener.local_addr().unwrap())) {
            Ok(mut client) => {
                client.set_write_timeout(Some(Duration::from_millis(5))).unwrap();
                while client.write(&[0; 65_536]).is_ok() {}
                streams.push((client, accept_stream(&listener)));
            }
            Err(error) => break error,
        }
        assert!(streams.len() < 1000, "no connection was refused");
    };
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    let memory = measure_memory(&network, "shop-1") - idle_memory;
    assert!(memory < 32_000_000, "{} flows hold {memory} bytes", streams.len());
    assert_payments_pass(&network, 0);
    assert!(streams.iter().all(|(client, _)| client.take_error().unwrap().is_none()));
    wait_until("the cause is logged", || network.read_log("shop-1").contains("memory_limit_mb"));
}

pub(crate) fn raise_descriptor_limit() {
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, limit, limit).unwrap();
}

fn count_flows(network: &Network, name: &str) -> usize {
    let sessions = network.fetch_statuses(name).into_iter().flat_map(|status| status.sessions);
    sessions.map(|session| session.flow_count).sum()
}

fn bind_voice_socket(network: &Network, ip: &str) -> UdpSocket {
    let socket = network.lans[0].bind_udp(ip, 0);
    SockRef::from(&socket).set_tos_v4(46 << 2).unwrap();
    socket
}

/// Scans ports from the first shop's device until it has its share of the flows.
fn exhaust_datagram_flows(network: &Network) {
    network.servers[0].run_script(
        "nft 'table inet host { chain input { type filter hook input priority 0;
            udp dport 21000-41000 drop; }; }'",
    );
    let scanner = bind_voice_socket(network, DEVICES[0][0]);
    wait_until("the scanner is refused", || {
        for port in 21_000..41_000 {
            scanner.send_to(b"x", build_address(SERVERS[0][0], port)).unwrap();
            if port % 100 == 0 {
                thread::sleep(Duration::from_millis(3));
            }
        }
        network.read_log("shop-1").contains("share of the flows")
    });
}

fn listen_on_port(network: &Network, port: u16) -> TcpListener {
    network.servers[0].enter(|| TcpListener::bind(build_address(SERVERS[0][0], port))).unwrap()
}

/// Returns the device's and the server's end of `count` new connections.
pub(crate) fn open_streams(
    network: &Network,
    shop: usize,
    port: u16,
    count: usize,
) -> Vec<(TcpStream, TcpStream)> {
    let listener = listen_on_port(network, port);
    let address = listener.local_addr().unwrap();
    let open_stream = |_| {
        let client = TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
        client.set_read_timeout(Some(TIMEOUT)).unwrap();
        (client, accept_stream(&listener))
    };
    network.lans[shop].enter(|| (0..count).map(open_stream).collect())
}

fn assert_payments_pass(network: &Network, shop: usize) {
    for (client, server) in open_streams(network, shop, PAYMENT_PORT, 20) {
        exchange_bytes(&client, &server, 1000);
    }
}

/// Writes to the server's end of each stream until none has taken a byte for 500 ms.
fn fill_streams(streams: &[(TcpStream, TcpStream)]) {
    for (_, server) in streams {
        server.set_nonblocking(true).unwrap();
        SockRef::from(server).set_send_buffer_size(65_536).unwrap();
    }
    let mut written_at = Instant::now();
    wait_until("all writers block", || {
        for mut server in streams.iter().map(|(_, server)| server) {
            while server.write(&[0; 65_536]).is_ok() {
                written_at = Instant::now();
            }
        }
        written_at.elapsed() > Duration::from_millis(500)
    });
}

/// The bytes of a gateway's heap and stacks, and of the queues of its TCP sockets.
fn measure_memory(network: &Network, name: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", network.get_pid(name))).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "RssAnon:");
    let resident_kib: usize = words.nth(1).unwrap().parse().unwrap();
    let sockets = network.get_namespace(name).run_script("ss --tcp --numeric --memory");
    let queues = sockets.split(['(', ',']).filter_map(|field| field.strip_prefix(['r', 'w']));
    resident_kib * 1024 + queues.filter_map(|size| size.parse::<usize>().ok()).sum::<usize>()
}
