//! Compares what hubs report about shops with the simulator's own record.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nestgate_lab::history::{ApplicationEvent, LinkId, Record};
use nestgate_lab::scenario::{Direction, Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, TraceOptions, simulate};

/// One shop with a call and payments, and two hubs. `{FIBER_UP}` and `{FIBER_DOWN}` are loss percentages.
const SCENARIO: &str = r#"
schema = 1
name = "reported-figures"
seed = 7
run = { warmup_s = 5, duration_s = 105 }
hubs = { count = 2, app_rtt_ms = 0.2 }

[link.fiber]
kind = "fiber"
base_rtt_ms = 20
up = { rate_mbit = 20, buffer_ms = 100, loss_pct = {FIBER_UP}, loss_burst = 4 }
down = { rate_mbit = 100, buffer_ms = 100, loss_pct = {FIBER_DOWN}, loss_burst = 4 }

[link.lte]
kind = "lte"
base_rtt_ms = 60
up = { rate_mbit = 10, buffer_ms = 500 }
down = { rate_mbit = 30, buffer_ms = 500 }

[traffic.call]
class = "voice"
service = "realtime"
datagram_bytes = 172
interval_ms = 20
start_s = 0
stop_s = 90

[traffic.till]
class = "payment"
service = "reliable"
per_min = 30
request_bytes = 300
response_bytes = 300
timeout_s = 30

[[shops]]
group = "shops"
count = 1
flows = { call = 1, till = 1 }
"#;
const FIBER: &str = "uplinks = [{ link = 'fiber' }]\n";
const FIBER_AND_LTE: &str = "uplinks = [{ link = 'fiber' }, { link = 'lte' }]\n";

/// The columns of a trace that the tests read.
#[derive(Debug, serde::Deserialize)]
struct Row {
    time_s: f64,
    direction: Direction,
    path: usize,
    delivery_mbit: Option<f64>,
    health_rtt_ms: Option<f64>,
    health_loss_pct: Option<f64>,
    health_voice_loss_pct: Option<f64>,
    health_bytes: Option<u64>,
    health_failed_payments: Option<u64>,
}

struct Run {
    history: Vec<Record>,
    rows: Vec<Row>,
    hub_log: String,
}

impl Run {
    /// `rest` has the shop's uplinks, and the faults.
    fn simulate([up_pct, down_pct]: [f64; 2], rest: &str) -> Self {
        let text = SCENARIO.replace("{FIBER_UP}", &up_pct.to_string());
        let text = text.replace("{FIBER_DOWN}", &down_pct.to_string()) + rest;
        Self::simulate_text(&text)
    }

    fn simulate_text(text: &str) -> Self {
        let plan = Plan::new(Scenario::parse(text, Path::new("test.toml")).unwrap()).unwrap();
        let [trace, log] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let interval = Duration::from_secs(1);
        let options = SimOptions {
            trace: Some(TraceOptions { path: trace.path().to_owned(), shops: vec![0], interval }),
            log_filter: Some("info,nestgate_node::load=debug".to_owned()),
            log_gateways: vec!["hub-0".to_owned(), "hub-1".to_owned()],
            log_path: Some(log.path().to_owned()),
            ..SimOptions::new(Stack::find("coupled").unwrap())
        };
        let mut history = Vec::new();
        let mut sink = |record| {
            history.push(record);
            Ok(())
        };
        simulate(Arc::new(plan), &options, &mut sink, &|_| ()).unwrap();
        let rows = csv::Reader::from_reader(trace).into_deserialize().map(Result::unwrap).collect();
        Self { history, rows, hub_log: std::fs::read_to_string(log).unwrap() }
    }

    /// The share of the applications' datagrams that did not arrive, by direction.
    fn compute_voice_loss_pct(&self) -> [f64; 2] {
        let (mut sent, mut received) = ([0; 2], [0; 2]);
        for record in &self.history {
            let Record::Application { host, event, .. } = record else { continue };
            let direction = host.get_send_direction() as usize;
            match event {
                ApplicationEvent::DatagramsSent(batch) => sent[direction] += batch.entries.len(),
                ApplicationEvent::DatagramsReceived(it) => {
                    received[1 - direction] += it.entries.len()
                }
                _ => {}
            }
        }
        [0, 1].map(|direction| 100.0 - 100.0 * received[direction] as f64 / sent[direction] as f64)
    }

    /// The fiber's loss, with the decay of status and the period of [`Self::compute_mean`].
    fn compute_link_loss_pct(&self, direction: Direction) -> f64 {
        let series = self.history.iter().filter_map(|record| match record {
            Record::Link(it) if it.link == (LinkId::Uplink { index: 0, direction }) => Some(it),
            _ => None,
        });
        // A bin has 0.1 s, and the first 50 are the warm-up.
        let (factor, mut counts) = ((-0.1_f64 / 30.0).exp(), [0.0; 2]);
        let ratios = series.flat_map(|series| &series.bins).map(|bin| {
            counts[0] = counts[0] * factor + f64::from(bin.lost_packets);
            counts[1] = counts[1] * factor + bin.queue_delays.count_samples() as f64;
            counts[0] / counts[1]
        });
        100.0 * ratios.collect::<Vec<_>>()[350..950].iter().sum::<f64>() / 600.0
    }

    /// The mean of a column for the fiber, from the time at which the averages have settled.
    fn compute_mean(&self, direction: Direction, read: fn(&Row) -> Option<f64>) -> f64 {
        let rows = self.rows.iter().filter(|row| (row.direction, row.path) == (direction, 0));
        let values: Vec<_> =
            rows.filter(|row| (30.0..90.0).contains(&row.time_s)).filter_map(read).collect();
        assert!(values.len() > 50, "{} samples", values.len());
        values.iter().sum::<f64>() / values.len() as f64
    }

    /// The value of `field` in each line of the hubs that contains all of `parts`.
    fn list_logged_values(&self, parts: &[&str], field: &str) -> Vec<f64> {
        let lines = self.hub_log.lines().filter(|line| parts.iter().all(|it| line.contains(it)));
        let values = lines.map(|line| {
            let fields: BTreeMap<_, _> =
                line.split(' ').filter_map(|it| it.split_once('=')).collect();
            fields[field].parse().unwrap()
        });
        values.collect()
    }
}

#[track_caller]
fn assert_near(name: &str, reported: f64, expected: f64, tolerance: f64) {
    println!("{name}: reported {reported:.2}, recorded {expected:.2}");
    assert!((reported - expected).abs() <= tolerance, "{name} is {reported}, expected {expected}");
}

#[test]
fn loss_is_reported_in_the_direction_in_which_it_occurs() {
    for link_loss_pct in [[0.0, 12.0], [12.0, 0.0], [0.0, 30.0], [30.0, 0.0]] {
        let run = Run::simulate(link_loss_pct, FIBER);
        let recorded_pct = run.compute_voice_loss_pct();
        assert!(recorded_pct[0] + recorded_pct[1] > 3.0, "{recorded_pct:?}");
        for (direction, name) in Direction::ALL.into_iter().zip(["\"up\"", "\"down\""]) {
            let expected = recorded_pct[direction as usize];
            let voice_loss_pct = run.compute_mean(direction, |row| row.health_voice_loss_pct);
            assert_near(
                &format!("voice loss {name}"),
                voice_loss_pct,
                expected,
                1.0 + expected / 5.0,
            );
            let [call_loss_pct] = run.list_logged_values(&["call ended", name], "loss_pct")[..]
            else {
                panic!("expected one call {name} in {}", run.hub_log);
            };
            assert_near(&format!("call loss {name}"), call_loss_pct, expected, 1.0);
            let expected = run.compute_link_loss_pct(direction);
            let loss_pct = run.compute_mean(direction, |row| row.health_loss_pct);
            assert_near(&format!("uplink loss {name}"), loss_pct, expected, expected / 8.0);
        }
        assert!(run.hub_log.contains("calls lose datagrams"), "{}", run.hub_log);
    }
}

#[test]
fn delay_bytes_and_payments_of_a_clean_link_agree_with_the_record() {
    let run = Run::simulate([0.0; 2], FIBER);
    assert_near("RTT", run.compute_mean(Direction::Up, |row| row.health_rtt_ms), 20.0, 1.0);
    assert_near("call RTT", run.list_logged_values(&["call ended"], "mean_rtt_ms")[0], 20.2, 1.0);
    assert_near(
        "call duration",
        run.list_logged_values(&["call ended"], "duration_s")[0],
        90.0,
        1.5,
    );
    let mut bytes_by_hub = [0; 2];
    for record in &run.history {
        if let Record::HubTraffic(traffic) = record {
            bytes_by_hub[traffic.hub] += traffic.bytes;
        }
    }
    let expected = bytes_by_hub.into_iter().max().unwrap() as f64;
    let last = run.rows.last().unwrap();
    assert_near("bytes", last.health_bytes.unwrap() as f64, expected, expected * 0.01);
    assert_eq!(last.health_failed_payments, Some(0));
    assert!(!run.hub_log.contains("degraded") && !run.hub_log.contains("uplink failed"));
}

#[test]
fn outage_keeps_its_length_across_a_change_of_hub_and_is_no_packet_loss() {
    // In the second case no hub gets a report of the outage while it lasts.
    for link in ["link = 'fiber'", ""] {
        let faults = format!(
            "[[fault]]\nat_s = 10\nkind = 'uplink_blackhole'\nfor_s = 26\n{link}\n\
             [[fault]]\nat_s = 18\nkind = 'hub_kill'\nhub = 'index:{{HUB}}'\n"
        );
        for hub in ["0", "1"] {
            let run = Run::simulate(
                [0.0; 2],
                &(FIBER_AND_LTE.to_owned() + &faults.replace("{HUB}", hub)),
            );
            let lengths = run.list_logged_values(&["uplink recovered", "fiber"], "down_ms");
            assert_eq!(lengths.len(), 1, "{}", run.hub_log);
            assert_near("outage", lengths[0] / 1e3, 26.0, 2.0);
            let is_in_outage = |row: &&Row| row.path == 0 && (13.0..35.0).contains(&row.time_s);
            let rates = run.rows.iter().filter(is_in_outage).filter_map(|row| row.delivery_mbit);
            assert_eq!(rates.reduce(f64::max), Some(0.0));
            let slow_count = run.history.iter().filter(|record| {
                matches!(record, Record::Application { event: ApplicationEvent::Payment(it), .. }
                    if it.completion.is_none_or(|time| (time - it.arrival).as_secs() >= 10))
            });
            // The till waits for each answer, so only the first of the slow payments is a request.
            let expected = slow_count.count().min(1) as u64;
            let counts = run.rows.iter().filter_map(|row| row.health_failed_payments);
            assert_eq!((counts.max(), expected), (Some(expected), u64::from(link.is_empty())));
            for direction in Direction::ALL {
                assert_near(
                    "uplink loss",
                    run.compute_mean(direction, |row| row.health_loss_pct.or(Some(0.0))),
                    0.0,
                    0.5,
                );
            }
        }
    }
}

#[test]
fn uplink_is_full_during_an_upload_and_not_with_video_at_half_its_rate() {
    let simulate_load = |traffic: &str| {
        let text = SCENARIO.replace("{FIBER_UP}", "0").replace("{FIBER_DOWN}", "0");
        let text =
            text.replace("call = 1,", "call = 1, load = 1,") + "uplinks = [{ link = 'lte' }]\n";
        Run::simulate_text(&format!("{text}[traffic.load]\nservice = 'reliable'\n{traffic}"))
            .hub_log
    };
    let log = simulate_load(
        "class = 'bulk'\ndirection = 'up'\ngreedy = true\nfile_kb = 4000000\nstart_s = 5\nstop_s = 45",
    );
    let read_number = |name: &str| -> u32 {
        let (_, rest) = log.split_once("load sample").unwrap().1.split_once(name).unwrap();
        rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
    };
    let figures = ["capacity_kbit: Some(", "full_ms: "].map(read_number);
    assert!(
        (9500..=10_100).contains(&figures[0]) && (35_000..=42_000).contains(&figures[1]),
        "{figures:?}"
    );
    // Within this run, only a full link ends a sample.
    let log = simulate_load(
        "class = 'video'\nrate_mbit = 5\nfps = 15\nkeyframe_every_s = 2\nkeyframe_kb = 50",
    );
    assert!(log.contains("shop health changed") && !log.contains("load sample"), "{log}");
}
