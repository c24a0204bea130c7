//! Sockets, event loops, configuration, storage and the admin interface.

pub mod config;
