//! The address of a path.

use std::net::SocketAddr;

use nestgate_wire::Transport;
use nestgate_wire::packet::MAX_UDP_PAYLOAD;

/// What TCP adds to a packet: its header with timestamps, a TLS 1.3 record and the packet's length.
const TLS_OVERHEAD: usize = 32 + 22 + 2;

/// Where a path's packets go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PathAddress {
    /// The index of the local socket.
    pub socket: usize,
    /// The remote address. A shop uses a hub's UDP address with either transport.
    pub remote: SocketAddr,
    /// What carries the packets.
    pub transport: PathTransport,
}

/// What carries a path's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PathTransport {
    /// One datagram per packet.
    Udp,
    /// TLS connections over TCP, one per priority.
    Tls {
        /// The hub's worker, which a UDP address selects by its port.
        worker_index: u16,
    },
}

impl PathAddress {
    /// An address with [`PathTransport::Udp`].
    pub fn for_udp(socket: usize, remote: SocketAddr) -> Self {
        Self { socket, remote, transport: PathTransport::Udp }
    }

    /// The transport protocol.
    pub fn get_protocol(&self) -> Transport {
        if self.is_tcp() { Transport::Tcp } else { Transport::Udp }
    }

    /// Whether the transport retransmits lost packets itself.
    pub fn is_tcp(&self) -> bool {
        self.transport != PathTransport::Udp
    }

    /// Bytes of the IP header and of the transport's headers.
    pub fn get_header_length(&self) -> usize {
        let ip_length = if self.remote.ip().to_canonical().is_ipv4() { 20 } else { 40 };
        ip_length + if self.is_tcp() { TLS_OVERHEAD } else { 8 }
    }

    /// The size of a packet that fills a 1,500-byte IP packet.
    pub(crate) fn get_max_payload(&self) -> usize {
        MAX_UDP_PAYLOAD + 28 - self.get_header_length()
    }
}
