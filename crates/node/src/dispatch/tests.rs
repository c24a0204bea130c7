//! The order of a call's datagrams while it has two flows.

use std::time::Duration;

use nestgate_policy::SigningKey;
use nestgate_wire::SecretKey;

use super::*;
use crate::{Connector, ConnectorSettings, GatewaySettings};

fn create_connector() -> Connector {
    let gateway = GatewaySettings {
        name: "connector".to_owned(),
        key: SecretKey::from_seed([1; 32]),
        policy_key: SigningKey::from_seed([2; 32]).derive_verifying_key(),
        stored_policy: None,
        seed: [3; 32],
    };
    Connector::new(Timestamp::ZERO, ConnectorSettings { gateway, worker_index: 0, worker_count: 1 })
}

#[test]
fn overtaken_datagram_is_not_passed_to_another_shop() {
    let (mut edge, mut dispatcher) = (create_connector(), Dispatcher::new(Default::default()));
    let [source, destination] = ["10.0.1.2:5004", "10.0.2.2:5004"].map(|it| it.parse().unwrap());
    let [old_flow, new_flow] = [1, 2].map(FlowHandle);
    for flow in [old_flow, new_flow] {
        dispatcher.datagrams.insert_flow(flow, FlowTuple { source, destination }, Route::Transit);
    }
    let now = Timestamp::ZERO + Duration::from_secs(1);
    // Returns the number of datagrams that have been passed on so far.
    let mut deliver_datagram = |flow, sent_at: Timestamp| {
        let delivery = Delivery {
            flow,
            deadline: sent_at + MAX_REALTIME_AGE,
            traffic_class: 0,
            payload: Bytes::from_static(b"voice"),
            datagram_id: DatagramId { flow, sequence: 0 },
        };
        assert!(dispatcher.accept_delivery(&mut edge, now, &delivery).is_none());
        dispatcher.queue.len()
    };
    assert_eq!(deliver_datagram(new_flow, now), 1);
    assert_eq!(deliver_datagram(old_flow, now - Duration::from_millis(20)), 1);
    assert_eq!(deliver_datagram(old_flow, now), 2);
}
