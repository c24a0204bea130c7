//! Sockets, event loops, configuration, storage and the admin interface.

pub mod config;
pub mod deployment;
pub mod store;
