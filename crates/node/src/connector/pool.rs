//! The tunnels on which connectors pass applications' packets to each other.
//!
//! A worker sends on the tunnels that it has dialled, and receives on those that it has accepted.
//! Hubs tell it the other workers' addresses; the keys come from the policy. While the direct
//! tunnel to a worker is down, a second one runs through a hub.

mod inbound;
mod members;
mod order;
mod receipts;
pub(super) mod relay;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nestgate_policy::{Action, ConnectorEntry, HubEntry, MAX_WORKERS, Policy};
use nestgate_proxy::ROUTED_MTU;
use nestgate_tunnel::Received;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::Packet;
use nestgate_wire::{Class, DRIFT_DIVISOR, DropCause, GatewayId, Role, Timestamp, encode_record};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use self::inbound::{InboundTunnels, NewSender};
use self::members::{Member, Members};
use self::order::ReorderDetector;
use self::receipts::{LinkReceipts, UnconfirmedPackets};
use super::ownership::LookupAnswer;
use crate::dialer::{Dialer, LocalIdentity};
use crate::leg_keepalive::{UNUSED_KEEPALIVE, compute_unused_keepalive, set_keepalive};
use crate::lookup::{FlowStatus, LookupRequest, Question};
use crate::message::{Message, PoolMember};
use crate::{Event, PoolHop, ReceivedPacket, Transmit, select_worker};

/// The addresses kept per worker. Hubs in different networks see different ones.
const MAX_ADDRESSES: usize = 4;
/// A tunnel that is down for this long, while hubs report its worker, is logged.
const WARNING_DELAY: Duration = Duration::from_secs(10);

/// Evidence of a connector that the policy in force may lack counts for this long. The shops then
/// reset the streams of a connector that has stayed silent.
const OUTDATED_TIMEOUT: Duration = Duration::from_secs(30);

/// Precedes each part of a passed packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct PartHeader {
    /// A time on the receiver's clock, in microseconds, before which the packet had not arrived.
    received_micros: u64,
    hop: PoolHop,
    offset: u32,
    is_last: bool,
    /// Equal in all parts of a packet. After a burst of losses, offsets alone could join two packets.
    packet_number: u64,
    needs_receipt: bool,
}

pub(super) struct Pool {
    id: GatewayId,
    connectors: FxHashMap<GatewayId, ConnectorEntry>,
    /// Whether flows between shops are possible. Those cross from any worker to any other.
    has_shop_to_shop_rules: bool,
    /// The time between pings on an idle tunnel. A busy one detects a failure within about 100 ms.
    keepalive: Duration,
    /// The direct ones first.
    links: Vec<Link>,
    /// Whether any of `links` may have something to send, or a new timeout.
    has_work: bool,
    timeout: Timestamp,
    packet_count: u64,
    /// The direct and the relayed ones.
    inbound: [InboundTunnels; 2],
    reorder_detector: ReorderDetector,
    unconfirmed: UnconfirmedPackets,
    members: Members,
    /// Until then, a connector that the policy in force lacks may carry flows.
    outdated_until: Timestamp,
    /// The lowest and the highest source port of this worker's connections.
    pub(super) source_ports: (u16, u16),
    announced_source_ports: (u16, u16),
    /// The answers to this worker's lookups. The owner empties it after each packet.
    pub(super) answers: Vec<LookupAnswer>,
    /// The `ConnectorAlive` messages to forward. The owner empties it likewise.
    pub(super) alive_reports: Vec<Message>,
    /// The connectors whose processes have been replaced. The owner empties it periodically.
    pub(super) restarted: FxHashSet<GatewayId>,
    rng: StdRng,
}

/// The tunnel to one worker of a connector.
struct Link {
    dialer: Dialer,
    worker_index: u16,
    worker_count: u16,
    is_relayed: bool,
    addresses: Vec<SocketAddr>,
    clock: Option<ClockSample>,
    /// When `clock` got its first sample.
    started_at: Timestamp,
    receipts: LinkReceipts,
    /// When to log that the tunnel is down.
    warning_at: Timestamp,
}

/// The peer's clock had reached `peer_time` at `local_time`.
#[derive(Clone, Copy)]
struct ClockSample {
    local_time: Timestamp,
    peer_time: Timestamp,
}

impl ClockSample {
    /// A time on the peer's clock that is no later than `time`.
    fn translate(self, time: Timestamp) -> Timestamp {
        let (after, before) = (time - self.local_time, self.local_time - time);
        self.peer_time + after - before - (after + before) / DRIFT_DIVISOR
    }
}

impl Pool {
    pub(super) fn new(now: Timestamp, identity: &LocalIdentity, rng: &mut StdRng) -> Self {
        Self {
            id: identity.key.derive_public_key().derive_id(),
            connectors: FxHashMap::default(),
            has_shop_to_shop_rules: false,
            keepalive: UNUSED_KEEPALIVE.start,
            links: Vec::new(),
            has_work: false,
            timeout: Timestamp::MAX,
            packet_count: 0,
            inbound: [(); 2].map(|()| InboundTunnels::new(&identity.key, rng.random())),
            reorder_detector: ReorderDetector::default(),
            unconfirmed: UnconfirmedPackets::default(),
            members: Members::new(now),
            outdated_until: Timestamp::ZERO,
            source_ports: (1, u16::MAX),
            announced_source_ports: (1, u16::MAX),
            answers: Vec::new(),
            alive_reports: Vec::new(),
            restarted: FxHashSet::default(),
            rng: StdRng::from_rng(rng),
        }
    }

    pub(super) fn get_id(&self) -> GatewayId {
        self.id
    }

    /// Records that a hub has a newer policy, or reaches a connector that the policy lacks.
    pub(super) fn mark_outdated(&mut self, now: Timestamp) {
        self.outdated_until = now + OUTDATED_TIMEOUT;
    }

    pub(super) fn knows_all_connectors(&self, now: Timestamp) -> bool {
        now >= self.outdated_until
    }

    pub(super) fn iter_connectors(&self) -> impl Iterator<Item = GatewayId> {
        self.connectors.keys().copied()
    }

    pub(super) fn set_policy(&mut self, policy: &Policy) {
        let entries = policy.connectors().iter();
        self.connectors = entries.map(|entry| (entry.key.derive_id(), entry.clone())).collect();
        let texts = [policy].into_iter().chain(policy.get_candidate());
        let mut rules = texts.flat_map(|policy| &policy.document().access_rules);
        self.has_shop_to_shop_rules = rules.any(|rule| {
            rule.action == Action::Allow && !rule.from.is_empty() && !rule.to.is_empty()
        });
        self.keepalive = compute_unused_keepalive(Some(policy));
        self.outdated_until = Timestamp::ZERO;
        self.members.retain_connectors(|id| self.connectors.contains_key(id));
        self.links.retain(|link| self.connectors.contains_key(&link.dialer.hub));
        self.inbound.iter_mut().for_each(|inbound| inbound.remove_revoked(&self.connectors));
    }

    /// Dials `member` if it shares shops with this worker, or adds the address to its tunnel.
    pub(super) fn add_member(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        member: PoolMember,
    ) {
        let PoolMember { id, worker_index, worker_count, address } = member;
        let is_valid = worker_index < worker_count && worker_count <= MAX_WORKERS;
        if !is_valid {
            return;
        }
        let Some(connector) = self.connectors.get(&id) else { return self.mark_outdated(now) };
        let is_needed = if id == self.id {
            self.has_shop_to_shop_rules && worker_index != identity.worker_index
        } else {
            let mut shops = (identity.worker_index..).step_by(identity.worker_count.into());
            shops.by_ref().take(worker_count.into()).any(|shop| shop % worker_count == worker_index)
        };
        if !is_needed {
            return;
        }
        self.links.retain(|link| {
            link.dialer.hub != id || link.worker_count == worker_count || link.dialer.is_working()
        });
        let is_member = |link: &Link| link.dialer.hub == id && link.worker_index == worker_index;
        let is_relayed = relay::is_relayed(address);
        let position =
            self.links.iter().position(|link| is_member(link) && link.is_relayed == is_relayed);
        let is_direct = |link: &Link| is_member(link) && !link.is_relayed && link.is_usable();
        if is_relayed && self.links.iter().any(is_direct) {
            return position.into_iter().for_each(|position| drop(self.links.remove(position)));
        }
        let mut addresses = vec![address];
        if let Some(link) = position.map(|position| &mut self.links[position]) {
            if link.addresses.contains(&address) {
                return link.warn_if_unreachable(now);
            }
            addresses.extend(link.addresses.iter().take(MAX_ADDRESSES - 1));
        }
        let entry = HubEntry {
            name: connector.name.clone(),
            site: String::new(),
            addresses: addresses.iter().copied().map(Into::into).collect(),
            connector_addresses: Vec::new(),
            metrics_port: None,
            key: connector.key,
            workers: 1,
        };
        let previous = position.map(|position| self.links.swap_remove(position));
        let link = match previous.filter(|link| link.dialer.is_working()) {
            Some(mut link) => {
                link.dialer.update_entry(Role::Connector, &entry, 0);
                // A new address often belongs to a new process, which has no keys yet.
                link.dialer.get_path_mut(0).into_iter().for_each(|path| path.send_ping());
                Link { addresses, ..link }
            }
            None => Link {
                dialer: Dialer::for_pool(now, &entry, &mut self.rng),
                worker_index,
                worker_count,
                is_relayed,
                addresses,
                clock: None,
                started_at: now,
                receipts: self.unconfirmed.add_link(),
                warning_at: now + WARNING_DELAY,
            },
        };
        self.links.push(link);
        self.links.sort_by_key(|link| link.is_relayed);
        self.has_work = true;
    }

    /// The other connectors with a reachable worker. One can repeat.
    pub(super) fn iter_reachable(&self) -> impl Iterator<Item = GatewayId> {
        let usable = self.links.iter().filter(|link| link.is_usable());
        usable.map(|link| link.dialer.hub).filter(|id| *id != self.id)
    }

    pub(super) fn iter_unconfirmed_quotes(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.unconfirmed.iter_quotes()
    }

    /// The base RTT to the worker of `connector` that serves `shop`, if that is reachable.
    pub(super) fn get_rtt(&self, connector: GatewayId, shop: GatewayId) -> Option<Duration> {
        Some(self.find_link(connector, shop)?.dialer.get_path(0)?.get_base_rtt())
    }

    /// Since when the present tunnel to that worker has worked.
    pub(super) fn get_link_start(
        &self,
        connector: GatewayId,
        shop: GatewayId,
    ) -> Option<Timestamp> {
        Some(self.find_link(connector, shop)?.started_at)
    }

    /// What that worker has last reported.
    pub(super) fn find_member(&self, connector: GatewayId, shop: GatewayId) -> Option<Member> {
        self.members.find_member(connector, shop).copied()
    }

    /// Whether that worker has been silent for longer than a pause or an upgrade takes.
    pub(super) fn has_failed(&self, now: Timestamp, connector: GatewayId, shop: GatewayId) -> bool {
        self.members.has_failed(now, connector, shop)
    }

    /// Takes a hub's report that the run `run_id` of a worker of `connector` has ended.
    pub(super) fn record_exit(&mut self, connector: GatewayId, run_id: u64) {
        if self.connectors.contains_key(&connector) {
            self.members.record_exit(connector, run_id);
        }
    }

    /// Whether the latest process of `connector` that this worker knows has ended.
    pub(super) fn has_exited(&self, connector: GatewayId) -> bool {
        self.members.has_exited(connector)
    }

    /// Asks that worker, if it is reachable.
    pub(super) fn send_question(
        &mut self,
        connector: GatewayId,
        shop: GatewayId,
        question: Question,
    ) {
        let link = self.links.iter_mut().find(|link| link.can_carry(connector, shop));
        if let Some(path) = link.and_then(|link| link.dialer.get_path_mut(0)) {
            Message::PoolLookup(question).send_on(path);
            self.has_work = true;
        }
    }

    /// Pings the working tunnels to the selected connectors, which may have failed.
    pub(super) fn ping_members(&mut self, is_selected: impl Fn(GatewayId) -> bool) {
        for link in self.links.iter_mut().filter(|it| it.is_usable() && is_selected(it.dialer.hub))
        {
            link.dialer.get_path_mut(0).into_iter().for_each(|path| path.send_ping());
            self.has_work = true;
        }
    }

    pub(super) fn send_answer(&mut self, request: LookupRequest, status: FlowStatus) {
        self.inbound[usize::from(request.is_relayed)].send_answer(request, status);
    }

    /// Sends `message` to the workers that have dialled this one.
    pub(super) fn send_to_all(&mut self, message: &Message) {
        self.inbound.iter_mut().for_each(|inbound| inbound.send_to_all(message));
    }

    /// Moves each relayed tunnel whose leg is impaired to one that is not.
    pub(super) fn move_relays(&mut self, now: Timestamp, is_healthy: impl Fn(usize) -> bool) {
        let is_usable = |address: &SocketAddr| {
            relay::RelayAddress::decode(*address).is_some_and(|it| is_healthy(it.leg))
        };
        for link in self.links.iter_mut().filter(|link| link.is_relayed) {
            if link.dialer.get_path(0).is_some_and(|path| !is_usable(&path.get_address().remote))
                && let Some(address) = link.addresses.iter().copied().find(is_usable)
            {
                link.dialer.move_path(now, address);
                self.has_work = true;
            }
        }
    }

    fn find_link(&self, connector: GatewayId, shop: GatewayId) -> Option<&Link> {
        self.links.iter().find(|link| link.can_carry(connector, shop))
    }

    /// Sends `packet` to the worker of `connector` that serves `shop`, if that is reachable.
    pub(super) fn send_packet(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        packet: OutgoingPacket<'_>,
    ) -> Result<(), DropCause> {
        let OutgoingPacket { shop, class, hop, received_at, needs_receipt, bytes } = packet;
        let link = self.links.iter_mut().find(|link| link.can_carry(connector, shop));
        let link = link.ok_or(DropCause::NoRoute)?;
        let (clock, path) =
            link.clock.zip(link.dialer.get_path_mut(0)).ok_or(DropCause::NoRoute)?;
        self.has_work = true;
        self.packet_count += 1;
        let packet_number = self.packet_count;
        if needs_receipt {
            self.unconfirmed.record_packet(now, &link.receipts, packet_number, bytes)?;
        }
        let received_micros = clock.translate(received_at).as_nanos() / 1000;
        let relay = RelayHeader { peer: shop, path: 0, class, realtime: false, deferrable: false };
        let mut payload = Vec::with_capacity(nestgate_wire::frame::MAX_INNER_PACKET);
        for (offset, part) in (0..).step_by(ROUTED_MTU).zip(bytes.chunks(ROUTED_MTU)) {
            let is_last = offset as usize + part.len() == bytes.len();
            payload.clear();
            encode_record(
                &PartHeader { received_micros, hop, offset, is_last, packet_number, needs_receipt },
                &mut payload,
            );
            payload.extend_from_slice(part);
            path.send_relay(now, relay, &payload)?;
        }
        Ok(())
    }

    /// Takes a packet of the tunnel socket that belongs to no hub.
    pub(super) fn handle_packet(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        received: ReceivedPacket<'_>,
        events: &mut VecDeque<Event>,
    ) -> Result<(), DropCause> {
        let packet = Packet::parse(received.bytes)?;
        let inbound = &mut self.inbound[usize::from(relay::is_relayed(received.remote))];
        let mut links = self.links.iter_mut();
        let link = match packet {
            Packet::Data(header) if inbound.has_key_index(header.key_index) => None,
            _ => links.find(|link| link.dialer.is_recipient(&packet)),
        };
        let Some(link) = link else {
            let (detector, ports) = (&mut self.reorder_detector, self.source_ports);
            let sender =
                inbound.handle_packet(now, &self.connectors, received, ports, detector, events)?;
            if let Some(NewSender { member, run_id, is_new_process }) = sender {
                self.members.record_run(member.id, run_id);
                if is_new_process {
                    self.restarted.insert(member.id);
                    self.links.retain(|link| {
                        link.dialer.hub != member.id || link.worker_index != member.worker_index
                    });
                }
                self.add_member(now, identity, member);
            }
            return Ok(());
        };
        self.has_work = true;
        let (connector, worker) = (link.dialer.hub, (link.worker_index, link.worker_count));
        let (source, is_data) = (received.get_source().remote, matches!(packet, Packet::Data(_)));
        let is_known_source = is_data && !link.is_relayed && link.addresses.contains(&source);
        let Link { dialer, clock, started_at, receipts, warning_at, .. } = link;
        dialer.handle_packet(now, identity, received, |_, item| {
            let Received::Message(bytes) = item else { return };
            match Message::parse(bytes) {
                Ok(Message::PoolClock { micros, receipt, source_ports: Some(source_ports) }) => {
                    self.members.record_report(now, connector, worker, source_ports);
                    self.unconfirmed.handle_receipt(receipts, receipt);
                    let peer_time = Timestamp::from_nanos(micros.saturating_mul(1000));
                    if clock.is_none() {
                        *started_at = now;
                    }
                    if clock.is_none_or(|known| known.translate(now) < peer_time) {
                        *clock = Some(ClockSample { local_time: now, peer_time });
                    }
                }
                Ok(report @ Message::ConnectorAlive { connector: id, .. }) if id == connector => {
                    self.alive_reports.push(report);
                }
                Ok(Message::PoolAnswer { question, status }) => {
                    self.answers.push(LookupAnswer { connector, question, status });
                }
                _ => {}
            }
        })?;
        *warning_at = now + WARNING_DELAY;
        // A worker that has changed its source port receives on the previous one for only 10 s.
        let remote = dialer.get_path(0).map(|path| path.get_address().remote);
        if is_known_source && remote.is_some_and(|it| it != source && it.ip() == source.ip()) {
            dialer.move_path(now, source);
        }
        dialer
            .get_path_mut(0)
            .into_iter()
            .for_each(|path| set_keepalive(path, Some(self.keepalive)));
        Ok(())
    }

    pub(super) fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.members.handle_pause(now, duration);
        self.links.iter_mut().for_each(|link| link.dialer.handle_pause(now, duration));
    }

    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        events: &mut VecDeque<Event>,
    ) {
        while let Some(quote) = self.unconfirmed.poll_lost_quote(now) {
            events.push_back(Event::PacketUndelivered { quote });
        }
        self.inbound.iter_mut().for_each(|inbound| inbound.advance(now, &self.connectors));
        if std::mem::replace(&mut self.announced_source_ports, self.source_ports)
            != self.source_ports
        {
            self.inbound.iter_mut().for_each(|inbound| inbound.restart_clocks(now));
        }
        self.has_work |= now >= self.timeout;
        for link in self.links.iter_mut().take_while(|_| self.has_work) {
            let was_responsive = link.dialer.get_path(0).is_some_and(|path| !path.is_suspect());
            if !link.dialer.handle_timeout(now, identity, &mut self.rng) {
                continue;
            }
            if was_responsive {
                self.members.record_silence(now, link.dialer.hub, link.worker_index);
            }
            if !link.dialer.is_working() {
                // The next answer can come from another process, with another clock.
                link.clock = None;
                let path = link.dialer.get_path_mut(0);
                path.into_iter().for_each(|path| set_keepalive(path, Some(self.keepalive)));
            }
        }
    }

    pub(super) fn poll_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if self.has_work {
            let mut dialers = self.links.iter_mut().map(|link| &mut link.dialer);
            if let Some(transmit) = dialers.find_map(|dialer| dialer.poll_transmit(now, buffer)) {
                return Some(transmit);
            }
            let timeouts = self.links.iter().map(|link| link.dialer.poll_timeout());
            self.timeout = timeouts.min().unwrap_or(Timestamp::MAX);
            self.has_work = false;
        }
        self.inbound.iter_mut().find_map(|inbound| inbound.poll_transmit(now, buffer))
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        let timeout = self.timeout.min(self.unconfirmed.poll_timeout());
        self.inbound.iter().map(InboundTunnels::poll_timeout).fold(timeout, Timestamp::min)
    }
}

/// The argument of [`Pool::send_packet`].
pub(super) struct OutgoingPacket<'a> {
    pub(super) shop: GatewayId,
    /// Its priority in the tunnel.
    pub(super) class: Class,
    pub(super) hop: PoolHop,
    pub(super) received_at: Timestamp,
    /// Whether its sender gets an ICMP error if it is lost.
    pub(super) needs_receipt: bool,
    pub(super) bytes: &'a [u8],
}

impl Link {
    fn can_carry(&self, connector: GatewayId, shop: GatewayId) -> bool {
        self.dialer.hub == connector
            && self.worker_index == select_worker(shop, self.worker_count)
            && self.is_usable()
    }

    fn is_usable(&self) -> bool {
        self.clock.is_some() && self.dialer.is_working()
    }

    fn warn_if_unreachable(&mut self, now: Timestamp) {
        if now >= self.warning_at && !self.is_relayed {
            self.warning_at = Timestamp::MAX;
            tracing::warn!(
                connector = self.dialer.name,
                addresses = ?self.addresses,
                "cannot reach a running connector by UDP; packets for its flows take the longer way through a hub"
            );
        }
    }
}
