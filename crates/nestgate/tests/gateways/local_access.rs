//! Access rules between the LANs of one shop, which its kernel routes.

use nix::sys::signal::Signal;

use crate::cluster::*;
use crate::network::*;
use crate::probes::*;

/// The tills are on `lan`, and the guests and a printer, host 9, on `guests`.
const RULES: &str = r#"
[[segment]]
name = "tills"
prefix_positions = [1]

[[segment]]
name = "guests"
prefix_positions = [2]

[[segment]]
name = "printers"
prefix_positions = [2]
hosts = [9]

[[access]]
name = "printing"
action = "allow"
from = ["tills"]
to = ["printers"]
ports = [9100]

[[access]]
name = "web"
action = "allow"
ports = [443]

[[access]]
name = "all else"
action = "deny"
"#;
const GUESTS: [&str; 2] = ["10.129.0.2", "fd80:0:0:81::2"];
const PRINTERS: [&str; 2] = ["10.129.0.9", "fd80:0:0:81::9"];
const PRINTER_PORT: u16 = 9100;

#[test]
fn access_rules_hold_between_the_lans_of_one_shop_as_explain_says() {
    let (network, guests) = start_network();
    for family in 0..2 {
        let till = network.get_device(0, family);
        let [guest, printer] =
            [GUESTS, PRINTERS].map(|ips| Host { namespace: &guests, ip: ips[family] });
        wait_until("the till prints", || till.can_query(printer, PRINTER_PORT));
        for (from, to, port, expected) in [
            (guest, till, PRINTER_PORT, "denied:  access rule 3 (all else)"),
            (guest, till, 443, "denied:  access rule 3"),
            (printer, till, PRINTER_PORT, "denied:  access rule 3"),
            (till, guest, PRINTER_PORT, "denied:  access rule 3"),
            (till, printer, 80, "denied:  access rule 3"),
            (till, printer, PRINTER_PORT, "allowed: access rule 1 (printing)"),
        ] {
            let results = [from.can_query(to, port), from.can_connect(to, port)];
            let description = format!("from {} to {}:{port}", from.ip, to.ip);
            assert_eq!(results, [expected.starts_with("allowed"); 2], "{description}");
            let (is_allowed, output) = network.explain_flow(from, to, "udp", port);
            assert!(output.contains(expected) && is_allowed == results[0], "{output}");
        }
        assert!(!guest.can_ping(till));
        assert!(guest.can_connect(network.get_server(family), 443));
    }

    // A push ends both directions of a flow that it denies.
    let till = network.get_device(0, 0).bind_udp(0);
    let printer = guests.bind_udp(PRINTERS[0], PRINTER_PORT);
    assert!(can_send(&till, &printer, 100) && can_send(&printer, &till, 100));
    network.replace_text("policy.toml", "ports = [9100]", "ports = [9100]\nsame_shop = false");
    network.push_policy("");
    assert!(!can_send(&printer, &till, 100) && !can_send(&till, &printer, 100));

    network.replace_text(
        "policy.toml",
        "action = \"deny\"",
        "action = \"deny\"\nsame_shop = false",
    );
    network.push_policy("");
    assert!(Host { namespace: &guests, ip: GUESTS[0] }.can_ping(network.get_device(0, 0)));
    // Only the chain that keeps connection tracking on remains, and no packet passes it.
    assert!(!network.shops[0].list_rules("table inet nestgate_access").contains("ct state"));
    assert_eq!(network.shops[0].list_rules("table inet nestgate").matches("ct state").count(), 1);
    assert!(network.shops[0].list_rules("chain inet nestgate tracking").contains("ct state"));
}

#[test]
fn denied_flow_between_lans_passes_in_no_state_of_the_gateway() {
    let (mut network, guests) = start_network();
    let assert_access = |network: &Network, state: &str, can_print: bool| {
        for family in 0..2 {
            let till = network.get_device(0, family);
            let [guest, printer] =
                [GUESTS, PRINTERS].map(|ips| Host { namespace: &guests, ip: ips[family] });
            if can_print {
                wait_until(&format!("the till prints {state}"), || {
                    till.can_connect(printer, PRINTER_PORT)
                });
            }
            assert!(!can_send(&guest.bind_udp(0), &till.bind_udp(0), 100), "{state}");
        }
    };
    network.send_signal("shop-1", Signal::SIGSTOP);
    network.shops[0].run_script("nft flush ruleset");
    assert_access(&network, "frozen, after a flush", false);
    network.send_signal("shop-1", Signal::SIGCONT);
    assert_access(&network, "after the repair", true);
    network.stop_gateway("shop-1");
    assert_access(&network, "stopped", true);
    network.shops[0].run_script("nft flush ruleset");
    assert_access(&network, "stopped, after a flush", false);
    let config = network.get_config_path("shop-1");
    network.shops[0].run_script(&format!("{NESTGATE} guard --config {}", config.display()));
    assert_access(&network, "stopped, after the guard's repair", true);
    network.reboot_shop();
    assert_access(&network, "after a boot", false);
    let printer = guests.bind_udp(PRINTERS[0], PRINTER_PORT);
    assert!(!can_send(&network.get_device(0, 0).bind_udp(0), &printer, 100), "unconfirmed");
    drop(printer);
    network.start_gateway("shop-1");
    assert_access(&network, "after a boot and a confirmation", true);
    network.stop_gateway("shop-1");
    network.shops[0].run_script(&format!("{NESTGATE} cleanup"));
    assert!(Host { namespace: &guests, ip: GUESTS[0] }.can_ping(network.get_device(0, 0)));
}

#[test]
fn device_cannot_use_an_address_of_another_lan() {
    let (network, guests) = start_network();
    for (family, (till_ip, length)) in
        [("10.128.0.7", 32), ("fd80::7", 128)].into_iter().enumerate()
    {
        guests.run_script(&format!("ip address add {till_ip}/{length} dev eth0 nodad"));
        network.shops[0].run_script("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
        let server = network.get_server(family).bind_udp(443);
        wait_until("a guest's own address works", || {
            can_send(&guests.bind_udp(GUESTS[family], 0), &server, 100)
        });
        assert!(!can_send(&guests.bind_udp(till_ip, 0), &server, 100), "{till_ip}");
    }
}

/// Returns the network, and the namespace of the first shop's second LAN.
fn start_network() -> (Network, Namespace) {
    let (mut network, guests) = (Network::create(PoolRoute::Static(0)), Namespace::create());
    network.shops[0].add_veth_pair("guests", &guests, "eth0");
    network.shops[0].run_script(
        "ip address add 10.129.0.1/24 dev guests; ip address add fd80:0:0:81::1/64 dev guests nodad
        ip link set guests up; cd /proc/sys/net/ipv4/conf; echo 1 | tee lan/rp_filter guests/rp_filter",
    );
    guests.run_script(
        "for host in 9 2; do
            ip address add 10.129.0.$host/24 dev eth0; ip address add fd80:0:0:81::$host/64 dev eth0 nodad
        done
        ip link set eth0 up; ip route add default via 10.129.0.1; ip route add default via fd80:0:0:81::1",
    );
    network.replace_text("shop-1/config.toml", "[\"lan\"]", "['lan', 'guests']");
    network.replace_text(
        "shops.csv",
        "fd80:0:0:0::0/64",
        "fd80::/64 10.129.0.0/24 fd80:0:0:81::/64",
    );
    network.run_nestgate("shops import shops.csv");
    network.start_all_gateways();
    network.push_policy(RULES);
    (network, guests)
}

impl Network {
    /// Appends `text` to the policy, and waits until the first shop and its connector have it.
    pub(crate) fn push_policy(&self, text: &str) {
        self.extend_policy(text);
        for name in ["shop-1", "connector-1"] {
            wait_until("the policy is acknowledged", || self.has_acknowledged(name));
        }
    }
}
