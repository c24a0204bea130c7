//! What a run records for the checker.
//!
//! Every [`Timestamp`] is on the harness's reference clock, whose origin is the start of warm-up.
//! Indices refer to the [`Plan`](crate::scenario::Plan). The records of one application or gateway
//! must keep their order; otherwise records can reach the checker in any order.

mod file;
mod recorder;
mod usage;

use nestgate_node::FlowRecord;
pub use nestgate_wire::Histogram;
use nestgate_wire::{FlowTuple, PolicyVersion, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::file::{HistoryReader, HistoryWriter};
pub use self::recorder::{HubRecorder, LinkRecorder, list_session_records};
pub use self::usage::{MachineUsage, ProcessTimes, Program};
pub use crate::gateway_index::GatewayIndex;
use crate::noise::NoiseRecord;
use crate::scenario::Direction;

/// One entry of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// From an [`Application`](crate::workload::Application).
    Application {
        /// The flow's index.
        flow: usize,
        /// Where the application runs.
        host: Host,
        /// What it did or saw.
        event: ApplicationEvent,
    },
    /// From a [`LinkRecorder`].
    Link(LinkSeries),
    /// From a [`HubRecorder`].
    HubTraffic(HubTraffic),
    /// A fault, with its target resolved.
    Fault(FaultRecord),
    /// A fact about a gateway process.
    Gateway {
        /// When it happened, or when it was sampled.
        time: Timestamp,
        /// The gateway.
        gateway: GatewayIndex,
        /// The fact.
        event: GatewayEvent,
    },
    /// [`contains_marker`](crate::workload::contains_marker) was true for a packet on an uplink.
    ClearText {
        /// When the packet entered the link.
        time: Timestamp,
        /// The uplink's shop.
        shop: usize,
    },
    /// Input that an application cannot attribute to a flow of its own.
    Misdelivery {
        /// When it arrived.
        time: Timestamp,
        /// Where it arrived.
        host: Host,
        /// Whether it was a stream; otherwise a datagram.
        reliable: bool,
        /// What was wrong with it.
        detail: String,
    },
    /// The accuracy of one emulator or generator thread. The checker pools these.
    Harness(Box<HarnessRecord>),
    /// A scenario field that the runner cannot honour. The exit status becomes 2.
    NotRun(String),
    /// A scenario field that does not apply to this runner. The exit status is unaffected.
    NotApplied(String),
    /// An accepted connection failed within its header, so its flow may be unknown.
    IncompleteHeader {
        /// Where it was accepted.
        host: Host,
        /// All that the application read from it.
        bytes: Vec<u8>,
    },
    /// One round trip of the control stream, which bypasses the gateways.
    ControlDelay {
        /// The shop at which it started and ended.
        shop: usize,
        /// Its time above the links' base delays.
        added_delay: std::time::Duration,
    },
    /// Measured pauses of a machine, or delays of its packets.
    Noise(NoiseRecord),
    /// What runs on a machine.
    Placement {
        /// The machine's index.
        machine: usize,
        /// Its gateways, with the hosted shops.
        gateways: Vec<GatewayIndex>,
    },
    /// A thread of a gateway or of the lab waited for a core at this time of the drain.
    CpuShortage(Timestamp),
    /// The use of a machine's cores. Sample about once per second.
    MachineUsage(Box<MachineUsage>),
    /// Every shop of a machine has a policy.
    ShopsStarted {
        /// The machine's index.
        machine: usize,
        /// The time since the start of the first.
        duration: std::time::Duration,
    },
    /// The number of packets that an emulator thread has sent to other machines.
    TransitPackets(u64),
}

/// Where an application runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Host {
    /// On the LAN of the shop with this index.
    Shop(usize),
    /// Beside the connector with this index.
    Connector(usize),
}

impl Host {
    /// The direction in which this host's applications send.
    pub fn get_send_direction(self) -> Direction {
        match self {
            Self::Shop(_) => Direction::Up,
            Self::Connector(_) => Direction::Down,
        }
    }
}

/// What an application did or saw on one flow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ApplicationEvent {
    /// An event of one connection of a reliable flow.
    Connection {
        /// The connection's number within the flow, from 0.
        number: u32,
        /// The event.
        event: ConnectionEvent,
    },
    /// The client's view of a payment.
    Payment(PaymentRecord),
    /// The server has read the whole request with this number.
    PaymentSeen(u64),
    /// Datagrams that the application passed to its socket.
    DatagramsSent(Batch<SentDatagram>),
    /// Datagrams that it received, in order of arrival.
    DatagramsReceived(Batch<ReceivedDatagram>),
    /// The sequence number of a datagram whose send call returned an error.
    DatagramRefused(u32),
    /// The sender has read an ICMP error for a datagram.
    DatagramError {
        /// The datagram's sequence number.
        sequence: u32,
        /// When the error was read.
        time: Timestamp,
    },
}

impl ApplicationEvent {
    /// When the application accepted a connection, or began to receive a batch of input.
    pub fn get_receive_time(&self) -> Option<Timestamp> {
        match self {
            Self::Connection { event: ConnectionEvent::Accepted(time), .. } => Some(*time),
            Self::Connection { event: ConnectionEvent::Read(batch), .. } => Some(batch.origin),
            Self::DatagramsReceived(batch) => Some(batch.origin),
            _ => None,
        }
    }
}

/// An event at one end of a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConnectionEvent {
    /// The opener called `connect`.
    Opened {
        /// The time of the call.
        time: Timestamp,
        /// The addresses, as the flow log shows them.
        tuple: FlowTuple,
    },
    /// The acceptor identified the connection.
    Accepted(Timestamp),
    /// Bytes that the socket accepted.
    Written(Batch<Progress>),
    /// Bytes that were read and matched the sender's.
    Read(Batch<Progress>),
    /// The application half-closed the connection.
    WriteFinished,
    /// It read the end of stream.
    ReadFinished(Timestamp),
    /// It got an explicit error.
    Failed(Timestamp),
    /// The byte at this offset differs from the sender's.
    Corrupted(u64),
}

/// Entries whose times are relative to `origin`, which keeps them short on disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch<T> {
    /// The time of offset 0.
    pub origin: Timestamp,
    /// The entries, in time order.
    pub entries: Vec<T>,
}

/// Consecutive reads or writes with no gap above 20 ms between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The time of the first call.
    pub offset_micros: u32,
    /// The time from the first call to the last; at most 100 ms.
    pub span_micros: u32,
    /// The bytes of all calls.
    pub bytes: u32,
}

/// A datagram that an application offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentDatagram {
    /// The time of the sender's call.
    pub offset_micros: u32,
    /// Its sequence number within the flow and direction.
    pub sequence: u32,
    /// The payload length.
    pub length: u16,
    /// Whether it is the first datagram of a video frame.
    pub starts_frame: bool,
}

/// A datagram that an application received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedDatagram {
    /// The socket's receive timestamp.
    pub offset_micros: u32,
    /// Its sequence number.
    pub sequence: u32,
    /// The time since the sender's call.
    pub delay_micros: u32,
    /// The index of the connector beside the sender; 0 if a shop sent it.
    pub sender: u16,
}

/// One payment, as its client saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentRecord {
    /// The scheduled arrival.
    pub arrival: Timestamp,
    /// When the response was complete; `None` after a timeout or an error.
    pub completion: Option<Timestamp>,
    /// The server's processing time.
    pub server_micros: u32,
    /// The number of exchanges, plus one for a new connection.
    pub round_trip_count: u32,
}

/// One direction of an uplink or an upstream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkId {
    /// A shop's uplink.
    Uplink {
        /// The index in the plan's `uplinks`.
        index: usize,
        /// The direction.
        direction: Direction,
    },
    /// A shared upstream.
    Upstream {
        /// The index in the plan's `upstreams`.
        index: usize,
        /// The direction.
        direction: Direction,
    },
}

impl LinkId {
    /// The width of a [`LinkBin`]: 100 ms for an uplink and 10 ms for an upstream.
    pub const fn get_bin_nanos(self) -> u64 {
        match self {
            Self::Uplink { .. } => 100_000_000,
            Self::Upstream { .. } => 10_000_000,
        }
    }
}

/// Consecutive bins of one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkSeries {
    /// The link.
    pub link: LinkId,
    /// The index of the first bin, counted from the clock's origin.
    pub first_bin: u32,
    /// The bins.
    pub bins: Vec<LinkBin>,
}

/// What a link did in one interval. Bytes are IP bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkBin {
    /// Bytes offered to the link, including those that it dropped.
    pub offered_bytes: u64,
    /// Bytes that left its queue.
    pub departed_bytes: u64,
    /// Packets lost to the buffer limit, random loss or a blackhole, but not to the MTU.
    pub lost_packets: u32,
    /// The time that the departed packets waited in the buffer.
    pub queue_delays: Histogram,
    /// Bytes that the link could have carried, regardless of faults.
    pub capacity_bytes: u64,
}

/// Traffic between one hub and one shop in one interval of [`HubTraffic::BIN_NANOS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubTraffic {
    /// The hub's index.
    pub hub: usize,
    /// The shop's index.
    pub shop: usize,
    /// The index of the interval, counted from the clock's origin.
    pub bin: u32,
    /// IP bytes in both directions.
    pub bytes: u64,
    /// Packets in both directions.
    pub packets: u32,
}

impl HubTraffic {
    /// The width of an interval.
    pub const BIN_NANOS: u64 = 250_000_000;

    /// The interval, in seconds on the reference clock.
    pub fn get_interval(&self) -> std::ops::Range<f64> {
        let width = Self::BIN_NANOS as f64 / 1e9;
        f64::from(self.bin) * width..f64::from(self.bin + 1) * width
    }
}

/// One occurrence of a fault.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The index in the plan's `faults`.
    pub index: usize,
    /// When it was injected.
    pub start: Timestamp,
    /// When it is undone; `None` if it is permanent or instantaneous.
    pub end: Option<Timestamp>,
    /// The targets of a hub fault.
    pub hubs: Vec<usize>,
    /// The targets of a connector fault.
    pub connectors: Vec<usize>,
}

/// A fact about a gateway process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GatewayEvent {
    /// It applied a policy version.
    PolicyApplied(PolicyVersion),
    /// It acknowledged a policy version.
    PolicyAcknowledged(PolicyVersion),
    /// A line of the flow log: for each closed flow, and for each open flow before a kill and at
    /// the end of the run. A flow can be reported repeatedly.
    Flow {
        /// The index of the shop at either end of the flow.
        shop: usize,
        /// The line.
        record: Box<FlowRecord>,
    },
    /// The counters of one of its sessions; see [`list_session_records`].
    Session(SessionCounters),
    /// Its resource use since the process started. Sample about once per second.
    Usage {
        /// User and system CPU time.
        cpu_micros: u64,
        /// Peak resident memory.
        peak_rss_bytes: u64,
    },
    /// It exited or panicked although no fault or teardown stopped it.
    UnexpectedExit(String),
    /// The CPU time that the simulator's cost model has charged since the process started.
    ModelledUsage {
        /// In microseconds of one core.
        cpu_micros: u64,
    },
    /// A shop has changed its active hub.
    HubChanged {
        /// As in its log.
        cause: String,
    },
}

/// Stream bytes that one end of a session has received since the session started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionCounters {
    /// The index of the session's shop.
    pub shop: usize,
    /// The index of the session's connector.
    pub connector: usize,
    /// Bytes delivered to applications.
    pub delivered_bytes: u64,
    /// Bytes that arrived more than once.
    pub duplicated_bytes: u64,
}

/// The accuracy of a part of the harness.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HarnessRecord {
    /// How late each packet or timer was handled.
    pub lateness: Histogram,
    /// Packets that it handled.
    pub packet_count: u64,
    /// Packets that it dropped although the scenario did not say so.
    pub dropped_packet_count: u64,
    /// Packets lost between machines.
    pub transit_lost_packet_count: u64,
    /// The one-way delay of the datagrams from other machines.
    pub transit_delay: Histogram,
    /// The measured error of its machine's reference clock.
    pub clock_error_micros: u64,
    /// The frames on the interfaces of gateway processes, indexed by `Role as usize`.
    pub frames: [InterfaceFrames; 3],
    /// How long real-time packets stayed in gateway processes, indexed likewise.
    pub voice_residence: [Histogram; 3],
}

/// The frames on some interfaces, as their hosts see them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterfaceFrames {
    /// Frames to the hosts.
    pub received: FrameCount,
    /// Frames from the hosts.
    pub sent: FrameCount,
}

/// A number of frames, each of which is one packet or one GSO batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameCount {
    /// The frames.
    pub frame_count: u64,
    /// The packets in them.
    pub packet_count: u64,
}

impl FrameCount {
    /// Counts a frame with `packet_count` packets.
    pub(crate) fn record_frame(&mut self, packet_count: u64) {
        self.merge(Self { frame_count: 1, packet_count });
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.frame_count += other.frame_count;
        self.packet_count += other.packet_count;
    }
}

impl HarnessRecord {
    /// Logs the record at the debug level, which shows the part that made a run void.
    pub(crate) fn log_summary(&self) {
        let get_quantiles = |histogram: &Histogram| {
            [0.5, 0.9, 0.99].map(|quantile| histogram.get_quantile_ms(quantile).unwrap_or(0.0))
        };
        tracing::debug!(
            thread = std::thread::current().name(),
            self.packet_count,
            self.dropped_packet_count,
            lateness_ms = ?get_quantiles(&self.lateness),
            transit_delay_ms = ?get_quantiles(&self.transit_delay),
            "accuracy at p50, p90 and p99"
        );
    }
}
