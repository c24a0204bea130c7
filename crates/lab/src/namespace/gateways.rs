//! The gateways under test: their stacks, stores, hosting and monitoring.

pub(super) mod hosting;
pub(super) mod monitor;
pub(super) mod peer;
pub(super) mod stack;
pub(super) mod store;
pub(super) mod testbed;
