//! When a socket on which no hub answers gets a new source port.
//!
//! A NAT, a firewall or a carrier can drop one pair of UDP addresses permanently. The driver still
//! receives on the previous port, so a change during a stall of the link loses no packet.

use std::fmt::Display;
use std::time::Duration;

use nestgate_wire::Timestamp;

/// The least time between changes is this many base RTTs: the hub's answer to the first packet from
/// a new port, and its validation of that port, take two.
const INTERVAL_RTTS: u32 = 3;
const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// It replaces that time on a socket without a measured RTT, and exceeds a satellite's.
const UNMEASURED_INTERVAL: Duration = Duration::from_millis(700);
/// The time between changes grows to this fraction of the outage, so that a slower path comes up
/// too and a long outage takes few NAT mappings.
const OUTAGE_DIVISOR: u32 = 4;
const MAX_INTERVAL: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(crate) struct PortSchedule {
    failed_at: Option<Timestamp>,
    /// The earliest time of the next change.
    rebind_at: Timestamp,
    /// The changes in the present outage.
    change_count: u32,
    is_due: bool,
}

impl PortSchedule {
    /// Returns whether the port changes now. `socket` is its name in the log.
    pub(crate) fn record_state(
        &mut self,
        now: Timestamp,
        socket: impl Display,
        is_working: bool,
        rtt: Option<Duration>,
    ) -> bool {
        let interval = rtt.map_or(UNMEASURED_INTERVAL, |rtt| MIN_INTERVAL.max(INTERVAL_RTTS * rtt));
        if is_working {
            if let Some(failed_at) = self.failed_at.take() {
                self.rebind_at = self.rebind_at.min(now + interval);
                if let change_count @ 1.. = std::mem::take(&mut self.change_count) {
                    tracing::info!(
                        %socket, change_count, outage_ms = (now - failed_at).as_millis() as u64,
                        "an outage ended on a new source port; the network may drop the previous one"
                    );
                }
            }
            return false;
        }
        if self.failed_at.is_none() && rtt.is_none() {
            self.rebind_at = now + interval;
        }
        let outage = now - *self.failed_at.get_or_insert(now);
        if now < self.rebind_at {
            return false;
        }
        self.rebind_at = now + (outage / OUTAGE_DIVISOR).max(interval).min(MAX_INTERVAL);
        self.change_count += 1;
        self.is_due = true;
        true
    }

    /// Returns once after each change whether the driver must now carry it out.
    pub(crate) fn poll_change(&mut self) -> bool {
        std::mem::take(&mut self.is_due)
    }

    /// Whether the driver has changed the port, and no hub has answered since.
    pub(crate) fn is_port_unconfirmed(&self) -> bool {
        self.change_count > u32::from(self.is_due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the changes during an outage, in milliseconds.
    fn list_changes(rtt_ms: Option<u64>, outage_ms: u64) -> Vec<u64> {
        let mut schedule = PortSchedule::default();
        let times = (0..outage_ms).step_by(50).filter(|&millis| {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            schedule.record_state(now, "socket", false, rtt_ms.map(Duration::from_millis))
        });
        times.collect()
    }

    #[test]
    fn port_changes_at_once_and_then_ever_more_rarely() {
        assert_eq!(list_changes(Some(60), 1200), [0, 500, 1000]);
        assert_eq!(list_changes(Some(600), 4000), [0, 1800, 3600]);
        assert_eq!(list_changes(None, 1500), [700, 1400]);
        assert!(list_changes(Some(60), 3_600_000).len() < 140);
    }
}
