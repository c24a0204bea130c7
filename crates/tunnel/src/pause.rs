//! Keeps the pauses of a path's two hosts out of its measurements (`journal/host-pauses.md`).

use std::time::Duration;

use nestgate_wire::{DRIFT_DIVISOR, Timestamp};

use crate::receiver::MAX_FEEDBACK_DELAY;

/// The longest pause of a healthy host. A silence is no failure until it has exceeded its timeout by
/// this much, or by more on a path with recent pauses.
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
    newest: Option<PacketTimes>,
    /// The packet with the greatest delay in the present report interval, and in the previous one.
    slowest: [Option<PacketTimes>; 2],
    interval_end: Timestamp,
    /// The slower of those two at the start of the latest pause.
    reference: Option<PacketTimes>,
}

#[derive(Clone, Copy)]
struct PacketTimes {
    /// The sender's timestamp.
    sent_micros: u32,
    arrived_at: Timestamp,
}

impl ArrivalFilter {
    pub(crate) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        self.resumed_at = now;
        // `duration` counts from a timer. A path that receives has one every `MAX_FEEDBACK_DELAY`.
        self.max_wait = duration + MAX_FEEDBACK_DELAY;
        self.reference = self.slowest.into_iter().flatten().reduce(PacketTimes::select_slower);
    }

    /// When a packet with the timestamp `sent_micros` arrives, if it has the delay of the newest one.
    pub(crate) fn predict_arrival(&self, sent_micros: u32) -> Option<Timestamp> {
        Some(self.newest?.predict_arrival(sent_micros))
    }

    /// Returns the arrival time of a packet with the timestamp `sent_micros`. If it was due before
    /// the end of a pause, its delay is limited to the greatest one shortly before that pause, as far
    /// as the pause explains more. A lower limit would hide jitter from the sender, which would then
    /// take later jitter for a queue. Packets may come in any order, as urgent ones are read first.
    pub(crate) fn correct_arrival(&mut self, sent_micros: u32, at: Timestamp) -> Timestamp {
        let mut packet = PacketTimes { sent_micros, arrived_at: at };
        if let Some(reference) = self.reference.filter(|it| at - it.arrived_at < MAX_REFERENCE_AGE)
            && let due_at = reference.predict_arrival(sent_micros)
            && (reference.arrived_at..self.resumed_at.min(at)).contains(&due_at)
        {
            packet.arrived_at = due_at.max(at - self.max_wait);
        } else {
            self.record_uncorrected_packet(packet);
        }
        if self.newest.is_none_or(|newest| packet.arrived_at >= newest.arrived_at) {
            self.newest = Some(packet);
        }
        packet.arrived_at
    }

    fn record_uncorrected_packet(&mut self, packet: PacketTimes) {
        if packet.arrived_at >= self.interval_end {
            self.interval_end = packet.arrived_at + MAX_FEEDBACK_DELAY;
            self.slowest = [None, self.slowest[0]];
        }
        self.slowest[0] = Some(self.slowest[0].map_or(packet, |it| it.select_slower(packet)));
    }
}

impl PacketTimes {
    /// When a packet with the timestamp `sent_micros` arrives, if it has the delay of this one.
    fn predict_arrival(self, sent_micros: u32) -> Timestamp {
        let gap_micros = sent_micros.wrapping_sub(self.sent_micros) as i32;
        let gap = Duration::from_micros(gap_micros.unsigned_abs().into());
        if gap_micros < 0 {
            self.arrived_at - gap
        } else {
            // The last term keeps clock drift from taking the result below the base delay.
            self.arrived_at + gap + gap / DRIFT_DIVISOR
        }
    }

    fn select_slower(self, other: Self) -> Self {
        let get_delay_micros =
            |packet: Self| (packet.arrived_at.as_micros() as u32).wrapping_sub(packet.sent_micros);
        if get_delay_micros(other).wrapping_sub(get_delay_micros(self)) as i32 >= 0 {
            other
        } else {
            self
        }
    }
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
    fn pause_does_not_hide_jitter() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut filter = ArrivalFilter::default();
        filter.correct_arrival(60_000, make_time(90));
        filter.correct_arrival(80_000, make_time(91));
        filter.record_pause(make_time(160), Duration::from_millis(50));
        assert_eq!(filter.correct_arrival(90_000, make_time(115)), make_time(115));
        assert_eq!(filter.correct_arrival(100_000, make_time(160)).as_micros() / 1000, 130);
    }

    #[test]
    fn pause_adds_no_delay_and_hides_no_lasting_one() {
        assert_eq!(list_delays(0), [10; 6]);
        assert_eq!(list_delays(30), [10, 10, 40, 10, 10, 40]);
        assert_eq!(list_delays(200), [10, 135, 210, 135, 135, 210]);
    }
}
