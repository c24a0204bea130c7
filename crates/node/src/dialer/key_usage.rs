//! The limits on the use of one pair of outer keys.

use std::time::Duration;

use nestgate_wire::Timestamp;

/// Keys expire at either limit, and are replaced at half of it. The packet limit is that of
/// AES-GCM for packets under 2 KiB (RFC 9001, B.1), here for both directions together.
const MAX_KEY_AGE: Duration = Duration::from_secs(3600);
const MAX_KEY_PACKETS: u64 = 1 << 28;

pub(super) struct KeyUsage {
    installed_at: Timestamp,
    /// The tunnel's packet count at `installed_at`.
    initial_packet_count: u64,
    rekey_at: Timestamp,
}

impl KeyUsage {
    pub(super) fn new(now: Timestamp, packet_count: u64) -> Self {
        Self {
            installed_at: now,
            initial_packet_count: packet_count,
            rekey_at: now + MAX_KEY_AGE / 2,
        }
    }

    pub(super) fn get_rekey_time(&self) -> Timestamp {
        self.rekey_at
    }

    pub(super) fn request_rekey(&mut self) {
        self.rekey_at = self.installed_at;
    }

    /// Takes the tunnel's packet count, and returns whether the keys have expired.
    pub(super) fn check_expiry(&mut self, now: Timestamp, packet_count: u64) -> bool {
        let used_count = packet_count - self.initial_packet_count;
        if used_count >= MAX_KEY_PACKETS / 2 {
            self.rekey_at = self.rekey_at.min(now);
        }
        used_count >= MAX_KEY_PACKETS || now - self.installed_at >= MAX_KEY_AGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_replaced_at_half_of_each_limit_and_expire_at_it() {
        let now = Timestamp::ZERO + Duration::from_secs(1);
        let mut usage = KeyUsage::new(Timestamp::ZERO, 1000);
        assert!(!usage.check_expiry(now, 999 + (1 << 27)));
        assert_eq!(usage.get_rekey_time(), Timestamp::ZERO + Duration::from_secs(1800));
        assert!(!usage.check_expiry(now, 1000 + (1 << 27)));
        assert_eq!(usage.get_rekey_time(), now);
        assert!(!usage.check_expiry(now + Duration::from_secs(3598), 999 + (1 << 28)));
        assert!(usage.check_expiry(now, 1000 + (1 << 28)));
        assert!(usage.check_expiry(now + Duration::from_secs(3599), 1000));
    }
}
