//! Pushes that change the entry of a running hub.

use nestgate_node::StoreEvent;
use nestgate_policy::{SignedPolicy, SigningKey};
use nestgate_wire::PolicyVersion;

use crate::network::{CONNECTORS, HUB, NEIGHBOR, Network, create_key, get_address};
use crate::{measure_goodput, start_upload};

fn push_text(network: &mut Network, gateways: &[usize], version: u64, text: &str) {
    let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(version), text);
    for &gateway in gateways {
        let (now, event) = (network.now, StoreEvent::PolicyChanged(policy.clone()));
        network.get_gateway(gateway).handle_store_event(now, event);
        network.get_gateway(gateway).advance(now);
    }
}

#[test]
fn connector_keeps_its_sessions_through_the_removal_and_return_of_a_hub() {
    let mut network = start_upload();
    let text = network.policy.get_text().unwrap().to_owned();
    let [hub_key, other_key] = [HUB, 77].map(|it| create_key(it).derive_public_key().to_string());
    push_text(&mut network, &CONNECTORS, 2, &text.replace(&hub_key, &other_key));
    push_text(&mut network, &CONNECTORS, 3, &text);
    network.run_for(3.0);
    assert!(measure_goodput(&mut network, CONNECTORS[0], 2.0) > 0.8);
}

#[test]
fn tunnels_are_rekeyed_although_the_hubs_only_address_does_not_resolve() {
    let mut network = Network::new();
    let text = network.policy.get_text().unwrap();
    let text = text.replace(&get_address(HUB).to_string(), "hub.invalid:4500");
    push_text(&mut network, &Vec::from_iter(0..=NEIGHBOR), 2, &text);
    network.run_for(3700.0);
    let now = network.now;
    let status = network.get_gateway(NEIGHBOR).get_status(now);
    let connector = network.get_gateway(CONNECTORS[0]).get_status(now);
    for tunnel in [&status.tunnels[0], &connector.tunnels[0]] {
        assert!(
            tunnel.paths.iter().any(|it| it.state == nestgate_wire::PathState::Up),
            "{tunnel:?}"
        );
    }
}
