//! Orders an application's reset behind the bytes that it sent before.
//!
//! Through a router, a reset follows those bytes on one path. Here it travels on the control flow,
//! which overtakes them, so the receiver resets only when its application's host has them all.

use std::time::Duration;

use nestgate_wire::{ResetReason, Timestamp};
use serde::{Deserialize, Serialize};

use super::FlowTable;
use crate::flow_descriptor::FlowId;
use crate::message::ControlMessage;

/// An application whose writes have filled an aborted stream is reset when its host takes nothing for
/// this long. It may be blocked for good. The value covers a delayed ACK and two LAN retransmissions.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without progress, any further write draws the reset, as it would through a router.
/// A receiver that reads 10 kB/s shows none for 13 s.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout for one that has written less, and then stopped. A host reopens its window only after the application has
/// read about 64 KiB, so a slow reader shows no progress for a long time.
const STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// The far application's reset, while it waits for the delivery of earlier bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PeerAbort {
    /// The bytes before the reset; `None` while the peer still reads them from its socket.
    length: Option<u64>,
    /// The delivered offset at `progress_at`.
    delivered_offset: u64,
    progress_at: Timestamp,
    /// The bytes that the local application had written at the last check.
    #[serde(default)]
    written_length: u64,
    /// See [`FlowTable::forward_abort`].
    #[serde(default)]
    is_forwarded: bool,
}

impl FlowTable {
    /// Records that the local application has reset its connection. `is_drained` says that all
    /// of its bytes are written to the stream; otherwise another call follows when they are.
    pub fn abort_stream(&mut self, id: FlowId, is_drained: bool) {
        let id = self.release_opening(id);
        self.announce_delivery(id);
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let stream = &flow.stream;
        let is_delivered = stream.send.get_length() == 0
            && stream.is_send_finished == stream.is_finish_acknowledged;
        if flow.peer_abort.is_some() || (is_drained && is_delivered) {
            return self.reset_flow(id, ResetReason::Application);
        }
        if !std::mem::replace(&mut flow.is_aborted, true) || is_drained {
            let length = is_drained.then(|| stream.send.get_end());
            self.send_control(ControlMessage::Abort { flow: id, length });
        }
    }

    pub(super) fn handle_abort(&mut self, now: Timestamp, id: FlowId, length: Option<u64>) {
        if let Some(flow) = self.flows.get_mut(&id) {
            let delivered_offset = flow.stream.delivered.offset;
            flow.peer_abort = Some(PeerAbort {
                length,
                delivered_offset,
                progress_at: now,
                written_length: flow.stream.send.get_end(),
                is_forwarded: false,
            });
            if flow.stream.awaits_report {
                flow.resume_driver(id, &mut self.events);
            }
            self.complete_abort(id);
        }
    }

    /// Returns whether the far application has reset. The caller then tells the next flow toward the
    /// receiver, and no timeout applies here: only the receiver's gateway can tell a stall from an outage.
    pub fn forward_abort(&mut self, id: FlowId) -> bool {
        let abort = self.flows.get_mut(&id).and_then(|flow| flow.peer_abort.as_mut());
        abort.map(|abort| abort.is_forwarded = true).is_some()
    }

    /// Records the far application's reset of a flow that is about to be removed.
    pub(super) fn record_peer_reset(&mut self, now: Timestamp, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.is_aborted) {
            let delivered_offset = flow.stream.delivered.offset;
            flow.peer_abort = Some(PeerAbort {
                length: None,
                delivered_offset,
                progress_at: now,
                written_length: flow.stream.send.get_end(),
                is_forwarded: false,
            });
        }
    }

    /// Resets a flow that the peer has aborted, if nothing is left to deliver.
    pub(super) fn complete_abort(&mut self, id: FlowId) {
        let Some(flow) = self.flows.get(&id) else { return };
        let length = flow.peer_abort.and_then(|abort| abort.length);
        let delivered = flow.stream.delivered;
        let is_delivered = length.is_some_and(|length| delivered.offset >= length)
            && delivered.is_finished == flow.stream.is_receive_finished();
        if is_delivered || flow.is_aborted {
            self.reset_flow(id, ResetReason::Application);
        }
    }

    pub(super) fn reset_stalled_aborts(&mut self, now: Timestamp) {
        let mut stalled = Vec::new();
        for (&id, flow) in &mut self.flows {
            let Some(abort) = &mut flow.peer_abort else { continue };
            let offset = flow.stream.delivered.offset;
            let is_stalled = !abort.is_forwarded
                && offset == abort.delivered_offset
                && offset < flow.stream.get_received_offset()
                && flow.stream.send.get_length() > 0;
            let written_length = flow.stream.send.get_end();
            let has_written =
                std::mem::replace(&mut abort.written_length, written_length) != written_length;
            let timeout = match (flow.window.is_blocked(), has_written) {
                (true, _) => BLOCKED_TIMEOUT,
                (false, true) => WRITE_TIMEOUT,
                (false, false) => STALL_TIMEOUT,
            };
            if !is_stalled {
                abort.delivered_offset = offset;
                abort.progress_at = now;
            } else if now - abort.progress_at >= timeout {
                stalled.push(id);
            }
        }
        for id in stalled {
            self.reset_flow(id, ResetReason::Application);
        }
    }
}
