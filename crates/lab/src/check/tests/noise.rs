//! Measured noise in the report, and the timeline of a failed check's worst flow.

use nestgate_wire::Timestamp;

use super::*;
use crate::noise::{Channel, NoiseRecord};

/// Shop 0 on machine 2 loses its upward voice from 4 to 5 s, while the machine of hub 1 pauses.
fn create_history() -> History {
    let mut history = History::new();
    history.add_datagrams(CALL, UP, |n| {
        if (200..250).contains(&n) { Delivery::Dropped } else { Delivery::DelayMs(10.0) }
    });
    for (machine, role, index) in [(0, Role::Hub, 0), (1, Role::Hub, 1), (2, Role::Shop, 0)] {
        let gateways = vec![GatewayIndex { role, index }];
        history.records.push(Record::Placement { machine, gateways });
    }
    for (machine, channel, start_ms, end_ms) in [
        (0, Channel::Thread(0), 4000, 4700),
        (1, Channel::Thread(3), 4000, 4900),
        (2, Channel::Packets(1), 4010, 4200),
    ] {
        let [start, end] = [start_ms, end_ms].map(|ms| Timestamp::from_nanos(ms * 1_000_000));
        let holds = Vec::from_iter(Some(start..end));
        history.records.push(Record::Noise(NoiseRecord { machine, channel, holds }));
    }
    let traffic = (0..40).map(|bin| HubTraffic { hub: 1, shop: 0, bin, bytes: 100, packets: 1 });
    history.records.extend(traffic.map(Record::HubTraffic));
    history
}

#[test]
fn failed_check_shows_its_worst_flow_beside_the_pauses_of_its_own_hub() {
    let mut history = create_history();
    history.add_check("basis = 'brief'; metric = 'voice_delivered_pct'; min = 99");
    history.add_check("basis = 'brief'; metric = 'voice_delivered_pct'; min = 99; over = 'pooled'");
    history.add_check("basis = 'brief'; metric = 'voice_delivered_pct'; min = 50");
    let report = history.evaluate(create_options());
    assert!(report.checks[2].worst_flow.is_none());
    for check in &report.checks[..2] {
        let timeline = check.worst_flow.as_ref().unwrap();
        assert_eq!(
            timeline.title,
            "shop-0 flow 0 (a-call), up: 50 undelivered datagrams from 4.00 s"
        );
        assert!(report.to_string().contains(&timeline.title));
        let get_cells = |time_s| {
            let row = timeline.rows.iter().find(|row| row[0] == Some(time_s)).unwrap();
            ["flow_kbit", "hub", "hub_pause_ms", "access_delay_ms"]
                .map(|name| row[timeline.columns.iter().position(|c| c == name).unwrap()].unwrap())
        };
        assert_eq!(get_cells(3.0), [42.0, 1.0, 0.0, 0.0]);
        assert_eq!(get_cells(4.0), [0.0, 1.0, 900.0, 190.0]);
    }
}

#[test]
fn measured_noise_is_exported_by_role() {
    let directory = tempfile::tempdir().unwrap();
    let report_directory = Some(directory.path().to_owned());
    create_history().evaluate(CheckOptions { report_directory, ..create_options() });
    let text = fs::read_to_string(directory.path().join(NOISE_FILE_NAME)).unwrap();
    let mut rows = Vec::from_iter(text.lines().skip(1));
    rows.sort();
    assert_eq!(rows, ["hub-0,0,,4000,700", "hub-1,3,,4000,900", "shop-0,,hub-1,4010,190"]);
}
