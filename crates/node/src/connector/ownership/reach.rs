//! Whether a connector can reach a shop, and for how long that has been so.

use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};
use rustc_hash::FxHashMap;

use crate::connector::downlink::Downlink;
use crate::connector::has_path;
use crate::edge::{Peer, SessionTable};
use crate::lookup::ShopReach;

/// A path must have come or gone for this long before flows move because of it.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// Per shop with a session: whether the session has a path, and since when.
#[derive(Default)]
pub(super) struct PathHistory(FxHashMap<GatewayId, (bool, Timestamp)>);

impl PathHistory {
    /// The sessions that exist now were inherited in an upgrade, which has interrupted their paths.
    pub(super) fn new(now: Timestamp, sessions: &SessionTable<Downlink>) -> Self {
        Self(sessions.peers.iter().map(|(_, peer)| (peer.id, (false, now))).collect())
    }

    pub(super) fn update(&mut self, now: Timestamp, sessions: &SessionTable<Downlink>) {
        self.0.retain(|shop, _| sessions.find_index(*shop).is_some());
        for (_, peer) in &sessions.peers {
            let (state, has_path) = (self.0.entry(peer.id).or_default(), has_path(now, peer));
            if state.0 != has_path {
                *state = (has_path, now);
            }
        }
    }

    /// `None` if the session of `peer` has had no path for a while.
    pub(super) fn get_reach(&self, now: Timestamp, peer: &Peer<Downlink>) -> Option<ShopReach> {
        let (had_path, changed_at) = self.0.get(&peer.id).copied().unwrap_or_default();
        let is_settled = now - changed_at >= SETTLING_TIME;
        match (has_path(now, peer), had_path) {
            (true, true) if is_settled => Some(ShopReach::StablePath),
            (true, _) => Some(ShopReach::NewPath),
            (false, false) if is_settled => None,
            (false, _) => Some(ShopReach::Interrupted),
        }
    }
}
