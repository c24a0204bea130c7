//! A new process takes over a shop or a connector, and no flow notices.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nestgate_runtime::config::ForwardConfig;
use nestgate_wire::Transport;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpgid};

use crate::cluster::*;
use crate::isolation::{open_streams, raise_descriptor_limit};
use crate::network::*;

#[test]
fn thousands_of_flows_survive_upgrades_under_load() {
    raise_descriptor_limit();
    let mut network = Network::start(PoolRoute::Ecmp);
    let streams = open_streams(&network, 0, 8583, 5000);
    let (bulk, payment) = (network.open_stream(0, 1), &streams[0]);
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        let loads = [(&bulk, 300_000), (payment, 300)].map(|(stream, length)| {
            let is_stopped = &is_stopped;
            scope.spawn(move || echo_messages(stream, length, is_stopped))
        });
        let upgrades = scope.spawn(|| {
            for name in ["connector-1", "shop-1", "shop-1", "connector-1"] {
                let mut predecessor = network.processes.remove(name).unwrap();
                network.start_gateway_with(name, |command| _ = command.arg("--take-over"));
                assert_clean_exit(&mut predecessor);
                let (client, server) = network.open_stream(0, 0);
                exchange_bytes(&client, &server, 100_000);
            }
        });
        let result = upgrades.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
        println!("longest exchanges: {:?}", loads.map(|load| load.join().unwrap()));
    });
    for (index, (client, server)) in streams.iter().enumerate() {
        for mut stream in [client, server] {
            stream.write_all(&index.to_le_bytes()).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
        }
    }
    for (index, (client, server)) in streams.iter().enumerate() {
        assert_eq!([client, server].map(read_to_end), [index.to_le_bytes(); 2]);
    }
    network.assert_traffic_passes(0);
}

/// No hub and no store answers while both ends are replaced.
#[test]
fn buffered_bytes_and_pending_handshakes_survive_upgrades_in_an_outage() {
    let listen = build_address("127.0.0.1", 7000);
    let mut cluster = Cluster::start(|deployment| {
        let destination = build_address(SERVER[0], VOICE_PORT);
        let shop = &mut deployment.shops[0];
        shop.forwards =
            Transport::ALL.map(|transport| ForwardConfig { transport, listen, destination }).into();
        shop.gateway.metrics_address = Some(build_address("127.0.0.1", 9464));
    });
    let callee = cluster.server.bind_udp(SERVER[0], VOICE_PORT);
    let phones = [
        (&cluster.lan, DEVICE[0], callee.local_addr().unwrap()),
        (&cluster.shop, "127.0.0.1", listen),
    ];
    let phones = phones.map(|(namespace, ip, destination)| {
        let phone = namespace.bind_udp(ip, 0);
        phone.connect(destination).unwrap();
        phone
    });
    let sources = phones.each_ref().map(|phone| exchange_datagrams(phone, &callee));
    let expected = build_payload(3_000_000);
    let (client, server) = cluster.open_stream();
    let writers = [&client, &server].map(|stream| {
        let (mut stream, payload) = (stream.try_clone().unwrap(), expected.clone());
        thread::spawn(move || {
            stream.write_all(&payload).and_then(|()| stream.shutdown(Shutdown::Write))
        })
    });
    [&client, &server].into_iter().for_each(|stream| _ = stream.peek(&mut [0]).unwrap());

    let store = cluster.get_directory().join("store");
    fs::rename(&store, store.with_extension("absent")).unwrap();
    ["hub-0", "hub-1"].into_iter().for_each(|name| cluster.send_signal(name, Signal::SIGSTOP));
    let listener = cluster.server.listen_tcp(SERVER[1]);
    let address = listener.local_addr().unwrap();
    let pending =
        cluster.lan.enter(|| thread::spawn(move || TcpStream::connect_timeout(&address, TIMEOUT)));
    wait_until("the shop holds the SYN", || cluster.get_shop_status().sessions[0].flow_count == 4);
    for name in ["shop", "connector"] {
        let mut command = std::process::Command::new(NESTGATE);
        command.args([name, "--take-over", "--config"]).arg(cluster.get_config_path(name));
        let successor = cluster.get_namespace(name).enter(|| command.spawn()).unwrap();
        assert_clean_exit(&mut cluster.processes.insert(name, successor).unwrap());
    }
    ["hub-0", "hub-1"].into_iter().for_each(|name| cluster.send_signal(name, Signal::SIGCONT));

    assert!(read_to_end(&client) == expected && read_to_end(&server) == expected);
    writers.into_iter().for_each(|writer| writer.join().unwrap().unwrap());
    exchange_bytes(&pending.join().unwrap().unwrap(), &accept_stream(&listener), 1000);
    assert_eq!(phones.each_ref().map(|phone| exchange_datagrams(phone, &callee)), sources);
}

#[test]
fn old_process_continues_if_the_new_one_fails() {
    let network = Network::start(PoolRoute::Static(0));
    let [(client, server), (idle_client, idle_server)] =
        [0, 1].map(|family| network.open_stream(0, family));
    let mut setting = "workers = 2";
    for (replacement, cause) in [("workerz = 2", "workerz"), ("workers = 3", "from 2 to 3")] {
        network.replace_text("connector-1/config.toml", setting, replacement);
        setting = replacement;
        let Output { status, stderr, .. } = run_upgrade(&network, "connector-1");
        assert!(!status.success() && String::from_utf8(stderr).unwrap().contains("new process"));
        wait_until("the cause is logged", || network.read_log("connector-1").contains(cause));
    }

    // A successor that hangs after it has made the workers stop.
    let mut successor = UnixStream::connect(network.get_admin_socket("shop-1")).unwrap();
    successor.write_all(b"handover\n").unwrap();
    successor.read_exact(&mut [0; 4]).unwrap();
    successor.write_all(b"\0\0\0\0\xa5Ready").unwrap();
    exchange_bytes(&client, &server, 3_000_000);
    wait_until("the handover times out", || network.read_log("shop-1").contains("Imported"));
    exchange_bytes(&idle_client, &idle_server, 1000);
    network.assert_traffic_passes(0);
}

/// systemd stops a main process without a drain if it had another parent when it was announced.
#[test]
fn upgrade_command_announces_a_successor_that_is_no_child_of_the_old_process() {
    let mut network = Network::create(PoolRoute::Static(0));
    let socket_path = network.get_directory().join("notify.sock");
    let service_manager = UnixDatagram::bind(&socket_path).unwrap();
    service_manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    ["hub-1", "connector-1"].into_iter().for_each(|name| network.start_gateway(name));
    network.start_gateway_with("shop-1", |command| _ = command.env("NOTIFY_SOCKET", &socket_path));
    assert!(run_upgrade(&network, "shop-1").status.success());
    assert!(network.wait_for_exit("shop-1").success());
    let successor = loop {
        let mut message = [0; 64];
        let length = service_manager.recv(&mut message).unwrap();
        if let Some(id) = str::from_utf8(&message[..length]).unwrap().strip_prefix("MAINPID=") {
            break Pid::from_raw(id.parse().unwrap());
        }
    };
    let (statuses, process_group) =
        (network.fetch_statuses("shop-1"), getpgid(Some(successor)).unwrap());
    kill(successor, Signal::SIGINT).unwrap();
    assert_eq!(statuses[0].name, "shop-1");
    assert!(process_group != successor && kill(process_group, None).is_err(), "its parent runs");
    wait_until("the successor stops", || !network.get_admin_socket("shop-1").exists());
}

pub(crate) fn run_upgrade(network: &Network, name: &str) -> Output {
    let path = network.get_config_path(name);
    network
        .get_namespace(name)
        .run_program(NESTGATE, &["upgrade", "--config", path.to_str().unwrap()])
}

#[track_caller]
pub(crate) fn assert_clean_exit(process: &mut std::process::Child) {
    let deadline = Instant::now() + TIMEOUT;
    while process.try_wait().unwrap().is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(5));
    }
    process.kill().unwrap();
    assert!(process.wait().unwrap().success());
}

/// Echoes messages of `length` bytes until `is_stopped`, and returns the longest exchange.
pub(crate) fn echo_messages(
    (client, server): &(TcpStream, TcpStream),
    length: usize,
    is_stopped: &AtomicBool,
) -> Duration {
    let (mut expected, mut received) = (build_payload(length), vec![0; length]);
    let mut longest = Duration::ZERO;
    while !is_stopped.load(Ordering::Relaxed) {
        let start = Instant::now();
        for (mut sender, mut receiver) in [(client, server), (server, client)] {
            expected.rotate_left(7);
            thread::scope(|scope| {
                scope.spawn(|| sender.write_all(&expected).unwrap());
                receiver.read_exact(&mut received).unwrap();
            });
            assert!(received == expected);
        }
        longest = longest.max(start.elapsed());
        thread::sleep(Duration::from_millis(2));
    }
    longest
}

/// Returns the source address that `callee` sees.
fn exchange_datagrams(phone: &UdpSocket, callee: &UdpSocket) -> std::net::SocketAddr {
    let marker = phone.local_addr().unwrap().to_string();
    [phone, callee].into_iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let (mut buffer, mut source) = ([0; 64], None);
    while phone.recv(&mut buffer).is_ok() || callee.recv(&mut buffer).is_ok() {}
    wait_until("a datagram is answered", || {
        phone.send(marker.as_bytes()).unwrap();
        while let Ok((length, sender)) = callee.recv_from(&mut buffer) {
            if buffer[..length] == *marker.as_bytes() {
                callee.send_to(b"answer", *source.insert(sender)).unwrap();
            }
        }
        source.is_some() && phone.recv(&mut buffer).is_ok()
    });
    source.unwrap()
}

fn read_to_end(mut stream: &TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    bytes
}
