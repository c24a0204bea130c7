//! Tells all connectors how the hub's active shops order the sites. The connectors' routes and
//! lookups then follow a shop that the hash alone would put in another site.

use std::collections::BTreeMap;

use nestgate_wire::Timestamp;

use super::{Hub, IDLE_PATH_TIMEOUT, MAINTENANCE_INTERVAL, ShopState};
use crate::message::{MAX_SHOPS_PER_MESSAGE, Message, Query};
use crate::select_worker;

impl ShopState {
    /// Call this before `query` replaces the previous one. The announcements outlast the time for
    /// which the shop's previous hub can still report an older order.
    pub(super) fn record_site_order(&mut self, now: Timestamp, query: &Query) {
        if query.site_order != self.query.site_order || !self.query.is_hub_active() {
            self.site_order_due_until = now + IDLE_PATH_TIMEOUT + 2 * MAINTENANCE_INTERVAL;
        }
    }
}

impl Hub {
    /// Sends the orders that have recently changed to every connector.
    pub(super) fn announce_site_orders(&mut self, now: Timestamp) {
        let legs = self.connectors.table.list_indexes();
        self.send_site_orders(now, &legs, |shop| now < shop.site_order_due_until);
    }

    /// Sends the orders of the selected shops on the `legs` of the workers that serve them.
    pub(super) fn send_site_orders(
        &mut self,
        now: Timestamp,
        legs: &[usize],
        is_selected: impl Fn(&ShopState) -> bool,
    ) {
        let mut connectors = self.policy.get_policy().into_iter().flat_map(|it| it.connectors());
        if connectors.all(|entry| entry.site.is_none()) {
            return;
        }
        let mut shops_by_order = BTreeMap::<_, Vec<_>>::new();
        for (_, shop) in &self.shops.peers {
            let state = &shop.state;
            if state.query.is_hub_active()
                && now - state.received_at < IDLE_PATH_TIMEOUT
                && is_selected(state)
            {
                shops_by_order.entry(&state.query.site_order).or_default().push(shop.key);
            }
        }
        for (order, shops) in shops_by_order {
            for &index in legs {
                let leg = self.connectors.table.schedule_peer(index);
                let worker_count = leg.tunnel.get_handshake_parameters().1.worker_count;
                let is_served =
                    |shop: &_| select_worker(*shop, worker_count) == leg.key.worker_index;
                let served = Vec::from_iter(shops.iter().copied().filter(is_served));
                for part in served.chunks(MAX_SHOPS_PER_MESSAGE) {
                    Message::SiteOrder { order: order.clone(), shops: part.to_vec() }
                        .send(&mut leg.tunnel);
                }
            }
        }
    }
}
