use std::path::Path;
use std::sync::Arc;

use nestgate_wire::Role;

use super::*;
use crate::check::tests::create_plan;
use crate::history::GatewayIndex;
use crate::scenario::{NoiseReplay, NoiseTrace, Plan};
use crate::sim::{SimOptions, Stack, evaluate_simulation};

const HEADER: &str = "host,thread,destination,start_ms,length_ms\n";
/// One call on fiber. Its checks fail, so that the report has their timelines.
const SCENARIO: &str = r#"
schema = 1
name = "test"
run = { warmup_s = 2, duration_s = 6 }
hubs = { count = 1, app_rtt_ms = 2 }
traffic.call = { class = "voice", service = "realtime", datagram_bytes = 100, interval_ms = 20 }
shops = [{ group = "shops", count = 1, uplinks = [{ link = "fiber" }], flows = { call = 1 } }]
check = [
    { basis = "target", metric = "stall_max_ms", direction = "up", max = 0 },
    { basis = "target", metric = "stall_max_ms", direction = "down", max = 0 },
]

[link.fiber]
kind = "fiber"
base_rtt_ms = 20
up = { rate_mbit = 8, buffer_ms = 100 }
down = { rate_mbit = 8, buffer_ms = 100 }
"#;

fn create_hold(start_ms: u64, end_ms: u64) -> Hold {
    Timestamp::from_nanos(start_ms * 1_000_000)..Timestamp::from_nanos(end_ms * 1_000_000)
}

fn parse_rows(rows: &str) -> Result<NoiseTrace, String> {
    NoiseTrace::parse(&format!("{HEADER}{rows}"), Path::new("noise.csv")).map_err(|e| e.to_string())
}

fn create_noisy_plan(rows: &str, length_factor: f64) -> Plan {
    let plan = Plan::clone(&create_plan(SCENARIO));
    let noise = NoiseReplay::new(&plan, &parse_rows(rows).unwrap(), length_factor);
    Plan { noise: Arc::new(noise), ..plan }
}

#[test]
fn recorder_omits_short_holds_and_those_that_barely_extend_the_last() {
    let mut recorder = HoldRecorder::default();
    for (start_ms, end_ms) in [(0, 4), (10, 50), (20, 50), (30, 54), (40, 60)] {
        recorder.record_hold(create_hold(start_ms, end_ms));
    }
    assert_eq!(recorder.holds, [create_hold(10, 50), create_hold(40, 60)]);
}

#[test]
fn trace_survives_a_round_trip_and_spreadsheet_formatting() {
    let trace = parse_rows("hub-0,1,,30,10\nhub-0,1,,5,40\nhub-0,,shop-2,7,8\n").unwrap();
    assert_eq!(
        Vec::from_iter(trace.channels.values()),
        [&[create_hold(5, 45)], &[create_hold(7, 15)]]
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    trace.write_file(file.path()).unwrap();
    let text = std::fs::read_to_string(file.path()).unwrap();
    let text = format!("\u{feff}{}", text.to_uppercase().replace('\n', " \r\n,,,,\r\n"));
    assert_eq!(NoiseTrace::parse(&text, file.path()).unwrap(), trace);
}

#[test]
fn invalid_row_is_named_with_its_line() {
    for (rows, expected) in [
        ("", "noise.csv: the noise trace has no rows"),
        ("hub-0,0,,1,1\nrouter-0,0,,1,1", "noise.csv:3: expected shop-N, hub-N or connector-N"),
        ("hub-0,0,shop-0,1,1", "noise.csv:2: expected either a thread or a destination"),
        ("hub-0,0,,NaN,1", "noise.csv:2: expected start_ms >= 0"),
        ("hub-0,0,,1,1e300", "noise.csv:2: expected start_ms >= 0"),
    ] {
        let error = parse_rows(rows).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn pauses_repeat_with_scaled_lengths() {
    let noise = create_noisy_plan("hub-0,0,,900,50", 2.0).noise;
    let [hub, shop] = [Role::Hub, Role::Shop].map(|role| GatewayIndex { role, index: 0 });
    let pauses = noise.list_pauses(hub, &create_hold(1000, 4000));
    assert!(pauses.len() >= 3);
    for pair in pauses.windows(2) {
        let Hold { start, end } = pair[0];
        assert_eq!([end - start, pair[1].start - start], [100, 1000].map(Duration::from_millis));
        let before = start - Duration::from_nanos(1);
        let resume_times = [before, start, end].map(|time| noise.get_resume_time(hub, time));
        assert_eq!(resume_times, [before, end, end]);
        assert_eq!(noise.get_resume_time(shop, start), start);
    }
}

/// Each hold lasts 100 ms, and a call has 20 ms between its datagrams.
#[test]
fn simulator_applies_each_hold_to_its_direction_and_the_report_shows_it() {
    for (channel, stalled_directions, column) in [
        ("shop-0,0,", [true, true], "shop_pause_ms"),
        ("hub-0,0,", [true, true], "hub_pause_ms"),
        ("connector-0,0,", [true, true], "connector_pause_ms"),
        ("shop-0,,hub-0", [true, false], "access_delay_ms"),
        ("hub-0,,shop-0", [false, true], "access_delay_ms"),
        ("hub-0,,connector-0", [true, false], "leg_delay_ms"),
        ("connector-0,,hub-0", [false, true], "leg_delay_ms"),
    ] {
        let plan = Arc::new(create_noisy_plan(&format!("{channel},1900,100"), 1.0));
        let options = SimOptions::new(Stack::find("coupled").unwrap());
        let report = evaluate_simulation(plan, &options, None, None, &|_| ()).unwrap();
        let control_ms = report.figures.voice_delay.control.as_ref().unwrap().pooled_p99_ms;
        assert_eq!(control_ms > 50.0, column.ends_with("delay_ms"), "{channel}: {report}");
        for (check, is_stalled) in report.checks.iter().zip(stalled_directions) {
            assert_eq!(check.value.unwrap() > 70.0, is_stalled, "{channel}: {report}");
            let timeline = check.worst_flow.as_ref().unwrap();
            let index = timeline.columns.iter().position(|name| name == column).unwrap();
            assert!(timeline.rows.iter().any(|row| row[index] == Some(100.0)), "{report}");
        }
    }
}

#[test]
fn overlapping_holds_count_once_and_only_within_the_interval() {
    let [interval, holds @ ..] = [(10, 100), (0, 30), (20, 40), (90, 200)]
        .map(|(start, end)| Timestamp::from_nanos(start)..Timestamp::from_nanos(end));
    assert_eq!(sum_held_time(&holds, &interval), Duration::from_nanos(40));
}
