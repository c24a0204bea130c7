//! Each test changes a correct history so that it breaks one invariant and no other.

use serde_json::json;

use super::*;

/// A call, a payment and an upload of 1,000 bytes that is still open.
fn create_history() -> History {
    let mut history = History::new();
    history.adopt_policy(0, 0.0, 1);
    history.add_datagrams(CALL, UP, |_| Delivery::DelayMs(10.0));
    history.add_event(TILL, DOWN, ApplicationEvent::PaymentSeen(0));
    history.open_connection(UPLOAD, 1.0);
    history.write(UPLOAD, 1.0, 1000);
    history.read(UPLOAD, 1.1, 1000);
    history.add_flow_log(Role::Shop, 2.0, json!({ "acknowledged_bytes": 1000 }));
    history.add_flow_log(Role::Connector, 2.0, json!({ "delivered_bytes": 1000 }));
    history
}

#[track_caller]
fn assert_violates(expected: &[usize], change: impl FnOnce(&mut History)) {
    let mut history = create_history();
    change(&mut history);
    let report = history.evaluate(CheckOptions { stack: "coupled".to_owned(), ..create_options() });
    let violated = report.invariants.iter().filter(|invariant| invariant.violation_count > 0);
    assert_eq!(Vec::from_iter(violated.map(|invariant| invariant.number)), expected, "{report}");
    assert_eq!(report.exit_status, u8::from(!expected.is_empty()), "{report}");
}

#[test]
fn correct_history_breaks_nothing() {
    assert_violates(&[], |history| {
        history.add_connection_event(UPLOAD, UP, ConnectionEvent::WriteFinished);
        history.add_connection_event(
            UPLOAD,
            DOWN,
            ConnectionEvent::ReadFinished(to_timestamp(3.0)),
        );
    });
}

#[test]
fn invariant_1_detects_wrong_extra_and_repeated_bytes() {
    assert_violates(&[1], |h| h.add_connection_event(UPLOAD, DOWN, ConnectionEvent::Corrupted(5)));
    assert_violates(&[1], |h| h.read(UPLOAD, 2.0, 1));
    assert_violates(&[1], |h| h.open_connection(UPLOAD, 2.0));
    assert_violates(&[1], |h| h.add_event(TILL, DOWN, ApplicationEvent::PaymentSeen(0)));
}

#[test]
fn invariant_1_detects_an_early_end_of_stream() {
    assert_violates(&[1], |h| {
        h.add_connection_event(UPLOAD, DOWN, ConnectionEvent::ReadFinished(to_timestamp(3.0)))
    });
    assert_violates(&[1], |history| {
        history.write(UPLOAD, 2.0, 1);
        history.add_connection_event(UPLOAD, UP, ConnectionEvent::WriteFinished);
        history.add_connection_event(
            UPLOAD,
            DOWN,
            ConnectionEvent::ReadFinished(to_timestamp(3.0)),
        );
    });
}

#[test]
fn invariant_2_requires_an_error_at_the_sender_for_lost_bytes() {
    assert_violates(&[2], |history| history.write(UPLOAD, 2.0, 1));
    for (failed_end, expected) in [(UP, &[][..]), (DOWN, &[2])] {
        assert_violates(expected, |history| {
            history.write(UPLOAD, 2.0, 1);
            history.add_connection_event(
                UPLOAD,
                failed_end,
                ConnectionEvent::Failed(to_timestamp(3.0)),
            );
        });
    }
}

#[test]
fn invariant_2_tells_lost_bytes_from_late_ones() {
    // The drain's deadline is at 20 s, and its longest extension ends at 320 s.
    let count_lost_and_late = |change: fn(&mut History)| {
        let mut history = create_history();
        history.write(UPLOAD, 2.0, 2);
        change(&mut history);
        let report = history.evaluate(create_options());
        let counts =
            ["lost_bytes", "late_bytes"].map(|name| report.invariants[1].named_counts[name]);
        assert_eq!(u64::from(report.exit_status), counts[0] + counts[1], "{report}");
        counts
    };
    assert_eq!(count_lost_and_late(|history| history.read(UPLOAD, 19.9, 2)), [0, 0]);
    assert_eq!(count_lost_and_late(|history| history.read(UPLOAD, 20.1, 2)), [0, 1]);
    assert_eq!(count_lost_and_late(|history| history.read(UPLOAD, 20.1, 1)), [1, 0]);
    assert_eq!(count_lost_and_late(|history| history.read(UPLOAD, 319.0, 1)), [0, 1]);
    assert_eq!(
        count_lost_and_late(|h| h.records.push(Record::CpuShortage(to_timestamp(300.0)))),
        [1, 0]
    );
    assert_eq!(
        count_lost_and_late(|h| h.records.push(Record::CpuShortage(to_timestamp(319.0)))),
        [0, 1]
    );
    let read_acknowledged_bytes_late = |history: &mut History| {
        history.add_connection_event(UPLOAD, UP, ConnectionEvent::Failed(to_timestamp(3.0)));
        history.add_flow_log(Role::Shop, 3.0, json!({ "acknowledged_bytes": 1002 }));
        history.read(UPLOAD, 21.0, 2);
    };
    assert_eq!(count_lost_and_late(read_acknowledged_bytes_late), [0, 1]);
    let fail_after_deadline = |history: &mut History| {
        history.add_connection_event(UPLOAD, UP, ConnectionEvent::Failed(to_timestamp(21.0)));
    };
    assert_eq!(count_lost_and_late(fail_after_deadline), [0, 1]);
    let finish_after_deadline = |history: &mut History| {
        history.read(UPLOAD, 3.0, 2);
        history.add_connection_event(UPLOAD, UP, ConnectionEvent::WriteFinished);
        history.add_connection_event(
            UPLOAD,
            DOWN,
            ConnectionEvent::ReadFinished(to_timestamp(21.0)),
        );
    };
    assert_eq!(count_lost_and_late(finish_after_deadline), [0, 1]);
}

#[test]
fn invariant_2_detects_a_lost_end_of_stream() {
    // The drain ends at 20 s.
    for (last_read_time, expected) in [(16.9, &[2][..]), (17.1, &[])] {
        assert_violates(expected, |history| {
            history.write(UPLOAD, 2.0, 1);
            history.add_connection_event(UPLOAD, UP, ConnectionEvent::WriteFinished);
            history.read(UPLOAD, last_read_time, 1);
        });
    }
}

#[test]
fn invariant_2_detects_an_early_acknowledgement_despite_an_error() {
    for (role, field) in [(Role::Shop, "acknowledged_bytes"), (Role::Connector, "delivered_bytes")]
    {
        assert_violates(&[2], |history| {
            history.write(UPLOAD, 2.0, 1);
            history.add_connection_event(UPLOAD, UP, ConnectionEvent::Failed(to_timestamp(3.0)));
            history.add_flow_log(role, 3.0, json!({ field: 1001 }));
        });
    }
}

#[test]
fn invariant_2_counts_an_incomplete_header_only_for_its_own_connection() {
    for (host, number, acknowledged_bytes, expected) in [
        (Host::Connector(0), 1, 16, &[][..]),
        (Host::Connector(0), 1, 17, &[2]),
        (Host::Connector(0), 2, 16, &[2]),
        (Host::Shop(0), 1, 16, &[2]),
    ] {
        assert_violates(expected, |history| {
            // The second connection has the tuple of the first, and is never accepted.
            let first_index = history.records.len();
            let (time, tuple) = (to_timestamp(3.0), create_tuple(UPLOAD));
            history.add_connection_event(UPLOAD, UP, ConnectionEvent::Opened { time, tuple });
            history.write(UPLOAD, 3.0, 100);
            history.add_connection_event(UPLOAD, UP, ConnectionEvent::Failed(time));
            for record in &mut history.records[first_index..] {
                if let Record::Application {
                    event: ApplicationEvent::Connection { number, .. },
                    ..
                } = record
                {
                    *number = 1;
                }
            }
            let bytes = crate::workload::encode_stream_identity(UPLOAD, number);
            history.records.push(Record::IncompleteHeader { host, bytes });
            let fields = json!({ "flow": 8, "acknowledged_bytes": acknowledged_bytes });
            history.add_flow_log(Role::Shop, 4.0, fields);
        });
    }
}

#[test]
fn invariant_3_detects_duplicates_reordering_and_misdelivery() {
    assert_violates(&[3], |history| history.receive_datagram(CALL, UP, 499, 11.0));
    assert_violates(&[3], |history| history.receive_datagram(CALL, UP, 500, 11.0));
    assert_violates(&[3], |history| {
        history.add_datagram(CALL, DOWN, 1, 100, Delivery::DelayMs(10.0));
        history.add_datagram(CALL, DOWN, 0, 100, Delivery::DelayMs(40.0));
    });
    assert_violates(&[3], |history| {
        let (time, detail) = (to_timestamp(1.0), "corrupted".to_owned());
        history.records.push(Record::Misdelivery {
            time,
            host: Host::Shop(1),
            reliable: false,
            detail,
        });
    });
}

#[test]
fn invariant_4_allows_only_the_measured_harness_error() {
    for (delay_ms, lateness_micros, expected) in
        [(150.0, 0, &[][..]), (150.001, 0, &[4]), (150.9, 1000, &[]), (151.1, 1000, &[4])]
    {
        assert_violates(expected, |history| {
            history.add_datagram(CALL, DOWN, 0, 100, Delivery::DelayMs(delay_ms));
            history.add_lateness(Duration::from_micros(lateness_micros));
        });
    }
}

#[test]
fn invariant_4_does_not_excuse_a_frozen_receiver() {
    assert_violates(&[4], |history| {
        history.add_fault("at_s = 1.05; kind = 'shop_pause'; for_s = 2", &[]);
        history.add_datagram(CALL, DOWN, 50, 100, Delivery::DelayMs(2051.0));
    });
}

#[test]
fn invariant_5_requires_a_refusal_before_during_and_after_a_failover() {
    // The hub fails at 1 s, which is the time of datagram 50.
    for sequence in [10, 49, 50, 60, 100, 102] {
        for (outcome, expected) in [(Delivery::Dropped, &[5][..]), (Delivery::Refused, &[])] {
            assert_violates(expected, |history| {
                history.add_fault("at_s = 1; kind = 'hub_kill'; hub = 'busiest'", &[0]);
                history.add_datagram(CALL, DOWN, sequence, 100, outcome);
            });
        }
    }
}

#[test]
fn invariant_5_does_not_excuse_a_link_loss() {
    assert_violates(&[5], |history| {
        history.add_link(get_uplink(0), 8, |recorder, time_s| {
            recorder.record_loss(to_timestamp(time_s));
        });
        history.add_datagram(CAMERA, UP, 200, 100, Delivery::Dropped);
    });
}

#[test]
fn invariant_5_limits_the_delay_of_a_refusal() {
    for (time_s, expected) in [(2.99, &[][..]), (3.01, &[5])] {
        assert_violates(expected, |history| {
            history.add_datagram(CAMERA, UP, 50, 100, Delivery::Dropped);
            let time = to_timestamp(time_s);
            history.add_event(CAMERA, UP, ApplicationEvent::DatagramError { sequence: 50, time });
        });
    }
}

#[test]
fn invariant_5_detects_a_silent_drop_of_a_large_datagram() {
    assert_violates(&[5], |history| history.add_datagram(CAMERA, UP, 0, 3000, Delivery::Dropped));
    assert_violates(&[], |history| history.add_datagram(CAMERA, UP, 0, 3000, Delivery::Refused));
}

#[test]
fn invariant_6_detects_versions_that_go_down_or_are_not_in_force() {
    for event in [GatewayEvent::PolicyApplied, GatewayEvent::PolicyAcknowledged] {
        assert_violates(&[6], |history| {
            history.adopt_policy(0, 3.0, 2);
            history.add_gateway_event(Role::Shop, 0, 4.0, event(PolicyVersion(1)));
        });
    }
    assert_violates(&[6], |history| {
        history.add_gateway_event(
            Role::Shop,
            0,
            4.0,
            GatewayEvent::PolicyAcknowledged(PolicyVersion(2)),
        );
    });
}

#[test]
fn invariant_6_detects_traffic_on_a_denied_link() {
    for (uplink, expected) in [(0, &[][..]), (1, &[6])] {
        assert_violates(expected, |history| {
            history.adopt_policy(0, 3.0, 2);
            history.write(UPLOAD, 4.0, 50_000);
            history.read(UPLOAD, 5.0, 50_000);
            history.add_link(get_uplink(uplink), 8, |r, time_s| {
                r.record_offer(to_timestamp(time_s), 1000)
            });
        });
    }
}

#[test]
fn invariant_7_detects_clear_text_and_exits() {
    assert_violates(&[7], |h| {
        h.records.push(Record::ClearText { time: to_timestamp(1.0), shop: 0 })
    });
    assert_violates(&[7], |history| {
        history.add_gateway_event(
            Role::Hub,
            1,
            1.0,
            GatewayEvent::UnexpectedExit("signal 6".to_owned()),
        );
    });
}
