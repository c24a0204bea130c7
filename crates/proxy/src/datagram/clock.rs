//! A safe translation of deadlines to the peer's clock. It needs no synchronization and no
//! assumption about the symmetry of paths.

use nestgate_wire::Timestamp;

/// The assumed limit of drift between two clocks is 1 in this (500 ppm).
const DRIFT_DIVISOR: i128 = 2000;

/// A lower bound of the peer's clock minus the local clock.
///
/// A report that left at `peer_time` and arrived at `now` proves that the offset is at least
/// `peer_time - now`. The bound is loose by the least one-way delay from the peer.
#[derive(Default)]
pub(crate) struct PeerClock {
    /// The bound in nanoseconds, and the local time at which it held.
    bound: Option<(i128, Timestamp)>,
}

impl PeerClock {
    pub(crate) fn record_sample(&mut self, now: Timestamp, peer_micros: u64) {
        let offset = i128::from(peer_micros) * 1000 - i128::from(now.as_nanos());
        if self.get_offset(now).is_none_or(|known| offset > known) {
            self.bound = Some((offset, now));
        }
    }

    /// A time on the peer's clock that is no later than `local_time`.
    pub(crate) fn translate(&self, local_time: Timestamp) -> Option<Timestamp> {
        let nanos = i128::from(local_time.as_nanos()) + self.get_offset(local_time)?;
        Some(Timestamp::from_nanos(nanos.clamp(0, u64::MAX.into()) as u64))
    }

    fn get_offset(&self, time: Timestamp) -> Option<i128> {
        let (offset, at) = self.bound?;
        Some(offset - i128::from(time.as_nanos().abs_diff(at.as_nanos())) / DRIFT_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn translated_deadline_is_never_late_and_at_most_one_delay_early(
            origin_s in 0.0..1e6f64,
            drift_ppm in -400.0..400.0f64,
            delays_s in prop::collection::vec(0.001..0.5f64, 1..30),
        ) {
            let read_peer_clock = |local_s: f64| origin_s + local_s * (1.0 + drift_ppm / 1e6);
            let to_timestamp = |seconds: f64| Timestamp::from_nanos((seconds * 1e9) as u64);
            let mut clock = PeerClock::default();
            for (index, delay_s) in delays_s.into_iter().enumerate() {
                let now_s = 100.0 + index as f64;
                clock.record_sample(to_timestamp(now_s), (read_peer_clock(now_s - delay_s) * 1e6) as u64);
                let translated = clock.translate(to_timestamp(now_s + 0.15)).unwrap();
                let earliness_s = read_peer_clock(now_s + 0.15) - translated.as_secs_f64();
                prop_assert!(earliness_s > 0.0 && earliness_s < delay_s + 0.001);
            }
        }
    }
}
