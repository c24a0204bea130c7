//! UDP and routed IP behave as through a router, with the files that `nestgate init` writes.

use std::io::ErrorKind;
use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

use crate::cluster::*;
use crate::network::*;
use crate::pauses::run_probe;
use crate::probes::*;

#[test]
fn rtp_keeps_its_addresses_dscp_and_ecn_whichever_end_sends_first() {
    let network = Network::start(PoolRoute::Static(0));
    for shop in 0..2 {
        for ((caller, callee), port) in network.list_pairs(shop).into_iter().zip(RTP_PORT..) {
            let (caller, callee) = (caller.bind_udp(port), callee.bind_udp(port));
            for traffic_class in [46 << 2, 46 << 2 | 1, 34 << 2 | 2, 3, 0] {
                for (sender, receiver) in [(&caller, &callee), (&callee, &caller)] {
                    assert_eq!(
                        transfer_traffic_class(sender, receiver, traffic_class),
                        traffic_class
                    );
                    assert!(can_send(sender, receiver, 172));
                }
            }
        }
    }
}

/// The first sender's packets match no rule. The bulk class then stops, so only voice passes.
#[test]
fn call_becomes_voice_if_only_the_second_sender_matches_a_rule() {
    let network = Network::start(PoolRoute::Static(1));
    let (phone, server) =
        (network.get_device(0, 0).bind_udp(4000), network.get_server(0).bind_udp(RTP_PORT));
    assert!(can_send(&server, &phone, 172) && can_send(&phone, &server, 172));
    network.extend_policy(&format_denial("bulk"));
    wait_until("bulk stops", || !network.get_device(0, 0).can_ping(network.get_server(0)));
    assert!(can_send(&server, &phone, 172) && can_send(&phone, &server, 172));
}

/// Only the record of the marked datagrams makes the unmarked replies real-time.
#[test]
fn policy_push_changes_the_rules_and_keeps_the_replies_of_a_call_in_their_flow() {
    let network = Network::start(PoolRoute::Static(0));
    let (phone, server) = (network.get_device(0, 0).bind_udp(0), network.get_server(0).bind_udp(0));
    transfer_traffic_class(&server, &phone, 46 << 2);
    network.replace_text("policy.toml", SERVICE_PREFIXES[0], "10.0.0.0/15");
    network.replace_text("policy.toml", "10000-20000", "10000-19999");
    network.extend_policy(&format_denial("bulk"));
    let mut rules = String::new();
    wait_until("the rules change", || {
        rules = network.shops[0].list_rules("ruleset");
        rules.contains("19999")
    });
    assert!(rules.contains("10.0.0.0/15") && !rules.contains("10000-20000"), "{rules}");
    assert!(can_send(&phone, &server, 172));
}

/// No link may carry voice, so an answer that counted as voice would be lost.
#[test]
fn dns_query_from_a_voice_port_is_answered() {
    let network = start_with_policy(&format_denial("voice"));
    for (client, server) in (0..2).flat_map(|shop| network.list_pairs(shop)) {
        for port in [SIP_PORT, 10_000, 20_000] {
            let (client, server) = (client.bind_udp(port), server.bind_udp(DNS_PORT));
            assert!(can_send(&client, &server, 40) && can_send(&server, &client, 100), "{port}");
            send_large_datagram(&server, &client);
        }
    }
}

/// No link may carry the default class.
#[test]
fn replies_and_fragments_keep_the_class_of_their_rule() {
    let rule = "[[rule]]\nports = [7777]\nclass = 'payment'";
    let network = start_with_policy(&format!("{rule}\n{}", format_denial("bulk")));
    for (client, server) in (0..2).flat_map(|shop| network.list_pairs(shop)) {
        let (client, server) = (client.bind_udp(0), server.bind_udp(7777));
        assert!(can_send(&client, &server, 40) && can_send(&server, &client, 100));
        send_large_datagram(&client, &server);
        send_large_datagram(&server, &client);
    }
    assert!(!network.get_device(0, 0).can_query(network.get_server(0), 7778));
}

#[test]
fn sip_arrives_however_late_and_needs_no_state_in_the_gateways() {
    let mut network = Network::start(PoolRoute::Static(1));
    let (phone, server) = register_phone(&network);
    for (name, sender, receiver) in [("shop-1", &phone, &server), ("connector-1", &server, &phone)]
    {
        network.send_signal(name, Signal::SIGSTOP);
        sender.send_to(b"INVITE", receiver.local_addr().unwrap()).unwrap();
        thread::sleep(Duration::from_millis(200));
        network.send_signal(name, Signal::SIGCONT);
        receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 6);
    }
    for name in ["connector-1", "shop-1"] {
        network.kill_gateway(name);
        network.start_gateway(name);
        network.wait_until_ready(name);
    }
    network.get_server(0).wait_until_reachable(network.get_device(0, 0));
    assert!(can_send(&server, &phone, 900) && can_send(&phone, &server, 900));
}

#[test]
#[ignore = "takes over 5 minutes; scripts/test runs it beside other tests"]
fn phone_is_reachable_after_all_idle_timeouts() {
    let network = Network::start(PoolRoute::Static(1));
    let (phone, server) = register_phone(&network);
    thread::sleep(Duration::from_secs(310));
    assert!(can_send(&server, &phone, 900) && can_send(&phone, &server, 900));
}

#[test]
fn ports_of_a_service_restrict_routed_traffic() {
    let mut network = Network::create(PoolRoute::Static(1));
    network.replace_text("policy.toml", "[[service]]", "[[service]]\nports = [8583]");
    network.extend_policy("");
    network.start_all_gateways();
    for family in 0..2 {
        let (device, server) = (network.get_device(0, family), network.get_server(family));
        for (port, expected) in [(8583, true), (161, false)] {
            assert_eq!(device.can_query(server, port), expected);
            assert_eq!(network.explain_flow(device, server, "udp", port).0, expected);
        }
        assert!(device.can_ping(server));
        let (agent, manager) = (device.bind_udp(161), server.bind_udp(162));
        assert!(can_send(&manager, &agent, 60) && can_send(&agent, &manager, 60));
        send_large_datagram(&agent, &manager);
        assert!(!can_send(&device.bind_udp(0), &manager, 3000));
    }
}

#[test]
fn packet_for_another_shop_never_leaves_in_clear() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.internet.run_script(
        "nft 'table inet observer { chain prerouting { type filter hook prerouting priority 0;
        ip daddr 10.128.0.0/9 counter; ip6 daddr fd80::/48 counter; }; }'",
    );
    let assert_no_leak = |network: &Network| {
        for family in 0..2 {
            let (device, other) = (network.get_device(0, family), network.get_device(1, family));
            assert!(!network.explain_flow(device, other, "udp", DNS_PORT).0);
            for port in [DNS_PORT, RTP_PORT] {
                device.bind_udp(0).send_to(b"secret", (other.ip, port)).unwrap();
            }
            assert!(!device.can_ping(other) && !device.can_connect(other, 0));
        }
        let counters = network.internet.run_script("nft list table inet observer");
        assert_eq!(counters.matches("packets 0 ").count(), 2, "{counters}");
    };
    // The third shop has lost the route to its own LAN.
    network.shops[2].run_script("ip link set lan down");
    for port in [DNS_PORT, RTP_PORT] {
        assert!(!network.get_server(0).can_query(network.get_device(2, 0), port));
    }
    assert_no_leak(&network);
    ["hub-1", "hub-2", "shop-1"].into_iter().for_each(|name| network.kill_gateway(name));
    assert_no_leak(&network);
    network.shops[0].run_script("nft flush ruleset");
    network.start_gateway("shop-1");
    assert_no_leak(&network);
}

#[test]
fn packet_for_a_pending_or_revoked_shop_is_refused() {
    let network = Network::start(PoolRoute::Static(0));
    let inventory = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&inventory, "name,prefixes\nrevoked,172.20.1.0/24\npending,172.21.1.0/24\n")
        .unwrap();
    network.run_nestgate(&format!("shops import {}", inventory.path().display()));
    network.run_nestgate("shops revoke revoked");
    network.internet.run_script("ip route add blackhole 172.20.0.0/15");
    for address in ["172.20.1.2", "172.21.1.2"] {
        let socket = network.get_device(0, 0).bind_udp(0);
        socket.connect((address, DNS_PORT)).unwrap();
        wait_until("the shop answers with an ICMP error", || {
            socket.send(b"secret").is_err_and(|error| error.kind() == ErrorKind::HostUnreachable)
        });
    }
}

fn start_with_policy(text: &str) -> Network {
    let mut network = Network::create(PoolRoute::Static(0));
    network.extend_policy(text);
    network.start_all_gateways();
    network
}

fn format_denial(class: &str) -> String {
    format!("[[link_rule]]\nclasses = ['{class}']\ndeny = ['fiber', 'lte']")
}

/// Returns the sockets of the phone and of its server. Both mark their signalling like voice.
fn register_phone(network: &Network) -> (UdpSocket, UdpSocket) {
    let (phone, server) =
        (network.get_device(0, 0).bind_udp(0), network.get_server(0).bind_udp(SIP_PORT));
    transfer_traffic_class(&phone, &server, 46 << 2);
    transfer_traffic_class(&server, &phone, 46 << 2);
    (phone, server)
}

/// An IPv6 sender needs one attempt to learn the tunnel's MTU.
#[track_caller]
fn send_large_datagram(sender: &UdpSocket, receiver: &UdpSocket) {
    assert!(can_send(sender, receiver, 3000) || can_send(sender, receiver, 3000), "{sender:?}");
}

/// Sets the sender's DSCP and ECN fields, and returns those with which its datagram arrives.
fn transfer_traffic_class(sender: &UdpSocket, receiver: &UdpSocket, traffic_class: i32) -> i32 {
    let destination = receiver.local_addr().unwrap();
    if destination.is_ipv4() {
        setsockopt(sender, sockopt::Ipv4Tos, &traffic_class).unwrap();
        setsockopt(receiver, sockopt::IpRecvTos, &true).unwrap();
    } else {
        setsockopt(sender, sockopt::Ipv6TClass, &traffic_class).unwrap();
        setsockopt(receiver, sockopt::Ipv6RecvTClass, &true).unwrap();
    }
    receiver.set_read_timeout(Some(DELIVERY_TIMEOUT)).unwrap();
    let control_message = run_probe(|| {
        sender.send_to(b"voice", destination).unwrap();
        let (mut payload, mut control) = ([0; 8], nix::cmsg_space!(i32));
        loop {
            let mut slices = [IoSliceMut::new(&mut payload)];
            let message = recvmsg::<()>(
                receiver.as_raw_fd(),
                &mut slices,
                Some(&mut control),
                MsgFlags::empty(),
            )?;
            // A longer datagram belongs to an earlier probe that has timed out.
            if message.bytes == b"voice".len() {
                return message.cmsgs().map(|mut messages| messages.next());
            }
        }
    });
    match control_message.unwrap() {
        Some(ControlMessageOwned::Ipv4Tos(value)) => value.into(),
        Some(ControlMessageOwned::Ipv6TClass(value)) => value,
        other => panic!("unexpected control message: {other:?}"),
    }
}
