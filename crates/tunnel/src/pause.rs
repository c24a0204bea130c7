//! Keeps the pauses of a path's two hosts out of its measurements (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_wire::{DRIFT_DIVISOR, Timestamp};

use crate::receiver::MAX_FEEDBACK_DELAY;

/// The longest pause of a healthy host. A silence is no failure until it has exceeded its timeout by
/// this much.
pub const MAX_NORMAL_PAUSE: Duration = Duration::from_millis(100);
/// The difference of two timestamps wraps after 35 minutes.
const MAX_REFERENCE_AGE: Duration = Duration::from_secs(30 * 60);

/// Restores the arrival times of the packets that have waited for the end of a pause. The kernel's
/// timestamps cannot: a paused virtual machine takes them when it resumes.
#[derive(Default)]
pub(crate) struct ArrivalFilter {
    resumed_at: Timestamp,
    /// The most that the latest pause can have delayed a packet.
    max_wait: Duration,
    /// The sender's timestamp in microseconds and the arrival time of the newest packet.
    newest: Option<(u32, Timestamp)>,
    /// `newest` at the start of the latest pause.
    reference: Option<(u32, Timestamp)>,
}

impl ArrivalFilter {
    pub(crate) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        self.resumed_at = now;
        // `duration` counts from a timer. A path that receives has one every `MAX_FEEDBACK_DELAY`.
        self.max_wait = duration + MAX_FEEDBACK_DELAY;
        self.reference = self.newest;
    }

    /// When a packet with the timestamp `sent_micros` arrives, if it has the delay of the newest one.
    pub(crate) fn predict_arrival(&self, sent_micros: u32) -> Option<Timestamp> {
        Some(predict_arrival(self.newest?, sent_micros))
    }

    /// Returns the arrival time of a packet with the timestamp `sent_micros`. If it was due before
    /// the end of a pause, it gets the delay of the last packet before that pause, as far as the
    /// pause explains more. Packets may come in any order, because urgent ones are read first.
    pub(crate) fn correct_arrival(&mut self, sent_micros: u32, mut at: Timestamp) -> Timestamp {
        if let Some(reference) = self.reference.filter(|it| at - it.1 < MAX_REFERENCE_AGE)
            && let due_at = predict_arrival(reference, sent_micros)
            && (reference.1..self.resumed_at).contains(&due_at)
        {
            at = due_at.clamp(at - self.max_wait, at);
        }
        if self.newest.is_none_or(|(_, newest_at)| at >= newest_at) {
            self.newest = Some((sent_micros, at));
        }
        at
    }
}

fn predict_arrival(reference: (u32, Timestamp), sent_micros: u32) -> Timestamp {
    let gap_micros = sent_micros.wrapping_sub(reference.0) as i32;
    let gap = Duration::from_micros(gap_micros.unsigned_abs().into());
    // The last term keeps clock drift from taking the result below the base delay.
    if gap_micros < 0 { reference.1 - gap } else { reference.1 + gap + gap / DRIFT_DIVISOR }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delays in milliseconds of packets that leave every 20 ms. The receiver is paused from
    /// 100 to 160 ms. The path takes 10 ms, and `extra_millis` more from the second packet.
    /// The second and third are urgent, and overtake two others.
    fn list_delays(extra_millis: u64) -> Vec<u128> {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut filter = ArrivalFilter::default();
        let measure_delay = |sent_millis: u64| {
            let mut millis = sent_millis + 10;
            if sent_millis == 140 {
                filter.record_pause(make_time(160), Duration::from_millis(50));
            }
            if millis >= 100 {
                millis = (millis + extra_millis).max(160);
            }
            let arrived_at = filter.correct_arrival(1000 * sent_millis as u32, make_time(millis));
            (arrived_at - make_time(sent_millis)).as_millis()
        };
        [80, 140, 160, 100, 120, 180].map(measure_delay).to_vec()
    }

    #[test]
    fn pause_adds_no_delay_and_hides_no_lasting_one() {
        assert_eq!(list_delays(0), [10; 6]);
        assert_eq!(list_delays(30), [10, 10, 40, 10, 10, 40]);
        assert_eq!(list_delays(200), [10, 135, 210, 135, 135, 210]);
    }
}
