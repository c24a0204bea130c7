//! Unmodified programs on the two-connector deployment with default settings: all at once, on
//! uplinks at 90% load, and across the crash of their hub.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::cluster::*;
use crate::network::*;

/// This shop hashes to the connector that the static route does not name.
const SHOP: usize = 1;
const DEVICE: &str = DEVICES[SHOP][0];
/// The first server has neither a database nor a web server.
const FIRST_SERVER: &str = SERVERS[0][0];
const SECOND_SERVER: &str = SERVERS[1][0];
const ABSENT_SERVER: &str = "10.0.1.99";
/// The name and the rate in Mbit/s of each uplink, in both directions.
const UPLINKS: [(&str, f64); 2] = [("fiber", 20.0), ("lte", 8.0)];
const MIN_LOAD: f64 = 0.9;
/// Every client runs for at least 7 s, and the hub is killed this long after their start.
const CRASH_DELAY: Duration = Duration::from_secs(3);
/// The failover promise, in seconds.
const MAX_OUTAGE_S: usize = 3;
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn applications_work_under_a_static_route() {
    run_applications(PoolRoute::Static(0));
}

#[test]
fn applications_work_under_ecmp() {
    run_applications(PoolRoute::Ecmp);
}

fn run_applications(route: PoolRoute) {
    let mut network = Network::start(route);
    let (lan, [first_server, second_server]) = (&network.lans[SHOP], &network.servers);
    network.shape_uplinks();
    let _servers = [
        network.start_server(first_server, 5201, "iperf3 --server"),
        network.start_server(first_server, 5060, &format_sipp_command("uas -rtp_echo", FIRST_SERVER, 0)),
        network.start_server(lan, 5060, &format_sipp_command("uas -rtp_echo", DEVICE, 0)),
        network.start_server(lan, 5545, "rtsp-server-perl"),
        network.start_server(first_server, 8583, &format_payments_command("acquirer")),
        network.start_server(
            first_server,
            53,
            "dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --host-record=stock.test,192.0.2.7",
        ),
        network.start_server(second_server, 80, "seq 10000 > prices; python3 -m http.server --bind 0 80"),
        network.start_program(
            lan,
            "ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc2=size=320x180:rate=15 -codec:v libx264 \
            -preset ultrafast -tune zerolatency -g 15 -b:v 500k -min_port 61000 \
            -f rtsp rtsp://127.0.0.1:5545/camera",
        ),
        network.start_server(
            second_server,
            5432,
            "mount -t tmpfs tmpfs /mnt; cd /mnt; runuser -u postgres -- sh -ec '
                PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1); initdb --no-sync data
                echo host all all all trust >> data/pg_hba.conf; postgres -D data -h 0.0.0.0 -k /mnt'",
        ),
    ];
    let _load =
        network.start_program(lan, &format!("iperf3 --client {FIRST_SERVER} --bidir --time 0"));
    wait_until("each uplink has 90% load in both directions", || {
        let loads = network.measure_loads(|| thread::sleep(Duration::from_secs(1)));
        println!("loads before the clients start: {loads:.2?}");
        loads.iter().all(|load| *load >= MIN_LOAD)
    });

    let hub = network.find_active_hub(SHOP_NAMES[SHOP]);
    let loads = network.measure_loads(|| {
        thread::scope(|scope| {
            scope.spawn(|| check_call(&network, (lan, DEVICE), FIRST_SERVER));
            scope.spawn(|| check_call(&network, (second_server, SECOND_SERVER), DEVICE));
            // The default policy makes RTP to the first port real-time, and routes that to the second.
            scope.spawn(|| check_camera(&network, 12_000));
            scope.spawn(|| check_camera(&network, 30_000));
            scope.spawn(|| check_dns(&network));
            scope.spawn(|| check_second_server_is_used(&network, FIRST_SERVER));
            scope.spawn(|| check_second_server_is_used(&network, ABSENT_SERVER));
            scope.spawn(|| check_payments(&network, "persistent-till"));
            scope.spawn(|| check_payments(&network, "per-request-till"));
            thread::sleep(CRASH_DELAY);
            network.hubs[usize::from(hub == HUB_NAMES[1])].run_script("ip link set wan down");
            network.send_signal(hub, nix::sys::signal::Signal::SIGKILL);
        });
    });
    println!("loads of fiber and LTE, up and down: {loads:.3?}");
    network.wait_for_exit(hub);
    assert_ne!(network.find_active_hub(SHOP_NAMES[SHOP]), hub);
}

/// The callee echoes the RTP, and tcpdump lists what returns from the signalled address and port.
fn check_call(network: &Network, (host, caller): (&Namespace, &str), callee: &str) {
    /// The packets in sipp's recording, and their rate per second.
    const PACKET_COUNT: usize = 236;
    const PACKET_RATE: usize = 33;
    let filter = format!("udp and src host {callee} and src port 10000 and dst port 10100");
    let capture = network.start_program(
        host,
        &format!("tcpdump -l -n --immediate-mode -Z root -T rtp -i eth0 {filter} 2>&1"),
    );
    wait_until("tcpdump listens", || capture.read_output().contains("listening on"));
    network.run_client(host, &format!("{} {callee}", format_sipp_command("uac_pcap", caller, 100)));
    let output = capture.read_output();
    // Payload type 8 is G.711 A-law, and `*` is the marker bit.
    let parse_number = |line: &str| {
        line.split_once(" c8 ")?.1.split([' ', '*']).find_map(|word| word.parse().ok())
    };
    let numbers: Vec<usize> = output.lines().filter_map(parse_number).collect();
    println!("call from {caller}: {} of {PACKET_COUNT} packets returned", numbers.len());
    assert!(numbers.is_sorted_by(|earlier, later| earlier < later), "{numbers:?}");
    assert!(numbers.len() >= PACKET_COUNT - MAX_OUTAGE_S * PACKET_RATE, "{numbers:?}");
    assert!(
        numbers[numbers.len() - 1] - numbers[0] >= PACKET_COUNT - 10,
        "the call ends in silence"
    );
}

/// A recorder in the data centre pulls 8 s of RTP over UDP from a camera in the shop.
fn check_camera(network: &Network, rtp_port: u16) {
    const DURATION_S: usize = 8;
    const FRAME_RATE: usize = 15;
    let script = format!(
        "ffmpeg -nostdin -loglevel error -rtsp_transport udp -min_port {rtp_port} -max_port {} \
        -i rtsp://{DEVICE}/camera -t {DURATION_S} -codec copy -f framecrc -",
        rtp_port + 100
    );
    let output = network.run_client(&network.servers[0], &script);
    let frame_count = output.lines().filter(|line| line.starts_with("0,")).count();
    println!("camera to port {rtp_port}: {frame_count} frames in {DURATION_S} s");
    assert!(frame_count >= (DURATION_S - MAX_OUTAGE_S) * FRAME_RATE);
}

/// The source ports include those for which the policy has a rule.
fn check_dns(network: &Network) {
    let lan = &network.lans[SHOP];
    // The first address has SIP and RTP sockets.
    let sources = ["10.128.1.3", DEVICES[SHOP][1]];
    lan.run_script(&format!("ip address add {} dev eth0", sources[0]));
    repeat_across_crash(|| {
        for (source, server) in sources.into_iter().zip(SERVERS[0]) {
            for port in [0, 53, 5060, 8583, 10_000, 15_001, 19_999] {
                let output = network.run_client(
                    lan,
                    &format!("dig +short +timeout=1 -b {source}#{port} @{server} stock.test"),
                );
                assert_eq!(output.lines().last(), Some("192.0.2.7"));
            }
        }
    });
}

fn check_second_server_is_used(network: &Network, failed_server: &str) {
    let (lan, servers) = (&network.lans[SHOP], format!("{failed_server},{SECOND_SERVER}"));
    repeat_across_crash(|| {
        let query = format!("psql -At -h {servers} -U postgres -c 'select inet_client_addr()'");
        assert_eq!(network.run_client(lan, &query).trim(), DEVICE);
        let request =
            format!("curl -sS --noproxy '*' --resolve stock.test:80:{servers} stock.test/prices");
        network.run_client(lan, &format!("{request} | cmp - prices"));
    });
}

/// The acquirer answers each request that it receives, so a repeated request shows too.
fn check_payments(network: &Network, role: &str) {
    const PAYMENT_COUNT: u64 = 140;
    let script = format!("{} --count {PAYMENT_COUNT}", format_payments_command(role));
    let output = network.run_client(&network.lans[SHOP], &script);
    let responses = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let trace_numbers: Vec<_> = responses.map(|it| it["trace_number"].as_u64().unwrap()).collect();
    assert_eq!(trace_numbers, Vec::from_iter(0..PAYMENT_COUNT));
}

fn repeat_across_crash(check: impl Fn()) {
    let start = Instant::now();
    while start.elapsed() < 2 * CRASH_DELAY {
        check();
        thread::sleep(Duration::from_millis(200));
    }
}

fn format_sipp_command(scenario: &str, address: &str, port_offset: u16) -> String {
    let [sip_port, rtp_port] = [5060, 10_000].map(|port| port + port_offset);
    // The built-in scenario `uac_pcap` reads its recordings from ./pcap.
    format!(
        "[ -e pcap ] || ln -s /usr/share/sip-tester pcap
        sipp -nostdin -m 1 -sn {scenario} -i {address} -p {sip_port} -mp {rtp_port}"
    )
}

fn format_payments_command(role: &str) -> String {
    format!(
        "{REPOSITORY}/.venv/bin/python -B {REPOSITORY}/tests/applications/payments.py {role} {FIRST_SERVER} 8583"
    )
}

/// A shell script in its own PID namespace. Dropping it kills all of its processes.
struct Program {
    process: Child,
    output_path: PathBuf,
}

impl Program {
    fn read_output(&self) -> String {
        fs::read_to_string(&self.output_path).unwrap()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

impl Network {
    fn start_program(&self, host: &Namespace, script: &str) -> Program {
        let (output, output_path) =
            tempfile::NamedTempFile::new_in(self.get_directory()).unwrap().keep().unwrap();
        let mut command = Command::new("unshare");
        // With a further command, the shell stays the first process and keeps its user.
        command.args([
            "--pid",
            "--ipc",
            "--mount",
            "--kill-child",
            "sh",
            "-ec",
            &format!("{script}\nexit"),
        ]);
        command.current_dir(self.get_directory()).stdin(Stdio::null()).stdout(output);
        Program { process: host.enter(|| command.spawn()).unwrap(), output_path }
    }

    /// Returns when `host` has a TCP or UDP socket on `port`.
    fn start_server(&self, host: &Namespace, port: u16, script: &str) -> Program {
        let program = self.start_program(host, script);
        wait_until(&format!("`{script}` listens"), || {
            !host.run_script(&format!("ss -Hlntu sport = {port}")).is_empty()
        });
        program
    }

    /// Returns the standard output of a script that must succeed.
    fn run_client(&self, host: &Namespace, script: &str) -> String {
        let mut program = self.start_program(host, script);
        wait_until(&format!("`{script}` exits"), || program.process.try_wait().unwrap().is_some());
        assert!(program.process.wait().unwrap().success(), "`{script}`: {}", program.read_output());
        program.read_output()
    }

    /// The namespace, the interface and the rate of each direction of each uplink.
    fn list_uplink_ends(&self) -> Vec<(&Namespace, String, f64)> {
        let list_ends = |(name, rate_mbit): (&str, f64)| {
            [
                (&self.shops[SHOP], name.to_owned(), rate_mbit),
                (&self.internet, format!("{name}-{}", SHOP + 1), rate_mbit),
            ]
        };
        UPLINKS.into_iter().flat_map(list_ends).collect()
    }

    fn shape_uplinks(&self) {
        for (namespace, interface, rate_mbit) in self.list_uplink_ends() {
            namespace.run_script(&format!(
                "tc qdisc add dev {interface} root tbf rate {rate_mbit}mbit burst 6k latency 100ms"
            ));
        }
    }

    /// Returns the used fraction of each rate in `list_uplink_ends` while `action` runs.
    fn measure_loads(&self, action: impl FnOnce()) -> Vec<f64> {
        let ends = self.list_uplink_ends();
        let read_busy_seconds = |(namespace, interface, rate_mbit): &(&Namespace, String, f64)| {
            let text =
                namespace.run_script(&format!("tc -json -statistics qdisc show dev {interface}"));
            let sent_bytes =
                serde_json::from_str::<Value>(&text).unwrap()[0]["bytes"].as_f64().unwrap();
            (sent_bytes * 8e-6 / rate_mbit, Instant::now())
        };
        let first_samples: Vec<_> = ends.iter().map(read_busy_seconds).collect();
        action();
        let samples = first_samples.into_iter().zip(ends.iter().map(read_busy_seconds));
        samples
            .map(|((first, start), (last, end))| (last - first) / (end - start).as_secs_f64())
            .collect()
    }
}
