//! What a connector enforces by itself, and the start of a datagram flow.

use std::collections::BTreeSet;

use etherparse::{Icmpv4Type, IpNumber, Ipv4Header, PacketBuilder, icmpv4};
use nestgate_node::{PacketHeaders, Refusal, StoreEvent};
use nestgate_policy::{SignedPolicy, SigningKey, UplinkConfig};
use nestgate_wire::{LinkKind, PolicyVersion, Transport};

use crate::network::{CONNECTORS, Network, SHOP};

const DEVICE: [u8; 4] = [10, 0, 3, 9];
const SERVER: [u8; 4] = [172, 16, 1, 9];

/// Only the connector gets the stricter policy, so the shop sends everything.
#[test]
fn connector_enforces_ports_and_access_rules_on_routed_packets() {
    let mut network = Network::new();
    let text = network
        .policy
        .get_text()
        .unwrap()
        .replace("[[service]]", "[[service]]\nports = [53, 8583]")
        + "[[segment]]\nname = 'cameras'\nhosts = [9]\n\
           [[access]]\naction = 'deny'\nfrom = ['cameras']\nports = [8583]";
    let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(2), &text);
    let now = network.now;
    network.get_gateway(CONNECTORS[0]).handle_store_event(now, StoreEvent::PolicyChanged(policy));
    network.run_for(0.1);
    let mut is_delivered = |gateway, packet: Vec<u8>| {
        let now = network.now;
        network.get_edge(gateway).send_ip_packet(now, &packet).unwrap();
        network.run_for(0.1);
        let (errors, delivered): (Vec<_>, Vec<_>) =
            network.routed_packets.drain(..).partition(|(receiver, _)| *receiver == gateway);
        let expects_error =
            delivered.is_empty() && PacketHeaders::parse(&packet).unwrap().permits_icmp_error();
        assert_eq!(errors.len(), usize::from(expects_error));
        assert!(errors.iter().all(|(_, error)| error.ends_with(&packet)));
        delivered.len() == 1
    };
    let build_upstream = |source_port, port| build_datagram((DEVICE, source_port), (SERVER, port));
    assert!(is_delivered(SHOP, build_upstream(4000, 53)));
    assert!(!is_delivered(SHOP, build_upstream(4000, 8583)));
    assert!(is_delivered(SHOP, build_datagram(([10, 0, 3, 10], 4000), (SERVER, 8583))));

    let request = build_datagram((SERVER, 161), (DEVICE, 4000));
    assert!(!is_delivered(SHOP, build_upstream(4000, 161)));
    assert!(!is_delivered(SHOP, build_port_unreachable(&request)));
    assert!(is_delivered(CONNECTORS[0], request.clone()));
    assert!(is_delivered(SHOP, build_upstream(4000, 161)));
    assert!(is_delivered(SHOP, build_port_unreachable(&request)));
    assert!(!is_delivered(SHOP, build_upstream(4001, 161)));
}

/// A datagram that fills its packet leaves before the opening of its flow.
#[test]
fn first_datagram_of_a_flow_arrives_whatever_its_length() {
    let mut network = Network::new();
    for (length, sent_count) in [0, 172, 1200, 1352, 1372, 1373, 3000].into_iter().zip(1..) {
        let source = format!("10.0.3.9:{sent_count}");
        let flow = network.open_flow(SHOP, Transport::Udp, &source, "172.16.1.9:5004").unwrap();
        let now = network.now;
        network.get_edge(SHOP).send_datagram(now, flow, now, 0, &vec![0; length]).unwrap();
        network.run_for(0.2);
        let received_count = network.sum_flows(CONNECTORS[0], |flow| flow.datagram_count as u64);
        assert_eq!(received_count, sent_count, "{length} bytes");
    }
}

#[test]
fn held_packet_is_delivered_after_a_short_outage_and_refused_in_a_long_one() {
    let (device, server) = ((DEVICE, 4000), (SERVER, 53));
    let (query, response) = (build_datagram(device, server), build_datagram(server, device));
    for (sender, receiver, packet) in
        [(SHOP, CONNECTORS[0], query), (CONNECTORS[0], SHOP, response)]
    {
        for is_short in [true, false] {
            let mut network = Network::new();
            // The transfer makes both ends notice the outage.
            network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:1", "172.16.1.9:80").unwrap();
            network.run_for(0.2);
            let delays = std::mem::take(&mut network.uplink_delays);
            network.run_for(0.8);
            let now = network.now;
            network.get_edge(sender).send_ip_packet(now, &packet).unwrap();
            if is_short {
                network.uplink_delays = delays;
            }
            network.run_for(2.0);
            let expected = match is_short {
                true => (vec![(receiver, packet.clone())], Vec::new()),
                false => (Vec::new(), vec![(sender, packet.clone())]),
            };
            assert_eq!((network.routed_packets, network.undelivered_packets), expected);
        }
    }
}

/// The queue holds 64 packets. An error for a further SYN would abort its `connect`.
#[test]
fn no_syn_is_refused_before_the_first_path_after_a_handover() {
    let mut network = Network::new();
    let state = network.get_edge(SHOP).export_state().unwrap();
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    let now = network.now;
    network.get_edge(SHOP).import_state(now, state).unwrap();
    network.get_gateway(SHOP).advance(now);
    for port in 4000..4070 {
        let mut syn = Vec::new();
        let builder = PacketBuilder::ipv4(DEVICE, SERVER, 64).tcp(port, 8583, 0, 1000).syn();
        builder.write(&mut syn, &[]).unwrap();
        assert_eq!(network.get_edge(SHOP).send_ip_packet(now, &syn), Ok(()), "port {port}");
    }
    let datagram = build_datagram((DEVICE, 4000), (SERVER, 53));
    assert_eq!(network.get_edge(SHOP).send_ip_packet(now, &datagram), Err(Refusal::NoPath));
    network.run_for(3.0);
    assert_eq!((network.routed_packets.len(), network.undelivered_packets), (64, Vec::new()));
}

/// An outage is noticed only after some time, and the packets of that time leave or stay queued.
#[test]
fn every_routed_datagram_around_an_outage_is_delivered_or_refused() {
    for (sender, source, destination) in [(SHOP, DEVICE, SERVER), (CONNECTORS[0], SERVER, DEVICE)] {
        let mut network = Network::new();
        let mut accepted = BTreeSet::new();
        for port in 1..300 {
            if port == 100 {
                assert_eq!(network.undelivered_packets, []);
                network.uplink_delays = Default::default();
            }
            let (now, packet) = (network.now, build_datagram((source, port), (destination, 53)));
            accepted.extend(network.get_edge(sender).send_ip_packet(now, &packet).map(|()| packet));
            network.run_for(0.02);
        }
        network.run_for(2.0);
        let outcomes = network.routed_packets.into_iter().chain(network.undelivered_packets);
        assert_eq!(BTreeSet::from_iter(outcomes.map(|(_, packet)| packet)), accepted);
    }
}

#[test]
fn routed_datagram_is_refused_when_its_session_ends() {
    let mut network = Network::new();
    network.exited_connector = Some(CONNECTORS[0]);
    let mut accepted = BTreeSet::new();
    for port in 1..100 {
        let (now, packet) = (network.now, build_datagram((DEVICE, port), (SERVER, 53)));
        accepted.extend(network.get_edge(SHOP).send_ip_packet(now, &packet).map(|()| packet));
        network.run_for(0.02);
    }
    network.run_for(3.0);
    assert!(!accepted.is_empty());
    assert_eq!(
        BTreeSet::from_iter(network.undelivered_packets.into_iter().map(|it| it.1)),
        accepted
    );
}

/// Only the priority subflow has no large packets.
#[test]
fn largest_routed_packet_has_room_for_its_number_in_the_priority_subflow() {
    let mut network = Network::new();
    let text =
        format!("{}[[rule]]\nports = [53]\nclass = 'payment'", network.policy.get_text().unwrap());
    let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(2), &text);
    let now = network.now;
    network.get_gateway(CONNECTORS[0]).handle_store_event(now, StoreEvent::PolicyChanged(policy));
    network.run_for(0.1);
    let mut packet = Vec::new();
    PacketBuilder::ipv4(SERVER, DEVICE, 64).udp(4000, 53).write(&mut packet, &[0; 1372]).unwrap();
    let now = network.now;
    network.get_edge(CONNECTORS[0]).send_ip_packet(now, &packet).unwrap();
    network.run_for(3.0);
    assert_eq!(
        (network.routed_packets, network.undelivered_packets),
        (vec![(SHOP, packet)], vec![])
    );
}

fn build_datagram(source: ([u8; 4], u16), destination: ([u8; 4], u16)) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source.0, destination.0, 64).udp(source.1, destination.1);
    builder.write(&mut packet, b"query").unwrap();
    packet
}

fn build_port_unreachable(quote: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    let kind = Icmpv4Type::DestinationUnreachable(icmpv4::DestUnreachableHeader::Port);
    PacketBuilder::ipv4(DEVICE, SERVER, 64).icmpv4(kind).write(&mut packet, quote).unwrap();
    packet
}

/// The datagram takes 0.25 s at 1 Mbit/s, and 0.94 s at 256 kbit/s.
#[test]
fn all_fragments_of_a_large_datagram_cross_an_idle_link() {
    const FRAGMENT_COUNT: u16 = 22;
    const FRAGMENT_LENGTH: u16 = 1376;
    for link_bytes_per_s in [125e6, 125e3, 32e3] {
        let mut network = Network::new();
        network.link_bytes_per_s = link_bytes_per_s;
        for identification in 0..5 {
            for index in 0..FRAGMENT_COUNT {
                let header = Ipv4Header {
                    identification,
                    dont_fragment: false,
                    more_fragments: index + 1 < FRAGMENT_COUNT,
                    fragment_offset: (index * FRAGMENT_LENGTH / 8).try_into().unwrap(),
                    ..Ipv4Header::new(FRAGMENT_LENGTH, 64, IpNumber::UDP, DEVICE, SERVER).unwrap()
                };
                let packet = [&header.to_bytes()[..], &[7; FRAGMENT_LENGTH as usize]].concat();
                let now = network.now;
                network.get_edge(SHOP).send_ip_packet(now, &packet).unwrap();
            }
            network.run_for(3.0);
            assert_eq!(
                std::mem::take(&mut network.routed_packets).len(),
                usize::from(FRAGMENT_COUNT),
                "datagram {identification} at {link_bytes_per_s} bytes/s"
            );
        }
    }
}
