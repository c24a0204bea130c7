//! Exempts a gateway's connections to its hubs, its store and its DNS servers from its own
//! interception rules. A wrong prefix could otherwise block the channel that carries its correction
//! (`journal/bug-prefix-covers-the-control-channel.md`).

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use socket2::{Domain, Socket, Type};

/// Marks the gateway's own packets, which use the host's ordinary routes.
pub const BYPASS_MARK: u32 = 0x6e67_0000;
/// The `SO_PRIORITY` by which the rules tell these sockets from those toward applications, which have
/// the same mark. Queueing disciplines read only its low bits, and treat it like 0.
pub const CONTROL_PRIORITY: u32 = 0x6e67_0000;
/// Above the addresses of 42 hubs and a store.
const MAX_DESTINATION_COUNT: usize = 512;

static SOCKET_MARKS: OnceLock<SocketMarks> = OnceLock::new();
static DESTINATIONS: Mutex<BTreeSet<IpAddr>> = Mutex::new(BTreeSet::new());

/// The marks with which packets take the host's ordinary routes.
pub struct SocketMarks {
    /// That of UDP sockets.
    pub udp: u32,
    /// That of TCP sockets.
    pub tcp: u32,
}

/// A process that intercepts calls this before it opens a socket.
pub fn enable_bypass(marks: SocketMarks) {
    SOCKET_MARKS.get_or_init(|| marks);
}

pub(crate) fn is_bypass_enabled() -> bool {
    SOCKET_MARKS.get().is_some()
}

/// Does nothing in a process that does not intercept.
pub fn exempt_socket(socket: &Socket) -> io::Result<()> {
    let Some(marks) = SOCKET_MARKS.get() else { return Ok(()) };
    socket.set_mark(if socket.r#type()? == Type::STREAM { marks.tcp } else { marks.udp })?;
    socket.set_priority(CONTROL_PRIORITY)
}

/// The addresses of the hubs, store members and DNS servers that have been recorded.
pub fn list_destinations() -> Vec<IpAddr> {
    lock_destinations().iter().copied().collect()
}

/// Adds `address` to the result of [`list_destinations`].
pub fn record_destination(address: IpAddr) {
    let mut destinations = lock_destinations();
    if destinations.len() == MAX_DESTINATION_COUNT {
        destinations.clear();
    }
    destinations.insert(address);
}

/// Creates an exempt socket for `destination`, and does not connect it.
pub(crate) fn create_socket(destination: SocketAddr, kind: Type) -> io::Result<Socket> {
    record_destination(destination.ip());
    let socket = Socket::new(Domain::for_address(destination), kind, None)?;
    exempt_socket(&socket).map(|()| socket)
}

fn lock_destinations() -> MutexGuard<'static, BTreeSet<IpAddr>> {
    DESTINATIONS.lock().unwrap_or_else(PoisonError::into_inner)
}
