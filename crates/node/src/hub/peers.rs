//! A hub's tunnels to its shops and connectors.

use std::hash::Hash;
use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use nestgate_tunnel::{SessionKeys, Tunnel, TunnelKind};
use nestgate_wire::Timestamp;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::Transmit;
use crate::work_queue::WorkQueue;

/// What relaying reads comes first.
#[repr(C, align(64))]
pub(crate) struct HubPeer<Key, State> {
    pub(crate) tunnel: Tunnel,
    pub(crate) key: Key,
    pub(crate) state: State,
    pub(crate) name: String,
    /// When a run of the peer returned after another run had replaced it. Both were then alive.
    pub(super) key_conflict_at: Option<Timestamp>,
    replaced_run_id: Option<u64>,
}

/// The peers of one role.
pub(crate) struct PeerTable<Key, State> {
    /// Boxed, so that finding a peer does not wait for its memory.
    pub(crate) peers: Slab<Box<HubPeer<Key, State>>>,
    pub(crate) work_queue: WorkQueue,
    indexes: FxHashMap<Key, u32>,
    key_indexes: FxHashMap<u32, u32>,
    kind: TunnelKind,
}

impl<Key: Copy + Eq + Hash, State: Default> PeerTable<Key, State> {
    pub(crate) fn new(kind: TunnelKind) -> Self {
        Self {
            peers: Slab::new(),
            work_queue: WorkQueue::default(),
            indexes: FxHashMap::default(),
            key_indexes: FxHashMap::default(),
            kind,
        }
    }

    pub(crate) fn find_index(&self, key: Key) -> Option<usize> {
        self.indexes.get(&key).map(|&index| index as usize)
    }

    pub(crate) fn find_by_key_index(&self, key_index: u32) -> Option<usize> {
        self.key_indexes.get(&key_index).map(|&index| index as usize)
    }

    pub(crate) fn get_tunnel(&self, key: Key) -> Option<&Tunnel> {
        Some(&self.peers[self.find_index(key)?].tunnel)
    }

    /// The peer at `index`, scheduled for sending.
    pub(crate) fn schedule_peer(&mut self, index: usize) -> &mut HubPeer<Key, State> {
        self.work_queue.mark_ready(index);
        &mut self.peers[index]
    }

    pub(crate) fn list_indexes(&self) -> Vec<usize> {
        self.peers.iter().map(|(index, _)| index).collect()
    }

    /// Puts confirmed keys into use: in the tunnel that they continue, or in a new one.
    pub(crate) fn install_keys(&mut self, now: Timestamp, key: Key, name: &str, keys: SessionKeys) {
        let key_index = keys.local.key_index;
        let index = match self.find_index(key) {
            Some(index) if self.peers[index].tunnel.is_rekey(&keys) => {
                if let Some(retired) = self.peers[index].tunnel.rekey(keys) {
                    self.key_indexes.remove(&retired);
                }
                index
            }
            replaced => {
                let previous = replaced.map(|index| &self.peers[index]);
                let replaced_run_id = previous
                    .map(|peer| peer.tunnel.get_handshake_parameters().1.run_id)
                    .filter(|&run_id| run_id != keys.remote.run_id);
                let has_conflict =
                    previous.is_some_and(|peer| peer.replaced_run_id == Some(keys.remote.run_id));
                let previous_conflict_at = previous.and_then(|peer| peer.key_conflict_at);
                let is_shop = matches!(self.kind, TunnelKind::Uplinks);
                if has_conflict && is_shop && previous_conflict_at.is_none() {
                    // The field `shop` adds the line to that shop's history.
                    tracing::warn!(shop = name, "two gateways use the same key");
                } else if has_conflict {
                    tracing::warn!(peer = name, "two gateways use the same key");
                }
                replaced.into_iter().for_each(|index| self.remove(index));
                tracing::debug!(peer = name, "tunnel established");
                let tunnel = Tunnel::new(self.kind, keys);
                self.peers.insert(Box::new(HubPeer {
                    key,
                    name: name.to_owned(),
                    tunnel,
                    state: State::default(),
                    key_conflict_at: has_conflict.then_some(now).or(previous_conflict_at),
                    replaced_run_id,
                }))
            }
        };
        self.indexes.insert(key, index as u32);
        self.key_indexes.insert(key_index, index as u32);
    }

    pub(crate) fn remove(&mut self, index: usize) {
        let peer = self.peers.remove(index);
        self.indexes.remove(&peer.key);
        for key_index in peer.tunnel.get_key_indexes() {
            self.key_indexes.remove(&key_index);
        }
    }

    pub(crate) fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.peers.iter_mut().for_each(|(_, peer)| peer.tunnel.handle_pause(now, duration));
    }

    /// Runs the timers, and returns the peers with a path that has just failed or become suspect.
    pub(crate) fn handle_timeouts(&mut self, now: Timestamp) -> Vec<usize> {
        self.work_queue.select_ready(now, |index| {
            self.peers.get_mut(index).is_some_and(|peer| peer.tunnel.handle_timeout(now))
        })
    }

    pub(crate) fn poll_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.work_queue.poll_output(|index| {
            let Some(HubPeer { tunnel, .. }) = self.peers.get_mut(index).map(Box::as_mut) else {
                return Continue(Timestamp::MAX);
            };
            let transmit = tunnel.poll_transmit(now, buffer).map(Transmit::from);
            transmit.map_or_else(|| Continue(tunnel.poll_timeout()), Break)
        })
    }
}
