//! The testbed: scenarios, link model, workloads, checker, simulator and namespace runner.

pub mod check;
pub mod fuzz;
mod gateway_index;
pub mod history;
mod leg;
pub mod link;
mod metric;
pub mod namespace;
pub mod noise;
pub mod population;
pub mod report;
mod run_history;
pub mod scenario;
pub mod sim;
pub mod topology;
pub mod workload;
