//! Tells the kernel's rules whether this worker reads its TPROXY sockets in time.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use nestgate_wire::MAX_REALTIME_AGE;
use socket2::Socket;
use tracing::debug;

use super::{DatagramSocket, Datagrams};
use crate::edge::Ingress;
use crate::edge::raw::open_raw_socket;
use crate::intercept::{Heartbeat, compute_socket_mark};
use crate::socket::{is_receive_buffer_half_full, to_ip_address};

/// An IP protocol number for experiments (RFC 3692). Without the rules, the sending socket's own
/// filter discards the packet.
const HEARTBEAT_PROTOCOL: i32 = 253;

pub(super) struct HeartbeatSender(Socket);

impl HeartbeatSender {
    pub(super) fn open() -> io::Result<Self> {
        open_raw_socket(Ipv4Addr::LOCALHOST.into(), HEARTBEAT_PROTOCOL.into(), None).map(Self)
    }

    /// Does nothing unless `target` is a TPROXY socket.
    fn send_heartbeat(&self, target: &DatagramSocket, heartbeat: Heartbeat) {
        if !matches!(target.ingress, Some(Ingress::Transparent)) {
            return;
        }
        let send_packet = || {
            let address = to_ip_address(&target.socket.local_addr()?)?;
            self.0.set_mark(compute_socket_mark(address.is_ipv6(), address.port()))?;
            let destination = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
            self.0.send_to(&vec![0; heartbeat as usize], &destination.into())
        };
        // The rules drop the packet, which the call reports as `EPERM`.
        if let Err(error) = send_packet()
            && error.kind() != io::ErrorKind::PermissionDenied
        {
            debug!(%error, ?heartbeat, "cannot send a heartbeat");
        }
    }
}

impl Datagrams {
    /// Call it every second.
    pub(super) fn renew_heartbeats(&self) {
        let Some(sender) = &self.heartbeats else { return };
        for (_, socket) in self.sockets.iter().filter(|(_, it)| !it.is_overloaded) {
            sender.send_heartbeat(socket, Heartbeat::Reading);
        }
    }

    /// Lets the sockets take datagrams without heartbeats, until the next one.
    pub(in crate::edge) fn suspend_heartbeats(&self) {
        let Some(sender) = &self.heartbeats else { return };
        for (_, socket) in &self.sockets {
            sender.send_heartbeat(socket, Heartbeat::Unmonitored);
        }
    }

    /// Call it after a read from the socket at `index`, whose last datagram had `age`. A socket is
    /// overloaded from when it is half full of expired datagrams until it has a fresh one or none.
    pub(super) fn update_overload(&mut self, index: usize, age: Duration) {
        let (Some(sender), socket) = (&self.heartbeats, &mut self.sockets[index]) else { return };
        let is_overloaded = socket.is_queued
            && age > MAX_REALTIME_AGE
            && (socket.is_overloaded || is_receive_buffer_half_full(&socket.socket));
        if std::mem::replace(&mut socket.is_overloaded, is_overloaded) != is_overloaded {
            let heartbeat = if is_overloaded { Heartbeat::Overloaded } else { Heartbeat::Reading };
            sender.send_heartbeat(socket, heartbeat);
        }
    }
}
