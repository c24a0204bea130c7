//! The addresses of pool tunnels that run through a hub, for connectors that cannot reach each
//! other directly. They lie in the discard prefix (RFC 6666), and never reach a socket.

use std::net::{Ipv6Addr, SocketAddr};

use nestgate_wire::GatewayId;

/// The upper 64 bits of 100::/64.
const DISCARD_PREFIX: u128 = 0x0100 << 48;

/// A connector's worker, reached through the hub worker at the other end of `leg`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::connector) struct RelayAddress {
    pub(in crate::connector) connector: GatewayId,
    pub(in crate::connector) worker_index: u16,
    pub(in crate::connector) leg: usize,
}

impl RelayAddress {
    pub(in crate::connector) fn encode(self) -> SocketAddr {
        let worker = u128::from(self.connector.0) << 16 | u128::from(self.worker_index);
        (Ipv6Addr::from_bits(DISCARD_PREFIX << 64 | worker), self.leg as u16 + 1).into()
    }

    pub(in crate::connector) fn decode(address: SocketAddr) -> Option<Self> {
        let SocketAddr::V6(address) = address else { return None };
        let bits = address.ip().to_bits();
        (bits >> 64 == DISCARD_PREFIX).then_some(Self {
            connector: GatewayId((bits >> 16) as u32),
            worker_index: bits as u16,
            leg: address.port().checked_sub(1)?.into(),
        })
    }
}

pub(super) fn is_relayed(address: SocketAddr) -> bool {
    RelayAddress::decode(address).is_some()
}
