//! The snapshot that operators see.

pub use nestgate_cluster::{SiteReason, SiteStatus};
use nestgate_tunnel::Tunnel;
use nestgate_wire::{
    AgeBoundSource, ClockCredit, Impairment, LinkKind, MAX_PATHS, PathState, PolicyVersion, Role,
    Timestamp, Transport, is_realtime_capable,
};
pub use nestgate_wire::{ClassCounters, DropCounters};
use serde::{Deserialize, Serialize};

use crate::message::Uplink;

/// Only feedback updates a path's delivery rate. After this long without any, nothing is arriving.
const MAX_RATE_AGE: std::time::Duration = std::time::Duration::from_millis(1500);

/// The state of one gateway worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The gateway's name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// The policy version in force; `None` until one is confirmed.
    pub policy_version: Option<PolicyVersion>,
    /// Whether a drain has begun.
    pub draining: bool,
    /// Its outer tunnels.
    pub tunnels: Vec<TunnelStatus>,
    /// Its inner sessions. A hub has none. A shop lists those first that get new flows.
    pub sessions: Vec<SessionStatus>,
    /// Traffic counters since the start, indexed by `Class as usize`.
    pub classes: [ClassCounters; 4],
    /// Counters of dropped tunnel packets since the start.
    pub drops: DropCounters,
    /// How often a shop has switched hubs.
    pub hub_switch_count: u64,
    /// The site that a shop uses, and why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<SiteStatus>,
    /// How long real-time packets have stayed in the gateway. The driver fills it in.
    #[serde(default)]
    pub realtime_residence: nestgate_wire::Histogram,
}

/// One outer tunnel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TunnelStatus {
    /// The name of the far gateway.
    pub peer: String,
    /// Its role.
    pub peer_role: Role,
    /// `false` for a tunnel between a shop and a standby hub.
    pub active: bool,
    /// The tunnel's paths.
    pub paths: Vec<PathStatus>,
    /// Whether two processes have used the shop's key at once in the last ten minutes.
    #[serde(default)]
    pub has_key_conflict: bool,
    /// At a hub, the health of an active shop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<crate::ShopHealth>,
}

/// One path, in the direction that this gateway sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathStatus {
    /// The index of the shop's uplink; 0 between a hub and a connector.
    pub index: usize,
    /// The kind of that uplink.
    pub kind: Option<LinkKind>,
    /// Whether that uplink is used only while no other works.
    #[serde(default)]
    pub is_metered: bool,
    /// Whether the path works.
    pub state: PathState,
    /// What carries it.
    #[serde(default)]
    pub transport: Transport,
    /// The round-trip time with empty queues.
    pub base_rtt_ms: f64,
    /// The one-way queue delay.
    pub queue_delay_ms: f64,
    /// The queue delay that senders aim for.
    pub queue_budget_ms: f64,
    /// The recent rate of IP bytes arriving at the peer.
    pub delivery_mbit: f64,
    /// The delivery rate when the path last had a queue; `None` if it never had one.
    pub capacity_mbit: Option<f64>,
    /// Recent packet loss.
    pub loss_pct: f64,
    /// The largest IP packet that is known to pass.
    pub mtu: u16,
    /// Whether the path is fast enough for real-time datagrams.
    pub realtime_capable: bool,
    /// Why the path serves calls and payments badly. Only a shop reports it.
    #[serde(default)]
    pub impairment: Option<Impairment>,
    /// IP bytes sent.
    pub sent_bytes: u64,
    /// IP bytes received.
    pub received_bytes: u64,
}

/// One inner session between a shop and a connector.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionStatus {
    /// The name of the far gateway.
    pub peer: String,
    /// The name of the hub that relays the session.
    pub hub: Option<String>,
    /// Whether it has a subflow and a working path.
    pub connected: bool,
    /// The number of open flows.
    pub flow_count: usize,
    /// Stream bytes of this session that were delivered to local applications.
    pub delivered_bytes: u64,
    /// Stream bytes of this session that arrived more than once.
    pub duplicated_bytes: u64,
    /// The controller's rate per path.
    pub rates_mbit: Vec<f64>,
    /// The path that each class's messages and datagrams use, indexed by `Class as usize`.
    pub pinned_paths: [Option<usize>; 4],
    /// The upper bound that the gateways compute for the age of a voice datagram that meets no
    /// queue. Calls are refused from 140 ms.
    #[serde(default)]
    pub age_bound_ms: Option<f64>,
    /// What that bound rests on.
    #[serde(default)]
    pub age_bound_source: AgeBoundSource,
}

impl TunnelStatus {
    pub(crate) fn new(
        now: Timestamp,
        peer: &str,
        peer_role: Role,
        active: bool,
        tunnel: Option<&Tunnel>,
        uplinks: &[Option<Uplink>; MAX_PATHS],
    ) -> Self {
        // A shop's tunnel keeps the paths of removed uplinks.
        let is_present =
            |index: usize| uplinks[index].is_some() || uplinks.iter().all(Option::is_none);
        let paths = || {
            tunnel.into_iter().flat_map(Tunnel::iter_paths).filter(|(index, _)| is_present(*index))
        };
        let signals: Vec<_> = paths().map(|(_, path)| path.get_signal(now)).collect();
        let paths = paths().zip(&signals).map(|((index, path), signal)| {
            let ((delivery_rate, capacity), (sent_bytes, received_bytes)) =
                (path.get_rates(), path.get_byte_counts());
            let is_fresh = path.get_progress_time().is_some_and(|time| now - time < MAX_RATE_AGE);
            PathStatus {
                index,
                kind: uplinks[index].map(|uplink| uplink.kind),
                is_metered: uplinks[index].is_some_and(|uplink| uplink.metered),
                state: signal.state,
                transport: path.get_address().get_protocol(),
                base_rtt_ms: f64::from(signal.base_rtt) * 1e3,
                queue_delay_ms: f64::from(signal.queue_delay) * 1e3,
                queue_budget_ms: f64::from(signal.queue_budget + signal.jitter) * 1e3,
                delivery_mbit: if is_fresh { delivery_rate * 8e-6 } else { 0.0 },
                capacity_mbit: capacity.map(|capacity| capacity * 8e-6),
                loss_pct: f64::from(signal.loss) * 100.0,
                mtu: path.get_mtu(),
                realtime_capable: is_realtime_capable(signal, &signals, ClockCredit::default()),
                impairment: None,
                sent_bytes,
                received_bytes,
            }
        });
        Self {
            peer: peer.to_owned(),
            peer_role,
            active,
            paths: paths.collect(),
            has_key_conflict: false,
            health: None,
        }
    }
}
