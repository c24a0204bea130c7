//! Carries emulated packets between machines in UDP datagrams, so that only each machine's own
//! address has to be routed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use bytes::{Buf, BufMut};
use nix::sys::socket::{getsockopt, sockopt};
use rustc_hash::{FxHashMap, FxHashSet};

use super::links::Stage;
use super::packet::Packet;
use super::socket::{BATCH_SIZE, SOCKET_BUFFER_SIZE};
use crate::namespace::lock;
use crate::namespace::network::{find_interface_owner, get_interface_index};
use crate::namespace::os::clock::read_monotonic_time_ns;
use crate::namespace::os::system;
use crate::topology::AddressOwner;

/// A datagram is sent once another packet might not fit the route's MTU, within these bounds. The
/// first suits a jumbo frame. A virtual machine's network is limited by datagrams, not by bytes.
const FULL_DATAGRAM_LENGTHS: (usize, usize) = (7400, 30_000);
/// The bytes that a datagram can have beyond its full length: one packet, and all headers.
const MAX_EXCESS_LENGTH: usize = 1600;
/// The least mean time between two datagrams that are not full, for one batch interval. A short
/// interval would otherwise send one to each machine in every pass, and a virtual machine's network
/// collapsed at about 50,000 datagrams per second.
const DATAGRAM_SPACING_NS: i64 = 80_000;
/// The stages that can follow a transfer, indexed by their code.
const STAGES: [Stage; 4] = [Stage::Uplink, Stage::Upstream, Stage::Hub, Stage::Delivery];

/// The emulators of all machines.
#[derive(Debug)]
pub(in crate::namespace) struct Peers {
    /// This machine's index.
    pub(in crate::namespace) machine: usize,
    /// The address of each machine's shard 0, and the shards that receive from other machines.
    pub(in crate::namespace) shards: Vec<(SocketAddrV4, Range<usize>)>,
    /// This machine's monotonic clock minus that of machine 0, whose time the datagrams carry.
    pub(in crate::namespace) clock_offset_ns: i64,
}

/// A packet whose next stage is on another machine.
pub(super) struct RemotePacket {
    /// When it reaches `stage`, on the local monotonic clock.
    pub(super) monotonic_time_ns: i64,
    pub(super) source: AddressOwner,
    pub(super) stage: Stage,
    pub(super) packet: Packet,
}

/// Where a [`RemotePacket`] goes.
#[derive(Clone, Copy)]
pub(super) struct NextHop {
    pub(super) machine: usize,
    /// The longest time that the packet may wait for others.
    pub(super) batch_interval: Duration,
}

/// A destination and a batch interval.
type DatagramKey = (SocketAddrV4, Duration);

/// Received packets for one shard of this machine. A datagram carries those of all its shards.
pub(super) type Inbox = Mutex<Vec<RemotePacket>>;

pub(super) struct Transport {
    peers: Arc<Peers>,
    shard: usize,
    inboxes: Arc<[Inbox]>,
    full_length: usize,
    peer_addresses: FxHashSet<Ipv4Addr>,
    socket: UdpSocket,
    /// The number of packets so far, for each destination.
    packet_counts: FxHashMap<SocketAddrV4, u64>,
    /// The open datagrams: the number of the last packet, the time of the first, this machine's
    /// index, and the packets.
    datagrams: FxHashMap<DatagramKey, Vec<u8>>,
    schedule: SendSchedule,
    /// The highest packet number and the number of received packets, for each source.
    inputs: FxHashMap<SocketAddrV4, (u64, u64)>,
    buffer: Vec<u8>,
}

/// When the open datagrams leave, if they do not fill earlier.
#[derive(Default)]
struct SendSchedule {
    deadlines: BinaryHeap<Reverse<(i64, DatagramKey)>>,
    /// The keys in `deadlines`.
    keys: FxHashSet<DatagramKey>,
    /// For each batch interval, when the datagrams so far would have left at the least spacing.
    backlog_ends_ns: FxHashMap<Duration, i64>,
}

impl SendSchedule {
    fn add_datagram(&mut self, now_ns: i64, key: DatagramKey) {
        if self.keys.insert(key) {
            let backlog_end_ns = self.backlog_ends_ns.entry(key.1).or_default();
            *backlog_end_ns = now_ns.max(*backlog_end_ns + DATAGRAM_SPACING_NS);
            // Aligned deadlines share their wake-ups.
            let interval_ns = (key.1.as_nanos() as i64).max(1);
            let deadline_ns = (now_ns / interval_ns + 1) * interval_ns;
            self.deadlines.push(Reverse((deadline_ns.max(*backlog_end_ns), key)));
        }
    }

    fn pop_due(&mut self, time_ns: i64) -> Option<DatagramKey> {
        self.deadlines.peek().filter(|Reverse((deadline_ns, _))| *deadline_ns <= time_ns)?;
        let Reverse((_, key)) = self.deadlines.pop()?;
        self.keys.take(&key)
    }
}

impl Transport {
    pub(super) fn bind(
        peers: Arc<Peers>,
        inboxes: Arc<[Inbox]>,
        shard: usize,
    ) -> anyhow::Result<Self> {
        let port = get_shard_address(peers.shards[peers.machine].0, shard).port();
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot bind UDP port {port}"))?;
        socket.set_nonblocking(true)?;
        system::set_buffer_sizes(&socket, SOCKET_BUFFER_SIZE)?;
        Ok(Self {
            peer_addresses: peers.shards.iter().map(|(address, _)| *address.ip()).collect(),
            full_length: choose_full_length(&peers),
            inboxes,
            peers,
            shard,
            socket,
            packet_counts: FxHashMap::default(),
            datagrams: FxHashMap::default(),
            schedule: SendSchedule::default(),
            inputs: FxHashMap::default(),
            buffer: vec![0; 65_536],
        })
    }

    /// Adds a packet to the open datagram for `hop`.
    pub(super) fn send_packet(&mut self, hop: NextHop, packet: &RemotePacket) {
        let (address, shards) = &self.peers.shards[hop.machine];
        let shard = shards.start + (self.peers.machine + self.shard) % shards.len();
        let destination = get_shard_address(*address, shard);
        let key = (destination, hop.batch_interval);
        let datagram = self.datagrams.entry(key).or_default();
        if datagram.is_empty() {
            let now_ns = read_monotonic_time_ns();
            self.schedule.add_datagram(now_ns, key);
            datagram.put_u64(0);
            datagram.put_i64(now_ns - self.peers.clock_offset_ns);
            datagram.put_u16(self.peers.machine as u16);
        }
        let packet_count = self.packet_counts.entry(destination).or_default();
        *packet_count += 1;
        datagram[..size_of::<u64>()].copy_from_slice(&packet_count.to_be_bytes());
        datagram.put_i64(packet.monotonic_time_ns - self.peers.clock_offset_ns);
        datagram.put_u32(get_interface_index(packet.source));
        datagram.put_u8(STAGES.iter().position(|&stage| stage == packet.stage).unwrap_or(0) as u8);
        datagram.put_u16(packet.packet.as_bytes().len() as u16);
        datagram.put_slice(packet.packet.as_bytes());
        if datagram.len() >= self.full_length {
            send_datagram(&self.socket, destination, datagram);
        }
    }

    /// Passes a received packet to another shard of this machine.
    pub(super) fn pass_to_shard(&self, shard: usize, packet: RemotePacket) {
        lock(&self.inboxes[shard]).push(packet);
    }

    /// Sends the datagrams whose batch interval ends by `time_ns`, on the monotonic clock.
    pub(super) fn flush(&mut self, time_ns: i64) {
        while let Some(key) = self.schedule.pop_due(time_ns) {
            send_datagram(&self.socket, key.0, self.datagrams.entry(key).or_default());
        }
    }

    /// Returns the packets of the inbox and of some waiting datagrams, and whether more may be
    /// waiting. `record_transit` gets the source machine of each datagram, and the monotonic times at
    /// which its first packet was queued and received.
    pub(super) fn receive_packets(
        &mut self,
        mut record_transit: impl FnMut(usize, [i64; 2]),
    ) -> (Vec<RemotePacket>, bool) {
        let mut packets = std::mem::take(&mut *lock(&self.inboxes[self.shard]));
        for _ in 0..BATCH_SIZE {
            let Ok((length, SocketAddr::V4(source))) = self.socket.recv_from(&mut self.buffer)
            else {
                return (packets, false);
            };
            let mut datagram = &self.buffer[..length];
            let header = datagram.try_get_u64().ok().zip(datagram.try_get_i64().ok());
            let Some(((last_number, send_time_ns), machine)) = (header
                .zip(datagram.try_get_u16().ok()))
            .filter(|_| self.peer_addresses.contains(source.ip())) else {
                continue;
            };
            let previous_count = packets.len();
            let offset_ns = self.peers.clock_offset_ns;
            let send_time_ns = send_time_ns.saturating_add(offset_ns).max(0);
            record_transit(machine.into(), [send_time_ns, read_monotonic_time_ns()]);
            packets.extend(std::iter::from_fn(|| parse_packet(&mut datagram, offset_ns)));
            let packet_count = (packets.len() - previous_count) as u64;
            let (highest_number, received_count) = self.inputs.entry(source).or_default();
            *highest_number = last_number.max(*highest_number);
            *received_count += packet_count;
        }
        (packets, true)
    }

    /// Returns this machine's index.
    pub(super) fn get_machine(&self) -> usize {
        self.peers.machine
    }

    /// Returns how many packets were sent to other machines.
    pub(super) fn count_sent(&self) -> u64 {
        self.packet_counts.values().sum()
    }

    /// Returns how many packets from other machines did not arrive.
    pub(super) fn count_lost(&self) -> u64 {
        self.inputs.values().map(|(highest, received)| highest.saturating_sub(*received)).sum()
    }
}

fn choose_full_length(peers: &Peers) -> usize {
    let read_mtu = || {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
        socket.connect(peers.shards[(peers.machine + 1) % peers.shards.len()].0).ok()?;
        usize::try_from(getsockopt(&socket, sockopt::IpMtu).ok()?).ok()
    };
    let (min_length, max_length) = FULL_DATAGRAM_LENGTHS;
    read_mtu().unwrap_or(0).saturating_sub(MAX_EXCESS_LENGTH).clamp(min_length, max_length)
}

fn get_shard_address(first: SocketAddrV4, shard: usize) -> SocketAddrV4 {
    SocketAddrV4::new(*first.ip(), first.port().wrapping_add(shard as u16))
}

fn send_datagram(socket: &UdpSocket, destination: SocketAddrV4, datagram: &mut Vec<u8>) {
    if !datagram.is_empty() {
        // The receiver counts a datagram that could not be sent as lost.
        _ = socket.send_to(datagram, destination);
        datagram.clear();
    }
}

fn parse_packet(datagram: &mut &[u8], clock_offset_ns: i64) -> Option<RemotePacket> {
    let monotonic_time_ns = datagram.try_get_i64().ok()?.checked_add(clock_offset_ns)?.max(0);
    let source = find_interface_owner(datagram.try_get_u32().ok()?)?;
    let stage = *STAGES.get(usize::from(datagram.try_get_u8().ok()?))?;
    let length = usize::from(datagram.try_get_u16().ok()?);
    let packet = Packet::split(datagram.split_off(..length)?, 0)?.next()?;
    Some(RemotePacket { monotonic_time_ns, source, stage, packet })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_wait_longer_only_if_many_machines_have_traffic() {
        // Each destination gets a packet in every pass of 0.5 ms, for one second.
        for (machine_count, expected_count) in [(3, 6000), (60, 12_500)] {
            let mut schedule = SendSchedule::default();
            let mut sent_count: usize = 0;
            for now_ns in (0..2000).map(|pass| pass * 500_000) {
                for port in 0..machine_count {
                    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, port);
                    schedule.add_datagram(now_ns, (address, Duration::from_micros(30)));
                }
                sent_count += std::iter::from_fn(|| schedule.pop_due(now_ns + 500_000)).count();
            }
            assert_eq!(sent_count, expected_count, "{machine_count} machines");
        }
    }
}
