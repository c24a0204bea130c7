//! Sheds bulk, and then video, when a hub, a connector or the leg between them is full.
//!
//! Such a bottleneck is common to all uplinks of a shop, so a queue on one path is the wrong signal
//! for it: senders would try their other paths. Instead, each end of a leg limits every session
//! whose packets it sends into that leg. `journal/overload.md` has the measurements behind the
//! constants. Rates are bytes per second, and delays are seconds.

mod onset_filter;
mod pause_filter;
mod policer;
mod queue_filter;
mod saturation_backoff;
mod sender_rates;

use std::num::NonZero;
use std::time::Duration;

use nestgate_tunnel::{Path, SATURATION_NOTICE_INTERVAL};
use nestgate_wire::{Class, DropCause, PacketCounts, PathSignal, RateLimits, Timestamp};

use self::onset_filter::OnsetFilter;
use self::pause_filter::PauseFilter;
use self::policer::PolicerDetector;
use self::queue_filter::QueueFilter;
use self::saturation_backoff::SaturationBackoff;
use self::sender_rates::SenderRates;
use crate::ReceivedPacket;
use crate::input_wait::{INTERVAL as UPDATE_INTERVAL, InputWait};
use crate::message::{Bottleneck, Message};

/// The standing delay at a limit of `REFERENCE_RATE`. It falls by `TARGET_SLOPE` for each factor e
/// of the limit, so the legs and directions that share a core converge to equal limits, as in Swift
/// (Kumar et al., 2020).
const TARGET_DELAY: f64 = 0.0045;
const TARGET_SLOPE: f64 = 0.001;
const REFERENCE_RATE: f64 = 1e6;
const MIN_TARGET_DELAY: f64 = 0.003;
const MAX_TARGET_DELAY: f64 = 0.007;
/// A leg's delay is the least of an interval. Under a limit, its mean queue, in which voice waits
/// too, is about this multiple of that.
const LIMITED_LEG_WEIGHT: f64 = 2.0;
/// A new limit leaves room to drain the queue in this time, which is about the feedback delay.
const DRAIN_TIME: f64 = 0.05;
/// Bulk, and video under a limit, are dropped while a leg's queue exceeds this. Limits need a round
/// trip to the shops, in which a sudden overload would fill any buffer.
const DROP_DELAY: f64 = MAX_TARGET_DELAY;
/// A short buffer overflows before its queue reaches the target, so a leg's losses count like drops.
/// They do so only beside a delay of this much above the jitter, and above this fraction of an interval.
const MIN_OVERFLOW_DELAY: f64 = 0.00025;
const MAX_RANDOM_LOSS: f64 = 0.01;
/// A policer drops voice like bulk and shows no queue, so its losses count this many times.
const POLICER_LOSS_WEIGHT: f64 = 8.0;
/// The fraction of a worker's input wait that counts as delay. Voice does not wait there, so that
/// queue may be twice as long, which keeps the worker busy while the limits swing.
const WORKER_WEIGHT: f64 = 0.5;
/// The bulk bytes of each interval that are never dropped, so that a stale delay stops no stream.
const EXEMPT_BYTE_COUNT: usize = 16_384;
/// Nor are packets up to this length, such as DNS. Nobody repeats those, and they free little capacity.
const MAX_EXEMPT_LENGTH: usize = 640;
/// The fraction of video's mean rate that is never dropped, likewise. A fixed number of bytes would
/// exceed a slow leg.
const EXEMPT_VIDEO_FRACTION: f64 = 0.5;
/// Nor are the packets of a session below this fraction of a full share. Nobody repeats a real-time
/// datagram, so those have the second fraction.
const EXEMPT_SHARE_FRACTION: f64 = 0.25;
const EXEMPT_REALTIME_SHARE_FRACTION: f64 = 0.8;
/// Below this delay there is capacity to spare, and a worker does not report its own.
const IDLE_DELAY: f64 = 0.002;
/// A delay this far below the target also counts as idle, so that jitter does not hold a low limit.
const IDLE_MARGIN: f64 = 0.0025;
/// The gains of a PI controller on the logarithm of the limit, in 1/s and 1/s^2. For a feedback delay
/// T of 40 ms they are 1/(2 T) and a quarter of that per T.
const PROPORTIONAL_GAIN: f64 = 12.5;
const INTEGRAL_GAIN: f64 = 78.0;
/// The most excess delay that the integral takes: half of T. The long queue of an onset would
/// otherwise wind the limit down to a tenth of the capacity.
const MAX_INTEGRATED_DELAY: f64 = 0.02;
/// A class with 1/n of the load must change n times as much for the same effect, up to this n.
const MAX_GAIN_FACTOR: f64 = 6.0;
/// Scales the gains of video. With the full ones, its limit oscillates by a factor of two.
const VIDEO_GAIN_FACTOR: f64 = 0.5;
/// After `GROWTH_ONSET_COUNT` consecutive idle updates, each raises the limit by this much more than
/// the last, up to `MAX_GROWTH`.
const GROWTH_STEP: f64 = 0.002;
const GROWTH_ONSET_COUNT: u32 = 25;
const MAX_GROWTH: f64 = 0.1;
/// The targets of high limits hardly differ. So where a worker is full, and a leg's mean sender of bulk
/// in the other direction has over `MAX_DIRECTION_RATIO` times the limit and `REFERENCE_RATE`, each
/// update raises the limit by this much per factor e of that excess.
const DIRECTION_GROWTH: f64 = 0.02;
const MAX_DIRECTION_RATIO: f64 = 2.0;
/// A class that is further than this fraction below its rate at saturation grows in proportion.
const RATE_NOISE: f64 = 0.1;
/// No session stalls: these are 64 and 256 kbit/s.
const MIN_BULK_RATE: f64 = 8e3;
const MIN_VIDEO_RATE: f64 = 32e3;
/// A [`SaturationBackoff`] leaves each class one packet per second.
const MIN_BACKOFF_RATE: f64 = 1500.0;
/// A limit stays below this multiple of its class's whole rate, so that it binds again soon.
const MAX_HEADROOM: f64 = 2.0;
/// Above this multiple, a limit slows no sender.
const MAX_BINDING_HEADROOM: f64 = 1.5;
/// The consecutive updates above the target after which bulk is limited; after which video is too,
/// with bulk at its minimum; and after which the delay counts as baseline, with both at theirs.
const BULK_ONSET_COUNT: u32 = 2;
const VIDEO_ONSET_COUNT: u32 = 10;
const BASELINE_DELAY_COUNT: u32 = 50;
/// For this many updates after a video limit, which is 10 s, video is dropped and limited without
/// `VIDEO_ONSET_COUNT`. Its senders have a backlog, and would fill the leg's buffer in that time.
const VIDEO_RECURRENCE_COUNT: u32 = 500;
/// The far worker's report lasts as long as the wait that it names, up to this.
const MAX_PEER_DELAY_LIFETIME: Duration = Duration::from_millis(500);
/// A limit ends after this many consecutive idle updates.
const RELEASE_COUNT: u32 = 50;
/// A worker whose whole traffic is below these rates cannot be the cause of its own delay, or of a
/// leg's. They are 32 Mbit/s, a tenth of what a core forwards in voice packets, and 4 Mbit/s.
const MIN_WORKER_CAPACITY: f64 = 4e6;
const MIN_LEG_CAPACITY: f64 = 5e5;
/// A worker is saturated from the first delay, at which senders repeat their packets, and soon after
/// that from the second. Both limits then stay at their minimum (`journal/slow-connectors.md`).
const SATURATION_DELAY: f64 = 0.2;
const RECURRING_SATURATION_DELAY: f64 = 0.05;
/// A hub tells its shops that it is saturated for this long after it has dropped a stale packet.
/// They need that time to repair their sessions, before they may ping at the full rate again.
const SATURATION_HOLD: Duration = Duration::from_secs(3);

/// The wait of a worker's video and bulk for CPU time, and its traffic.
#[derive(Default)]
pub(crate) struct WorkerDelay {
    input_wait: InputWait,
    /// The worker's traffic in both directions: the bytes of this interval, and the moving average.
    byte_count: usize,
    rate: f64,
    /// A worker with a lasting backlog is full at any rate, as on a host that withholds its CPU time.
    backlog: OnsetFilter,
    /// The sum of the worker's pauses in this interval.
    pause: Duration,
    /// The end of `SATURATION_HOLD`, and the earliest time of the next notice.
    saturated_until: Timestamp,
    next_notice_at: Timestamp,
}

/// The measurements of one update interval that all legs of a worker share.
#[derive(Clone, Copy)]
pub(crate) struct WorkerSample {
    interval: f64,
    /// The standing wait times `WORKER_WEIGHT`.
    delay: Duration,
    rate: f64,
    pause: Duration,
}

impl WorkerDelay {
    /// See [`InputWait::admit_packet`].
    pub(crate) fn admit_packet(
        &mut self,
        now: Timestamp,
        packet: &ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        self.record_bytes(packet.bytes.len());
        let admission = self.input_wait.admit_packet(now, packet);
        admission.inspect_err(|_| self.saturated_until = now + SATURATION_HOLD)
    }

    /// Returns whether a hub must now tell its shops that it drops stale packets.
    pub(crate) fn poll_saturation_notice(&mut self, now: Timestamp) -> bool {
        let is_due = (self.next_notice_at..self.saturated_until).contains(&now);
        if is_due {
            self.next_notice_at = now + SATURATION_NOTICE_INTERVAL;
        }
        is_due
    }

    pub(crate) fn record_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
    }

    pub(crate) fn record_pause(&mut self, duration: Duration) {
        self.pause += duration;
    }

    /// Ends the interval if it is over.
    pub(crate) fn poll_sample(&mut self, now: Timestamp) -> Option<WorkerSample> {
        let interval = self.input_wait.poll_interval(now)?.as_secs_f64();
        update_rate(&mut self.rate, &mut self.byte_count, interval);
        let delay = self.input_wait.get_standing_wait().mul_f64(WORKER_WEIGHT);
        let has_backlog = delay.as_secs_f64() > TARGET_DELAY;
        let is_loaded =
            self.backlog.record_sample(now, has_backlog) || self.rate > MIN_WORKER_CAPACITY;
        let delay = if is_loaded { delay } else { Duration::ZERO };
        Some(WorkerSample {
            interval,
            delay,
            rate: self.rate,
            pause: std::mem::take(&mut self.pause),
        })
    }
}

/// The limits of the traffic that one worker sends into one leg.
#[derive(Default)]
pub(crate) struct LegLimiter {
    video: ClassLimit,
    bulk: ClassLimit,
    /// The bulk that comes from the leg. The far worker has its limit.
    incoming_bulk: ClassLimit,
    /// Whether only a worker has a queue, which both directions share.
    is_queue_shared: bool,
    /// The far worker's latest [`Message::InputDelay`], and when it expires.
    peer_delay: Duration,
    peer_delay_expires_at: Timestamp,
    has_peer_backlog: bool,
    /// The part of the delay that shedding did not remove.
    baseline_delay: f64,
    previous_delay: f64,
    /// Whether the previous update sent the far worker a delay above `IDLE_DELAY`.
    has_reported_delay: bool,
    saturation: OnsetFilter,
    backoff: SaturationBackoff,
    /// What remains of `VIDEO_RECURRENCE_COUNT`.
    video_recurrence_count: u32,
    /// The least queue delay that a packet of this interval found on the leg.
    min_path_delay: Option<f64>,
    queue_filter: QueueFilter,
    pause_filter: PauseFilter,
    /// The packets in this interval's reports, and those of them that a full buffer has lost.
    reported_count: u32,
    overflow_count: u32,
    policer: PolicerDetector,
    congested_count: u32,
    idle_count: u32,
    /// The moving averages of the own, the leg's and the far worker's delay.
    mean_delays: [f64; 3],
}

#[derive(Default)]
struct ClassLimit {
    limit: Option<f64>,
    /// The bytes of this interval, and a bit for each of its senders.
    byte_count: usize,
    senders: Vec<u64>,
    /// Measured only while the class can be dropped for longer than an onset.
    sender_rates: SenderRates,
    /// The part of `byte_count` that was dropped.
    dropped_byte_count: usize,
    /// The moving averages of the whole rate and of the number of senders.
    rate: f64,
    sender_count: f64,
    /// The moving average of `rate` while there was a queue.
    full_rate: f64,
}

impl LegLimiter {
    /// Counts a packet of the session with the small index `sender`. Returns whether it is that
    /// session's first one of an elastic `class` in this interval.
    pub(crate) fn record_packet(&mut self, sender: usize, class: Class, length: usize) -> bool {
        let is_shedding = self.bulk.limit.is_some() || self.video_recurrence_count > 0;
        let class = match class {
            Class::Payment | Class::Voice => return false,
            Class::Video => &mut self.video,
            Class::Bulk => &mut self.bulk,
        };
        if is_shedding {
            class.sender_rates.record_packet(sender, length);
        }
        class.record_packet(sender, length)
    }

    /// Like [`record_packet`](Self::record_packet), for a packet that has come from the leg.
    pub(crate) fn record_incoming_packet(&mut self, sender: usize, class: Class, length: usize) {
        if class == Class::Bulk {
            self.incoming_bulk.record_packet(sender, length);
        }
    }

    /// Takes a report on the leg.
    pub(crate) fn record_signal(&mut self, signal: &PathSignal) {
        self.queue_filter.record_signal(signal);
        let PacketCounts { sent, lost } = signal.sample_packets;
        self.reported_count += u32::from(sent);
        // A policer has no queue. Such loss is that of the leg's buffer, or of the far worker's socket.
        let peak_delay = f64::from(signal.peak_queue_delay - signal.jitter);
        if !self.has_peer_backlog && peak_delay < TARGET_DELAY {
            self.policer.record_packets(signal.sample_packets);
        }
        if self.policer.is_loss_congestion() || peak_delay > MIN_OVERFLOW_DELAY {
            self.overflow_count += u32::from(lost);
        }
    }

    /// Refuses a packet of `length` bytes while the leg's queue would delay voice: bulk always, and
    /// video if shedding bulk is not enough. It follows [`record_packet`](Self::record_packet).
    pub(crate) fn admit_packet(
        &mut self,
        sender: usize,
        class: Class,
        is_realtime: bool,
        length: usize,
    ) -> Result<(), DropCause> {
        let delay = self.queue_filter.get_queue_delay();
        self.min_path_delay =
            Some(self.min_path_delay.map_or(delay, |min_delay| min_delay.min(delay)));
        let can_drop_video = self.video.limit.is_some()
            || (self.video_recurrence_count > 0 && self.video.rate > self.bulk.rate);
        let (class, exempt_byte_count) = match class {
            Class::Bulk => (&mut self.bulk, EXEMPT_BYTE_COUNT),
            Class::Video if can_drop_video => {
                let mean_byte_count = self.video.rate * UPDATE_INTERVAL.as_secs_f64();
                (&mut self.video, (EXEMPT_VIDEO_FRACTION * mean_byte_count) as usize)
            }
            Class::Payment | Class::Voice | Class::Video => return Ok(()),
        };
        // The packet's own bytes do not count: at the minimum rate they exceed `exempt_byte_count`.
        let is_exempt =
            class.byte_count <= exempt_byte_count + length || length <= MAX_EXEMPT_LENGTH;
        let fraction =
            if is_realtime { EXEMPT_REALTIME_SHARE_FRACTION } else { EXEMPT_SHARE_FRACTION };
        if !is_exempt
            && delay > DROP_DELAY + self.baseline_delay + self.pause_filter.get_explained_delay()
            && !class.sender_rates.is_below_share(sender, fraction, class.limit)
        {
            class.dropped_byte_count += length;
            self.queue_filter.record_shedding();
            return Err(DropCause::QueueFull);
        }
        Ok(())
    }

    pub(crate) fn set_peer_delay(&mut self, now: Timestamp, delay_micros: u32) {
        self.peer_delay = Duration::from_micros(delay_micros.into());
        // The next message can be late by a turn or a pause of the far worker, whose queue remains.
        let wait = self.peer_delay.div_f64(WORKER_WEIGHT);
        self.peer_delay_expires_at = now + wait.clamp(UPDATE_INTERVAL * 2, MAX_PEER_DELAY_LIFETIME);
    }

    /// Returns `None` while nothing is limited.
    pub(crate) fn get_limits(&self) -> Option<RateLimits> {
        let to_integer = |limit: f64| NonZero::new(limit as u32);
        Some(RateLimits {
            video: self.video.limit.and_then(to_integer),
            bulk: to_integer(self.bulk.limit?),
        })
    }

    /// Returns the cause of the limits at a hub.
    pub(crate) fn get_bottleneck(&self) -> Option<Bottleneck> {
        self.bulk.limit?;
        let delays = [Bottleneck::Hub, Bottleneck::Leg, Bottleneck::Connector]
            .into_iter()
            .zip(self.mean_delays);
        delays.max_by(|first, second| first.1.total_cmp(&second.1)).map(|(cause, _)| cause)
    }

    /// Ends an interval, and tells the far worker the own delay.
    pub(crate) fn update(
        &mut self,
        now: Timestamp,
        sample: WorkerSample,
        path: &mut Path,
        is_used: bool,
    ) {
        let has_delay = is_used && sample.delay.as_secs_f64() > IDLE_DELAY;
        let had_delay = std::mem::replace(&mut self.has_reported_delay, has_delay);
        if (has_delay || had_delay) && path.is_up() {
            Message::InputDelay { micros: sample.delay.as_micros() as u32 }.send_on(path);
        }
        if path.is_suspect() {
            self.min_path_delay = Some(0.0);
        }
        if self.policer.end_interval(sample.interval, self.video.rate + self.bulk.rate) {
            tracing::warn!(
                peer = %path.get_address().remote,
                "a policer drops the excess packets of a leg; limiting bulk and video"
            );
        }
        let silence = if path.is_up() { path.get_overdue_duration(now) } else { Duration::ZERO };
        self.end_interval(now, WorkerSample { pause: sample.pause.max(silence), ..sample });
    }

    fn end_interval(&mut self, now: Timestamp, sample: WorkerSample) {
        let own_delay = sample.delay.as_secs_f64();
        let peer_delay =
            if now < self.peer_delay_expires_at { self.peer_delay.as_secs_f64() } else { 0.0 };
        self.has_peer_backlog = peer_delay > IDLE_DELAY;
        // At low rates some intervals have no packet. They neither end a delay nor start a limit.
        let max_idle_delay = self.bulk.limit.map_or(self.baseline_delay, |_| f64::INFINITY);
        let idle_delay = self.queue_filter.get_queue_delay().min(max_idle_delay);
        let leg_delay = self.min_path_delay.take().unwrap_or(idle_delay);
        // A video limit can itself keep the rate this low, while the leg's queue drains.
        if sample.rate < MIN_LEG_CAPACITY
            && self.video_recurrence_count == 0
            && !self.policer.is_policed()
        {
            self.baseline_delay = leg_delay;
            self.overflow_count = 0;
        }
        if self.bulk.is_binding() || self.video.is_binding() {
            self.queue_filter.record_shedding();
        }
        let leg_weight = if self.bulk.limit.is_some() { LIMITED_LEG_WEIGHT } else { 1.0 };
        let leg_delay = leg_delay + (leg_weight - 1.0) * (leg_delay - self.baseline_delay).max(0.0);
        let delays = [own_delay, leg_delay, peer_delay];
        let worker_delay = own_delay.max(peer_delay);
        self.incoming_bulk.end_interval(sample.interval);
        self.is_queue_shared = leg_delay - self.baseline_delay < worker_delay.max(IDLE_DELAY);
        let excess_delay = worker_delay.max(leg_delay) - self.baseline_delay;
        let has_backlog = excess_delay > IDLE_DELAY;
        self.pause_filter.record_interval(sample.interval, sample.pause.as_secs_f64(), has_backlog);
        // The limits neither fall nor rise while the backlog of a pause drains.
        if has_backlog && excess_delay < self.pause_filter.get_explained_delay() {
            self.video.end_interval(sample.interval);
            self.bulk.end_interval(sample.interval);
            return;
        }
        for (mean, delay) in self.mean_delays.iter_mut().zip(delays) {
            *mean += (delay - *mean) / 32.0;
        }
        self.update_limits(sample.interval, worker_delay.max(leg_delay));
        let is_recurring = self.saturation.is_recurring(now);
        let max_delay = if is_recurring { RECURRING_SATURATION_DELAY } else { SATURATION_DELAY };
        let is_saturated = self.saturation.record_sample(now, worker_delay >= max_delay);
        if is_saturated {
            self.backoff.record_saturation(sample.interval, worker_delay >= SATURATION_DELAY);
        } else {
            self.backoff.record_recovery(sample.interval);
        }
        match self.backoff.get_factor().or(is_saturated.then_some(1.0)) {
            Some(factor @ ..=1.0) => self.set_minimum_limits(factor),
            Some(factor) => {
                let limit = self.video.limit.unwrap_or(f64::INFINITY);
                self.video.limit = Some(limit.min(factor * MIN_VIDEO_RATE));
                self.bulk.limit = Some(MIN_BULK_RATE);
            }
            None => {}
        }
        tracing::trace!(
            ?delays,
            self.bulk.rate,
            self.bulk.limit,
            self.video.limit,
            "updated the rate limits"
        );
    }

    /// Overrides the controller, which would raise a limit whenever a long queue shrinks, or accept
    /// that queue as baseline.
    fn set_minimum_limits(&mut self, factor: f64) {
        for (class, min_rate) in
            [(&mut self.video, MIN_VIDEO_RATE), (&mut self.bulk, MIN_BULK_RATE)]
        {
            class.limit = Some((factor * min_rate).max(MIN_BACKOFF_RATE));
            class.full_rate = class.rate;
        }
        self.baseline_delay = 0.0;
        self.congested_count = 0;
    }

    /// Returns the fraction of this interval's reported packets that the leg's buffer lost.
    fn take_overflow_fraction(&mut self) -> f64 {
        let fraction = f64::from(std::mem::take(&mut self.overflow_count))
            / f64::from(std::mem::take(&mut self.reported_count).max(1));
        if self.policer.is_loss_congestion() {
            return (POLICER_LOSS_WEIGHT * fraction).min(1.0);
        }
        if fraction > MAX_RANDOM_LOSS { fraction.min(1.0) } else { 0.0 }
    }

    fn update_limits(&mut self, interval: f64, delay: f64) {
        // Dropped bytes count like the queue that they would have built.
        let overflow_fraction = self.take_overflow_fraction();
        let dropped_time = interval
            * (self.bulk.take_dropped_fraction()
                + self.video.take_dropped_fraction()
                + overflow_fraction);
        self.video.end_interval(interval);
        self.bulk.end_interval(interval);
        // A peak of the noise estimate lowers `delay` too, and must not lower the baseline for good.
        self.baseline_delay = self.baseline_delay.min(delay.max(self.queue_filter.get_raw_delay()));
        let delay = (delay - self.baseline_delay).max(0.0);
        let rise = delay - std::mem::replace(&mut self.previous_delay, delay) + dropped_time;
        let target = self.bulk.limit.map_or(TARGET_DELAY, |limit| {
            (TARGET_DELAY - TARGET_SLOPE * (limit / REFERENCE_RATE).ln())
                .clamp(MIN_TARGET_DELAY, MAX_TARGET_DELAY)
        });
        let idle_delay = (target - IDLE_MARGIN).max(IDLE_DELAY);
        let is_idle = delay < idle_delay && overflow_fraction == 0.0 && !self.policer.is_policed();
        self.idle_count = if is_idle { self.idle_count.saturating_add(1) } else { 0 };

        let total_rate = self.video.rate + self.bulk.rate;
        let is_video_limited = self.video.limit.is_some();
        self.video_recurrence_count = if is_video_limited {
            VIDEO_RECURRENCE_COUNT
        } else {
            self.video_recurrence_count.saturating_sub(1)
        };
        let video_onset_count = if self.video_recurrence_count > 0 { 1 } else { VIDEO_ONSET_COUNT };
        let (class, min_rate) = if is_video_limited {
            (&mut self.video, MIN_VIDEO_RATE)
        } else {
            (&mut self.bulk, MIN_BULK_RATE)
        };
        let can_shed = class.limit.is_some_and(|limit| limit > min_rate);
        // Dropping empties the queue every few intervals, which must not postpone the limit.
        let is_congested = delay > target
            || (dropped_time > 0.0 && (class.limit.is_none() || self.policer.is_loss_congestion()));
        self.congested_count = if is_congested && !can_shed { self.congested_count + 1 } else { 0 };
        let Some(limit) = &mut class.limit else {
            if self.congested_count >= BULK_ONSET_COUNT {
                self.congested_count = 0;
                self.bulk
                    .start_limit(rise / interval + (delay - target) / DRAIN_TIME, MIN_BULK_RATE);
            }
            return;
        };
        let growth = (GROWTH_STEP * f64::from(self.idle_count.saturating_sub(GROWTH_ONSET_COUNT)))
            .min(MAX_GROWTH);
        if self.idle_count == 0 {
            class.full_rate += (class.rate - class.full_rate) / 8.0;
        }
        let unused_fraction = 1.0 - class.rate / class.full_rate.max(min_rate);
        let growth = if self.idle_count > 0 {
            growth.max(MAX_GROWTH * (unused_fraction - RATE_NOISE))
        } else {
            0.0
        };
        let direction_excess =
            self.incoming_bulk.get_mean_rate() / (MAX_DIRECTION_RATIO * limit.max(REFERENCE_RATE));
        let is_leg_free = self.is_queue_shared && dropped_time == 0.0 && !self.policer.is_policed();
        let growth = if is_leg_free && !is_video_limited {
            growth.max(DIRECTION_GROWTH * direction_excess.ln())
        } else {
            growth
        };
        let gain = (total_rate / class.rate.max(min_rate)).clamp(1.0, MAX_GAIN_FACTOR);
        let gain = if is_video_limited { VIDEO_GAIN_FACTOR * gain } else { gain };
        let change = growth
            - gain
                * (PROPORTIONAL_GAIN * rise
                    + INTEGRAL_GAIN * (delay - target).min(MAX_INTEGRATED_DELAY) * interval);
        let max_limit = MAX_HEADROOM * class.rate.max(min_rate);
        *limit = (*limit * change.clamp(-0.5, 0.5).exp()).clamp(min_rate, max_limit);
        if self.idle_count >= RELEASE_COUNT || (is_video_limited && *limit == max_limit) {
            class.limit = None;
            self.idle_count = 0;
        } else if is_video_limited && self.congested_count >= BASELINE_DELAY_COUNT {
            self.baseline_delay += delay;
            self.previous_delay = 0.0;
        } else if !is_video_limited && self.congested_count >= video_onset_count {
            self.congested_count = 0;
            self.video.start_limit(rise / interval, MIN_VIDEO_RATE);
        }
    }
}

impl ClassLimit {
    /// Returns whether it is the first packet of `sender` in this interval.
    fn record_packet(&mut self, sender: usize, length: usize) -> bool {
        self.byte_count += length;
        if self.senders.len() <= sender / 64 {
            self.senders.resize(sender / 64 + 1, 0);
        }
        let (word, bit) = (&mut self.senders[sender / 64], 1 << (sender % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn get_mean_rate(&self) -> f64 {
        self.rate / self.sender_count.max(1.0)
    }

    fn is_binding(&self) -> bool {
        self.limit.is_some_and(|limit| limit < MAX_BINDING_HEADROOM * self.rate)
    }

    /// Returns the fraction of this interval's bytes that was dropped, and resets it.
    fn take_dropped_fraction(&mut self) -> f64 {
        std::mem::take(&mut self.dropped_byte_count) as f64 / self.byte_count.max(1) as f64
    }

    fn end_interval(&mut self, interval: f64) {
        let sender_count: u32 = self.senders.drain(..).map(u64::count_ones).sum();
        self.sender_count += (f64::from(sender_count) - self.sender_count) / 4.0;
        update_rate(&mut self.rate, &mut self.byte_count, interval);
        self.sender_rates.end_interval(interval);
    }

    /// Starts at the mean sender's share of the capacity. A delay that rises by `slope` seconds per
    /// second means that the load is 1 + `slope` times the capacity.
    fn start_limit(&mut self, slope: f64, min_rate: f64) {
        self.full_rate = self.rate;
        self.limit = Some((self.get_mean_rate() / (1.0 + slope.clamp(0.0, 1.0))).max(min_rate));
    }
}

/// Moves the `byte_count` of one interval into the moving average `rate`.
fn update_rate(rate: &mut f64, byte_count: &mut usize, interval: f64) {
    *rate += (std::mem::take(byte_count) as f64 / interval - *rate) / 4.0;
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SENDER_COUNT: usize = 100;
    const CAPACITY: f64 = 1e8;

    /// A fluid queue whose senders learn their limits three intervals late.
    #[derive(Default)]
    struct Model {
        limiter: LegLimiter,
        pending_limits: VecDeque<RateLimits>,
        queue_delay: f64,
        extra_delay: f64,
    }

    impl Model {
        /// Offers video and bulk, as fractions of the capacity. Returns their last rates likewise.
        fn run_intervals(&mut self, count: usize, demands: [f64; 2]) -> [f64; 2] {
            let interval = UPDATE_INTERVAL.as_secs_f64();
            let mut loads = demands;
            self.pending_limits.resize(3, RateLimits::default());
            for _ in 0..count {
                let limits = self.pending_limits.pop_front().unwrap();
                for (index, class) in [Class::Video, Class::Bulk].into_iter().enumerate() {
                    let demand = demands[index] * CAPACITY / SENDER_COUNT as f64;
                    let rate = limits.get_rate(class).map_or(demand, |limit| limit.min(demand));
                    loads[index] = rate * SENDER_COUNT as f64 / CAPACITY;
                    for sender in 0..SENDER_COUNT {
                        self.limiter.record_packet(sender, class, (rate * interval) as usize);
                    }
                }
                self.queue_delay =
                    (self.queue_delay + (loads[0] + loads[1] - 1.0) * interval).clamp(0.0, 0.1);
                self.limiter.update_limits(interval, self.queue_delay + self.extra_delay);
                self.pending_limits.push_back(self.limiter.get_limits().unwrap_or_default());
            }
            loads
        }
    }

    #[test]
    fn bulk_gets_what_video_leaves_until_the_overload_ends() {
        let mut model = Model::default();
        let [video, bulk] = model.run_intervals(250, [0.5, 4.0]);
        assert!(video == 0.5 && (0.45..0.55).contains(&bulk), "{video}, {bulk}");
        assert!(model.queue_delay < 0.01, "{} s", model.queue_delay);
        model.run_intervals(60, [0.5, 0.1]);
        assert_eq!(model.limiter.get_limits(), None);
    }

    #[test]
    fn direction_that_starts_later_gets_its_share_of_a_worker() {
        let mut limiters = [(); 2].map(|()| LegLimiter::default());
        let (mut queue_delay, mut rates, mut now) = (0.0, [0.0; 2], Timestamp::ZERO);
        let mut pending_limits = VecDeque::from([[None; 2]; 3]);
        let interval = UPDATE_INTERVAL.as_secs_f64();
        for index in 0..400 {
            // The second direction has a low rate for 4 s, and then 4 s to catch up.
            let demands = [2.0 * CAPACITY, if index < 200 { 0.01 } else { 2.0 } * CAPACITY];
            let limits: [Option<f64>; 2] = pending_limits.pop_front().unwrap();
            rates = [0, 1].map(|it| demands[it].min(limits[it].unwrap_or(f64::INFINITY)));
            let load = (rates[0] + rates[1]) / CAPACITY;
            queue_delay = (queue_delay + (load - 1.0) * interval).clamp(0.0, 0.1);
            now += UPDATE_INTERVAL;
            for (direction, limiter) in limiters.iter_mut().enumerate() {
                let [own, other] =
                    [direction, 1 - direction].map(|it| (rates[it] * interval) as usize);
                limiter.record_packet(0, Class::Bulk, own);
                limiter.record_incoming_packet(0, Class::Bulk, other);
                let delay = Duration::from_secs_f64(queue_delay);
                limiter.end_interval(
                    now,
                    WorkerSample { interval, delay, rate: CAPACITY, pause: Duration::ZERO },
                );
            }
            pending_limits.push_back(limiters.each_ref().map(|it| it.bulk.limit));
        }
        assert!(rates.iter().all(|&rate| rate > 0.25 * CAPACITY), "{rates:?}");
        assert!(queue_delay < MAX_TARGET_DELAY, "{queue_delay} s");
    }

    #[test]
    fn video_is_limited_only_with_bulk_at_its_minimum() {
        let mut model = Model::default();
        let [video, bulk] = model.run_intervals(500, [2.0, 1.0]);
        assert!((0.9..1.1).contains(&video) && bulk < 0.01, "{video}, {bulk}");
        assert!(model.queue_delay < 0.015, "{} s", model.queue_delay);
        model.run_intervals(100, [0.5, 0.1]);
        assert_eq!(model.limiter.get_limits(), None);
    }

    #[test]
    fn video_is_dropped_and_limited_at_once_only_soon_after_a_video_limit() {
        for (idle_count, expected) in [(100, true), (700, false)] {
            let mut model = Model::default();
            model.run_intervals(500, [2.0, 0.0]);
            model.run_intervals(idle_count, [0.5, 0.0]);
            assert_eq!(model.limiter.video.limit, None);
            for _ in 0..2 {
                model
                    .limiter
                    .record_signal(&PathSignal { queue_delay: 0.05, ..PathSignal::default() });
            }
            let length = (CAPACITY * UPDATE_INTERVAL.as_secs_f64()) as usize;
            model.limiter.record_packet(0, Class::Video, 2 * length);
            assert_eq!(
                model.limiter.admit_packet(0, Class::Video, false, length).is_err(),
                expected
            );
            assert_eq!(model.limiter.admit_packet(0, Class::Voice, false, length), Ok(()));
            assert_eq!(
                model.limiter.admit_packet(0, Class::Video, false, MAX_EXEMPT_LENGTH),
                Ok(())
            );
            model.run_intervals(5, [2.0, 0.0]);
            assert_eq!(model.limiter.video.limit.is_some(), expected);
        }
    }

    #[test]
    fn drops_spare_a_sender_below_its_share() {
        const LIGHT_SENDER: usize = SENDER_COUNT;
        for (share_fraction, expected) in
            [(0.1, [true; 2]), (0.4, [false, true]), (1.5, [false; 2])]
        {
            let mut model = Model::default();
            let byte_count = CAPACITY * UPDATE_INTERVAL.as_secs_f64();
            for _ in 0..500 {
                let length = share_fraction * byte_count / SENDER_COUNT as f64;
                model.limiter.record_packet(LIGHT_SENDER, Class::Video, length as usize);
                model.run_intervals(1, [2.0, 0.0]);
            }
            let (limiter, signal) = (&mut model.limiter, PathSignal::default());
            (0..2).for_each(|_| limiter.record_signal(&PathSignal { queue_delay: 0.05, ..signal }));
            limiter.record_packet(0, Class::Video, byte_count as usize);
            let admissions = [false, true].map(|is_realtime| {
                limiter.admit_packet(LIGHT_SENDER, Class::Video, is_realtime, 1200).is_ok()
            });
            assert_eq!(admissions, expected, "share_fraction {share_fraction}");
        }
    }

    #[test]
    fn loss_starts_a_limit_only_if_it_is_frequent_and_meets_a_queue() {
        for (lost, peak_queue_delay, expected) in
            [(100, 0.002, true), (5, 0.002, false), (100, 0.0, false)]
        {
            let mut model = Model::default();
            let sample_packets = PacketCounts { sent: 1000, lost };
            let signal = PathSignal { sample_packets, peak_queue_delay, ..PathSignal::default() };
            for _ in 0..10 {
                model.limiter.record_signal(&signal);
                model.run_intervals(1, [0.0, 0.5]);
            }
            assert_eq!(model.limiter.get_limits().is_some(), expected, "{signal:?}");
        }
    }

    /// Offers the capacity in bulk for 40 s. `get_loss` takes the load. Returns the mean load and loss
    /// of the last 15 s, the least load, and how often a policer was confirmed.
    fn run_lossy_leg(get_loss: impl Fn(f64) -> f64) -> ([f64; 3], usize) {
        let (mut model, mut results, mut confirmation_count) =
            (Model::default(), [0.0, 0.0, 1.0], 0);
        for index in 0..2000 {
            let load = model.run_intervals(1, [0.0, 0.99])[1];
            let [sent, lost] =
                [1.0, get_loss(load)].map(|share| (share * load * 1500.0).round() as u16);
            let limiter = &mut model.limiter;
            limiter.record_signal(&PathSignal {
                sample_packets: PacketCounts { sent, lost },
                ..PathSignal::default()
            });
            confirmation_count += usize::from(
                limiter.policer.end_interval(UPDATE_INTERVAL.as_secs_f64(), limiter.bulk.rate),
            );
            let weight = f64::from(index >= 1250) / 750.0;
            results = [
                results[0] + weight * load,
                results[1] + weight * get_loss(load),
                load.min(results[2]),
            ];
        }
        (results, confirmation_count)
    }

    #[test]
    fn policer_limits_bulk_and_random_loss_does_so_only_briefly() {
        for rate in [0.05, 0.25, 0.5, 0.9] {
            let ([load, loss, _], count) = run_lossy_leg(|load| (1.0 - rate / load).max(0.0));
            assert!(
                load > 0.8 * rate && loss < 0.01 && count == 1,
                "rate {rate}: {load}, {loss}, {count}"
            );
        }
        for loss in [0.01, 0.03, 0.3] {
            let ([load, _, min_load], count) = run_lossy_leg(|_| loss);
            assert!(
                load > 0.98 && min_load > 0.03 && count == 0,
                "loss {loss}: {load}, {min_load}, {count}"
            );
        }
    }

    #[test]
    fn low_limit_recovers_despite_a_delay_above_idle_delay() {
        let mut model = Model { extra_delay: 0.003, ..Model::default() };
        model.run_intervals(200, [1.0, 1.0]);
        assert!(model.limiter.bulk.limit.unwrap() < 2.0 * MIN_BULK_RATE);
        assert_eq!(model.run_intervals(200, [0.0, 0.4]), [0.0, 0.4]);
    }

    #[test]
    fn drops_start_a_limit_without_a_standing_delay() {
        let mut model = Model::default();
        for _ in 0..BULK_ONSET_COUNT {
            model.limiter.bulk.dropped_byte_count = 1400;
            model.run_intervals(1, [0.0, 1.0]);
        }
        assert!(model.limiter.get_limits().is_some());
    }

    /// Whether 10 intervals with these delays start a limit on a worker that carries `rate`.
    fn is_limited(rate: f64, input_delay: Duration, leg_delay: f32) -> bool {
        let (mut worker, mut limiter) = (WorkerDelay::default(), LegLimiter::default());
        let length = (rate * UPDATE_INTERVAL.as_secs_f64()) as usize;
        (1..=10).any(|index| {
            let now = Timestamp::ZERO + UPDATE_INTERVAL * index;
            let (remote, bytes) = ("192.0.2.1:1".parse().unwrap(), &mut vec![0; length]);
            worker
                .admit_packet(now, &ReceivedPacket::new(now - input_delay, 0, remote, bytes))
                .unwrap();
            limiter.record_signal(&PathSignal { queue_delay: leg_delay, ..PathSignal::default() });
            limiter.record_packet(0, Class::Bulk, length);
            let is_dropped = limiter.admit_packet(0, Class::Bulk, false, length).is_err();
            limiter.end_interval(now, worker.poll_sample(now).unwrap());
            is_dropped || limiter.get_limits().is_some()
        })
    }

    #[test]
    fn delay_limits_only_traffic_that_can_have_caused_it() {
        for (input_delay, leg_delay) in [(Duration::from_millis(50), 0.0), (Duration::ZERO, 0.05)] {
            assert!(!is_limited(1e5, input_delay, leg_delay));
            assert!(is_limited(CAPACITY, input_delay, leg_delay));
        }
    }

    #[test]
    fn backlog_of_a_pause_starts_a_limit_only_if_it_does_not_drain() {
        // The wait starts at 500 ms, and falls by this much in each interval.
        for (pause_ms, fall_ms, expected) in [(500, 10, false), (500, 0, true), (0, 10, true)] {
            let (mut limiter, mut pause) = (LegLimiter::default(), Duration::from_millis(pause_ms));
            let is_limited = (0..150).any(|index| {
                let wait = Duration::from_millis(500_u32.saturating_sub(index * fall_ms).into());
                let (delay, pause) = (wait.mul_f64(WORKER_WEIGHT), std::mem::take(&mut pause));
                let sample = WorkerSample { interval: 0.02, delay, rate: CAPACITY, pause };
                limiter.record_packet(0, Class::Bulk, 1_000_000);
                limiter.end_interval(Timestamp::ZERO + UPDATE_INTERVAL * index, sample);
                limiter.get_limits().is_some()
            });
            assert_eq!(is_limited, expected, "pause of {pause_ms} ms, fall of {fall_ms} ms");
        }
    }

    #[test]
    fn loss_beside_a_queue_is_no_policer() {
        for (peer_delay_micros, peak_queue_delay, expected) in
            [(100_000, 0.0, false), (0, 0.009, false), (0, 0.001, true)]
        {
            let mut limiter = LegLimiter::default();
            let sample = WorkerSample {
                interval: 0.02,
                delay: Duration::ZERO,
                rate: CAPACITY,
                pause: Duration::ZERO,
            };
            for index in 0..100 {
                let now = Timestamp::ZERO + UPDATE_INTERVAL * index;
                let sample_packets = PacketCounts { sent: 1000, lost: 100 };
                limiter.set_peer_delay(now, peer_delay_micros);
                limiter.record_signal(&PathSignal {
                    sample_packets,
                    peak_queue_delay,
                    ..PathSignal::default()
                });
                limiter.policer.end_interval(sample.interval, CAPACITY);
                limiter.end_interval(now, sample);
            }
            assert_eq!(limiter.policer.is_policed(), expected);
        }
    }

    #[test]
    fn lasting_delay_is_accepted_although_intervals_at_the_minimum_rate_have_no_packet() {
        let (mut worker, mut limiter) = (WorkerDelay::default(), LegLimiter::default());
        let (mut credit, mut limited_count, mut longest_drop_count, mut drop_count) =
            (0.0, 0, 0, 0);
        for index in 1..=1000 {
            let now = Timestamp::ZERO + UPDATE_INTERVAL * index;
            let queue_delay = if index > 100 { 0.014 } else { 0.0 };
            let jitter = if index % 500 < 3 { 0.01 } else { 0.0 };
            let signal = PathSignal { sample_interval: 0.02, ..PathSignal::default() };
            limiter.record_signal(&PathSignal { queue_delay, jitter, ..signal });
            credit += limiter.video.limit.unwrap_or(1e6).min(1e6) * UPDATE_INTERVAL.as_secs_f64();
            while credit >= 1400.0 {
                credit -= 1400.0;
                worker.record_bytes(1400);
                limiter.record_packet(0, Class::Video, 1400);
                let is_dropped = limiter.admit_packet(0, Class::Video, false, 1400).is_err();
                drop_count = if is_dropped { drop_count + 1 } else { 0 };
                longest_drop_count = drop_count.max(longest_drop_count);
            }
            limiter.end_interval(now, worker.poll_sample(now).unwrap());
            limited_count += usize::from(limiter.video.limit.is_some());
        }
        assert!(
            (1..300).contains(&limited_count),
            "video was limited in {limited_count} intervals"
        );
        assert!(longest_drop_count < 10, "{longest_drop_count} packets in a row were dropped");
    }

    #[test]
    fn delay_that_shedding_does_not_remove_is_accepted() {
        let mut model = Model { extra_delay: 0.03, ..Model::default() };
        assert_eq!(model.run_intervals(1000, [0.3, 0.3]), [0.3, 0.3]);
        assert_eq!(model.limiter.get_limits(), None);
    }
}
