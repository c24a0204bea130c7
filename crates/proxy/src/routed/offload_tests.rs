//! GSO packets in queues and batches.

use bytes::Bytes;
use etherparse::{IpHeaders, Ipv4Header, PacketBuilder};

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
fn expiry_overflow_and_handover_quote_each_remaining_segment() {
    let operations: [fn(&mut RoutedQueue) -> _; 3] =
        [|it| drain_queue(it, 600, 1, 0).1, |it| it.shorten_longest_flow(), |it| it.list_quotes()];
    for list_quotes in operations {
        let (mut queue, (packet, layout)) = (RoutedQueue::default(), build_packet(4, 0));
        queue.push_segments(Timestamp::ZERO, 1, &packet, layout);
        queue.pop_with_sojourn(Timestamp::ZERO, Duration::ZERO);
        let quotes = list_quotes(&mut queue);
        let payloads = Vec::from_iter(quotes.iter().map(|quote| &quote[28..]));
        assert_eq!(payloads, [[1; 64], [2; 64], [3; 64]]);
        assert!(quotes.iter().all(|quote| quote[24..26] == (8 + SEGMENT_SIZE).to_be_bytes()));
    }
}

#[test]
fn oversized_tcp_packet_is_split_with_its_fin_at_the_end() {
    let build_segment = |identification: u16, sequence_number, payload: &[u8], has_fin| {
        let (source, destination) = ([10, 0, 0, 1], [10, 1, 0, 1]);
        let header = Ipv4Header { identification, source, destination, ..Ipv4Header::default() };
        let builder = PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default()));
        let (builder, mut packet) = (builder.tcp(1, 2, sequence_number, 100).ack(9), Vec::new());
        if has_fin { builder.fin() } else { builder }.write(&mut packet, payload).unwrap();
        packet
    };
    let packet = build_segment(0, u32::MAX, b"abcde", true);
    let segments = SegmentLayout::parse_oversized(&packet, 43).unwrap().split_packet(&packet, 0);
    let expected = [build_segment(0, u32::MAX, b"abc", false), build_segment(1, 2, b"de", true)];
    assert_eq!(Vec::from_iter(segments), expected);
    assert_eq!(SegmentLayout::parse_oversized(&packet, 40), None);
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
