//! The control plane: configuration files, the store, enrollment and new deployments.
//!
//! Nothing here touches a tunnel packet.

pub mod bypass;
pub mod config;
pub mod deadline_stream;
pub mod deployment;
mod durable_file;
pub mod enrollment;
pub mod resolver;
pub mod status_tls;
pub mod store;
pub mod tcp_fallback;
