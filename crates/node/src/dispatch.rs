//! Decides what becomes of a local application's packet: it goes to another connector, to a local TCP
//! socket or into a datagram flow, or it is routed or refused.
//!
//! A driver gives the [`Dispatcher`] its packets and its gateway's events, and does the I/O as a [`Host`].

mod pool;
mod syn;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use nestgate_flow::{
    DatagramFlow, DatagramTable, FirstFragments, HandshakePacket, IcmpError, MIN_IPV6_MTU,
    Reassembler, Route, SynAck, build_udp_packet, fragment_udp_packet, reverse_tuple,
};
use nestgate_policy::{PortRange, Protocol, Roster};
use nestgate_proxy::{ROUTED_MTU, SegmentLayout, complete_checksum};
use nestgate_wire::packet::Priority;
use nestgate_wire::{
    Class, FlowEnd, FlowTuple, MAX_REALTIME_AGE, ResetReason, SpareCapacity, Timestamp, Transport,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::pool::PoolMember;
pub use self::syn::{Handshake, SynAnswer, SynTable};
use crate::{
    DatagramId, DatagramOutcome, Edge, Event, FlowHandle, FlowPresence, FlowRequest, LookupKey,
    LookupKind, PacketHeaders, PacketKind, PoolHop, PoolPacket, Refusal,
};

/// The kernel of a gateway's host.
pub trait Host {
    /// Reads the gateway's clock.
    fn get_time(&self) -> Timestamp;

    /// The state of the gateway's TCP connection that receives the packets with `tuple`:
    /// [`FlowPresence::Open`], `Closed` in `TIME_WAIT`, or `Absent`.
    fn find_connection(&mut self, tuple: FlowTuple) -> FlowPresence;

    /// Removes that connection if it is in `TIME_WAIT`, and returns whether it did.
    fn end_time_wait(&mut self, tuple: FlowTuple) -> bool;

    /// Whether `address` is one of the host's own.
    fn is_local_address(&mut self, address: IpAddr) -> bool;

    /// Gives `packet` to the gateway's own TCP sockets. A SYN-ACK comes with its addresses and fields.
    fn deliver_segment(&mut self, packet: &[u8], syn_ack: Option<(FlowTuple, SynAck)>);

    /// Sends `sender` an ICMP `error` that quotes the packet `quote`.
    fn report_packet(&mut self, sender: IpAddr, quote: &[u8], error: IcmpError);

    /// Makes the later datagrams with `tuple` arrive on a socket, instead of the TUN device.
    fn intercept_datagrams(&mut self, tuple: FlowTuple);
}

/// What a [`Dispatcher`] knows about its gateway's configuration.
#[derive(Default)]
pub struct DispatchSettings {
    /// Whether it has a TUN device. Without one, nothing is routed or passed to another connector.
    pub has_tun_device: bool,
    /// Whether it is a connector.
    pub is_connector: bool,
    /// Whether applications see the far application's address.
    pub preserves_source: bool,
    /// The TCP ports whose connections are routed instead of proxied.
    pub routed_tcp_ports: Vec<PortRange>,
    /// Determines the identifications of the IP packets that it builds.
    pub seed: u64,
}

/// A datagram that one of the driver's sockets has received.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    /// The addresses in its headers.
    pub tuple: FlowTuple,
    /// Its DSCP and ECN fields.
    pub traffic_class: u8,
    /// The kernel's receive timestamp.
    pub received_at: Timestamp,
    /// Its UDP payload.
    pub payload: &'a [u8],
}

/// The fields of an [`Event::Datagram`].
#[expect(missing_docs)]
pub struct Delivery {
    pub flow: FlowHandle,
    pub deadline: Timestamp,
    pub traffic_class: u8,
    pub payload: Bytes,
    pub datagram_id: DatagramId,
}

/// How a local application's flow reaches the gateway.
#[derive(Clone, Copy)]
pub enum Ingress {
    /// It is intercepted.
    Transparent,
    /// Through a static port forward.
    Forward {
        /// The far application.
        destination: SocketAddr,
    },
}

impl Ingress {
    /// The tuple of a flow from the application at `remote` to the socket address `local`.
    pub fn build_tuple(self, remote: SocketAddr, local: SocketAddr) -> FlowTuple {
        let Self::Forward { destination } = self else {
            return FlowTuple { source: remote, destination: local };
        };
        let unspecified =
            if destination.is_ipv4() { IpAddr::from([0; 4]) } else { [0u8; 16].into() };
        FlowTuple { source: SocketAddr::new(unspecified, remote.port()), destination }
    }
}

/// The driver's socket on which a datagram has arrived.
#[derive(Clone, Copy)]
pub struct ArrivalSocket {
    /// Its index, for a [`Route`].
    pub index: u32,
    /// `None` for the connected socket of one flow.
    pub ingress: Option<Ingress>,
    /// Whether it is meant for voice or for video.
    pub priority: Priority,
}

/// Where a packet has come from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// The TUN device, or another shop's routed traffic.
    Routed,
    /// The socket for real-time datagrams, or another shop's datagram flow.
    Proxied,
    /// Like `Proxied`, and its flow has no path.
    Refused,
    /// Another connector or worker, or the queue of a lookup.
    Pool(PoolHop),
}

#[derive(Clone, Copy)]
struct Packet<'a> {
    bytes: &'a [u8],
    headers: PacketHeaders,
    received_at: Timestamp,
    origin: Origin,
    is_reassembled: bool,
}

impl Packet<'_> {
    fn get_hop(&self) -> PoolHop {
        if let Origin::Pool(hop) = self.origin { hop } else { PoolHop::default() }
    }
}

/// The application side of one worker, without its I/O.
pub struct Dispatcher {
    /// The open datagram flows.
    pub datagrams: DatagramTable,
    /// The SYNs that wait for their destination's answer.
    pub syns: SynTable,
    /// A connector's roster. The driver sets it.
    pub roster: Option<Arc<Roster>>,
    settings: DispatchSettings,
    /// Present at a connector that has a TUN device.
    pool: Option<PoolMember>,
    /// The datagrams that have found no flow or no path, or that go on to another shop, as IP packets.
    queue: VecDeque<(Vec<u8>, Timestamp, Origin)>,
    reassembler: Reassembler,
    first_fragments: FirstFragments,
    rng: SmallRng,
}

impl Dispatcher {
    /// Creates a dispatcher without flows.
    pub fn new(settings: DispatchSettings) -> Self {
        Self {
            datagrams: DatagramTable::default(),
            syns: SynTable::default(),
            roster: None,
            pool: (settings.is_connector && settings.has_tun_device).then(PoolMember::default),
            queue: VecDeque::new(),
            reassembler: Reassembler::default(),
            first_fragments: FirstFragments::default(),
            rng: SmallRng::seed_from_u64(settings.seed),
            settings,
        }
    }

    /// Takes a datagram from `socket`. The driver reports a refusal to its sender, and calls
    /// [`dispatch_queued`](Self::dispatch_queued) after each batch. `move_flow` gets the priority of the
    /// socket on which the flow's datagrams should arrive instead.
    pub fn handle_datagram(
        &mut self,
        edge: &mut (impl Edge + ?Sized),
        now: Timestamp,
        socket: ArrivalSocket,
        arrival: &Arrival<'_>,
        move_flow: impl FnOnce(Priority),
    ) -> Result<(), Refusal> {
        let Arrival { tuple, traffic_class, received_at, payload } = *arrival;
        let flow = match (self.datagrams.find_flow(tuple), socket.ingress) {
            (Some(flow), _) => flow,
            (None, None) => return Err(Refusal::Denied),
            (None, Some(Ingress::Transparent)) => {
                self.queue_datagram(arrival, Origin::Proxied);
                return Ok(());
            }
            (None, Some(forward)) => {
                let flow_tuple = forward.build_tuple(tuple.source, tuple.destination);
                let request = build_request(flow_tuple, traffic_class);
                let flow = edge.open_forwarded_flow(now, request, tuple.source.ip())?;
                self.datagrams.insert_flow(flow, tuple, Route::Forward(socket.index));
                flow
            }
        };
        let is_transparent = matches!(socket.ingress, Some(Ingress::Transparent));
        let record = self.datagrams.get_flow(flow).ok_or(Refusal::NoPath)?;
        // The kernel's rules do not know the class of a reply, or that a push has changed a class.
        if record.record_arrival(received_at, socket.priority).ok_or(Refusal::NoPath)?
            && is_transparent
        {
            let is_elastic = edge.get_flow_class(flow) >= Some(Class::Video);
            let expected = if is_elastic { Priority::Elastic } else { Priority::Urgent };
            if socket.priority != expected {
                move_flow(expected);
            }
        }
        let ordered_at = record.order_datagram(now, received_at, None, None);
        let result = edge.send_datagram(now, flow, ordered_at, traffic_class, payload);
        if result == Err(Refusal::NoPath) && is_transparent {
            self.queue_datagram(arrival, Origin::Refused);
            return Ok(());
        }
        result
    }

    /// Returns the flow of `delivery`, if the driver must write that and then call
    /// [`complete_delivery`](Self::complete_delivery). One for another shop is queued instead.
    pub fn accept_delivery(
        &mut self,
        edge: &mut (impl Edge + ?Sized),
        now: Timestamp,
        delivery: &Delivery,
    ) -> Option<&mut DatagramFlow> {
        let Delivery { flow: handle, deadline, traffic_class, ref payload, .. } = *delivery;
        let outcome = match self.datagrams.get_flow(handle) {
            None => DatagramOutcome::Lost,
            Some(flow) if flow.is_superseded(deadline) => DatagramOutcome::Expired,
            Some(&mut DatagramFlow { route: Route::Transit, tuple, .. }) => {
                let (tuple, received_at) =
                    (reverse_tuple(tuple), now.min(deadline - MAX_REALTIME_AGE));
                self.queue_datagram(
                    &Arrival { tuple, traffic_class, received_at, payload },
                    Origin::Proxied,
                );
                DatagramOutcome::Delivered
            }
            Some(_) => return self.datagrams.get_flow(handle),
        };
        self.complete_delivery(edge, now, delivery, outcome);
        None
    }

    /// Records the `outcome` of `delivery`, at a time `now` after its write.
    pub fn complete_delivery(
        &mut self,
        edge: &mut (impl Edge + ?Sized),
        now: Timestamp,
        delivery: &Delivery,
        outcome: DatagramOutcome,
    ) {
        if outcome == DatagramOutcome::Delivered {
            self.datagrams.record_delivery(now, delivery.flow);
        }
        edge.confirm_datagram(now, delivery.datagram_id, outcome);
    }

    /// Dispatches the queued datagrams, and the resets that refuse another shop's SYN. Their way through
    /// the TUN device would lead to the reverse-path filter.
    pub fn dispatch_queued(&mut self, edge: &mut dyn Edge, host: &mut dyn Host) {
        while let Some((bytes, received_at, origin)) = self.queue.pop_front() {
            self.dispatch_packet(edge, host, &bytes, received_at, origin);
        }
        if self.syns.answers.is_empty() {
            return;
        }
        for answer in std::mem::take(&mut self.syns.answers) {
            match answer {
                SynAnswer::Reset(reset) if self.is_for_shop(&reset) => {
                    let now = host.get_time();
                    self.dispatch_packet(edge, host, &reset, now, Origin::Routed);
                }
                answer => self.syns.answers.push(answer),
            }
        }
    }

    /// Takes a packet from the TUN device, which with a `layout` is a GSO packet. That is sent whole if its
    /// flow is known. Otherwise each segment is dispatched by itself, and the result is their number.
    pub fn handle_packet(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        bytes: &[u8],
        layout: Option<SegmentLayout>,
        received_at: Timestamp,
    ) -> usize {
        let origin = Origin::Routed;
        let Some(layout) = layout else {
            self.dispatch_packet(edge, host, bytes, received_at, origin);
            return 0;
        };
        let (now, Some(headers)) = (host.get_time(), PacketHeaders::parse(bytes)) else { return 0 };
        if edge.has_routed_flow(now, &headers) {
            let packet = Packet { bytes, headers, received_at, origin, is_reassembled: false };
            let is_sent = (layout.is_tcp || self.datagrams.find_flow(headers.tuple).is_none())
                && !self.is_stream_packet(edge, host, &headers)
                && !self.pass_to_pool(edge, host, &packet, false, true)
                && edge.send_ip_segments(now, bytes, Some(layout)).is_ok();
            if is_sent {
                return 0;
            }
        } else if self.is_stream_packet(edge, host, &headers) {
            // A socket takes it as one large segment, here or at another connector.
            let mut bytes = bytes.to_vec();
            let payload_length = bytes.len() - layout.header_length;
            layout.set_payload_length(&mut bytes, payload_length);
            complete_checksum(&mut bytes[layout.transport_offset..], layout.get_checksum_offset());
            self.dispatch_packet(edge, host, &bytes, received_at, origin);
            return 0;
        }
        for segment in layout.split_packet(bytes, 0) {
            self.dispatch_packet(edge, host, &segment, received_at, origin);
        }
        layout.count_segments(bytes.len() - layout.header_length)
    }

    /// Handles `event`, or returns it if it needs the driver's sockets.
    pub fn handle_event(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        event: Event,
    ) -> Option<Event> {
        match event {
            Event::FlowOpened { flow, transport, tuple, .. }
                if self.is_shop_address(tuple.destination.ip()) =>
            {
                match transport {
                    Transport::Udp => {
                        self.datagrams.insert_flow(flow, reverse_tuple(tuple), Route::Transit)
                    }
                    Transport::Tcp if self.settings.has_tun_device => return Some(event),
                    // Only the TUN device leads to the second shop.
                    Transport::Tcp => edge.reset_flow(host.get_time(), flow, ResetReason::Denied),
                }
            }
            Event::IpPacket { packet, segment_size, .. } if self.is_for_shop(&packet) => {
                let layout =
                    (segment_size != 0).then(|| SegmentLayout::parse(&packet, segment_size));
                let now = host.get_time();
                self.handle_packet(edge, host, &packet, layout.flatten(), now);
            }
            Event::PassedPacket { packet, received_at, hop } => {
                self.dispatch_packet(edge, host, &packet, received_at, Origin::Pool(hop));
            }
            Event::PacketUndelivered { quote } => {
                let headers = PacketHeaders::parse(&quote)?;
                self.refuse_packet(host, &headers, &quote, IcmpError::HostUnreachable);
            }
            // Such a flow writes with the far application's address.
            Event::DatagramFlowNeeded(request) => {
                if self.settings.preserves_source
                    && self.datagrams.find_flow(request.tuple).is_none()
                    && let Err(refusal) = self.open_datagram_flow(edge, host.get_time(), request)
                {
                    tracing::debug!(source = %request.tuple.source, %refusal, "cannot open a datagram flow");
                }
            }
            Event::StreamConnected { flow, dscp } => {
                let tuple = self.syns.prepare_answer(flow, dscp)?;
                self.release_unique_syn(edge, host, tuple);
            }
            Event::LookupResumed(LookupKey { kind: LookupKind::Handshake, tuple, .. }) => {
                self.release_unique_syn(edge, host, tuple);
            }
            Event::LookupRequested(request) => {
                let presence = self.find_presence(host, request.get_key());
                pool::get_connector(edge)?.answer_lookup(host.get_time(), request, presence);
            }
            Event::PolicyApplied { .. } => {
                if let Some(connector) = pool::get_connector(edge).filter(|_| self.pool.is_some()) {
                    connector.join_pool(host.get_time());
                    // An upgrade hands over the SYNs, but not their lookups.
                    for tuple in self.syns.list_prepared() {
                        self.release_unique_syn(edge, host, tuple);
                    }
                }
                self.syns.resume_openings(edge, host.get_time());
                return Some(event);
            }
            Event::FlowClosed(ref record) => {
                if let Some(FlowEnd::Reset(reason)) = record.end {
                    self.syns.handle_reset(edge, host.get_time(), record.flow, reason);
                }
                return Some(event);
            }
            event => return Some(event),
        }
        None
    }

    /// Call it once a second.
    pub fn handle_tick(&mut self, edge: &mut dyn Edge, now: Timestamp) {
        self.syns.remove_expired(edge, now);
        self.syns.resume_openings(edge, now);
        self.datagrams.release_spare_capacity();
        self.pool.iter_mut().for_each(PoolMember::clear_cache);
    }

    fn is_for_shop(&self, packet: &[u8]) -> bool {
        let headers = self.roster.as_ref().and_then(|_| PacketHeaders::parse(packet));
        headers.is_some_and(|headers| self.is_shop_address(headers.tuple.destination.ip()))
    }

    /// Always false at a shop, which has no roster.
    fn is_shop_address(&self, address: IpAddr) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.find_by_address(address).is_some())
    }

    fn queue_datagram(&mut self, arrival: &Arrival<'_>, origin: Origin) {
        let Arrival { tuple, traffic_class, received_at, payload } = *arrival;
        let packet = build_udp_packet(tuple, traffic_class, self.rng.random(), payload);
        self.queue.extend(packet.map(|packet| (packet, received_at, origin)));
    }

    fn dispatch_packet(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        bytes: &[u8],
        received_at: Timestamp,
        origin: Origin,
    ) {
        let Some(headers) = PacketHeaders::parse(bytes) else { return };
        // In a flow's tuple, this source stands for the client of a forward.
        if headers.tuple.source.ip().is_unspecified() {
            return;
        }
        if let Some(mtu) = headers.parse_datagram_mtu(bytes) {
            self.datagrams.reduce_path_mtu(headers.tuple, mtu);
        }
        let mut packet = Packet { bytes, headers, received_at, origin, is_reassembled: false };
        // The sender could not know whether a datagram flow here needs it whole. A fragment that
        // was only held must follow the others, which may have found the owner without a wait.
        let whole;
        if packet.get_hop().sender.is_some() && headers.is_udp_fragment() {
            whole = self.reassembler.add_fragment(&headers, bytes).unwrap_or_default();
            let Some(headers) = PacketHeaders::parse(&whole) else { return };
            packet = Packet { bytes: &whole, headers, is_reassembled: true, ..packet };
        }
        let Packet { bytes, headers, .. } = packet;
        self.first_fragments.record_packet(&headers, bytes);
        let error = match self.carry_packet(edge, host, &packet) {
            // A drop from a full queue of routed packets is the congestion signal.
            Err(Refusal::LimitReached) if origin == Origin::Routed => return,
            Err(Refusal::TooBig { mtu }) => IcmpError::TooBig { mtu },
            Err(Refusal::Denied) => IcmpError::Prohibited,
            Err(_) => IcmpError::HostUnreachable,
            Ok(()) => return,
        };
        self.refuse_packet(host, &headers, bytes, error);
    }

    /// Sends `error` to the sender of `packet`. For a later fragment, it quotes the first.
    fn refuse_packet(
        &mut self,
        host: &mut dyn Host,
        headers: &PacketHeaders,
        packet: &[u8],
        error: IcmpError,
    ) {
        let first_fragment = self.first_fragments.take_quote(headers);
        let quote = headers.permits_icmp_error().then_some(packet).or(first_fragment.as_deref());
        if let Some(quote) = quote {
            host.report_packet(headers.tuple.source.ip(), quote, error);
        }
    }

    fn carry_packet(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        packet: &Packet<'_>,
    ) -> Result<(), Refusal> {
        let (now, Packet { bytes, ref headers, origin, .. }) = (host.get_time(), *packet);
        let is_datagram = headers.protocol == Protocol::UDP && headers.kind == PacketKind::Data;
        let flow = is_datagram.then(|| self.datagrams.find_flow(headers.tuple)).flatten();
        if origin == Origin::Routed && flow.is_some() {
            return self.carry_unmarked_datagram(edge, host, packet);
        }
        let datagram = (origin != Origin::Routed).then(|| PacketHeaders::parse_datagram(bytes));
        let payload = datagram.flatten().map(|(_, payload)| payload);
        let mut has_no_path = origin == Origin::Refused;
        if let Some((flow, payload)) = flow.zip(payload).filter(|_| !has_no_path) {
            // The flow has counted its refusal of a datagram before a lookup has held that.
            if packet.get_hop().held_at.is_none() || edge.has_datagram_path(flow) {
                let result = self.send_datagram(edge, now, flow, packet, payload);
                if result != Err(Refusal::NoPath) {
                    return result;
                }
            }
            has_no_path = true;
        }
        let is_stream = self.is_stream_packet(edge, host, headers);
        if self.pass_to_pool(edge, host, packet, is_stream, false) {
            return Ok(());
        }
        match payload {
            _ if has_no_path => Err(Refusal::NoPath),
            _ if is_stream => self.carry_segment(edge, host, packet),
            Some(payload) => self.carry_first_datagram(edge, host, packet, payload),
            None => match edge.send_ip_packet(now, bytes) {
                Err(Refusal::NeedsFlow) if origin == Origin::Routed => {
                    self.carry_unmarked_datagram(edge, host, packet)
                }
                result => result,
            },
        }
    }

    /// Takes a packet of a proxied connection that belongs to this worker.
    fn carry_segment(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        Packet { bytes, headers, .. }: &Packet<'_>,
    ) -> Result<(), Refusal> {
        let (now, tuple) = (host.get_time(), headers.tuple);
        match HandshakePacket::parse(headers, bytes) {
            Some(HandshakePacket::Syn(syn)) => self.syns.hold_syn(edge, now, tuple, syn, bytes),
            Some(HandshakePacket::SynAck(syn_ack)) => {
                host.deliver_segment(bytes, Some((tuple, syn_ack)))
            }
            // A reload has removed the port of this connection from `routed_tcp_ports`.
            None if headers.kind != PacketKind::Error
                && edge.has_routed_flow(now, headers)
                && !self.has_open_connection(host, tuple) =>
            {
                return edge.send_ip_segments(
                    now,
                    bytes,
                    SegmentLayout::parse_oversized(bytes, ROUTED_MTU),
                );
            }
            None => host.deliver_segment(bytes, None),
        }
        Ok(())
    }

    /// Opens a flow for a datagram that has none, or routes it if it is not real-time.
    fn carry_first_datagram(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        packet: &Packet<'_>,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let (now, Packet { bytes, headers, received_at, .. }) = (host.get_time(), *packet);
        let request = build_request(headers.tuple, headers.traffic_class);
        if !self.settings.has_tun_device || !edge.is_routed(now, request) {
            let flow = self.open_datagram_flow(edge, now, request)?;
            self.datagrams
                .get_flow(flow)
                .into_iter()
                .for_each(|it| it.record_first_arrival(received_at));
            return self.send_datagram(edge, now, flow, packet, payload);
        }
        // No router fragments IPv6, and the sender's own fragments can have had any size.
        let mtu = if headers.tuple.source.is_ipv6() { MIN_IPV6_MTU as usize } else { ROUTED_MTU };
        if bytes.len() <= if packet.is_reassembled { mtu } else { ROUTED_MTU } {
            return edge.send_ip_packet(now, bytes);
        }
        let fragments = fragment_udp_packet(bytes, mtu, self.rng.random());
        fragments.ok_or(Refusal::Denied)?.iter().try_for_each(|it| edge.send_ip_packet(now, it))
    }

    /// Carries a datagram of a real-time flow that the kernel has routed, because its rules do not
    /// know the flow. It has arrived after `received_at`, and a socket can have received later ones.
    fn carry_unmarked_datagram(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        packet: &Packet<'_>,
    ) -> Result<(), Refusal> {
        let tuple = packet.headers.tuple;
        if packet.headers.permits_icmp_error() && !self.is_shop_address(tuple.source.ip()) {
            host.intercept_datagrams(tuple);
        }
        let flow = self.datagrams.find_flow(tuple).and_then(|it| self.datagrams.get_flow(it));
        if flow.is_some_and(|flow| !flow.is_in_order(packet.received_at))
            || PacketHeaders::parse_datagram(packet.bytes).is_none()
        {
            return Err(Refusal::NoPath);
        }
        self.carry_packet(edge, host, &Packet { origin: Origin::Proxied, ..*packet })
    }

    fn open_datagram_flow(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        request: FlowRequest,
    ) -> Result<FlowHandle, Refusal> {
        let flow = edge.open_flow(now, request)?;
        let is_from_shop = self.is_shop_address(request.tuple.source.ip());
        let route = if is_from_shop { Route::Transit } else { Route::Transparent };
        self.datagrams.insert_flow(flow, request.tuple, route);
        Ok(flow)
    }

    fn send_datagram(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        flow: FlowHandle,
        packet: &Packet<'_>,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let PoolHop { sender, held_at, .. } = packet.get_hop();
        let record = self.datagrams.get_flow(flow).ok_or(Refusal::NoPath)?;
        let ordered_at = record.order_datagram(now, packet.received_at, sender, held_at);
        edge.send_datagram(now, flow, ordered_at, packet.headers.traffic_class, payload)
    }

    /// Whether a packet, or the one that an ICMP error quotes, belongs to a proxied connection. One stays
    /// proxied when a reload adds its port to `routed_tcp_ports`.
    fn is_stream_packet(
        &mut self,
        edge: &dyn Edge,
        host: &mut dyn Host,
        headers: &PacketHeaders,
    ) -> bool {
        let FlowTuple { source, destination } = headers.tuple;
        let has_port =
            |range: &PortRange| range.contains(source.port()) || range.contains(destination.port());
        headers.protocol == Protocol::TCP
            && (!self.settings.routed_tcp_ports.iter().any(has_port)
                || (headers.kind != PacketKind::Opening
                    && !edge.has_routed_flow(host.get_time(), headers)
                    && self.has_open_connection(host, headers.tuple)))
    }

    /// Offers a packet to the pool. Returns false if its flow belongs to this worker. A GSO packet is
    /// never taken.
    fn pass_to_pool(
        &mut self,
        edge: &mut dyn Edge,
        host: &mut dyn Host,
        packet: &Packet<'_>,
        is_stream: bool,
        is_gso: bool,
    ) -> bool {
        let Some((member, connector)) = self.pool.as_mut().zip(pool::get_connector(edge)) else {
            return false;
        };
        let key = LookupKey::from_packet(&packet.headers, is_stream);
        if key.kind == LookupKind::Segment && member.was_open(key.tuple) {
            return false;
        }
        // An application on a connector's own host can be unreachable from the others.
        let is_from_host = host.is_local_address(key.tuple.source.ip());
        if is_from_host && key.kind == LookupKind::Syn {
            return false;
        }
        let presence = member.find_presence(host, &self.datagrams, &self.syns, key);
        let (Packet { bytes, received_at, .. }, hop) = (*packet, packet.get_hop());
        let packet = PoolPacket { bytes, received_at, is_stream, hop, presence, is_gso };
        connector.pass_packet(host.get_time(), packet, is_from_host)
    }

    /// Answers the held SYN with `tuple`, whose destination has accepted it. Another connector takes a
    /// SYN over if this one seems to have failed, and two answers would reset the connection.
    fn release_unique_syn(&mut self, edge: &mut dyn Edge, host: &mut dyn Host, tuple: FlowTuple) {
        let (now, key) = (host.get_time(), LookupKey::for_stream(LookupKind::Handshake, tuple));
        let is_pooled = self.pool.is_some() && !host.is_local_address(tuple.source.ip());
        let connector = pool::get_connector(edge).filter(|_| is_pooled);
        match connector.map_or(Some(true), |it| it.is_connection_unique(now, key)) {
            Some(true) => self.syns.release_syn(now, tuple),
            Some(false) => self.syns.cancel_answer(edge, now, tuple),
            None => {}
        }
    }

    fn has_open_connection(&mut self, host: &mut dyn Host, tuple: FlowTuple) -> bool {
        self.pool.as_mut().is_some_and(|it| it.has_open_connection(host, &self.syns, tuple))
    }

    fn find_presence(&mut self, host: &mut dyn Host, key: LookupKey) -> FlowPresence {
        let member = self.pool.as_mut();
        member
            .map(|it| it.find_presence(host, &self.datagrams, &self.syns, key))
            .unwrap_or_default()
    }
}

fn build_request(tuple: FlowTuple, traffic_class: u8) -> FlowRequest {
    FlowRequest { transport: Transport::Udp, tuple, dscp: traffic_class >> 2 }
}
