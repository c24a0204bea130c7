//! The connector's part of the [`Edge`](crate::Edge) interface.

use nestgate_wire::Timestamp;

use super::Connector;
use super::downlink::{Downlink, insert_session};
use crate::edge::{EdgeRole, SessionTable};
use crate::policy_agent::PolicyAgent;
use crate::{EdgeState, Gateway, PacketHeaders, Refusal, StoreEvent, select_worker};
use nestgate_flow::{AllowedPacket, FlowKey};

impl EdgeRole for Connector {
    type PeerState = Downlink;

    fn get_sessions(&self) -> &SessionTable<Downlink> {
        &self.sessions
    }

    fn get_sessions_mut(&mut self) -> &mut SessionTable<Downlink> {
        &mut self.sessions
    }

    fn get_policy_agent(&mut self) -> &mut PolicyAgent {
        &mut self.policy
    }

    fn find_session(&mut self, now: Timestamp, key: &FlowKey) -> Result<usize, Refusal> {
        let roster =
            self.policy.get_policy().and(self.policy.roster.as_ref()).ok_or(Refusal::NotReady)?;
        let id = roster.find_id_by_address(key.tuple.destination.ip()).ok_or(Refusal::Denied)?;
        let record = roster.get(id).ok_or(Refusal::Denied)?;
        if select_worker(id, self.identity.worker_count) != self.identity.worker_index {
            return Err(Refusal::Denied);
        }
        Ok(self.sessions.find_index(id).unwrap_or_else(|| {
            self.maintenance_at = now;
            insert_session(now, &mut self.sessions, record)
        }))
    }

    fn resolve_packet(
        &mut self,
        now: Timestamp,
        headers: &PacketHeaders,
    ) -> Result<(usize, AllowedPacket), Refusal> {
        let index = self.find_session(now, &FlowKey::from_packet(headers))?;
        self.sessions.peers[index].state.routed_at = Some(now);
        let packet = self.sessions.classify_packet(now, index, headers, true);
        Ok((index, packet.ok_or(Refusal::Denied)?))
    }

    fn export_role_state(&mut self) -> EdgeState {
        let mut state = self.sessions.export_state(&self.policy);
        state.unconfirmed_quotes =
            self.ownership.iter().flat_map(|it| it.export_packets()).collect();
        let undercuts = self.ownership.iter().flat_map(|it| it.control.frozen_undercuts.clone());
        state.frozen_undercuts = undercuts.collect();
        state
    }

    fn import_role_state(&mut self, now: Timestamp, mut state: EdgeState) {
        if let Some(roster) = state.roster.take() {
            self.handle_store_event(now, StoreEvent::RosterChanged(roster));
        }
        state.unconfirmed_quotes.drain(..).for_each(|packet| self.import_packet(now, packet));
        let undercuts = std::mem::take(&mut state.frozen_undercuts);
        self.sessions.import_state(now, state, Downlink::default);
        if !undercuts.is_empty() {
            self.join_pool(now);
        }
        if let Some(ownership) = &mut self.ownership {
            ownership.control.frozen_undercuts.extend(undercuts);
        }
    }
}
