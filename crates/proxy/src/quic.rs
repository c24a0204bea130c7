//! The QUIC connections (subflows) of a session.

pub(crate) mod connection;
pub(crate) mod direct;
pub(crate) mod handshake_repeater;
pub(crate) mod packet_pool;
pub(crate) mod recovery;
pub(crate) mod segment;
pub(crate) mod segmented_packet;
pub(crate) mod send_timers;
pub(crate) mod subflow;
pub(crate) mod subflow_set;
pub(crate) mod tls;
