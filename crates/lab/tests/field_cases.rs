//! Runs `scenarios/field/` in the simulator. `journal/field-cases.md` maps the cases to the tests.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, TraceOptions, judge_simulation};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/field");

/// Runs the scenario of the test `name`, and asserts its invariants and checks.
fn run_scenario(name: &str, trace: Option<TraceOptions>) {
    let path = Path::new(DIRECTORY).join(name.replace('_', "-")).with_extension("toml");
    let plan = Arc::new(Plan::new(Scenario::load(&path).unwrap()).unwrap());
    let options = SimOptions { trace, ..SimOptions::new(Stack::find("coupled").unwrap()) };
    let report = judge_simulation(plan, &options, None, None, &|_| ()).unwrap();
    assert_eq!(report.exit_status, 0, "{report}");
}

macro_rules! define_tests {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            run_scenario(stringify!($name), None);
        }
    )*};
}

define_tests!(
    dead_links_at_start,
    hub_restart,
    jittery_satellite,
    metered_standby,
    mtu_black_hole,
    nat_rebinding,
    one_direction_fails,
    primary_link_fails,
    realtime_overload,
    reconnect_wave,
    reordering_link,
    request_after_idle,
    rolling_restart,
    similar_paths,
    slow_link_added,
    stalled_reader,
    wrong_clock,
);

#[test]
fn loss_is_reported_on_its_own_path_and_direction() {
    #[derive(serde::Deserialize)]
    struct Row {
        time_s: f64,
        shop: usize,
        direction: String,
        path: usize,
        loss_pct: Option<f64>,
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let (path, interval) = (file.path().to_owned(), Duration::from_millis(500));
    run_scenario("one_lossy_path", Some(TraceOptions { path, shops: vec![0, 1], interval }));
    let mut samples = BTreeMap::<_, Vec<f64>>::new();
    for row in csv::Reader::from_reader(file).deserialize::<Row>().map(Result::unwrap) {
        if (0.0..30.0).contains(&row.time_s) {
            let key = (row.shop, row.direction, row.path);
            samples.entry(key).or_default().push(row.loss_pct.unwrap());
        }
    }
    assert_eq!(samples.len(), 2 * 2 * 3);
    for (key, values) in samples {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        let expected = if key == (1, "up".to_owned(), 1) { 1.5..=2.5 } else { 0.0..=0.0 };
        assert!(expected.contains(&mean), "{key:?}: {mean}%");
    }
}
