//! Tells a standing queue in front of the active hub from one on the shop's uplink.

use std::time::Duration;

use nestgate_wire::{MAX_PATHS, PathSignal, Timestamp};

use super::hub_link::HubLink;

/// A longer queue on the uplink, in seconds, explains a loss, and probes would add to it.
pub(super) const MAX_QUEUE_DELAY: f32 = 0.040;
/// The shop's own senders drain a queue sooner. Only a later report of another hub is compared with it.
const MIN_QUEUE_DURATION: Duration = Duration::from_secs(2);

/// For each uplink: since when the path to the active hub has had a queue above [`MAX_QUEUE_DELAY`].
#[derive(Default)]
pub(super) struct HubQueues([Option<Timestamp>; MAX_PATHS]);

impl HubQueues {
    /// Takes the present signal of that path.
    pub(super) fn record_signal(&mut self, now: Timestamp, uplink: usize, signal: &PathSignal) {
        self.0[uplink] = has_queue(signal).then(|| self.0[uplink].unwrap_or(now));
    }

    pub(super) fn has_queue(&self) -> bool {
        self.0.iter().any(Option::is_some)
    }

    /// Whether `uplink` has a lasting queue that is missing in `reference`, the signal of its path
    /// to another hub.
    pub(super) fn is_queue_at_hub(
        &self,
        now: Timestamp,
        uplink: usize,
        reference: &PathSignal,
    ) -> bool {
        let measured_at = now - Duration::from_secs_f32(reference.feedback_age);
        self.0[uplink].is_some_and(|since| measured_at >= since + MIN_QUEUE_DURATION)
            && is_queue_empty(reference)
    }
}

/// Whether a path to `link` has a queue that the same uplink's path to `other` lacks. A route that has
/// become longer only toward the shop also shows as a queue.
pub(super) fn has_longer_queue(now: Timestamp, link: &HubLink, other: &HubLink) -> bool {
    (0..MAX_PATHS).any(|uplink| {
        let [signal, reference] = [link, other].map(|link| get_signal(now, link, uplink));
        signal.is_up() && has_queue(&signal) && is_queue_empty(&reference)
    })
}

/// Without such a path, the signal is the default one, which is not up.
pub(super) fn get_signal(now: Timestamp, link: &HubLink, uplink: usize) -> PathSignal {
    link.dialer.get_path(uplink).map(|path| path.get_signal(now)).unwrap_or_default()
}

/// On TCP, each hub's connection has a queue of its own, which does not count.
fn has_queue(signal: &PathSignal) -> bool {
    compute_queue_delay(signal) >= MAX_QUEUE_DELAY && !signal.is_reliable
}

fn is_queue_empty(signal: &PathSignal) -> bool {
    signal.is_up() && signal.get_rtt() - signal.base_rtt < MAX_QUEUE_DELAY / 2.0
}

/// The longer queue of both directions, without jitter, in seconds.
pub(super) fn compute_queue_delay(signal: &PathSignal) -> f32 {
    signal.queue_delay.max(signal.return_queue_delay) - signal.jitter
}

#[cfg(test)]
mod tests {
    use nestgate_wire::PathState;

    use super::*;

    fn make_time(seconds: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_secs(seconds)
    }

    fn make_signal(queue_delay: f32, feedback_age: f32) -> PathSignal {
        PathSignal { state: PathState::Up, queue_delay, feedback_age, ..PathSignal::default() }
    }

    #[test]
    fn queue_is_at_the_hub_if_it_lasts_and_a_later_report_of_another_hub_has_none() {
        let mut queues = HubQueues::default();
        queues.record_signal(make_time(10), 0, &make_signal(0.2, 0.0));
        queues.record_signal(make_time(13), 0, &make_signal(0.2, 0.0));
        let idle = make_signal(0.0, 0.5);
        assert!(queues.is_queue_at_hub(make_time(13), 0, &idle));
        assert!(!queues.is_queue_at_hub(make_time(13), 1, &idle));
        assert!(!queues.is_queue_at_hub(make_time(13), 0, &make_signal(0.0, 1.5)));
        assert!(!queues.is_queue_at_hub(make_time(13), 0, &make_signal(0.2, 0.5)));
        queues.record_signal(make_time(14), 0, &make_signal(0.01, 0.0));
        queues.record_signal(make_time(15), 0, &make_signal(0.2, 0.0));
        assert!(!queues.is_queue_at_hub(make_time(16), 0, &idle));
    }
}
