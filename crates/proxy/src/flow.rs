//! Application flows, whose offsets and buffers outlive QUIC connections.

pub(crate) mod budget;
pub(crate) mod readable;
pub(crate) mod reassembler;
pub(crate) mod send_buffer;
pub(crate) mod stream;
pub(crate) mod table;
