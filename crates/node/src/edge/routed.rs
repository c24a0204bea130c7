//! Authorizes and classifies routed packets, by the flows that they belong to.

mod early_fragments;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;

use etherparse::PacketBuilder;
use nestgate_policy::{Decision, FIRST_USER_PORT, Policy, Protocol};
use nestgate_proxy::{FlowProfile, ROUTED_MTU, Side};
use nestgate_wire::{Class, FlowTuple, GatewayId, SpareCapacity, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::early_fragments::EarlyFragments;
use super::SessionTable;
use super::tracker::{FlowTracker, FragmentTable, TrackedFlow, TrackingKey};
use crate::authorization::FlowKey;
use crate::budget_exemption::is_exempt;
use crate::message::ShopProfile;
use crate::packet::{
    PacketHeaders, PacketKind, UnreachableCode, build_unreachable_error, parse_source_address,
    reverse_tuple,
};
use crate::{FlowHandle, FlowRequest, Refusal};

/// The state of the routed packets of all sessions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RoutedState {
    /// A connector has one per shop. A shop has one for all its connectors, under `None`.
    trackers: FxHashMap<Option<GatewayId>, FlowTracker>,
    fragments: FragmentTable,
    #[serde(skip)]
    early_fragments: EarlyFragments,
    /// The number of open datagram flows with each tuple. A flow between two shops has two.
    datagram_flows: HashMap<FlowTuple, u8>,
}

impl RoutedState {
    pub(super) fn remove_shop(&mut self, shop: GatewayId) {
        self.trackers.remove(&Some(shop));
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        let mut trackers = std::mem::take(&mut self.trackers);
        trackers.values_mut().for_each(|it| it.remove_expired(now, |it| self.has_open_flow(it)));
        self.trackers = trackers;
        self.early_fragments.remove_expired(now);
        self.datagram_flows.release_spare_capacity();
    }

    /// Keeps what outlives the datagram flows, which an import adds again.
    pub(super) fn without_open_flows(self) -> Self {
        Self { datagram_flows: HashMap::new(), ..self }
    }

    pub(super) fn add_open_flow(&mut self, tuple: FlowTuple) {
        let flow_count = self.datagram_flows.entry(tuple).or_default();
        *flow_count = flow_count.saturating_add(1);
    }

    pub(super) fn remove_open_flow(&mut self, tuple: FlowTuple) {
        if let Entry::Occupied(mut entry) = self.datagram_flows.entry(tuple) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Whether either end of `tuple` has opened a datagram flow to the other.
    pub(super) fn has_open_flow(&self, tuple: FlowTuple) -> bool {
        [tuple, reverse_tuple(tuple)].iter().any(|tuple| self.datagram_flows.contains_key(tuple))
    }

    pub(super) fn get_tracker(&mut self, shop: Option<GatewayId>) -> &mut FlowTracker {
        self.trackers.entry(shop).or_default()
    }

    pub(super) fn find_flow(
        &self,
        now: Timestamp,
        shop: Option<GatewayId>,
        key: &TrackingKey,
    ) -> Option<TrackedFlow> {
        self.trackers.get(&shop)?.find_flow(now, key)
    }
}

/// A packet that the policy allows.
pub(crate) struct RoutedPacket {
    pub(crate) key: FlowKey,
    /// The gateway that should get it, because that one knows its flow.
    pub(crate) peer: Option<GatewayId>,
    /// Whether it is a real-time datagram, which belongs in a proxied flow.
    pub(crate) is_realtime: bool,
    kind: PacketKind,
    flow: Option<TrackedFlow>,
}

impl RoutedPacket {
    /// The far gateway of its flow's previous packet.
    pub(crate) fn get_previous_peer(&self) -> Option<GatewayId> {
        self.flow.map(|flow| flow.peer)
    }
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
        self.find_tracked_flow(now, Some(shop), headers, false).is_some_and(|it| !it.is_proxied)
    }

    /// At a connector: whether the policy allows a packet for `shop`, but only through other connectors.
    pub(crate) fn needs_other_connector(
        &self,
        now: Timestamp,
        shop: GatewayId,
        headers: &PacketHeaders,
    ) -> bool {
        self.find_index(shop).is_some_and(|index| {
            let packet =
                self.resolve_packet(now, Some(shop), &self.peers[index].shop, headers, false);
            packet.is_some_and(|packet| self.authorize(index, &packet.key, true).is_none())
        })
    }

    /// See [`Edge::has_routed_flow`](crate::Edge::has_routed_flow).
    pub(crate) fn has_routed_flow(&self, now: Timestamp, headers: &PacketHeaders) -> bool {
        let Some(roster) = &self.roster else {
            return self.find_tracked_flow(now, None, headers, true).is_some();
        };
        let shop = roster.find_by_address(headers.tuple.destination.ip());
        shop.is_some_and(|shop| self.is_tracked(now, shop.key.derive_id(), headers))
    }

    /// Sends the opener of `flow` a port-unreachable error. The client of a forward has no address to
    /// which it could go.
    pub(crate) fn report_closed_port(&mut self, now: Timestamp, flow: FlowHandle) -> Option<()> {
        let (index, id) = *self.flows.get(&flow)?;
        let tuple = self.peers[index].session.flows.get_opening(id)?.tuple;
        self.send_flow_error(now, index, tuple, UnreachableCode::Port)
    }

    /// Sends the source of a datagram flow an error with `code` that quotes an empty datagram.
    pub(super) fn send_flow_error(
        &mut self,
        now: Timestamp,
        index: usize,
        FlowTuple { source, destination }: FlowTuple,
        code: UnreachableCode,
    ) -> Option<()> {
        let builder = match (source.ip(), destination.ip()) {
            (from, _) if from.is_unspecified() => return None,
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                PacketBuilder::ipv4(from.octets(), to.octets(), 1)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                PacketBuilder::ipv6(from.octets(), to.octets(), 1)
            }
            _ => return None,
        };
        let mut quote = Vec::new();
        builder.udp(source.port(), destination.port()).write(&mut quote, &[]).ok()?;
        self.send_error(now, index, &PacketHeaders::parse(&quote)?, &quote, code);
        Some(())
    }

    /// Decides whether a packet is the opener's or a reply; `None` if the policy denies its flow.
    /// A tracked flow never changes its opener. `shop` is `None` at a shop.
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
        let policy = self.select_policy(shop)?;
        let decide =
            |key: FlowKey| key.decide(policy, profile, self.roster.as_deref(), is_from_shop);
        let flow = self.find_tracked_flow(now, shop, headers, is_from_shop);
        // A `RoutedOpening` can arrive before the SYN.
        let opener_group = flow.and_then(|flow| flow.opener_group);
        let (sender_key, kind) =
            (FlowKey { opener_group, ..FlowKey::from_packet(headers) }, headers.kind);
        let flow = flow.filter(|_| kind != PacketKind::Opening);
        let mut key = flow.map_or(sender_key, |flow| flow.build_key(sender_key, is_from_shop));
        let mut decision = decide(key)?;
        // The decision that the flow would have if this packet had been its first.
        let alternative_key =
            FlowKey { dscp: sender_key.dscp, is_class_reversed: key.is_reply, ..key };
        if alternative_key != key
            && kind == PacketKind::Data
            && let Some(alternative) = decide(alternative_key)
            && is_promotion(policy, &key, &decision, &alternative)
        {
            (key, decision) = (alternative_key, alternative);
        }
        let is_realtime = decision.realtime && kind == PacketKind::Data;
        // Any connector can take over a datagram flow, unless only a reply is allowed.
        let needs_peer = |flow: &TrackedFlow| match is_realtime {
            true => !flow.is_proxied || (key.is_reply && decide(sender_key).is_none()),
            false => key.is_reply,
        };
        let peer = flow.filter(needs_peer).map(|flow| flow.peer);
        Some(RoutedPacket { key, peer, is_realtime, kind, flow })
    }

    /// Keeps a denied flow tracked while its opener sends, so that replies cannot reopen it.
    pub(super) fn refresh_denied_flow(
        &mut self,
        now: Timestamp,
        shop: Option<GatewayId>,
        headers: &PacketHeaders,
        is_from_shop: bool,
    ) {
        let flow = self.find_tracked_flow(now, shop, headers, is_from_shop);
        if let Some(flow) = flow.filter(|flow| flow.opened_by_shop == is_from_shop) {
            let key = TrackingKey::new(headers.protocol, headers.tuple, is_from_shop);
            self.routed.get_tracker(shop).record_flow(key, TrackedFlow { used_at: now, ..flow });
        }
    }

    /// Like [`refresh_denied_flow`](Self::refresh_denied_flow), for a local application's packet.
    pub(super) fn record_local_denial(&mut self, now: Timestamp, headers: &PacketHeaders) {
        let address = headers.tuple.destination.ip();
        let record = self.roster.as_ref().and_then(|roster| roster.find_by_address(address));
        let shop = record.map(|record| record.key.derive_id());
        if let Some(index) = shop.and_then(|shop| self.find_index(shop)) {
            self.check_denied_packet(now, index, headers, true);
        }
        self.refresh_denied_flow(now, shop, headers, self.is_from_shop(true));
    }

    /// Like [`check_candidate`](Self::check_candidate), for a packet that the policy denies.
    pub(super) fn check_denied_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        is_local: bool,
    ) {
        let (key, is_from_shop) = (FlowKey::from_packet(headers), self.is_from_shop(is_local));
        let flow = self.find_tracked_flow(now, self.get_shop_id(index), headers, is_from_shop);
        self.check_candidate(
            index,
            &flow.map_or(key, |it| it.build_key(key, is_from_shop)),
            is_local,
        );
    }

    /// Queues a local application's packet in the session at `index`.
    pub(crate) fn send_ip_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        routed: &RoutedPacket,
        packet: &[u8],
    ) -> Result<(), Refusal> {
        if routed.is_realtime {
            return Err(Refusal::NeedsFlow);
        }
        let FlowProfile { class, realtime, .. } =
            self.admit_packet(now, index, routed, true).ok_or(Refusal::Denied)?;
        if packet.len() > ROUTED_MTU {
            return Err(Refusal::TooBig { mtu: ROUTED_MTU as u16 });
        }
        self.record_sent_packet(now, &routed.key, class, packet);
        // The first hop between two shops confirms a datagram before the second hop can lose it.
        let is_second_hop_error = routed.kind == PacketKind::Error
            && routed.key.protocol == Protocol::UDP
            && self
                .roster
                .as_ref()
                .is_some_and(|it| it.find_by_address(routed.key.tuple.source.ip()).is_some());
        if let Some(flow) = routed.flow.filter(|_| is_second_hop_error)
            && self.update(index, |peer| match flow.is_proxied {
                true => peer.session.send_datagram_error(packet),
                false => peer.session.send_routed_error(now, packet),
            })
        {
            return Ok(());
        }
        if self.peers[index].session.flows.is_class_shed(class) && !is_exempt(&routed.key) {
            return Err(nestgate_proxy::DatagramRefusal::NoPath.into());
        }
        let flow_hash = routed.key.compute_hash();
        let result =
            self.update(index, |peer| peer.session.send_routed(now, class, flow_hash, packet));
        let queue = &mut self.peers[index].held_packets[class as usize];
        if result.is_err() && !realtime && queue.hold_packet(now, flow_hash, packet) {
            return Ok(());
        }
        // The queue is full. TCP repairs a drop, whereas an error would abort its `connect`.
        if result.is_err() && routed.key.protocol == Protocol::TCP && queue.is_holding(now) {
            self.counters[class as usize].routed_packets_dropped += 1;
            return Ok(());
        }
        Ok(result?)
    }

    /// The key of a packet that the session at `index` has received, if the policy allows it.
    pub(super) fn accept_ip_packet(&mut self, index: usize, packet: &[u8]) -> Option<FlowKey> {
        let peer = &self.peers[index];
        let (now, shop) = (peer.session.get_receive_time(), self.get_shop_id(index));
        let Some(headers) = self.routed.fragments.parse_packet(Some(peer.id), packet) else {
            self.routed.early_fragments.hold_fragment(now, peer.id, packet);
            return None;
        };
        for fragment in self.routed.early_fragments.take_fragments(now, peer.id, &headers) {
            self.peers[index].session.requeue_received_packet(fragment);
        }
        let peer = &self.peers[index];
        if headers.kind == PacketKind::Error && self.has_other_shop_source(index, packet) {
            return None;
        }
        let routed = self.resolve_packet(now, shop, &peer.shop, &headers, shop.is_some());
        if let Some(RoutedPacket { key, is_realtime: true, flow: Some(flow), .. }) = routed
            && self.authorize(index, &key, false).is_some()
            && self.handle_bypassing_datagram(now, index, &key, flow)
        {
            self.send_error(now, index, &headers, packet, UnreachableCode::Host);
            return None;
        }
        let allowed = routed.filter(|it| self.admit_packet(now, index, it, false).is_some());
        if allowed.is_some() {
            self.record_received_packet(now, &headers, packet);
        } else {
            self.check_denied_packet(now, index, &headers, false);
            self.refresh_denied_flow(now, shop, &headers, shop.is_some());
            // A shop cannot know that some packets are denied, such as one for another shop's segment.
            let source = headers.tuple.source.ip();
            let is_own_address =
                self.peers[index].shop.prefixes.iter().any(|it| it.contains(&source));
            let code = match (shop, is_own_address) {
                (Some(_), true) => Some(UnreachableCode::Prohibited),
                // A shop may only lack the connector's version yet, so its error must end no socket.
                (None, false) if headers.protocol != Protocol::TCP => Some(UnreachableCode::Host),
                _ => None,
            };
            if let Some(code) = code.filter(|_| self.policy.is_some()) {
                self.send_error(now, index, &headers, packet, code);
            }
        }
        allowed.map(|packet| packet.key)
    }

    /// At a connector: whether `packet` has the source address of a shop other than the session's. A
    /// router in a shop can send errors from an address that is in no shop's prefixes.
    fn has_other_shop_source(&self, index: usize, packet: &[u8]) -> bool {
        let owner =
            parse_source_address(packet).and_then(|it| self.roster.as_ref()?.find_by_address(it));
        owner.is_some_and(|record| record.key != self.peers[index].session.get_peer_key())
    }

    /// Answers a packet of the far gateway. The errors share one flow queue of the lowest class that
    /// has a path.
    fn send_error(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        packet: &[u8],
        code: UnreachableCode,
    ) {
        let Some(error) = build_unreachable_error(headers, packet, code) else { return };
        let session = &mut self.peers[index].session;
        let mut classes = [Class::Bulk, Class::Video, Class::Payment].into_iter();
        if classes.any(|class| session.send_routed(now, class, 0, &error).is_ok()) {
            self.turn_timers.mark_ready(index);
        }
    }

    /// Checks that the session may carry the packet, records its flow, and returns its profile.
    fn admit_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        &RoutedPacket { key, kind, flow: previous, .. }: &RoutedPacket,
        is_local: bool,
    ) -> Option<FlowProfile> {
        let profile = self.authorize(index, &key, is_local)?;
        if is_local {
            self.check_candidate(index, &key, is_local);
        }
        if kind != PacketKind::Error {
            let mut flow =
                TrackedFlow::new(now, self.peers[index].id, &key, self.is_from_shop(is_local));
            flow.is_proxied =
                previous.is_some_and(|it| it.is_proxied) && self.routed.has_open_flow(key.tuple);
            if flow.opener_group.is_some() {
                // `previous` is `None` for each echo request.
                let key = TrackingKey::new(key.protocol, key.tuple, self.is_from_shop(is_local));
                let tracked = self.routed.find_flow(now, self.get_shop_id(index), &key);
                flow.informed_instance = tracked.and_then(|it| it.informed_instance);
            }
            let instance = self.peers[index].session.get_peer_instance();
            if is_local
                && (flow.opener_group.is_none() || flow.informed_instance != instance)
                && let Some(group) = self.send_routed_opening(now, index, &key)
            {
                (flow.opener_group, flow.informed_instance) = (Some(group), instance);
            }
            self.record_flow(index, &key, is_local, flow);
        }
        Some(profile)
    }

    /// Stores `flow` as the flow of the packets with `key` in the session at `index`.
    pub(super) fn record_flow(
        &mut self,
        index: usize,
        key: &FlowKey,
        is_local: bool,
        flow: TrackedFlow,
    ) {
        let key = TrackingKey::new(key.protocol, key.tuple, self.is_from_shop(is_local));
        self.routed.get_tracker(self.get_shop_id(index)).record_flow(key, flow);
    }

    /// The decision about `key` for the shop of the session at `index`, through any connector.
    pub(super) fn decide_flow(
        &self,
        index: usize,
        key: &FlowKey,
        is_local: bool,
    ) -> Option<Decision> {
        let policy = self.select_policy(self.get_shop_id(index))?;
        let roster = self.roster.as_deref();
        key.decide(policy, &self.peers[index].shop, roster, self.is_from_shop(is_local))
    }

    pub(super) fn is_from_shop(&self, is_local: bool) -> bool {
        is_local == (self.side == Side::Shop)
    }

    fn find_tracked_flow(
        &self,
        now: Timestamp,
        shop: Option<GatewayId>,
        headers: &PacketHeaders,
        is_from_shop: bool,
    ) -> Option<TrackedFlow> {
        let key = TrackingKey::new(headers.protocol, headers.tuple, is_from_shop);
        self.routed.find_flow(now, shop, &key)
    }
}

/// Whether a flow with the decision `current` takes the class `alternative`, which its packet with
/// `key` would have as a first packet.
///
/// Which packet of a call a gateway sees first is chance, as after a restart. Perhaps only one
/// direction has a rule, or only some packets have the DSCP. A real-time flow stays real-time.
fn is_promotion(
    policy: &Policy,
    key: &FlowKey,
    current: &Decision,
    alternative: &Decision,
) -> bool {
    let becomes_realtime = alternative.realtime && !current.realtime;
    if !key.is_reply {
        return becomes_realtime;
    }
    let Some(rule) = alternative.rule.map(|index| &policy.document().rules[index]) else {
        return false;
    };
    // A client's port can lie in a rule's range by chance, so ports override no other rule.
    let overrides_current = match current.rule {
        None => alternative.realtime || !current.realtime,
        Some(_) => {
            becomes_realtime
                && !rule.dscp.is_empty()
                && is_earlier_rule(alternative.rule, current.rule)
        }
    };
    overrides_current && key.tuple.source.port() >= FIRST_USER_PORT
}

/// Compares indexes of rules. `None` is the default class, which follows all rules.
pub(super) fn is_earlier_rule(rule: Option<usize>, other: Option<usize>) -> bool {
    rule.is_some_and(|rule| other.is_none_or(|other| rule < other))
}
