//! Which connector carries an application's packet.
//!
//! A connector keeps the packets of the flows that it has. For any other flow it asks the other
//! connectors, in a *lookup*, and holds the flow's packets until their answers name the owner. It
//! opens a flow, or lets its kernel send a reset, only after a lookup of its own has found no owner.

mod attempt;
mod candidates;
mod lookups;
mod reach;
mod resets;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use nestgate_policy::{Policy, Protocol};
use nestgate_wire::{Class, DropCause, GatewayId, Timestamp, Transport};

use self::attempt::LookupAttempt;
use self::candidates::ConnectorOrders;
use self::lookups::{Answer, HeldPacket, LookupTable};
use self::reach::PathHistory;
use self::resets::PassedResets;
use super::Connector;
use super::downlink::Downlink;
use super::pool::{OutgoingPacket, Pool};
use super::pool_control::PoolControl;
use crate::dialer::LocalIdentity;
use crate::lookup::{
    FlowPresence, FlowStatus, LookupKey, LookupKind, LookupRequest, Question, ShopReach, Verdict,
    select_owner,
};
use crate::{Event, PacketHeaders, PoolHop, PoolPacket, ReceivedPacket, select_worker};
use nestgate_flow::FlowKey;

/// A shop that gets routed packets and is silent for this long may have lost the session. It is
/// above the RTT of a satellite link.
const ROUTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends a loop between connectors that disagree on the owner.
const MAX_HOP_COUNT: u8 = 8;
/// Connectors learn a shop's order of sites at different times. After this many hops, all use the
/// hash alone, on which they agree.
const MAX_SITE_HOP_COUNT: u8 = 3;
/// The bytes of a held packet that an upgrade hands over: a whole reset, or the quote of an error.
const MAX_EXPORTED_LENGTH: usize = 120;

/// What a connector needs to find the owner of a packet.
pub(super) struct Ownership {
    pub(super) pool: Pool,
    pub(super) control: PoolControl,
    orders: ConnectorOrders,
    lookups: LookupTable,
    paths: PathHistory,
    resets: PassedResets,
}

/// Another connector's answer, as its tunnel delivers it.
pub(super) struct LookupAnswer {
    pub(super) connector: GatewayId,
    pub(super) question: Question,
    pub(super) status: FlowStatus,
}

impl Ownership {
    pub(super) fn set_policy(&mut self, policy: &Policy) {
        self.pool.set_policy(policy);
        self.orders = ConnectorOrders::default();
    }

    /// Takes a packet of a tunnel between connectors.
    pub(super) fn handle_packet(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        packet: ReceivedPacket<'_>,
        events: &mut VecDeque<Event>,
    ) -> Result<(), DropCause> {
        let result = self.pool.handle_packet(now, identity, packet, events);
        for LookupAnswer { connector, question, status } in self.pool.answers.drain(..) {
            let queried_at = Timestamp::from_nanos(question.sent_nanos).min(now);
            self.lookups.handle_answer(question.key, Answer { connector, status, queried_at });
        }
        result
    }

    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        events: &mut VecDeque<Event>,
    ) {
        self.pool.advance(now, identity, events);
        self.lookups.advance(now);
    }

    pub(super) fn poll_event(&mut self) -> Option<Event> {
        self.lookups.poll_event()
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.pool.poll_timeout().min(self.lookups.poll_timeout())
    }

    /// The packets that the next process must refuse, or offer again if they are TCP.
    pub(super) fn export_packets(&self) -> Vec<Vec<u8>> {
        let held = self.lookups.iter_held_packets().chain(self.resets.iter_packets());
        let held = held.filter(|packet| packet.len() <= MAX_EXPORTED_LENGTH || !is_tcp(packet));
        let quotes = held.map(|packet| packet[..packet.len().min(MAX_EXPORTED_LENGTH)].to_vec());
        quotes.chain(self.pool.iter_unconfirmed_quotes().cloned()).collect()
    }

    fn send_packet(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        attempt: &LookupAttempt,
        packet: PoolPacket<'_>,
    ) -> Result<(), DropCause> {
        let LookupAttempt { key, headers, shop, .. } = *attempt;
        let (count, is_in_order) =
            (packet.hop.count.saturating_add(1), key.kind != LookupKind::Segment);
        if key.kind == LookupKind::Segment {
            self.resets.record_packet(now, connector, shop, packet.bytes);
        }
        let outgoing = OutgoingPacket {
            shop,
            class: if headers.protocol == Protocol::TCP { Class::Bulk } else { Class::Voice },
            hop: PoolHop { count, is_in_order, ..PoolHop::default() },
            received_at: packet.received_at,
            needs_receipt: headers.is_udp_fragment()
                || (headers.protocol == Protocol::UDP && headers.permits_icmp_error()),
            bytes: packet.bytes,
        };
        self.pool.send_packet(now, connector, outgoing)
    }
}

impl Downlink {
    /// Whether the shop needs an invitation, given the `silence` of its session.
    pub(super) fn is_routed_packet_unanswered(&self, now: Timestamp, silence: Duration) -> bool {
        silence > ROUTED_SILENCE_TIMEOUT
            && self.routed_at.is_some_and(|time| now - time < ROUTED_SILENCE_TIMEOUT)
    }
}

impl Connector {
    /// Starts to exchange applications' packets with the other connectors. A driver that has a TUN
    /// device calls it. Further calls do nothing.
    pub fn join_pool(&mut self, now: Timestamp) {
        if self.ownership.is_some() {
            return;
        }
        let mut ownership = Ownership {
            pool: Pool::new(now, &self.identity, &mut self.rng),
            control: PoolControl::default(),
            orders: ConnectorOrders::default(),
            lookups: LookupTable::default(),
            paths: PathHistory::new(now, &self.sessions),
            resets: PassedResets::default(),
        };
        self.policy.get_policy().into_iter().for_each(|policy| ownership.set_policy(policy));
        self.ownership = Some(ownership);
    }

    /// The name that the policy in force gives this connector's key, whatever its file says.
    pub fn get_policy_name(&self) -> &str {
        self.sessions.get_name()
    }

    /// Tells the pool which source ports this worker's connections can have.
    pub fn set_source_ports(&mut self, ports: &RangeInclusive<u16>) {
        if let Some(ownership) = &mut self.ownership {
            ownership.pool.source_ports = (*ports.start(), *ports.end());
        }
    }

    /// Takes a packet for a shop, and returns true, unless its flow belongs here. The driver offers
    /// the packets for which it has neither a connection nor a working datagram flow. A held packet
    /// returns as an [`Event::PassedPacket`]. One that `is_from_host`, this connector's own, goes only
    /// to a connector that has its flow.
    pub fn pass_packet(
        &mut self,
        now: Timestamp,
        packet: PoolPacket<'_>,
        is_from_host: bool,
    ) -> bool {
        self.join_pool(now);
        self.pass_to_owner(now, packet, is_from_host).unwrap_or_else(|cause| {
            self.drops.record(cause);
            true
        })
    }

    /// Whether no other connector has a connection with the addresses of `key`, whose kind is
    /// [`LookupKind::Handshake`] or [`LookupKind::SourcePort`]. After `None`, the driver calls it
    /// again on [`Event::LookupResumed`].
    pub fn is_connection_unique(&mut self, now: Timestamp, key: LookupKey) -> Option<bool> {
        self.join_pool(now);
        let Some(shop) = self.find_shop(key) else { return Some(true) };
        let lookups = &mut self.ownership.as_mut()?.lookups;
        if key.kind == LookupKind::Handshake && lookups.is_syn_answered(key) {
            lookups.close_lookup(key);
            return Some(false);
        }
        let lookup = lookups.find_lookup(&key);
        let started_at = lookup.and_then(|lookup| lookup.started_at).unwrap_or(now);
        let (headers, own_status) = (key.build_headers(0), FlowStatus::default());
        let attempt =
            LookupAttempt { key, headers, shop, own_status, started_at, is_from_host: false };
        let verdict = self.decide_lookup(now, &attempt, false);
        let lookups = &mut self.ownership.as_mut()?.lookups;
        if verdict == Ok(Verdict::Wait) && !attempt.has_expired(now) {
            lookups.open_lookup(now, key).ok()?.started_at = Some(started_at);
            return None;
        }
        lookups.close_lookup(key);
        Some(!matches!(verdict, Ok(Verdict::Remote(_))))
    }

    /// Answers an [`Event::LookupRequested`]. `presence` is what the driver has of the flow.
    pub fn answer_lookup(
        &mut self,
        now: Timestamp,
        request: LookupRequest,
        presence: FlowPresence,
    ) {
        let Question { key, traffic_class, .. } = request.question;
        let status = self.build_status(now, key, &key.build_headers(traffic_class), presence);
        self.ownership.iter_mut().for_each(|it| it.pool.send_answer(request, status));
    }

    pub(super) fn maintain_ownership(&mut self, now: Timestamp) {
        if let Some(Ownership { pool, paths, resets, .. }) = &mut self.ownership {
            paths.update(now, &self.sessions);
            resets.repeat_lost(now, pool, &mut self.sessions.events);
        }
    }

    /// Reports the held and the unconfirmed passed datagrams as undelivered, because the process exits.
    pub fn discard_pool_packets(&mut self) {
        let packets = self.ownership.iter().flat_map(Ownership::export_packets);
        let quotes = packets.filter(|packet| !is_tcp(packet));
        self.sessions.events.extend(quotes.map(|quote| Event::PacketUndelivered { quote }));
    }

    /// Takes a result of [`Ownership::export_packets`].
    pub(super) fn import_packet(&mut self, now: Timestamp, packet: Vec<u8>) {
        self.sessions.events.push_back(if is_tcp(&packet) {
            Event::PassedPacket { packet, received_at: now, hop: PoolHop::default() }
        } else {
            Event::PacketUndelivered { quote: packet }
        });
    }

    /// Returns whether the packet is held, or another worker has got it.
    fn pass_to_owner(
        &mut self,
        now: Timestamp,
        packet: PoolPacket<'_>,
        is_from_host: bool,
    ) -> Result<bool, DropCause> {
        let headers = self.sessions.parse_local_packet(packet.bytes).ok_or(DropCause::Malformed)?;
        let key = LookupKey::from_packet(&headers, packet.is_stream);
        let shop = match self.find_shop(key) {
            Some(shop) => shop,
            None if self.policy.roster.is_none() && key.kind == LookupKind::Segment => {
                return Err(DropCause::NoRoute);
            }
            None => return Ok(false),
        };
        let own_status = self.build_status(now, key, &headers, packet.presence);
        let started_at = packet.hop.held_at.unwrap_or(now);
        let attempt = LookupAttempt { key, headers, shop, own_status, started_at, is_from_host };
        let result = self.route_packet(now, &attempt, packet);
        if result.is_err()
            && !packet.is_stream
            && !packet.is_gso
            && result != Err(DropCause::QueueFull)
        {
            let quote = packet.bytes[..packet.bytes.len().min(MAX_EXPORTED_LENGTH)].to_vec();
            self.sessions.events.push_back(Event::PacketUndelivered { quote });
        }
        result
    }

    /// The error is [`DropCause::QueueFull`] only if the pool reports the packet's loss itself.
    fn route_packet(
        &mut self,
        now: Timestamp,
        attempt: &LookupAttempt,
        packet: PoolPacket<'_>,
    ) -> Result<bool, DropCause> {
        let LookupAttempt { key, shop, own_status, started_at, .. } = *attempt;
        let ownership = self.ownership.as_mut().ok_or(DropCause::NoRoute)?;
        let was_held = packet.hop.held_at.is_some();
        if key.kind == LookupKind::Syn && !was_held {
            ownership.lookups.record_syn(key, packet.received_at);
        }
        let is_queued = ownership.lookups.find_lookup(&key).is_some_and(|it| it.has_packets());
        // A packet from another shop appears in the worker of that shop.
        let verdict = if is_queued && !was_held {
            Verdict::Wait
        } else if select_worker(shop, self.identity.worker_count) != self.identity.worker_index {
            let own_id = ownership.pool.get_id();
            if ownership.pool.get_rtt(own_id, shop).is_some() {
                Verdict::Remote(own_id)
            } else {
                ownership.ask_respondents(now, attempt, &[]).or(Err(DropCause::NoRoute))?;
                Verdict::Wait
            }
        } else if own_status.is_conclusive(key.kind) {
            ownership.lookups.close_lookup(key);
            return Ok(false);
        } else if ownership.lookups.is_local(now, key) {
            return Ok(false);
        } else {
            if let Some(sender) = packet.hop.sender.filter(|_| !was_held) {
                ownership.record_sender(now, attempt, sender);
            }
            match ownership.find_known_owner(now, attempt) {
                Some(owner) => Verdict::Remote(owner),
                None => self
                    .decide_lookup(now, attempt, packet.hop.count < MAX_SITE_HOP_COUNT)
                    .or(Err(DropCause::NoRoute))?,
            }
        };
        let ownership = self.ownership.as_mut().ok_or(DropCause::NoRoute)?;
        match verdict {
            Verdict::Local if key.kind == LookupKind::Datagram => {
                ownership.lookups.keep_local(now, key);
                Ok(false)
            }
            Verdict::Local => {
                ownership.lookups.close_lookup(key);
                Ok(false)
            }
            _ if packet.is_gso => Ok(true),
            Verdict::Remote(_) if packet.hop.count >= MAX_HOP_COUNT => Err(DropCause::NoRoute),
            Verdict::Remote(owner) => {
                ownership.send_packet(now, owner, attempt, packet).map(|()| true)
            }
            Verdict::Wait if attempt.has_expired(now) => {
                ownership.lookups.resume_lookup(key);
                Err(DropCause::NoRoute)
            }
            Verdict::Wait => {
                let hop = PoolHop { held_at: Some(started_at), ..packet.hop };
                let held = HeldPacket {
                    bytes: packet.bytes.to_vec(),
                    received_at: packet.received_at,
                    hop,
                };
                ownership.lookups.hold_packet(key, held, was_held).or(Err(DropCause::NoRoute))?;
                Ok(true)
            }
        }
    }

    /// Selects the owner from the answers so far. For [`Verdict::Wait`], it asks for the missing ones.
    /// A tie between two connectors that both decide needs the same order at both, so no `uses_sites`.
    fn decide_lookup(
        &mut self,
        now: Timestamp,
        attempt: &LookupAttempt,
        uses_sites: bool,
    ) -> Result<Verdict, DropCause> {
        let LookupAttempt { key, shop, ref headers, .. } = *attempt;
        let ownership = self.ownership.as_mut().ok_or(DropCause::NoRoute)?;
        let (mut verdict, mut respondents) = (Verdict::Wait, Vec::new());
        if let Some((policy, roster)) = self.policy.get_policy().zip(self.policy.roster.as_ref())
            && let Some(record) = roster.get(shop)
        {
            let policy = policy.select_for_shop(shop);
            let sites = ownership.control.site_orders.get(&shop).filter(|_| uses_sites);
            let sites = sites.cloned().unwrap_or_default();
            let candidates =
                ownership.orders.list_candidates(policy, roster, (shop, record), &sites, headers);
            respondents = ownership.list_respondents(now, attempt, &candidates);
            let (own_id, is_complete) =
                (ownership.pool.get_id(), ownership.pool.knows_all_connectors(now));
            // An end of a connection between shops cannot send its reset once its process has ended.
            if key.kind == LookupKind::Segment
                && roster.find_by_address(key.tuple.source.ip()).is_some()
            {
                respondents.retain(|it| it.is_awaited || !ownership.pool.has_exited(it.id));
            }
            verdict = select_owner(key.kind, own_id, &respondents, is_complete);
        } else if key.kind == LookupKind::Datagram {
            verdict = Verdict::Local;
        }
        if verdict == Verdict::Wait {
            ownership.ask_respondents(now, attempt, &respondents)?;
        }
        Ok(verdict)
    }

    fn find_shop(&self, key: LookupKey) -> Option<GatewayId> {
        self.policy.roster.as_ref()?.find_id_by_address(key.tuple.destination.ip())
    }

    fn build_status(
        &self,
        now: Timestamp,
        key: LookupKey,
        headers: &PacketHeaders,
        presence: FlowPresence,
    ) -> FlowStatus {
        let mut status = FlowStatus { presence, ..FlowStatus::default() };
        // The connection was routed before a reload. A proxied one with its addresses would be newer.
        if key.kind == LookupKind::Segment
            && presence == FlowPresence::Absent
            && self.sessions.has_routed_flow(now, headers)
        {
            status.presence = FlowPresence::Closed;
        }
        if key.kind == LookupKind::Handshake
            && self.ownership.as_ref().is_some_and(|it| it.lookups.is_syn_answered(key))
        {
            status.presence = FlowPresence::Open;
        }
        if !matches!(key.kind, LookupKind::Datagram | LookupKind::Syn) {
            return status;
        }
        let Some((shop, ownership)) = self.find_shop(key).zip(self.ownership.as_ref()) else {
            return status;
        };
        let peer = self.sessions.find_index(shop).map(|index| &self.sessions.peers[index]);
        status.reach =
            peer.and_then(|peer| ownership.paths.get_reach(now, peer)).unwrap_or_else(|| {
                let has_hub = self.hubs.legs.iter().any(|(_, leg)| leg.dialer.is_working());
                if has_hub { ShopReach::NoPath } else { ShopReach::NoHub }
            });
        if key.kind == LookupKind::Datagram
            && presence == FlowPresence::Absent
            && self.sessions.keeps_routed_flow(now, shop, headers)
        {
            status.presence = FlowPresence::Held;
        }
        status.is_draining = self.sessions.is_draining;
        let transport = if key.kind == LookupKind::Syn { Transport::Tcp } else { Transport::Udp };
        status.can_open = !status.is_conclusive(key.kind)
            && (!status.is_draining || self.sessions.admits_late_opening(now, transport))
            && self.can_open_flow(shop, headers);
        status
    }

    fn can_open_flow(&self, shop: GatewayId, headers: &PacketHeaders) -> bool {
        let (key, name) = (FlowKey::from_packet(headers), self.sessions.get_name());
        let classifier = self.sessions.flow_table.get_classifier(Some(shop));
        classifier.is_some_and(|it| it.authorize_flow(&key, false, name).is_some())
    }
}

fn is_tcp(packet: &[u8]) -> bool {
    PacketHeaders::parse(packet).is_some_and(|headers| headers.protocol == Protocol::TCP)
}
