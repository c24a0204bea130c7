//! Opens a shop's connections.

use std::io;
use std::net::SocketAddr;

use nestgate_control::bypass::exempt_socket;
use nestgate_control::tcp_fallback::{
    Preface, TCP_FALLBACK_PORT, TunnelPreface, create_client_session,
};
use socket2::Type;

use super::connection::Connection;
use crate::socket::create_socket;
use crate::tunnel_socket::Binding;

/// Starts to connect to the hub whose UDP address is `remote`. Packets can be queued at once.
pub(super) fn dial_hub(
    binding: &Binding,
    mut remote: SocketAddr,
    preface: TunnelPreface,
    segment_size: u32,
) -> io::Result<Box<Connection>> {
    remote.set_port(TCP_FALLBACK_PORT);
    let socket = create_socket(remote.ip(), Type::STREAM, None, binding.mark)?;
    exempt_socket(&socket)?;
    socket.set_tcp_mss(segment_size)?;
    if let Some(interface) = &binding.interface {
        socket.bind_device(Some(interface.as_bytes()))?;
    }
    if let Some(address) = binding.address {
        socket.bind(&SocketAddr::new(address, 0).into())?;
    }
    match socket.connect(&remote.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    let session = create_client_session(remote.ip(), Preface::Tunnel(preface))?;
    let mut connection = Connection::new(socket, session, preface.priority)?;
    connection.meter = binding.meter.clone();
    Ok(connection)
}
