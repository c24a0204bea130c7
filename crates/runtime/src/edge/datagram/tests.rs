//! The order of a call's datagrams while it has two flows.

use nestgate_node::{Connector, ConnectorSettings, GatewaySettings};
use nestgate_policy::SigningKey;
use nestgate_wire::SecretKey;

use super::*;

fn create_connector() -> Connector {
    let gateway = GatewaySettings {
        name: "connector".to_owned(),
        key: SecretKey::from_seed([1; 32]),
        policy_key: SigningKey::from_seed([2; 32]).derive_verifying_key(),
        stored_policy: None,
        seed: [3; 32],
    };
    Connector::new(get_time(), ConnectorSettings { gateway, worker_index: 0, worker_count: 1 })
}

#[test]
fn overtaken_datagram_is_not_passed_to_another_shop() {
    let options = SocketOptions::default();
    let (poll, mut edge) = (mio::Poll::new().unwrap(), create_connector());
    let raw = RawSockets::open(options).unwrap();
    let mut datagrams = Datagrams::new(poll.registry(), options).unwrap();
    let [source, destination] = ["10.0.1.2:5004", "10.0.2.2:5004"].map(|it| it.parse().unwrap());
    let [old_flow, new_flow] = [1, 2].map(FlowHandle);
    for flow in [old_flow, new_flow] {
        datagrams.connect_to_shop(flow, FlowTuple { source, destination });
    }
    // Returns the number of datagrams that have been passed on so far.
    let mut deliver_datagram = |flow, sent_at: Timestamp| {
        let delivery = Delivery {
            flow,
            deadline: sent_at + MAX_REALTIME_AGE,
            traffic_class: 0,
            payload: Bytes::from_static(b"voice"),
            datagram_id: DatagramId { flow, sequence: 0 },
        };
        datagrams.deliver(&mut edge, &raw, delivery);
        datagrams.pending.len()
    };
    let earlier_time = get_time() - Duration::from_millis(20);
    assert_eq!(deliver_datagram(new_flow, get_time()), 1);
    assert_eq!(deliver_datagram(old_flow, earlier_time), 1);
    assert_eq!(deliver_datagram(old_flow, get_time()), 2);
}
