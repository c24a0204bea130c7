//! What a shop or a connector knows about its applications' flows.
//!
//! A [`Classifier`] evaluates the policy. The [`FlowTable`] remembers each flow's opener and owner, and
//! caches that evaluation until the policy or the inventory changes. Nothing here does I/O or reads a clock.

mod classifier;
mod datagrams;
mod first_fragments;
mod fragments;
mod handle;
mod packet;
mod table;
mod tcp_packet;
mod udp_packet;

pub use classifier::{Classifier, FlowKey, ShopProfile};
pub use datagrams::{DatagramFlow, DatagramTable, Route};
pub use first_fragments::FirstFragments;
pub use fragments::{EarlyFragments, FragmentTable};
pub use handle::{FlowHandle, HandleMap};
pub use packet::{
    IcmpError, MIN_IPV6_MTU, PacketHeaders, PacketKind, Segment, build_unreachable_error,
    is_unreachable_error, parse_source_address, reverse_tuple,
};
pub use table::{
    AllowedPacket, Carrier, Direction, FlowEvent, FlowEventKind, FlowTable, FlowTableState,
    TrackedFlow, Traffic,
};
pub use tcp_packet::{HandshakePacket, Syn, SynAck, build_reset};
pub use udp_packet::{Reassembler, build_udp_packet, fragment_udp_packet};
