//! The expanded form of a scenario: every shop, uplink, flow and fault occurrence.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::{Class, LinkKind, Timestamp, hash_with_label};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::noise_replay::NoiseReplay;
use super::{
    Clock, Curve, CutPeer, CutScope, Declarations, Degradation, Direction, Fault, FaultAction,
    FaultDirection, FaultKind, HubTarget, LinkChange, LinkProfile, Run, Scenario, ScenarioError,
    ScheduledFault, Service, ShopGroup, Traffic, Upstream, UpstreamChange, read_text,
};

/// A scenario with every count expanded and every seed-dependent constant drawn.
///
/// Timestamps are on the reference clock, whose origin is the start of warm-up.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The source.
    pub scenario: Scenario,
    /// Every shop, in the order of the groups.
    pub shops: Vec<ShopPlan>,
    /// Every uplink, in the order of the shops.
    pub uplinks: Vec<UplinkPlan>,
    /// Every upstream, in the order of the names.
    pub upstreams: Vec<UpstreamPlan>,
    /// Every flow, in the order of the shops.
    pub flows: Vec<FlowPlan>,
    /// Every fault occurrence, sorted by start time.
    pub faults: Vec<ScheduledFault>,
    /// The number of hubs.
    pub hub_count: usize,
    /// The number of connectors.
    pub connector_count: usize,
    /// The replayed pauses and delays.
    pub noise: Arc<NoiseReplay>,
}

/// One shop.
#[derive(Clone, Debug)]
pub struct ShopPlan {
    /// `shop-INDEX`.
    pub name: String,
    /// The name of its group.
    pub group: String,
    /// Its indices in [`Plan::uplinks`], in socket order.
    pub uplinks: Range<usize>,
    /// Its indices in [`Plan::flows`].
    pub flows: Range<usize>,
    /// The round-trip time to each site, beyond that of its uplinks.
    pub site_rtts_ms: Vec<f64>,
    /// Its clock error.
    pub clock: Clock,
    /// What its configuration declares for the age bound.
    pub declarations: Declarations,
}

/// One shop's instance of a link profile. Arrays are indexed by `Direction as usize`, and the
/// curves include the per-shop spreads.
#[derive(Clone, Debug)]
pub struct UplinkPlan {
    /// The index of the shop.
    pub shop: usize,
    /// The index among the shop's uplinks.
    pub socket: usize,
    /// The name of the profile.
    pub profile_name: String,
    /// The profile.
    pub profile: Arc<LinkProfile>,
    /// The kind of the profile.
    pub kind: LinkKind,
    /// The index in [`Plan::upstreams`].
    pub upstream: Option<usize>,
    /// Seeds the link model.
    pub seed: u64,
    /// The scheduled rate, without the walk.
    pub rate_mbit: [Curve; 2],
    /// The factor of `rate_spread_pct`.
    pub rate_factor: f64,
    /// The times, in milliseconds, at which 1,500 bytes may leave. They replace `rate_mbit`.
    pub trace_ms: [Option<Arc<[u32]>>; 2],
    /// The unloaded round-trip time between shop and hub, without the upstream's.
    pub base_rtt_ms: Curve,
    /// The fraction of that time that is spent going up.
    pub up_share: Curve,
    /// The random loss.
    pub loss_pct: [Curve; 2],
    /// The MTU.
    pub mtu: Curve,
}

/// One shared upstream. Arrays are indexed by `Direction as usize`.
#[derive(Clone, Debug)]
pub struct UpstreamPlan {
    /// Its name.
    pub name: String,
    /// Its section of the file.
    pub spec: Upstream,
    /// Seeds the link model.
    pub seed: u64,
    /// The rate.
    pub rate_mbit: [Curve; 2],
    /// The random loss in each direction.
    pub loss_pct: Curve,
    /// The additional round-trip time.
    pub extra_rtt_ms: Curve,
}

/// One traffic generator.
#[derive(Clone, Debug)]
pub struct FlowPlan {
    /// The index of the shop.
    pub shop: usize,
    /// The name of the traffic section.
    pub traffic_name: String,
    /// That section.
    pub traffic: Arc<Traffic>,
    /// Its class.
    pub class: Class,
    /// Its service.
    pub service: Service,
    /// Seeds the generator.
    pub seed: u64,
    /// When the generator starts.
    pub start: Timestamp,
    /// When it stops, at the latest at `duration_s`.
    pub stop: Timestamp,
}

/// Derives an independent seed for the random stream with name `label` and number `index`.
pub fn derive_seed(seed: u64, label: &str, index: usize) -> u64 {
    let input = [seed.to_le_bytes(), (index as u64).to_le_bytes()].concat();
    u64::from_le_bytes(hash_with_label(label.as_bytes(), &input).as_chunks().0[0])
}

impl Run {
    /// Converts a time of the file, which counts from the end of warm-up, to the reference clock.
    pub fn to_timestamp(&self, time_s: f64) -> Timestamp {
        Timestamp::from_nanos(((self.warmup_s + time_s) * 1e9).round() as u64)
    }

    /// The inverse of [`to_timestamp`](Self::to_timestamp).
    pub fn to_seconds(&self, time: Timestamp) -> f64 {
        time.as_secs_f64() - self.warmup_s
    }

    /// Converts the optional `start_s` and `stop_s` of a traffic source.
    pub fn to_interval(&self, start_s: Option<f64>, stop_s: Option<f64>) -> Range<Timestamp> {
        let stop_s = stop_s.map_or(self.duration_s, |stop_s| stop_s.min(self.duration_s));
        start_s.map_or(Timestamp::ZERO, |s| self.to_timestamp(s))..self.to_timestamp(stop_s)
    }
}

impl Plan {
    /// Whether any flow has the key `routed`.
    pub fn has_routed_flows(&self) -> bool {
        self.scenario.traffic.values().any(|traffic| traffic.routed.is_some())
    }

    /// Returns `connectors.route`.
    pub fn get_pool_route(&self) -> Option<super::PoolRoute> {
        self.scenario.connectors?.route
    }

    /// Expands a valid scenario with its `seed`, and reads its traces.
    pub fn new(scenario: Scenario) -> Result<Self, ScenarioError> {
        let traces = load_traces(&scenario)?;
        let mut plan = Self {
            shops: Vec::new(),
            uplinks: Vec::new(),
            upstreams: expand_upstreams(&scenario),
            flows: Vec::new(),
            faults: Vec::new(),
            noise: Arc::default(),
            hub_count: scenario.hubs.count,
            connector_count: scenario.connectors.map_or(scenario.hubs.count, |pool| pool.count),
            scenario,
        };
        for group in plan.scenario.shops.clone() {
            plan.add_group(&group, &traces);
        }
        let faults = plan.scenario.faults.iter().enumerate();
        plan.faults = faults.flat_map(|(index, fault)| plan.expand_fault(index, fault)).collect();
        plan.faults.sort_by_key(|fault| fault.start);
        plan.noise = Arc::new(NoiseReplay::load(&plan)?);
        Ok(plan)
    }

    /// Converts a time of the file, which counts from the end of warm-up, to the reference clock.
    pub fn to_timestamp(&self, time_s: f64) -> Timestamp {
        self.scenario.run.to_timestamp(time_s)
    }

    /// Returns when traffic stops.
    pub fn get_stop_time(&self) -> Timestamp {
        self.to_timestamp(self.scenario.run.duration_s)
    }

    /// Returns the latest end of the drain.
    pub fn get_drain_deadline(&self) -> Timestamp {
        self.to_timestamp(self.scenario.run.duration_s + self.scenario.run.drain_s)
    }

    /// Returns when a run with open flows ends, if an application last received stream bytes at
    /// `last_read_time`. Going on past the drain's deadline tells late bytes from lost ones.
    pub fn get_run_end(&self, last_read_time: Timestamp) -> Timestamp {
        /// Several retransmission timeouts over a satellite.
        const QUIET_TIME: std::time::Duration = std::time::Duration::from_secs(10);
        const MAX_EXTENSION: std::time::Duration = std::time::Duration::from_secs(300);
        let deadline = self.get_drain_deadline();
        (last_read_time + QUIET_TIME).clamp(deadline, deadline + MAX_EXTENSION)
    }

    /// Returns an uplink's round-trip time at `time`, with `extra_rtt_ms`, `app_rtt_ms` and the
    /// distance of the best site that works.
    pub fn get_base_rtt_ms(&self, uplink: usize, time: Timestamp) -> f64 {
        let uplink = &self.uplinks[uplink];
        let extra_ms =
            uplink.upstream.map(|index| self.upstreams[index].extra_rtt_ms.get_value(time));
        uplink.base_rtt_ms.get_value(time)
            + extra_ms.unwrap_or(0.0)
            + self.scenario.hubs.app_rtt_ms
            + self.get_best_site_rtt_ms(uplink.shop, time)
    }

    fn add_group(&mut self, group: &ShopGroup, traces: &BTreeMap<PathBuf, Arc<[u32]>>) {
        let scenario = &self.scenario;
        let profiles: Vec<_> =
            group.uplinks.iter().map(|spec| Arc::new(scenario.links[&spec.link].clone())).collect();
        let traffic: Vec<_> =
            group.flows.keys().map(|name| Arc::new(scenario.traffic[name].clone())).collect();
        for _ in 0..group.count {
            let shop = self.shops.len();
            let (first_uplink, first_flow) = (self.uplinks.len(), self.flows.len());
            for (socket, (spec, profile)) in group.uplinks.iter().zip(&profiles).enumerate() {
                let seed = derive_seed(scenario.seed, "uplink", self.uplinks.len());
                let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
                let mut draw_factor =
                    |spread_pct: f64| 1.0 + spread_pct / 100.0 * rng.random_range(-1.0..=1.0);
                let rate_factor = draw_factor(profile.rate_spread_pct);
                let rtt_factor = draw_factor(profile.rtt_spread_pct);
                let build_curve =
                    |initial: f64, factor: f64, get: fn(&LinkChange) -> Option<f64>| {
                        let changes = profile.changes.iter();
                        let changes =
                            changes.map(|c| (c.at_s, c.ramp_s, get(c).map(|v| v * factor)));
                        scenario.run.build_curve(initial * factor, changes)
                    };
                let sides = Direction::ALL.map(|direction| profile.get_direction(direction));
                self.uplinks.push(UplinkPlan {
                    shop,
                    socket,
                    profile_name: spec.link.clone(),
                    profile: profile.clone(),
                    kind: profile.kind,
                    upstream: (self.upstreams.iter())
                        .position(|upstream| Some(&upstream.name) == spec.upstream.as_ref()),
                    seed: rng.random(),
                    rate_mbit: [
                        build_curve(profile.up.rate_mbit, rate_factor, |c| c.up_mbit),
                        build_curve(profile.down.rate_mbit, rate_factor, |c| c.down_mbit),
                    ],
                    rate_factor,
                    trace_ms: sides.map(|side| side.trace.as_ref().map(|t| traces[t].clone())),
                    base_rtt_ms: build_curve(profile.base_rtt_ms, rtt_factor, |c| c.base_rtt_ms),
                    up_share: build_curve(profile.up_share, 1.0, |c| c.up_share),
                    loss_pct: sides.map(|side| build_curve(side.loss_pct, 1.0, |c| c.loss_pct)),
                    mtu: build_curve(profile.mtu.into(), 1.0, |c| c.mtu.map(f64::from)),
                });
            }
            for ((name, &count), traffic) in group.flows.iter().zip(&traffic) {
                let interval = scenario.run.to_interval(traffic.start_s, traffic.stop_s);
                for _ in 0..count {
                    self.flows.push(FlowPlan {
                        shop,
                        traffic_name: name.clone(),
                        traffic: traffic.clone(),
                        class: traffic.class,
                        service: traffic.service,
                        seed: derive_seed(scenario.seed, "flow", self.flows.len()),
                        start: interval.start,
                        stop: interval.end,
                    });
                }
            }
            self.shops.push(ShopPlan {
                name: format!("shop-{shop}"),
                group: group.group.clone(),
                uplinks: first_uplink..self.uplinks.len(),
                flows: first_flow..self.flows.len(),
                site_rtts_ms: super::sites::draw_site_rtts(scenario, group, shop),
                clock: group.clock.unwrap_or_default(),
                declarations: group.declare.unwrap_or_default(),
            });
        }
    }

    fn expand_fault(&self, source_index: usize, fault: &Fault) -> Vec<ScheduledFault> {
        let seed = derive_seed(self.scenario.seed, "fault", source_index);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut occurrences = Vec::new();
        for action in self.list_actions(fault) {
            let first_s = fault.at_s + fault.spread_s.unwrap_or(0.0) * rng.random::<f64>();
            for repetition in 0..fault.repeat.unwrap_or(1) {
                let start = self
                    .to_timestamp(first_s + f64::from(repetition) * fault.every_s.unwrap_or(0.0));
                // A shop_restart without a delay restarts the gateway at once, and an upgrade has no duration.
                let default_s = matches!(
                    fault.kind,
                    FaultKind::ShopRestart | FaultKind::ShopUpgrade | FaultKind::ConnectorUpgrade
                )
                .then_some(0.0);
                let length_s = fault.restart_after_s.or(fault.for_s).or(default_s);
                occurrences.push(ScheduledFault {
                    source_index,
                    kind: fault.kind,
                    label: fault.label.clone(),
                    start,
                    end: length_s.map(|length_s| start + Duration::from_secs_f64(length_s)),
                    action: action.clone(),
                });
            }
        }
        occurrences
    }

    fn list_actions(&self, fault: &Fault) -> Vec<FaultAction> {
        let hub = fault.hub.clone().unwrap_or(HubTarget::Busiest);
        let disk = fault.disk.unwrap_or_default();
        let by_ms = fault.by_ms.unwrap_or_default();
        let affects = |direction| {
            [direction, FaultDirection::Both].contains(&fault.direction.unwrap_or_default())
        };
        let select_uplinks = |shop: usize| -> Option<Vec<usize>> {
            let is_selected = |&index: &usize| {
                fault.link.as_ref().is_none_or(|name| *name == self.uplinks[index].profile_name)
            };
            let uplinks: Vec<_> = self.shops[shop].uplinks.clone().filter(is_selected).collect();
            (!uplinks.is_empty()).then_some(uplinks)
        };
        let map_shops = |create_action: &dyn Fn(usize) -> Option<FaultAction>| {
            let is_selected = |&shop: &usize| {
                fault.groups.as_ref().is_none_or(|names| names.contains(&self.shops[shop].group))
            };
            let shops = (0..self.shops.len()).filter(is_selected);
            shops.take(fault.first.unwrap_or(usize::MAX)).filter_map(create_action).collect()
        };
        match fault.kind {
            FaultKind::HubKill => vec![FaultAction::HubKill { hub, disk }],
            FaultKind::HubPause => vec![FaultAction::HubPause { hub }],
            FaultKind::HubCut | FaultKind::HubDegrade => vec![FaultAction::HubCut {
                hub,
                peers: fault.drop.clone().unwrap_or(vec![CutPeer::Shops, CutPeer::Apps]),
                scope: CutScope {
                    uplinks: fault.link.as_ref().map(|name| {
                        let uplinks = self.uplinks.iter().filter(|it| it.profile_name == *name);
                        uplinks.map(|uplink| (uplink.shop, uplink.socket)).collect()
                    }),
                    connector: fault.connector,
                },
                inbound: affects(FaultDirection::In),
                outbound: affects(FaultDirection::Out),
                rejects: fault.reject == Some(true),
                degradation: (fault.kind == FaultKind::HubDegrade).then(|| Degradation {
                    loss: fault.loss_pct.unwrap_or(0.0) / 100.0,
                    mtu: fault.mtu.unwrap_or(usize::MAX),
                }),
            }],
            FaultKind::HubDrain => vec![FaultAction::HubDrain { hub }],
            FaultKind::SiteKill => vec![
                FaultAction::HubKill { hub: HubTarget::Site(fault.site.unwrap_or(0)), disk },
                FaultAction::ConnectorKill { disk, site: fault.site },
            ],
            FaultKind::ConnectorKill => vec![FaultAction::ConnectorKill { disk, site: None }],
            FaultKind::ConnectorPause => vec![FaultAction::ConnectorPause],
            FaultKind::PolicyPush => vec![FaultAction::PolicyPush {
                version: fault.version.unwrap_or_default(),
                via: fault.via.clone(),
            }],
            FaultKind::ClockStep if fault.hub.is_some() => {
                vec![FaultAction::HubClockStep { hub, by_ms }]
            }
            FaultKind::ClockStep => map_shops(&|shop| Some(FaultAction::ClockStep { shop, by_ms })),
            FaultKind::ShopRestart => {
                map_shops(&|shop| Some(FaultAction::ShopRestart { shop, disk }))
            }
            FaultKind::ConnectorUpgrade => vec![FaultAction::ConnectorUpgrade],
            FaultKind::ShopUpgrade => map_shops(&|shop| Some(FaultAction::ShopUpgrade { shop })),
            FaultKind::ShopPause => map_shops(&|shop| Some(FaultAction::ShopPause { shop })),
            FaultKind::UplinkBlackhole => map_shops(&|shop| {
                let (up, down) = (affects(FaultDirection::Up), affects(FaultDirection::Down));
                Some(FaultAction::UplinkBlackhole {
                    shop,
                    uplinks: select_uplinks(shop)?,
                    up,
                    down,
                })
            }),
            FaultKind::PortBlackhole => map_shops(&|shop| {
                Some(FaultAction::PortBlackhole { shop, uplinks: select_uplinks(shop)? })
            }),
            FaultKind::NatRebind => map_shops(&|shop| {
                let new = fault.new.unwrap_or_default();
                Some(FaultAction::NatRebind { shop, uplinks: select_uplinks(shop)?, new })
            }),
            FaultKind::AppStopReading => map_shops(&|shop| {
                let is_selected =
                    |&flow: &usize| fault.traffic.as_ref() == Some(&self.flows[flow].traffic_name);
                let flows: Vec<_> = self.shops[shop].flows.clone().filter(is_selected).collect();
                (!flows.is_empty()).then_some(FaultAction::AppStopReading { shop, flows })
            }),
        }
    }
}

impl Run {
    /// Builds a curve from `(at_s, ramp_s, new value)` changes.
    fn build_curve(
        &self,
        initial_value: f64,
        changes: impl Iterator<Item = (f64, f64, Option<f64>)>,
    ) -> Curve {
        let transitions = changes.filter_map(|(at_s, ramp_s, value)| {
            Some((self.to_timestamp(at_s), self.to_timestamp(at_s + ramp_s), value?))
        });
        Curve::new(initial_value, transitions)
    }
}

fn expand_upstreams(scenario: &Scenario) -> Vec<UpstreamPlan> {
    let expand = |(index, (name, spec)): (usize, (&String, &Upstream))| {
        let build_curve = |initial_value: f64, get: fn(&UpstreamChange) -> Option<f64>| {
            let changes = spec.changes.iter().map(|c| (c.at_s, c.ramp_s, get(c)));
            scenario.run.build_curve(initial_value, changes)
        };
        UpstreamPlan {
            name: name.clone(),
            spec: spec.clone(),
            seed: derive_seed(scenario.seed, "upstream", index),
            rate_mbit: [
                build_curve(spec.up_mbit, |c| c.up_mbit),
                build_curve(spec.down_mbit, |c| c.down_mbit),
            ],
            loss_pct: build_curve(0.0, |c| c.loss_pct),
            extra_rtt_ms: build_curve(0.0, |c| c.extra_rtt_ms),
        }
    };
    scenario.upstreams.iter().enumerate().map(expand).collect()
}

fn load_traces(scenario: &Scenario) -> Result<BTreeMap<PathBuf, Arc<[u32]>>, ScenarioError> {
    let directory = scenario.path.parent().unwrap_or(Path::new(""));
    let sides = scenario.links.values().flat_map(|profile| [&profile.up, &profile.down]);
    let paths = sides.filter_map(|side| side.trace.as_ref());
    paths.map(|path| Ok((path.clone(), load_trace(&directory.join(path))?))).collect()
}

fn load_trace(path: &Path) -> Result<Arc<[u32]>, ScenarioError> {
    let create_error =
        |line, cause: &str| ScenarioError { path: path.to_owned(), line, cause: cause.to_owned() };
    let mut times_ms = Vec::new();
    for (index, line) in read_text(path)?.trim_start_matches('\u{feff}').lines().enumerate() {
        if line.trim().is_empty() {
            continue;
        }
        let time_ms = line.trim().parse().ok().filter(|time_ms| times_ms.last() <= Some(time_ms));
        times_ms.push(time_ms.ok_or_else(|| {
            create_error(Some(index + 1), "expected whole milliseconds, in non-decreasing order")
        })?);
    }
    if times_ms.last() <= Some(&0) {
        return Err(create_error(None, "the trace must end at a time above 0 ms"));
    }
    Ok(times_ms.into())
}
