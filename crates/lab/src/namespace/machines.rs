//! A run on several machines: their coordination, the placement of nodes and the records.

pub(super) mod channel;
pub(super) mod cluster;
mod coordinator;
pub(super) mod machine_record;
pub(super) mod placement;
