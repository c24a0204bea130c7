//! The datagram flows of a session.

use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{FlowEnd, Timestamp};

use super::FlowTable;
use crate::datagram::DatagramFlow;
use crate::flow_descriptor::{FlowId, FlowProfile};
use crate::message::{ApplicationHeader, ControlMessage};

/// A datagram flow ends after this long without a datagram (RFC 4787, REQ-5).
const DATAGRAM_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

impl FlowTable {
    /// Whether `id` is a flow of the peer whose opening has not arrived.
    pub(crate) fn is_opening_pending(&self, id: FlowId) -> bool {
        !self.is_local(id) && id.0 > self.highest_remote_id
    }

    /// Names the owner's handle of a datagram flow, which its datagrams from direct packets carry.
    pub fn set_datagram_handle(&mut self, id: FlowId, handle: u64) {
        self.datagram_flows.find_mut(id).into_iter().for_each(|flow| flow.handle = handle);
    }

    /// Takes a datagram or a fragment from a subflow. Returns its flow's handle, and a whole payload.
    pub(crate) fn receive_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) -> Option<(u64, Bytes)> {
        let flow = self.record_datagram_activity(now, header.flow)?;
        Some((flow.handle, flow.receiver.receive(header, payload, flow.profile.realtime)?))
    }

    /// Records that a datagram flow sends, and returns its profile. It counts and refuses a shed flow.
    pub(crate) fn refresh_datagram_flow(
        &mut self,
        now: Timestamp,
        id: FlowId,
    ) -> Option<FlowProfile> {
        let &mut DatagramFlow { profile, is_shed, .. } = self.record_datagram_activity(now, id)?;
        if is_shed {
            self.counters[profile.class as usize].datagrams_refused += 1;
        }
        (!is_shed).then_some(profile)
    }

    /// The profile of an open datagram flow that no budget sheds.
    pub(crate) fn get_sending_profile(&self, id: FlowId) -> Option<FlowProfile> {
        self.datagram_flows.find(id).filter(|flow| !flow.is_shed).map(|flow| flow.profile)
    }

    /// Call it when a flow has got its opening, another profile, or has been shed or resumed.
    pub(super) fn update_datagram_flow(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get(&id).filter(|flow| flow.is_datagram_flow()) {
            self.datagram_flows.update_flow(flow.created_at, id, flow.profile, flow.is_shed);
        }
    }

    fn record_datagram_activity(
        &mut self,
        now: Timestamp,
        id: FlowId,
    ) -> Option<&mut DatagramFlow> {
        if self.datagram_flows.find(id).is_none() {
            // A datagram can share a packet with its opening, which the owner has yet to accept.
            self.update_datagram_flow(id);
        }
        let flow = self.datagram_flows.find_mut(id)?;
        flow.active_at = now;
        Some(flow)
    }

    pub(super) fn close_idle_flows(&mut self, now: Timestamp) {
        let idle =
            self.datagram_flows.iter().filter(|it| now - it.active_at > DATAGRAM_IDLE_TIMEOUT);
        let idle: Vec<_> = idle.map(|flow| flow.id).collect();
        for id in idle {
            self.remove_flow(id, FlowEnd::Finished);
            self.send_control(ControlMessage::Close(id, None));
        }
    }
}
