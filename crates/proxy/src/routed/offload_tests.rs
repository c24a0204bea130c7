//! GSO packets in queues and batches.

use bytes::Bytes;
use etherparse::PacketBuilder;

use super::batch::{ENTRY_HEADER_LENGTH, split_entry, write_entry_header};
use super::*;
use crate::message::DatagramReceipt;

const SEGMENT_SIZE: u16 = 1000;

/// A GSO packet of UDP in which each segment is filled with its index.
fn build_packet(segment_count: u8, ecn: u8) -> (Vec<u8>, Option<SegmentLayout>) {
    let payload = Vec::from_iter((0..segment_count).flat_map(|it| [it; SEGMENT_SIZE as usize]));
    let mut packet = Vec::new();
    PacketBuilder::ipv4([1; 4], [2; 4], 64).udp(1, 2).write(&mut packet, &payload).unwrap();
    packet[1] = ecn;
    let layout = SegmentLayout::parse(&packet, SEGMENT_SIZE);
    (packet, layout)
}

/// Pops one packet every `step_ms` from `start_ms`. Returns the segments of each, and the drops.
fn drain_queue(
    queue: &mut RoutedQueue,
    start_ms: u64,
    step_ms: usize,
    max_length: usize,
) -> (Vec<Vec<Vec<u8>>>, Vec<Vec<u8>>) {
    let (limits, mut dropped) =
        (PopLimits { max_length, ..PopLimits::for_single_packet(Duration::ZERO) }, Vec::new());
    let pop_segments = |millis| {
        let (now, mut packet) = (Timestamp::ZERO + Duration::from_millis(millis), Vec::new());
        let size = queue.pop(now, limits, &mut packet, &mut dropped)?.segment_size;
        assert!(packet.len() <= max_length.max(ROUTED_MTU));
        let layout = SegmentLayout::parse(&packet, size).unwrap();
        assert!(size != 0 || layout.has_valid_checksums(&packet));
        Some(layout.split_packet(&packet, 0).collect())
    };
    let packets = (start_ms..).step_by(step_ms).map_while(pop_segments).collect();
    assert!(queue.is_empty());
    (packets, dropped)
}

#[test]
fn flows_alternate_by_segment_on_a_slow_path_and_by_part_on_a_fast_one() {
    for (max_length, expected_lengths) in [(0, vec![1; 20]), (4500, vec![4, 4, 4, 4, 2, 2])] {
        let (mut queue, (packet, layout)) = (RoutedQueue::default(), build_packet(10, 0));
        for flow in [1, 2] {
            queue.push_segments(Timestamp::ZERO, flow, &packet, layout);
        }
        let (packets, _) = drain_queue(&mut queue, 0, 1, max_length);
        assert_eq!(Vec::from_iter(packets.iter().map(Vec::len)), expected_lengths);
        let indexes = Vec::from_iter(packets.concat().iter().map(|segment| segment[28]));
        let max_lead = expected_lengths[0].max(2);
        assert!(indexes.windows(2).all(|it| usize::from(it[0].abs_diff(it[1])) <= max_lead));
    }
}

#[test]
fn congestion_signal_takes_one_segment_of_a_gso_packet() {
    for (ecn, max_length) in [(NOT_ECT, 0), (NOT_ECT, 4500), (2, 0)] {
        let (mut queue, (packet, layout)) = (RoutedQueue::default(), build_packet(60, ecn));
        queue.push_segments(Timestamp::ZERO, 1, &packet, layout);
        let step_ms = if max_length == 0 { 3 } else { 12 };
        let (packets, dropped) = drain_queue(&mut queue, 10, step_ms, max_length);
        let segments = packets.concat();
        let mark_count = segments.iter().filter(|segment| get_ecn(segment) == CE).count();
        let expected = if ecn == NOT_ECT { (1, 0) } else { (0, 1) };
        assert_eq!((dropped.len(), mark_count), expected);
        assert_eq!((segments.len() + dropped.len(), queue.drop_count as usize), (60, expected.0));
    }
}

#[test]
fn extraction_returns_the_remaining_segments_as_ordinary_packets() {
    let (mut queue, (packet, layout)) = (RoutedQueue::default(), build_packet(4, 0));
    queue.push_segments(Timestamp::ZERO, 1, &packet, layout);
    queue.pop_with_sojourn(Timestamp::ZERO, Duration::ZERO);
    let expected = Vec::from_iter(layout.unwrap().split_packet(&packet, 0).skip(1));
    assert_eq!(queue.extract_packets(|_, _| true), expected);
    assert!(queue.is_empty());
}

#[test]
fn batch_entry_is_refused_unless_its_segments_are_within_the_limits() {
    let entry = [&[0; ENTRY_HEADER_LENGTH][..], &build_packet(4, 0).0].concat();
    for (size, is_valid) in [(0, true), (63, true), (62, false), (1372, true), (1373, false)] {
        let mut entry = entry.clone();
        write_entry_header(&mut entry, 7, size);
        let result = split_entry(&mut Bytes::from(entry.clone()));
        assert_eq!(
            result.ok().map(|it| (it.number, it.segment_size)),
            is_valid.then_some((7, size))
        );
        assert!(
            (0..entry.len()).all(|end| split_entry(&mut entry[..end].to_vec().into()).is_err())
        );
    }
}

#[test]
fn lost_batch_halves_the_length_of_the_next_and_causes_no_error() {
    for has_later_receipt in [true, false] {
        let mut sent = UnconfirmedPackets::default();
        let [_, second] = [40_000, 60_000].map(|length| {
            sent.record_batch(
                Timestamp::ZERO,
                nestgate_wire::Class::Bulk,
                Duration::ZERO,
                0,
                length,
            )
        });
        if has_later_receipt {
            let receipt = DatagramReceipt { first: second.into(), count: 1, expired: false };
            sent.handle_receipts(Some(&[receipt]));
            assert!((20_000..25_000).contains(&sent.get_max_batch_length()));
        }
        assert_eq!(sent.pop_lost_packet(Timestamp::MAX), None);
        assert!((20_000..25_000).contains(&sent.get_max_batch_length()));
        (0..1000).for_each(|_| sent.record_single_packet(ROUTED_MTU));
        assert!((25_000..30_000).contains(&sent.get_max_batch_length()));
    }
}
