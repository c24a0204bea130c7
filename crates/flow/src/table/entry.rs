//! What the table stores about one flow.

use std::cell::Cell;
use std::hash::{Hash, Hasher};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_policy::{Decision, Denial, Protocol};
use nestgate_proxy::FlowProfile;
use nestgate_wire::{FlowTuple, GatewayId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::FlowKey;

/// The idle timeouts of TCP (RFC 5382, REQ-5) and of all else (RFC 4787, REQ-5c).
const TCP_IDLE_TIMEOUT: Duration = Duration::from_secs(7440);
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// Identifies a flow of one shop, in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EntryKey {
    pub(super) protocol: u8,
    pub(super) shop_address: SocketAddr,
    pub(super) remote_address: SocketAddr,
}

impl EntryKey {
    pub(super) fn new(protocol: Protocol, tuple: FlowTuple, is_from_shop: bool) -> Self {
        let FlowTuple { source, destination } = tuple;
        let (shop_address, remote_address) =
            if is_from_shop { (source, destination) } else { (destination, source) };
        Self { protocol: protocol.0, shop_address, remote_address }
    }
}

/// The keyed hasher is slow for the ten short writes of a derived implementation.
impl Hash for EntryKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (shop, remote) = (self.shop_address, self.remote_address);
        let ports = u64::from(shop.port()) << 16 | u64::from(remote.port());
        let first_word = u64::from(self.protocol) << 32 | ports;
        match (shop.ip(), remote.ip()) {
            (IpAddr::V4(shop), IpAddr::V4(remote)) => {
                let addresses = u64::from(shop.to_bits()) << 32 | u64::from(remote.to_bits());
                state.write_u128(u128::from(first_word) << 64 | u128::from(addresses));
            }
            addresses => (first_word, addresses).hash(state),
        }
    }
}

/// The facts about a flow that its packets have established. They outlive policies and upgrades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackedFlow {
    /// Which end has opened it.
    pub opened_by_shop: bool,
    /// The DSCP of the packet that gave the flow its class.
    pub(super) dscp: u8,
    /// See [`FlowKey::is_class_reversed`].
    pub(super) is_class_reversed: bool,
    /// See [`FlowKey::opener_group`].
    pub(super) opener_group: Option<u64>,
    /// At a connector: the shop's process that has been sent `opener_group`.
    pub(super) informed_instance: Option<u64>,
    /// Its transport: whether a datagram flow carries it, or has carried its latest datagram.
    pub is_proxied: bool,
    /// Real-time datagrams that the far gateway has routed are refused before this time.
    pub(super) refuses_routed_until: Timestamp,
    /// Its owner: the far gateway of the latest packet.
    pub peer: GatewayId,
    pub(super) used_at: Timestamp,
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
    pub fn build_key(&self, key: FlowKey, is_from_shop: bool) -> FlowKey {
        let Self { opened_by_shop, dscp, is_class_reversed, .. } = *self;
        let (is_reply, opener_group) =
            (opened_by_shop != is_from_shop, key.opener_group.or(self.opener_group));
        FlowKey { dscp, is_reply, is_class_reversed, opener_group, ..key }
    }
}

/// What the policy says about a [`TrackedFlow`].
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    /// The table's generation in which it is valid.
    pub(super) generation: u64,
    pub(super) decision: Result<Decision, Denial>,
    /// One bit for each DSCP with which a packet does not change the class, by `is_from_shop`.
    pub(super) checked_dscps: [u64; 2],
    /// A far gateway that may carry the flow, with the flow's profile.
    pub(super) carrier: Option<(GatewayId, FlowProfile)>,
    /// See `Classifier::find_required_group`.
    pub(super) required_group: Option<u64>,
}

/// The routed packets of one direction of a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// A batch that the table has admitted at once counts as one.
    pub packet_count: u64,
    /// With IP headers.
    pub byte_count: u64,
}

pub(super) struct Entry {
    pub(super) flow: TrackedFlow,
    /// It describes `flow`, so whoever changes that replaces it.
    pub(super) verdict: Cell<Option<Verdict>>,
    /// By `is_from_shop`.
    pub(super) traffic: [Traffic; 2],
    /// The number of open datagram flows that carry it. There are two if both ends have opened one.
    pub(super) open_count: u16,
    /// The far gateway of a datagram flow that was reset, and when all its datagrams are too old.
    pub(super) previous_carrier: Option<(GatewayId, Timestamp)>,
}

impl Entry {
    pub(super) fn new(flow: TrackedFlow) -> Self {
        let (verdict, traffic) = Default::default();
        Self { flow, verdict, traffic, open_count: 0, previous_carrier: None }
    }

    pub(super) fn is_alive(&self, now: Timestamp, key: &EntryKey) -> bool {
        let is_tcp = Protocol(key.protocol) == Protocol::TCP;
        now - self.flow.used_at < if is_tcp { TCP_IDLE_TIMEOUT } else { IDLE_TIMEOUT }
    }
}
