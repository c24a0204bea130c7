//! The fleet's view from the centre, with gateways on loopback addresses.

use serde_json::Value;

use crate::fixture::{Fixture, Process, allocate_address, wait_until};

/// Two hubs, a connector and three shops, of which `shop-1` and `shop-2` run. `shop-2` and `shop-3`
/// are in the group `kiosk`. The processes are in that order.
pub(crate) fn start_fleet() -> (Fixture, [Process; 5]) {
    let [first, second] = [(); 2].map(|()| allocate_address());
    let fixture =
        Fixture::new(&format!("--hub {first} --hub {second} --shops 3 --service 127.0.0.1"));
    let sheet = fixture.read_file("shops.csv").replace("default", "kiosk");
    fixture.write_file("shops.csv", sheet.replace("shop-1,kiosk", "shop-1,default"));
    fixture.run_command("shops import shops.csv");
    let names = ["hub-1", "hub-2", "connector-1", "shop-1", "shop-2"];
    let processes = names.map(|name| fixture.start_gateway(name));
    wait_for_output(
        &fixture,
        "status --fleet operator.toml",
        "Shops: 2 healthy, 1 never connected",
    );
    wait_for_output(&fixture, "policy status --json", "\"lagging\":1,");
    (fixture, processes)
}

#[track_caller]
pub(crate) fn wait_for_output(fixture: &Fixture, arguments: &str, expected: &str) {
    wait_until(&format!("`{arguments}` prints {expected:?}"), || {
        let output = fixture.build_command(arguments).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains(expected)
    });
}

#[test]
fn offline_shops_rank_above_unused_boxes_and_need_not_delay_a_push() {
    let (fixture, [_hub, _other_hub, mut connector, _shop, mut other_shop]) = start_fleet();
    let list_names = |options: &str| -> Vec<String> {
        let output = fixture.run_command(&format!("status --fleet operator.toml --json {options}"));
        let shops: Vec<Value> = serde_json::from_str(&output).unwrap();
        shops.iter().map(|shop| shop["name"].as_str().unwrap().to_owned()).collect()
    };
    assert_eq!(list_names("--group KIOSK"), ["shop-3", "shop-2"]);
    other_shop.kill();
    let command = "status --fleet operator.toml --group kiosk";
    wait_for_output(&fixture, command, "Shops: 1 never connected, 1 offline\n");

    fixture.run_command("policy push policy.toml");
    let expected = "offline shops left out: 2";
    fixture.assert_output("policy status --wait 60s --skip-offline", 0, expected);
    fixture.assert_output("policy status --wait 100ms", 1, "lagging: shop shop-2");
    fixture.assert_output("policy status --wait 100ms --group default", 0, "current version: 2");

    connector.kill();
    wait_for_output(&fixture, "status --fleet operator.toml", "1 failing");
    assert_eq!(list_names("--worst 3"), ["shop-2", "shop-1", "shop-3"]);
    fixture.run_command("policy push policy.toml");
    fixture.assert_output("policy status --wait 1s --skip-offline", 1, "lagging: connector");
}

#[test]
fn history_merges_the_hubs_survives_their_restart_and_takes_a_period() {
    let (fixture, [first_hub, second_hub, _others @ ..]) = start_fleet();
    wait_for_output(&fixture, "history SHOP-1", "cause=\"the shop has started\"");
    let read_events = |options: &str| -> Vec<Value> {
        serde_json::from_str(&fixture.run_command(&format!("history shop-1 --json {options}")))
            .unwrap()
    };
    let shops = fixture.run_command("status --fleet operator.toml --group default --json");
    let active_name = serde_json::from_str::<Value>(&shops).unwrap()[0]["hub"].clone();
    let (mut active, _standby) =
        if active_name == "hub-1" { (first_hub, second_hub) } else { (second_hub, first_hub) };
    wait_for_output(&fixture, "history shop-1", "health=healthy");
    let kill_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    active.kill();
    wait_for_output(&fixture, &format!("history shop-1 --since {kill_time}"), "active hub changed");
    fixture.assert_output("history shop-1", 1, "error: cannot read the history");

    let _active = fixture.start_gateway(active_name.as_str().unwrap());
    wait_until("the hub answers", || fixture.is_successful("history shop-1"));
    let [earlier, later] = ["until", "since"].map(|it| read_events(&format!("--{it} {kill_time}")));
    assert!(
        earlier.iter().any(|it| it["hub"] == active_name && it["fields"]["health"] == "healthy")
    );
    assert!(
        later.iter().any(|it| it["hub"] != active_name && it["message"] == "active hub changed")
    );
    assert!(
        later
            .iter()
            .all(|it| it["unix_ms"].as_u64() >= earlier.last().unwrap()["unix_ms"].as_u64())
    );
    let address = fixture.load_hub_config(active_name.as_str().unwrap()).gateway.metrics_address;
    fixture.write_file(
        "down.toml",
        fixture.read_file("operator.toml").replace("\"store\"", "\"absent\""),
    );
    fixture.assert_output("history shop-1 --config down.toml", 2, "absent");
    let command = format!("history shop-1 --config down.toml --remote {}", address.unwrap());
    fixture.assert_output(&command, 0, "the shop has started");
    fixture.assert_output("history shop-9", 2, "no enrolled shop is named");
}
