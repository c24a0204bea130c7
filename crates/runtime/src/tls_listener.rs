//! A hub's listener. Its thread completes the TLS handshakes, so they take no time from a worker.

mod liveness;

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use nestgate_control::enrollment::EnrollmentService;
use nestgate_control::tcp_fallback::{
    PREFACE_LENGTH, Preface, TunnelPreface, create_server_config,
};
use nix::sys::resource::{Resource, getrlimit};
use socket2::{Socket, Type};
use tracing::{debug, warn};

use self::liveness::LivenessConnections;
use crate::event_source::register_source;
use crate::health::{Health, Subject};
use crate::socket::{create_socket, to_ip_address};
use crate::tunnel_socket::AcceptedConnection;
use crate::tunnel_socket::tls::connection::{Connection, read_records, write_records};
use crate::tunnel_socket::tls::limits::{ConnectionLimits, Permit};
use crate::worker::{Command, WorkerHandle};

/// The time for the TLS handshake and the preface.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest time between checks of that timeout.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two warnings about refused connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A client that never lets its socket drain is closed, or it would hold up the others. A read takes
/// up to 4 KiB.
const MAX_HANDSHAKE_READS: usize = 32;
const LISTEN_BACKLOG: i32 = 4096;
/// The most connections that one turn accepts, and the most handshakes that it advances.
const BATCH_SIZE: usize = 256;
/// The thread yields to the workers during a flood of handshakes.
const NICE_INCREMENT: i32 = 10;
const LISTENER_TOKEN: Token = Token(0);

/// Serves `addresses` until the process exits. One that cannot be bound is reported to `health`.
/// It is not tried again, because the hub would take the port of a web server during its restart.
pub(crate) fn start_listener(
    addresses: Vec<SocketAddr>,
    workers: Vec<WorkerHandle>,
    enrollment: Option<EnrollmentService>,
    health: Health,
) -> anyhow::Result<()> {
    if addresses.is_empty() {
        return Ok(());
    }
    let (poll, mut sockets, mut bind_failure) = (Poll::new()?, Vec::new(), None);
    for address in addresses {
        match bind_listener(address) {
            Ok(socket) => register_source(
                poll.registry(),
                sockets.push_mut(socket),
                LISTENER_TOKEN,
                Interest::READABLE,
            )?,
            Err(error) => bind_failure = Some(format!("{error}, and restart the hub")),
        }
    }
    let mut listener = Listener {
        poll,
        sockets,
        bind_failure,
        config: create_server_config()?,
        limits: ConnectionLimits::new(getrlimit(Resource::RLIMIT_NOFILE)?.0),
        handshakes: BTreeMap::new(),
        liveness: LivenessConnections::new(),
        accepted_count: 0,
        warned_at: None,
        workers,
        enrollment,
        health,
    };
    std::thread::Builder::new().name("tls-listener".to_owned()).spawn(move || listener.run())?;
    Ok(())
}

/// Opens a listening socket. The IPv6 wildcard address takes IPv4 too.
pub(crate) fn bind_listener(address: SocketAddr) -> anyhow::Result<Socket> {
    let bind_socket = || {
        let socket = create_socket(address.ip(), Type::STREAM, None, None)?;
        socket.set_reuse_address(true)?;
        socket.set_tcp_nodelay(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG).map(|()| socket)
    };
    bind_socket().map_err(|error| {
        let remedy = match error.kind() {
            ErrorKind::PermissionDenied => "grant CAP_NET_BIND_SERVICE, or change `tcp_listen`",
            ErrorKind::AddrInUse => "free the port, or change `tcp_listen`",
            _ => "change `tcp_listen`",
        };
        anyhow::anyhow!(
            "shops whose network blocks UDP cannot use this hub: cannot listen on TCP {address}: \
            {error}; {remedy}"
        )
    })
}

struct Listener {
    poll: Poll,
    sockets: Vec<Socket>,
    bind_failure: Option<String>,
    config: Arc<rustls::ServerConfig>,
    limits: ConnectionLimits,
    /// By their tokens, which increase, so the oldest is first.
    handshakes: BTreeMap<Token, Box<Handshake>>,
    liveness: LivenessConnections,
    accepted_count: usize,
    warned_at: Option<Instant>,
    workers: Vec<WorkerHandle>,
    enrollment: Option<EnrollmentService>,
    health: Health,
}

struct Handshake {
    socket: Socket,
    remote: SocketAddr,
    session: rustls::Connection,
    preface: Vec<u8>,
    permit: Permit,
    started_at: Instant,
}

impl Listener {
    fn run(&mut self) {
        // Linux applies this to the calling thread.
        _ = rustix::process::nice(NICE_INCREMENT);
        let mut events = Events::with_capacity(BATCH_SIZE);
        loop {
            let interval = self.liveness.report_runs(&self.workers).min(CHECK_INTERVAL);
            let timeout = if self.accept_connections() { Duration::ZERO } else { interval };
            // A valid epoll descriptor fails only with EINTR, which leaves `events` empty.
            _ = self.poll.poll(&mut events, Some(timeout));
            for event in &events {
                if let Err(error) = self.advance_handshake(event.token()) {
                    debug!("closed a TLS connection: {error:#}");
                }
                self.liveness.handle_event(event.token());
            }
            while let Some(oldest) = self.handshakes.first_entry()
                && oldest.get().started_at.elapsed() > HANDSHAKE_TIMEOUT
            {
                oldest.remove();
            }
            self.health.record_check(Subject::TCP_FALLBACK, self.bind_failure.clone());
        }
    }

    /// Returns whether more connections may wait. After an error, the next turn tries again.
    fn accept_connections(&mut self) -> bool {
        let accepted: Vec<_> = self
            .sockets
            .iter()
            .flat_map(|listener| std::iter::from_fn(|| listener.accept().ok()).take(BATCH_SIZE))
            .collect();
        let has_more = accepted.len() >= BATCH_SIZE;
        for (socket, remote) in accepted {
            if let Err(error) = self.start_handshake(socket, &remote)
                && self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
            {
                self.warned_at = Some(Instant::now());
                warn!("refused a TCP connection: {error:#}");
            }
        }
        has_more
    }

    fn start_handshake(
        &mut self,
        socket: Socket,
        remote: &socket2::SockAddr,
    ) -> anyhow::Result<()> {
        let remote = to_ip_address(remote)?;
        let permit = self.limits.acquire_permit(remote.ip());
        let permit =
            permit.map_err(|limit| anyhow::anyhow!("{remote} exceeds the limit on {limit}"))?;
        let session = rustls::ServerConnection::new(self.config.clone())?.into();
        self.accepted_count += 1;
        let token = Token(self.accepted_count);
        socket.set_nonblocking(true)?;
        register_source(
            self.poll.registry(),
            &socket,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let (preface, started_at) = (Vec::new(), Instant::now());
        let handshake = Handshake { socket, remote, session, preface, permit, started_at };
        self.handshakes.insert(token, Box::new(handshake));
        Ok(())
    }

    /// Passes the connection on if its preface is complete.
    fn advance_handshake(&mut self, token: Token) -> anyhow::Result<()> {
        let Some(mut handshake) = self.handshakes.remove(&token) else { return Ok(()) };
        let Some(preface) = handshake.poll_preface()? else {
            self.handshakes.insert(token, handshake);
            return Ok(());
        };
        let Handshake { socket, remote, mut session, permit, .. } = *handshake;
        if !matches!(preface, Preface::Liveness { .. }) {
            self.poll.registry().deregister(&mut SourceFd(&socket.as_raw_fd()))?;
        }
        match preface {
            Preface::Liveness { run_id } => {
                session.writer().write_all(&[0])?;
                write_records(&mut session, &socket)?;
                self.liveness.add_connection(token, socket, run_id, permit)?;
            }
            Preface::Enrollment => {
                let service = self.enrollment.as_ref().context("`enrollment_listen` is not set")?;
                socket.set_nonblocking(false)?;
                service.start_connection(socket.into(), Some(session));
            }
            Preface::Tunnel(preface @ TunnelPreface { worker_index, priority, .. }) => {
                let worker = self.workers.get(usize::from(worker_index));
                let worker =
                    worker.with_context(|| format!("no worker has the index {worker_index}"))?;
                let mut connection = Connection::new(socket, session, priority)?;
                connection.permit = Some(permit);
                worker.send_command(Command::AddConnection(AcceptedConnection {
                    connection,
                    remote,
                    preface,
                }));
            }
        }
        Ok(())
    }
}

impl Handshake {
    /// Advances the handshake, and returns the preface once it is complete.
    fn poll_preface(&mut self) -> anyhow::Result<Option<Preface>> {
        for _ in 0..MAX_HANDSHAKE_READS {
            let has_read = read_records(&mut self.session, &self.socket)?;
            write_records(&mut self.session, &self.socket)?;
            let missing_length = (PREFACE_LENGTH - self.preface.len()) as u64;
            // It fails with `WouldBlock` after it has appended the bytes that have arrived.
            _ = self.session.reader().take(missing_length).read_to_end(&mut self.preface);
            if let Some(bytes) = self.preface.first_chunk() {
                return Preface::parse(bytes).context("the preface is invalid").map(Some);
            } else if !has_read {
                return Ok(None);
            }
        }
        anyhow::bail!("no preface after {MAX_HANDSHAKE_READS} consecutive reads")
    }
}
