//! Moves a stream that a shop has accepted early to another session, with its bytes.
//!
//! A connector sends `Connected` before it writes a byte to the destination, and control messages
//! keep their order. A refusal before that message therefore proves that the destination has no byte.
//! Without a refusal, only bytes that have never left the shop are certain not to have arrived.

use nestgate_wire::{FlowEnd, ResetReason, Timestamp, Transport};

use super::{Flow, FlowTable};
use crate::event::SessionEvent;
use crate::flow::budget::Limit;
use crate::flow_descriptor::{FlowId, FlowOpening, FlowProfile, FlowSummary};
use crate::side::Side;

/// Whether another session could take a stream over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reopening {
    Impossible,
    /// The local application is connected, and the peer has not answered the opening.
    Unanswered,
    /// The peer has refused the opening because of a limit or a drain.
    Refused,
}

impl Reopening {
    /// The state of a flow that `side` opens. The driver itself opens a flow again for a SYN that it holds.
    pub(super) fn new(side: Side, opening: &FlowOpening, profile: FlowProfile) -> Self {
        let is_accepted = profile.early_accept || opening.tuple.source.ip().is_unspecified();
        if side == Side::Shop && opening.transport == Transport::Tcp && is_accepted {
            Self::Unanswered
        } else {
            Self::Impossible
        }
    }
}

impl Flow {
    fn can_detach(&self) -> bool {
        let has_no_delivery = match self.reopening {
            Reopening::Impossible => false,
            Reopening::Unanswered => !self.stream.send.is_transmitted(),
            Reopening::Refused => self.stream.send.get_start() == 0,
        };
        // The destination's bytes can overtake `Connected`.
        has_no_delivery && !self.is_aborted && self.stream.get_received_offset() == 0
    }

    /// The event for a flow that has been removed with `end`.
    pub(super) fn build_end_event(&self, summary: FlowSummary, end: FlowEnd) -> SessionEvent {
        let summary = Box::new(summary);
        match end {
            FlowEnd::Reset(reason)
                if (reason == ResetReason::PeerLost || self.reopening == Reopening::Refused)
                    && self.can_detach() =>
            {
                let (mut bytes, is_finished) = (Vec::new(), self.stream.is_send_finished);
                self.stream.send.copy_range(0..self.stream.send.get_end(), &mut bytes);
                SessionEvent::Detached { summary, reason, bytes, is_finished }
            }
            _ => SessionEvent::Closed(summary, end),
        }
    }
}

impl FlowTable {
    /// Whether a reset with [`ResetReason::PeerLost`] would give a [`SessionEvent::Detached`].
    pub fn can_detach(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.can_detach())
    }

    /// Opens a flow for the stream of a [`SessionEvent::Detached`], and returns the identifier that
    /// its next event has.
    pub fn reopen_stream(
        &mut self,
        now: Timestamp,
        opening: FlowOpening,
        profile: FlowProfile,
        bytes: &[u8],
        is_finished: bool,
    ) -> Result<FlowId, Limit> {
        let id = self.open_flow(now, opening, profile)?;
        self.events.retain(|event| *event != SessionEvent::Connected(id, 0));
        // The writer may wait for the capacity of the previous flow.
        self.events.push_back(SessionEvent::Writable(id));
        let final_id = if bytes.is_empty() && !is_finished { id } else { self.release_opening(id) };
        if let Some(flow) = self.flows.get_mut(&final_id) {
            flow.reopening = Reopening::Unanswered;
            flow.stream.send.append_withheld(bytes);
        }
        self.wake_writer(now, final_id);
        if is_finished {
            self.finish_stream(final_id);
        }
        self.add_buffered_bytes(bytes.len());
        Ok(id)
    }

    /// Records the peer's first answer to the opening of a flow.
    pub(super) fn record_answer(&mut self, id: FlowId, reopening: Reopening) {
        let flow = self.flows.get_mut(&id).filter(|flow| flow.reopening == Reopening::Unanswered);
        flow.into_iter().for_each(|flow| flow.reopening = reopening);
    }
}
