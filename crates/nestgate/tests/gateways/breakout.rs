//! Internet breakout with real clients. The namespace `internet` has no route to a shop's LAN, so
//! every answer proves the address translation.

use std::io::{ErrorKind, Read};
use std::net::{IpAddr, TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::time::Instant;

use nix::sys::signal::Signal;

use crate::cluster::*;
use crate::network::*;
use crate::pauses::run_probe;
use crate::probes::*;

/// The device of [`DEVICES`] is a guest.
const RULES: &str = r#"
[[segment]]
name = "guests"
hosts = [2]

[[breakout]]
name = "guest Wi-Fi"
from = ["guests"]
links = ["fiber", "lte"]
"#;
const TILLS: [&str; 2] = ["10.128.0.70", "fd80::46"];
const PUBLIC_HOSTS: [&str; 2] = ["203.0.113.1", "2001:db8:99::1"];
/// The first shop's addresses on each uplink.
const FIBER: [&str; 2] = ["100.64.10.2", "2001:db8:64:10::2"];
const LTE: [&str; 2] = ["100.64.11.2", "2001:db8:64:11::2"];

#[test]
fn guests_use_curl_dig_and_ping_and_other_segments_get_nothing() {
    let mut network = start_network(|network| {
        network.shops[0].run_script(
            "echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter; ip link set fiber mtu 1492",
        );
        network.internet.run_script("ip link set fiber-1 mtu 1492");
    });
    let directory = network.get_directory().to_owned();
    std::fs::write(directory.join("page"), build_payload(300_000)).unwrap();
    for (name, command) in [
        ("web", "python3 -m http.server --bind :: 80"),
        ("dns", "dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --address=/test/192.0.2.9"),
    ] {
        let mut server = Command::new("sh");
        server.args(["-c", &format!("exec {command}")]).current_dir(&directory);
        server.stdout(Stdio::null()).stderr(Stdio::null());
        network.processes.insert(name, network.internet.enter(|| server.spawn()).unwrap());
    }
    for family in 0..2 {
        let (guest, host) = (network.get_device(0, family), network.get_public_host(family));
        let url = format!("http://{}/page", build_address(host.ip, 80));
        wait_until("curl gets the page", || {
            let arguments = ["--silent", "--noproxy", "*", "--interface", guest.ip, &url];
            guest.namespace.run_program("curl", &arguments).stdout == build_payload(300_000)
        });
        let (ip, source) = (host.ip, guest.ip);
        let answer = guest.namespace.run_script(&format!(
            "ping -c1 -s 4000 -I {source} {ip} || ping -c1 -s 4000 -I {source} {ip}
            dig +short -b {source} @{ip} shop.test"
        ));
        assert!(answer.ends_with("192.0.2.9\n"), "{answer}");
        assert_eq!(network.find_public_address(guest, host), FIBER[family].parse().ok());
        let (is_allowed, output) = network.explain_flow(guest, host, "tcp", 443);
        assert!(is_allowed && output.contains("breakout rule 1 (guest Wi-Fi)"), "{output}");

        let till = Host { ip: TILLS[family], ..guest };
        let modem = Host { ip: "100.64.10.1", ..host };
        for (from, to) in [(till, host), (network.get_device(0, 0), modem)] {
            assert_eq!(network.find_public_address(from, to), None, "{} to {}", from.ip, to.ip);
            assert!(!network.explain_flow(from, to, "tcp", 443).0);
        }
        let ping = till.namespace.run_program("ping", &["-c1", "-I", till.ip, host.ip]).stdout;
        let ping = String::from_utf8_lossy(&ping);
        assert!(ping.contains("filtered") || ping.contains("prohibited"), "{ping}");
    }
    network.assert_traffic_passes(0);
    let status = network.run_nestgate("status --config shop-1/config.toml");
    assert!(status.contains("BREAKOUT"), "{status}");
}

#[test]
fn connection_survives_an_upgrade_and_ends_with_its_rule() {
    let mut network = start_network(|_| {});
    let (client, server) = network.open_public_stream();
    let mut predecessor = network.processes.remove("shop-1").unwrap();
    network.start_gateway_with("shop-1", |command| _ = command.arg("--take-over"));
    assert!(predecessor.wait().unwrap().success());
    exchange_bytes(&client, &server, 100_000);

    let (guest, host) =
        (network.get_device(0, 0).bind_udp(0), network.get_public_host(0).bind_udp(0));
    guest.send_to(b"query", host.local_addr().unwrap()).unwrap();
    let (_, translated) = host.recv_from(&mut [0; 8]).unwrap();
    let can_answer = || {
        host.send_to(b"answer", translated).unwrap();
        receive_source(&guest).is_some()
    };
    assert!(can_answer());
    network.replace_text("policy.toml", "hosts = [2]", "hosts = [3]");
    network.push_policy("");
    assert!(!can_answer());
    assert_eq!(
        network.find_public_address(network.get_device(0, 0), network.get_public_host(0)),
        None
    );
}

#[test]
fn no_device_reaches_the_internet_without_a_running_gateway_until_the_rules_are_deleted() {
    let mut network = start_network(|_| {});
    let count_open_families = |network: &Network| {
        let is_open = |family: &usize| {
            let till = Host { ip: TILLS[*family], ..network.get_device(0, 0) };
            network.find_public_address(till, network.get_public_host(*family)).is_some()
        };
        (0..2).filter(is_open).count()
    };
    network.send_signal("shop-1", Signal::SIGSTOP);
    network.shops[0].run_script("nft flush ruleset");
    assert_eq!(count_open_families(&network), 0);
    network.send_signal("shop-1", Signal::SIGCONT);
    network.shops[0].run_script("ip link del nestgate-out");
    network.wait_for_public_address(FIBER);
    network.stop_gateway("shop-1");
    network.shops[0].run_script("nft flush ruleset");
    assert_eq!(count_open_families(&network), 0);
    network.reboot_shop();
    assert_eq!(count_open_families(&network), 0);

    network.start_gateway("shop-1");
    network.wait_for_public_address(FIBER);
    network.replace_text("policy.toml", RULES, "");
    network.push_policy("");
    assert_eq!(count_open_families(&network), 2, "the host's own routes apply again");
}

#[test]
fn guests_move_to_a_metered_uplink_while_it_is_permitted_and_has_budget() {
    let network = start_network(|network| {
        network.extend_policy("[[uplink]]\nkind = 'lte'\nmetered = true\nmonthly_budget_mb = 3");
    });
    let set_fiber_verdict = |verdict| {
        network.internet.run_script(&format!(
            "nft 'flush ruleset; table inet carrier {{ chain up {{
                type filter hook prerouting priority raw; iifname fiber-1 {verdict}; }}; }}'"
        ))
    };
    let (mut client, _server) = network.open_public_stream();
    set_fiber_verdict("drop");
    let failed_at = Instant::now();
    assert_eq!(network.open_public_stream().1.peer_addr().unwrap().ip().to_string(), LTE[0]);
    println!("a connection that began at the failure took {:?}", failed_at.elapsed());
    network.wait_for_public_address(LTE);
    std::io::Write::write_all(&mut client, b"x").unwrap();
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    set_fiber_verdict("accept");
    network.wait_for_public_address(FIBER);

    network.replace_text("policy.toml", r#"links = ["fiber", "lte"]"#, "links = ['fiber']");
    network.push_policy("");
    set_fiber_verdict("drop");
    let (guest, host) = (network.get_device(0, 0), network.get_public_host(0));
    network.get_device(0, 0).wait_until_reachable(network.get_server(0));
    assert!((0..4).all(|_| network.find_public_address(guest, host).is_none()));

    network.replace_text("policy.toml", "links = ['fiber']", "");
    network.push_policy("");
    let get_used_bytes = || network.fetch_snapshot("shop-1").unwrap().uplinks[1].used_bytes;
    let (client, server) = network.open_public_stream();
    let used_bytes = get_used_bytes();
    exchange_bytes(&client, &server, 500_000);
    wait_until("the transfer is counted", || get_used_bytes() >= used_bytes + 1_000_000);
    wait_until("the budget stops the guests", || {
        let socket = guest.bind_udp(0);
        (0..100).for_each(|_| _ = socket.send_to(&[0; 1000], (host.ip, 9)));
        network.find_public_address(guest, host).is_none() && get_used_bytes() >= 2_400_000
    });
    assert!((0..4).all(|_| network.find_public_address(guest, host).is_none()));
}

fn start_network(configure: impl FnOnce(&Network)) -> Network {
    let mut network = Network::create(PoolRoute::Static(0));
    let ([till_v4, till_v6], [host_v4, host_v6]) = (TILLS, PUBLIC_HOSTS);
    network.lans[0].run_script(&format!(
        "ip address add {till_v4}/24 dev eth0
        ip address add {till_v6}/64 dev eth0 nodad preferred_lft 0"
    ));
    network
        .internet
        .run_script(&format!("ip address add {host_v4} dev lo; ip address add {host_v6} dev lo"));
    configure(&network);
    network.start_all_gateways();
    network.push_policy(RULES);
    network.wait_for_public_address(FIBER);
    network
}

fn receive_source(socket: &UdpSocket) -> Option<IpAddr> {
    socket.set_read_timeout(Some(PROBE_TIMEOUT)).unwrap();
    run_probe(|| socket.recv_from(&mut [0; 8])).ok().map(|(_, source)| source.ip())
}

impl Network {
    fn get_public_host(&self, family: usize) -> Host<'_> {
        Host { namespace: &self.internet, ip: PUBLIC_HOSTS[family] }
    }

    /// The source address with which a new datagram arrives, if it does.
    fn find_public_address(&self, from: Host<'_>, to: Host<'_>) -> Option<IpAddr> {
        let receiver = to.bind_udp(0);
        from.bind_udp(0).send_to(b"query", receiver.local_addr().unwrap()).unwrap();
        receive_source(&receiver)
    }

    #[track_caller]
    fn wait_for_public_address(&self, expected: [&str; 2]) {
        for (family, expected) in expected.into_iter().enumerate() {
            let (guest, host) = (self.get_device(0, family), self.get_public_host(family));
            wait_until(&format!("a guest has the address {expected}"), || {
                self.find_public_address(guest, host) == expected.parse().ok()
            });
        }
    }

    fn open_public_stream(&self) -> (TcpStream, TcpStream) {
        let listener = self.internet.listen_tcp(PUBLIC_HOSTS[0]);
        (self.lans[0].connect_tcp(listener.local_addr().unwrap()), accept_stream(&listener))
    }
}
