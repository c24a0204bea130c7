//! A connector's sockets in the lookups of its pool: what they have of a flow, and the steps of a
//! TCP handshake that wait for the other connectors' answers.

use nestgate_node::{
    Edge, FlowHandle, FlowPresence, LookupKey, LookupKind, LookupRequest, PacketHeaders, PoolHop,
    PoolPacket,
};
use nestgate_policy::{Policy, Protocol};
use nestgate_wire::{FlowTuple, Timestamp, Transport};

use super::socket_lookup::ConnectionState;
use super::{EdgeSockets, downcast_connector};
use crate::clock::get_time;

impl EdgeSockets {
    /// Offers a packet to the pool. Returns false if its flow belongs to this connector.
    pub(super) fn pass_to_pool(
        &mut self,
        edge: &mut impl Edge,
        headers: &PacketHeaders,
        bytes: &[u8],
        received_at: Timestamp,
        hop: PoolHop,
        is_stream: bool,
    ) -> bool {
        let Some(sockets) = &mut self.socket_lookup else { return false };
        let key = LookupKey::from_packet(headers, is_stream);
        if key.kind == LookupKind::Segment && sockets.was_open(key.tuple) {
            return false;
        }
        let is_from_host = !self.is_pooled(key.tuple);
        if is_from_host && key.kind == LookupKind::Syn {
            return false;
        }
        let presence = self.find_presence(key);
        let packet = PoolPacket { bytes, received_at, is_stream, hop, presence, is_gso: false };
        downcast_connector(edge).is_some_and(|it| it.pass_packet(get_time(), packet, is_from_host))
    }

    /// Whether the routed flow of a GSO packet belongs to this worker. The packet stays here.
    pub(super) fn is_owner(
        &mut self,
        edge: &mut impl Edge,
        headers: &PacketHeaders,
        bytes: &[u8],
        received_at: Timestamp,
    ) -> bool {
        let Some(connector) = downcast_connector(edge) else { return true };
        let key = LookupKey::from_packet(headers, false);
        let (is_from_host, presence) = (!self.is_pooled(key.tuple), self.find_presence(key));
        let hop = PoolHop::default();
        let packet =
            PoolPacket { bytes, received_at, is_stream: false, hop, presence, is_gso: true };
        !connector.pass_packet(get_time(), packet, is_from_host)
    }

    pub(super) fn answer_lookup(&mut self, edge: &mut impl Edge, request: LookupRequest) {
        let presence = self.find_presence(request.get_key());
        if let Some(connector) = downcast_connector(edge) {
            connector.answer_lookup(get_time(), request, presence);
        }
    }

    pub(super) fn resume_lookup(&mut self, edge: &mut impl Edge, key: LookupKey) {
        match key.kind {
            LookupKind::Handshake => self.release_unique_syn(edge, key.tuple),
            _ => self.tcp.resume_connection(edge, key.tuple),
        }
    }

    /// Answers the SYN of `flow`, whose destination has accepted it.
    pub(super) fn accept_syn(&mut self, edge: &mut impl Edge, flow: FlowHandle, dscp: u8) {
        if let Some(tuple) = self.tcp.syns.prepare_answer(flow, dscp) {
            self.release_unique_syn(edge, tuple);
        }
    }

    /// Follows a policy version, at a connector that has a TUN device.
    pub(super) fn join_pool(&mut self, edge: &mut impl Edge, policy: &Policy) {
        let Some(connector) = downcast_connector(edge).filter(|_| self.tun.is_some()) else {
            return;
        };
        connector.join_pool(get_time());
        let ports = policy.get_source_ports(connector.get_policy_name());
        self.tcp.source_ports.set_device_ports(ports);
        self.report_source_ports(edge);
        // An upgrade hands over the SYNs, but not their lookups.
        for tuple in self.tcp.syns.list_prepared() {
            self.release_unique_syn(edge, tuple);
        }
    }

    /// Tells the pool the source ports in use. Connections keep theirs when a policy moves the range.
    pub(super) fn report_source_ports(&mut self, edge: &mut impl Edge) {
        if self.socket_lookup.is_none() {
            return;
        }
        let ports = self.tcp.source_ports.update_used_ports(get_time(), || {
            let records = edge.iter_flow_records();
            let connected =
                records.filter(|it| it.transport == Transport::Tcp && !it.opened_locally);
            let from_devices = connected.filter(|it| {
                self.options.is_stream_source_preserved(it.tuple, self.roster.as_deref())
            });
            from_devices.filter_map(|it| self.tcp.streams.get_local_port(it.flow)).collect()
        });
        downcast_connector(edge).into_iter().for_each(|it| it.set_source_ports(&ports));
    }

    /// Another connector takes a SYN over if this one seems to have failed. Two answers, with
    /// different sequence numbers, would reset the connection.
    fn release_unique_syn(&mut self, edge: &mut impl Edge, tuple: FlowTuple) {
        let key = LookupKey::for_stream(LookupKind::Handshake, tuple);
        let connector = downcast_connector(edge).filter(|_| self.is_pooled(tuple));
        match connector.map_or(Some(true), |it| it.is_connection_unique(get_time(), key)) {
            Some(true) => self.tcp.syns.release(tuple),
            Some(false) => self.tcp.syns.cancel_answer(edge, tuple),
            None => {}
        }
    }

    /// Whether another connector may open the flow. An application on a connector's own host can be
    /// unreachable from the others.
    fn is_pooled(&mut self, tuple: FlowTuple) -> bool {
        self.socket_lookup.is_some() && !self.datagrams.neighbors.is_local(tuple.source.ip())
    }

    /// Whether this connector has an open connection that receives the packets with `tuple`.
    pub(super) fn has_open_connection(&mut self, tuple: FlowTuple) -> bool {
        self.socket_lookup.as_ref().is_some_and(|sockets| sockets.was_open(tuple))
            || self.find_presence(LookupKey::for_stream(LookupKind::Segment, tuple))
                == FlowPresence::Open
    }

    fn find_presence(&mut self, LookupKey { kind, tuple, protocol }: LookupKey) -> FlowPresence {
        // The asking connector routes this port, which it may not have done when the connection began.
        if kind == LookupKind::Datagram && Protocol(protocol) == Protocol::TCP {
            let is_open = self.has_open_connection(tuple);
            return if is_open { FlowPresence::Open } else { FlowPresence::Absent };
        }
        let Some(sockets) = &mut self.socket_lookup else { return FlowPresence::Absent };
        if kind == LookupKind::Datagram {
            return self
                .datagrams
                .table
                .find_flow(tuple)
                .map_or(FlowPresence::Absent, |_| FlowPresence::Open);
        }
        let is_syn = matches!(kind, LookupKind::Syn | LookupKind::Handshake);
        match (sockets.find_connection(tuple), self.tcp.syns.get_presence(tuple)) {
            // A SYN that was answered with a cookie has no socket.
            (Some(ConnectionState::Open), _) | (_, FlowPresence::Open) => FlowPresence::Open,
            (_, held @ (FlowPresence::Held | FlowPresence::Answering)) if is_syn => held,
            // Here it would capture the packets of the new connection, wherever that is.
            (Some(ConnectionState::TimeWait), syn) if is_syn && sockets.end_time_wait(tuple) => syn,
            (Some(ConnectionState::TimeWait), _) => FlowPresence::Closed,
            (None, syn) if is_syn => syn,
            (None, _) => FlowPresence::Absent,
        }
    }
}
