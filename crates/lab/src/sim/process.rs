//! A running gateway process: its state machine, its timer and its waiting input.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nestgate_node::{Arrival, Edge, Gateway, ReceivedPacket, StoreEvent};
use nestgate_policy::SignedPolicy;
use nestgate_runtime::{PauseDetector, RECEIVE_BUDGET, WakeupModerator};
use nestgate_wire::Timestamp;
use nestgate_wire::packet::Priority;

use super::cpu::{CpuMeter, Work};
use super::network::Packet;

/// The receive buffer of each priority, which fills while the process is paused.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// What the kernel charges to that buffer per packet beyond the payload.
const PACKET_OVERHEAD_BYTES: usize = 800;

/// The state machine of any role.
pub(super) enum Machine {
    Edge(Box<dyn Edge + Send>),
    Hub(Box<dyn Gateway + Send>),
}

impl Machine {
    pub(super) fn get_gateway(&mut self) -> &mut dyn Gateway {
        match self {
            Self::Edge(edge) => edge.as_mut(),
            Self::Hub(hub) => hub.as_mut(),
        }
    }

    pub(super) fn get_edge(&mut self) -> Option<&mut dyn Edge> {
        match self {
            Self::Edge(edge) => Some(edge.as_mut()),
            Self::Hub(_) => None,
        }
    }
}

/// Input that the process handles as soon as it runs.
pub(super) enum ProcessInput {
    Packet {
        socket: usize,
        packet: Packet,
    },
    PortUnreachable(SocketAddr),
    Store(StoreEvent),
    /// A disk write is complete.
    PolicySynced(SignedPolicy),
    Drain,
}

pub(super) struct Process {
    pub(super) machine: Machine,
    /// When to call `advance`, on the reference clock.
    pub(super) timeout: Timestamp,
    pub(super) cpu: CpuMeter,
    /// It runs on the gateway's clock, from the first turn.
    pauses: Option<PauseDetector>,
    /// The runtime's own batching rules.
    moderator: WakeupModerator,
    cycle_end: Timestamp,
    /// Indexed by [`Priority`]. Input other than packets is urgent.
    queues: [InputQueue; 2],
}

#[derive(Default)]
struct InputQueue {
    /// Each with its arrival time on the gateway's clock.
    inputs: VecDeque<(Timestamp, ProcessInput)>,
    buffered_bytes: usize,
}

impl Process {
    pub(super) fn new(machine: Machine, now: Timestamp, cpu_speed: Option<f64>) -> Self {
        Self {
            machine,
            timeout: now,
            cpu: CpuMeter::new(cpu_speed),
            pauses: None,
            moderator: WakeupModerator::new(now),
            cycle_end: now,
            queues: Default::default(),
        }
    }

    /// Makes the process run at `now`, after the reference clock has got a new origin.
    pub(super) fn reset_timers(&mut self, now: Timestamp) {
        self.timeout = now;
        self.moderator = WakeupModerator::new(now);
        self.cycle_end = now;
    }

    /// The earliest start of the next turn. Input that arrives before it waits.
    pub(super) fn get_cycle_end(&self) -> Timestamp {
        self.cycle_end
    }

    /// Charges the turn that ran at `now`, and decides when the next one may start.
    pub(super) fn record_turn(&mut self, now: Timestamp) {
        self.cpu.add_work(Work::Turn, 1);
        let mut work_end = now + self.cpu.take_time();
        let is_busy = self.has_input() || self.timeout <= work_end;
        self.cpu.add_work(Work::Wakeup, u64::from(!is_busy));
        work_end += self.cpu.take_time();
        self.moderator.start(now);
        self.moderator.end_work(work_end);
        self.cycle_end = work_end
            + if is_busy { Duration::ZERO } else { self.moderator.get_sleep_time(work_end) };
        if let Some(edge) = self.machine.get_edge() {
            edge.set_batch_time(self.moderator.get_batch_time());
        }
    }

    /// Records that the next turn is due at `deadline` on the gateway's clock.
    pub(super) fn record_wait(&mut self, deadline: Timestamp) {
        self.pauses.iter_mut().for_each(|pauses| pauses.record_wait(deadline));
    }

    /// Queues `input`. A packet that does not fit into the socket buffer is dropped.
    pub(super) fn push_input(&mut self, now: Timestamp, input: ProcessInput) {
        let mut priority = Priority::Urgent;
        if let ProcessInput::Packet { packet, .. } = &input {
            priority = Priority::from_packet(&packet.payload);
            let buffered_bytes = &mut self.queues[priority as usize].buffered_bytes;
            if *buffered_bytes >= SOCKET_BUFFER_BYTES {
                return;
            }
            *buffered_bytes += packet.payload.len() + PACKET_OVERHEAD_BYTES;
        }
        self.queues[priority as usize].inputs.push_back((now, input));
    }

    pub(super) fn has_input(&self) -> bool {
        self.queues.iter().any(|queue| !queue.inputs.is_empty())
    }

    /// Passes one turn's input to the state machine, whose clock reads `now`.
    pub(super) fn handle_inputs(&mut self, now: Timestamp, disk: &mut Option<SignedPolicy>) {
        // A session handles a packet's bytes as it receives them.
        let byte_cost =
            self.machine.get_edge().map_or(0, |_| Work::ApplicationByte.get_cost_nanos());
        let gateway = self.machine.get_gateway();
        self.pauses.get_or_insert(PauseDetector::new(now)).report_pause(now, gateway);
        let [elastic, urgent] = Priority::ALL.map(|priority| {
            let index = priority as usize;
            let mut budget = self.cpu.get_budget_nanos(RECEIVE_BUDGET);
            let inputs = self.queues[index].inputs.iter().take_while(|(_, input)| {
                let length = match input {
                    ProcessInput::Packet { packet, .. } => packet.payload.len() as u64,
                    _ => 0,
                };
                let rest = budget
                    .saturating_sub(Work::ReceivedPacket.get_cost_nanos() + byte_cost * length);
                std::mem::replace(&mut budget, rest) > 0
            });
            std::iter::repeat_n(index, inputs.count())
        });
        let has_urgent_backlog = urgent.len() < self.queues[Priority::Urgent as usize].inputs.len();
        let elastic = self.moderator.admit_elastic_input(has_urgent_backlog).then_some(elastic);
        for index in urgent.chain(elastic.into_iter().flatten()) {
            let Some((time, input)) = self.queues[index].inputs.pop_front() else { break };
            match input {
                ProcessInput::Packet { socket, mut packet } => {
                    self.queues[index].buffered_bytes -=
                        packet.payload.len() + PACKET_OVERHEAD_BYTES;
                    self.cpu.add_work(Work::ReceivedPacket, 1);
                    let waiting = self.queues.iter().filter_map(|queue| queue.inputs.front());
                    // The packets of a hold arrive at one instant, so a waiting one can have `time` too.
                    let complete_until = waiting
                        .fold(time, |until, next| until.min(next.0 - Duration::from_nanos(1)));
                    let (arrival, bytes) = (Arrival { time, complete_until }, &mut packet.payload);
                    gateway.handle_packet(
                        now,
                        ReceivedPacket {
                            arrival,
                            ..ReceivedPacket::new(arrival.time, socket, packet.source, bytes)
                        },
                    );
                }
                ProcessInput::PortUnreachable(remote) => {
                    gateway.handle_port_unreachable(now, remote)
                }
                ProcessInput::Store(event) => gateway.handle_store_event(now, event),
                ProcessInput::PolicySynced(policy) => {
                    let version = disk.insert(policy).version();
                    gateway.handle_store_event(now, StoreEvent::PolicyPersisted(version));
                }
                // The default of `drain_timeout_s`.
                ProcessInput::Drain => gateway.start_drain(now, Duration::from_secs(30)),
            }
        }
    }
}
