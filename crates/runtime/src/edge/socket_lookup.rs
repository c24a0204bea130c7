//! Asks the kernel whether a TCP connection ends on this host (sock_diag(7)).

use std::io;
use std::net::{IpAddr, SocketAddr};

use nestgate_node::FlowPresence;
use nestgate_wire::FlowTuple;
use socket2::Socket;

use crate::netlink::{HEADER_LENGTH, exchange_message};
use crate::socket::create_netlink_socket;

/// From `linux/sock_diag.h` and `net/tcp_states.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
const TCP_LISTEN: u8 = 10;
/// The value of `idiag_timer` in `TIME_WAIT`, and in `FIN_WAIT2` after `close`.
const TIME_WAIT_TIMER: u8 = 3;
/// The offset of `idiag_cookie` in `inet_diag_msg`, and the value that matches any socket.
const COOKIE_OFFSET: usize = 44;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub(super) struct SocketLookup {
    netlink: Socket,
}

impl SocketLookup {
    pub(super) fn open() -> io::Result<Self> {
        Ok(Self { netlink: create_netlink_socket(libc::NETLINK_SOCK_DIAG)? })
    }

    /// See [`Host::find_connection`](nestgate_node::dispatch::Host::find_connection).
    pub(super) fn find_connection(&self, tuple: FlowTuple) -> FlowPresence {
        self.query_kernel(tuple).map(|(state, _)| state).unwrap_or_default()
    }

    /// Removes that connection if it is in `TIME_WAIT`, and returns whether it did. The kernel needs
    /// `CONFIG_INET_DIAG_DESTROY`.
    pub(super) fn end_time_wait(&self, tuple: FlowTuple) -> bool {
        let Some((FlowPresence::Closed, cookie)) = self.query_kernel(tuple) else {
            return false;
        };
        let (request, flags) = (build_request(tuple, cookie), libc::NLM_F_ACK as u16);
        _ = exchange_message(&self.netlink, SOCK_DESTROY, flags, &request, &mut [0; 64]);
        self.query_kernel(tuple).is_none()
    }

    /// Also returns the socket's cookie.
    fn query_kernel(&self, tuple: FlowTuple) -> Option<(FlowPresence, [u8; 8])> {
        let (request, mut answer) = (build_request(tuple, ANY_COOKIE), [0; HEADER_LENGTH + 64]);
        exchange_message(&self.netlink, SOCK_DIAG_BY_FAMILY, 0, &request, &mut answer).ok()?;
        // `inet_diag_msg` starts with the family, the state and the timer.
        let message = &answer[HEADER_LENGTH..];
        let state = match (message[1], message[2]) {
            (TCP_LISTEN, _) => return None,
            (_, TIME_WAIT_TIMER) => FlowPresence::Closed,
            _ => FlowPresence::Open,
        };
        Some((state, *message[COOKIE_OFFSET..].first_chunk()?))
    }
}

/// An `inet_diag_req_v2` for all states and any interface.
fn build_request(tuple: FlowTuple, cookie: [u8; 8]) -> Vec<u8> {
    let FlowTuple { source: remote, destination: local } = tuple;
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let encode_address = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let fields = [
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0][..],
        &[0xff; 4],
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &encode_address(local),
        &encode_address(remote),
        &[0; 4],
        &cookie,
    ];
    fields.concat()
}
