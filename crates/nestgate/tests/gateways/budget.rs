//! A shop whose fiber is down and whose LTE has used its monthly budget, under the policy of `init`.

use crate::cluster::*;
use crate::network::*;
use crate::probes::DNS_PORT;

#[test]
fn shedding_shows_in_the_fleet_status_and_spares_name_and_time_services() {
    for (used_mb, lowest_class) in [(850, "video"), (1000, "voice")] {
        let mut network = Network::create(PoolRoute::Static(0));
        let budget = "kind = \"lte\"\nmonthly_budget_mb = 1000";
        network.replace_text("shop-1/config.toml", "kind = \"lte\"", budget);
        let state_directory = network.get_directory().join("shop-1/state");
        let usage =
            serde_json::json!({ "schema": 1, "used_bytes": { "lte": used_mb * 1_000_000 } });
        std::fs::create_dir_all(&state_directory).unwrap();
        std::fs::write(state_directory.join("usage.json"), usage.to_string()).unwrap();
        network.start_all_gateways();
        network.shops[0].run_script("ip link set fiber down");
        network.wait_for_row("shop-1", &["fiber down"]);
        for family in [0, 1] {
            let (till, server) = (network.get_device(0, family), network.get_server(family));
            wait_until("DNS over UDP works", || till.can_query(server, DNS_PORT));
            wait_until("DNS over TCP works", || till.can_connect(server, DNS_PORT));
            wait_until("NTP works", || till.can_query(server, 123));
            assert!(!till.can_query(server, 2049), "bulk is not shed");
        }
        network.wait_for_row("shop-1", &["degraded", "an uplink sheds traffic for its budget"]);
        network.wait_for_history(&format!("lowest_class={lowest_class}"));
    }
}
