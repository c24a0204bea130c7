//! Decides what each path sends next, within what its controller allows.
//!
//! Control, voice and payments leave at once on their pinned paths. Video and bulk share the rest
//! of every path. A slow path takes bytes from further ahead in a flow, so that the pieces arrive in
//! order, and takes none of a flow that the faster paths will finish first.

use std::time::Duration;

use nestgate_wire::frame::{MAX_CONTROL_PACKET, RELAY_OVERHEAD};
use nestgate_wire::{Class, MAX_PATHS, Routes, Timestamp, encode_record};

use crate::congestion::controller::PathController;
use crate::congestion::pacer::{Pacer, PriorityTraffic};
use crate::datagram::DatagramSender;
use crate::flow::table::{FlowId, FlowTable};
use crate::message::DatagramHeader;
use crate::quic::chunk::{bound_header_length, encode_chunk_header};
use crate::quic::subflow::{SentChunk, Subflow};
use crate::quic::subflow_set::{SUBFLOW_CLASSES, SubflowIndex, SubflowSet, reinject};
use crate::quic::tls::MAX_QUIC_PACKET;
use crate::repeater::ChunkRepeater;
use crate::routed::RoutedQueue;
use crate::session::InnerPacket;

/// Video gets this many bytes for each byte of bulk when both wait. Bulk is shed first, but never
/// stalls.
const VIDEO_WEIGHT: f64 = 15.0;
/// Bulk also earns this many bytes per second, so that it has a turn each second at any rate.
const MIN_BULK_RATE: f64 = 1500.0;
/// Where video or bulk is slow, its flows share each packet, with this many bytes or more each.
const MIN_TURN: usize = 96;
/// The most packets written at once: one GSO batch.
const MAX_BURST_PACKETS: usize = 44;
/// The time constant of a class's average rate on a path, in seconds.
const AVERAGE_TIME: f64 = 0.5;
/// A chunk shorter than this is not worth its header.
const MIN_CHUNK: usize = 32;

/// The sending state of one path.
#[derive(Default)]
pub(crate) struct PathSender {
    pub(crate) controller: PathController,
    pub(crate) pacer: Pacer,
    /// See [`compute_age_bound`](nestgate_wire::compute_age_bound).
    pub(crate) age_bound: Option<f32>,
    repeater: ChunkRepeater,
    /// Bulk goes before video while this is positive.
    bulk_credit: f64,
    /// Per class, the bytes sent in about the last `AVERAGE_TIME`, and when they were last decayed.
    recent_bytes: [f64; 4],
    decayed_at: Timestamp,
    /// Per class, whether routed packets go before streams next.
    is_routed_turn: [bool; 4],
}

impl PathSender {
    /// The rate that `class` can expect on this path.
    fn get_class_rate(&self, class: Class) -> f64 {
        let rate = self.controller.get_estimate();
        let video_rate = if class == Class::Bulk {
            self.recent_bytes[Class::Video as usize] / AVERAGE_TIME
        } else {
            0.0
        };
        (rate - video_rate).max(rate / (1.0 + VIDEO_WEIGHT))
    }

    pub(crate) fn update_class_shares(&mut self, now: Timestamp) {
        let elapsed = (now - std::mem::replace(&mut self.decayed_at, now)).as_secs_f64();
        if self.bulk_credit <= 0.0 {
            self.bulk_credit = (self.bulk_credit + MIN_BULK_RATE * elapsed).min(1.0);
        }
        let decay = (-elapsed / AVERAGE_TIME).exp();
        self.recent_bytes = self.recent_bytes.map(|bytes| bytes * decay);
    }
}

/// What the packets of one flush hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    /// A real-time datagram.
    Realtime,
    /// Other data that an application may wait for.
    Message,
    /// Stream data whose last packet holds the end of what an application has written.
    StreamTail,
    /// Stream data that more data of the same flows follows.
    StreamBody,
    /// The ACKs and retransmissions of video or bulk.
    Recovery,
}

impl Content {
    fn is_deferrable(self, packet_length: usize) -> bool {
        match self {
            Self::Realtime | Self::Message => false,
            Self::StreamTail => packet_length > MAX_QUIC_PACKET,
            Self::StreamBody => packet_length > MAX_CONTROL_PACKET,
            Self::Recovery => packet_length <= MAX_CONTROL_PACKET,
        }
    }
}

/// One turn of sending for one session.
pub(crate) struct Scheduler<'a, Emit> {
    pub(crate) now: Timestamp,
    pub(crate) batch_time: f64,
    pub(crate) routes: &'a Routes,
    pub(crate) paths: &'a mut [PathSender; MAX_PATHS],
    pub(crate) subflows: &'a mut SubflowSet,
    pub(crate) flows: &'a mut FlowTable,
    pub(crate) datagrams: &'a mut DatagramSender,
    pub(crate) routed: &'a mut [RoutedQueue; 4],
    pub(crate) buffer: &'a mut Vec<u8>,
    pub(crate) emit: Emit,
    /// When there is more to send without new input.
    pub(crate) timeout: Timestamp,
}

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Sends all that is allowed now, and returns when to run again.
    pub(crate) fn run(mut self) -> Timestamp {
        let mut order: [usize; MAX_PATHS] = std::array::from_fn(|path| path);
        order.sort_by(|&a, &b| {
            self.paths[a]
                .controller
                .signal
                .base_rtt
                .total_cmp(&self.paths[b].controller.signal.base_rtt)
        });
        for class in [Class::Video, Class::Bulk] {
            if self.flows.get_scheduled_count(class) > 0 {
                let leads = (0..MAX_PATHS)
                    .filter(|&path| self.can_use(path, class))
                    .map(|path| self.compute_lead(path, class));
                let total_rate: f64 =
                    self.paths.iter().map(|path| path.controller.get_coupled_rate()).sum();
                // The lead with a margin, and 2 ms of data between two reads of the application's socket.
                self.flows.read_ahead[class as usize] =
                    (1.25 * leads.fold(0.0, f64::max) + 0.002 * total_rate) as usize;
            }
        }
        for path in order {
            if !self.subflows.has_subflows(path) {
                continue;
            }
            self.paths[path].pacer.batch_time = self.batch_time;
            self.paths[path].pacer.refill(self.now);
            let has_priority_backlog = self.send_priority_traffic(path);
            let has_elastic_backlog = self.send_elastic_traffic(path);
            self.paths[path].pacer.has_backlog = has_priority_backlog || has_elastic_backlog;
        }
        self.timeout
    }

    /// Returns whether traffic is left waiting.
    fn send_priority_traffic(&mut self, path: usize) -> bool {
        let index = SubflowIndex::new(path, Class::Payment);
        let mut has_backlog = false;
        while self.routes.control == Some(path) && self.write_control(index) {
            // The last control chunk shares its packet with the first datagram or payment.
            if self.flows.control.send.get_unsent_length() > 0 {
                self.flush(index, Content::Message);
            }
        }
        for (class, traffic) in
            [(Class::Voice, PriorityTraffic::Voice), (Class::Payment, PriorityTraffic::Payments)]
        {
            while self.routes.pinned[class as usize] == Some(path) && self.has_work(path, class) {
                let send_at = self.paths[path].pacer.get_priority_send_time(traffic);
                if send_at > self.now {
                    self.timeout = self.timeout.min(send_at);
                    self.paths[path].pacer.shallow.yield_to_priority();
                    has_backlog = true;
                    break;
                }
                let content = self.write_next(path, class, 1);
                let bytes = self.flush(index, content);
                self.paths[path].pacer.charge_priority(traffic, bytes);
            }
        }
        self.repeat_overdue_chunks(index);
        // What is left may be a retransmission, which must not meet a full buffer again.
        let busy_until = self.paths[path].pacer.shallow.get_busy_end();
        if busy_until > self.now {
            self.timeout = self.timeout.min(busy_until);
        } else {
            self.flush(index, Content::Message);
        }
        has_backlog
    }

    fn repeat_overdue_chunks(&mut self, index: SubflowIndex) {
        let Some(subflow) = self.subflows.get_usable(index) else { return };
        let PathSender { repeater, controller, .. } = &mut self.paths[index.get_path()];
        let copy = repeater.poll_copy(self.now, subflow, controller, self.flows);
        self.timeout = self.timeout.min(repeater.poll_timeout(subflow));
        if let Some(frame) = copy {
            subflow.send_datagram(self.now, frame, false);
            self.flush(index, Content::Message);
        }
    }

    /// Returns whether traffic is left waiting.
    fn send_elastic_traffic(&mut self, path: usize) -> bool {
        let packet_size = self.get_packet_size(path) + 1 + RELAY_OVERHEAD;
        let mut has_backlog = false;
        for class in &SUBFLOW_CLASSES[1..] {
            has_backlog |= self.flush_paced(SubflowIndex::new(path, *class), packet_size);
        }
        loop {
            let class = match (self.has_work(path, Class::Video), self.has_work(path, Class::Bulk))
            {
                _ if has_backlog => break,
                (false, false) => return false,
                (true, true) if self.paths[path].bulk_credit > 0.0 => Class::Bulk,
                (true, _) => Class::Video,
                (false, true) => Class::Bulk,
            };
            let burst = self.paths[path].pacer.get_burst(packet_size);
            if burst == 0 {
                break;
            }
            let content = self.write_next(path, class, burst);
            let bytes = self.flush(SubflowIndex::new(path, class), content) as f64;
            let sender = &mut self.paths[path];
            sender.pacer.record_elastic_turn();
            sender.recent_bytes[class as usize] += bytes;
            if class == Class::Video {
                sender.bulk_credit =
                    (sender.bulk_credit + bytes / VIDEO_WEIGHT).min(packet_size as f64);
            } else if sender.bulk_credit > 0.0 {
                sender.bulk_credit -= bytes;
            }
        }
        self.timeout = self.timeout.min(self.paths[path].pacer.get_send_time());
        true
    }

    fn can_use(&self, path: usize, class: Class) -> bool {
        self.routes.usable[class as usize][path]
            && self.subflows.is_usable(SubflowIndex::new(path, class))
    }

    fn has_work(&mut self, path: usize, class: Class) -> bool {
        let has_packets = self.routes.pinned[class as usize] == Some(path)
            && (self.datagrams.has_queued(class) || !self.routed[class as usize].is_empty());
        (has_packets || self.flows.get_scheduled_count(class) > 0)
            && self.can_use(path, class)
            && (has_packets
                || self.flows.find_sendable_flow(class, self.compute_skip(path, class)).is_some())
    }

    /// The bytes of `class` that faster paths deliver before a byte sent on `path` arrives.
    fn compute_lead(&self, path: usize, class: Class) -> f64 {
        let delay = self.paths[path].controller.get_forward_delay();
        let others = (0..MAX_PATHS).filter(|&other| other != path && self.can_use(other, class));
        others
            .map(|other| &self.paths[other])
            .map(|other| {
                other.get_class_rate(class)
                    * (delay - other.controller.get_forward_delay()).max(0.0)
            })
            .sum()
    }

    /// The unsent bytes of each flow that `path` leaves to faster paths.
    fn compute_skip(&self, path: usize, class: Class) -> usize {
        match class {
            Class::Payment | Class::Voice => 0,
            Class::Video | Class::Bulk => {
                self.compute_lead(path, class) as usize
                    / self.flows.get_scheduled_count(class).max(1)
            }
        }
    }

    /// The largest QUIC packet that `path` carries without fragmentation.
    fn get_packet_size(&self, path: usize) -> usize {
        usize::from(self.paths[path].controller.signal.max_inner_packet)
            .clamp(1000, MAX_QUIC_PACKET + 1)
            - 1
    }

    /// Gives the subflow up to `burst` packets of `class`.
    fn write_next(&mut self, path: usize, class: Class, burst: usize) -> Content {
        let (index, now) = (SubflowIndex::new(path, class), self.now);
        let skip = self.compute_skip(path, class);
        let packet_size = self.get_packet_size(path);
        let sender = &mut self.paths[path];
        let Some(subflow) = self.subflows.get_usable(index) else { return Content::Message };
        if self.routes.pinned[class as usize] == Some(path) {
            let rtt = Duration::from_secs_f32(sender.controller.signal.base_rtt);
            let transit_time = Duration::from_secs_f32(
                sender.age_bound.unwrap_or(0.0) + sender.controller.signal.peak_queue_delay,
            );
            if let Some(frame) = self.datagrams.pop_frame(now, class, transit_time) {
                let (frame, is_realtime) = (frame.bytes, frame.realtime);
                subflow.send_datagram(now, frame.clone(), is_realtime);
                if let Some(other) =
                    self.routes.voice_copy.filter(|_| is_realtime && class == Class::Voice)
                {
                    // The receiver's order check drops the later of the two.
                    let index = SubflowIndex::new(other, class);
                    if let Some(subflow) = self.subflows.get_usable(index) {
                        subflow.send_datagram(now, frame, true);
                        self.flush(index, Content::Message);
                    }
                }
                return if is_realtime { Content::Realtime } else { Content::Message };
            }
            let is_routed_turn = &mut sender.is_routed_turn[class as usize];
            *is_routed_turn =
                !*is_routed_turn || self.flows.find_sendable_flow(class, skip).is_none();
            if *is_routed_turn && !self.routed[class as usize].is_empty() {
                for packet in
                    std::iter::from_fn(|| self.routed[class as usize].pop(now, rtt)).take(burst)
                {
                    let mut frame = Vec::with_capacity(packet.len() + 1);
                    encode_record(&DatagramHeader::Routed, &mut frame);
                    frame.extend(packet);
                    subflow.send_datagram(now, frame.into(), false);
                }
                return Content::Message;
            }
        }
        // QUIC fills packets to its own maximum, so a smaller MTU needs one write per packet.
        let packet_count =
            if packet_size == MAX_QUIC_PACKET { burst.min(MAX_BURST_PACKETS) } else { 1 };
        let max_turn = match (class, self.flows.get_scheduled_count(class)) {
            (Class::Video | Class::Bulk, flow_count @ 2..) => {
                (self.paths[path].recent_bytes[class as usize] as usize / flow_count).max(MIN_TURN)
            }
            _ => usize::MAX,
        };
        let mut writer = ChunkWriter::new(now, subflow, packet_count, packet_size);
        while writer.has_room()
            && let Some(id) = self.flows.find_sendable_flow(class, skip)
        {
            let start = writer.bytes.len();
            writer.add_chunk(self.flows, id, skip, max_turn);
            let is_drained = self
                .flows
                .get_stream_mut(id)
                .is_none_or(|stream| stream.send.get_unsent_length() <= skip);
            self.flows.charge_turn(
                now,
                class,
                writer.bytes.len() - start,
                if is_drained { 0 } else { max_turn },
            );
        }
        let content = match class {
            Class::Payment | Class::Voice => Content::Message,
            Class::Video | Class::Bulk if writer.has_tail => Content::StreamTail,
            Class::Video | Class::Bulk => Content::StreamBody,
        };
        writer.finish(self.flows);
        content
    }

    /// Gives the subflow one packet of the control flow. Returns whether there was any.
    fn write_control(&mut self, index: SubflowIndex) -> bool {
        let packet_size = self.get_packet_size(index.get_path());
        let has_unsent = self.flows.control.send.get_unsent_length() > 0;
        let Some(subflow) = self.subflows.get_usable(index).filter(|_| has_unsent) else {
            return false;
        };
        let mut writer = ChunkWriter::new(self.now, subflow, 1, packet_size);
        writer.add_chunk(self.flows, FlowId::CONTROL, 0, usize::MAX);
        writer.finish(self.flows);
        true
    }

    /// Sends every packet that a subflow has, and returns their bytes.
    fn flush(&mut self, index: SubflowIndex, content: Content) -> usize {
        self.transmit(index, content, |_| MAX_BURST_PACKETS).0
    }

    /// Sends a subflow's ACKs at once, and its retransmissions as the pacer allows. Returns whether
    /// retransmissions may be left.
    fn flush_paced(&mut self, index: SubflowIndex, packet_size: usize) -> bool {
        self.transmit(index, Content::Recovery, |pacer| {
            pacer.get_burst(packet_size).min(MAX_BURST_PACKETS)
        })
        .1
    }

    fn transmit(
        &mut self,
        index: SubflowIndex,
        content: Content,
        get_burst: impl Fn(&Pacer) -> usize,
    ) -> (usize, bool) {
        let (path, class) = (index.get_path(), index.get_class());
        let pacer = &mut self.paths[path].pacer;
        let (slot, credentials) = self.subflows.get_slot(index);
        let (mut total_bytes, mut is_throttled) = (0, false);
        for subflow in slot.current.iter_mut().chain(&mut slot.candidate) {
            while subflow.needs_poll || self.now >= subflow.poll_timeout() {
                let burst = get_burst(pacer);
                if burst == 0 && subflow.is_throttled && self.now < subflow.poll_timeout() {
                    break;
                }
                // QUIC does not say whether its next packet is an ACK or a retransmission. Without
                // credit, the subflow is polled until it yields one packet of data.
                let (mut has_data, is_usable) = (false, subflow.is_usable());
                subflow.transmit(self.now, credentials, burst.max(1), self.buffer, |payload| {
                    has_data |= payload.len() > MAX_CONTROL_PACKET;
                    total_bytes += payload.len() + RELAY_OVERHEAD;
                    pacer.record_sent(payload.len() + RELAY_OVERHEAD);
                    let realtime = content == Content::Realtime;
                    let deferrable = is_usable && content.is_deferrable(payload.len());
                    (self.emit)(InnerPacket { path, class, realtime, deferrable, payload });
                });
                if has_data && content == Content::Recovery {
                    pacer.record_elastic_turn();
                }
                subflow.is_throttled = has_data && subflow.is_usable();
            }
            is_throttled |= subflow.is_throttled;
            self.timeout = self.timeout.min(subflow.poll_timeout());
        }
        (total_bytes, is_throttled)
    }
}

/// Collects the chunks that fill a number of packets.
struct ChunkWriter<'a> {
    now: Timestamp,
    subflow: &'a mut Subflow,
    bytes: Vec<u8>,
    capacity: usize,
    /// Whether a chunk holds the last unsent bytes of its flow.
    has_tail: bool,
}

impl<'a> ChunkWriter<'a> {
    fn new(
        now: Timestamp,
        subflow: &'a mut Subflow,
        packet_count: usize,
        packet_size: usize,
    ) -> Self {
        // Unless a STREAM frame fills its packet exactly, quinn reserves 8 bytes for its length.
        let capacity = packet_count * (packet_size - subflow.get_packet_overhead()) - 8;
        Self { now, subflow, bytes: Vec::new(), capacity, has_tail: false }
    }

    fn has_room(&self) -> bool {
        self.bytes.len() + 2 * MIN_CHUNK < self.capacity
    }

    fn add_chunk(&mut self, flows: &mut FlowTable, flow: FlowId, skip: usize, max_length: usize) {
        let Some(send) = flows.get_stream_mut(flow).map(|stream| &mut stream.send) else { return };
        let header_length = bound_header_length(flow, send.get_end());
        let room = self.capacity - self.bytes.len() - header_length;
        let Some(range) = send.take_unsent(skip, room.min(max_length)) else {
            return;
        };
        let length = (range.end - range.start) as usize;
        self.has_tail |= send.get_unsent_length() == 0;
        self.bytes.reserve(header_length + length);
        encode_chunk_header(flow, range.start, length, &mut self.bytes);
        send.copy_range(range.clone(), &mut self.bytes);
        let stream_end = self.subflow.get_written_length() + self.bytes.len() as u64;
        self.subflow.sent_chunks.push_back(SentChunk {
            flow,
            range,
            stream_end,
            sent_at: self.now,
        });
    }

    fn finish(self, flows: &mut FlowTable) {
        if !self.bytes.is_empty() && !self.subflow.write_stream(self.now, self.bytes) {
            reinject(self.subflow.restart_stream(), flows);
        }
    }
}
