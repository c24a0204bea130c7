//! Four gateways, their store, and a network with a fixed delay.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nestgate_node::*;
use nestgate_policy::*;
use nestgate_wire::{Class, LinkKind, PolicyVersion, SecretKey, Timestamp, Transport};

/// The shop, the connector and two hubs, in this order.
pub const GATEWAY_COUNT: usize = 4;
/// A device of the shop, and an application of the connector.
pub const EDGE_ADDRESSES: [[u8; 4]; 2] = [[10, 0, 0, 2], [172, 16, 0, 2]];
/// The one-way delay, and the step of the clock.
const DELAY: Duration = Duration::from_millis(5);
/// A gateway that yields more events or batches than this in one step is in an endless loop.
const MAX_OUTPUT_COUNT: usize = 100_000;

static DEPLOYMENT: LazyLock<Deployment> = LazyLock::new(Deployment::new);

struct Deployment {
    hubs: Vec<HubEntry>,
    policies: [SignedPolicy; 2],
    policy_key: VerifyingKey,
    roster: Arc<Roster>,
}

pub struct Network {
    pub now: Timestamp,
    pub edges: [Box<dyn Edge>; 2],
    /// The index in `edges`, the handle and the transport of each end of a flow.
    pub flows: Vec<(usize, FlowHandle, Transport)>,
    /// Whether a gateway's packets are lost.
    pub is_lossy: [bool; GATEWAY_COUNT],
    hubs: [Hub; 2],
    policy_index: usize,
    start_count: u8,
    in_flight: Vec<Packet>,
    recent: VecDeque<Packet>,
    delivered_bytes: std::collections::BTreeMap<(usize, FlowHandle), u64>,
}

#[derive(Clone)]
struct Packet {
    source: SocketAddr,
    destination: SocketAddr,
    bytes: Vec<u8>,
}

impl Network {
    pub fn new() -> Self {
        let now = Timestamp::from_nanos(1_000_000_000);
        let mut network = Self {
            now,
            edges: [0, 1].map(|index| create_edge(now, index, 0)),
            flows: Vec::new(),
            is_lossy: [false; GATEWAY_COUNT],
            hubs: [2, 3]
                .map(|index| Hub::new(now, HubSettings { gateway: create_settings(index, 0) })),
            policy_index: 0,
            start_count: 0,
            in_flight: Vec::new(),
            recent: VecDeque::new(),
            delivered_bytes: Default::default(),
        };
        (0..GATEWAY_COUNT).for_each(|index| network.send_roster(index));
        network
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += DELAY;
            let now = self.now;
            for mut packet in std::mem::take(&mut self.in_flight) {
                if let Some((index, socket)) = find_owner(packet.destination) {
                    let packet = nestgate_node::ReceivedPacket::new(now, socket, packet.source, &mut packet.bytes);
                    self.get_gateway(index).handle_packet(now, packet);
                }
            }
            (0..GATEWAY_COUNT).for_each(|index| self.run_gateway(index));
        }
        let now = self.now;
        (0..GATEWAY_COUNT).for_each(|index| drop(self.get_gateway(index).get_status(now)));
    }

    pub fn find_flow(&mut self, selector: u8) -> Option<(&mut dyn Edge, FlowHandle, Transport)> {
        let (side, flow, transport) =
            self.flows[usize::from(selector).checked_rem(self.flows.len())?];
        Some((&mut *self.edges[side], flow, transport))
    }

    pub fn inject_packet(&mut self, index: usize, bytes: Vec<u8>) {
        let source = get_address(GATEWAY_COUNT, 0);
        self.in_flight.push(Packet { source, destination: get_address(index, 0), bytes });
    }

    /// Sends an earlier packet again, with one byte changed if `change` has a position and a mask.
    pub fn replay_packet(&mut self, age: usize, change: Option<(u8, u8)>) {
        let Some(mut packet) = self.recent.get(age).cloned() else { return };
        if let Some((position, mask)) = change {
            let index = usize::from(position) % packet.bytes.len();
            packet.bytes[index] ^= mask;
        }
        self.in_flight.push(packet);
    }

    pub fn restart_gateway(&mut self, index: usize) {
        self.start_count += 1;
        if let Some(edge) = self.edges.get_mut(index) {
            *edge = create_edge(self.now, index, self.start_count);
            self.flows.retain(|flow| flow.0 != index);
            self.delivered_bytes.retain(|key, _| key.0 != index);
        } else {
            let gateway = create_settings(index, self.start_count);
            self.hubs[index - 2] = Hub::new(self.now, HubSettings { gateway });
        }
        self.send_roster(index);
    }

    pub fn push_policy(&mut self) {
        self.policy_index = 1;
        let now = self.now;
        for index in 1..GATEWAY_COUNT {
            let event = StoreEvent::PolicyChanged(DEPLOYMENT.policies[1].clone());
            self.get_gateway(index).handle_store_event(now, event);
        }
    }

    fn send_roster(&mut self, index: usize) {
        let now = self.now;
        if index > 0 {
            self.get_gateway(index)
                .handle_store_event(now, StoreEvent::RosterChanged(DEPLOYMENT.roster.clone()));
        }
    }

    fn get_gateway(&mut self, index: usize) -> &mut dyn Gateway {
        match index {
            0 | 1 => &mut *self.edges[index],
            _ => &mut self.hubs[index - 2],
        }
    }

    fn run_gateway(&mut self, index: usize) {
        let now = self.now;
        for _ in 0..MAX_OUTPUT_COUNT {
            let gateway = self.get_gateway(index);
            gateway.advance(now);
            let mut buffer = Vec::new();
            if let Some(event) = gateway.poll_event() {
                self.handle_event(index, event);
            } else if let Some(transmit) = gateway.poll_transmit(now, &mut buffer) {
                let (source, destination) =
                    (get_address(index, transmit.socket), transmit.destination);
                for bytes in buffer.chunks(transmit.segment_size) {
                    let packet = Packet { source, destination, bytes: bytes.to_vec() };
                    self.in_flight.extend((!self.is_lossy[index]).then(|| packet.clone()));
                    self.recent.push_front(packet);
                }
                self.recent.truncate(256);
            } else {
                return;
            }
        }
        panic!("gateway {index} yields output without end");
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let now = self.now;
        match event {
            Event::FlowOpened { flow, transport, .. } => self.flows.push((index, flow, transport)),
            Event::StreamReadable(flow) => {
                let edge = &mut self.edges[index];
                let view = edge.peek_stream(flow);
                let (length, finished) =
                    (view.get_length(), view.finished);
                edge.consume_stream(flow, length);
                let offset = self.delivered_bytes.entry((index, flow)).or_default();
                *offset += length as u64;
                edge.confirm_delivery(now, flow, *offset, finished);
            }
            Event::Datagram { datagram_id, .. } => {
                self.edges[index].confirm_datagram(now, datagram_id, DatagramOutcome::Delivered);
            }
            Event::Store(StoreRequest::ReadPolicy { request_id }) => {
                let policy = DEPLOYMENT.policies[self.policy_index].clone();
                self.get_gateway(index)
                    .handle_store_event(now, StoreEvent::PolicyRead { request_id, policy });
            }
            Event::Store(StoreRequest::PersistPolicy(policy)) => {
                self.get_gateway(index)
                    .handle_store_event(now, StoreEvent::PolicyPersisted(policy.version()));
            }
            _ => {}
        }
    }
}

impl Deployment {
    fn new() -> Self {
        let get_key = |index| create_key(index).derive_public_key();
        let hubs = [2, 3].map(|index| HubEntry {
            name: get_name(index),
            site: get_name(index),
            addresses: vec![get_address(index, 0).into()],
            connector_addresses: vec![get_address(index, 0).into()],
            metrics_port: None,
            key: get_key(index),
            workers: 1,
        });
        let parse_prefixes = |text| vec![parse_prefix(text).expect("a valid prefix")];
        let create_rule = |class| {
            let port = 1 + class as u16;
            Rule { ports: vec![PortRange { first: port, last: port }], ..Rule::new(class) }
        };
        let document = PolicyDocument {
            hubs: hubs.to_vec(),
            connectors: vec![ConnectorEntry { name: get_name(1), site: None, key: get_key(1) }],
            services: vec![Service {
                name: "applications".to_owned(),
                connectors: vec![get_name(1)],
                prefixes: parse_prefixes("172.16.0.0/16"),
                ..Service::default()
            }],
            rules: Class::ALL
                .map(create_rule)
                .into_iter()
                .chain([Rule::new(Class::Bulk)])
                .collect(),
            ..PolicyDocument::default()
        };
        let key = SigningKey::from_seed([9; 32]);
        let policies = [1, 2]
            .map(|version| SignedPolicy::sign(&key, PolicyVersion(version), &document.to_toml()));
        policies[0].verify(&key.derive_verifying_key()).expect("a valid policy");
        let prefixes = parse_prefixes("10.0.0.0/24");
        let shop =
            ShopRecord { name: get_name(0), key: get_key(0), group: "all".to_owned(), prefixes };
        let roster = Arc::new(Roster::new(vec![shop]).expect("a valid roster"));
        Self { hubs: document.hubs, policies, policy_key: key.derive_verifying_key(), roster }
    }
}

fn create_edge(now: Timestamp, index: usize, start_count: u8) -> Box<dyn Edge> {
    let gateway = create_settings(index, start_count);
    if index == 1 {
        return Box::new(Connector::new(
            now,
            ConnectorSettings { gateway, worker_index: 0, worker_count: 1 },
        ));
    }
    let create_uplink =
        |kind: LinkKind| UplinkConfig::new(kind.as_str(), kind);
    let uplinks = Vec::from([LinkKind::Fiber, LinkKind::Lte].map(create_uplink)).into();
    Box::new(Shop::new(now, ShopSettings { gateway, hubs: DEPLOYMENT.hubs.clone(), uplinks }))
}

fn create_settings(index: usize, start_count: u8) -> GatewaySettings {
    GatewaySettings {
        name: get_name(index),
        key: create_key(index),
        policy_key: DEPLOYMENT.policy_key,
        stored_policy: None,
        seed: [index as u8 + start_count * GATEWAY_COUNT as u8; 32],
    }
}

fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed([100 + index as u8; 32])
}

fn get_name(index: usize) -> String {
    format!("gateway-{index}")
}

fn get_address(index: usize, socket: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1 + index as u8], 4500 + socket as u16))
}

/// The inverse of [`get_address`].
fn find_owner(address: SocketAddr) -> Option<(usize, usize)> {
    let mut sockets = (0..GATEWAY_COUNT).map(|index| (index, 0)).chain([(0, 1)]);
    sockets.find(|&(index, socket)| get_address(index, socket) == address)
}
