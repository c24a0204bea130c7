//! Applies the data centre's [`RateLimits`] to one session (`journal/overload.md`).

use std::time::Duration;

use nestgate_wire::{Class, RateLimits, Timestamp};

use crate::side::Side;

/// Limits end unless they are renewed within this time, which exceeds a satellite's round trip.
const LIFETIME: Duration = Duration::from_secs(1);
/// A sender that wakes late may catch up on this much time.
const MAX_CREDIT: Duration = Duration::from_millis(10);
/// A hub sends a burst with one system call, so a limited connector sends bursts of this length.
/// A shop's burst would only delay its calls, because the uplink separates the packets again.
const LIMITED_BATCH_TIME: Duration = Duration::from_millis(4);
/// Under a limit below `FULL_PACKET_RATE`, in bytes per second, packets are sized for up to this
/// multiple of it. Smaller packets would cost more CPU time per byte, and so lower the limit further.
/// At that rate, a busy data centre gets packets of 16 segments.
const MAX_PACKET_RATE_FACTOR: f64 = 4.0;
const FULL_PACKET_RATE: f64 = 375e3;
/// Below this bulk limit, in bytes per second, the data centre's queue also slows video.
const LOW_BULK_RATE: f64 = 64e3;

/// One token bucket per class, shared by all paths.
#[derive(Default)]
pub(crate) struct SessionLimiter {
    limits: RateLimits,
    expires_at: Timestamp,
    /// When each class may send next.
    send_times: [Timestamp; 4],
    /// Until then, this end lacks the CPU time to send its backlog.
    cpu_limited_until: Timestamp,
}

impl SessionLimiter {
    pub(crate) fn set_limits(&mut self, now: Timestamp, limits: RateLimits) {
        self.limits = limits;
        self.expires_at = now + LIFETIME;
    }

    pub(crate) fn record_cpu_shortage(&mut self, now: Timestamp) {
        self.cpu_limited_until = now + LIFETIME;
    }

    /// Returns the limit of `class` in bytes per second.
    pub(crate) fn get_rate(&self, now: Timestamp, class: Class) -> Option<f64> {
        self.limits.get_rate(class).filter(|_| now < self.expires_at)
    }

    /// Whether a backlog of `class` is due to the data centre, and must not spill onto other paths.
    pub(crate) fn is_single_path(&self, now: Timestamp, class: Class) -> bool {
        now < self.cpu_limited_until
            || self.get_rate(now, class).is_some()
            || self.get_rate(now, Class::Bulk).is_some_and(|rate| rate < LOW_BULK_RATE)
    }

    /// Returns the highest rate for which the packets of `class` are sized.
    pub(super) fn get_packet_rate(&self, now: Timestamp, class: Class) -> Option<f64> {
        let limit = self.get_rate(now, class)?;
        Some(FULL_PACKET_RATE.clamp(limit, MAX_PACKET_RATE_FACTOR * limit))
    }

    /// Returns the least length of a burst that `side` sends.
    pub(crate) fn get_batch_time(&self, now: Timestamp, side: Side) -> Duration {
        if side == Side::Connector && now < self.expires_at {
            LIMITED_BATCH_TIME
        } else {
            Duration::ZERO
        }
    }

    pub(super) fn get_send_time(&self, class: Class) -> Timestamp {
        self.send_times[class as usize]
    }

    pub(super) fn record_sent(&mut self, now: Timestamp, class: Class, byte_count: usize) {
        if let Some(rate) = self.get_rate(now, class) {
            let send_time = &mut self.send_times[class as usize];
            let time = byte_count as f64 / rate * compute_dither(*send_time);
            *send_time =
                (*send_time).max(now - MAX_CREDIT) + Duration::from_secs_f64(time).min(LIFETIME);
        }
    }
}

/// A pseudo-random factor from 0.75 to 1.25, by Fibonacci hashing. All sessions of a leg have one
/// limit and one packet interval, so without it those that start together would stay in phase.
fn compute_dither(time: Timestamp) -> f64 {
    1.0 + time.as_nanos().wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64 as f64 / i64::MAX as f64 / 4.0
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use super::*;

    #[test]
    fn limit_paces_its_class_until_it_expires() {
        let mut limiter = SessionLimiter::default();
        let now = Timestamp::ZERO;
        limiter.set_limits(now, RateLimits { video: None, bulk: NonZero::new(10_000) });
        for class in [Class::Video, Class::Bulk, Class::Bulk] {
            limiter.record_sent(now, class, 1000);
        }
        assert_eq!(limiter.get_send_time(Class::Video), now);
        (2..10_000).for_each(|_| limiter.record_sent(now, Class::Bulk, 1000));
        let send_time = limiter.get_send_time(Class::Bulk).as_secs_f64();
        assert!((995.0..1005.0).contains(&send_time), "{send_time} s for 10 MB");
        assert_eq!(limiter.get_rate(now + LIFETIME, Class::Bulk), None);
    }
}
