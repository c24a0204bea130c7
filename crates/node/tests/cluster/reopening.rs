//! A connection that a shop has accepted moves to another connector, and never arrives twice.

use std::sync::Arc;
use std::time::Duration;

use nestgate_node::{FlowHandle, ResourceBudget, Resources, StoreEvent};
use nestgate_policy::{SignedPolicy, SigningKey};
use nestgate_wire::{FlowEnd, PolicyVersion, ResetReason, Transport};

use crate::network::{CONNECTORS, Network, SHOP, create_key};

/// The source of a forwarded connection.
const FORWARD: &str = "0.0.0.0:4000";
const POOL_SERVER: &str = "172.16.8.9:80";

/// Returns the connector that the shop prefers, and then the other.
fn find_connector_order() -> [usize; 2] {
    let mut network = Network::new();
    open_upload(&mut network, POOL_SERVER);
    network.run_for(0.5);
    let mut connectors = CONNECTORS;
    connectors.sort_by_key(|&connector| network.sum_flows(connector, |_| 1) == 0);
    connectors
}

fn open_upload(network: &mut Network, destination: &str) -> FlowHandle {
    network.open_flow(SHOP, Transport::Tcp, FORWARD, destination).unwrap()
}

fn start_drain(network: &mut Network, connector: usize, timeout_s: u64) {
    let now = network.now;
    network.get_gateway(connector).start_drain(now, Duration::from_secs(timeout_s));
}

/// The network checks each byte against its offset.
#[track_caller]
fn assert_carried(network: &Network, flow: FlowHandle, [refusing, next]: [usize; 2]) {
    assert_eq!(network.flows[&(SHOP, flow)].end, None);
    assert_eq!([refusing, next].map(|it| network.sum_flows(it, |_| 1)), [0, 1]);
    assert!(network.sum_flows(next, |flow| flow.read_bytes) > 1 << 20);
}

#[test]
fn connection_that_a_draining_connector_refuses_continues_on_the_next() {
    let (order, mut network) = (find_connector_order(), Network::new());
    let flow = open_upload(&mut network, POOL_SERVER);
    start_drain(&mut network, order[0], 30);
    network.run_for(3.0);
    assert_carried(&network, flow, order);
}

/// Only the connector has the version that replaces its key.
#[test]
fn connector_with_a_replaced_key_ends_its_flows_and_passes_on_new_ones() {
    let ([replaced, next], mut network) = (find_connector_order(), Network::new());
    open_upload(&mut network, POOL_SERVER);
    network.run_for(0.5);
    let [key, new_key] = [replaced, 20].map(|it| create_key(it).derive_public_key().to_string());
    let text = network.policy.get_text().unwrap().replace(&key, &new_key);
    let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(2), &text);
    let flow = network.open_flow(SHOP, Transport::Tcp, "0.0.0.0:4001", POOL_SERVER).unwrap();
    let now = network.now;
    network.get_gateway(replaced).handle_store_event(now, StoreEvent::PolicyChanged(policy));
    network.get_gateway(replaced).advance(now);
    network.run_for(3.0);
    assert_eq!(network.sum_flows(replaced, |flow| flow.end.is_none().into()), 0);
    assert_eq!(network.flows[&(SHOP, flow)].end, None);
    assert!(network.sum_flows(next, |flow| flow.read_bytes) > 1 << 20);
}

#[test]
fn connection_that_a_full_connector_refuses_continues_on_the_next() {
    let order = find_connector_order();
    let mut network = Network::new();
    let budget = ResourceBudget::new(Resources { flow_count: 0, memory: 1 << 30 });
    network.get_edge(order[0]).set_budget(Arc::new(budget));
    // Only a new session has the new budget.
    network.set_roster(order[0], &[]);
    network.set_roster(order[0], &[(SHOP, SHOP)]);
    network.restart_shop(vec![nestgate_policy::UplinkConfig::new(
        "wan",
        nestgate_wire::LinkKind::Fiber,
    )]);
    network.run_for(3.0);
    let flow = open_upload(&mut network, POOL_SERVER);
    network.run_for(3.0);
    assert_carried(&network, flow, order);
}

#[test]
fn connection_that_every_connector_refuses_is_reset() {
    let mut network = Network::new();
    let flow = open_upload(&mut network, POOL_SERVER);
    CONNECTORS.into_iter().for_each(|connector| start_drain(&mut network, connector, 0));
    network.run_for(2.0);
    assert_eq!(network.flows[&(SHOP, flow)].end, Some(FlowEnd::Reset(ResetReason::Shutdown)));
    assert_eq!(network.flows.len(), 1);
}

/// The connector is lost at each moment of the connection's first round trips.
#[test]
fn connection_of_a_lost_connector_never_reaches_a_second_one() {
    let [first, next] = find_connector_order();
    for delay_ms in (0..40).step_by(3) {
        let mut network = Network::new();
        let flow = open_upload(&mut network, POOL_SERVER);
        network.run_for(f64::from(delay_ms) / 1e3);
        network.exited_connector = Some(first);
        network.run_for(3.0);
        assert_eq!(network.flows[&(SHOP, flow)].end, Some(FlowEnd::Reset(ResetReason::PeerLost)));
        assert_eq!(network.sum_flows(next, |_| 1), 0, "delay_ms = {delay_ms}");
    }
}

#[test]
fn connection_that_has_sent_no_byte_leaves_a_lost_connector() {
    let (order, mut network) = (find_connector_order(), Network::new());
    network.exited_connector = Some(order[0]);
    let flow = open_upload(&mut network, POOL_SERVER);
    network.flows.get_mut(&(SHOP, flow)).unwrap().is_greedy = false;
    network.run_for(0.5);
    network.flows.get_mut(&(SHOP, flow)).unwrap().is_greedy = true;
    network.run_for(3.0);
    assert_carried(&network, flow, order);
}

#[test]
fn connection_that_a_drain_cuts_short_is_not_repeated() {
    let ([first, next], mut network) = (find_connector_order(), Network::new());
    let flow = open_upload(&mut network, POOL_SERVER);
    network.run_for(0.011);
    start_drain(&mut network, first, 0);
    network.run_for(2.0);
    assert_eq!(network.flows[&(SHOP, flow)].end, Some(FlowEnd::Reset(ResetReason::Shutdown)));
    assert_eq!([first, next].map(|it| network.sum_flows(it, |_| 1)), [1, 0]);
}

#[test]
fn last_working_connector_of_a_pool_serves_a_connection_in_its_drain() {
    let ([first, next], mut network) = (find_connector_order(), Network::new());
    network.exited_connector = Some(first);
    network.run_for(3.0);
    start_drain(&mut network, next, 30);
    let flow = open_upload(&mut network, POOL_SERVER);
    network.run_for(3.0);
    assert_carried(&network, flow, [first, next]);
}

#[test]
fn shop_returns_to_a_draining_connector_when_the_other_exits() {
    let ([first, next], mut network) = (find_connector_order(), Network::new());
    network.link_bytes_per_s = 1e5;
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:1", POOL_SERVER).unwrap();
    network.run_for(1.0);
    start_drain(&mut network, first, 60);
    network.run_for(2.0);
    network.exited_connector = Some(next);
    network.run_for(3.0);
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:2", POOL_SERVER).unwrap();
    network.run_for(3.0);
    assert_eq!(network.sum_flows(first, |_| 1), 2);
}

#[test]
fn only_connector_of_a_service_accepts_flows_that_have_time_to_finish() {
    let mut network = Network::new();
    network.link_bytes_per_s = 1e5;
    let open_flow = |network: &mut Network, transport, source: &str| {
        let flow = network.open_flow(SHOP, transport, source, "172.16.1.9:5004").unwrap();
        network.run_for(8.0);
        network.flows[&(SHOP, flow)].end
    };
    assert_eq!(open_flow(&mut network, Transport::Tcp, "10.0.3.9:1"), None);
    start_drain(&mut network, CONNECTORS[0], 35);
    assert_eq!(open_flow(&mut network, Transport::Tcp, "10.0.3.9:2"), None);
    network.run_for(8.0);
    let refusal = Some(FlowEnd::Reset(ResetReason::Shutdown));
    assert_eq!(open_flow(&mut network, Transport::Tcp, "10.0.3.9:3"), refusal);
    assert_eq!(open_flow(&mut network, Transport::Udp, "10.0.3.9:4"), None);
}
