//! Tests of the namespace runner, through the command line.

mod calibration;
mod fixture;
mod hosted;
mod machines;
mod noise;
#[allow(clippy::unwrap_used)]
#[path = "../gateways/pauses.rs"]
mod pauses;
mod peers;
mod pinned;
