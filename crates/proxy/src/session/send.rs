//! The send stage of a session. It runs after each turn, and by itself when the pacer allows more.

use std::io::{self, Read};
use std::time::Duration;

use nestgate_wire::packet::Priority;
use nestgate_wire::{Class, Timestamp};

use super::Session;
use crate::flow_descriptor::FlowId;
use crate::packet::InnerPacket;
use crate::scheduler::{Scheduler, send_due_bursts};

/// Frees the buffers that this thread keeps for its sessions. Call it every few seconds.
pub fn release_spare_send_buffers() {
    crate::flow::send_buffer::release_spare_blocks();
    crate::quic::segmented_packet::release_spare_packets();
    crate::quic::packet_pool::release_spare_buffers();
}

impl Session {
    /// See [`FlowTable::write_stream_from`](crate::FlowTable::write_stream_from). Video and bulk of
    /// an active session need no turn.
    pub fn write_stream_from(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize> {
        self.flows.advanced_at = now;
        self.needs_send = true;
        self.needs_turn |= self.is_idle(now) || self.flows.get_class(flow) < Some(Class::Video);
        self.flows.write_stream_from(flow, source, max_length)
    }

    /// Discards the segments that wait for a pacer, because a policy has denied some of their flows.
    /// The other flows send those bytes again.
    pub fn withdraw_sealed_packets(&mut self) {
        self.subflows.withdraw_sealed_packets(&mut self.flows);
        self.needs_send = true;
    }

    /// Records that the worker's sessions have a lasting queue for it. Video and bulk then keep to one
    /// path each for a second: further paths would only take more CPU time and read-ahead.
    pub fn record_cpu_shortage(&mut self, now: Timestamp) {
        self.session_limiter.record_cpu_shortage(now);
    }

    /// Applies the new limits of the pacer of `path` to all that waits for it.
    pub(super) fn reschedule_path(&mut self, now: Timestamp, path: usize) {
        self.paths[path].reschedule_backlog(path, &mut self.subflows.timers);
        // Another path may now take the flows' unsent bytes. In overload none does, and the rate
        // limit has a timer.
        let is_single_path = |class| self.session_limiter.is_single_path(now, class);
        let is_overloaded = is_single_path(Class::Bulk)
            && (is_single_path(Class::Video) || self.flows.get_scheduled_count(Class::Video) == 0);
        self.needs_send |= !is_overloaded && self.has_elastic_backlog(path);
    }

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
        self.get_scheduler_time().min(self.subflows.timers.get_burst_time())
    }

    fn get_scheduler_time(&self) -> Timestamp {
        if self.needs_send || self.flows.control.send.get_unsent_length() > 0 {
            return Timestamp::ZERO;
        }
        self.subflows.timers.get_scheduler_time()
    }

    /// A cheap substitute for [`send_packets`](Self::send_packets) while only the segments of sealed
    /// packets are due. It causes no event. After `None`, call that method.
    pub fn send_segments(
        &mut self,
        now: Timestamp,
        mut emit: impl FnMut(InnerPacket<'_>),
    ) -> Option<Timestamp> {
        let scheduler_at = self.get_scheduler_time();
        let is_complete = !self.needs_turn
            && now < scheduler_at
            && send_due_bursts(now, &mut self.paths, &mut self.subflows, &mut emit);
        is_complete.then(|| scheduler_at.min(self.subflows.timers.get_burst_time()))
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
        let limited_time = self.session_limiter.get_batch_time(now, self.subflows.credentials.side);
        let batch_time = batch_time.max(limited_time).as_secs_f64();
        Scheduler { lowest_priority, batch_time, ..self.make_scheduler(now, buffer, emit) }.run()
    }

    pub(super) fn make_scheduler<'a, Emit>(
        &'a mut self,
        now: Timestamp,
        buffer: &'a mut Vec<u8>,
        emit: Emit,
    ) -> Scheduler<'a, Emit> {
        Scheduler {
            now,
            lowest_priority: Priority::Urgent,
            batch_time: 0.0,
            extra_report_delay: self.get_extra_report_delay(),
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
        }
    }
}
