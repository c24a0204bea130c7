//! Separates jitter from queue delay. Times are seconds.
//!
//! On a link that keeps packets in order, a late packet holds up those behind it. The minimum delay
//! in a report therefore rises with the packet rate, although no queue exists. The maximum does not:
//! at any rate it is the jitter's amplitude plus the queue delay. So the filter measures the maximum
//! while the queue is empty, which it is once in each `ProbeRtt` period.

use std::time::Duration;

use nestgate_wire::{PROBE_RTT_PERIOD, Timestamp};

/// The length of each of the three windows. Any two of them cover a `ProbeRtt` period.
const WINDOW_LENGTH: Duration = Duration::from_micros(PROBE_RTT_PERIOD.as_micros() as u64 * 9 / 16);
/// A window also ends when the delivery rate has grown by this factor. The link was then not full,
/// and the earlier windows had too few packets to show the amplitude.
const MAX_WINDOW_GROWTH: f64 = 1.3;
/// The maximum delay is taken over groups of reports that end after this many packets or this time,
/// and averaged over `PEAK_GROUPS` of them.
const MIN_GROUP_PACKETS: f64 = 36.0;
const MAX_GROUP_TIME: f64 = 0.06;
const PEAK_GROUPS: f64 = 2.0;
/// The number of reports in the average of the minimum delay: those of the 200 ms after a pause.
const FLOOR_REPORTS: f64 = 6.0;
/// With one packet per report, uniform jitter reaches this many times the lowest such average.
const MAX_FLOOR_FACTOR: f64 = 4.0;
/// One retransmission of an LTE radio (8 ms) and its grant explain this amplitude. With more, the
/// minimum delays of consecutive reports are correlated, and their lowest average is too low a bound.
const MAX_RETRANSMISSION_JITTER: f64 = 0.012;
/// The number of reports in the average of the bound.
const BOUND_REPORTS: f64 = 12.0;
/// The maxima of this many first reports do not count. The base delay is then still too high, so
/// their bias is too low, and the lowest would make jitter pass for a queue in three windows.
const INITIAL_REPORTS: f64 = 24.0;
/// The maximum of n delays, and more so its lowest average, is under the amplitude. The factor
/// `1 + PEAK_BIAS_PACKETS / n` makes up for that, and does the same for the greatest rise.
const PEAK_BIAS_PACKETS: f64 = 2.3;
/// A rise of up to this many serialization times can come from the sender's own burst.
const BURST_RISE_PACKETS: f64 = 1.5;
/// The rises of a growing queue are no jitter. Jitter raises the delay in this many consecutive
/// reports once in 120 times.
const GROWING_QUEUE_REPORTS: u64 = 4;
/// Between packets that are further apart than this, the rises come mostly from a shared queue.
const MAX_PACKET_SPACING: f64 = 0.2;

/// The delays of one report. `min_delay` and `max_delay` are relative to `base_delay`.
pub(super) struct DelaySample {
    /// The forward delay with an empty queue, which includes the clock offset.
    pub(super) base_delay: f64,
    pub(super) min_delay: f64,
    pub(super) max_delay: f64,
    /// The greatest rise of the delay from one packet to the next.
    pub(super) max_rise: f64,
    pub(super) serialization_time: f64,
    pub(super) packet_count: f64,
    pub(super) interval: f64,
    /// The recent delivery rate, in bytes per second.
    pub(super) average_rate: f64,
}

/// Consecutive reports. `max_delay` includes the base delay.
struct PacketGroup {
    started_at: Timestamp,
    packet_count: f64,
    max_delay: f64,
}

#[derive(Default)]
pub(super) struct JitterFilter {
    report_count: f64,
    /// The minimum delay of the previous report, and the consecutive reports in which it has risen.
    previous_delay: f64,
    rising_report_count: u64,
    group: Option<PacketGroup>,
    /// The average maximum delay. It includes the base delay, whose estimate jitter can move.
    average_peak: Option<f64>,
    /// The greatest amplitude that the rises between packets allow. A standing queue has no such
    /// rises, so it never passes for jitter.
    amplitude_bound: f64,
    /// The minimum of `average_peak` in the present window and in the two before it.
    min_peaks: [Option<f64>; 3],
    /// The average minimum delay, which includes the base delay, and its minimum in each window.
    average_floor: Option<f64>,
    min_floors: [Option<f64>; 3],
    window_started_at: Timestamp,
    /// The delivery rate for which the present window holds.
    window_rate: f64,
    amplitude: f64,
    jitter_delay: f64,
}

impl JitterFilter {
    /// The greatest delay that packets usually have with an empty queue.
    pub(super) fn get_amplitude(&self) -> f64 {
        self.amplitude
    }

    /// The part of the latest report's minimum delay that jitter explains.
    pub(super) fn get_jitter_delay(&self) -> f64 {
        self.jitter_delay
    }

    /// Records that the route has become longer by `rise`.
    pub(super) fn raise_base_delay(&mut self, rise: f64) {
        self.min_peaks = self.min_peaks.map(|peak| peak.map(|peak| peak + rise));
        self.min_floors = self.min_floors.map(|floor| floor.map(|floor| floor + rise));
        self.jitter_delay = 0.0;
    }

    pub(super) fn record_sample(&mut self, now: Timestamp, sample: &DelaySample) {
        let DelaySample { base_delay, min_delay, max_delay, .. } = *sample;
        self.report_count += 1.0;
        let previous_delay = std::mem::replace(&mut self.previous_delay, base_delay + min_delay);
        self.rising_report_count =
            if base_delay + min_delay > previous_delay { self.rising_report_count + 1 } else { 0 };
        let is_queue_growing = self.rising_report_count >= GROWING_QUEUE_REPORTS;
        let max_bound = if is_queue_growing { self.amplitude_bound } else { f64::MAX };
        self.amplitude_bound += (compute_amplitude_bound(sample).min(max_bound)
            - self.amplitude_bound)
            / BOUND_REPORTS.min(self.report_count);
        self.update_peak(now, sample);
        let empty_peak = self.min_peaks.into_iter().flatten().fold(f64::MAX, f64::min);
        self.amplitude = (empty_peak - base_delay).min(self.amplitude_bound).max(0.0);

        // Where late packets are rare, a report without one has a narrow spread that would hide a
        // queue, and a report with one has a spread above the amplitude. The floor bounds both errors.
        let floor = self.update_floor(sample).min(self.amplitude);
        // A slow sender's floor is mostly a shared queue that the pause has not drained.
        let certain_floor = floor * (sample.packet_count / MIN_GROUP_PACKETS).min(1.0);
        self.jitter_delay = (self.amplitude - (max_delay - min_delay))
            .clamp(
                certain_floor,
                MAX_FLOOR_FACTOR * floor.max(self.amplitude - MAX_RETRANSMISSION_JITTER),
            )
            .min(min_delay);
    }

    /// Returns the minimum delay that reports have with an empty queue.
    fn update_floor(&mut self, sample: &DelaySample) -> f64 {
        let floor = sample.base_delay + sample.min_delay;
        let average_floor = self.average_floor.get_or_insert(floor);
        *average_floor += (floor - *average_floor) / FLOOR_REPORTS;
        self.min_floors[0] = Some(self.min_floors[0].unwrap_or(f64::MAX).min(*average_floor));
        let empty_floor = self.min_floors.into_iter().flatten().fold(f64::MAX, f64::min);
        (empty_floor - sample.base_delay).max(0.0)
    }

    fn update_peak(&mut self, now: Timestamp, sample: &DelaySample) {
        let group = self.group.get_or_insert(PacketGroup {
            started_at: now,
            packet_count: 0.0,
            max_delay: f64::MIN,
        });
        group.packet_count += sample.packet_count;
        group.max_delay = group.max_delay.max(sample.base_delay + sample.max_delay);
        let Some(group) = self.group.take_if(|group| {
            group.packet_count >= MIN_GROUP_PACKETS
                || (now - group.started_at).as_secs_f64() > MAX_GROUP_TIME
        }) else {
            return;
        };
        // A path that has always been busy has not shown its base delay, which hides up to half of
        // the amplitude. The rises between many packets do not depend on the base delay.
        let has_many_packets = group.packet_count >= MIN_GROUP_PACKETS;
        let min_amplitude = if has_many_packets { self.amplitude_bound } else { 0.0 };
        let amplitude = (group.max_delay - sample.base_delay).max(min_amplitude);
        let bias = amplitude * PEAK_BIAS_PACKETS / group.packet_count;
        let peak = group.max_delay + bias;
        let average_peak =
            self.average_peak.map_or(peak, |average| average + (peak - average) / PEAK_GROUPS);
        self.average_peak = Some(average_peak);
        let window_count = (now - self.window_started_at).div_duration_f64(WINDOW_LENGTH) as usize;
        let has_rate_grown = sample.average_rate > MAX_WINDOW_GROWTH * self.window_rate;
        for _ in 0..window_count.clamp(usize::from(has_rate_grown), self.min_peaks.len()) {
            self.window_rate = sample.average_rate.max(self.window_rate / MAX_WINDOW_GROWTH);
            self.min_peaks = [None, self.min_peaks[0], self.min_peaks[1]];
            self.min_floors = [None, self.min_floors[0], self.min_floors[1]];
            self.window_started_at = now;
        }
        if self.report_count > INITIAL_REPORTS {
            self.min_peaks[0] = Some(self.min_peaks[0].unwrap_or(f64::MAX).min(average_peak));
        }
    }
}

/// With amplitude `a` and packet spacing `s`, in-order delivery leaves rises of about `a` while
/// `s > a`, and of about `sqrt(3 a s)` at higher rates. This inverts both, with a margin.
fn compute_amplitude_bound(sample: &DelaySample) -> f64 {
    let DelaySample { max_rise, packet_count, .. } = *sample;
    let spacing = sample.interval.max(1e-6) / packet_count;
    if max_rise < BURST_RISE_PACKETS * sample.serialization_time
        || spacing - max_rise.min(MAX_PACKET_SPACING) > MAX_PACKET_SPACING
    {
        return 0.0;
    }
    let bias = 1.0 + PEAK_BIAS_PACKETS / packet_count;
    (max_rise * bias + max_rise * max_rise / (2.0 * spacing)).min(2.0 * bias * sample.max_delay)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::estimator::Estimator;
    use crate::receiver::FeedbackCollector;

    /// Sends 2,500 packets per second for 20 s over a link that keeps them in order. From
    /// `queue_start` on, the link has a queue of 8 ms. Returns the mean standing delay of the last
    /// 40 reports.
    fn measure_standing_delay(amplitude: f64, queue_start: f64) -> f64 {
        let mut rng = StdRng::seed_from_u64(1);
        let mut collector = FeedbackCollector::default();
        let mut estimator = Estimator::default();
        let mut arrival = Timestamp::ZERO;
        let mut delays = Vec::new();
        for sequence in 1..50_000 {
            let sent_at = Timestamp::ZERO + Duration::from_micros(400) * sequence;
            let queue_delay = if sent_at.as_secs_f64() > queue_start { 0.008 } else { 0.0 };
            let delay = 0.03 + queue_delay + amplitude * rng.random::<f64>();
            arrival = arrival.max(sent_at + Duration::from_secs_f64(delay));
            collector.record_packet(
                arrival,
                Some(sequence),
                (arrival - sent_at).as_micros() as u32,
                1400,
            );
            collector.record_frame(arrival, 1400);
            if arrival >= collector.get_deadline() {
                estimator.handle_feedback(arrival, collector.take_feedback(arrival, 0), 30_000);
                delays.push(estimator.get_standing_delay());
            }
        }
        delays.iter().rev().take(40).sum::<f64>() / 40.0
    }

    #[test]
    fn jitter_is_no_queue_and_hides_none() {
        for amplitude in [0.005, 0.02, 0.04] {
            let [empty, queued] =
                [f64::MAX, 18.8].map(|start| measure_standing_delay(amplitude, start));
            assert!(empty < 0.001, "amplitude {amplitude}: {empty}");
            assert!((queued - 0.008).abs() < 0.002, "amplitude {amplitude}: {queued}");
        }
    }

    #[test]
    fn queue_that_never_drains_is_no_jitter() {
        assert!(measure_standing_delay(0.0, 1.0) > 0.0079);
    }
}
