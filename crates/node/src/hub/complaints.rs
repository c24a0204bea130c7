//! Tells all shops when the test of one has found this hub impaired. A shop with little traffic
//! would need seconds to notice by itself (`journal/degraded-hubs.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Hub;
use crate::message::Message;

/// The hub loses packets, so it repeats a complaint with each answer of this time.
const REPEAT_DURATION: Duration = Duration::from_secs(1);
/// The least time between two forwarded complaints. The tests that one starts end within it.
const MIN_INTERVAL: Duration = Duration::from_secs(5);

impl Hub {
    /// Takes the complaint of the shop at `index`.
    pub(super) fn handle_complaint(&mut self, now: Timestamp, index: usize) {
        if self.complaint_at.is_none_or(|at| now - at >= MIN_INTERVAL) {
            let shop = &self.shops.peers[index].name;
            tracing::warn!(shop, "a shop loses more packets here than at another hub");
            self.complaint_at = Some(now);
            self.schedule_announcements(now, |_, _| true);
        }
    }

    /// Sends a recent complaint to the shop at `index`.
    pub(super) fn forward_complaint(&mut self, now: Timestamp, index: usize) {
        if self.complaint_at.is_some_and(|at| now - at < REPEAT_DURATION) {
            Message::Complaint.send(&mut self.shops.schedule_peer(index).tunnel);
        }
    }
}
