//! Takes the packets from a connector's legs. What concerns a leg is done once for a batch.
//!
//! A batch passes two stages. The first opens its packets, and starts to prefetch the sessions of their
//! frames. The second passes the frames to those sessions (`journal/fast-path-events.md`).

use std::ops::Range;

use nestgate_tunnel::Received;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::{MAX_BATCH_PACKETS, Packet, Priority};
use nestgate_wire::{DropCause, DropCounters, Timestamp};

use super::Connector;
use super::downlink::LegReceiver;
use crate::ReceivedPacket;
use crate::bare_probe::encode_probe;
use crate::message::Message;

/// The frames that are handled between the last prefetch for one and its own turn.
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
        let mut frames = StagedFrames::new(batch.bytes);
        for packet in (ReceivedPacket { bytes: batch.bytes, ..batch }).split_packets(segment_size) {
            let result = leg.dialer.handle_packet(now, &self.identity, packet, |_, item| {
                frames.push_item(item, &mut receiver).unwrap_or_else(|it| self.drops.record(it));
            });
            result.unwrap_or_else(|cause| self.drops.record(cause));
        }
        frames.pass_to_sessions(batch.bytes, &mut receiver, &mut self.drops);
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

/// The frames of one batch, in their order.
struct StagedFrames {
    /// The addresses of the batch's bytes.
    bounds: Range<usize>,
    /// Each with the index of its session, if that exists.
    frames: Vec<(Option<usize>, Frame)>,
}

enum Frame {
    Relay(RelayHeader, Payload),
    Message(Message),
}

enum Payload {
    InBatch(Range<usize>),
    /// A frame that the tunnel has joined from fragments.
    Joined(Vec<u8>),
}

impl Payload {
    fn get_bytes<'a>(&'a self, batch: &'a [u8]) -> &'a [u8] {
        match self {
            Self::InBatch(range) => &batch[range.clone()],
            Self::Joined(bytes) => bytes,
        }
    }
}

impl StagedFrames {
    fn new(batch: &[u8]) -> Self {
        let start = batch.as_ptr().addr();
        Self { bounds: start..start + batch.len(), frames: Vec::with_capacity(MAX_BATCH_PACKETS) }
    }

    fn push_item(
        &mut self,
        item: Received<'_>,
        receiver: &mut LegReceiver<'_>,
    ) -> Result<(), DropCause> {
        let sessions = &*receiver.sessions;
        match item {
            Received::Relay(header, bytes) => {
                let session = sessions.find_index(header.peer);
                session.inspect(|&index| sessions.prefetch_packet_state(index, header, bytes));
                let address = bytes.as_ptr().addr();
                let payload = if self.bounds.contains(&address) {
                    let start = address - self.bounds.start;
                    Payload::InBatch(start..start + bytes.len())
                } else {
                    Payload::Joined(bytes.to_vec())
                };
                self.frames.push((session, Frame::Relay(header, payload)));
            }
            Received::Message(bytes) => {
                let (message, mut session) = (Message::parse(bytes)?, None);
                if let Message::Signal(signal) = &message {
                    session = sessions.find_index(signal.shop);
                    session.inspect(|&it| sessions.prefetch_signal_state(it, signal.path.into()));
                }
                self.frames.push((session, Frame::Message(message)));
            }
            Received::Signal(signal) => receiver.limiter.record_signal(&signal),
        }
        Ok(())
    }

    fn pass_to_sessions(
        self,
        batch: &[u8],
        receiver: &mut LegReceiver<'_>,
        drops: &mut DropCounters,
    ) {
        let prefetch_data = |receiver: &mut LegReceiver<'_>, frame: &_| match *frame {
            (Some(index), Frame::Relay(header, ref payload)) => {
                receiver.sessions.prefetch_packet_data(index, header, payload.get_bytes(batch))
            }
            (Some(index), Frame::Message(Message::Signal(ref signal))) => {
                receiver.sessions.peers[index].session.prefetch_send_history(signal.path.into())
            }
            _ => {}
        };
        self.frames.iter().take(PREFETCH_DISTANCE).for_each(|it| prefetch_data(receiver, it));
        let mut frames = self.frames.into_iter();
        while let Some((session, frame)) = frames.next() {
            if let Some(later) = frames.as_slice().get(PREFETCH_DISTANCE - 1) {
                prefetch_data(receiver, later);
            }
            let result = match frame {
                Frame::Relay(header, payload) => {
                    receiver.handle_relay(session, header, payload.get_bytes(batch))
                }
                Frame::Message(message) => receiver.handle_message(message),
            };
            result.unwrap_or_else(|cause| drops.record(cause));
        }
    }
}

/// Returns `None` unless `packet` is a data packet.
fn parse_key_and_priority(packet: &[u8]) -> Option<(u32, Priority)> {
    let Ok(Packet::Data(header)) = Packet::parse(packet) else { return None };
    Some((header.key_index, header.priority))
}
