//! Exit status, verdict line and report files.

use std::io::BufReader;

use super::*;

/// Voice is delivered to 96%, against one limit that holds and one that does not.
fn create_history() -> History {
    let mut history = History::new();
    history.add_datagrams(CALL, UP, |n| {
        if n < 20 { Delivery::Refused } else { Delivery::DelayMs(10.0) }
    });
    history.add_check("basis = 'brief'; metric = 'voice_delivered_pct'; min = 96");
    history.add_check("basis = 'target'; metric = 'voice_delivered_pct'; min = 99");
    history
}

fn evaluate_basis(history: &History, basis: &str) -> Report {
    history.evaluate(CheckOptions { basis: Some(basis.to_owned()), ..create_options() })
}

#[test]
fn last_line_names_the_first_failed_check() {
    let report = create_history().evaluate(create_options());
    assert_eq!(report.exit_status, 1);
    assert_eq!(
        report.to_string().lines().last().unwrap(),
        "FAIL test: voice_delivered_pct is 96, limit >= 99 [shop-0 (first), 1 of 1 fail]"
    );
}

#[test]
fn basis_selects_the_evaluated_checks() {
    let history = create_history();
    let statuses =
        ["brief", "target", "typo"].map(|basis| evaluate_basis(&history, basis).exit_status);
    assert_eq!(statuses, [0, 1, 2]);
}

#[test]
fn check_without_samples_fails_unless_it_is_not_applicable() {
    let mut history = History::new();
    history.add_check("metric = 'hub_cores'; max = 1");
    assert_eq!(history.evaluate(create_options()).exit_status, 0);
    assert_eq!(
        history
            .evaluate(CheckOptions { runner: Runner::Namespaces, ..create_options() })
            .exit_status,
        1
    );
    history.add_check("metric = 'payments_failed'; max = 0");
    assert!(history.evaluate(create_options()).verdict.contains("no samples"));
}

#[test]
fn inaccurate_harness_voids_the_run() {
    for (lateness_micros, dropped_packet_count, expected) in
        [(1900, 10, 1), (2100, 0, 2), (0, 11, 2)]
    {
        let mut history = create_history();
        history.add_lateness(Duration::from_micros(lateness_micros));
        let counts =
            HarnessRecord { packet_count: 1_000_000, dropped_packet_count, ..Default::default() };
        history.records.push(Record::Harness(Box::new(counts)));
        assert_eq!(history.evaluate(create_options()).exit_status, expected);
    }
}

#[test]
fn late_harness_passes_only_with_full_load_and_no_failure() {
    let text = include_str!("../../../../nestgate/tests/lab/hosted.toml");
    let text = &text[..text.find("[[fault]]").unwrap()];
    let mut history = History { scenario: text.to_owned(), records: Vec::new() };
    let options = crate::sim::SimOptions::new(crate::sim::Stack::find("coupled").unwrap());
    let mut sink = |record| {
        history.records.push(record);
        Ok(())
    };
    crate::sim::simulate(create_plan(text), &options, &mut sink, &|_| {}).unwrap();
    history.add_lateness(Duration::from_millis(9));
    let report = history.evaluate(create_options());
    assert_eq!(report.exit_status, 0, "{report}");
    assert!(report.verdict.contains("although the harness was 9."), "{report}");

    // The same records fall short of a schedule with more datagrams, or with more bytes.
    for (field, increased) in
        [("interval_ms = 20", "interval_ms = 19"), ("rate_mbit = 1\n", "rate_mbit = 1.05\n")]
    {
        let history = History { scenario: text.replace(field, increased), ..history.clone() };
        assert_eq!(history.evaluate(create_options()).exit_status, 2, "{increased}");
    }
    history.add_check("metric = 'voice_delivered_pct'; max = 1");
    assert_eq!(history.evaluate(create_options()).exit_status, 2);
}

#[test]
fn only_a_field_that_was_not_run_changes_the_status() {
    let mut history = create_history();
    history.records.push(Record::NotApplied("clock".to_owned()));
    assert_eq!(evaluate_basis(&history, "brief").exit_status, 0);
    history.records.push(Record::NotRun("trace".to_owned()));
    assert_eq!(evaluate_basis(&history, "brief").exit_status, 2);
}

#[test]
fn product_must_supply_the_records_that_invariants_need() {
    let mut history = History::new();
    history.open_connection(UPLOAD, 0.0);
    let report = history.evaluate(CheckOptions { stack: "coupled".to_owned(), ..create_options() });
    assert_eq!((report.exit_status, report.not_run.len()), (2, 2));
}

#[test]
fn record_from_another_scenario_is_an_error() {
    let mut checker = Checker::new(create_plan(SCENARIO), create_options()).unwrap();
    let event = ApplicationEvent::PaymentSeen(0);
    assert!(
        checker.add_record(&Record::Application { flow: 8, host: Host::Shop(0), event }).is_err()
    );
}

#[test]
fn report_files_hold_the_history_and_keep_text_as_text() {
    let directory = tempfile::tempdir().unwrap();
    let mut history = create_history();
    history.scenario = history.scenario.replace(
        "\"test\"",
        r#""test"
theme = "</script><b>{{data}}\n""#,
    );
    history.evaluate(CheckOptions {
        report_directory: Some(directory.path().to_owned()),
        ..create_options()
    });

    let file = BufReader::new(File::open(directory.path().join(HISTORY_FILE_NAME)).unwrap());
    let records: io::Result<Vec<_>> = HistoryReader::new(file).unwrap().collect();
    assert_eq!(records.unwrap(), history.records);
    let read = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    let json: serde_json::Value = serde_json::from_str(&read("report.json")).unwrap();
    assert_eq!(json["checks"][1]["value"], 96.0);
    assert_eq!(json["checks"][1]["outcome"], "failed");
    let page = read("report.html");
    assert!(page.contains(r"\u003c/script>\u003cb>{{data}}") && !page.contains("<b>"));
}
