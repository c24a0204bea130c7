//! Decides when an uplink's socket gets a new source port.
//!
//! A NAT or a carrier can drop one pair of UDP addresses permanently. While any hub answers on the
//! uplink, the shop fails over to it. When none does, only a new port helps. The driver still
//! receives on the previous port, so a change during a stall of the link loses no packet.

use std::time::Duration;

use nestgate_tunnel::Path;
use nestgate_wire::{MAX_PATHS, Timestamp};

use super::Shop;
use super::hub_link::HubLink;

/// The least time between changes is this many base RTTs: the hub's answer to the first packet from
/// a new port, and its validation of that port, take two.
const INTERVAL_RTTS: u32 = 3;
const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// It replaces that time on an uplink without a measured RTT, and exceeds a satellite's.
const UNMEASURED_INTERVAL: Duration = Duration::from_millis(700);
/// The time between changes grows to this fraction of the outage, so that a slower path comes up
/// too and a long outage takes few NAT mappings.
const OUTAGE_DIVISOR: u32 = 4;
const MAX_INTERVAL: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct Rebinding {
    uplinks: [UplinkState; MAX_PATHS],
}

#[derive(Default)]
struct UplinkState {
    failed_at: Option<Timestamp>,
    /// The earliest time of the next change.
    rebind_at: Timestamp,
    is_due: bool,
}

impl Shop {
    /// Changes the port of each uplink on which a hub is silent, and no hub that answers reaches every
    /// connector.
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
                let mut peers = self.sessions.peers.iter();
                link.answer.is_none() || peers.all(|(_, peer)| link.can_reach(peer.id))
            };
            let links = self.hubs.links.iter();
            let is_working = self.uplinks[uplink].is_none()
                || links.clone().all(|link| is_answering(&link))
                || links.clone().filter(is_answering).any(reaches_connectors);
            let rtts = links.filter_map(|link| Some(link.dialer.get_path(uplink)?.get_base_rtt()));
            let rtt = rtts.filter(|rtt| !rtt.is_zero()).min();
            if self.rebinding.uplinks[uplink].record_state(now, is_working, rtt) {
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
        self.uplinks.iter_mut().position(|uplink| std::mem::take(&mut uplink.is_due))
    }
}

impl UplinkState {
    /// Returns whether the port changes now.
    fn record_state(&mut self, now: Timestamp, is_working: bool, rtt: Option<Duration>) -> bool {
        let interval = rtt.map_or(UNMEASURED_INTERVAL, |rtt| MIN_INTERVAL.max(INTERVAL_RTTS * rtt));
        if is_working {
            if self.failed_at.take().is_some() {
                self.rebind_at = self.rebind_at.min(now + interval);
            }
            return false;
        }
        if self.failed_at.is_none() && rtt.is_none() {
            self.rebind_at = now + interval;
        }
        let outage = now - *self.failed_at.get_or_insert(now);
        if now < self.rebind_at {
            return false;
        }
        self.rebind_at = now + (outage / OUTAGE_DIVISOR).max(interval).min(MAX_INTERVAL);
        self.is_due = true;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the changes during an outage, in milliseconds.
    fn list_changes(rtt_ms: Option<u64>, outage_ms: u64) -> Vec<u64> {
        let mut state = UplinkState::default();
        let times = (0..outage_ms).step_by(50).filter(|&millis| {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            state.record_state(now, false, rtt_ms.map(Duration::from_millis))
        });
        times.collect()
    }

    #[test]
    fn port_changes_at_once_and_then_ever_more_rarely() {
        assert_eq!(list_changes(Some(60), 1200), [0, 500, 1000]);
        assert_eq!(list_changes(Some(600), 4000), [0, 1800, 3600]);
        assert_eq!(list_changes(None, 1500), [700, 1400]);
        assert!(list_changes(Some(60), 3_600_000).len() < 140);
    }
}
