//! Carries packets between nodes through the link model.

use std::net::SocketAddr;
use std::time::Duration;

use nestgate_wire::{Role, Timestamp};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use super::node::{Environment, Input};
use super::process::ProcessInput;
use super::queue::TimeQueue;
use crate::history::{GatewayIndex, HubRecorder, Record};
use crate::leg::LegQueue;
use crate::link::{Endpoint, Nat, SharedQueue, UDP_OVERHEAD_BYTES, UplinkQueue};
use crate::scenario::{Direction, Plan, derive_seed};
use crate::topology::{self, AddressOwner, HUB_PORT};
use crate::workload::contains_marker;

/// Linux sends a burst of this many ICMP errors to one host, then one per [`ICMP_INTERVAL`].
const ICMP_BURST: u32 = 6;
const ICMP_INTERVAL: Duration = Duration::from_secs(1);

/// A UDP datagram.
#[derive(Clone)]
pub(crate) struct Packet {
    pub(crate) source: SocketAddr,
    pub(crate) destination: SocketAddr,
    pub(crate) payload: Vec<u8>,
}

impl Packet {
    fn get_ip_size(&self) -> usize {
        self.payload.len() + UDP_OVERHEAD_BYTES
    }
}

/// A packet between the shop and the hub at the ends of an uplink.
pub(super) struct AccessPacket {
    /// The index in the plan's uplinks.
    pub(super) uplink: usize,
    pub(super) hub: usize,
    pub(super) packet: Packet,
}

/// What a node has produced for the engine.
#[derive(Default)]
pub(super) struct Outbox {
    /// Packets that leave a shop's uplink or a hub's rate cap, with their times.
    pub(super) access_packets: Vec<(Timestamp, AccessPacket)>,
    /// Input for hubs and connectors from one another.
    pub(super) datacenter_inputs: Vec<(Timestamp, GatewayIndex, Input)>,
    pub(super) policy_reads: Vec<u64>,
    pub(super) records: Vec<Record>,
}

/// One uplink of a shop.
pub(super) struct Uplink {
    pub(super) queues: [UplinkQueue; 2],
    nat: Option<Nat>,
    /// How often the shop has asked for a new source port.
    pub(super) rebind_count: u16,
}

/// The network interfaces of one node.
pub(super) struct Interfaces {
    gateway: GatewayIndex,
    /// The UDP port of the running process.
    pub(super) port: u16,
    /// The bytes that fault targets are chosen by: a hub's with shops, a connector's with hubs.
    pub(super) total_bytes: u64,
    pub(super) uplinks: Vec<Uplink>,
    /// Packets that have not entered a shop's downlinks yet, with their socket and hub indices.
    pub(super) downlink_offers: TimeQueue<(usize, usize, Packet)>,
    rate_caps: Vec<SharedQueue>,
    /// The legs from this node, by destination.
    legs: FxHashMap<GatewayIndex, LegQueue>,
    hub_recorder: HubRecorder,
    /// Draws the losses of degraded hubs.
    rng: Xoshiro256PlusPlus,
    /// Per remote address, when the ICMP rate limiter will be full again.
    icmp_refill_times: FxHashMap<SocketAddr, Timestamp>,
}

impl Interfaces {
    pub(super) fn new(plan: &Plan, gateway: GatewayIndex) -> Self {
        let uplinks = if gateway.role == Role::Shop {
            plan.shops[gateway.index].uplinks.clone()
        } else {
            0..0
        };
        let uplinks = uplinks.map(|index| Uplink {
            queues: Direction::ALL.map(|direction| UplinkQueue::new(plan, index, direction)),
            nat: Nat::new(plan, index),
            rebind_count: 0,
        });
        let rate_caps = Direction::ALL.iter().filter(|_| gateway.role == Role::Hub);
        Self {
            gateway,
            port: HUB_PORT,
            total_bytes: 0,
            uplinks: uplinks.collect(),
            downlink_offers: TimeQueue::default(),
            rate_caps: rate_caps.map(|_| SharedQueue::for_hub(plan)).collect(),
            legs: FxHashMap::default(),
            hub_recorder: HubRecorder::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(derive_seed(
                plan.scenario.seed,
                gateway.role.as_str(),
                gateway.index,
            )),
            icmp_refill_times: FxHashMap::default(),
        }
    }

    /// The UDP port of the tunnel socket with index `socket`.
    pub(super) fn get_port(&self, socket: usize) -> u16 {
        self.compute_port(self.uplinks.get(socket).map_or(0, |uplink| uplink.rebind_count))
    }

    /// Whether `port` is the present or the previous one of the socket with index `socket`.
    pub(super) fn has_port(&self, socket: usize, port: u16) -> bool {
        let count = self.uplinks.get(socket).map_or(0, |uplink| uplink.rebind_count);
        [count, count.saturating_sub(1)].map(|count| self.compute_port(count)).contains(&port)
    }

    fn compute_port(&self, rebind_count: u16) -> u16 {
        self.port ^ ((rebind_count % 128) << 8)
    }

    /// Sends one packet from the tunnel socket with index `socket`.
    pub(super) fn send(
        &mut self,
        environment: &Environment,
        now: Timestamp,
        (socket, destination): (usize, SocketAddr),
        payload: &[u8],
        outbox: &mut Outbox,
    ) {
        let plan = &environment.deployment.plan;
        let index = self.gateway.index;
        let size = payload.len() + UDP_OVERHEAD_BYTES;
        let port = self.get_port(socket);
        let create_packet = |address| Packet {
            source: SocketAddr::from((address, port)),
            destination,
            payload: payload.to_vec(),
        };
        let owner = topology::find_address_owner(destination.ip());
        if matches!(owner, Some(AddressOwner::Uplink { .. })) || self.gateway.role == Role::Shop {
            let shop =
                if let Some(AddressOwner::Uplink { shop, .. }) = owner { shop } else { index };
            if contains_marker(payload) {
                outbox.records.push(Record::ClearText { time: now, shop });
            }
        }
        match (self.gateway.role, owner) {
            (Role::Shop, Some(AddressOwner::Hub(hub))) => {
                let mut packet = create_packet(topology::get_uplink_address(index, socket));
                let link = &mut self.uplinks[socket];
                if let Some(nat) = &mut link.nat {
                    if nat.is_blackholed(now, packet.source, destination) {
                        return link.queues[Direction::Up as usize].record_loss(now);
                    }
                    packet.source = nat.translate_outbound(now, packet.source, destination);
                }
                let Ok(arrival) = link.queues[Direction::Up as usize].offer(now, size, 0).result
                else {
                    return;
                };
                let uplink = plan.shops[index].uplinks.start + socket;
                let ends = [self.gateway, GatewayIndex { role: Role::Hub, index: hub }];
                let time = arrival.time.max(plan.noise.get_arrival_time(ends, now))
                    + plan.get_site_delay(index, hub);
                for packet in std::iter::repeat_n(packet, 1 + usize::from(arrival.is_duplicated)) {
                    outbox.access_packets.push((time, AccessPacket { uplink, hub, packet }));
                }
            }
            (Role::Hub, Some(AddressOwner::Uplink { shop, socket })) => {
                if let Some(time) =
                    self.pass_rate_cap(environment, now, Direction::Down, (shop, socket), size)
                {
                    let uplink = plan.shops[shop].uplinks.start + socket;
                    let packet = create_packet(topology::get_hub_address(index));
                    outbox.access_packets.push((time, AccessPacket { uplink, hub: index, packet }));
                }
            }
            (Role::Hub, Some(AddressOwner::Connector(_))) => {
                let input =
                    Input::Datacenter(create_packet(topology::get_hub_inner_address(index)));
                self.send_in_datacenter(environment, now, destination, input, outbox);
            }
            (Role::Connector, Some(AddressOwner::Hub(_) | AddressOwner::Connector(_))) => {
                self.total_bytes += size as u64;
                let input =
                    Input::Datacenter(create_packet(topology::get_connector_address(index)));
                self.send_in_datacenter(environment, now, destination, input, outbox);
            }
            _ => tracing::warn!(%destination, "the simulated network has no route"),
        }
    }

    /// Answers a packet from a hub or a connector that reached a closed port.
    pub(super) fn send_port_unreachable(
        &mut self,
        environment: &Environment,
        now: Timestamp,
        packet: &Packet,
        outbox: &mut Outbox,
    ) {
        let refill_time = self.icmp_refill_times.entry(packet.source).or_default();
        if *refill_time - now <= ICMP_INTERVAL * (ICMP_BURST - 1) {
            *refill_time = now.max(*refill_time) + ICMP_INTERVAL;
            let input = Input::Process(ProcessInput::PortUnreachable(packet.destination));
            self.send_in_datacenter(environment, now, packet.source, input, outbox);
        }
    }

    /// Offers a packet between a hub and `shop` to the hub's cuts and rate cap, and returns when it
    /// has passed them.
    pub(super) fn pass_rate_cap(
        &mut self,
        environment: &Environment,
        now: Timestamp,
        direction: Direction,
        (shop, socket): (usize, usize),
        size: usize,
    ) -> Option<Timestamp> {
        let mut route = [Endpoint::Uplink { shop, socket }, Endpoint::Hub(self.gateway.index)];
        route.rotate_left(direction as usize);
        if environment.cuts.drops_packet(route[0], route[1], size, &mut self.rng) {
            return None;
        }
        let arrival = self.rate_caps[direction as usize].offer(now, 0, size, 0).result.ok()?;
        self.total_bytes += size as u64;
        self.hub_recorder.record_packet(now, self.gateway.index, shop, size);
        Some(arrival.time)
    }

    /// Passes the packets that were offered before `end` through a shop's downlinks.
    pub(super) fn run_downlinks(
        &mut self,
        plan: &Plan,
        end: Timestamp,
        inbox: &mut TimeQueue<Input>,
    ) {
        while let Some((time, (socket, hub, packet))) = self.downlink_offers.pop_before(end) {
            let queue = &mut self.uplinks[socket].queues[Direction::Down as usize];
            let Ok(arrival) = queue.offer(time, packet.get_ip_size(), 0).result else { continue };
            let ends = [GatewayIndex { role: Role::Hub, index: hub }, self.gateway];
            let time = arrival.time.max(plan.noise.get_arrival_time(ends, time))
                + plan.get_site_delay(self.gateway.index, hub);
            for packet in std::iter::repeat_n(packet, 1 + usize::from(arrival.is_duplicated)) {
                inbox.push(time, Input::Downlink { socket, packet });
            }
        }
    }

    /// Reverses a shop's NAT. Returns `None` if it has no mapping for the packet.
    pub(super) fn translate_inbound(
        &mut self,
        now: Timestamp,
        socket: usize,
        mut packet: Packet,
    ) -> Option<Packet> {
        let link = &mut self.uplinks[socket];
        let Some(nat) = &mut link.nat else { return Some(packet) };
        let Some(local) = nat.translate_inbound(now, packet.source, packet.destination) else {
            link.queues[Direction::Down as usize].record_loss(now);
            return None;
        };
        packet.destination = local;
        Some(packet)
    }

    pub(super) fn flush_records(&mut self, until: Timestamp, records: &mut Vec<Record>) {
        let queues = self.uplinks.iter_mut().flat_map(|uplink| &mut uplink.queues);
        records.extend(queues.map(|queue| queue.flush_record(until)));
        records.extend(self.hub_recorder.flush());
    }

    fn send_in_datacenter(
        &mut self,
        environment: &Environment,
        now: Timestamp,
        destination: SocketAddr,
        input: Input,
        outbox: &mut Outbox,
    ) {
        let target = match topology::find_address_owner(destination.ip()) {
            Some(AddressOwner::Hub(index)) => GatewayIndex { role: Role::Hub, index },
            Some(AddressOwner::Connector(index)) => GatewayIndex { role: Role::Connector, index },
            _ => return,
        };
        let size = if let Input::Datacenter(packet) = &input { packet.get_ip_size() } else { 0 };
        let create_leg = || LegQueue::new(&environment.deployment.plan, self.gateway, target);
        if environment.cuts.is_rejected(get_endpoint(self.gateway), get_endpoint(target)) {
            let error = Input::Process(ProcessInput::PortUnreachable(destination));
            outbox.datacenter_inputs.push((
                now + environment.datacenter_delay,
                self.gateway,
                error,
            ));
        }
        let [source, destination] = [self.gateway, target].map(get_endpoint);
        if !environment.cuts.drops_packet(source, destination, size, &mut self.rng)
            && let Some(time) =
                self.legs.entry(target).or_insert_with(create_leg).offer_packet(now, size)
        {
            let noise = &environment.deployment.plan.noise;
            let time = time.max(noise.get_arrival_time([self.gateway, target], now));
            outbox.datacenter_inputs.push((
                time.max(now + environment.datacenter_delay),
                target,
                input,
            ));
        }
    }
}

pub(super) fn get_endpoint(gateway: GatewayIndex) -> Endpoint {
    match gateway.role {
        Role::Shop => Endpoint::Uplink { shop: gateway.index, socket: 0 },
        Role::Hub => Endpoint::Hub(gateway.index),
        Role::Connector => Endpoint::Connector(gateway.index),
    }
}

/// One direction of an upstream, with the packets that have not reached it yet.
pub(super) struct UpstreamStage {
    pub(super) direction: Direction,
    pub(super) queue: SharedQueue,
    pub(super) arrivals: TimeQueue<AccessPacket>,
}

impl UpstreamStage {
    /// Offers the next packet that arrives before `end`. Its time is `None` if it is dropped.
    pub(super) fn offer_next(
        &mut self,
        end: Timestamp,
    ) -> Option<(Option<Timestamp>, AccessPacket)> {
        let (time, access) = self.arrivals.pop_before(end)?;
        let result = self.queue.offer(time, access.uplink, access.packet.get_ip_size(), 0).result;
        Some((result.ok().map(|arrival| arrival.time), access))
    }
}
