//! Trades delay for CPU time when that is scarce: it limits how often a worker wakes up, like a
//! network card's interrupt moderation, and lengthens its bursts. `journal/batching.md` has the
//! measurements behind the constants.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

use crate::clock::get_time;

/// Payments and voice are served again at the first end of a step after this time. A call passes
/// four data-centre workers in a round trip, and waits about this long in each.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// The time after which an iteration reads no further batch of packets of one priority.
pub const RECEIVE_BUDGET: Duration = Duration::from_micros(1500);
/// Video and bulk get that time in this many steps.
pub(crate) const RECEIVE_STEP_COUNT: u32 = 2;
/// While urgent packets are left waiting, this many iterations in a row take no video or bulk. The
/// next one does, because anybody can send packets that claim to be urgent.
const MAX_URGENT_ONLY_ITERATIONS: u32 = 7;
/// Nor do they last longer than this, because no budget limits the time in which they send.
const MAX_URGENT_ONLY_TIME: Duration =
    RECEIVE_BUDGET.saturating_mul(MAX_URGENT_ONLY_ITERATIONS + 1);
/// Under a CPU quota, an iteration offers video and bulk at least the CPU time of the urgent work
/// since their previous turn, divided by this.
const URGENT_WEIGHT: u32 = 10;
/// After this much of that work, none interrupts video, bulk and the timers. Under a small quota, each
/// interruption can take a whole period, and an iteration would last seconds.
const MAX_URGENT_CPU_TIME: Duration = Duration::from_millis(3);
/// The time after which an iteration gives no more turns to the streams of one priority.
pub const STREAM_BUDGET: Duration = Duration::from_micros(800);
/// The least time between the iterations of a loaded worker.
const CYCLE_LENGTH: Ramp =
    Ramp { utilization: 0.25..0.7, time: Duration::from_micros(150)..Duration::from_micros(1500) };
/// The length of a burst of video or bulk, which queues ahead of voice on a full link. The maximum
/// is three packets at 8 Mbit/s.
const BATCH_TIME: Ramp =
    Ramp { utilization: 0.4..0.7, time: Duration::ZERO..Duration::from_millis(4) };
/// A nearly full worker adds this, whatever its number of shops. Pacers ignore it, and one-way streams
/// wait longer for fewer writes and reports (`journal/fast-path-events.md`).
const EXTRA_BATCH_TIME: Ramp =
    Ramp { utilization: 0.55..0.8, time: Duration::ZERO..Duration::from_millis(4) };
/// A worker's utilization counts once for this many of its shops, and at most `MAX_UTILIZATION_FACTOR`
/// times. A shared worker thus batches early, and a cheaper one no less (`journal/hub-fast-path.md`).
/// With fewer shops its cycle stays short, because that is a part of a fast flow's round trip.
const SHOPS_PER_FACTOR: f64 = 16.0;
const MAX_UTILIZATION_FACTOR: f64 = 4.0;
/// For this long after [`WakeupModerator::record_fast_stream`], the cycle has its least length.
const FAST_STREAM_HOLD: Duration = Duration::from_millis(10);
/// A worker is loaded if its next input arrives within this time after a cycle, on average.
const MAX_LOADED_WAIT: Duration = Duration::from_micros(850);
/// A shorter sleep costs as much as the wake-ups that it saves.
const MIN_SLEEP: Duration = Duration::from_micros(60);

/// A time that grows linearly over a range of the worker's utilization.
struct Ramp {
    utilization: Range<f64>,
    time: Range<Duration>,
}

impl Ramp {
    fn get_time(&self, utilization: f64) -> Duration {
        let Range { start, end } = self.utilization;
        let fraction = ((utilization - start) / (end - start)).clamp(0.0, 1.0);
        self.time.start + (self.time.end - self.time.start).mul_f64(fraction)
    }
}

/// The batching rules of one worker. The simulator uses them too.
pub struct WakeupModerator {
    started_at: Timestamp,
    /// The moving averages of the time between the starts of iterations, and of the work in one.
    average_length: Duration,
    average_work: Duration,
    fast_stream_until: Timestamp,
    routed_flow_until: Timestamp,
    urgent_only_count: u32,
    /// The start of the latest iteration that took video and bulk.
    admitted_at: Timestamp,
    slice_end: Timestamp,
    /// The fraction of a core that the CPU quota leaves to the worker.
    core_fraction: f64,
    /// See [`SHOPS_PER_FACTOR`]. It is below 1 on a hub or a connector with few shops.
    shop_factor: f64,
    /// Under that quota, the CPU time of urgent work since video and bulk were last admitted.
    urgent_time: Duration,
    /// The budget that this time has earned them for the present iteration.
    earned_time: Duration,
}

impl WakeupModerator {
    /// Creates the state of an idle worker.
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            average_length: 2 * MAX_LOADED_WAIT,
            average_work: Duration::ZERO,
            fast_stream_until: Timestamp::ZERO,
            routed_flow_until: Timestamp::ZERO,
            urgent_only_count: 0,
            admitted_at: now,
            slice_end: now,
            core_fraction: 1.0,
            shop_factor: 1.0,
            urgent_time: Duration::ZERO,
            earned_time: Duration::ZERO,
        }
    }

    /// Starts an iteration.
    pub fn start(&mut self, now: Timestamp) {
        let length = (now - self.started_at).min(4 * self.get_loaded_length());
        update_average(&mut self.average_length, length);
        self.started_at = now;
    }

    /// Ends the work of an iteration.
    pub fn end_work(&mut self, now: Timestamp) {
        let work = (now - self.started_at).min(4 * self.get_loaded_length());
        update_average(&mut self.average_work, work);
    }

    /// Returns whether this iteration takes video and bulk, after its urgent input.
    pub fn admit_elastic_input(&mut self, has_urgent_backlog: bool) -> bool {
        let is_admitted = !has_urgent_backlog
            || self.urgent_only_count == MAX_URGENT_ONLY_ITERATIONS
            || self.started_at - self.admitted_at >= MAX_URGENT_ONLY_TIME
            || self.is_elastic_overdue();
        self.urgent_only_count = if is_admitted { 0 } else { self.urgent_only_count + 1 };
        if is_admitted {
            self.admitted_at = self.started_at;
            self.earned_time = std::mem::take(&mut self.urgent_time) / URGENT_WEIGHT;
        }
        is_admitted
    }

    /// Takes [`Gateway::count_shops`](nestgate_node::Gateway::count_shops).
    pub(crate) fn set_shop_count(&mut self, shop_count: usize) {
        let factor = (shop_count as f64 / SHOPS_PER_FACTOR).min(MAX_UTILIZATION_FACTOR);
        self.shop_factor = if shop_count == 0 { 1.0 } else { factor };
    }

    /// Takes the process's CPU quota, in cores.
    pub(crate) fn set_cpu_quota(&mut self, core_count: Option<f64>) {
        self.core_fraction = core_count.map_or(1.0, |count| count.min(1.0));
    }

    pub(crate) fn has_cpu_quota(&self) -> bool {
        self.core_fraction < 1.0
    }

    pub(crate) fn record_urgent_time(&mut self, cpu_time: Duration) {
        self.urgent_time += cpu_time;
    }

    /// Shortens `budget` so that the work and the following wait for the quota take that long,
    /// unless urgent work would then leave video and bulk less than their share.
    pub(crate) fn scale_budget(&self, budget: Duration) -> Duration {
        self.earned_time.clamp(budget.mul_f64(self.core_fraction), budget)
    }

    /// Records that the urgent input has been served.
    pub(crate) fn start_time_slice(&mut self, now: Timestamp) {
        self.slice_end = now + TIME_SLICE;
    }

    pub(crate) fn is_time_slice_over(&self, now: Timestamp) -> bool {
        now >= self.slice_end && !self.is_elastic_overdue()
    }

    fn is_elastic_overdue(&self) -> bool {
        self.urgent_time >= MAX_URGENT_CPU_TIME
    }

    /// Records that one stream has filled a whole turn. A long cycle would limit it to one socket
    /// buffer per cycle.
    pub(crate) fn record_fast_stream(&mut self) {
        self.fast_stream_until = self.started_at + FAST_STREAM_HOLD;
    }

    /// Records a fast routed flow. Each sleep adds to its RTT, and so lowers its rate. A worker with
    /// many shops sleeps nevertheless (`journal/routed-fast-path.md`).
    pub(crate) fn record_routed_flow(&mut self) {
        if self.shop_factor <= 1.0 {
            self.routed_flow_until = self.started_at + FAST_STREAM_HOLD;
        }
    }

    /// Whether iterations are so frequent that a sleep is likely to save wake-ups.
    pub(crate) fn is_loaded(&self) -> bool {
        self.average_length < self.get_loaded_length()
    }

    /// See [`Edge::set_batch_time`](nestgate_node::Edge::set_batch_time).
    pub fn get_batch_time(&self) -> Duration {
        let utilization = self.get_utilization();
        BATCH_TIME.get_time(utilization * self.shop_factor.max(1.0))
            + EXTRA_BATCH_TIME.get_time(utilization)
    }

    /// Sleeps outside epoll, so that arriving packets cause no wake-up. Returns whether the time
    /// slice has ended before the cycle.
    pub(crate) fn sleep_for_time_slice(&self) -> bool {
        let now = get_time();
        let (cycle_time, slice_time) = (self.get_sleep_time(now), self.slice_end - now);
        let is_interrupted = slice_time + TIME_SLICE / 2 < cycle_time;
        std::thread::sleep(if is_interrupted { slice_time } else { cycle_time });
        is_interrupted
    }

    /// How long a worker that has no work at `now` sleeps before it looks for more.
    pub fn get_sleep_time(&self, now: Timestamp) -> Duration {
        let remaining = self.started_at + self.get_length() - now;
        if self.is_loaded() && remaining >= MIN_SLEEP { remaining } else { Duration::ZERO }
    }

    fn get_length(&self) -> Duration {
        if self.started_at < self.routed_flow_until {
            return Duration::ZERO;
        }
        if self.started_at < self.fast_stream_until {
            return CYCLE_LENGTH.time.start;
        }
        CYCLE_LENGTH.get_time(self.get_utilization() * self.shop_factor)
    }

    fn get_loaded_length(&self) -> Duration {
        CYCLE_LENGTH.get_time(self.get_utilization() * self.shop_factor) + MAX_LOADED_WAIT
    }

    fn get_utilization(&self) -> f64 {
        let fraction = self.average_work.div_duration_f64(self.average_length.max(MIN_SLEEP));
        fraction / self.core_fraction
    }
}

fn update_average(average: &mut Duration, sample: Duration) {
    *average = (*average * 31 + sample) / 32;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cycle_and_batch_time_grow_with_utilization() {
        for (work_micros, expected_cycle, expected_batch) in
            [(20, 150..151, 0..1), (55, 1030..1070, 1900..2100), (95, 1500..1501, 8000..8001)]
        {
            let mut now = Timestamp::ZERO + Duration::from_secs(1);
            let mut moderator = WakeupModerator::new(now);
            for _ in 0..1000 {
                moderator.end_work(now + Duration::from_micros(work_micros));
                now += Duration::from_micros(100);
                moderator.start(now);
            }
            let (length, batch_time) = (moderator.get_length(), moderator.get_batch_time());
            assert!(expected_cycle.contains(&length.as_micros()), "{work_micros}: {length:?}");
            assert!(expected_batch.contains(&batch_time.as_micros()), "{batch_time:?}");
            moderator.record_fast_stream();
            assert_eq!(moderator.get_length(), CYCLE_LENGTH.time.start);
        }
    }

    #[test]
    fn worker_with_many_shops_batches_at_a_low_utilization() {
        let mut moderator = WakeupModerator::new(Timestamp::ZERO);
        moderator.average_work = moderator.average_length / 5;
        let cycles = [0, 16, 32, 64, 500].map(|shop_count| {
            moderator.set_shop_count(shop_count);
            moderator.get_length().as_micros().next_multiple_of(10)
        });
        assert_eq!(cycles, [150, 150, 600, 1500, 1500]);
        moderator.average_work = moderator.average_length;
        moderator.set_shop_count(2);
        assert_eq!(moderator.get_length(), CYCLE_LENGTH.time.start);
        assert_eq!(moderator.get_batch_time(), BATCH_TIME.time.end + EXTRA_BATCH_TIME.time.end);
    }

    #[test]
    fn long_urgent_iterations_leave_elastic_input_an_eighth_of_the_time() {
        let mut moderator = WakeupModerator::new(Timestamp::ZERO);
        let admitted = (1..=80).filter(|&index| {
            moderator.start(Timestamp::ZERO + 4 * RECEIVE_BUDGET * index);
            moderator.admit_elastic_input(true)
        });
        assert_eq!(admitted.count(), 40);
    }

    #[test]
    fn urgent_work_under_a_quota_earns_elastic_work_an_uninterrupted_turn() {
        for (urgent_micros, expected_micros, is_overdue) in [(100, 60, false), (4000, 400, true)] {
            let mut moderator = WakeupModerator::new(Timestamp::ZERO);
            moderator.set_cpu_quota(Some(0.04));
            moderator.record_urgent_time(Duration::from_micros(urgent_micros));
            assert_eq!(moderator.is_time_slice_over(Timestamp::ZERO), !is_overdue);
            assert!(moderator.admit_elastic_input(is_overdue));
            assert_eq!(moderator.scale_budget(RECEIVE_BUDGET).as_micros(), expected_micros);
        }
    }

    #[test]
    fn urgent_backlog_leaves_elastic_input_one_iteration_in_eight() {
        let mut moderator = WakeupModerator::new(Timestamp::ZERO);
        for (has_urgent_backlog, expected_count) in [(true, 10), (false, 80)] {
            let admitted = (0..80).filter(|_| moderator.admit_elastic_input(has_urgent_backlog));
            assert_eq!(admitted.count(), expected_count);
        }
    }
}
