//! What TCP applications observe must equal what they observe through a router.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use nestgate_policy::{PortRange, Rule};
use nestgate_wire::Class;
use nix::sys::signal::Signal;
use socket2::{Domain, SockRef, Socket, Type};

use crate::cluster::*;

/// Longer than the timers of [`start_cluster_with_short_timers`] together.
const TIMER_DURATION: Duration = Duration::from_secs(3);

#[test]
fn closed_senders_bytes_outlast_a_stalled_reader_and_an_outage() {
    let cluster = start_cluster_with_short_timers();
    let send_and_close = |length| {
        let ((client, server), (other_client, other_server)) =
            (cluster.open_stream(), cluster.open_stream());
        move || {
            [(client, server), (other_server, other_client)].map(|(mut sender, receiver)| {
                thread::spawn(move || sender.write_all(&build_payload(length)).unwrap());
                (receiver, length)
            })
        }
    };
    let [fits_in_buffers, exceeds_buffers, during_outage] =
        [300_000, 3_000_000, 300].map(send_and_close);
    let mut receivers = Vec::from(fits_in_buffers());
    receivers.extend(exceeds_buffers());
    thread::sleep(Duration::from_secs(1));
    signal_hubs(&cluster, Signal::SIGSTOP);
    receivers.extend(during_outage());
    thread::sleep(TIMER_DURATION);
    signal_hubs(&cluster, Signal::SIGCONT);
    for (mut receiver, length) in receivers {
        let mut received = Vec::new();
        assert_eq!(receiver.read_to_end(&mut received).unwrap(), length);
        assert!(received == build_payload(length));
        assert!(receiver.take_error().unwrap().is_none(), "a reset followed the end of stream");
    }
}

#[test]
fn reset_follows_the_bytes_before_it() {
    let cluster = Cluster::start(|_| {});
    for index in 0..40 {
        let (mut client, mut server) = cluster.open_stream();
        if index % 2 == 1 {
            std::mem::swap(&mut client, &mut server);
        }
        client.write_all(b"request\r\n").unwrap();
        server.read_exact(&mut [0; 7]).unwrap();
        let expected = build_payload(1 + 300 * index);
        server.set_nodelay(true).unwrap();
        server.write_all(&expected).unwrap();
        // Closing with unread bytes sends a reset.
        drop(server);
        let mut received = Vec::new();
        let error = client.read_to_end(&mut received).unwrap_err();
        assert_eq!((error.kind(), received.len()), (ErrorKind::ConnectionReset, expected.len()));
        assert!(received == expected);
    }
}

#[test]
fn reset_reaches_a_writer_that_never_reads() {
    let cluster = Cluster::start(|_| {});
    let (mut client, mut server) = cluster.open_stream();
    server.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    while server.write(&[0; 65_536]).is_ok() {}
    SockRef::from(&server).set_linger(Some(Duration::ZERO)).unwrap();
    drop(server);
    client.set_write_timeout(Some(TIMEOUT)).unwrap();
    let error = std::iter::repeat_with(|| client.write(&[0; 65_536])).find_map(Result::err);
    assert_eq!(error.unwrap().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn connect_gets_the_error_of_the_far_network() {
    let cluster = Cluster::start(|_| {});
    for (opener, gateway, interface, acceptor, addresses) in [
        (&cluster.lan, &cluster.connector, "servers", &cluster.server, SERVER),
        (&cluster.server, &cluster.shop, "lan", &cluster.lan, DEVICE),
    ] {
        acceptor.run_script(
            "nft 'table inet host { chain input { type filter hook input priority 0;
                tcp dport 2 drop; tcp dport 3 reject with icmpx no-route; }; }'",
        );
        for (family, address) in ["ipv4", "ipv6"].into_iter().zip(addresses) {
            gateway.run_script(&format!(
                "echo 50 > /proc/sys/net/{family}/neigh/{interface}/retrans_time_ms"
            ));
            let absent_host = format!("{address}2");
            for (ip, port, expected) in [
                (address, 1, ErrorKind::ConnectionRefused),
                (address, 2, ErrorKind::TimedOut),
                (address, 3, ErrorKind::NetworkUnreachable),
                (&absent_host, 1, ErrorKind::HostUnreachable),
            ] {
                assert_connect_error(opener, build_address(ip, port), expected);
            }
        }
    }
}

#[test]
fn connect_without_uplink_times_out_unless_its_rule_accepts_early() {
    const EARLY_PORT: u16 = 7000;
    let cluster = Cluster::start(|deployment| {
        let ports = vec![PortRange { first: EARLY_PORT, last: EARLY_PORT }];
        deployment.policy.rules.push(Rule { ports, early_accept: true, ..Rule::new(Class::Bulk) });
    });
    let listener = cluster.server.listen_tcp(SERVER[0]);
    let early_address = build_address(SERVER[0], EARLY_PORT);
    let early_listener =
        cluster.server.enter(|| std::net::TcpListener::bind(early_address)).unwrap();
    signal_hubs(&cluster, Signal::SIGSTOP);
    assert_connect_error(&cluster.lan, listener.local_addr().unwrap(), ErrorKind::TimedOut);
    let client = cluster.lan.connect_tcp(early_address);
    signal_hubs(&cluster, Signal::SIGCONT);
    exchange_bytes(&client, &accept_stream(&early_listener), 1000);
}

#[test]
fn both_directions_keep_their_dscp() {
    let cluster = Cluster::start(|_| {});
    let set_dscp = |socket: SockRef<'_>, address: SocketAddr, dscp: u32| match address {
        SocketAddr::V4(_) => socket.set_tos_v4(dscp << 2).unwrap(),
        SocketAddr::V6(_) => socket.set_tclass_v6(dscp << 2).unwrap(),
    };
    let hosts = [(&cluster.lan, DEVICE, 26), (&cluster.server, SERVER, 18)];
    for ((namespace, ..), (.., expected)) in hosts.iter().zip(hosts.iter().rev()) {
        namespace.run_script(&format!(
            "nft 'table inet host {{ chain input {{ type filter hook input priority 0;
                meta l4proto != tcp accept; ip dscp != {expected} drop; ip6 dscp != {expected} drop; }}; }}'"
        ));
    }
    for (&(opener, _, opener_dscp), &(acceptor, addresses, acceptor_dscp)) in
        hosts.iter().zip(hosts.iter().rev())
    {
        for ip in addresses {
            let listener = acceptor.listen_tcp(ip);
            let address = listener.local_addr().unwrap();
            set_dscp((&listener).into(), address, acceptor_dscp);
            let client = create_socket(opener, address);
            set_dscp((&client).into(), address, opener_dscp);
            client.connect_timeout(&address.into(), TIMEOUT).unwrap();
            exchange_bytes(&client.into(), &accept_stream(&listener), 10_000);
        }
    }
}

#[test]
fn source_port_is_reused_while_the_gateway_is_in_time_wait() {
    let cluster = Cluster::start(|_| {});
    for (device, server) in DEVICE.into_iter().zip(SERVER) {
        let listener = cluster.server.listen_tcp(server);
        let address = listener.local_addr().unwrap();
        for _ in 0..3 {
            let client = create_socket(&cluster.lan, address);
            let source = build_address(device, 4000).into();
            wait_until("the previous connection has ended", || client.bind(&source).is_ok());
            client.connect_timeout(&address.into(), TIMEOUT).unwrap();
            exchange_bytes(&accept_stream(&listener), &client.into(), 100);
        }
    }
}

#[test]
fn urgent_byte_keeps_its_position_and_its_mark() {
    let cluster = Cluster::start(|_| {});
    for (is_inline, expected) in [(true, "ab!cd"), (false, "abcd")] {
        let (client, server) = cluster.open_stream();
        for (mut sender, mut receiver) in [(&client, &server), (&server, &client)] {
            SockRef::from(receiver).set_out_of_band_inline(is_inline).unwrap();
            SockRef::from(sender).send_out_of_band(b"ab!").unwrap();
            sender.write_all(b"cd").unwrap();
            sender.shutdown(std::net::Shutdown::Write).unwrap();
            let mut received = String::new();
            receiver.read_to_string(&mut received).unwrap();
            assert_eq!(received, expected);
        }
    }
}

#[test]
fn replaced_source_port_is_no_routed_port() {
    let cluster = Cluster::start(|deployment| {
        for table in [&mut deployment.shops[0].intercept, &mut deployment.connectors[0].intercept] {
            table.as_mut().unwrap().routed_tcp_ports =
                vec![PortRange { first: 1024, last: 32_000 }];
        }
    });
    let listener = cluster.server.listen_tcp(SERVER[0]);
    let address = listener.local_addr().unwrap();
    for port in 62_000..62_020 {
        let _occupant =
            cluster.connector.enter(|| std::net::TcpListener::bind(("0.0.0.0", port))).unwrap();
        let client = create_socket(&cluster.lan, address);
        client.bind(&build_address(DEVICE[0], port).into()).unwrap();
        client.connect_timeout(&address.into(), TIMEOUT).unwrap();
        assert_ne!(accept_stream(&listener).peer_addr().unwrap().port(), port);
    }
}

#[test]
fn reserved_ports_fail_no_connection() {
    for preserve_source in [false, true] {
        let cluster = Cluster::start(|deployment| {
            deployment.connectors[0].intercept.as_mut().unwrap().preserve_source = preserve_source;
        });
        cluster
            .connector
            .run_script("echo 35000-55000 > /proc/sys/net/ipv4/ip_local_reserved_ports");
        for _ in 0..50 {
            let (client, server) = cluster.open_stream();
            let is_preserved =
                server.peer_addr().unwrap().ip() == client.local_addr().unwrap().ip();
            assert_eq!(is_preserved, preserve_source);
        }
    }
}

/// Hosts discard a closed socket after 1 s, and gateways send a keepalive probe after 2 s.
fn start_cluster_with_short_timers() -> Cluster {
    let cluster = Cluster::start(|_| {});
    for namespace in [&cluster.lan, &cluster.shop, &cluster.connector, &cluster.server] {
        namespace.run_script(
            "cd /proc/sys/net/ipv4; echo 1 > tcp_fin_timeout; echo 2 > tcp_keepalive_time",
        );
    }
    cluster
}

fn create_socket(namespace: &Namespace, family: SocketAddr) -> Socket {
    let socket = namespace.enter(|| Socket::new(Domain::for_address(family), Type::STREAM, None));
    socket.inspect(|socket| socket.set_read_timeout(Some(TIMEOUT)).unwrap()).unwrap()
}

fn signal_hubs(cluster: &Cluster, signal: Signal) {
    ["hub-0", "hub-1"].into_iter().for_each(|name| cluster.send_signal(name, signal));
}

#[track_caller]
fn assert_connect_error(opener: &Namespace, address: SocketAddr, expected: ErrorKind) {
    let timeout =
        if expected == ErrorKind::TimedOut { Duration::from_millis(200) } else { TIMEOUT };
    let result = opener.enter(|| TcpStream::connect_timeout(&address, timeout));
    assert_eq!(result.map(drop).map_err(|error| error.kind()), Err(expected), "{address}");
}
