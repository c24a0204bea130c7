//! Accepts the TCP connections of local applications.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use mio::{Interest, Registry};
use nestgate_node::dispatch::{Handshake, Ingress, SynTable};
use nestgate_node::{Edge, FlowHandle, FlowRequest, Refusal};
use nestgate_wire::{ResetReason, Transport};
use slab::Slab;
use socket2::{Socket, Type};
use tracing::{debug, warn};

use super::SocketOptions;
use super::stream::{Streams, configure_stream_socket, limit_window_scale};
use crate::clock::get_time;
use crate::event_source::{Source, register_source};
use crate::handover::{bind_beside_predecessor, inherit_or_open, take_covered_listeners};
use crate::socket::{covers_forward_address, get_syn_dscp, set_dscp, set_option, to_ip_address};

/// The most connections that wait in the kernel, for example for the first policy.
const BACKLOG: i32 = 4096;
/// The most connections that one iteration of the event loop accepts per listener.
const ACCEPT_BUDGET: usize = 16;

/// The sockets of the forwards, by their listening address and destination. All workers share them,
/// so that the waiting connections stay when the inventory gives a forward to another worker.
static FORWARD_SOCKETS: Mutex<BTreeMap<(SocketAddr, SocketAddr), Weak<Sockets>>> =
    Mutex::new(BTreeMap::new());

/// The socket of a listener, and then the inherited ones on addresses that its wildcard covers.
type Sockets = Vec<Arc<Socket>>;

#[derive(Default)]
pub(super) struct Listeners(Slab<Listener>);

struct Listener {
    sockets: Arc<Sockets>,
    address: SocketAddr,
    ingress: Ingress,
    is_readable: bool,
    /// Whether this worker takes its connections.
    is_accepting: bool,
    /// A connection that waits for the first policy. Later ones wait in the backlog.
    held: Option<(Socket, FlowRequest)>,
}

impl Listeners {
    /// Listens on `address`. Returns the listener's index and its port.
    pub(super) fn open(
        &mut self,
        registry: &Registry,
        options: SocketOptions,
        address: SocketAddr,
        ingress: Ingress,
    ) -> io::Result<(usize, u16)> {
        let sockets = match ingress {
            Ingress::Transparent => open_sockets(options, address, ingress)?,
            Ingress::Forward { destination } => {
                let mut sockets = FORWARD_SOCKETS.lock().unwrap_or_else(PoisonError::into_inner);
                // Two inherited sockets need no `bind`, which would fail at the next start.
                let overlaps = |other: SocketAddr| {
                    other != address
                        && other.port() != 0
                        && (covers_forward_address(address, other)
                            || covers_forward_address(other, address))
                };
                if sockets.iter().any(|((other, _), it)| it.strong_count() > 0 && overlaps(*other))
                {
                    return Err(io::Error::from_raw_os_error(libc::EADDRINUSE));
                }
                let shared = sockets.entry((address, destination)).or_default();
                // A second forward of this worker with the same addresses must fail to bind.
                let is_new =
                    |sockets: &_| self.0.iter().all(|(_, it)| !Arc::ptr_eq(&it.sockets, sockets));
                let own = shared.upgrade().filter(is_new);
                let own = own.map_or_else(|| open_sockets(options, address, ingress), Ok)?;
                *shared = Arc::downgrade(&own);
                own
            }
        };
        let port = to_ip_address(&sockets[0].local_addr()?)?.port();
        let token = Source::Listener(self.0.vacant_key()).into();
        sockets
            .iter()
            .try_for_each(|it| register_source(registry, it, token, Interest::READABLE))?;
        Ok((
            self.0.insert(Listener {
                sockets,
                address,
                ingress,
                is_readable: false,
                is_accepting: true,
                held: None,
            }),
            port,
        ))
    }

    pub(super) fn set_accepting(&mut self, index: usize, is_accepting: bool) {
        let listener = &mut self.0[index];
        listener.is_readable |= is_accepting && !listener.is_accepting;
        listener.is_accepting = is_accepting;
    }

    pub(super) fn set_ready(&mut self, index: usize) {
        if let Some(listener) = self.0.get_mut(index) {
            listener.is_readable |= listener.held.is_none();
        }
    }

    /// Sets the DSCP of the SYN-ACKs of the TPROXY listeners.
    pub(super) fn set_dscp(&self, dscp: u8) {
        for (_, listener) in &self.0 {
            if let Ingress::Transparent = listener.ingress {
                _ = set_dscp(&listener.sockets[0], listener.address.ip(), dscp);
            }
        }
    }

    /// Tries again after a new policy or a lack of descriptors.
    pub(super) fn resume(&mut self) {
        self.0.iter_mut().for_each(|(_, listener)| listener.is_readable = true);
    }

    pub(super) fn has_input(&self) -> bool {
        self.0.iter().any(|(_, listener)| listener.is_readable)
    }

    pub(super) fn serve(
        &mut self,
        edge: &mut impl Edge,
        streams: &mut Streams,
        syns: &mut SynTable,
    ) {
        for (_, listener) in &mut self.0 {
            for _ in 0..ACCEPT_BUDGET {
                let Some((socket, request)) = listener.accept_connection() else { break };
                let result = match syns.complete_handshake(get_time(), request.tuple) {
                    Handshake::Connected { flow, dscp, sequence_number } => {
                        _ = set_dscp(&socket, request.tuple.source.ip(), dscp);
                        Ok((flow, Some(sequence_number)))
                    }
                    // Dropping the socket resets the connection.
                    Handshake::FlowClosed => continue,
                    Handshake::NotHeld => {
                        open_flow(edge, &socket, request).map(|flow| (flow, None))
                    }
                };
                match result {
                    Ok((flow, sequence_number)) => {
                        if let Err(error) = streams.insert_accepted(flow, socket, sequence_number) {
                            warn!(%error, "cannot add a connection to epoll");
                            edge.reset_flow(get_time(), flow, ResetReason::LimitReached);
                        }
                    }
                    Err(Refusal::NotReady) => {
                        listener.held = Some((socket, request));
                        listener.is_readable = false;
                    }
                    Err(refusal) => debug!(?request.tuple, %refusal, "refused a connection"),
                }
            }
        }
    }
}

fn open_sockets(
    options: SocketOptions,
    address: SocketAddr,
    ingress: Ingress,
) -> io::Result<Arc<Sockets>> {
    let covered = take_covered_listeners(address)?;
    let socket = inherit_or_open(format!("TCP {address}"), || {
        let socket = options.create_listener(address, Type::STREAM, ingress)?;
        configure_stream_socket(&socket, options.is_connector)?;
        set_option(&socket, libc::SOL_TCP, libc::TCP_SAVE_SYN, 1)?;
        socket.set_reuse_address(true)?;
        bind_beside_predecessor(&socket, address)?;
        socket.listen(BACKLOG)?;
        Ok(socket)
    })?;
    let mut sockets = vec![socket];
    for (name, socket) in covered {
        sockets.push(inherit_or_open(name, || Ok(socket))?);
    }
    for socket in &sockets {
        // An inherited listener has the options of its first process.
        limit_window_scale(socket, options.is_connector)?;
        if let Ingress::Forward { .. } = ingress {
            crate::intercept::register_forward(socket)?;
        }
    }
    Ok(Arc::new(sockets))
}

/// Opens the flow of a connection whose SYN was not held.
fn open_flow(
    edge: &mut impl Edge,
    socket: &Socket,
    request: FlowRequest,
) -> Result<FlowHandle, Refusal> {
    match socket.peer_addr().and_then(|address| to_ip_address(&address)) {
        Ok(client) if request.tuple.source.ip().is_unspecified() => {
            edge.open_forwarded_flow(get_time(), request, client.ip())
        }
        _ => edge.open_flow(get_time(), request),
    }
}

impl Listener {
    fn accept_connection(&mut self) -> Option<(Socket, FlowRequest)> {
        if !self.is_readable {
            return None;
        }
        if let Some(connection) = self.held.take() {
            return Some(connection);
        }
        if !self.is_accepting {
            self.is_readable = false;
            return None;
        }
        let flags = libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC;
        let is_empty = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
        let mut results = self.sockets.iter().map(|socket| socket.accept4(flags));
        let result = results.find(|result| !result.as_ref().is_err_and(is_empty));
        let result = result.unwrap_or_else(|| Err(io::ErrorKind::WouldBlock.into()));
        let result = result.and_then(|(socket, remote)| {
            let local = to_ip_address(&socket.local_addr()?)?;
            let tuple = self.ingress.build_tuple(to_ip_address(&remote)?, local);
            let dscp = get_syn_dscp(&socket);
            Ok((socket, FlowRequest { transport: Transport::Tcp, tuple, dscp }))
        });
        match result.as_ref().map_err(|error| (error, error.kind())) {
            Ok(_) | Err((_, io::ErrorKind::ConnectionAborted)) => {}
            Err((_, io::ErrorKind::WouldBlock)) => self.is_readable = false,
            Err((error, _)) => {
                warn!(%error, "cannot accept a connection; retrying within a second");
                self.is_readable = false;
            }
        }
        result.ok()
    }
}
