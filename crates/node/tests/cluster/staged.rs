//! Which text of a staged policy version each gateway applies.

use std::time::Duration;

use nestgate_node::{Refusal, StoreEvent};
use nestgate_policy::{CanarySet, PolicyMetadata, SignedPolicy, SigningKey, Stage, UplinkConfig};
use nestgate_wire::{LinkKind, PolicyVersion, Transport};

use crate::network::{CONNECTORS, HUB, NEIGHBOR, Network, SHOP, create_key};

/// A percentage of the shops is a range of identifiers, which can include a connector's.
#[test]
fn stable_shop_ignores_the_candidate_if_its_connector_is_in_the_canary_range() {
    let mut network = Network::new();
    let upload = network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    stage_text(
        &mut network,
        &[NEIGHBOR, CONNECTORS[0]],
        "[[access]]\naction = 'deny'\nports = [80]",
    );
    let result = network.open_flow(NEIGHBOR, Transport::Tcp, "10.0.4.9:4000", "172.16.1.9:80");
    assert_eq!(result, Err(Refusal::Denied));
    assert_eq!(network.flows[&(SHOP, upload)].end, None);
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4001", "172.16.1.9:80").unwrap();
}

#[test]
fn candidate_that_leaves_a_call_only_an_unusable_uplink_is_reported() {
    for (delay_ms, is_down, expected) in [(30, false, false), (300, false, true), (30, true, true)]
    {
        let mut network = Network::new();
        let interface = Some(format!("ms{delay_ms}"));
        let backup = UplinkConfig { interface, ..UplinkConfig::new("backup", LinkKind::Satellite) };
        network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber), backup]);
        network.uplink_delays[1] = Some(Duration::from_millis(delay_ms));
        network.run_for(5.0);
        network.open_flow(SHOP, Transport::Udp, "10.0.3.9:5004", "172.16.1.9:5004").unwrap();
        network.uplink_delays[1].take_if(|_| is_down);
        network.run_for(5.0);
        stage_text(&mut network, &[SHOP], "[[link_rule]]\nclasses = ['voice']\ndeny = ['fiber']");
        network.run_for(3.0);
        let is_reported = has_reported_denial(&mut network);
        assert_eq!(is_reported, expected, "delay_ms = {delay_ms}, is_down = {is_down}");
    }
}

#[test]
fn new_kind_of_an_uplink_that_is_too_slow_for_a_call_is_no_denial() {
    let mut network = Network::new();
    network.uplink_delays[0] = Some(Duration::from_millis(200));
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Lte)]);
    network.run_for(10.0);
    network.open_flow(SHOP, Transport::Udp, "10.0.3.9:5004", "172.16.1.9:5004").unwrap();
    network.run_for(5.0);
    stage_text(&mut network, &[SHOP], "[[uplink]]\nname = 'wan'\nkind = 'satellite'");
    network.run_for(3.0);
    assert_eq!(network.acknowledged_versions[&SHOP], PolicyVersion(2));
    assert!(!has_reported_denial(&mut network));
}

fn has_reported_denial(network: &mut Network) -> bool {
    let now = network.now;
    let tunnels = network.get_gateway(HUB).get_status(now).tunnels;
    let mut reports = tunnels.into_iter().filter_map(|tunnel| tunnel.health?.report);
    reports.any(|report| report.denying_version.is_some())
}

/// Stages the policy with `addition` on the gateways with the indexes `canaries`.
fn stage_text(network: &mut Network, canaries: &[usize], addition: &str) {
    let stable_text = network.policy.get_text().unwrap();
    let ids = canaries.iter().map(|it| create_key(*it).derive_public_key().derive_id().0);
    let stage = Stage {
        canaries: CanarySet(ids.map(|id| id..=id).collect()),
        text: format!("{stable_text}{addition}"),
    };
    let policy = SignedPolicy::sign_with_metadata(
        &SigningKey::from_seed([9; 32]),
        PolicyVersion(2),
        stable_text,
        Some(PolicyMetadata { stage: Some(stage), ..PolicyMetadata::default() }),
    );
    for gateway in 0..=NEIGHBOR {
        let (now, event) = (network.now, StoreEvent::PolicyChanged(policy.clone()));
        network.get_gateway(gateway).handle_store_event(now, event);
    }
    network.run_for(1.0);
}
