//! What `status --fleet` and the logs say about shops, on the deployment that `init` writes.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::cluster::*;
use crate::network::*;
use crate::probes::{DELIVERY_TIMEOUT, transfer_datagram};

const RTP_PORT: u16 = 12_000;
const STATUS_COMMAND: &str = "status --fleet operator.toml";

impl Network {
    /// Runs a command on a host that reaches the hubs, and returns its exit status and output.
    pub(crate) fn run_fleet_command(&self, arguments: &str) -> (i32, String) {
        let script = format!("cd {}; {NESTGATE} {arguments} 2>&1", self.get_directory().display());
        let output = self.internet.run_program("sh", &["-c", &script]);
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    }

    /// Waits until the row of `shop` contains every text in `expected`.
    #[track_caller]
    pub(crate) fn wait_for_row(&self, shop: &str, expected: &[&str]) {
        wait_until(&format!("{shop} shows {expected:?}"), || self.has_row(shop, expected));
    }

    fn has_row(&self, shop: &str, expected: &[&str]) -> bool {
        let (_, output) = self.run_fleet_command(&format!("{STATUS_COMMAND} --worst 3"));
        has_line(&output, &[&[shop], expected].concat())
    }

    /// Waits until a hub has an event of the first shop that contains `expected`.
    #[track_caller]
    pub(crate) fn wait_for_history(&self, expected: &str) {
        wait_until(&format!("the history has {expected:?}"), || {
            let (status, output) = self.run_fleet_command("history shop-1");
            status == 0 && output.contains(expected)
        });
    }

    /// Drops 7% of the packets that a shop sends.
    fn add_uplink_loss(&self, shop_number: usize) {
        self.internet.run_script(&format!(
            "nft 'table inet loss {{ chain forward {{ type filter hook forward priority 0;
            iifname {{ fiber-{shop_number}, lte-{shop_number} }} numgen random mod 100 < 7 drop; }}; }}'"
        ));
    }

    /// Sends a datagram every 20 ms from a shop's device, and an answer to each that arrives.
    pub(crate) fn make_call(&self, shop: usize, duration: Duration) {
        let phone = self.lans[shop].bind_udp(DEVICES[shop][0], RTP_PORT);
        let server = self.servers[0].bind_udp(SERVERS[0][0], RTP_PORT);
        server.set_nonblocking(true).unwrap();
        for _ in 0..duration.as_millis() / 20 {
            phone.send_to(&[0; 172], server.local_addr().unwrap()).unwrap();
            thread::sleep(Duration::from_millis(20));
            while let Ok((_, source)) = server.recv_from(&mut [0; 172]) {
                server.send_to(&[0; 172], source).unwrap();
            }
        }
    }
}

fn has_line(text: &str, expected: &[&str]) -> bool {
    text.lines().any(|line| expected.iter().all(|part| line.contains(part)))
}

#[test]
fn failing_payments_and_loss_rank_a_shop_as_worst_and_a_dead_shop_stays_listed() {
    let mut network = Network::start(PoolRoute::Ecmp);
    SHOP_NAMES
        .iter()
        .for_each(|shop| network.wait_for_row(shop, &["healthy", env!("CARGO_PKG_VERSION")]));

    let address = build_address(SERVERS[0][0], PAYMENT_PORT);
    for _ in 0..3 {
        network.lans[1].enter(|| TcpStream::connect(address)).unwrap_err();
    }
    network.wait_for_row("shop-2", &["failing", "payments fail"]);
    // A hub counts loss from its first sample of a shop, which precedes this line.
    wait_until("a hub has logged the health of shop-3", || {
        let log = network.read_log(network.find_active_hub("shop-3"));
        has_line(&log, &["shop health changed", "shop-3"])
    });
    network.add_uplink_loss(3);
    let (client, server) = network.open_stream(2, 0);
    exchange_bytes(&client, &server, 200_000);
    network.wait_for_row("shop-3", &["degraded", "an uplink loses packets"]);
    wait_until("shops 2 and 3 are the worst", || {
        let (_, output) = network.run_fleet_command(&format!("{STATUS_COMMAND} --worst 2 --json"));
        let shops: Vec<Value> = serde_json::from_str(&output).unwrap();
        shops.iter().map(|shop| &shop["name"]).eq(["shop-2", "shop-3"])
    });

    // This server accepts a connection, and never answers. That degrades shop-1 after 10 s, so it
    // must follow the ranking.
    let hung_address = build_address(SERVERS[1][0], PAYMENT_PORT);
    let _listener = network.servers[1].enter(|| TcpListener::bind(hung_address)).unwrap();
    let mut till = network.lans[0].connect_tcp(hung_address);
    till.write_all(b"request").unwrap();

    let listener = network.servers[0].enter(|| TcpListener::bind(address)).unwrap();
    exchange_bytes(&network.lans[1].connect_tcp(address), &accept_stream(&listener), 100);
    network.wait_for_row("shop-2", &["degraded", "a payment failed"]);

    network.kill_gateway("shop-3");
    network.replace_text("shop-3/config.toml", "[gateway]", "[gateway]\nflow_log = 'absent/log'");
    network.start_gateway("shop-3");
    network.wait_for_row("shop-3", &["its host has a problem (flow_log)"]);
    network.wait_for_row("shop-1", &["degraded", "a payment failed"]);

    network.kill_gateway("shop-1");
    HUB_NAMES.into_iter().for_each(|hub| network.kill_gateway(hub));
    network.start_gateway("hub-1");
    network.wait_for_row("shop-1", &["unknown"]);
    network.start_gateway("hub-2");
    network.wait_for_row("shop-1", &["offline", "reaches no hub"]);
}

#[test]
fn logs_explain_a_call_during_an_outage() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.replace_text("shop-1/config.toml", "[gateway]", "[gateway]\nflow_log = 'flows.jsonl'");
    network.replace_text(
        "policy.toml",
        "[[service]]",
        "[[link_rule]]\nprefer = ['fiber']\n\n[[service]]",
    );
    network.run_nestgate("policy push policy.toml");
    network.start_all_gateways();
    let set_blackhole = |interfaces: &str| {
        network.internet.run_script(&format!(
            "nft 'flush ruleset; table inet outage {{ chain forward {{ type filter hook forward priority 0;
            iifname {{ {interfaces} }} drop; oifname {{ {interfaces} }} drop; }}; }}'"
        ));
    };
    thread::scope(|scope| {
        scope.spawn(|| network.make_call(0, Duration::from_secs(5)));
        thread::sleep(Duration::from_secs(1));
        set_blackhole("fiber-1, lte-1");
        thread::sleep(Duration::from_secs(1));
        set_blackhole("fiber-1");
    });

    let read_hub_logs = || HUB_NAMES.map(|hub| network.read_log(hub)).concat();
    wait_until("a hub and the connector log the call", || {
        has_line(&read_hub_logs(), &["call ended", "shop-1", "\"up\"", "fiber,lte"])
            && has_line(&network.read_log("connector-1"), &["call ended", "shop-1", "\"down\""])
    });
    for log in [read_hub_logs(), network.read_log("shop-1")] {
        assert!(has_line(&log, &["uplink failed", "shop-1", "fiber", "cause=\"nothing arrives"]));
    }
    wait_until("a hub logs the health", || {
        has_line(
            &read_hub_logs(),
            &["shop health changed", "shop-1", "calls ", "an uplink is down"],
        )
    });
    assert!(has_line(
        &network.read_log("shop-1"),
        &["traffic moved", "voice", "to=\"lte\"", "does not answer"]
    ));

    network.kill_gateway(network.find_active_hub("shop-1"));
    wait_until("the shop logs why it left its hub", || {
        has_line(&network.read_log("shop-1"), &["active hub changed", "does not answer"])
    });
    network.run_nestgate("drain --config shop-1/config.toml");
    let text = std::fs::read_to_string(network.get_directory().join("shop-1/flows.jsonl")).unwrap();
    let record: Value =
        serde_json::from_str(text.lines().rfind(|line| line.contains("voice")).unwrap()).unwrap();
    let get_number = |name: &str| record["call"][name].as_f64().unwrap();
    assert_eq!(get_number("datagram_count"), 250.0);
    assert!((15.0..60.0).contains(&get_number("loss_pct")) && get_number("mos") < 3.0, "{record}");
}

#[test]
fn history_shows_a_shop_as_offline_only_when_it_reaches_no_hub() {
    let mut network = Network::start(PoolRoute::Static(0));
    let first_hub = network.find_active_hub("shop-1");
    let count_offline = |text: String| text.matches("does not reach this hub").count();
    let count_shown =
        |network: &Network| count_offline(network.run_fleet_command("history shop-1").1);
    network.internet.run_script(&format!(
        "nft 'table inet cut {{ chain forward {{ type filter hook forward priority 0;
        iifname {{ fiber-1, lte-1 }} oifname {first_hub} drop; }}; }}'"
    ));
    wait_until("the first hub misses the shop", || {
        has_line(&network.read_log(first_hub), &["shop-1", "health=offline"])
    });
    network.wait_for_row("shop-1", &["healthy"]);
    assert_eq!(count_shown(&network), 0);
    network.kill_gateway("shop-1");
    wait_until("the history has the outage", || count_shown(&network) == 1);
}

#[test]
fn voice_loss_toward_a_shop_is_what_its_phone_sees() {
    const DATAGRAM_COUNT: usize = 300;
    let network = Network::start(PoolRoute::Static(0));
    let phone = network.lans[0].bind_udp(DEVICES[0][0], RTP_PORT);
    let server = network.servers[0].bind_udp(SERVERS[0][0], RTP_PORT);
    transfer_datagram(&phone, &server, 172, DELIVERY_TIMEOUT).unwrap();
    phone.set_nonblocking(true).unwrap();
    // Only the call's packets are this long.
    network.internet.run_script(
        "nft 'table inet loss { chain forward { type filter hook forward priority 0;
        oifname { fiber-1, lte-1 } meta length > 600 numgen random mod 100 < 70 drop; }; }'",
    );
    let mut received_count = 0;
    for index in 0..DATAGRAM_COUNT + 10 {
        if index < DATAGRAM_COUNT {
            server.send_to(&[0; 600], phone.local_addr().unwrap()).unwrap();
        }
        thread::sleep(Duration::from_millis(10));
        received_count += std::iter::from_fn(|| phone.recv(&mut [0; 600]).ok()).count();
    }
    let expected_pct = 100.0 - 100.0 * received_count as f64 / DATAGRAM_COUNT as f64;
    assert!(expected_pct > 3.0, "{received_count} datagrams arrived");
    wait_until(&format!("the status shows a loss of {expected_pct}%"), || {
        let (_, output) = network.run_fleet_command(&format!("{STATUS_COMMAND} --worst 3 --json"));
        let shops: Vec<Value> = serde_json::from_str(&output).unwrap();
        let health = &shops.iter().find(|shop| shop["name"] == "shop-1").unwrap()["health"];
        let is_near =
            |value: &Value| value.as_f64().is_some_and(|it| (it - expected_pct).abs() < 3.0);
        is_near(&health["voice_loss_pct"]) && is_near(&health["voice_loss"]["down_pct"])
    });
}

#[test]
fn outage_is_logged_with_its_length_across_a_change_of_hub() {
    let mut network = Network::start(PoolRoute::Static(0));
    network.internet.run_script(
        "nft 'table inet outage { chain forward { type filter hook forward priority 0;
        iifname fiber-1 drop; oifname fiber-1 drop; }; }'",
    );
    wait_until("the shop notices", || network.read_log("shop-1").contains("uplink failed"));
    let failed_at = std::time::Instant::now();
    thread::sleep(Duration::from_secs(4));
    let first_hub = network.find_active_hub("shop-1");
    network.kill_gateway(first_hub);
    thread::sleep(Duration::from_secs(2));
    network.internet.run_script("nft delete table inet outage");
    let min_ms = failed_at.elapsed().as_millis() as u64 - 100;
    let other_hub = HUB_NAMES.into_iter().find(|hub| *hub != first_hub).unwrap();
    let find_length = || {
        let log = network.read_log(other_hub);
        let line = log.lines().find(|it| has_line(it, &["uplink recovered", "shop-1", "fiber"]))?;
        line.split_once("down_ms=")?.1.split(' ').next()?.parse::<u64>().ok()
    };
    wait_until("the second hub logs the recovery", || find_length().is_some());
    let max_ms = failed_at.elapsed().as_millis() as u64 + 500;
    assert!((min_ms..max_ms).contains(&find_length().unwrap()), "{:?}", find_length());
}
