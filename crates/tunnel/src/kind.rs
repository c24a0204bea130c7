//! The networks that tunnels run over.

/// What a tunnel runs over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TunnelKind {
    /// A shop's uplinks, where bytes are scarce.
    Uplinks,
    /// The network between a hub and a connector, where system calls cost more than padding.
    Backbone,
    /// The same network, between two connectors. It carries applications' own packets, which no
    /// inner layer has encrypted.
    Pool,
}
