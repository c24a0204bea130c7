//! What `status --fleet` and the logs say about shops, on the deployment that `init` writes.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::cluster::*;
use crate::network::*;

const PAYMENT_PORT: u16 = 8583;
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
        wait_until(&format!("{shop} shows {expected:?}"), || {
            let (_, output) = self.run_fleet_command(&format!("{STATUS_COMMAND} --worst 3"));
            has_line(&output, &[&[shop], expected].concat())
        });
    }

    /// Drops 7% of the packets that a shop sends on its fiber.
    fn add_fiber_loss(&self, shop_number: usize) {
        self.internet.run_script(&format!(
            "nft 'table inet loss {{ chain forward {{ type filter hook forward priority 0;
            iifname fiber-{shop_number} numgen random mod 100 < 7 drop; }}; }}'"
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
    network.add_fiber_loss(3);
    let (client, server) = network.open_stream(2, 0);
    exchange_bytes(&client, &server, 1_000_000);
    network.wait_for_row("shop-3", &["degraded", "an uplink loses packets"]);
    let (_, output) = network.run_fleet_command(&format!("{STATUS_COMMAND} --worst 2 --json"));
    let shops: Vec<Value> = serde_json::from_str(&output).unwrap();
    assert_eq!(shops.iter().map(|shop| &shop["name"]).collect::<Vec<_>>(), ["shop-2", "shop-3"]);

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
