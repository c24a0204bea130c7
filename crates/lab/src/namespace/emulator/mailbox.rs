//! Carries packets between the shards and the hosted shops, in place of a veth pair.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::packet::{End, Packet, UDP};
use crate::namespace::gateways::hosting::get_visit_interval;
use crate::namespace::lock;
use crate::namespace::os::clock::ReferenceClock;
use crate::namespace::shard_map::ShardMap;
use crate::scenario::{Direction, Plan};
use crate::sim;
use crate::topology::{AddressOwner, find_address_owner};

/// A shard reads its mailbox at least this many times between two visits of a hosted shop.
const POLLS_PER_VISIT: u32 = 3;

pub(in crate::namespace) struct Mailboxes {
    shard_map: ShardMap,
    /// The packets for each shop; `None` if this machine does not host it.
    shops: Vec<Option<Mutex<Vec<HostedPacket>>>>,
    /// The packets from hosted shops for each shard.
    shards: Vec<Mutex<Vec<HostedPacket>>>,
    /// The longest time that a shard may sleep.
    pub(super) poll_interval: Duration,
}

/// A packet at the shop's end of an uplink.
pub(super) struct HostedPacket {
    /// When the shop sent or received it.
    pub(super) monotonic_time_ns: i64,
    pub(super) uplink: AddressOwner,
    pub(super) packet: Packet,
}

impl Mailboxes {
    pub(super) fn new(plan: &Plan, hosted_shops: &[usize], shard_map: ShardMap) -> Self {
        let mut shops = Vec::from_iter(plan.shops.iter().map(|_| None));
        hosted_shops.iter().for_each(|&shop| shops[shop] = Some(Mutex::default()));
        let visit_interval = hosted_shops.iter().map(|&shop| get_visit_interval(plan, shop)).min();
        Self {
            shops,
            shards: (0..shard_map.count_shards()).map(|_| Mutex::default()).collect(),
            shard_map,
            poll_interval: visit_interval.unwrap_or(Duration::MAX) / POLLS_PER_VISIT,
        }
    }

    /// Returns the mailbox of the shop that has the uplink `owner`, if that shop is hosted.
    pub(super) fn find_shop_mailbox(
        &self,
        owner: AddressOwner,
    ) -> Option<&Mutex<Vec<HostedPacket>>> {
        let AddressOwner::Uplink { shop, .. } = owner else { return None };
        self.shops.get(shop)?.as_ref()
    }

    /// Removes the packets that hosted shops have sent through `shard`.
    pub(super) fn receive_at_shard(&self, shard: usize) -> Vec<HostedPacket> {
        std::mem::take(&mut *lock(&self.shards[shard]))
    }

    /// Passes the time, the socket index and the content of each UDP packet for `shop` to
    /// `handle_packet`.
    pub(in crate::namespace) fn receive_at_shop(
        &self,
        shop: usize,
        clock: ReferenceClock,
        mut handle_packet: impl FnMut(Timestamp, usize, sim::Packet),
    ) {
        let packets = self.shops[shop].as_ref().map(|mailbox| std::mem::take(&mut *lock(mailbox)));
        for HostedPacket { monotonic_time_ns, uplink, packet } in packets.into_iter().flatten() {
            if let AddressOwner::Uplink { socket, .. } = uplink
                && packet.get_protocol() == UDP
            {
                let datagram = sim::Packet {
                    source: packet.get_endpoint(End::Source).into(),
                    destination: packet.get_endpoint(End::Destination).into(),
                    payload: packet.into_payload(),
                };
                handle_packet(clock.convert_monotonic_time(monotonic_time_ns), socket, datagram);
            }
        }
    }

    /// Takes the packets that `shop` has sent, with their times. Returns how long each has waited.
    pub(in crate::namespace) fn send_from_shop(
        &self,
        shop: usize,
        clock: ReferenceClock,
        datagrams: impl Iterator<Item = (Timestamp, sim::Packet)>,
    ) -> Vec<Duration> {
        let convert = |(time, datagram): (Timestamp, sim::Packet)| {
            let (SocketAddr::V4(source), SocketAddr::V4(destination)) =
                (datagram.source, datagram.destination)
            else {
                return None;
            };
            Some(HostedPacket {
                monotonic_time_ns: clock.to_monotonic_time(time),
                uplink: find_address_owner(datagram.source.ip())?,
                packet: Packet::build_udp(source, destination, &datagram.payload),
            })
        };
        let mut packets = Vec::from_iter(datagrams.filter_map(convert));
        let now = clock.get_time();
        let get_wait =
            |packet: &HostedPacket| now - clock.convert_monotonic_time(packet.monotonic_time_ns);
        let waits = packets.iter().map(get_wait).collect();
        if !packets.is_empty() {
            lock(&self.shards[self.shard_map.get_shard(shop, Direction::Up)]).append(&mut packets);
        }
        waits
    }
}
