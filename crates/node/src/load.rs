//! The load of a shop's uplinks over time, which its active hub derives from the tunnel's counters
//! and signals. It costs nothing per packet. See `journal/link-load.md`.

use std::time::Duration;

use nestgate_tunnel::Tunnel;
use nestgate_wire::{LinkKind, MAX_PATHS, PathSignal, Timestamp};
use serde::{Deserialize, Serialize};

use crate::talkers::{Talker, merge_talkers};

/// The length of a sample. One in which an uplink is full ends after a fifth of it.
const SAMPLE_DURATION: Duration = Duration::from_secs(300);
/// The most finished samples of one shop that wait for the driver. Beyond it, the oldest is dropped.
const MAX_FINISHED_COUNT: usize = 4;
/// Of the last 16 updates, this many with a queue make a link full, and under the second number end that.
const QUEUED_COUNTS: (u32, u32) = (10, 5);
/// The rates in kbit/s from which the queue budget of bulk applies, and the smaller one beside calls.
/// Below them, jitter would pass for the queue of a few calls.
const QUEUED_RATES_KBIT: (f64, f64) = (200.0, 1000.0);
/// At any rate, a queue of this many seconds shows that other traffic fills the link.
const LONG_QUEUE_DELAY: f32 = 0.1;

/// What a shop's uplinks have carried in one interval. It is the body of a stored
/// [record](nestgate_wire::encode_record), so new fields go last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSample {
    /// The length of the interval.
    pub duration_ms: u32,
    /// In the order of their indexes.
    pub uplinks: Vec<UplinkLoad>,
    /// The largest first. A shop of release 0.2.1 reports none.
    pub talkers: Vec<Talker>,
}

/// The tunnel's traffic on one uplink.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UplinkLoad {
    /// Its index among the shop's uplinks.
    pub index: usize,
    /// Its kind.
    pub kind: LinkKind,
    /// From the shop.
    pub up: DirectedLoad,
    /// Toward the shop.
    pub down: DirectedLoad,
}

/// One direction of an uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectedLoad {
    /// IP bytes.
    pub byte_count: u64,
    /// The highest rate, averaged over about 2 s.
    pub peak_kbit: u32,
    /// The rate when the link was last full, in this interval or an earlier one at this hub.
    pub capacity_kbit: Option<u32>,
    /// For how long the link was full.
    pub full_ms: u32,
    /// From the start of the interval until it was first full.
    pub full_after_ms: u32,
}

/// The counters and the signal of one uplink's path at the hub.
pub(crate) struct PathReading {
    pub(crate) kind: LinkKind,
    /// From the shop, and toward it.
    pub(crate) byte_counts: [u64; 2],
    pub(crate) signal: PathSignal,
    /// See [`TrafficReport::queued_uplinks`](crate::TrafficReport::queued_uplinks).
    pub(crate) is_queued_at_shop: bool,
}

/// Whether `delay` is the queue that senders keep on a full path.
fn is_queue(signal: &PathSignal, delay: f32, rate_kbit: f64) -> bool {
    let limit = match rate_kbit {
        rate if rate >= QUEUED_RATES_KBIT.1 => signal.queue_budget / 2.0,
        rate if rate >= QUEUED_RATES_KBIT.0 => signal.elastic_budget / 2.0,
        _ => LONG_QUEUE_DELAY,
    };
    signal.is_up() && signal.feedback_age < signal.base_rtt + 1.0 && delay >= limit
}

/// Finds the queues on a shop's uplinks, which only their sender measures well.
#[derive(Default)]
pub(crate) struct QueueSampler {
    sampled_at: Timestamp,
    /// One bit for each recent sample with a queue, the latest lowest.
    queued_bits: [u8; MAX_PATHS],
}

impl QueueSampler {
    /// Takes up to five samples a second. Returns the paths that had a queue in six of the last eight,
    /// while `has_backlog` said that more traffic waited for them.
    pub(crate) fn sample_paths(
        &mut self,
        now: Timestamp,
        tunnel: &Tunnel,
        has_backlog: impl Fn(usize) -> bool,
    ) -> [bool; MAX_PATHS] {
        if (now - self.sampled_at).as_millis() >= 200 {
            self.sampled_at = now;
            for (index, bits) in self.queued_bits.iter_mut().enumerate() {
                let is_queued =
                    tunnel.get_path(index).filter(|_| has_backlog(index)).is_some_and(|path| {
                        let (signal, rate_kbit) =
                            (path.get_signal(now), path.get_rates().0 / 125.0);
                        // An idle uplink must cause no report.
                        rate_kbit >= QUEUED_RATES_KBIT.0
                            && is_queue(
                                &signal,
                                signal.queue_delay - signal.jitter_delay,
                                rate_kbit,
                            )
                    });
                *bits = *bits << 1 | u8::from(is_queued);
            }
        }
        self.queued_bits.map(|bits| bits.count_ones() > 5)
    }
}

#[derive(Default)]
pub(crate) struct LoadRecorder {
    /// The start of the current sample, and the last update.
    period: Option<(Timestamp, Timestamp)>,
    uplinks: [Option<(LinkKind, [LinkMeter; 2])>; MAX_PATHS],
    talkers: Vec<Talker>,
    /// Each sample with its end.
    finished: Vec<(Timestamp, LoadSample)>,
}

#[derive(Default)]
struct LinkMeter {
    load: DirectedLoad,
    total_bytes: Option<u64>,
    average_kbit: f64,
    /// One bit for each recent update that found a queue, the latest lowest.
    queued_bits: u16,
    is_full: bool,
    /// The bytes and seconds since the link became full, or since the sample began.
    full_totals: (f64, f64),
}

impl LinkMeter {
    /// `elapsed` is the time since the previous update, and `offset` that since the sample began.
    /// `is_queued_at` takes the rate in kbit/s.
    fn record_reading(
        &mut self,
        total_bytes: u64,
        is_queued_at: impl Fn(f64) -> bool,
        elapsed: Duration,
        offset: Duration,
    ) {
        let previous = self.total_bytes.replace(total_bytes).unwrap_or(total_bytes);
        // A new tunnel restarts the counter.
        let byte_count = total_bytes.checked_sub(previous).unwrap_or(total_bytes);
        let seconds = elapsed.as_secs_f64().max(1e-3);
        let rate_kbit = byte_count as f64 / 125.0 / seconds;
        self.average_kbit += (rate_kbit - self.average_kbit) * (seconds / 2.0).min(1.0);
        self.load.byte_count += byte_count;
        self.load.peak_kbit = self.load.peak_kbit.max(self.average_kbit as u32);
        let is_queued = is_queued_at(rate_kbit);
        self.queued_bits = self.queued_bits << 1 | u16::from(is_queued);
        let was_full = self.is_full;
        self.is_full = self.queued_bits.count_ones()
            >= if was_full { QUEUED_COUNTS.1 } else { QUEUED_COUNTS.0 };
        if !self.is_full {
            self.full_totals = Default::default();
            return;
        }
        // The link has been full since the first of the recent queues, and is so until the last.
        let update_count = match (was_full, is_queued) {
            (false, _) => u16::BITS - self.queued_bits.leading_zeros(),
            (true, true) => 1 + (self.queued_bits >> 1).trailing_zeros(),
            (true, false) => return,
        };
        let duration = (elapsed * update_count).min(offset);
        if self.load.full_ms == 0 {
            self.load.full_after_ms = (offset - duration).as_millis() as u32;
        }
        self.load.full_ms =
            (self.load.full_ms + duration.as_millis() as u32).min(offset.as_millis() as u32);
        self.full_totals = (self.full_totals.0 + byte_count as f64, self.full_totals.1 + seconds);
        self.load.capacity_kbit = Some((self.full_totals.0 / 125.0 / self.full_totals.1) as u32);
    }
}

impl LoadRecorder {
    /// Call this about twice a second, with the reading of each uplink by its index.
    pub(crate) fn record_readings(
        &mut self,
        now: Timestamp,
        readings: [Option<PathReading>; MAX_PATHS],
    ) {
        let (started_at, updated_at) = self.period.unwrap_or((now, now));
        self.period = Some((started_at, now));
        let mut was_full = false;
        for (uplink, reading) in self.uplinks.iter_mut().zip(readings) {
            let Some(PathReading { kind, byte_counts, signal, is_queued_at_shop }) = reading else {
                // A removed uplink stays until the end of the last sample with its traffic.
                uplink.take_if(|(_, meters)| meters.iter().all(|it| it.load.byte_count == 0));
                continue;
            };
            uplink.take_if(|(previous, _)| *previous != kind);
            let (_, meters) = uplink.get_or_insert_with(|| (kind, Default::default()));
            // The return delay is that of one packet, so it counts only if it is long.
            let is_queued_up = |rate_kbit| {
                is_queued_at_shop && rate_kbit >= QUEUED_RATES_KBIT.0
                    || is_queue(&signal, signal.return_queue_delay - signal.jitter, 0.0)
            };
            let is_queued_down = |rate_kbit| {
                // A burst, such as a video frame, has a queue too, but arrives faster than the average.
                let is_burst = f64::from(signal.delivery_rate) / 125.0 > 1.5 * rate_kbit;
                is_queue(
                    &signal,
                    signal.queue_delay - signal.jitter_delay,
                    if is_burst { 0.0 } else { rate_kbit },
                )
            };
            let (elapsed, offset) = (now - updated_at, now - started_at);
            meters[0].record_reading(byte_counts[0], is_queued_up, elapsed, offset);
            meters[1].record_reading(byte_counts[1], is_queued_down, elapsed, offset);
            was_full |= meters.iter().any(|meter| meter.load.full_ms > 0);
        }
        if now - started_at >= SAMPLE_DURATION / if was_full { 5 } else { 1 } {
            self.finish_sample();
            self.period = Some((now, now));
        }
    }

    pub(crate) fn record_talkers(&mut self, talkers: &[Talker]) {
        merge_talkers(&mut self.talkers, talkers);
    }

    /// For each direction of the uplink at `index`: whether it is full, and its capacity.
    pub(crate) fn get_state(&self, index: usize) -> [(bool, Option<u32>); 2] {
        let meters = self.uplinks[index].as_ref().map(|(_, meters)| meters.each_ref());
        meters
            .map(|it| it.map(|meter| (meter.is_full, meter.load.capacity_kbit)))
            .unwrap_or_default()
    }

    pub(crate) fn list_samples(&self) -> impl Iterator<Item = (Timestamp, LoadSample)> {
        self.finished.iter().cloned().chain(self.build_current_sample())
    }

    /// The sample so far, and its end.
    fn build_current_sample(&self) -> Option<(Timestamp, LoadSample)> {
        let (started_at, updated_at) = self.period.filter(|period| period.1 > period.0)?;
        let uplinks = self.uplinks.iter().enumerate().filter_map(|(index, uplink)| {
            let (kind, [up, down]) = uplink.as_ref()?;
            Some(UplinkLoad { index, kind: *kind, up: up.load, down: down.load })
        });
        let duration_ms = (updated_at - started_at).as_millis() as u32;
        let mut talkers = self.talkers.clone();
        talkers.truncate(crate::talkers::TALKER_COUNT);
        Some((updated_at, LoadSample { duration_ms, uplinks: uplinks.collect(), talkers }))
    }

    /// Returns a recorder that has only the samples, for a shop that has left the hub.
    pub(crate) fn into_finished(mut self) -> Self {
        self.finish_sample();
        Self { finished: self.finished, ..Self::default() }
    }

    pub(crate) fn take_finished(&mut self) -> Vec<(Timestamp, LoadSample)> {
        std::mem::take(&mut self.finished)
    }

    fn finish_sample(&mut self) {
        let sample = self.build_current_sample();
        tracing::debug!(?sample, "load sample");
        self.finished.extend(sample);
        self.finished.drain(..self.finished.len().saturating_sub(MAX_FINISHED_COUNT));
        self.talkers = Vec::new();
        for meter in self.uplinks.iter_mut().flatten().flat_map(|(_, meters)| meters) {
            meter.load =
                DirectedLoad { capacity_kbit: meter.load.capacity_kbit, ..Default::default() };
            meter.full_totals = Default::default();
        }
    }
}
