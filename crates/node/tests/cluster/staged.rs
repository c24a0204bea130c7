//! Which text of a staged policy version each gateway applies.

use nestgate_node::{Refusal, StoreEvent};
use nestgate_policy::{CanarySet, PolicyMetadata, SignedPolicy, SigningKey, Stage};
use nestgate_wire::{PolicyVersion, Transport};

use crate::network::{CONNECTORS, NEIGHBOR, Network, SHOP, create_key};

/// A percentage of the shops is a range of identifiers, which can include a connector's.
#[test]
fn stable_shop_ignores_the_candidate_if_its_connector_is_in_the_canary_range() {
    let mut network = Network::new();
    let upload = network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    let stable_text = network.policy.get_text().unwrap();
    let ids = [NEIGHBOR, CONNECTORS[0]].map(|it| create_key(it).derive_public_key().derive_id().0);
    let stage = Stage {
        canaries: CanarySet(ids.map(|id| id..=id).into()),
        text: format!("{stable_text}[[access]]\naction = 'deny'\nports = [80]"),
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
    let result = network.open_flow(NEIGHBOR, Transport::Tcp, "10.0.4.9:4000", "172.16.1.9:80");
    assert_eq!(result, Err(Refusal::Denied));
    assert_eq!(network.flows[&(SHOP, upload)].end, None);
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4001", "172.16.1.9:80").unwrap();
}
