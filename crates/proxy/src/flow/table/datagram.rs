//! The datagram flows of a session.

use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{FlowEnd, Timestamp};

use super::{Flow, FlowTable};
use crate::flow_descriptor::{FlowId, FlowProfile};
use crate::message::{ApplicationHeader, ControlMessage};

/// A datagram flow ends after this long without a datagram (RFC 4787, REQ-5).
const DATAGRAM_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl FlowTable {
    /// Whether `id` is a flow of the peer whose opening has not arrived.
    pub(crate) fn is_opening_pending(&self, id: FlowId) -> bool {
        !self.is_local(id) && id.0 > self.highest_remote_id
    }

    /// Takes a datagram or a fragment from a subflow.
    pub(crate) fn receive_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) -> Option<Bytes> {
        let profile = self.record_datagram_activity(now, header.flow)?.profile;
        self.flows.get_mut(&header.flow)?.datagrams.receive(header, payload, profile.realtime)
    }

    /// Records that a datagram flow sends, and returns its profile. It counts and refuses a shed flow.
    pub(crate) fn refresh_datagram_flow(
        &mut self,
        now: Timestamp,
        id: FlowId,
    ) -> Option<FlowProfile> {
        let &Flow { profile, is_shed, .. } = self.record_datagram_activity(now, id)?;
        self.counters[profile.class as usize].datagrams_refused += u64::from(is_shed);
        (!is_shed).then_some(profile)
    }

    /// The profile of an open flow that no budget sheds.
    pub(crate) fn get_sending_profile(&self, id: FlowId) -> Option<FlowProfile> {
        self.flows.get(&id).filter(|flow| !flow.is_shed).map(|flow| flow.profile)
    }

    fn record_datagram_activity(&mut self, now: Timestamp, id: FlowId) -> Option<&Flow> {
        let flow = self.flows.get_mut(&id).filter(|flow| flow.is_datagram_flow())?;
        flow.datagram_at = now;
        Some(flow)
    }

    pub(super) fn close_idle_flows(&mut self, now: Timestamp) {
        let is_idle =
            |flow: &Flow| flow.is_datagram_flow() && now - flow.datagram_at > DATAGRAM_IDLE_TIMEOUT;
        let idle: Vec<_> =
            self.flows.iter().filter(|entry| is_idle(entry.1)).map(|entry| *entry.0).collect();
        for id in idle {
            self.remove_flow(id, FlowEnd::Finished);
            self.send_control(ControlMessage::Close(id, None));
        }
    }
}
