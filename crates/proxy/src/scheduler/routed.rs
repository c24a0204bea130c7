//! Sends routed IP packets.

use std::time::Duration;

use nestgate_wire::{Class, encode_record};

use super::elastic::{MAX_PACKET_TIME, compute_segment_count};
use super::{Content, Scheduler};
use crate::message::DatagramHeader;
use crate::packet::InnerPacket;
use crate::quic::connection::DATAGRAM_OVERHEAD;
use crate::quic::segment::TRAILER_LENGTH;
use crate::quic::subflow_set::SubflowIndex;
use crate::routed::batch::{ENTRY_HEADER_LENGTH, write_entry_header};
use crate::routed::{PopLimits, ROUTED_MTU, is_udp};

/// The fewest segments for which packets are batched. Below that, a batch saves nothing.
const MIN_BATCH_SEGMENTS: usize = 4;
/// The least capacity of a batch. With a small MTU, that many segments do not hold one routed packet.
const MIN_BATCH_CAPACITY: usize = 2 * ROUTED_MTU;
/// What a batch leaves free for an ACK frame.
const ACK_RESERVE: usize = 24;

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    pub(super) fn has_routed_packets(&self, path: usize, class: Class) -> bool {
        let queue = &self.routed[class as usize];
        !queue.is_empty()
            && self.now >= queue.spacing.next_send_at
            && self.routes.get_routed_path(class) == Some(path)
    }

    /// Sends routed packets of `class` if it is their turn, and returns their bytes. A turn of video
    /// or bulk has about the bytes of `burst` full packets, as that of the streams has.
    pub(super) fn send_routed(&mut self, path: usize, class: Class, burst: usize) -> Option<usize> {
        if !self.has_routed_packets(path, class) {
            return None;
        }
        let has_stream_data = self.has_stream_data(path, class);
        let is_routed_turn = &mut self.paths[path].is_routed_turn[class as usize];
        *is_routed_turn = !*is_routed_turn || !has_stream_data;
        if !*is_routed_turn {
            return None;
        }
        let min_bytes = match class {
            Class::Payment | Class::Voice => 1,
            Class::Video | Class::Bulk => {
                let packet_size = self.get_packet_size(path).min(ROUTED_MTU);
                // Under a rate limit, the streams' turn is one packet of this length.
                let rate = self.session_limiter.get_packet_rate(self.now, class);
                let max_bytes = rate.map_or(usize::MAX, |rate| (rate * MAX_PACKET_TIME) as usize);
                (burst * packet_size).min(max_bytes.max(packet_size)) - packet_size / 2
            }
        };
        let (rtt, mut bytes) = (self.get_base_rtt(path), 0);
        while bytes < min_bytes && self.has_routed_packets(path, class) {
            let capacity = self.compute_batch_capacity(path, min_bytes - bytes);
            let sent_bytes = if let Some(capacity) = capacity {
                self.send_routed_batch(path, class, capacity)
            } else {
                let (mut packet, mut dropped) = (Vec::new(), Vec::new());
                let limits = PopLimits::for_single_packet(rtt);
                let queue = &mut self.routed[class as usize];
                let popped = queue.pop(self.now, limits, &mut packet, &mut dropped);
                self.flows.events.extend(self.unconfirmed_routed.build_refusals(dropped));
                popped.map_or(Some(0), |_| self.send_routed_packet(path, class, &packet))
            };
            bytes += sent_bytes?;
        }
        Some(bytes)
    }

    /// Sends a packet of a sparse flow of `class` that has had no turn in time, or sets the timer.
    pub(super) fn send_overdue_routed(&mut self, path: usize, class: Class) {
        let queue = &self.routed[class as usize];
        if !queue.is_empty() && queue.spacing.next_send_at > self.now {
            self.timeout = self.timeout.min(queue.spacing.next_send_at);
        }
        if !self.has_routed_packets(path, class)
            || !self.subflows.is_working(path, class, &self.paths[path].controller.signal)
        {
            return;
        }
        let rtt = self.get_base_rtt(path);
        while let Some(send_at) = self.routed[class as usize].get_sparse_send_time() {
            if send_at > self.now {
                self.timeout = self.timeout.min(send_at);
                return;
            }
            let mut dropped = Vec::new();
            let packet = self.routed[class as usize].pop_sparse(self.now, rtt, &mut dropped);
            self.flows.events.extend(self.unconfirmed_routed.build_refusals(dropped));
            if let Some(bytes) = packet.and_then(|it| self.send_routed_packet(path, class, &it)) {
                self.routed[class as usize].record_sparse_sent(self.now, bytes);
            }
        }
    }

    fn get_base_rtt(&self, path: usize) -> Duration {
        Duration::from_secs_f32(self.paths[path].controller.signal.base_rtt)
    }

    /// The time after which a receipt can arrive. It returns on the control path.
    fn get_receipt_rtt(&self, path: usize) -> Duration {
        let rtts = [path, self.routes.control.unwrap_or(path)]
            .map(|path| self.paths[path].controller.signal.get_rtt());
        Duration::from_secs_f32(rtts[0].max(rtts[1]))
    }

    /// The most bytes of a batch, if the pacer lets `byte_count` bytes leave now; `None` if packets
    /// leave singly. No batch waits for the pacer, so it delays no other packet for longer than those would.
    fn compute_batch_capacity(&self, path: usize, byte_count: usize) -> Option<usize> {
        if !self.unconfirmed_routed.is_batch_accepted {
            return None;
        }
        let size = self.get_packet_size(path).min(ROUTED_MTU);
        let byte_count =
            (byte_count + size / 2).min(self.unconfirmed_routed.get_max_batch_length());
        let loss = self.paths[path].controller.signal.loss;
        let segment_count = compute_segment_count(byte_count as f64, loss, size);
        let capacity = (segment_count * (self.get_packet_size(path) + 1 - TRAILER_LENGTH))
            .saturating_sub(1 + DATAGRAM_OVERHEAD + ACK_RESERVE);
        (segment_count >= MIN_BATCH_SEGMENTS && capacity >= MIN_BATCH_CAPACITY).then_some(capacity)
    }

    /// Sends one QUIC packet with at most `capacity` bytes of a batch. Returns like
    /// [`send_routed_packet`](Self::send_routed_packet).
    fn send_routed_batch(&mut self, path: usize, class: Class, capacity: usize) -> Option<usize> {
        let segment_size = self.get_packet_size(path) + 1;
        let (rtt, receipt_rtt) = (self.get_base_rtt(path), self.get_receipt_rtt(path));
        let (queue, unconfirmed) =
            (&mut self.routed[class as usize], &mut *self.unconfirmed_routed);
        let mut frame = Vec::with_capacity(capacity.min(2 * queue.get_queued_bytes()));
        encode_record(&DatagramHeader::RoutedBatch, &mut frame);
        let (first_start, mut last_entry, mut dropped) = (frame.len(), None, Vec::new());
        while let Some(max_length @ ROUTED_MTU..) =
            capacity.checked_sub(frame.len() + ENTRY_HEADER_LENGTH)
        {
            let start = frame.len();
            frame.extend([0; ENTRY_HEADER_LENGTH]);
            let limits = PopLimits { rtt, max_length, quantum: capacity };
            let Some(popped) = queue.pop(self.now, limits, &mut frame, &mut dropped) else {
                frame.truncate(start);
                break;
            };
            let packet = &frame[start + ENTRY_HEADER_LENGTH..];
            if start == first_start && popped.segment_size == 0 && queue.is_empty() {
                self.flows.events.extend(unconfirmed.build_refusals(dropped));
                return self.send_routed_packet(path, class, packet);
            }
            let number = unconfirmed.record_segments(
                self.now,
                class,
                receipt_rtt,
                packet,
                popped.segment_size,
            );
            write_entry_header(&mut frame[start..], number, popped.segment_size);
            last_entry = Some((start, number, popped.segment_size));
        }
        self.flows.events.extend(unconfirmed.build_refusals(dropped));
        let Some((start, number, last_segment_size)) = last_entry else { return Some(0) };
        if frame.len() > segment_size {
            if queue.has_one_flow() && is_udp(&frame[start + ENTRY_HEADER_LENGTH..]) {
                let path_rate = self.paths[path].controller.get_estimate();
                queue.spacing.record_batch(self.now, frame.len(), path_rate);
            }
            let number =
                unconfirmed.record_batch(self.now, class, receipt_rtt, number, frame.len());
            write_entry_header(&mut frame[start..], number, last_segment_size);
        }
        self.send_routed_frame(path, class, frame, Content::RoutedBatch)
    }

    /// Returns the bytes sent; `None` if `path` has no subflow for `class`.
    fn send_routed_packet(&mut self, path: usize, class: Class, packet: &[u8]) -> Option<usize> {
        let rtt = self.get_receipt_rtt(path);
        let number = self.unconfirmed_routed.record_packet(self.now, class, rtt, packet);
        self.unconfirmed_routed.record_single_packet(packet.len());
        let mut frame = Vec::with_capacity(packet.len() + 5);
        encode_record(&DatagramHeader::Routed { number }, &mut frame);
        frame.extend_from_slice(packet);
        self.send_routed_frame(path, class, frame, Content::Message)
    }

    fn send_routed_frame(
        &mut self,
        path: usize,
        class: Class,
        frame: Vec<u8>,
        content: Content,
    ) -> Option<usize> {
        let subflow = self.subflows.get_usable(SubflowIndex::new(path, class))?;
        subflow.send_datagram(self.now, frame.into(), false);
        // QUIC would put the next frame into the same packet, and both would be lost together.
        Some(self.flush(path, class, content))
    }
}
