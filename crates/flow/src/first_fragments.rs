//! Remembers the start of recent fragmented UDP datagrams. An ICMP error must quote that, also if
//! the packet that is refused or lost is a later fragment.

use std::collections::VecDeque;
use std::net::IpAddr;

use crate::PacketHeaders;

/// The most datagrams of a worker. Further ones replace the oldest.
const MAX_DATAGRAM_COUNT: usize = 2048;
/// The headers of IPv6, a fragment and UDP, and 64 bytes of payload.
const QUOTE_LENGTH: usize = 40 + 8 + 8 + 64;

/// The identification, the source and the destination.
type DatagramKey = (u32, IpAddr, IpAddr);

/// The starts of recent datagrams. A datagram has no quote once it has drawn an error.
#[derive(Default)]
pub struct FirstFragments(VecDeque<(DatagramKey, Option<Vec<u8>>)>);

impl FirstFragments {
    /// Keeps the start of `packet`, if it is the first fragment of a UDP datagram.
    pub fn record_packet(&mut self, headers: &PacketHeaders, packet: &[u8]) {
        if let Some(key) = build_key(headers).filter(|_| headers.permits_icmp_error()) {
            self.0.truncate(MAX_DATAGRAM_COUNT - 1);
            self.0.push_front((key, Some(packet[..packet.len().min(QUOTE_LENGTH)].to_vec())));
        }
    }

    /// Returns the start of the datagram of a fragment with `headers`, at most once.
    pub fn take_quote(&mut self, headers: &PacketHeaders) -> Option<Vec<u8>> {
        let key = build_key(headers)?;
        self.0.iter_mut().find(|(other, _)| *other == key)?.1.take()
    }
}

fn build_key(headers: &PacketHeaders) -> Option<DatagramKey> {
    let identification = headers.get_identification().filter(|_| headers.is_udp_fragment())?;
    Some((identification, headers.tuple.source.ip(), headers.tuple.destination.ip()))
}

#[cfg(test)]
mod tests {
    use nestgate_wire::FlowTuple;

    use super::*;
    use crate::{build_udp_packet, fragment_udp_packet};

    #[test]
    fn start_of_a_later_fragment_finds_the_first_once() {
        for addresses in [["10.0.0.1:1", "10.0.0.2:2"], ["[fd00::1]:1", "[fd00::2]:2"]] {
            let [source, destination] = addresses.map(|address| address.parse().unwrap());
            let packet = build_udp_packet(FlowTuple { source, destination }, 0, 1, &[7; 3000]);
            let fragments = fragment_udp_packet(&packet.unwrap(), 1280, 1).unwrap();
            let mut table = FirstFragments::default();
            for fragment in &fragments {
                table.record_packet(&PacketHeaders::parse(fragment).unwrap(), fragment);
            }
            let quotes = [1, 2].map(|index| {
                table.take_quote(&PacketHeaders::parse(&fragments[index][..QUOTE_LENGTH]).unwrap())
            });
            assert_eq!(quotes, [Some(fragments[0][..QUOTE_LENGTH].to_vec()), None]);
        }
    }
}
