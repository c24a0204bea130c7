//! Remembers the standing queue across a change of hub. The path to the new hub is first measured
//! behind that queue, which then passes for base delay until the next `ProbeRtt`.

use std::time::Duration;

use nestgate_wire::{PathSignal, Timestamp};

/// No queue that shops keep is longer than this, in seconds.
const MAX_HIDDEN_DELAY: f32 = 0.025;
/// The next `ProbeRtt` has shown the base delay this long after its start.
const PROBE_RTT_RESPONSE_TIME: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct HiddenQueue {
    /// The base RTT of the new path if the queue has stayed as it was.
    assumed_base_rtt: f32,
    /// The queue before the change. A greater rise of the base RTT is a longer route.
    hidden_delay: f32,
    expires_at: Timestamp,
}

impl HiddenQueue {
    /// Takes the first `signal` of another hub, and the `previous` one.
    pub(super) fn record_hub_change(
        &mut self,
        now: Timestamp,
        previous: &PathSignal,
        signal: &PathSignal,
    ) {
        self.hidden_delay = previous.get_standing_delay().min(MAX_HIDDEN_DELAY);
        self.assumed_base_rtt = previous.base_rtt.max(signal.base_rtt - self.hidden_delay);
        self.expires_at =
            now + Duration::from_secs_f32(signal.time_to_probe_rtt) + PROBE_RTT_RESPONSE_TIME;
    }

    /// Returns `signal` with the hidden queue moved from its base RTT to its queue delays.
    pub(super) fn correct_signal(&self, now: Timestamp, signal: PathSignal) -> PathSignal {
        let hidden_delay = (signal.base_rtt - self.assumed_base_rtt).min(self.hidden_delay);
        if now >= self.expires_at || hidden_delay <= 0.0 {
            return signal;
        }
        PathSignal {
            base_rtt: signal.base_rtt - hidden_delay,
            queue_delay: signal.queue_delay + hidden_delay,
            peak_queue_delay: signal.peak_queue_delay + hidden_delay,
            ..signal
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_counts_until_probe_rtt_and_a_longer_route_does_not() {
        let previous = PathSignal { base_rtt: 0.02, queue_delay: 0.015, ..PathSignal::default() };
        let signal = PathSignal { base_rtt: 0.04, time_to_probe_rtt: 1.0, ..PathSignal::default() };
        let mut hidden = HiddenQueue::default();
        hidden.record_hub_change(Timestamp::ZERO, &previous, &signal);
        assert!((hidden.correct_signal(Timestamp::ZERO, signal).queue_delay - 0.015).abs() < 1e-6);
        let longer =
            hidden.correct_signal(Timestamp::ZERO, PathSignal { base_rtt: 0.05, ..signal });
        assert_eq!(longer.queue_delay, 0.015);
        assert_eq!(hidden.correct_signal(Timestamp::ZERO + Duration::from_secs(2), signal), signal);
    }
}
