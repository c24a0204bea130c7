//! A single-rate token bucket that drops the packets above its rate (RFC 2697).

use nestgate_wire::Timestamp;

use crate::scenario::Policer;

#[derive(Debug)]
pub(super) struct TokenBucket {
    policer: Policer,
    token_bytes: f64,
    refilled_at: Timestamp,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub(super) fn new(policer: Policer) -> Self {
        Self { policer, token_bytes: policer.burst_kb * 1e3, refilled_at: Timestamp::ZERO }
    }

    /// Removes `size` tokens if the bucket has them, and returns whether it had.
    pub(super) fn take_tokens(&mut self, now: Timestamp, size: usize) -> bool {
        let earned_bytes = (now - self.refilled_at).as_secs_f64() * self.policer.rate_mbit * 125e3;
        self.refilled_at = self.refilled_at.max(now);
        self.token_bytes = (self.token_bytes + earned_bytes).min(self.policer.burst_kb * 1e3);
        let has_tokens = self.token_bytes >= size as f64;
        if has_tokens {
            self.token_bytes -= size as f64;
        }
        has_tokens
    }
}
