//! Derives delay, rate and loss from feedback. Times are seconds, rates bytes per second.

mod jitter;

use std::time::Duration;

use nestgate_wire::frame::Feedback;
use nestgate_wire::{PROBE_RTT_PERIOD, PacketCounts, PathSignal, Timestamp};

use self::jitter::{DelaySample, JitterFilter};
use crate::receiver::MAX_FEEDBACK_DELAY;

/// A hub subtracts its socket wait from arrival times, so they can step back after a stall. This is
/// far above that wait, and far below the 72 minutes after which the times wrap.
const MAX_STEP_BACK_MICROS: u32 = 1_000_000;
/// The queue budget of a path with real-time traffic: a tenth of the 5 ms that a call may lose
/// in a round trip, as both directions, bursts and the scheduling of three gateways share that.
const REALTIME_BUDGET: f64 = 0.0005;
/// The queue budget of other paths, plus `BUDGET_PER_RTT` of the base RTT. A longer control loop
/// needs a longer queue to keep the link busy.
const ELASTIC_BUDGET: f64 = 0.004;
const BUDGET_PER_RTT: f64 = 0.02;
/// The allowance for jitter in timeouts is at most the greater of this time and this fraction of the
/// base RTT.
const MAX_JITTER_MARGIN: f64 = 0.009;
const MAX_JITTER_MARGIN_PER_RTT: f64 = 0.08;
/// Small packets that beat every large one by more than the jitter, within these bounds, may have
/// bypassed the queue, as some modems let them.
const MIN_SMALL_PACKET_LEAD: f64 = 0.002;
const MAX_SMALL_PACKET_LEAD: f64 = 0.008;
/// Small packets may wait behind large ones for this long after a report with a large one.
const LARGE_PACKET_HOLD: Duration = Duration::from_millis(100);
/// A rise of the delay between two reports from which a route change is considered.
const MIN_STEP: f64 = 0.010;
/// A queue grows by this much per second at the greatest overload that the controllers cause.
const MAX_RAMP_SLOPE: f64 = 0.2;
/// The queue that returns after `ProbeRtt` is no step, so a rise counts from the average of this
/// time.
const AVERAGE_QUEUE_TIME: f64 = 0.5;
/// The length of each of the two windows for the serialization time.
const SERIALIZATION_WINDOW: f64 = 30.0;
/// The first packets of a path may be large ones, which define the base delay and so seem to have no
/// serialization time. For this long, a fall of the base corrects their delays. Later falls are
/// mostly clock drift.
const NEW_PATH_TIME: Duration = Duration::from_secs(8);
/// A link that delivers under this fraction of its earlier rate behind this queue delay has been
/// throttled, and has a new serialization time.
const THROTTLED_RATE_FRACTION: f64 = 0.25;
const THROTTLED_QUEUE_DELAY: f64 = 0.25;
/// The number of packets that the loss estimate averages, and the time after which they age out.
const LOSS_PACKETS: f64 = 400.0;
const LOSS_TIME: f64 = 2.0;

/// The sender's estimates for one path.
#[derive(Default)]
pub(crate) struct Estimator {
    previous: Option<Feedback>,
    /// The latest forward delay in microseconds, unwrapped. It includes the clock offset.
    forward_micros: i64,
    /// The forward delay with an empty queue. It includes the clock offset.
    base_forward: f64,
    base_rtt: f64,
    step: Option<Step>,
    serialization: SerializationTime,
    queue_delay: f64,
    /// The average standing queue delay over `AVERAGE_QUEUE_TIME`.
    average_queue_delay: f64,
    peak_queue_delay: f64,
    return_queue_delay: f64,
    jitter: JitterFilter,
    large_packets_until: Timestamp,
    new_path_until: Option<Timestamp>,
    sample_interval: f64,
    sample_rate: f64,
    sample_packets: PacketCounts,
    average_rate: f64,
    capacity: Option<f64>,
    sent_count: f64,
    lost_count: f64,
    /// When the newest reported packet was sent.
    reported_at: Timestamp,
}

/// A sudden rise of the delay. If it lasts, the base delay has changed.
struct Step {
    started_at: Timestamp,
    height: f64,
    min_standing_delay: f64,
    /// The least queue delay of a report, jitter included.
    min_queue_delay: f64,
    report_count: u32,
    /// The reports whose queue delay was near `height`.
    level_report_count: u32,
}

impl Estimator {
    /// Takes feedback that reports new packets. `return_delay` is that of its own packet.
    pub(crate) fn handle_feedback(
        &mut self,
        now: Timestamp,
        feedback: Feedback,
        return_delay: u32,
    ) {
        // The clock offset cancels in the sum of both directions.
        let rtt = f64::from((feedback.delay.wrapping_add(return_delay) as i32).max(1)) / 1e6;
        let sent_at = feedback.received_at.wrapping_sub(feedback.delay);
        let age = ((now.as_micros() as u32).wrapping_sub(sent_at) as i32).max(0);
        self.reported_at = now - Duration::from_micros(age as u64);
        self.forward_micros +=
            i64::from(feedback.delay.wrapping_sub(self.forward_micros as u32) as i32);
        let forward = self.forward_micros as f64 / 1e6;
        match self.previous.replace(feedback) {
            Some(previous) => self.update_rate_and_loss(&previous, &feedback),
            None => (self.base_forward, self.base_rtt) = (forward, rtt),
        }
        self.update_delays(now, &feedback, forward, rtt - forward);
        self.follow_step(now);
        if self.get_standing_delay() > REALTIME_BUDGET
            && self.capacity.is_none_or(|capacity| self.average_rate > capacity / 4.0)
        {
            self.capacity = Some(self.average_rate);
        }
    }

    /// Fills the measured fields of a signal.
    pub(crate) fn make_signal(&self, now: Timestamp, carries_realtime: bool) -> PathSignal {
        let elastic_budget = ELASTIC_BUDGET + BUDGET_PER_RTT * self.base_rtt;
        let queue_budget = if carries_realtime { REALTIME_BUDGET } else { elastic_budget };
        PathSignal {
            base_rtt: self.base_rtt as f32,
            base_forward_micros: (self.base_forward * 1e6) as i64 as u32,
            queue_delay: self.queue_delay as f32,
            peak_queue_delay: self.peak_queue_delay as f32,
            return_queue_delay: self.return_queue_delay as f32,
            jitter: self.get_jitter() as f32,
            jitter_delay: self.jitter.get_jitter_delay() as f32,
            serialization_time: self.serialization.get_estimate() as f32,
            queue_budget: queue_budget as f32,
            elastic_budget: elastic_budget as f32,
            carries_realtime,
            sample_interval: self.sample_interval as f32,
            delivery_rate: self.sample_rate as f32,
            loss: (self.lost_count / self.sent_count.max(50.0)).clamp(0.0, 1.0) as f32,
            feedback_age: (now - self.reported_at).as_secs_f32().min(1e3),
            sample_packets: self.sample_packets,
            weight: 1.0,
            ..PathSignal::default()
        }
    }

    /// The time until the next multiple of [`PROBE_RTT_PERIOD`] on the local or the peer's clock.
    pub(crate) fn get_time_to_probe_rtt(&self, now: Timestamp, uses_peer_clock: bool) -> f32 {
        let offset = if uses_peer_clock { self.base_forward - self.base_rtt / 2.0 } else { 0.0 };
        (-(now.as_secs_f64() + offset)).rem_euclid(PROBE_RTT_PERIOD.as_secs_f64()) as f32
    }

    /// When the newest packet that the peer has read in order was sent.
    pub(crate) fn get_reported_time(&self) -> Timestamp {
        self.reported_at
    }

    pub(crate) fn get_base_rtt(&self) -> f64 {
        self.base_rtt
    }

    /// An upper estimate of the present round-trip time; `None` before the first feedback.
    pub(crate) fn get_rtt_bound(&self) -> Option<f64> {
        self.previous.map(|_| {
            self.base_rtt
                + self.peak_queue_delay
                + self.return_queue_delay
                + self.serialization.get_estimate()
        })
    }

    /// The greatest delay that packets usually have with an empty queue.
    fn get_jitter(&self) -> f64 {
        self.jitter.get_amplitude()
    }

    /// The allowance for jitter in timeouts. `get_rtt_bound` already includes that of one report.
    pub(crate) fn get_jitter_margin(&self) -> f64 {
        self.get_jitter().min(MAX_JITTER_MARGIN.max(MAX_JITTER_MARGIN_PER_RTT * self.base_rtt))
    }

    fn get_standing_delay(&self) -> f64 {
        self.queue_delay - self.jitter.get_jitter_delay()
    }

    pub(crate) fn get_average_rate(&self) -> f64 {
        self.average_rate
    }

    pub(crate) fn get_capacity(&self) -> Option<f64> {
        self.capacity
    }

    /// The highest sequence number and the packet count of the latest feedback.
    pub(crate) fn get_packet_counts(&self) -> (u64, u64) {
        self.previous.map_or((0, 0), |it| (it.sequence.into(), it.packet_count.into()))
    }

    /// Excludes the packets lost in an outage from the loss estimate.
    pub(crate) fn clear_loss(&mut self) {
        self.sent_count = 0.0;
        self.lost_count = 0.0;
    }

    /// Excludes them from the latest sample too.
    pub(crate) fn clear_sample_loss(&mut self) {
        self.sample_packets.lost = 0;
    }

    fn update_rate_and_loss(&mut self, previous: &Feedback, feedback: &Feedback) {
        let is_earlier = (1..MAX_STEP_BACK_MICROS)
            .contains(&previous.received_at.wrapping_sub(feedback.received_at));
        let interval = if is_earlier {
            MAX_FEEDBACK_DELAY.as_secs_f64()
        } else {
            f64::from(feedback.received_at.wrapping_sub(previous.received_at).max(1)) / 1e6
        };
        let byte_count = f64::from(feedback.byte_count.wrapping_sub(previous.byte_count));
        self.sample_interval = interval;
        self.sample_rate = (byte_count / interval).min(1e11);
        self.average_rate += (self.sample_rate - self.average_rate) * (interval / 0.2).min(1.0);

        let sent_count = f64::from(feedback.sequence.wrapping_sub(previous.sequence));
        let received_count = f64::from(feedback.packet_count.wrapping_sub(previous.packet_count));
        self.sample_packets =
            PacketCounts { sent: sent_count as u16, lost: (sent_count - received_count) as u16 };
        let decay = (-(sent_count / LOSS_PACKETS).max(interval.min(1.0) / LOSS_TIME)).exp();
        self.sent_count = self.sent_count * decay + sent_count;
        // A reordered packet counts as lost in one report, and as a negative loss in the next.
        self.lost_count = self.lost_count * decay + sent_count - received_count;
    }

    fn update_delays(&mut self, now: Timestamp, feedback: &Feedback, forward: f64, backward: f64) {
        let to_seconds = |(min_delay, max_delay): (i32, i32)| {
            (forward + f64::from(min_delay) / 1e6, forward + f64::from(max_delay) / 1e6)
        };
        let small = feedback.small_delays.map(to_seconds);
        let large = feedback.large_delays.map(to_seconds);
        let min_delay = [small, large]
            .iter()
            .flatten()
            .fold(forward, |min_delay, range| min_delay.min(range.0));

        let is_new_path = now < *self.new_path_until.get_or_insert(now + NEW_PATH_TIME);
        if is_new_path && min_delay < self.base_forward {
            self.serialization.lower_base_delay(self.base_forward - min_delay);
        }
        // Clock drift moves the two directions oppositely and leaves their sum unchanged. So the
        // base RTT is a minimum, and its split is the nearest one that makes no queue negative.
        self.base_rtt = self.base_rtt.min(min_delay + backward).max(1e-6);
        self.base_forward = self.base_forward.max(self.base_rtt - backward).min(min_delay);
        self.return_queue_delay = (backward + self.base_forward - self.base_rtt).clamp(0.0, 1e3);

        let get_excess =
            |range: Option<(f64, f64)>| range.map_or(f64::MAX, |range| range.0 - self.base_forward);
        self.serialization.update(now, get_excess(small), get_excess(large), self.average_rate);
        let serialization = self.serialization.get_estimate();
        let large = large
            .map(|(min_delay, max_delay)| (min_delay - serialization, max_delay - serialization));
        let (min_delay, max_delay) = [small, large]
            .into_iter()
            .flatten()
            .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
            .unwrap_or((forward, forward));
        let max_lead = self.get_jitter().clamp(MIN_SMALL_PACKET_LEAD, MAX_SMALL_PACKET_LEAD);
        let queued = large.map_or(min_delay, |range| min_delay.max(range.0 - max_lead));
        let previous_delay = self.get_standing_delay();
        self.queue_delay = (queued - self.base_forward).clamp(0.0, 1e3);
        self.peak_queue_delay = (max_delay - self.base_forward).clamp(self.queue_delay, 1e3);
        if large.is_some() {
            self.large_packets_until = now + LARGE_PACKET_HOLD;
        }
        let sample = DelaySample {
            base_delay: self.base_forward,
            min_delay: self.queue_delay,
            max_delay: self.peak_queue_delay,
            max_rise: f64::from(feedback.max_delay_rise) / 1e6,
            serialization_time: if now < self.large_packets_until { serialization } else { 0.0 },
            packet_count: f64::from(self.sample_packets.sent.max(1)),
            interval: self.sample_interval,
            average_rate: self.average_rate,
        };
        self.jitter.record_sample(now, &sample);
        self.detect_step(now, previous_delay);
    }

    /// Starts a step if the standing delay has risen from `previous_delay` faster than a queue does.
    fn detect_step(&mut self, now: Timestamp, previous_delay: f64) {
        let standing_delay = self.get_standing_delay();
        let max_ramp = MAX_RAMP_SLOPE * self.sample_interval.min(0.1);
        let rise = standing_delay - previous_delay.max(self.average_queue_delay);
        self.average_queue_delay += (standing_delay - self.average_queue_delay)
            * (self.sample_interval / AVERAGE_QUEUE_TIME).min(1.0);
        if rise > MIN_STEP + max_ramp && self.step.is_none() {
            self.step = Some(Step {
                started_at: now,
                height: standing_delay - previous_delay,
                min_standing_delay: standing_delay,
                min_queue_delay: self.queue_delay,
                report_count: 0,
                level_report_count: 0,
            });
        }
    }

    /// Raises the base delay after a step that neither drains nor grows. A queue builds as a
    /// ramp, so the standing queue of a shared upstream never raises it.
    fn follow_step(&mut self, now: Timestamp) {
        let standing_delay = self.get_standing_delay();
        let Some(step) = &mut self.step else { return };
        step.min_standing_delay = step.min_standing_delay.min(standing_delay);
        step.min_queue_delay = step.min_queue_delay.min(self.queue_delay);
        step.report_count += 1;
        let rise = step.min_standing_delay;
        let max_level = 1.25 * step.height + MIN_STEP;
        step.level_report_count += u32::from(standing_delay <= max_level);
        let has_ended = step.report_count >= 4
            && (now - step.started_at).as_secs_f64() > 1.0 + 4.0 * (self.base_rtt + rise);
        let is_level = 2 * step.level_report_count > step.report_count;
        if rise < 0.75 * step.height || rise > max_level || (has_ended && !is_level) {
            self.step = None;
        } else if has_ended {
            // Jitter makes `height` uncertain, and what it leaves of the rise would pass for a queue.
            let rise = step.min_queue_delay.min(step.height + self.jitter.get_amplitude());
            self.base_forward += rise;
            self.jitter.raise_base_delay(rise);
            self.base_rtt += rise + self.return_queue_delay;
            self.queue_delay -= rise;
            self.peak_queue_delay -= rise;
            self.return_queue_delay = 0.0;
            self.step = None;
        }
    }
}

/// The extra delay of a large packet: the difference between the least recent delays of large and
/// small packets, which a standing queue does not change. It is at most the time that 1,500 bytes
/// take at the highest recent delivery rate.
#[derive(Default)]
struct SerializationTime {
    window_started_at: Timestamp,
    /// The current and the previous window.
    windows: [Window; 2],
}

#[derive(Clone, Copy)]
struct Window {
    min_small_delay: f64,
    min_large_delay: f64,
    max_rate: f64,
}

impl Default for Window {
    fn default() -> Self {
        // The rate is 240 kbit/s, the slowest link on which a large packet is worth sending.
        Self { min_small_delay: f64::MAX, min_large_delay: f64::MAX, max_rate: 3e4 }
    }
}

impl Window {
    fn merge(self, other: Self) -> Self {
        Self {
            min_small_delay: self.min_small_delay.min(other.min_small_delay),
            min_large_delay: self.min_large_delay.min(other.min_large_delay),
            max_rate: self.max_rate.max(other.max_rate),
        }
    }
}

impl SerializationTime {
    fn update(
        &mut self,
        now: Timestamp,
        min_small_delay: f64,
        min_large_delay: f64,
        max_rate: f64,
    ) {
        let earlier_rate = self.windows[0].merge(self.windows[1]).max_rate;
        if min_small_delay.min(min_large_delay) > THROTTLED_QUEUE_DELAY
            && max_rate < THROTTLED_RATE_FRACTION * earlier_rate
        {
            self.windows = Default::default();
        }
        if (now - self.window_started_at).as_secs_f64() > SERIALIZATION_WINDOW {
            self.windows = [Window::default(), self.windows[0]];
            self.window_started_at = now;
        }
        self.windows[0] =
            self.windows[0].merge(Window { min_small_delay, min_large_delay, max_rate });
    }

    fn lower_base_delay(&mut self, fall: f64) {
        for window in &mut self.windows {
            window.min_small_delay += fall;
            window.min_large_delay += fall;
        }
    }

    fn get_estimate(&self) -> f64 {
        let Window { min_small_delay, min_large_delay, max_rate } =
            self.windows[0].merge(self.windows[1]);
        if min_large_delay == f64::MAX {
            return 0.0;
        }
        (min_large_delay - min_small_delay).clamp(0.0, 1500.0 / max_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The base RTT after 4 s of reports, 20 ms apart, on a path whose RTT starts at 20 ms.
    fn compute_base_rtt_ms(get_extra_ms: impl Fn(u32) -> u32) -> f64 {
        let mut estimator = Estimator::default();
        for index in 0..200 {
            let received_at = 1_000_000 + index * 20_000;
            let delay = 10_000 + 1000 * get_extra_ms(index);
            let feedback =
                Feedback { received_at, delay, small_delays: Some((0, 0)), ..Feedback::default() };
            let now = Timestamp::from_nanos(u64::from(received_at + 10_000) * 1000);
            estimator.handle_feedback(now, feedback, 10_000);
        }
        (estimator.get_base_rtt() * 1e3).round()
    }

    #[test]
    fn base_delay_that_falls_in_small_steps_hides_no_serialization_time() {
        let mut estimator = Estimator::default();
        for index in 0..=12 {
            let received_at = 1_000_000 + index * 20_000;
            let feedback = Feedback {
                received_at,
                delay: 11_200 - 100 * index,
                large_delays: (index == 0).then_some((0, 0)),
                small_delays: (index > 0).then_some((0, 0)),
                ..Feedback::default()
            };
            let now = Timestamp::from_nanos(u64::from(received_at + 10_000) * 1000);
            estimator.handle_feedback(now, feedback, 10_000);
        }
        assert!((estimator.serialization.get_estimate() - 0.0012).abs() < 1e-6);
    }

    #[test]
    fn arrival_time_that_steps_back_gives_a_usual_interval() {
        let mut estimator = Estimator::default();
        let [previous, feedback] = [2_000_000, 1_990_000]
            .map(|received_at| Feedback { received_at, ..Feedback::default() });
        estimator.update_rate_and_loss(&previous, &feedback);
        assert_eq!(estimator.sample_interval, 0.025);
    }

    #[test]
    fn only_a_level_step_raises_the_base_rtt() {
        assert_eq!(compute_base_rtt_ms(|index| if index < 50 { 0 } else { 30 }), 50.0);
        let growing_queue = |index: u32| if index < 50 { 0 } else { (index - 20).min(70) };
        assert_eq!(compute_base_rtt_ms(growing_queue), 20.0);
        let drained_queue = |index: u32| if index == 100 { 0 } else { index.min(18) };
        assert_eq!(compute_base_rtt_ms(drained_queue), 20.0);
    }
}
