//! Separates a worker's lasting or recurring backlog from that of a single pause.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The consecutive samples after which a condition counts: 200 ms, or two normal pauses.
const ONSET_COUNT: u32 = 10;
/// A starved worker takes only a few samples a second. For it, this many suffice if they span this time.
const MIN_ONSET_COUNT: u32 = 3;
const ONSET_TIME: Duration = Duration::from_millis(400);
/// For this long afterwards it counts at once. Senders resume with a backlog, and would otherwise
/// queue seconds of work at the rate of their links.
const RECURRENCE_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct OnsetFilter {
    sample_count: u32,
    first_sample_at: Timestamp,
    recurs_until: Timestamp,
}

impl OnsetFilter {
    /// Returns whether the condition is present and counts.
    pub(super) fn record_sample(&mut self, now: Timestamp, is_present: bool) -> bool {
        self.sample_count = if is_present { self.sample_count.saturating_add(1) } else { 0 };
        if self.sample_count == 1 {
            self.first_sample_at = now;
        }
        let has_lasted =
            self.sample_count >= MIN_ONSET_COUNT && now - self.first_sample_at >= ONSET_TIME;
        if self.sample_count >= ONSET_COUNT || has_lasted {
            self.recurs_until = now + RECURRENCE_TIME;
        }
        is_present && self.is_recurring(now)
    }

    /// Whether the condition has lasted recently.
    pub(super) fn is_recurring(&self, now: Timestamp) -> bool {
        now < self.recurs_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_samples_count_if_they_span_a_long_time() {
        let mut filter = OnsetFilter::default();
        let results = [0, 300, 600].map(|millis| {
            filter.record_sample(Timestamp::ZERO + Duration::from_millis(millis), true)
        });
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn short_condition_counts_only_soon_after_a_lasting_one() {
        let mut filter = OnsetFilter::default();
        for (seconds, sample_count, expected_count) in
            [(0, 9, 0), (1, 12, 3), (5, 2, 2), (11, 2, 0)]
        {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            let count = (0..sample_count).filter(|_| filter.record_sample(now, true)).count();
            assert_eq!(count, expected_count, "at {seconds} s");
            assert!(!filter.record_sample(now, false));
        }
    }
}
