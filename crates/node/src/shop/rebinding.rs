//! Decides when an uplink's socket gets a new source port.
//!
//! A NAT or a carrier can drop one pair of UDP addresses for good. While any hub answers on the
//! uplink, the shop fails over to it. When none does, only a new port helps.

use std::time::Duration;

use nestgate_wire::{MAX_PATHS, Timestamp};

/// The time without a working path before the first change: a handshake and a ping over a
/// satellite take 1.3 s. It doubles with each change, so that a slower path comes up too.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct Rebinding {
    outages: [Option<Outage>; MAX_PATHS],
    is_due: [bool; MAX_PATHS],
}

struct Outage {
    timeout: Duration,
    rebind_at: Timestamp,
}

impl Rebinding {
    /// Takes whether any hub answers on `uplink`.
    pub(super) fn record_state(&mut self, now: Timestamp, uplink: usize, is_working: bool) {
        if is_working {
            self.outages[uplink] = None;
            return;
        }
        let outage = self.outages[uplink]
            .get_or_insert(Outage { timeout: MIN_TIMEOUT, rebind_at: now + MIN_TIMEOUT });
        if now >= outage.rebind_at {
            outage.timeout = (2 * outage.timeout).min(MAX_TIMEOUT);
            outage.rebind_at = now + outage.timeout;
            self.is_due[uplink] = true;
        }
    }

    pub(super) fn poll_uplink(&mut self) -> Option<usize> {
        self.is_due.iter_mut().position(std::mem::take)
    }
}
