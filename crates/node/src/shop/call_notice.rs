//! Tells the sessions of other hubs about a call on their uplink.
//!
//! Both ends of a path keep a shorter queue while it carries real-time packets. A path to another hub
//! shares that queue without seeing them, so the shop sends it a probe that is marked as real-time.

use std::time::Duration;

use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Class, GatewayId, MAX_PATHS, Timestamp};

use super::Shop;
use crate::bare_probe::encode_probe;

/// A path stays real-time for 2 s after a notice, which allows two of them to be lost.
const NOTICE_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct CallNotices {
    /// For each uplink: the connector of its latest real-time packet since the previous notices.
    connectors: [Option<GatewayId>; MAX_PATHS],
    send_at: Timestamp,
}

impl CallNotices {
    pub(super) fn record_packet(&mut self, connector: GatewayId, uplink: usize, is_realtime: bool) {
        if let Some(latest) = self.connectors.get_mut(uplink).filter(|_| is_realtime) {
            *latest = Some(connector);
        }
    }
}

impl Shop {
    pub(super) fn send_call_notices(&mut self, now: Timestamp) {
        if now < self.call_notices.send_at {
            return;
        }
        self.call_notices.send_at = now + NOTICE_INTERVAL;
        let active = self.get_active_hub();
        let connectors = std::mem::take(&mut self.call_notices.connectors);
        for (path, connector) in connectors.into_iter().enumerate() {
            let Some(index) = connector.and_then(|it| self.sessions.find_index(it)) else {
                continue;
            };
            let call_hub = self.sessions.peers[index].state.get_hub(active);
            for (_, peer) in self.sessions.peers.iter().filter(|(_, it)| it.state.is_used(now)) {
                let hub = peer.state.get_hub(active).filter(|hub| Some(*hub) != call_hub);
                let link = hub.and_then(|hub| self.hubs.find_link_mut(hub));
                if let Some(other) = link.and_then(|link| link.dialer.get_path_mut(path)) {
                    let (peer, class) = (peer.id, Class::Payment);
                    let header =
                        RelayHeader { peer, path, class, realtime: true, deferrable: false };
                    // The next notice replaces one that a full queue refuses.
                    _ = other.send_relay(now, header, &encode_probe(0));
                }
            }
        }
    }
}
