//! Opens a connection that a shop has accepted early again, on another connector. The driver keeps
//! its handle, and sees no event.

use nestgate_proxy::FlowOpening;
use nestgate_wire::{FlowEnd, ResetReason, Timestamp};
use rustc_hash::FxHashMap;

use super::{EdgeRole, SessionTable};
use crate::{Event, FlowHandle, FlowRecord, OpenRetry};
use nestgate_flow::FlowKey;

/// A stream that has left its session before any of its bytes has reached the destination.
pub(super) struct DetachedStream {
    /// What the driver gets if no session takes it.
    pub(super) record: FlowRecord,
    pub(super) opening: FlowOpening,
    pub(super) bytes: Vec<u8>,
    pub(super) is_finished: bool,
}

#[derive(Default)]
pub(super) struct Reopenings {
    /// The shop empties it before it returns to the driver.
    pub(super) detached: Vec<DetachedStream>,
    /// Those of the open flows that have been reopened.
    pub(super) retries: FxHashMap<FlowHandle, OpenRetry>,
}

/// Detaches the streams that have sent no byte to an unreachable gateway, if another has replaced it.
pub(crate) fn detach_unsent_streams(role: &mut impl EdgeRole, now: Timestamp) {
    for index in role.get_sessions().list_indexes() {
        let sessions = role.get_sessions();
        if sessions.is_reachable(index) {
            continue;
        }
        let flows = &sessions.peers[index].session.flows;
        let unsent = flows.iter_summaries().filter(|summary| flows.can_detach(summary.flow));
        for summary in unsent.collect::<Vec<_>>() {
            let key = FlowKey::from_opening(&summary.opening);
            if role.find_session(now, &key).is_ok_and(|selected| selected != index) {
                role.get_sessions_mut().update(index, |peer| {
                    peer.session.flows.reset_flow(summary.flow, ResetReason::PeerLost)
                });
            }
        }
    }
}

/// Gives each detached stream the session that a new flow would get, or closes it.
pub(crate) fn reopen_streams(role: &mut impl EdgeRole, now: Timestamp) {
    while let Some(mut stream) = role.get_sessions_mut().reopenings.detached.pop() {
        let FlowRecord { flow, end, .. } = stream.record;
        let key = FlowKey::from_opening(&stream.opening);
        stream.opening.has_alternative = role.has_alternative(&key);
        let retry = role.get_sessions_mut().reopenings.retries.entry(flow).or_default();
        let is_open = matches!(end, Some(FlowEnd::Reset(reason)) if retry.record_reset(reason))
            && role
                .find_session(now, &key)
                .is_ok_and(|index| role.get_sessions_mut().attach_stream(now, index, &stream));
        if !is_open {
            let sessions = role.get_sessions_mut();
            sessions.reopenings.retries.remove(&flow);
            sessions.events.push_back(Event::FlowClosed(Box::new(stream.record)));
        }
    }
}

impl<State> SessionTable<State> {
    /// Returns whether the session at `index` has taken `stream`.
    fn attach_stream(&mut self, now: Timestamp, index: usize, stream: &DetachedStream) -> bool {
        let DetachedStream { ref record, opening, ref bytes, is_finished } = *stream;
        let Some((_, profile)) = self.authorize_opening(now, index, &opening, true) else {
            return false;
        };
        let flows = &mut self.peers[index].session.flows;
        let Ok(id) = flows.reopen_stream(now, opening, profile, bytes, is_finished) else {
            return false;
        };
        self.bind_handle(record.flow, index, id, &opening, profile.class);
        self.schedule_session(index);
        true
    }
}
