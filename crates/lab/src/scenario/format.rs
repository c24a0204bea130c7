//! The sections of a scenario file that describe the topology and the traffic.

use std::collections::BTreeMap;
use std::path::PathBuf;

use nestgate_wire::{Class, LinkKind};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::{Check, Fault};

/// The only supported value of [`Scenario::schema`].
pub const SCHEMA_VERSION: u32 = 1;

/// One scenario file. Times in seconds count from the end of warm-up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The file that the scenario came from. Trace paths are relative to its directory.
    #[serde(skip)]
    pub path: PathBuf,
    /// The format version.
    pub schema: u32,
    /// The name in reports.
    pub name: String,
    /// A one-line description.
    #[serde(default)]
    pub theme: String,
    /// Determines every random draw.
    #[serde(default)]
    pub seed: u64,
    /// The hardware that the scenario is meant for.
    #[serde(default)]
    pub scale: Scale,
    /// The phases of the run.
    pub run: Run,
    /// The hub pool.
    pub hubs: Hubs,
    /// The connector pool; by default one connector per hub.
    pub connectors: Option<Connectors>,
    /// Link profiles by name.
    #[serde(rename = "link")]
    pub links: BTreeMap<String, LinkProfile>,
    /// Shared queues by name.
    #[serde(rename = "upstream", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub upstreams: BTreeMap<String, Upstream>,
    /// Foreign load on upstreams.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cross_traffic: Vec<CrossTraffic>,
    /// Flow descriptions by name.
    #[serde(default)]
    pub traffic: BTreeMap<String, Traffic>,
    /// Groups of shops.
    pub shops: Vec<ShopGroup>,
    /// Policy versions. The first is in force at the start; by default version 1, which denies
    /// nothing.
    #[serde(rename = "policy", default = "create_default_policies")]
    pub policies: Vec<PolicySpec>,
    /// The fault schedule.
    #[serde(rename = "fault", default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// Limits on metrics.
    #[serde(rename = "check", default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<Check>,
}

fn create_default_policies() -> Vec<PolicySpec> {
    vec![PolicySpec { version: 1, deny: BTreeMap::new(), groups: None }]
}

/// The hardware that a scenario is meant for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scale {
    /// One machine.
    #[default]
    SingleMachine,
    /// A few machines.
    Cluster,
    /// Up to 1,000 machines.
    Fleet,
}

/// `[run]`
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    /// How long traffic runs before time 0.
    #[serde(default)]
    pub warmup_s: f64,
    /// When traffic stops.
    pub duration_s: f64,
    /// The longest wait for outstanding data after `duration_s`.
    #[serde(default = "get_constant::<10>")]
    pub drain_s: f64,
    /// How long a check with `settled` ignores a shop after a disturbance.
    #[serde(default)]
    pub settle_s: f64,
    /// The limit on real time from set-up to verdict.
    pub wall_budget_s: Option<f64>,
}

/// `[hubs]`
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hubs {
    /// The number of hubs.
    pub count: usize,
    /// The number of sites. Hub `i` is in site `i % sites`.
    #[serde(default = "get_default_count")]
    pub sites: usize,
    /// The cap on shop-side traffic, per hub and direction.
    #[serde(default = "get_constant::<10_000>")]
    pub rate_mbit: f64,
    /// The round-trip time between a hub and a connector.
    #[serde(default)]
    pub app_rtt_ms: f64,
    /// The round-trip time between sites, or between hubs if there is one site.
    #[serde(default)]
    pub peer_rtt_ms: f64,
}

/// `[connectors]`
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Connectors {
    /// The number of connector processes.
    pub count: usize,
}

/// A direction of travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// From a shop to the data centre.
    Up,
    /// From the data centre to a shop.
    Down,
}

impl Direction {
    /// Both directions; `direction as usize` is the index.
    pub const ALL: [Self; 2] = [Self::Up, Self::Down];

    /// Returns the opposite direction.
    pub fn reverse(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
        }
    }

    /// The name in scenario files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Down => "down",
        }
    }
}

/// `[link.NAME]`: a profile of which each shop gets its own instance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfile {
    /// What policies call the link.
    pub kind: LinkKind,
    /// The unloaded round-trip time between shop and hub.
    pub base_rtt_ms: f64,
    /// The fraction of the round-trip time that is spent going up.
    #[serde(default = "get_default_up_share")]
    pub up_share: f64,
    /// The largest IP packet that passes.
    #[serde(default = "get_default_mtu")]
    pub mtu: u16,
    /// The treatment of the ECN field.
    #[serde(default)]
    pub ecn: EcnMode,
    /// If set, the shop is behind a NAT whose mappings expire after this idle time.
    pub nat_idle_s: Option<f64>,
    /// The rate that the operator believes.
    pub nameplate_mbit: Option<Nameplate>,
    /// Whether the shop's configuration marks the uplink as a standby.
    #[serde(default)]
    pub metered: bool,
    /// The bound of a fixed per-shop factor on both rates.
    #[serde(default)]
    pub rate_spread_pct: f64,
    /// The bound of a fixed per-shop factor on the round-trip time.
    #[serde(default)]
    pub rtt_spread_pct: f64,
    /// The direction from the shop.
    pub up: LinkDirection,
    /// The direction to the shop.
    pub down: LinkDirection,
    /// A per-shop random walk of both rates.
    pub walk: Option<Walk>,
    /// Scheduled changes.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<LinkChange>,
}

impl LinkProfile {
    /// Returns `up` or `down`.
    pub fn get_direction(&self, direction: Direction) -> &LinkDirection {
        [&self.up, &self.down][direction as usize]
    }
}

/// The rate that the operator believes a link has, in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number, [up, down] or { up = ..., down = ... }")]
pub enum Nameplate {
    /// The same in both directions.
    Symmetric(f64),
    /// One rate per direction.
    Asymmetric {
        /// From the shop.
        up: f64,
        /// To the shop.
        down: f64,
    },
}

/// What a link does with the ECN field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EcnMode {
    /// Clears it.
    Bleach,
    /// Keeps it.
    #[default]
    Pass,
    /// Sets CE on ECN-capable packets that were queued for more than 5 ms.
    Mark,
}

/// One direction of a link profile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkDirection {
    /// The initial rate of IP bytes.
    pub rate_mbit: f64,
    /// The size of the tail-drop buffer, converted to bytes at the initial rate.
    pub buffer_ms: f64,
    /// The bound of a uniform extra delay that keeps order.
    #[serde(default)]
    pub jitter_ms: f64,
    /// The mean packet loss.
    #[serde(default)]
    pub loss_pct: f64,
    /// The mean number of consecutive losses; 1 means independent losses.
    #[serde(default = "get_constant::<1>")]
    pub loss_burst: f64,
    /// The share of packets that arrive twice.
    #[serde(default)]
    pub duplicate_pct: f64,
    /// The share of packets that are held 10 ms longer.
    #[serde(default)]
    pub reorder_pct: f64,
    /// A capacity trace in mahimahi format, which replaces the rate.
    pub trace: Option<PathBuf>,
}

/// A bounded random walk of a link's rates, in percent of the scheduled rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Walk {
    /// The time between steps.
    pub every_ms: f64,
    /// The largest step.
    pub max_step_pct: f64,
    /// The lower bound.
    pub min_pct: f64,
    /// The upper bound.
    pub max_pct: f64,
}

/// A scheduled change of a link profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkChange {
    /// When the change starts.
    pub at_s: f64,
    /// The duration of the linear transition.
    #[serde(default)]
    pub ramp_s: f64,
    /// The new rate from the shop.
    pub up_mbit: Option<f64>,
    /// The new rate to the shop.
    pub down_mbit: Option<f64>,
    /// The new round-trip time.
    pub base_rtt_ms: Option<f64>,
    /// The new share of the round-trip time.
    pub up_share: Option<f64>,
    /// The new loss in both directions.
    pub loss_pct: Option<f64>,
    /// The new MTU.
    pub mtu: Option<u16>,
}

/// `[upstream.NAME]`: one tail-drop queue per direction, shared by uplinks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upstream {
    /// The initial rate from the shops.
    pub up_mbit: f64,
    /// The initial rate to the shops.
    pub down_mbit: f64,
    /// The size of each buffer, converted to bytes at the initial rate.
    pub buffer_ms: f64,
    /// Scheduled changes.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<UpstreamChange>,
}

/// A scheduled change of an upstream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpstreamChange {
    /// When the change starts.
    pub at_s: f64,
    /// The duration of the linear transition.
    #[serde(default)]
    pub ramp_s: f64,
    /// The new rate from the shops.
    pub up_mbit: Option<f64>,
    /// The new rate to the shops.
    pub down_mbit: Option<f64>,
    /// The new loss in both directions.
    pub loss_pct: Option<f64>,
    /// The new additional round-trip time, half in each direction.
    pub extra_rtt_ms: Option<f64>,
}

/// `[[cross_traffic]]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrossTraffic {
    /// The name of the loaded upstream.
    pub upstream: String,
    /// The loaded direction.
    pub direction: Direction,
    /// The type of sender.
    pub kind: CrossTrafficKind,
    /// The number of Cubic flows.
    pub flows: Option<usize>,
    /// The constant rate.
    pub rate_mbit: Option<f64>,
    /// The start; by default the start of warm-up.
    pub start_s: Option<f64>,
    /// The end; by default `duration_s`.
    pub stop_s: Option<f64>,
}

/// The type of a foreign sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrossTrafficKind {
    /// Greedy TCP flows with Cubic congestion control.
    Cubic,
    /// A fixed rate that ignores loss.
    Constant,
}

/// `[traffic.NAME]`: one flow. Validation guarantees the fields that its class requires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// Selects the generator and the traffic class.
    pub class: Class,
    /// TCP or UDP.
    pub service: Service,
    /// The start; by default the start of warm-up.
    pub start_s: Option<f64>,
    /// The end; by default `duration_s`.
    pub stop_s: Option<f64>,
    /// The side that opens the flow.
    #[serde(default)]
    pub opened_by: Opener,
    /// Payment (required): the mean number of Poisson arrivals per minute.
    pub per_min: Option<f64>,
    /// Payment (required): the request size.
    pub request_bytes: Option<Range>,
    /// Payment (required): the response size.
    pub response_bytes: Option<Range>,
    /// Payment: the server's processing time; by default 0.
    pub server_ms: Option<Range>,
    /// Payment (required): the timeout, from the scheduled arrival.
    pub timeout_s: Option<f64>,
    /// Payment: connection reuse; by default persistent.
    pub connection: Option<ConnectionMode>,
    /// Payment: `[up, down]` sizes of the exchanges before a connection's first request.
    pub handshake_bytes: Option<Vec<[u32; 2]>>,
    /// Voice and realtime video (required): the UDP payload size.
    pub datagram_bytes: Option<Range>,
    /// Voice (required): the time between datagrams.
    pub interval_ms: Option<f64>,
    /// Voice: the mean length of a talk period. Set together with `silence_s`.
    pub talk_s: Option<f64>,
    /// Voice: the mean length of a silence period.
    pub silence_s: Option<f64>,
    /// Video (required) and paced bulk: the mean payload rate.
    pub rate_mbit: Option<f64>,
    /// Video (required): frames per second.
    pub fps: Option<f64>,
    /// Video: the time between keyframes. Set together with `keyframe_kb`.
    pub keyframe_every_s: Option<f64>,
    /// Video: the size of a keyframe.
    pub keyframe_kb: Option<f64>,
    /// Video: whether a shop's cameras are in phase.
    pub keyframes_aligned: Option<bool>,
    /// Bulk (required): the direction of the files.
    pub direction: Option<Direction>,
    /// Bulk (required without `once_kb`): the log-uniform file size.
    pub file_kb: Option<Range>,
    /// Bulk: whether the source writes as fast as it is allowed.
    pub greedy: Option<bool>,
    /// Bulk: the size of a single file that is sent greedily.
    pub once_kb: Option<f64>,
}

/// The delivery service of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// A byte stream (TCP).
    Reliable,
    /// Datagrams with an age limit (UDP).
    Realtime,
}

/// The side that opens a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Opener {
    /// A device on the shop's LAN.
    #[default]
    Shop,
    /// An application in the data centre.
    #[serde(alias = "app", alias = "application", alias = "hub", alias = "dc")]
    #[serde(alias = "datacentre", alias = "data-centre", alias = "datacenter")]
    Connector,
}

/// How payments use connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ConnectionMode {
    /// One connection for all requests.
    #[default]
    Persistent,
    /// A new connection for each request.
    PerRequest,
}

/// An inclusive range, written as `[min, max]` or as one number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "RangeSyntax", into = "[f64; 2]")]
pub struct Range {
    /// The lower bound.
    pub min: f64,
    /// The upper bound.
    pub max: f64,
}

impl Range {
    /// Draws from the uniform distribution.
    pub fn draw_uniform(&self, rng: &mut impl Rng) -> f64 {
        self.min + (self.max - self.min) * rng.random::<f64>()
    }

    /// Draws from the log-uniform distribution. `min` must be positive.
    pub fn draw_log_uniform(&self, rng: &mut impl Rng) -> f64 {
        self.min * (self.max / self.min).powf(rng.random())
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number or [min, max]")]
enum RangeSyntax {
    Value(f64),
    Bounds([f64; 2]),
}

impl From<RangeSyntax> for Range {
    fn from(syntax: RangeSyntax) -> Self {
        match syntax {
            RangeSyntax::Value(value) => Self { min: value, max: value },
            RangeSyntax::Bounds([min, max]) => Self { min, max },
        }
    }
}

impl From<Range> for [f64; 2] {
    fn from(range: Range) -> Self {
        [range.min, range.max]
    }
}

/// `[[shops]]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShopGroup {
    /// The group's name.
    pub group: String,
    /// The number of shops.
    pub count: usize,
    /// The uplinks of each shop.
    pub uplinks: Vec<UplinkSpec>,
    /// The number of flows per shop, by traffic name.
    #[serde(default)]
    pub flows: BTreeMap<String, usize>,
    /// The clock error of each shop.
    pub clock: Option<Clock>,
}

/// One uplink of a shop group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UplinkSpec {
    /// The name of a link profile.
    pub link: String,
    /// The name of a shared upstream.
    pub upstream: Option<String>,
}

/// The error of a shop's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Clock {
    /// The offset of the wall clock.
    pub offset_ms: f64,
    /// The rate error of all clocks.
    pub drift_ppm: f64,
}

/// `[[policy]]`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicySpec {
    /// The version number.
    pub version: u64,
    /// If set, `deny` applies only to these groups.
    pub groups: Option<Vec<String>>,
    /// The link kinds that each class must not use.
    #[serde(default)]
    pub deny: BTreeMap<Class, Vec<LinkKind>>,
}

impl PolicySpec {
    /// Whether a shop in `group` may send `class` over a link of `kind`.
    pub fn is_permitted(&self, group: &str, class: Class, kind: LinkKind) -> bool {
        let applies = self.groups.as_ref().is_none_or(|groups| groups.iter().any(|g| g == group));
        !(applies && self.deny.get(&class).is_some_and(|kinds| kinds.contains(&kind)))
    }
}

fn get_constant<const VALUE: u32>() -> f64 {
    f64::from(VALUE)
}

fn get_default_count() -> usize {
    1
}

fn get_default_up_share() -> f64 {
    0.5
}

fn get_default_mtu() -> u16 {
    1500
}
