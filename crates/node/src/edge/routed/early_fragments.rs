//! Keeps the fragments that arrive before the first of their datagram, whose ports they need.
//! The session has confirmed them, so their sender would never learn of a drop.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{GatewayId, SpareCapacity, Timestamp};

use crate::edge::tracker::FragmentKey;
use crate::packet::PacketHeaders;

/// By then the sender has reported the first fragment as lost, unless its RTT is above 1 s.
const RETENTION_TIME: Duration = Duration::from_secs(2);
/// The most fragments of all sessions. Further ones replace the oldest.
const MAX_FRAGMENT_COUNT: usize = 1024;

#[derive(Clone)]
struct EarlyFragment {
    key: FragmentKey,
    expires_at: Timestamp,
    packet: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct EarlyFragments(VecDeque<EarlyFragment>);

impl EarlyFragments {
    /// Keeps `packet` from the gateway `origin`, if it is a fragment.
    pub(super) fn hold_fragment(&mut self, now: Timestamp, origin: GatewayId, packet: &[u8]) {
        let headers = PacketHeaders::parse(packet).filter(|_| packet.len() <= super::ROUTED_MTU);
        let Some(key) = headers.and_then(|it| FragmentKey::new(Some(origin), &it)) else { return };
        if self.0.len() == MAX_FRAGMENT_COUNT {
            self.0.pop_front();
        }
        let expires_at = now + RETENTION_TIME;
        self.0.push_back(EarlyFragment { key, expires_at, packet: packet.to_vec() });
    }

    /// Removes and returns the kept fragments of the datagram that a packet with `headers` starts.
    pub(super) fn take_fragments(
        &mut self,
        now: Timestamp,
        origin: GatewayId,
        headers: &PacketHeaders,
    ) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        if headers.fragment.is_some_and(|fragment| fragment.is_first) {
            let key = FragmentKey::new(Some(origin), headers);
            self.0.retain_mut(|fragment| {
                let is_alive = now < fragment.expires_at;
                let is_match = is_alive && Some(fragment.key) == key;
                packets.extend(is_match.then(|| std::mem::take(&mut fragment.packet)));
                is_alive && !is_match
            });
        }
        packets
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|fragment| now < fragment.expires_at);
        self.0.release_spare_capacity();
    }
}
