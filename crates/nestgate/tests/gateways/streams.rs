//! Proxied TCP connections.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use nestgate_node::FlowRecord;
use nestgate_policy::PortRange;
use nestgate_runtime::config::ForwardConfig;
use nestgate_runtime::event_log::LogEvent;
use nestgate_wire::{Class, FlowEnd, Transport};
use nix::sys::signal::Signal;
use socket2::{Domain, SockRef, Socket, Type};

use crate::cluster::*;

#[test]
fn streams_open_from_either_side_in_both_families() {
    let cluster = Cluster::start(|_| {});
    for family in 0..2 {
        for (opener, acceptor, address) in [
            (&cluster.lan, &cluster.server, SERVER[family]),
            (&cluster.server, &cluster.lan, DEVICE[family]),
        ] {
            let listener = acceptor.listen_tcp(address);
            let client = opener.connect_tcp(listener.local_addr().unwrap());
            let server = accept_stream(&listener);
            assert_eq!(server.peer_addr().unwrap(), client.local_addr().unwrap());
            exchange_bytes(&client, &server, 3_000_000);
        }
    }
    let list_finished = || {
        let mut records = read_flow_records(&cluster, "shop");
        records.retain(|record| record.end == Some(FlowEnd::Finished));
        records
    };
    wait_until("four flows have finished", || list_finished().len() == 4);
    for record in list_finished() {
        assert_eq!((record.acknowledged_bytes, record.delivered_bytes), (3_000_000, 3_000_000));
    }
}

#[test]
fn server_sees_device_address_also_on_connector_host() {
    let cluster = Cluster::start(|_| {});
    for (acceptor, address) in [
        (&cluster.server, SERVER[0]),
        (&cluster.server, SERVER[1]),
        (&cluster.connector, "10.9.0.1"),
        (&cluster.connector, "fd09::1"),
    ] {
        let listener = acceptor.listen_tcp(address);
        let client = cluster.lan.connect_tcp(listener.local_addr().unwrap());
        let server = accept_stream(&listener);
        assert_eq!(server.peer_addr().unwrap().ip(), client.local_addr().unwrap().ip());
        exchange_bytes(&client, &server, 100_000);
    }
}

#[test]
fn local_application_is_intercepted_and_classified_by_dscp() {
    let cluster = Cluster::start(|_| {});
    let listener = cluster.server.listen_tcp(SERVER[0]);
    let socket = cluster.shop.enter(|| Socket::new(Domain::IPV4, Type::STREAM, None)).unwrap();
    socket.set_tos_v4(34 << 2).unwrap();
    socket.bind(&build_address("10.1.0.1", 0).into()).unwrap();
    socket.connect(&listener.local_addr().unwrap().into()).unwrap();
    exchange_bytes(&socket.into(), &accept_stream(&listener), 1000);
    wait_until("the flow is logged", || !read_flow_records(&cluster, "shop").is_empty());
    assert_eq!(read_flow_records(&cluster, "shop")[0].class, Class::Video);
}

#[test]
fn forwards_lead_to_the_far_side() {
    let listen = build_address("127.0.0.1", 7000);
    let build_forward = |ip| ForwardConfig {
        transport: Transport::Tcp,
        listen,
        destination: build_address(ip, 7001),
    };
    let cluster = Cluster::start(|deployment| {
        deployment.shops[0].forwards.push(build_forward(SERVER[1]));
        deployment.connectors[0].forwards.push(build_forward(DEVICE[0]));
    });
    for (opener, acceptor) in [(&cluster.shop, &cluster.server), (&cluster.connector, &cluster.lan)]
    {
        let listener = acceptor.enter(|| std::net::TcpListener::bind("[::]:7001")).unwrap();
        exchange_bytes(&opener.connect_tcp(listen), &accept_stream(&listener), 100_000);
    }
}

#[test]
fn routed_port_bypasses_the_proxy() {
    let cluster = Cluster::start(|deployment| {
        for table in [&mut deployment.shops[0].intercept, &mut deployment.connectors[0].intercept] {
            table.as_mut().unwrap().routed_tcp_ports = vec![PortRange { first: 1024, last: 65535 }];
        }
    });
    let (client, server) = cluster.open_stream();
    assert_eq!(server.peer_addr().unwrap(), client.local_addr().unwrap());
    assert!(SockRef::from(&client).tcp_mss().unwrap() <= 1360);
    exchange_bytes(&client, &server, 500_000);
}

#[test]
fn failures_reach_the_application_as_resets() {
    let mut cluster = Cluster::start(|_| {});
    cluster.lan.assert_connection_is_refused(build_address(SERVER[0], 1));

    let (client, server) = cluster.open_stream();
    SockRef::from(&server).set_linger(Some(Duration::ZERO)).unwrap();
    drop(server);
    assert_reset(&client);

    let (client, server) = cluster.open_stream();
    cluster.send_signal("connector", Signal::SIGKILL);
    cluster.wait_for_exit("connector");
    assert_reset(&server);
    assert_reset(&client);
}

/// Promise 1: acknowledged bytes survive the death of the gateway that acknowledged them.
#[test]
fn acknowledged_bytes_are_readable_after_connector_is_killed() {
    let mut cluster = Cluster::start(|_| {});
    let (mut client, mut server) = cluster.open_stream();
    client.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    while client.write(&[0; 65_536]).is_ok() {}
    let get_acknowledged =
        || read_flow_records(&cluster, "shop").last().map_or(0, |record| record.acknowledged_bytes);
    wait_until("bytes are acknowledged", || get_acknowledged() > 0);
    cluster.send_signal("connector", Signal::SIGKILL);
    cluster.wait_for_exit("connector");
    let get_closed =
        || read_flow_records(&cluster, "shop").pop().filter(|record| record.end.is_some());
    wait_until("the flow is closed", || get_closed().is_some());

    let mut received = Vec::new();
    assert_eq!(server.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::ConnectionReset);
    let record = get_closed().unwrap();
    assert!(record.accepted_bytes > record.acknowledged_bytes, "{record:?}");
    assert!(received.len() as u64 >= record.acknowledged_bytes, "{}: {record:?}", received.len());
}

#[test]
fn connection_waits_for_the_first_policy() {
    let mut cluster = Cluster::create(|_| {});
    cluster.start_gateway("shop");
    let listener = cluster.server.listen_tcp(SERVER[0]);
    let address = listener.local_addr().unwrap();
    let connect = move || TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
    let client = cluster.lan.enter(|| std::thread::spawn(connect));
    ["connector", "hub-0"].into_iter().for_each(|name| cluster.start_gateway(name));
    let client = client.join().unwrap();
    exchange_bytes(&client, &accept_stream(&listener), 1000);
}

#[track_caller]
fn assert_reset(mut stream: &TcpStream) {
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

fn read_flow_records(cluster: &Cluster, name: &str) -> Vec<FlowRecord> {
    let events = cluster.read_events(name).into_iter();
    let select_record = |event| match event {
        LogEvent::Flow { record, .. } => Some(record),
        _ => None,
    };
    events.filter_map(select_record).collect()
}
