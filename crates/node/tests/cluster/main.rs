//! The three roles together, in cases that scenario files cannot express.

#![allow(clippy::unwrap_used)]

mod field;
mod handshake;
mod health;
mod hub_entries;
mod inventory;
mod network;
mod removed_hub;
mod reopening;
mod routed;
mod saturation;
mod staged;
mod test_load;
mod tracked_flows;
mod uplinks;
mod withdrawal;

use std::time::Duration;

use nestgate_node::{ReceivedPacket, Refusal};
use nestgate_wire::packet::Packet as WirePacket;
use nestgate_wire::{DropCounters, FlowEnd, ResetReason, Transport};

use self::network::{CONNECTORS, HUB, NEIGHBOR, Network, Packet, SHOP, UNENROLLED_SHOP};

/// Starts a network in which the shop uploads to the first connector.
fn start_upload() -> Network {
    let mut network = Network::new();
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    network.run_for(3.0);
    network
}

/// Runs for `seconds`, and returns the share of a link's rate that `gateway` read as payload.
fn measure_goodput(network: &mut Network, gateway: usize, seconds: f64) -> f64 {
    let start_bytes = network.sum_flows(gateway, |flow| flow.read_bytes);
    network.run_for(seconds);
    let bytes = network.sum_flows(gateway, |flow| flow.read_bytes) - start_bytes;
    bytes as f64 / seconds / network.link_bytes_per_s
}

fn create_ip_packet(source: [u8; 4], destination: [u8; 4], payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = etherparse::PacketBuilder::ipv4(source, destination, 64).udp(4000, 53);
    builder.write(&mut packet, payload).unwrap();
    packet
}

#[test]
fn overloaded_connector_slows_bulk_and_does_not_delay_voice() {
    let mut network = Network::new();
    // The connector handles about 800 Mbit/s, half of the link's rate.
    network.link_bytes_per_s = 200e6;
    network.connector_turn_time = Some(Duration::from_millis(5));
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    let call = network.open_flow(SHOP, Transport::Udp, "10.0.3.9:5004", "172.16.1.9:5004").unwrap();
    network.run_for(1.0);
    let mut goodput = 0.0;
    for sent_count in 1..=150 {
        let now = network.now;
        network.get_edge(SHOP).send_datagram(now, call, now, 0, &[0; 172]).unwrap();
        // The links take 10.2 ms, and the wait for the connector's turn up to 5 ms.
        goodput += measure_goodput(&mut network, CONNECTORS[0], 0.02) / 150.0;
        assert_eq!(network.sum_flows(CONNECTORS[0], |flow| flow.datagram_count as u64), sent_count);
    }
    assert!((0.35..0.6).contains(&goodput), "goodput is {goodput} of the link's rate");
    assert_eq!(network.get_drops(CONNECTORS[0]), DropCounters::default());
    let now = network.now;
    let hub_status = network.get_gateway(HUB).get_status(now);
    let mut paths = hub_status.tunnels.iter().flat_map(|tunnel| &tunnel.paths);
    assert!(
        paths.all(|path| path.loss_pct == 0.0),
        "overtaken bulk counts as loss: {hub_status:?}"
    );
}

#[test]
fn unknown_shop_is_dropped_and_counted() {
    let mut network = start_upload();
    assert!(network.get_drops(HUB).unknown_peer > 0);
    assert!(!network.last_packets.contains_key(&(HUB, UNENROLLED_SHOP)));
    let result =
        network.open_flow(UNENROLLED_SHOP, Transport::Tcp, "10.0.5.9:4000", "172.16.1.9:80");
    assert_eq!(result, Err(Refusal::NotReady));
    assert!(measure_goodput(&mut network, CONNECTORS[0], 2.0) > 0.8);
}

#[test]
fn forged_replayed_and_truncated_packets_are_dropped_and_counted_by_every_role() {
    let mut network = start_upload();
    for route in [(SHOP, HUB), (HUB, SHOP), (CONNECTORS[0], HUB), (HUB, CONNECTORS[0])] {
        let original = network.last_packets[&route].clone();
        network.run_for(0.5);
        // The copies come from another address, which must not redirect the path.
        let original = Packet { source: UNENROLLED_SHOP, ..original };
        let before = network.get_drops(route.1);
        network.deliver_packet(original.clone());
        let expected = DropCounters { replayed: before.replayed + 1, ..before };
        assert_eq!(network.get_drops(route.1), expected, "replay on {route:?}");

        // A sequence number that was never used passes the replay window, but not authentication.
        let Ok(WirePacket::Data(mut header)) = WirePacket::parse(&original.bytes) else {
            panic!("expected a data packet on {route:?}");
        };
        header.sequence += 100_000;
        let mut bytes = Vec::new();
        WirePacket::Data(header).encode(&mut bytes);
        bytes.extend(&original.bytes[bytes.len()..]);
        network.deliver_packet(Packet { bytes: bytes.clone(), ..original });
        let expected = DropCounters { forged: before.forged + 1, ..expected };
        assert_eq!(network.get_drops(route.1), expected, "forgery on {route:?}");

        for length in 0..bytes.len() {
            network.deliver_packet(Packet { bytes: bytes[..length].to_vec(), ..original });
        }
        let after = network.get_drops(route.1);
        assert!(after.malformed > expected.malformed);
        let truncated_count = after.malformed - expected.malformed + after.forged - expected.forged;
        assert_eq!(truncated_count, bytes.len() as u64, "truncation on {route:?}");
    }
    assert!(measure_goodput(&mut network, CONNECTORS[0], 2.0) > 0.8);
    assert!(!network.last_packets.keys().any(|route| route.1 == UNENROLLED_SHOP));
}

#[test]
fn each_packet_of_a_mixed_batch_is_judged_by_itself() {
    let mut network = start_upload();
    let [own, foreign] = CONNECTORS.map(|it| network.last_packets[&(HUB, it)].bytes.clone());
    network.run_for(0.5);
    let size = own.len().min(foreign.len());
    let (replayed, unknown, malformed) = (&own[..size], &foreign[..size], &vec![0; size][..]);
    let mut bytes = [malformed, malformed, unknown, unknown, replayed, replayed, unknown].concat();
    let (now, remote) = (network.now, "192.0.2.1:1".parse().unwrap());
    let batch = ReceivedPacket::new(now, 0, remote, &mut bytes);
    network.get_gateway(CONNECTORS[0]).handle_batch(now, batch, size);
    let expected =
        DropCounters { malformed: 2, unknown_peer: 3, replayed: 2, ..DropCounters::default() };
    assert_eq!(network.get_drops(CONNECTORS[0]), expected);
}

#[test]
fn rekeying_under_load_loses_no_packet() {
    let get_key_index =
        |network: &Network, route| match WirePacket::parse(&network.last_packets[&route].bytes) {
            Ok(WirePacket::Data(header)) => header.key_index,
            _ => panic!("expected a data packet on {route:?}"),
        };
    let routes = [(SHOP, HUB), (HUB, SHOP), (CONNECTORS[0], HUB), (HUB, CONNECTORS[0])];
    let mut network = Network::new();
    // Keys are replaced after 1,800 s.
    network.run_for(1790.0);
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    network.open_flow(CONNECTORS[0], Transport::Tcp, "172.16.1.9:4000", "10.0.3.9:80").unwrap();
    let call = network.open_flow(SHOP, Transport::Udp, "10.0.3.9:4000", "172.16.1.9:5004").unwrap();
    network.run_for(4.0);
    let old_key_indexes = routes.map(|route| get_key_index(&network, route));
    let list_drops = |network: &mut Network| {
        let hub_drops = DropCounters { unknown_peer: 0, ..network.get_drops(HUB) };
        [hub_drops, network.get_drops(SHOP), network.get_drops(CONNECTORS[0])]
    };
    let old_drops = list_drops(&mut network);
    for _ in 0..4000 {
        let now = network.now;
        network.get_edge(SHOP).send_datagram(now, call, now, 0, &[0; 100]).unwrap();
        network.run_for(0.002);
    }
    network.run_for(0.2);
    for (route, old_key_index) in routes.into_iter().zip(old_key_indexes) {
        assert_ne!(get_key_index(&network, route), old_key_index, "{route:?}");
    }
    assert_eq!(network.sum_flows(CONNECTORS[0], |flow| flow.datagram_count as u64), 4000);
    assert_eq!(list_drops(&mut network), old_drops);
    assert!(network.flows.values().all(|flow| flow.end.is_none()));
}

#[test]
fn two_connectors_share_one_downlink_without_a_standing_queue() {
    let mut network = Network::new();
    for connector in CONNECTORS {
        let source = format!("172.16.{connector}.9:4000");
        network.open_flow(connector, Transport::Tcp, &source, "10.0.3.9:80").unwrap();
        network.run_for(5.0);
    }
    let call = network.open_flow(CONNECTORS[0], Transport::Udp, "172.16.1.9:4000", "10.0.3.9:5004");
    let list_read_bytes = |network: &Network| -> Vec<u64> {
        network
            .flows
            .iter()
            .filter(|(key, _)| key.0 == SHOP)
            .map(|(_, flow)| flow.read_bytes)
            .collect()
    };
    let mut start_bytes = Vec::new();
    for tick in 0..750 {
        if tick == 250 {
            start_bytes = list_read_bytes(&network);
            network.max_queue_delay = Default::default();
        }
        let now = network.now;
        network
            .get_edge(CONNECTORS[0])
            .send_datagram(now, call.unwrap(), now, 0, &[0; 172])
            .unwrap();
        network.run_for(0.02);
    }
    let end_bytes = list_read_bytes(&network);
    let shares = [0, 1]
        .map(|flow| (end_bytes[flow] - start_bytes[flow]) as f64 / 10.0 / network.link_bytes_per_s);
    assert!(shares[0] + shares[1] > 0.8 && shares[0].min(shares[1]) > 0.25, "{shares:?}");
    assert!(network.max_queue_delay.as_millis() < 30, "{:?}", network.max_queue_delay);
}

#[test]
fn shop_refuses_non_local_sources_and_destinations_outside_its_services() {
    let mut network = Network::new();
    for (source, destination) in [
        ("10.0.4.9:4000", "172.16.1.9:80"),
        ("10.0.3.9:4000", "10.0.4.9:80"),
        ("10.0.3.9:4000", "172.16.9.9:80"),
    ] {
        assert_eq!(
            network.open_flow(SHOP, Transport::Tcp, source, destination),
            Err(Refusal::Denied)
        );
    }
}

#[test]
fn connector_refuses_a_shop_that_uses_another_shops_addresses() {
    let mut network = Network::new();
    // The shop learns its prefixes from the hub, so this roster disables the shop's own check.
    network.set_roster(HUB, &[(SHOP, NEIGHBOR)]);
    network.run_for(3.0);
    let flow = network.open_flow(SHOP, Transport::Tcp, "10.0.4.9:4000", "172.16.1.9:80").unwrap();
    let (now, packet) = (network.now, create_ip_packet([10, 0, 4, 9], [172, 16, 1, 9], b"query"));
    network.get_edge(SHOP).send_ip_packet(now, &packet).unwrap();
    network.run_for(1.0);
    assert_eq!(network.flows[&(SHOP, flow)].end, Some(FlowEnd::Reset(ResetReason::Denied)));
    assert_eq!((network.flows.len(), network.routed_packets.len()), (1, 0));

    network.set_roster(CONNECTORS[0], &[(SHOP, NEIGHBOR)]);
    let now = network.now;
    network.get_edge(SHOP).send_ip_packet(now, &packet).unwrap();
    network.run_for(1.0);
    assert_eq!(network.routed_packets.len(), 1);
}

#[test]
fn revocation_stops_a_shop_at_the_hub_and_resets_its_flows_at_the_connector() {
    let mut network = start_upload();
    network.set_roster(HUB, &[(NEIGHBOR, NEIGHBOR)]);
    network.run_for(0.1);
    assert_eq!(measure_goodput(&mut network, CONNECTORS[0], 10.0), 0.0);
    network.set_roster(CONNECTORS[0], &[(NEIGHBOR, NEIGHBOR)]);
    network.run_for(0.1);
    let (_, flow) = network.flows.iter().find(|(key, _)| key.0 == CONNECTORS[0]).unwrap();
    assert_eq!(flow.end, Some(FlowEnd::Reset(ResetReason::Denied)));
}

#[test]
fn draining_connector_keeps_its_streams_until_the_given_timeout() {
    let mut network = start_upload();
    let now = network.now;
    network.get_gateway(CONNECTORS[0]).start_drain(now, std::time::Duration::from_secs(45));
    network.run_for(40.0);
    assert!(measure_goodput(&mut network, CONNECTORS[0], 4.0) > 0.8);
    network.run_for(2.0);
    let expected = Some(FlowEnd::Reset(ResetReason::Shutdown));
    assert_eq!(Vec::from_iter(network.flows.values().map(|flow| flow.end)), [expected; 2]);
}

#[test]
fn draining_gateway_refuses_an_opening_that_is_in_flight() {
    let (device, server) = ("10.0.3.9:4000", "172.16.8.9:80");
    for is_from_shop in [true, false] {
        let mut network = Network::new();
        network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4001", server).unwrap();
        network.run_for(3.0);
        let connector = network.flows.keys().next().unwrap().0;
        let (opener, acceptor, source, destination) = match is_from_shop {
            true => (SHOP, connector, device, server),
            false => (connector, SHOP, server, device),
        };
        let flow = network.open_flow(opener, Transport::Tcp, source, destination).unwrap();
        let now = network.now;
        network.get_gateway(acceptor).start_drain(now, Duration::from_secs(30));
        network.run_for(1.0);
        assert_eq!(network.flows[&(opener, flow)].end, Some(FlowEnd::Reset(ResetReason::Shutdown)));
        assert_eq!(network.sum_flows(acceptor, |_| 1), 1, "only the upload reaches an application");
    }
}

/// The shop queries its hub once a second. The exit is announced at every phase of that, also
/// while a query is in flight.
#[test]
fn flow_that_opens_right_after_a_connector_exit_uses_the_other_connector() {
    for phase_ms in (0..1100).step_by(15) {
        let mut network = Network::new();
        network.link_bytes_per_s = 1e5;
        let open_flow = |network: &mut Network| {
            network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.8.9:80").unwrap()
        };
        let first_flow = open_flow(&mut network);
        network.run_for(0.1 + f64::from(phase_ms) / 1e3);
        let mut connectors = CONNECTORS;
        connectors.sort_by_key(|&connector| network.sum_flows(connector, |_| 1));
        let [successor, exited] = connectors;
        network.exited_connector = Some(exited);
        let deadline = network.now + std::time::Duration::from_secs(1);
        while network.flows[&(SHOP, first_flow)].end.is_none() {
            assert!(network.now < deadline, "no reset at phase_ms = {phase_ms}");
            network.run_for(0.001);
        }
        open_flow(&mut network);
        network.run_for(0.3);
        let read_bytes = network.sum_flows(successor, |flow| flow.read_bytes);
        assert!(read_bytes > 0, "no bytes reached the successor at phase_ms = {phase_ms}");
    }
}

#[test]
fn each_end_of_a_leg_pings_often_only_while_a_shop_depends_on_it() {
    let count_packets = |network: &mut Network| {
        network.run_for(2.0);
        network.leg_packet_count = 0;
        network.run_for(1.0);
        network.leg_packet_count
    };
    let mut network = Network::new();
    let used_count = count_packets(&mut network);
    network.set_roster(CONNECTORS[0], &[]);
    let watched_count = count_packets(&mut network);
    network.set_roster(HUB, &[]);
    let unused_count = count_packets(&mut network);
    let counts = [used_count, watched_count, unused_count];
    assert!(
        used_count > 100 && (60..90).contains(&watched_count) && unused_count < 12,
        "{counts:?}"
    );
}
