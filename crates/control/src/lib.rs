//! The control plane: configuration files, the store, enrollment and new deployments.
//!
//! Nothing here touches a tunnel packet.

pub mod config;
pub mod deployment;
mod durable_file;
pub mod enrollment;
pub mod resolver;
pub mod store;
pub mod tcp_fallback;
