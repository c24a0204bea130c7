//! Advances all nodes through virtual time, in parallel and deterministically.
//!
//! Time advances in windows no longer than the shortest one-way delay of any uplink, so nothing
//! that a shop or a hub sends can reach the other in the same window. Packets change hands between
//! windows in a fixed order, so the number of threads has no effect on the result.

use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::{Role, Timestamp};
use rayon::prelude::*;

use super::deployment::Deployment;
use super::fault::FaultInjector;
use super::lookahead::{MAX_WINDOW, ShopSchedule};
use super::network::{AccessPacket, UpstreamStage};
use super::node::{Environment, Input, Node};
use super::queue::TimeQueue;
use super::store::Store;
use super::trace::StatusTrace;
use super::window::WindowRunner;
use super::{RecordSink, SimOptions};
use crate::history::GatewayIndex;
use crate::link::{HubCuts, SharedQueue};
use crate::scenario::{Direction, Disk, Plan, convert_millis};

/// The delay between a hub and a connector if `app_rtt_ms` is 0.
const MIN_DATACENTER_DELAY: Duration = Duration::from_micros(1);
/// The time between samples of the byte counters that select fault targets.
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two deliveries of records to the sink.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Engine {
    world: World,
    faults: FaultInjector,
    trace: Option<StatusTrace>,
    /// Indexed by `2 * upstream + direction`.
    upstreams: Vec<UpstreamStage>,
    schedule: ShopSchedule,
    runner: WindowRunner,
}

/// Everything that a fault can change.
pub(super) struct World {
    pub(super) plan: Arc<Plan>,
    pub(super) environment: Environment,
    pub(super) store: Store,
    pub(super) shops: Vec<Node>,
    /// The hubs, then the connectors.
    pub(super) datacenter: Vec<Node>,
}

/// What the engine does at fixed times, when all nodes have reached them.
#[derive(Clone, Copy)]
enum Task {
    SampleCounters,
    SampleStatus(Duration),
    Flush,
}

impl Engine {
    pub(super) fn new(plan: Arc<Plan>, options: &SimOptions) -> anyhow::Result<Self> {
        let app_delay = convert_millis(plan.scenario.hubs.app_rtt_ms / 2.0);
        let environment = Environment {
            deployment: Deployment::new(plan.clone(), options.stack)?,
            cuts: HubCuts::default(),
            datacenter_delay: app_delay.max(MIN_DATACENTER_DELAY),
        };
        let create_nodes = |role, count| -> Vec<Node> {
            let indices = (0..count).into_par_iter();
            indices.map(|index| Node::new(&environment, GatewayIndex { role, index })).collect()
        };
        let shops = create_nodes(Role::Shop, plan.shops.len());
        let mut datacenter = create_nodes(Role::Hub, plan.hub_count);
        datacenter.extend(create_nodes(Role::Connector, plan.connector_count));
        let upstreams = (0..plan.upstreams.len()).flat_map(|upstream| {
            Direction::ALL.map(|direction| UpstreamStage {
                direction,
                queue: SharedQueue::for_upstream(&plan, upstream, direction),
                arrivals: TimeQueue::default(),
            })
        });
        Ok(Self {
            faults: FaultInjector::new(&plan),
            trace: options
                .trace
                .as_ref()
                .map(|trace| StatusTrace::create(&plan, trace))
                .transpose()?,
            upstreams: upstreams.collect(),
            schedule: ShopSchedule::new(&plan),
            runner: WindowRunner::default(),
            world: World {
                store: Store::new(&environment, options.store),
                plan,
                environment,
                shops,
                datacenter,
            },
        })
    }

    pub(super) fn run(
        mut self,
        sink: &mut RecordSink<'_>,
        report_progress: &dyn Fn(f64),
    ) -> anyhow::Result<()> {
        let plan = self.world.plan.clone();
        let mut tasks = TimeQueue::default();
        tasks.push(Timestamp::ZERO + FLUSH_INTERVAL, Task::Flush);
        tasks.push(plan.to_timestamp(0.0), Task::SampleCounters);
        tasks.push(plan.get_stop_time(), Task::SampleCounters);
        if let Some(trace) = &self.trace {
            tasks.push(Timestamp::ZERO, Task::SampleStatus(trace.interval));
        }
        let (mut now, mut rate_sample_time) = (Timestamp::ZERO, Timestamp::ZERO);
        let mut deadline = plan.get_drain_deadline();
        let mut idle_deadline = Timestamp::MAX;
        loop {
            let just_after_now = now + Duration::from_nanos(1);
            while let Some((_, (index, is_start))) = self.faults.schedule.pop_before(just_after_now)
            {
                if is_start {
                    sink(self.faults.start(&mut self.world, now, index))?;
                } else {
                    self.faults.stop(&mut self.world, now, index);
                }
            }
            while let Some((_, task)) = tasks.pop_before(just_after_now) {
                if let Some(interval) = self.run_task(now, task, sink)? {
                    tasks.push(now + interval, task);
                }
                if matches!(task, Task::Flush) {
                    report_progress(plan.scenario.run.to_seconds(now));
                }
            }
            if now == rate_sample_time {
                rate_sample_time += RATE_SAMPLE_INTERVAL;
                self.faults.sample_rates(&self.world, now);
                if now > plan.get_stop_time() && self.world.are_applications_idle() {
                    // The last acknowledgements still have to reach the flow logs.
                    idle_deadline = idle_deadline.min(now + FLUSH_INTERVAL);
                }
                if now >= plan.get_stop_time() {
                    deadline = plan.get_run_end(self.world.get_last_read_time()).min(idle_deadline);
                }
            }
            if now >= deadline {
                break;
            }
            let next_event = tasks.get_next_time().min(self.faults.schedule.get_next_time());
            let barrier = next_event.min(deadline);
            let end = (now + self.schedule.window).min(rate_sample_time).min(barrier);
            self.run_window(now, end, barrier);
            now = end;
        }
        self.world.list_nodes().for_each(|node| node.finish(now));
        self.flush_records(now + FLUSH_INTERVAL, sink)?;
        self.trace.map_or(Ok(()), StatusTrace::finish)
    }

    /// Returns the time until the task repeats.
    fn run_task(
        &mut self,
        now: Timestamp,
        task: Task,
        sink: &mut RecordSink<'_>,
    ) -> anyhow::Result<Option<Duration>> {
        Ok(match task {
            Task::SampleCounters => {
                self.world.list_nodes().for_each(|node| node.record_counters(now));
                None
            }
            Task::SampleStatus(interval) => {
                self.trace.iter_mut().try_for_each(|trace| trace.sample(&mut self.world, now))?;
                Some(interval)
            }
            Task::Flush => {
                // The downlinks lag one window behind.
                self.flush_records(now - MAX_WINDOW, sink)?;
                Some(FLUSH_INTERVAL)
            }
        })
    }

    /// Runs hubs and connectors from `start` to `end`, and the shops that they need next. All nodes
    /// reach `barrier` together.
    fn run_window(&mut self, start: Timestamp, end: Timestamp, barrier: Timestamp) {
        let world = &mut self.world;
        world.store.serve(&world.environment, start, &mut world.datacenter);
        for stage in &mut self.upstreams {
            // Shops have sent everything that reaches an upstream in this window. Hubs have no
            // delay to it, so their packets are complete only up to the start of the window.
            let limit = [end, start][stage.direction as usize];
            while let Some((time, access)) = stage.offer_next(limit) {
                world.deliver(stage.direction, time.ok_or(start), access);
            }
        }

        let World { environment, shops, datacenter, .. } = world;
        let due_shops = self.schedule.select_shops(start..end, barrier);
        let mut shops = shops.iter_mut().enumerate();
        let runs = due_shops.iter().filter_map(|&(due_index, end)| {
            Some((shops.find(|(index, _)| *index == due_index)?.1, end))
        });
        let datacenter = datacenter.iter_mut().collect();
        self.runner.run_window(environment, start..end, datacenter, runs.collect());

        let shops = due_shops.iter().map(|&(index, _)| (Role::Shop, index, Direction::Up));
        let hubs = (0..world.plan.hub_count).map(|index| (Role::Hub, index, Direction::Down));
        for (role, index, direction) in shops.chain(hubs) {
            let gateway = GatewayIndex { role, index };
            let mut packets = std::mem::take(&mut world.get_node(gateway).outbox.access_packets);
            for (time, access) in packets.drain(..) {
                match world.plan.uplinks[access.uplink].upstream {
                    Some(upstream) => {
                        self.upstreams[2 * upstream + direction as usize]
                            .arrivals
                            .push(time, access);
                    }
                    None => world.deliver(direction, Ok(time), access),
                }
            }
            world.get_node(gateway).outbox.access_packets = packets;
        }
    }

    fn flush_records(&mut self, until: Timestamp, sink: &mut RecordSink<'_>) -> anyhow::Result<()> {
        for node in self.world.list_nodes() {
            node.flush_records(until);
            node.outbox.records.drain(..).try_for_each(&mut *sink)?;
        }
        let stages = self.upstreams.iter_mut();
        let mut records = stages.filter_map(|stage| stage.queue.flush_record(until));
        records.try_for_each(&mut *sink)
    }
}

impl World {
    pub(super) fn get_node(&mut self, gateway: GatewayIndex) -> &mut Node {
        match gateway.role {
            Role::Shop => &mut self.shops[gateway.index],
            _ => &mut self.datacenter[get_datacenter_index(&self.environment, gateway)],
        }
    }

    pub(super) fn start_node(&mut self, gateway: GatewayIndex, now: Timestamp, disk: Disk) {
        if gateway.role == Role::Hub && disk != Disk::Kept {
            self.store.handle_disk_loss(now, gateway.index);
        }
        let node = match gateway.role {
            Role::Shop => &mut self.shops[gateway.index],
            _ => &mut self.datacenter[get_datacenter_index(&self.environment, gateway)],
        };
        node.start(&self.environment, now, disk);
    }

    /// Passes a packet that has crossed its upstream to the next stage. `Err` has the time of its
    /// loss there.
    fn deliver(
        &mut self,
        direction: Direction,
        time: Result<Timestamp, Timestamp>,
        access: AccessPacket,
    ) {
        let AccessPacket { uplink, hub, packet } = access;
        let (shop, socket) = (self.plan.uplinks[uplink].shop, self.plan.uplinks[uplink].socket);
        let interfaces = &mut self.shops[shop].interfaces;
        match (time, direction) {
            (Ok(time), Direction::Up) => {
                self.datacenter[hub].inbox.push(time, Input::Uplink { shop, socket, packet })
            }
            (Ok(time), Direction::Down) => {
                interfaces.downlink_offers.push(time, (socket, hub, packet))
            }
            (Err(time), _) => {
                interfaces.uplinks[socket].queues[direction as usize].record_loss(time)
            }
        }
    }

    fn list_nodes(&mut self) -> impl Iterator<Item = &mut Node> {
        self.shops.iter_mut().chain(&mut self.datacenter)
    }

    fn get_last_read_time(&mut self) -> Timestamp {
        let lans = self.list_nodes().flat_map(|node| &node.lan);
        lans.map(|lan| lan.application.get_last_read_time()).max().unwrap_or_default()
    }

    fn are_applications_idle(&mut self) -> bool {
        self.list_nodes().flat_map(|node| &node.lan).all(|lan| lan.application.is_idle())
    }
}

/// The index of a hub or a connector in [`World::datacenter`].
pub(super) fn get_datacenter_index(environment: &Environment, gateway: GatewayIndex) -> usize {
    let hub_count = environment.deployment.plan.hub_count;
    gateway.index + if gateway.role == Role::Connector { hub_count } else { 0 }
}
