//! A gateway's monotonic clock.

use nestgate_wire::Timestamp;

/// A monotonic clock with its own origin and rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct LocalClock {
    /// The reading at the origin of the reference clock.
    offset_nanos: u64,
    /// The relative rate error.
    drift: f64,
}

impl LocalClock {
    pub(super) fn new(offset_nanos: u64, drift_ppm: f64) -> Self {
        Self { offset_nanos, drift: drift_ppm / 1e6 }
    }

    /// Returns the same clock for a reference clock whose zero is at `origin`.
    pub(super) fn move_origin(self, origin: Timestamp) -> Self {
        Self { offset_nanos: self.to_local(origin).as_nanos(), ..self }
    }

    pub(super) fn to_local(self, reference: Timestamp) -> Timestamp {
        let error_nanos = (reference.as_nanos() as f64 * self.drift) as i64;
        let nanos = reference.as_nanos().saturating_add_signed(error_nanos);
        Timestamp::from_nanos(nanos.saturating_add(self.offset_nanos))
    }

    /// Returns a reference time, at most 3 ns late, at which the clock reads at least `local`.
    pub(super) fn to_reference(self, local: Timestamp) -> Timestamp {
        let nanos = local.as_nanos().saturating_sub(self.offset_nanos);
        let error_nanos = (nanos as f64 * self.drift / (1.0 + self.drift)) as i64;
        let margin_nanos = if self.drift == 0.0 { 0 } else { 2 };
        Timestamp::from_nanos(nanos.saturating_add_signed(margin_nanos - error_nanos))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_never_fire_early_on_a_drifting_clock() {
        for drift_ppm in [-200.0, 0.0, 200.0] {
            let clock = LocalClock::new(5_000, drift_ppm);
            let reading = clock.to_local(Timestamp::from_nanos(1_000_000_000)).as_nanos();
            assert_eq!(reading as f64, 1_000_005_000.0 + drift_ppm * 1000.0);
            for local in (1..2000).map(|step| Timestamp::from_nanos(step * 43_210_987_651)) {
                let reached = clock.to_local(clock.to_reference(local));
                assert!(reached >= local && (reached - local).as_nanos() <= 3);
            }
        }
    }
}
