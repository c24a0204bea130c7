//! How flows are addressed, and how they end.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::identifier::named_enum;

named_enum! {
    /// The transport protocol of a proxied flow, or of a path.
    #[derive(Default)]
    Transport[2] {
        /// A reliable byte stream.
        Tcp = "tcp",
        /// Datagrams.
        #[default]
        Udp = "udp",
    }
}

/// The application addresses of a flow, as its opener sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowTuple {
    /// The opener. Its IP address is unspecified if the flow came from a static port forward.
    pub source: SocketAddr,
    /// The address that the opener connected or sent to.
    pub destination: SocketAddr,
}

/// How a flow ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowEnd {
    /// Both directions of a stream were delivered to their end, or a datagram flow went idle.
    Finished,
    /// The flow was aborted. Both applications of a stream get a TCP reset.
    Reset(ResetReason),
}

named_enum! {
    /// Why a flow was aborted.
    ResetReason[12] {
        /// An application reset its connection.
        Application = "application",
        /// The destination refused the connection.
        ConnectFailed = "connect_failed",
        /// The policy does not allow the flow.
        Denied = "denied",
        /// A documented limit was reached.
        LimitReached = "limit_reached",
        /// The far gateway exited or restarted.
        PeerLost = "peer_lost",
        /// The far gateway did not answer within the session timeout.
        PeerTimeout = "peer_timeout",
        /// The far gateway violated the protocol.
        ProtocolError = "protocol_error",
        /// A gateway is shutting down.
        Shutdown = "shutdown",
        /// The destination host is absent from its network.
        HostUnreachable = "host_unreachable",
        /// The far side has no route to the destination.
        NetworkUnreachable = "network_unreachable",
        /// A firewall on the far side rejected the connection as prohibited.
        Prohibited = "prohibited",
        /// The destination did not answer, or the opener stopped waiting for it.
        ConnectTimeout = "connect_timeout",
    }
}
