//! What identifies and describes a flow.

use std::net::{IpAddr, SocketAddr};

use nestgate_wire::{Class, FlowTuple, Transport};
use serde::{Deserialize, Serialize};

/// Identifies a flow within a session. Shops use even numbers and connectors odd ones. They
/// increase, so a late chunk of a closed flow cannot open it again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FlowId(pub(crate) u64);

impl FlowId {
    pub(crate) const CONTROL: Self = Self(0);
}

/// How the policy treats a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowProfile {
    /// Its class.
    pub class: Class,
    /// Whether its datagrams are ordered and expire after 150 ms.
    pub realtime: bool,
    /// Whether its opener is connected before the destination has accepted.
    pub early_accept: bool,
}

/// The state of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowSummary {
    /// The flow.
    pub flow: FlowId,
    /// What its opener said.
    pub opening: FlowOpening,
    /// Whether this end opened it.
    pub opened_locally: bool,
    /// Its class.
    pub class: Class,
    /// Stream bytes taken from the application.
    pub accepted_bytes: u64,
    /// Stream bytes that the peer has delivered.
    pub acknowledged_bytes: u64,
    /// Stream bytes that this end has delivered.
    pub delivered_bytes: u64,
    /// Whether the far application has reset a stream that was open in both directions, without an
    /// answer to this end's last bytes.
    pub is_request_aborted: bool,
}

/// What the opener of a flow says about it. Each end classifies it by its own policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowOpening {
    /// Its transport protocol.
    pub transport: Transport,
    /// Its addresses.
    pub tuple: FlowTuple,
    /// The DSCP of its first packet.
    pub dscp: u8,
    /// If another shop has opened it: the hash of that shop's group, which the class depends on.
    #[serde(default)]
    pub opener_group: Option<u64>,
    /// The client of a static port forward. The tuple has an unspecified address for it.
    #[serde(default)]
    pub forward_client: Option<IpAddr>,
    /// Whether the shop has another working connector on which it opens the flow after a refusal.
    #[serde(default)]
    pub has_alternative: bool,
}

impl FlowOpening {
    /// The address and port of the application that has opened the flow.
    pub fn get_source(&self) -> SocketAddr {
        let source = self.tuple.source;
        let client = self.forward_client.filter(|_| source.ip().is_unspecified());
        client.map_or(source, |client| SocketAddr::new(client, source.port()))
    }
}

/// A routed flow that another shop has opened toward the session's shop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedOpening {
    /// Its IP protocol number.
    pub protocol: u8,
    /// The addresses of the opener's packets.
    pub tuple: FlowTuple,
    /// The DSCP that gave it its class.
    pub dscp: u8,
    /// See [`FlowOpening::opener_group`].
    pub opener_group: u64,
}

/// The flows of one class that one host has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub(crate) address: IpAddr,
    pub(crate) class: Class,
}
