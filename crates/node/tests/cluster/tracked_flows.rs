//! A UDP flow keeps its opener, its permission and its class, whichever packet comes first.

use std::net::{IpAddr, SocketAddr};

use etherparse::{Icmpv4Type, PacketBuilder, icmpv4};
use nestgate_node::{FlowHandle, FlowRequest, Refusal, StoreEvent};
use nestgate_policy::{SignedPolicy, SigningKey, UplinkConfig};
use nestgate_wire::{Class, FlowTuple, LinkKind, PolicyVersion, Transport};

use crate::network::{CONNECTORS, NEIGHBOR, Network, SHOP};

const DEVICE: &str = "10.0.3.9:4000";
const SERVER: &str = "172.16.1.9:6000";
const CALL_SERVER: &str = "172.16.1.9:5004";
const VOICE_DSCP: u8 = 46;
const DENY_SHOPS: &str = "[[segment]]\nname = 'lan'\n[[access]]\naction = 'deny'\nfrom = ['lan']\n";
const DENY_SERVICE: &str = "[[access]]\naction = 'deny'\nfrom = ['service-1']\n";
const DSCP_RULES: &str = "[[rule]]\ndscp = [46]\nclass = 'voice'\n[[rule]]\nclass = 'bulk'\n";

/// Returns the network's policy with `addition`.
fn sign_policy(network: &Network, version: u64, addition: &str) -> SignedPolicy {
    let text = format!("{}{addition}", network.policy.get_text().unwrap());
    SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(version), &text)
}

fn push_policy(network: &mut Network, version: u64, addition: &str) {
    let policy = sign_policy(network, version, addition);
    network.policy = policy.clone();
    for gateway in 0..=NEIGHBOR {
        let (now, event) = (network.now, StoreEvent::PolicyChanged(policy.clone()));
        network.get_gateway(gateway).handle_store_event(now, event);
    }
    network.run_for(1.0);
}

fn parse_address(text: &str) -> ([u8; 4], u16) {
    let address: SocketAddr = text.parse().unwrap();
    let IpAddr::V4(ip) = address.ip() else { panic!("{text} is not IPv4") };
    (ip.octets(), address.port())
}

fn build_datagram(source: &str, destination: &str) -> Vec<u8> {
    let ((source, source_port), (destination, port)) =
        (parse_address(source), parse_address(destination));
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source, destination, 64).udp(source_port, port);
    builder.write(&mut packet, b"data").unwrap();
    packet
}

/// Routes `packet`, and returns whether the far gateway has delivered it.
fn route_packet(network: &mut Network, gateway: usize, packet: &[u8]) -> Result<bool, Refusal> {
    let now = network.now;
    network.routed_packets.clear();
    network.get_edge(gateway).send_ip_packet(now, packet)?;
    network.run_for(0.2);
    Ok(network.routed_packets.iter().any(|(_, delivered)| delivered == packet))
}

fn open_flow(
    network: &mut Network,
    gateway: usize,
    [source, destination]: [&str; 2],
    dscp: u8,
) -> Result<FlowHandle, Refusal> {
    let tuple =
        FlowTuple { source: source.parse().unwrap(), destination: destination.parse().unwrap() };
    let (now, request) = (network.now, FlowRequest { transport: Transport::Udp, tuple, dscp });
    let flow = network.get_edge(gateway).open_flow(now, request)?;
    network.flows.entry((gateway, flow)).or_default();
    network.run_for(0.2);
    Ok(flow)
}

fn list_classes(network: &mut Network, gateway: usize) -> Vec<Class> {
    network.get_edge(gateway).iter_flow_records().map(|record| record.class).collect()
}

#[test]
fn routed_flow_ends_only_if_a_push_denies_its_opener() {
    // The second rule gives the flow the class of its reply, which must not change its opener.
    for class_rule in ["", "[[rule]]\nports = [4000]\nclass = 'payment'\n"] {
        for (access_rule, expected) in
            [(DENY_SHOPS, Err(Refusal::Denied)), (DENY_SERVICE, Ok(true))]
        {
            let mut network = Network::new();
            push_policy(&mut network, 2, class_rule);
            let packets = [
                (CONNECTORS[0], build_datagram(SERVER, DEVICE)),
                (SHOP, build_datagram(DEVICE, SERVER)),
            ];
            for (gateway, packet) in packets.iter().rev() {
                assert_eq!(route_packet(&mut network, *gateway, packet), Ok(true));
            }
            push_policy(&mut network, 3, access_rule);
            for (gateway, packet) in packets.iter().cycle().take(4) {
                assert_eq!(route_packet(&mut network, *gateway, packet), expected);
            }
        }
    }
}

/// The shop cannot get the new version during the outage, so it would deliver the packets.
#[test]
fn push_withdraws_the_waiting_packets_that_it_denies() {
    for (addition, is_delivered) in
        [(DENY_SERVICE, false), ("[[rule]]\nports = [4000]\nclass = 'payment'\n", true)]
    {
        let mut network = Network::new();
        // The transfer makes the connector notice the outage.
        network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:1", "172.16.1.9:80").unwrap();
        network.run_for(0.2);
        let delays = std::mem::take(&mut network.uplink_delays);
        network.run_for(0.8);
        let packet = build_datagram(SERVER, DEVICE);
        assert_eq!(route_packet(&mut network, CONNECTORS[0], &packet), Ok(false));
        let (now, event) =
            (network.now, StoreEvent::PolicyChanged(sign_policy(&network, 2, addition)));
        network.get_gateway(CONNECTORS[0]).handle_store_event(now, event);
        network.run_for(0.1);
        network.uplink_delays = delays;
        network.run_for(2.0);
        assert_eq!(network.routed_packets.len(), usize::from(is_delivered));
        assert_eq!(network.undelivered_packets.len(), usize::from(!is_delivered));
    }
}

#[test]
fn denied_call_stays_denied_while_its_opener_sends() {
    let mut network = Network::new();
    open_flow(&mut network, SHOP, [DEVICE, CALL_SERVER], 0).unwrap();
    push_policy(&mut network, 2, DENY_SHOPS);
    assert_eq!(
        open_flow(&mut network, CONNECTORS[0], [CALL_SERVER, DEVICE], 0),
        Err(Refusal::Denied)
    );
    for _ in 0..4 {
        network.run_for(100.0);
        assert_eq!(open_flow(&mut network, SHOP, [DEVICE, CALL_SERVER], 0), Err(Refusal::Denied));
    }
    // The connector has not seen those datagrams, so only the shop still knows the flow.
    open_flow(&mut network, CONNECTORS[0], [CALL_SERVER, DEVICE], 0).unwrap();
    assert_eq!(list_classes(&mut network, SHOP), []);
    network.run_for(301.0);
    open_flow(&mut network, CONNECTORS[0], [CALL_SERVER, DEVICE], 0).unwrap();
    assert_eq!(list_classes(&mut network, SHOP), [Class::Voice]);
}

#[test]
fn reply_opens_the_flow_that_a_push_has_made_real_time() {
    let mut network = Network::new();
    assert_eq!(
        route_packet(&mut network, CONNECTORS[0], &build_datagram(SERVER, DEVICE)),
        Ok(true)
    );
    push_policy(
        &mut network,
        2,
        &format!("[[rule]]\nports = [4000]\nclass = 'video'\n{DENY_SHOPS}"),
    );
    let result = route_packet(&mut network, SHOP, &build_datagram(DEVICE, SERVER));
    assert_eq!(result, Err(Refusal::NeedsFlow));
    open_flow(&mut network, SHOP, [DEVICE, SERVER], 0).unwrap();
    push_policy(&mut network, 3, "");
    for gateway in [SHOP, CONNECTORS[0]] {
        assert_eq!(list_classes(&mut network, gateway), [Class::Video]);
    }
}

#[test]
fn marked_reply_makes_a_flow_real_time_before_a_later_rule() {
    for access_rule in ["", DENY_SHOPS] {
        let mut network = Network::new();
        push_policy(&mut network, 2, &format!("{DSCP_RULES}{access_rule}"));
        let request = build_datagram(SERVER, DEVICE);
        assert_eq!(route_packet(&mut network, CONNECTORS[0], &request), Ok(true));
        open_flow(&mut network, SHOP, [DEVICE, SERVER], VOICE_DSCP).unwrap();
        for gateway in [SHOP, CONNECTORS[0]] {
            assert_eq!(list_classes(&mut network, gateway), [Class::Voice]);
        }
    }
}

#[test]
fn restarted_shop_learns_the_class_of_a_call_from_its_connector() {
    let mut network = Network::new();
    push_policy(&mut network, 2, DSCP_RULES);
    open_flow(&mut network, CONNECTORS[0], [SERVER, DEVICE], VOICE_DSCP).unwrap();
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    network.run_for(3.0);
    let answer = build_datagram(DEVICE, SERVER);
    assert_eq!(route_packet(&mut network, SHOP, &answer), Ok(false));
    assert!(
        network.routed_packets.iter().any(|(to, error)| *to == SHOP && error.ends_with(&answer))
    );
    assert_eq!(list_classes(&mut network, SHOP), [Class::Voice]);
    assert_eq!(route_packet(&mut network, SHOP, &answer), Err(Refusal::NeedsFlow));
}

#[test]
fn call_moves_to_the_connector_that_routes_its_answers() {
    let server = "172.16.8.9:6000";
    let mut network = Network::new();
    push_policy(&mut network, 2, DSCP_RULES);
    open_flow(&mut network, SHOP, [DEVICE, server], VOICE_DSCP).unwrap();
    let [mut owner, mut other] = CONNECTORS;
    if list_classes(&mut network, owner).is_empty() {
        (owner, other) = (other, owner);
    }
    assert_eq!(route_packet(&mut network, other, &build_datagram(server, DEVICE)), Ok(false));
    assert_eq!(list_classes(&mut network, owner), []);
    assert_eq!(list_classes(&mut network, other), [Class::Voice]);
}

#[test]
fn icmp_error_cannot_have_the_source_address_of_another_shop() {
    let mut network = Network::new();
    let request = build_datagram(SERVER, DEVICE);
    assert_eq!(route_packet(&mut network, CONNECTORS[0], &request), Ok(true));
    for (router, is_delivered) in
        [([10, 0, 3, 1], true), ([192, 168, 0, 1], true), ([10, 0, 4, 1], false)]
    {
        let kind = Icmpv4Type::DestinationUnreachable(icmpv4::DestUnreachableHeader::Host);
        let mut error = Vec::new();
        let builder = PacketBuilder::ipv4(router, parse_address(SERVER).0, 64).icmpv4(kind);
        builder.write(&mut error, &request).unwrap();
        assert_eq!(route_packet(&mut network, SHOP, &error), Ok(is_delivered), "{router:?}");
    }
}

/// The service covers the shops, and only a flow that a shop has opened matches the rules.
const COVERING_SERVICE: &str = "[[service]]\nname = 'all'\nconnectors = ['gateway-1']\n\
    prefixes = ['10.0.0.0/8']\n[[segment]]\nname = 'lan'\n\
    [[access]]\naction = 'allow'\nfrom = ['lan']\nto = ['lan']\n\
    [[rule]]\nports = [7000]\nopened_by = 'shop'\nclass = 'voice'\n\
    [[rule]]\nports = [7001]\nopened_by = 'shop'\nclass = 'payment'\n\
    [[link_rule]]\nclasses = ['bulk']\ndeny = ['fiber']\n";

#[test]
fn called_shop_gives_a_call_the_class_of_the_calling_shop() {
    let mut network = Network::new();
    push_policy(&mut network, 2, COVERING_SERVICE);
    open_flow(&mut network, CONNECTORS[0], ["10.0.4.9:4000", "10.0.3.9:7000"], 0).unwrap();
    network.run_for(1.0);
    assert_eq!(list_classes(&mut network, SHOP), [Class::Voice]);
    let reply = build_datagram("10.0.3.9:7000", "10.0.4.9:4000");
    assert_eq!(route_packet(&mut network, SHOP, &reply), Err(Refusal::NeedsFlow));
}

#[test]
fn restarted_shop_learns_the_class_of_a_routed_flow_from_another_shop() {
    let mut network = Network::new();
    push_policy(&mut network, 2, COVERING_SERVICE);
    let (opener, destination) = ("10.0.4.9:4000", "10.0.3.9:7001");
    let (request, reply) =
        (build_datagram(opener, destination), build_datagram(destination, opener));
    assert_eq!(route_packet(&mut network, CONNECTORS[0], &request), Ok(true));
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    network.run_for(5.0);
    assert_eq!(route_packet(&mut network, CONNECTORS[0], &request), Ok(true));
    assert_eq!(route_packet(&mut network, SHOP, &reply), Ok(true));
}

#[test]
fn restarted_shop_refuses_the_reply_of_a_flow_that_it_has_forgotten() {
    let mut network = Network::new();
    push_policy(&mut network, 2, DENY_SERVICE);
    assert_eq!(route_packet(&mut network, SHOP, &build_datagram(DEVICE, SERVER)), Ok(true));
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    network.run_for(5.0);
    let reply = build_datagram(SERVER, DEVICE);
    assert_eq!(route_packet(&mut network, CONNECTORS[0], &reply), Ok(false));
    let [(gateway, error)] = &network.routed_packets[..] else { panic!("expected one error") };
    assert!(*gateway == CONNECTORS[0] && error.ends_with(&reply));
}

#[test]
fn routed_reply_to_another_shop_has_the_class_of_its_flow() {
    let mut network = Network::new();
    push_policy(&mut network, 2, COVERING_SERVICE);
    let (opener, destination) = ("10.0.4.9:4000", "10.0.3.9:7001");
    route_packet(&mut network, CONNECTORS[0], &build_datagram(opener, destination)).unwrap();
    network.run_for(1.0);
    // Bulk has no uplink, so only a payment arrives.
    assert_eq!(route_packet(&mut network, SHOP, &build_datagram(destination, opener)), Ok(true));
}
