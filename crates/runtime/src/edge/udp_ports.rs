//! Shares the host's ephemeral UDP ports, of which each flow without a preserved source takes one.
//!
//! The shares are those of the other resources: an owner may take more only while it holds less than
//! what is free.

use std::hash::Hash;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};

use nestgate_node::{Edge, FlowHandle};
use nestgate_wire::{Class, GatewayId, SpareCapacity};
use rustc_hash::FxHashMap;

use super::source_port::read_ephemeral_ports;

/// The part of the ports that is left to the host's own programs, and the part of the rest that is
/// reserved for payments and voice.
const RESERVE_DIVISOR: usize = 8;

/// The ports that all workers use.
static USED_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Owner {
    peer: GatewayId,
    address: IpAddr,
    class: Class,
}

pub(super) struct UdpPorts {
    limit: usize,
    owners: FxHashMap<FlowHandle, Owner>,
    owner_counts: FxHashMap<Owner, usize>,
    peer_counts: FxHashMap<GatewayId, usize>,
}

impl UdpPorts {
    pub(super) fn new() -> Self {
        let port_count = read_ephemeral_ports().map_or(usize::from(u16::MAX), |ports| ports.len());
        Self {
            limit: port_count - port_count / RESERVE_DIVISOR,
            owners: FxHashMap::default(),
            owner_counts: FxHashMap::default(),
            peer_counts: FxHashMap::default(),
        }
    }

    /// Whether the owner of `flow` may take one more port.
    pub(super) fn has_headroom(&self, edge: &mut impl Edge, flow: FlowHandle) -> bool {
        find_owner(edge, flow).is_none_or(|owner| {
            let reserve = if owner.class < Class::Video { 0 } else { self.limit / RESERVE_DIVISOR };
            let peer_count = self.peer_counts.get(&owner.peer).copied().unwrap_or(0);
            let owner_count = self.owner_counts.get(&owner).copied().unwrap_or(0);
            reserve + USED_COUNT.load(Ordering::Relaxed) + peer_count / 2 + owner_count < self.limit
        })
    }

    pub(super) fn add_flow(&mut self, edge: &mut impl Edge, flow: FlowHandle) {
        let Some(owner) = find_owner(edge, flow) else { return };
        self.owners.insert(flow, owner);
        *self.owner_counts.entry(owner).or_default() += 1;
        *self.peer_counts.entry(owner.peer).or_default() += 1;
        USED_COUNT.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn remove_flow(&mut self, flow: FlowHandle) {
        let Some(owner) = self.owners.remove(&flow) else { return };
        decrement_count(&mut self.owner_counts, owner);
        decrement_count(&mut self.peer_counts, owner.peer);
        USED_COUNT.fetch_sub(1, Ordering::Relaxed);
    }

    pub(super) fn release_spare_capacity(&mut self) {
        self.owners.release_spare_capacity();
        self.owner_counts.release_spare_capacity();
    }
}

fn find_owner(edge: &mut impl Edge, flow: FlowHandle) -> Option<Owner> {
    let (peer, address) = edge.find_flow_opener(flow)?;
    Some(Owner { peer, address, class: edge.get_flow_class(flow)? })
}

fn decrement_count<Key: Eq + Hash>(counts: &mut FxHashMap<Key, usize>, key: Key) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}
