use nestgate_policy::Policy;
use nestgate_wire::{LinkKind, PolicyVersion, SecretKey};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const STEP: Duration = Duration::from_millis(250);
const REPLACEMENT: &str =
    "{ name = 'a', enabled = false }, { name = 'b', kind = 'lte', interface = 'b' }";

/// A plan whose file has the uplink `a`. Each uplink's interface has its name.
struct Bench {
    plan: UplinkPlan,
    now: Timestamp,
    stored: Option<StoredUplinks>,
}

impl Bench {
    fn start(stored: Option<StoredUplinks>) -> Self {
        let interface = Some("a".to_owned());
        let configured =
            vec![UplinkConfig { interface, ..UplinkConfig::new("a", LinkKind::Fiber) }];
        let lan_interfaces = vec!["lan".to_owned()];
        let settings = UplinkSettings { configured, lan_interfaces, stored: stored.clone() };
        Self { plan: UplinkPlan::new(settings), now: Timestamp::ZERO, stored }
    }

    fn push_entries(&mut self, entries: &str) {
        let key = SecretKey::from_seed([1; 32]).derive_public_key();
        let text = format!(
            "schema = 1\nuplink = [{entries}]\n[[hub]]\nname = 'h'\naddresses = ['192.0.2.1:1']\nkey = '{key}'"
        );
        let policy = Policy::parse(PolicyVersion(1), &text).unwrap();
        let overrides = policy.select_uplink_entries("shop", "group");
        self.plan.set_overrides(self.now, overrides, &["10.1.0.0/16".parse().unwrap()]);
    }

    /// Runs while the uplinks that `working` names reach a hub, and returns the names in use.
    fn run_for(&mut self, seconds: u32, working: &str) -> String {
        for _ in 0..seconds * 4 {
            self.now += STEP;
            let is_working = |uplink: &&UplinkConfig| working.contains(&uplink.name);
            let sockets = self.plan.slots.each_ref().map(|slot| slot.uplink.as_ref());
            let times = sockets.map(|it| it.filter(is_working).map(|_| self.now));
            self.plan.advance(self.now, times);
            if let Some(change) = self.plan.poll_change() {
                self.stored = change.stored;
            }
        }
        self.plan.list_uplinks().into_iter().flatten().map(|uplink| uplink.name.as_str()).collect()
    }

    fn describe_problem(&self) -> String {
        self.plan.describe_problem(self.now, |_| false, |_| "fails").unwrap_or_default()
    }
}

#[test]
fn addition_and_metering_need_no_proof() {
    let mut bench = Bench::start(None);
    bench.push_entries(
        "{ kind = 'fiber', metered = true }, { name = 'b', kind = 'lte', interface = 'b' }",
    );
    assert!(!bench.plan.is_pending());
    assert_eq!(bench.run_for(1, ""), "ab");
    assert!(bench.stored.unwrap().proven[0].metered);
}

#[test]
fn interface_of_a_lan_or_of_the_host_does_not_become_an_uplink() {
    for (interface, expected) in [("tills", "a"), ("lo", "a"), ("nestgate0", "a"), ("modem", "ab")]
    {
        let mut bench = Bench::start(None);
        let routes = [("10.1.2.0/24", "tills"), ("10.1.3.0/24", "a"), ("10.0.0.0/8", "modem")];
        bench.plan.host_routes = routes.map(|it| (it.0.parse().unwrap(), it.1.to_owned())).into();
        bench.push_entries(&format!("{{ name = 'b', kind = 'lte', interface = '{interface}' }}"));
        assert_eq!(bench.run_for(1, "a"), expected, "{interface}");
        assert_eq!(bench.plan.is_pending(), expected == "a", "{interface}");
    }
}

#[test]
fn control_only_uplink_outlasts_an_outage_while_the_replacement_is_dead() {
    let mut bench = Bench::start(None);
    bench.push_entries(REPLACEMENT);
    assert_eq!(bench.run_for(30, "ab"), "b");
    let mut bench = Bench::start(bench.stored);
    bench.push_entries(REPLACEMENT);
    assert_eq!(bench.run_for(10, ""), "b");
    assert!(bench.plan.iter_uplinks().any(|(_, uplink)| uplink.name == "a"));
}

#[test]
fn previous_uplink_stays_until_the_new_one_works() {
    let mut bench = Bench::start(None);
    bench.push_entries(&format!("{REPLACEMENT}, {{ kind = 'fiber', monthly_budget_mb = 5 }}"));
    assert_eq!((bench.run_for(9, "a"), bench.describe_problem()), ("ab".into(), String::new()));
    assert_eq!(bench.run_for(600, "a"), "ab");
    assert_eq!(bench.describe_problem(), "b fails; it uses the previous a");
    assert_eq!(bench.plan.list_uplinks()[0].unwrap().monthly_budget_mb, Some(5));
    assert_eq!(bench.run_for(2, "ab"), "ab");
    assert_eq!(bench.run_for(19, "ab"), "b");
    assert!(bench.plan.is_pending() && bench.stored.is_none());
    bench.run_for(2, "ab");
    assert!(!bench.plan.is_pending());
    assert_eq!(bench.run_for(600, "a"), "b", "an acknowledged change was undone");

    let mut bench = Bench::start(bench.stored);
    bench.push_entries(REPLACEMENT);
    assert_eq!(bench.run_for(600, "a"), "b", "a restart undid an acknowledged change");
    assert_eq!(bench.plan.list_metered_sockets(), [false, true], "`a` is no way to a hub");
    assert_eq!(bench.describe_problem(), "b fails");
    bench.push_entries("");
    assert_eq!(bench.run_for(1, "a"), "ba");
}

#[test]
fn loss_of_all_hubs_during_the_probation_restores_the_previous_uplink() {
    let mut bench = Bench::start(None);
    bench.push_entries(REPLACEMENT);
    assert_eq!(bench.run_for(19, "ab"), "b");
    assert_eq!(bench.run_for(1, "a"), "b");
    assert_eq!(bench.run_for(2, "a"), "ba");
    assert!(bench.plan.is_pending() && bench.describe_problem().starts_with("it lost all hubs"));
    assert_eq!(bench.run_for(60, "ab"), "ba");
    assert_eq!(bench.run_for(1, "ab"), "b");
}

#[test]
fn invalid_uplinks_change_nothing() {
    for (entries, expected) in [
        ("{ name = 'a', enabled = false }", "expected 1 to 4"),
        ("{ name = 'a', interface = 'lan' }", "`intercept.interfaces`"),
        ("{ name = 'b', kind = 'lte', interface = 'a' }", "differs from \"a\""),
    ] {
        let mut bench = Bench::start(None);
        bench.push_entries(entries);
        assert_eq!(bench.run_for(1, "a"), "a");
        assert!(bench.plan.is_pending() && bench.describe_problem().contains(expected));
        bench.push_entries("");
        assert!(!bench.plan.is_pending());
    }
}

/// Pushes and restarts come at any time. The uplinks that work never change, and include `a`.
#[test]
fn no_sequence_of_pushes_and_restarts_cuts_the_shop_off() {
    const NAMES: &str = "abcdefg";
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let working: String = NAMES.chars().filter(|it| *it == 'a' || rng.random()).collect();
        let mut bench = Bench::start(None);
        for _ in 0..12 {
            if rng.random_bool(0.3) {
                bench = Bench::start(bench.stored);
            }
            let target: String = NAMES.chars().filter(|_| rng.random_bool(0.4)).collect();
            let entries = NAMES.chars().map(|name| {
                let enabled = target.contains(name);
                format!("{{ name = '{name}', kind = 'lte', interface = '{name}', enabled = {enabled} }},")
            });
            bench.push_entries(&entries.collect::<String>());
            for _ in 0..[1, 3, 30][rng.random_range(0..3)] {
                let names: Vec<_> = bench.run_for(1, &working).chars().collect();
                assert!(names.iter().any(|name| working.contains(*name)), "seed {seed}");
                let is_installed = names.iter().all(|name| target.contains(*name));
                assert!(bench.plan.is_pending() || is_installed, "seed {seed}");
            }
        }
    }
}

#[test]
fn unknown_name_is_reported_only_in_an_entry_for_this_shop() {
    for (entry, is_reported) in [
        ("shops = ['shop'], name = 'x', metered = true", true),
        ("shops = ['shop'], name = 'A', metered = true", false),
        ("shops = ['shop'], name = 'x', enabled = false", false),
        ("name = 'x', metered = true", false),
    ] {
        let mut bench = Bench::start(None);
        bench.push_entries(&format!("{{ {entry} }}"));
        assert_eq!(bench.describe_problem().contains("the uplink "), is_reported, "{entry}");
    }
}
