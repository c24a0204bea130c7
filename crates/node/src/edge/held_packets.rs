//! Routed packets that wait while their class has briefly no path, as in a change of hub. A router
//! holds packets in the same way while it resolves its next hop.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// Packets are held for this long after the loss of the last path: the age limit of other datagrams
/// that are not real-time.
const HOLD_TIME: Duration = Duration::from_secs(2);
/// The most packets of a class and session: the fragments of one largest datagram, and a few more.
const MAX_PACKET_COUNT: usize = 64;

pub(super) struct HeldPacket {
    pub(super) flow_hash: u64,
    pub(super) bytes: Vec<u8>,
}

/// The held packets of one class of a session.
#[derive(Default)]
pub(super) struct HeldPackets {
    packets: Vec<HeldPacket>,
    /// `Timestamp::MAX` while the class has a path.
    expires_at: Timestamp,
}

impl HeldPackets {
    /// The queue of a session that is created or imported at `now`, and has no path yet.
    pub(super) fn new(now: Timestamp) -> Self {
        Self { packets: Vec::new(), expires_at: now + HOLD_TIME }
    }

    /// Whether the outage is still short enough for packets to wait.
    pub(super) fn is_holding(&self, now: Timestamp) -> bool {
        now < self.expires_at
    }

    /// Returns whether the packet is held.
    pub(super) fn hold_packet(&mut self, now: Timestamp, flow_hash: u64, bytes: &[u8]) -> bool {
        let is_held = self.is_holding(now) && self.packets.len() < MAX_PACKET_COUNT;
        self.packets.extend(is_held.then(|| HeldPacket { flow_hash, bytes: bytes.to_vec() }));
        is_held
    }

    /// Records that the class has a path, and returns the packets to send.
    pub(super) fn release_packets(&mut self) -> Vec<HeldPacket> {
        self.expires_at = Timestamp::MAX;
        std::mem::take(&mut self.packets)
    }

    /// Records that the class has no path. `is_denied` says that the policy permits none.
    pub(super) fn record_outage(&mut self, now: Timestamp, is_denied: bool) {
        self.expires_at = self.expires_at.min(if is_denied { now } else { now + HOLD_TIME });
    }

    /// Removes the packets for which `is_selected` holds.
    pub(super) fn extract_packets(
        &mut self,
        mut is_selected: impl FnMut(&[u8]) -> bool,
    ) -> Vec<Vec<u8>> {
        self.packets
            .extract_if(.., |packet| is_selected(&packet.bytes))
            .map(|it| it.bytes)
            .collect()
    }

    /// Removes the packets if the outage has lasted too long.
    pub(super) fn take_expired(&mut self, now: Timestamp) -> Vec<HeldPacket> {
        if now >= self.expires_at { std::mem::take(&mut self.packets) } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100 packets 10 ms into an outage. Returns how many are held, expire and are sent.
    fn run_outage(length_ms: u64, is_denied: bool) -> [usize; 3] {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut queue = HeldPackets::new(make_time(0));
        assert!(!queue.hold_packet(make_time(2000), 0, &[]), "held for 2 s without a first path");
        queue.release_packets();
        queue.record_outage(make_time(0), is_denied);
        let held_count = (0..100).filter(|_| queue.hold_packet(make_time(10), 0, &[])).count();
        queue.record_outage(make_time(length_ms - 1), is_denied);
        [held_count, queue.take_expired(make_time(length_ms)).len(), queue.release_packets().len()]
    }

    #[test]
    fn packets_survive_only_a_short_outage_of_a_permitted_class() {
        assert_eq!(run_outage(1999, false), [64, 0, 64]);
        assert_eq!(run_outage(2000, false), [64, 64, 0]);
        assert_eq!(run_outage(100, true), [0, 0, 0]);
    }
}
