//! Packet formats, identifiers and the path signal.

mod flow;
mod identifier;
mod key;
mod signal;
mod time;

pub use flow::{FlowEnd, FlowTuple, ResetReason, Transport};
pub use identifier::{Class, GatewayId, LinkKind, MAX_PATHS, PolicyVersion, Role};
pub use key::{KeyError, PublicKey, SecretKey, hash_with_label};
pub use signal::PathState;
pub use time::Timestamp;
