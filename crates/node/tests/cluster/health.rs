//! The health that a hub shows for a shop.

use etherparse::PacketBuilder;
use nestgate_node::{Fault, ShopHealth};
use nestgate_policy::UplinkConfig;
use nestgate_wire::LinkKind;

use crate::network::{CONNECTORS, HUB, Network, SHOP};
use crate::uplinks::{MODEM, push_entry};

const PAYMENT_RULE: &str = "[[rule]]\nports = [8583]\nclass = 'payment'";

fn get_health(network: &mut Network) -> ShopHealth {
    let now = network.now;
    let tunnels = network.get_gateway(HUB).get_status(now).tunnels;
    tunnels.into_iter().find(|tunnel| tunnel.peer == "gateway-3").unwrap().health.unwrap()
}

/// Routes a segment of the connection from the till's `port`: a SYN, or one with `payload`.
fn send_segment(network: &mut Network, gateway: usize, port: u16, payload: &[u8]) {
    let (till, server) = ([10, 0, 3, 9], [172, 16, 1, 9]);
    let builder = match gateway {
        SHOP => PacketBuilder::ipv4(till, server, 64).tcp(port, 8583, 1, 1000),
        _ => PacketBuilder::ipv4(server, till, 64).tcp(8583, port, 1, 1000).ack(1),
    };
    let builder = if payload.is_empty() { builder.syn() } else { builder.ack(1) };
    let (now, mut packet) = (network.now, Vec::new());
    builder.write(&mut packet, payload).unwrap();
    network.get_edge(gateway).send_ip_packet(now, &packet).unwrap();
    network.run_for(0.1);
}

fn send_request(network: &mut Network, port: u16) {
    send_segment(network, SHOP, port, b"");
    send_segment(network, CONNECTORS[0], port, b"");
    send_segment(network, SHOP, port, b"request");
}

#[test]
fn routed_payments_time_out_across_a_handover_and_an_answer_ends_the_series() {
    let mut network = Network::new();
    push_entry(&mut network, 2, PAYMENT_RULE);
    network.run_for(3.0);
    for port in 4000..4003 {
        send_request(&mut network, port);
        network.run_for(4.0);
    }
    let state = network.get_edge(SHOP).export_state().unwrap();
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    let now = network.now;
    network.get_edge(SHOP).import_state(now, state).unwrap();
    network.run_for(10.0);
    assert_eq!(get_health(&mut network).faults, [Fault::PaymentsFail]);
    send_request(&mut network, 4003);
    send_segment(&mut network, CONNECTORS[0], 4003, b"answer");
    network.run_for(15.0);
    let health = get_health(&mut network);
    assert_eq!(health.faults, [Fault::PaymentFailed]);
    assert_eq!(health.report.unwrap().failed_payment_count, 3);
}

#[test]
fn hub_shows_an_idle_modem_as_down_once_the_shop_has_noticed() {
    let mut network = Network::new();
    push_entry(&mut network, 2, MODEM);
    network.run_for(10.0);
    network.uplink_delays[1] = None;
    network.run_for(80.0);
    let health = get_health(&mut network);
    assert_eq!((health.faults, health.uplinks[1].is_up), (vec![Fault::UplinkDown], false));
}

#[test]
fn shop_with_only_a_metered_uplink_is_offline_within_seconds() {
    let mut network = Network::new();
    let uplink = UplinkConfig { metered: true, ..UplinkConfig::new("wan", LinkKind::Lte) };
    network.restart_shop(vec![uplink]);
    network.run_for(20.0);
    assert_eq!(get_health(&mut network).faults, []);
    network.uplink_delays[0] = None;
    network.run_for(8.0);
    assert_eq!(get_health(&mut network).faults, [Fault::Offline]);
}
