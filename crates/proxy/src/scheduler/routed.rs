//! Sends routed IP packets.

use std::time::Duration;

use nestgate_wire::{Class, encode_record};

use super::elastic::MAX_PACKET_TIME;
use super::{Content, Scheduler};
use crate::message::DatagramHeader;
use crate::packet::InnerPacket;
use crate::quic::subflow_set::SubflowIndex;
use crate::routed::ROUTED_MTU;

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    pub(super) fn has_routed_packets(&self, path: usize, class: Class) -> bool {
        !self.routed[class as usize].is_empty() && self.routes.get_routed_path(class) == Some(path)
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
        while bytes < min_bytes {
            let mut dropped = Vec::new();
            let packet = self.routed[class as usize].pop(self.now, rtt, &mut dropped);
            self.flows.events.extend(self.unconfirmed_routed.build_refusals(dropped));
            let Some((packet, _)) = packet else { break };
            bytes += self.send_routed_packet(path, class, packet)?;
        }
        Some(bytes)
    }

    /// Sends a packet of a sparse flow of `class` that has had no turn in time, or sets the timer.
    pub(super) fn send_overdue_routed(&mut self, path: usize, class: Class) {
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
            if let Some(bytes) = packet.and_then(|it| self.send_routed_packet(path, class, it)) {
                self.routed[class as usize].record_sparse_sent(self.now, bytes);
            }
        }
    }

    fn get_base_rtt(&self, path: usize) -> Duration {
        Duration::from_secs_f32(self.paths[path].controller.signal.base_rtt)
    }

    /// Returns the bytes sent; `None` if `path` has no subflow for `class`.
    fn send_routed_packet(&mut self, path: usize, class: Class, packet: Vec<u8>) -> Option<usize> {
        // The receipts return on the control path.
        let rtts = [path, self.routes.control.unwrap_or(path)]
            .map(|path| Duration::from_secs_f32(self.paths[path].controller.signal.get_rtt()));
        let number =
            self.unconfirmed_routed.record_packet(self.now, class, rtts[0].max(rtts[1]), &packet);
        let mut frame = Vec::with_capacity(packet.len() + 5);
        encode_record(&DatagramHeader::Routed { number }, &mut frame);
        frame.extend(packet);
        let subflow = self.subflows.get_usable(SubflowIndex::new(path, class))?;
        subflow.send_datagram(self.now, frame.into(), false);
        // In one QUIC packet, all would be lost together.
        Some(self.flush(path, class, Content::Message))
    }
}
