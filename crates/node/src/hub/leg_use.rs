//! Finds the legs on which shops depend. The others are pinged rarely.

use nestgate_wire::{GatewayId, Timestamp};

use super::{ConnectorTable, Hub, ShopState};
use crate::leg_keepalive::{compute_unused_keepalive, set_keepalive};

impl ShopState {
    /// The connectors of the sessions that use this hub. While the shop looks for a connector or
    /// compares hubs, all that it watches.
    fn iter_needed_connectors(&self) -> impl Iterator<Item = GatewayId> {
        let query = &self.query;
        let is_needed =
            |has_session| !query.is_routine || (has_session && query.attach_counter.is_some());
        query.connectors.iter().filter(move |watched| is_needed(watched.1)).map(|watched| watched.0)
    }
}

impl ConnectorTable {
    /// Pings the unused legs that seem to work.
    pub(super) fn ping_unused_legs(&mut self) {
        for index in self.table.list_indexes() {
            let state = &self.table.peers[index].state;
            if state.unused_keepalive.is_some() && state.state.is_reachable() {
                let path = self.table.schedule_peer(index).tunnel.get_path_mut(0);
                path.into_iter().for_each(|path| path.send_ping());
            }
        }
    }

    /// Whether a leg that `shop` needs was unused, and has not answered since.
    pub(super) fn has_unverified_leg(&self, shop: GatewayId, state: &ShopState) -> bool {
        let indexes = state.iter_needed_connectors().filter_map(|id| self.find_leg(id, shop));
        indexes.map(|index| &self.table.peers[index]).any(|leg| {
            leg.tunnel.get_path(0).is_some_and(|path| {
                path.is_up() && path.get_progress_time() < Some(leg.state.used_since)
            })
        })
    }

    pub(super) fn update_keepalive(&mut self, index: usize) {
        let leg = &mut self.table.peers[index];
        if let Some(path) = leg.tunnel.get_path_mut(0) {
            // One late ping must not stand for seconds.
            let is_late = path.is_up() && super::leg_delay::is_path_late(path);
            set_keepalive(path, leg.state.unused_keepalive.filter(|_| !is_late));
            self.table.work_queue.set_timer(index, path.poll_timeout());
        }
    }
}

impl Hub {
    /// Marks the legs that the shop at `index` needs as used.
    pub(super) fn mark_used_legs(&mut self, now: Timestamp, index: usize) {
        let (shop, legs) = (&self.shops.peers[index], &mut self.connectors);
        for connector in shop.state.iter_needed_connectors() {
            let Some(index) = legs.find_leg(connector, shop.key) else { continue };
            let state = &mut legs.table.peers[index].state;
            state.needed_at = now;
            if state.unused_keepalive.take().is_some() {
                state.used_since = now;
                legs.update_keepalive(index);
                let path = legs.table.schedule_peer(index).tunnel.get_path_mut(0);
                path.into_iter().for_each(|path| path.send_ping());
            }
        }
    }

    pub(super) fn mark_unused_legs(&mut self, now: Timestamp) {
        for index in self.shops.list_indexes() {
            self.mark_used_legs(now, index);
        }
        let interval = compute_unused_keepalive(self.policy.get_policy().map(|it| &**it));
        for (_, leg) in &mut self.connectors.table.peers {
            leg.state.unused_keepalive = (leg.state.needed_at < now).then_some(interval);
        }
    }
}
