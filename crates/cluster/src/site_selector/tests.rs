//! The moves of shops between three sites, of which the hash prefers the first.

use nestgate_wire::GatewayId;
use rand::SeedableRng;

use super::*;

const NAMES: [&str; 3] = ["a", "b", "c"];
const STEP: Duration = Duration::from_millis(250);

struct Fixture {
    selector: SiteSelector,
    now: Timestamp,
    rtts_ms: [f32; 3],
    connectors: [Condition; 3],
    has_settled_rtts: bool,
    cost: ProbeCost,
    /// The time for which a site other than the home site and the standby's has been dialled.
    probe_time: Duration,
    rng: StdRng,
}

impl Fixture {
    fn new(seed: u64, listed_count: usize, rtts_ms: [f32; 3]) -> Self {
        let mut selector = SiteSelector::default();
        let sites = NAMES.iter().enumerate().map(|(index, name)| Site {
            id: SiteId::from_name(name),
            name: (*name).to_owned(),
            is_listed: index < listed_count,
            connectors: vec![GatewayId(index as u32)],
            hubs: vec![index],
        });
        selector.set_sites(sites.collect(), None);
        let mut fixture = Self {
            selector,
            now: Timestamp::ZERO,
            rtts_ms,
            connectors: [Condition::Available; 3],
            has_settled_rtts: true,
            cost: ProbeCost::Unmetered,
            probe_time: Duration::ZERO,
            rng: StdRng::seed_from_u64(seed),
        };
        (0..2).for_each(|_| assert!(!fixture.run_step(false)));
        fixture
    }

    /// The shop observes only the sites that it has asked for, and those of its two hubs.
    fn run_step(&mut self, has_started: bool) -> bool {
        self.now += STEP;
        let used = Vec::from_iter(self.selector.list_sites()[..2].iter().map(|site| site.id));
        let dialled = Vec::from_iter(self.selector.iter_dialled().map(|site| site.id));
        let watched = Vec::from_iter(self.selector.iter_watched().map(|site| site.id));
        self.probe_time += STEP * u32::from(dialled.iter().any(|id| !used.contains(id)));
        let observe_site = |site: &Site| {
            let mut observation = Observation::default();
            if used.contains(&site.id) || dialled.contains(&site.id) {
                observation.rtts[0] =
                    Some(Duration::from_secs_f32(self.rtts_ms[site.hubs[0]] / 1e3));
                observation.has_settled_rtts = self.has_settled_rtts;
                observation.hubs = Condition::Available;
            }
            if used[0] == site.id || watched.contains(&site.id) {
                observation.connectors = self.connectors[site.hubs[0]];
            }
            observation
        };
        self.selector.update(self.now, has_started, self.cost, observe_site, &mut self.rng)
    }

    /// Returns the seconds until the first move.
    fn run_until_move(&mut self, max_seconds: u32) -> Option<u32> {
        (0..4 * max_seconds).find(|_| self.run_step(true)).map(|step_count| step_count / 4)
    }

    #[track_caller]
    fn assert_home(&self, name: &str, reason: SiteReason) {
        let status = self.selector.get_status().unwrap();
        assert_eq!((status.home.as_str(), status.reason), (name, reason));
    }
}

#[test]
fn shop_starts_in_the_nearest_site_unless_a_rule_or_a_small_difference_says_otherwise() {
    for (listed_count, rtts_ms, expected, reason) in [
        (0, [60.0, 35.0, 10.0], "c", SiteReason::Nearest),
        (0, [14.5, 10.0, 60.0], "b", SiteReason::Nearest),
        (0, [13.5, 10.0, 10.0], "a", SiteReason::Nearest),
        (0, [620.0, 600.0, 600.0], "a", SiteReason::Nearest),
        (1, [60.0, 35.0, 10.0], "a", SiteReason::SiteRule),
    ] {
        let mut fixture = Fixture::new(1, listed_count, rtts_ms);
        assert_eq!(fixture.run_until_move(300), None);
        fixture.assert_home(expected, reason);
    }
}

#[test]
fn rtt_that_varies_within_the_hysteresis_moves_nothing() {
    let mut fixture = Fixture::new(1, 0, [15.0, 10.0, 60.0]);
    for rtt_ms in [11.5, 15.0, 11.5] {
        fixture.rtts_ms[0] = rtt_ms;
        assert_eq!(fixture.run_until_move(120), None);
    }
    fixture.rtts_ms[0] = 10.5;
    assert!(fixture.run_until_move(60).is_some());
    fixture.assert_home("a", SiteReason::Nearest);
}

#[test]
fn first_sample_of_a_new_tunnel_raises_no_rtt() {
    let mut fixture = Fixture::new(1, 0, [20.0, 25.0, 60.0]);
    (fixture.rtts_ms[0], fixture.has_settled_rtts) = (35.0, false);
    assert_eq!(fixture.run_until_move(60), None);
    fixture.has_settled_rtts = true;
    assert!(fixture.run_until_move(60).is_some());
}

#[test]
fn probe_finds_a_site_that_has_become_the_nearest() {
    let mut fixture = Fixture::new(1, 0, [20.0, 35.0, 60.0]);
    assert_eq!(fixture.run_until_move(7200), None);
    fixture.rtts_ms[2] = 10.0;
    assert!(fixture.run_until_move(1860).is_some());
    fixture.assert_home("c", SiteReason::Nearest);
}

#[test]
fn shops_leave_a_failed_site_and_return_at_different_times() {
    let mut return_times = Vec::new();
    for seed in 0..100 {
        let mut fixture = Fixture::new(seed, 1, [10.0, 60.0, 35.0]);
        assert_eq!(fixture.run_until_move(5), None);
        fixture.connectors[0] = Condition::Failed;
        assert!(fixture.run_until_move(21).is_some());
        assert_eq!(fixture.run_until_move(100), None);
        fixture.assert_home("c", SiteReason::PreferredFailed);
        fixture.connectors[0] = Condition::Full;
        assert_eq!(fixture.run_until_move(10), None);
        fixture.connectors[0] = Condition::Available;
        return_times.push(fixture.run_until_move(60).unwrap());
        fixture.assert_home("a", SiteReason::SiteRule);
    }
    return_times.sort_unstable();
    assert!(return_times[0] >= 10 && return_times.windows(25).all(|it| it[24] - it[0] >= 5));
}

#[test]
fn full_site_is_left_only_for_one_with_capacity_and_avoided_for_a_minute() {
    let mut fixture = Fixture::new(1, 3, [10.0; 3]);
    fixture.connectors = [Condition::Full; 3];
    assert_eq!(fixture.run_until_move(100), None);
    fixture.connectors[2] = Condition::Available;
    assert!(fixture.run_until_move(82).is_some());
    fixture.assert_home("c", SiteReason::PreferredFull);
    fixture.connectors[0] = Condition::Available;
    assert!((70..=116).contains(&fixture.run_until_move(120).unwrap()));
}

#[test]
fn metered_uplink_is_probed_rarely_and_not_beyond_its_budget() {
    for (cost, expected_seconds) in [
        (ProbeCost::Unmetered, 96..220),
        (ProbeCost::Metered, 8..17),
        (ProbeCost::OverBudget, 0..1),
    ] {
        let mut fixture = Fixture::new(1, 0, [10.0, 35.0, 60.0]);
        assert_eq!(fixture.run_until_move(5), None);
        (fixture.cost, fixture.probe_time) = (cost, Duration::ZERO);
        assert_eq!(fixture.run_until_move(86_400), None);
        assert!(
            expected_seconds.contains(&fixture.probe_time.as_secs()),
            "{:?}",
            fixture.probe_time
        );
    }
}
