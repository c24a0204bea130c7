//! Decides what becomes of an application's packet that no open flow has taken: it goes to another
//! connector, to a local TCP socket or into a datagram flow, or it is routed.

use std::net::IpAddr;

use nestgate_node::{
    Edge, FlowHandle, FlowRequest, PacketHeaders, PacketKind, PoolHop, Refusal, SegmentLayout,
};
use nestgate_policy::Protocol;
use nestgate_wire::packet::Priority;
use nestgate_wire::{Timestamp, Transport};
use tracing::debug;

use super::EdgeSockets;
use super::raw::IcmpError;
use super::syn::Answer;
use super::udp_packet::fragment_udp_packet;
use crate::clock::get_time;
use crate::intercept::TUN_MTU;

/// Where a packet has come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// The TUN device, or another shop's routed traffic.
    Routed,
    /// The socket for real-time datagrams, or another shop's datagram flow.
    Proxied,
    /// Like `Proxied`, and its flow has no path.
    Refused,
    /// Another connector or worker, or the queue of a lookup.
    Pool(PoolHop),
}

impl EdgeSockets {
    /// Dispatches the datagrams that have found no flow, or that go on to another shop.
    pub(super) fn dispatch_datagrams(&mut self, edge: &mut impl Edge) {
        while let Some(pending) = self.datagrams.pending.pop_front() {
            self.dispatch_packet(edge, &pending.packet, pending.received_at, pending.origin);
        }
    }

    /// Dispatches the resets that refuse another shop's SYN. Their way through the TUN device would
    /// lead to the reverse-path filter.
    pub(super) fn dispatch_transit_resets(&mut self, edge: &mut impl Edge) {
        for answer in std::mem::take(&mut self.tcp.syns.answers) {
            match answer {
                Answer::Reset(reset) if self.is_for_shop(&reset) => {
                    self.dispatch_packet(edge, &reset, get_time(), Origin::Routed);
                }
                answer => self.tcp.syns.answers.push(answer),
            }
        }
    }

    pub(super) fn is_for_shop(&self, packet: &[u8]) -> bool {
        let headers = self.roster.as_ref().and_then(|_| PacketHeaders::parse(packet));
        headers.is_some_and(|headers| self.is_shop_address(headers.tuple.destination.ip()))
    }

    /// Always false at a shop, which has no roster.
    pub(super) fn is_shop_address(&self, address: IpAddr) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.find_by_address(address).is_some())
    }

    pub(super) fn dispatch_packet(
        &mut self,
        edge: &mut impl Edge,
        packet: &[u8],
        received_at: Timestamp,
        origin: Origin,
    ) {
        let Some(headers) = PacketHeaders::parse(packet) else { return };
        // In a flow's tuple, this source stands for the client of a forward.
        if headers.tuple.source.ip().is_unspecified() {
            return;
        }
        if let Some(mtu) = headers.parse_datagram_mtu(packet) {
            self.datagrams.table.reduce_path_mtu(headers.tuple, mtu);
        }
        // The sender could not know whether a datagram flow here needs it whole. A fragment that
        // was only held must follow the others, which may have found the owner without a wait.
        if matches!(origin, Origin::Pool(hop) if hop.sender.is_some()) && headers.is_udp_fragment()
        {
            if let Some(packet) = self.reassembler.add_fragment(&headers, packet) {
                self.dispatch_packet(edge, &packet, received_at, origin);
            }
            return;
        }
        self.first_fragments.record_packet(&headers, packet);
        let error = match self.carry_packet(edge, &headers, packet, received_at, origin) {
            // A drop from a full queue of routed packets is the congestion signal.
            Err(Refusal::LimitReached) if origin == Origin::Routed => return,
            Err(Refusal::TooBig { mtu }) => IcmpError::TooBig { mtu },
            Err(Refusal::Denied) => IcmpError::Prohibited,
            Err(_) => IcmpError::HostUnreachable,
            Ok(()) => return,
        };
        self.refuse_packet(&headers, packet, error);
    }

    /// Sends `error` to the sender of `packet`. For a later fragment, it quotes the first.
    pub(super) fn refuse_packet(
        &mut self,
        headers: &PacketHeaders,
        packet: &[u8],
        error: IcmpError,
    ) {
        let first_fragment = self.first_fragments.take_quote(headers);
        let quote = headers.permits_icmp_error().then_some(packet).or(first_fragment.as_deref());
        if let Some(quote) = quote {
            self.raw.report_packet(headers.tuple.source.ip(), quote, error);
        }
    }

    fn carry_packet(
        &mut self,
        edge: &mut impl Edge,
        headers: &PacketHeaders,
        packet: &[u8],
        received_at: Timestamp,
        origin: Origin,
    ) -> Result<(), Refusal> {
        let (now, PacketHeaders { tuple, traffic_class, .. }) = (get_time(), *headers);
        let is_datagram = headers.protocol == Protocol::UDP && headers.kind == PacketKind::Data;
        if origin == Origin::Routed
            && is_datagram
            && self.datagrams.table.find_flow(tuple).is_some()
        {
            return self.carry_unmarked_datagram(edge, headers, packet, received_at);
        }
        let payload = match origin {
            Origin::Routed => None,
            _ => PacketHeaders::parse_datagram(packet).map(|(_, payload)| payload),
        };
        let hop = if let Origin::Pool(hop) = origin { hop } else { PoolHop::default() };
        // The flow has counted its refusal of a datagram before a lookup has held that.
        let mut has_no_path = origin == Origin::Refused
            || (hop.held_at.is_some()
                && payload.is_some()
                && self
                    .datagrams
                    .table
                    .find_flow(tuple)
                    .is_some_and(|it| !edge.has_datagram_path(it)));
        if let Some(payload) = payload.filter(|_| !has_no_path)
            && let Some(flow) = self.datagrams.table.find_flow(tuple)
        {
            let received_at = self.order_datagram(now, flow, received_at, hop);
            match edge.send_datagram(now, flow, received_at, traffic_class, payload) {
                Err(Refusal::NoPath) => has_no_path = true,
                result => return result,
            }
        }
        let is_stream = self.is_stream_packet(edge, headers);
        if self.pass_to_pool(edge, headers, packet, received_at, hop, is_stream) {
            return Ok(());
        }
        if has_no_path {
            return Err(Refusal::NoPath);
        }
        if is_stream {
            if self.tcp.divert_packet(edge, &self.raw, packet) {
                return Ok(());
            }
            // A reload has removed the port of this connection from `routed_tcp_ports`.
            if edge.has_routed_flow(now, headers) && !self.has_open_connection(tuple) {
                let layout = SegmentLayout::parse_oversized(packet, TUN_MTU.into());
                return edge.send_ip_segments(now, packet, layout);
            }
            self.raw.inject_packet(packet);
            return Ok(());
        }
        let Some(payload) = payload else {
            return match edge.send_ip_packet(now, packet) {
                Err(Refusal::NeedsFlow) if origin == Origin::Routed => {
                    self.carry_unmarked_datagram(edge, headers, packet, received_at)
                }
                result => result,
            };
        };
        let request = FlowRequest { transport: Transport::Udp, tuple, dscp: traffic_class >> 2 };
        if self.tun.is_none() || !edge.is_routed(now, request) {
            let is_from_shop = self.is_shop_address(tuple.source.ip());
            let flow = self.datagrams.open_transparent_flow(edge, request, is_from_shop)?;
            self.datagrams
                .table
                .get_flow(flow)
                .into_iter()
                .for_each(|it| it.record_first_arrival(received_at));
            let received_at = self.order_datagram(now, flow, received_at, hop);
            return edge.send_datagram(get_time(), flow, received_at, traffic_class, payload);
        }
        if packet.len() <= TUN_MTU.into() {
            return edge.send_ip_packet(now, packet);
        }
        let fragments = fragment_udp_packet(packet, TUN_MTU.into()).ok_or(Refusal::Denied)?;
        fragments.iter().try_for_each(|fragment| edge.send_ip_packet(now, fragment))
    }

    fn order_datagram(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        received_at: Timestamp,
        hop: PoolHop,
    ) -> Timestamp {
        let flow = self.datagrams.table.get_flow(flow);
        flow.map_or(received_at, |it| it.order_datagram(now, received_at, hop.sender, hop.held_at))
    }

    /// Whether a packet belongs to a proxied connection. One stays proxied when a reload adds its port
    /// to `routed_tcp_ports`.
    pub(super) fn is_stream_packet(&mut self, edge: &impl Edge, headers: &PacketHeaders) -> bool {
        self.tcp.is_proxied(headers)
            || (headers.protocol == Protocol::TCP
                && headers.kind != PacketKind::Opening
                && !edge.has_routed_flow(get_time(), headers)
                && self.has_open_connection(headers.tuple))
    }

    /// Carries a datagram of a real-time flow that the kernel has routed, because its rules do not
    /// know the flow. It has arrived after `received_at`, and a socket can have received later ones.
    fn carry_unmarked_datagram(
        &mut self,
        edge: &mut impl Edge,
        headers: &PacketHeaders,
        packet: &[u8],
        received_at: Timestamp,
    ) -> Result<(), Refusal> {
        let tuple = headers.tuple;
        if headers.permits_icmp_error() && !self.is_shop_address(tuple.source.ip()) {
            self.raw.record_realtime_flow(tuple, Priority::Urgent);
        }
        let flow = self.datagrams.table.find_flow(tuple);
        let is_in_order = flow
            .and_then(|it| self.datagrams.table.get_flow(it))
            .is_none_or(|it| it.is_in_order(received_at));
        if !is_in_order || PacketHeaders::parse_datagram(packet).is_none() {
            return Err(Refusal::NoPath);
        }
        self.carry_packet(edge, headers, packet, received_at, Origin::Proxied)
    }

    /// Handles [`Event::DatagramFlowNeeded`](nestgate_node::Event::DatagramFlowNeeded). Such a flow
    /// writes with the far application's address, so it needs `preserve_source`.
    pub(super) fn open_requested_flow(&mut self, edge: &mut impl Edge, request: FlowRequest) {
        let tuple = request.tuple;
        if !self.options.preserves_source || self.datagrams.table.find_flow(tuple).is_some() {
            return;
        }
        let is_from_shop = self.is_shop_address(tuple.source.ip());
        if let Err(refusal) = self.datagrams.open_transparent_flow(edge, request, is_from_shop) {
            debug!(source = %tuple.source, %refusal, "cannot open a datagram flow");
        }
    }
}
