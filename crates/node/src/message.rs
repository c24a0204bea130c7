//! The unreliable messages between a hub and its shops and connectors. Senders repeat what matters.

use std::cell::RefCell;
use std::time::Duration;

use nestgate_cluster::SiteOrder;
pub(crate) use nestgate_flow::ShopProfile;
use nestgate_tunnel::{Path, Tunnel};
use nestgate_wire::frame::MAX_INNER_PACKET;
use nestgate_wire::{
    Class, DropCause, GatewayId, LinkKind, MAX_PATHS, PathSignal, PolicyVersion,
    decode_record_body, encode_message,
};
use serde::{Deserialize, Serialize};

/// A hub passes a [`Message::LegOverload`] on for this long, in which two repetitions may be lost.
pub(crate) const OVERLOAD_REPORT_LIFETIME: Duration = Duration::from_millis(900);
/// The most connectors in a query, so that it fits one packet: over two for each of 64 services.
pub(crate) const MAX_WATCHED_CONNECTORS: usize = 160;
/// The most reports in one message, and the most connectors in [`Query::connectors`].
pub(crate) const MAX_CONNECTORS_PER_MESSAGE: usize = 40;
/// The most shops in one message, and the most sites in their order.
pub(crate) const MAX_SHOPS_PER_MESSAGE: usize = 200;
pub(crate) const MAX_ANNOUNCED_SITES: usize = 3;
/// From this [`Answer::stall_count`], a shop compares the hub with its others.
pub(crate) const MIN_STALL_COUNT: u8 = 3;

/// The body of a [record](nestgate_wire::encode_record): new variants and fields go last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Shop to hub.
    Query(Query),
    /// Hub to shop, after a query and when something changes.
    Answer(Answer),
    /// Hub to connector.
    Signal(DownlinkSignal),
    /// Connector to hub, with a shop's identifier; hub to shop, with the connector's. The shop
    /// opens a session.
    Invite(GatewayId),
    /// Connector to hub: shops should open new flows elsewhere.
    Draining,
    /// Either way between shop and hub, or connector to hub: asks for `part_count` parts of a policy from `offset`.
    /// The sender also accepts a delta from `base_version`.
    PolicyRequest {
        version: PolicyVersion,
        offset: u32,
        part_count: u8,
        base_version: Option<PolicyVersion>,
    },
    /// A part of a signed policy of `length` bytes, or of its delta from `base_version`.
    PolicyPart {
        version: PolicyVersion,
        length: u32,
        offset: u32,
        bytes: Vec<u8>,
        base_version: Option<PolicyVersion>,
    },
    /// Connector to hub: asks for [`PoolMembers`](Self::PoolMembers).
    PoolQuery,
    /// Hub to connector: some of the connector workers that it reaches, its newest policy, a
    /// bit for each of those workers that is too slow for calls, and the last
    /// [`RouteUndercut`](Self::RouteUndercut) of each connector that has become silent.
    PoolMembers(Vec<PoolMember>, PolicyVersion, u64, Vec<(GatewayId, u8)>),
    /// Connector to the connector that sends it packets: a reading of its clock, what has arrived,
    /// and the lowest and highest source port in use. A connector that answers no lookups has none.
    PoolClock { micros: u64, receipt: PoolReceipt, source_ports: Option<(u16, u16)> },
    /// Shop to its active hub: what its traffic gets.
    Report(Box<crate::TrafficReport>),
    /// Shop to its active hub, once: a call that has ended.
    Call(crate::call_quality::CallRecord),
    /// An encrypted packet of a tunnel between two connectors. On its way to the hub it names the
    /// receiving worker, and from the hub the sending one.
    PoolRelay { connector: GatewayId, worker_index: u16, packet: Vec<u8> },
    /// Either way between hub and connector: how long the sender's input waits for CPU time.
    InputDelay { micros: u32 },
    /// Hub to shop: what it may send to `connector`.
    RateLimits { connector: GatewayId, limits: nestgate_wire::RateLimits },
    /// Shop to hub: a test has found this hub impaired. Hub to shop: another shop has said so.
    ImpairmentReport,
    /// Shop to its active hub, until it has a receipt.
    Events(crate::shop_event::EventBatch),
    /// Hub to shop: it has logged the events before `next_number`.
    EventReceipt { next_number: u64 },
    /// Connector to a shop's active hub: the recent voice datagrams toward that shop.
    DownstreamVoice { shop: GatewayId, recent: crate::LossCounts },
    /// Connector to a shop's active hub, once: a call toward that shop that has ended.
    DownstreamCall { shop: GatewayId, call: crate::call_quality::CallRecord },
    /// Either way between hub and shop: a part of an operator's diagnosis.
    Diagnostic(DiagnosticMessage),
    /// Connector to connector: asks what it has of a flow.
    PoolLookup(crate::lookup::Question),
    /// The answer to a [`PoolLookup`](Self::PoolLookup).
    PoolAnswer { question: crate::lookup::Question, status: crate::lookup::FlowStatus },
    /// Connector to the other connectors, which forward it to `hub`: this run of a worker cannot reach
    /// that hub, but has not exited.
    ConnectorAlive { connector: GatewayId, worker_index: u16, run_id: u64, hub: GatewayId },
    /// Hub to shop, before the answer with `answer_number`: reports that do not fit that one.
    FurtherReports { answer_number: u32, reports: Vec<ConnectorReport> },
    /// Hub to connector: the process with this run of a worker has ended.
    ConnectorExited { connector: GatewayId, run_id: u64 },
    /// Connector to a canary's hub, and from one that is not active to that shop: the candidate of
    /// `version` stops its traffic.
    CandidateDenial { shop: GatewayId, version: PolicyVersion },
    /// Connector to hub: what is full while the connector limits its traffic on this leg.
    LegOverload(Bottleneck),
    /// Connector to hub, while it lowers its routes' metrics by up to `depth`.
    RouteUndercut { depth: u8 },
    /// Secondary hub to shop, and from there to the active hub: the
    /// [`DownstreamVoice`](Self::DownstreamVoice) of a `connector` that the latter does not reach.
    RelayedVoice { connector: GatewayId, recent: crate::LossCounts },
    /// Hub to a shop's connectors, after each query that names a connector which the hub does not
    /// reach: whether it is that shop's active hub.
    HubRole { shop: GatewayId, is_active: bool },
    /// Hub to connector: the [`Query::site_order`] of some active shops.
    SiteOrder { order: SiteOrder, shops: Vec<GatewayId> },
}

/// A message between an operator and a shop, which the hub cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiagnosticMessage {
    /// Random, and equal in all messages of one diagnosis.
    pub exchange_id: u64,
    /// Whether no further response to the same request follows.
    pub is_last: bool,
    /// The content.
    pub bytes: Vec<u8>,
}

/// The most parts of a policy, or of a diagnosis, that answer one request.
pub(crate) const MAX_PART_COUNT: u8 = 8;
/// A request gets one part per this much base RTT. Parts are not paced, so a path that is fast
/// enough for voice gets one at a time.
const RTT_PER_PART: Duration = Duration::from_millis(75);

/// The base RTT of the path that messages take.
pub(crate) fn get_control_rtt(tunnel: &Tunnel) -> Duration {
    let path = tunnel.find_control_path().and_then(|index| tunnel.get_path(index));
    path.map_or(Duration::ZERO, Path::get_base_rtt)
}

/// The parts that may answer one request in `tunnel`.
pub(crate) fn compute_part_count(tunnel: &Tunnel) -> u8 {
    (get_control_rtt(tunnel).div_duration_f32(RTT_PER_PART) as u8).clamp(1, MAX_PART_COUNT)
}

/// The most members in one message, so that it fits a packet with IPv6 addresses.
pub(crate) const MAX_POOL_MEMBERS: usize = 40;

/// The UDP packets that a tunnel between two connectors has delivered since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolReceipt {
    pub(crate) max_packet_number: u64,
    pub(crate) packet_count: u64,
}

/// A connector's worker, and the address from which a hub gets its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolMember {
    pub(crate) id: GatewayId,
    pub(crate) worker_index: u16,
    pub(crate) worker_count: u16,
    pub(crate) address: std::net::SocketAddr,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Query {
    /// Increases with each query to this hub.
    pub(crate) number: u32,
    /// The attach counter, if this hub is the active one or a secondary one.
    pub(crate) attach_counter: Option<u32>,
    pub(crate) uplinks: [Option<Uplink>; MAX_PATHS],
    /// The connectors to report on, and whether a session with each uses this hub, or would after a
    /// change of hub.
    pub(crate) connectors: Vec<(GatewayId, bool)>,
    /// The newest policy that the shop holds, and the one that it has applied.
    pub(crate) newest_version: PolicyVersion,
    pub(crate) acknowledged_version: Option<PolicyVersion>,
    /// Asks for a linearizable read of the policy that begins after this query.
    pub(crate) nonce: Option<u64>,
    /// The hash of the profile that the shop knows.
    pub(crate) profile_hash: u32,
    /// Whether this hub carries only the sessions whose connectors the active hub does not reach.
    pub(crate) is_secondary: bool,
    /// The continuation of `connectors`. The hub appends it to those.
    pub(crate) further_connectors: Vec<(GatewayId, bool)>,
    /// Whether the active hub reaches all that the shop needs. The reports on connectors without a
    /// session at this hub may then be seconds old.
    pub(crate) is_routine: bool,
    /// The first sites of the shop's order. It is empty if the hash alone orders its connectors.
    pub(crate) site_order: SiteOrder,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// The number of the latest query, and of this answer.
    pub(crate) query_number: u32,
    pub(crate) number: u32,
    pub(crate) newest_version: PolicyVersion,
    /// A nonce, and the version that the read found.
    pub(crate) confirmation: Option<(u64, PolicyVersion)>,
    /// Present if the query had another hash.
    pub(crate) profile: Option<ShopProfile>,
    pub(crate) connectors: Vec<ConnectorReport>,
    /// Whether the hub reaches any connector.
    pub(crate) has_connectors: bool,
    pub(crate) is_draining: bool,
    /// Whether another process has recently used the shop's key.
    pub(crate) has_key_conflict: bool,
    /// Always `false`. A shop of 0.2.1 would leave the hub without comparing `stall_count`.
    pub(crate) is_stalling: bool,
    /// Whether the hub takes [`Message::Events`]. One that does not takes [`Message::Call`].
    pub(crate) accepts_events: bool,
    /// The hub's pauses that delay calls, in about the last 5 s.
    pub(crate) stall_count: u8,
    /// That of the hub's inventory, which `profile` is from.
    pub(crate) inventory_version: nestgate_policy::InventoryVersion,
    /// Whether a report is about an unused leg, whose ping has not returned yet.
    pub(crate) is_unverified: bool,
}

impl Query {
    pub(crate) fn is_hub_active(&self) -> bool {
        self.attach_counter.is_some() && !self.is_secondary
    }
}

impl Answer {
    pub(crate) fn can_reach(&self, connector: GatewayId) -> bool {
        self.connectors.iter().any(|report| report.id == connector && report.state.is_reachable())
    }
}

/// Never 0.
pub(crate) fn compute_profile_hash(profile: &ShopProfile) -> u32 {
    let mut bytes = Vec::new();
    encode_message(profile, &mut bytes);
    u32::from_be_bytes(nestgate_wire::hash_with_label(b"profile", &bytes).as_chunks().0[0]) | 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uplink {
    pub(crate) kind: LinkKind,
    /// Whether it is used only while no other uplink works.
    pub(crate) metered: bool,
    /// The classes after this one must not use it.
    pub(crate) lowest_class: Class,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConnectorReport {
    pub(crate) id: GatewayId,
    pub(crate) state: ConnectorState,
    /// Changes when the connector restarts.
    pub(crate) run_id: u32,
    /// The base RTT between hub and connector.
    pub(crate) rtt_micros: u32,
    /// What is full, if traffic with the connector is being shed.
    pub(crate) bottleneck: Option<Bottleneck>,
}

/// What limits the traffic of a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Bottleneck {
    Hub,
    Leg,
    Connector,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ConnectorState {
    /// It does not answer. It may be paused or cut off, and may still have its flows.
    #[default]
    Silent,
    Up,
    Draining,
    /// Its host says that its port is closed, and it has stopped sending.
    Exited,
    /// Its host says that its port is closed, but that may be a firewall's `reject`.
    Rejecting,
}

impl ConnectorState {
    pub(crate) fn is_reachable(self) -> bool {
        matches!(self, Self::Up | Self::Draining)
    }
}

/// The state of one path from a hub to a shop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DownlinkSignal {
    pub(crate) shop: GatewayId,
    pub(crate) attach_counter: u32,
    pub(crate) path: u8,
    pub(crate) uplink: Uplink,
    pub(crate) signal: PathSignal,
}

impl Message {
    pub(crate) fn parse(bytes: &[u8]) -> Result<Self, DropCause> {
        let is_valid = |message: &Self| match message {
            Self::Query(query) => {
                query.connectors.len() + query.further_connectors.len() <= MAX_WATCHED_CONNECTORS
                    && query.site_order.0.len() <= MAX_ANNOUNCED_SITES
            }
            Self::SiteOrder { order, .. } => order.0.len() <= MAX_ANNOUNCED_SITES,
            Self::Signal(signal) => {
                usize::from(signal.path) < MAX_PATHS && signal.signal.is_valid()
            }
            _ => true,
        };
        decode_record_body(bytes).filter(is_valid).ok_or(DropCause::Malformed)
    }

    /// Adds `wait`, the time in the receiver's socket, to the ages of the events that it reports.
    pub(crate) fn add_age(self, wait: Duration) -> Self {
        match self {
            Self::Events(batch) => Self::Events(batch.add_age(wait)),
            Self::Call(call) => Self::Call(call.add_age(wait)),
            Self::DownstreamCall { shop, call } => {
                Self::DownstreamCall { shop, call: call.add_age(wait) }
            }
            message => message,
        }
    }

    /// Queues the message on `path`. Like any loss, a full queue is repaired by repetition.
    pub(crate) fn send_on(&self, path: &mut Path) {
        self.use_encoding(|bytes| {
            if bytes.len() > MAX_INNER_PACKET || path.send_message(bytes).is_err() {
                tracing::debug!(length = bytes.len(), "dropped a tunnel message");
            }
        });
    }

    /// Like [`send_on`](Self::send_on), but causes no packet of its own.
    pub(crate) fn piggyback_on(&self, path: &mut Path) {
        self.use_encoding(|bytes| _ = path.piggyback_message(bytes));
    }

    fn use_encoding(&self, use_bytes: impl FnOnce(&[u8])) {
        thread_local! {
            /// A new allocation would not be in the cache.
            static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
        }
        BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            encode_message(self, buffer);
            use_bytes(buffer);
        });
    }

    /// Queues the message on the path that the tunnel prefers, or on all if none works.
    pub(crate) fn send(&self, tunnel: &mut Tunnel) {
        let preferred = tunnel.find_control_path();
        for (_, path) in tunnel
            .iter_paths_mut()
            .filter(|(index, _)| preferred.is_none_or(|preferred| preferred == *index))
        {
            self.send_on(path);
        }
    }

    /// Like [`send`](Self::send), with a copy on a faster metered path. It is for the rare messages
    /// that traffic waits for.
    pub(crate) fn send_urgently(&self, tunnel: &mut Tunnel) {
        self.send(tunnel);
        let faster =
            tunnel.find_fastest_path().filter(|&index| tunnel.find_control_path() != Some(index));
        if let Some(path) = faster.and_then(|index| tunnel.get_path_mut(index)) {
            self.send_on(path);
        }
    }
}

#[cfg(test)]
#[path = "../../wire/tests/released/check.rs"]
mod released;

#[test]
fn messages_have_their_released_encoding() {
    released::assert_released_records::<Message>(include_str!(
        "../../wire/tests/released/message.txt"
    ));
    released::assert_released_records::<nestgate_wire::frame::Feedback>(include_str!(
        "../../wire/tests/released/feedback.txt"
    ));
}
