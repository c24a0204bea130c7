//! The application side of a shop's or a connector's driver.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use etherparse::{Ipv4Header, UdpHeader};
use nestgate_flow::{IcmpError, Route, SynAck, reverse_tuple};
use nestgate_node::dispatch::{
    self, Arrival, ArrivalSocket, Delivery, DispatchSettings, Dispatcher, Ingress,
};
use nestgate_node::{
    Confirmation, DatagramOutcome, Edge, Event, FlowHandle, FlowPresence, FlowRequest,
    PacketHeaders, Refusal, SegmentLayout,
};
use nestgate_wire::packet::Priority;
use nestgate_wire::{Class, FlowEnd, FlowTuple, ResetReason, Timestamp, Transport};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::clock::LocalClock;
use super::routed::RoutedConnections;
use super::socket::{
    HostSockets, INBOUND_BYTES, LISTENING_SOCKET, LanPacket, RECEIVE_QUEUE_BYTES,
    SEND_BUFFER_BYTES, Stream,
};
use crate::history::Host;
use crate::scenario::{Plan, PoolRoute, convert_millis};
use crate::topology;
use crate::workload::{Application, SocketId};

/// The initial retransmission timeout of TCP (RFC 6298).
const SYN_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// The packets that wait for a paused gateway. More are dropped.
const MAX_WAITING_PACKETS: usize = 4096;

/// The applications of one host, their sockets, and the driver of the gateway beside them.
pub(super) struct Lan {
    pub(super) application: Application,
    pub(super) sockets: HostSockets,
    /// What the router takes to other connectors' hosts, with the index of each.
    pub(super) routed_packets: Vec<(usize, RouterPacket)>,
    connections: RoutedConnections,
    /// The TCP sockets whose application must be notified.
    ready_sockets: VecDeque<SocketId>,
    stream_sockets: FxHashMap<FlowHandle, SocketId>,
    syn_retransmission_at: Timestamp,
    dispatcher: Dispatcher,
    /// The packets that the gateway has not read, with the kernel's receive timestamps. Those are `None`
    /// if the wall clock has stepped since.
    gateway_input: VecDeque<(Option<Timestamp>, LanPacket)>,
}

/// A packet between a server and a connector on different hosts.
pub(super) enum RouterPacket {
    /// With the time at which it has left.
    ToGateway(Timestamp, LanPacket),
    ToApplication(LanPacket),
}

/// The dispatcher's view of a host. Proxied TCP has no packets in the simulator.
struct Kernel<'a> {
    local_now: Timestamp,
    sockets: &'a HostSockets,
    application: &'a mut Application,
}

impl dispatch::Host for Kernel<'_> {
    fn get_time(&self) -> Timestamp {
        self.local_now
    }

    fn find_connection(&mut self, _tuple: FlowTuple) -> FlowPresence {
        FlowPresence::Absent
    }

    fn end_time_wait(&mut self, _tuple: FlowTuple) -> bool {
        false
    }

    fn is_local_address(&mut self, _address: IpAddr) -> bool {
        !self.sockets.has_router()
    }

    fn deliver_segment(&mut self, _packet: &[u8], _syn_ack: Option<(FlowTuple, SynAck)>) {}

    /// Routed connections ignore errors.
    fn report_packet(&mut self, _sender: IpAddr, quote: &[u8], _error: IcmpError) {
        let Some(PacketHeaders { tuple, .. }) = PacketHeaders::parse(quote) else { return };
        let ports = [tuple.source.port(), tuple.destination.port()];
        if !topology::list_routed_ports().iter().any(|it| ports.contains(&it.first)) {
            let payload = quote.get(Ipv4Header::MIN_LEN + UdpHeader::LEN..).unwrap_or_default();
            self.application.handle_datagram_error(self.sockets.now, payload);
        }
    }

    fn intercept_datagrams(&mut self, _tuple: FlowTuple) {}
}

/// Connectors form a pool only if the scenario needs that, because it costs a tunnel for each pair.
fn create_dispatcher(plan: &Plan, host: Host) -> Dispatcher {
    Dispatcher::new(DispatchSettings {
        has_tun_device: plan.has_routed_flows() || plan.get_pool_route().is_some(),
        is_connector: matches!(host, Host::Connector(_)),
        preserves_source: true,
        routed_tcp_ports: topology::list_routed_ports(),
        seed: plan.scenario.seed,
    })
}

impl Lan {
    pub(super) fn new(plan: &Arc<Plan>, host: Host) -> Self {
        Self {
            application: match host {
                Host::Shop(shop) => Application::new_shop(plan.clone(), shop),
                Host::Connector(index) => {
                    Application::new_datacenter(plan.clone(), index, index, plan.connector_count)
                }
            },
            sockets: HostSockets::new(plan.clone(), host),
            routed_packets: Vec::new(),
            connections: RoutedConnections::default(),
            ready_sockets: VecDeque::new(),
            stream_sockets: FxHashMap::default(),
            syn_retransmission_at: Timestamp::ZERO,
            dispatcher: create_dispatcher(plan, host),
            gateway_input: VecDeque::new(),
        }
    }

    /// Runs the applications' timers and notifications, and sends their packets.
    pub(super) fn run_applications(&mut self, now: Timestamp) {
        self.sockets.now = now;
        while let Some(socket) = self.ready_sockets.pop_front() {
            self.application.handle_ready(&mut self.sockets, socket);
        }
        if self.application.poll_timeout() <= now {
            self.application.advance(&mut self.sockets);
        }
        self.connections.advance(&mut self.sockets, &mut self.application);
        let mut packets = std::mem::take(&mut self.sockets.sent_packets);
        for packet in packets.drain(..) {
            let connector = self.select_connector(&packet);
            self.route_packet(connector, RouterPacket::ToGateway(now, packet));
        }
        self.sockets.sent_packets = packets;
    }

    /// When to call [`run_applications`](Self::run_applications).
    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.application.poll_timeout().min(self.connections.poll_timeout())
    }

    /// Takes a packet that has reached this host at `now`.
    pub(super) fn handle_packet(&mut self, now: Timestamp, packet: RouterPacket) {
        self.sockets.now = now;
        match packet {
            RouterPacket::ToGateway(sent_at, packet) => {
                if self.sockets.is_gateway_alive && self.gateway_input.len() < MAX_WAITING_PACKETS {
                    self.gateway_input.push_back((Some(sent_at), packet));
                }
            }
            RouterPacket::ToApplication(LanPacket::Datagram { tuple, payload, .. }) => {
                self.deliver_datagram(tuple, &payload);
            }
            RouterPacket::ToApplication(LanPacket::Routed(packet)) => {
                self.connections.handle_packet(&mut self.sockets, &mut self.application, &packet);
            }
        }
    }

    /// Whether [`serve_sockets`](Self::serve_sockets) has work.
    pub(super) fn has_input(&self) -> bool {
        !self.sockets.dirty_streams.is_empty() || !self.gateway_input.is_empty()
    }

    /// Moves data between the sockets and the gateway, for at most `max_stream_count` urgent
    /// streams and as many others.
    pub(super) fn serve_sockets(
        &mut self,
        edge: &mut dyn Edge,
        clock: LocalClock,
        max_stream_count: u64,
    ) {
        let now = clock.to_local(self.sockets.now);
        while let Some((received_at, packet)) = self.gateway_input.pop_front() {
            let received_at = received_at.map_or(Timestamp::ZERO, |time| clock.to_local(time));
            self.dispatch_packet(edge, now, received_at, &packet);
        }
        if self.sockets.now >= self.syn_retransmission_at {
            self.syn_retransmission_at = self.sockets.now + SYN_RETRANSMISSION_INTERVAL;
            self.schedule_pending_streams();
            self.dispatcher.handle_tick(edge, now);
        }
        let urgent_count = self.prioritize_urgent_streams(edge, max_stream_count);
        for _ in 0..max_stream_count + urgent_count {
            let Some(socket) = self.sockets.dirty_streams.pop_front() else { break };
            let Some(stream) = self.sockets.streams.get_mut(&socket) else { continue };
            stream.is_dirty = false;
            let was_reset = stream.is_reset;
            if let Some(tuple) = stream.pending_tuple.filter(|_| stream.flow.is_none()) {
                match edge.open_flow(now, FlowRequest { transport: Transport::Tcp, tuple, dscp: 0 })
                {
                    Ok(flow) => {
                        stream.flow = Some(flow);
                        self.stream_sockets.insert(flow, socket);
                    }
                    Err(Refusal::NotReady) => continue,
                    Err(_) => stream.reset(),
                }
            }
            let is_ready = match stream.flow {
                Some(flow) if stream.pending_tuple.is_some() => {
                    if stream.is_closed_by_application {
                        edge.reset_flow(now, flow, ResetReason::ConnectTimeout);
                    }
                    edge.check_pending_stream(now, flow);
                    false
                }
                Some(flow) => {
                    forward_outbound(edge, now, flow, stream)
                        | forward_inbound(edge, now, flow, stream)
                }
                None => stream.is_reset && !was_reset,
            };
            if stream.is_closed_by_application && stream.flow.is_none() {
                self.sockets.streams.remove(&socket);
            } else if is_ready {
                self.ready_sockets.push_back(socket);
            }
        }
    }

    /// Handles an event that concerns flows.
    pub(super) fn handle_event(&mut self, edge: &mut dyn Edge, now: Timestamp, event: Event) {
        let mut kernel =
            Kernel { local_now: now, sockets: &self.sockets, application: &mut self.application };
        let event = match event {
            Event::StreamConnected { .. } => Some(event),
            event => self.dispatcher.handle_event(edge, &mut kernel, event),
        };
        let Some(event) = event else { return };
        match event {
            Event::FlowOpened { flow, transport: Transport::Tcp, .. } => {
                let (socket, _) = self.sockets.allocate_socket();
                self.sockets
                    .streams
                    .insert(socket, Stream { flow: Some(flow), ..Stream::default() });
                self.stream_sockets.insert(flow, socket);
                self.sockets.mark_dirty(socket);
                edge.confirm_connection(now, flow, 0);
                self.application.handle_accept(&mut self.sockets, socket);
            }
            Event::StreamConnected { flow, .. } => {
                if let Some(&socket) = self.stream_sockets.get(&flow) {
                    self.sockets.streams.entry(socket).and_modify(|it| it.pending_tuple = None);
                    self.sockets.mark_dirty(socket);
                    self.ready_sockets.push_back(socket);
                }
            }
            Event::FlowOpened { flow, transport: Transport::Udp, tuple, .. } => {
                let (tuple, route) = self.select_datagram_route(tuple);
                self.dispatcher.datagrams.insert_flow(flow, tuple, route);
            }
            Event::StreamReadable(flow) | Event::StreamWritable(flow) => {
                if let Some(&socket) = self.stream_sockets.get(&flow) {
                    self.sockets.mark_dirty(socket);
                }
            }
            Event::ConfirmationRequested(flow) => {
                let socket = self.stream_sockets.get(&flow);
                if let Some(stream) = socket.and_then(|it| self.sockets.streams.get_mut(it)) {
                    stream.is_confirmation_deferred = false;
                    confirm_delivery(edge, now, flow, stream);
                }
            }
            Event::FlowClosed(record) => {
                self.close_flow(record.flow, record.end);
            }
            Event::Datagram { flow, deadline, traffic_class, payload, datagram_id } => {
                self.write_datagram(
                    edge,
                    now,
                    &Delivery { flow, deadline, traffic_class, payload, datagram_id },
                );
            }
            Event::IpPacket { packet, segment_size, .. } => {
                let Some(headers) = PacketHeaders::parse(&packet) else { return };
                let host = self.find_remote_host(headers.tuple.destination.ip());
                let layout =
                    (segment_size != 0).then(|| SegmentLayout::parse(&packet, segment_size));
                let segments = match layout.flatten() {
                    Some(layout) => layout.split_packet(&packet, 0).collect(),
                    None => vec![packet.to_vec()],
                };
                for segment in segments {
                    self.route_packet(
                        host,
                        RouterPacket::ToApplication(LanPacket::Routed(segment)),
                    );
                }
            }
            Event::DatagramUndelivered { payload_prefix, .. } => {
                self.application.handle_datagram_error(self.sockets.now, &payload_prefix)
            }
            Event::PolicyApplied { .. } => self.schedule_pending_streams(),
            _ => {}
        }
    }

    /// Does what the kernel does when the gateway is killed: it resets every proxied connection.
    pub(super) fn handle_gateway_exit(&mut self) {
        self.sockets.is_gateway_alive = false;
        self.gateway_input.clear();
        self.stream_sockets.clear();
        self.dispatcher = create_dispatcher(&self.sockets.plan, self.sockets.host);
        self.sockets
            .streams
            .retain(|_, it| !it.is_closed_by_application || it.connection.is_some());
        let is_open = |stream: &Stream| stream.flow.is_some() || stream.pending_tuple.is_some();
        for socket in self.list_streams(is_open) {
            self.sockets.streams.entry(socket).and_modify(Stream::reset);
            self.ready_sockets.push_back(socket);
        }
    }

    /// Invalidates the wall-clock receive timestamps of the waiting datagrams.
    pub(super) fn handle_clock_step(&mut self) {
        self.gateway_input.iter_mut().for_each(|(received_at, _)| *received_at = None);
    }

    /// If not all streams fit into one turn, moves up to `max_count` payments and new streams to the
    /// front, and returns their number. The runtime gives them a queue and a budget of their own.
    fn prioritize_urgent_streams(&mut self, edge: &mut dyn Edge, max_count: u64) -> u64 {
        let HostSockets { streams, dirty_streams, .. } = &mut self.sockets;
        if max_count == 0 || dirty_streams.len() as u64 <= max_count {
            return 0;
        }
        let mut urgent = Vec::new();
        dirty_streams.retain(|socket| {
            let mut get_class = || edge.get_flow_class(streams.get(socket)?.flow?);
            let is_moved = (urgent.len() as u64) < max_count && get_class() < Some(Class::Video);
            urgent.extend(is_moved.then_some(*socket));
            !is_moved
        });
        urgent.iter().rev().for_each(|socket| dirty_streams.push_front(*socket));
        urgent.len() as u64
    }

    fn dispatch_packet(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        received_at: Timestamp,
        packet: &LanPacket,
    ) {
        let mut kernel =
            Kernel { local_now: now, sockets: &self.sockets, application: &mut self.application };
        match *packet {
            LanPacket::Routed(ref bytes) => {
                _ = self.dispatcher.handle_packet(edge, &mut kernel, bytes, None, received_at)
            }
            LanPacket::Datagram { tuple, ref payload, is_intercepted } => {
                let ingress = is_intercepted.then_some(Ingress::Transparent);
                let socket = ArrivalSocket { index: 0, ingress, priority: Priority::Urgent };
                let arrival = Arrival { tuple, traffic_class: 0, received_at, payload };
                if self.dispatcher.handle_datagram(edge, now, socket, &arrival, drop).is_err() {
                    kernel.application.handle_datagram_error(self.sockets.now, payload);
                }
                self.dispatcher.dispatch_queued(edge, &mut kernel);
            }
        }
    }

    fn write_datagram(&mut self, edge: &mut dyn Edge, now: Timestamp, delivery: &Delivery) {
        let Some(flow) = self.dispatcher.accept_delivery(edge, now, delivery) else { return };
        let tuple = reverse_tuple(flow.tuple);
        let host = self.find_remote_host(tuple.destination.ip());
        let delay = host.map(|_| convert_millis(self.sockets.plan.scenario.hubs.app_rtt_ms / 2.0));
        let mut outcome = DatagramOutcome::Delivered;
        if now + delay.unwrap_or_default() > delivery.deadline {
            outcome = DatagramOutcome::Expired;
        } else if host.is_some() {
            let packet = LanPacket::Datagram {
                tuple,
                payload: delivery.payload.to_vec(),
                is_intercepted: false,
            };
            self.route_packet(host, RouterPacket::ToApplication(packet));
        } else {
            self.deliver_datagram(tuple, &delivery.payload);
        }
        self.dispatcher.complete_delivery(edge, now, delivery, outcome);
    }

    /// As in the kernel, a connected socket takes precedence over the listening one.
    fn deliver_datagram(&mut self, tuple: FlowTuple, payload: &[u8]) {
        let socket = self.sockets.datagram_sockets.get(&reverse_tuple(tuple)).copied();
        if socket.is_none() {
            self.sockets.local_addresses.insert(tuple.source, tuple.destination);
        }
        self.application.handle_datagram(
            self.sockets.now,
            socket.unwrap_or(LISTENING_SOCKET),
            tuple.source,
            payload,
        );
    }

    /// Sends `packet` to the host of the connector with the index `host`, or to this one.
    fn route_packet(&mut self, host: Option<usize>, packet: RouterPacket) {
        match host.filter(|index| self.sockets.host != Host::Connector(*index)) {
            Some(index) => self.routed_packets.push((index, packet)),
            None => self.handle_packet(self.sockets.now, packet),
        }
    }

    /// The connector to which the router sends an application's `packet`, whether or not that works.
    fn select_connector(&self, packet: &LanPacket) -> Option<usize> {
        let plan = &self.sockets.plan;
        let tuple = match (plan.get_pool_route().filter(|_| self.sockets.has_router())?, packet) {
            (PoolRoute::Static, _) => return Some(0),
            (PoolRoute::Ecmp, LanPacket::Datagram { tuple, .. }) => *tuple,
            (PoolRoute::Ecmp, LanPacket::Routed(bytes)) => PacketHeaders::parse(bytes)?.tuple,
        };
        Some(FxBuildHasher.hash_one(tuple) as usize % plan.connector_count)
    }

    /// The index of the other connector on whose host the server with `address` runs. The first host
    /// has [`topology::APPLICATION_ADDRESS`], besides those of [`HostSockets::allocate_socket`].
    fn find_remote_host(&self, address: IpAddr) -> Option<usize> {
        let IpAddr::V4(address) = address else { return None };
        let index = usize::from(address.octets()[2].saturating_sub(1));
        (self.sockets.has_router() && self.sockets.host != Host::Connector(index)).then_some(index)
    }

    /// The application's addresses and the route of a flow that the far gateway has opened with `tuple`.
    /// Without a router each connector has its own server, which would go on sending after a call has left
    /// it. So the flow gets a socket with a new address, unless it answers a connected socket.
    fn select_datagram_route(&mut self, tuple: FlowTuple) -> (FlowTuple, Route) {
        let reply = reverse_tuple(tuple);
        if self.sockets.plan.get_pool_route().is_some()
            || self.sockets.datagram_sockets.contains_key(&reply)
        {
            return (reply, Route::Transparent);
        }
        (FlowTuple { destination: self.sockets.allocate_socket().1, ..reply }, Route::Connected(0))
    }

    fn close_flow(&mut self, flow: FlowHandle, end: Option<FlowEnd>) {
        self.dispatcher.datagrams.remove_flow(flow);
        let Some(socket) = self.stream_sockets.remove(&flow) else { return };
        let Some(stream) = self.sockets.streams.get_mut(&socket) else { return };
        if stream.pending_tuple.is_some()
            && matches!(end, Some(FlowEnd::Reset(reason)) if stream.retry.record_reset(reason))
        {
            stream.flow = None;
        } else if end == Some(FlowEnd::Finished) {
            // The driver closes the socket normally, so the application reads an end of stream.
            stream.flow = None;
            stream.is_inbound_finished = true;
        } else {
            stream.reset();
        }
        self.ready_sockets.push_back(socket);
        self.sockets.mark_dirty(socket);
    }

    fn schedule_pending_streams(&mut self) {
        for socket in self.list_streams(|stream| stream.pending_tuple.is_some()) {
            self.sockets.mark_dirty(socket);
        }
    }

    fn list_streams(&self, is_selected: impl Fn(&Stream) -> bool) -> Vec<SocketId> {
        let streams = self.sockets.streams.iter().filter(|(_, stream)| is_selected(stream));
        let mut sockets: Vec<_> = streams.map(|(&socket, _)| socket).collect();
        sockets.sort_unstable();
        sockets
    }
}

/// Passes the application's bytes to the gateway. Returns whether the socket became writable.
fn forward_outbound(
    edge: &mut dyn Edge,
    now: Timestamp,
    flow: FlowHandle,
    stream: &mut Stream,
) -> bool {
    while !stream.outbound.is_empty() {
        let (bytes, _) = stream.outbound.as_slices();
        let length = bytes.len().min(edge.poll_write_capacity(flow));
        if length == 0 {
            break;
        }
        edge.write_stream(now, flow, &bytes[..length]);
        stream.outbound.drain(..length);
    }
    if stream.outbound.is_empty() && stream.is_outbound_finished && !stream.is_finish_forwarded {
        stream.is_finish_forwarded = true;
        edge.finish_stream(now, flow);
    }
    // Linux wakes a writer when a third of the send buffer is free.
    let is_writable = stream.outbound.len() <= SEND_BUFFER_BYTES * 2 / 3;
    is_writable && std::mem::take(&mut stream.is_writer_blocked)
}

/// Passes the gateway's bytes to the application. Returns whether the socket became readable.
fn forward_inbound(
    edge: &mut dyn Edge,
    now: Timestamp,
    flow: FlowHandle,
    stream: &mut Stream,
) -> bool {
    let previous = (stream.inbound.len(), stream.is_inbound_finished);
    let view = edge.peek_stream(flow);
    for slice in view.slices {
        stream.inbound.extend(&slice[..slice.len().min(INBOUND_BYTES - stream.inbound.len())]);
    }
    let length = stream.inbound.len() - previous.0;
    stream.is_inbound_finished |= view.finished && length == view.get_length();
    if length > 0 {
        stream.is_confirmation_deferred =
            edge.consume_stream(flow, length) == Confirmation::Deferred;
    }
    if stream.is_closed_by_application && !stream.inbound.is_empty() {
        edge.abort_stream(now, flow, true);
        stream.reset();
        return false;
    }
    if !stream.is_confirmation_deferred || stream.is_inbound_finished {
        confirm_delivery(edge, now, flow, stream);
    }
    (stream.inbound.len(), stream.is_inbound_finished) != previous
}

fn confirm_delivery(edge: &mut dyn Edge, now: Timestamp, flow: FlowHandle, stream: &mut Stream) {
    let queued = stream.inbound.len().min(RECEIVE_QUEUE_BYTES);
    let is_finished = stream.is_inbound_finished && queued == stream.inbound.len();
    let delivered = (stream.read_bytes + queued as u64, is_finished);
    if std::mem::replace(&mut stream.confirmed, delivered) != delivered {
        edge.confirm_delivery(now, flow, delivered.0, delivered.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::create_plan;
    use crate::workload::Sockets;

    #[test]
    fn flow_toward_a_connected_socket_reaches_that_socket() {
        let plan = create_plan(include_str!("../../../../scenarios/reference-shop.toml"));
        let call =
            plan.flows.iter().position(|it| it.service == crate::scenario::Service::Realtime);
        let mut lan = Lan::new(&plan, Host::Shop(0));
        let (_, tuple) = lan.sockets.connect(call.unwrap()).unwrap();
        let mut answer = FlowTuple { source: tuple.destination, destination: tuple.source };
        assert_eq!(lan.select_datagram_route(answer), (tuple, Route::Transparent));
        answer.source.set_port(1);
        assert_eq!(lan.select_datagram_route(answer).1, Route::Connected(0));
    }
}
