//! A connector worker's liveness connections: one idle TCP connection to each hub.
//!
//! The kernel closes them with a FIN however the process ends. A firewall's `reject` sends no FIN, so
//! the hub can tell the two apart.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nestgate_control::bypass::exempt_socket;
use nestgate_control::tcp_fallback::{
    LIVENESS_KEEPALIVE, Preface, TCP_FALLBACK_PORT, create_client_session,
};
use nestgate_node::Connector;
use nestgate_wire::{GatewayId, Timestamp};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use tracing::debug;

use crate::clock::get_time;
use crate::socket::set_option;

/// The timeout of each step of a dial.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The first and the longest pause after a failed dial.
const RETRY_INTERVALS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(60)];
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The longest time between retransmissions, which is the option's minimum. The FIN of a process that
/// ends in a partition then arrives within this time after the partition.
const MAX_RETRANSMISSION_INTERVAL_MS: libc::c_int = 1000;
/// For how long that FIN is retransmitted: until the hub's keepalives have timed out.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(70);

enum State {
    Waiting { retry_at: Timestamp },
    Dialing(JoinHandle<io::Result<Socket>>),
    Open(Socket),
}

struct HubConnection {
    state: State,
    retry_interval: Duration,
    /// Whether the tunnels to the hub have failed since the connection was last probed.
    has_missed_packets: bool,
}

pub(super) struct LivenessDialer {
    bind_address: Option<IpAddr>,
    hubs: FxHashMap<GatewayId, HubConnection>,
}

impl LivenessDialer {
    pub(super) fn new(bind_address: Option<IpAddr>) -> Self {
        Self { bind_address, hubs: FxHashMap::default() }
    }

    /// Dials each hub that `connector` reaches, unless it has a connection.
    pub(super) fn maintain_connections(&mut self, connector: &Connector) {
        let (now, hubs) = (get_time(), connector.list_hub_addresses());
        self.hubs.retain(|hub, _| hubs.contains_key(hub));
        for (hub, address) in hubs {
            // A hub does not listen on TCP at a loopback address.
            let Some(address) = address.filter(|address| !address.is_loopback()) else {
                // The hub may return as a new process, which needs a connection at once.
                self.hubs.retain(|id, it| *id != hub || !matches!(it.state, State::Waiting { .. }));
                self.hubs.entry(hub).and_modify(|it| it.has_missed_packets = true);
                continue;
            };
            let HubConnection { state, mut retry_interval, has_missed_packets } =
                self.hubs.remove(&hub).unwrap_or(HubConnection {
                    state: State::Waiting { retry_at: now },
                    retry_interval: RETRY_INTERVALS[0],
                    has_missed_packets: false,
                });
            // The hub may have lost its end meanwhile, and reports no exit until it has another.
            if let State::Open(socket) = &state {
                let probe = LIVENESS_KEEPALIVE.with_time(Duration::from_secs(1));
                _ = socket.set_tcp_keepalive(if has_missed_packets {
                    &probe
                } else {
                    &LIVENESS_KEEPALIVE
                });
            }
            let result = match state {
                State::Dialing(dial) if dial.is_finished() => {
                    let result = dial.join().unwrap_or(Err(ErrorKind::Other.into()));
                    result.inspect(|_| retry_interval = RETRY_INTERVALS[0]).map(State::Open)
                }
                state => Ok(state),
            };
            let result = result.and_then(|state| match state {
                State::Open(socket) if !is_open(&socket) => self.start_dial(connector, address),
                State::Waiting { retry_at } if now >= retry_at => {
                    self.start_dial(connector, address)
                }
                state => Ok(state),
            });
            let state = result.unwrap_or_else(|error| {
                debug!(%address, %error, "cannot open a liveness connection");
                let retry_at = now + retry_interval;
                retry_interval = (retry_interval * 2).min(RETRY_INTERVALS[1]);
                State::Waiting { retry_at }
            });
            self.hubs
                .insert(hub, HubConnection { state, retry_interval, has_missed_packets: false });
        }
    }

    fn start_dial(&self, connector: &Connector, address: IpAddr) -> io::Result<State> {
        let (bind_address, run_id) = (self.bind_address, connector.get_run_id());
        let builder = thread::Builder::new().name("liveness".to_owned());
        builder.spawn(move || dial_hub(bind_address, address, run_id)).map(State::Dialing)
    }
}

fn is_open(mut socket: &Socket) -> bool {
    socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Returns a non-blocking socket without unread input, which would turn its FIN into a reset.
fn dial_hub(bind_address: Option<IpAddr>, address: IpAddr, run_id: u64) -> io::Result<Socket> {
    let remote = SocketAddr::new(address, TCP_FALLBACK_PORT);
    let mut socket = Socket::new(Domain::for_address(remote), Type::STREAM, None)?;
    exempt_socket(&socket)?;
    if let Some(address) = bind_address {
        socket.bind(&SocketAddr::new(address, 0).into())?;
    }
    // A dial that fails after its preface must not look like an exit.
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&LIVENESS_KEEPALIVE)?;
    socket.set_read_timeout(Some(DIAL_TIMEOUT))?;
    socket.connect_timeout(&remote.into(), DIAL_TIMEOUT)?;
    let mut session = create_client_session(address, Preface::Liveness { run_id })?;
    // The hub confirms with one byte. A hub that does not know the preface closes the connection.
    while let Err(error) = session.reader().read_exact(&mut [0]) {
        if error.kind() != ErrorKind::WouldBlock {
            return Err(error);
        }
        if session.complete_io(&mut socket)? == (0, 0) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    socket.set_tcp_user_timeout(Some(RETRANSMISSION_TIMEOUT))?;
    _ = set_option(&socket, libc::SOL_TCP, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_INTERVAL_MS);
    socket.set_linger(None)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}
