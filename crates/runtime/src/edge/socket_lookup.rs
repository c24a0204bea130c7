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
const TCP_LISTEN: u8 = 10;

pub(super) struct SocketLookup {
    netlink: Socket,
    /// The connections found since the last [`clear_cache`](Self::clear_cache).
    found: HashSet<FlowTuple>,
}

impl SocketLookup {
    pub(super) fn open() -> io::Result<Self> {
        Ok(Self { netlink: create_netlink_socket(libc::NETLINK_SOCK_DIAG)?, found: HashSet::new() })
    }

    /// Whether a connection, in any state, receives the packets with `tuple`.
    pub(super) fn has_connection(&mut self, tuple: FlowTuple) -> bool {
        self.found.contains(&tuple) || (self.query_kernel(tuple) && self.found.insert(tuple))
    }

    pub(super) fn clear_cache(&mut self) {
        self.found.clear();
    }

    fn query_kernel(&self, FlowTuple { source: remote, destination: local }: FlowTuple) -> bool {
        let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
        let encode_address = |address: SocketAddr| match address.ip() {
            IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
            IpAddr::V6(ip) => ip.octets(),
        };
        // `inet_diag_req_v2` for all states, any interface and no cookie.
        let request = [
            &[family as u8, libc::IPPROTO_TCP as u8, 0, 0][..],
            &[0xff; 4],
            &local.port().to_be_bytes(),
            &remote.port().to_be_bytes(),
            &encode_address(local),
            &encode_address(remote),
            &[0; 4],
            &[0xff; 8],
        ];
        let mut answer = [0; 64];
        let result =
            exchange_message(&self.netlink, SOCK_DIAG_BY_FAMILY, 0, &request.concat(), &mut answer);
        // The second byte of `inet_diag_msg` is the state.
        result.is_ok() && answer[HEADER_LENGTH + 1] != TCP_LISTEN
    }
}
