//! Attaches a session to a *secondary* hub while no single hub reaches all connectors that the shop
//! needs, as in a partition between two sites (`journal/bug-partition-between-sites.md`).

use std::time::Duration;

use nestgate_wire::{Attachment, GatewayId, Timestamp};

use super::failover::Switch;
use super::hub_link::{HubLink, HubState, SessionConnector};
use super::{ConnectorView, Shop};
use crate::edge::Peer;
use crate::message::Message;

/// A session counts as used for this long after its last flow or packet, so that short
/// connections do not change the ranks of the hubs.
const USE_HOLD_TIME: Duration = Duration::from_secs(10);
/// Two hubs must disagree on a connector for this long plus one RTT. They do so for a shorter time
/// whenever a connector pauses or resumes.
const ATTACH_DELAY: Duration = Duration::from_millis(200);
/// A session returns from a working secondary hub after the active one has reached its connector
/// for this long.
const RETURN_DELAY: Duration = Duration::from_secs(10);

impl ConnectorView {
    pub(super) fn is_used(&self, now: Timestamp) -> bool {
        self.used_at.is_some_and(|at| now - at < USE_HOLD_TIME)
    }

    /// The hub through which the session sends.
    pub(super) fn get_hub(&self, active: Option<GatewayId>) -> Option<GatewayId> {
        self.secondary.map(|attachment| attachment.hub).or(active)
    }

    /// Returns since when `is_move_due` has held without interruption.
    fn record_move_condition(&mut self, now: Timestamp, is_move_due: bool) -> Option<Timestamp> {
        self.move_due_since = is_move_due.then(|| self.move_due_since.unwrap_or(now));
        self.move_due_since
    }
}

impl Shop {
    /// Updates which sessions are used, and returns the connectors of those on the active hub.
    pub(super) fn list_session_connectors(&mut self, now: Timestamp) -> Vec<SessionConnector> {
        let peers = self.sessions.peers.iter_mut().filter_map(|(_, peer)| {
            if peer.session.flows.get_flow_count() > 0 || !peer.session.is_idle(now) {
                peer.state.used_at = Some(now);
            }
            let connector = SessionConnector { id: peer.id, is_used: peer.state.is_used(now) };
            peer.state.secondary.is_none().then_some(connector)
        });
        peers.collect()
    }

    /// Whether the session is used, or would get a service's next flow, in either direction.
    pub(super) fn is_session_needed(&self, now: Timestamp, peer: &Peer<ConnectorView>) -> bool {
        peer.state.is_used(now) || self.services.iter_current().any(|id| id == peer.id)
    }

    pub(super) fn find_session_link(&self, peer: &Peer<ConnectorView>) -> Option<&HubLink> {
        self.hubs.find_link(peer.state.get_hub(self.get_active_hub())?)
    }

    pub(super) fn send_to_active_hub(&mut self, message: &Message) {
        let link = self.get_active_hub().and_then(|hub| self.hubs.find_link_mut(hub));
        if let Some(tunnel) = link.and_then(|link| link.dialer.tunnel.as_mut()) {
            message.send(tunnel);
        }
    }

    /// Moves sessions to secondary hubs and back. `connectors` are those on the active hub.
    pub(super) fn update_secondary_hubs(
        &mut self,
        now: Timestamp,
        connectors: &[SessionConnector],
    ) {
        let Some(active) = self.get_active_hub() else { return };
        let mut has_return = false;
        for index in self.sessions.list_indexes() {
            if self.sessions.peers[index].state.secondary.is_some() {
                has_return |= self.poll_return(now, index, active);
            } else if let Some(hub) = self.poll_secondary_hub(now, index, active, connectors) {
                self.attach_to_secondary_hub(now, index, hub);
            }
        }
        if has_return {
            // Only an attachment with a higher counter moves a session, and hubs know one per shop.
            self.switch_hub(now, &Switch { hub: active, graceful: true });
        }
        for link in &mut self.hubs.links {
            let peers = self.sessions.peers.iter().map(|(_, peer)| peer);
            let attached = peers.filter(|peer| peer.state.get_hub(None) == Some(link.dialer.hub));
            link.secondary_counter =
                attached.clone().filter_map(|peer| Some(peer.state.secondary?.counter)).max();
            link.secondary_shares.set_connectors(attached.map(|peer| peer.id));
            if link.secondary_counter.is_some() {
                link.needed_at = now;
            }
        }
    }

    /// Whether the session must leave its secondary hub when `active` is attached next.
    pub(super) fn is_return_due(&self, now: Timestamp, index: usize, active: GatewayId) -> bool {
        let peer = &self.sessions.peers[index];
        let link = self.find_session_link(peer).filter(|link| link.dialer.hub != active);
        let is_working = link.is_some_and(|link| {
            let is_last_resort = link.get_state() == HubState::Draining
                && self.hubs.find_standby(link.dialer.hub, peer.id).is_none();
            (link.is_healthy() || is_last_resort) && link.can_reach(peer.id)
        });
        !is_working
            || !self.is_session_needed(now, peer)
            || peer.state.move_due_since.is_some_and(|since| now - since >= RETURN_DELAY)
    }

    fn poll_return(&mut self, now: Timestamp, index: usize, active: GatewayId) -> bool {
        let peer = &mut self.sessions.peers[index];
        let link = self.hubs.find_link(active).filter(|link| link.is_healthy());
        peer.state.record_move_condition(now, link.is_some_and(|link| link.can_reach(peer.id)));
        self.is_return_due(now, index, active)
    }

    fn poll_secondary_hub(
        &mut self,
        now: Timestamp,
        index: usize,
        active: GatewayId,
        connectors: &[SessionConnector],
    ) -> Option<GatewayId> {
        let (peer, active_link) = (&self.sessions.peers[index], self.hubs.find_link(active)?);
        let candidate = self.hubs.find_standby(active, peer.id).filter(|_| {
            // The failover moves the whole shop to a hub that reaches more.
            let reaches_more = |link: &HubLink| {
                link.is_healthy()
                    && link.count_reached(connectors) > active_link.count_reached(connectors)
            };
            active_link.is_healthy()
                && !active_link.can_reach(peer.id)
                && self.is_session_needed(now, peer)
                && !self.hubs.links.iter().any(reaches_more)
        });
        let delay = ATTACH_DELAY + active_link.get_fastest_rtt().unwrap_or_default();
        let state = &mut self.sessions.peers[index].state;
        let since = state.record_move_condition(now, candidate.is_some())?;
        let mut is_confirmed = true;
        for link in &mut self.hubs.links {
            if link.dialer.hub == active || Some(link.dialer.hub) == candidate {
                link.needs_query |= link.queried_at < since;
                is_confirmed &= link.answered_at > since;
            }
        }
        candidate.filter(|_| is_confirmed && now - since >= delay)
    }

    fn attach_to_secondary_hub(&mut self, now: Timestamp, index: usize, hub: GatewayId) {
        self.attach_counter += 1;
        let attachment = Attachment { counter: self.attach_counter, hub, graceful: false };
        self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        if let Some(link) = self.hubs.find_link_mut(hub) {
            let (connector, hub) = (&self.sessions.peers[index].name, &link.dialer.name);
            tracing::info!(connector, hub, "a session uses a secondary hub");
            link.ping_paths();
        }
        self.sessions.update(index, |peer| {
            peer.state.secondary = Some(attachment);
            set_attachment(now, peer, attachment);
        });
    }
}

/// Makes the session send through the hub of `attachment`.
pub(super) fn set_attachment(
    now: Timestamp,
    peer: &mut Peer<ConnectorView>,
    attachment: Attachment,
) {
    peer.session.set_attachment(now, attachment);
    peer.state.is_hub_suspect = false;
    peer.state.move_due_since = None;
    if !attachment.graceful {
        peer.reset_routes();
    }
}
