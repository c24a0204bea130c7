//! Authorizes and classifies routed packets, by the flows that they belong to.

use std::collections::HashMap;

use nestgate_policy::{FIRST_USER_PORT, Protocol};
use nestgate_proxy::{FlowProfile, ROUTED_MTU, Side};
use nestgate_wire::{
    Class, FlowTuple, GatewayId, ResetReason, SpareCapacity, Timestamp, Transport,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::tracker::{FlowTracker, FragmentTable, TrackedFlow, TrackingKey};
use super::{Peer, SessionTable};
use crate::authorization::FlowKey;
use crate::message::ShopProfile;
use crate::packet::{PacketHeaders, PacketKind, build_prohibited_error, reverse_tuple};
use crate::{FlowRequest, Refusal};

/// The state of the routed packets of all sessions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RoutedState {
    /// A connector has one per shop. A shop has one for all its connectors, under `None`.
    trackers: FxHashMap<Option<GatewayId>, FlowTracker>,
    fragments: FragmentTable,
    /// The opener's DSCP in each proxied datagram flow. ICMP errors about those flows are routed.
    pub(super) datagram_flows: HashMap<FlowTuple, u8>,
}

impl RoutedState {
    pub(super) fn remove_shop(&mut self, shop: GatewayId) {
        self.trackers.remove(&Some(shop));
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.trackers.values_mut().for_each(|tracker| tracker.remove_expired(now));
        self.datagram_flows.release_spare_capacity();
    }
}

/// A packet that the policy allows.
pub(crate) struct RoutedPacket {
    pub(crate) key: FlowKey,
    /// For a reply: the gateway from which the opener's packets came.
    pub(crate) peer: Option<GatewayId>,
    /// Whether it belongs in a proxied flow, because it opens a real-time one.
    pub(crate) is_realtime: bool,
    kind: PacketKind,
}

impl From<FlowRequest> for PacketHeaders {
    fn from(FlowRequest { tuple, dscp, .. }: FlowRequest) -> Self {
        Self {
            protocol: Protocol::UDP,
            tuple,
            traffic_class: dscp << 2,
            kind: PacketKind::Data,
            fragment: None,
        }
    }
}

impl<State> SessionTable<State> {
    /// Reads the headers of a local application's packet.
    pub(crate) fn parse_local_packet(&mut self, packet: &[u8]) -> Option<PacketHeaders> {
        self.routed.fragments.parse_packet(None, packet)
    }

    /// At a connector: whether a packet for `shop` belongs to a known routed flow.
    pub(crate) fn is_tracked(
        &self,
        now: Timestamp,
        shop: GatewayId,
        headers: &PacketHeaders,
    ) -> bool {
        self.find_tracked_flow(now, Some(shop), headers, false).is_some()
    }

    /// Decides whether a packet is the opener's or a reply; `None` if the policy allows neither.
    /// `shop` is `None` at a shop.
    pub(crate) fn resolve_packet(
        &self,
        now: Timestamp,
        shop: Option<GatewayId>,
        profile: &ShopProfile,
        headers: &PacketHeaders,
        is_from_shop: bool,
    ) -> Option<RoutedPacket> {
        let source = headers.tuple.source.ip();
        let is_own_address = profile.prefixes.iter().any(|prefix| prefix.contains(&source));
        if is_own_address != is_from_shop || source.is_unspecified() {
            return None;
        }
        let decide = |key: FlowKey, peer| {
            let policy = self.select_policy(shop)?;
            let decision = key.decide(policy, profile, self.roster.as_deref(), is_from_shop)?;
            let is_realtime = decision.realtime && !key.is_reply;
            Some((RoutedPacket { key, peer, is_realtime, kind: headers.kind }, decision.rule))
        };
        let key = FlowKey::from_packet(headers);
        let flow = self.find_tracked_flow(now, shop, headers, is_from_shop);
        let reply = match (headers.kind, flow) {
            (PacketKind::Opening, _) => None,
            (_, Some(flow)) if flow.opened_by_shop != is_from_shop => {
                decide(key.into_reply(flow.dscp), Some(flow.peer))
            }
            (PacketKind::Error, None) => {
                let opening = self.routed.datagram_flows.get(&reverse_tuple(headers.tuple));
                opening.and_then(|dscp| decide(key.into_reply(*dscp), None))
            }
            _ => None,
        };
        let Some((reply, rule)) = reply else { return Some(decide(key, None)?.0) };
        // Either end of an RTP stream can send first, and perhaps only one direction has a rule.
        if rule.is_none()
            && headers.tuple.source.port() >= FIRST_USER_PORT
            && let Some((opening, Some(_))) = decide(key, None)
        {
            return Some(opening);
        }
        Some(reply)
    }

    /// Queues a local application's packet in the session at `index`.
    pub(crate) fn send_ip_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        routed: &RoutedPacket,
        packet: &[u8],
    ) -> Result<(), Refusal> {
        let FlowProfile { class, realtime, .. } =
            self.admit_packet(now, index, routed, true).ok_or(Refusal::Denied)?;
        if packet.len() > ROUTED_MTU {
            return Err(Refusal::TooBig { mtu: ROUTED_MTU as u16 });
        }
        let flow_hash = routed.key.compute_hash();
        let result =
            self.update(index, |peer| peer.session.send_routed(now, class, flow_hash, packet));
        let queue = &mut self.peers[index].held_packets[class as usize];
        if result.is_err() && !realtime && queue.hold_packet(now, flow_hash, packet) {
            return Ok(());
        }
        Ok(result?)
    }

    /// Whether the policy allows a packet that the session at `index` has received.
    pub(super) fn accept_ip_packet(&mut self, index: usize, packet: &[u8]) -> bool {
        let peer = &self.peers[index];
        let (now, shop) = (peer.session.get_receive_time(), self.get_shop_id(index));
        let Some(headers) = self.routed.fragments.parse_packet(Some(peer.id), packet) else {
            return false;
        };
        let is_new_at_shop = shop.is_none()
            && self
                .find_tracked_flow(now, None, &headers, false)
                .is_none_or(|flow| flow.peer != peer.id);
        let routed = self.resolve_packet(now, shop, &peer.shop, &headers, shop.is_some());
        let is_allowed =
            routed.is_some_and(|it| self.admit_packet(now, index, &it, false).is_some());
        let is_datagram = headers.protocol == Protocol::UDP && headers.kind == PacketKind::Data;
        if is_allowed && is_new_at_shop && is_datagram {
            self.close_bypassed_flow(index, headers.tuple);
        }
        if !is_allowed && shop.is_some() && self.policy.is_some() {
            self.report_denial(now, index, &headers, packet);
        }
        is_allowed
    }

    /// At a connector: answers a packet that the shop could not know to be denied, such as one for
    /// another shop's segment. The errors share one flow queue of the lowest class that has a path.
    fn report_denial(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        packet: &[u8],
    ) {
        let Some(error) = build_prohibited_error(headers, packet) else { return };
        let Peer { shop, session, .. } = &mut self.peers[index];
        if !shop.prefixes.iter().any(|prefix| prefix.contains(&headers.tuple.source.ip())) {
            return;
        }
        let mut classes = [Class::Bulk, Class::Video, Class::Payment].into_iter();
        if classes.any(|class| session.send_routed(now, class, 0, &error).is_ok()) {
            self.work_queue.mark_ready(index);
        }
    }

    /// Closes the datagram flow, if another session has one, whose `reply` the session at `index`
    /// has routed. That connector has returned and gets the replies, so the flow must move to it.
    fn close_bypassed_flow(&mut self, index: usize, reply: FlowTuple) {
        let tuple = reverse_tuple(reply);
        for other in self.list_indexes().into_iter().filter(|other| *other != index) {
            let bypassed = self.peers[other].session.flows.iter_summaries().find(|summary| {
                summary.opening.transport == Transport::Udp && summary.opening.tuple == tuple
            });
            if let Some(summary) = bypassed {
                self.update(other, |peer| {
                    peer.session.flows.reset_flow(summary.flow, ResetReason::PeerTimeout)
                });
            }
        }
    }

    /// Checks that the session may carry the packet, records its flow, and returns its profile.
    fn admit_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        &RoutedPacket { key, kind, .. }: &RoutedPacket,
        is_local: bool,
    ) -> Option<FlowProfile> {
        let profile = self.authorize(index, &key, is_local)?;
        if kind != PacketKind::Error {
            let is_from_shop = is_local == (self.side == Side::Shop);
            let flow = TrackedFlow {
                opened_by_shop: is_from_shop != key.is_reply,
                dscp: key.dscp,
                peer: self.peers[index].id,
                used_at: now,
            };
            let tracker = self.routed.trackers.entry(self.get_shop_id(index)).or_default();
            tracker.record_flow(TrackingKey::new(key.protocol, key.tuple, is_from_shop), flow);
        }
        Some(profile)
    }

    fn find_tracked_flow(
        &self,
        now: Timestamp,
        shop: Option<GatewayId>,
        headers: &PacketHeaders,
        is_from_shop: bool,
    ) -> Option<TrackedFlow> {
        let key = TrackingKey::new(headers.protocol, headers.tuple, is_from_shop);
        self.routed.trackers.get(&shop)?.find_flow(now, &key)
    }
}
