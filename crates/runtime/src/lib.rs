//! Sockets, event loops, configuration, storage and the admin interface.

pub mod admin;
mod clock;
pub mod config;
mod contention;
mod cycle;
pub mod deployment;
pub mod doctor;
mod edge;
pub mod enrollment;
pub mod event_log;
pub mod gateway;
pub mod intercept;
mod socket;
pub mod store;
mod supervisor;
mod tunnel_socket;
pub mod usage;
mod worker;
mod xdp_endpoint;

pub use self::clock::get_time;
pub use self::socket::{Datagram, send_before};
