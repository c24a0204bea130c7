//! The shop, hub and connector state machines.
//!
//! Nothing here reads a clock, opens a socket or draws system randomness. A driver (the runtime or
//! the simulator) operates each machine through [`Gateway`] and [`Edge`].

mod api;
mod settings;
mod status;

pub use api::*;
pub use settings::*;
pub use status::*;
