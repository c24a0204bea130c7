//! What connectors ask each other about a flow, and how their answers select its owner.

use nestgate_policy::Protocol;
use nestgate_wire::{FlowTuple, GatewayId};
use serde::{Deserialize, Serialize};

use crate::{PacketHeaders, PacketKind};

/// Why a connector looks for the owner of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LookupKind {
    /// It has a packet that is not proxied TCP.
    Datagram,
    /// It has the SYN of a proxied connection.
    Syn,
    /// It has any other packet of a proxied connection.
    Segment,
    /// It is about to answer a SYN that it has held.
    Handshake,
    /// It is about to connect to an application from a device's address.
    SourcePort,
}

/// Identifies a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LookupKey {
    /// Its purpose.
    pub kind: LookupKind,
    /// The IP protocol.
    pub protocol: u8,
    /// The addresses of the packets toward the shop.
    pub tuple: FlowTuple,
}

/// The question of a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Question {
    pub(crate) key: LookupKey,
    pub(crate) traffic_class: u8,
    /// When it left, in nanoseconds on the sender's clock. The answer repeats it.
    pub(crate) sent_nanos: u64,
}

/// Another connector's question, which the driver answers with
/// [`Connector::answer_lookup`](crate::Connector::answer_lookup).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupRequest {
    pub(crate) question: Question,
    /// The tunnel on which it came.
    pub(crate) connector: GatewayId,
    pub(crate) worker_index: u16,
    pub(crate) is_relayed: bool,
}

/// What a connector has of a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowPresence {
    /// Nothing.
    #[default]
    Absent,
    /// Never sent. It keeps the numbers of the later variants on the wire.
    Reserved,
    /// The remains of a TCP connection, such as a socket in `TIME_WAIT`.
    Closed,
    /// A held SYN, or a tracked routed flow.
    Held,
    /// A held SYN in its [`LookupKind::Handshake`] lookup.
    Answering,
    /// A TCP connection whose SYN is answered, or a proxied datagram flow.
    Open,
}

/// How well a connector reaches a shop, worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ShopReach {
    #[default]
    NoHub,
    /// It can invite the shop.
    NoPath,
    /// It has lost its last path less than a second ago.
    Interrupted,
    /// It has had a path for less than a second.
    NewPath,
    StablePath,
}

/// A connector's answer to a lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FlowStatus {
    pub(crate) presence: FlowPresence,
    pub(crate) reach: ShopReach,
    /// Whether the policy lets it open the flow, and a drain leaves time for it.
    pub(crate) can_open: bool,
    pub(crate) is_draining: bool,
}

/// A connector that takes part in a lookup.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Respondent {
    pub(crate) id: GatewayId,
    /// Whether the policy lets it carry the flow.
    pub(crate) is_candidate: bool,
    pub(crate) is_reachable: bool,
    /// Whether it is reachable, or has been until recently.
    pub(crate) is_awaited: bool,
    /// Whether a datagram has waited for its answer for as long as a call can afford.
    pub(crate) is_overdue: bool,
    /// Its latest answer, unless that has expired.
    pub(crate) status: Option<FlowStatus>,
    /// Whether the question left after the packet had arrived. Only such an answer proves that the
    /// connector lacks the packet's flow.
    pub(crate) is_fresh: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// This connector has the flow or opens it. If no connector can, this one refuses the packet.
    Local,
    Remote(GatewayId),
    Wait,
}

impl LookupKey {
    /// The key for a packet toward a shop. `is_stream` says whether it belongs to proxied TCP.
    pub fn from_packet(headers: &PacketHeaders, is_stream: bool) -> Self {
        let kind = match headers.kind {
            _ if !is_stream => LookupKind::Datagram,
            PacketKind::Opening => LookupKind::Syn,
            PacketKind::Error | PacketKind::Data => LookupKind::Segment,
        };
        Self { kind, protocol: headers.protocol.0, tuple: headers.tuple }
    }

    /// The key of a lookup about a proxied TCP connection.
    pub fn for_stream(kind: LookupKind, tuple: FlowTuple) -> Self {
        Self { kind, protocol: Protocol::TCP.0, tuple }
    }

    /// The headers of a packet of the flow.
    pub(crate) fn build_headers(self, traffic_class: u8) -> PacketHeaders {
        let is_syn = matches!(self.kind, LookupKind::Syn | LookupKind::Handshake);
        let kind = if is_syn { PacketKind::Opening } else { PacketKind::Data };
        PacketHeaders::new(Protocol(self.protocol), self.tuple, traffic_class, kind)
    }
}

impl LookupRequest {
    /// The flow in question.
    pub fn get_key(&self) -> LookupKey {
        self.question.key
    }
}

impl FlowStatus {
    /// Whether the connector keeps the flow, whatever the others answer.
    pub(crate) fn is_conclusive(self, kind: LookupKind) -> bool {
        match (kind, self.presence) {
            (LookupKind::Datagram, _) => self.has_flow() && self.reach >= ShopReach::NewPath,
            (LookupKind::Syn, FlowPresence::Held) => self.reach >= ShopReach::Interrupted,
            (LookupKind::Syn, _) => self.has_flow(),
            (LookupKind::Segment, presence) => presence == FlowPresence::Open,
            (LookupKind::Handshake | LookupKind::SourcePort, _) => false,
        }
    }

    fn has_flow(self) -> bool {
        matches!(self.presence, FlowPresence::Held | FlowPresence::Answering | FlowPresence::Open)
    }

    /// The lowest rank gets the packet; `None` if the connector must not get it.
    ///
    /// An outage of the shop or of all hubs moves no flow: it leaves its owner only for a connector
    /// that has reached the shop for a second in which the owner has not.
    fn compute_rank(self, kind: LookupKind) -> Option<u8> {
        use {FlowPresence as Presence, ShopReach as Reach};
        Some(match (self.presence, self.reach) {
            (presence, _) if self.is_conclusive(kind) => u8::from(presence == Presence::Held),
            (Presence::Closed, _) if kind == LookupKind::Segment => 3,
            _ if kind == LookupKind::Segment => return None,
            (_, Reach::Interrupted) if self.has_flow() => 2,
            _ if self.has_flow() => 5,
            _ if !self.can_open => return None,
            (_, Reach::NoHub) => 10,
            _ if self.is_draining => 9,
            // Its kernel would deliver the new connection's packets to the old socket.
            (Presence::Closed, _) => 3,
            (_, Reach::StablePath) => 4,
            (_, Reach::NewPath) => 6,
            (_, Reach::Interrupted) => 7,
            (_, Reach::NoPath) => 8,
        })
    }
}

impl Respondent {
    /// The answer on which a packet can be sent to this connector.
    fn get_usable_status(&self) -> Option<FlowStatus> {
        self.status.filter(|_| self.is_reachable)
    }

    pub(crate) fn get_fresh_status(&self) -> Option<FlowStatus> {
        self.status.filter(|_| self.is_fresh)
    }
}

/// Decides a lookup. `respondents` are in the shop's order, and include the connector `own_id`.
/// Unless `knows_all_connectors`, one that is not among them can have the flow.
pub(crate) fn select_owner(
    kind: LookupKind,
    own_id: GatewayId,
    respondents: &[Respondent],
    knows_all_connectors: bool,
) -> Verdict {
    if matches!(kind, LookupKind::Handshake | LookupKind::SourcePort) {
        return find_conflict(kind, own_id, respondents);
    }
    let ranked = respondents.iter().enumerate().filter_map(|(position, respondent)| {
        let status = respondent.get_usable_status()?;
        Some((status.compute_rank(kind)?, position, status))
    });
    let best = ranked.min_by_key(|&(rank, position, _)| (rank, position));
    let verdict = match best.map(|(_, position, _)| respondents[position].id) {
        Some(id) if id != own_id => Verdict::Remote(id),
        _ => Verdict::Local,
    };
    if best.is_some_and(|(.., status)| status.is_conclusive(kind)) {
        return verdict;
    }
    // The local kernel would answer a segment with a reset. A connector of another pool would deny
    // a flow that the policy allows.
    let is_candidate = respondents.iter().any(|it| it.id == own_id && it.is_candidate);
    let is_segment = kind == LookupKind::Segment;
    let needs_proof = best.is_none() && (is_segment || !is_candidate);
    let is_missing = |(position, respondent): (usize, &Respondent)| {
        let has_flow = respondent.status.is_some_and(FlowStatus::has_flow);
        let has_answered = respondent.status.is_some()
            && (respondent.is_fresh || verdict != Verdict::Local)
            && (respondent.is_reachable || !has_flow);
        // A slow connector must not stop the calls of shops that prefer another.
        let is_dispensable = kind == LookupKind::Datagram
            && respondent.is_overdue
            && !has_flow
            && best.is_some_and(|(_, best, it)| best < position && it.reach >= ShopReach::NewPath);
        let is_required = respondent.is_awaited || (needs_proof && respondent.is_candidate);
        is_required && !has_answered && !is_dispensable
    };
    if respondents.iter().enumerate().any(is_missing)
        || (needs_proof && is_segment && !knows_all_connectors)
    {
        return Verdict::Wait;
    }
    verdict
}

/// Finds another connector that has a connection with the same addresses.
///
/// Of two connectors that are both about to answer a SYN, at least one learns of the other. The less
/// preferred one then gives way, and the more preferred one waits for the other's decision.
fn find_conflict(kind: LookupKind, own_id: GatewayId, respondents: &[Respondent]) -> Verdict {
    let (mut verdict, mut is_preferred) = (Verdict::Local, true);
    for respondent in respondents {
        is_preferred &= respondent.id != own_id;
        match respondent.get_fresh_status().map(|status| status.presence) {
            _ if respondent.id == own_id => {}
            None if respondent.is_awaited => verdict = Verdict::Wait,
            None | Some(FlowPresence::Absent | FlowPresence::Reserved) => {}
            Some(_) if kind == LookupKind::SourcePort => return Verdict::Remote(respondent.id),
            Some(FlowPresence::Closed | FlowPresence::Held) => {}
            Some(FlowPresence::Answering) if !is_preferred => verdict = Verdict::Wait,
            Some(FlowPresence::Answering | FlowPresence::Open) => {
                return Verdict::Remote(respondent.id);
            }
        }
    }
    verdict
}
