//! Proxied datagrams, and routed IP packets.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use nestgate_runtime::config::ForwardConfig;
use nestgate_runtime::event_log::LogEvent;
use nestgate_wire::Transport;
use nix::sys::signal::Signal;
use nix::sys::socket::{MsgFlags, recvmsg, setsockopt, sockopt};

use crate::cluster::*;

/// Longer than the age limit of real-time datagrams.
const PAUSE: Duration = Duration::from_millis(300);

#[test]
fn datagrams_pass_from_either_side_in_both_families() {
    for preserve_source in [false, true] {
        let cluster = Cluster::start(|deployment| {
            for table in
                [&mut deployment.shops[0].intercept, &mut deployment.connectors[0].intercept]
            {
                table.as_mut().unwrap().preserve_source = preserve_source;
            }
        });
        for family in 0..2 {
            let ends = [(&cluster.lan, DEVICE[family]), (&cluster.server, SERVER[family])];
            for (opener, acceptor) in [(ends[0], ends[1]), (ends[1], ends[0])] {
                let client = opener.0.bind_udp(opener.1, 0);
                let server = acceptor.0.bind_udp(acceptor.1, VOICE_PORT);
                client.connect(server.local_addr().unwrap()).unwrap();
                for length in [0, 172, 3000] {
                    let source = exchange_datagram(&client, &server, length);
                    assert_eq!(source == client.local_addr().unwrap(), preserve_source);
                }
            }
        }
    }
}

#[test]
fn forward_carries_datagrams() {
    let destination = build_address(SERVER[0], VOICE_PORT);
    let cluster = Cluster::start(|deployment| {
        let listen = build_address("::", 7000);
        deployment.shops[0].forwards.push(ForwardConfig {
            transport: Transport::Udp,
            listen,
            destination,
        });
    });
    let server = cluster.server.bind_udp(SERVER[0], VOICE_PORT);
    for (device, gateway) in DEVICE.into_iter().zip(["10.1.0.1", "fd01::1"]) {
        let client = cluster.lan.bind_udp(device, 0);
        client.connect(build_address(gateway, 7000)).unwrap();
        exchange_datagram(&client, &server, 172);
    }
}

#[test]
fn other_udp_is_routed_with_fragmentation_and_packet_too_big() {
    let cluster = Cluster::start(|_| {});
    for (device, server) in DEVICE.into_iter().zip(SERVER) {
        let ping = cluster.lan.run_program("ping", &["-c1", "-Mdo", "-s1440", server]);
        let output = String::from_utf8_lossy(&ping.stdout);
        assert!(output.replace(' ', "").contains("mtu=1400"), "{output}");
        let (client, server) =
            (cluster.lan.bind_udp(device, 0), cluster.server.bind_udp(server, 53));
        client.connect(server.local_addr().unwrap()).unwrap();
        for length in [60, 3000] {
            assert_eq!(exchange_datagram(&client, &server, length), client.local_addr().unwrap());
        }
    }
}

/// The compatibility mode of RFC 6040, section 4.1.
#[test]
fn routed_packets_keep_their_ecn_field_under_a_not_ect_outer_header() {
    let cluster = Cluster::start(|_| {});
    let add_counters = |namespace: &Namespace, conditions: &[String]| {
        let rules: Vec<_> = conditions.iter().map(|text| format!("{text} counter;")).collect();
        namespace.run_script(&format!(
            "nft 'table inet observer {{ chain input {{ type filter hook input priority 0; {} }}; }}'",
            rules.concat()
        ));
    };
    let codepoints = ["not-ect", "ect1", "ect0", "ce"];
    let inner_conditions = codepoints.map(|name| {
        [
            format!("ip ecn {name} icmp type echo-request"),
            format!("ip6 ecn {name} icmpv6 type echo-request"),
        ]
    });
    add_counters(&cluster.server, inner_conditions.as_flattened());
    add_counters(&cluster.hub, &["ip", "ip6"].map(|header| format!("{header} ecn != not-ect")));
    for (value, server) in (0..codepoints.len()).flat_map(|value| SERVER.map(|ip| (value, ip))) {
        cluster.lan.run_script(&format!("ping -c1 -W30 -Q{value} {server}"));
    }
    let list_counters =
        |namespace: &Namespace| namespace.run_script("nft list table inet observer");
    assert_eq!(list_counters(&cluster.server).matches("packets 1 ").count(), 8);
    assert_eq!(list_counters(&cluster.hub).matches("packets 0 ").count(), 2);
}

/// Promise 3. The kernel's own ICMP errors are limited to about one a second.
#[test]
fn every_refused_datagram_gets_an_icmp_error() {
    let mut cluster = Cluster::create(|_| {});
    cluster.start_gateway("shop");
    assert_every_datagram_is_refused(&cluster.lan, DEVICE, SERVER, Duration::ZERO);
}

/// Promise 3. The kernel refuses them, here at the rate of four calls.
#[test]
fn killed_and_stopped_shops_refuse_every_datagram() {
    for signal in [Signal::SIGKILL, Signal::SIGINT] {
        let mut cluster = Cluster::start(|_| {});
        cluster.send_signal("shop", signal);
        cluster.wait_for_exit("shop");
        assert_every_datagram_is_refused(&cluster.lan, DEVICE, SERVER, Duration::from_millis(5));
    }
}

/// Promise 3. Only the inventory on its disk tells the connector the prefixes of the shops.
#[test]
fn connector_that_starts_without_the_store_refuses_every_datagram() {
    let mut cluster = Cluster::start(|_| {});
    let [store, moved_store] = ["store", "moved"].map(|name| cluster.directory.path().join(name));
    std::fs::rename(store, moved_store).unwrap();
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        cluster.send_signal("connector", signal);
        cluster.wait_for_exit("connector");
        cluster.start_gateway("connector");
        assert_every_datagram_is_refused(&cluster.server, SERVER, DEVICE, Duration::ZERO);
    }
}

/// Promise 3, for an application that keeps sending after its flow has ended.
#[test]
fn every_datagram_after_the_end_of_its_flow_gets_an_icmp_error() {
    let (_cluster, server) = end_call_at_connector();
    for _ in 0..20 {
        // The error for a datagram that had no receipt yet can fail the send.
        let result = server.send(b"voice").and_then(|_| server.recv(&mut [0]));
        assert_eq!(result.unwrap_err().kind(), ErrorKind::HostUnreachable);
    }
}

/// Promise 3: the connector wakes with a backlog in a socket that is due to be closed.
#[test]
fn datagrams_in_the_socket_of_a_closed_flow_are_refused() {
    const DATAGRAM_COUNT: usize = 2000;
    /// Longer than the connector keeps the socket of a closed flow.
    const PAUSE: Duration = Duration::from_millis(3500);
    let (cluster, server) = end_call_at_connector();
    setsockopt(&server, sockopt::RcvBufForce, &(16 << 20)).unwrap();
    cluster.send_signal("connector", Signal::SIGSTOP);
    for _ in 0..DATAGRAM_COUNT {
        while server.send(b"stale").is_err() {}
    }
    thread::sleep(PAUSE);
    cluster.send_signal("connector", Signal::SIGCONT);
    let mut refusal_count = 0;
    wait_until("every datagram is refused", || {
        while recvmsg::<()>(server.as_raw_fd(), &mut [], None, MsgFlags::MSG_ERRQUEUE).is_ok() {
            refusal_count += 1;
        }
        refusal_count >= DATAGRAM_COUNT
    });
}

/// Promise 2: age includes the time in either gateway's socket buffers.
#[test]
fn datagram_expires_in_a_paused_gateway() {
    let cluster = Cluster::start(|_| {});
    let (client, server) = open_call(&cluster);
    for name in ["shop", "connector"] {
        cluster.send_signal(name, Signal::SIGSTOP);
        client.send(b"stale").unwrap();
        thread::sleep(PAUSE);
        cluster.send_signal(name, Signal::SIGCONT);
        exchange_datagram(&client, &server, 172);
    }
}

/// Promise 2: the kernel would queue the datagram until the repeated ARP request is answered.
#[test]
fn datagram_does_not_wait_for_arp() {
    let cluster = Cluster::start(|_| {});
    cluster.server.run_script("ip link set servers arp off");
    cluster.connector.run_script("ip neighbor flush all");
    let (client, server) =
        (cluster.lan.bind_udp(DEVICE[0], 0), cluster.server.bind_udp(SERVER[0], VOICE_PORT));
    client.connect(server.local_addr().unwrap()).unwrap();
    client.send(b"stale").unwrap();
    thread::sleep(PAUSE);
    cluster.server.run_script("ip link set servers arp on");
    exchange_datagram(&client, &server, 172);
}

fn assert_every_datagram_is_refused(
    host: &Namespace,
    sources: [&str; 2],
    destinations: [&str; 2],
    interval: Duration,
) {
    for (source, destination) in sources.into_iter().zip(destinations) {
        let client = host.bind_udp(source, 0);
        setsockopt(&client, sockopt::Ipv4RecvErr, &true).unwrap();
        if source.contains(':') {
            setsockopt(&client, sockopt::Ipv6RecvErr, &true).unwrap();
        }
        for _ in 0..100 {
            thread::sleep(interval);
            client.send_to(b"voice", build_address(destination, VOICE_PORT)).unwrap();
            assert_eq!(client.recv(&mut [0]).unwrap_err().kind(), ErrorKind::HostUnreachable);
        }
    }
}

/// Returns the application's socket of a call whose flow has just ended. It has `IP_RECVERR`.
fn end_call_at_connector() -> (Cluster, UdpSocket) {
    let cluster = Cluster::start(|deployment| {
        deployment.connectors[0].intercept.as_mut().unwrap().preserve_source = false;
    });
    let (client, server) = open_call(&cluster);
    server.connect(exchange_datagram(&client, &server, 172)).unwrap();
    setsockopt(&server, sockopt::Ipv4RecvErr, &true).unwrap();
    cluster.send_signal("shop", Signal::SIGINT);
    let is_closed =
        |event: &LogEvent| matches!(event, LogEvent::Flow { record, .. } if record.end.is_some());
    wait_until("the flow ends", || cluster.read_events("connector").iter().any(is_closed));
    (cluster, server)
}

fn open_call(cluster: &Cluster) -> (UdpSocket, UdpSocket) {
    let server = cluster.server.bind_udp(SERVER[0], VOICE_PORT);
    let client = cluster.lan.bind_udp(DEVICE[0], 0);
    client.connect(server.local_addr().unwrap()).unwrap();
    exchange_datagram(&client, &server, 172);
    (client, server)
}

/// Repeats a request until it is echoed, and returns the source address that `server` saw. It
/// fails if a datagram arrives that is neither this request nor an earlier call's.
fn exchange_datagram(client: &UdpSocket, server: &UdpSocket, length: usize) -> SocketAddr {
    let mut buffer = vec![0; 65_536];
    let mut receive_payload = |socket: &UdpSocket| loop {
        socket.set_read_timeout(Some(PAUSE)).unwrap();
        let (received_length, source) = socket.recv_from(&mut buffer).ok()?;
        assert_eq!(buffer[..received_length], build_payload(received_length));
        if received_length == length {
            return Some(source);
        }
    };
    let mut source = None;
    wait_until("the datagram is echoed", || {
        source = client.send(&build_payload(length)).ok().and_then(|_| receive_payload(server));
        source.is_some_and(|source| {
            server.send_to(&build_payload(length), source).is_ok()
                && receive_payload(client).is_some()
        })
    });
    source.unwrap()
}
