//! The inner layer: QUIC subflows, reliable flows, datagrams and the coupled controller.
//!
//! A [`Session`] joins one shop and one connector. It has two QUIC connections (subflows) per path:
//! one for payments, voice and control, and one for video and bulk. No connection ever changes its
//! path. Flows have their own offsets above QUIC, so they outlive subflows, paths and hubs.

mod chunk;
mod congestion;
mod datagram;
mod error;
mod event;
mod flow;
mod flow_descriptor;
mod message;
mod packet;
mod quic;
mod redundancy;
mod retransmitter;
mod routed;
mod scheduler;
mod session;
mod side;

pub use datagram::{DatagramRefusal, ReceivedDatagram, UndeliveredDatagram};
pub use event::SessionEvent;
pub use flow::budget::{DEFAULT_MEMORY_LIMIT, Limit, ResourceBudget, Resources};
pub use flow::readable::MAX_STREAM_SLICES;
pub use flow::table::{
    BURST_SOCKET_BUFFER, CompactionCursor, Confirmation, FlowTable, INITIAL_SOCKET_BUFFER,
    MAX_FLOWS,
};
pub use flow_descriptor::{FlowId, FlowOpening, FlowProfile, FlowSummary, RoutedOpening};
pub use message::HubProbe;
pub use packet::InnerPacket;
pub use quic::direct::is_direct_packet;
pub use quic::segment::{SegmentJoiner, is_packet_end};
pub use quic::subflow::{LONG_RTT, is_handshake_start};
pub use quic::tls::Credentials;
pub use routed::{MAX_GSO_SEGMENTS, ROUTED_MTU, RoutedQueue, SegmentLayout, complete_checksum};
pub use session::{DirectInput, Session, SessionState, release_spare_send_buffers};
pub use side::Side;
