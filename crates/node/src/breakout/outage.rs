//! Decides when an uplink has failed for breakout traffic.
//!
//! A silent hub says nothing about the internet. So an uplink has failed only if a hub answers on
//! another uplink what was sent during the silence.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::{Observations, UplinkObservation};

/// A change of uplink resets a connection, so a shorter outage causes none. It exceeds a change of
/// hub, and ends before a client's first SYN retransmission at 1 s.
const OUTAGE_TOLERANCE: Duration = Duration::from_millis(500);
/// The same for an established flow, after a start or an outage of the hubs. It exceeds the time by
/// which a satellite link, or one that needs the TCP fallback, follows the first uplink.
const RECOVERY_TOLERANCE: Duration = Duration::from_secs(10);

/// While no hub answers, new flows try a failed uplink again when they have had no reply on another
/// for a time in this range.
const SILENCE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(13);

/// The state of one uplink.
#[derive(Default)]
pub(super) struct Outage {
    /// Since when its path is down while that of another uplink is up.
    started_at: Option<Timestamp>,
    /// Whether the hub has answered a packet that another uplink sent after `started_at`.
    is_confirmed: bool,
    /// Whether its path has been up since the start, and since all paths were last down.
    has_recovered: bool,
    /// Whether it had failed when all paths went down, and has not worked since.
    pub(super) had_failed: bool,
    /// While its path is down: the first packet of a new flow since the latest reply on it.
    unanswered_since: Option<Timestamp>,
}

impl Outage {
    /// Takes the state of this uplink's path, and the observations of `all` uplinks.
    pub(super) fn update_state(&mut self, now: Timestamp, is_up: bool, all: &Observations) {
        let mut working = all.iter().flatten().filter(|it| it.is_up).peekable();
        if is_up {
            *self = Self { has_recovered: true, ..Self::default() };
            return;
        }
        if working.peek().is_none() {
            let had_failed = self.had_failed || self.has_failed(now, false);
            *self = Self { had_failed, unanswered_since: self.unanswered_since, ..Self::default() };
            return;
        }
        let started_at = *self.started_at.get_or_insert(now);
        self.is_confirmed |= working.any(|&UplinkObservation { signal, measured_at, .. }| {
            measured_at >= Some(started_at + Duration::from_secs_f32(signal.base_rtt))
        });
    }

    /// Takes a packet of a flow that has had no reply.
    pub(super) fn record_request(&mut self, now: Timestamp) {
        self.unanswered_since.take_if(|since| now - *since >= SILENCE.end);
        self.unanswered_since.get_or_insert(now);
    }

    pub(super) fn record_reply(&mut self) {
        (self.had_failed, self.unanswered_since) = (false, None);
    }

    /// Whether it has replaced a failed uplink, and may have failed too.
    pub(super) fn is_silent(&self, now: Timestamp) -> bool {
        !self.had_failed && self.unanswered_since.is_some_and(|at| SILENCE.contains(&(now - at)))
    }

    /// Whether a ping on every uplink must show if this one has failed.
    pub(super) fn needs_pings(&self) -> bool {
        self.started_at.is_some() && !self.is_confirmed
    }

    /// Whether a flow leaves the uplink. `has_reply` says whether that would reset it.
    pub(super) fn has_failed(&self, now: Timestamp, has_reply: bool) -> bool {
        let is_recovering = has_reply && !self.has_recovered;
        let tolerance = if is_recovering { RECOVERY_TOLERANCE } else { OUTAGE_TOLERANCE };
        self.is_confirmed && self.started_at.is_some_and(|at| now - at >= tolerance)
    }
}
