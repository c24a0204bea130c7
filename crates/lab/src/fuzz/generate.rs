//! Draws a small scenario with independent faults and impaired links.
//!
//! Every fault is undone and every denial lifted before the end of traffic, so a correct gateway
//! can deliver every accepted byte during the drain.

mod store_outage;

use std::path::Path;

use nestgate_wire::{Class, LinkKind};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::random::{Draw, add_line};
use crate::scenario::{Check, Fault, FaultKind, LinkProfile, Metric, Scenario, ShopGroup};

/// Faults and link changes start before this time.
const LAST_FAULT_S: f64 = 8.0;
/// The longest fault: usually, and in the scenarios that outlast NAT and connector timeouts.
const MAX_FAULT_S: f64 = 4.0;
const MAX_LONG_FAULT_S: f64 = 70.0;
/// The time that gateways get to recover after the last fault, and the time that is then evaluated.
const RECOVERY_S: f64 = 5.0;
const CHECK_WINDOW_S: f64 = 8.0;
/// In that time, a stream with data must make progress this often.
const RECOVERED_STALL_LIMIT_MS: f64 = 6000.0;
/// A shop resets the streams of a connector that is silent for this long while others work.
const CONNECTOR_TIMEOUT_S: f64 = 30.0;
/// The promised limit on a stall when one hub fails.
pub(super) const FAILOVER_LIMIT_MS: f64 = 3000.0;
const TRAFFIC_NAMES: [&str; 7] = ["till", "kiosk", "call", "camera", "preview", "sync", "files"];

/// Draws the scenario of `seed`.
pub(super) fn generate_scenario(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let is_failover_test = rng.random_bool(0.25);
    let hub_count = rng.random_range(1 + usize::from(is_failover_test)..=5);
    let is_long = !is_failover_test && rng.random_bool(0.1);
    let max_fault_s = if is_long { MAX_LONG_FAULT_S } else { MAX_FAULT_S };
    let text = String::new();
    let mut generator = Generator {
        rng,
        degradation_rng: Xoshiro256PlusPlus::seed_from_u64(!seed),
        text,
        is_failover_test,
        hub_count,
        max_fault_s,
    };
    generator.add_header(seed);
    let link_count = generator.rng.random_range(1..=4);
    (0..link_count).for_each(|index| generator.add_link(index));
    generator.add_upstream();
    generator.add_traffic();
    let group_count = generator.rng.random_range(1..=2);
    (0..group_count).for_each(|index| generator.add_group(index, link_count));
    generator.add_policies();
    if is_failover_test {
        let kind = generator.choose(&["hub_kill", "hub_pause", "hub_cut", "hub_drain"]);
        generator.add_fault(kind, link_count, group_count);
    } else {
        for _ in 0..generator.rng.random_range(1..=7) {
            let kind = generator.choose(&[
                "hub_kill",
                "hub_kill",
                "hub_pause",
                "hub_cut",
                "hub_cut",
                "hub_drain",
                "connector_kill",
                "connector_pause",
                "shop_restart",
                "shop_pause",
                "uplink_blackhole",
                "uplink_blackhole",
                "nat_rebind",
                "clock_step",
                "policy_push",
                "policy_push",
                "app_stop_reading",
            ]);
            generator.add_fault(kind, link_count, group_count);
        }
    }
    generator.add_degradation(0.3, |generator| {
        generator.add_fault("hub_degrade", link_count, group_count)
    });
    generator.add_degradation(0.1, |generator| {
        generator.add_fault("port_blackhole", link_count, group_count)
    });
    generator.add_degradation(0.15, Generator::add_stalling_hub);
    for kind in ["shop_upgrade", "connector_upgrade"] {
        generator
            .add_degradation(0.35, |generator| generator.add_fault(kind, link_count, group_count));
    }
    generator.add_degradation(0.25, Generator::add_store_outage);
    generator.add_noise();
    let mut scenario = Scenario::parse(&generator.text, Path::new("generated.toml"))
        .expect("the generator writes valid scenarios");
    let end_s = scenario.faults.iter().map(get_end_s).fold(LAST_FAULT_S, f64::max).ceil();
    // The first fault is the push that lifts every denial.
    scenario.faults[0].at_s = end_s;
    scenario.run.duration_s = end_s + RECOVERY_S + CHECK_WINDOW_S;
    add_checks(&mut scenario, is_failover_test);
    scenario
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    /// Draws degradations and upgrades, so that the rest of a seed's scenario does not depend on them.
    degradation_rng: Xoshiro256PlusPlus,
    text: String,
    /// Whether the scenario has steady links and one hub fault, so that the 3 s promise applies.
    is_failover_test: bool,
    hub_count: usize,
    max_fault_s: f64,
}

impl Generator {
    fn add_header(&mut self, seed: u64) {
        add_line!(self, "schema = 1\nname = 'fuzz-{seed}'\nseed = {seed}");
        let warmup_s = if self.is_failover_test { 8 } else { self.choose(&[0, 2, 4]) };
        add_line!(self, "[run]\nwarmup_s = {warmup_s}\nduration_s = 1\ndrain_s = 300");
        add_line!(self, "[hubs]\ncount = {}", self.hub_count);
        add_line!(self, "sites = {}", self.rng.random_range(1..=self.hub_count.min(3)));
        add_line!(self, "app_rtt_ms = {}\npeer_rtt_ms = 2", self.choose(&[0.2, 1.0, 4.0]));
        add_line!(self, "[connectors]\ncount = {}", self.rng.random_range(1..=3));
    }

    fn add_link(&mut self, index: usize) {
        let (kind, min_rtt_ms, max_rtt_ms) = self.choose(&[
            ("fiber", 4.0, 40.0),
            ("fiber", 4.0, 40.0),
            ("lte", 40.0, 130.0),
            ("lte", 100.0, 400.0),
            ("satellite", 500.0, 620.0),
        ]);
        add_line!(self, "[link.link{index}]\nkind = '{kind}'");
        add_line!(self, "base_rtt_ms = {}", self.draw(min_rtt_ms, max_rtt_ms));
        add_line!(self, "up_share = {}", self.choose(&[0.5, 0.5, 0.15, 0.85]));
        add_line!(self, "mtu = {}", self.choose(&[1500, 1500, 1500, 1492, 1400, 1280, 1200, 576]));
        add_line!(self, "metered = {}", self.rng.random_bool(0.1));
        if self.rng.random_bool(0.4) {
            add_line!(self, "nat_idle_s = {}", self.choose(&[20, 30]));
        }
        for direction in ["up", "down"] {
            add_line!(self, "{direction}.rate_mbit = {}", self.draw(0.8, 6.0));
            add_line!(self, "{direction}.buffer_ms = {}", self.choose(&[20, 100, 300, 800]));
            add_line!(self, "{direction}.jitter_ms = {}", self.choose(&[0, 0, 2, 10]));
            self.add_degradation(0.25, |generator| generator.add_queue_limit(direction));
            if self.is_rough(0.5) {
                add_line!(self, "{direction}.loss_pct = {}", self.choose(&[0.1, 1.0, 5.0]));
                add_line!(self, "{direction}.loss_burst = {}", self.choose(&[1, 1, 4]));
                add_line!(self, "{direction}.duplicate_pct = {}", self.choose(&[0, 3, 20]));
                add_line!(self, "{direction}.reorder_pct = {}", self.choose(&[0, 2, 25]));
            }
        }
        if self.is_rough(0.2) {
            add_line!(
                self,
                "walk = {{ every_ms = 200, max_step_pct = 20, min_pct = 40, max_pct = 130 }}"
            );
        }
        while self.is_rough(0.3) {
            add_line!(self, "[[link.link{index}.change]]\nat_s = {}", self.draw(0.1, LAST_FAULT_S));
            add_line!(self, "ramp_s = {}", self.choose(&[0, 0, 2]));
            let (key, min, max) = self.choose(&[
                ("up_mbit", 0.5, 6.0),
                ("down_mbit", 0.5, 6.0),
                ("base_rtt_ms", 10.0, 600.0),
                ("up_share", 0.1, 0.9),
                ("loss_pct", 0.1, 5.0),
                ("mtu", 576.0, 1500.0),
            ]);
            let value = self.draw(min, max);
            add_line!(self, "{key} = {}", if key == "mtu" { value.round() } else { value });
        }
        self.add_degradation(0.1, |generator| generator.add_lossy_period(index));
    }

    /// Calls `add_text` with `probability`, and makes all draws from `degradation_rng`.
    fn add_degradation(&mut self, probability: f64, add_text: impl FnOnce(&mut Self)) {
        std::mem::swap(&mut self.rng, &mut self.degradation_rng);
        if self.is_rough(probability) {
            add_text(self);
        }
        std::mem::swap(&mut self.rng, &mut self.degradation_rng);
    }

    fn add_queue_limit(&mut self, direction: &str) {
        if self.rng.random_bool(0.5) {
            add_line!(self, "{direction}.buffer_packets = {}", self.choose(&[4, 16, 64]));
        } else {
            add_line!(self, "{direction}.policer.rate_mbit = {}", self.draw(0.8, 4.0));
            add_line!(self, "{direction}.policer.burst_kb = {}", self.choose(&[4, 15, 100]));
        }
    }

    fn add_lossy_period(&mut self, index: usize) {
        let start_s = self.draw(0.1, LAST_FAULT_S / 2.0);
        for (at_s, loss_pct) in [(start_s, self.choose(&[10, 20, 50])), (LAST_FAULT_S, 0)] {
            add_line!(self, "[[link.link{index}.change]]\nat_s = {at_s}\nloss_pct = {loss_pct}");
        }
    }

    fn add_stalling_hub(&mut self) {
        add_line!(self, "[[fault]]\nkind = 'hub_pause'\nat_s = {}", self.draw(0.1, LAST_FAULT_S));
        add_line!(self, "hub = '{}'", self.choose(&["index:0", "index:0", "all"]));
        add_line!(self, "for_s = {}", self.draw(0.04, 0.12));
        add_line!(self, "repeat = 12\nevery_s = {}", self.draw(0.15, 0.5));
    }

    /// Unlike a degradation, noise is also drawn for failover tests: the promise holds on busy hosts.
    fn add_noise(&mut self) {
        if self.degradation_rng.random_bool(0.3) {
            add_line!(
                self,
                "[noise]\nlength_factor = {}",
                self.degradation_rng.random_range(1..=3)
            );
        }
    }

    fn add_upstream(&mut self) {
        add_line!(self, "[upstream.isp]\nbuffer_ms = {}", self.choose(&[30, 200]));
        add_line!(self, "up_mbit = {}\ndown_mbit = {}", self.draw(3.0, 12.0), self.draw(3.0, 12.0));
        if self.is_rough(0.3) {
            add_line!(self, "[[upstream.isp.change]]\nat_s = {}", self.draw(0.1, LAST_FAULT_S));
            add_line!(self, "extra_rtt_ms = {}", self.draw(5.0, 200.0));
        }
        if self.is_rough(0.2) {
            add_line!(self, "[[cross_traffic]]\nupstream = 'isp'\nkind = 'cubic'\nflows = 2");
            add_line!(self, "direction = '{}'", self.choose(&["up", "down"]));
        }
    }

    fn add_traffic(&mut self) {
        for name in TRAFFIC_NAMES {
            add_line!(self, "[traffic.{name}]");
            add_line!(
                self,
                "opened_by = '{}'",
                self.choose(&["shop", "shop", "shop", "connector"])
            );
            if self.is_rough(0.2) {
                add_line!(self, "start_s = {}", self.draw(0.1, LAST_FAULT_S));
            }
            match name {
                "till" | "kiosk" => self.add_payment_fields(name == "kiosk"),
                "call" => {
                    add_line!(self, "class = 'voice'\nservice = 'realtime'\ninterval_ms = 20");
                    add_line!(self, "datagram_bytes = [60, {}]", self.choose(&[172, 172, 400]));
                    if self.rng.random_bool(0.3) {
                        add_line!(self, "talk_s = 1\nsilence_s = 1.5");
                    }
                }
                "camera" | "preview" => {
                    add_line!(
                        self,
                        "class = 'video'\nfps = 10\nrate_mbit = {}",
                        self.draw(0.1, 0.6)
                    );
                    add_line!(self, "keyframe_every_s = 2\nkeyframe_kb = 12");
                    if name == "camera" {
                        add_line!(self, "service = 'reliable'");
                    } else {
                        let size = self.choose(&[600, 1200, 1472, 4000]);
                        add_line!(self, "service = 'realtime'\ndatagram_bytes = {size}");
                    }
                }
                _ => {
                    add_line!(self, "class = 'bulk'\nservice = 'reliable'");
                    add_line!(self, "direction = '{}'", self.choose(&["up", "down"]));
                    let sizes_kb = if name == "sync" { "[300, 5000]" } else { "[0.01, 100]" };
                    let pace = self.choose(&["greedy = true", "rate_mbit = 0.3"]);
                    add_line!(self, "file_kb = {sizes_kb}\n{pace}");
                }
            }
        }
    }

    fn add_payment_fields(&mut self, is_per_request: bool) {
        add_line!(self, "class = 'payment'\nservice = 'reliable'\ntimeout_s = 60");
        add_line!(self, "request_bytes = [100, 3000]\nresponse_bytes = [100, 3000]");
        add_line!(self, "server_ms = [1, 50]\nper_min = {}", self.choose(&[30, 120]));
        if is_per_request {
            add_line!(self, "connection = 'per-request'\nhandshake_bytes = [[300, 2500]]");
        }
    }

    fn add_group(&mut self, index: usize, link_count: usize) {
        add_line!(self, "[[shops]]\ngroup = 'group{index}'\ncount = {}", self.choose(&[1, 1, 2]));
        if self.rng.random_bool(0.5) {
            let drift_ppm = self.rng.random_range(-200..=200);
            add_line!(self, "clock = {{ offset_ms = 3600000, drift_ppm = {drift_ppm} }}");
        }
        add_line!(self, "flows.till = {}", self.rng.random_range(1..=2));
        for name in &TRAFFIC_NAMES[1..] {
            if self.rng.random_bool(0.45) {
                add_line!(self, "flows.{name} = {}", self.choose(&[1, 1, 2]));
            }
        }
        for _ in 0..self.choose(&[1, 2, 2, 3, 4]) {
            add_line!(
                self,
                "[[shops.uplinks]]\nlink = 'link{}'",
                self.rng.random_range(0..link_count)
            );
            if self.rng.random_bool(0.2) {
                add_line!(self, "upstream = 'isp'");
            }
        }
    }

    fn add_policies(&mut self) {
        add_line!(self, "[[policy]]\nversion = 1");
        for version in 2..=4 {
            let class = self.choose(&[Class::Voice, Class::Video, Class::Bulk]);
            let kind = self.choose(&LinkKind::ALL);
            add_line!(self, "[[policy]]\nversion = {version}\ndeny.{class} = ['{kind}']");
        }
        add_line!(self, "[[policy]]\nversion = 5");
        add_line!(self, "[[fault]]\nkind = 'policy_push'\nversion = 5\nat_s = 0");
    }

    fn add_fault(&mut self, kind: &str, link_count: usize, group_count: usize) {
        add_line!(
            self,
            "[[fault]]\nkind = '{kind}'\nat_s = {}",
            self.draw(1.0, LAST_FAULT_S + 1.0) - 1.0
        );
        if !["nat_rebind", "port_blackhole", "clock_step", "policy_push"].contains(&kind)
            && !kind.ends_with("_upgrade")
        {
            let min_s = self.max_fault_s * if self.is_failover_test { 0.9 } else { 0.01 };
            add_line!(self, "for_s = {}", self.draw(min_s, self.max_fault_s));
        }
        if self.is_rough(0.15) {
            add_line!(self, "repeat = {}", self.rng.random_range(2..=5));
            add_line!(self, "every_s = {}", self.draw(0.1, 2.0));
        }
        if kind.starts_with("hub_") {
            let target =
                self.choose(&["busiest", "busiest", "busiest", "all", "site:0", "index:0"]);
            add_line!(self, "hub = '{}'", if self.is_failover_test { "busiest" } else { target });
        } else if !kind.starts_with("connector_") && kind != "policy_push" {
            add_line!(self, "groups = ['group{}']", self.rng.random_range(0..group_count));
        }
        match kind {
            "hub_kill" | "connector_kill" | "shop_restart" => {
                add_line!(self, "disk = '{}'", self.choose(&["kept", "stale", "lost"]));
            }
            "hub_cut" => {
                let peers =
                    self.choose(&["'shops'", "'apps'", "'shops', 'apps', 'peers'", "'peers'"]);
                add_line!(
                    self,
                    "drop = [{peers}]\ndirection = '{}'",
                    self.choose(&["in", "out", "both"])
                );
                // Only another hub that reaches the connector can tell a rejection from its exit.
                let rejects = self.is_failover_test && self.degradation_rng.random_bool(0.5);
                add_line!(self, "reject = {rejects}");
            }
            "hub_degrade" => {
                let peers = self.choose(&["'shops'", "'apps'", "'shops', 'apps'"]);
                add_line!(self, "drop = [{peers}]");
                add_line!(self, "direction = '{}'", self.choose(&["in", "out", "both"]));
                let effects =
                    ["loss_pct = 5", "loss_pct = 20", "loss_pct = 60", "mtu = 1000", "mtu = 1300"];
                add_line!(self, "{}", self.choose(&effects));
            }
            "uplink_blackhole" => {
                add_line!(self, "link = 'link{}'", self.rng.random_range(0..link_count));
                add_line!(self, "direction = '{}'", self.choose(&["up", "down", "both"]));
            }
            "nat_rebind" => add_line!(self, "new = '{}'", self.choose(&["port", "address"])),
            "clock_step" => add_line!(self, "by_ms = {}", self.choose(&[-3_600_000, 3_600_000])),
            "policy_push" => add_line!(self, "version = {}", self.rng.random_range(2..=4)),
            "app_stop_reading" => {
                add_line!(self, "traffic = '{}'", self.choose(&["camera", "sync", "files"]));
            }
            _ => {}
        }
    }

    /// Decides whether to add an impairment. A failover test has none.
    fn is_rough(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability) && !self.is_failover_test
    }
}

impl Draw for Generator {
    fn get_rng(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.rng
    }
}

fn get_end_s(fault: &Fault) -> f64 {
    let repetition_count = f64::from(fault.repeat.unwrap_or(1) - 1);
    fault.at_s + repetition_count * fault.every_s.unwrap_or(0.0) + fault.for_s.unwrap_or(0.0)
}

/// Adds the promises that go beyond the invariants, where the scenario's faults allow them.
fn add_checks(scenario: &mut Scenario, is_failover_test: bool) {
    let create_check = |metric, classes: &[Class], max| Check {
        classes: Some(classes.to_vec()),
        max: Some(max),
        ..Check::new(metric)
    };
    let mut checks = Vec::new();
    let can_reset_flows = |fault: &Fault| match fault.kind {
        FaultKind::ConnectorKill | FaultKind::ShopRestart => true,
        FaultKind::ConnectorPause => get_end_s(fault) > CONNECTOR_TIMEOUT_S - 1.0,
        _ => false,
    };
    if !scenario.faults.iter().any(can_reset_flows) {
        checks.push(create_check(Metric::FlowResets, &Class::ALL, 0.0));
    }
    if is_failover_test {
        checks.push(create_check(Metric::StallMaxMs, &[Class::Payment], FAILOVER_LIMIT_MS));
    }
    let window_s = Some([scenario.run.duration_s - CHECK_WINDOW_S, scenario.run.duration_s]);
    if scenario.cross_traffic.is_empty() {
        let check = create_check(Metric::StallMaxMs, &[Class::Payment], RECOVERED_STALL_LIMIT_MS);
        checks.push(Check { window_s, ..check });
    }
    let is_fast =
        |link: &LinkProfile| link.base_rtt_ms < 80.0 && link.changes.is_empty() && !link.metered;
    let can_call = |group: &&ShopGroup| {
        let mut direct_uplinks = group.uplinks.iter().filter(|uplink| uplink.upstream.is_none());
        group.flows.contains_key("call")
            && direct_uplinks.any(|uplink| is_fast(&scenario.links[&uplink.link]))
    };
    for group in scenario.shops.iter().filter(can_call) {
        let groups = Some(vec![group.group.clone()]);
        checks.push(Check {
            window_s,
            groups,
            min: Some(50.0),
            ..Check::new(Metric::VoiceDeliveredPct)
        });
    }
    scenario.checks = checks;
}
