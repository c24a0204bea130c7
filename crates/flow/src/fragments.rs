//! Gives the later fragments of a datagram the ports of its first, by which the policy selects flows.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use nestgate_proxy::ROUTED_MTU;
use nestgate_wire::{FlowTuple, GatewayId, SpareCapacity, Timestamp};
use serde::{Deserialize, Serialize};

use crate::PacketHeaders;

/// The most fragmented datagrams whose later fragments are recognized.
const MAX_FRAGMENTED_DATAGRAMS: usize = 4096;
/// By then the sender has reported the first fragment as lost, unless its RTT is above 1 s.
const EARLY_FRAGMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The most early fragments of all sessions. Further ones replace the oldest.
const MAX_EARLY_FRAGMENTS: usize = 1024;

/// The ports of recent fragmented datagrams.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FragmentTable {
    tuples: HashMap<FragmentKey, FlowTuple>,
    /// The keys of `tuples`, oldest first.
    keys: VecDeque<FragmentKey>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FragmentKey {
    origin: Option<GatewayId>,
    protocol: u8,
    addresses: [IpAddr; 2],
    identification: u32,
}

impl FragmentKey {
    /// `None` unless `headers` are those of a fragment.
    fn new(origin: Option<GatewayId>, headers: &PacketHeaders) -> Option<Self> {
        Some(Self {
            origin,
            protocol: headers.protocol.0,
            addresses: [headers.tuple.source.ip(), headers.tuple.destination.ip()],
            identification: headers.get_identification()?,
        })
    }
}

impl FragmentTable {
    /// Parses a packet from the gateway `origin`, or from a local application, and gives a later
    /// fragment the ports of the first. Returns `None` if that has not arrived.
    pub fn parse_packet(
        &mut self,
        origin: Option<GatewayId>,
        packet: &[u8],
    ) -> Option<PacketHeaders> {
        let headers @ PacketHeaders { tuple, .. } = PacketHeaders::parse(packet)?;
        let Some(fragment) = headers.fragment else { return Some(headers) };
        let key = FragmentKey::new(origin, &headers)?;
        if !fragment.is_first {
            return Some(PacketHeaders { tuple: *self.tuples.get(&key)?, ..headers });
        }
        if self.tuples.insert(key, tuple).is_none() {
            self.keys.push_back(key);
        }
        if self.keys.len() > MAX_FRAGMENTED_DATAGRAMS {
            self.tuples.remove(&self.keys.pop_front()?);
        }
        Some(headers)
    }
}

struct EarlyFragment {
    key: FragmentKey,
    expires_at: Timestamp,
    packet: Vec<u8>,
}

/// The fragments that have arrived before the first of their datagram. The session has confirmed them,
/// so their sender would never learn of a drop.
#[derive(Default)]
pub struct EarlyFragments(VecDeque<EarlyFragment>);

impl EarlyFragments {
    /// Keeps `packet` from the gateway `origin`, if it is a fragment.
    pub fn hold_fragment(&mut self, now: Timestamp, origin: GatewayId, packet: &[u8]) {
        let headers = PacketHeaders::parse(packet).filter(|_| packet.len() <= ROUTED_MTU);
        let Some(key) = headers.and_then(|it| FragmentKey::new(Some(origin), &it)) else { return };
        if self.0.len() == MAX_EARLY_FRAGMENTS {
            self.0.pop_front();
        }
        let expires_at = now + EARLY_FRAGMENT_TIMEOUT;
        self.0.push_back(EarlyFragment { key, expires_at, packet: packet.to_vec() });
    }

    /// Removes and returns the kept fragments of the datagram that a packet with `headers` starts.
    pub fn take_fragments(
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

    /// Call it periodically.
    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|fragment| now < fragment.expires_at);
        self.0.release_spare_capacity();
    }
}
