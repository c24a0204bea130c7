//! What a shop or a connector knows about its applications' flows.
//!
//! A [`Classifier`] evaluates the policy. The [`FlowTable`] remembers each flow's opener and owner, and
//! caches that evaluation until the policy or the inventory changes. Nothing here does I/O or reads a clock.

mod classifier;
mod datagrams;
mod fragments;
mod handle;
mod packet;
mod table;

pub use classifier::{Classifier, FlowKey, ShopProfile};
pub use datagrams::{DatagramFlow, DatagramTable, Route};
pub use fragments::{EarlyFragments, FragmentTable};
pub use handle::{FlowHandle, HandleMap};
pub use packet::{
    PacketHeaders, PacketKind, Segment, UnreachableCode, build_unreachable_error,
    is_unreachable_error, parse_source_address, reverse_tuple,
};
pub use table::{
    AllowedPacket, Carrier, Direction, FlowEvent, FlowEventKind, FlowTable, FlowTableState,
    TrackedFlow, Traffic,
};
