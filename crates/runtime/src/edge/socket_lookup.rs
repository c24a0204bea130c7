//! Asks the kernel whether a TCP connection ends on this host (sock_diag(7)).

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ConnectionState {
    Open,
    TimeWait,
}

pub(super) struct SocketLookup {
    netlink: Socket,
    /// The open connections found since the last [`clear_cache`](Self::clear_cache).
    found: HashSet<FlowTuple>,
}

impl SocketLookup {
    pub(super) fn open() -> io::Result<Self> {
        Ok(Self { netlink: create_netlink_socket(libc::NETLINK_SOCK_DIAG)?, found: HashSet::new() })
    }

    /// The state of the connection that receives the packets with `tuple`.
    pub(super) fn find_connection(&mut self, tuple: FlowTuple) -> Option<ConnectionState> {
        let state = self.query_kernel(tuple).map(|(state, _)| state);
        if state == Some(ConnectionState::Open) {
            self.found.insert(tuple);
        } else {
            self.found.remove(&tuple);
        }
        state
    }

    /// Whether that connection was open when it was last looked for, and that was recent.
    pub(super) fn was_open(&self, tuple: FlowTuple) -> bool {
        self.found.contains(&tuple)
    }

    /// Removes that connection if it is in `TIME_WAIT`, and returns whether it did. The kernel needs
    /// `CONFIG_INET_DIAG_DESTROY`.
    pub(super) fn end_time_wait(&self, tuple: FlowTuple) -> bool {
        let Some((ConnectionState::TimeWait, cookie)) = self.query_kernel(tuple) else {
            return false;
        };
        let (request, flags) = (build_request(tuple, cookie), libc::NLM_F_ACK as u16);
        _ = exchange_message(&self.netlink, SOCK_DESTROY, flags, &request, &mut [0; 64]);
        self.query_kernel(tuple).is_none()
    }

    pub(super) fn clear_cache(&mut self) {
        self.found.clear();
    }

    /// Also returns the socket's cookie.
    fn query_kernel(&self, tuple: FlowTuple) -> Option<(ConnectionState, [u8; 8])> {
        let (request, mut answer) = (build_request(tuple, ANY_COOKIE), [0; HEADER_LENGTH + 64]);
        exchange_message(&self.netlink, SOCK_DIAG_BY_FAMILY, 0, &request, &mut answer).ok()?;
        // `inet_diag_msg` starts with the family, the state and the timer.
        let message = &answer[HEADER_LENGTH..];
        let state = match (message[1], message[2]) {
            (TCP_LISTEN, _) => return None,
            (_, TIME_WAIT_TIMER) => ConnectionState::TimeWait,
            _ => ConnectionState::Open,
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
