//! Logs why flows are refused, at a bounded rate.

use std::time::Duration;

use nestgate_proxy::{FlowOpening, Limit};
use nestgate_wire::Timestamp;

/// Each cause gets at most one warning in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RefusalCause {
    Denied,
    Limit(Limit),
    /// A flow that this gateway had admitted ended with `ResetReason::LimitReached`.
    Reset,
}

#[derive(Default)]
pub(crate) struct RefusalLog {
    /// The causes that were logged within the interval.
    entries: Vec<Entry>,
    now: Timestamp,
}

struct Entry {
    cause: RefusalCause,
    logged_at: Timestamp,
    suppressed_count: u64,
}

impl RefusalLog {
    pub(crate) fn record_refusal(
        &mut self,
        cause: RefusalCause,
        peer: Option<&str>,
        opening: &FlowOpening,
    ) {
        let FlowOpening { transport, tuple, .. } = opening;
        let (source, destination, text) =
            (opening.get_source(), tuple.destination, cause.describe());
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.cause == cause) {
            entry.suppressed_count += 1;
            tracing::debug!(peer, %transport, %source, %destination, cause = text, "refused a flow");
        } else {
            self.entries.push(Entry { cause, logged_at: self.now, suppressed_count: 0 });
            tracing::warn!(peer, %transport, %source, %destination, cause = text, "refused a flow");
        }
    }

    /// Logs the number of suppressed lines of each interval that has ended.
    pub(crate) fn advance(&mut self, now: Timestamp) {
        self.now = now;
        for entry in self.entries.extract_if(.., |entry| now - entry.logged_at >= LOG_INTERVAL) {
            if entry.suppressed_count > 0 {
                let (flow_count, cause) = (entry.suppressed_count, entry.cause.describe());
                tracing::warn!(flow_count, cause, "refused further flows");
            }
        }
    }
}

impl RefusalCause {
    fn describe(self) -> &'static str {
        match self {
            Self::Denied => "the policy denies it",
            Self::Limit(Limit::Flows) => {
                "its opener or shop has its share of the flows (RLIMIT_NOFILE, or the session's table)"
            }
            Self::Limit(Limit::Memory) => "its opener or shop has its share of memory_limit_mb",
            Self::Limit(Limit::ControlBacklog) => "the peer has not received the earlier openings",
            Self::Reset => {
                "the peer is at a limit, or this gateway has no port, descriptor or memory"
            }
        }
    }
}
