//! Tests of the namespace runner, through the command line.

mod calibration;
mod fixture;
mod hosted;
mod machines;
mod noise;
mod peers;
mod pinned;
