//! Takes the packets from a connector's legs. What concerns a leg is done once for a batch.

use nestgate_wire::packet::{Packet, Priority};
use nestgate_wire::{DropCause, Timestamp};

use super::Connector;
use super::downlink::LegReceiver;
use crate::ReceivedPacket;
use crate::bare_probe::encode_probe;

impl Connector {
    /// Takes packets of `segment_size` bytes, of which only the last can be shorter.
    pub(super) fn receive_batch(
        &mut self,
        now: Timestamp,
        mut batch: ReceivedPacket<'_>,
        segment_size: usize,
    ) {
        // The workers of a hub share its port, so a batch can hold the packets of several legs.
        while !batch.bytes.is_empty() {
            let mut keys = batch.bytes.chunks(segment_size).map(parse_key_and_priority);
            let first = keys.next().flatten();
            let count = 1 + keys.take_while(|other| first.is_some() && *other == first).count();
            let length = batch.bytes.len().min(count * segment_size);
            let (bytes, rest) = batch.bytes.split_at_mut(length);
            self.receive_from_leg(now, ReceivedPacket { bytes, ..batch }, segment_size);
            batch.bytes = rest;
        }
    }

    /// Takes one packet, or a batch of data packets with one key and one priority.
    pub(super) fn receive_from_leg(
        &mut self,
        now: Timestamp,
        batch: ReceivedPacket<'_>,
        segment_size: usize,
    ) {
        let realtime_admission = self.worker_delay.admit_packet(now, &batch);
        let first = match Packet::parse(&batch.bytes[..segment_size.min(batch.bytes.len())]) {
            Ok(first) => first,
            Err(cause) => return self.drops.record(cause),
        };
        let Some((index, leg)) = self.hubs.find_recipient(&first) else {
            for packet in batch.split_packets(segment_size) {
                self.handle_pool_packet(now, packet).unwrap_or_else(|it| self.drops.record(it));
            }
            return;
        };
        let mut receiver = LegReceiver {
            now,
            leg: index,
            hub: leg.dialer.hub,
            condition: leg.condition,
            realtime_admission,
            limiter: &mut leg.limiter,
            sessions: &mut self.sessions,
            policy: &self.policy,
            pool_messages: Vec::new(),
            probes: Vec::new(),
        };
        for packet in batch.split_packets(segment_size) {
            let result = leg.dialer.handle_packet(now, &self.identity, packet, |_, item| {
                receiver.handle_item(item).unwrap_or_else(|cause| self.drops.record(cause));
            });
            result.unwrap_or_else(|cause| self.drops.record(cause));
        }
        let LegReceiver { pool_messages, probes, .. } = receiver;
        for (header, number) in probes {
            let path = leg.dialer.get_path_mut(0).ok_or(DropCause::NoRoute);
            let result = path.and_then(|it| it.send_relay(now, header, &encode_probe(number)));
            result.unwrap_or_else(|cause| self.drops.record(cause));
        }
        self.update_leg(now, index);
        for message in pool_messages {
            self.handle_pool_message(now, index, message)
                .unwrap_or_else(|it| self.drops.record(it));
        }
    }
}

/// Returns `None` unless `packet` is a data packet.
fn parse_key_and_priority(packet: &[u8]) -> Option<(u32, Priority)> {
    let Ok(Packet::Data(header)) = Packet::parse(packet) else { return None };
    Some((header.key_index, header.priority))
}
