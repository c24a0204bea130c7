//! Detects queue delay that does not respond to this sender: a longer route, or foreign traffic
//! that fills a buffer. Yielding to either would starve the sender and shorten no queue.
//! Times are seconds, rates bytes per second.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The queue responds if it falls to this fraction of its peak.
const RESPONSE_FRACTION: f64 = 0.8;
/// It is foreign if it has not done so after this many loop delays at under this fraction of the
/// rate. A queue of the sender's own would have fallen by a loop delay.
const TEST_ROUNDS: u32 = 3;
const TEST_FRACTION: f64 = 0.7;
/// A sender at its minimum rate cannot reduce further, so this fraction of the first rate counts too.
const STARVED_FRACTION: f64 = 0.1;
/// A queue up to this many times the one that the latest drain emptied is not foreign.
const MAX_DRAINED_FACTOR: f64 = 2.0;
/// Beside foreign traffic the sender keeps this fraction of its earlier rate. The rate does not
/// grow with the delay, so the queue drains when the foreign traffic ends.
const HELD_FRACTION: f64 = 0.5;
/// The test is then repeated after this long. The interval has no jitter, so that shops that were
/// misled by the same event all yield together.
const HOLD_DURATION: Duration = Duration::from_secs(8);
/// A held rate falls by this fraction in each loop delay with congestion loss (RFC 9438's beta).
const LOSS_DECREASE: f64 = 0.3;
/// It regains this fraction of its first value in each other loop delay.
const RECOVERY_FRACTION: f64 = 0.1;

/// What the controller knows at one signal.
pub(crate) struct Observation {
    pub(crate) queue_delay: f64,
    pub(crate) target: f64,
    /// How much higher the target is for a shop without real-time traffic.
    pub(crate) headroom: f64,
    pub(crate) loop_delay: f64,
    /// The greater of the controller's estimate and the delivery rate.
    pub(crate) rate: f64,
    /// The long-term delivery rate.
    pub(crate) usual_rate: f64,
    /// The queue delay that the latest drain removed.
    pub(crate) drained_delay: f64,
    pub(crate) has_congestion_loss: bool,
}

#[derive(Default)]
pub(crate) struct ForeignQueue {
    delay: f64,
    hold: Option<Hold>,
    test: Option<Test>,
}

#[derive(Clone, Copy)]
struct Hold {
    rate: f64,
    /// The rate to which `rate` returns after losses.
    max_rate: f64,
    until: Timestamp,
}

/// A period in which the queue is above the target.
struct Test {
    /// The usual rate when the queue first exceeded the target.
    first_rate: f64,
    /// The rate when the queue last fell.
    reference_rate: f64,
    round_started_at: Timestamp,
    /// The least queue delay in this round, and the greatest such value of the earlier rounds.
    least_queue: f64,
    peak_queue: f64,
    /// Rounds that have ended with a rate well below the reference.
    reduced_rounds: u32,
}

impl ForeignQueue {
    /// The part of the queue delay that the controller ignores.
    pub(crate) fn get_delay(&self) -> f64 {
        self.delay
    }

    /// The rate below which the controller does not go.
    pub(crate) fn get_rate_floor(&self, now: Timestamp) -> f64 {
        self.hold.filter(|hold| now < hold.until).map_or(0.0, |hold| hold.rate)
    }

    pub(crate) fn limit_delay(&mut self, queue_delay: f64) {
        self.delay = self.delay.min(queue_delay);
    }

    /// Returns the rate to restore if the queue has just proved foreign.
    pub(crate) fn observe(&mut self, now: Timestamp, observation: &Observation) -> Option<f64> {
        let Observation {
            queue_delay,
            target,
            headroom,
            loop_delay,
            rate,
            has_congestion_loss,
            ..
        } = *observation;
        let queue = queue_delay - self.delay;
        self.hold.take_if(|_| queue_delay < target);
        if queue < target {
            self.test = None;
            return None;
        }
        let test = self.test.get_or_insert(Test {
            first_rate: observation.usual_rate,
            reference_rate: rate,
            round_started_at: now,
            least_queue: queue,
            peak_queue: 0.0,
            reduced_rounds: 0,
        });
        test.least_queue = test.least_queue.min(queue);
        if (now - test.round_started_at).as_secs_f64() < loop_delay {
            return None;
        }
        let is_holding = self.hold.is_some_and(|hold| now < hold.until);
        if let Some(hold) = &mut self.hold {
            let recovered = hold.max_rate.min(hold.rate + RECOVERY_FRACTION * hold.max_rate);
            hold.rate =
                if has_congestion_loss { (1.0 - LOSS_DECREASE) * hold.rate } else { recovered };
        }
        if is_holding
            || has_congestion_loss
            || test.least_queue < RESPONSE_FRACTION * test.peak_queue
        {
            (test.reference_rate, test.reduced_rounds, test.peak_queue) = (rate, 0, 0.0);
        } else if rate
            < (TEST_FRACTION * test.reference_rate).max(STARVED_FRACTION * test.first_rate)
        {
            test.reduced_rounds += 1;
        }
        if test.reduced_rounds < TEST_ROUNDS {
            test.peak_queue = test.peak_queue.max(test.least_queue);
            (test.round_started_at, test.least_queue) = (now, f64::MAX);
            return None;
        }
        let test = self.test.take()?;
        if self.delay < headroom && self.delay + test.least_queue < target + 2.0 * headroom {
            // Shops without a call keep this queue. Only an equal target gives an equal share.
            self.delay = headroom;
            return Some(test.reference_rate);
        }
        if queue_delay < MAX_DRAINED_FACTOR * observation.drained_delay {
            // Slower shops keep this queue, and this one is above its share.
            return None;
        }
        let held_rate =
            self.hold.map_or(0.0, |hold| hold.max_rate).max(HELD_FRACTION * test.first_rate);
        self.hold = Some(Hold { rate: held_rate, max_rate: held_rate, until: now + HOLD_DURATION });
        self.delay += test.least_queue;
        Some(test.reference_rate.max(held_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds one `(queue_delay, rate, has_congestion_loss)` per loop delay of 100 ms. The usual
    /// rate is 1e6.
    fn observe_rounds(
        rounds: &[(f64, f64, bool)],
        drained_delay: f64,
    ) -> (ForeignQueue, Timestamp) {
        let (mut foreign, mut now) = (ForeignQueue::default(), Timestamp::ZERO);
        for &(queue_delay, rate, has_congestion_loss) in rounds {
            now += Duration::from_millis(101);
            let (target, headroom, loop_delay) = (0.002, 0.007, 0.1);
            foreign.observe(
                now,
                &Observation {
                    queue_delay,
                    target,
                    headroom,
                    loop_delay,
                    rate,
                    usual_rate: 1e6,
                    drained_delay,
                    has_congestion_loss,
                },
            );
        }
        (foreign, now)
    }

    #[test]
    fn queue_that_falls_with_the_rate_is_not_foreign() {
        let rounds: Vec<_> = (0..8)
            .map(|round| (0.3 * 0.7f64.powi(round), 1e6 * 0.5f64.powi(round), false))
            .collect();
        let (foreign, now) = observe_rounds(&rounds, 0.0);
        assert_eq!((foreign.get_delay(), foreign.get_rate_floor(now)), (0.0, 0.0));
    }

    #[test]
    fn sender_that_loss_drove_to_its_minimum_regains_half_of_its_rate() {
        let mut rounds = vec![(0.2, 1e6, false), (0.2, 1e4, true)];
        rounds.extend([(0.2, 1e4, false); 3]);
        let (foreign, now) = observe_rounds(&rounds, 0.0);
        assert_eq!((foreign.get_delay(), foreign.get_rate_floor(now)), (0.2, 5e5));
        assert_eq!(foreign.get_rate_floor(now + HOLD_DURATION), 0.0);
    }

    #[test]
    fn held_rate_ignores_an_overshoot_and_a_queue_that_drains_empty() {
        let mut rounds = vec![(0.030, 9e6, false)];
        rounds.extend([(0.030, 1e6, false); 3]);
        for (drained_delay, expected) in [(0.0, (0.030, 5e5)), (0.020, (0.0, 0.0))] {
            let (foreign, now) = observe_rounds(&rounds, drained_delay);
            assert_eq!((foreign.get_delay(), foreign.get_rate_floor(now)), expected);
        }
    }

    #[test]
    fn queue_of_shops_without_a_call_only_equalizes_the_target() {
        let mut rounds = vec![(0.010, 1e6, false)];
        rounds.extend([(0.010, 5e5, false); 3]);
        let (foreign, now) = observe_rounds(&rounds, 0.0);
        assert_eq!((foreign.get_delay(), foreign.get_rate_floor(now)), (0.007, 0.0));
    }
}
