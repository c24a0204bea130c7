//! Decides whether a driver opens another flow for a SYN that it still holds.

use nestgate_wire::ResetReason;
use serde::{Deserialize, Serialize};

/// The sender of a SYN gets an error when gateways have refused this many of its flows.
const MAX_REFUSAL_COUNT: u8 = 3;

/// The flows of one SYN that ended before [`Event::StreamConnected`](crate::Event::StreamConnected).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OpenRetry {
    refusal_count: u8,
}

impl OpenRetry {
    /// Records the `reason` of a flow's reset, and returns whether to open another flow.
    pub fn record_reset(&mut self, reason: ResetReason) -> bool {
        match reason {
            // A hub fault can make each connector unreachable in turn, any number of times. As
            // through a router, only the sender's own timeout ends that wait.
            ResetReason::PeerLost => true,
            ResetReason::LimitReached | ResetReason::Shutdown => {
                self.refusal_count += 1;
                self.refusal_count < MAX_REFUSAL_COUNT
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_use_up_the_retries() {
        let mut retry = OpenRetry::default();
        assert!((0..1000).all(|_| retry.record_reset(ResetReason::PeerLost)));
        let refusals = [ResetReason::LimitReached, ResetReason::Shutdown, ResetReason::Shutdown];
        assert_eq!(refusals.map(|reason| retry.record_reset(reason)), [true, true, false]);
        assert!(!OpenRetry::default().record_reset(ResetReason::ConnectFailed));
    }
}
