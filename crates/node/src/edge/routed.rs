//! Passes routed packets through the flow table, and acts on its verdict.

use std::net::IpAddr;

use nestgate_flow::{
    AllowedPacket, Carrier, Direction, FlowKey, IcmpError, build_udp_packet,
    build_unreachable_error, parse_source_address, reverse_tuple,
};
use nestgate_policy::{Decision, Protocol};
use nestgate_proxy::{FlowProfile, SegmentLayout, Side};
use nestgate_wire::{Class, FlowTuple, GatewayId, Timestamp, Transport};

use super::SessionTable;
use super::routed_queue::AdmittedPacket;
use crate::budget_exemption::is_exempt;
use crate::{Event, FlowHandle, FlowRequest, PacketHeaders, PacketKind, Refusal};

impl From<FlowRequest> for PacketHeaders {
    fn from(FlowRequest { tuple, dscp, .. }: FlowRequest) -> Self {
        Self::new(Protocol::UDP, tuple, dscp << 2, PacketKind::Data)
    }
}

impl<State> SessionTable<State> {
    /// Reads the headers of a local application's packet.
    pub(crate) fn parse_local_packet(&mut self, packet: &[u8]) -> Option<PacketHeaders> {
        self.flow_table.fragments.parse_packet(None, packet)
    }

    /// Classifies a packet of the session at `index`; `None` if the policy denies its flow.
    pub(crate) fn classify_packet(
        &self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        is_local: bool,
    ) -> Option<AllowedPacket> {
        self.flow_table.classify_packet(now, self.get_direction(index, is_local), headers).ok()
    }

    /// The profile of `packet`, if the session at `index` may carry it.
    pub(crate) fn authorize_packet(
        &self,
        index: usize,
        packet: &AllowedPacket,
    ) -> Option<FlowProfile> {
        let profile = self.flow_table.authorize_packet(packet, self.get_carrier(index))?;
        Some(self.apply_budget_exemption(index, &packet.key, profile))
    }

    /// At a connector: whether it has routed the flow of a packet for `shop`, unless the policy now
    /// allows that flow only through other connectors.
    pub(crate) fn keeps_routed_flow(
        &self,
        now: Timestamp,
        shop: GatewayId,
        headers: &PacketHeaders,
    ) -> bool {
        let index = self.find_index(shop);
        match index
            .and_then(|index| Some((index, self.classify_packet(now, index, headers, true)?)))
        {
            Some((index, packet)) => {
                packet.has_routed_flow() && self.authorize_packet(index, &packet).is_some()
            }
            None => self.has_routed_flow(now, headers),
        }
    }

    /// See [`Edge::has_routed_flow`](crate::Edge::has_routed_flow).
    pub(crate) fn has_routed_flow(&self, now: Timestamp, headers: &PacketHeaders) -> bool {
        let direction = self.find_local_direction(headers);
        let flow = self.flow_table.find_flow(now, direction, headers.protocol, headers.tuple);
        flow.is_some_and(|flow| !flow.is_proxied || self.side == Side::Shop)
    }

    /// Sends the opener of `flow` a port-unreachable error. The client of a forward has no address to
    /// which it could go.
    pub(crate) fn report_closed_port(&mut self, now: Timestamp, flow: FlowHandle) -> Option<()> {
        let (index, id) = *self.flows.get(&flow)?;
        let tuple = self.peers[index].session.flows.get_opening(id)?.tuple;
        self.send_flow_error(now, index, tuple, IcmpError::PortUnreachable)
    }

    /// Sends the source of a datagram flow an error with `code` that quotes an empty datagram.
    pub(super) fn send_flow_error(
        &mut self,
        now: Timestamp,
        index: usize,
        tuple: FlowTuple,
        code: IcmpError,
    ) -> Option<()> {
        let quote =
            build_udp_packet(tuple, 0, 0, &[]).filter(|_| !tuple.source.ip().is_unspecified())?;
        self.send_error(now, index, &PacketHeaders::parse(&quote)?, &quote, code);
        Some(())
    }

    /// Records the denial of a local application's packet.
    pub(super) fn deny_local_packet(&mut self, now: Timestamp, headers: &PacketHeaders) {
        let direction = self.find_local_direction(headers);
        let key = self.flow_table.deny_packet(now, direction, headers);
        if let Some(index) = direction.shop.and_then(|shop| self.find_index(shop)) {
            self.check_candidate(index, &key, true);
        }
    }

    /// Records the denial of a packet of the session at `index`.
    pub(super) fn deny_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        is_local: bool,
    ) {
        let key = self.flow_table.deny_packet(now, self.get_direction(index, is_local), headers);
        self.check_candidate(index, &key, is_local);
    }

    /// Queues a local application's packet in the session at `index`.
    pub(crate) fn send_ip_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        allowed: &AllowedPacket,
        packet: &[u8],
        layout: Option<SegmentLayout>,
    ) -> Result<(), Refusal> {
        if allowed.is_realtime() {
            return Err(Refusal::NeedsFlow);
        }
        let FlowProfile { class, realtime, .. } =
            self.admit_packet(now, index, allowed, packet).ok_or(Refusal::Denied)?;
        let key = &allowed.key;
        self.check_candidate(index, key, true);
        self.announce_opener_group(now, index, allowed);
        // The first hop between two shops confirms a datagram before the second hop can lose it.
        let is_second_hop_error = allowed.kind == PacketKind::Error
            && key.protocol == Protocol::UDP
            && self.find_shop(key.tuple.source.ip()).is_some();
        if let Some(flow) = allowed.get_flow().filter(|_| is_second_hop_error)
            && packet.len() <= nestgate_proxy::ROUTED_MTU
            && self.update(index, |peer| match flow.is_proxied {
                true => peer.session.send_datagram_error(packet),
                false => peer.session.send_routed_error(now, packet),
            })
        {
            return Ok(());
        }
        let admitted = AdmittedPacket { key: *key, class, realtime, is_exempt: is_exempt(key) };
        self.queue_routed(now, index, &admitted, packet, layout)
    }

    /// The key of a packet that the session at `index` has received, if the policy allows it.
    pub(super) fn accept_ip_packet(
        &mut self,
        index: usize,
        packet: &[u8],
        segment_size: u16,
    ) -> Option<FlowKey> {
        let peer = &mut self.peers[index];
        let now = peer.session.get_receive_time();
        let Some(headers) = self.flow_table.fragments.parse_packet(Some(peer.id), packet) else {
            self.early_fragments.hold_fragment(now, peer.id, packet);
            return None;
        };
        for fragment in self.early_fragments.take_fragments(now, peer.id, &headers) {
            peer.session.requeue_received_packet(fragment);
        }
        // A router in a shop can send errors from an address that is in no shop's prefixes.
        if headers.kind == PacketKind::Error
            && let Some(owner) = parse_source_address(packet).and_then(|it| self.find_shop(it))
            && owner != self.peers[index].id
        {
            return None;
        }
        if let Some(allowed) = self.classify_packet(now, index, &headers, false) {
            if allowed.is_realtime() && self.is_bypass_refused(now, index, &allowed) {
                self.refuse_segments(
                    now,
                    index,
                    &headers,
                    packet,
                    segment_size,
                    IcmpError::HostUnreachable,
                );
                return None;
            }
            if self.admit_packet(now, index, &allowed, packet).is_some() {
                self.record_received_packet(now, &headers, packet);
                return Some(allowed.key);
            }
        }
        self.deny_packet(now, index, &headers, false);
        // A shop cannot know that some packets are denied, such as one for another shop's segment.
        let is_from_shop = self.get_classifier(index)?.is_shop_address(headers.tuple.source.ip());
        let code = match (self.side, is_from_shop) {
            (Side::Connector, true) => IcmpError::Prohibited,
            // A shop may only lack the connector's version yet, so its error must end no socket.
            (Side::Shop, false) if headers.protocol != Protocol::TCP => IcmpError::HostUnreachable,
            _ => return None,
        };
        self.refuse_segments(now, index, &headers, packet, segment_size, code);
        None
    }

    /// Takes a real-time datagram that the session at `index` has routed. If that bypasses a datagram
    /// flow, it asks the driver for a flow with that session.
    fn is_bypass_refused(&mut self, now: Timestamp, index: usize, packet: &AllowedPacket) -> bool {
        if self.authorize_packet(index, packet).is_none() {
            return false;
        }
        let (is_new_bypass, is_refused) =
            self.flow_table.record_routed_datagram(now, packet, self.peers[index].id);
        if is_new_bypass {
            let FlowKey { tuple, dscp, .. } = packet.key;
            if self.side == Side::Shop {
                self.close_bypassed_flows(index, tuple);
            }
            let request =
                FlowRequest { transport: Transport::Udp, tuple: reverse_tuple(tuple), dscp };
            self.events.push_back(Event::DatagramFlowNeeded(request));
        }
        is_refused
    }

    /// Like [`send_error`](Self::send_error), with one error for each datagram of a GSO packet.
    fn refuse_segments(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        packet: &[u8],
        segment_size: u16,
        code: IcmpError,
    ) {
        let layout = SegmentLayout::parse(packet, segment_size);
        let Some(layout) = layout.filter(|it| segment_size != 0 && !it.is_tcp) else {
            return self.send_error(now, index, headers, packet, code);
        };
        for quote in layout.iter_quotes(packet, 0) {
            self.send_error(now, index, headers, &quote, code);
        }
    }

    /// Answers a packet of the far gateway. The errors share one flow queue of the lowest class that
    /// has a path.
    fn send_error(
        &mut self,
        now: Timestamp,
        index: usize,
        headers: &PacketHeaders,
        packet: &[u8],
        code: IcmpError,
    ) {
        let Some(error) = build_unreachable_error(headers, packet, code) else { return };
        let session = &mut self.peers[index].session;
        let mut classes = [Class::Bulk, Class::Video, Class::Payment].into_iter();
        if classes.any(|class| session.send_routed(now, class, 0, &error).is_ok()) {
            self.turn_timers.mark_ready(index);
        }
    }

    /// Checks that the session at `index` may carry `packet`, records it, and returns its profile.
    fn admit_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        allowed: &AllowedPacket,
        packet: &[u8],
    ) -> Option<FlowProfile> {
        let carrier = self.peers[index].get_carrier(self.side, &self.name);
        let profile = self.flow_table.admit_packet(now, allowed, carrier, packet.len())?;
        Some(self.apply_budget_exemption(index, &allowed.key, profile))
    }

    /// The decision about `key` for the shop of the session at `index`, through any connector.
    pub(super) fn decide_flow(
        &self,
        index: usize,
        key: &FlowKey,
        is_local: bool,
    ) -> Option<Decision> {
        self.get_classifier(index)?.decide_flow(key, self.is_from_shop(is_local)).ok()
    }

    pub(super) fn get_carrier(&self, index: usize) -> Carrier<'_> {
        self.peers[index].get_carrier(self.side, &self.name)
    }

    pub(super) fn get_direction(&self, index: usize, is_local: bool) -> Direction {
        Direction { shop: self.get_shop_id(index), is_from_shop: self.is_from_shop(is_local) }
    }

    pub(super) fn is_from_shop(&self, is_local: bool) -> bool {
        is_local == (self.side == Side::Shop)
    }

    /// At a connector: the shop whose prefixes contain `address`.
    pub(crate) fn find_shop(&self, address: IpAddr) -> Option<GatewayId> {
        self.flow_table.get_roster()?.find_id_by_address(address)
    }

    fn find_local_direction(&self, headers: &PacketHeaders) -> Direction {
        let shop = self.find_shop(headers.tuple.destination.ip());
        Direction { shop, is_from_shop: self.side == Side::Shop }
    }
}
