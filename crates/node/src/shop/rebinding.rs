//! Decides when an uplink's socket gets a new source port.
//!
//! While any hub answers on the uplink, the shop fails over to it. When none does, only a new port
//! helps.

use nestgate_tunnel::Path;
use nestgate_wire::{MAX_PATHS, Timestamp};

use super::Shop;
use super::hub_link::HubLink;
use crate::dialer::PortSchedule;

#[derive(Default)]
pub(super) struct Rebinding {
    uplinks: [PortSchedule; MAX_PATHS],
}

impl Shop {
    /// Changes the port of each uplink on which a hub is silent, and no hub that answers reaches every
    /// connector that the shop needs.
    pub(super) fn update_source_ports(&mut self, now: Timestamp) {
        for uplink in 0..self.identity.metered_sockets.len() {
            self.ping_stale_standbys(uplink);
            let is_answering = |link: &&HubLink| {
                // A standby is pinged only after the active hub has become suspect, so it fails later.
                let is_active = self.get_active_hub() == Some(link.dialer.hub);
                let path = link.dialer.get_path(uplink);
                link.dialer.is_awaiting_feedback(now)
                    || link.is_saturated()
                    || path.is_some_and(|path| !path.is_suspect() || (is_active && path.is_up()))
            };
            let reaches_connectors = |link: &HubLink| {
                let mut peers =
                    self.sessions.peers.iter().filter(|(_, it)| self.is_session_needed(now, it));
                link.answer.is_none() || peers.all(|(_, peer)| link.can_reach(peer.id))
            };
            let links = self.hubs.links.iter();
            let is_working = self.uplinks[uplink].is_none()
                || links.clone().all(|link| is_answering(&link))
                || links.clone().filter(is_answering).any(reaches_connectors);
            let rtts = links.filter_map(|link| Some(link.dialer.get_path(uplink)?.get_base_rtt()));
            let rtt = rtts.filter(|rtt| !rtt.is_zero()).min();
            if self.rebinding.uplinks[uplink].record_state(
                now,
                format_args!("uplink-{uplink}"),
                is_working,
                rtt,
            ) {
                for link in &mut self.hubs.links {
                    link.dialer.handle_new_port(now, uplink);
                    link.needs_query |= link.dialer.is_urgent;
                }
            }
        }
    }

    /// After the active hub has failed on `uplink`, pings each hub that has not answered there since.
    fn ping_stale_standbys(&mut self, uplink: usize) {
        let active = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub));
        let failed = active.and_then(|link| link.dialer.get_path(uplink)).filter(|it| !it.is_up());
        let Some(answered_at) = failed.and_then(Path::get_progress_time) else { return };
        for path in self.hubs.links.iter_mut().filter_map(|link| link.dialer.get_path_mut(uplink)) {
            if !path.is_suspect() && path.get_progress_time() <= Some(answered_at) {
                path.send_ping();
            }
        }
    }
}

impl Rebinding {
    pub(super) fn poll_uplink(&mut self) -> Option<usize> {
        self.uplinks.iter_mut().position(PortSchedule::poll_change)
    }
}
