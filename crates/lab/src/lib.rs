//! The testbed: scenarios, link model, workloads, checker, simulator and namespace runner.

pub mod history;
pub mod link;
pub mod scenario;
pub mod sim;
pub mod topology;
pub mod workload;
