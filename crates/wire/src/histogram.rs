//! A sparse histogram of durations.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each power of two has 2^5 buckets, so a quantile is overstated by at most 1/32.
const PRECISION_BITS: u32 = 5;
/// The width of the narrowest bucket.
const UNIT_NANOS: u64 = 16_000;

/// Counts durations in logarithmic buckets. It is small when few buckets are used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Bucket indices in increasing order, with their counts.
    buckets: Vec<(u16, u64)>,
}

impl Histogram {
    /// Counts one duration.
    pub fn record(&mut self, duration: Duration) {
        self.record_many(duration, 1);
    }

    /// Counts a duration `count` times.
    pub fn record_many(&mut self, duration: Duration, count: u64) {
        let nanos = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        let units = nanos.div_ceil(UNIT_NANOS);
        let shift = (units | 1).ilog2().saturating_sub(PRECISION_BITS);
        let bucket = (u64::from(shift) << PRECISION_BITS) + (units >> shift);
        self.add_count(bucket as u16, count);
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        for &(bucket, count) in &other.buckets {
            self.add_count(bucket, count);
        }
    }

    /// Returns the counts since `earlier`, or `None` if that is no earlier state of this histogram.
    pub fn checked_sub(&self, earlier: &Self) -> Option<Self> {
        let mut buckets = self.buckets.clone();
        for &(bucket, count) in &earlier.buckets {
            let index = buckets.binary_search_by_key(&bucket, |entry| entry.0).ok()?;
            buckets[index].1 = buckets[index].1.checked_sub(count)?;
        }
        buckets.retain(|&(_, count)| count > 0);
        Some(Self { buckets })
    }

    /// The number of durations.
    pub fn count_samples(&self) -> u64 {
        self.buckets.iter().map(|&(_, count)| count).sum()
    }

    /// The upper bound of the bucket that holds the nearest-rank `quantile` (0 to 1), in
    /// milliseconds; `None` if the histogram is empty.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (self.count_samples() as f64 * quantile).ceil() as u64;
        let mut cumulative = 0;
        let &(bucket, _) = self.buckets.iter().find(|&&(_, count)| {
            cumulative += count;
            cumulative >= rank
        })?;
        let shift = u32::from(bucket >> PRECISION_BITS).saturating_sub(1);
        let mantissa = f64::from(bucket) - f64::from(shift << PRECISION_BITS);
        let units = (mantissa + 1.0) * f64::from(shift).exp2() - 1.0;
        Some(units * UNIT_NANOS as f64 / 1e6)
    }

    fn add_count(&mut self, bucket: u16, count: u64) {
        match self.buckets.binary_search_by_key(&bucket, |entry| entry.0) {
            Ok(index) => self.buckets[index].1 += count,
            Err(index) => self.buckets.insert(index, (bucket, count)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantile_is_a_tight_upper_bound() {
        for micros in [0, 1, 16, 500, 1023, 1025, 2000, 60_000, 800_000, 90_000_000] {
            let mut histogram = Histogram::default();
            histogram.record(Duration::from_micros(micros));
            let exact = micros as f64 / 1e3;
            let bound = histogram.get_quantile_ms(0.99).expect("one sample");
            assert!(bound >= exact && bound <= exact * 1.032 + 0.016, "{exact}: {bound}");
        }
    }
}
