//! Ends the flows that must leave their connector. The application's next datagram, or the SYN that
//! the driver holds, then opens a flow on its service's current connector.

use std::time::Duration;

use nestgate_proxy::FlowSummary;
use nestgate_wire::{MAX_PATHS, ResetReason, Timestamp};

use super::Shop;

/// A connector that a hub reaches, but that completes no handshake in this time, does not know the
/// shop, as when it is cut off from the store. It covers several round trips on a satellite.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

impl Shop {
    /// Resets the selected flows of the session at `index` whose services use another connector.
    /// This one can still be the current or only connector of other services.
    pub(super) fn reset_replaced_flows(
        &mut self,
        index: usize,
        is_selected: impl Fn(&Self, &FlowSummary) -> bool,
    ) {
        let peer = &self.sessions.peers[index];
        let replaced = peer.session.flows.iter_summaries().filter(|summary| {
            let service = || self.sessions.find_service(index, summary);
            is_selected(self, summary)
                && service().is_some_and(|it| self.services.get_current(it) != Some(peer.id))
        });
        for FlowSummary { flow, .. } in replaced.collect::<Vec<_>>() {
            self.sessions.update(index, |peer| {
                peer.session.flows.reset_flow(flow, ResetReason::PeerTimeout)
            });
        }
    }

    /// Ends a session whose connector the policy no longer lists. The policy still allows its flows,
    /// so those without an answer are opened again.
    pub(super) fn remove_unlisted_session(&mut self, index: usize) {
        self.sessions.update(index, |peer| {
            let flows = &mut peer.session.flows;
            let pending =
                flows.iter_summaries().filter(|it| flows.get_pending_opening(it.flow).is_some());
            for FlowSummary { flow, .. } in pending.collect::<Vec<_>>() {
                flows.reset_flow(flow, ResetReason::PeerLost);
            }
        });
        self.sessions.remove(index, ResetReason::Denied);
    }

    /// Finds the connectors that have never answered this shop, although the way to them works.
    pub(super) fn update_unresponsive_connectors(&mut self, now: Timestamp) {
        let mut unresponsive = Vec::new();
        for (_, peer) in &mut self.sessions.peers {
            let has_path = (0..MAX_PATHS).any(|path| peer.session.get_signal(path).is_up());
            let since = &mut peer.state.unconnected_since;
            let has_timed_out = since.is_some_and(|time| now - time > HANDSHAKE_TIMEOUT);
            let is_waiting = (has_path || has_timed_out) && !peer.session.is_connected();
            *since = is_waiting.then(|| since.unwrap_or(now));
            unresponsive.extend((is_waiting && has_timed_out).then_some(peer.id));
        }
        if self.services.unresponsive != unresponsive {
            self.services.unresponsive = unresponsive;
            self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        }
    }
}
