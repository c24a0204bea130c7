//! The inner layer: QUIC subflows, reliable flows, datagrams and the coupled controller.
//!
//! A [`Session`] joins one shop and one connector. It has one QUIC connection (a subflow) per path
//! and scheduling class, and no connection ever changes its path. Flows have their own offsets
//! above QUIC, so they outlive subflows, paths and hubs.

mod caution;
mod chunk;
mod clock;
mod controller;
mod cruise;
mod datagram;
mod drain;
mod flow_table;
mod foreign_queue;
mod handshake_repeater;
mod loss;
mod message;
mod overload;
mod pacer;
mod reassembler;
mod repeater;
mod routed;
mod scheduler;
mod send_buffer;
mod session;
mod shallow_buffer;
mod stream;
mod subflow;
mod subflow_set;
mod tls;

pub use datagram::{DatagramRefusal, ReceivedDatagram, UndeliveredDatagram};
pub use flow_table::{FlowId, FlowProfile, FlowSummary, FlowTable, MAX_FLOWS};
pub use message::FlowOpening;
pub use routed::ROUTED_MTU;
pub use session::{InnerPacket, Session, SessionEvent};
pub use subflow::is_handshake_start;
pub use tls::{Credentials, Side};
