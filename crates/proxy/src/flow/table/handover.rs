//! The flows of a session, as a new process receives them.

use nestgate_wire::{Class, Timestamp};
use serde::{Deserialize, Serialize};

use super::abort::PeerAbort;
use super::reopening::Reopening;
use super::round_robin::schedule_flow;
use super::window::Window;
use super::{Flow, FlowId, FlowTable};
use crate::flow::stream::StreamState;
use crate::flow_descriptor::FlowOpening;

#[derive(Serialize, Deserialize)]
pub(crate) struct FlowTableState {
    control: StreamState,
    next_local_id: u64,
    highest_remote_id: u64,
    flows: Vec<FlowState>,
    /// Always true. Without it, release 0.2.1 gives each flow that has no `window` a large socket buffer.
    has_small_sockets: bool,
}

/// Default values are omitted, because traffic pauses while thousands of these are encoded.
#[derive(Serialize, Deserialize)]
struct FlowState {
    id: FlowId,
    opening: Option<FlowOpening>,
    /// The policy determines the rest of the profile again.
    class: Class,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_connecting: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_reopenable: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_aborted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    peer_abort: Option<PeerAbort>,
    stream: StreamState,
    #[serde(skip_serializing_if = "Option::is_none")]
    window: Option<Window>,
    next_datagram_sequence: u64,
}

impl FlowTable {
    pub(crate) fn export_state(&self) -> FlowTableState {
        let flows = self.flows.iter().map(|(&id, flow)| FlowState {
            id,
            opening: flow.opening,
            class: flow.profile.class,
            is_connecting: flow.is_connecting,
            is_reopenable: flow.reopening == Reopening::Unanswered,
            is_aborted: flow.is_aborted,
            peer_abort: flow.peer_abort,
            stream: flow.stream.export_state(),
            window: (!flow.window.is_initial()).then(|| flow.window.clone()),
            next_datagram_sequence: self
                .datagram_flows
                .find(id)
                .map_or(0, |it| it.receiver.next_sequence),
        });
        FlowTableState {
            control: self.control.export_state(),
            next_local_id: self.next_local_id,
            highest_remote_id: self.highest_remote_id,
            flows: flows.collect(),
            has_small_sockets: true,
        }
    }

    /// Fills an empty table.
    pub(crate) fn import_state(&mut self, now: Timestamp, state: FlowTableState) {
        self.control = state.control.into();
        self.next_local_id = state.next_local_id;
        self.highest_remote_id = state.highest_remote_id;
        self.advanced_at = now;
        for state in state.flows {
            let mut flow = Flow::new(now);
            flow.opening = state.opening;
            flow.profile.class = state.class;
            flow.is_admitted = state.opening.is_some();
            flow.is_connecting = state.is_connecting;
            if state.is_reopenable {
                flow.reopening = Reopening::Unanswered;
            }
            flow.is_aborted = state.is_aborted;
            flow.peer_abort = state.peer_abort;
            flow.stream = state.stream.into();
            flow.window = state.window.unwrap_or_default();
            self.buffered_bytes += flow.stream.send.get_length() + flow.stream.get_held_length();
            if flow.stream.delivered != flow.stream.announced {
                self.unannounced.push(state.id);
            }
            schedule_flow(&mut self.schedules, state.id, &mut flow);
            self.flows.insert(state.id, flow);
            self.update_datagram_flow(state.id);
            if let Some(flow) = self.datagram_flows.find_mut(state.id) {
                flow.receiver.next_sequence = state.next_datagram_sequence;
            }
        }
    }
}
