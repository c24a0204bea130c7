//! The tables of where the time went, and the shops whose machines were on time.

use nestgate_wire::Timestamp;

use super::*;
use crate::noise::{Channel, NoiseRecord};
use crate::report::Cores;

/// Machine N runs shop N and hub N, and machine 2 the connector. Shop 0 adds 5 ms to its calls.
/// Shop 1 adds 10 ms, and 60 ms after its hub is killed at 4 s.
fn create_history() -> History {
    let mut history = History::new();
    history.add_check("metric = 'voice_added_rtt_p99_ms'; max = 30");
    history.add_fault("at_s = 4; kind = 'hub_kill'; hub = 'index:1'; for_s = 3", &[1]);
    for (shop, added_ms) in [(0, [5.0, 5.0]), (1, [10.0, 60.0])] {
        let call = CALL + shop * SECOND_SHOP;
        let get_delivery = |n| Delivery::DelayMs(10.0 + added_ms[usize::from(n > 200)]);
        history.add_datagrams(call, UP, get_delivery);
        history.add_datagrams(call, DOWN, |_| Delivery::DelayMs(10.0));
        let traffic =
            (0..40).map(|bin| HubTraffic { hub: shop, shop, bin, bytes: 100, packets: 1 });
        history.records.extend(traffic.map(Record::HubTraffic));
        let gateways =
            [Role::Shop, Role::Hub].map(|role| GatewayIndex { role, index: shop }).into();
        history.records.push(Record::Placement { machine: shop, gateways });
    }
    let gateways = vec![GatewayIndex { role: Role::Connector, index: 0 }];
    history.records.push(Record::Placement { machine: 2, gateways });
    history
}

/// Pauses a thread of `machine` for `pause_ms` in each second.
fn create_pauses(machine: usize, pause_ms: u64) -> Record {
    let starts = (0..10).map(|second| Timestamp::ZERO + Duration::from_secs(second));
    let holds = starts.map(|start| start..start + Duration::from_millis(pause_ms)).collect();
    Record::Noise(NoiseRecord { machine, channel: Channel::Thread(0), holds })
}

/// Returns the report and the text of `breakdown.md`.
fn evaluate_with_files(history: &History) -> (Report, String) {
    let directory = tempfile::tempdir().unwrap();
    let report_directory = Some(directory.path().to_owned());
    let options = CheckOptions { report_directory, runner: Runner::Machines, ..create_options() };
    (history.evaluate(options), fs::read_to_string(directory.path().join("breakdown.md")).unwrap())
}

#[test]
fn late_machine_excludes_its_shops_from_the_second_result_but_not_from_the_verdict() {
    let control = |shop, ms| Record::ControlDelay { shop, added_delay: Duration::from_millis(ms) };
    for (record, expected_count, expected_ms) in [
        (create_pauses(1, 15), 2, Some(60.0)),
        (create_pauses(1, 20), 1, Some(5.0)),
        (create_pauses(2, 20), 0, None),
        (control(1, 7), 2, Some(60.0)),
        (control(1, 9), 1, Some(5.0)),
    ] {
        let mut history = create_history();
        history.records.push(record);
        let (report, text) = evaluate_with_files(&history);
        let on_time = report.on_time.as_ref().unwrap();
        let result = &on_time.checks[0];
        assert_eq!(
            (on_time.shop_count, result.value.map(f64::round)),
            (expected_count, expected_ms)
        );
        assert_eq!(result.holds, expected_count == 1);
        assert!(text.contains(&format!("the machines of {expected_count} of 2 shops")), "{text}");
        assert!(report.verdict.starts_with("FAIL test: voice_added_rtt_p99_ms is 60"), "{report}");
    }
}

#[test]
fn tables_have_each_phase_with_its_last_shop_and_its_hub_changes() {
    let mut history = create_history();
    history.records.push(create_pauses(1, 20));
    for (time_s, cause) in [(1.0, "slow"), (4.1, "silent"), (8.0, "preferred"), (9.0, "silent")] {
        let event = GatewayEvent::HubChanged { cause: cause.to_owned() };
        history.add_gateway_event(Role::Shop, 1, time_s, event);
    }
    let (_, text) = evaluate_with_files(&history);
    for expected in [
        "# test (3 machines, stack test, seed 0): 2 shops, 3 hubs, 3 connectors\n",
        "| steady | added voice round trip at p99, ms | 5 | 10 | 10 | shop-1 on 1, hub-1 on 1, \
         connector-0 on 2 |\n",
        "| hub_kill at 4 s | added voice round trip at p99, ms | 5 | 60 | 60 | shop-1 on 1,",
        "| steady | slow | 1 |\n| hub_kill at 4 s | preferred | 1 |\n\
         | hub_kill at 4 s | silent | 2 |\n| whole run | any | 4 |\n\
         | whole run | forced by faults, with returns | 2 |\n",
        "\n| 1 | 1 | 2.0 | 20 |",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in\n{text}");
    }
}

#[test]
fn cores_of_a_program_are_summed_over_its_machines_in_each_phase() {
    let mut history = create_history();
    for (machine, second) in (0..3).flat_map(|machine| (0..=10).map(move |s: u64| (machine, s))) {
        // The hubs stop at the fault, and the counters do not start at 0.
        let micros = 7_000_000 + second.min(4) * 100_000;
        let times = ProcessTimes {
            user_micros: 5 * micros,
            kernel_micros: 2 * micros,
            waiting_micros: micros,
        };
        history.records.push(Record::MachineUsage(Box::new(MachineUsage {
            machine,
            time: to_timestamp(second as f64),
            core_count: 8,
            programs: [(if machine < 2 { Program::Hub } else { Program::Connector }, times)].into(),
            withheld_micros: (50 + second) * 1_000_000,
            disk_micros: 0,
            idle_micros: (50 + second) * 3_000_000,
        })));
    }
    let programs = evaluate_with_files(&history).0.breakdown.unwrap().programs;
    let hubs = programs.iter().filter(|row| row.program == Program::Hub);
    let stopped = Cores { withheld: 2.0, idle: 6.0, total: 16.0, ..Cores::default() };
    let running = Cores { computing: 1.0, kernel: 0.4, waiting: 0.2, ..stopped };
    assert_eq!(
        Vec::from_iter(hubs.map(|row| (row.machine_count, row.cores))),
        [(2, running), (2, stopped)]
    );
}
