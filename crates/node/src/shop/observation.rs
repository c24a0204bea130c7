//! What the tunnel's measurements tell [breakout](crate::breakout) about the uplinks.

use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::Shop;
use crate::breakout::{Observations, UplinkObservation};

impl Shop {
    /// Returns the state of each uplink, and pings the active hub on those that `pings` selects.
    pub fn observe_uplinks(&mut self, now: Timestamp, pings: [bool; MAX_PATHS]) -> Observations {
        let mut link = self.get_active_hub().and_then(|hub| self.hubs.find_link_mut(hub));
        std::array::from_fn(|index| {
            let uplink = self.uplinks[index]?;
            let mut path = link.as_mut().and_then(|link| link.dialer.get_path_mut(index));
            path.iter_mut().filter(|_| pings[index]).for_each(|path| path.send_ping());
            let path = path.as_deref();
            Some(UplinkObservation {
                kind: uplink.kind,
                is_metered: uplink.metered,
                has_budget: uplink.lowest_class == Class::Bulk,
                is_up: path.is_some_and(|path| path.is_up()),
                signal: path.map(|path| path.get_signal(now)).unwrap_or_default(),
                measured_at: path.and_then(|path| path.get_progress_time()),
                tunnel_bytes: path.map(|path| path.get_byte_counts().into()).unwrap_or_default(),
            })
        })
    }
}
