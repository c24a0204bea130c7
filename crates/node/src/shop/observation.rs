//! What the tunnel's measurements tell [breakout](crate::breakout) about the uplinks.

use nestgate_tunnel::PathAddress;
use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::Shop;
use crate::breakout::{Direction, Observations, UplinkObservation};
use crate::{ReceivedPacket, Transmit};

/// The IP bytes of the tunnels to all hubs since the start, indexed by uplink and [`Direction`].
#[derive(Default)]
pub(super) struct TunnelBytes([[u64; 2]; MAX_PATHS]);

impl TunnelBytes {
    pub(super) fn record_packet(&mut self, packet: &ReceivedPacket<'_>) {
        let length = packet.bytes.len() + packet.get_source().get_header_length();
        self.add_bytes(packet.socket, Direction::Down, length);
    }

    pub(super) fn record_transmit(&mut self, transmit: &Transmit) {
        let &Transmit { socket, destination: remote, transport, length, segment_size } = transmit;
        let header_length = PathAddress { socket, remote, transport }.get_header_length();
        let packet_count = length.div_ceil(segment_size.max(1));
        self.add_bytes(socket, Direction::Up, length + packet_count * header_length);
    }

    fn add_bytes(&mut self, uplink: usize, direction: Direction, byte_count: usize) {
        if let Some(counts) = self.0.get_mut(uplink) {
            counts[direction as usize] += byte_count as u64;
        }
    }
}

impl Shop {
    /// Returns the state of each uplink, and pings the active hub on those that `pings` selects.
    pub fn observe_uplinks(&mut self, now: Timestamp, pings: [bool; MAX_PATHS]) -> Observations {
        let mut link = self.get_active_hub().and_then(|hub| self.hubs.find_link_mut(hub));
        std::array::from_fn(|index| {
            let uplink = self.uplinks[index]?;
            let mut path = link.as_mut().and_then(|link| link.dialer.get_path_mut(index));
            path.iter_mut().filter(|_| pings[index]).for_each(|path| path.send_ping());
            let path = path.as_deref();
            Some(UplinkObservation {
                kind: uplink.kind,
                is_metered: uplink.metered,
                has_budget: uplink.lowest_class == Class::Bulk,
                is_up: path.is_some_and(|path| path.is_up()),
                signal: path.map(|path| path.get_signal(now)).unwrap_or_default(),
                measured_at: path.and_then(|path| path.get_progress_time()),
                tunnel_bytes: self.tunnel_bytes.0[index],
            })
        })
    }
}
