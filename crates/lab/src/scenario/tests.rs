use nestgate_wire::Timestamp;

use super::*;

const HUB_FAULTS: &str = include_str!("../../../../scenarios/hub-faults.toml");

fn parse(text: &str) -> Result<Scenario, ScenarioError> {
    Scenario::parse(text, Path::new("test.toml"))
}

#[test]
fn every_example_parses_and_round_trips() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.is_file()).collect();
    assert!(!paths.is_empty());
    for path in paths {
        let scenario = Scenario::load(&path).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml(), &path).unwrap(), scenario);
    }
}

#[test]
fn byte_order_mark_and_crlf_give_the_same_scenario() {
    let text = format!("\u{feff}{}", HUB_FAULTS.replace('\n', "\r\n"));
    assert_eq!(parse(&text).unwrap(), parse(HUB_FAULTS).unwrap());
}

#[test]
fn errors_name_the_file_line_and_cause() {
    for (original, replacement, expected_cause) in [
        ("settle_s = 3", "setle_s = 3", "unknown field `setle_s`"),
        ("schema = 1", "schema = 2", "unsupported version 2"),
        ("sites = 3", "sites = 7", "must not exceed hubs.count"),
        ("base_rtt_ms = 60\n", "base_rtt_ms = -60\n", "link.lte.base_rtt_ms: expected 0 to"),
        ("base_rtt_ms = 60\n", "base_rtt_ms = nan\n", "found NaN"),
        ("kind = \"lte\"", "kind = \"LTE\"", "unknown variant `LTE`"),
        ("camera = 7", "camra = 7", "`camra` is not defined"),
        ("restart_after_s = 9", "by_ms = 9", "fault.0.by_ms: does not apply to hub_kill"),
        ("direction = \"in\"", "direction = \"up\"", "expected in, out or both"),
        ("hub = \"busiest\"", "hub = \"site:3\"", "expected 0 to 2, found 3"),
        ("hub = \"busiest\"", "hub = \"successor:first\"", "`first` is not the label"),
        ("window_s = [3, 10]", "window_s = [10, 3]", "the end must be after the start"),
    ] {
        let offset = HUB_FAULTS.find(original).unwrap();
        let line = HUB_FAULTS[..offset].matches('\n').count() + 1;
        let message =
            parse(&HUB_FAULTS.replacen(original, replacement, 1)).unwrap_err().to_string();
        assert!(message.starts_with(&format!("test.toml:{line}: ")), "line {line}: {message}");
        assert!(message.contains(expected_cause), "{message}");
    }
}

#[test]
fn scenario_that_expands_beyond_memory_is_refused() {
    let group = "[[shops]]\ngroup = \"x\"\ncount = 1000\nuplinks = [{ link = \"lte\" }]\n";
    for (suffix, expected_cause) in [
        ("flows = { camera = 1000 }", "shops: expected at most 1000000 flows"),
        (
            "[[fault]]\nat_s = 1\nkind = \"nat_rebind\"\nrepeat = 1000\nevery_s = 1",
            "repeat: expected at most 1000000 over all shops, found 1064000",
        ),
    ] {
        let message = parse(&format!("{HUB_FAULTS}{group}{suffix}")).unwrap_err().to_string();
        assert!(message.contains(expected_cause), "{message}");
    }
}

#[test]
fn plan_expands_shops_and_repeated_faults() {
    let extra_fault = "[[fault]]\nat_s = 1\nkind = \"nat_rebind\"\nlink = \"lte\"\n\
                       groups = [\"lte\"]\nfirst = 3\nrepeat = 2\nevery_s = 5\nspread_s = 1\n";
    let plan = Plan::new(parse(&format!("{HUB_FAULTS}{extra_fault}")).unwrap()).unwrap();
    assert_eq!((plan.shops.len(), plan.uplinks.len(), plan.connector_count), (64, 164, 6));
    let rebinds: Vec<_> = plan.faults.iter().filter(|f| f.kind == FaultKind::NatRebind).collect();
    assert_eq!(rebinds.len(), 6);
    for (index, fault) in rebinds.iter().enumerate() {
        let earliest_s = if index < 3 { 1.0 } else { 6.0 };
        let start_s = plan.scenario.run.to_seconds(fault.start);
        assert!((earliest_s..earliest_s + 1.0).contains(&start_s));
        assert!((40..43).contains(&fault.action.get_shop().unwrap()));
    }
}

#[test]
fn curve_interpolates_ramps_and_steps() {
    let at = Timestamp::from_nanos;
    let curve = Curve::new(10.0, [(at(300), at(300), 5.0), (at(100), at(200), 20.0)]);
    let values = [0, 100, 150, 299, 300, 900].map(|nanos| curve.get_value(at(nanos)));
    assert_eq!(values, [10.0, 10.0, 15.0, 20.0, 5.0, 5.0]);
}
