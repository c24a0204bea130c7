//! What calls and payments need on one path: repeats against random loss, or a copy on another
//! path against stalls (`journal/redundancy.md`). Times are seconds.

use std::time::Duration;

use nestgate_wire::{Impairment, PacketCounts, PathSignal, Timestamp};

/// The time constant of the average loss.
const LOSS_TIME: f32 = 5.0;
/// The loss from which a packet is repeated once, and twice. Each keeps the residual loss of a
/// call under 0.3%, up to a loss of 14%.
const REPEAT_THRESHOLDS: [LossThreshold; 2] = [
    LossThreshold { average: 0.003, recent: 0.025 },
    LossThreshold { average: 0.025, recent: 0.05 },
];
/// Payments are few, and one loss costs them over 100 ms. So they are repeated until the path has
/// delivered this many packets in a row, which one with 0.1% loss does in 0.7% of its attempts.
const LOSSLESS_PACKET_COUNT: u16 = 5000;
/// Repeats continue this long after the loss has fallen under their threshold.
const REPEAT_HOLD: Duration = Duration::from_secs(5);
/// With more loss than this, the repeats may be its cause, as behind a full policer. They pause,
/// and resume early only if half of that loss remains after `REPEAT_PAUSE`.
const HEAVY_LOSS: f32 = 0.25;
/// Such loss has ended when this many packets in a row arrive: 2 s of a call, or 10 s of pings.
const RECOVERED_PACKET_COUNT: u16 = 100;
/// Two time constants of [`PathSignal::loss`].
const REPEAT_PAUSE: Duration = Duration::from_secs(4);
/// After that or congestion, a path takes no copies for this long. Sooner, the shops of a full
/// upstream would overload it again as soon as its queue has drained.
pub(super) const COPY_BACKOFF: Duration = Duration::from_secs(30);
/// A packet that waits this long in one direction takes most of a call's 30 ms.
const SPIKE_DELAY: f32 = 0.020;
/// A path is congested while its standing queue has exceeded the budget by `SPIKE_DELAY` for this
/// fraction of the last `CONGESTION_TIME`. The stalls of a radio link are shorter.
const CONGESTED_FRACTION: f32 = 0.6;
const CONGESTION_TIME: f32 = 1.0;
/// Copies pause from this fraction, which a full buffer reaches before its losses show.
const MAX_COPY_FRACTION: f32 = 0.25;
/// Where video or bulk waits, copies replace its bytes, and a queue usually shows that a radio link
/// has slowed. They pause only if the controller has not drained it in about 2 s.
const MAX_BACKLOGGED_FRACTION: f32 = 0.9;
const BACKLOGGED_BACKOFF: Duration = Duration::from_secs(3);
/// A queue grows if this many consecutive reports show a longer one. That of a stall appears at once.
const MIN_RISE_COUNT: u8 = 4;
/// Video and bulk that have waited within this time can still yield: two intervals of key frames.
const BACKLOG_HOLD: Duration = Duration::from_secs(4);
/// A path is unsteady from this many stalls, each of which decays over `STALL_TIME`, until under
/// `STEADY_STALL_COUNT` remain. The start of a transfer causes one or two.
const UNSTEADY_STALL_COUNT: f32 = 2.5;
const STEADY_STALL_COUNT: f32 = 0.5;
const MAX_STALL_COUNT: f32 = 5.0;
const STALL_TIME: f32 = 15.0;
/// The symptoms of this time count as one stall.
const STALL_SPACING: Duration = Duration::from_millis(700);
/// A failure that lasts this long and loses packets is an outage, which a hold-down handles. On a
/// lossy path it is only a long burst.
const MIN_OUTAGE: Duration = Duration::from_millis(500);

struct LossThreshold {
    /// The limit of the average over `LOSS_TIME`.
    average: f32,
    /// The limit of [`PathSignal::loss`], which covers as few as 50 packets.
    recent: f32,
}

#[derive(Clone, Copy, Default)]
pub(super) struct PathQuality {
    average_loss: f32,
    /// The packets delivered since the latest loss.
    delivered_count: u16,
    /// Per threshold, when its repeat ends.
    repeat_until: [Timestamp; 2],
    /// When the backoff after congestion ends, and that after heavy loss.
    backoff_until: Timestamp,
    heavy_loss_until: Timestamp,
    repeats_paused_at: Option<Timestamp>,
    /// The loss that remained in the latest pause.
    unrepeated_loss: f32,
    congested_fraction: f32,
    standing_delay: f32,
    /// The consecutive reports in which `standing_delay` has risen.
    rise_count: u8,
    /// Whether video or bulk waits for the path.
    has_backlog: bool,
    can_yield_until: Timestamp,
    stall_count: f32,
    stalled_at: Timestamp,
    is_unsteady: bool,
    /// Whether feedback has been overdue since the latest report.
    was_suspect: bool,
    failed_at: Option<Timestamp>,
}

impl PathQuality {
    pub(super) fn record_signal(&mut self, now: Timestamp, signal: &PathSignal, has_backlog: bool) {
        if !signal.is_up() {
            self.failed_at.get_or_insert(now);
            return;
        }
        let PacketCounts { sent: sent_count, lost: lost_count } = signal.sample_packets;
        let is_outage = |at| now - at > MIN_OUTAGE && lost_count > 0 && at >= self.repeat_until[0];
        if self.failed_at.take().is_some_and(is_outage) {
            *self = Self { backoff_until: self.backoff_until, ..Self::default() };
            return;
        }
        self.delivered_count =
            if lost_count > 0 { 0 } else { self.delivered_count.saturating_add(sent_count) };
        // One report of an idle path covers a second, and says as little as any other.
        let weight = signal.sample_interval.min(0.1);
        self.average_loss += (signal.loss - self.average_loss) * weight / LOSS_TIME;
        for (until, threshold) in self.repeat_until.iter_mut().zip(REPEAT_THRESHOLDS) {
            if self.average_loss > threshold.average || signal.loss > threshold.recent {
                *until = now + REPEAT_HOLD;
            }
        }
        self.congested_fraction += (f32::from(has_long_queue(signal)) - self.congested_fraction)
            * weight
            / CONGESTION_TIME;
        if signal.sample_interval > 0.0 {
            let previous = std::mem::replace(&mut self.standing_delay, signal.get_standing_delay());
            self.rise_count =
                if self.standing_delay > previous { self.rise_count.saturating_add(1) } else { 0 };
        }
        self.check_heavy_loss(now, signal.loss);
        if self.is_overflowing(signal) || (self.is_congested() && !has_backlog) {
            self.backoff_until = now + COPY_BACKOFF;
        } else if self.congested_fraction > MAX_BACKLOGGED_FRACTION {
            self.backoff_until = self.backoff_until.max(now + BACKLOGGED_BACKOFF);
        }
        self.has_backlog = has_backlog;
        if has_backlog {
            self.can_yield_until = now + BACKLOG_HOLD;
        }

        self.stall_count *= (1.0 - signal.sample_interval / STALL_TIME).max(0.0);
        // Independent losses exceed this in about one report of 10,000.
        let is_loss_burst = f32::from(lost_count) > 3.0 + 3.0 * signal.loss * f32::from(sent_count);
        let is_spike = signal.peak_queue_delay > signal.queue_budget + SPIKE_DELAY;
        // Only the report that ends a silence shows whether the path has caused it.
        let was_silent =
            std::mem::replace(&mut self.was_suspect, signal.is_suspect) && !signal.is_suspect;
        let is_stall = ((was_silent || is_spike) && !signal.follows_pause)
            || (is_loss_burst && now < self.repeat_until[0]);
        if is_stall && now - self.stalled_at > STALL_SPACING {
            self.stall_count = (self.stall_count + 1.0).min(MAX_STALL_COUNT);
            self.stalled_at = now;
        }
        self.is_unsteady = self.stall_count
            > if self.is_unsteady { STEADY_STALL_COUNT } else { UNSTEADY_STALL_COUNT };
    }

    fn check_heavy_loss(&mut self, now: Timestamp, loss: f32) {
        // One burst takes `loss` that high on a path with few packets, and it then falls slowly.
        // So the loss must also last, and include the latest report.
        let is_heavy =
            loss > HEAVY_LOSS && self.average_loss > HEAVY_LOSS / 3.0 && self.delivered_count == 0;
        if is_heavy {
            self.heavy_loss_until = now + COPY_BACKOFF;
        } else if now >= self.heavy_loss_until {
            self.unrepeated_loss = 0.0;
            self.repeats_paused_at = None;
        }
        match self.repeats_paused_at {
            None if is_heavy && loss > HEAVY_LOSS + self.unrepeated_loss => {
                self.repeats_paused_at = Some(now)
            }
            Some(at)
                if now - at > REPEAT_PAUSE
                    && loss > HEAVY_LOSS / 2.0
                    && self.unrepeated_loss == 0.0 =>
            {
                self.unrepeated_loss = loss;
                self.repeats_paused_at = None;
            }
            _ => {}
        }
    }

    /// Whether payments are repeated even if the loss is too low for [`Self::get_repeat_count`].
    pub(super) fn should_repeat_payments(&self, now: Timestamp) -> bool {
        self.delivered_count < LOSSLESS_PACKET_COUNT && self.can_repeat(now)
    }

    fn can_repeat(&self, now: Timestamp) -> bool {
        self.has_capacity(now) && self.repeats_paused_at.is_none()
    }

    /// How often a packet is sent again on this path.
    pub(super) fn get_repeat_count(&self, now: Timestamp) -> u8 {
        if !self.can_repeat(now) {
            return 0;
        }
        match self.repeat_until.map(|until| now < until) {
            [false, _] => 0,
            // A burst takes the first repeat too.
            [true, is_high] => 1 + u8::from(is_high || self.is_unsteady),
        }
    }

    /// The same on TCP, whose losses show only as stalls. A repeat cannot overtake a lost packet there,
    /// but its ACK starts the repair, which would otherwise wait for a call's next datagram.
    pub(super) fn get_tcp_repeat_count(&self, now: Timestamp) -> u8 {
        u8::from(self.is_unsteady && self.can_repeat(now))
    }

    /// Whether the path often stalls, or loses several packets in a row.
    pub(super) fn is_unsteady(&self) -> bool {
        self.is_unsteady
    }

    /// Whether copies here help another path. Where repeats leave gaps, a datagram on this path can
    /// overtake its predecessor on the other, which the receiver must then drop.
    pub(super) fn can_take_copies(&self, now: Timestamp) -> bool {
        self.has_capacity(now) && !self.has_heavy_loss(now)
    }

    /// Whether the path has lost over [`HEAVY_LOSS`] within [`COPY_BACKOFF`].
    fn has_heavy_loss(&self, now: Timestamp) -> bool {
        now < self.heavy_loss_until
    }

    /// Whether it has, no queue explains that, and the loss has not ended. Each stream would wait for
    /// its retransmissions.
    pub(super) fn delays_streams(&self, now: Timestamp) -> bool {
        self.has_heavy_loss(now)
            && now >= self.backoff_until
            && self.delivered_count < RECOVERED_PACKET_COUNT
    }

    fn has_capacity(&self, now: Timestamp) -> bool {
        now >= self.backoff_until
            && (self.has_backlog || self.congested_fraction < MAX_COPY_FRACTION)
    }

    /// Whether a queue grows beside a call, and this sender has no video or bulk that could yield.
    pub(super) fn has_growing_queue(&self, now: Timestamp, signal: &PathSignal) -> bool {
        signal.carries_realtime
            && now >= self.can_yield_until
            && has_long_queue(signal)
            && self.rise_count >= MIN_RISE_COUNT
    }

    /// Whether a full buffer explains the loss in `signal`.
    pub(super) fn is_overflowing(&self, signal: &PathSignal) -> bool {
        self.congested_fraction >= MAX_COPY_FRACTION && signal.loss > REPEAT_THRESHOLDS[1].recent
    }

    /// Whether the path has a standing queue, which copies would lengthen for all of its users.
    fn is_congested(&self) -> bool {
        self.congested_fraction > CONGESTED_FRACTION
    }

    pub(super) fn get_impairment(&self, now: Timestamp) -> Option<Impairment> {
        if self.is_congested() {
            Some(Impairment::Congested)
        } else if now < self.repeat_until[0] {
            Some(Impairment::Lossy)
        } else {
            self.is_unsteady.then_some(Impairment::Unsteady)
        }
    }
}

fn has_long_queue(signal: &PathSignal) -> bool {
    signal.get_standing_delay() > signal.queue_budget + SPIKE_DELAY
}
