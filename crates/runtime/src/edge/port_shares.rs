//! Shares the host's ephemeral ports, of which each flow without a preserved source takes one.
//!
//! The shares are those of the other resources: an owner may take more only while it holds less than
//! what is free. A closed TCP connection whose port cannot be reused counts during its `TIME_WAIT`.

use std::collections::VecDeque;
use std::hash::Hash;
use std::net::{IpAddr, SocketAddr};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use nestgate_node::{Edge, FlowHandle};
use nestgate_wire::{Class, GatewayId, SpareCapacity, Timestamp};
use rustc_hash::FxHashMap;

use super::source_port::read_ephemeral_ports;

/// The part of the ports that is left to the host's own programs, and the part of the rest that is
/// reserved for payments and voice.
const RESERVE_DIVISOR: usize = 8;
/// The duration of `TIME_WAIT` in Linux.
const TIME_WAIT: Duration = Duration::from_secs(60);
/// The most closed connections that a worker counts: the largest default of `tcp_max_tw_buckets`.
const MAX_CLOSED_COUNT: usize = 262_144;

/// The ports that all workers use.
static USED_COUNTS: LazyLock<Mutex<FxHashMap<PortSpace, usize>>> = LazyLock::new(Mutex::default);

/// The flows that cannot have the same port.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum PortSpace {
    Udp,
    Tcp { server: SocketAddr },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Owner {
    space: PortSpace,
    peer: GatewayId,
    address: IpAddr,
    class: Class,
}

pub(super) struct PortShares {
    limit: usize,
    owners: FxHashMap<FlowHandle, Owner>,
    owner_counts: FxHashMap<Owner, usize>,
    peer_counts: FxHashMap<(PortSpace, GatewayId), usize>,
    /// The connections in `TIME_WAIT`, with the times at which it ends.
    closed: VecDeque<(Timestamp, Owner)>,
}

impl PortShares {
    pub(super) fn new() -> Self {
        let port_count = read_ephemeral_ports().map_or(usize::from(u16::MAX), |ports| ports.len());
        Self {
            limit: port_count - port_count / RESERVE_DIVISOR,
            owners: FxHashMap::default(),
            owner_counts: FxHashMap::default(),
            peer_counts: FxHashMap::default(),
            closed: VecDeque::new(),
        }
    }

    /// Whether the owner of `flow` may take one more port of `space`.
    pub(super) fn has_headroom(
        &self,
        edge: &mut impl Edge,
        flow: FlowHandle,
        space: PortSpace,
    ) -> bool {
        find_owner(edge, flow, space).is_none_or(|owner| self.has_owner_headroom(owner))
    }

    pub(super) fn add_flow(&mut self, edge: &mut impl Edge, flow: FlowHandle, space: PortSpace) {
        find_owner(edge, flow, space).into_iter().for_each(|owner| self.insert_owner(flow, owner));
    }

    pub(super) fn remove_flow(&mut self, flow: FlowHandle) {
        self.owners.remove(&flow).into_iter().for_each(|owner| self.release_port(owner));
    }

    /// Like [`remove_flow`](Self::remove_flow), for a connection that has entered `TIME_WAIT`.
    pub(super) fn remove_flow_later(&mut self, now: Timestamp, flow: FlowHandle) {
        let Some(owner) = self.owners.remove(&flow) else { return };
        if self.closed.len() >= MAX_CLOSED_COUNT {
            self.release_port(owner);
        } else {
            self.closed.push_back((now + TIME_WAIT, owner));
        }
    }

    /// Call it every second.
    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        while let Some((_, owner)) = self.closed.pop_front_if(|(end, _)| *end <= now) {
            self.release_port(owner);
        }
        self.owners.release_spare_capacity();
        self.owner_counts.release_spare_capacity();
        self.peer_counts.release_spare_capacity();
        self.closed.release_spare_capacity();
        lock_used_counts().release_spare_capacity();
    }

    fn has_owner_headroom(&self, owner: Owner) -> bool {
        let reserve = if owner.class < Class::Video { 0 } else { self.limit / RESERVE_DIVISOR };
        let used_count = lock_used_counts().get(&owner.space).copied().unwrap_or(0);
        let peer_count = self.peer_counts.get(&(owner.space, owner.peer)).copied().unwrap_or(0);
        let owner_count = self.owner_counts.get(&owner).copied().unwrap_or(0);
        reserve + used_count + peer_count / 2 + owner_count < self.limit
    }

    fn insert_owner(&mut self, flow: FlowHandle, owner: Owner) {
        self.owners.insert(flow, owner);
        *self.owner_counts.entry(owner).or_default() += 1;
        *self.peer_counts.entry((owner.space, owner.peer)).or_default() += 1;
        *lock_used_counts().entry(owner.space).or_default() += 1;
    }

    fn release_port(&mut self, owner: Owner) {
        decrement_count(&mut self.owner_counts, owner);
        decrement_count(&mut self.peer_counts, (owner.space, owner.peer));
        decrement_count(&mut lock_used_counts(), owner.space);
    }
}

fn lock_used_counts() -> MutexGuard<'static, FxHashMap<PortSpace, usize>> {
    USED_COUNTS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn find_owner(edge: &mut impl Edge, flow: FlowHandle, space: PortSpace) -> Option<Owner> {
    let (peer, address) = edge.find_flow_opener(flow)?;
    Some(Owner { space, peer, address, class: edge.get_flow_class(flow)? })
}

fn decrement_count<Key: Eq + Hash>(counts: &mut FxHashMap<Key, usize>, key: Key) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_connections_count_toward_their_server_until_time_wait_ends() {
        let mut shares = PortShares { limit: 1000, ..PortShares::new() };
        let make_owner = |peer, server_port| Owner {
            space: PortSpace::Tcp { server: ([192, 0, 2, 1], server_port).into() },
            peer: GatewayId(peer),
            address: [192, 0, 2, 2].into(),
            class: Class::Payment,
        };
        let device = make_owner(1, 80);
        while shares.has_owner_headroom(device) {
            shares.insert_owner(FlowHandle(1), device);
            shares.remove_flow_later(Timestamp::ZERO, FlowHandle(1));
        }
        assert_eq!(shares.closed.len(), 400);
        assert!(
            [make_owner(2, 80), make_owner(1, 81)].iter().all(|it| shares.has_owner_headroom(*it))
        );
        for (seconds, has_headroom) in [(59, false), (60, true)] {
            shares.remove_expired(Timestamp::ZERO + Duration::from_secs(seconds));
            assert_eq!(shares.has_owner_headroom(device), has_headroom);
        }
        assert!(shares.owner_counts.is_empty() && shares.peer_counts.is_empty());
    }
}
