//! The top level of a scenario file, and its sections on the run, the gateways and the policies.

use std::collections::BTreeMap;
use std::path::PathBuf;

use nestgate_wire::{Class, LinkKind};
use serde::{Deserialize, Serialize};

use super::{Check, CrossTraffic, Fault, LinkProfile, Traffic, Upstream};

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
    /// The positions of the sites. With them, connector `i` is in site `i % hubs.sites`. Without, the
    /// connectors have no site, and all sites are equally near.
    #[serde(rename = "site", default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<Site>,
    /// Recorded pauses of the gateways' machines, and delays between them.
    pub noise: Option<Noise>,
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
    /// The rate between one hub and one connector, in each direction; by default unlimited.
    pub app_rate_mbit: Option<f64>,
    /// The buffer in front of that rate.
    #[serde(default = "get_constant::<10>")]
    pub app_buffer_ms: f64,
    /// A uniform extra delay between a hub and a connector, in each direction. It keeps the order.
    #[serde(default)]
    pub app_jitter_ms: f64,
    /// How often each direction between a hub and a connector stops delivering, on average.
    #[serde(default)]
    pub app_stalls_per_s: f64,
    /// The mean length of such a stall. Lengths and intervals are exponentially distributed.
    #[serde(default)]
    pub app_stall_ms: f64,
    /// The speed of a simulated hub's one worker, relative to a real core; by default infinite.
    pub cpu_speed: Option<f64>,
    /// The round-trip time between sites, or between hubs if there is one site.
    #[serde(default)]
    pub peer_rtt_ms: f64,
}

/// A point on a plane, in which the distance between two points is a round-trip time.
pub type Position = [f64; 2];

/// `[[site]]`
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Its distances from shops and from other sites add to `base_rtt_ms` and `app_rtt_ms`.
    pub position_ms: Position,
}

/// `[connectors]`
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Connectors {
    /// The number of connector processes.
    pub count: usize,
    /// The speed of a simulated connector's one worker, relative to a real core; by default infinite.
    pub cpu_speed: Option<f64>,
    /// Puts the applications on one host behind a router, whose route to the shops this is. By
    /// default each connector has its own applications on its host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route: Option<PoolRoute>,
}

/// `[noise]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Noise {
    /// The `noise.csv` of a run on several machines; by default the built-in recording.
    pub trace: Option<PathBuf>,
    /// Multiplies the length of every pause and delay.
    #[serde(default = "get_constant::<1>")]
    pub length_factor: f64,
}

/// How a data-centre router reaches the shops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PoolRoute {
    /// Through the first connector.
    Static,
    /// Through all connectors, by a hash of addresses and ports.
    Ecmp,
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
    /// Two corners of the rectangle over which the shops are spread; by default that of all sites.
    pub area_ms: Option<[Position; 2]>,
    /// The group's site rule, as indices of sites.
    pub prefer_sites: Option<Vec<usize>>,
    /// The clock error of each shop.
    pub clock: Option<Clock>,
    /// What each shop's configuration declares for the age bound.
    pub declare: Option<Declarations>,
}

/// The keys of a gateway's configuration that tighten the age bound of real-time datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declarations {
    /// The least delay between the shop and a connector.
    pub min_one_way_delay_ms: Option<u16>,
    /// The greatest error of the wall clock. Only a gateway process has one.
    pub max_clock_error_ms: Option<u16>,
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

pub(super) fn get_constant<const VALUE: u32>() -> f64 {
    f64::from(VALUE)
}

fn get_default_count() -> usize {
    1
}
