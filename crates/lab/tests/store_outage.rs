//! Shops restart while the store has no quorum, and one hub lacks the version that they acknowledged.

#![allow(clippy::unwrap_used)]

use std::fmt::Write;
use std::path::Path;
use std::sync::Arc;

use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, StoreModel, evaluate_simulation};

const SCENARIO: &str = "
schema = 1
name = 'store-outage'
seed = 1
run = { warmup_s = 3, duration_s = 20, drain_s = 20 }
hubs = { count = 3, sites = 1 }
link.fiber = { kind = 'fiber', base_rtt_ms = 20, up = { rate_mbit = 2, buffer_ms = 100 }, down = { rate_mbit = 2, buffer_ms = 100 } }
shops = [{ group = 'all', count = 3, uplinks = [{ link = 'fiber' }], flows = { till = 1 } }]
policy = [{ version = 1 }, { version = 2 }]

[traffic.till]
class = 'payment'
service = 'reliable'
connection = 'persistent'
per_min = 60
request_bytes = [300, 1200]
response_bytes = [200, 600]
server_ms = [1, 5]
timeout_s = 30

[[check]]
metric = 'stall_max_ms'
window_s = [12, 20]
max = 300

[[fault]]
kind = 'policy_push'
version = 2
at_s = 1.1
";

/// From 3 s to 9 s only the lagging hub answers. The store stays down until the end.
#[test]
fn shops_wait_for_the_hubs_with_the_newer_version_and_then_take_payments() {
    for disk in ["kept", "stale", "lost"] {
        let mut text = format!(
            "{SCENARIO}[[fault]]\nkind = 'shop_restart'\nat_s = 3\nfor_s = 0.1\ndisk = '{disk}'\n"
        );
        for (hub, peer, at_s, for_s) in [
            (2, "shops", 1.0, 2.1),
            (2, "peers", 1.0, 19.0),
            (1, "peers", 3.0, 17.0),
            (0, "shops", 3.0, 6.0),
            (1, "shops", 3.0, 6.0),
        ] {
            let cut = format!("hub = 'index:{hub}'\ndrop = ['{peer}']\ndirection = 'both'");
            writeln!(text, "[[fault]]\nkind = 'hub_cut'\n{cut}\nat_s = {at_s}\nfor_s = {for_s}")
                .unwrap();
        }
        let plan = Plan::new(Scenario::parse(&text, Path::new("store-outage.toml")).unwrap());
        let defaults = SimOptions::new(Stack::find("coupled").unwrap());
        let options = SimOptions { store: StoreModel::Etcd, ..defaults };
        let report = evaluate_simulation(Arc::new(plan.unwrap()), &options, None, None, &|_| ());
        let report = report.unwrap();
        assert_eq!(report.exit_status, 0, "{disk}: {report}");
    }
}
