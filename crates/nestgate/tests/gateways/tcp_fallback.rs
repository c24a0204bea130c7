//! Shops behind a firewall that admits only TCP port 443, on the deployment that `init` writes.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nestgate_wire::PathState;
use nestgate_wire::Transport::{self, Tcp, Udp};

use crate::cluster::*;
use crate::isolation::open_streams;
use crate::network::*;
use crate::upgrade::{assert_clean_exit, echo_messages};

const HUB_IP: &str = "198.18.1.2";
const RTP_PORT: u16 = 12_000;

impl Network {
    /// Drops what the first shop sends on `interfaces`, except to TCP port 443.
    fn add_mall_firewall(&self, interfaces: &str) {
        self.internet.run_script(&format!(
            "nft 'table inet mall {{ chain forward {{ type filter hook forward priority 0;
                tcp dport 443 accept; iifname {{ {interfaces} }} drop; }}; }}'"
        ));
    }

    /// Waits until the first shop's fiber and LTE reach both hubs with the `expected` transports.
    #[track_caller]
    fn wait_for_transports(&self, expected: [Transport; 2]) {
        wait_until(&format!("the paths use {expected:?}"), || {
            let tunnels = self.fetch_statuses("shop-1").remove(0).tunnels;
            let paths = tunnels.iter().flat_map(|tunnel| &tunnel.paths);
            paths
                .filter(|it| it.state == PathState::Up && it.transport == expected[it.index])
                .count()
                == 4
        });
    }

    /// Calls `inject_faults` during payments, bulk and a call, and checks every byte and the order of
    /// datagrams. Returns the longest payment.
    fn run_under_load(&mut self, inject_faults: impl FnOnce(&mut Self) + Send) -> Duration {
        let (bulk, payment) = (self.open_stream(0, 1), open_streams(self, 0, 8583, 1).remove(0));
        let phone = self.lans[0].bind_udp(DEVICES[0][0], RTP_PORT);
        let callee = self.servers[0].bind_udp(SERVERS[0][0], RTP_PORT);
        callee.set_nonblocking(true).unwrap();
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| echo_messages(&bulk, 100_000, &is_stopped));
            scope.spawn(|| {
                let (mut received, mut buffer) = (Vec::new(), [0; 4]);
                for number in (0..u32::MAX).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                    phone.send_to(&number.to_be_bytes(), callee.local_addr().unwrap()).unwrap();
                    thread::sleep(Duration::from_millis(20));
                    while callee.recv(&mut buffer).is_ok() {
                        received.push(u32::from_be_bytes(buffer));
                    }
                }
                assert!(
                    !received.is_empty() && received.is_sorted_by(|a, b| a < b),
                    "{received:?}"
                );
            });
            let payments = scope.spawn(|| echo_messages(&payment, 300, &is_stopped));
            let result = scope.spawn(|| inject_faults(self)).join();
            is_stopped.store(true, Ordering::Relaxed);
            result.unwrap();
            payments.join().unwrap()
        })
    }
}

#[test]
fn each_uplink_falls_back_and_returns_without_a_reset() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.start_all_gateways();
    let stall = network.run_under_load(|network| {
        network.wait_for_transports([Udp, Udp]);
        // A path that fails within 2 s of its start would probe TCP without the usual delay.
        thread::sleep(Duration::from_secs(2));
        network.add_mall_firewall("fiber-1, lte-1");
        network.wait_for_transports([Tcp, Tcp]);
        thread::sleep(Duration::from_secs(2));
        let (_, status) = network.run_fleet_command("status --fleet operator.toml --all");
        assert!(status.contains(" 0.0% over tcp, lte"), "the outage counts as loss: {status}");
        let (_, status) = network.run_fleet_command("status --config shop-1/config.toml");
        assert_eq!(status.matches(" tcp").count(), 4, "{status}");
        network.internet.run_script(
            "nft insert rule inet mall forward iifname fiber-1 meta l4proto udp accept",
        );
        network.wait_for_transports([Udp, Tcp]);
    });
    println!("stall: {stall:?}");
    assert!(stall < Duration::from_secs(5), "{stall:?}");
    wait_until("the metrics have each transport", || {
        let metrics = network.internet.run_script(&format!(
            "cd {}; for hub in {HUB_IP} '[2001:db8:18:2::2]'; do
                curl -sS --noproxy '*' --oauth2-bearer $(cat metrics.token) --cacert metrics.pem \
                    --connect-to \"::$hub:9464\" https://nestgate/metrics
            done | sed -n /^nestgate_shop_uplink_tcp.*shop-1/p",
            network.get_directory().display()
        ));
        metrics.contains("\"fiber\"} 0") && metrics.contains("\"lte\"} 1")
    });
    network.wait_for_history("transport=tcp");
}

#[test]
fn flows_on_tcp_survive_a_hub_crash_upgrades_a_policy_push_and_lost_connections() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.add_mall_firewall("fiber-1, lte-1");
    network.start_all_gateways();
    network.wait_for_transports([Tcp, Tcp]);
    let stall = network.run_under_load(|network| {
        for end_hub in [Network::kill_gateway, Network::stop_gateway] {
            let hub = network.find_active_hub("shop-1");
            end_hub(network, hub);
            network.assert_traffic_passes(0);
            network.start_gateway(hub);
            network.wait_for_transports([Tcp, Tcp]);
        }
        let mut predecessor = network.processes.remove("shop-1").unwrap();
        network.start_gateway_with("shop-1", |command| _ = command.arg("--take-over"));
        assert_clean_exit(&mut predecessor);
        network.push_policy("[[rule]]\nports = [4000]\nclass = \"video\"\n");
        network.wait_for_transports([Tcp, Tcp]);
        // The firewall forgets the present connections, and admits new ones.
        for verdict in ["reject with tcp reset", "drop"] {
            let ports = network.shops[0].run_script(
                "ss -Htn dport 443 | awk '{ sub(/.*:/, \"\", $4); print $4 }' | paste -sd,",
            );
            network.internet.run_script(&format!(
                "nft 'insert rule inet mall forward tcp sport {{ {} }} {verdict}'",
                ports.trim()
            ));
            network.assert_traffic_passes(0);
        }
    });
    println!("stall: {stall:?}");
    assert!(stall < Duration::from_secs(3), "{stall:?}");
}

#[test]
fn device_enrolls_on_port_443_and_counts_the_bytes_of_its_connections() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.add_mall_firewall("fiber-1, lte-1");
    HUB_NAMES.into_iter().chain(CONNECTOR_NAMES).for_each(|name| network.start_gateway(name));
    CONNECTOR_NAMES.into_iter().for_each(|name| network.wait_until_ready(name));
    let listener = network.servers[0].listen_tcp(SERVERS[0][0]);
    // An uplink without an interface has no counter in the kernel.
    network.shops[0].run_script(&format!(
        "cd {}; rm --recursive shop-1; {NESTGATE} shops token shop-1 > token
        {NESTGATE} enroll shop-1 --token-file token --forward tcp/127.0.0.1:8583={}",
        network.get_directory().display(),
        listener.local_addr().unwrap()
    ));
    network.start_gateway("shop-1");
    let client = network.shops[0].connect_tcp(build_address("127.0.0.1", 8583));
    exchange_bytes(&client, &accept_stream(&listener), 2_000_000);
    let count_bytes = || network.fetch_snapshot("shop-1").unwrap().uplinks[0].used_bytes;
    wait_until("the count includes payload and headers", || count_bytes() > 4_300_000);
    assert!(count_bytes() < 5_000_000, "{}", count_bytes());
}

#[test]
fn hub_reports_a_port_that_is_in_use_and_leaves_it_to_its_owner() {
    let mut network = Network::create(PoolRoute::Static(0));
    let web_server = network.hubs[0].enter(|| TcpListener::bind((HUB_IP, 443))).unwrap();
    let expected = format!("cannot listen on TCP {HUB_IP}:443");
    let (exit_status, output) = network.run_doctor("hub-1");
    assert!(exit_status == 0 && output.contains(&expected), "{output}");
    network.start_all_gateways();
    network.wait_for_transports([Udp, Udp]);
    network.add_mall_firewall("fiber-1");
    network.assert_problem_is_reported("hub-1", &expected);
    drop(web_server);
    network.assert_traffic_passes(1);
    network.internet.assert_connection_is_refused(build_address(HUB_IP, 443));
    network.kill_gateway("hub-1");
    network.start_gateway("hub-1");
    network.wait_for_transports([Tcp, Udp]);
    assert_eq!(network.fetch_snapshot("hub-1").unwrap().problems, []);
}

#[test]
fn listener_closes_invalid_excess_and_idle_connections_and_still_serves_shops() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.start_all_gateways();
    let connect = || network.internet.connect_tcp(build_address(HUB_IP, 443));
    let is_closed = |mut stream: &TcpStream| {
        !stream.read_to_end(&mut Vec::new()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    };
    let started_at = Instant::now();
    let mut invalid = connect();
    invalid.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert!(is_closed(&invalid));
    let idle: Vec<_> = (0..128).map(|_| connect()).collect();
    assert!(is_closed(&connect()));
    assert!(started_at.elapsed() < Duration::from_secs(5), "only the timeout closed them");
    network.add_mall_firewall("fiber-1");
    network.wait_for_transports([Tcp, Udp]);
    assert!(idle.iter().all(is_closed));
    assert!(network.read_log("hub-1").contains("unauthenticated connections per address"));
}
