//! A hub, two connectors and shops, joined by in-memory links.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_node::{
    Arrival, Connector, ConnectorSettings, DatagramOutcome, Edge, Event, FlowHandle, FlowRequest,
    Gateway, GatewaySettings, Hub, HubSettings, ReceivedPacket, Refusal, Shop, ShopSettings,
    StoreEvent, StoreRequest,
};
use nestgate_policy::{Roster, ShopRecord, SignedPolicy, SigningKey, UplinkConfig};
use nestgate_wire::packet::Priority;
use nestgate_wire::{
    DropCounters, FlowEnd, FlowTuple, LinkKind, PolicyVersion, SecretKey, Timestamp, Transport,
};

/// The indices of the gateways. The roster lists neither `UNENROLLED_SHOP` nor its key.
pub(crate) const HUB: usize = 0;
pub(crate) const CONNECTORS: [usize; 2] = [1, 2];
pub(crate) const SHOP: usize = 3;
pub(crate) const NEIGHBOR: usize = 4;
pub(crate) const UNENROLLED_SHOP: usize = 5;
const LINK_DELAY: Duration = Duration::from_millis(10);
/// The ports of a shop's sockets are this far apart.
const UPLINK_PORT_STEP: u16 = 100;
const LEG_DELAY: Duration = Duration::from_micros(200);

/// The elastic packets that a slow connector reads in one turn.
const TURN_PACKET_COUNT: usize = 360;

#[derive(Clone)]
pub(crate) struct Packet {
    pub(crate) source: usize,
    pub(crate) destination: usize,
    /// The index of the shop's socket.
    pub(crate) uplink: usize,
    pub(crate) bytes: Vec<u8>,
}

/// One end of a flow. A stream's byte at each offset is that offset modulo 251.
#[derive(Default)]
pub(crate) struct FlowState {
    /// Whether this end writes as fast as it can.
    pub(crate) is_greedy: bool,
    /// Whether this end has sent its end of stream, which it does after the other end.
    pub(crate) is_finished: bool,
    pub(crate) written_bytes: u64,
    pub(crate) read_bytes: u64,
    pub(crate) datagram_count: usize,
    pub(crate) end: Option<FlowEnd>,
}

pub(crate) struct Network {
    pub(crate) now: Timestamp,
    pub(crate) flows: BTreeMap<(usize, FlowHandle), FlowState>,
    /// Each delivered routed packet, with the gateway that delivered it.
    pub(crate) routed_packets: Vec<(usize, Vec<u8>)>,
    /// The quote of each ICMP host-unreachable error, with the gateway that sends it.
    pub(crate) undelivered_packets: Vec<(usize, Vec<u8>)>,
    /// The version that each gateway has acknowledged last.
    pub(crate) acknowledged_versions: BTreeMap<usize, PolicyVersion>,
    /// The latest packet for each source and destination.
    pub(crate) last_packets: BTreeMap<(usize, usize), Packet>,
    /// The IP bytes for each source and destination.
    pub(crate) sent_bytes: BTreeMap<(usize, usize), usize>,
    /// The packets of `SHOP` arrive with the address of this gateway.
    pub(crate) shop_source: usize,
    /// The packets between the hub and the first connector, in both directions.
    pub(crate) leg_packet_count: usize,
    /// The longest wait in a link's queue.
    pub(crate) max_queue_delay: Duration,
    /// The rate of each direction of a shop's link; at first 10 Mbit/s.
    pub(crate) link_bytes_per_s: f64,
    /// The one-way delay of each open socket of `SHOP`. The interface `ms30` has 30 ms.
    pub(crate) uplink_delays: [Option<Duration>; 4],
    /// Packets up to this length bypass a link's queue.
    pub(crate) max_priority_length: usize,
    /// A connector whose process has exited. Its host answers packets with ICMP errors.
    pub(crate) exited_connector: Option<usize>,
    /// The first connector runs one turn in this time, as if it had no more CPU time.
    pub(crate) connector_turn_time: Option<Duration>,
    next_turn_at: Timestamp,
    /// The elastic packets that wait for such a turn, with their arrival times.
    unread_packets: VecDeque<(Timestamp, Packet)>,
    hub: Hub,
    /// The gateways from index 1.
    edges: Vec<Box<dyn Edge>>,
    pub(crate) policy: SignedPolicy,
    in_flight: BTreeMap<(Timestamp, u64), Packet>,
    packet_count: u64,
    busy_until: BTreeMap<((usize, usize), usize), Timestamp>,
}

impl Network {
    /// Starts every gateway. Shop `i` has the prefix 10.0.`i`.0/24, and connector `i` serves
    /// 172.16.`i`.0/24. Both serve 172.16.8.0/24. Port 5004 is voice.
    pub(crate) fn new() -> Self {
        let now = Timestamp::ZERO + Duration::from_secs(100);
        let get_public_key = |index| create_key(index).derive_public_key();
        let mut text = format!(
            "schema = 1\n[[rule]]\nports = [5004]\nclass = 'voice'\n\
             [[hub]]\nname = 'gateway-0'\naddresses = ['{}']\nkey = '{}'\n",
            get_address(HUB),
            get_public_key(HUB)
        );
        for index in CONNECTORS {
            text += &format!(
                "[[connector]]\nname = 'gateway-{index}'\nkey = '{}'\n\
                 [[service]]\nname = 'service-{index}'\nconnectors = ['gateway-{index}']\n\
                 prefixes = ['172.16.{index}.0/24']\n",
                get_public_key(index)
            );
        }
        text += "[[service]]\nname = 'pool'\nconnectors = ['gateway-1', 'gateway-2']\n\
                 prefixes = ['172.16.8.0/24']\n";
        let signing_key = SigningKey::from_seed([9; 32]);
        let policy_key = signing_key.derive_verifying_key();
        let policy = SignedPolicy::sign(&signing_key, PolicyVersion(1), &text);
        let hubs = policy.verify(&policy_key).unwrap().hubs().to_vec();
        let create_settings = |index: usize| GatewaySettings {
            name: format!("gateway-{index}"),
            key: create_key(index),
            policy_key,
            stored_policy: None,
            seed: [index as u8 + 100; 32],
        };
        let mut edges: Vec<Box<dyn Edge>> = Vec::new();
        for gateway in CONNECTORS.map(create_settings) {
            let settings = ConnectorSettings { gateway, worker_index: 0, worker_count: 1 };
            edges.push(Box::new(Connector::new(now, settings)));
        }
        for gateway in [SHOP, NEIGHBOR, UNENROLLED_SHOP].map(create_settings) {
            let uplink = UplinkConfig::new("wan", LinkKind::Fiber);
            let settings =
                ShopSettings { gateway, hubs: hubs.clone(), uplinks: vec![uplink].into() };
            edges.push(Box::new(Shop::new(now, settings)));
        }
        let mut network = Self {
            now,
            flows: BTreeMap::new(),
            routed_packets: Vec::new(),
            undelivered_packets: Vec::new(),
            acknowledged_versions: BTreeMap::new(),
            last_packets: BTreeMap::new(),
            sent_bytes: BTreeMap::new(),
            shop_source: SHOP,
            leg_packet_count: 0,
            max_queue_delay: Duration::ZERO,
            link_bytes_per_s: 1.25e6,
            uplink_delays: [Some(LINK_DELAY), None, None, None],
            max_priority_length: 0,
            exited_connector: None,
            connector_turn_time: None,
            unread_packets: VecDeque::new(),
            next_turn_at: now,
            hub: Hub::new(now, HubSettings { gateway: create_settings(HUB) }),
            edges,
            policy,
            in_flight: BTreeMap::new(),
            packet_count: 0,
            busy_until: BTreeMap::new(),
        };
        for index in 0..SHOP {
            network.set_roster(index, &[(SHOP, SHOP), (NEIGHBOR, NEIGHBOR)]);
        }
        network.run_for(2.0);
        network
    }

    /// Replaces `SHOP` by a new process whose file has `uplinks`.
    pub(crate) fn restart_shop(&mut self, uplinks: Vec<UplinkConfig>) {
        let policy_key = SigningKey::from_seed([9; 32]).derive_verifying_key();
        let hubs = self.policy.verify(&policy_key).unwrap().hubs().to_vec();
        let (name, key) = (format!("gateway-{SHOP}"), create_key(SHOP));
        let gateway = GatewaySettings { name, key, policy_key, stored_policy: None, seed: [7; 32] };
        let settings = ShopSettings { gateway, hubs, uplinks: uplinks.into() };
        self.edges[SHOP - 1] = Box::new(Shop::new(self.now, settings));
        self.flows.retain(|(gateway, _), _| *gateway != SHOP);
    }

    /// Gives `gateway` a roster. Each entry has a shop and the third octet of its prefix.
    pub(crate) fn set_roster(&mut self, gateway: usize, shops: &[(usize, usize)]) {
        let records = shops.iter().map(|&(shop, octet)| ShopRecord {
            name: format!("gateway-{shop}"),
            key: create_key(shop).derive_public_key(),
            group: "shops".into(),
            prefixes: vec![format!("10.0.{octet}.0/24").parse().unwrap()],
        });
        let event = StoreEvent::RosterChanged(Arc::new(Roster::new(records.collect()).unwrap()));
        let now = self.now;
        self.get_gateway(gateway).handle_store_event(now, event);
    }

    /// Opens a flow. The opener of a stream writes greedily.
    pub(crate) fn open_flow(
        &mut self,
        gateway: usize,
        transport: Transport,
        source: &str,
        destination: &str,
    ) -> Result<FlowHandle, Refusal> {
        let (source, destination) = (source.parse().unwrap(), destination.parse().unwrap());
        let request = FlowRequest { transport, tuple: FlowTuple { source, destination }, dscp: 0 };
        let flow = self.edges[gateway - 1].open_flow(self.now, request)?;
        self.flows.entry((gateway, flow)).or_default().is_greedy = transport == Transport::Tcp;
        Ok(flow)
    }

    pub(crate) fn get_edge(&mut self, index: usize) -> &mut dyn Edge {
        self.edges[index - 1].as_mut()
    }

    pub(crate) fn drop_uplink_packets(&mut self, uplink: usize) {
        self.in_flight.retain(|_, packet| packet.uplink != uplink);
    }

    pub(crate) fn get_gateway(&mut self, index: usize) -> &mut dyn Gateway {
        if index == HUB { &mut self.hub } else { self.get_edge(index) }
    }

    pub(crate) fn get_drops(&mut self, index: usize) -> DropCounters {
        let now = self.now;
        self.get_gateway(index).get_status(now).drops
    }

    /// Sums a value over the flows of one gateway.
    pub(crate) fn sum_flows(&self, gateway: usize, get_value: fn(&FlowState) -> u64) -> u64 {
        self.flows.iter().filter(|(key, _)| key.0 == gateway).map(|(_, flow)| get_value(flow)).sum()
    }

    /// Hands a packet to its destination at once.
    pub(crate) fn deliver_packet(&mut self, packet: Packet) {
        if self.exited_connector == Some(packet.destination) {
            self.hub.handle_port_unreachable(self.now, get_address(packet.destination));
        } else if self.get_turn_time(packet.destination).is_some()
            && Priority::from_packet(&packet.bytes) == Priority::Elastic
        {
            self.unread_packets.push_back((self.now, packet));
        } else if self.exited_connector != Some(packet.source) {
            self.read_packet(self.now, packet);
        }
    }

    fn read_packet(&mut self, time: Timestamp, mut packet: Packet) {
        let unread =
            self.unread_packets.front().filter(|it| it.1.destination == packet.destination);
        let arrival = Arrival { time, complete_until: unread.map_or(time, |it| it.0.min(time)) };
        let source = if packet.source == SHOP { self.shop_source } else { packet.source };
        let (now, mut remote, bytes) = (self.now, get_address(source), &mut packet.bytes);
        let socket = if packet.destination == SHOP { packet.uplink } else { 0 };
        if packet.source == SHOP {
            remote.set_port(remote.port() + UPLINK_PORT_STEP * packet.uplink as u16);
        }
        self.get_gateway(packet.destination).handle_packet(
            now,
            ReceivedPacket { arrival, ..ReceivedPacket::new(now, socket, remote, bytes) },
        );
    }

    pub(crate) fn run_for(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        let mut has_input = [true; UNENROLLED_SHOP + 1];
        while self.now < end {
            while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now) {
                let packet = entry.remove();
                has_input[packet.destination] = true;
                self.deliver_packet(packet);
            }
            let mut next = end;
            for (index, has_input) in has_input.iter_mut().enumerate() {
                if let Some(turn_time) = self.get_turn_time(index) {
                    if self.now >= self.next_turn_at {
                        self.next_turn_at = self.now + turn_time;
                        for _ in 0..self.unread_packets.len().min(TURN_PACKET_COUNT) {
                            let (time, packet) = self.unread_packets.pop_front().unwrap();
                            self.read_packet(time, packet);
                        }
                        self.run_gateway(index);
                    }
                    next = next.min(self.next_turn_at);
                    continue;
                }
                if std::mem::take(has_input) || self.get_gateway(index).poll_timeout() <= self.now {
                    self.run_gateway(index);
                }
                next = next.min(self.get_gateway(index).poll_timeout());
            }
            next = self.in_flight.keys().next().map_or(next, |key| key.0.min(next));
            self.now = next.max(self.now + Duration::from_micros(20));
        }
    }

    fn get_turn_time(&self, index: usize) -> Option<Duration> {
        self.connector_turn_time.filter(|_| index == CONNECTORS[0])
    }

    fn run_gateway(&mut self, index: usize) {
        let now = self.now;
        loop {
            self.write_streams(index);
            self.get_gateway(index).advance(now);
            let events: Vec<_> =
                std::iter::from_fn(|| self.get_gateway(index).poll_event()).collect();
            let is_done = events.is_empty() || self.get_turn_time(index).is_some();
            events.into_iter().for_each(|event| self.handle_event(index, event));
            if is_done {
                break;
            }
        }
        let mut buffer = Vec::new();
        while let Some(transmit) = self.get_gateway(index).poll_transmit(now, &mut buffer) {
            let offset = transmit.destination.port() - get_address(0).port();
            let destination = usize::from(offset % UPLINK_PORT_STEP);
            let uplink = transmit.socket.max(usize::from(offset / UPLINK_PORT_STEP));
            for bytes in buffer.chunks(transmit.segment_size) {
                self.send_packet(Packet {
                    source: index,
                    destination,
                    uplink,
                    bytes: bytes.to_vec(),
                });
            }
            buffer.clear();
        }
    }

    fn send_packet(&mut self, packet: Packet) {
        let route = (packet.source, packet.destination);
        let arrival = if route.0.max(route.1) >= SHOP {
            let is_shop = route.0.max(route.1) == SHOP;
            let delay = if is_shop { self.uplink_delays[packet.uplink] } else { Some(LINK_DELAY) };
            let Some(delay) = delay else { return };
            let busy_until = self.busy_until.entry((route, packet.uplink)).or_default();
            self.max_queue_delay = self.max_queue_delay.max(*busy_until - self.now);
            let duration =
                Duration::from_secs_f64((packet.bytes.len() + 28) as f64 / self.link_bytes_per_s);
            *busy_until = self.now.max(*busy_until) + duration;
            let has_priority = packet.bytes.len() <= self.max_priority_length;
            (if has_priority { self.now + duration } else { *busy_until }) + delay
        } else {
            self.now + LEG_DELAY
        };
        self.packet_count += 1;
        *self.sent_bytes.entry(route).or_default() += packet.bytes.len() + 28;
        self.leg_packet_count += usize::from(route.0.max(route.1) == CONNECTORS[0]);
        self.last_packets.insert(route, packet.clone());
        self.in_flight.insert((arrival, self.packet_count), packet);
    }

    fn write_streams(&mut self, index: usize) {
        for (&(_, flow), state) in
            self.flows.iter_mut().filter(|(key, s)| key.0 == index && s.is_greedy)
        {
            let edge = &mut self.edges[index - 1];
            while let capacity @ 1.. = edge.poll_write_capacity(flow) {
                let data: Vec<_> =
                    (state.written_bytes..).take(capacity).map(get_stream_byte).collect();
                edge.write_stream(self.now, flow, &data);
                state.written_bytes += capacity as u64;
            }
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let now = self.now;
        match event {
            Event::Store(StoreRequest::ReadPolicy { request_id }) => {
                let event = StoreEvent::PolicyRead { request_id, policy: self.policy.clone() };
                self.get_gateway(index).handle_store_event(now, event);
            }
            Event::Store(StoreRequest::PersistPolicy(policy)) => {
                let event = StoreEvent::PolicyPersisted(policy.version());
                self.get_gateway(index).handle_store_event(now, event);
            }
            Event::FlowOpened { flow, transport, .. } => {
                if transport == Transport::Tcp {
                    self.get_edge(index).confirm_connection(now, flow, 0);
                }
                self.flows.insert((index, flow), FlowState::default());
            }
            Event::StreamReadable(flow) => {
                let state = self.flows.get_mut(&(index, flow)).unwrap();
                let edge = &mut self.edges[index - 1];
                let view = edge.peek_stream(flow);
                let (data, is_finished) = (view.slices.concat(), view.finished);
                assert!((state.read_bytes..).map(get_stream_byte).zip(&data).all(|(a, b)| a == *b));
                state.read_bytes += data.len() as u64;
                edge.consume_stream(flow, data.len());
                edge.confirm_delivery(now, flow, state.read_bytes, is_finished);
                if is_finished && !std::mem::replace(&mut state.is_finished, true) {
                    edge.finish_stream(now, flow);
                }
            }
            Event::Datagram { flow, datagram_id, deadline, .. } => {
                assert!(now <= deadline);
                self.flows.get_mut(&(index, flow)).unwrap().datagram_count += 1;
                self.get_edge(index).confirm_datagram(now, datagram_id, DatagramOutcome::Delivered);
            }
            Event::FlowClosed(record) => {
                self.flows.get_mut(&(index, record.flow)).unwrap().end = record.end
            }
            Event::UplinksChanged(change) if index == SHOP => {
                let parse_delay = |name: String| Duration::from_millis(name[2..].parse().unwrap());
                self.uplink_delays =
                    change.sockets.map(|it| Some(it?.interface.map_or(LINK_DELAY, parse_delay)));
            }
            Event::PolicyAcknowledged(version) => {
                _ = self.acknowledged_versions.insert(index, version)
            }
            Event::PacketUndelivered { quote } => self.undelivered_packets.push((index, quote)),
            Event::DatagramFlowNeeded(request) => {
                let flow = self.get_edge(index).open_flow(now, request).unwrap();
                self.flows.insert((index, flow), FlowState::default());
            }
            Event::IpPacket { packet, .. } => self.routed_packets.push((index, packet.to_vec())),
            _ => {}
        }
    }
}

pub(crate) fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

pub(crate) fn get_address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8 + 1], 4500 + index as u16).into()
}

fn get_stream_byte(offset: u64) -> u8 {
    (offset % 251) as u8
}
