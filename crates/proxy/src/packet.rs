//! What a session gives to the outer layer.

use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Class, GatewayId};

/// A packet for the outer layer.
#[derive(Clone, Copy, Debug)]
pub struct InnerPacket<'a> {
    /// The index of the shop's uplink.
    pub path: usize,
    /// The hub that relays it, if that need not be the active one.
    pub hub: Option<GatewayId>,
    /// Its class. Payments, voice and session control share `Class::Payment`.
    pub class: Class,
    /// Whether it holds a real-time datagram.
    pub realtime: bool,
    /// See [`RelayHeader::deferrable`].
    pub deferrable: bool,
    /// A QUIC packet, followed by the generation of its subflow, or a segment of that.
    pub payload: &'a [u8],
}

impl InnerPacket<'_> {
    /// The header with which a hub relays the packet to `peer`.
    pub fn make_header(&self, peer: GatewayId) -> RelayHeader {
        let Self { path, class, realtime, deferrable, .. } = *self;
        RelayHeader { peer, path, class, realtime, deferrable }
    }
}
