//! The padding of an operator's throughput test.

use std::time::Duration;

use crate::field::run_call;
use crate::network::{Network, SHOP};

#[test]
fn test_load_fills_either_direction_beside_a_call_and_ends_by_itself() {
    for is_down in [false, true] {
        let mut network = Network::new();
        let count_bytes = |network: &mut Network| {
            let now = network.now;
            let path = network.get_edge(SHOP).get_status(now).tunnels.remove(0).paths.remove(0);
            (if is_down { path.received_bytes } else { path.sent_bytes }) as f64
        };
        let renew_load = |network: &mut Network| {
            let now = network.now;
            if now.as_micros() % 50_000 < 2000 {
                let shop = network.get_edge(SHOP).as_shop().unwrap();
                shop.set_test_load(now, 0, is_down, Duration::MAX).unwrap();
            }
        };
        let delivery = run_call(&mut network, 5, renew_load);
        let loaded_bytes = count_bytes(&mut network);
        let utilization = loaded_bytes / (5.0 * network.link_bytes_per_s);
        assert!(delivery > 0.99 && utilization > 0.85, "{delivery}, {utilization}");
        assert!(network.max_queue_delay.as_millis() < 30, "{:?}", network.max_queue_delay);

        network.run_for(2.1);
        let final_bytes = count_bytes(&mut network);
        network.run_for(5.0);
        assert!(count_bytes(&mut network) - final_bytes < 20_000.0);
    }
}
