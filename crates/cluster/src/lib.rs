//! A shop's choice of site, hub and connector (`journal/sites-and-cells.md`).
//!
//! A shop takes its connector by rendezvous hash within its site, and derives its hub from that
//! connector. A hub and the few connectors that its shops use are a *cell*.

mod cells;
mod load;
mod rendezvous;
mod services;
mod site_order;
mod site_selector;

pub use cells::{Cell, Site, find_cell, list_sites};
pub use load::{LoadHistory, MOVE_DELAY, RETURN_DELAY};
pub use rendezvous::compute_rank;
pub use services::find_site_service;
pub use site_order::{SiteId, SiteOrder};
pub use site_selector::{Condition, Observation, ProbeCost, SiteReason, SiteSelector, SiteStatus};
