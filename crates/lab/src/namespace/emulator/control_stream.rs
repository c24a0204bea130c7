//! The control stream: probes that go from a shop's machine to its hub's, its connector's and back,
//! without entering a gateway.
//!
//! A probe takes each link's base delay, in the same threads and datagrams between machines as the
//! gateways' packets. It uses no capacity, so it changes no scenario. All that it takes above the
//! base delays is the harness's own contribution to a call's round trip.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::packet::Packet;
use crate::history::Record;
use crate::scenario::{Plan, convert_millis};
use crate::topology::{
    AddressOwner, find_address_owner, get_connector_address, get_hub_address, get_uplink_address,
};

/// Both ports of a probe. No socket sends from it.
const PROBE_PORT: u16 = 0;
/// All shops together send one probe in this time, within the limits for one shop. The upper limit
/// gives a shop 600 samples in two minutes, which its 99th percentile needs.
const FLEET_INTERVAL: Duration = Duration::from_micros(200);
const MIN_SHOP_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SHOP_INTERVAL: Duration = Duration::from_millis(200);
/// A shop's hub is the one that got its last packet of this many bytes, which no keepalive has.
const MIN_DATA_PACKET_LENGTH: usize = 220;

/// The source of the probes of one shard's shops.
pub(super) struct ControlStream {
    plan: Arc<Plan>,
    shops: Vec<usize>,
    hubs: FxHashMap<usize, usize>,
    /// Indexed by shop.
    connectors: Arc<[usize]>,
    interval: Duration,
    probe_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Probe {
    shop: usize,
    hub: usize,
    connector: usize,
    started_at: Timestamp,
    /// The number of links that it has entered.
    hop_count: usize,
    pub(super) added_delay: Duration,
}

/// A probe on one link.
pub(super) struct Hop {
    pub(super) source: AddressOwner,
    pub(super) packet: Packet,
    pub(super) delay: Duration,
}

impl ControlStream {
    pub(super) fn new(plan: Arc<Plan>, shops: Vec<usize>, connectors: Arc<[usize]>) -> Self {
        let shop_interval =
            (FLEET_INTERVAL * plan.shops.len() as u32).clamp(MIN_SHOP_INTERVAL, MAX_SHOP_INTERVAL);
        let interval = shop_interval / shops.len().max(1) as u32;
        Self { plan, shops, hubs: FxHashMap::default(), connectors, interval, probe_count: 0 }
    }

    /// Takes a packet of `length` IP bytes from `shop` to `hub`.
    pub(super) fn record_packet(&mut self, shop: usize, hub: usize, length: usize) {
        if length >= MIN_DATA_PACKET_LENGTH {
            self.hubs.insert(shop, hub);
        }
    }

    /// Returns a probe that is due. Probes run from the end of warm-up to the end of traffic.
    pub(super) fn poll_probe(&mut self, now: Timestamp) -> Option<Probe> {
        let due_time = self.plan.to_timestamp(0.0) + self.interval * self.probe_count as u32;
        if self.shops.is_empty() || due_time > now.min(self.plan.get_stop_time()) {
            return None;
        }
        self.probe_count += 1;
        let shop = self.shops[self.probe_count % self.shops.len()];
        Some(Probe {
            shop,
            hub: *self.hubs.get(&shop)?,
            connector: self.connectors[shop],
            started_at: now,
            hop_count: 0,
            added_delay: Duration::ZERO,
        })
    }

    /// Puts `probe` on its next link. Returns `None` if it is back at its shop.
    pub(super) fn create_hop(&self, probe: &mut Probe) -> Option<Hop> {
        let uplinks = self.plan.uplinks[self.plan.shops.get(probe.shop)?.uplinks.clone()].iter();
        let uplink_rtt_ms = uplinks
            .map(|uplink| uplink.base_rtt_ms.get_value(probe.started_at))
            .reduce(f64::min)?;
        let leg_rtt_ms = self.plan.scenario.hubs.app_rtt_ms;
        let rtt_ms =
            *[uplink_rtt_ms, leg_rtt_ms, leg_rtt_ms, uplink_rtt_ms].get(probe.hop_count)?;
        let (shop, hub) = (get_uplink_address(probe.shop, 0), get_hub_address(probe.hub));
        let addresses = [shop, hub, get_connector_address(probe.connector), hub, shop]
            .map(|address: Ipv4Addr| SocketAddrV4::new(address, PROBE_PORT));
        let (source, destination) = (addresses[probe.hop_count], addresses[probe.hop_count + 1]);
        probe.hop_count += 1;
        let mut payload = Vec::new();
        postcard::to_extend(probe, &mut payload).ok()?;
        Some(Hop {
            source: find_address_owner((*source.ip()).into())?,
            packet: Packet::build_udp(source, destination, &payload),
            delay: convert_millis(rtt_ms / 2.0),
        })
    }
}

impl Probe {
    /// Returns `None` unless `packet` is a probe.
    pub(super) fn parse(packet: &Packet) -> Option<Self> {
        let is_probe = packet.get_protocol() == super::packet::UDP
            && !packet.is_later_fragment()
            && packet.get_endpoint(super::packet::End::Source).port() == PROBE_PORT;
        is_probe.then(|| postcard::from_bytes(packet.get_payload()).ok())?
    }

    pub(super) fn into_record(self) -> Record {
        Record::ControlDelay { shop: self.shop, added_delay: self.added_delay }
    }
}
