//! Sockets, event loops and the admin interface.

pub mod admin;
mod allocator;
mod breakout;
mod clock;
mod cpu_quota;
pub mod diagnostics;
pub mod doctor;
mod edge;
pub mod event_log;
mod event_source;
pub mod gateway;
pub mod handover;
pub mod health;
pub mod intercept;
mod log_queue;
mod moderator;
mod netlink;
mod pause;
pub mod request_gate;
mod residence;
mod reverse_path;
pub mod rollback;
mod service_manager;
pub mod shop_history;
mod socket;
pub mod standard_error;
mod stored_uplinks;
mod supervisor;
mod time_budget;
mod tls_listener;
mod tunnel_socket;
mod uplinks;
mod usage;
mod worker;

pub use nestgate_control::config;

pub use self::allocator::{Allocator, disable_automatic_purging};
pub use self::clock::get_time;
pub use self::moderator::{RECEIVE_BUDGET, STREAM_BUDGET, WakeupModerator};
pub use self::pause::PauseDetector;
pub use self::socket::{Datagram, send_before};
