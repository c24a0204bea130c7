//! Sends control, voice and payments, and the queued datagrams of every class.

use std::time::Duration;

use nestgate_wire::{Class, MAX_PATHS};

use super::chunk_writer::ChunkWriter;
use super::copies::{FrameOutput, FrameWriter};
use super::starvation::StarvationGuard;
use super::{Content, PathSender, Scheduler, fill_packet};
use crate::congestion::pacer::PriorityTraffic;
use crate::datagram::TransitTime;
use crate::flow_descriptor::FlowId;
use crate::packet::InnerPacket;
use crate::quic::subflow_set::SubflowIndex;
use crate::redundancy::{CopyRoute, Frame};

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Sends the queued voice datagrams on `path` while they need not wait, and their copies. It
    /// examines no other traffic.
    pub(crate) fn send_calls(&mut self, path: usize) {
        self.paths[path].pacer.refill(self.now);
        while self.datagrams.has_queued(Class::Voice)
            && !self.paths[path].pacer.has_priority_backlog
            && self.paths[path].pacer.get_priority_send_time(PriorityTraffic::Voice) <= self.now
            && self.subflows.is_usable(SubflowIndex::new(path, Class::Voice))
        {
            let bytes = self.send_datagram(path, Class::Voice).unwrap_or(0);
            self.paths[path].pacer.charge_priority(PriorityTraffic::Voice, bytes);
        }
        self.send_class_copies(Class::Voice);
    }

    /// Returns whether traffic is left waiting.
    pub(super) fn send_priority_traffic(&mut self, path: usize) -> bool {
        let index = SubflowIndex::new(path, Class::Payment);
        let mut has_backlog = false;
        let chunk_count = self.count_priority_chunks(path);
        while self.routes.control == Some(path) && self.write_control(index) {
            // The last control chunk shares its packet with the first datagram or payment.
            if self.flows.control.send.get_unsent_length() > 0 {
                self.flush(path, Class::Payment, Content::Message);
            }
        }
        for (class, traffic) in
            [(Class::Voice, PriorityTraffic::Voice), (Class::Payment, PriorityTraffic::Payments)]
        {
            while self.routes.pinned[class as usize] == Some(path) && self.has_work(path, class) {
                let send_at = self.paths[path].pacer.get_priority_send_time(traffic);
                if send_at > self.now {
                    self.timeout = self.timeout.min(send_at);
                    self.paths[path].pacer.shallow.yield_to_priority();
                    has_backlog = true;
                    break;
                }
                let bytes = self
                    .send_unreliable(path, class, 1)
                    .unwrap_or_else(|| self.send_priority_chunks(path, class));
                self.paths[path].pacer.charge_priority(traffic, bytes);
            }
        }
        self.record_priority_chunks(path, chunk_count);
        self.repeat_overdue_chunks(path);
        // What is left may be a retransmission, which must not meet a full buffer again.
        let busy_until = self.paths[path].pacer.shallow.get_busy_end();
        if busy_until > self.now {
            self.timeout = self.timeout.min(busy_until);
        } else {
            self.flush(path, Class::Payment, Content::Message);
        }
        has_backlog
    }

    fn repeat_overdue_chunks(&mut self, path: usize) {
        let index = SubflowIndex::new(path, Class::Payment);
        let Some(subflow) = self.subflows.get_usable(index) else { return };
        let PathSender { retransmitter, controller, pacer, .. } = &mut self.paths[path];
        let send_at = pacer.get_priority_send_time(PriorityTraffic::Payments);
        let copy = (send_at <= self.now)
            .then(|| retransmitter.poll_copy(self.now, subflow, controller, self.flows));
        self.timeout = self.timeout.min(retransmitter.poll_timeout(subflow).max(send_at));
        if let Some(frame) = copy.flatten() {
            subflow.send_datagram(self.now, frame, false);
            let bytes = self.flush(path, Class::Payment, Content::Message);
            self.paths[path].pacer.charge_priority(PriorityTraffic::Payments, bytes);
        }
    }

    /// Sends the next datagram of `class`, or up to `burst` routed packets, and returns their bytes.
    /// Returns `None` if it is the turn of the streams.
    pub(super) fn send_unreliable(
        &mut self,
        path: usize,
        class: Class,
        burst: usize,
    ) -> Option<usize> {
        if self.routes.pinned[class as usize] != Some(path) {
            return self.send_routed(path, class, burst);
        }
        let is_contended = self.datagrams.has_queued(class)
            && (self.has_routed_packets(path, class) || self.has_stream_data(path, class));
        let turn_bytes = burst * self.get_packet_size(path);
        let guard = &mut self.paths[path].starvation_guards[class as usize];
        if !is_contended {
            *guard = StarvationGuard::default();
        } else if guard.take_turn(self.now, turn_bytes) {
            return self.send_routed(path, class, burst);
        }
        let Some(bytes) = self.send_datagram(path, class) else {
            return self.send_routed(path, class, burst);
        };
        self.paths[path].starvation_guards[class as usize].record_datagram(bytes);
        Some(bytes)
    }

    pub(super) fn has_stream_data(&mut self, path: usize, class: Class) -> bool {
        self.get_unsent_class(path) == Some(class) || self.has_sendable_flow(path, class)
    }

    /// Sends the next datagram of `class`, if there is one, and returns its bytes on `path`.
    fn send_datagram(&mut self, path: usize, class: Class) -> Option<usize> {
        let now = self.now;
        let sender = &self.paths[path];
        let transit_time = TransitTime {
            age_bound: Duration::from_secs_f32(sender.age_bound.unwrap_or(0.0)),
            queue_delay: Duration::from_secs_f32(sender.controller.signal.peak_queue_delay),
        };
        let frame = self.datagrams.pop_frame(now, class, transit_time)?;
        let content = if frame.realtime { Content::Realtime } else { Content::Message };
        let mut writer = FrameWriter {
            now,
            subflow: self.subflows.get_usable(SubflowIndex::new(path, class))?,
            pacer: &mut self.paths[path].pacer,
            buffer: self.buffer,
            emit: &mut self.emit,
            template: content.make_packet(path, class),
            output: FrameOutput::default(),
        };
        let is_call = class == Class::Voice && frame.realtime;
        let calls = &mut self.copies.queues[Class::Voice as usize];
        if is_call && frame.header.fragment.is_none() && self.routes.repeat_counts != [0; MAX_PATHS]
        {
            let route = CopyRoute::Path { path, repeat_count: self.routes.repeat_counts[path] };
            let repeat = calls.take_last_repeat(now, frame.header.flow, route);
            repeat.into_iter().for_each(|repeat| writer.write_frame(Frame::Datagram(repeat)));
        }
        writer.write_frame(Frame::Datagram(&frame));
        let FrameOutput { sent_bytes, needs_flush } = writer.output;
        if is_call {
            calls.record_datagram(now, path, frame, &mut self.datagrams.spare_payloads);
        }
        Some(sent_bytes + if needs_flush { self.flush(path, class, content) } else { 0 })
    }

    /// Sends one packet of the payment or voice streams, and returns its bytes.
    fn send_priority_chunks(&mut self, path: usize, class: Class) -> usize {
        let packet_size = self.get_packet_size(path);
        let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, class)) else {
            return 0;
        };
        let mut writer = ChunkWriter::for_stream(self.now, subflow, packet_size);
        fill_packet(self.now, &mut writer, self.flows, class, 0, &self.paths[path].shares);
        writer.finish(self.flows);
        self.flush(path, class, Content::Message)
    }

    /// Gives the subflow one packet of the control flow. Returns whether there was any.
    pub(super) fn write_control(&mut self, index: SubflowIndex) -> bool {
        let packet_size = self.get_packet_size(index.get_path());
        let has_unsent = self.flows.control.send.get_unsent_length() > 0;
        let Some(subflow) = self.subflows.get_usable(index).filter(|_| has_unsent) else {
            return false;
        };
        // A message must not wait for the repair of earlier bytes.
        self.copies.withdraw_direct_control(self.flows);
        let mut writer = ChunkWriter::for_stream(self.now, subflow, packet_size);
        writer.add_chunk(self.flows, FlowId::CONTROL, 0, usize::MAX);
        writer.finish(self.flows);
        true
    }
}
