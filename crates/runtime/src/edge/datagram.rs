//! The UDP sockets of proxied datagram flows.
//!
//! All datagrams of a flow arrive on one socket, so the gateway reads them in their order. Video
//! has a socket of its own, so that a flood of it neither delays nor displaces voice.

mod handover;
mod receive;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use etherparse::{Ipv6Header, UdpHeader};
use mio::{Interest, Registry};
use nestgate_flow::{DatagramFlow, DatagramTable, Route, reverse_tuple};
use nestgate_node::dispatch::{Delivery, Dispatcher, Ingress};
use nestgate_node::{DatagramOutcome, Edge, FlowHandle};
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, Timestamp};
use rustix::thread::sched_getcpu;
use slab::Slab;
use socket2::{Socket, Type};
use tracing::debug;

pub(super) use self::handover::DatagramFlowState;
use super::SocketOptions;
use super::backlog_barrier::BacklogBarrier;
use super::neighbor::Neighbors;
use super::raw::{RawSockets, permit_fragmentation, set_error_reporting};
use crate::clock::{WallClock, get_time};
use crate::event_source::{Source, register_source};
use crate::handover::{bind_beside_predecessor, inherit_or_open};
use crate::socket::{
    Datagram, ReceiveBatch, create_socket, send_before, set_buffer_sizes, set_option, to_ip_address,
};

/// Bytes per kernel buffer. It holds the keyframes of many cameras; old datagrams expire anyway.
const KERNEL_BUFFER_SIZE: i32 = 4 << 20;
/// The time after which an iteration of the event loop reads no more sockets.
const ITERATION_BUDGET: Duration = Duration::from_millis(1);
/// The time allowed between the start of the write and the arrival at the application's socket.
const WRITE_ALLOWANCE: Duration = Duration::from_millis(1);
/// The most datagrams that wait for address resolution. Further ones count as lost.
const MAX_HELD_DATAGRAMS: usize = 1024;
/// A flow renews its element of the nftables set of replies at this interval, which bounds the time
/// until it is back after a firewall reload.
const RECORD_INTERVAL: Duration = Duration::from_millis(200);
/// How often held datagrams are tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// The socket of a closed flow refuses each datagram until none has arrived for this long. Afterwards
/// the application gets the kernel's port-unreachable errors, at most 1,000 a second for the host.
const LINGER_TIME: Duration = Duration::from_secs(3);
const MAX_LINGERING_SOCKETS: usize = 4096;

/// All UDP sockets of a worker.
pub(super) struct Datagrams {
    options: SocketOptions,
    sockets: Slab<DatagramSocket>,
    /// Indexes of readable sockets, by `Priority as usize`; they can be stale.
    ready: [VecDeque<usize>; 2],
    wall_clock: WallClock,
    /// The step count for which all sockets were last marked readable.
    step_count: u64,
    pub(super) neighbors: Neighbors,
    barrier: BacklogBarrier,
    /// Datagrams that wait for their next hop's link-layer address or for `barrier`, in their order.
    held: VecDeque<Delivery>,
    retry_at: Timestamp,
    /// The connected sockets of closed flows, with the times at which they are closed.
    lingering: VecDeque<(Timestamp, usize)>,
}

struct DatagramSocket {
    socket: Arc<Socket>,
    /// `None` for the connected socket of one flow.
    ingress: Option<Ingress>,
    priority: Priority,
    is_queued: bool,
    /// Its flow has ended, and it is removed once it is empty.
    is_closing: bool,
    /// When a datagram was last read from it.
    read_at: Timestamp,
    /// The wall clock's step count when the socket was last empty.
    step_count: u64,
}

impl Datagrams {
    pub(super) fn new(registry: &Registry, options: SocketOptions) -> io::Result<Self> {
        let wall_clock = WallClock::new(registry, Source::ClockStep.into())?;
        Ok(Self {
            options,
            sockets: Slab::new(),
            ready: Default::default(),
            step_count: wall_clock.get_step_count(),
            wall_clock,
            neighbors: Neighbors::open(registry, options.get_mark())?,
            barrier: BacklogBarrier::open(),
            held: VecDeque::new(),
            retry_at: Timestamp::ZERO,
            lingering: VecDeque::new(),
        })
    }

    /// Receives on `address`. Returns the socket's index and its port.
    pub(super) fn open_listener(
        &mut self,
        registry: &Registry,
        address: SocketAddr,
        ingress: Ingress,
    ) -> io::Result<(usize, u16)> {
        self.open_named_listener(registry, format!("UDP {address}"), address, ingress)
    }

    /// `name` identifies the socket in a handover.
    fn open_named_listener(
        &mut self,
        registry: &Registry,
        name: String,
        address: SocketAddr,
        ingress: Ingress,
    ) -> io::Result<(usize, u16)> {
        let socket = inherit_or_open(name, || {
            let socket = self.options.create_listener(address, Type::DGRAM, ingress)?;
            configure_datagram_socket(&socket, address)?;
            bind_beside_predecessor(&socket, address)?;
            Ok(socket)
        })?;
        if let Ingress::Forward { .. } = ingress {
            crate::intercept::register_forward(&socket)?;
            permit_fragmentation(&socket)?;
        }
        let port = to_ip_address(&socket.local_addr()?)?.port();
        Ok((self.insert_socket(registry, socket, Some(ingress))?, port))
    }

    /// Opens the TPROXY socket for video, and returns its port.
    pub(super) fn open_video_listener(
        &mut self,
        registry: &Registry,
        address: SocketAddr,
    ) -> io::Result<u16> {
        let name = format!("UDP video {address}");
        let (index, port) =
            self.open_named_listener(registry, name, address, Ingress::Transparent)?;
        self.sockets[index].priority = Priority::Elastic;
        Ok(port)
    }

    /// Sets whether TPROXY can select the video sockets. If not, the next rule selects the other one.
    pub(super) fn enable_video_sockets(&self, is_enabled: bool) {
        for (_, video) in self.sockets.iter().filter(|(_, it)| it.priority == Priority::Elastic) {
            if let Err(error) = video.socket.set_ip_transparent_v4(is_enabled) {
                debug!(%error, is_enabled, "cannot set IP_TRANSPARENT on a video socket");
            }
        }
    }

    /// Closes a forward's socket. Returns its flows, which the caller resets.
    pub(super) fn close_listener(
        &mut self,
        table: &mut DatagramTable,
        index: usize,
    ) -> Vec<FlowHandle> {
        let flows = table.list_flows().into_iter();
        let affected = flows.filter(|(_, flow)| flow.route == Route::Forward(index as u32));
        let affected: Vec<_> = affected.map(|(handle, _)| handle).collect();
        affected.iter().for_each(|flow| self.close(table, *flow));
        self.sockets.remove(index);
        affected
    }

    /// Adds a flow that the far gateway opened.
    pub(super) fn connect(
        &mut self,
        table: &mut DatagramTable,
        registry: &Registry,
        flow: FlowHandle,
        tuple: FlowTuple,
        preserves_source: bool,
    ) -> io::Result<()> {
        let application = tuple.destination;
        if preserves_source {
            table.insert_flow(flow, reverse_tuple(tuple), Route::Transparent);
            return Ok(());
        }
        let socket = create_socket(application.ip(), Type::DGRAM, None, self.options.get_mark())?;
        configure_datagram_socket(&socket, application)?;
        permit_fragmentation(&socket)?;
        socket.connect(&application.into())?;
        let gateway = to_ip_address(&socket.local_addr()?)?;
        let route = Route::Connected(self.insert_socket(registry, Arc::new(socket), None)? as u32);
        table.insert_flow(flow, FlowTuple { source: application, destination: gateway }, route);
        Ok(())
    }

    pub(super) fn close(&mut self, table: &mut DatagramTable, handle: FlowHandle) {
        if let Some(Route::Connected(index)) = table.remove_flow(handle).map(|it| it.route) {
            self.lingering.push_back((get_time() + LINGER_TIME, index as usize));
            if self.lingering.len() > MAX_LINGERING_SOCKETS {
                self.close_lingering_socket(Timestamp::MAX);
            }
        }
    }

    pub(super) fn set_ready(&mut self, index: usize) {
        if let Some(socket) = self.sockets.get_mut(index)
            && !std::mem::replace(&mut socket.is_queued, true)
        {
            self.ready[socket.priority as usize].push_back(index);
        }
    }

    pub(super) fn handle_clock_step(&mut self) {
        self.wall_clock.handle_step();
    }

    pub(super) fn handle_tick(&mut self) {
        // A handover, even one that has failed, leaves them disabled.
        self.enable_video_sockets(true);
        self.neighbors.remove_expired(get_time());
        while self.close_lingering_socket(get_time()) {}
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        if self.ready.iter().any(|ready| !ready.is_empty())
            || self.step_count != self.wall_clock.get_step_count()
        {
            Timestamp::ZERO
        } else if self.held.is_empty() {
            Timestamp::MAX
        } else {
            self.retry_at
        }
    }

    /// Reads the ready sockets of `priority` for at most [`ITERATION_BUDGET`], and retries held datagrams.
    pub(super) fn serve(
        &mut self,
        edge: &mut impl Edge,
        dispatcher: &mut Dispatcher,
        priority: Priority,
        raw: &RawSockets,
        batch: &mut ReceiveBatch,
    ) {
        if self.step_count != self.wall_clock.get_step_count() {
            // Empty every socket now, so that datagrams that arrive later are not expired.
            self.step_count = self.wall_clock.get_step_count();
            (0..self.sockets.capacity()).for_each(|index| self.set_ready(index));
        }
        let start = get_time();
        while let Some(index) = self.ready[priority as usize].pop_front() {
            self.read_socket(edge, dispatcher, raw, batch, index);
            if get_time() - start >= ITERATION_BUDGET {
                break;
            }
        }
        if !self.held.is_empty() && start >= self.retry_at {
            self.retry_at = start + RETRY_INTERVAL;
            let held = std::mem::take(&mut self.held);
            for delivery in &held {
                dispatcher
                    .datagrams
                    .get_flow(delivery.flow)
                    .into_iter()
                    .for_each(|flow| flow.held_count = 0);
            }
            held.into_iter().for_each(|delivery| self.deliver(edge, dispatcher, raw, delivery));
        }
    }

    /// Writes a datagram to its application, unless it is too old.
    pub(super) fn deliver(
        &mut self,
        edge: &mut impl Edge,
        dispatcher: &mut Dispatcher,
        raw: &RawSockets,
        delivery: Delivery,
    ) {
        let now = get_time();
        let Some(flow) = dispatcher.accept_delivery(edge, now, &delivery) else { return };
        // The kernel would keep the datagram for up to 3 s while it resolves the next hop.
        if now >= flow.resolved_until {
            let FlowTuple { source: application, destination: gateway } = flow.tuple;
            flow.resolved_until = self.neighbors.resolve_next_hop(now, gateway.ip(), application);
        }
        let deadline = delivery.deadline - WRITE_ALLOWANCE;
        let outcome = if now < flow.resolved_until
            && flow.held_count == 0
            && self.barrier.admit_write(now, sched_getcpu())
        {
            write_datagram(&self.sockets, raw, flow, &delivery, now, deadline)
        } else if now >= deadline {
            DatagramOutcome::Expired
        } else if self.held.len() < MAX_HELD_DATAGRAMS {
            flow.held_count += 1;
            return self.held.push_back(delivery);
        } else {
            DatagramOutcome::Lost
        };
        dispatcher.complete_delivery(edge, get_time(), &delivery, outcome);
    }

    /// Closes the oldest lingering socket if it is due at `now`, or queues it again if its application
    /// still sends. Returns whether one was due.
    fn close_lingering_socket(&mut self, now: Timestamp) -> bool {
        let due = self.lingering.pop_front_if(|(close_at, _)| *close_at <= now);
        let Some((_, index)) = due else { return false };
        if now < self.sockets[index].read_at + LINGER_TIME {
            self.lingering.push_back((now + LINGER_TIME, index));
            return true;
        }
        // Its queued datagrams are still owed a refusal.
        self.sockets[index].close_input();
        self.sockets[index].is_closing = true;
        self.set_ready(index);
        true
    }

    fn insert_socket(
        &mut self,
        registry: &Registry,
        socket: Arc<Socket>,
        ingress: Option<Ingress>,
    ) -> io::Result<usize> {
        let token = Source::Datagram(self.sockets.vacant_key()).into();
        register_source(registry, &socket, token, Interest::READABLE)?;
        let step_count = self.wall_clock.get_step_count();
        let (is_queued, is_closing) = (false, false);
        Ok(self.sockets.insert(DatagramSocket {
            socket,
            ingress,
            priority: Priority::Urgent,
            is_queued,
            is_closing,
            read_at: Timestamp::ZERO,
            step_count,
        }))
    }
}

impl DatagramSocket {
    /// Connects the socket to itself, so that the kernel refuses further datagrams.
    fn close_input(&self) {
        _ = self.socket.local_addr().and_then(|address| self.socket.connect(&address));
    }
}

fn configure_datagram_socket(socket: &Socket, family: SocketAddr) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
    // An IPv6 socket needs the IPv4 options too, for IPv4-mapped senders.
    set_option(socket, libc::SOL_IP, libc::IP_RECVORIGDSTADDR, 1)?;
    set_option(socket, libc::SOL_IP, libc::IP_RECVTOS, 1)?;
    if family.is_ipv6() {
        set_option(socket, libc::SOL_IPV6, libc::IPV6_RECVORIGDSTADDR, 1)?;
        set_option(socket, libc::SOL_IPV6, libc::IPV6_RECVTCLASS, 1)?;
    }
    set_buffer_sizes(socket, KERNEL_BUFFER_SIZE)
}

fn write_datagram(
    sockets: &Slab<DatagramSocket>,
    raw: &RawSockets,
    flow: &mut DatagramFlow,
    &Delivery { traffic_class, ref payload, .. }: &Delivery,
    now: Timestamp,
    deadline: Timestamp,
) -> DatagramOutcome {
    let FlowTuple { source: application, destination: gateway } = flow.tuple;
    let tuple = FlowTuple { source: gateway, destination: application };
    let datagram =
        Datagram { destination: Some(application), traffic_class, payload, ..Datagram::default() };
    let packet_length = Ipv6Header::LEN + UdpHeader::LEN + payload.len();
    let exceeded_mtu = flow.path_mtu.filter(|mtu| packet_length > usize::from(*mtu));
    // While the option is on, ICMP errors would collect in the socket's receive buffer.
    let send_on_socket = |index: u32, datagram| {
        let socket = &sockets[index as usize].socket;
        set_error_reporting(socket, application.ip(), true)?;
        let result = send_before(socket, datagram, deadline);
        _ = set_error_reporting(socket, application.ip(), false);
        result
    };
    // An ICMP error for an earlier datagram fails one write on a connected socket.
    for _ in 0..2 {
        let result = match flow.route {
            Route::Transparent if let Some(mtu) = exceeded_mtu => {
                raw.send_fragments(tuple, traffic_class, payload, mtu, deadline)
            }
            Route::Transparent | Route::Transit => {
                let records_flow = now >= flow.recorded_until;
                let result =
                    raw.send_datagram(tuple, records_flow, traffic_class, payload, deadline);
                if records_flow && result.is_ok() {
                    flow.recorded_until = now + RECORD_INTERVAL;
                }
                result
            }
            Route::Forward(index) => {
                send_on_socket(index, Datagram { source: Some(gateway.ip()), ..datagram })
            }
            Route::Connected(index) => send_on_socket(index, datagram),
        };
        match result {
            Ok(()) => return DatagramOutcome::Delivered,
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                return DatagramOutcome::Expired;
            }
            Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => break,
            Err(error) => debug!(%application, %error, "cannot write a datagram"),
        }
    }
    DatagramOutcome::Lost
}
