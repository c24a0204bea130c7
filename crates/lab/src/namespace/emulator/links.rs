//! The stages that a packet passes between two interfaces, and their records.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nestgate_wire::{Role, Timestamp};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Outages;
use super::control_stream::ControlStream;
use super::packet::{End, Packet, parse_destination};
use super::transport::NextHop;
use crate::history::{GatewayIndex, HubRecorder, Record};
use crate::leg::LegQueue;
use crate::link::{Arrival, Endpoint, Nat, SharedQueue, UplinkQueue};
use crate::namespace::machines::placement::Placement;
use crate::namespace::network::get_link_gateway;
use crate::namespace::os::clock::ReferenceClock;
use crate::namespace::shard_map::ShardMap;
use crate::namespace::{RecordSender, lock};
use crate::scenario::{Direction, Plan, UplinkPlan, convert_millis, derive_seed};
use crate::topology::{AddressOwner, find_address_owner, get_uplink_address};
use crate::workload::contains_marker;

/// A packet may wait for others to the same machine for a third of the delay that hides its transfer.
const DELAY_PER_BATCH_INTERVAL: u32 = 3;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(3);

/// A step on a packet's route. A packet from a shop takes them in this order, and a packet to a
/// shop takes the first three in reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Uplink,
    Upstream,
    Hub,
    /// The link between a hub and a connector or another hub.
    Datacenter,
    Delivery,
}

/// The ends of a packet's route.
#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub(super) source: AddressOwner,
    pub(super) destination: AddressOwner,
    access: Option<Access>,
}

/// The parts of a route between a shop and a hub.
#[derive(Clone, Copy, Debug)]
struct Access {
    shop: usize,
    uplink: usize,
    upstream: Option<usize>,
    hub: usize,
    direction: Direction,
}

/// A packet on its way to a stage.
#[derive(Clone, Debug)]
pub(super) struct Transit {
    pub(super) packet: Packet,
    pub(super) route: Route,
    pub(super) stage: Stage,
}

/// What all shards share. Arrays are indexed by `Direction as usize`.
pub(super) struct SharedLinks {
    plan: Arc<Plan>,
    placement: Placement,
    clock: ReferenceClock,
    /// The least one-way delays of an uplink, and between a hub and a connector. They hide the time
    /// that a packet takes to another machine.
    uplink_delay: Duration,
    application_delay: Duration,
    nats: Vec<Option<Arc<Mutex<Nat>>>>,
    upstreams: Vec<[Mutex<SharedQueue>; 2]>,
    hubs: Vec<[Mutex<SharedQueue>; 2]>,
    pub(super) hub_bytes: Vec<AtomicU64>,
    pub(super) connector_bytes: Vec<AtomicU64>,
}

/// One shard's links.
pub(super) struct Links {
    pub(super) clock: ReferenceClock,
    pub(super) outages: Outages,
    shared: Arc<SharedLinks>,
    /// The shard's index. Shard 0 flushes the upstreams' records.
    pub(super) shard: usize,
    shard_map: ShardMap,
    /// The queues that this shard runs, by direction and uplink.
    uplinks: [FxHashMap<usize, Uplink>; 2],
    /// Limits the clear-text records to one per shop and flush.
    clear_text_shops: FxHashSet<usize>,
    /// The legs whose packets this shard gets, by source and destination.
    legs: FxHashMap<[GatewayIndex; 2], LegQueue>,
    pub(super) control_stream: ControlStream,
    hub_recorder: HubRecorder,
    /// Draws the losses of degraded hubs.
    rng: Xoshiro256PlusPlus,
    pub(super) records: Vec<Record>,
    record_sender: Option<RecordSender>,
}

struct Uplink {
    queue: UplinkQueue,
    /// Shared with the other direction, which another shard can run.
    nat: Option<Arc<Mutex<Nat>>>,
}

impl SharedLinks {
    pub(super) fn new(plan: Arc<Plan>, placement: Placement, clock: ReferenceClock) -> Self {
        let create_upstream = |index| {
            Direction::ALL
                .map(|direction| Mutex::new(SharedQueue::for_upstream(&plan, index, direction)))
        };
        let create_nat = |index| Some(Arc::new(Mutex::new(Nat::new(&plan, index)?)));
        let create_hub = |_| Direction::ALL.map(|_| Mutex::new(SharedQueue::for_hub(&plan)));
        let create_counters = |count| (0..count).map(|_| AtomicU64::new(0)).collect();
        let least_delay_ms = (plan.uplinks.iter())
            .map(|UplinkPlan { base_rtt_ms, up_share, .. }| {
                base_rtt_ms.get_minimum() * up_share.get_minimum().min(1.0 - up_share.get_maximum())
            })
            .reduce(f64::min);
        Self {
            uplink_delay: convert_millis(least_delay_ms.unwrap_or(0.0)),
            application_delay: convert_millis(plan.scenario.hubs.app_rtt_ms / 2.0),
            nats: (0..plan.uplinks.len()).map(create_nat).collect(),
            upstreams: (0..plan.upstreams.len()).map(create_upstream).collect(),
            hubs: (0..plan.hub_count).map(create_hub).collect(),
            hub_bytes: create_counters(plan.hub_count),
            connector_bytes: create_counters(plan.connector_count),
            plan,
            placement,
            clock,
        }
    }
}

impl Links {
    pub(super) fn new(
        shared: Arc<SharedLinks>,
        shard: usize,
        shard_map: &ShardMap,
        record_sender: Option<RecordSender>,
    ) -> Self {
        let (plan, placement) = (&shared.plan, &shared.placement);
        let create_uplinks = |direction| {
            let is_own = |index: usize| {
                placement.is_local(GatewayIndex { role: Role::Shop, index })
                    && shard_map.get_shard(index, direction) == shard
            };
            let create_uplink = |index| Uplink {
                queue: UplinkQueue::new(plan, index, direction),
                nat: shared.nats[index].clone(),
            };
            let indices = (0..plan.uplinks.len()).filter(|&index| is_own(plan.uplinks[index].shop));
            indices.map(|index| (index, create_uplink(index))).collect()
        };
        let mut sending_shops = placement.list_local(Role::Shop);
        sending_shops.retain(|&shop| {
            record_sender.is_some() && shard_map.get_shard(shop, Direction::Up) == shard
        });
        Self {
            legs: FxHashMap::default(),
            control_stream: ControlStream::new(
                plan.clone(),
                sending_shops,
                placement.preferred_connectors.clone(),
            ),
            uplinks: Direction::ALL.map(create_uplinks),
            clock: shared.clock,
            outages: Outages::default(),
            shard,
            shard_map: shard_map.clone(),
            clear_text_shops: FxHashSet::default(),
            hub_recorder: HubRecorder::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(derive_seed(plan.scenario.seed, "shard", shard)),
            records: Vec::new(),
            record_sender,
            shared,
        }
    }

    /// Returns the route of a packet that `source` sent, or `None` if it leads nowhere.
    pub(super) fn find_route(&self, source: AddressOwner, packet: &[u8]) -> Option<Route> {
        let plan = &self.shared.plan;
        let destination = find_address_owner(parse_destination(packet)?.into())?;
        let create_access = |shop: usize, socket: usize, hub: usize, direction| {
            let uplink = plan.shops.get(shop)?.uplinks.clone().nth(socket)?;
            let upstream = plan.uplinks[uplink].upstream;
            (hub < plan.hub_count).then_some(Access { shop, uplink, upstream, hub, direction })
        };
        let is_datacenter_node = |owner| match owner {
            AddressOwner::Hub(hub) => hub < plan.hub_count,
            AddressOwner::Connector(connector) => connector < plan.connector_count,
            AddressOwner::Uplink { .. } => false,
        };
        let access = match (source, destination) {
            (AddressOwner::Uplink { shop, socket }, AddressOwner::Hub(hub)) => {
                Some(create_access(shop, socket, hub, Direction::Up)?)
            }
            (AddressOwner::Hub(hub), AddressOwner::Uplink { shop, socket }) => {
                Some(create_access(shop, socket, hub, Direction::Down)?)
            }
            _ if is_datacenter_node(source) && is_datacenter_node(destination) => None,
            _ => return None,
        };
        Some(Route { source, destination, access })
    }

    /// Whether a route has no queue and stays on this machine, so that a GSO batch can pass it whole.
    pub(super) fn can_pass_batch(&self, route: Route) -> bool {
        route.access.is_none()
            && self.shared.plan.scenario.hubs.app_rate_mbit.is_none()
            && self.shared.placement.is_local(get_link_gateway(route.destination))
    }

    /// Records a payload marker in a packet on the uplink `owner`, whether it has a route or not.
    pub(super) fn scan_packet(&mut self, time: Timestamp, owner: AddressOwner, packet: &Packet) {
        if let AddressOwner::Uplink { shop, .. } = owner
            && contains_marker(packet.get_payload())
            && self.clear_text_shops.insert(shop)
        {
            self.records.push(Record::ClearText { time, shop });
        }
    }

    /// Returns the machine that runs a packet's next stage, if it is another one.
    pub(super) fn find_next_hop(&self, transit: &Transit) -> Option<NextHop> {
        let placement = &self.shared.placement;
        let get_machine = |role, index| placement.get_machine(GatewayIndex { role, index });
        let Route { destination, access, .. } = transit.route;
        let machine = match (transit.stage, access) {
            (Stage::Uplink, Some(access)) => get_machine(Role::Shop, access.shop),
            (Stage::Upstream, Some(access)) => placement.get_upstream_machine(access.upstream?),
            (Stage::Hub, Some(access)) => get_machine(Role::Hub, access.hub),
            _ => placement.get_machine(get_link_gateway(destination)),
        };
        // Only an uplink's state belongs to one shard. Other packets share one datagram.
        let SharedLinks { uplink_delay, application_delay, .. } = *self.shared;
        let get_interval =
            |delay: Duration| (delay / DELAY_PER_BATCH_INTERVAL).min(MAX_BATCH_INTERVAL);
        let batch_interval = match access {
            Some(access) if access.upstream.is_some() => get_interval(uplink_delay / 2),
            Some(_) => get_interval(uplink_delay),
            None => get_interval(application_delay),
        };
        (machine != placement.machine).then_some(NextHop { machine, batch_interval })
    }

    /// Returns the shard of this machine that owns the queue of `stage`, if it is another one.
    pub(super) fn find_other_shard(&self, route: Route, stage: Stage) -> Option<usize> {
        let access = route.access.filter(|_| stage == Stage::Uplink)?;
        Some(self.shard_map.get_shard(access.shop, access.direction))
            .filter(|&shard| shard != self.shard)
    }

    /// Returns when to run the stage that a packet reaches at `time`. An upstream's machine gets
    /// half of the uplink's delay for the transfer before it, and half for the one after it.
    pub(super) fn get_run_time(&self, time: Timestamp, transit: &Transit) -> Timestamp {
        let is_remote = self.shared.placement.machine_count > 1 && transit.stage == Stage::Upstream;
        match transit.route.access.filter(|_| is_remote).map(|access| access.direction) {
            Some(Direction::Up) => time - self.shared.uplink_delay / 2,
            Some(Direction::Down) => time + self.shared.uplink_delay / 2,
            None => time,
        }
    }

    /// Passes a packet through its stage at `time`, and advances it to the next stage. Returns
    /// when it arrives there, or `None` if it is lost.
    pub(super) fn pass_stage(&mut self, time: Timestamp, transit: &mut Transit) -> Option<Arrival> {
        let (stage, route) = (transit.stage, transit.route);
        transit.stage = route.get_next_stage(stage);
        let packet = &mut transit.packet;
        let (length, ecn) = (packet.get_wire_length(), packet.get_ecn());
        let mut arrival = match (stage, route.access) {
            (Stage::Uplink, Some(access)) => self.pass_uplink(time, access, route, packet)?,
            (Stage::Upstream, Some(access)) => {
                let upstream = &self.shared.upstreams[access.upstream?][access.direction as usize];
                let result = lock(upstream).offer(time, access.uplink, length, ecn).result;
                if result.is_err()
                    && let Some(uplink) = self.find_uplink(access)
                {
                    uplink.queue.record_loss(time);
                }
                result.ok()?
            }
            _ if self.drops_packet(route, length) => return None,
            (Stage::Hub, Some(Access { hub, shop, direction, .. })) => {
                self.hub_recorder.record_packet(time, hub, shop, length);
                self.shared.hub_bytes[hub].fetch_add(length as u64, Ordering::Relaxed);
                lock(&self.shared.hubs[hub][direction as usize])
                    .offer(time, 0, length, ecn)
                    .result
                    .ok()?
            }
            _ => {
                let time = self.pass_datacenter(time, route, length)?;
                Arrival { time, ecn, is_duplicated: false }
            }
        };
        if matches!(stage, Stage::Uplink | Stage::Datacenter) {
            let ends = [route.source, route.destination].map(get_link_gateway);
            arrival.time = arrival.time.max(self.shared.plan.noise.get_arrival_time(ends, time));
        }
        if let (Stage::Uplink, Some(Access { shop, hub, .. })) = (stage, route.access) {
            arrival.time += self.shared.plan.get_site_delay(shop, hub);
        }
        packet.set_ecn(arrival.ecn);
        Some(arrival)
    }

    /// Applies the NAT to a packet that has arrived. Returns whether its node receives it.
    pub(super) fn accept_delivery(&mut self, time: Timestamp, transit: &mut Transit) -> bool {
        let Transit { packet, route, .. } = transit;
        if self.is_disconnected(route.destination) {
            return false;
        }
        let access = route.access.filter(|access| access.direction == Direction::Down);
        let uplink = access.and_then(|access| self.find_uplink(access));
        let Some(Uplink { nat: Some(nat), queue }) = uplink else { return true };
        if let (true, AddressOwner::Uplink { shop, socket }) =
            (packet.is_later_fragment(), route.destination)
        {
            // It has no port to look up, and is useless unless the first fragment passed.
            packet.set_endpoint(
                End::Destination,
                SocketAddrV4::new(get_uplink_address(shop, socket), 0),
            );
            return true;
        }
        let [remote, public] = get_endpoints(packet);
        let Some(SocketAddr::V4(local)) = lock(nat).translate_inbound(time, remote, public) else {
            queue.record_loss(time);
            return false;
        };
        packet.set_endpoint(End::Destination, local);
        true
    }

    pub(super) fn is_disconnected(&self, owner: AddressOwner) -> bool {
        self.outages.disconnected.contains(&get_link_gateway(owner))
    }

    /// Sends the records of the time before `until`, and those in `records`.
    pub(super) fn flush_records(&mut self, until: Timestamp) {
        let mut records = std::mem::take(&mut self.records);
        self.clear_text_shops.clear();
        let uplinks = self.uplinks.iter_mut().flat_map(FxHashMap::values_mut);
        records.extend(uplinks.map(|uplink| uplink.queue.flush_record(until)));
        let placement = &self.shared.placement;
        for (index, upstream) in self.shared.upstreams.iter().enumerate() {
            if self.shard == 0 && placement.get_upstream_machine(index) == placement.machine {
                records.extend(upstream.iter().filter_map(|queue| lock(queue).flush_record(until)));
            }
        }
        records.extend(self.hub_recorder.flush());
        if let Some(sender) = &self.record_sender {
            _ = sender.send(records);
        }
    }

    fn find_uplink(&mut self, access: Access) -> Option<&mut Uplink> {
        self.uplinks[access.direction as usize].get_mut(&access.uplink)
    }

    fn pass_uplink(
        &mut self,
        time: Timestamp,
        access: Access,
        route: Route,
        packet: &mut Packet,
    ) -> Option<Arrival> {
        if access.direction == Direction::Down {
            self.scan_packet(time, route.destination, packet);
        } else {
            self.control_stream.record_packet(access.shop, access.hub, packet.get_wire_length());
        }
        let uplink = self.find_uplink(access)?;
        if let (Some(nat), Direction::Up) = (&uplink.nat, access.direction) {
            let [local, remote] = get_endpoints(packet);
            if lock(nat).is_blackholed(time, local, remote) {
                uplink.queue.record_loss(time);
                return None;
            }
            if let SocketAddr::V4(public) = lock(nat).translate_outbound(time, local, remote) {
                packet.set_endpoint(End::Source, public);
            }
        }
        uplink.queue.offer(time, packet.as_bytes().len(), packet.get_ecn()).result.ok()
    }

    /// Counts a packet between two data-centre nodes, and returns when it arrives.
    fn pass_datacenter(
        &mut self,
        time: Timestamp,
        route: Route,
        length: usize,
    ) -> Option<Timestamp> {
        let plan = &self.shared.plan;
        let hubs = &plan.scenario.hubs;
        let rtt_ms = match (route.source, route.destination) {
            (AddressOwner::Connector(connector), _) | (_, AddressOwner::Connector(connector)) => {
                self.shared.connector_bytes[connector].fetch_add(length as u64, Ordering::Relaxed);
                let ends = [route.source, route.destination].map(get_link_gateway);
                let leg =
                    self.legs.entry(ends).or_insert_with(|| LegQueue::new(plan, ends[0], ends[1]));
                return leg.offer_packet(time, length);
            }
            (AddressOwner::Hub(first), AddressOwner::Hub(second))
                if hubs.sites > 1 && plan.get_hub_site(first) == plan.get_hub_site(second) =>
            {
                0.0
            }
            (AddressOwner::Hub(first), AddressOwner::Hub(second))
                if !plan.scenario.sites.is_empty() =>
            {
                plan.get_leg_rtt_ms([(Role::Hub, first), (Role::Hub, second)])
            }
            _ => hubs.peer_rtt_ms,
        };
        Some(time + convert_millis(rtt_ms / 2.0))
    }

    fn drops_packet(&mut self, route: Route, length: usize) -> bool {
        let to_endpoint = |owner| match owner {
            AddressOwner::Uplink { shop, socket } => Endpoint::Uplink { shop, socket },
            AddressOwner::Hub(hub) => Endpoint::Hub(hub),
            AddressOwner::Connector(index) => Endpoint::Connector(index),
        };
        self.is_disconnected(route.destination)
            || self.outages.cuts.drops_packet(
                to_endpoint(route.source),
                to_endpoint(route.destination),
                length,
                &mut self.rng,
            )
    }
}

impl Route {
    pub(super) fn get_first_stage(&self) -> Stage {
        match self.access.map(|access| access.direction) {
            Some(Direction::Up) => Stage::Uplink,
            Some(Direction::Down) => Stage::Hub,
            None => Stage::Datacenter,
        }
    }

    fn get_next_stage(&self, stage: Stage) -> Stage {
        let Some(Access { direction, upstream, .. }) = self.access else { return Stage::Delivery };
        let last_stage = [Stage::Hub, Stage::Uplink][direction as usize];
        match stage {
            _ if stage == last_stage => Stage::Delivery,
            Stage::Uplink | Stage::Hub if upstream.is_some() => Stage::Upstream,
            _ => last_stage,
        }
    }
}

fn get_endpoints(packet: &Packet) -> [SocketAddr; 2] {
    [End::Source, End::Destination].map(|end| packet.get_endpoint(end).into())
}
