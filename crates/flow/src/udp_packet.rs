//! Converts between datagrams, whole IP packets and IP fragments.

use std::net::IpAddr;

use etherparse::defrag::IpDefragPool;
use etherparse::{
    IpDscp, IpEcn, IpFragOffset, IpHeaders, IpNumber, Ipv4Header, Ipv6FragmentHeader, Ipv6Header,
    PacketBuilder, SlicedPacket, UdpSlice,
};
use nestgate_wire::FlowTuple;

use crate::PacketHeaders;

/// The hop limit in a reconstructed header.
const HOP_LIMIT: u8 = 64;
/// An incomplete datagram is dropped after one to two times this many later fragments.
const REASSEMBLY_WINDOW: u64 = 128;

/// Joins the fragments of UDP datagrams.
pub struct Reassembler {
    /// Its timestamps are values of `fragment_count`.
    pool: IpDefragPool<u64, ()>,
    fragment_count: u64,
}

impl Default for Reassembler {
    fn default() -> Self {
        Self { pool: IpDefragPool::new(), fragment_count: 0 }
    }
}

impl Reassembler {
    /// Returns the packet that `fragment` completes.
    pub fn add_fragment(&mut self, headers: &PacketHeaders, fragment: &[u8]) -> Option<Vec<u8>> {
        self.fragment_count += 1;
        if self.fragment_count.is_multiple_of(REASSEMBLY_WINDOW) {
            self.pool.retain(|count| self.fragment_count - count < REASSEMBLY_WINDOW);
        }
        let sliced = SlicedPacket::from_ip(fragment).ok()?;
        let whole = self.pool.process_sliced_packet(&sliced, self.fragment_count, ()).ok()??;
        let udp = UdpSlice::from_slice(&whole.payload).ok()?;
        let mut tuple = headers.tuple;
        tuple.source.set_port(udp.source_port());
        tuple.destination.set_port(udp.destination_port());
        let identification = headers.get_identification()? as u16;
        let mut packet =
            build_udp_packet(tuple, headers.traffic_class, identification, udp.payload())?;
        // The sender's checksum stays, because nothing has verified it yet.
        let payload_offset = packet.len() - udp.payload().len();
        packet[payload_offset - 2..payload_offset].copy_from_slice(&udp.checksum().to_be_bytes());
        Some(packet)
    }
}

/// Returns `None` if the families differ, or `payload` is too long for one IP packet. Only IPv4 uses
/// `identification`.
pub fn build_udp_packet(
    tuple: FlowTuple,
    traffic_class: u8,
    identification: u16,
    payload: &[u8],
) -> Option<Vec<u8>> {
    let headers = match (tuple.source.ip(), tuple.destination.ip()) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            let header = Ipv4Header {
                dscp: IpDscp::try_new(traffic_class >> 2).ok()?,
                ecn: IpEcn::try_new(traffic_class & 3).ok()?,
                identification,
                dont_fragment: false,
                time_to_live: HOP_LIMIT,
                source: source.octets(),
                destination: destination.octets(),
                ..Ipv4Header::default()
            };
            IpHeaders::Ipv4(header, Default::default())
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            let header = Ipv6Header {
                traffic_class,
                hop_limit: HOP_LIMIT,
                source: source.octets(),
                destination: destination.octets(),
                ..Ipv6Header::default()
            };
            IpHeaders::Ipv6(header, Default::default())
        }
        _ => return None,
    };
    let builder = PacketBuilder::ip(headers).udp(tuple.source.port(), tuple.destination.port());
    let mut packet = Vec::with_capacity(builder.size(payload.len()));
    builder.write(&mut packet, payload).ok()?;
    Some(packet)
}

/// Splits a packet of [`build_udp_packet`] into fragments of at most `mtu` bytes. Only IPv6 needs
/// `identification`.
pub fn fragment_udp_packet(packet: &[u8], mtu: usize, identification: u32) -> Option<Vec<Vec<u8>>> {
    let (mut headers, datagram) = IpHeaders::from_slice(packet).ok()?;
    let part_length = (mtu - Ipv6Header::LEN - Ipv6FragmentHeader::LEN) / 8 * 8;
    let parts = (0..).step_by(part_length).zip(datagram.payload.chunks(part_length));
    let fragments = parts.map(|(start, part): (usize, &[u8])| {
        let offset = IpFragOffset::try_new((start / 8) as u16).ok()?;
        let has_more = start + part.len() < datagram.payload.len();
        match &mut headers {
            IpHeaders::Ipv4(header, _) => {
                header.fragment_offset = offset;
                header.more_fragments = has_more;
            }
            IpHeaders::Ipv6(_, extensions) => {
                let header =
                    Ipv6FragmentHeader::new(IpNumber::UDP, offset, has_more, identification);
                extensions.fragment = Some(header);
            }
        }
        headers.set_next_headers(IpNumber::UDP);
        headers.set_payload_len(part.len()).ok()?;
        let mut fragment = Vec::with_capacity(mtu);
        headers.write(&mut fragment).ok()?;
        fragment.extend_from_slice(part);
        Some(fragment)
    });
    fragments.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reassemble_packet(packet: &[u8]) -> Vec<u8> {
        let mut reassembler = Reassembler::default();
        let add_fragment = |fragment: Vec<u8>| {
            reassembler.add_fragment(&PacketHeaders::parse(&fragment).unwrap(), &fragment)
        };
        fragment_udp_packet(packet, 1280, 1).unwrap().into_iter().find_map(add_fragment).unwrap()
    }

    #[test]
    fn corrupt_or_truncated_packet_is_no_datagram() {
        for addresses in [["10.0.0.1:1", "10.0.0.2:2"], ["[fd00::1]:1", "[fd00::2]:2"]] {
            let [source, destination] = addresses.map(|address| address.parse().unwrap());
            let payload = [7; 3000];
            let intact =
                build_udp_packet(FlowTuple { source, destination }, 0, 1, &payload).unwrap();
            let mut corrupt = intact.clone();
            corrupt[100] ^= 1;
            let is_datagram = |packet: &[u8]| {
                PacketHeaders::parse_datagram(packet)
                    .inspect(|it| assert_eq!(it.1, payload))
                    .is_some()
            };
            assert!(is_datagram(&intact) && is_datagram(&reassemble_packet(&intact)));
            assert!(!is_datagram(&corrupt) && !is_datagram(&reassemble_packet(&corrupt)));
            assert!(!is_datagram(&intact[..2000]));
        }
    }
}
