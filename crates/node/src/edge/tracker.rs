//! Connection tracking for routed packets and datagram flows: which side opened a flow, and which flow a fragment
//! belongs to. The keys come from the network, so the tables use the standard keyed hasher.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_policy::Protocol;
use nestgate_wire::{FlowTuple, GatewayId, SpareCapacity, Timestamp};
use serde::{Deserialize, Serialize};

use crate::authorization::FlowKey;
use crate::packet::PacketHeaders;

/// The most tracked flows of one shop, which take about 3 MB.
const MAX_ENTRIES: usize = 16_384;
/// A full table loses this many entries at once, so that the search for them is rare.
const EVICTION_COUNT: usize = MAX_ENTRIES / 4;
/// The idle timeouts of TCP (RFC 5382, REQ-5) and of all else (RFC 4787, REQ-5c).
const TCP_IDLE_TIMEOUT: Duration = Duration::from_secs(7440);
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// The most fragmented datagrams whose later fragments are recognized.
const MAX_FRAGMENTED_DATAGRAMS: usize = 4096;

/// A routed flow, the same in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct TrackingKey {
    protocol: u8,
    shop_address: SocketAddr,
    remote_address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TrackedFlow {
    pub(super) opened_by_shop: bool,
    /// The DSCP of the packet that gave the flow its class.
    pub(super) dscp: u8,
    /// See [`FlowKey::is_class_reversed`].
    #[serde(default)]
    pub(super) is_class_reversed: bool,
    /// See [`FlowKey::opener_group`].
    #[serde(default)]
    pub(super) opener_group: Option<u64>,
    /// At a connector: the shop's process that has been sent `opener_group`.
    #[serde(default)]
    pub(super) informed_instance: Option<u64>,
    /// Whether a datagram flow carries it, or has carried its latest datagram.
    #[serde(default)]
    pub(super) is_proxied: bool,
    /// Until then, real-time datagrams that the far gateway has routed are refused.
    #[serde(default)]
    pub(super) refuses_routed_until: Timestamp,
    /// The far gateway of the latest packet.
    pub(super) peer: GatewayId,
    pub(super) used_at: Timestamp,
}

/// The routed flows of one shop.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FlowTracker {
    entries: HashMap<TrackingKey, TrackedFlow>,
    sweep_at: Timestamp,
}

impl TrackingKey {
    pub(super) fn new(protocol: Protocol, tuple: FlowTuple, is_from_shop: bool) -> Self {
        let FlowTuple { source, destination } = tuple;
        let (shop_address, remote_address) =
            if is_from_shop { (source, destination) } else { (destination, source) };
        Self { protocol: protocol.0, shop_address, remote_address }
    }

    fn is_alive(&self, now: Timestamp, flow: &TrackedFlow) -> bool {
        let is_tcp = Protocol(self.protocol) == Protocol::TCP;
        now - flow.used_at < if is_tcp { TCP_IDLE_TIMEOUT } else { IDLE_TIMEOUT }
    }
}

impl TrackedFlow {
    /// The flow of a packet with `key`.
    pub(super) fn new(now: Timestamp, peer: GatewayId, key: &FlowKey, is_from_shop: bool) -> Self {
        Self {
            opened_by_shop: is_from_shop != key.is_reply,
            dscp: key.dscp,
            is_class_reversed: key.is_class_reversed,
            opener_group: key.opener_group,
            informed_instance: None,
            is_proxied: false,
            refuses_routed_until: Timestamp::ZERO,
            peer,
            used_at: now,
        }
    }

    /// The key of a packet of this flow that has the protocol and the addresses of `key`.
    pub(super) fn build_key(&self, key: FlowKey, is_from_shop: bool) -> FlowKey {
        let Self { opened_by_shop, dscp, is_class_reversed, .. } = *self;
        let (is_reply, opener_group) =
            (opened_by_shop != is_from_shop, key.opener_group.or(self.opener_group));
        FlowKey { dscp, is_reply, is_class_reversed, opener_group, ..key }
    }
}

impl FlowTracker {
    pub(super) fn find_flow(&self, now: Timestamp, key: &TrackingKey) -> Option<TrackedFlow> {
        self.entries.get(key).copied().filter(|flow| key.is_alive(now, flow))
    }

    /// A flow counts as used while `is_open` says that its addresses have a datagram flow.
    pub(super) fn remove_expired(&mut self, now: Timestamp, is_open: impl Fn(FlowTuple) -> bool) {
        if now >= self.sweep_at {
            self.sweep_at = now + IDLE_TIMEOUT / 4;
            self.entries.retain(|key, flow| {
                let tuple = FlowTuple { source: key.shop_address, destination: key.remote_address };
                if flow.is_proxied && is_open(tuple) {
                    flow.used_at = now;
                }
                key.is_alive(now, flow)
            });
            self.entries.release_spare_capacity();
        }
    }

    pub(super) fn remove_proxied_flow(&mut self, key: &TrackingKey) {
        if self.entries.get(key).is_some_and(|flow| flow.is_proxied) {
            self.entries.remove(key);
        }
    }

    pub(super) fn record_flow(&mut self, key: TrackingKey, flow: TrackedFlow) {
        self.entries.insert(key, flow);
        if self.entries.len() > MAX_ENTRIES {
            self.evict_flows();
        }
    }

    /// Removes the least recently used flows of the devices that have the most.
    fn evict_flows(&mut self) {
        let mut flow_counts = HashMap::<IpAddr, usize>::new();
        for key in self.entries.keys() {
            *flow_counts.entry(key.shop_address.ip()).or_default() += 1;
        }
        let rank_flow = |(key, flow): (&TrackingKey, &TrackedFlow)| {
            (Reverse(flow_counts[&key.shop_address.ip()]), flow.used_at, *key)
        };
        let mut ranks: Vec<_> = self.entries.iter().map(rank_flow).collect();
        for (_, _, key) in ranks.select_nth_unstable(EVICTION_COUNT).0 {
            self.entries.remove(key);
        }
    }
}

/// The ports of recent fragmented datagrams.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FragmentTable {
    tuples: HashMap<FragmentKey, FlowTuple>,
    /// The keys of `tuples`, oldest first.
    keys: VecDeque<FragmentKey>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct FragmentKey {
    origin: Option<GatewayId>,
    protocol: u8,
    addresses: [IpAddr; 2],
    identification: u32,
}

impl FragmentKey {
    /// `None` unless `headers` are those of a fragment.
    pub(super) fn new(origin: Option<GatewayId>, headers: &PacketHeaders) -> Option<Self> {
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
    pub(crate) fn parse_packet(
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

#[cfg(test)]
mod tests {
    use nestgate_proxy::FlowOpening;
    use nestgate_wire::Transport;

    use super::*;

    fn build_key(device: u8, port: u16) -> TrackingKey {
        let source = ([10, 1, 0, device], 5060).into();
        let tuple = FlowTuple { source, destination: ([10, 9, 0, 2], port).into() };
        TrackingKey::new(Protocol::UDP, tuple, true)
    }

    fn build_flow(seconds: u64) -> TrackedFlow {
        let used_at = Timestamp::ZERO + Duration::from_secs(seconds);
        let address = ([10, 1, 0, 2], 5060).into();
        let tuple = FlowTuple { source: address, destination: address };
        let opening = FlowOpening {
            transport: Transport::Udp,
            tuple,
            dscp: 0,
            opener_group: None,
            forward_client: None,
            has_alternative: false,
        };
        TrackedFlow::new(used_at, GatewayId(1), &FlowKey::from_opening(&opening), true)
    }

    #[test]
    fn port_scan_evicts_only_the_flows_of_its_device() {
        let mut tracker = FlowTracker::default();
        tracker.record_flow(build_key(2, 5060), build_flow(0));
        (1..=u16::MAX).for_each(|port| tracker.record_flow(build_key(3, port), build_flow(1)));
        assert!(tracker.entries.len() <= MAX_ENTRIES);
        let find_flow =
            |seconds| tracker.find_flow(build_flow(seconds).used_at, &build_key(2, 5060));
        assert_eq!(find_flow(299), Some(build_flow(0)));
        assert_eq!(find_flow(300), None);
    }
}
