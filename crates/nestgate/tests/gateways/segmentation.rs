//! Access rules on running gateways, compared with what `explain` says.

use std::io::ErrorKind;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};

use crate::cluster::*;
use crate::network::*;
use crate::probes::*;

/// In each shop, host 2 is a phone and host 70 a till.
const RULES: &str = r#"
[[segment]]
name = "phones"
hosts = ["2-63"]

[[segment]]
name = "tills"
hosts = ["64-127"]

[[access]]
name = "payments"
action = "allow"
from = ["tills"]
to = ["datacentre"]
ports = [8583]

[[access]]
name = "calls"
action = "allow"
from = ["phones", "datacentre"]
to = ["phones", "datacentre"]
ports = [5060, "10000-20000"]

[[access]]
name = "all else"
action = "deny"
"#;
const TILLS: [&str; 2] = ["10.128.0.70", "10.128.1.70"];

#[test]
fn access_rules_decide_by_segment_direction_and_port_as_explain_says() {
    let network = start_network();
    let server = network.get_server(0);
    let phones = [0, 1].map(|shop| network.get_device(shop, 0));
    let tills = [0, 1].map(|shop| Host { namespace: &network.lans[shop], ip: TILLS[shop] });
    for (from, to, port, expected) in [
        (
            tills[0],
            server,
            8583,
            "allowed: access rule 1 (payments) is the first that matches; 10.128.0.70 is in tills",
        ),
        (tills[1], server, 8583, "allowed: access rule 1"),
        (phones[1], server, 8583, "denied:  access rule 3 (all else)"),
        (server, tills[1], 8583, "denied:  access rule 3"),
        (phones[1], server, RTP_PORT, "allowed: access rule 2"),
        (phones[1], server, SIP_PORT, "allowed: access rule 2"),
        (server, phones[1], SIP_PORT, "allowed: access rule 2"),
        (server, phones[0], 80, "denied:  access rule 3"),
        (phones[0], phones[1], SIP_PORT, "peer:    the shop shop-2"),
        (phones[0], tills[1], RTP_PORT, "denied:  access rule 3"),
        (tills[0], phones[1], SIP_PORT, "denied:  access rule 3"),
    ] {
        let (is_allowed, output) = network.explain_flow(from, to, "udp", port);
        assert!(output.contains(expected), "{output}");
        assert_eq!(
            [from.can_query(to, port), from.can_connect(to, port)],
            [is_allowed; 2],
            "{output}"
        );
    }
}

/// The sending shop does not know the other shop's segments, so only the connector can refuse.
#[test]
fn denied_udp_between_shops_gets_an_icmp_error() {
    let network = start_network();
    for port in [SIP_PORT, RTP_PORT] {
        let client = network.get_device(0, 0).bind_udp(0);
        setsockopt(&client, sockopt::Ipv4RecvErr, &true).unwrap();
        for _ in 0..3 {
            client.send_to(b"denied", build_address(TILLS[1], port)).unwrap();
            let error = client.recv(&mut [0]).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::HostUnreachable, "port {port}");
        }
    }
}

/// The shops differ in their connector, or in its worker.
#[test]
fn shops_call_each_other_inside_the_tunnels() {
    let network = start_network();
    for namespace in [&network.internet, &network.router] {
        namespace.run_script(
            "nft 'table inet observer { chain prerouting { type filter hook prerouting priority 0;
            ip daddr 10.128.0.0/9 counter; ip6 daddr fd80::/48 counter; }; }'",
        );
    }
    for (caller, callee, family) in [(0, 1, 0), (0, 2, 1), (1, 2, 0), (2, 1, 1), (2, 0, 0)] {
        let (caller, callee) =
            (network.get_device(caller, family), network.get_device(callee, family));
        for port in [SIP_PORT, RTP_PORT] {
            assert!(caller.can_query(callee, port), "from {} to {}:{port}", caller.ip, callee.ip);
        }
        let listener =
            callee.namespace.enter(|| std::net::TcpListener::bind((callee.ip, SIP_PORT)));
        let client = caller.namespace.connect_tcp(build_address(callee.ip, SIP_PORT));
        exchange_bytes(&client, &accept_stream(&listener.unwrap()), 100_000);
    }
    assert!(
        !network
            .get_device(0, 0)
            .can_query(Host { namespace: &network.lans[1], ip: TILLS[1] }, RTP_PORT)
    );

    // Promise 2: the age runs from the first shop.
    let [caller, callee] = [0, 1].map(|shop| network.get_device(shop, 0).bind_udp(RTP_PORT));
    assert!(can_send(&caller, &callee, 172));
    network.send_signal("connector-1", Signal::SIGSTOP);
    caller.send_to(STALE_PAYLOAD, callee.local_addr().unwrap()).unwrap();
    thread::sleep(Duration::from_millis(200));
    network.send_signal("connector-1", Signal::SIGCONT);
    wait_until("a new datagram is the first to arrive", || can_send(&caller, &callee, 172));

    for namespace in [&network.internet, &network.router] {
        let counters = namespace.run_script("nft list table inet observer");
        assert_eq!(counters.matches("packets 0 ").count(), 2, "{counters}");
    }
}

fn start_network() -> Network {
    let mut network = Network::create(PoolRoute::Static(0));
    for (lan, till) in network.lans.iter().zip(TILLS) {
        lan.run_script(&format!("ip address add {till}/24 dev eth0"));
    }
    network.extend_policy(RULES);
    network.start_all_gateways();
    network
}
