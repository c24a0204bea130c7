//! The conventional nested design, kept as the control for benchmarks (`--stack uncoupled`).
//!
//! - The outer layer runs one stock QUIC connection per uplink between shop and hub. Each has its
//!   own Cubic controller and retransmits what the link loses. A greedy scheduler sprays bulk
//!   packets over all paths whose windows are not full. Payments, voice and video have strict
//!   priority, and take the one with the lowest RTT.
//! - The inner layer runs one stock QUIC connection per class between shop and connector, also
//!   with Cubic. It gets no signal from the outer layer.
//!
//! It is for the lab only. It authenticates no peer, and it has no hub failover, link rules, routed
//! IP, datagram age limit, delivery acknowledgement or traffic counters.

mod channel;
mod edge;
mod frame;
mod hub;
mod output;
mod quic;
mod schedule;
mod state;
mod tunnel;

pub use edge::EdgeGateway;
pub use hub::Hub;
