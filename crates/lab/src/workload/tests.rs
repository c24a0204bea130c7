//! Runs both ends of each kind of traffic over an in-memory network with a fixed delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::payload::Pattern;
use super::*;
use crate::check::tests::{check_records, create_options, create_plan};
use crate::history::ConnectionEvent;
use crate::report::Report;

/// Half of the scenario's base RTT.
const DELAY: Duration = Duration::from_millis(10);
/// The bytes that a TCP socket can have in flight.
const WINDOW_BYTES: usize = 100_000;

/// Sockets `2n` and `2n + 1` are the opening and the accepting end of a connection.
#[derive(Default)]
struct Network {
    now: Timestamp,
    arrivals: BTreeMap<(Timestamp, usize), (u64, Arrival)>,
    arrival_count: usize,
    sockets: Vec<Socket>,
    is_reliable: bool,
    /// Inverts this byte of all that are written.
    corrupted_byte: Option<usize>,
    written_bytes: usize,
}

#[derive(Default)]
struct Socket {
    queue: VecDeque<u8>,
    in_flight_bytes: usize,
    is_finished: bool,
    is_reset: bool,
}

enum Arrival {
    Connection,
    Bytes(Vec<u8>),
    EndOfStream,
    Window(usize),
    Reset,
    Datagram(Vec<u8>),
}

impl Network {
    fn send_to_peer(&mut self, socket: SocketId, arrival: Arrival) {
        self.arrival_count += 1;
        self.arrivals.insert((self.now + DELAY, self.arrival_count), (socket.0 ^ 1, arrival));
    }

    fn copy_payload(&mut self, data: &[u8]) -> Vec<u8> {
        let mut copy = data.to_vec();
        let position = self.corrupted_byte.and_then(|index| index.checked_sub(self.written_bytes));
        position.and_then(|index| copy.get_mut(index)).into_iter().for_each(|byte| *byte = !*byte);
        self.written_bytes += data.len();
        copy
    }

    fn deliver(&mut self, application: &mut Application, id: SocketId, arrival: Arrival) {
        let socket = &mut self.sockets[id.0 as usize];
        match arrival {
            Arrival::Connection => return application.handle_accept(self, id),
            Arrival::Datagram(data) => {
                return application.handle_datagram(self.now, id, get_address(0), &data);
            }
            Arrival::Bytes(data) => socket.queue.extend(data),
            Arrival::EndOfStream => socket.is_finished = true,
            Arrival::Window(length) => socket.in_flight_bytes -= length,
            Arrival::Reset => socket.is_reset = true,
        }
        application.handle_ready(self, id);
    }
}

impl Sockets for Network {
    fn get_time(&self) -> Timestamp {
        self.now
    }

    fn connect(&mut self, _flow: usize) -> io::Result<(SocketId, FlowTuple)> {
        let id = SocketId(self.sockets.len() as u64);
        self.sockets.extend([Socket::default(), Socket::default()]);
        if self.is_reliable {
            self.send_to_peer(id, Arrival::Connection);
        }
        Ok((id, FlowTuple { source: get_address(id.0 as u16), destination: get_address(1) }))
    }

    fn write(&mut self, id: SocketId, data: &[u8]) -> io::Result<usize> {
        let socket = &mut self.sockets[id.0 as usize];
        let length = data.len().min(WINDOW_BYTES - socket.in_flight_bytes);
        if socket.is_reset || length == 0 {
            return Err(socket.get_error());
        }
        socket.in_flight_bytes += length;
        let copy = self.copy_payload(&data[..length]);
        self.send_to_peer(id, Arrival::Bytes(copy));
        Ok(length)
    }

    fn read(&mut self, id: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = &mut self.sockets[id.0 as usize];
        let length = io::Read::read(&mut socket.queue, buffer)?;
        if length == 0 {
            return if socket.is_finished { Ok(0) } else { Err(socket.get_error()) };
        }
        self.send_to_peer(id, Arrival::Window(length));
        Ok(length)
    }

    fn shutdown_write(&mut self, id: SocketId) -> io::Result<()> {
        self.send_to_peer(id, Arrival::EndOfStream);
        Ok(())
    }

    fn close(&mut self, _id: SocketId) {}

    fn send_datagram(
        &mut self,
        id: SocketId,
        _: Option<SocketAddr>,
        payload: &[u8],
        _: Timestamp,
    ) -> io::Result<()> {
        assert!(contains_marker(payload));
        let copy = self.copy_payload(payload);
        self.send_to_peer(id, Arrival::Datagram(copy));
        Ok(())
    }
}

impl Socket {
    fn get_error(&self) -> io::Error {
        if self.is_reset { io::ErrorKind::ConnectionReset } else { io::ErrorKind::WouldBlock }
            .into()
    }
}

fn get_address(port: u16) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], port))
}

/// Runs one flow for 20 s. `traffic` has the fields of its section, and `checks` inline tables.
fn run_flow(traffic: &str, checks: &str, mut network: Network) -> (Report, Vec<Record>) {
    let plan = create_plan(&format!(
        "schema = 1\nname = 'test'\nrun = {{ duration_s = 20 }}\nhubs = {{ count = 1 }}\n\
         link.fiber = {{ kind = 'fiber', base_rtt_ms = 20, up = {{ rate_mbit = 1, buffer_ms = 1 }}, \
         down = {{ rate_mbit = 1, buffer_ms = 1 }} }}\ntraffic.flow = {{ {traffic} }}\n\
         shops = [{{ group = 'all', count = 1, uplinks = [{{ link = 'fiber' }}], flows = {{ flow = 1 }} }}]\n\
         check = [{checks}]"
    ));
    network.is_reliable = plan.flows[0].service == Service::Reliable;
    let mut ends = [
        Application::new_shop(plan.clone(), 0),
        Application::new_datacenter(plan.clone(), 0, 0, 1),
    ];
    if plan.flows[0].traffic.opened_by == Opener::Connector {
        ends.reverse();
    }
    loop {
        let next_arrival = network.arrivals.keys().next().map_or(Timestamp::MAX, |key| key.0);
        network.now = ends.iter().map(Application::poll_timeout).fold(next_arrival, Timestamp::min);
        if network.now > plan.get_drain_deadline() {
            break;
        } else if network.now == next_arrival {
            let (_, (id, arrival)) = network.arrivals.pop_first().unwrap();
            network.deliver(&mut ends[id as usize % 2], SocketId(id), arrival);
        }
        ends.iter_mut().for_each(|end| end.advance(&mut network));
    }
    assert!(ends.iter().all(Application::is_idle));
    let records: Vec<_> = ends.iter_mut().flat_map(Application::drain_records).collect();
    (check_records(plan, create_options(), &records), records)
}

/// Asserts that `checks` hold whichever side opens the flow, and returns one history.
#[track_caller]
fn assert_checks(traffic: &str, checks: &str) -> Vec<Record> {
    let [records, _] = ["shop", "connector"].map(|opener| {
        let (report, records) =
            run_flow(&format!("{traffic}, opened_by = '{opener}'"), checks, Network::default());
        assert_eq!(report.exit_status, 0, "opened by {opener}: {report}");
        records
    });
    records
}

fn count_events(records: &[Record], is_counted: fn(&ApplicationEvent) -> bool) -> usize {
    records
        .iter()
        .filter(|r| matches!(r, Record::Application { event, .. } if is_counted(event)))
        .count()
}

fn count_connections(records: &[Record]) -> usize {
    count_events(records, |e| {
        matches!(e, ApplicationEvent::Connection { event: ConnectionEvent::Accepted(_), .. })
    })
}

const TILL: &str = "class = 'payment', service = 'reliable', request_bytes = [300, 1200], \
                    response_bytes = [200, 600], server_ms = [1, 5], timeout_s = 5";
const CALL: &str = "class = 'voice', service = 'realtime', datagram_bytes = 172, interval_ms = 20";
const CAMERA: &str =
    "class = 'video', rate_mbit = 1, fps = 15, keyframe_every_s = 2, keyframe_kb = 50";
const BULK: &str = "class = 'bulk', service = 'reliable'";

#[test]
fn payments_arrive_at_their_rate_and_are_all_answered() {
    let checks = "{ metric = 'payments_failed', max = 0 }, { metric = 'stall_max_ms', min = 9.9, max = 10.1 }";
    for (mode, is_persistent) in [("persistent", true), ("per-request", false)] {
        let traffic = format!(
            "{TILL}, per_min = 300, connection = '{mode}', handshake_bytes = [[500, 3000]]"
        );
        let records = assert_checks(&traffic, checks);
        let count = count_events(&records, |event| matches!(event, ApplicationEvent::Payment(_)));
        assert!((70..130).contains(&count), "{count}");
        assert_eq!(
            count_events(&records, |e| matches!(e, ApplicationEvent::PaymentSeen(_))),
            count
        );
        assert_eq!(count_connections(&records), if is_persistent { 1 } else { count });
    }
}

#[test]
fn payment_on_an_ideal_network_has_no_added_delay() {
    let checks = "{ metric = 'payment_added_p99_ms', min = -0.01, max = 0.01 }";
    assert_checks(&format!("{TILL}, per_min = 12, handshake_bytes = [[10, 10], [10, 10]]"), checks);
}

#[test]
fn slow_payment_times_out_and_keeps_its_connection() {
    let traffic = format!("{}, per_min = 60", TILL.replace("timeout_s = 5", "timeout_s = 0.015"));
    assert_eq!(
        count_connections(&assert_checks(&traffic, "{ metric = 'payments_failed', min = 10 }")),
        1
    );
}

#[test]
fn backlog_of_payments_leaves_no_bytes_in_flight_after_the_drain() {
    // The till completes 50 of 100 payments per second.
    let traffic = format!("{}, per_min = 6000", TILL.replace("timeout_s = 5", "timeout_s = 100"));
    assert_checks(&traffic, "{ metric = 'payments_failed', min = 100 }");
}

#[test]
fn call_sends_both_ways_and_less_in_silence() {
    // 172 bytes each 20 ms are 68.8 kbit/s.
    let checks = "{ metric = 'voice_added_rtt_p99_ms', min = -0.01, max = 0.01 }, \
                  { metric = 'payload_min_kbit', window_s = [1, 20], min = 137.5, max = 137.7 }";
    assert_checks(CALL, checks);
    let checks = "{ metric = 'payload_min_kbit', min = 20, max = 60 }";
    assert_checks(&format!("{CALL}, talk_s = 0.2, silence_s = 0.8"), checks);
}

#[test]
fn cameras_keep_their_mean_rate() {
    let rate = "{ metric = 'payload_min_kbit', direction = 'up', window_s = [2, 18], min = 995, max = 1005 }";
    let backlog = "{ metric = 'backlog_max_kb', min = 50, max = 50.1 }";
    assert_checks(&format!("{CAMERA}, service = 'reliable'"), &format!("{rate}, {backlog}"));
    let frames = "{ metric = 'video_frames_pct', min = 100 }";
    assert_checks(
        &format!("{CAMERA}, service = 'realtime', datagram_bytes = 1200"),
        &format!("{rate}, {frames}"),
    );
}

#[test]
fn bulk_sources_are_paced_greedy_or_single() {
    for direction in ["up", "down"] {
        // The number of files, with 20 ms of round trips per 100 kB, and the rate.
        for (source, file_counts, kbit) in [
            ("rate_mbit = 2, file_kb = 1000", 5..=6, 1990..2010),
            ("greedy = true, file_kb = 950", 90..=101, 34_000..38_100),
            ("once_kb = 500", 1..=1, 199..201),
        ] {
            let checks = format!(
                "{{ metric = 'payload_min_kbit', min = {}, max = {} }}",
                kbit.start, kbit.end
            );
            let records =
                assert_checks(&format!("{BULK}, direction = '{direction}', {source}"), &checks);
            assert!(file_counts.contains(&count_connections(&records)), "{source}");
        }
    }
}

#[test]
fn source_reconnects_after_a_reset_and_catches_up() {
    let mut network = Network::default();
    for id in [0, 1] {
        network
            .arrivals
            .insert((Timestamp::from_nanos(5_000_000_000), id), (id as u64, Arrival::Reset));
    }
    let checks = "{ metric = 'flow_resets', min = 1, max = 1 }, { metric = 'payload_min_kbit', min = 980 }, \
                  { metric = 'stall_max_ms', min = 100, max = 150 }";
    let (report, _) = run_flow(&format!("{CAMERA}, service = 'reliable'"), checks, network);
    assert_eq!(report.exit_status, 0, "{report}");
}

#[test]
fn receivers_detect_any_changed_byte() {
    let upload = format!("{BULK}, direction = 'up', once_kb = 10");
    for (traffic, invariant, indices) in
        [(&*upload, 1, [12, 20, 512, 9999]), (CALL, 3, [0, 13, 31, 171])]
    {
        for index in indices {
            let (report, _) = run_flow(
                traffic,
                "",
                Network { corrupted_byte: Some(index), ..Network::default() },
            );
            assert!(report.invariants[invariant - 1].violation_count > 0, "byte {index}: {report}");
        }
    }
}

#[test]
fn payload_bytes_are_evenly_distributed() {
    let mut payload = vec![0; 1 << 20];
    Pattern(1).fill(3, &mut payload);
    let mut counts = [0.0_f64; 256];
    payload.iter().for_each(|&byte| counts[usize::from(byte)] += 1.0 / f64::from(1 << 20));
    let entropy_bits: f64 = counts.iter().map(|share| -share * share.log2()).sum();
    assert!(entropy_bits > 7.98, "{entropy_bits}");
    assert_eq!(Pattern(1).find_mismatch(1003, &payload[1000..]), None);
    assert!(Pattern(2).find_mismatch(3, &payload).is_some());
}

#[test]
fn server_records_the_error_for_a_datagram_of_another_connectors_server() {
    let plan = create_plan(include_str!("../../../../scenarios/reference-shop.toml"));
    let flow = plan.flows.iter().position(|it| it.service == Service::Realtime).unwrap();
    let (sent_at, direction, mut payload) = (Timestamp::ZERO, Direction::Down, [0; 64]);
    DatagramHeader { flow, sequence: 7, sent_at, direction, sender: 0 }
        .write_datagram(&plan, &mut payload);
    let mut server = Application::new_datacenter(plan, 1, 1, 2);
    server.handle_datagram_error(sent_at, &payload);
    let expected = ApplicationEvent::DatagramError { sequence: 7, time: sent_at };
    let records: Vec<_> = server.drain_records().collect();
    assert!(matches!(&records[..], [Record::Application { event, .. }] if *event == expected));
}
