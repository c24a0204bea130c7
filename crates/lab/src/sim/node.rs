//! One simulated machine: a gateway process with its clock, disk, interfaces and applications.

pub(super) mod hosted;
mod upgrade;

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use nestgate_node::{Event, FlowRecord, Status, StoreRequest};
use nestgate_policy::SignedPolicy;
use nestgate_runtime::STREAM_BUDGET;
use nestgate_wire::{HostClock, Role, Timestamp};

use super::clock::LocalClock;
use super::cpu::Work;
use super::deployment::Deployment;
use super::lan::{Lan, RouterPacket};
use super::log::set_log_context;
use super::network::{Interfaces, Outbox, Packet};
use super::process::{Process, ProcessInput};
use super::queue::TimeQueue;
use crate::history::{GatewayEvent, GatewayIndex, Host, Record};
use crate::link::{HubCuts, UDP_OVERHEAD_BYTES};
use crate::scenario::{Direction, Disk, derive_seed};

/// The shortest sleep of a process. It also keeps a timer that stays expired from stopping time.
const MIN_SLEEP: Duration = Duration::from_micros(20);
/// The time to write and sync a policy.
const DISK_SYNC_TIME: Duration = Duration::from_millis(2);
/// Clock origins are up to this far apart: about 13 days.
const MAX_CLOCK_OFFSET_NANOS: u64 = 1 << 50;
/// The least uptime at which a gateway starts.
const MIN_UPTIME_NANOS: u64 = 5_000_000_000;
/// A state machine that needs more rounds of events, or sends more batches, at one instant is in
/// an endless loop.
const MAX_ITERATIONS: u32 = 1_000_000;
/// The first UDP port of shops and connectors. Each start takes the next one.
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

thread_local! {
    static TRANSMIT_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// What all nodes read while they run. It changes only between windows.
pub(super) struct Environment {
    pub(super) deployment: Deployment,
    pub(super) cuts: HubCuts,
    /// The one-way delay between a hub and a connector.
    pub(super) datacenter_delay: Duration,
}

/// Something that reaches a node at a known time.
pub(super) enum Input {
    /// A packet at the shop's end of a downlink, before the NAT.
    Downlink { socket: usize, packet: Packet },
    /// A packet from a shop at a hub, before its cuts and rate cap.
    Uplink { shop: usize, socket: usize, packet: Packet },
    /// A packet between a hub and a connector.
    Datacenter(Packet),
    /// A packet between a server and a connector, from another host.
    Router(RouterPacket),
    /// Input for whichever process is running.
    Process(ProcessInput),
    /// Input for the process with this start count only.
    Reply(u16, ProcessInput),
    /// A new process takes over from the running one.
    Upgrade,
}

pub(super) struct Node {
    pub(super) gateway: GatewayIndex,
    pub(super) inbox: TimeQueue<Input>,
    pub(super) outbox: Outbox,
    pub(super) interfaces: Interfaces,
    pub(super) lan: Option<Lan>,
    pub(super) is_paused: bool,
    /// Whether the kernel runs, and so answers packets for closed ports.
    pub(super) has_power: bool,
    pub(super) start_count: u16,
    process: Option<Process>,
    clock: LocalClock,
    disk: Option<SignedPolicy>,
    /// The first policy that was written to `disk`, which a stale disk returns to.
    first_stored_policy: Option<SignedPolicy>,
    /// What a hosted shop has sent, with the times. Other nodes send through `interfaces`.
    external_packets: Option<Vec<(Timestamp, Packet)>>,
    now: Timestamp,
    /// When the process or the applications must run next.
    wake_time: Timestamp,
}

impl Node {
    pub(super) fn new(environment: &Environment, gateway: GatewayIndex) -> Self {
        let plan = &environment.deployment.plan;
        let host = match gateway.role {
            Role::Shop => Some(Host::Shop(gateway.index)),
            Role::Connector => Some(Host::Connector(gateway.index)),
            Role::Hub => None,
        };
        let mut node = Self {
            gateway,
            inbox: TimeQueue::default(),
            outbox: Outbox::default(),
            interfaces: Interfaces::new(plan, gateway),
            lan: host.map(|host| Lan::new(plan, host)),
            is_paused: false,
            has_power: false,
            start_count: 0,
            process: None,
            clock: LocalClock::new(0, 0.0),
            disk: None,
            first_stored_policy: None,
            external_packets: None,
            now: Timestamp::ZERO,
            wake_time: Timestamp::ZERO,
        };
        node.start(environment, Timestamp::ZERO, Disk::Kept);
        node
    }

    /// Starts the process, after booting the machine if it has no power.
    pub(super) fn start(&mut self, environment: &Environment, now: Timestamp, disk: Disk) {
        let deployment = &environment.deployment;
        self.stop(now);
        self.start_count = self.start_count.wrapping_add(1);
        if !std::mem::replace(&mut self.has_power, true) {
            let label = format!("clock {} of {}", self.start_count, self.gateway);
            let offset_nanos = derive_seed(deployment.plan.scenario.seed, &label, 0);
            let drift_ppm = match self.gateway.role {
                Role::Shop => deployment.plan.shops[self.gateway.index].clock.drift_ppm,
                Role::Hub | Role::Connector => 0.0,
            };
            let mut offset_nanos = MIN_UPTIME_NANOS + offset_nanos % MAX_CLOCK_OFFSET_NANOS;
            if self.gateway.role == Role::Hub {
                // The runtime gives the clock the phase of the wall clock, which NTP sets on a hub.
                offset_nanos = offset_nanos
                    .next_multiple_of(nestgate_wire::PROBE_RTT_PERIOD.as_nanos() as u64);
            }
            self.clock = LocalClock::new(offset_nanos, drift_ppm);
        }
        self.disk = match disk {
            Disk::Kept => self.disk.take(),
            Disk::Stale => self.disk.as_ref().and(self.first_stored_policy.clone()),
            Disk::Lost => None,
        };
        if let Some(lan) = &mut self.lan {
            lan.sockets.is_gateway_alive = true;
            self.interfaces.port = FIRST_EPHEMERAL_PORT | self.start_count;
        }
        set_log_context(deployment.plan.scenario.run.to_seconds(now), self.gateway);
        let local_now = self.clock.to_local(now);
        let mut machine =
            deployment.create_machine(local_now, self.gateway, self.start_count, self.disk.clone());
        if let (Role::Shop, Some(edge)) = (self.gateway.role, machine.get_edge())
            && let Some(millis) =
                deployment.plan.shops[self.gateway.index].declarations.min_one_way_delay_ms
        {
            let min_one_way_delay = Duration::from_millis(millis.into());
            edge.set_host_clock(HostClock { min_one_way_delay, ..HostClock::default() });
        }
        let scenario = &deployment.plan.scenario;
        let cpu_speed = match self.gateway.role {
            Role::Shop => None,
            Role::Hub => scenario.hubs.cpu_speed,
            Role::Connector => scenario.connectors.and_then(|connectors| connectors.cpu_speed),
        };
        self.process = Some(Process::new(machine, now, cpu_speed));
    }

    /// Kills the process.
    pub(super) fn stop(&mut self, now: Timestamp) {
        self.wake(now);
        self.record_counters(now);
        self.record_open_flows();
        self.remove_process();
    }

    /// Makes the node run at `now`, after the engine has changed its state.
    pub(super) fn wake(&mut self, now: Timestamp) {
        self.now = now;
        self.wake_time = now;
        if let Some(lan) = &mut self.lan {
            lan.sockets.now = now;
        }
    }

    /// Whether the process exists and is not paused.
    pub(super) fn is_running(&self) -> bool {
        self.process.is_some() && !self.is_paused
    }

    pub(super) fn get_next_time(&self) -> Timestamp {
        self.wake_time.min(self.inbox.get_next_time())
    }

    pub(super) fn get_status(&mut self, now: Timestamp) -> Option<Status> {
        Some(self.process.as_mut()?.machine.get_gateway().get_status(self.clock.to_local(now)))
    }

    /// Handles everything that happens before `end`.
    pub(super) fn run_until(&mut self, environment: &Environment, end: Timestamp) {
        while self.get_next_time() < end {
            self.now = self.now.max(self.get_next_time());
            set_log_context(
                environment.deployment.plan.scenario.run.to_seconds(self.now),
                self.gateway,
            );
            while let Some((_, input)) = self.inbox.pop_before(self.now + Duration::from_nanos(1)) {
                self.handle_input(environment, input);
            }
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| self.run_instant(environment))) {
                let message = panic.downcast_ref::<String>().map(String::as_str);
                let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                self.record(GatewayEvent::UnexpectedExit(format!("panic: {message}")));
                self.remove_process();
            }
        }
    }

    pub(super) fn record_counters(&mut self, now: Timestamp) {
        if let Some(cost) = self.process.as_ref().and_then(|process| process.cpu.get_total_cost()) {
            let event = GatewayEvent::ModelledUsage { cpu_micros: cost.as_micros() as u64 };
            self.outbox.records.push(Record::Gateway { time: now, gateway: self.gateway, event });
        }
        if self.lan.is_some()
            && let Some(status) = self.get_status(now)
        {
            self.outbox.records.extend(crate::history::list_session_records(
                now,
                self.gateway,
                &status,
            ));
        }
    }

    /// Moves the complete records of links and applications to the outbox.
    pub(super) fn flush_records(&mut self, until: Timestamp) {
        self.interfaces.flush_records(until, &mut self.outbox.records);
        if let Some(lan) = &mut self.lan {
            self.outbox.records.extend(lan.application.drain_records());
        }
    }

    /// Completes the records at the end of the run.
    pub(super) fn finish(&mut self, now: Timestamp) {
        self.wake(now);
        self.record_counters(now);
        self.record_open_flows();
        if let Some(lan) = &mut self.lan {
            lan.application.finish(&mut lan.sockets);
        }
    }

    fn handle_input(&mut self, environment: &Environment, input: Input) {
        let input = match input {
            Input::Downlink { socket, packet } => {
                let packet = self.interfaces.translate_inbound(self.now, socket, packet);
                let packet = packet.filter(|packet| self.is_port_open(socket, packet));
                packet.map(|packet| ProcessInput::Packet { socket, packet })
            }
            Input::Uplink { shop, socket, packet } if self.has_power => {
                let size = packet.payload.len() + UDP_OVERHEAD_BYTES;
                if let Some(time) = self.interfaces.pass_rate_cap(
                    environment,
                    self.now,
                    Direction::Up,
                    (shop, socket),
                    size,
                ) {
                    self.inbox
                        .push(time, Input::Process(ProcessInput::Packet { socket: 0, packet }));
                }
                None
            }
            Input::Datacenter(packet) if self.is_port_open(0, &packet) => {
                if self.gateway.role == Role::Connector {
                    self.interfaces.total_bytes += packet.payload.len() as u64;
                }
                Some(ProcessInput::Packet { socket: 0, packet })
            }
            Input::Datacenter(packet) if self.has_power => {
                self.interfaces.send_port_unreachable(
                    environment,
                    self.now,
                    &packet,
                    &mut self.outbox,
                );
                None
            }
            Input::Uplink { .. } | Input::Datacenter(_) => None,
            Input::Router(packet) => {
                return self.lan.as_mut().map_or((), |lan| lan.handle_packet(self.now, packet));
            }
            Input::Process(input) => Some(input),
            Input::Upgrade => return self.upgrade_process(environment),
            Input::Reply(start_count, input) => (start_count == self.start_count).then_some(input),
        };
        if let (Some(input), Some(process)) = (input, &mut self.process) {
            process.push_input(self.clock.to_local(self.now), input);
        }
    }

    fn is_port_open(&self, socket: usize, packet: &Packet) -> bool {
        self.process.is_some() && self.interfaces.has_port(socket, packet.destination.port())
    }

    /// Runs the applications and the process until neither has work at this instant.
    fn run_instant(&mut self, environment: &Environment) {
        let local_now = self.clock.to_local(self.now);
        let noise = &environment.deployment.plan.noise;
        let is_paused = self.is_paused || noise.get_resume_time(self.gateway, self.now) > self.now;
        let mut has_run = false;
        let mut must_advance = false;
        let mut is_drained = false;
        for iteration in 0.. {
            assert!(iteration < MAX_ITERATIONS, "the gateway produces events without end");
            if let Some(lan) = &mut self.lan {
                lan.run_applications(self.now);
            }
            let can_run =
                |process: &&mut Process| !is_paused && self.now >= process.get_cycle_end();
            let Some(process) = self.process.as_mut().filter(can_run) else { break };
            must_advance |= !has_run && (process.has_input() || process.timeout <= self.now);
            // Other work that arises in a turn waits for the next one, if turns take time.
            let is_turn_over = has_run && process.cpu.is_limited();
            if !must_advance && (is_turn_over || !self.lan.as_ref().is_some_and(Lan::has_input)) {
                break;
            }
            has_run = true;
            must_advance = false;
            if !is_turn_over {
                process.handle_inputs(local_now, &mut self.disk);
            }
            if self.first_stored_policy.is_none() {
                self.first_stored_policy.clone_from(&self.disk);
            }
            if let (Some(lan), Some(edge)) = (&mut self.lan, process.machine.get_edge()) {
                let budget = if is_turn_over { Duration::ZERO } else { STREAM_BUDGET };
                let max_stream_count = process
                    .cpu
                    .get_budget_nanos(budget)
                    .div_ceil(Work::ApplicationCall.get_cost_nanos());
                lan.serve_sockets(edge, self.clock, max_stream_count);
            }
            if is_turn_over {
                process.machine.get_gateway().advance_urgent(local_now);
            } else {
                process.machine.get_gateway().advance(local_now);
            }
            while let Some(event) =
                self.process.as_mut().and_then(|p| p.machine.get_gateway().poll_event())
            {
                must_advance |= matches!(
                    event,
                    Event::Datagram { .. }
                        | Event::ConfirmationRequested(_)
                        | Event::PassedPacket { .. }
                        | Event::LookupRequested(_)
                );
                is_drained |= matches!(event, Event::Drained);
                self.handle_event(local_now, event);
            }
        }
        if has_run {
            self.transmit_packets(environment, local_now);
        }
        for (index, packet) in self.lan.iter_mut().flat_map(|lan| lan.routed_packets.drain(..)) {
            let (time, target) = (
                self.now + environment.datacenter_delay,
                GatewayIndex { role: Role::Connector, index },
            );
            self.outbox.datacenter_inputs.push((time, target, Input::Router(packet)));
        }
        let application_timeout = self.lan.as_ref().map(Lan::poll_timeout);
        let turn_time = noise.get_resume_time(self.gateway, self.get_turn_time().max(self.now));
        self.wake_time = turn_time.min(application_timeout.unwrap_or(Timestamp::MAX));
        if is_drained {
            self.stop(self.now);
        }
    }

    /// When the process runs next, unless more input arrives.
    fn get_turn_time(&self) -> Timestamp {
        let Some(process) = self.process.as_ref().filter(|_| !self.is_paused) else {
            return Timestamp::MAX;
        };
        let has_input = process.has_input() || self.lan.as_ref().is_some_and(Lan::has_input);
        process.get_cycle_end().max(if has_input { self.now } else { process.timeout })
    }

    fn handle_event(&mut self, local_now: Timestamp, event: Event) {
        match &event {
            Event::Store(StoreRequest::ReadPolicy { request_id }) => {
                self.outbox.policy_reads.push(*request_id);
            }
            Event::Store(StoreRequest::PersistPolicy(policy)) => {
                let input =
                    Input::Reply(self.start_count, ProcessInput::PolicySynced(policy.clone()));
                self.inbox.push(self.now + DISK_SYNC_TIME, input);
            }
            Event::PolicyApplied { policy, .. } => {
                self.record(GatewayEvent::PolicyApplied(policy.version()));
            }
            Event::PolicyAcknowledged(version) => {
                self.record(GatewayEvent::PolicyAcknowledged(*version));
            }
            Event::HubChanged(cause) => {
                self.record(GatewayEvent::HubChanged { cause: (*cause).to_owned() });
            }
            Event::FlowClosed(record) => self.record_flow(record.clone()),
            _ => {}
        }
        let edge = self.process.as_mut().and_then(|process| process.machine.get_edge());
        if let (Some(lan), Some(edge)) = (&mut self.lan, edge) {
            lan.handle_event(edge, local_now, event);
        }
    }

    fn transmit_packets(&mut self, environment: &Environment, local_now: Timestamp) {
        let Some(process) = &mut self.process else { return };
        let gateway = process.machine.get_gateway();
        while let Some(socket) = gateway.poll_rebind() {
            if let Some(uplink) = self.interfaces.uplinks.get_mut(socket) {
                uplink.rebind_count = uplink.rebind_count.wrapping_add(1);
            }
        }
        TRANSMIT_BUFFER.with_borrow_mut(|buffer| {
            for iteration in 0.. {
                assert!(iteration < MAX_ITERATIONS, "the gateway transmits without end");
                buffer.clear();
                let Some(transmit) = gateway.poll_transmit(local_now, buffer) else { break };
                process.cpu.add_work(Work::SentBatch, 1);
                process.cpu.add_work(
                    Work::SentPacket,
                    transmit.length.div_ceil(transmit.segment_size) as u64,
                );
                if self.lan.is_some() {
                    process.cpu.add_work(Work::ApplicationByte, transmit.length as u64);
                }
                let route = (transmit.socket, transmit.destination);
                for payload in buffer[..transmit.length].chunks(transmit.segment_size) {
                    let Some(packets) = &mut self.external_packets else {
                        self.interfaces.send(
                            environment,
                            self.now,
                            route,
                            payload,
                            &mut self.outbox,
                        );
                        continue;
                    };
                    let port = self.interfaces.get_port(transmit.socket);
                    let packet =
                        hosted::create_external_packet(self.gateway.index, port, route, payload);
                    packets.push((self.now, packet));
                }
            }
        });
        process.timeout = self.clock.to_reference(gateway.poll_timeout()).max(self.now + MIN_SLEEP);
        if let Some(lan) = &mut self.lan {
            let volume = lan.application.take_volume();
            process.cpu.add_work(Work::ApplicationCall, volume.call_count);
            process.cpu.add_work(Work::ApplicationByte, volume.read_byte_count);
        }
        process.record_turn(self.now);
        process.record_wait(self.clock.to_local(process.timeout.max(process.get_cycle_end())));
    }

    fn remove_process(&mut self) {
        self.wake_time = self.now;
        self.outbox.policy_reads.clear();
        if let (Some(_), Some(lan)) = (self.process.take(), &mut self.lan) {
            lan.handle_gateway_exit();
        }
    }

    fn record_open_flows(&mut self) {
        let edge = self.process.as_mut().and_then(|process| process.machine.get_edge());
        let records = edge.map(|edge| edge.iter_flow_records().collect::<Vec<_>>());
        for record in records.unwrap_or_default() {
            self.record_flow(Box::new(record));
        }
    }

    fn record_flow(&mut self, record: Box<FlowRecord>) {
        let shop = match self.gateway.role {
            Role::Shop => Some(self.gateway.index),
            _ => record.peer.strip_prefix("shop-").and_then(|index| index.parse().ok()),
        };
        if let Some(shop) = shop {
            self.record(GatewayEvent::Flow { shop, record });
        }
    }

    fn record(&mut self, event: GatewayEvent) {
        self.outbox.records.push(Record::Gateway { time: self.now, gateway: self.gateway, event });
    }
}
