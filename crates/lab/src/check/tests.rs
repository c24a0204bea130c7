//! Histories that are written out in the tests, so that every expected value can be computed by
//! hand. There is no warm-up, so the times of the file and of the reference clock are equal.

mod breakdown;
mod invariants;
mod metrics;
mod noise;
mod verdict;

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use nestgate_wire::{FlowTuple, PolicyVersion, Role};

use super::*;
use crate::history::*;
use crate::run_history::to_timestamp;
use crate::scenario::{Direction, Scenario};

/// Two shops. Shop 0 has flows 0 to 3 and uplinks 0 and 1; shop 1 has the next.
const SCENARIO: &str = r#"
schema = 1
name = "test"
run = { duration_s = 10, settle_s = 2 }
hubs = { count = 3, app_rtt_ms = 2 }
upstream.isp = { up_mbit = 12, down_mbit = 12, buffer_ms = 100 }

[link.fiber]
kind = "fiber"
base_rtt_ms = 18
up = { rate_mbit = 8, buffer_ms = 100 }
down = { rate_mbit = 8, buffer_ms = 100 }

[link.lte]
kind = "lte"
base_rtt_ms = 58
up = { rate_mbit = 4, buffer_ms = 100 }
down = { rate_mbit = 4, buffer_ms = 100 }

[traffic]
a-call = { class = "voice", service = "realtime", datagram_bytes = 100, interval_ms = 20 }
b-till = { class = "payment", service = "reliable", per_min = 1, request_bytes = 100, response_bytes = 100, timeout_s = 5 }
c-upload = { class = "bulk", service = "reliable", direction = "up", greedy = true, file_kb = 100 }
d-camera = { class = "video", service = "realtime", rate_mbit = 1, fps = 10, datagram_bytes = 1000 }

[[shops]]
group = "first"
count = 1
uplinks = [{ link = "fiber", upstream = "isp" }, { link = "lte" }]
flows = { a-call = 1, b-till = 1, c-upload = 1, d-camera = 1 }

[[shops]]
group = "second"
count = 1
uplinks = [{ link = "fiber", upstream = "isp" }, { link = "lte" }]
flows = { a-call = 1, b-till = 1, c-upload = 1, d-camera = 1 }

[[policy]]
version = 1

[[policy]]
version = 2
deny = { bulk = ["lte"] }
"#;
const CALL: usize = 0;
const TILL: usize = 1;
const UPLOAD: usize = 2;
const CAMERA: usize = 3;
/// Added to a flow of shop 0, it gives the same flow of shop 1.
const SECOND_SHOP: usize = 4;
const UP: Direction = Direction::Up;
const DOWN: Direction = Direction::Down;

pub(crate) fn create_plan(text: &str) -> Arc<Plan> {
    Arc::new(Plan::new(Scenario::parse(text, Path::new("test.toml")).unwrap()).unwrap())
}

pub(crate) fn create_options() -> CheckOptions {
    let stack = "test".to_owned();
    CheckOptions { runner: Runner::Simulator, stack, basis: None, report_directory: None }
}

pub(crate) fn check_records(plan: Arc<Plan>, options: CheckOptions, records: &[Record]) -> Report {
    let mut checker = Checker::new(plan, options).unwrap();
    records.iter().for_each(|record| checker.add_record(record).unwrap());
    checker.finish().unwrap()
}

/// What becomes of a datagram.
#[derive(Clone, Copy)]
enum Delivery {
    DelayMs(f64),
    Refused,
    Dropped,
}

#[derive(Clone)]
struct History {
    scenario: String,
    records: Vec<Record>,
}

impl History {
    fn new() -> Self {
        Self { scenario: SCENARIO.to_owned(), records: Vec::new() }
    }

    fn evaluate(&self, options: CheckOptions) -> Report {
        check_records(create_plan(&self.scenario), options, &self.records)
    }

    /// Adds a `[[check]]` with the fields in `text`, which are separated by semicolons.
    fn add_check(&mut self, text: &str) {
        self.scenario += &format!("[[check]]\n{}\n", text.replace("; ", "\n"));
    }

    /// Adds a `[[fault]]` that starts after the earlier ones, and records it as planned. `targets`
    /// are its hubs or connectors.
    fn add_fault(&mut self, text: &str, targets: &[usize]) {
        let first_index = create_plan(&self.scenario).faults.len();
        self.scenario += &format!("[[fault]]\n{}\n", text.replace("; ", "\n"));
        for (index, fault) in
            create_plan(&self.scenario).faults.iter().enumerate().skip(first_index)
        {
            let (start, end) = (fault.start, fault.end);
            let mut record = FaultRecord { index, start, end, ..FaultRecord::default() };
            match fault.action.get_failed_hubs() {
                Some(_) => record.hubs = targets.to_vec(),
                None => record.connectors = targets.to_vec(),
            }
            self.records.push(Record::Fault(record));
        }
    }

    /// Adds an event of the application that sends in `direction`.
    fn add_event(&mut self, flow: usize, direction: Direction, event: ApplicationEvent) {
        let host =
            if direction == UP { Host::Shop(flow / SECOND_SHOP) } else { Host::Connector(0) };
        self.records.push(Record::Application { flow, host, event });
    }

    fn add_connection_event(&mut self, flow: usize, direction: Direction, event: ConnectionEvent) {
        self.add_event(flow, direction, ApplicationEvent::Connection { number: 0, event });
    }

    fn open_connection(&mut self, flow: usize, time_s: f64) {
        let time = to_timestamp(time_s);
        self.add_connection_event(
            flow,
            UP,
            ConnectionEvent::Opened { time, tuple: create_tuple(flow) },
        );
        self.add_connection_event(flow, DOWN, ConnectionEvent::Accepted(time));
    }

    fn write(&mut self, flow: usize, time_s: f64, bytes: u32) {
        self.add_connection_event(
            flow,
            UP,
            ConnectionEvent::Written(create_progress(time_s, bytes)),
        );
    }

    fn read(&mut self, flow: usize, time_s: f64, bytes: u32) {
        self.add_connection_event(
            flow,
            DOWN,
            ConnectionEvent::Read(create_progress(time_s, bytes)),
        );
    }

    /// Sends a datagram each 20 ms from 0 to 10 s. Five datagrams form a frame.
    fn add_datagrams(
        &mut self,
        flow: usize,
        direction: Direction,
        get_outcome: impl Fn(u32) -> Delivery,
    ) {
        for sequence in 0..500 {
            self.add_datagram(flow, direction, sequence, 100, get_outcome(sequence));
        }
    }

    fn add_datagram(
        &mut self,
        flow: usize,
        direction: Direction,
        sequence: u32,
        length: u16,
        outcome: Delivery,
    ) {
        let origin = to_timestamp(f64::from(sequence) * 0.02);
        let starts_frame = sequence.is_multiple_of(5);
        let entries = vec![SentDatagram { offset_micros: 0, sequence, length, starts_frame }];
        self.add_event(flow, direction, ApplicationEvent::DatagramsSent(Batch { origin, entries }));
        match outcome {
            Delivery::DelayMs(delay_ms) => {
                self.receive_datagram(flow, direction, sequence, delay_ms)
            }
            Delivery::Refused => {
                self.add_event(flow, direction, ApplicationEvent::DatagramRefused(sequence))
            }
            Delivery::Dropped => {}
        }
    }

    fn receive_datagram(
        &mut self,
        flow: usize,
        direction: Direction,
        sequence: u32,
        delay_ms: f64,
    ) {
        let origin = to_timestamp(f64::from(sequence) * 0.02 + delay_ms / 1e3);
        let delay_micros = (delay_ms * 1e3).round() as u32;
        let entries =
            vec![ReceivedDatagram { offset_micros: 0, sequence, delay_micros, sender: 0 }];
        let event = ApplicationEvent::DatagramsReceived(Batch { origin, entries });
        self.add_event(flow, direction.reverse(), event);
    }

    /// Records 10 s of a link. `fill_bin` gets the recorder and the start of each bin in seconds.
    fn add_link(
        &mut self,
        link: LinkId,
        capacity_mbit: u64,
        fill_bin: impl Fn(&mut LinkRecorder, f64),
    ) {
        let mut recorder = LinkRecorder::new(link);
        let width = link.get_bin_nanos();
        (0..10_000_000_000 / width)
            .for_each(|bin| fill_bin(&mut recorder, (bin * width) as f64 / 1e9));
        self.records.push(recorder.flush(to_timestamp(10.0), |_, _| capacity_mbit * width / 8000));
    }

    fn add_gateway_event(&mut self, role: Role, index: usize, time_s: f64, event: GatewayEvent) {
        let gateway = GatewayIndex { role, index };
        self.records.push(Record::Gateway { time: to_timestamp(time_s), gateway, event });
    }

    fn adopt_policy(&mut self, shop: usize, time_s: f64, version: u64) {
        for create_event in [GatewayEvent::PolicyApplied, GatewayEvent::PolicyAcknowledged] {
            self.add_gateway_event(Role::Shop, shop, time_s, create_event(PolicyVersion(version)));
        }
    }

    /// Adds a flow-log line of the gateway with `role` for the upload of shop 0.
    fn add_flow_log(&mut self, role: Role, time_s: f64, fields: serde_json::Value) {
        let mut line = serde_json::json!({
            "flow": 7, "peer": "peer", "opened_locally": role == Role::Shop, "transport": "tcp",
            "tuple": create_tuple(UPLOAD), "class": "bulk", "accepted_bytes": 0,
            "acknowledged_bytes": 0, "delivered_bytes": 0,
        });
        line.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let record = serde_json::from_value(line).unwrap();
        self.add_gateway_event(role, 0, time_s, GatewayEvent::Flow { shop: 0, record });
    }

    fn add_lateness(&mut self, lateness: Duration) {
        let mut record = HarnessRecord::default();
        record.lateness.record(lateness);
        self.records.push(Record::Harness(Box::new(record)));
    }
}

fn create_tuple(flow: usize) -> FlowTuple {
    let source = SocketAddr::from(([10, 0, 0, 2], 40_000 + flow as u16));
    FlowTuple { source, destination: SocketAddr::from(([10, 1, 0, 1], 80)) }
}

fn create_progress(time_s: f64, bytes: u32) -> Batch<Progress> {
    Batch {
        origin: to_timestamp(time_s),
        entries: vec![Progress { offset_micros: 0, span_micros: 0, bytes }],
    }
}

fn get_uplink(index: usize) -> LinkId {
    LinkId::Uplink { index, direction: UP }
}
