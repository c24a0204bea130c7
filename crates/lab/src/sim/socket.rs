//! The kernel between a host's applications and its gateway: TCP buffers and UDP sockets.
//!
//! The LAN has no delay and no loss. It keeps working while the gateway is paused or stopped.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use nestgate_node::{FlowHandle, OpenRetry};
use nestgate_wire::{FlowTuple, Timestamp, Transport};
use rustc_hash::FxHashMap;

use super::tcp::Connection;
use crate::history::Host;
use crate::scenario::{Plan, RoutedTransport, Service};
use crate::topology;
use crate::workload::{SocketId, Sockets};

/// An application's `SO_SNDBUF`, as the scenario format prescribes.
pub(super) const SEND_BUFFER_BYTES: usize = 256_000;
/// An application's receive queue (the Linux default). Only bytes in it count as delivered.
pub(super) const RECEIVE_QUEUE_BYTES: usize = 128 * 1024;
/// That queue plus the gateway's send buffer, which is lost when the gateway is killed.
pub(super) const INBOUND_BYTES: usize = RECEIVE_QUEUE_BYTES + 128 * 1024;
/// The listening UDP socket of the applications. Other sockets are numbered from 1.
pub(super) const LISTENING_SOCKET: SocketId = SocketId(0);
/// Source ports are allocated in rotation from the upper half of the port range.
const SOURCE_PORT_COUNT: u64 = 32_768;

pub(super) struct HostSockets {
    pub(super) plan: Arc<Plan>,
    pub(super) host: Host,
    pub(super) now: Timestamp,
    /// Whether the gateway process exists. It may be paused.
    pub(super) is_gateway_alive: bool,
    next_socket: u64,
    pub(super) streams: FxHashMap<SocketId, Stream>,
    /// The streams for which the gateway's driver has work.
    pub(super) dirty_streams: VecDeque<SocketId>,
    /// The routed streams whose application has used its socket.
    pub(super) dirty_connections: VecDeque<SocketId>,
    /// The addresses with which each connected UDP socket sends, and the reverse map.
    datagram_tuples: FxHashMap<SocketId, FlowTuple>,
    pub(super) datagram_sockets: FxHashMap<FlowTuple, SocketId>,
    /// The address to which each peer of the listening UDP socket has sent.
    pub(super) local_addresses: FxHashMap<SocketAddr, SocketAddr>,
    /// What the applications have sent at this instant.
    pub(super) sent_packets: Vec<LanPacket>,
}

/// One TCP connection between an application and the gateway, or else the far application.
#[derive(Default)]
pub(super) struct Stream {
    /// Present if the stream is routed. It then takes the role of the gateway.
    pub(super) connection: Option<Box<Connection>>,
    /// Whether that has received a SYN, and no application has accepted it.
    pub(super) is_half_open: bool,
    /// The earliest time for which it is among the timers.
    pub(super) timer_at: Option<Timestamp>,
    /// The addresses of a connection whose SYN the gateway holds.
    pub(super) pending_tuple: Option<FlowTuple>,
    pub(super) retry: OpenRetry,
    pub(super) flow: Option<FlowHandle>,
    pub(super) is_dirty: bool,
    pub(super) is_reset: bool,
    pub(super) is_closed_by_application: bool,
    /// Bytes from the application that the gateway has not read.
    pub(super) outbound: VecDeque<u8>,
    pub(super) is_writer_blocked: bool,
    pub(super) is_outbound_finished: bool,
    pub(super) is_finish_forwarded: bool,
    /// Bytes from the gateway that the application has not read.
    pub(super) inbound: VecDeque<u8>,
    pub(super) is_inbound_finished: bool,
    pub(super) read_bytes: u64,
    /// The arguments of the last `confirm_delivery`.
    pub(super) confirmed: (u64, bool),
    pub(super) is_confirmation_deferred: bool,
}

/// What travels between an application and a gateway outside proxied TCP.
pub(super) enum LanPacket {
    /// A real-time datagram. Without `is_intercepted`, it is for a connected socket of the gateway.
    Datagram { tuple: FlowTuple, payload: Vec<u8>, is_intercepted: bool },
    /// An IP packet of a routed connection.
    Routed(Vec<u8>),
}

impl HostSockets {
    pub(super) fn new(plan: Arc<Plan>, host: Host) -> Self {
        Self {
            plan,
            host,
            now: Timestamp::ZERO,
            is_gateway_alive: false,
            next_socket: 0,
            streams: FxHashMap::default(),
            dirty_streams: VecDeque::new(),
            datagram_tuples: FxHashMap::default(),
            dirty_connections: VecDeque::new(),
            datagram_sockets: FxHashMap::default(),
            local_addresses: FxHashMap::default(),
            sent_packets: Vec::new(),
        }
    }

    /// Returns a new socket and a local address that no recent socket of the deployment has.
    pub(super) fn allocate_socket(&mut self) -> (SocketId, SocketAddr) {
        self.next_socket += 1;
        let [a, b, c, _] = match self.host {
            Host::Shop(shop) => topology::get_device_address(shop).octets(),
            Host::Connector(connector) => {
                let [a, b, ..] = topology::APPLICATION_ADDRESS.octets();
                [a, b, connector as u8 + 1, 0]
            }
        };
        let address =
            Ipv4Addr::new(a, b, c, 20 + (self.next_socket / SOURCE_PORT_COUNT % 200) as u8);
        let port = (SOURCE_PORT_COUNT + self.next_socket % SOURCE_PORT_COUNT) as u16;
        (SocketId(self.next_socket), (address, port).into())
    }

    /// Schedules a stream for the gateway's driver, or for its routed connection.
    pub(super) fn mark_dirty(&mut self, socket: SocketId) {
        if let Some(stream) = self.streams.get_mut(&socket)
            && !std::mem::replace(&mut stream.is_dirty, true)
        {
            let is_routed = stream.connection.is_some();
            if is_routed { &mut self.dirty_connections } else { &mut self.dirty_streams }
                .push_back(socket);
        }
    }

    /// Whether this host reaches the shops through a router, and so through any connector.
    pub(super) fn has_router(&self) -> bool {
        matches!(self.host, Host::Connector(_)) && self.plan.get_pool_route().is_some()
    }

    fn get_stream(&mut self, socket: SocketId) -> io::Result<&mut Stream> {
        self.streams.get_mut(&socket).ok_or(ErrorKind::NotConnected.into())
    }

    fn get_writable_stream(&mut self, socket: SocketId) -> io::Result<&mut Stream> {
        let stream = self.get_stream(socket)?;
        if stream.is_reset { Err(ErrorKind::ConnectionReset.into()) } else { Ok(stream) }
    }
}

impl Stream {
    /// Aborts the connection from the gateway's side, which discards its send buffer.
    pub(super) fn reset(&mut self) {
        self.is_inbound_finished &= self.inbound.len() <= RECEIVE_QUEUE_BYTES;
        self.inbound.truncate(RECEIVE_QUEUE_BYTES);
        self.outbound.clear();
        self.is_reset = true;
        self.flow = None;
        self.pending_tuple = None;
    }
}

impl Sockets for HostSockets {
    fn get_time(&self) -> Timestamp {
        self.now
    }

    fn connect(&mut self, flow: usize) -> io::Result<(SocketId, FlowTuple)> {
        let (socket, source) = self.allocate_socket();
        let flow = &self.plan.flows[flow];
        let address = match self.host {
            Host::Shop(_) => topology::APPLICATION_ADDRESS,
            Host::Connector(_) => topology::get_device_address(flow.shop),
        };
        let destination = (address, topology::get_flow_port(flow)).into();
        let tuple = FlowTuple { source, destination };
        if flow.service == Service::Realtime {
            self.datagram_tuples.insert(socket, tuple);
            self.datagram_sockets.insert(tuple, socket);
            return Ok((socket, tuple));
        }
        let mut stream = Stream { pending_tuple: Some(tuple), ..Stream::default() };
        if let Some(routed) = flow.traffic.routed {
            let transport =
                if routed == RoutedTransport::Tcp { Transport::Tcp } else { Transport::Udp };
            stream = Stream {
                connection: Some(Box::new(Connection::new(tuple, transport))),
                ..Stream::default()
            };
        } else if !self.is_gateway_alive {
            stream.reset();
        }
        self.streams.insert(socket, stream);
        self.mark_dirty(socket);
        Ok((socket, tuple))
    }

    fn write(&mut self, socket: SocketId, data: &[u8]) -> io::Result<usize> {
        let stream = self.get_writable_stream(socket)?;
        if stream.pending_tuple.is_some()
            || stream.connection.as_ref().is_some_and(|it| !it.is_established())
        {
            return Err(ErrorKind::WouldBlock.into());
        }
        let length = data.len().min(SEND_BUFFER_BYTES - stream.outbound.len());
        stream.is_writer_blocked |= length < data.len();
        if length == 0 && !data.is_empty() {
            return Err(ErrorKind::WouldBlock.into());
        }
        stream.outbound.extend(&data[..length]);
        self.mark_dirty(socket);
        Ok(length)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let stream = self.get_stream(socket)?;
        if stream.inbound.is_empty() {
            return match (stream.is_inbound_finished, stream.is_reset) {
                (true, _) => Ok(0),
                (false, true) => Err(ErrorKind::ConnectionReset.into()),
                (false, false) => Err(ErrorKind::WouldBlock.into()),
            };
        }
        let was_queue_full = stream.inbound.len() > RECEIVE_QUEUE_BYTES;
        let length = buffer.len().min(stream.inbound.len());
        stream.inbound.read_exact(&mut buffer[..length])?;
        stream.read_bytes += length as u64;
        if was_queue_full || stream.connection.is_some() {
            self.mark_dirty(socket);
        }
        Ok(length)
    }

    fn shutdown_write(&mut self, socket: SocketId) -> io::Result<()> {
        self.get_writable_stream(socket)?.is_outbound_finished = true;
        self.mark_dirty(socket);
        Ok(())
    }

    fn close(&mut self, socket: SocketId) {
        let Some(stream) = self.streams.get_mut(&socket) else { return };
        stream.is_closed_by_application = true;
        stream.is_outbound_finished = true;
        self.mark_dirty(socket);
    }

    fn send_datagram(
        &mut self,
        socket: SocketId,
        destination: Option<SocketAddr>,
        payload: &[u8],
        _deadline: Timestamp,
    ) -> io::Result<()> {
        if !self.is_gateway_alive && !self.has_router() {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let tuple = match destination {
            None => self.datagram_tuples[&socket],
            Some(destination) => {
                FlowTuple { source: self.local_addresses[&destination], destination }
            }
        };
        let is_intercepted = destination.is_none() || self.plan.get_pool_route().is_some();
        self.sent_packets.push(LanPacket::Datagram {
            tuple,
            payload: payload.to_vec(),
            is_intercepted,
        });
        Ok(())
    }
}
