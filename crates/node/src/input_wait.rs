//! Measures how long video and bulk wait for CPU time after they have reached the host.

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::packet::Priority;

use crate::ReceivedPacket;

/// A wait counts only if every packet of this time has it, so a burst or a short pause does not.
pub(crate) const INTERVAL: Duration = Duration::from_millis(20);

/// The least wait of an elastic packet in each interval, as in CoDel (RFC 8289).
#[derive(Default)]
pub(crate) struct InputWait {
    min_wait: Option<Duration>,
    previous_min_wait: Duration,
    started_at: Timestamp,
    /// When the latest elastic packet was read.
    read_at: Timestamp,
}

impl InputWait {
    pub(crate) fn record_packet(&mut self, now: Timestamp, packet: &ReceivedPacket<'_>) {
        if Priority::from_packet(packet.bytes) == Priority::Elastic {
            // A packet that found the queue empty has waited for a pause, and not for other packets.
            let was_empty = packet.arrival.time > std::mem::replace(&mut self.read_at, now);
            let wait = if was_empty { Duration::ZERO } else { now - packet.arrival.time };
            self.min_wait = Some(self.min_wait.map_or(wait, |min_wait| min_wait.min(wait)));
        }
    }

    /// Ends the interval if it is over, and returns its length.
    pub(crate) fn poll_interval(&mut self, now: Timestamp) -> Option<Duration> {
        let length = Some(now - self.started_at).filter(|&length| length >= INTERVAL)?;
        self.started_at = now;
        self.previous_min_wait = self.min_wait.take().unwrap_or_default();
        Some(length)
    }

    /// The least wait since the start of the previous interval.
    pub(crate) fn get_standing_wait(&self) -> Duration {
        self.previous_min_wait.min(self.min_wait.unwrap_or(Duration::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_of_all_elastic_packets_of_an_interval_counts() {
        let (mut input_wait, mut now) = (InputWait::default(), Timestamp::ZERO + INTERVAL);
        let remote = "192.0.2.1:1".parse().unwrap();
        let elastic = 0x20;
        // In the first and the fourth, a packet has arrived after the previous one was read.
        let intervals: [&[(u8, u64)]; 5] = [
            &[(elastic, 15)],
            &[(elastic, 29), (elastic, 21)],
            &[(elastic, 29), (Priority::URGENT_VALUE, 0)],
            &[(elastic, 19), (elastic, 18)],
            &[],
        ];
        let waits = intervals.map(|packets| {
            for &(first_byte, wait_ms) in packets {
                let (time, bytes) = (now - Duration::from_millis(wait_ms), &mut [first_byte]);
                input_wait.record_packet(now, &ReceivedPacket::new(time, 0, remote, bytes));
            }
            now += INTERVAL;
            input_wait.poll_interval(now).unwrap();
            input_wait.get_standing_wait().as_millis()
        });
        assert_eq!(waits, [0, 21, 29, 0, 0]);
    }
}
