//! The QUIC connections (subflows) of a session.

pub(crate) mod chunk;
pub(crate) mod handshake_repeater;
pub(crate) mod subflow;
pub(crate) mod subflow_set;
pub(crate) mod tls;
