//! Tells the owner whether frequent input has given the session work. Most packets, signals and
//! confirmations give none, and a turn costs a busy connector many cache misses (`journal/capacity.md`).

use nestgate_wire::{Class, Timestamp};

use super::Session;

impl Session {
    /// Whether payments, voice or control messages wait to be sent.
    pub fn has_urgent_data(&self) -> bool {
        let has_data = |class: Class| {
            self.datagrams.has_queued(class)
                || self.flows.get_scheduled_count(class) > 0
                || !self.routed[class as usize].is_empty()
        };
        self.flows.control.send.get_unsent_length() > 0
            || [Class::Voice, Class::Payment].into_iter().any(has_data)
    }

    /// When to call [`advance`](Self::advance), at the latest, if the only input since the previous
    /// call was packets, signals and confirmations of delivery. That call's result still applies.
    pub fn get_turn_time(&self) -> Timestamp {
        if self.needs_turn || self.flows.control.send.get_unsent_length() > 0 {
            return Timestamp::ZERO;
        }
        let timeout = self.maintenance_at.min(self.get_report_time());
        self.subflows.idle_until.into_iter().fold(timeout, Timestamp::min)
    }
}
