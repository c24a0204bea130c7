//! Bounds the passed bulk UDP that a worker dispatches between two reads of its urgent queue.
//!
//! Dispatching a packet costs more than receiving it, and the receive budget does not include that.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// A packet that has waited longer in the socket indicates a backlog.
const MAX_WAIT: Duration = Duration::from_millis(20);
/// A backlog of this duration is an overload. The backlog of a pause drains sooner.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(100);
/// How long an overload lasts after the latest packet that has exceeded [`MAX_WAIT`].
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// The most events that may await the driver during an overload.
const MAX_EVENT_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct BulkAdmission {
    backlog_started_at: Option<Timestamp>,
    overloaded_until: Timestamp,
}

impl BulkAdmission {
    /// Whether to accept a packet that has spent `wait` in the socket, given `event_count` queued events.
    pub(super) fn admit_packet(
        &mut self,
        now: Timestamp,
        wait: Duration,
        event_count: usize,
    ) -> bool {
        self.backlog_started_at = (wait > MAX_WAIT).then(|| self.backlog_started_at.unwrap_or(now));
        if let Some(started_at) = self.backlog_started_at
            && (now < self.overloaded_until || now - started_at > BACKLOG_TIMEOUT)
        {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
        now >= self.overloaded_until || event_count < MAX_EVENT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_backlog_limits_the_event_count() {
        let mut admission = BulkAdmission::default();
        for (time_ms, wait_ms, event_count, expected) in [
            (1000, 900, 500, true),
            (1050, 0, 500, true),
            (2000, 50, 500, true),
            (2101, 50, 500, false),
            (2102, 50, 31, true),
            (2200, 0, 32, false),
            (3102, 0, 500, true),
        ] {
            let now = Timestamp::ZERO + Duration::from_millis(time_ms);
            let is_admitted =
                admission.admit_packet(now, Duration::from_millis(wait_ms), event_count);
            assert_eq!(is_admitted, expected, "at {time_ms} ms");
        }
    }
}
