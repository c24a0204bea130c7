//! The `[[fault]]` section of a scenario file, and its expanded form.

use std::collections::BTreeSet;
use std::fmt;

use nestgate_wire::Timestamp;
use serde::{Deserialize, Serialize};

/// One `[[fault]]` as written. Validation guarantees the fields that `kind` requires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When the fault starts.
    pub at_s: f64,
    /// What happens.
    pub kind: FaultKind,
    /// A name by which later faults refer to this fault's hubs.
    pub label: Option<String>,
    /// The time until the fault is undone.
    pub for_s: Option<f64>,
    /// The total number of occurrences.
    pub repeat: Option<u32>,
    /// The time between occurrences.
    pub every_s: Option<f64>,
    /// The bound of a uniform per-shop delay.
    pub spread_s: Option<f64>,
    /// The affected hubs.
    pub hub: Option<HubTarget>,
    /// The index of the affected site.
    pub site: Option<usize>,
    /// The affected shop groups; by default all.
    pub groups: Option<Vec<String>>,
    /// Keeps the first N selected shops.
    pub first: Option<usize>,
    /// The affected link profile; by default all uplinks.
    pub link: Option<String>,
    /// The index of the only connector that a cut affects; by default all.
    pub connector: Option<usize>,
    /// The state of the disk after a restart; by default kept.
    pub disk: Option<Disk>,
    /// The time until a stopped process starts again.
    pub restart_after_s: Option<f64>,
    /// The peers that a hub is cut off from.
    pub drop: Option<Vec<CutPeer>>,
    /// The affected direction; by default both.
    pub direction: Option<FaultDirection>,
    /// Whether a cut answers the hub's packets for connectors with ICMP port-unreachable errors.
    pub reject: Option<bool>,
    /// The percentage of packets that a degraded hub loses.
    pub loss_pct: Option<f64>,
    /// The largest IP packet that a degraded hub passes.
    pub mtu: Option<usize>,
    /// What a NAT rebinding changes; by default the port.
    pub new: Option<NatChange>,
    /// The size of a clock step.
    pub by_ms: Option<f64>,
    /// The pushed policy version.
    pub version: Option<u64>,
    /// The hub at which a policy push enters.
    pub via: Option<HubTarget>,
    /// The name of the traffic whose receivers stop reading.
    pub traffic: Option<String>,
}

impl Fault {
    /// Creates a fault with no optional field set.
    pub fn new(at_s: f64, kind: FaultKind) -> Self {
        Self {
            at_s,
            kind,
            label: None,
            for_s: None,
            repeat: None,
            every_s: None,
            spread_s: None,
            hub: None,
            site: None,
            groups: None,
            first: None,
            link: None,
            connector: None,
            disk: None,
            restart_after_s: None,
            drop: None,
            direction: None,
            reject: None,
            loss_pct: None,
            mtu: None,
            new: None,
            by_ms: None,
            version: None,
            via: None,
            traffic: None,
        }
    }
}

/// The `kind` of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/internals/scenarios.md defines each kind")]
pub enum FaultKind {
    HubKill,
    HubPause,
    HubCut,
    HubDegrade,
    HubDrain,
    SiteKill,
    ConnectorKill,
    ConnectorPause,
    ConnectorUpgrade,
    ShopUpgrade,
    ShopRestart,
    ShopPause,
    UplinkBlackhole,
    NatRebind,
    PortBlackhole,
    ClockStep,
    PolicyPush,
    AppStopReading,
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Selects hubs at the moment of a fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum HubTarget {
    /// `busiest`: the healthy hub with the most shop-side bytes in the last second.
    Busiest,
    /// `standby`: the healthy hub with the second most. That is the standby of a single shop.
    Standby,
    /// `all`
    All,
    /// `site:N`
    Site(usize),
    /// `index:N`
    Index(usize),
    /// The hubs of the earlier fault with this label.
    Label(String),
    /// `successor:LABEL`: the hub whose shop-side byte rate rose most since that fault.
    Successor(String),
}

impl TryFrom<String> for HubTarget {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_number =
            |number: &str| number.parse().map_err(|_| format!("expected a number in `{text}`"));
        Ok(match text.split_once(':') {
            Some(("site", number)) => Self::Site(parse_number(number)?),
            Some(("index", number)) => Self::Index(parse_number(number)?),
            Some(("successor", label)) => Self::Successor(label.to_owned()),
            _ if text == "busiest" => Self::Busiest,
            _ if text == "standby" => Self::Standby,
            _ if text == "all" => Self::All,
            _ => Self::Label(text),
        })
    }
}

impl From<HubTarget> for String {
    fn from(target: HubTarget) -> Self {
        match target {
            HubTarget::Busiest => "busiest".to_owned(),
            HubTarget::Standby => "standby".to_owned(),
            HubTarget::All => "all".to_owned(),
            HubTarget::Site(site) => format!("site:{site}"),
            HubTarget::Index(index) => format!("index:{index}"),
            HubTarget::Label(label) => label,
            HubTarget::Successor(label) => format!("successor:{label}"),
        }
    }
}

/// The state of a disk after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// It has every synced write.
    #[default]
    Kept,
    /// It is as it was at the start of the run.
    Stale,
    /// It has only the provisioning.
    Lost,
}

/// The peers that `hub_cut` separates a hub from. `peer as usize` is an index from 0 to 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutPeer {
    /// Shops.
    Shops,
    /// Connectors and their applications.
    Apps,
    /// Other hubs.
    Peers,
}

/// Limits a cut to some of the [`CutPeer`]s. The default includes all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutScope {
    /// The affected uplinks, each as the index of its shop and of its socket.
    pub uplinks: Option<BTreeSet<(usize, usize)>>,
    /// The index of the affected connector.
    pub connector: Option<usize>,
}

/// The packets that `hub_degrade` drops.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Degradation {
    /// The probability of each packet's loss.
    pub loss: f64,
    /// Larger IP packets are always lost.
    pub mtu: usize,
}

/// The `direction` of a fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultDirection {
    /// Both directions.
    #[default]
    Both,
    /// `uplink_blackhole`: from the shop.
    Up,
    /// `uplink_blackhole`: to the shop.
    Down,
    /// `hub_cut`: to the hub.
    In,
    /// `hub_cut`: from the hub.
    Out,
}

/// What a NAT rebinding changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NatChange {
    /// The public port.
    #[default]
    Port,
    /// The public address.
    Address,
}

/// One occurrence of a fault. A fault on several shops has one entry per shop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledFault {
    /// The index in [`Scenario::faults`](super::Scenario::faults).
    pub source_index: usize,
    /// The kind of that fault.
    pub kind: FaultKind,
    /// The label of that fault.
    pub label: Option<String>,
    /// When the fault starts.
    pub start: Timestamp,
    /// When it is undone or the process restarts; `None` if never.
    pub end: Option<Timestamp>,
    /// What happens.
    pub action: FaultAction,
}

/// What a fault does. `shop`, `uplinks` and `flows` are indices into the [`Plan`](super::Plan).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum FaultAction {
    /// The hubs lose power, with no FIN, RST or ICMP, and restart with `disk`.
    HubKill { hub: HubTarget, disk: Disk },
    /// Every process of the hubs is frozen.
    HubPause { hub: HubTarget },
    /// Packets between the hubs and `peers` are dropped: to the hubs if `inbound`, from them if
    /// `outbound`. With a `degradation`, only some are. With `rejects`, ICMP errors answer those for connectors.
    HubCut {
        hub: HubTarget,
        peers: Vec<CutPeer>,
        scope: CutScope,
        inbound: bool,
        outbound: bool,
        degradation: Option<Degradation>,
        rejects: bool,
    },
    /// The hubs are drained by the operator's command, and then stopped.
    HubDrain { hub: HubTarget },
    /// The busiest connector process is killed, and its kernel and applications keep running. With a
    /// `site`, the hosts of all its connectors lose power instead.
    ConnectorKill { disk: Disk, site: Option<usize> },
    /// The busiest connector process is frozen.
    ConnectorPause,
    /// A new process takes over the busiest connector.
    ConnectorUpgrade,
    /// A new process takes over the shop's gateway.
    ShopUpgrade { shop: usize },
    /// The shop's gateway is killed, and restarts with `disk`.
    ShopRestart { shop: usize, disk: Disk },
    /// The shop's gateway is frozen.
    ShopPause { shop: usize },
    /// The shop's `uplinks` drop every packet in the directions `up` and `down`.
    UplinkBlackhole { shop: usize, uplinks: Vec<usize>, up: bool, down: bool },
    /// The shop's `uplinks` lose their NAT mappings and get a `new` public port or address.
    NatRebind { shop: usize, uplinks: Vec<usize>, new: NatChange },
    /// The shop's `uplinks` drop, for the rest of the run, each pair of UDP addresses that they have
    /// carried so far.
    PortBlackhole { shop: usize, uplinks: Vec<usize> },
    /// The shop's wall clock jumps.
    ClockStep { shop: usize, by_ms: f64 },
    /// The hubs' wall clocks jump.
    HubClockStep { hub: HubTarget, by_ms: f64 },
    /// `version` is submitted to the store, through the hub `via` if the store runs on hubs.
    PolicyPush { version: u64, via: Option<HubTarget> },
    /// The receivers of the shop's `flows` stop reading.
    AppStopReading { shop: usize, flows: Vec<usize> },
}

impl FaultAction {
    /// Returns the shop of a fault that affects one shop.
    pub fn get_shop(&self) -> Option<usize> {
        match self {
            Self::ShopRestart { shop, .. }
            | Self::ShopUpgrade { shop }
            | Self::ShopPause { shop }
            | Self::UplinkBlackhole { shop, .. }
            | Self::NatRebind { shop, .. }
            | Self::PortBlackhole { shop, .. }
            | Self::ClockStep { shop, .. }
            | Self::AppStopReading { shop, .. } => Some(*shop),
            _ => None,
        }
    }

    /// Returns the target of a fault that makes hubs unavailable.
    pub fn get_failed_hubs(&self) -> Option<&HubTarget> {
        match self {
            Self::HubKill { hub, .. }
            | Self::HubPause { hub }
            | Self::HubCut { hub, .. }
            | Self::HubDrain { hub } => Some(hub),
            _ => None,
        }
    }
}
