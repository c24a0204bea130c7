use std::io::IoSlice;

use etherparse::{
    IpDscp, IpEcn, IpHeaders, Ipv4Header, Ipv6Header, PacketBuilder, TcpHeader, TcpOptionElement,
};
use nestgate_node::SegmentLayout;

use super::coalescer::Coalescer;
use super::header::{HEADER_LENGTH, apply_header};

#[derive(Clone, Copy, Debug)]
struct Flow {
    is_ipv6: bool,
    is_tcp: bool,
}

const FLOWS: [Flow; 4] = [
    Flow { is_ipv6: false, is_tcp: true },
    Flow { is_ipv6: true, is_tcp: true },
    Flow { is_ipv6: false, is_tcp: false },
    Flow { is_ipv6: true, is_tcp: false },
];

impl Flow {
    /// The segments of `length` bytes, with a DSCP and ECT(0). Both counters wrap.
    fn build_segments(self, length: usize, segment_size: usize) -> Vec<Vec<u8>> {
        let payload = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        let build_segment = |(index, part): (usize, &[u8])| {
            let ipv4 = Ipv4Header {
                dscp: IpDscp::try_new(10).unwrap(),
                ecn: IpEcn::try_new(2).unwrap(),
                identification: u16::MAX.wrapping_add(index as u16),
                dont_fragment: false,
                source: [10, 0, 0, 1],
                destination: [10, 1, 0, 1],
                ..Ipv4Header::default()
            };
            let (source, destination) = ([0xfd; 16], [0xfc; 16]);
            let ipv6 = Ipv6Header { traffic_class: 42, source, destination, ..Default::default() };
            let builder = PacketBuilder::ip(match self.is_ipv6 {
                false => IpHeaders::Ipv4(ipv4, Default::default()),
                true => IpHeaders::Ipv6(ipv6, Default::default()),
            });
            let sequence = (u32::MAX - 5).wrapping_add((index * segment_size) as u32);
            let mut tcp = TcpHeader::new(1, 2, sequence, 100);
            (tcp.ack, tcp.psh) = (true, index * segment_size + part.len() == length);
            tcp.set_options(&[TcpOptionElement::Timestamp(7, 8)]).unwrap();
            let mut packet = Vec::new();
            match self.is_tcp {
                true => builder.tcp_header(tcp).write(&mut packet, part).unwrap(),
                false => builder.udp(1, 2).write(&mut packet, part).unwrap(),
            }
            packet
        };
        payload.chunks(segment_size).enumerate().map(build_segment).collect()
    }
}

/// Returns the bytes of each write for `packets`, which have their `segment_size`.
fn list_writes(packets: Vec<(Vec<u8>, u16)>, has_udp_offload: bool) -> Vec<Vec<u8>> {
    let (mut coalescer, mut writes) = (Coalescer::default(), Vec::new());
    coalescer.has_udp_offload = has_udp_offload;
    let mut write = |slices: &[IoSlice<'_>]| {
        writes.push(slices.iter().flat_map(|slice| slice.to_vec()).collect());
    };
    for (packet, segment_size) in packets {
        coalescer.add_packet(packet.into(), segment_size, &mut write);
    }
    coalescer.flush(&mut write);
    assert!(coalescer.is_empty());
    writes
}

fn join_segments(segments: &[Vec<u8>]) -> Vec<Vec<u8>> {
    list_writes(segments.iter().map(|segment| (segment.clone(), 0)).collect(), true)
}

/// Reads a write as if it came from a TUN device.
fn parse_write(write: &[u8]) -> (Vec<u8>, Option<SegmentLayout>) {
    let mut packet = write[HEADER_LENGTH..].to_vec();
    let layout = apply_header(*write.first_chunk().unwrap(), &mut packet).unwrap();
    (packet, layout)
}

fn split_writes(writes: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let split_write = |write: &Vec<u8>| match parse_write(write) {
        (packet, Some(layout)) => layout.split_packet(&packet, 0).collect(),
        (packet, None) => vec![packet],
    };
    writes.iter().flat_map(split_write).collect()
}

#[test]
fn segments_of_any_size_are_joined_and_split_unchanged() {
    // The last two exceed the most segments and the most bytes of a write.
    let sizes =
        [(1, 1, 1), (3, 2, 1), (2600, 1300, 1), (9001, 1327, 1), (65, 1, 2), (70_000, 1301, 2)];
    for (flow, (length, size, write_count)) in
        FLOWS.iter().flat_map(|it| sizes.map(|size| (it, size)))
    {
        let segments = flow.build_segments(length, size);
        let writes = join_segments(&segments);
        assert_eq!(writes.len(), write_count, "{flow:?}, {length} bytes");
        assert!(split_writes(&writes) == segments, "{flow:?}, {length} bytes");
    }
}

#[test]
fn parts_of_a_gso_packet_become_one_write_or_single_datagrams() {
    for flow in FLOWS {
        let segments = flow.build_segments(5500, 1000);
        let (packet, layout) = parse_write(&join_segments(&segments)[0]);
        let parts = [0..1000, 1000..4000, 4000..5500].map(|range| {
            let mut part = Vec::new();
            let segment_size = layout.unwrap().write_segments(&packet, range, &mut part);
            (part, segment_size)
        });
        for has_udp_offload in [true, false] {
            let writes = list_writes(parts.to_vec(), has_udp_offload);
            assert_eq!(writes.len(), if has_udp_offload || flow.is_tcp { 1 } else { 6 });
            assert!(split_writes(&writes) == segments, "{flow:?}");
        }
    }
}

/// That covers checksums, DSCP and ECN, the fragment fields, flags, options and lengths.
#[test]
fn no_changed_bit_and_no_truncation_is_hidden_by_a_join() {
    for (flow, index) in FLOWS.iter().flat_map(|flow| [(flow, 0), (flow, 1), (flow, 2)]) {
        let segments = flow.build_segments(24, 8);
        let length = segments[index].len();
        let flipped = (0..8 * length).map(|bit| {
            let mut packet = segments[index].clone();
            packet[bit / 8] ^= 1 << (bit % 8);
            packet
        });
        // The same with valid checksums.
        let resealed = flipped
            .clone()
            .filter_map(|packet| SegmentLayout::parse(&packet, 0)?.split_packet(&packet, 0).next());
        let truncated = (0..length).map(|length| segments[index][..length].to_vec());
        for changed in flipped.chain(resealed).chain(truncated) {
            let mut packets = segments.clone();
            packets[index] = changed;
            assert_eq!(split_writes(&join_segments(&packets)), packets, "{flow:?}");
        }
    }
}

#[test]
fn header_that_does_not_fit_its_packet_is_refused() {
    let packet = FLOWS[0].build_segments(100, 100).remove(0);
    let mut header = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    header[6..8].copy_from_slice(&(packet.len() as u16 - 1).to_ne_bytes());
    assert!(apply_header(header, &mut packet.clone()).is_none());
    assert!(apply_header([1, 1, 0, 0, 9, 9, 0, 0, 0, 0], &mut packet[..30].to_vec()).is_none());
}
