//! A running gateway process: its state machine, its timer and its waiting input.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nestgate_node::{Edge, Gateway, StoreEvent};
use nestgate_policy::SignedPolicy;
use nestgate_wire::Timestamp;

use super::network::Packet;

/// The receive buffer of the tunnel sockets, which fills while the process is paused.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// What the kernel charges to that buffer per packet beyond the payload.
const PACKET_OVERHEAD_BYTES: usize = 800;
/// The least time between two turns of a loaded event loop: the runtime's shortest cycle.
const LOADED_CYCLE: Duration = Duration::from_micros(150);
/// An event loop is loaded while the average time between its turns is below this.
const LOADED_INTERVAL: Duration = Duration::from_micros(200);
/// The number of turns in that average.
const AVERAGE_TURN_COUNT: u32 = 64;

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
    turn_started_at: Timestamp,
    average_interval: Duration,
    inputs: VecDeque<ProcessInput>,
    buffered_bytes: usize,
}

impl Process {
    pub(super) fn new(machine: Machine, now: Timestamp) -> Self {
        Self {
            machine,
            timeout: now,
            turn_started_at: now,
            average_interval: 2 * LOADED_INTERVAL,
            inputs: VecDeque::new(),
            buffered_bytes: 0,
        }
    }

    /// Makes the process run at `now`, after the reference clock has got a new origin.
    pub(super) fn reset_timers(&mut self, now: Timestamp) {
        self.timeout = now;
        self.turn_started_at = now;
    }

    /// The earliest start of the next turn. Input that arrives before it waits.
    pub(super) fn get_cycle_end(&self) -> Timestamp {
        let is_loaded = self.average_interval < LOADED_INTERVAL;
        self.turn_started_at + if is_loaded { LOADED_CYCLE } else { Duration::ZERO }
    }

    pub(super) fn record_turn(&mut self, now: Timestamp) {
        let interval = now - std::mem::replace(&mut self.turn_started_at, now);
        self.average_interval =
            (self.average_interval * (AVERAGE_TURN_COUNT - 1) + interval) / AVERAGE_TURN_COUNT;
    }

    /// Queues `input`. A packet that does not fit into the socket buffer is dropped.
    pub(super) fn push_input(&mut self, input: ProcessInput) {
        if let ProcessInput::Packet { packet, .. } = &input {
            if self.buffered_bytes >= SOCKET_BUFFER_BYTES {
                return;
            }
            self.buffered_bytes += packet.payload.len() + PACKET_OVERHEAD_BYTES;
        }
        self.inputs.push_back(input);
    }

    pub(super) fn has_input(&self) -> bool {
        !self.inputs.is_empty()
    }

    /// Passes all input to the state machine, whose clock reads `now`.
    pub(super) fn handle_inputs(&mut self, now: Timestamp, disk: &mut Option<SignedPolicy>) {
        let gateway = self.machine.get_gateway();
        self.buffered_bytes = 0;
        for input in self.inputs.drain(..) {
            match input {
                ProcessInput::Packet { socket, mut packet } => {
                    gateway.handle_packet(now, socket, packet.source, &mut packet.payload);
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
