//! Tells all shops when the test of one has found this hub impaired. A shop with little traffic
//! would need seconds to notice by itself (`journal/degraded-hubs.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Hub;
use crate::message::Message;

/// The hub loses packets, so it repeats an impairment report with each answer of this time.
const REPEAT_DURATION: Duration = Duration::from_secs(1);
/// It also multiplies its announcements: with 20% loss, two would miss one shop in 25.
const ANNOUNCEMENT_FACTOR: u8 = 2;
/// The least time between two forwarded impairment reports. The tests that one starts end within it.
const MIN_INTERVAL: Duration = Duration::from_secs(5);

impl Hub {
    /// Takes the impairment report of the shop at `index`.
    pub(super) fn handle_impairment_report(&mut self, now: Timestamp, index: usize) {
        if self.impairment_reported_at.is_none_or(|at| now - at >= MIN_INTERVAL) {
            let shop = &self.shops.peers[index].name;
            tracing::warn!(shop, "a shop loses more packets here than at another hub");
            self.impairment_reported_at = Some(now);
            self.schedule_announcements(now, |_, _| true);
            for (_, shop) in &mut self.shops.peers {
                shop.state.announcement_count *= ANNOUNCEMENT_FACTOR;
            }
        }
    }

    /// Sends a recent impairment report to the shop at `index`.
    pub(super) fn forward_impairment_report(&mut self, now: Timestamp, index: usize) {
        if self.impairment_reported_at.is_some_and(|at| now - at < REPEAT_DURATION) {
            Message::ImpairmentReport.send(&mut self.shops.schedule_peer(index).tunnel);
        }
    }
}
