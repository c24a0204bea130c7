//! The application side of a shop's or a connector's driver.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_node::{Confirmation, DatagramOutcome, Edge, Event, FlowHandle, FlowRequest, Refusal};
use nestgate_wire::{Class, FlowEnd, FlowTuple, ResetReason, Timestamp, Transport};
use rustc_hash::FxHashMap;

use super::clock::LocalClock;
use super::socket::{
    HostSockets, INBOUND_BYTES, RECEIVE_QUEUE_BYTES, SEND_BUFFER_BYTES, SentDatagram, Stream,
};
use crate::history::Host;
use crate::scenario::Plan;
use crate::workload::{Application, SocketId};

/// The listening UDP socket of the applications. Other sockets are numbered from 1.
const LISTENING_SOCKET: SocketId = SocketId(0);
/// The initial retransmission timeout of TCP (RFC 6298).
const SYN_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);

/// The applications of one host, their sockets, and the driver's table of flows.
pub(super) struct Lan {
    pub(super) application: Application,
    pub(super) sockets: HostSockets,
    /// The TCP sockets whose application must be notified.
    ready_sockets: VecDeque<SocketId>,
    stream_sockets: FxHashMap<FlowHandle, SocketId>,
    syn_retransmission_at: Timestamp,
    datagram_flows: FxHashMap<DatagramRoute, FlowHandle>,
    datagram_routes: FxHashMap<FlowHandle, DatagramRoute>,
}

/// An application's UDP socket and, unless it is connected, the address of its peer.
type DatagramRoute = (SocketId, Option<SocketAddr>);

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
            ready_sockets: VecDeque::new(),
            stream_sockets: FxHashMap::default(),
            syn_retransmission_at: Timestamp::ZERO,
            datagram_flows: FxHashMap::default(),
            datagram_routes: FxHashMap::default(),
        }
    }

    /// Runs the applications' timers and notifications.
    pub(super) fn run_applications(&mut self, now: Timestamp) {
        self.sockets.now = now;
        while let Some(socket) = self.ready_sockets.pop_front() {
            self.application.handle_ready(&mut self.sockets, socket);
        }
        if self.application.poll_timeout() <= now {
            self.application.advance(&mut self.sockets);
        }
    }

    /// Whether [`serve_sockets`](Self::serve_sockets) has work.
    pub(super) fn has_input(&self) -> bool {
        !self.sockets.dirty_streams.is_empty() || !self.sockets.sent_datagrams.is_empty()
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
        while let Some(datagram) = self.sockets.sent_datagrams.pop_front() {
            if self.forward_datagram(edge, clock, &datagram).is_none() {
                self.application.handle_datagram_error(self.sockets.now, &datagram.payload);
            }
        }
        if self.sockets.now >= self.syn_retransmission_at {
            self.syn_retransmission_at = self.sockets.now + SYN_RETRANSMISSION_INTERVAL;
            self.schedule_pending_streams();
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
                let route = self.select_datagram_route(tuple);
                self.add_datagram_flow(flow, route);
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
            Event::Datagram { flow, deadline, payload, datagram_id, .. } => {
                let outcome = match self.datagram_routes.get(&flow) {
                    None => DatagramOutcome::Lost,
                    Some(_) if now > deadline => DatagramOutcome::Expired,
                    Some(&(socket, source)) => {
                        let source = source
                            .unwrap_or_else(|| self.sockets.datagram_tuples[&socket].destination);
                        self.application.handle_datagram(
                            self.sockets.now,
                            socket,
                            source,
                            &payload,
                        );
                        DatagramOutcome::Delivered
                    }
                };
                edge.confirm_datagram(now, datagram_id, outcome);
            }
            Event::DatagramUndelivered { payload_prefix, .. } => {
                self.application.handle_datagram_error(self.sockets.now, &payload_prefix)
            }
            Event::PolicyApplied { .. } => self.schedule_pending_streams(),
            _ => {}
        }
    }

    /// Does what the kernel does when the gateway is killed: it resets every open connection.
    pub(super) fn handle_gateway_exit(&mut self) {
        self.sockets.is_gateway_alive = false;
        self.sockets.sent_datagrams.clear();
        self.stream_sockets.clear();
        self.datagram_flows.clear();
        self.datagram_routes.clear();
        self.sockets.streams.retain(|_, stream| !stream.is_closed_by_application);
        let is_open = |stream: &Stream| stream.flow.is_some() || stream.pending_tuple.is_some();
        for socket in self.list_streams(is_open) {
            self.sockets.streams.entry(socket).and_modify(Stream::reset);
            self.ready_sockets.push_back(socket);
        }
    }

    /// Invalidates the wall-clock receive timestamps of the waiting datagrams.
    pub(super) fn handle_clock_step(&mut self) {
        self.sockets.sent_datagrams.iter_mut().for_each(|datagram| datagram.received_at = None);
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

    /// Returns `None` if the datagram is refused.
    fn forward_datagram(
        &mut self,
        edge: &mut dyn Edge,
        clock: LocalClock,
        datagram: &SentDatagram,
    ) -> Option<()> {
        let now = clock.to_local(self.sockets.now);
        let route = (datagram.socket, datagram.destination);
        let flow = match self.datagram_flows.get(&route) {
            Some(&flow) => flow,
            None => {
                let tuple = *self.sockets.datagram_tuples.get(&datagram.socket)?;
                let request = FlowRequest { transport: Transport::Udp, tuple, dscp: 0 };
                let flow = edge.open_flow(now, request).ok()?;
                self.add_datagram_flow(flow, route);
                flow
            }
        };
        let received_at = datagram.received_at.map_or(Timestamp::ZERO, |time| clock.to_local(time));
        edge.send_datagram(now, flow, received_at, 0, &datagram.payload).ok()
    }

    /// The route of a flow that the far gateway has opened. As in the kernel, a connected socket
    /// takes it: a server's answers open a flow at a connector that their call has left.
    fn select_datagram_route(&mut self, tuple: FlowTuple) -> DatagramRoute {
        let reverse = FlowTuple { source: tuple.destination, destination: tuple.source };
        match self.sockets.datagram_tuples.iter().find(|(_, it)| **it == reverse) {
            Some((&socket, _)) => (socket, None),
            None => (LISTENING_SOCKET, Some(self.sockets.allocate_socket().1)),
        }
    }

    /// Of two flows with one route, the older one sends.
    fn add_datagram_flow(&mut self, flow: FlowHandle, route: DatagramRoute) {
        self.datagram_flows.entry(route).or_insert(flow);
        self.datagram_routes.insert(flow, route);
    }

    fn close_flow(&mut self, flow: FlowHandle, end: Option<FlowEnd>) {
        if let Some(route) = self.datagram_routes.remove(&flow)
            && self.datagram_flows.get(&route) == Some(&flow)
        {
            self.datagram_flows.remove(&route);
        }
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
        let (socket, tuple) = lan.sockets.connect(call.unwrap()).unwrap();
        let mut answer = FlowTuple { source: tuple.destination, destination: tuple.source };
        assert_eq!(lan.select_datagram_route(answer), (socket, None));
        answer.source.set_port(1);
        assert_eq!(lan.select_datagram_route(answer).0, LISTENING_SOCKET);
    }
}
