//! The receiving half of a path: it collects what the next [`Feedback`] reports.

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::frame::Feedback;

/// UDP payloads from this size have a serialization time worth separating from queue delay.
const LARGE_PACKET: usize = 1000;
/// The longest wait before feedback. It exceeds the 20 ms between voice packets, so that during a
/// call feedback needs no packet of its own.
pub(crate) const MAX_FEEDBACK_DELAY: Duration = Duration::from_millis(25);
const MIN_FEEDBACK_DELAY: Duration = Duration::from_millis(2);

/// Feedback leaves before `MAX_FEEDBACK_DELAY` only if it reports this many large packets. A
/// packet of its own costs a hub as much as relaying four.
const BUSY_PACKET_COUNT: u32 = 16;

#[derive(Default)]
pub(crate) struct FeedbackCollector {
    report: Feedback,
    /// The delay and the arrival time of the latest elastic packet, while a later urgent one has
    /// overtaken others. The byte count holds for that time, so the sender's rate sample is exact.
    reference: Option<(u32, u32)>,
    /// The least and greatest delay of small and of large packets.
    delays: [Option<(u32, u32)>; 2],
    /// The delay of the previous small and large packet.
    previous_delays: [Option<u32>; 2],
    /// When the oldest unreported packet that needs feedback arrived.
    unreported_since: Option<Timestamp>,
    unreported_large_count: u32,
    is_requested: bool,
    /// The wait on a busy path, if it is above `MIN_FEEDBACK_DELAY`.
    busy_wait: Duration,
    sent_at: Timestamp,
    /// The queue delay that packets meet after this end, in microseconds.
    pub(crate) onward_delay: u32,
    /// The onward delay in the latest feedback, and the arrival time that it was added to.
    reported_onward: (u32, u32),
    /// The packet count in the latest feedback.
    reported_packet_count: u32,
}

impl FeedbackCollector {
    /// A busy path reports after half the base RTT, so that feedback adds little to the control loop.
    pub(crate) fn set_base_rtt(&mut self, base_rtt: Duration) {
        self.busy_wait = (base_rtt / 2).min(MAX_FEEDBACK_DELAY);
    }

    /// The time between the peer's reports, in seconds, if this end sends `rate` bytes per second.
    pub(crate) fn predict_interval(&self, rate: f64) -> f32 {
        let fill_time = f64::from(BUSY_PACKET_COUNT) * 1500.0 / rate.max(1.0);
        let busy_wait = self.busy_wait.max(MIN_FEEDBACK_DELAY);
        fill_time.clamp(busy_wait.as_secs_f64(), MAX_FEEDBACK_DELAY.as_secs_f64()) as f32
    }

    /// Records a packet that arrived at `time`. `newest` is its sequence number, if that is the
    /// highest so far.
    pub(crate) fn record_packet(
        &mut self,
        time: Timestamp,
        newest: Option<u32>,
        delay: u32,
        size: usize,
    ) {
        if let Some(sequence) = newest {
            self.report.sequence = sequence;
            self.report.delay = delay;
            self.report.received_at = time.as_micros() as u32;
        }
        self.report.packet_count = self.report.packet_count.wrapping_add(1);
        self.report.max_size = self.report.max_size.max(size as u16);
        let is_large = size >= LARGE_PACKET;
        self.unreported_large_count += u32::from(is_large);
        if let Some(previous_delay) = self.previous_delays[usize::from(is_large)].replace(delay) {
            let rise = (delay.wrapping_sub(previous_delay) as i32).max(0) as u32;
            self.report.max_delay_rise = self.report.max_delay_rise.max(rise);
        }
        let (min_delay, max_delay) =
            self.delays[usize::from(is_large)].get_or_insert((delay, delay));
        if (delay.wrapping_sub(*min_delay) as i32) < 0 {
            *min_delay = delay;
        } else if (delay.wrapping_sub(*max_delay) as i32) > 0 {
            *max_delay = delay;
        }
    }

    /// Makes the packet with `delay` that arrived at `time` the reference of the next feedback.
    pub(crate) fn set_reference(&mut self, time: Timestamp, delay: u32) {
        self.reference = Some((delay, time.as_micros() as u32));
    }

    /// Makes the packet with the highest sequence number the reference of the next feedback.
    pub(crate) fn clear_reference(&mut self) {
        self.reference = None;
    }

    /// Records a frame that arrived at `time` and needs feedback, and the inner bytes that it counts for.
    pub(crate) fn record_frame(&mut self, time: Timestamp, byte_count: usize) {
        self.report.byte_count = self.report.byte_count.wrapping_add(byte_count as u32);
        self.unreported_since = Some(self.unreported_since.map_or(time, |since| since.min(time)));
    }

    /// Makes feedback due at once.
    pub(crate) fn request_feedback(&mut self, now: Timestamp) {
        self.record_frame(now, 0);
        self.is_requested = true;
    }

    /// When feedback must leave. A packet's wait for CPU time makes it late, and not more frequent.
    pub(crate) fn get_deadline(&self) -> Timestamp {
        match self.unreported_since {
            None => Timestamp::MAX,
            Some(since) if self.is_requested => since,
            Some(since) => since.max(self.sent_at) + self.get_wait(),
        }
    }

    /// Whether feedback is worth adding to a packet that leaves anyway.
    pub(crate) fn can_piggyback(&self, now: Timestamp) -> bool {
        self.unreported_since.is_some() && now - self.sent_at >= self.get_wait() * 2 / 3
    }

    fn get_wait(&self) -> Duration {
        if self.unreported_large_count >= BUSY_PACKET_COUNT {
            self.busy_wait.max(MIN_FEEDBACK_DELAY)
        } else {
            MAX_FEEDBACK_DELAY
        }
    }

    /// `unread_count` packets below the highest sequence number may wait in the host. They count as
    /// received. If they turn out to be lost, later packets make up for them, as a count never falls.
    pub(crate) fn take_feedback(&mut self, now: Timestamp, unread_count: u32) -> Feedback {
        // Packets count as received when they leave the onward queue, so that the sender measures
        // the bottleneck's rate. That time advances at a quarter of the real speed or more.
        let (delay, received_at) =
            self.reference.unwrap_or((self.report.delay, self.report.received_at));
        let max_fall = received_at.wrapping_sub(self.reported_onward.1) / 4 * 3;
        let onward = self.onward_delay.max(self.reported_onward.0.saturating_sub(max_fall));
        let relative = |other: u32| other.wrapping_sub(delay) as i32;
        let [small_delays, large_delays] = self.delays.map(|delays| {
            delays.map(|(min_delay, max_delay)| (relative(min_delay), relative(max_delay)))
        });
        let packet_count = self.report.packet_count.wrapping_add(unread_count);
        let new_count = (packet_count.wrapping_sub(self.reported_packet_count) as i32).max(0);
        let feedback = Feedback {
            small_delays,
            large_delays,
            delay: delay.wrapping_add(onward),
            received_at: received_at.wrapping_add(onward),
            packet_count: self.reported_packet_count.wrapping_add(new_count as u32),
            late_millis: (now - self.unreported_since.map_or(now, |at| at + MAX_FEEDBACK_DELAY))
                .as_millis() as u32,
            ..self.report
        };
        *self = Self {
            report: Feedback { max_size: 0, max_delay_rise: 0, ..self.report },
            previous_delays: self.previous_delays,
            sent_at: now,
            reported_onward: (onward, received_at),
            reported_packet_count: feedback.packet_count,
            busy_wait: self.busy_wait,
            ..Self::default()
        };
        feedback
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packet_count_does_not_fall_when_unread_packets_are_lost() {
        let mut collector = FeedbackCollector::default();
        let counts = [2, 0, 0, 0].map(|unread_count| {
            collector.record_packet(Timestamp::ZERO, None, 0, 100);
            collector.take_feedback(Timestamp::ZERO, unread_count).packet_count
        });
        assert_eq!(counts, [3, 3, 3, 4]);
    }

    #[test]
    fn onward_delay_postpones_the_reported_arrival_and_never_reverses_it() {
        let mut collector = FeedbackCollector::default();
        let reports = [(1, 0), (2, 20_000), (3, 0), (6, 0)].map(|(step, onward_delay)| {
            let now = Timestamp::ZERO + Duration::from_millis(8) * step;
            collector.record_packet(now, Some(step), 500, 1400);
            collector.onward_delay = onward_delay;
            let feedback = collector.take_feedback(now, 0);
            (feedback.received_at, feedback.delay)
        });
        assert_eq!(reports, [(8000, 500), (36_000, 20_500), (38_000, 14_500), (48_000, 500)]);
    }
}
