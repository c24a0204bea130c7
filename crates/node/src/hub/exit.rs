//! Tells a connector's exit from a firewall's `reject`. Both answer with ICMP port-unreachable errors.
//!
//! Behind such a firewall the connector keeps sending, to this hub or to the other connectors, so only
//! its silence confirms the errors.

use std::time::Duration;

use nestgate_tunnel::Path;
use nestgate_wire::Timestamp;

use crate::message::ConnectorState;

/// A running connector pings a failed path three times within this.
const CONFIRMATION_TIME: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct ExitDetector {
    /// The first error since the connector last acknowledged a packet.
    rejected_at: Option<Timestamp>,
    /// When another connector last reported that this one runs.
    pub(super) alive_at: Timestamp,
}

impl ExitDetector {
    pub(super) fn record_error(&mut self, now: Timestamp, path: &Path) {
        self.rejected_at = self.get_rejection_time(path).or(Some(now));
    }

    /// The state of a connector whose `path` has failed.
    pub(super) fn get_state(&self, now: Timestamp, path: &Path) -> ConnectorState {
        let Some(rejected_at) = self.get_rejection_time(path) else {
            return ConnectorState::Silent;
        };
        let received_at =
            path.get_receive_time().unwrap_or_default().max(self.alive_at).max(rejected_at);
        // Once the connector has outlived the first error, a later pause is no exit either.
        if received_at - rejected_at < CONFIRMATION_TIME && now - received_at >= CONFIRMATION_TIME {
            ConnectorState::Exited
        } else {
            ConnectorState::Rejecting
        }
    }

    fn get_rejection_time(&self, path: &Path) -> Option<Timestamp> {
        self.rejected_at.filter(|_| self.rejected_at > path.get_progress_time())
    }
}
