//! Congestion control: the sending rate and window of each path.
//!
//! [`model`] filters the outer layer's signals and decides nothing. [`state`] has the states and
//! their one transition function, and [`law`] derives the rate and window from state and model.
//! [`loss`] and [`overload_bound`] only set upper bounds. [`controller`] connects these parts, and
//! [`pacer`] enforces the result.
//!
//! Unless a type says otherwise, times are seconds, sizes bytes and rates bytes per second. A round
//! is one loop delay. `journal/controller-state-machine.md` has the origin of the constants.

pub(crate) mod controller;
mod cross_traffic;
mod feedback_delay;
mod hidden_queue;
mod law;
mod loss;
mod model;
mod overload_bound;
pub(crate) mod pacer;
mod shallow_buffer;
mod sharing;
mod spike_filter;
mod state;
#[cfg(test)]
mod tests;
