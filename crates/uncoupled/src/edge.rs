//! The shop and the connector: the two ends of the inner connections.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::SocketAddr;

use bytes::Buf;
use nestgate_node::{
    Confirmation, ConnectorSettings, DatagramId, DatagramOutcome, Edge, Event, FlowHandle,
    FlowRecord, FlowRequest, Gateway, GatewaySettings, ReceivedPacket, Refusal, SessionStatus,
    ShopSettings, Status, StoreEvent, StreamView, Transmit,
};
use nestgate_policy::{FlowDescriptor, SignedPolicy};
use nestgate_wire::{
    Class, FlowEnd, GatewayId, ResetReason, Role, Timestamp, Transport, hash_with_label,
};
use quinn_proto::Side;

use crate::channel::{Channel, FLOW_BUFFER_BYTES, Flow};
use crate::frame::{Frame, FrameKind};
use crate::quic::{Layer, QuicFactory};
use crate::schedule::Schedule;
use crate::state::{GatewayState, select_for_shop};
use crate::tunnel::Tunnel;

type ChannelKey = (GatewayId, Class);

/// The control's shop or connector.
pub struct EdgeGateway {
    state: GatewayState,
    carrier: Carrier,
    factory: QuicFactory,
    /// At most one per class and shop in the roster.
    channels: Schedule<ChannelKey, Channel>,
    flow_channels: BTreeMap<FlowHandle, ChannelKey>,
    flow_count: u64,
    /// Whether `Event::PolicyApplied` has been emitted.
    is_ready: bool,
    now: Timestamp,
    read_buffer: Vec<u8>,
}

/// How inner packets reach the hub.
enum Carrier {
    Shop { tunnel: Tunnel, timeout: Timestamp, group: String },
    Connector { hub_addresses: BTreeMap<GatewayId, SocketAddr> },
}

impl EdgeGateway {
    /// Creates a shop.
    pub fn new_shop(now: Timestamp, settings: ShopSettings) -> Self {
        let id = settings.gateway.key.derive_public_key().derive_id();
        let hub_address = select_for_shop(&settings.hubs, id)
            .and_then(|hub| hub.addresses.first()?.get_socket_address());
        let seed = hash_with_label(b"outer", &settings.gateway.seed);
        let factory = &mut QuicFactory::new(Layer::Outer, seed);
        let tunnel = Tunnel::new(factory, id, settings.uplinks.configured.len(), hub_address);
        let carrier = Carrier::Shop { tunnel, timeout: now, group: String::new() };
        Self::new(now, Role::Shop, settings.gateway, carrier)
    }

    /// Creates a connector. It supports one worker.
    pub fn new_connector(now: Timestamp, settings: ConnectorSettings) -> Self {
        let carrier = Carrier::Connector { hub_addresses: BTreeMap::new() };
        Self::new(now, Role::Connector, settings.gateway, carrier)
    }

    fn new(now: Timestamp, role: Role, settings: GatewaySettings, carrier: Carrier) -> Self {
        Self {
            factory: QuicFactory::new(Layer::Inner, settings.seed),
            state: GatewayState::new(now, role, settings),
            carrier,
            channels: Schedule::new(),
            flow_channels: BTreeMap::new(),
            flow_count: 0,
            is_ready: false,
            read_buffer: Vec::new(),
            now,
        }
    }

    fn create_channel(&mut self, key: ChannelKey, side: Side) {
        self.channels.insert_if_absent(key, || Channel::new(self.factory.make_peer(side), key.1));
    }

    /// Handles a message that a shop received through its tunnel.
    fn handle_message(&mut self, now: Timestamp, message: &[u8]) -> Option<()> {
        let frame = Frame::decode(message)?;
        match (frame.kind, &mut self.carrier) {
            (FrameKind::Inner(class), _) => self
                .channels
                .get_mut((frame.gateway, class))?
                .quic
                .handle_packet(now, frame.payload),
            (FrameKind::Policy, Carrier::Shop { group, .. }) => {
                let policy_bytes;
                (*group, policy_bytes) = postcard::from_bytes(frame.payload).ok()?;
                self.is_ready &=
                    !self.state.accept_policy(SignedPolicy::from_bytes(policy_bytes).ok()?);
                for class in Class::ALL {
                    self.create_channel((self.state.id, class), Side::Client);
                }
            }
            _ => {}
        }
        Some(())
    }

    fn send_hellos(&mut self) {
        let Some((_, policy)) = &self.state.policy else { return };
        let frame = Frame { kind: FrameKind::Hello, gateway: self.state.id, payload: &[] };
        for address in policy
            .hubs()
            .iter()
            .filter_map(|hub| hub.get_connector_addresses().first()?.get_socket_address())
        {
            self.state.output.send_frame(0, address, frame);
        }
    }

    fn advance_channels(&mut self, now: Timestamp) {
        let output = &mut self.state.output;
        self.channels.advance_due(now, |key @ (shop, class), channel| {
            channel.advance(now, &mut output.events, || {
                self.flow_count += 1;
                self.flow_channels.insert(FlowHandle(self.flow_count), key);
                FlowHandle(self.flow_count)
            });
            channel.quic.flush_packets(now, |payload| {
                let frame = Frame { kind: FrameKind::Inner(class), gateway: shop, payload };
                match &mut self.carrier {
                    Carrier::Shop { tunnel, .. } => tunnel.enqueue_message(class, frame.encode()),
                    Carrier::Connector { hub_addresses } => {
                        if let Some(address) = hub_addresses.get(&shop) {
                            output.send_frame(0, *address, frame);
                        }
                    }
                }
            })
        });
    }

    fn is_connected(&self) -> bool {
        let is_established = |class| {
            let channel = self.channels.get((self.state.id, class));
            channel.is_some_and(|channel| channel.quic.is_established())
        };
        Class::ALL.into_iter().all(is_established)
    }

    fn classify_flow(&self, request: &FlowRequest) -> Result<ChannelKey, Refusal> {
        let policy = self.state.get_policy().filter(|_| self.is_ready).ok_or(Refusal::NotReady)?;
        let (source, destination) = (request.tuple.source, request.tuple.destination);
        let (shop, group, shop_address, service_address) = match &self.carrier {
            Carrier::Shop { group, .. } => (self.state.id, group, source, destination),
            Carrier::Connector { .. } => {
                let shop = self.state.roster.find_by_address(destination.ip());
                let shop = shop.ok_or(Refusal::Denied)?;
                (shop.key.derive_id(), &shop.group, destination, source)
            }
        };
        let descriptor = FlowDescriptor {
            protocol: match request.transport {
                Transport::Tcp => 6,
                Transport::Udp => 17,
            },
            shop_address,
            service_address,
            dscp: request.dscp,
            opened_by_shop: shop == self.state.id,
        };
        Ok((shop, policy.classify(group, &descriptor).map_err(|_| Refusal::Denied)?.class))
    }

    fn get_flow(&self, handle: FlowHandle) -> Option<&Flow> {
        self.channels.get(*self.flow_channels.get(&handle)?)?.flows.get(&handle)
    }

    fn update_flow(&mut self, handle: FlowHandle, update: impl FnOnce(&mut Flow)) {
        let channel = self.flow_channels.get(&handle).and_then(|key| self.channels.get_mut(*key));
        if let Some(flow) = channel.and_then(|channel| channel.flows.get_mut(&handle)) {
            update(flow);
        }
    }
}

impl Gateway for EdgeGateway {
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>) {
        let ReceivedPacket { remote, bytes: packet, .. } = packet;
        let Some(frame) = Frame::decode(packet) else { return };
        match (&mut self.carrier, frame.kind) {
            (Carrier::Shop { tunnel, .. }, FrameKind::Outer(path_index)) => {
                tunnel.handle_packet(now, path_index, remote, frame.payload);
            }
            (Carrier::Connector { hub_addresses }, FrameKind::Inner(class))
                if self.state.roster.get(frame.gateway).is_some() =>
            {
                hub_addresses.insert(frame.gateway, remote);
                self.create_channel((frame.gateway, class), Side::Server);
                self.handle_message(now, packet);
            }
            _ => {}
        }
    }

    fn handle_store_event(&mut self, _: Timestamp, event: StoreEvent) {
        if self.state.handle_store_event(event) {
            self.is_ready = true;
            self.state.announce_policy(None);
            self.send_hellos();
        }
    }

    fn advance(&mut self, now: Timestamp) {
        self.now = now;
        let has_ticked = self.state.advance_tick(now);
        match &mut self.carrier {
            Carrier::Shop { tunnel, .. } => {
                for message in tunnel.receive_messages(now) {
                    self.handle_message(now, &message);
                }
            }
            Carrier::Connector { .. } if has_ticked => self.send_hellos(),
            Carrier::Connector { .. } => {}
        }
        self.advance_channels(now);

        // quinn opens streams only after the handshake, so a shop holds flows until then.
        let becomes_ready = !self.is_ready && self.is_connected();
        if let Carrier::Shop { tunnel, timeout, group } = &mut self.carrier {
            *timeout = tunnel.send_messages(now, &mut self.state.output);
            if becomes_ready {
                self.is_ready = true;
                self.state.announce_policy(Some(group.clone()));
            }
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        let event = self.state.output.events.pop_front()?;
        if let Event::FlowClosed(record) = &event {
            self.flow_channels.remove(&record.flow);
        }
        Some(event)
    }

    fn poll_transmit(&mut self, _: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.state.output.poll_transmit(buffer)
    }

    fn poll_timeout(&self) -> Timestamp {
        let tunnel_timeout = match self.carrier {
            Carrier::Shop { timeout, .. } => timeout,
            Carrier::Connector { .. } => Timestamp::MAX,
        };
        self.channels.poll_timeout().min(tunnel_timeout).min(self.state.next_tick).max(self.now)
    }

    fn start_drain(&mut self, _: Timestamp, _: std::time::Duration) {
        self.state.output.events.push_back(Event::Drained);
    }

    fn get_status(&self, _: Timestamp) -> Status {
        let mut status = self.state.get_status();
        if let Carrier::Shop { .. } = self.carrier {
            status.sessions.push(SessionStatus {
                delivered_bytes: 0,
                duplicated_bytes: 0,
                peer: String::new(),
                hub: None,
                connected: self.is_connected(),
                flow_count: self.flow_channels.len(),
                rates_mbit: Vec::new(),
                ..SessionStatus::default()
            });
        }
        status
    }
}

impl Edge for EdgeGateway {
    fn open_flow(&mut self, _: Timestamp, request: FlowRequest) -> Result<FlowHandle, Refusal> {
        let key = self.classify_flow(&request)?;
        let channel = self.channels.get_mut(key).ok_or(Refusal::NoPath)?;
        self.flow_count += 1;
        let handle = FlowHandle(self.flow_count);
        channel.open_flow(handle, request.transport, request.tuple)?;
        self.flow_channels.insert(handle, key);
        if request.transport == Transport::Tcp {
            self.state.output.events.push_back(Event::StreamConnected { flow: handle, dscp: 0 });
        }
        Ok(handle)
    }

    fn reset_flow(&mut self, _: Timestamp, flow: FlowHandle, reason: ResetReason) {
        self.update_flow(flow, |flow| flow.record.end = Some(FlowEnd::Reset(reason)));
    }

    fn poll_write_capacity(&mut self, flow: FlowHandle) -> usize {
        self.get_flow(flow).map_or(0, |flow| FLOW_BUFFER_BYTES.saturating_sub(flow.unsent.len()))
    }

    fn write_stream_from(
        &mut self,
        _: Timestamp,
        flow: FlowHandle,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        let buffer = &mut self.read_buffer;
        buffer.resize(buffer.len().max(max_length), 0);
        let length = source.read(&mut buffer[..max_length])?;
        let buffer = std::mem::take(buffer);
        self.update_flow(flow, |flow| {
            flow.unsent.extend_from_slice(&buffer[..length]);
            flow.record.accepted_bytes += length as u64;
        });
        self.read_buffer = buffer;
        Ok(length)
    }

    fn finish_stream(&mut self, _: Timestamp, flow: FlowHandle) {
        self.update_flow(flow, |flow| flow.write_finished = true);
    }

    fn peek_stream(&self, flow: FlowHandle) -> StreamView<'_> {
        self.get_flow(flow)
            .map(|flow| {
                let slices =
                    std::array::from_fn(|it| if it == 0 { &flow.received[..] } else { &[] });
                StreamView { slices, finished: flow.read_finished }
            })
            .unwrap_or_default()
    }

    fn consume_stream(&mut self, flow: FlowHandle, length: usize) -> Confirmation {
        self.update_flow(flow, |flow| flow.received.advance(length));
        Confirmation::Immediate
    }

    fn confirm_delivery(&mut self, _: Timestamp, flow: FlowHandle, offset: u64, finished: bool) {
        self.update_flow(flow, |flow| {
            flow.record.delivered_bytes = offset;
            flow.delivery_finished |= finished;
        });
    }

    fn send_datagram(
        &mut self,
        _: Timestamp,
        flow: FlowHandle,
        _: Timestamp,
        _traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let channel = self.flow_channels.get(&flow).and_then(|key| self.channels.get_mut(*key));
        channel.ok_or(Refusal::NoPath)?.send_datagram(flow, payload)
    }

    fn confirm_datagram(&mut self, _: Timestamp, _: DatagramId, _: DatagramOutcome) {}

    fn send_ip_segments(
        &mut self,
        _: Timestamp,
        _: &[u8],
        _: Option<nestgate_node::SegmentLayout>,
    ) -> Result<(), Refusal> {
        Err(Refusal::Denied)
    }

    fn iter_flow_records(&self) -> Box<dyn Iterator<Item = FlowRecord> + '_> {
        let flows = self.channels.iter().flat_map(|(_, channel)| channel.flows.values());
        Box::new(flows.map(|flow| flow.record.clone()))
    }
}
