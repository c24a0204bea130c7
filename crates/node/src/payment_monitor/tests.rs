use super::PaymentEvent::*;
use super::*;

const REQUEST: PaymentEvent = Sent(Payload { length: 200, end_sequence: None });
const SHORT_MESSAGE: PaymentEvent = Sent(Payload { length: 24, end_sequence: None });
const ANSWER: PaymentEvent = Received(Payload { length: 200, end_sequence: None });
const NORMAL_END: PaymentEvent = Closed(FlowEnd::Finished);

/// Each event with its time in milliseconds.
type Script = [(u64, PaymentEvent)];

/// Runs one connection for each start time in milliseconds and script, for 60 s. Returns the total
/// and the consecutive failures.
fn count_failures(transport: Transport, connections: &[(u64, &Script)]) -> (u64, u32) {
    let (mut monitor, mut report) = (PaymentMonitor::default(), TrafficReport::default());
    for time_ms in (0..60_000).step_by(50) {
        let now = Timestamp::ZERO + Duration::from_millis(time_ms);
        for (port, (start_ms, script)) in (1..).zip(connections) {
            for (_, event) in script.iter().filter(|(at_ms, _)| start_ms + at_ms == time_ms) {
                monitor.record_event(now, build_key(transport, port), *event);
            }
        }
        monitor.update_report(now, &mut report);
    }
    (report.failed_payment_count, report.consecutive_payment_failures)
}

fn build_key(transport: Transport, port: u16) -> PaymentKey {
    let (source, destination) = (([10, 0, 0, 1], port).into(), ([10, 1, 0, 1], 8583).into());
    (transport, FlowTuple { source, destination })
}

fn prepend_opening(script: &Script) -> Vec<(u64, PaymentEvent)> {
    [&[(0, Opened), (0, Connected)], script].concat()
}

fn prepend_handshake(script: &Script) -> Vec<(u64, PaymentEvent)> {
    prepend_opening(&[&[(0, REQUEST), (50, ANSWER)], script].concat())
}

#[test]
fn each_failed_payment_counts_once_and_extends_the_series() {
    let build_reset = |reason| Closed(FlowEnd::Reset(reason));
    let (timeout, limit) =
        (build_reset(ResetReason::ConnectTimeout), build_reset(ResetReason::LimitReached));
    let segment = Sent(Payload { length: 200, end_sequence: Some(5) });
    for script in [
        prepend_opening(&[(0, REQUEST), (3000, Finished), (3050, NORMAL_END)]),
        prepend_opening(&[(0, REQUEST), (300, REQUEST), (600, REQUEST), (12_000, NORMAL_END)]),
        prepend_opening(&[(0, REQUEST), (20_000, build_reset(ResetReason::PeerLost))]),
        prepend_opening(&[(0, REQUEST), (12_000, ANSWER), (12_000, NORMAL_END)]),
        prepend_opening(&[(0, segment), (12_000, segment), (24_000, segment)]),
        vec![(0, Opened), (15_000, timeout), (16_000, Opened), (31_000, timeout)],
        vec![(0, Opened), (0, limit), (0, Opened), (0, limit), (0, Opened), (0, limit)],
        vec![(0, Opened), (50, Aborted)],
        vec![(0, Opened), (50, Unreachable)],
        vec![(0, Refused), (1000, Refused), (3000, Refused)],
    ] {
        let connections = [0, 4000, 8000].map(|start_ms| (start_ms, &script[..]));
        assert_eq!(count_failures(Transport::Tcp, &connections), (3, 3), "{script:?}");
    }
}

#[test]
fn handshakes_hide_no_failed_payments() {
    for script in [
        &[(50, REQUEST)][..],
        &[(500, SHORT_MESSAGE), (800, Aborted)],
        &[(50, SHORT_MESSAGE), (15_000, Finished), (15_050, NORMAL_END)],
        &[(500, SHORT_MESSAGE), (3500, Finished), (3550, NORMAL_END)],
        &[(50, REQUEST), (500, NORMAL_END)],
        &[(50, REQUEST), (15_000, SHORT_MESSAGE), (15_000, Finished), (15_050, NORMAL_END)],
    ] {
        let script = prepend_handshake(script);
        let connections = Vec::from_iter((0..10).map(|index| (index * 4000, &script[..])));
        assert_eq!(count_failures(Transport::Tcp, &connections), (10, 10), "{script:?}");
    }
}

#[test]
fn successful_payment_ends_only_an_earlier_series() {
    let failure = prepend_handshake(&[(500, REQUEST), (800, Aborted)]);
    for script in [
        &[(500, REQUEST), (900, ANSWER)][..],
        &[(500, REQUEST), (900, ANSWER), (900, SHORT_MESSAGE), (900, Finished), (950, NORMAL_END)],
        &[(50, REQUEST), (100, ANSWER), (500, REQUEST), (900, ANSWER), (950, SHORT_MESSAGE)],
        &[(500, REQUEST), (900, ANSWER), (20_000, SHORT_MESSAGE), (20_600, NORMAL_END)],
    ] {
        let success = prepend_handshake(script);
        let connections = [(0, &failure[..]), (1000, &failure), (2000, &success), (4000, &failure)];
        assert_eq!(count_failures(Transport::Tcp, &connections), (3, 1), "{script:?}");
    }
}

#[test]
fn server_that_sends_first_ends_a_series() {
    let success = prepend_opening(&[(50, ANSWER), (100, NORMAL_END)]);
    assert_eq!(count_failures(Transport::Tcp, &[(0, &[(0, Refused)]), (1000, &success)]), (1, 0));
}

#[test]
fn opening_that_succeeds_on_another_connector_has_not_failed() {
    let reset = Closed(FlowEnd::Reset(ResetReason::PeerLost));
    let script = [(0, Opened), (500, reset), (500, Opened), (600, Connected)];
    assert_eq!(count_failures(Transport::Tcp, &[(0, &script)]), (0, 0));
}

#[test]
fn datagram_fails_by_timeout_or_error() {
    let script = [(0, REQUEST), (50, ANSWER), (1000, REQUEST), (1050, Unreachable)];
    let connections = [(0, &script[..]), (2000, &[(0, REQUEST), (2000, REQUEST)])];
    assert_eq!(count_failures(Transport::Udp, &connections), (2, 2));
}

#[test]
fn connections_from_one_port_are_judged_separately() {
    for (second_event, expected_count) in [(ANSWER, 0), (Finished, 1)] {
        let (mut monitor, mut report) = (PaymentMonitor::default(), TrafficReport::default());
        let first = [Opened, Connected, REQUEST, second_event].map(|event| (1, event));
        let rest = [(2, Opened), (2, Connected), (2, REQUEST), (1, NORMAL_END), (2, ANSWER)];
        for (flow, event) in first.into_iter().chain(rest) {
            let key = build_key(Transport::Tcp, 1);
            monitor.record_flow_event(Timestamp::ZERO, key, FlowHandle(flow), event);
        }
        monitor.update_report(Timestamp::ZERO + PAYMENT_TIMEOUT, &mut report);
        assert_eq!(report.failed_payment_count, expected_count);
    }
}

#[test]
fn table_is_limited_and_a_full_one_is_emptied() {
    let mut monitor = PaymentMonitor::default();
    for port in 0..5000 {
        monitor.record_event(Timestamp::ZERO, build_key(Transport::Tcp, port), Refused);
    }
    assert_eq!(monitor.connections.len(), MAX_CONNECTIONS);
    let mut report = TrafficReport::default();
    monitor.update_report(Timestamp::ZERO, &mut report);
    assert_eq!((monitor.connections.len(), report.failed_payment_count), (0, 5000));
}
