//! Runs `scenarios/field/` in the simulator. `journal/field-cases.md` maps the cases to the tests.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nestgate_lab::scenario::{Plan, Scenario};
use nestgate_lab::sim::{SimOptions, Stack, TraceOptions, evaluate_simulation};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/field");

/// Runs the scenario of the test `name`, and asserts its invariants and checks.
fn run_scenario(name: &str, trace: Option<TraceOptions>) {
    let path = Path::new(DIRECTORY).join(name.replace('_', "-")).with_extension("toml");
    let plan = Arc::new(Plan::new(Scenario::load(&path).unwrap()).unwrap());
    let options = SimOptions { trace, ..SimOptions::new(Stack::find("coupled").unwrap()) };
    let report = evaluate_simulation(plan, &options, None, None, &|_| ()).unwrap();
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
    adaptive_udp,
    dead_links_at_start,
    fiber_reaches_only_a_third_hub,
    hub_restart,
    metered_standby,
    mtu_black_hole,
    nat_rebinding,
    primary_link_fails,
    realtime_overload,
    reconnect_wave,
    reordering_link,
    request_after_idle,
    rolling_restart,
    similar_paths,
    slow_link_added,
    routed_tcp,
    stalled_reader,
    standby_only_on_metered,
    upgrade_many_flows,
    upgrades,
    video_toward_shop,
    wrong_clock,
    wrong_connector,
);

/// The columns of a trace that the tests read.
#[derive(Debug, serde::Deserialize)]
struct Row {
    time_s: f64,
    shop: usize,
    direction: String,
    path: usize,
    hub: Option<String>,
    state: Option<String>,
    loss_pct: Option<f64>,
}

/// Runs a scenario, and returns ten samples per second of each shop's paths from 0 to `end_s`.
fn trace_scenario(name: &str, shop_count: usize, end_s: f64) -> Vec<Row> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (path, interval) = (file.path().to_owned(), Duration::from_millis(100));
    run_scenario(name, Some(TraceOptions { path, shops: (0..shop_count).collect(), interval }));
    let rows = csv::Reader::from_reader(file).into_deserialize::<Row>().map(Result::unwrap);
    rows.filter(|row| (0.0..end_s).contains(&row.time_s)).collect()
}

#[test]
fn jittery_satellite_is_never_declared_down() {
    let rows = trace_scenario("jittery_satellite", 1, 3600.0);
    let failure = rows.iter().find(|row| row.state.as_deref() != Some("up"));
    assert!(!rows.is_empty() && failure.is_none(), "{failure:?}");
}

#[test]
fn failure_of_one_direction_causes_no_hub_failover() {
    let mut hubs = BTreeMap::new();
    for row in trace_scenario("one_direction_fails", 3, 20.0) {
        assert_eq!(*hubs.entry(row.shop).or_insert(row.hub.clone()), row.hub, "{row:?}");
    }
    assert_eq!(hubs.len(), 3);
}

#[test]
fn loss_is_reported_on_its_own_path_and_direction() {
    let mut samples = BTreeMap::<_, Vec<f64>>::new();
    for row in trace_scenario("one_lossy_path", 2, 30.0) {
        samples.entry((row.shop, row.direction, row.path)).or_default().push(row.loss_pct.unwrap());
    }
    assert_eq!(samples.len(), 2 * 2 * 3);
    for (key, values) in samples {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        let expected = if key == (1, "up".to_owned(), 1) { 1.5..=2.5 } else { 0.0..=0.0 };
        assert!(expected.contains(&mean), "{key:?}: {mean}%");
    }
}
