//! Keeps the openings and refusals of connections from delaying voice and payments.
//!
//! The control flow is in order, and goes before all other traffic. While it has a backlog, these
//! messages therefore wait outside it: those of video and bulk for a turn of bulk, and all openings
//! for the end of an outage. A flow that ends before its opening has left costs no message.
//!
//! Openings must leave in the order of their identifiers, so a waiting flow has a provisional one.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Bound;

use nestgate_wire::{Class, ResetReason, Transport};

use super::{FlowTable, MAX_FLOWS};
use crate::event::SessionEvent;
use crate::flow_descriptor::{FlowId, FlowOpening};
use crate::message::ControlMessage;

/// Messages wait while the control flow has this many unacknowledged bytes: one packet.
const MAX_UNPACED_BYTES: usize = 1200;
/// The same for payments and voice in an outage. A waiting opening takes one more round trip.
const MAX_OUTAGE_BYTES: usize = 16 << 10;
/// Provisional identifiers start here.
const PROVISIONAL_ID_START: u64 = 1 << 62;
/// The length of the longest opening, rounded up.
const MAX_MESSAGE_LENGTH: usize = 96;

#[derive(Default)]
pub(super) struct DeferredMessages {
    /// The openings of payments and voice.
    urgent_openings: BTreeSet<FlowId>,
    /// Those of video and bulk. Their sources take turns.
    elastic_openings: BTreeSet<(IpAddr, FlowId)>,
    latest_source: Option<IpAddr>,
    /// They go before the openings, which can have the same addresses and ports.
    refusals: VecDeque<(FlowId, ResetReason)>,
    provisional_id_count: u64,
}

impl DeferredMessages {
    pub(super) fn insert_opening(&mut self, id: FlowId, opening: &FlowOpening, class: Class) {
        self.provisional_id_count += 1;
        match class {
            Class::Payment | Class::Voice => self.urgent_openings.insert(id),
            Class::Video | Class::Bulk => {
                self.elastic_openings.insert((opening.get_source().ip(), id))
            }
        };
    }

    pub(super) fn remove_opening(&mut self, id: FlowId, opening: &FlowOpening) {
        self.urgent_openings.remove(&id);
        self.elastic_openings.remove(&(opening.get_source().ip(), id));
    }

    fn pop_elastic_opening(&mut self) -> Option<FlowId> {
        let start = self
            .latest_source
            .map_or(Bound::Unbounded, |source| Bound::Excluded((source, FlowId(u64::MAX))));
        let next = self.elastic_openings.range((start, Bound::Unbounded)).next();
        let entry @ (source, id) = *next.or(self.elastic_openings.first())?;
        self.elastic_openings.remove(&entry);
        self.latest_source = Some(source);
        Some(id)
    }

    fn has_elastic_messages(&self) -> bool {
        !self.elastic_openings.is_empty() || !self.refusals.is_empty()
    }
}

impl FlowTable {
    /// The identifier of the next local flow. It is provisional if the opening must wait.
    pub(super) fn select_flow_id(&self, transport: Transport, class: Class) -> FlowId {
        // A datagram flow needs its identifier at once.
        if transport == Transport::Tcp && self.must_defer(class) {
            let index = self.deferred.provisional_id_count;
            return FlowId(PROVISIONAL_ID_START + 2 * index + self.next_local_id % 2);
        }
        FlowId(self.next_local_id)
    }

    pub(super) fn is_provisional(&self, id: FlowId) -> bool {
        id.0 >= PROVISIONAL_ID_START && self.is_local(id)
    }

    /// Sends the opening of a flow if that has not left, and returns the flow's final identifier.
    pub(super) fn release_opening(&mut self, id: FlowId) -> FlowId {
        if self.is_provisional(id)
            && let Some(opening) = self.get_opening(id)
            && let Some(flow) = self.flows.remove(&id)
        {
            let final_id = FlowId(self.next_local_id);
            self.deferred.remove_opening(id, &opening);
            self.flows.insert(final_id, flow);
            self.events.push_back(SessionEvent::Renumbered(id, final_id));
            self.send_opening(opening);
            return final_id;
        }
        id
    }

    pub(super) fn send_opening(&mut self, opening: FlowOpening) {
        self.send_control(ControlMessage::Open(FlowId(self.next_local_id), opening));
        self.next_local_id += 2;
    }

    /// Whether a reset with `reason` ends a connection attempt, and must wait.
    pub(super) fn must_defer_reset(&self, id: FlowId, reason: ResetReason) -> bool {
        let Some(flow) = self.flows.get(&id) else { return false };
        let is_refusal = !flow.is_admitted
            || matches!(
                reason,
                ResetReason::ConnectFailed
                    | ResetReason::ConnectTimeout
                    | ResetReason::HostUnreachable
                    | ResetReason::NetworkUnreachable
                    | ResetReason::Prohibited
            );
        is_refusal
            && reason != ResetReason::Shutdown
            && !flow.is_datagram_flow()
            && flow.profile.class >= Class::Video
            && self.deferred.refusals.len() < MAX_FLOWS
            && self.must_defer(flow.profile.class)
    }

    pub(super) fn defer_reset(&mut self, id: FlowId, reason: ResetReason) {
        self.deferred.refusals.push_back((id, reason));
    }

    pub(crate) fn has_deferred_messages(&self) -> bool {
        !self.deferred.urgent_openings.is_empty() || self.deferred.has_elastic_messages()
    }

    /// Whether [`release_elastic_messages`](Self::release_elastic_messages) should have a turn.
    pub(crate) fn has_elastic_messages(&self) -> bool {
        // Without a backlog, the peer would have nothing to answer.
        self.deferred.has_elastic_messages()
            && (!self.is_peer_unreachable || self.control.send.get_length() < MAX_UNPACED_BYTES)
    }

    /// Moves the openings of payments and voice to the control flow, unless they must wait.
    pub(crate) fn release_urgent_openings(&mut self) {
        while let Some(&id) = self.deferred.urgent_openings.first()
            && !self.must_defer(Class::Payment)
        {
            self.deferred.urgent_openings.remove(&id);
            self.release_opening(id);
        }
    }

    /// Moves at most `max_length` bytes of messages of video and bulk to the control flow.
    pub(crate) fn release_elastic_messages(&mut self, max_length: usize) {
        let start = self.control.send.get_end();
        while (self.control.send.get_end() - start) as usize + MAX_MESSAGE_LENGTH <= max_length {
            if let Some((id, reason)) = self.deferred.refusals.pop_front() {
                self.send_control(ControlMessage::Close(id, Some(reason)));
            } else if let Some(id) = self.deferred.pop_elastic_opening() {
                self.release_opening(id);
            } else {
                break;
            }
        }
    }

    /// Moves all waiting messages to the control flow. Call it, and handle the events, before
    /// [`Session::export_state`](crate::Session::export_state).
    pub fn release_deferred_messages(&mut self) {
        for id in std::mem::take(&mut self.deferred.urgent_openings) {
            self.release_opening(id);
        }
        self.release_elastic_messages(usize::MAX);
    }

    fn must_defer(&self, class: Class) -> bool {
        let backlog = self.control.send.get_length();
        match class {
            Class::Payment | Class::Voice => {
                self.is_peer_unreachable && backlog >= MAX_OUTAGE_BYTES
            }
            Class::Video | Class::Bulk => {
                backlog >= MAX_UNPACED_BYTES || self.deferred.has_elastic_messages()
            }
        }
    }
}
