//! Repeats the first packet of an unanswered handshake.
//!
//! QUIC doubles its timeout, so it tries three times in 6 s on a satellite, each time with a burst
//! that a short buffer cuts. An exact copy costs the connector no second key exchange.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The time between copies is half of the RTT, and at least this.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The first copy leaves after this many intervals, when QUIC's first probes are unanswered too.
const FIRST_DELAY_INTERVALS: u32 = 4;
/// The most copies, which bounds the bytes on a path that has failed.
const MAX_COPY_COUNT: u32 = 10;

pub(crate) struct InitialRepeater {
    packet: Vec<u8>,
    interval: Duration,
    next_copy_at: Timestamp,
    copy_count: u32,
}

impl InitialRepeater {
    pub(crate) fn new(now: Timestamp, rtt: Duration) -> Self {
        let interval = (rtt / 2).max(MIN_INTERVAL);
        let next_copy_at = now + FIRST_DELAY_INTERVALS * interval;
        Self { packet: Vec::new(), interval, next_copy_at, copy_count: 0 }
    }

    /// Takes each sent packet, and keeps the first.
    pub(crate) fn record_packet(&mut self, packet: &[u8]) {
        if self.packet.is_empty() {
            self.packet = packet.to_vec();
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        let is_active = !self.packet.is_empty() && self.copy_count < MAX_COPY_COUNT;
        if is_active { self.next_copy_at } else { Timestamp::MAX }
    }

    /// Returns the packet if a copy is due.
    pub(crate) fn poll_packet(&mut self, now: Timestamp) -> Option<&[u8]> {
        (now >= self.poll_timeout()).then(|| {
            (self.next_copy_at, self.copy_count) = (now + self.interval, self.copy_count + 1);
            &self.packet[..]
        })
    }
}
