//! The shop's part of the [`Edge`](crate::Edge) interface.

use nestgate_flow::{AllowedPacket, Classifier, Direction, FlowKey};
use nestgate_policy::{Decision, Protocol};
use nestgate_wire::{Attachment, GatewayId, Timestamp};

use super::{ConnectorView, Shop};
use crate::edge::{EdgeRole, SessionTable};
use crate::message::ConnectorState;
use crate::policy_agent::PolicyAgent;
use crate::{EdgeState, PacketHeaders, Refusal};

impl EdgeRole for Shop {
    type PeerState = ConnectorView;

    fn get_sessions(&self) -> &SessionTable<ConnectorView> {
        &self.sessions
    }

    fn get_sessions_mut(&mut self) -> &mut SessionTable<ConnectorView> {
        &mut self.sessions
    }

    fn get_policy_agent(&mut self) -> &mut PolicyAgent {
        &mut self.policy
    }

    fn find_session(&mut self, now: Timestamp, key: &FlowKey) -> Result<usize, Refusal> {
        let decision = self.get_classifier().ok_or(Refusal::NotReady)?.decide_flow(key, true);
        let decision = decision.map_err(|_| self.record_denial(now, key))?;
        self.select_session(now, &decision)
    }

    fn has_alternative(&self, key: &FlowKey) -> bool {
        let decision = self.get_classifier().and_then(|it| it.decide_flow(key, true).ok());
        decision.is_some_and(|decision| self.services.has_two_working(decision.service))
    }

    fn resolve_packet(
        &mut self,
        now: Timestamp,
        headers: &PacketHeaders,
    ) -> Result<(usize, AllowedPacket), Refusal> {
        self.get_classifier().ok_or(Refusal::NotReady)?;
        let direction = Direction { shop: None, is_from_shop: true };
        let packet = self.sessions.flow_table.classify_packet(now, direction, headers);
        let packet = packet.map_err(|_| self.record_denial(now, &FlowKey::from_packet(headers)))?;
        // Only the connector that carried the opener's packets knows that a reply is one.
        let index = match packet.required_peer.and_then(|id| self.find_session_with_path(id)) {
            Some(index) => index,
            None => {
                let current = self.select_session(now, &packet.decision)?;
                self.find_previous_session(&packet, current).unwrap_or(current)
            }
        };
        // A packet that finds no path does not end the session's idle state.
        self.sessions.peers[index].state.used_at = Some(now);
        Ok((index, packet))
    }

    fn export_role_state(&mut self) -> EdgeState {
        let mut state = self.sessions.export_state(&self.policy);
        state.shop_profile.clone_from(&self.profile);
        state.attachment =
            self.attachment.map(|it| Attachment { counter: self.attach_counter, ..it });
        state.udp_blocked_uplinks = self.identity.udp_blocked_sockets;
        state.report = self.reporter.export_state();
        state
    }

    /// The first run of the control loop then applies the policy to the sessions.
    fn import_role_state(&mut self, now: Timestamp, mut state: EdgeState) {
        self.identity.udp_blocked_sockets = state.udp_blocked_uplinks;
        self.reporter.import_state(std::mem::take(&mut state.report));
        self.profile = state.shop_profile.take();
        self.announce_profile();
        self.attachment = state.attachment.map(|attachment| Attachment {
            counter: attachment.counter + 1,
            graceful: false,
            ..attachment
        });
        self.attach_counter = self.attachment.map_or(0, |attachment| attachment.counter);
        self.sessions.import_state(now, state, || ConnectorView::new(now));
        for (_, peer) in &mut self.sessions.peers {
            peer.uplinks = self.uplinks;
            if let Some(attachment) = self.attachment {
                peer.session.set_attachment(now, attachment);
            }
            // Without a confirmed policy, a session exists only under the fallback policy.
            if let Some((_, applies_at)) = &mut self.fallback {
                *applies_at = now;
            }
        }
    }
}

impl Shop {
    fn get_classifier(&self) -> Option<Classifier<'_>> {
        Some(Classifier::for_shop(self.policy.get_policy()?, self.profile.as_ref()?))
    }

    /// The session for a new flow with `decision`.
    fn select_session(&mut self, now: Timestamp, decision: &Decision) -> Result<usize, Refusal> {
        let connector = self.select_connector(now, decision);
        connector.and_then(|connector| self.open_session(now, connector)).ok_or(Refusal::Denied)
    }

    fn find_session_with_path(&self, connector: GatewayId) -> Option<usize> {
        let index = self.sessions.find_index(connector);
        index.filter(|&index| self.sessions.peers[index].session.get_routes().control.is_some())
    }

    /// The session other than `current` that has carried the routed flow of `packet`, while its connector
    /// works. Another connector could translate the flow to another address. That would end a TCP
    /// connection, so only other protocols leave a full or slow connector.
    fn find_previous_session(&self, packet: &AllowedPacket, current: usize) -> Option<usize> {
        let connector = packet.get_flow().filter(|_| !packet.is_realtime())?.peer;
        if packet.key.protocol != Protocol::TCP && self.services.is_avoided(connector) {
            return None;
        }
        let index = self.find_session_with_path(connector).filter(|&index| index != current)?;
        let peer = &self.sessions.peers[index];
        let state = self.find_session_link(peer)?.find_report(connector)?.state;
        let is_working =
            state == ConnectorState::Up && !self.services.unresponsive.contains(&connector);
        (is_working && self.sessions.authorize_packet(index, packet).is_some()).then_some(index)
    }
}
