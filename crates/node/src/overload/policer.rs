//! Tells a policer on a leg, which drops excess packets without a queue, from random loss
//! (`journal/silent-drops.md`). Rates are those of video and bulk, in bytes per second.
//!
//! A policer's loss ends when the senders slow down, and random loss stays. So lasting loss counts as
//! congestion, down to a floor of the rate. Loss that stays the same at the floor is random.

use nestgate_wire::PacketCounts;

/// A window has at least this many seconds and packets.
const WINDOW_TIME: f64 = 0.25;
const MIN_PACKET_COUNT: u32 = 100;
/// Shedding starts after this many windows in a row whose loss exceeds twice the random loss by
/// `MIN_LOSS`. A burst of loss is shorter, and less loss does not harm calls.
const ONSET_COUNT: u32 = 4;
const MIN_LOSS: f64 = 0.02;
/// A lower rate, 2 Mbit/s, is not worth shedding.
const MIN_RATE: f64 = 2.5e5;
/// The floor is this fraction of the rate before. It bounds what random loss costs.
const FLOOR_FRACTION: f64 = 0.25;
/// The seconds at the floor before a verdict, in which the other legs behind a policer slow down too.
/// The second applies after a window with a quarter of `MIN_LOSS`, which random loss rarely allows.
const FLOOR_TIMES: [f64; 2] = [2.0, 6.0];
/// Shedding ends after this many seconds without a lost packet.
const RELEASE_TIME: f64 = 10.0;
/// A policer is confirmed once packets are lost this many seconds after the onset. Random loss has
/// had its verdict by then.
const CONFIRMATION_TIME: f64 = 6.0;
/// The seconds for which the first, the second and each later verdict of random loss holds. A policer
/// looks the same while other senders keep it full.
const RANDOM_LOSS_TIMES: [f64; 3] = [5.0, 40.0, 300.0];

#[derive(Default)]
pub(super) struct PolicerDetector {
    /// The present window.
    elapsed: f64,
    sent_count: u32,
    lost_count: u32,
    lossy_window_count: u32,
    /// The latest verdict of random loss, its remaining seconds, and the number of such verdicts.
    random_loss: f64,
    random_loss_time: f64,
    verdict_count: usize,
    rate: f64,
    shedding: Option<Shedding>,
}

#[derive(Default)]
struct Shedding {
    floor_rate: f64,
    /// The loss when the floor was set, and the packets since the rate has reached it.
    initial_loss: f64,
    floor_counts: [u32; 2],
    has_clean_window: bool,
    /// Seconds since the onset, at the floor, and since the last loss.
    age: f64,
    floor_time: f64,
    lossless_time: f64,
    is_confirmed: bool,
}

impl PolicerDetector {
    pub(super) fn record_packets(&mut self, packets: PacketCounts) {
        self.sent_count += u32::from(packets.sent);
        self.lost_count += u32::from(packets.lost);
    }

    /// Whether the leg's limits must stay, and grow slowly.
    pub(super) fn is_policed(&self) -> bool {
        self.shedding.is_some()
    }

    pub(super) fn is_loss_congestion(&self) -> bool {
        self.shedding.as_ref().is_some_and(|shedding| self.rate > shedding.floor_rate)
    }

    /// Ends an interval of `interval` seconds. Returns `true` once when a policer is confirmed.
    pub(super) fn end_interval(&mut self, interval: f64, rate: f64) -> bool {
        self.rate = rate;
        self.elapsed += interval;
        if self.elapsed < WINDOW_TIME || self.sent_count < MIN_PACKET_COUNT {
            return false;
        }
        let elapsed = std::mem::take(&mut self.elapsed);
        let [sent_count, lost_count] =
            [&mut self.sent_count, &mut self.lost_count].map(std::mem::take);
        let loss = f64::from(lost_count) / f64::from(sent_count);
        let Some(shedding) = &mut self.shedding else {
            self.detect_onset(elapsed, loss);
            return false;
        };
        shedding.age += elapsed;
        shedding.lossless_time =
            if lost_count == 0 { shedding.lossless_time + elapsed } else { 0.0 };
        if rate < 2.0 * shedding.floor_rate {
            shedding.floor_time += elapsed;
            shedding.floor_counts[0] += sent_count;
            shedding.floor_counts[1] += lost_count;
            shedding.has_clean_window |= loss < MIN_LOSS / 4.0;
        } else {
            (shedding.floor_time, shedding.floor_counts, shedding.has_clean_window) =
                Default::default();
        }
        if shedding.floor_time >= FLOOR_TIMES[usize::from(shedding.has_clean_window)] {
            let loss = f64::from(shedding.floor_counts[1]) / f64::from(shedding.floor_counts[0]);
            // Far above a policer's rate the loss falls little, but the share that passes rises.
            let initial_loss = shedding.initial_loss;
            if loss >= initial_loss / 2.0 && 1.0 - loss < 1.5 * (1.0 - initial_loss) {
                (self.shedding, self.random_loss) = (None, loss);
                self.random_loss_time = RANDOM_LOSS_TIMES[self.verdict_count.min(2)];
                self.verdict_count += 1;
                return false;
            }
            shedding.floor_rate *= FLOOR_FRACTION;
            shedding.initial_loss = loss;
            (shedding.floor_time, shedding.floor_counts, shedding.has_clean_window) =
                Default::default();
        }
        let has_evidence =
            shedding.age >= CONFIRMATION_TIME && lost_count > 1 && shedding.floor_time == 0.0;
        let is_new = has_evidence && !std::mem::replace(&mut shedding.is_confirmed, true);
        self.shedding.take_if(|shedding| shedding.lossless_time >= RELEASE_TIME);
        is_new
    }

    fn detect_onset(&mut self, elapsed: f64, loss: f64) {
        self.random_loss_time -= elapsed;
        if self.random_loss_time <= 0.0 {
            self.random_loss = 0.0;
        }
        if self.random_loss_time < -RANDOM_LOSS_TIMES[2] {
            self.verdict_count = 0;
        }
        let is_lossy = loss > MIN_LOSS + 2.0 * self.random_loss && self.rate > MIN_RATE;
        self.lossy_window_count = if is_lossy { self.lossy_window_count + 1 } else { 0 };
        if self.lossy_window_count >= ONSET_COUNT {
            self.lossy_window_count = 0;
            let floor_rate = FLOOR_FRACTION * self.rate;
            self.shedding =
                Some(Shedding { floor_rate, initial_loss: loss, ..Shedding::default() });
        }
    }
}
