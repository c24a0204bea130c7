//! Looks for a hub that an unmetered uplink reaches, while a shop's own hubs need a metered one.
//!
//! The uplink has usually failed. So the shop dials one hub at a time, and not on a metered uplink.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};

use super::Shop;

/// The time between two hubs is the age of the search divided by `AGE_DIVISOR`, within this range.
const DIAL_INTERVAL: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(120);
const AGE_DIVISOR: u32 = 4;

pub(super) struct UnmeteredSearch {
    started_at: Timestamp,
    next_dial_at: Timestamp,
    dial_count: usize,
    /// The hub that was dialled last, and when.
    dialled: Option<(GatewayId, Timestamp)>,
}

impl Shop {
    /// The failover then moves to a hub that answers, as it does to a standby.
    pub(super) fn search_unmetered_hub(&mut self, now: Timestamp) {
        let active = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub));
        let is_needed = active.is_some_and(|link| link.is_healthy() && link.dialer.needs_metered)
            && self.uplinks.iter().flatten().any(|uplink| !uplink.metered);
        if !is_needed {
            self.unmetered_search = None;
            return;
        }
        let search = self.unmetered_search.get_or_insert(UnmeteredSearch {
            started_at: now,
            next_dial_at: now + DIAL_INTERVAL.start,
            dial_count: 0,
            dialled: None,
        });
        if now >= search.next_dial_at {
            let interval = (now - search.started_at) / AGE_DIVISOR;
            search.next_dial_at = now + interval.clamp(DIAL_INTERVAL.start, DIAL_INTERVAL.end);
            let others = self.hubs.iter_entries().filter(|it| self.hubs.find_link(it.0).is_none());
            let others: Vec<_> = others.collect();
            let next = others.get(search.dial_count % others.len().max(1)).copied().cloned();
            search.dial_count += 1;
            search.dialled = next.map(|(id, hub)| {
                self.hubs.keep_link(now, &hub, &mut self.rng);
                (id, now)
            });
        }
        // A link that the pool has needed since is dialled on every uplink.
        if let Some((hub, dialled_at)) = search.dialled
            && let Some(link) = self.hubs.find_link_mut(hub).filter(|it| it.needed_at == dialled_at)
        {
            (link.dialer.is_urgent, link.dialer.needs_metered) = (false, false);
        }
    }
}
