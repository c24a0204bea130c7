//! Repeats the TCP resets that a failed or replaced pool tunnel may have lost. Their senders never
//! retransmit them.

use std::collections::VecDeque;
use std::time::Duration;

use etherparse::{SlicedPacket, TransportSlice};
use nestgate_wire::{GatewayId, SpareCapacity, Timestamp};

use crate::connector::pool::Pool;
use crate::{Event, PoolHop};

/// A tunnel that has lost a packet fails well within this time.
const RETENTION_TIME: Duration = Duration::from_secs(1);
/// The most resets that are kept. Further ones replace the oldest.
const MAX_RESET_COUNT: usize = 1 << 14;
/// The longest reset that is kept: the headers of IPv6, and of TCP with all options.
const MAX_RESET_LENGTH: usize = 40 + 60;

struct PassedReset {
    passed_at: Timestamp,
    connector: GatewayId,
    shop: GatewayId,
    packet: Vec<u8>,
}

#[derive(Default)]
pub(super) struct PassedResets(VecDeque<PassedReset>);

impl PassedResets {
    /// Keeps `packet` if it is a reset.
    pub(super) fn record_packet(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        shop: GatewayId,
        packet: &[u8],
    ) {
        if packet.len() <= MAX_RESET_LENGTH
            && let Ok(SlicedPacket { transport: Some(TransportSlice::Tcp(tcp)), .. }) =
                SlicedPacket::from_ip(packet)
            && tcp.rst()
        {
            if self.0.len() == MAX_RESET_COUNT {
                self.0.pop_front();
            }
            self.0.push_back(PassedReset {
                passed_at: now,
                connector,
                shop,
                packet: packet.into(),
            });
        }
    }

    /// Hands the driver the resets whose tunnel has not worked without interruption since they left.
    pub(super) fn repeat_lost(
        &mut self,
        now: Timestamp,
        pool: &Pool,
        events: &mut VecDeque<Event>,
    ) {
        self.0.retain_mut(|PassedReset { passed_at, connector, shop, packet }| {
            let is_lost = pool.get_link_start(*connector, *shop).is_none_or(|it| it > *passed_at);
            if is_lost {
                let packet = std::mem::take(packet);
                events.push_back(Event::PassedPacket {
                    packet,
                    received_at: now,
                    hop: PoolHop::default(),
                });
            }
            !is_lost && now - *passed_at < RETENTION_TIME
        });
        self.0.release_spare_capacity();
    }

    pub(super) fn iter_packets(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(|reset| &reset.packet[..])
    }
}
