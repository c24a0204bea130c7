//! Which connector, and which session, carries an application's packet.
//!
//! A connector keeps the packets of the flows that it knows. Other packets visit the connectors of
//! their service in the shop's order of preference, until one knows the flow or can open it.

use std::time::Duration;

use nestgate_policy::{Policy, Protocol, Roster, ShopRecord};
use nestgate_wire::{Class, DropCause, GatewayId, Timestamp};
use rustc_hash::FxHashMap;

use super::Connector;
use super::downlink::Downlink;
use super::pool::{OutgoingPacket, Pool};
use super::pool_control::PoolControl;
use crate::authorization::FlowKey;
use crate::{PacketHeaders, PacketKind, PoolHop, PoolPacket, compute_rank, select_worker};

/// A shop that gets routed packets and is silent for this long may have lost the session. It is
/// above the RTT of a satellite link.
const ROUTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A hub sends a signal every second for each session that a shop has.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends a loop between connectors whose policy versions give different orders.
const MAX_HOP_COUNT: u8 = 64;

/// What a connector needs to find the owner of a packet.
pub(super) struct Ownership {
    pub(super) pool: Pool,
    /// For a shop and the index of a service: its connectors, most preferred first.
    orders: FxHashMap<(GatewayId, usize), Vec<GatewayId>>,
    /// The source ports of each connector that shares them with others.
    port_ranges: Vec<(GatewayId, std::ops::RangeInclusive<u16>)>,
    pub(super) control: PoolControl,
}

impl Ownership {
    pub(super) fn new(pool: Pool) -> Self {
        Self {
            pool,
            orders: FxHashMap::default(),
            port_ranges: Vec::new(),
            control: PoolControl::default(),
        }
    }

    pub(super) fn set_policy(&mut self, policy: &Policy) {
        self.pool.set_policy(policy);
        self.orders.clear();
        let connectors = policy.connectors().iter();
        self.port_ranges =
            connectors.map(|it| (it.key.derive_id(), policy.get_source_ports(&it.name))).collect();
    }

    /// The connectors that can own the packet's flow, in the order in which it visits them.
    fn list_candidates(
        &mut self,
        policy: &Policy,
        roster: &Roster,
        (shop_id, shop): (GatewayId, &ShopRecord),
        headers: &PacketHeaders,
    ) -> Vec<GatewayId> {
        let key = FlowKey::from_packet(headers);
        let select_service = |key: FlowKey| {
            Some(policy.classify(&shop.group, &key.build_descriptor(false)).ok()?.service)
        };
        let services = match headers.kind {
            _ if roster.find_by_address(headers.tuple.source.ip()).is_some() => {
                [policy.select_transit_service(&shop.group), None]
            }
            PacketKind::Opening => [select_service(key), None],
            _ => [select_service(key.into_reply(0)), select_service(key)],
        };
        let mut candidates = Vec::new();
        for service in services.into_iter().flatten() {
            let order = self.orders.entry((shop_id, service)).or_insert_with(|| {
                let names = &policy.services()[service].connectors;
                let members = policy.connectors().iter().filter(|it| names.contains(&it.name));
                let mut order: Vec<_> = members.map(|entry| entry.key.derive_id()).collect();
                order.sort_by_cached_key(|id| compute_rank(shop_id, *id));
                order
            });
            for id in order {
                if !candidates.contains(id) {
                    candidates.push(*id);
                }
            }
        }
        candidates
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
    pub fn join_pool(&mut self) {
        if self.ownership.is_some() {
            return;
        }
        let mut ownership = Ownership::new(Pool::new(&self.identity, &mut self.rng));
        self.policy.get_policy().into_iter().for_each(|policy| ownership.set_policy(policy));
        self.ownership = Some(ownership);
    }

    /// Takes a packet for a shop, and returns true, unless its flow belongs here. The driver offers
    /// the packets for which it has neither a socket nor a working datagram flow.
    pub fn pass_packet(&mut self, now: Timestamp, packet: PoolPacket<'_>) -> bool {
        self.pass_to_owner(now, packet).unwrap_or_else(|cause| {
            self.drops.record(cause);
            true
        })
    }

    /// Returns whether another worker has got the packet.
    pub(super) fn pass_to_owner(
        &mut self,
        now: Timestamp,
        packet: PoolPacket<'_>,
    ) -> Result<bool, DropCause> {
        let headers = self.sessions.parse_local_packet(packet.bytes).ok_or(DropCause::Malformed)?;
        // Here it would draw a reset, which must not end a connection that another connector has.
        let needs_socket = packet.is_stream && headers.kind != PacketKind::Opening;
        let (Some(policy), Some(roster)) = (self.policy.get_policy(), &self.policy.roster) else {
            return if needs_socket { Err(DropCause::NoRoute) } else { Ok(false) };
        };
        let Some(record) = roster.find_by_address(headers.tuple.destination.ip()) else {
            return Ok(false);
        };
        let shop = record.key.derive_id();
        let session = self.find_live_session(now, shop).filter(|_| !needs_socket);
        if session.is_some() && self.sessions.is_tracked(now, shop, &headers) {
            return Ok(false);
        }
        let key = FlowKey::from_packet(&headers);
        let can_open = !self.sessions.is_draining
            && session.is_some_and(|index| self.sessions.authorize(index, &key, true).is_some());
        let Some(ownership) = &mut self.ownership else { return Ok(false) };
        let candidates = ownership.list_candidates(
            policy.select_for_shop(shop),
            roster,
            (shop, record),
            &headers,
        );
        let Ownership { pool, port_ranges, .. } = ownership;
        let own_id = pool.get_id();
        let is_reachable = |id: &GatewayId| *id != own_id && pool.can_reach(*id, shop);
        let port_owner = port_ranges.iter().find(|(id, ports)| {
            ports.contains(&headers.tuple.destination.port()) && candidates.contains(id)
        });
        let port_owner = port_owner.map(|(id, _)| *id).filter(is_reachable);
        let own_position = candidates.iter().position(|id| *id == own_id);
        let remaining = &candidates[own_position.filter(|_| packet.hop.is_in_order).unwrap_or(0)..];
        let next =
            remaining.iter().copied().find(|id| is_reachable(id) || (*id == own_id && can_open));
        let (connector, is_in_order) = match (port_owner, next) {
            // A packet from another shop appears in the worker of that shop.
            _ if select_worker(shop, self.identity.worker_count) != self.identity.worker_index => {
                (own_id, false)
            }
            (Some(owner), _) if needs_socket && packet.hop.count == 0 => {
                (owner, next == port_owner)
            }
            (_, Some(next)) if next == own_id => return Ok(false),
            (_, Some(next)) => (next, true),
            _ if needs_socket && !candidates.iter().all(|id| *id == own_id || is_reachable(id)) => {
                return Err(DropCause::NoRoute);
            }
            _ => return Ok(false),
        };
        if packet.hop.count >= MAX_HOP_COUNT {
            return Err(DropCause::NoRoute);
        }
        let outgoing = OutgoingPacket {
            shop,
            class: if headers.protocol == Protocol::TCP { Class::Bulk } else { Class::Voice },
            hop: PoolHop { count: packet.hop.count + 1, is_in_order },
            received_at: packet.received_at,
            needs_receipt: headers.protocol == Protocol::UDP && headers.permits_icmp_error(),
            bytes: packet.bytes,
        };
        pool.send_packet(now, connector, outgoing).map(|()| true)
    }

    /// The session with `shop`, if the shop has it too.
    fn find_live_session(&self, now: Timestamp, shop: GatewayId) -> Option<usize> {
        let index = self.sessions.find_index(shop)?;
        (now - self.sessions.peers[index].state.signalled_at? < SIGNAL_TIMEOUT).then_some(index)
    }
}
