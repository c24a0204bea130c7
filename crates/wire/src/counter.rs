//! Counters that the layers keep and status output shows.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Traffic counters of one class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassCounters {
    /// Flows opened from either side.
    pub flows_opened: u64,
    /// Flows that ended with a reset.
    pub flows_reset: u64,
    /// Stream bytes taken from local applications.
    pub stream_bytes_accepted: u64,
    /// Stream bytes delivered to local applications.
    pub stream_bytes_delivered: u64,
    /// Stream bytes that arrived more than once.
    pub stream_bytes_duplicated: u64,
    /// Stream bytes queued again because their path or hub failed.
    pub stream_bytes_reinjected: u64,
    /// The time that streams have waited for write capacity, in microseconds.
    pub backpressure_micros: u64,
    /// Local datagrams that the far gateway delivered.
    pub datagrams_delivered: u64,
    /// Local datagrams that were refused.
    pub datagrams_refused: u64,
    /// Local datagrams that exceeded their age limit at either gateway.
    pub datagrams_expired: u64,
    /// Local datagrams that the far gateway did not report.
    pub datagrams_lost: u64,
    /// Routed packets that this gateway dropped from its queues: for congestion, age or lack of space.
    #[serde(default)]
    pub routed_packets_dropped: u64,
}

impl AddAssign for ClassCounters {
    fn add_assign(&mut self, other: Self) {
        self.flows_opened += other.flows_opened;
        self.flows_reset += other.flows_reset;
        self.stream_bytes_accepted += other.stream_bytes_accepted;
        self.stream_bytes_delivered += other.stream_bytes_delivered;
        self.stream_bytes_duplicated += other.stream_bytes_duplicated;
        self.stream_bytes_reinjected += other.stream_bytes_reinjected;
        self.backpressure_micros += other.backpressure_micros;
        self.datagrams_delivered += other.datagrams_delivered;
        self.datagrams_refused += other.datagrams_refused;
        self.datagrams_expired += other.datagrams_expired;
        self.datagrams_lost += other.datagrams_lost;
        self.routed_packets_dropped += other.routed_packets_dropped;
    }
}

/// Tunnel packets that were dropped, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCounters {
    /// Truncated, or of an unknown type or protocol version.
    pub malformed: u64,
    /// From a key or for a key index that is not known.
    pub unknown_peer: u64,
    /// Failed authentication.
    pub forged: u64,
    /// Already received, or older than the replay window.
    pub replayed: u64,
    /// For a gateway or path that is not connected.
    pub no_route: u64,
    /// For a class that the policy denies on that path.
    pub denied: u64,
    /// A queue was full.
    pub queue_full: u64,
}

impl DropCounters {
    /// Counts one dropped packet.
    pub fn record(&mut self, cause: DropCause) {
        *match cause {
            DropCause::Malformed => &mut self.malformed,
            DropCause::UnknownPeer => &mut self.unknown_peer,
            DropCause::Forged => &mut self.forged,
            DropCause::Replayed => &mut self.replayed,
            DropCause::NoRoute => &mut self.no_route,
            DropCause::Denied => &mut self.denied,
            DropCause::QueueFull => &mut self.queue_full,
        } += 1;
    }
}

/// Why a tunnel packet was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// See [`DropCounters::malformed`].
    Malformed,
    /// See [`DropCounters::unknown_peer`].
    UnknownPeer,
    /// See [`DropCounters::forged`].
    Forged,
    /// See [`DropCounters::replayed`].
    Replayed,
    /// See [`DropCounters::no_route`].
    NoRoute,
    /// See [`DropCounters::denied`].
    Denied,
    /// See [`DropCounters::queue_full`].
    QueueFull,
}
