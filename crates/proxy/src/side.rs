//! The two ends of a session.

/// Which end of a session a gateway is. The shop is the QUIC client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The shop.
    Shop,
    /// The connector.
    Connector,
}
