//! Draws one shop from a seed: one to three links, a call, tills, cameras, and a greedy transfer
//! that starts at time 0.

use std::path::Path;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{MAX_VOICE_DELAY_MS, MIN_LOAD_PCT};
use crate::scenario::{Check, Direction, Metric, Range, Scenario};

/// A link must be full this long after the demand, plus `FILL_RTTS`.
const FILL_TIME_S: f64 = 3.0;
const FILL_RTTS: f64 = 10.0;
/// Its load is the mean over the following seconds.
const LOAD_WINDOW_S: f64 = 3.0;
/// With the warm-up, a run includes one handover of a low-orbit link.
const WARMUP_S: f64 = 4.0;
const DURATION_S: f64 = 16.0;

const TRAFFIC: &str = "
[traffic]
call = { class = 'voice', service = 'realtime', datagram_bytes = 172, interval_ms = 20 }

[traffic.till]
class = 'payment'
service = 'reliable'
per_min = 20
request_bytes = [300, 1200]
response_bytes = [200, 600]
timeout_s = 30

[traffic.camera]
class = 'video'
service = 'reliable'
rate_mbit = 0.5
fps = 15
keyframe_every_s = 2
keyframe_kb = 40

[traffic.transfer]
class = 'bulk'
service = 'reliable'
greedy = true
file_kb = 4000000
start_s = 0
";

pub(super) struct ShopScenario {
    pub(super) scenario: Scenario,
    /// The same shop with only its call.
    pub(super) idle_scenario: Scenario,
    /// The direction of the transfer.
    pub(super) direction: Direction,
    /// The interval in which voice delay and payload rate are measured.
    pub(super) rate_window_s: [f64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Technology {
    Fiber,
    PolicedFiber,
    Cable,
    Lte,
    WanderingLte,
    /// A radio link with heavy jitter of each packet.
    JitteryLte,
    LowOrbit,
    Geostationary,
}

struct Generator(Xoshiro256PlusPlus);

pub(super) fn generate_shop(seed: u64) -> ShopScenario {
    let mut generator = Generator(Xoshiro256PlusPlus::seed_from_u64(seed));
    let links = generator.draw_technologies();
    let (direction, direction_name) =
        generator.choose(&[(Direction::Up, "up"), (Direction::Down, "down")]);
    let technologies: Vec<_> = links.iter().map(|(_, technology)| technology).collect();
    let uplinks: Vec<_> = links.iter().map(|(kind, _)| format!("{{ link = '{kind}' }}")).collect();
    let mut text = format!(
        "schema = 1\nname = 'shop-{seed}'\ntheme = '{direction_name} over {technologies:?}'\nseed = {seed}\n\
         run = {{ warmup_s = {WARMUP_S}, duration_s = {DURATION_S}, drain_s = 60 }}\nhubs.count = 1\n\
         {TRAFFIC}direction = '{direction_name}'\n\
         [[shops]]\ngroup = 'shop'\ncount = 1\nuplinks = [{}]\n\
         flows = {{ call = 1, till = 2, camera = {}, transfer = {} }}\n",
        uplinks.join(", "),
        generator.choose(&[0, 1, 2]),
        generator.choose(&[1, 2]),
    );
    text.extend(links.iter().map(|&(kind, technology)| generator.draw_link(kind, technology)));
    let mut scenario = Scenario::parse(&text, Path::new("generated.toml"))
        .expect("the generator writes valid scenarios");

    let rate_window_s = [FILL_TIME_S, DURATION_S];
    scenario.checks.push(Check {
        max: Some(MAX_VOICE_DELAY_MS),
        window_s: Some(rate_window_s),
        ..Check::new(Metric::VoiceAddedRttP99Ms)
    });
    let mut idle_scenario = scenario.clone();
    idle_scenario.shops[0].flows.retain(|name, _| name == "call");

    let create_check = |metric, min, window_s| Check {
        min: Some(min),
        direction: Some(direction),
        window_s: Some(window_s),
        ..Check::new(metric)
    };
    scenario.checks.push(create_check(Metric::PayloadMinKbit, 0.0, rate_window_s));
    for link in
        scenario.links.values().filter(|link| link.walk.is_none() || link.handover.is_some())
    {
        let start_s = FILL_TIME_S + FILL_RTTS * link.base_rtt_ms / 1e3;
        let check =
            create_check(Metric::LinkLoadPct, MIN_LOAD_PCT, [start_s, start_s + LOAD_WINDOW_S]);
        scenario.checks.push(Check { link_kind: Some(link.kind), ..check });
    }
    ShopScenario { scenario, idle_scenario, direction, rate_window_s }
}

impl Generator {
    /// At most one link of each kind, because checks select links by kind. At least one of them
    /// can carry a call.
    fn draw_technologies(&mut self) -> Vec<(&'static str, Technology)> {
        use Technology::*;
        loop {
            let mut links = vec![
                ("fiber", self.choose(&[Fiber, Fiber, PolicedFiber, Cable])),
                ("lte", self.choose(&[Lte, Lte, WanderingLte, JitteryLte])),
                ("satellite", self.choose(&[LowOrbit, Geostationary])),
            ];
            links.retain(|&(kind, _)| {
                self.0.random_bool(if kind == "satellite" { 0.3 } else { 0.55 })
            });
            if links.iter().any(|&(_, technology)| technology != Geostationary) {
                return links;
            }
        }
    }

    fn draw_link(&mut self, kind: &str, technology: Technology) -> String {
        use Technology::*;
        let rtt_ms = match technology {
            Fiber | PolicedFiber | Cable => self.draw(8.0, 40.0),
            Lte | WanderingLte | JitteryLte => self.draw(40.0, 100.0),
            LowOrbit => self.draw(25.0, 50.0),
            Geostationary => self.draw(550.0, 650.0),
        };
        let mut text = format!("[link.{kind}]\nkind = '{kind}'\nbase_rtt_ms = {rtt_ms}\n");
        if technology == WanderingLte {
            text += "walk = { every_ms = 300, max_step_pct = 4, min_pct = 70, max_pct = 120 }\n";
        } else if technology == LowOrbit {
            text += "walk = { every_ms = 15000, max_step_pct = 30, min_pct = 60, max_pct = 140 }\n";
            text += &format!(
                "handover = {{ every_s = 15, gap_ms = {}, extra_rtt_ms = 15 }}\n",
                self.draw(10.0, 80.0)
            );
        }
        let up_mbit = self.draw(2.0, if technology == Geostationary { 5.0 } else { 25.0 });
        let down_mbit = up_mbit * self.draw(1.0, 3.0);
        for (direction, rate_mbit) in [("up", up_mbit), ("down", down_mbit)] {
            let mut fields = self.draw_impairments(technology, direction == "up");
            if technology == PolicedFiber {
                let burst_kb = (rate_mbit * self.draw(10.0, 200.0) / 8.0).max(8.0);
                fields.push(format!(
                    "policer = {{ rate_mbit = {rate_mbit}, burst_kb = {burst_kb} }}"
                ));
                fields.push("rate_mbit = 100".to_owned());
            } else {
                fields.push(format!("rate_mbit = {rate_mbit}"));
            }
            text += &format!("{direction} = {{ {} }}\n", fields.join(", "));
        }
        text
    }

    /// The fields of one direction, except for its rate.
    fn draw_impairments(&mut self, technology: Technology, is_uplink: bool) -> Vec<String> {
        use Technology::*;
        let (buffer_ms, jitter_ms) = match technology {
            Fiber | PolicedFiber | Cable => (self.draw(15.0, 300.0), self.draw(0.05, 1.0)),
            Lte | WanderingLte | LowOrbit => (self.draw(150.0, 1500.0), self.draw(0.5, 5.0)),
            JitteryLte | Geostationary => (self.draw(400.0, 1500.0), self.draw(4.0, 30.0)),
        };
        let mut fields = vec![format!("buffer_ms = {buffer_ms}, jitter_ms = {jitter_ms}")];
        if self.0.random_bool(0.3) {
            fields.push(format!("loss_pct = {}", self.draw(0.02, 1.0)));
        }
        if self.0.random_bool(0.25) {
            fields.push(format!("buffer_packets = {}", self.choose(&[64, 256, 1000])));
        }
        let is_lte = matches!(technology, Lte | WanderingLte);
        if is_lte {
            fields.push(format!(
                "retransmission = {{ error_pct = {}, delay_ms = 8 }}",
                self.draw(1.0, 10.0)
            ));
            fields.push(format!(
                "wakeup = {{ idle_ms = 200, delay_ms = {} }}",
                self.draw(10.0, 80.0)
            ));
        }
        if is_uplink && (is_lte || technology == Cable) {
            let every_ms = if is_lte { self.choose(&[1, 2, 5, 10]) } else { 2 };
            fields.push(format!(
                "grant = {{ every_ms = {every_ms}, request_ms = {} }}",
                self.draw(2.0, 10.0)
            ));
        }
        fields
    }

    /// Draws from the log-uniform distribution, with two decimals.
    fn draw(&mut self, min: f64, max: f64) -> f64 {
        (Range { min, max }.draw_log_uniform(&mut self.0) * 100.0).round() / 100.0
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.0.random_range(..options.len())]
    }
}
