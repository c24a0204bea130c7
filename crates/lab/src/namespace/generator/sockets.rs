//! The kernel sockets of a generator's applications.

use std::collections::BTreeSet;
use std::io::{self, IoSliceMut, Read};
use std::net::{Ipv4Addr, Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nestgate_runtime::{Datagram, send_before};
use nestgate_wire::{FlowTuple, Timestamp};
use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};

use super::HostJob;
use crate::history::{Host, Record};
use crate::namespace::os::clock::ReferenceClock;
use crate::namespace::os::netns::NetworkNamespace;
use crate::namespace::os::system;
use crate::scenario::{FlowPlan, Opener, Plan, Service};
use crate::topology::{APPLICATION_ADDRESS, get_class_ports, get_device_address};
use crate::workload::{Application, SocketId, Sockets};

/// `SO_SNDBUF` of TCP sockets, as the scenario format prescribes.
const STREAM_SEND_BUFFER_SIZE: usize = 256_000;
/// The buffers of UDP sockets, in bytes: about 10,000 datagrams.
const DATAGRAM_BUFFER_SIZE: usize = 16 << 20;
/// The kernel limits it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Each attempt to send consumes the pending ICMP error of an earlier datagram, and another can
/// arrive meanwhile.
const MAX_SEND_ATTEMPTS: usize = 8;

pub(super) struct SocketTable {
    pub(super) clock: ReferenceClock,
    /// The index of the host whose application is running.
    pub(super) current_host: usize,
    plan: Arc<Plan>,
    hosts: Vec<(Host, NetworkNamespace)>,
    registry: Registry,
    entries: FxHashMap<SocketId, Entry>,
    next_id: u64,
    buffer: Vec<u8>,
    received_datagram_count: u64,
    /// An error of the harness itself, such as a lack of descriptors.
    failure: Option<String>,
}

struct Entry {
    socket: Socket,
    host: usize,
    kind: Kind,
    /// The datagrams that overflowed the receive buffer.
    drop_count: u32,
}

#[derive(Clone, Copy)]
enum Kind {
    Listener,
    Stream,
    Datagram,
}

impl SocketTable {
    /// Opens the listening sockets of every host.
    pub(super) fn new(
        plan: Arc<Plan>,
        jobs: &[HostJob],
        registry: Registry,
    ) -> anyhow::Result<Self> {
        let open_host =
            |job: &HostJob| Ok((job.host, NetworkNamespace::open(&job.namespace_path)?));
        let mut table = Self {
            clock: ReferenceClock::start(),
            current_host: 0,
            hosts: jobs.iter().map(open_host).collect::<anyhow::Result<_>>()?,
            plan,
            registry,
            entries: FxHashMap::default(),
            next_id: 0,
            buffer: vec![0; 65_536],
            received_datagram_count: 0,
            failure: None,
        };
        for (host, job) in jobs.iter().enumerate() {
            table.current_host = host;
            table
                .open_listeners(job)
                .with_context(|| format!("cannot listen at {:?}", job.host))?;
        }
        Ok(table)
    }

    pub(super) fn find_host(&self, token: Token) -> Option<usize> {
        self.entries.get(&SocketId(token.0 as u64)).map(|entry| entry.host)
    }

    /// Passes a socket's event to the application of its host.
    pub(super) fn dispatch(&mut self, event: &Event, application: &mut Application) {
        let id = SocketId(event.token().0 as u64);
        match self.entries[&id].kind {
            Kind::Stream => application.handle_ready(self, id),
            Kind::Listener => self.accept_connections(id, application),
            Kind::Datagram => {
                if event.is_error() {
                    self.receive_datagrams(id, MsgFlags::MSG_ERRQUEUE, application);
                }
                self.receive_datagrams(id, MsgFlags::empty(), application);
            }
        }
    }

    /// Returns the numbers of received datagrams and of those that overflowed a socket.
    pub(super) fn count_datagrams(&self) -> (u64, u64) {
        let drop_count = self.entries.values().map(|entry| u64::from(entry.drop_count)).sum();
        (self.received_datagram_count, drop_count)
    }

    pub(super) fn take_failure(&mut self) -> Option<Record> {
        self.failure.take().map(Record::NotRun)
    }

    fn open_listeners(&mut self, job: &HostJob) -> anyhow::Result<()> {
        let (flows, opener) = match job.host {
            Host::Shop(shop) => (self.plan.shops[shop].flows.clone(), Opener::Connector),
            Host::Connector(_) => (0..self.plan.flows.len(), Opener::Shop),
        };
        let accepted =
            self.plan.flows[flows].iter().filter(|flow| flow.traffic.opened_by == opener);
        let ports: BTreeSet<_> =
            accepted.map(|flow| (get_port(flow), flow.service == Service::Realtime)).collect();
        let (shard, shard_count) = job.shard;
        for (port, is_realtime) in ports {
            // One process gets all datagrams, so that a flow has one receiver per host. If there
            // are enough others, it gets no streams, which would delay its timers.
            if if is_realtime { shard > 0 } else { shard == 0 && shard_count > 2 } {
                continue;
            }
            let socket = self.create_socket(is_realtime)?;
            socket.set_reuse_port(true)?;
            socket.bind(&SocketAddr::from((get_host_address(job.host), port)).into())?;
            if !is_realtime {
                socket.listen(LISTEN_BACKLOG)?;
            }
            self.add_socket(socket, if is_realtime { Kind::Datagram } else { Kind::Listener })?;
        }
        Ok(())
    }

    fn create_socket(&self, is_realtime: bool) -> anyhow::Result<Socket> {
        self.hosts[self.current_host].1.enter()?;
        let kind = if is_realtime { Type::DGRAM } else { Type::STREAM };
        let socket = Socket::new(Domain::IPV4, kind.nonblocking(), None)?;
        if is_realtime {
            setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
            setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
            setsockopt(&socket, sockopt::RxqOvfl, &1)?;
            system::set_buffer_sizes(&socket, DATAGRAM_BUFFER_SIZE)?;
        } else {
            // Accepted sockets inherit both options.
            socket.set_tcp_nodelay(true)?;
            socket.set_send_buffer_size(STREAM_SEND_BUFFER_SIZE)?;
        }
        Ok(socket)
    }

    fn add_socket(&mut self, socket: Socket, kind: Kind) -> io::Result<SocketId> {
        self.next_id += 1;
        let interest = match kind {
            Kind::Stream => Interest::READABLE | Interest::WRITABLE,
            Kind::Listener | Kind::Datagram => Interest::READABLE,
        };
        let token = Token(self.next_id as usize);
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), token, interest)?;
        let id = SocketId(self.next_id);
        self.entries.insert(id, Entry { socket, host: self.current_host, kind, drop_count: 0 });
        Ok(id)
    }

    fn accept_connections(&mut self, listener: SocketId, application: &mut Application) {
        loop {
            let flags = libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC;
            let accepted = self.entries[&listener].socket.accept4(flags);
            match accepted.and_then(|(socket, _)| self.add_socket(socket, Kind::Stream)) {
                Ok(id) => application.handle_accept(self, id),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) => {
                    self.failure = Some(format!("a generator cannot accept a connection: {error}"));
                    return;
                }
            }
        }
    }

    /// Drains the receive queue, or with `MSG_ERRQUEUE` the queue of ICMP errors.
    fn receive_datagrams(&mut self, id: SocketId, flags: MsgFlags, application: &mut Application) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let mut control =
            nix::cmsg_space!(TimeSpec, u32, libc::sock_extended_err, libc::sockaddr_in6);
        loop {
            let mut vectors = [IoSliceMut::new(&mut self.buffer)];
            let descriptor = entry.socket.as_raw_fd();
            let message =
                match recvmsg::<SockaddrIn>(descriptor, &mut vectors, Some(&mut control), flags) {
                    Ok(message) => message,
                    Err(Errno::EAGAIN) => return,
                    // The call reported and cleared a pending ICMP error.
                    Err(_) => continue,
                };
            let mut received_at = None;
            for item in message.cmsgs().into_iter().flatten() {
                match item {
                    ControlMessageOwned::ScmTimestampns(time) => {
                        let wall_time_ns = Duration::from(time).as_nanos() as i64;
                        received_at = Some(self.clock.convert_wall_time(wall_time_ns));
                    }
                    ControlMessageOwned::RxqOvfl(count) => entry.drop_count = count,
                    _ => {}
                }
            }
            let (source, length) = (message.address, message.bytes);
            let payload = &self.buffer[..length];
            if flags.contains(MsgFlags::MSG_ERRQUEUE) {
                application.handle_datagram_error(self.clock.get_time(), payload);
            } else if let Some(source) = source {
                self.received_datagram_count += 1;
                let received_at = received_at.unwrap_or_else(|| self.clock.get_time());
                application.handle_datagram(
                    received_at,
                    id,
                    SocketAddr::V4(source.into()),
                    payload,
                );
            }
        }
    }

    fn get_socket(&self, id: SocketId) -> io::Result<&Socket> {
        Ok(&self.entries.get(&id).ok_or(io::ErrorKind::NotConnected)?.socket)
    }
}

impl Sockets for SocketTable {
    fn get_time(&self) -> Timestamp {
        self.clock.get_time()
    }

    fn connect(&mut self, flow: usize) -> io::Result<(SocketId, FlowTuple)> {
        let flow = &self.plan.flows[flow];
        let address = match flow.traffic.opened_by {
            Opener::Shop => APPLICATION_ADDRESS,
            Opener::Connector => get_device_address(flow.shop),
        };
        let destination = SocketAddr::from((address, get_port(flow)));
        let is_realtime = flow.service == Service::Realtime;
        let socket = self.create_socket(is_realtime).map_err(|error| {
            self.failure = Some(format!("a generator cannot create a socket: {error:#}"));
            io::Error::other(error)
        })?;
        match socket.connect(&destination.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let source = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)?;
        let id =
            self.add_socket(socket, if is_realtime { Kind::Datagram } else { Kind::Stream })?;
        Ok((id, FlowTuple { source, destination }))
    }

    fn write(&mut self, socket: SocketId, data: &[u8]) -> io::Result<usize> {
        self.get_socket(socket)?.send(data)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.get_socket(socket)?.read(buffer)
    }

    fn shutdown_write(&mut self, socket: SocketId) -> io::Result<()> {
        self.get_socket(socket)?.shutdown(Shutdown::Write)
    }

    fn close(&mut self, socket: SocketId) {
        self.entries.remove(&socket);
    }

    fn send_datagram(
        &mut self,
        socket: SocketId,
        destination: Option<SocketAddr>,
        payload: &[u8],
        deadline: Timestamp,
    ) -> io::Result<()> {
        let socket = self.get_socket(socket)?;
        // A pause between the two readings makes the converted deadline earlier.
        let deadline = nestgate_runtime::get_time() + self.clock.get_delay(deadline);
        let datagram = Datagram { destination, payload, ..Datagram::default() };
        let send = || send_before(socket, datagram, deadline);
        (1..MAX_SEND_ATTEMPTS).fold(send(), |result, _| result.or_else(|_| send()))
    }
}

fn get_port(flow: &FlowPlan) -> u16 {
    *get_class_ports(flow.class).start()
}

fn get_host_address(host: Host) -> Ipv4Addr {
    match host {
        Host::Shop(shop) => get_device_address(shop),
        Host::Connector(_) => APPLICATION_ADDRESS,
    }
}
