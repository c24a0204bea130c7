//! The send stage of a session. It runs after each turn, and by itself when the pacer allows more.

use std::time::Duration;

use nestgate_wire::packet::Priority;
use nestgate_wire::{Class, Timestamp};

use super::Session;
use crate::packet::InnerPacket;
use crate::scheduler::Scheduler;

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

    /// When to call [`send_packets`](Self::send_packets), at the latest, if the only input since the
    /// previous call was packets, signals and confirmations of delivery. That call's result still applies.
    pub fn get_send_time(&self) -> Timestamp {
        if self.needs_send || self.flows.control.send.get_unsent_length() > 0 {
            return Timestamp::ZERO;
        }
        self.subflows.idle_until.into_iter().fold(Timestamp::MAX, Timestamp::min)
    }

    /// Passes the packets that may leave to `emit`, and returns when to call again. `buffer` is
    /// scratch space. To save CPU time, video and bulk leave in bursts of `batch_time`. They wait for
    /// the next call if `lowest_priority` is urgent.
    pub fn send_packets(
        &mut self,
        now: Timestamp,
        lowest_priority: Priority,
        batch_time: Duration,
        buffer: &mut Vec<u8>,
        emit: impl FnMut(InnerPacket<'_>),
    ) -> Timestamp {
        self.needs_send = false;
        self.flows.advanced_at = now;
        let scheduler = Scheduler {
            now,
            lowest_priority,
            batch_time: batch_time
                .max(self.session_limiter.get_batch_time(now, self.subflows.credentials.side))
                .as_secs_f64(),
            routes: &self.adjusted_routes,
            paths: &mut self.paths,
            subflows: &mut self.subflows,
            flows: &mut self.flows,
            datagrams: &mut self.datagrams,
            routed: &mut self.routed,
            unconfirmed_routed: &mut self.unconfirmed_routed,
            copies: &mut self.copies,
            hub: None,
            session_limiter: &mut self.session_limiter,
            buffer,
            emit,
            timeout: Timestamp::MAX,
        };
        scheduler.run()
    }
}
