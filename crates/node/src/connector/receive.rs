//! Takes the packets from a connector's legs. What concerns a leg is done once for a batch.
//!
//! A batch passes two stages. The first opens its packets. The second passes their video and bulk to
//! the sessions, whose memory it can then prefetch (`journal/fast-path-uploads.md`).

use std::ops::Range;

use nestgate_tunnel::Received;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::{MAX_BATCH_PACKETS, Packet, Priority};
use nestgate_wire::{Class, DropCause, DropCounters, Timestamp};

use super::Connector;
use super::downlink::LegReceiver;
use crate::ReceivedPacket;
use crate::bare_probe::encode_probe;

/// The segments that are copied between the prefetch for one and its own copy.
const PREFETCH_DISTANCE: usize = 2;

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
        let mut relays = ElasticRelays::new(batch.bytes);
        for packet in (ReceivedPacket { bytes: batch.bytes, ..batch }).split_packets(segment_size) {
            let result = leg.dialer.handle_packet(now, &self.identity, packet, |_, item| {
                if !relays.push_item(item, &receiver) {
                    receiver.handle_item(item).unwrap_or_else(|cause| self.drops.record(cause));
                }
            });
            result.unwrap_or_else(|cause| self.drops.record(cause));
        }
        relays.pass_to_sessions(batch.bytes, &mut receiver, &mut self.drops);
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

/// The relay frames of video and bulk in one batch.
struct ElasticRelays {
    /// The addresses of the batch's bytes.
    bounds: Range<usize>,
    frames: Vec<RelayFrame>,
}

struct RelayFrame {
    session: usize,
    header: RelayHeader,
    payload: Payload,
}

enum Payload {
    InBatch(Range<usize>),
    /// A frame that the tunnel has joined from fragments. It keeps its position among the others.
    Joined(Vec<u8>),
}

impl RelayFrame {
    fn get_payload<'a>(&'a self, batch: &'a [u8]) -> &'a [u8] {
        match &self.payload {
            Payload::InBatch(range) => &batch[range.clone()],
            Payload::Joined(bytes) => bytes,
        }
    }
}

impl ElasticRelays {
    fn new(batch: &[u8]) -> Self {
        let start = batch.as_ptr().addr();
        Self { bounds: start..start + batch.len(), frames: Vec::new() }
    }

    /// Returns whether it has taken `item`.
    fn push_item(&mut self, item: Received<'_>, receiver: &LegReceiver<'_>) -> bool {
        let Received::Relay(header @ RelayHeader { class: Class::Video | Class::Bulk, .. }, bytes) =
            item
        else {
            return false;
        };
        let Some(session) = receiver.sessions.find_index(header.peer) else { return false };
        receiver.sessions.prefetch_joiner(session, header.path);
        if self.frames.is_empty() {
            self.frames.reserve(MAX_BATCH_PACKETS);
        }
        let address = bytes.as_ptr().addr();
        let payload = if self.bounds.contains(&address) {
            let start = address - self.bounds.start;
            Payload::InBatch(start..start + bytes.len())
        } else {
            Payload::Joined(bytes.to_vec())
        };
        self.frames.push(RelayFrame { session, header, payload });
        true
    }

    fn pass_to_sessions(
        self,
        batch: &[u8],
        receiver: &mut LegReceiver<'_>,
        drops: &mut DropCounters,
    ) {
        for position in 0..self.frames.len() + PREFETCH_DISTANCE {
            if let Some(frame @ RelayFrame { session, header, .. }) = self.frames.get(position) {
                receiver.sessions.prefetch_packet(
                    *session,
                    header.path,
                    frame.get_payload(batch).len(),
                );
            }
            if let Some(frame) = position.checked_sub(PREFETCH_DISTANCE).map(|it| &self.frames[it])
            {
                let item = Received::Relay(frame.header, frame.get_payload(batch));
                receiver.handle_item(item).unwrap_or_else(|cause| drops.record(cause));
            }
        }
    }
}

/// Returns `None` unless `packet` is a data packet.
fn parse_key_and_priority(packet: &[u8]) -> Option<(u32, Priority)> {
    let Ok(Packet::Data(header)) = Packet::parse(packet) else { return None };
    Some((header.key_index, header.priority))
}
