//! Finds the connectors that answer, but too late for calls (`journal/slow-connectors.md`).

use std::time::Duration;

use nestgate_tunnel::Path;
use nestgate_wire::Timestamp;

use super::Hub;
use crate::stall_counter::StallCounter;

/// A leg is late while its round trip has this much added delay: all that a call may have.
const MAX_ADDED_DELAY: Duration = Duration::from_millis(30);
/// The time between two samples, and the weight of one. The average thus spans 4 s, and a pause of
/// the hub itself counts once.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const SAMPLE_WEIGHT: f32 = 0.005;
/// A connector becomes slow when its late fraction exceeds that of the best connector by the first
/// value, and stays slow down to the second. A single hold needs 0.5 s to reach the first.
const SLOW_EXCESS: f32 = 0.12;
const RECOVERED_EXCESS: f32 = 0.08;
/// The samples of the last second.
const RECENT_COUNT: u32 = 50;

impl Hub {
    /// Samples every leg if that is due. Delay that all legs share is the hub's own, or its network's.
    pub(super) fn update_leg_delays(&mut self, now: Timestamp) {
        if now < self.delay_sample_at {
            return;
        }
        self.delay_sample_at = now + SAMPLE_INTERVAL;
        let legs = &mut self.connectors.table.peers;
        let min_fraction =
            legs.iter().map(|(_, leg)| leg.state.delay.late_fraction).fold(1.0, f32::min);
        for (_, leg) in legs {
            let is_late = leg.tunnel.get_path(0).is_none_or(is_path_late);
            let delay = &mut leg.state.delay;
            if is_late && delay.recent_samples & 1 == 0 {
                delay.stalls.record_stall(now);
            }
            if delay.record_sample(is_late, min_fraction) {
                let is_slow = delay.is_slow;
                tracing::info!(connector = leg.name, is_slow, "connector delay changed");
            }
        }
    }
}

pub(super) fn is_path_late(path: &Path) -> bool {
    path.is_suspect() || path.get_congestion_delay() > MAX_ADDED_DELAY
}

/// How often one leg is late.
#[derive(Default)]
pub(super) struct LegDelay {
    /// The moving average of the samples, from 0 to 1.
    late_fraction: f32,
    pub(super) is_slow: bool,
    /// A bit for each of the latest samples that was late.
    recent_samples: u64,
    /// Each run of late samples counts once.
    pub(super) stalls: StallCounter,
}

impl LegDelay {
    /// Whether the connector is slow, and was late for most of the last second. Unlike `is_slow`,
    /// this ends soon after a pause or an outage.
    pub(super) fn is_mostly_late(&self) -> bool {
        self.is_slow && 2 * self.recent_samples.count_ones() > RECENT_COUNT
    }

    /// Returns whether `is_slow` has changed. `min_fraction` is the least `late_fraction` of all legs.
    fn record_sample(&mut self, is_late: bool, min_fraction: f32) -> bool {
        self.recent_samples = (self.recent_samples << 1 | u64::from(is_late)) % (1 << RECENT_COUNT);
        self.late_fraction += SAMPLE_WEIGHT * (f32::from(is_late) - self.late_fraction);
        let max_excess = if self.is_slow { RECOVERED_EXCESS } else { SLOW_EXCESS };
        let is_slow = self.late_fraction - min_fraction > max_excess;
        std::mem::replace(&mut self.is_slow, is_slow) != is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connector_is_not_mostly_late_half_a_second_after_an_outage() {
        let mut delay = LegDelay::default();
        (0..500).for_each(|_| _ = delay.record_sample(true, 0.0));
        assert!(delay.is_mostly_late());
        (0..25).for_each(|_| _ = delay.record_sample(false, 0.0));
        assert!(delay.is_slow && !delay.is_mostly_late());
    }

    #[test]
    fn connector_is_slow_only_while_it_is_late_more_often_than_the_best() {
        // The late samples in each second, the best leg's fraction, and the state after 10 s.
        let steps =
            [(5, 0.0, false), (25, 0.45, false), (25, 0.0, true), (5, 0.0, true), (0, 0.0, false)];
        let mut delay = LegDelay::default();
        for (late_count, min_fraction, expected_is_slow) in steps {
            for index in 0..500 {
                delay.record_sample(index % 50 < late_count, min_fraction);
            }
            assert_eq!(delay.is_slow, expected_is_slow, "{late_count}, {min_fraction}");
        }
    }
}
