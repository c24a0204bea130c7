//! The interface between a state machine and its driver.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ipnet::IpNet;
pub use nestgate_flow::FlowHandle;
use nestgate_policy::{Policy, Roster, SignedPolicy};
use nestgate_proxy::MAX_STREAM_SLICES;
pub use nestgate_proxy::{
    BURST_SOCKET_BUFFER, Confirmation, DEFAULT_MEMORY_LIMIT, INITIAL_SOCKET_BUFFER, ResourceBudget,
    Resources,
};
use nestgate_tunnel::Batch;
pub use nestgate_tunnel::{Arrival, PathAddress, PathTransport};
use nestgate_wire::{Class, FlowEnd, FlowTuple, GatewayId, PolicyVersion, Timestamp, Transport};
use serde::{Deserialize, Serialize};

use crate::{DiagnosticMessage, Status, UplinkChange};

/// What every role implements.
///
/// Call order, with `now` never decreasing:
/// 1. Pass a batch of input to the `handle_*` methods, and to the methods of [`crate::Edge`].
/// 2. Call [`advance`](Self::advance).
/// 3. Drain [`poll_event`](Self::poll_event). If handling the events passed more input, go to 2.
/// 4. Drain [`poll_transmit`](Self::poll_transmit).
/// 5. Wait for input or for [`poll_timeout`](Self::poll_timeout).
pub trait Gateway: Any {
    /// Takes one UDP payload from a tunnel socket, and decrypts it in place.
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>);

    /// Takes consecutive UDP payloads of one source, which receive offload has joined. All but the last
    /// have `segment_size` bytes.
    fn handle_batch(&mut self, now: Timestamp, batch: ReceivedPacket<'_>, segment_size: usize) {
        batch.split_packets(segment_size).for_each(|packet| self.handle_packet(now, packet));
    }

    /// Announces a packet that [`handle_packet`](Self::handle_packet) will get soon, so that its cache
    /// misses overlap with other work. It has no other effect, and a driver may omit it.
    fn prefetch_state(&self, _packet: &[u8], _stage: PrefetchStage) {}

    /// Reports an ICMP port-unreachable error for a packet sent to `remote`. A hub uses it to
    /// distinguish an exited connector from a paused one.
    fn handle_port_unreachable(&mut self, _now: Timestamp, _remote: SocketAddr) {}

    /// Takes a result or an update from the store or the local disk.
    fn handle_store_event(&mut self, now: Timestamp, event: StoreEvent);

    /// Reports that the driver has not run for at least `duration` before `now`, although it was due.
    /// Call it before the input that has waited meanwhile.
    fn handle_pause(&mut self, _now: Timestamp, _duration: Duration) {}

    /// Runs expired timers and schedules what the input so far allows to be sent. The work of one
    /// call is bounded: [`poll_timeout`](Self::poll_timeout) is in the past while some is left.
    fn advance(&mut self, now: Timestamp);

    /// Schedules only payments and voice. A driver may call it, and then drain
    /// [`poll_early_transmit`](Self::poll_early_transmit), before it passes video and bulk.
    fn advance_urgent(&mut self, _now: Timestamp) {}

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<Event>;

    /// Appends the next batch of packets to `buffer`, and describes it.
    fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit>;

    /// Like [`poll_transmit`](Self::poll_transmit), for the batches that must not wait for more input, or
    /// gain nothing from it. A driver may drain it between packets.
    fn poll_early_transmit(&mut self, _now: Timestamp, _buffer: &mut Vec<u8>) -> Option<Transmit> {
        None
    }

    /// Returns the next tunnel socket that needs a new source port. The driver drains it before
    /// [`poll_transmit`](Self::poll_transmit).
    fn poll_rebind(&mut self) -> Option<usize> {
        None
    }

    /// Whether the last source port that has worked must stay open, however often the port changes.
    /// Hubs take a connector's closed port for its exit.
    fn needs_previous_port(&self) -> bool {
        false
    }

    /// The addresses of the authenticated paths that use TCP. The driver closes other connections.
    fn list_tcp_addresses(&self) -> Vec<PathAddress> {
        Vec::new()
    }

    /// When to call [`advance`](Self::advance) if no input arrives. It paces packets, so the
    /// driver's timer needs a precision of about 100 us.
    fn poll_timeout(&self) -> Timestamp;

    /// Starts to move work to other gateways. [`Event::Drained`] follows. A connector resets the
    /// streams that are open after `timeout`; hubs and shops have shorter limits of their own.
    fn start_drain(&mut self, now: Timestamp, timeout: Duration);

    /// The number of shops that a hub or a connector serves.
    fn count_shops(&self) -> usize {
        0
    }

    /// The number of real-time packets that the tunnels have received. By its changes the driver
    /// knows which packets' residence time to measure.
    fn get_realtime_packet_count(&self) -> u64 {
        0
    }

    /// Takes a snapshot for operators. Its cost grows with the number of peers.
    fn get_status(&self, now: Timestamp) -> Status;
}

impl dyn Gateway {
    /// The state machine as a `Role`, for the methods that only this role has.
    pub fn downcast_mut<Role: Gateway>(&mut self) -> Option<&mut Role> {
        (self as &mut dyn Any).downcast_mut()
    }
}

/// What [`Gateway::prefetch_state`] fetches. A packet passes both stages in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PrefetchStage {
    /// The record of the packet's sender.
    Peer,
    /// What that record points to.
    Path,
}

/// A UDP payload from a tunnel socket.
pub struct ReceivedPacket<'a> {
    /// The index of the socket. A shop has one per uplink; a connector has socket 0, and a hub one
    /// per local address.
    pub socket: usize,
    /// The source address.
    pub remote: SocketAddr,
    /// What has carried it.
    pub transport: PathTransport,
    /// When it reached the host.
    pub arrival: Arrival,
    /// The payload.
    pub bytes: &'a mut [u8],
}

impl<'a> ReceivedPacket<'a> {
    /// A packet that has arrived at `now`, and has overtaken no other.
    pub fn new(now: Timestamp, socket: usize, remote: SocketAddr, bytes: &'a mut [u8]) -> Self {
        Self { socket, remote, transport: PathTransport::Udp, arrival: now.into(), bytes }
    }

    pub(crate) fn split_packets(self, segment_size: usize) -> impl Iterator<Item = Self> {
        let Self { socket, remote, transport, arrival, bytes } = self;
        let packets = bytes.chunks_mut(segment_size);
        packets.map(move |bytes| Self { socket, remote, transport, arrival, bytes })
    }

    pub(crate) fn get_source(&self) -> PathAddress {
        PathAddress { socket: self.socket, remote: self.remote, transport: self.transport }
    }
}

/// Packets for one destination, appended to the driver's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The index of the tunnel socket.
    pub socket: usize,
    /// The remote address.
    pub destination: SocketAddr,
    /// What carries the packets.
    pub transport: PathTransport,
    /// The number of bytes appended: at most 64 packets and 65,000 bytes, as UDP GSO requires.
    pub length: usize,
    /// The size of each UDP payload. Only the last one can be shorter.
    pub segment_size: usize,
}

/// A request from a state machine to its driver.
#[derive(Debug)]
pub enum Event {
    /// The far gateway opened a flow, and the policy allows it. The driver connects to
    /// `tuple.destination`. `tuple.source` is unspecified or verified to belong to the opener.
    FlowOpened {
        /// The new flow.
        flow: FlowHandle,
        /// Its transport protocol.
        transport: Transport,
        /// Its addresses.
        tuple: FlowTuple,
        /// Its class.
        class: Class,
        /// The DSCP of its first packet.
        dscp: u8,
    },
    /// The destination has accepted a stream from [`crate::Edge::open_flow`], or the stream's rule
    /// has `early_accept`. The driver completes the application's handshake.
    StreamConnected {
        /// The stream.
        flow: FlowHandle,
        /// The DSCP of the packets to the application.
        dscp: u8,
    },
    /// [`crate::Edge::peek_stream`] has new bytes or the end of stream.
    StreamReadable(FlowHandle),
    /// The driver calls [`crate::Edge::confirm_delivery`] with what is delivered now, and confirms the rest
    /// of its writes as soon as they are. A report waits for the next `advance`.
    ConfirmationRequested(FlowHandle),
    /// A byte that has not arrived yet is TCP out-of-band data. As in TCP, it replaces an earlier mark.
    StreamOutOfBand {
        /// The stream.
        flow: FlowHandle,
        /// The byte's offset.
        offset: u64,
    },
    /// [`crate::Edge::poll_write_capacity`] is above 0 again.
    StreamWritable(FlowHandle),
    /// [`crate::Edge::get_socket_buffer_size`] has changed.
    SocketBufferResized {
        /// The stream.
        flow: FlowHandle,
        /// The new size in bytes.
        size: usize,
    },
    /// A flow has ended and its handle is invalid. Unless the record says
    /// [`FlowEnd::Finished`], the driver resets the application's TCP connection. The next
    /// datagram of a closed UDP flow opens a new flow.
    FlowClosed(Box<FlowRecord>),
    /// A datagram for the application. The driver reads the clock directly before the write, drops
    /// the datagram if `deadline` has passed, and calls [`crate::Edge::confirm_datagram`] in either
    /// case.
    Datagram {
        /// The datagram's flow.
        flow: FlowHandle,
        /// The latest time of delivery.
        deadline: Timestamp,
        /// The DSCP and ECN fields that the sender set.
        traffic_class: u8,
        /// The UDP payload.
        payload: Bytes,
        /// The argument for [`crate::Edge::confirm_datagram`].
        datagram_id: DatagramId,
    },
    /// An accepted datagram expired or was lost. The driver reports it like a refusal.
    DatagramUndelivered {
        /// The datagram's flow.
        flow: FlowHandle,
        /// The length of the UDP payload.
        length: usize,
        /// The first 64 bytes of the payload, or all of a shorter one.
        payload_prefix: Vec<u8>,
    },
    /// A routed IP packet for the TUN device.
    IpPacket {
        /// The IP packet.
        packet: Bytes,
        /// If not 0, it is a GSO packet with segments of this size. See [`SegmentLayout`](crate::SegmentLayout).
        segment_size: u16,
        /// Whether a local application has opened its flow.
        is_reply: bool,
    },
    /// The far gateway routes the datagrams of a real-time flow. The driver opens this flow, as if
    /// its application had sent a datagram, so that they use it.
    DatagramFlowNeeded(FlowRequest),
    /// Work for the store or the local disk.
    Store(StoreRequest),
    /// This policy is in force from now on, for queued packets too. Flows that were refused with
    /// [`Refusal::NotReady`] can be opened.
    PolicyApplied {
        /// The policy. A shop's fallback policy has version 0.
        policy: Arc<Policy>,
        /// A shop's group; `None` on hubs and connectors.
        group: Option<String>,
    },
    /// An application's packet that another connector has received, or that has waited for a lookup.
    /// The driver treats it like one of its own, before it polls for the next event.
    PassedPacket {
        /// The IP packet.
        packet: Vec<u8>,
        /// A time before which no connector had it.
        received_at: Timestamp,
        /// The argument for [`Connector::pass_packet`](crate::Connector::pass_packet).
        hop: PoolHop,
    },
    /// The driver calls [`Connector::answer_lookup`](crate::Connector::answer_lookup).
    LookupRequested(crate::LookupRequest),
    /// The driver repeats [`Connector::is_connection_unique`](crate::Connector::is_connection_unique).
    LookupResumed(crate::LookupKey),
    /// A routed packet has found no path in time, or another connector has not confirmed a UDP packet.
    /// The driver reports it like a refusal.
    PacketUndelivered {
        /// The start of the IP packet.
        quote: Vec<u8>,
    },
    /// A connector's tunnel to a hub has come up or has failed.
    HubStateChanged,
    /// What a connector reaches has changed, and with it the metrics of the routes that it publishes.
    Reachability(Reachability),
    /// A shop has learned its addresses, or they have changed.
    ShopAddresses(ShopAddresses),
    /// A shop has left its active hub for another, with this cause.
    HubChanged(&'static str),
    /// The policy has changed a shop's uplinks.
    UplinksChanged(Box<UplinkChange>),
    /// The gateway has begun to acknowledge this version.
    PolicyAcknowledged(PolicyVersion),
    /// At a shop: the driver answers with [`Shop::send_diagnostic`](crate::Shop::send_diagnostic).
    Diagnostic(DiagnosticRequest),
    /// A drain is complete, and the process can exit.
    Drained,
}

/// What a hub knows of a connector's process from its liveness connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Liveness {
    /// It has never opened one.
    #[default]
    Unknown,
    /// It has opened one, and its kernel has not closed that.
    Running,
    /// The last one has ended with a reset or a timeout.
    Lost,
    /// Its kernel has closed the last one with a FIN.
    Ended,
}

/// What a worker of a connector reaches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reachability {
    /// The worker's index.
    pub worker_index: u16,
    /// Whether it reaches any hub.
    pub has_hub: bool,
    /// By how much it must lower each metric to outrank what frozen connectors still publish.
    pub min_undercut: u8,
    /// The other connectors that it reaches, directly or through a hub.
    pub connectors: std::collections::BTreeSet<GatewayId>,
    /// Present while both a hub and a connector are unreachable, as in a partition between sites:
    /// the worker's shops whose active hub it reaches. The others may still use that connector.
    pub attached_shops: Option<std::collections::BTreeSet<GatewayId>>,
    /// How the worker's shops order the sites. The hash alone orders the connectors of the others.
    pub site_orders: std::collections::BTreeMap<GatewayId, nestgate_cluster::SiteOrder>,
}

/// The argument of [`Connector::pass_packet`](crate::Connector::pass_packet).
#[derive(Clone, Copy, Debug)]
pub struct PoolPacket<'a> {
    /// The IP packet.
    pub bytes: &'a [u8],
    /// A time before which no connector had it.
    pub received_at: Timestamp,
    /// Whether it belongs to proxied TCP.
    pub is_stream: bool,
    /// The default value, unless it came in an [`Event::PassedPacket`].
    pub hop: PoolHop,
    /// What the driver has of its flow.
    pub presence: crate::FlowPresence,
    /// A GSO packet is neither passed nor held. Unless it is local, the driver offers its segments.
    pub is_gso: bool,
}

/// The progress of a packet's search for the connector that owns its flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolHop {
    /// How often the packet has been passed.
    pub(crate) count: u8,
    /// Whether the receiver may open its flow without regard to more preferred connectors.
    pub(crate) is_in_order: bool,
    /// The connector that has passed it.
    #[serde(skip)]
    pub sender: Option<GatewayId>,
    /// When it began to wait for a lookup in this connector.
    #[serde(skip)]
    pub held_at: Option<Timestamp>,
}

/// What a shop knows of the inventory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShopAddresses {
    /// The shop's own LAN.
    pub own_prefixes: Vec<IpNet>,
    /// Prefixes that cover the LANs of all shops.
    pub shop_ranges: Vec<IpNet>,
    /// The shop's group.
    #[serde(default)]
    pub group: Option<String>,
    /// Where these values are from.
    #[serde(default)]
    pub source: Option<InventorySource>,
}

/// The hub that has told a shop its inventory entry, and the inventory that the hub had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventorySource {
    /// The hub's identifier.
    pub hub: GatewayId,
    /// The version of its inventory.
    pub version: nestgate_policy::InventoryVersion,
}

/// Work for the store or the local disk. Shops issue only `PersistPolicy` and the requests about names.
#[derive(Clone, Debug)]
pub enum StoreRequest {
    /// Start a linearizable read of the current policy, and answer with
    /// [`StoreEvent::PolicyRead`]. The answer may be omitted on failure: the request is repeated.
    ReadPolicy {
        /// Echoed in the answer.
        request_id: u64,
    },
    /// Write the policy to the local disk, sync it, and answer with
    /// [`StoreEvent::PolicyPersisted`].
    PersistPolicy(SignedPolicy),
    /// Look up a hub's DNS name, and answer with [`StoreEvent::HostResolved`] unless that fails.
    ResolveHost(String),
    /// A hub answers at one of a name's addresses, so those of earlier answers are no longer needed.
    ConfirmAddress {
        /// The DNS name.
        host: String,
        /// The address.
        ip: std::net::IpAddr,
    },
    /// Record in the store that a gateway (this one, or a hub's shop) acknowledged a version.
    RecordAcknowledgement {
        /// The gateway's name.
        gateway: String,
        /// The acknowledged version.
        version: PolicyVersion,
    },
}

/// A result or an update from the store or the local disk.
#[derive(Clone, Debug)]
pub enum StoreEvent {
    /// The answer to [`StoreRequest::ReadPolicy`].
    PolicyRead {
        /// The identifier of the request.
        request_id: u64,
        /// The current policy.
        policy: SignedPolicy,
    },
    /// The store's watch reported a committed policy.
    PolicyChanged(SignedPolicy),
    /// The enrolled shops, at start and after each change (hubs and connectors only).
    RosterChanged(Arc<Roster>),
    /// The answer to [`StoreRequest::PersistPolicy`].
    PolicyPersisted(PolicyVersion),
    /// The kernel's rules have this version, and no higher one is acknowledged. A driver that
    /// installs rules sends version 0 before any other input.
    RulesInstalled(PolicyVersion),
    /// An answer to any worker's [`StoreRequest::ResolveHost`].
    HostResolved {
        /// The DNS name.
        host: String,
        /// Its addresses, sorted.
        ips: Vec<std::net::IpAddr>,
    },
}

/// A flow that a local application opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowRequest {
    /// Its transport protocol.
    pub transport: Transport,
    /// Its addresses. A static port forward passes an unspecified source IP address.
    pub tuple: FlowTuple,
    /// The DSCP of its first packet.
    pub dscp: u8,
}

/// Why a gateway does not accept a flow, a datagram or a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The driver holds a TCP connection and retries after [`Event::PolicyApplied`].
    #[error("no policy version is confirmed yet")]
    NotReady,
    /// The policy does not allow the flow.
    #[error("the policy does not allow this flow")]
    Denied,
    /// No permitted path works, or none can meet the age limit.
    #[error("no permitted path can deliver it in time")]
    NoPath,
    /// A queue or table is full.
    #[error("a queue or table is at its limit")]
    LimitReached,
    /// The gateway is draining.
    #[error("the gateway is draining")]
    Draining,
    /// The packet is not routed, because it is a real-time datagram. The driver opens its flow.
    #[error("a real-time datagram needs a datagram flow")]
    NeedsFlow,
    /// The driver answers a routed packet with an ICMP packet-too-big error.
    #[error("the packet exceeds the tunnel MTU of {mtu} bytes")]
    TooBig {
        /// The largest IP packet that the tunnel routes.
        mtu: u16,
    },
}

/// Received bytes of a stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamView<'a> {
    /// The bytes in consecutive slices, followed by empty ones.
    pub slices: [&'a [u8]; MAX_STREAM_SLICES],
    /// Whether the end of stream follows these bytes.
    pub finished: bool,
}

impl StreamView<'_> {
    /// The number of bytes.
    pub fn get_length(&self) -> usize {
        self.slices.iter().map(|slice| slice.len()).sum()
    }
}

/// Identifies one received datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatagramId {
    /// The datagram's flow.
    pub flow: FlowHandle,
    /// Its sequence number in the flow.
    pub sequence: u64,
}

/// What the driver did with a received datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramOutcome {
    /// It was written before its deadline.
    Delivered,
    /// Its deadline had passed.
    Expired,
    /// The write failed.
    Lost,
}

/// One line of the flow log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowRecord {
    /// The flow's handle in this process.
    pub flow: FlowHandle,
    /// The name of the far gateway.
    pub peer: String,
    /// Whether a local application opened the flow.
    pub opened_locally: bool,
    /// Its transport protocol.
    pub transport: Transport,
    /// Its addresses.
    pub tuple: FlowTuple,
    /// Its class.
    pub class: Class,
    /// Bytes taken from the local application.
    pub accepted_bytes: u64,
    /// Of those, the bytes that the far gateway acknowledged as delivered.
    pub acknowledged_bytes: u64,
    /// Bytes that this gateway delivered to the local application, and so acknowledges.
    pub delivered_bytes: u64,
    /// Whether the far application has reset the connection instead of answering.
    #[serde(skip)]
    pub is_request_aborted: bool,
    /// How the flow ended; `None` while it is open.
    pub end: Option<FlowEnd>,
    /// For a voice flow, what the local application's current or last call got.
    #[serde(default)]
    pub call: Option<crate::CallQuality>,
}

impl Transmit {
    /// Appends one packet to `buffer`.
    pub(crate) fn append_packet(address: PathAddress, packet: &[u8], buffer: &mut Vec<u8>) -> Self {
        buffer.extend_from_slice(packet);
        Batch { address, length: packet.len(), segment_size: packet.len() }.into()
    }
}

impl From<Batch> for Transmit {
    fn from(Batch { address, length, segment_size }: Batch) -> Self {
        let PathAddress { socket, remote: destination, transport } = address;
        Self { socket, destination, transport, length, segment_size }
    }
}

/// An operator's message, which a hub has relayed. The driver authenticates it.
#[derive(Debug)]
pub struct DiagnosticRequest {
    /// That hub.
    pub hub: GatewayId,
    /// The message.
    pub message: DiagnosticMessage,
    /// The most responses that the path takes at once without delaying voice.
    pub max_response_count: u8,
}
