//! The link model of both runners. It does no I/O and holds no packets.
//!
//! A link's capacity is a known function of time, so each stage decides a packet's outcome when the
//! packet is offered: the caller passes the size and gets a [`StageResult`] with the arrival time.
//! Changes, walks, blackholes and NAT rebindings come from the [`Plan`](crate::scenario::Plan), so
//! a runner injects only hub cuts. Each queue keeps its own records for the checker.
//!
//! A packet passes the stages in this order. Offer it to each at its arrival time from the last.
//!
//! | direction | stages |
//! | --- | --- |
//! | up | [`Nat::translate_outbound`], [`UplinkQueue`], upstream [`SharedQueue`], [`HubCuts`], hub [`SharedQueue`] |
//! | down | [`HubCuts`], hub [`SharedQueue`], upstream [`SharedQueue`], [`UplinkQueue`], [`Nat::translate_inbound`] |

mod buffer;
mod capacity;
mod cross_traffic;
mod cubic;
mod cut;
mod fifo;
mod nat;
mod policer;
mod radio;
mod shared;
mod uplink;

use std::time::Duration;

pub use capacity::Capacity;
pub use cubic::measure_cubic_rate;
pub(crate) use cubic::{Cubic, Feedback};
pub use cut::{Endpoint, HubCuts};
pub use nat::Nat;
use nestgate_wire::Timestamp;
pub use shared::SharedQueue;
pub use uplink::UplinkQueue;

use crate::history::LinkRecorder;

/// The size of the IPv4 and UDP headers.
pub const UDP_OVERHEAD_BYTES: usize = 28;

/// The outcome of a packet in one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StageResult {
    /// The packet's time in the queue; `None` if it was dropped before entering.
    pub service: Option<QueueService>,
    /// Its arrival at the next stage, or the cause of its loss.
    pub result: Result<Arrival, DropCause>,
}

/// A packet's time in a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueService {
    /// The time until its transmission starts.
    pub wait: Duration,
    /// When its last byte leaves.
    pub departure: Timestamp,
}

/// A packet's arrival at the end of a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// When it arrives. Packets with equal times must be delivered in the order of their offers.
    pub time: Timestamp,
    /// Its two ECN bits.
    pub ecn: u8,
    /// Whether a second copy arrives directly after it.
    pub is_duplicated: bool,
}

/// Why a link dropped a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// An `uplink_blackhole` fault is in effect.
    Blackhole,
    /// The packet exceeds the MTU.
    TooBig,
    /// The buffer is full.
    BufferFull,
    /// The policer has too few tokens.
    Policed,
    /// Random loss.
    Random,
}

impl StageResult {
    fn reject(cause: DropCause) -> Self {
        Self { service: None, result: Err(cause) }
    }

    fn record(&self, recorder: &mut LinkRecorder, now: Timestamp, size: usize) {
        recorder.record_offer(now, size);
        if let Some(service) = self.service {
            recorder.record_departure(service.departure, size, service.wait);
        }
        if self.result.is_err_and(|cause| cause != DropCause::TooBig) {
            recorder.record_loss(now);
        }
    }
}

#[cfg(test)]
mod tests;
