//! Tells a connector's exit from a firewall's `reject`. Both answer with ICMP port-unreachable errors.
//!
//! The FIN of the connector's liveness connection decides. If the connector has none,
//! only its silence confirms the errors: behind such a firewall it keeps sending, to this hub or to
//! the other connectors.

use std::time::Duration;

use nestgate_tunnel::Path;
use nestgate_wire::Timestamp;

use super::Hub;
use crate::Liveness;
use crate::leg_keepalive::UNUSED_KEEPALIVE;
use crate::message::{ConnectorState, Message};

/// A running connector pings a failed path three times within this.
const CONFIRMATION_TIME: Duration = Duration::from_millis(750);
/// A connector whose tunnel has recovered finds within this time that its liveness connection is lost,
/// and opens another. That covers one keepalive interval and a dial.
const REDIAL_TIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct ExitDetector {
    /// The first error since the connector last acknowledged a packet.
    rejected_at: Option<Timestamp>,
    /// How much rarer than in a small deployment the connector's pings were at that error.
    extra_silence: Duration,
    /// When another connector last reported that this one runs.
    pub(super) alive_at: Timestamp,
    liveness: Liveness,
    /// When `liveness` became [`Liveness::Lost`].
    lost_at: Timestamp,
    /// Since when the tunnel has worked, or when its latest working period began.
    recovered_at: Timestamp,
}

impl ExitDetector {
    pub(super) fn record_error(
        &mut self,
        now: Timestamp,
        path: &Path,
        unused_keepalive: Option<Duration>,
    ) {
        if self.get_rejection_time(path).is_none() {
            self.rejected_at = Some(now);
            self.extra_silence =
                unused_keepalive.unwrap_or_default().saturating_sub(UNUSED_KEEPALIVE.start);
        }
    }

    /// Records that the connector's `path` has begun or ceased to work.
    pub(super) fn record_change(&mut self, now: Timestamp, path: &Path) {
        if path.is_up() {
            self.recovered_at = now;
        } else if self.is_tcp_blocked(path.get_progress_time()) {
            self.liveness = Liveness::Unknown;
        }
    }

    /// Whether the tunnel, which has last worked at `progress_at`, has outlived the liveness connection
    /// for so long that only TCP can be blocked.
    fn is_tcp_blocked(&self, progress_at: Option<Timestamp>) -> bool {
        self.liveness == Liveness::Lost
            && progress_at > Some(self.lost_at.max(self.recovered_at + REDIAL_TIME))
    }

    /// The state of a connector whose `path` has failed.
    pub(super) fn get_state(&self, now: Timestamp, path: &Path) -> ConnectorState {
        let Some(rejected_at) = self.get_rejection_time(path) else {
            return ConnectorState::Silent;
        };
        let received_at =
            path.get_receive_time().unwrap_or_default().max(self.alive_at).max(rejected_at);
        let has_ended = self.liveness == Liveness::Ended;
        let timeout =
            CONFIRMATION_TIME + if has_ended { Duration::ZERO } else { self.extra_silence };
        let can_have_exited = match self.liveness {
            // The fault that has ended the connection may be the one that causes the errors.
            Liveness::Lost if !self.is_tcp_blocked(path.get_progress_time()) => false,
            // Once the connector has outlived the first error, a later pause is no exit either.
            Liveness::Unknown | Liveness::Lost => received_at - rejected_at < timeout,
            Liveness::Running => false,
            Liveness::Ended => true,
        };
        // After an upgrade, the successor replaces the tunnel within this time.
        if can_have_exited && now - received_at >= timeout {
            ConnectorState::Exited
        } else {
            ConnectorState::Rejecting
        }
    }

    fn get_rejection_time(&self, path: &Path) -> Option<Timestamp> {
        self.rejected_at.filter(|_| self.rejected_at > path.get_progress_time())
    }
}

impl Hub {
    /// Calls `find_liveness` with the run identifier of each connector worker. After `None`, the
    /// previous state remains.
    pub fn update_liveness(
        &mut self,
        now: Timestamp,
        mut find_liveness: impl FnMut(u64) -> Option<Liveness>,
    ) {
        for (_, leg) in &mut self.connectors.table.peers {
            let run_id = leg.tunnel.get_handshake_parameters().1.run_id;
            let exit = &mut leg.state.exit;
            match find_liveness(run_id) {
                Some(Liveness::Lost) if exit.liveness == Liveness::Running => {
                    (exit.liveness, exit.lost_at) = (Liveness::Lost, now);
                }
                None | Some(Liveness::Lost) => {}
                Some(liveness) => exit.liveness = liveness,
            }
        }
    }

    /// Tells the connector workers at `recipients` about the exits of those at `indexes`.
    pub(super) fn announce_exits(&mut self, indexes: &[usize], recipients: &[usize]) {
        let legs = &mut self.connectors.table;
        for &index in indexes {
            let leg = &legs.peers[index];
            if leg.state.state != ConnectorState::Exited {
                continue;
            }
            let run_id = leg.tunnel.get_handshake_parameters().1.run_id;
            let message = Message::ConnectorExited { connector: leg.key.id, run_id };
            for &recipient in recipients {
                if legs.peers[recipient].state.state.is_reachable() {
                    message.send(&mut legs.schedule_peer(recipient).tunnel);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_tunnel_shows_that_tcp_alone_is_blocked() {
        let make_time = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
        let is_blocked = |recovered_s, progress_s| {
            let (lost_at, recovered_at) = (make_time(100), make_time(recovered_s));
            ExitDetector { liveness: Liveness::Lost, lost_at, recovered_at, ..Default::default() }
                .is_tcp_blocked(Some(make_time(progress_s)))
        };
        assert_eq!([is_blocked(0, 99), is_blocked(0, 101)], [false, true]);
        assert_eq!([is_blocked(125, 127), is_blocked(125, 141)], [false, true]);
    }
}
