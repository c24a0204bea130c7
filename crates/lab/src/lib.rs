//! The testbed: scenarios, link model, workloads, checker, simulator and namespace runner.

pub mod history;
pub mod scenario;
pub mod workload;
