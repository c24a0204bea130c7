//! A shop's choice of site, hub and connector (`journal/sites-and-cells.md`).
//!
//! A shop takes its connector by rendezvous hash within its site, and derives its hub from that
//! connector. A hub and the few connectors that its shops use are a *cell*.

mod cells;
mod rendezvous;
mod services;
mod site_order;

pub use cells::{Cell, Site, find_cell, list_sites};
pub use rendezvous::compute_rank;
pub use services::find_site_service;
pub use site_order::{SiteId, SiteOrder};
