//! The event loop of one emulator thread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

use nestgate_wire::Timestamp;
use slab::Slab;

use super::Outages;
use super::control_stream::Probe;
use super::links::{Links, Route, Stage, Transit};
use super::mailbox::{HostedPacket, Mailboxes};
use super::packet::Packet;
use super::socket::{BATCH_SIZE, Delivery, Frame, PacketSocket};
use super::transport::{RemotePacket, Transport};
use crate::history::{HarnessRecord, Record};
use crate::namespace::lock;
use crate::namespace::network::{find_interface_owner, get_interface_index, get_link_gateway};
use crate::namespace::os::scheduling::Tick;
use crate::namespace::os::system;
use crate::noise::{Channel, HoldRecorder};
use crate::topology::AddressOwner;

/// If a packet is due within this time, the shard sleeps without watching its sockets. That spares
/// the sending gateway a wake-up call per packet, which would inflate its CPU time.
const POLLING_THRESHOLD: Duration = Duration::from_micros(120);
/// The shortest sleep. Packets that become due during it share one wake-up.
const MIN_SLEEP: Duration = Duration::from_micros(40);
/// The longest wait, which bounds the reaction to commands while no packet moves.
const MAX_WAIT: Duration = Duration::from_millis(20);
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Records stay open this long for packets that are read late or come from another machine.
const FLUSH_LAG: Duration = Duration::from_millis(200);
/// The most packets that are sent before the sockets are read again.
const MAX_DELIVERY_COUNT: usize = 256;
/// How long a packet waits for room in its interface's receive ring: 4,096 entries at 800,000
/// packets per second.
const MAX_RING_WAIT: Duration = Duration::from_millis(5);
/// The most packets in flight in one shard, about 3 GB. Further ones count as the emulator's drops.
const MAX_PACKET_COUNT: usize = 2_000_000;

pub(super) enum Command {
    /// Switch to these links at the origin of their clock.
    Replace(Box<Links>),
    SetOutages(Outages),
}

pub(super) struct Shard {
    socket: PacketSocket,
    commands: Receiver<Command>,
    next_links: Option<Box<Links>>,
    next_flush: Timestamp,
    pipeline: Pipeline,
    /// Between two passes, the packets that wait for room in a receive ring.
    deliveries: Vec<Delivery>,
}

/// The packets in flight.
struct Pipeline {
    links: Links,
    transport: Option<Transport>,
    mailboxes: Arc<Mailboxes>,
    /// Each packet with the time at which it reaches its stage.
    packets: Slab<(Timestamp, Transit)>,
    /// When each packet's stage runs, a sequence number that keeps the order, and its key in `packets`.
    schedule: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    next_sequence: u64,
    accuracy: HarnessRecord,
    /// The delays of the datagrams from each machine. This machine's entry has the shard's own delays.
    transit_holds: BTreeMap<usize, HoldRecorder>,
}

impl Shard {
    pub(super) fn new(
        socket: PacketSocket,
        transport: Option<Transport>,
        mailboxes: Arc<Mailboxes>,
        links: Links,
        commands: Receiver<Command>,
    ) -> Self {
        let pipeline = Pipeline {
            links,
            transport,
            mailboxes,
            packets: Slab::new(),
            schedule: BinaryHeap::new(),
            next_sequence: 0,
            accuracy: HarnessRecord::default(),
            transit_holds: BTreeMap::new(),
        };
        Self {
            socket,
            commands,
            next_links: None,
            next_flush: Timestamp::ZERO,
            pipeline,
            deliveries: Vec::new(),
        }
    }

    /// Runs until the command channel closes.
    pub(super) fn run(mut self, tick: Option<Tick>) {
        while self.handle_commands() {
            let frame_count =
                self.socket.receive_frames(|frame| self.pipeline.handle_frame(&frame));
            self.pipeline.receive_hosted_packets();
            let has_remote_backlog = self.pipeline.receive_remote_packets();
            let delivery_count = self.deliver_due_packets();
            let now = self.pipeline.links.clock.get_time();
            while let Some(probe) = self.pipeline.links.control_stream.poll_probe(now) {
                self.pipeline.forward_probe(now, probe);
            }
            if now >= self.next_flush {
                self.next_flush = now + FLUSH_INTERVAL;
                self.pipeline.links.flush_records(now - FLUSH_LAG);
            }
            let has_backlog = frame_count == BATCH_SIZE
                || has_remote_backlog
                || delivery_count == MAX_DELIVERY_COUNT;
            if let Some(transport) = &mut self.pipeline.transport {
                // A datagram that would become due during the wait leaves before it.
                let wait = tick.filter(|_| !has_backlog).map_or(Duration::ZERO, |tick| tick.period);
                transport.flush(self.pipeline.links.clock.to_monotonic_time(now + wait));
            }
            if has_backlog {
                continue;
            }
            match tick {
                Some(tick) => tick.wait(),
                None => self.wait_for_work(),
            }
        }
        let Pipeline { mut links, transport, mut accuracy, transit_holds, .. } = self.pipeline;
        accuracy.dropped_packet_count += self.socket.take_drop_count();
        if let Some(transport) = transport {
            accuracy.transit_lost_packet_count = transport.count_lost();
            links.records.push(Record::TransitPackets(transport.count_sent()));
            let channel = Channel::Packets(transport.get_machine());
            let holds = transit_holds.into_iter();
            links.records.extend(
                holds.map(|(source, holds)| Record::Noise(holds.into_record(source, channel))),
            );
        }
        accuracy.log_summary();
        links.records.push(Record::Harness(Box::new(accuracy)));
        links.flush_records(links.clock.get_time() + FLUSH_LAG);
    }

    /// Returns `false` when the emulator stops.
    fn handle_commands(&mut self) -> bool {
        loop {
            match self.commands.try_recv() {
                Ok(Command::Replace(links)) => self.next_links = Some(links),
                Ok(Command::SetOutages(outages)) => self.pipeline.links.outages = outages,
                Err(TryRecvError::Disconnected) => return false,
                Err(TryRecvError::Empty) => break,
            }
        }
        if let Some(links) = self.next_links.take_if(|next| next.clock.get_time() > Timestamp::ZERO)
        {
            self.pipeline.replace_links(*links);
            self.socket.take_drop_count();
            self.next_flush = Timestamp::ZERO;
        }
        true
    }

    /// Returns the number of packets that became due.
    fn deliver_due_packets(&mut self) -> usize {
        let pipeline = &mut self.pipeline;
        let clock = pipeline.links.clock;
        // A short stage, such as a hub's rate cap, can end before the next wake-up would.
        let mut now = clock.get_time();
        let mut probes = Vec::new();
        let waiting_count = self.deliveries.len();
        while self.deliveries.len() < waiting_count + MAX_DELIVERY_COUNT {
            let due = pipeline.pop_due(now).or_else(|| {
                now = clock.get_time();
                pipeline.pop_due(now)
            });
            let Some((time, mut transit)) = due else { break };
            if let Some(transport) = &pipeline.transport {
                let holds = pipeline.transit_holds.entry(transport.get_machine()).or_default();
                holds.record_hold(time..now);
            }
            if transit.stage != Stage::Delivery {
                pipeline.pass_stage(time, transit);
                continue;
            }
            if let Some(probe) = Probe::parse(&transit.packet) {
                probes.push((time, probe));
                continue;
            }
            if !pipeline.links.accept_delivery(time, &mut transit) {
                continue;
            }
            if let Some(mailbox) = pipeline.mailboxes.find_shop_mailbox(transit.route.destination) {
                lock(mailbox).push(HostedPacket {
                    monotonic_time_ns: clock.to_monotonic_time(time),
                    uplink: transit.route.destination,
                    packet: transit.packet,
                });
            } else {
                let interface_index = get_interface_index(transit.route.destination);
                self.deliveries.push(Delivery {
                    interface_index,
                    packet: transit.packet,
                    due_time: time,
                });
            }
        }
        let accuracy = &mut pipeline.accuracy;
        let due_count = self.deliveries.len() - waiting_count;
        let drop_before = now - MAX_RING_WAIT;
        let dropped_count = self.socket.send_packets(&mut self.deliveries, drop_before, |batch| {
            let now = clock.get_time();
            if let Some(owner) = find_interface_owner(batch[0].interface_index) {
                let counts = batch.iter().map(|delivery| delivery.packet.count_segments() as u64);
                accuracy.frames[get_link_gateway(owner).role as usize]
                    .received
                    .record_frame(counts.sum());
            }
            for Delivery { packet, due_time, .. } in batch {
                accuracy.lateness.record_many(now - *due_time, packet.count_segments() as u64);
            }
        });
        accuracy.dropped_packet_count += dropped_count as u64;
        for (due_time, mut probe) in probes {
            let now = clock.get_time();
            probe.added_delay += now - due_time;
            pipeline.forward_probe(now, probe);
        }
        due_count
    }

    /// Only a run on one machine has no ticks, so there is no transport to watch.
    fn wait_for_work(&self) {
        let Pipeline { links, schedule, mailboxes, .. } = &self.pipeline;
        let next_time = schedule.peek().map_or(Timestamp::MAX, |Reverse((time, ..))| *time);
        let max_delay = if self.deliveries.is_empty() { MAX_WAIT } else { MIN_SLEEP };
        let delay = links.clock.get_delay(next_time).min(max_delay);
        if delay > POLLING_THRESHOLD {
            system::wait_for_input([self.socket.as_fd()], delay.min(mailboxes.poll_interval));
        } else if !delay.is_zero() {
            thread::sleep(delay.max(MIN_SLEEP));
        }
    }
}

impl Pipeline {
    fn handle_frame(&mut self, frame: &Frame<'_>) {
        let source = find_interface_owner(frame.interface_index);
        let Some(source) = source.filter(|&source| !self.links.is_disconnected(source)) else {
            return;
        };
        let time = self.links.clock.convert_wall_time(frame.wall_time_ns);
        let route = self.links.find_route(source, frame.bytes);
        let batch = route
            .filter(|&route| frame.can_stay_whole && self.links.can_pass_batch(route))
            .and_then(|_| Packet::from_udp_batch(frame.bytes, frame.segment_size));
        let segments = batch.is_none().then(|| Packet::split(frame.bytes, frame.segment_size));
        let previous_count = self.accuracy.packet_count;
        for packet in batch.into_iter().chain(segments.flatten().into_iter().flatten()) {
            self.accept_packet(time, source, route, packet);
        }
        let packet_count = self.accuracy.packet_count - previous_count;
        self.accuracy.frames[get_link_gateway(source).role as usize]
            .sent
            .record_frame(packet_count);
    }

    fn forward_probe(&mut self, now: Timestamp, mut probe: Probe) {
        let Some(hop) = self.links.control_stream.create_hop(&mut probe) else {
            return self.links.records.push(probe.into_record());
        };
        if let Some(route) = self.links.find_route(hop.source, hop.packet.as_bytes()) {
            self.forward(
                now + hop.delay,
                Transit { packet: hop.packet, route, stage: Stage::Delivery },
            );
        }
    }

    fn receive_hosted_packets(&mut self) {
        for hosted in self.mailboxes.receive_at_shard(self.links.shard) {
            let time = self.links.clock.convert_monotonic_time(hosted.monotonic_time_ns);
            let route = self.links.find_route(hosted.uplink, hosted.packet.as_bytes());
            self.accept_packet(time, hosted.uplink, route, hosted.packet);
        }
    }

    /// Starts a packet that `source` sent at `time` on its route, if it has one.
    fn accept_packet(
        &mut self,
        time: Timestamp,
        source: AddressOwner,
        route: Option<Route>,
        packet: Packet,
    ) {
        self.accuracy.packet_count += packet.count_segments() as u64;
        self.links.scan_packet(time, source, &packet);
        if let Some(route) = route {
            self.pass_stage(time, Transit { packet, route, stage: route.get_first_stage() });
        }
    }

    /// Returns whether more packets may be waiting.
    fn receive_remote_packets(&mut self) -> bool {
        let Some(transport) = &mut self.transport else { return false };
        let (packets, has_backlog) = transport.receive_packets(|machine, times_ns| {
            let [start, end] = times_ns.map(|time| self.links.clock.convert_monotonic_time(time));
            self.accuracy.transit_delay.record(end - start);
            self.transit_holds.entry(machine).or_default().record_hold(start..end);
        });
        for remote in packets {
            let Some(route) = self.links.find_route(remote.source, remote.packet.as_bytes()) else {
                continue;
            };
            if let Some(transport) = &self.transport
                && let Some(shard) = self.links.find_other_shard(route, remote.stage)
            {
                transport.pass_to_shard(shard, remote);
                continue;
            }
            let time = self.links.clock.convert_monotonic_time(remote.monotonic_time_ns);
            self.insert(time, Transit { packet: remote.packet, route, stage: remote.stage });
        }
        has_backlog
    }

    fn pass_stage(&mut self, time: Timestamp, mut transit: Transit) {
        let Some(arrival) = self.links.pass_stage(time, &mut transit) else { return };
        if arrival.is_duplicated {
            self.forward(arrival.time, transit.clone());
        }
        self.forward(arrival.time, transit);
    }

    /// Schedules a packet's next stage. Another machine gets the packet in advance, so the link's
    /// delay hides the time in transit.
    fn forward(&mut self, time: Timestamp, transit: Transit) {
        if let Some(transport) = &mut self.transport
            && let Some(hop) = self.links.find_next_hop(&transit)
        {
            let monotonic_time_ns = self.links.clock.to_monotonic_time(time);
            let Transit { packet, route, stage } = transit;
            let packet = RemotePacket { monotonic_time_ns, source: route.source, stage, packet };
            return transport.send_packet(hop, &packet);
        }
        self.insert(time, transit);
    }

    fn insert(&mut self, time: Timestamp, transit: Transit) {
        if self.packets.len() >= MAX_PACKET_COUNT {
            self.accuracy.dropped_packet_count += 1;
            return;
        }
        self.next_sequence += 1;
        let run_time = self.links.get_run_time(time, &transit);
        let key = self.packets.insert((time, transit));
        self.schedule.push(Reverse((run_time, self.next_sequence, key)));
    }

    fn pop_due(&mut self, now: Timestamp) -> Option<(Timestamp, Transit)> {
        self.schedule.peek().filter(|Reverse((time, ..))| *time <= now)?;
        let Reverse((.., key)) = self.schedule.pop()?;
        Some(self.packets.remove(key))
    }

    fn replace_links(&mut self, links: Links) {
        let old_links = std::mem::replace(&mut self.links, links);
        let convert =
            |time| self.links.clock.convert_monotonic_time(old_links.clock.to_monotonic_time(time));
        self.schedule = (self.schedule.drain())
            .map(|Reverse((time, sequence, key))| Reverse((convert(time), sequence, key)))
            .collect();
        self.packets.iter_mut().for_each(|(_, (time, _))| *time = convert(*time));
        self.links.outages = old_links.outages;
        self.accuracy = HarnessRecord::default();
        self.transit_holds.clear();
    }
}
