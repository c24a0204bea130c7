//! What a shop does with a version from a hub that the policy no longer lists.

use nestgate_node::StoreEvent;
use nestgate_policy::{SignedPolicy, SigningKey};
use nestgate_wire::PolicyVersion;

use crate::network::{HUB, Network, SHOP, create_key};

#[test]
fn version_is_acknowledged_only_once_a_listed_hub_has_it() {
    let mut network = Network::new();
    let text = network.policy.get_text().unwrap().to_owned();
    let [key, other_key] = [HUB, 20].map(|it| create_key(it).derive_public_key().to_string());
    for (version, text, expected) in [(2, text.replace(&key, &other_key), 1), (3, text, 3)] {
        let version = PolicyVersion(version);
        let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), version, &text);
        let now = network.now;
        network.get_gateway(HUB).handle_store_event(now, StoreEvent::PolicyChanged(policy));
        network.run_for(5.0);
        let now = network.now;
        assert_eq!(network.get_gateway(SHOP).get_status(now).policy_version, Some(version));
        assert_eq!(network.acknowledged_versions[&SHOP], PolicyVersion(expected));
    }
}
