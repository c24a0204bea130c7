//! Predicts when a link buffer that holds only one large packet is empty, so that payments are not
//! sent into a full one.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// A packet from this size can fill the buffer. Voice packets are smaller.
const LARGE_PACKET: usize = 600;

/// All times stay in the past while no packet is recorded.
#[derive(Default)]
pub(crate) struct ShallowBuffer {
    /// When the latest large packet has left the buffer.
    busy_until: Timestamp,
    /// When the standing queue of elastic traffic has left too.
    empty_at: Timestamp,
    /// Elastic traffic waits until then, so that a waiting payment finds the buffer empty.
    yield_until: Timestamp,
}

impl ShallowBuffer {
    /// Records a packet of any class on a link of `rate` bytes per second.
    pub(crate) fn record_packet(&mut self, now: Timestamp, bytes: usize, rate: f64) {
        if bytes >= LARGE_PACKET {
            let serialization_time = Duration::from_secs_f64(bytes as f64 / rate);
            self.busy_until = now + serialization_time;
            self.empty_at = self.busy_until + serialization_time;
        }
    }

    /// Records that the latest packet was a payment or voice, which no standing queue follows.
    pub(crate) fn record_priority_packet(&mut self, bytes: usize) {
        if bytes >= LARGE_PACKET {
            self.empty_at = self.busy_until;
        }
    }

    /// Records that payments or voice wait for their send time.
    pub(crate) fn yield_to_priority(&mut self) {
        self.yield_until = self.empty_at;
    }

    pub(crate) fn get_busy_end(&self) -> Timestamp {
        self.busy_until
    }

    pub(crate) fn get_payment_send_time(&self) -> Timestamp {
        self.empty_at
    }

    pub(crate) fn get_elastic_send_time(&self) -> Timestamp {
        self.yield_until
    }
}
