//! Trades delay for CPU time when that is scarce: it limits how often a worker wakes up, like a
//! network card's interrupt moderation, and lengthens its bursts. `journal/batching.md` has the
//! measurements behind the constants.

use std::time::Duration;

use nestgate_wire::{Role, Timestamp};

use crate::clock::get_time;
use crate::contention::Contention;

/// The least time between the iterations of a loaded worker, with CPU to spare and without. A call
/// passes six event loops in a round trip and waits half of this time in each.
const LIGHT_LOAD_CYCLE: Duration = Duration::from_micros(150);
const FULL_LOAD_CYCLE: Duration = Duration::from_micros(500);
/// The length of a burst at full load: three packets at 8 Mbit/s.
const FULL_LOAD_BATCH_TIME: Duration = Duration::from_millis(4);
/// The load goes from light to full over this range of the worker's utilization.
const UTILIZATION_RANGE: (f64, f64) = (0.4, 0.7);
/// A shop that shares its cores with many others has a cycle of this many times its wait for a core,
/// after the wait on an idle host. A call loses the whole cycle at worst, once in each direction.
const CYCLE_PER_WAIT: u32 = 16;
const IDLE_WAIT: Duration = Duration::from_micros(60);
const MAX_CONTENDED_CYCLE: Duration = Duration::from_millis(6);
/// Cycles of at least four steps end at a multiple of this, so that processes share a timer interrupt.
const GRID_STEP_NANOS: u64 = 500_000;
/// A shorter sleep costs as much as the wake-ups that it saves.
const MIN_SLEEP: Duration = Duration::from_micros(60);

/// The batching rules of one worker. The simulator uses them too.
pub struct Cycle {
    started_at: Timestamp,
    /// The moving averages of the time between the starts of iterations, and of the work in one.
    average_length: Duration,
    average_work: Duration,
    /// Only a shop has it. The iterations of hubs and connectors serve many shops already.
    contention: Option<Contention>,
}

impl Cycle {
    /// Creates the state of an idle worker.
    pub fn new(now: Timestamp, role: Role) -> Self {
        Self {
            started_at: now,
            average_length: 4 * FULL_LOAD_CYCLE,
            average_work: Duration::ZERO,
            contention: (role == Role::Shop).then(Contention::default),
        }
    }

    /// Starts an iteration.
    pub fn start(&mut self, now: Timestamp) {
        let length = (now - self.started_at).min(4 * self.get_loaded_length());
        update_average(&mut self.average_length, length);
        self.contention.iter_mut().for_each(|contention| contention.update(now));
        self.started_at = now;
    }

    /// Ends the work of an iteration.
    pub fn end_work(&mut self, now: Timestamp) {
        let work = (now - self.started_at).min(4 * self.get_loaded_length());
        update_average(&mut self.average_work, work);
    }

    /// Whether iterations are so frequent that a sleep is likely to save wake-ups.
    pub(crate) fn is_loaded(&self) -> bool {
        self.average_length < self.get_loaded_length()
    }

    /// See [`Edge::set_batch_time`](nestgate_node::Edge::set_batch_time).
    pub fn get_batch_time(&self) -> Duration {
        FULL_LOAD_BATCH_TIME.mul_f64(self.get_load()).max(self.get_contended_length())
    }

    /// Sleeps outside epoll, so that arriving packets cause no wake-up. Returns the time.
    pub(crate) fn wait_for_end(&self, now: Timestamp) -> Timestamp {
        let remaining = self.get_sleep_time(now);
        if remaining.is_zero() {
            return now;
        }
        std::thread::sleep(remaining);
        get_time()
    }

    /// How long a worker that has no work at `now` sleeps before it looks for more.
    pub fn get_sleep_time(&self, now: Timestamp) -> Duration {
        let remaining = self.get_end() - now;
        if self.is_loaded() && remaining >= MIN_SLEEP { remaining } else { Duration::ZERO }
    }

    fn get_end(&self) -> Timestamp {
        let busy_length =
            LIGHT_LOAD_CYCLE + (FULL_LOAD_CYCLE - LIGHT_LOAD_CYCLE).mul_f64(self.get_load());
        let length = busy_length.max(self.get_contended_length());
        let is_long = length.as_nanos() as u64 >= 4 * GRID_STEP_NANOS;
        let step = if is_long { GRID_STEP_NANOS } else { 1 };
        Timestamp::from_nanos((self.started_at + length).as_nanos() / step * step)
    }

    fn get_loaded_length(&self) -> Duration {
        2 * FULL_LOAD_CYCLE.max(self.get_contended_length())
    }

    fn get_contended_length(&self) -> Duration {
        let wait = self.contention.as_ref().map_or(Duration::ZERO, Contention::get_mean_wait);
        (wait.saturating_sub(IDLE_WAIT) * CYCLE_PER_WAIT).min(MAX_CONTENDED_CYCLE)
    }

    /// The position of the utilization in its range, from 0 to 1.
    fn get_load(&self) -> f64 {
        let utilization = self.average_work.div_duration_f64(self.average_length.max(MIN_SLEEP));
        let (low, high) = UTILIZATION_RANGE;
        ((utilization - low) / (high - low)).clamp(0.0, 1.0)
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
            [(20, 150..151, 0..1), (55, 315..335, 1900..2100), (90, 500..501, 4000..4001)]
        {
            let mut now = Timestamp::ZERO + Duration::from_secs(1);
            let mut cycle = Cycle::new(now, Role::Connector);
            for _ in 0..1000 {
                cycle.end_work(now + Duration::from_micros(work_micros));
                now += Duration::from_micros(100);
                cycle.start(now);
            }
            let (length, batch_time) = (cycle.get_end() - now, cycle.get_batch_time());
            assert!(expected_cycle.contains(&length.as_micros()), "{work_micros}: {length:?}");
            assert!(expected_batch.contains(&batch_time.as_micros()), "{batch_time:?}");
        }
    }
}
