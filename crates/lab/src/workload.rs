//! The applications at both ends of every flow, without I/O.
//!
//! The two ends share no memory. Everything that both must know derives from the flow's seed, and
//! the accepting end identifies a flow from its payload.

mod batch;
mod connection;
mod datagram;
mod payload;
mod payment;
mod schedule;
mod transfer;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use nestgate_wire::{Class, FlowTuple, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use self::connection::{Connection, PendingConnection};
use self::datagram::DatagramEndpoint;
use self::payload::DatagramHeader;
pub(crate) use self::payload::encode_stream_identity;
pub use self::payload::{DATAGRAM_HEADER_BYTES, contains_marker};
use self::payment::{PaymentClient, PaymentServer};
pub(crate) use self::schedule::count_scheduled_datagrams;
pub use self::schedule::{BurstSchedule, get_data_direction};
use self::transfer::Transfer;
use crate::history::{ApplicationEvent, Histogram, Host, Record};
use crate::scenario::{Direction, Opener, Plan, Service};

/// The size of the buffer for one read or write, which holds the largest UDP payload.
const BUFFER_BYTES: usize = 64 * 1024;

/// Identifies a socket within one [`Application`]. The runner chooses the values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u64);

/// Non-blocking sockets, as a runner provides them to one [`Application`].
///
/// The runner chooses all addresses, and listens at the accepting side of every flow.
pub trait Sockets {
    /// Reads the reference clock.
    fn get_time(&self) -> Timestamp;

    /// Starts a TCP connection, or creates a connected UDP socket, for the flow with this index.
    /// Returns the addresses as the gateways' flow logs will show them.
    fn connect(&mut self, flow: usize) -> io::Result<(SocketId, FlowTuple)>;

    /// Writes to a TCP socket. After [`io::ErrorKind::WouldBlock`], also while it connects, the
    /// runner owes a call of [`Application::handle_ready`].
    fn write(&mut self, socket: SocketId, data: &[u8]) -> io::Result<usize>;

    /// Reads from a TCP socket; 0 is the end of stream. After a reset, the bytes in the receive
    /// queue come before the error, as on Linux.
    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize>;

    /// Half-closes a connected TCP socket.
    fn shutdown_write(&mut self, socket: SocketId) -> io::Result<()>;

    /// Closes a TCP socket. Bytes that were written are still sent.
    fn close(&mut self, socket: SocketId);

    /// Sends a datagram; `destination` is `None` on a connected socket. An error means that this
    /// datagram was refused. An error that belongs to an earlier one must not be returned here.
    /// [`io::ErrorKind::TimedOut`] means that nothing was sent, because `deadline` had passed.
    fn send_datagram(
        &mut self,
        socket: SocketId,
        destination: Option<SocketAddr>,
        payload: &[u8],
        deadline: Timestamp,
    ) -> io::Result<()>;
}

/// All application endpoints that one thread runs on one host.
///
/// Pass input to the `handle_*` methods, call [`advance`](Self::advance) at
/// [`poll_timeout`](Self::poll_timeout), and collect [`drain_records`](Self::drain_records) at any
/// time. Any call can move the timeout. At the end of the run, call [`finish`](Self::finish).
pub struct Application {
    state: State,
    endpoints: Slab<Entry>,
    timers: BinaryHeap<Reverse<(Timestamp, usize)>>,
    datagram_endpoints: FxHashMap<usize, usize>,
    /// The flow of each peer of a listening UDP socket.
    datagram_peers: FxHashMap<(SocketId, SocketAddr), usize>,
    lateness: Histogram,
}

/// What the endpoints of an application share.
struct State {
    plan: Arc<Plan>,
    host: Host,
    records: Vec<Record>,
    /// The endpoint of each socket that is not a listening one.
    socket_owners: FxHashMap<SocketId, usize>,
    paused_flows: FxHashSet<usize>,
    last_read_time: Timestamp,
    volume: Volume,
}

/// The reads and writes that moved payload.
#[derive(Clone, Copy, Default)]
pub(crate) struct Volume {
    pub(crate) call_count: u64,
    pub(crate) read_byte_count: u64,
}

impl Volume {
    fn record_read(&mut self, length: usize) {
        self.call_count += 1;
        self.read_byte_count += length as u64;
    }
}

/// What one endpoint can use while it runs.
struct Context<'a> {
    state: &'a mut State,
    sockets: &'a mut dyn Sockets,
    buffer: &'a mut [u8],
    endpoint: usize,
}

struct Entry {
    endpoint: Endpoint,
    timeout: Timestamp,
}

enum Endpoint {
    PendingConnection(PendingConnection),
    PaymentClient(PaymentClient),
    PaymentServer(PaymentServer),
    Transfer(Transfer),
    Datagram(DatagramEndpoint),
}

/// What an endpoint needs after it has run.
enum Step {
    /// To run again at this time, or on input.
    Wait(Timestamp),
    /// To be replaced by the endpoint that serves this connection.
    Serve(Box<Connection>),
    Done,
}

thread_local! {
    /// One buffer per thread, because a simulator thread runs thousands of applications.
    static BUFFER: std::cell::RefCell<Vec<u8>> = std::cell::RefCell::new(vec![0; BUFFER_BYTES]);
}

impl Application {
    /// Creates the applications on the LAN of `shop`.
    pub fn new_shop(plan: Arc<Plan>, shop: usize) -> Self {
        let flows = plan.shops[shop].flows.clone();
        let opened = flows.filter(|&flow| plan.flows[flow].traffic.opened_by == Opener::Shop);
        Self::new(plan.clone(), Host::Shop(shop), opened)
    }

    /// Creates applications beside `connector`. They accept any flow. Of the flows that the data
    /// centre opens, they open those with `shop % shard_count == shard_index`, where shards are
    /// counted over all connectors.
    pub fn new_datacenter(
        plan: Arc<Plan>,
        connector: usize,
        shard_index: usize,
        shard_count: usize,
    ) -> Self {
        let opened = plan.flows.iter().enumerate().filter_map(|(index, flow)| {
            let is_local = flow.shop % shard_count == shard_index;
            (is_local && flow.traffic.opened_by == Opener::Connector).then_some(index)
        });
        Self::new(plan.clone(), Host::Connector(connector), opened)
    }

    /// Takes a connection that a listening TCP socket accepted.
    pub fn handle_accept(&mut self, sockets: &mut dyn Sockets, socket: SocketId) {
        let key = self.add_endpoint(
            Endpoint::PendingConnection(PendingConnection::new(socket)),
            Timestamp::MAX,
        );
        self.state.socket_owners.insert(socket, key);
        self.run_endpoint(sockets, key);
    }

    /// Reports that a TCP socket has become readable or writable, or has an error.
    pub fn handle_ready(&mut self, sockets: &mut dyn Sockets, socket: SocketId) {
        let Some(&key) = self.state.socket_owners.get(&socket) else { return };
        if let Some(connection) = self.endpoints[key].endpoint.get_connection() {
            connection.mark_ready();
        }
        self.run_endpoint(sockets, key);
    }

    /// Takes a datagram that `socket` received at `received_at`.
    pub fn handle_datagram(
        &mut self,
        received_at: Timestamp,
        socket: SocketId,
        source: SocketAddr,
        payload: &[u8],
    ) {
        self.state.volume.record_read(payload.len());
        if let Err(detail) = self.route_datagram(received_at, socket, source, payload) {
            let (time, host) = (received_at, self.state.host);
            self.state.records.push(Record::Misdelivery { time, host, reliable: false, detail });
        }
    }

    /// Takes the UDP payload that an ICMP error quotes, of which 32 bytes suffice. The servers beside
    /// all connectors share one address, so one can get the error for another's datagram.
    pub fn handle_datagram_error(&mut self, time: Timestamp, quoted_payload: &[u8]) {
        if let Some(header) = DatagramHeader::parse(quoted_payload)
            && self.state.is_local(header.flow)
            && header.sequence != datagram::ANNOUNCEMENT_SEQUENCE
        {
            let event = ApplicationEvent::DatagramError { sequence: header.sequence, time };
            self.state.record(header.flow, event);
        }
    }

    /// Stops or resumes reading the streams of `flows`. Call it on the shop's application and on
    /// those of the data centre. Reading resumes by itself when a flow's traffic stops.
    pub fn set_reading(&mut self, sockets: &mut dyn Sockets, flows: &[usize], enabled: bool) {
        if !enabled {
            return self.state.paused_flows.extend(flows);
        }
        self.state.paused_flows.retain(|flow| !flows.contains(flow));
        let resumed = self.endpoints.iter_mut().filter_map(|(key, entry)| {
            flows.contains(&entry.endpoint.get_connection()?.flow).then_some(key)
        });
        for key in resumed.collect::<Vec<_>>() {
            self.run_endpoint(sockets, key);
        }
    }

    /// Runs the timers that have expired.
    pub fn advance(&mut self, sockets: &mut dyn Sockets) {
        let now = sockets.get_time();
        while let Some(&Reverse((timeout, key))) = self.timers.peek()
            && timeout <= now
        {
            self.timers.pop();
            if let Some(entry) = self.endpoints.get_mut(key).filter(|e| e.timeout == timeout) {
                entry.timeout = Timestamp::MAX;
                self.lateness.record(sockets.get_time() - timeout);
                self.run_endpoint(sockets, key);
            }
        }
    }

    /// When to call [`advance`](Self::advance); [`Timestamp::MAX`] if no timer runs.
    pub fn poll_timeout(&self) -> Timestamp {
        self.timers.peek().map_or(Timestamp::MAX, |&Reverse((timeout, _))| timeout)
    }

    /// Removes the records that are complete.
    pub fn drain_records(&mut self) -> impl Iterator<Item = Record> + '_ {
        self.state.records.drain(..)
    }

    /// Whether every endpoint has ended. The drain can end once this holds for all applications.
    pub fn is_idle(&self) -> bool {
        self.endpoints.is_empty()
    }

    /// When any endpoint last received stream bytes.
    pub fn get_last_read_time(&self) -> Timestamp {
        self.state.last_read_time
    }

    /// Returns the reads and writes since the last call.
    pub(crate) fn take_volume(&mut self) -> Volume {
        std::mem::take(&mut self.state.volume)
    }

    /// Removes the histogram of how late timers ran.
    pub fn take_lateness(&mut self) -> Histogram {
        std::mem::take(&mut self.lateness)
    }

    /// Reads what is still queued and completes all records.
    pub fn finish(&mut self, sockets: &mut dyn Sockets) {
        BUFFER.with_borrow_mut(|buffer| {
            for (endpoint, mut entry) in std::mem::take(&mut self.endpoints) {
                let context = &mut Context { state: &mut self.state, sockets, buffer, endpoint };
                if let Some(connection) = entry.endpoint.get_connection() {
                    connection.finish(context);
                }
                match &mut entry.endpoint {
                    Endpoint::PaymentClient(client) => client.finish(context),
                    Endpoint::Datagram(endpoint) => endpoint.finish(context.state),
                    _ => {}
                }
            }
        });
        self.state.socket_owners.clear();
    }

    fn new(plan: Arc<Plan>, host: Host, opened_flows: impl Iterator<Item = usize>) -> Self {
        let mut application = Self {
            state: State {
                plan: plan.clone(),
                host,
                records: Vec::new(),
                socket_owners: FxHashMap::default(),
                paused_flows: FxHashSet::default(),
                last_read_time: Timestamp::ZERO,
                volume: Volume::default(),
            },
            endpoints: Slab::new(),
            timers: BinaryHeap::new(),
            datagram_endpoints: FxHashMap::default(),
            datagram_peers: FxHashMap::default(),
            lateness: Histogram::default(),
        };
        for index in opened_flows {
            let flow = &plan.flows[index];
            let endpoint = match (flow.service, flow.class) {
                (Service::Realtime, _) => {
                    Endpoint::Datagram(DatagramEndpoint::new(&application.state, index, flow.start))
                }
                (_, Class::Payment) => Endpoint::PaymentClient(PaymentClient::new(&plan, index)),
                _ => Endpoint::Transfer(Transfer::new(&application.state, index, None)),
            };
            let key = application.add_endpoint(endpoint, schedule::get_open_time(flow));
            if flow.service == Service::Realtime {
                application.datagram_endpoints.insert(index, key);
            }
        }
        application
    }

    fn add_endpoint(&mut self, endpoint: Endpoint, timeout: Timestamp) -> usize {
        let key = self.endpoints.insert(Entry { endpoint, timeout: Timestamp::MAX });
        self.set_timer(key, timeout);
        key
    }

    fn set_timer(&mut self, key: usize, timeout: Timestamp) {
        if timeout < self.endpoints[key].timeout {
            self.endpoints[key].timeout = timeout;
            self.timers.push(Reverse((timeout, key)));
        }
    }

    fn run_endpoint(&mut self, sockets: &mut dyn Sockets, key: usize) {
        let step = BUFFER.with_borrow_mut(|buffer| {
            let context = &mut Context { state: &mut self.state, sockets, buffer, endpoint: key };
            match &mut self.endpoints[key].endpoint {
                Endpoint::PendingConnection(pending) => pending.advance(context),
                Endpoint::PaymentClient(client) => client.advance(context),
                Endpoint::PaymentServer(server) => server.advance(context),
                Endpoint::Transfer(transfer) => transfer.advance(context),
                Endpoint::Datagram(endpoint) => endpoint.advance(context),
            }
        });
        match step {
            Step::Wait(timeout) => self.set_timer(key, timeout),
            Step::Serve(connection) => {
                let flow = connection.flow;
                self.endpoints[key].endpoint = match self.state.plan.flows[flow].class {
                    Class::Payment => Endpoint::PaymentServer(PaymentServer::new(*connection)),
                    _ => Endpoint::Transfer(Transfer::new(&self.state, flow, Some(*connection))),
                };
                self.run_endpoint(sockets, key);
            }
            Step::Done => drop(self.endpoints.remove(key)),
        }
    }

    fn route_datagram(
        &mut self,
        received_at: Timestamp,
        socket: SocketId,
        source: SocketAddr,
        payload: &[u8],
    ) -> Result<(), String> {
        let header = DatagramHeader::parse(payload)
            .filter(|header| header.verify(&self.state.plan, payload))
            .ok_or_else(|| format!("a datagram of {} bytes is corrupted", payload.len()))?;
        let flow = header.flow;
        let is_opener = self.state.is_opener(flow);
        let matches_socket = if is_opener {
            let owner = self.state.socket_owners.get(&socket);
            owner.is_some() && owner == self.datagram_endpoints.get(&flow)
        } else {
            *self.datagram_peers.entry((socket, source)).or_insert(flow) == flow
        };
        let is_inbound = header.direction != self.state.get_send_direction();
        if !(matches_socket && is_inbound && self.state.is_local(flow)) {
            let host = self.state.host;
            return Err(format!(
                "a datagram of flow {flow} arrived on another flow, at {host:?} from {source}"
            ));
        }
        if !self.datagram_endpoints.contains_key(&flow) {
            let endpoint = DatagramEndpoint::new(&self.state, flow, received_at);
            let key = self.add_endpoint(Endpoint::Datagram(endpoint), received_at);
            self.datagram_endpoints.insert(flow, key);
        }
        match self.endpoints.get_mut(self.datagram_endpoints[&flow]).map(|e| &mut e.endpoint) {
            Some(Endpoint::Datagram(endpoint)) if endpoint.flow == flow => {
                let peer = (!is_opener).then_some((socket, source));
                endpoint.receive(&mut self.state, received_at, peer, &header);
            }
            // The endpoint has ended, but the checker must still see a late datagram.
            _ => {
                let mut endpoint = DatagramEndpoint::new(&self.state, flow, received_at);
                endpoint.receive(&mut self.state, received_at, None, &header);
                endpoint.finish(&mut self.state);
            }
        }
        Ok(())
    }
}

impl Endpoint {
    fn get_connection(&mut self) -> Option<&mut Connection> {
        match self {
            Self::PaymentClient(client) => client.connection.as_mut(),
            Self::PaymentServer(server) => Some(&mut server.connection),
            Self::Transfer(transfer) => transfer.connection.as_mut(),
            Self::PendingConnection(_) | Self::Datagram(_) => None,
        }
    }
}

impl State {
    fn record(&mut self, flow: usize, event: ApplicationEvent) {
        self.records.push(Record::Application { flow, host: self.host, event });
    }

    fn get_send_direction(&self) -> Direction {
        self.host.get_send_direction()
    }

    fn is_opener(&self, flow: usize) -> bool {
        let opened_by_shop = self.plan.flows[flow].traffic.opened_by == Opener::Shop;
        opened_by_shop == matches!(self.host, Host::Shop(_))
    }

    /// Whether one end of `flow` can be on this host.
    fn is_local(&self, flow: usize) -> bool {
        self.plan.flows.get(flow).is_some_and(|flow| match self.host {
            Host::Shop(shop) => flow.shop == shop,
            Host::Connector(_) => true,
        })
    }
}

impl Context<'_> {
    fn get_time(&self) -> Timestamp {
        self.sockets.get_time()
    }

    fn connect(&mut self, flow: usize) -> io::Result<(SocketId, FlowTuple)> {
        let (socket, tuple) = self.sockets.connect(flow)?;
        self.state.socket_owners.insert(socket, self.endpoint);
        Ok((socket, tuple))
    }

    fn close(&mut self, socket: SocketId) {
        self.state.socket_owners.remove(&socket);
        self.sockets.close(socket);
    }
}

#[cfg(test)]
mod tests;
