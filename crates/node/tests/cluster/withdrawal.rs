//! A policy takes effect on the packets that wait for a pacer.

use nestgate_node::StoreEvent;
use nestgate_policy::{SignedPolicy, SigningKey};
use nestgate_wire::{PolicyVersion, Transport};

use crate::network::{CONNECTORS, HUB, Network, SHOP};

/// The offsets cover the 16 ms in which the segments of one packet leave.
#[test]
fn no_segment_of_a_denied_flow_leaves_after_the_policy_is_applied() {
    for offset_millis in [0, 4, 8, 12] {
        let (mut network, connector) = (Network::new(), CONNECTORS[0]);
        network.open_flow(connector, Transport::Tcp, "172.16.1.9:80", "10.0.3.9:4000").unwrap();
        network.run_for(3.0 + f64::from(offset_millis) / 1000.0);
        assert!(network.sum_flows(SHOP, |flow| flow.read_bytes) > 1 << 20);
        let text = network.policy.get_text().unwrap().to_owned()
            + "[[access]]\nname = 'all'\naction = 'deny'\n";
        let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(2), &text);
        let (now, previous_bytes) = (network.now, network.sent_bytes[&(connector, HUB)]);
        network.get_gateway(connector).handle_store_event(now, StoreEvent::PolicyChanged(policy));
        network.get_gateway(connector).advance(now);
        network.run_for(0.02);
        let sent_bytes = network.sent_bytes[&(connector, HUB)] - previous_bytes;
        assert!(sent_bytes < 1000, "{sent_bytes} bytes left at offset_millis {offset_millis}");
    }
}
