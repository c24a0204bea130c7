//! The hub ends the outer tunnels, and exchanges inner packets with connectors over plain UDP.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nestgate_node::{Event, Gateway, HubSettings, ReceivedPacket, Status, StoreEvent, Transmit};
use nestgate_wire::{Class, GatewayId, MAX_PATHS, Role, Timestamp};

use crate::frame::{Frame, FrameKind};
use crate::quic::{Layer, QuicFactory};
use crate::schedule::Schedule;
use crate::state::{GatewayState, select_for_shop};
use crate::tunnel::Tunnel;

/// The control's hub.
pub struct Hub {
    state: GatewayState,
    factory: QuicFactory,
    /// At most one per shop in the roster.
    tunnels: Schedule<GatewayId, Tunnel>,
    /// The identifiers of the policy's connectors, in its order.
    connector_ids: Vec<GatewayId>,
    connector_addresses: BTreeMap<GatewayId, SocketAddr>,
    now: Timestamp,
}

impl Hub {
    /// Creates a hub.
    pub fn new(now: Timestamp, settings: HubSettings) -> Self {
        Self {
            factory: QuicFactory::new(Layer::Outer, settings.gateway.seed),
            state: GatewayState::new(now, Role::Hub, settings.gateway),
            tunnels: Schedule::new(),
            connector_ids: Vec::new(),
            connector_addresses: BTreeMap::new(),
            now,
        }
    }

    /// Queues the policy for `shop`, and creates its tunnel if it has none.
    fn send_policy(&mut self, shop: GatewayId) -> Option<()> {
        let (signed, _) = self.state.policy.as_ref()?;
        let group = &self.state.roster.get(shop)?.group;
        let payload = &postcard::to_vec(&(group, signed.as_bytes())).ok()?;
        let message = Frame { kind: FrameKind::Policy, gateway: shop, payload }.encode();
        self.tunnels
            .insert_if_absent(shop, || Tunnel::new(&mut self.factory, shop, MAX_PATHS, None));
        self.tunnels.get_mut(shop)?.enqueue_message(Class::Payment, message);
        Some(())
    }
}

impl Gateway for Hub {
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>) {
        let ReceivedPacket { remote, bytes: packet, .. } = packet;
        let Some(frame) = Frame::decode(packet) else { return };
        match frame.kind {
            FrameKind::Outer(path_index) => {
                if self.tunnels.get(frame.gateway).is_none() {
                    self.send_policy(frame.gateway);
                }
                if let Some(tunnel) = self.tunnels.get_mut(frame.gateway) {
                    tunnel.handle_packet(now, path_index, remote, frame.payload);
                }
            }
            FrameKind::Inner(class) => {
                if let Some(tunnel) = self.tunnels.get_mut(frame.gateway) {
                    tunnel.enqueue_message(class, packet.to_vec());
                }
            }
            FrameKind::Hello if self.connector_ids.contains(&frame.gateway) => {
                self.connector_addresses.insert(frame.gateway, remote);
            }
            FrameKind::Hello | FrameKind::Policy => {}
        }
    }

    fn handle_store_event(&mut self, _: Timestamp, event: StoreEvent) {
        if !self.state.handle_store_event(event) {
            return;
        }
        self.state.announce_policy(None);
        let connectors = self.state.get_policy().into_iter().flat_map(|p| p.connectors());
        self.connector_ids = connectors.map(|connector| connector.key.derive_id()).collect();
        for shop in self.tunnels.iter().map(|(shop, _)| shop).collect::<Vec<_>>() {
            self.send_policy(shop);
        }
    }

    fn advance(&mut self, now: Timestamp) {
        self.now = now;
        self.state.advance_tick(now);
        let output = &mut self.state.output;
        self.tunnels.advance_due(now, |shop, tunnel| {
            let connector = select_for_shop(&self.connector_ids, shop)
                .and_then(|id| self.connector_addresses.get(id));
            for message in tunnel.receive_messages(now) {
                if let (Some(connector), Some(frame)) = (connector, Frame::decode(&message)) {
                    output.send_frame(0, *connector, frame);
                }
            }
            tunnel.send_messages(now, output)
        });
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.state.output.events.pop_front()
    }

    fn poll_transmit(&mut self, _: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.state.output.poll_transmit(buffer)
    }

    fn poll_timeout(&self) -> Timestamp {
        self.tunnels.poll_timeout().min(self.state.next_tick).max(self.now)
    }

    fn start_drain(&mut self, _: Timestamp, _: std::time::Duration) {
        self.state.output.events.push_back(Event::Drained);
    }

    fn get_status(&self, _: Timestamp) -> Status {
        self.state.get_status()
    }
}
