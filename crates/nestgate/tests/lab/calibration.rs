//! Plain iperf3 and ping measure the links of `calibration.toml`.

use std::ops::Range;
use std::process::Stdio;

use serde_json::Value;

use crate::fixture::{Lab, read_stdout, wait_until};
use crate::pauses::{run_probe, start_pause_monitors};

const HUB: &str = "198.18.0.1";

#[test]
fn iperf3_measures_the_rate_and_ping_the_buffer() {
    let lab = start_links("rate");
    start_pause_monitors();
    let options = "--reverse --congestion cubic --time 4 --omit 1";
    // A TCP segment with timestamps has 1,448 bytes of payload in 1,500.
    run_probe(|| check_ip_rate(&run_iperf3(&lab, "shop-0", options), 1448.0, 46.0..51.0)).unwrap();

    let times = run_probe(|| {
        let mut ping = lab.create_node_command("shop-0", &format!("ping -c 150 -i 0.02 {HUB}"));
        let ping = ping.stdout(Stdio::piped()).spawn().expect("ping starts");
        let report = run_iperf3(&lab, "shop-0", "--udp --bitrate 30M --length 1472 --time 4");
        let times = parse_ping_times(&ping.wait_with_output().expect("ping ends").stdout);
        check_ip_rate(&report, 1472.0, 18.5..20.5).map(|()| times)
    });
    let times = times.unwrap();
    assert_within("the median RTT with a full buffer", times[times.len() / 2], 115.0..126.0);
}

#[test]
fn ping_measures_the_delay_and_the_loss() {
    let lab = start_links("delay");
    let times = run_ping(&lab, "shop-0", 50, "-i 0.01");
    assert_eq!(times.len(), 50);
    assert_within("the least RTT", times[0], 20.0..21.5);
    // The bounds are 4 standard deviations around 5%.
    let reply_count = run_ping(&lab, "shop-1", 2000, "-i 0.002").len();
    assert_within("the loss in percent", 100.0 - reply_count as f64 / 20.0, 3.0..7.0);
}

#[test]
fn nat_translates_tcp_udp_and_icmp_and_the_mtu_drops_silently() {
    let lab = start_links("nat");
    assert_eq!(run_ping(&lab, "shop-2", 3, "-i 0.01 -s 1372").len(), 3);
    assert!(run_ping(&lab, "shop-2", 3, "-i 0.01 -s 1373").is_empty());
    read_stdout(&mut lab.create_node_command("shop-2", "ip link set wan0 mtu 1400"));
    for options in ["", "--udp --length 1300"] {
        let report = run_iperf3(&lab, "shop-2", &format!("--time 1 --get-server-output {options}"));
        let source = report["server_output_json"]["start"]["connected"][0]["remote_host"].as_str();
        assert_eq!(source, Some("100.96.0.129"));
        assert!(report["end"]["sum_received"]["bytes"].as_u64() > Some(50_000), "{report}");
    }
}

#[test]
fn cut_drops_packets_until_it_is_healed() {
    let lab = start_links("cut");
    for (action, reply_count) in [("cut", 0), ("heal", 3)] {
        read_stdout(lab.create_command("fault").args([action, "hub-0"]));
        assert_eq!(run_ping(&lab, "shop-0", 3, "-i 0.01").len(), reply_count, "after {action}");
    }
}

#[test]
fn down_kills_the_programs_in_the_lab() {
    let lab = start_links("down");
    let mut program = lab.create_node_command("lan-0", "sleep 600").spawn().expect("sleep starts");
    let name_path = format!("/proc/{}/comm", program.id());
    wait_until("sleep runs", || std::fs::read(&name_path).is_ok_and(|name| name == b"sleep\n"));
    read_stdout(&mut lab.create_command("down"));
    assert_eq!(program.wait().expect("sleep ends").code(), None);
    let output = lab.create_command("nodes").output().expect("the command starts");
    assert!(String::from_utf8_lossy(&output.stderr).contains("no lab named"));
}

fn start_links(test_name: &str) -> Lab {
    Lab::start(test_name, "calibration", &["--stack", "none"])
}

fn run_iperf3(lab: &Lab, node: &str, options: &str) -> Value {
    let mut server = lab.create_node_command("hub-0", "iperf3 --server --one-off --json");
    let mut server = server.stdout(Stdio::null()).spawn().expect("iperf3 starts");
    wait_until("iperf3 listens", || {
        read_stdout(&mut lab.create_node_command("hub-0", "ss -Hltn")).contains(":5201")
    });
    let client = format!("iperf3 --json --client {HUB} {options}");
    let report = read_stdout(&mut lab.create_node_command(node, &client));
    server.wait().expect("iperf3 ends");
    serde_json::from_str(&report).expect("iperf3 prints JSON")
}

/// Checks the mean rate in Mbit/s of 1,500-byte packets with `payload_length` bytes each.
fn check_ip_rate(report: &Value, payload_length: f64, expected: Range<f64>) -> Result<(), String> {
    let payload_rate = report["end"]["sum_received"]["bits_per_second"].as_f64().expect("a rate");
    let mbit = payload_rate / 1e6 * 1500.0 / payload_length;
    println!("the IP rate in Mbit/s: {mbit:.3}");
    expected.contains(&mbit).then_some(()).ok_or(format!("{mbit} Mbit/s, expected {expected:?}"))
}

/// Returns the round-trip times of `count` requests. ping waits only two RTTs for its last reply,
/// so further requests follow, which do not count.
fn run_ping(lab: &Lab, node: &str, count: usize, options: &str) -> Vec<f64> {
    let command = format!("ping -W 0.5 -c {} {options} {HUB}", count + 50);
    let output = lab.create_node_command(node, &command).output().expect("ping starts").stdout;
    let parse_sequence =
        |line: &str| line.split_once("icmp_seq=")?.1.split(' ').next()?.parse().ok();
    let text = String::from_utf8_lossy(&output);
    let lines = text
        .split_inclusive('\n')
        .filter(|line| parse_sequence(line).is_some_and(|it: usize| it <= count));
    parse_ping_times(lines.collect::<String>().as_bytes())
}

/// Returns the round-trip times in milliseconds, in increasing order.
fn parse_ping_times(output: &[u8]) -> Vec<f64> {
    let text = String::from_utf8_lossy(output);
    let fields = text.split_whitespace().filter_map(|word| word.strip_prefix("time="));
    let mut times: Vec<f64> = fields.map(|field| field.parse().expect("a time")).collect();
    times.sort_by(f64::total_cmp);
    times
}

fn assert_within(description: &str, value: f64, expected: Range<f64>) {
    println!("{description}: {value:.3}");
    assert!(expected.contains(&value), "{description} is {value}, expected {expected:?}");
}
