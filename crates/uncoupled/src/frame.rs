//! The header of every UDP payload, and of every message in the outer tunnel.

use nestgate_wire::{Class, GatewayId};

const HEADER_LENGTH: usize = 6;

/// A header's type and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// A packet of the outer connection on this path, between a shop and its hub.
    Outer(u8),
    /// A packet of this class's inner connection: in the tunnel, or between hub and connector.
    Inner(Class),
    /// The shop's group and the signed policy, in the tunnel from the hub.
    Policy,
    /// Tells a hub the address of a connector.
    Hello,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame<'a> {
    pub(crate) kind: FrameKind,
    /// The connector in a `Hello`; otherwise the shop.
    pub(crate) gateway: GatewayId,
    pub(crate) payload: &'a [u8],
}

impl<'a> Frame<'a> {
    pub(crate) fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[kind, index, ref id @ ..], payload) = bytes.split_first_chunk::<HEADER_LENGTH>()?;
        let kind = match kind {
            0 => FrameKind::Outer(index),
            1 => FrameKind::Inner(*Class::ALL.get(usize::from(index))?),
            2 => FrameKind::Policy,
            3 => FrameKind::Hello,
            _ => return None,
        };
        Some(Self { kind, gateway: GatewayId(u32::from_be_bytes(*id)), payload })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let kind = match self.kind {
            FrameKind::Outer(path) => [0, path],
            FrameKind::Inner(class) => [1, class as u8],
            FrameKind::Policy => [2, 0],
            FrameKind::Hello => [3, 0],
        };
        [&kind[..], &self.gateway.0.to_be_bytes(), self.payload].concat()
    }
}
