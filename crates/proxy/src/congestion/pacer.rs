//! Enforces the controller's rate and window on one path. Times are seconds, sizes bytes.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{Timestamp, prefetch_value};

use crate::congestion::shallow_buffer::ShallowBuffer;

/// An idle sender keeps this much time's credit.
const MAX_CREDIT_TIME: f64 = 0.001;
/// The batch time makes a burst no longer than this: 16 packets. Longer ones save little CPU time.
const MAX_BATCH_BYTES: f64 = 24_000.0;
/// Payments and voice never wait for elastic traffic, so they can overdraw the credit. Elastic
/// traffic waits for at most this many bytes of credit.
const MAX_TOKEN_DEFICIT: f64 = 80_000.0;
/// The burst of payments, and that of voice, which leaves without pacing.
const PRIORITY_BURST: f64 = 16_000.0;
/// Elastic traffic may send one packet after this long without one, also if voice takes the whole
/// rate. That is 24 kbit/s.
const MAX_ELASTIC_GAP: Duration = Duration::from_millis(500);
/// The most entries of the send history, and the least time between two.
const MAX_HISTORY: usize = 8192;
const HISTORY_SPACING: Duration = Duration::from_micros(250);

/// What the controller allows on a path.
#[derive(Clone, Debug, Default)]
pub(crate) struct SendLimits {
    /// The rate of all traffic.
    pub(crate) rate: f64,
    /// The rate of payments, and that of voice.
    pub(crate) priority_rate: f64,
    /// The most unreported bytes before elastic traffic stops.
    pub(crate) window: f64,
    /// The time's worth of elastic traffic that leaves back to back.
    pub(crate) burst_time: f64,
    /// The upper limit of [`Pacer::batch_time`].
    pub(crate) max_batch_time: f64,
    /// A period in which no credit accrues.
    pub(crate) probe_rtt_interval: Range<Timestamp>,
    /// Whether the link's buffer may hold only one packet, so that payments leave one by one.
    pub(crate) is_shallow: bool,
}

/// How the packets of one report were sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SendSample {
    /// The fraction of the time in which traffic waited for the pacer.
    pub(crate) pacing_limited_fraction: f64,
    /// The sending rate in that part of the time; 0 if there was none.
    pub(crate) rate: f64,
}

/// The traffic that has a credit of its own.
#[derive(Clone, Copy)]
pub(crate) enum PriorityTraffic {
    Payments,
    Voice,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    at: Timestamp,
    sent_bytes: f64,
    pacing_limited_time: f64,
    /// The credit used in `pacing_limited_time`. Unlike `sent_bytes`, it has no steps of a packet.
    paced_bytes: f64,
}

impl Totals {
    /// The totals at `at`, which is between `self.at` and the next send in `next`.
    fn interpolate(self, next: &Self, at: Timestamp) -> Self {
        let at = at.max(self.at);
        let fraction = (measure_seconds(self.at, at) / measure_seconds(self.at, next.at)).min(1.0);
        Self {
            at,
            sent_bytes: self.sent_bytes,
            pacing_limited_time: self.pacing_limited_time
                + fraction * (next.pacing_limited_time - self.pacing_limited_time),
            paced_bytes: self.paced_bytes + fraction * (next.paced_bytes - self.paced_bytes),
        }
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    limits: SendLimits,
    credit: f64,
    priority_credits: [f64; 2],
    pub(crate) shallow: ShallowBuffer,
    /// Whether video or bulk is waiting for this pacer, and whether payments or voice are.
    pub(crate) has_elastic_backlog: bool,
    pub(crate) has_priority_backlog: bool,
    /// See [`Session::send_packets`](crate::Session::send_packets).
    pub(crate) batch_time: f64,
    /// Whether the latest packet filled the window.
    is_window_full: bool,
    elastic_sent_at: Timestamp,
    totals: Totals,
    /// The totals after each send that no feedback covers yet.
    history: VecDeque<Totals>,
    reported: Totals,
}

impl Pacer {
    pub(crate) fn set_limits(&mut self, now: Timestamp, limits: SendLimits) {
        self.refill(now);
        self.limits = limits;
    }

    /// Prefetches the entries that the next signal and the next packet read.
    pub(crate) fn prefetch_history(&self) {
        self.history.iter().take(3).chain(self.history.back()).for_each(prefetch_value);
    }

    /// Adds the credit earned since the last call.
    pub(crate) fn refill(&mut self, now: Timestamp) {
        if now == self.totals.at {
            return;
        }
        let elapsed = measure_seconds(self.totals.at, now);
        let has_backlog = self.has_elastic_backlog || self.has_priority_backlog;
        let SendLimits { rate, priority_rate, ref probe_rtt_interval, .. } = self.limits;
        let paused = measure_seconds(
            self.totals.at.max(probe_rtt_interval.start),
            now.min(probe_rtt_interval.end),
        );
        let was_waiting_for_timer = has_backlog && self.credit < 0.0 && !self.is_window_full;
        let previous_credit = self.credit;
        let credit = self.credit + rate * (elapsed - paused);
        // One stall of an idle host earns no burst, which would queue the voice behind it.
        let credit_time = if was_waiting_for_timer {
            2.0 * self.get_batch_time()
        } else {
            self.get_burst_interval()
        };
        self.credit = credit.min(rate * credit_time.max(MAX_CREDIT_TIME));
        self.priority_credits = self
            .priority_credits
            .map(|credit| (credit + priority_rate * elapsed).min(PRIORITY_BURST));
        self.totals.at = now;
        if has_backlog {
            self.totals.pacing_limited_time += elapsed;
            self.totals.paced_bytes += (self.credit - previous_credit).max(0.0);
        }
    }

    /// The number of elastic packets of `packet_size` that may leave now.
    pub(crate) fn get_burst(&self, packet_size: usize) -> usize {
        let available_bytes = self.get_available_window();
        if self.totals.at < self.shallow.get_elastic_send_time()
            || self.credit < 0.0
            || available_bytes <= 0.0
        {
            return usize::from(self.totals.at >= self.elastic_sent_at + MAX_ELASTIC_GAP);
        }
        let SendLimits { rate, burst_time, .. } = self.limits;
        let bytes = (self.credit + rate * burst_time).min(available_bytes);
        (bytes as usize / packet_size).max(1)
    }

    /// When elastic traffic may leave, unless feedback allows it earlier.
    pub(crate) fn get_send_time(&self) -> Timestamp {
        self.get_paced_send_time().min(self.elastic_sent_at + MAX_ELASTIC_GAP)
    }

    /// Records that video or bulk has had a turn.
    pub(crate) fn record_elastic_turn(&mut self) {
        self.elastic_sent_at = self.totals.at;
    }

    fn get_paced_send_time(&self) -> Timestamp {
        if self.get_available_window() <= 0.0 {
            return Timestamp::MAX;
        }
        let batch_at =
            self.elastic_sent_at + Duration::from_nanos((self.get_burst_interval() * 1e9) as u64);
        let send_at = self
            .get_refill_time(self.credit, self.limits.rate)
            .max(self.shallow.get_elastic_send_time())
            .max(batch_at);
        let Range { start, end } = self.limits.probe_rtt_interval;
        if self.credit < 0.0 && send_at > start {
            send_at + (end - start.max(self.totals.at))
        } else {
            send_at
        }
    }

    /// When `traffic` is within its rate.
    pub(crate) fn get_priority_credit_time(&self, traffic: PriorityTraffic) -> Timestamp {
        self.get_refill_time(self.priority_credits[traffic as usize], self.limits.priority_rate)
    }

    /// When `traffic` may leave.
    pub(crate) fn get_priority_send_time(&self, traffic: PriorityTraffic) -> Timestamp {
        let send_at = self.get_priority_credit_time(traffic);
        match traffic {
            PriorityTraffic::Payments => send_at.max(self.shallow.get_payment_send_time()),
            PriorityTraffic::Voice => send_at,
        }
    }

    pub(crate) fn charge_priority(&mut self, traffic: PriorityTraffic, bytes: usize) {
        self.priority_credits[traffic as usize] -= bytes as f64;
        self.shallow.record_priority_packet(bytes);
    }

    /// Records a packet of any class.
    pub(crate) fn record_sent(&mut self, bytes: usize) {
        let max_deficit = MAX_TOKEN_DEFICIT.min(self.limits.window);
        let credit = self.credit - bytes as f64;
        self.credit = credit.max(-max_deficit);
        self.totals.paced_bytes += (self.credit - credit).min(bytes as f64);
        self.totals.sent_bytes += bytes as f64;
        self.is_window_full = self.get_available_window() <= 0.0;
        if self.limits.is_shallow {
            self.shallow.record_packet(self.totals.at, bytes, self.limits.priority_rate);
        }
        let is_full = self.history.len() == MAX_HISTORY;
        match self.history.back_mut() {
            Some(last) if is_full || self.totals.at - last.at < HISTORY_SPACING => {
                last.sent_bytes = self.totals.sent_bytes
            }
            _ => self.history.push_back(self.totals),
        }
    }

    /// Records that the packets sent until `sent_at` have left the path. Returns how those since
    /// the previous call were sent.
    pub(crate) fn record_reported(&mut self, sent_at: Timestamp) -> SendSample {
        let previous = self.reported;
        while let Some(totals) =
            self.history.pop_front_if(|totals| totals.at <= sent_at + HISTORY_SPACING)
        {
            self.reported = totals;
        }
        self.reported =
            self.reported.interpolate(self.history.front().unwrap_or(&self.totals), sent_at);
        let elapsed = measure_seconds(previous.at, self.reported.at);
        let limited_time = self.reported.pacing_limited_time - previous.pacing_limited_time;
        if elapsed <= 0.0 || limited_time < HISTORY_SPACING.as_secs_f64() {
            return SendSample::default();
        }
        SendSample {
            pacing_limited_fraction: (limited_time / elapsed).min(1.0),
            rate: (self.reported.paced_bytes - previous.paced_bytes) / limited_time,
        }
    }

    /// The least time between two bursts that the timer starts.
    fn get_burst_interval(&self) -> f64 {
        self.get_batch_time().min(MAX_BATCH_BYTES / self.limits.rate)
    }

    fn get_batch_time(&self) -> f64 {
        self.batch_time.min(self.limits.max_batch_time)
    }

    fn get_available_window(&self) -> f64 {
        self.limits.window - (self.totals.sent_bytes - self.reported.sent_bytes)
    }

    fn get_refill_time(&self, credit: f64, rate: f64) -> Timestamp {
        if credit >= 0.0 {
            return self.totals.at;
        }
        self.totals.at + Duration::from_nanos((-credit / rate * 1e9) as u64 + 1)
    }
}

/// The time from `start` to `end`, or 0. A `Duration` would cost two more divisions.
fn measure_seconds(start: Timestamp, end: Timestamp) -> f64 {
    end.as_nanos().saturating_sub(start.as_nanos()) as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elastic_traffic_gets_a_packet_although_voice_takes_the_whole_rate() {
        let mut pacer = Pacer::default();
        pacer.set_limits(
            Timestamp::ZERO,
            SendLimits { rate: 1e3, window: 1e6, ..SendLimits::default() },
        );
        pacer.record_sent(50_000);
        assert_eq!(pacer.get_send_time(), Timestamp::ZERO + MAX_ELASTIC_GAP);
        pacer.refill(pacer.get_send_time());
        assert_eq!(pacer.get_burst(1500), 1);
        pacer.record_elastic_turn();
        assert_eq!(pacer.get_burst(1500), 0);
    }

    #[test]
    fn probe_rtt_postpones_the_send_time() {
        let at = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut pacer = Pacer::default();
        let probe_rtt_interval = at(5)..at(25);
        pacer.set_limits(
            at(0),
            SendLimits { rate: 1e5, window: 1e6, probe_rtt_interval, ..SendLimits::default() },
        );
        pacer.record_sent(1000);
        assert_eq!(pacer.get_send_time().as_micros(), 30_000);
        pacer.refill(at(29));
        assert_eq!(pacer.get_burst(1000), 0);
        pacer.refill(at(31));
        assert_eq!(pacer.get_burst(1000), 1);
    }

    /// Runs a backlogged sender of 1,000 packets a second for 2 s. Returns its packets and its bursts.
    fn count_packets_and_bursts(batch_time: f64, wakeup_delay: Duration) -> (usize, usize) {
        let mut pacer = Pacer { has_elastic_backlog: true, batch_time, ..Pacer::default() };
        let mut now = Timestamp::ZERO;
        let limits =
            SendLimits { rate: 1.5e6, window: 1e9, max_batch_time: 1.0, ..SendLimits::default() };
        pacer.set_limits(now, limits);
        let (mut packet_count, mut burst_count) = (0, 0);
        while now < Timestamp::ZERO + Duration::from_secs(2) {
            pacer.refill(now);
            while let burst @ 1.. = pacer.get_burst(1500) {
                pacer.record_sent(burst * 1500);
                pacer.record_elastic_turn();
                packet_count += burst;
            }
            burst_count += 1;
            now = pacer.get_send_time() + wakeup_delay;
        }
        (packet_count, burst_count)
    }

    #[test]
    fn batch_time_lengthens_bursts_and_keeps_the_rate() {
        for (batch_time, delay_micros, expected_bursts) in
            [(0.0, 0, 1990..2010), (0.004, 0, 495..505), (0.004, 1000, 395..405)]
        {
            let (packet_count, burst_count) =
                count_packets_and_bursts(batch_time, Duration::from_micros(delay_micros));
            assert!((1990..2010).contains(&packet_count), "{packet_count} packets");
            assert!(expected_bursts.contains(&burst_count), "{burst_count} bursts");
        }
    }
}
