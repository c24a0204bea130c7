//! QUIC packets that span several outer packets.
//!
//! QUIC's cost is per packet, so video and bulk travel in packets of up to 64 KB. The sender cuts
//! each into segments that fit the path and paces those. The loss of one segment is the loss of the
//! packet (`journal/large-packets.md`).

use std::time::Duration;

use bytes::BytesMut;
use nestgate_wire::{MAX_PATHS, Timestamp, prefetch_value};

use super::packet_pool::{split_packet, take_buffer};

/// The last byte of a segment. In a whole packet that byte is the subflow's generation, which
/// never has this value.
pub(crate) const SEGMENT_MARKER: u8 = 0xff;
/// The bytes after a segment's data: the packet's identifier, the segment's index, the number of
/// segments and [`SEGMENT_MARKER`].
pub(crate) const TRAILER_LENGTH: usize = 4;
/// The most incomplete packets of a session. It covers 16 ms of reordering at 1 Gbit/s.
const MAX_PARTIAL_PACKETS: usize = 32;
/// The most segments of a packet. A sender plans for at most 44, and QUIC may add an ACK.
pub(super) const MAX_SEGMENT_COUNT: u8 = 66;
/// An incomplete packet is dropped when it has had no segment for this long, or when its
/// identifier is this far behind, which is long before the identifier is used again.
const PARTIAL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ID_DISTANCE: u8 = 64;

/// Whether the payload of a relay frame is a whole packet, or the last segment of one.
pub fn is_packet_end(payload: &[u8]) -> bool {
    !matches!(*payload, [.., _, index, count, SEGMENT_MARKER] if index.wrapping_add(1) != count)
}

/// Joins the segments that one session receives, in any order. A segment that continues the newest
/// packet of its path touches one cache line of it.
#[derive(Default)]
pub struct SegmentJoiner {
    newest: [Option<PartialPacket>; MAX_PATHS],
    /// The other incomplete packets, oldest first.
    overtaken: Vec<PartialPacket>,
}

#[repr(align(64))]
struct PartialPacket {
    key: PacketKey,
    next_index: u8,
    expires_at: Timestamp,
    /// The segments before `next_index`.
    bytes: BytesMut,
    early_segments: Option<Box<EarlySegments>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct PacketKey {
    path: u8,
    id: u8,
    segment_count: u8,
}

/// The segments that have overtaken an earlier one of their packet, with their indexes.
#[derive(Default)]
struct EarlySegments(Vec<(u8, Box<[u8]>)>);

impl SegmentJoiner {
    /// Takes the payload of a relay frame from `path`. Returns the packet that it is or completes,
    /// for [`Session::handle_packet`](crate::Session::handle_packet).
    pub fn insert(&mut self, now: Timestamp, path: usize, payload: &[u8]) -> Option<BytesMut> {
        let [ref data @ .., id, index, segment_count, SEGMENT_MARKER] = *payload else {
            let mut buffer = take_buffer(payload.len());
            buffer.extend_from_slice(payload);
            return Some(split_packet(buffer));
        };
        if index >= segment_count || segment_count > MAX_SEGMENT_COUNT {
            return None;
        }
        let key = PacketKey { path: path as u8, id, segment_count };
        let is_match = |packet: &PartialPacket| packet.key == key && now < packet.expires_at;
        if !self.newest[path].as_ref().is_some_and(is_match) {
            let packet = match self.overtaken.iter().rposition(is_match) {
                Some(position) => self.overtaken.remove(position),
                None => PartialPacket::new(key, data.len()),
            };
            self.overtaken.extend(self.newest[path].replace(packet));
            self.remove_stale_packets(now, key);
        }
        let packet = self.newest[path].take_if(|packet| packet.add_segment(now, index, data));
        packet.map(|packet| split_packet(packet.bytes))
    }

    /// Prefetches what the next segment from `path` reads.
    pub fn prefetch_entry(&self, path: usize) {
        prefetch_value(&self.newest[path]);
    }

    /// Prefetches the memory that the next segment from `path` fills, which has `length` bytes.
    pub fn prefetch_buffer(&mut self, path: usize, length: usize) {
        let Some(packet) = &mut self.newest[path] else { return };
        let spare = packet.bytes.spare_capacity_mut();
        prefetch_value(&spare[..length.min(spare.len())]);
    }

    /// Frees the packets that have expired. Otherwise only a later packet does.
    pub fn remove_expired(&mut self, now: Timestamp) {
        self.newest.iter_mut().for_each(|it| drop(it.take_if(|packet| now >= packet.expires_at)));
        self.overtaken.retain(|packet| now < packet.expires_at);
    }

    /// Call it when the packet with `newest` has become the newest of its path.
    fn remove_stale_packets(&mut self, now: Timestamp, newest: PacketKey) {
        self.overtaken.retain(|PartialPacket { key, expires_at, .. }| {
            let distance = (newest.id.wrapping_sub(key.id) as i8).unsigned_abs();
            now < *expires_at && (key.path != newest.path || distance < MAX_ID_DISTANCE)
        });
        if self.overtaken.len() > MAX_PARTIAL_PACKETS - MAX_PATHS {
            self.overtaken.remove(0);
        }
    }
}

impl PartialPacket {
    fn new(key: PacketKey, data_length: usize) -> Self {
        let bytes = take_buffer(usize::from(key.segment_count) * data_length);
        Self { key, next_index: 0, expires_at: Timestamp::ZERO, bytes, early_segments: None }
    }

    /// Returns whether the packet is complete.
    fn add_segment(&mut self, now: Timestamp, index: u8, data: &[u8]) -> bool {
        self.expires_at = now + PARTIAL_TIMEOUT;
        if index == self.next_index {
            self.bytes.extend_from_slice(data);
            self.next_index += 1;
            while let Some(early) = &mut self.early_segments
                && let Some(position) = early.find_segment(self.next_index)
            {
                self.bytes.extend_from_slice(&early.0.swap_remove(position).1);
                self.next_index += 1;
            }
        } else if index > self.next_index {
            let early = self.early_segments.get_or_insert_default();
            if early.find_segment(index).is_none() {
                early.0.push((index, data.into()));
            }
        }
        self.next_index == self.key.segment_count
    }
}

impl EarlySegments {
    fn find_segment(&self, index: u8) -> Option<usize> {
        self.0.iter().position(|(other, _)| *other == index)
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::Class;
    use proptest::prelude::*;

    use super::*;
    use crate::quic::segmented_packet::SegmentedPacket;

    fn split_packet(id: u8, packet: &[u8]) -> Vec<Vec<u8>> {
        let mut segmented =
            SegmentedPacket::new(id, Class::Bulk, &mut packet.to_vec(), 10 + TRAILER_LENGTH);
        let mut segments = Vec::new();
        while !segmented.is_sent() {
            segmented.emit_segments(2, |segment| segments.push(segment.to_vec()));
        }
        segments
    }

    fn count_packets(joiner: &SegmentJoiner) -> usize {
        joiner.newest.iter().flatten().count() + joiner.overtaken.len()
    }

    /// Packets with their paths and identifiers. Two share an identifier.
    fn list_packets() -> [(usize, u8, Vec<u8>); 3] {
        [(0, 255, (0..35).collect()), (0, 0, (40..80).collect()), (1, 0, (90..130).collect())]
    }

    fn list_segments() -> Vec<(usize, Vec<u8>)> {
        let segments = list_packets().into_iter().flat_map(|(path, id, packet)| {
            split_packet(id, &packet).into_iter().map(move |segment| (path, segment))
        });
        segments.collect()
    }

    proptest! {
        #[test]
        fn segments_in_any_order_give_each_packet_once(segments in Just(list_segments()).prop_shuffle()) {
            let mut joiner = SegmentJoiner::default();
            let mut joined: Vec<_> = segments
                .iter()
                .filter_map(|(path, segment)| joiner.insert(Timestamp::ZERO, *path, segment))
                .collect();
            joined.sort();
            prop_assert_eq!(joined, list_packets().map(|(.., packet)| packet));
            prop_assert_eq!(count_packets(&joiner), 0);
        }

        #[test]
        fn arbitrary_trailers_keep_the_memory_bounded(trailers in prop::collection::vec(any::<[u8; 3]>(), 0..500)) {
            let mut joiner = SegmentJoiner::default();
            for [id, index, count] in trailers {
                joiner.insert(Timestamp::ZERO, usize::from(id / 64), &[1, id % 32, index, count, SEGMENT_MARKER]);
                prop_assert!(count_packets(&joiner) <= MAX_PARTIAL_PACKETS);
            }
        }
    }

    #[test]
    fn incomplete_packets_of_a_silent_session_are_freed() {
        let mut joiner = SegmentJoiner::default();
        for id in [0, 1] {
            joiner.insert(Timestamp::ZERO, 0, &split_packet(id, &[1; 20])[0]);
        }
        let counts = [PARTIAL_TIMEOUT / 2, PARTIAL_TIMEOUT].map(|elapsed| {
            joiner.remove_expired(Timestamp::ZERO + elapsed);
            count_packets(&joiner)
        });
        assert_eq!(counts, [2, 0]);
    }

    #[test]
    fn packet_with_a_lost_segment_is_dropped_before_its_identifier_returns() {
        let mut joiner = SegmentJoiner::default();
        assert_eq!(joiner.insert(Timestamp::ZERO, 0, &split_packet(0, &[1; 20])[1]), None);
        for id in (1..=255).chain([0]) {
            let segments = split_packet(id, &[2; 20]);
            assert_eq!(joiner.insert(Timestamp::ZERO, 0, &segments[0]), None);
            assert_eq!(joiner.insert(Timestamp::ZERO, 0, &segments[1]).unwrap(), [2; 20][..]);
        }
    }
}
