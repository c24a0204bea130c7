//! What the outer layer tells the inner layer about a path.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::identifier::named_enum;

/// The period of `ProbeRtt`, in which all senders empty their queues so that the base delay
/// shows. At 200 ppm of clock drift the error in between stays under the tightest budget. It is a
/// power of two in microseconds, so the wrap of a 32-bit timestamp keeps its phase.
pub const PROBE_RTT_PERIOD: Duration = Duration::from_micros(1 << 22);

/// The outer layer's measurements of one path in one direction.
///
/// Times are seconds. Rates are bytes per second, and count each inner packet with
/// [`RELAY_OVERHEAD`](crate::frame::RELAY_OVERHEAD). Hubs send it to connectors, so new fields go last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PathSignal {
    /// Whether the path works.
    pub state: PathState,
    /// Whether feedback is overdue, although the path may not have failed yet.
    pub is_suspect: bool,
    /// The round-trip time with empty queues.
    pub base_rtt: f32,
    /// The least queue delay of the packets in the latest report.
    pub queue_delay: f32,
    /// The greatest queue delay of those packets.
    pub peak_queue_delay: f32,
    /// The queue delay in the opposite direction.
    pub return_queue_delay: f32,
    /// The greatest queue delay that packets usually have without congestion.
    pub jitter: f32,
    /// The time that the path's links take to transmit a full-size packet; 0 if unknown.
    pub serialization_time: f32,
    /// The standing queue delay that senders aim for.
    pub queue_budget: f32,
    /// The queue budget that the path has without real-time traffic.
    pub elastic_budget: f32,
    /// Whether the path carries real-time traffic in either direction.
    pub carries_realtime: bool,
    /// The time that the latest report covers; 0 if this signal has no new report.
    pub sample_interval: f32,
    /// The rate at which this sender's packets arrived in that time.
    pub delivery_rate: f32,
    /// The fraction of recent packets that was lost.
    pub loss: f32,
    /// The packets that the latest report covers, and how many of them were lost.
    pub sample_packets: PacketCounts,
    /// The time since the newest reported packet was sent.
    pub feedback_age: f32,
    /// The longest time that the receiver waits before it reports.
    pub feedback_interval: f32,
    /// The time until the hub's clock next reaches a multiple of [`PROBE_RTT_PERIOD`].
    pub time_to_probe_rtt: f32,
    /// This sender's fraction of the shop's claim on the path. The weights of a path sum to 1.
    pub weight: f32,
    /// The largest inner packet that needs no fragmentation, in bytes.
    pub max_inner_packet: u16,
    /// The forward delay with an empty queue plus the offset between the tunnel's two clocks, in
    /// wrapping microseconds. The offset cancels in the difference between two paths.
    pub base_forward_micros: u32,
    /// The part of `queue_delay` that jitter explains.
    pub jitter_delay: f32,
    /// Whether a pause of either end's host explains the preceding silence, or a brief queue.
    pub follows_pause: bool,
    /// Whether the path has not failed yet, although the peer's pauses do not explain its silence.
    pub is_failure_likely: bool,
    /// Whether the path runs over TCP, which retransmits lost packets itself.
    pub is_reliable: bool,
}

/// The packets of one report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    /// All that it covers.
    pub sent: u16,
    /// Those that did not arrive.
    pub lost: u16,
}

/// What a path can carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathCondition {
    /// Nothing.
    Down,
    /// See [`PathSignal::is_failure_likely`].
    FailureLikely,
    /// See [`PathSignal::is_unfit_for_voice`].
    UnfitForVoice,
    /// Every class.
    Healthy,
}

impl PathSignal {
    /// Whether the path carries packets.
    pub fn is_up(&self) -> bool {
        self.state == PathState::Up
    }

    /// Whether feedback is overdue, or the queue has taken half of a datagram's age limit.
    pub fn is_unfit_for_voice(&self) -> bool {
        self.is_suspect || self.queue_delay > 0.075
    }

    /// The part of the signal whose change requires new routes at once.
    pub fn get_condition(&self) -> PathCondition {
        match (self.is_up(), self.is_unfit_for_voice()) {
            (false, _) => PathCondition::Down,
            (true, _) if self.is_failure_likely => PathCondition::FailureLikely,
            (true, true) => PathCondition::UnfitForVoice,
            (true, false) => PathCondition::Healthy,
        }
    }

    /// The queue delay without jitter.
    pub fn get_standing_delay(&self) -> f32 {
        (self.queue_delay - self.jitter_delay).max(0.0)
    }

    /// The round-trip time with the present queues.
    pub fn get_rtt(&self) -> f32 {
        self.base_rtt + self.queue_delay + self.return_queue_delay
    }

    /// Whether every value is finite and in range, as a signal from the network must be.
    pub fn is_valid(&self) -> bool {
        let times = [
            self.base_rtt,
            self.queue_delay,
            self.peak_queue_delay,
            self.return_queue_delay,
            self.jitter,
            self.jitter_delay,
            self.serialization_time,
            self.queue_budget,
            self.elastic_budget,
            self.sample_interval,
            self.feedback_age,
            self.feedback_interval,
            self.time_to_probe_rtt,
        ];
        times.iter().all(|time| (0.0..=1e4).contains(time))
            && (0.0..=1e12).contains(&self.delivery_rate)
            && (0.0..=1.0).contains(&self.loss)
            && (0.0..=1.0).contains(&self.weight)
    }
}

named_enum! {
    /// Whether a path carries packets, and if not, what is known about the cause.
    #[derive(Default)]
    PathState[4] {
        /// No packet has been acknowledged yet.
        #[default]
        Connecting = "connecting",
        /// Packets are acknowledged.
        Up = "up",
        /// Packets arrive from the peer, but the peer acknowledges none of ours.
        SendFailed = "send_failed",
        /// Nothing arrives from the peer.
        Silent = "silent",
    }
}
