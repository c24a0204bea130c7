//! The padding of an operator's throughput test.

use std::time::Duration;

use crate::field::run_call;
use crate::network::{CONNECTORS, Network, SHOP};

use nestgate_node::Shop;

#[test]
fn test_load_fills_either_direction_beside_a_call_and_ends_by_itself() {
    for (is_down, rate_mbit) in [(false, 10.0), (true, 10.0), (false, 400.0), (true, 400.0)] {
        let mut network = Network::new();
        network.link_bytes_per_s = rate_mbit * 125e3;
        for gateway in [SHOP, CONNECTORS[0], CONNECTORS[1]] {
            network.get_edge(gateway).set_batch_time(Duration::from_millis(4));
        }
        let count_bytes = |network: &mut Network| {
            let now = network.now;
            let path = network.get_edge(SHOP).get_status(now).tunnels.remove(0).paths.remove(0);
            (if is_down { path.received_bytes } else { path.sent_bytes }) as f64
        };
        let renew_load = |network: &mut Network| {
            let now = network.now;
            if now.as_micros() % 50_000 < 2000 {
                let shop = network.get_gateway(SHOP).downcast_mut::<Shop>().unwrap();
                shop.set_test_load(now, 0, is_down, Duration::MAX).unwrap();
            }
        };
        // The longest bursts are those of a busy gateway that has no call.
        for tick in 0..1000 {
            if tick == 500 {
                network.max_queue_delay = Duration::ZERO;
            }
            renew_load(&mut network);
            network.run_for(0.002);
        }
        let start_bytes = count_bytes(&mut network);
        let delivery = run_call(&mut network, 5, renew_load);
        let utilization =
            (count_bytes(&mut network) - start_bytes) / (5.0 * network.link_bytes_per_s);
        assert!(
            delivery > 0.99 && (0.85..1.02).contains(&utilization),
            "{delivery}, {utilization}"
        );
        assert!(network.max_queue_delay.as_millis() < 30, "{:?}", network.max_queue_delay);

        network.run_for(2.1);
        let final_bytes = count_bytes(&mut network);
        network.run_for(5.0);
        assert!(count_bytes(&mut network) - final_bytes < 20_000.0);
    }
}
