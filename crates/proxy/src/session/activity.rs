//! Decides whether a session is idle. Both ends then send almost nothing, also with open flows
//! (`journal/idle-shops.md`).

use std::time::Duration;

use nestgate_wire::{Class, Timestamp};

use super::Session;

/// A session is idle this long after its last payload. That is under the interval of reports on open
/// flows, so a single request causes none. A peer that has lost the final receipts asks for them.
const IDLE_DELAY: Duration = Duration::from_millis(900);
/// A busy session looks for payload only at this interval, because that reads every subflow.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A peer that has not answered stream bytes for this long counts as unreachable.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Session {
    /// Whether the session has had no payload in either direction, sent or waiting, for some time.
    pub fn is_idle(&self, now: Timestamp) -> bool {
        now >= self.idle_at
    }

    /// Ends the idle state, and sends a report, because the peer waits for one.
    pub fn handle_invitation(&mut self, now: Timestamp) {
        if self.is_idle(now) {
            self.peer.reported_at = None;
        }
        self.record_payload(now);
    }

    pub(super) fn record_payload(&mut self, now: Timestamp) {
        self.needs_turn |= self.is_idle(now);
        self.idle_at = now + IDLE_DELAY;
    }

    /// Call it after a report or a control message, which can have released bytes for sending.
    pub(super) fn record_answer(&mut self) {
        self.needs_turn |= self.flows.is_peer_unreachable;
        self.needs_send |= self.flows.has_deferred_messages()
            || Class::ALL.into_iter().any(|class| self.flows.get_scheduled_count(class) > 0);
    }

    /// Call it before each report.
    pub(super) fn update_activity(&mut self, now: Timestamp) {
        if self.idle_at - now <= IDLE_DELAY - CHECK_INTERVAL
            && (self.peer.unreported_bytes > 0
                || !self.peer.receipts.is_empty()
                || self.has_unconfirmed_bytes())
        {
            if self.is_idle(now) && self.peer.unreported_bytes == 0 && self.peer.receipts.is_empty()
            {
                self.hubs.resumed_at = Some(now);
            }
            self.record_payload(now);
        }
    }

    /// Call it before the maintenance of the flows.
    pub(super) fn update_reachability(&mut self, now: Timestamp) {
        if now >= self.maintenance_at && !self.has_unconfirmed_bytes() {
            self.confirmed_at = now;
        }
        self.flows.is_peer_unreachable = self.routes.control.is_none()
            || now - self.received_at.max(self.confirmed_at) >= ANSWER_TIMEOUT;
    }

    /// Whether stream bytes wait for a path or for a receipt.
    pub(super) fn has_unconfirmed_bytes(&self) -> bool {
        self.flows.control.send.get_length() > 0
            || self.flows.has_deferred_messages()
            || Class::ALL.into_iter().any(|class| self.flows.get_scheduled_count(class) > 0)
            || self.subflows.has_sent_chunks()
    }
}
