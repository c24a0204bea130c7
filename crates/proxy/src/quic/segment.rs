//! QUIC packets that span several outer packets.
//!
//! QUIC's cost is per packet, so video and bulk travel in packets of up to 64 KB. The sender cuts
//! each into segments that fit the path and paces those. The loss of one segment is the loss of the
//! packet (`journal/large-packets.md`).

use std::time::Duration;

use bytes::BytesMut;
use nestgate_wire::Timestamp;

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

/// Joins the segments that one session receives, in any order.
#[derive(Default)]
pub struct SegmentJoiner {
    /// Oldest first.
    packets: Vec<PartialPacket>,
}

struct PartialPacket {
    path: u8,
    id: u8,
    segment_count: u8,
    next_index: u8,
    updated_at: Timestamp,
    /// The segments before `next_index`.
    bytes: BytesMut,
    /// The segments that have overtaken an earlier one, with their indexes.
    early_segments: Vec<(u8, Box<[u8]>)>,
}

impl SegmentJoiner {
    /// Takes the payload of a relay frame from `path`. Returns the packet that it is or completes,
    /// for [`Session::handle_packet`](crate::Session::handle_packet).
    pub fn insert(&mut self, now: Timestamp, path: usize, payload: &[u8]) -> Option<BytesMut> {
        let [ref data @ .., id, index, segment_count, SEGMENT_MARKER] = *payload else {
            return Some(payload.into());
        };
        if index >= segment_count || segment_count > MAX_SEGMENT_COUNT {
            return None;
        }
        let path = path as u8;
        let position = self.packets.iter().rposition(|packet| {
            (packet.path, packet.id, packet.segment_count) == (path, id, segment_count)
                && now - packet.updated_at < PARTIAL_TIMEOUT
        });
        let position = position.unwrap_or_else(|| {
            self.remove_stale_packets(now, path, id);
            self.packets.push(PartialPacket {
                path,
                id,
                segment_count,
                next_index: 0,
                updated_at: now,
                bytes: BytesMut::with_capacity(usize::from(segment_count) * data.len()),
                early_segments: Vec::new(),
            });
            self.packets.len() - 1
        });
        let packet = &mut self.packets[position];
        packet.updated_at = now;
        packet.add_segment(index, data);
        (packet.next_index == segment_count).then(|| self.packets.remove(position).bytes)
    }

    /// Makes room for the packet with `id` on `path`.
    fn remove_stale_packets(&mut self, now: Timestamp, path: u8, id: u8) {
        self.packets.retain(|packet| {
            let distance = (id.wrapping_sub(packet.id) as i8).unsigned_abs();
            now - packet.updated_at < PARTIAL_TIMEOUT
                && (packet.path != path || distance < MAX_ID_DISTANCE)
        });
        if self.packets.len() == MAX_PARTIAL_PACKETS {
            self.packets.remove(0);
        }
    }
}

impl PartialPacket {
    fn add_segment(&mut self, index: u8, data: &[u8]) {
        if index != self.next_index {
            if index > self.next_index && self.find_early_segment(index).is_none() {
                self.early_segments.push((index, data.into()));
            }
            return;
        }
        self.bytes.extend_from_slice(data);
        self.next_index += 1;
        while let Some(position) = self.find_early_segment(self.next_index) {
            self.bytes.extend_from_slice(&self.early_segments.swap_remove(position).1);
            self.next_index += 1;
        }
    }

    fn find_early_segment(&self, index: u8) -> Option<usize> {
        self.early_segments.iter().position(|(other, _)| *other == index)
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
            prop_assert!(joiner.packets.is_empty());
        }

        #[test]
        fn arbitrary_trailers_keep_the_memory_bounded(trailers in prop::collection::vec(any::<[u8; 3]>(), 0..500)) {
            let mut joiner = SegmentJoiner::default();
            for [id, index, count] in trailers {
                joiner.insert(Timestamp::ZERO, 0, &[1, id % 32, index, count, SEGMENT_MARKER]);
                prop_assert!(joiner.packets.len() <= MAX_PARTIAL_PACKETS);
            }
        }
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
