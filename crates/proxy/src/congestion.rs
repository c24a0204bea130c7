//! Congestion control: the sending rate and window of each path.

pub(crate) mod caution;
pub(crate) mod controller;
pub(crate) mod cruise;
pub(crate) mod drain;
pub(crate) mod foreign_queue;
pub(crate) mod loss;
pub(crate) mod overload;
pub(crate) mod pacer;
pub(crate) mod shallow_buffer;
