//! The outer layer: an encrypted, measured multipath tunnel.
//!
//! It never retransmits, never resequences and has no rate or window. It reports what it measures
//! as a [`PathSignal`](nestgate_wire::PathSignal), and chooses paths from those signals.

mod address;
mod arrival;
mod cipher;
mod estimator;
mod fragment;
mod handshake;
mod kind;
mod liveness;
mod mtu;
mod path;
mod pause;
mod queue;
mod receiver;
mod replay;
mod segmentation;
mod selector;
mod train;
mod tunnel;

pub use address::{PathAddress, PathTransport};
pub use arrival::Arrival;
pub use cipher::has_hardware_aes;
pub use handshake::{HandshakeParameters, Initiator, PendingResponse, Responder, SessionKeys};
pub use kind::TunnelKind;
pub use path::{Batch, MAX_LOSS_BURST, Path};
pub use pause::MAX_NORMAL_PAUSE;
pub use selector::{PathRules, PathSelector};
pub use tunnel::{OpenedPacket, Received, SATURATION_NOTICE_INTERVAL, Tunnel};
