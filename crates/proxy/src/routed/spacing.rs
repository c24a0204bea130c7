//! Spaces the batches of a lone UDP flow on a path that is much faster than the flow.
//!
//! Each hop joins what has arrived meanwhile, so the bursts grow until they overflow the receiver's
//! socket, which holds 208 kB by default. QUIC takes that for congestion. TCP has a receive window,
//! and several flows separate each other's batches (`journal/routed-fast-path.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The flow may send this much faster than its average. It can double its rate in 30 ms.
const GAIN: f64 = 1.5;
/// The time constant of that average, in seconds.
const AVERAGE_TIME: f64 = 0.02;
/// The bytes per second that it may always send: about 500 Mbit/s.
const MIN_RATE: f64 = 60e6;
/// The seconds that a late timer may make up for.
const MAX_CATCH_UP_TIME: f64 = 100e-6;

#[derive(Default)]
pub(crate) struct BatchSpacing {
    /// The queue sends nothing before this time.
    pub(crate) next_send_at: Timestamp,
    sent_at: Timestamp,
    /// The bytes sent in about the last `AVERAGE_TIME`.
    recent_bytes: f64,
}

impl BatchSpacing {
    /// Takes a batch of the flow. The path's pacer alone spaces it if `path_rate` is the lower one.
    pub(crate) fn record_batch(&mut self, now: Timestamp, byte_count: usize, path_rate: f64) {
        let elapsed = (now - std::mem::replace(&mut self.sent_at, now)).as_secs_f64();
        self.recent_bytes = self.recent_bytes * (-elapsed / AVERAGE_TIME).exp() + byte_count as f64;
        let rate = (GAIN * self.recent_bytes / AVERAGE_TIME).max(MIN_RATE);
        if rate < path_rate {
            let lateness = (now - self.next_send_at).as_secs_f64().min(MAX_CATCH_UP_TIME);
            let gap = (byte_count as f64 / rate - lateness).max(0.0);
            self.next_send_at = now + Duration::from_secs_f64(gap);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes per second in the last of `millis` milliseconds of a flow that always has a batch.
    fn measure_rate(millis: u64, path_rate: f64) -> f64 {
        let (mut spacing, mut now) = (BatchSpacing::default(), Timestamp::ZERO);
        loop {
            spacing.record_batch(now, 30_000, path_rate);
            let gap = (spacing.next_send_at - now).max(Duration::from_secs_f64(3e4 / path_rate));
            now += gap;
            if now > Timestamp::ZERO + Duration::from_millis(millis) {
                return 3e4 / gap.as_secs_f64();
            }
        }
    }

    #[test]
    fn backlog_starts_at_the_least_rate_and_soon_has_that_of_the_path() {
        for (millis, path_rate, expected) in [(5, 1e9, MIN_RATE), (200, 1e9, 1e9), (5, 1e6, 1e6)] {
            let rate = measure_rate(millis, path_rate);
            assert!((rate / expected - 1.0).abs() < 0.01, "{rate} bytes/s after {millis} ms");
        }
    }
}
