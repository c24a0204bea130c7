//! The rate limit of breakout traffic in one direction of one uplink. Times are seconds, and rates
//! are bytes per second.
//!
//! The senders are third parties, and a download has crossed the bottleneck before it is limited.
//! So the limit keeps the link below its capacity, and the queue forms in the gateway instead.
//! `journal/breakout.md` has the measurements behind the constants.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// Tunnel and breakout together may fill this share of the capacity. The tunnel's controllers take
/// the rest if they need it, which lowers the limit further.
const TOTAL_SHARE: f64 = 0.9;
/// What breakout traffic keeps beside a tunnel that fills the link.
const MIN_SHARE: f64 = 0.1;
const MIN_RATE: f64 = 128e3 / 8.0;
const INITIAL_CAPACITY: f64 = 1e6 / 8.0;
/// A sender in slow start sends twice what is released, so a burst starts at under half of the limit.
const MIN_RAMP: f64 = 0.4;
/// The capacity grows only from this released share. Bursts that end earlier have not tested it, and
/// a later one would reach the link's rate at the ramp's full speed.
const MIN_PROBING_RAMP: f64 = 0.9;
/// The time constant with which the released share of the limit follows a lower demand.
const RAMP_DECAY_TIME: f64 = 0.3;
/// The queue delay, above the jitter, that shows a full link: a sixth of a call's 30 ms.
const DELAY_THRESHOLD: f64 = 0.005;
/// A delay that lasts for this long, whatever the limit does, is a longer route or cross traffic.
const BASE_DELAY_WINDOW: Duration = Duration::from_secs(5);
/// The time in which a queue above the threshold is to drain, in rounds.
const DRAIN_ROUNDS: f64 = 1.5;
/// A round is the base RTT plus this time, in which two measurements arrive.
const MEASUREMENT_TIME: f64 = 0.04;
/// A full link has this share of the measured rate, at least [`MIN_DECREASE`] of the last estimate.
const DECREASE: f64 = 0.95;
const MIN_DECREASE: f64 = 0.6;
/// A lasting queue this far above the threshold lowers a limit that the traffic does not reach.
const MAX_UNLIMITED_DELAY: f64 = 0.025;
/// The relative growth per second after a decrease. It doubles in each second of backlog, up to a factor of e
/// in [`GROWTH_ROUNDS`], at which the queue reaches about 20 ms before the next decrease acts.
const INITIAL_GROWTH: f64 = 0.02;
const GROWTH_ROUNDS: f64 = 12.0;
/// A limit grows only while this share of it is used. Bursts have a backlog at any limit.
const MIN_USED_SHARE: f64 = 0.7;
/// The time over which rates are averaged.
const AVERAGE_TIME: f64 = 0.1;
/// Unused time up to this long may be made up for, which covers a late wake-up.
const MAX_BURST: Duration = Duration::from_millis(2);

/// One direction of an uplink at one time.
pub(super) struct LinkSample {
    /// `None` if no measurement has arrived since the previous sample.
    pub(super) queue_delay: Option<f64>,
    pub(super) jitter: f64,
    pub(super) base_rtt: f64,
    /// Cumulative counts.
    pub(super) tunnel_bytes: u64,
    pub(super) breakout_bytes: u64,
}

pub(super) struct RateController {
    capacity: f64,
    /// The relative growth of `capacity` per second.
    growth: f64,
    /// The share of the limit that is released: from [`MIN_RAMP`] when idle to 1.
    ramp: f64,
    /// The rate at which packets leave.
    pacing_rate: f64,
    tunnel_rate: f64,
    breakout_rate: f64,
    /// The last two measurements. Their minimum ignores a single late packet.
    queue_delays: [f64; 2],
    /// The least measurements of the previous and the current [`BASE_DELAY_WINDOW`].
    min_delays: [f64; 2],
    rotate_at: Timestamp,
    /// The time and the two byte counts of the previous sample.
    previous: Option<(Timestamp, [u64; 2])>,
    /// When a lasting queue causes the next decrease; `None` without a queue.
    decrease_at: Option<Timestamp>,
    /// Whether a packet has waited since the previous sample.
    has_backlog: bool,
    send_at: Timestamp,
}

impl Default for RateController {
    fn default() -> Self {
        Self {
            capacity: INITIAL_CAPACITY,
            growth: f64::MAX,
            ramp: 1.0,
            pacing_rate: TOTAL_SHARE * INITIAL_CAPACITY,
            tunnel_rate: 0.0,
            breakout_rate: 0.0,
            queue_delays: [0.0; 2],
            min_delays: [0.0; 2],
            rotate_at: Timestamp::ZERO,
            previous: None,
            decrease_at: None,
            has_backlog: false,
            send_at: Timestamp::ZERO,
        }
    }
}

impl RateController {
    pub(super) fn handle_sample(&mut self, now: Timestamp, sample: &LinkSample) {
        let elapsed = self.update_rates(now, [sample.tunnel_bytes, sample.breakout_bytes]);
        if let Some(delay) = sample.queue_delay {
            if now >= self.rotate_at {
                self.rotate_at = now + BASE_DELAY_WINDOW;
                self.min_delays = [self.min_delays[1], delay];
            }
            self.min_delays[1] = self.min_delays[1].min(delay);
            let base_delay = self.min_delays[0].min(self.min_delays[1]);
            self.queue_delays = [self.queue_delays[1], delay - base_delay];
        }
        let round = sample.base_rtt + MEASUREMENT_TIME;
        let max_growth = 1.0 / (GROWTH_ROUNDS * round);
        let excess_delay =
            self.queue_delays[0].min(self.queue_delays[1]) - DELAY_THRESHOLD - sample.jitter;
        let has_backlog = std::mem::take(&mut self.has_backlog);
        let total_rate = self.tunnel_rate + self.breakout_rate;
        if excess_delay > 0.0 {
            // Where the link has become much slower than the limit, no packet waits in the gateway.
            let is_overloading =
                excess_delay > MAX_UNLIMITED_DELAY && self.breakout_rate > MIN_RATE;
            self.decrease_capacity(now, round, total_rate, has_backlog || is_overloading);
        } else {
            self.decrease_at = None;
            self.capacity = self.capacity.max(total_rate);
            if has_backlog && self.breakout_rate > MIN_USED_SHARE * self.pacing_rate {
                if self.ramp >= MIN_PROBING_RAMP {
                    self.growth = (self.growth * elapsed.exp2()).min(max_growth);
                    self.capacity *= 1.0 + self.growth * elapsed;
                }
                self.ramp = (self.ramp * (1.0 + (max_growth - self.growth) * elapsed)).min(1.0);
            } else if self.growth < max_growth {
                let used_share =
                    (self.breakout_rate / self.get_limit()).max(MIN_RAMP).min(self.ramp);
                self.ramp += (used_share - self.ramp) * elapsed / RAMP_DECAY_TIME;
            }
        }
        let gain = (1.0 - excess_delay / (DRAIN_ROUNDS * round)).clamp(MIN_RAMP, 1.0);
        self.pacing_rate = (gain * self.ramp * self.get_limit()).max(MIN_RATE);
    }

    /// The rate that a lasting transfer gets.
    pub(super) fn get_limit(&self) -> f64 {
        (TOTAL_SHARE * self.capacity - self.tunnel_rate)
            .max(MIN_SHARE * self.capacity)
            .max(MIN_RATE)
    }

    /// Whether a waiting packet may leave.
    pub(super) fn request_send(&mut self, now: Timestamp) -> bool {
        self.has_backlog |= now < self.send_at;
        now >= self.send_at
    }

    pub(super) fn record_sent(&mut self, now: Timestamp, length: usize) {
        let duration = Duration::from_secs_f64(length as f64 / self.pacing_rate);
        self.send_at = self.send_at.max(now - MAX_BURST) + duration;
    }

    pub(super) fn get_send_time(&self) -> Timestamp {
        self.send_at
    }

    /// Returns the time since the previous sample, at most [`AVERAGE_TIME`].
    fn update_rates(&mut self, now: Timestamp, counts: [u64; 2]) -> f64 {
        let (previous_at, previous) = self.previous.replace((now, counts)).unwrap_or((now, counts));
        let elapsed = (now - previous_at).as_secs_f64().max(1e-6);
        let weight = 1.0 - (-elapsed / AVERAGE_TIME).exp();
        for (index, rate) in
            [&mut self.tunnel_rate, &mut self.breakout_rate].into_iter().enumerate()
        {
            let sample = counts[index].saturating_sub(previous[index]) as f64 / elapsed;
            *rate += weight * (sample - *rate);
        }
        elapsed.min(AVERAGE_TIME)
    }

    fn decrease_capacity(&mut self, now: Timestamp, round: f64, rate: f64, has_demand: bool) {
        if self.decrease_at.is_some_and(|at| now < at) {
            return;
        }
        // One delay spike on a lightly loaded link says nothing about its capacity.
        let is_lasting = self.decrease_at.is_some();
        if rate > MIN_DECREASE * self.capacity || (is_lasting && has_demand) {
            let estimate =
                (DECREASE * rate).clamp(MIN_DECREASE * self.capacity, DECREASE * self.capacity);
            self.capacity = estimate.max(MIN_RATE);
            self.growth = INITIAL_GROWTH;
        }
        self.decrease_at = Some(now + Duration::from_secs_f64((DRAIN_ROUNDS + 1.0) * round));
    }
}
