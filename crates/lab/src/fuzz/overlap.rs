//! Draws a scenario in which a second fault hits the recovery from a first one.
//!
//! The seed selects the ordered pair of fault kinds. The links are steady, and there are enough hubs
//! for one to reach the connector at all times. So traffic must resume within the promised time
//! after the second fault, or after the end of a fault that leaves no route.

use std::collections::BTreeSet;
use std::path::Path;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::generate::FAILOVER_LIMIT_MS;
use super::random::{Draw, add_line};
use crate::scenario::Scenario;

/// This many consecutive seeds cover every ordered pair of fault kinds.
pub const FAULT_PAIR_COUNT: u64 = (KINDS.len() * KINDS.len()) as u64;
/// `path_cut` separates one uplink from one hub, and `leg_cut` one hub from one connector.
const KINDS: [&str; 18] = [
    "hub_kill",
    "hub_pause",
    "hub_cut",
    "hub_degrade",
    "hub_drain",
    "path_cut",
    "leg_cut",
    "connector_kill",
    "connector_pause",
    "connector_upgrade",
    "shop_upgrade",
    "shop_restart",
    "shop_pause",
    "uplink_blackhole",
    "nat_rebind",
    "port_blackhole",
    "policy_push",
    "clock_step",
];
const WARMUP_S: f64 = 8.0;
/// The longest time from the start or the end of the first fault to the second.
const MAX_OFFSET_S: f64 = 3.0;
/// The range of a short fault's duration. Any other fault outlasts `CHECK_WINDOW_S`.
const SHORT_FAULT_S: (f64, f64) = (0.05, 3.0);
const CHECK_WINDOW_S: f64 = 10.0;
/// A call must resume if no uplink has a longer RTT.
const MAX_CALL_RTT_MS: f64 = 130.0;

/// Draws the scenario of `seed`.
pub(super) fn generate_scenario(seed: u64) -> Scenario {
    let kind_count = KINDS.len() as u64;
    let [first, second] = [seed / kind_count, seed].map(|it| KINDS[(it % kind_count) as usize]);
    let mut generator = Generator {
        rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        text: String::new(),
        rtts_ms: Vec::new(),
        connector_count: 0,
        lost_hub_count: 0,
        cut_links: Vec::new(),
        blackholed_links: BTreeSet::new(),
        recovery_start_s: 0.0,
        can_reset_flows: false,
    };
    add_line!(generator, "schema = 1\nname = 'overlap-{seed}'\nseed = {seed}");
    add_line!(generator, "theme = '{second} after {first}'");
    generator.add_shops();
    if generator.rng.random_bool(0.4) {
        generator.add_latent_cut();
    }
    let start_s = generator.draw(0.5, 1.5);
    let end_s = generator.add_fault(first, start_s);
    let origin_s = end_s.filter(|_| generator.rng.random_bool(0.5)).unwrap_or(start_s);
    let offset_s = generator.draw(0.01, MAX_OFFSET_S + 0.01) - 0.01;
    generator.add_fault(second, origin_s + offset_s);
    generator.add_run();
    Scenario::parse(&generator.text, Path::new("generated.toml"))
        .expect("the generator writes valid scenarios")
}

struct Generator {
    rng: Xoshiro256PlusPlus,
    text: String,
    /// The base RTT of each link. Every shop has one uplink of each.
    rtts_ms: Vec<f64>,
    connector_count: usize,
    /// The faults that can each make one hub useless, without those in `cut_links`.
    lost_hub_count: usize,
    /// The link of each `path_cut`.
    cut_links: Vec<usize>,
    blackholed_links: BTreeSet<usize>,
    /// The start of the latest fault, or the end of the latest one that leaves no route.
    recovery_start_s: f64,
    can_reset_flows: bool,
}

impl Draw for Generator {
    fn get_rng(&mut self) -> &mut Xoshiro256PlusPlus {
        &mut self.rng
    }
}

impl Generator {
    fn add_shops(&mut self) {
        const FIBER: (&str, f64, f64) = ("fiber", 4.0, 40.0);
        const LTE: (&str, f64, f64) = ("lte", 40.0, MAX_CALL_RTT_MS);
        const SLOW_LTE: (&str, f64, f64) = ("lte", 200.0, 400.0);
        const SATELLITE: (&str, f64, f64) = ("satellite", 550.0, 620.0);
        let links = self.choose::<&[_]>(&[
            &[FIBER],
            &[FIBER, LTE],
            &[FIBER, LTE],
            &[LTE, FIBER],
            &[FIBER, SLOW_LTE],
            &[FIBER, LTE, SATELLITE],
            &[LTE],
            &[LTE, LTE],
            &[SLOW_LTE],
            &[SLOW_LTE, SATELLITE],
        ]);
        for (index, &(kind, min_rtt_ms, max_rtt_ms)) in links.iter().enumerate() {
            let rtt_ms = self.draw(min_rtt_ms, max_rtt_ms);
            self.rtts_ms.push(rtt_ms);
            add_line!(self, "[link.link{index}]\nkind = '{kind}'\nbase_rtt_ms = {rtt_ms}");
            add_line!(self, "metered = {}", kind != "fiber" && self.rng.random_bool(0.2));
            if self.rng.random_bool(0.5) {
                add_line!(self, "nat_idle_s = 30");
            }
            for direction in ["up", "down"] {
                add_line!(self, "{direction}.rate_mbit = {}", self.draw(1.5, 4.0));
                add_line!(self, "{direction}.buffer_ms = {}", self.choose(&[100, 300, 800]));
            }
        }
        for (name, opener) in [("till", "shop"), ("terminal", "connector")] {
            add_line!(self, "[traffic.{name}]\nclass = 'payment'\nservice = 'reliable'");
            add_line!(self, "opened_by = '{opener}'\ntimeout_s = 60\nserver_ms = [1, 50]");
            add_line!(self, "request_bytes = [100, 3000]\nresponse_bytes = [100, 3000]");
            add_line!(self, "per_min = {}", self.choose(&[60, 240]));
        }
        add_line!(self, "[traffic.call]\nclass = 'voice'\nservice = 'realtime'");
        add_line!(self, "interval_ms = 20\ndatagram_bytes = 172");
        add_line!(self, "[traffic.sync]\nclass = 'bulk'\nservice = 'reliable'\nfile_kb = 50000");
        add_line!(self, "direction = '{}'", self.choose(&["up", "down"]));
        add_line!(self, "{}", self.choose(&["greedy = true", "rate_mbit = 0.3"]));
        add_line!(self, "[[policy]]\nversion = 1\n[[policy]]\nversion = 2");
        add_line!(self, "[[shops]]\ngroup = 'shop'\ncount = 1\nflows.till = 1");
        for name in ["terminal", "call", "sync"] {
            if self.rng.random_bool(0.5) {
                add_line!(self, "flows.{name} = 1");
            }
        }
        (0..links.len())
            .for_each(|index| add_line!(self, "[[shops.uplinks]]\nlink = 'link{index}'"));
        self.connector_count = self.choose(&[1, 1, 2]);
        add_line!(self, "[connectors]\ncount = {}", self.connector_count);
    }

    /// Adds a cut that exists from the start, so that one hub never learns of a path or a connector.
    fn add_latent_cut(&mut self) {
        let kind = self.choose(&["path_cut", "path_cut", "leg_cut"]);
        add_line!(self, "[[fault]]\nat_s = -{WARMUP_S}\nhub = 'index:{}'", self.choose(&[0, 1]));
        add_line!(self, "for_s = {}", WARMUP_S + 2.0 * CHECK_WINDOW_S);
        self.add_cut_fields(kind);
    }

    /// Returns the fault's end, if it is short.
    fn add_fault(&mut self, kind: &str, at_s: f64) -> Option<f64> {
        add_line!(self, "[[fault]]\nat_s = {at_s:.3}");
        let is_cut = kind.ends_with("_cut") || kind == "hub_degrade";
        let is_hub_fault = is_cut || kind.starts_with("hub_");
        if is_hub_fault {
            add_line!(self, "hub = '{}'", self.choose(&["busiest", "busiest", "standby"]));
        }
        let mut leaves_no_route = false;
        if is_cut {
            self.add_cut_fields(kind);
        } else {
            add_line!(self, "kind = '{kind}'");
            self.lost_hub_count += usize::from(is_hub_fault);
        }
        match kind {
            "connector_kill" | "shop_restart" => {
                (self.can_reset_flows, leaves_no_route) = (true, true)
            }
            "connector_pause" | "shop_pause" => leaves_no_route = true,
            "uplink_blackhole" => {
                let link = self.add_link_field();
                self.blackholed_links.insert(link);
                leaves_no_route = self.blackholed_links.len() == self.rtts_ms.len();
                add_line!(self, "direction = '{}'", self.choose(&["up", "down", "both"]));
            }
            "nat_rebind" => add_line!(self, "new = '{}'", self.choose(&["port", "address"])),
            "clock_step" => add_line!(self, "by_ms = {}", self.choose(&[-3_600_000, 3_600_000])),
            "policy_push" => add_line!(self, "version = 2"),
            _ => {}
        }
        if !["clock_step", "policy_push"].contains(&kind) {
            self.recovery_start_s = self.recovery_start_s.max(at_s);
        }
        if !(is_hub_fault || leaves_no_route || kind == "uplink_blackhole") {
            return None;
        }
        let is_short = leaves_no_route || self.rng.random_bool(0.4);
        let for_s = if is_short {
            self.draw(SHORT_FAULT_S.0, SHORT_FAULT_S.1)
        } else {
            1.5 * CHECK_WINDOW_S
        };
        add_line!(self, "for_s = {for_s}");
        if leaves_no_route {
            self.recovery_start_s = self.recovery_start_s.max(at_s + for_s);
        }
        is_short.then_some(at_s + for_s)
    }

    fn add_cut_fields(&mut self, kind: &str) {
        add_line!(self, "kind = '{}'", if kind == "hub_degrade" { kind } else { "hub_cut" });
        add_line!(self, "direction = '{}'", self.choose(&["in", "out", "both", "both"]));
        match kind {
            "path_cut" => {
                add_line!(self, "drop = ['shops']");
                let link = self.add_link_field();
                return self.cut_links.push(link);
            }
            "leg_cut" => {
                let connector = self.rng.random_range(0..self.connector_count);
                add_line!(self, "drop = ['apps']\nconnector = {connector}");
            }
            _ => add_line!(
                self,
                "drop = [{}]",
                self.choose(&["'shops'", "'apps'", "'shops', 'apps'"])
            ),
        }
        if kind == "hub_degrade" {
            add_line!(self, "{}", self.choose(&["loss_pct = 20", "loss_pct = 60", "mtu = 1000"]));
        }
        self.lost_hub_count += 1;
    }

    fn add_link_field(&mut self) -> usize {
        let link = self.rng.random_range(0..self.rtts_ms.len());
        add_line!(self, "link = 'link{link}'");
        link
    }

    /// Adds the sections that depend on the faults.
    fn add_run(&mut self) {
        let has_intact_link = (0..self.rtts_ms.len())
            .any(|link| !self.cut_links.contains(&link) && !self.blackholed_links.contains(&link));
        let cut_hub_count = if has_intact_link { 0 } else { self.cut_links.len() };
        let hub_count =
            (self.lost_hub_count + cut_hub_count + 1 + self.choose(&[0, 0, 1, 4])).max(2);
        add_line!(self, "[hubs]\ncount = {hub_count}\nsites = 2\napp_rtt_ms = 1");
        let [start_s, end_s] = [self.recovery_start_s, self.recovery_start_s + CHECK_WINDOW_S];
        add_line!(self, "[run]\nwarmup_s = {WARMUP_S}\nduration_s = {end_s:.3}\ndrain_s = 120");
        let max_rtt_ms = self.rtts_ms.iter().copied().fold(0.0, f64::max);
        let voice = if max_rtt_ms <= MAX_CALL_RTT_MS { ", 'voice'" } else { "" };
        add_line!(self, "[[check]]\nmetric = 'stall_max_ms'\nclasses = ['payment', 'bulk'{voice}]");
        add_line!(self, "window_s = [{start_s:.3}, {end_s:.3}]\nmax = {FAILOVER_LIMIT_MS:.0}");
        if !self.can_reset_flows {
            add_line!(self, "[[check]]\nmetric = 'flow_resets'\nmax = 0");
        }
    }
}
