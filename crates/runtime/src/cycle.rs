//! Limits how often a loaded worker wakes up, like a network card's interrupt moderation.

use std::time::Duration;

use nestgate_wire::Timestamp;

use crate::clock::get_time;

/// The least time between the iterations of a loaded worker, with CPU to spare and without. A call
/// passes six event loops in a round trip and waits half of this time in each.
const LIGHT_LOAD_CYCLE: Duration = Duration::from_micros(150);
const FULL_LOAD_CYCLE: Duration = Duration::from_micros(400);
/// The cycle grows over this range of the worker's utilization, or over this range of its timer's
/// lateness in seconds, which shows that the host's cores are busy. An idle host is 0.1 ms late.
const UTILIZATION_RANGE: (f64, f64) = (0.4, 0.7);
const LATENESS_RANGE: (f64, f64) = (0.000_12, 0.000_25);
/// A shorter sleep costs as much as the wake-ups that it saves.
const MIN_SLEEP: Duration = Duration::from_micros(60);

pub(crate) struct Cycle {
    started_at: Timestamp,
    /// The moving averages of the time between the starts of iterations, and of the work in one.
    average_length: Duration,
    average_work: Duration,
    average_lateness: Duration,
}

impl Cycle {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            average_length: 4 * FULL_LOAD_CYCLE,
            average_work: Duration::ZERO,
            average_lateness: Duration::ZERO,
        }
    }

    /// Starts an iteration. `deadline` is the time for which the timer was set.
    pub(crate) fn start(&mut self, now: Timestamp, deadline: Timestamp) {
        update_average(&mut self.average_length, now - self.started_at);
        if now >= deadline {
            update_average(&mut self.average_lateness, now - deadline);
        }
        self.started_at = now;
    }

    pub(crate) fn end_work(&mut self, now: Timestamp) {
        update_average(&mut self.average_work, now - self.started_at);
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.average_length < 2 * FULL_LOAD_CYCLE
    }

    /// Sleeps outside epoll, so that arriving packets cause no wake-up. Returns the time.
    pub(crate) fn wait_for_end(&self, now: Timestamp) -> Timestamp {
        let remaining = (self.started_at + self.get_min_length()) - now;
        if !self.is_loaded() || remaining < MIN_SLEEP {
            return now;
        }
        std::thread::sleep(remaining);
        get_time()
    }

    fn get_min_length(&self) -> Duration {
        let utilization = self.average_work.div_duration_f64(self.average_length.max(MIN_SLEEP));
        let scarcity = normalize(utilization, UTILIZATION_RANGE)
            .max(normalize(self.average_lateness.as_secs_f64(), LATENESS_RANGE));
        LIGHT_LOAD_CYCLE + (FULL_LOAD_CYCLE - LIGHT_LOAD_CYCLE).mul_f64(scarcity)
    }
}

fn update_average(average: &mut Duration, sample: Duration) {
    *average = (*average * 31 + sample.min(8 * FULL_LOAD_CYCLE)) / 32;
}

/// The position of `value` in a range, from 0 to 1.
fn normalize(value: f64, (low, high): (f64, f64)) -> f64 {
    ((value - low) / (high - low)).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cycle_grows_with_utilization_or_lateness() {
        for (work_micros, late_micros, expected_micros) in
            [(20, 50, 150..151), (55, 50, 265..285), (90, 50, 400..401), (20, 300, 400..401)]
        {
            let mut now = Timestamp::ZERO + Duration::from_secs(1);
            let mut cycle = Cycle::new(now);
            for _ in 0..1000 {
                cycle.end_work(now + Duration::from_micros(work_micros));
                now += Duration::from_micros(100);
                cycle.start(now, now - Duration::from_micros(late_micros));
            }
            let micros = cycle.get_min_length().as_micros();
            assert!(expected_micros.contains(&micros), "{work_micros}, {late_micros}: {micros} us");
        }
    }
}
