//! A link parameter as a function of time.

use nestgate_wire::Timestamp;

/// A piecewise linear function of the reference clock. Two points at one time form a step.
#[derive(Clone, Debug, PartialEq)]
pub struct Curve {
    /// Sorted by time; the first is at time zero.
    points: Vec<(Timestamp, f64)>,
}

impl Curve {
    /// Creates a curve from its initial value and `(start, end, new value)` transitions. A
    /// transition that starts during an earlier one replaces the rest of it.
    pub fn new(
        initial_value: f64,
        transitions: impl IntoIterator<Item = (Timestamp, Timestamp, f64)>,
    ) -> Self {
        let mut transitions: Vec<_> = transitions.into_iter().collect();
        transitions.sort_by_key(|&(start, ..)| start);
        let mut curve = Self { points: vec![(Timestamp::ZERO, initial_value)] };
        for (start, end, value) in transitions {
            let start_value = curve.get_value(start);
            curve.points.retain(|&(time, _)| time <= start);
            curve.points.extend([(start, start_value), (end, value)]);
        }
        curve
    }

    /// Returns the value at `time`; at a step, the value after it.
    pub fn get_value(&self, time: Timestamp) -> f64 {
        let index = self.find_next_point(time);
        let (start, start_value) = self.points[index - 1];
        let Some(&(end, end_value)) = self.points.get(index) else { return start_value };
        let fraction = (time.as_nanos() - start.as_nanos()) as f64
            / (end.as_nanos() - start.as_nanos()) as f64;
        start_value + (end_value - start_value) * fraction
    }

    /// Returns the first time after `time` at which the value steps or the slope changes.
    pub fn get_next_breakpoint(&self, time: Timestamp) -> Timestamp {
        self.points.get(self.find_next_point(time)).map_or(Timestamp::MAX, |&(next, _)| next)
    }

    /// Returns the lowest value at any time.
    pub fn get_minimum(&self) -> f64 {
        self.points.iter().map(|&(_, value)| value).fold(f64::INFINITY, f64::min)
    }

    /// Returns the highest value at any time.
    pub fn get_maximum(&self) -> f64 {
        self.points.iter().map(|&(_, value)| value).fold(f64::NEG_INFINITY, f64::max)
    }

    fn find_next_point(&self, time: Timestamp) -> usize {
        self.points.partition_point(|&(point_time, _)| point_time <= time)
    }
}
