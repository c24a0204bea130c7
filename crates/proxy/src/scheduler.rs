//! Decides what each path sends next, within what its controller allows.
//!
//! Control, voice and payments leave at once on their pinned paths. Video and bulk share the rest
//! of every path. A slow path takes bytes from further ahead in a flow, so that the pieces arrive in
//! order, and takes none while the faster paths have capacity.

mod burst;
mod chunk_writer;
mod copies;
mod elastic;
mod priority;
mod routed;
mod session_limiter;
mod starvation;
mod test_load;

use std::time::Duration;

use nestgate_wire::frame::{MAX_INNER_PACKET, MIN_INNER_PACKET, RELAY_OVERHEAD};
use nestgate_wire::packet::Priority;
use nestgate_wire::{
    Class, GatewayId, MAX_PATHS, Routes, Timestamp, prefetch_span, prefetch_value,
};

pub(crate) use self::burst::send_due_bursts;
use self::chunk_writer::ChunkWriter;
pub(crate) use self::copies::{Copies, DirectControl, HubMessage};
use self::elastic::{ClassShares, OverheadFilter};
pub(crate) use self::session_limiter::SessionLimiter;
use self::starvation::StarvationGuard;
use crate::congestion::controller::PathController;
use crate::congestion::pacer::Pacer;
use crate::datagram::DatagramSender;
use crate::flow::send_buffer::takes_first_bytes;
use crate::flow::table::FlowTable;
use crate::packet::InnerPacket;
use crate::quic::connection::MAX_QUIC_PACKET;
use crate::quic::segmented_packet::SegmentedPacket;
use crate::quic::subflow_set::{SubflowIndex, SubflowSet};
use crate::retransmitter::ChunkRetransmitter;
use crate::routed::{RoutedQueue, UnconfirmedPackets};

/// Where video or bulk is slow, its flows share each packet, with this many bytes or more each.
const MIN_TURN: usize = 96;

/// The sending state of one path.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct PathSender {
    pub(crate) pacer: Pacer,
    /// See [`compute_age_bound`](nestgate_wire::compute_age_bound).
    pub(crate) age_bound: Option<f32>,
    /// Until then, padding fills what video and bulk leave of the rate.
    pub(crate) test_load_until: Timestamp,
    retransmitter: ChunkRetransmitter,
    shares: ClassShares,
    overhead: OverheadFilter,
    /// The length of the longest QUIC packet, with the generation, since the latest chunks.
    longest_packet: usize,
    /// The identifier of the latest packet that was cut into segments.
    segmented_packet_id: u8,
    /// Per class, whether routed packets go before streams next.
    is_routed_turn: [bool; 4],
    /// Whether deferred control messages take the next turn of bulk.
    is_message_turn: bool,
    starvation_guards: [StarvationGuard; 4],
    pub(crate) controller: PathController,
}

impl PathSender {
    pub(crate) fn prefetch_send_state(&self) {
        prefetch_span(&self.pacer, &self.starvation_guards);
        prefetch_value(&self.controller.signal);
    }

    pub(crate) fn update_class_shares(&mut self, now: Timestamp) {
        self.shares.update(now);
    }

    pub(crate) fn handle_pause(&mut self, duration: Duration) {
        self.shares.handle_pause(duration);
    }
}

/// What the packets of one flush hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    /// A real-time datagram.
    Realtime,
    /// Other data that an application may wait for.
    Message,
    /// Chunks of video or bulk. The segments of a large packet wait for the pacer.
    Chunks,
    /// Routed packets. The segments of a large packet leave at once.
    RoutedBatch,
    /// Only what QUIC sends by itself.
    Control,
}

impl Content {
    /// A packet with this content, and no payload yet.
    fn make_packet(self, path: usize, class: Class) -> InnerPacket<'static> {
        let class = if class == Class::Voice { Class::Payment } else { class };
        InnerPacket {
            path,
            hub: None,
            class,
            realtime: self == Self::Realtime,
            deferrable: false,
            payload: &[],
        }
    }
}

/// One turn of sending for one session.
pub(crate) struct Scheduler<'a, Emit> {
    pub(crate) now: Timestamp,
    pub(crate) lowest_priority: Priority,
    pub(crate) batch_time: f64,
    /// How much later than usual the peer reports video and bulk.
    pub(crate) extra_report_delay: Duration,
    pub(crate) routes: &'a Routes,
    pub(crate) paths: &'a mut [PathSender; MAX_PATHS],
    pub(crate) subflows: &'a mut SubflowSet,
    pub(crate) flows: &'a mut FlowTable,
    pub(crate) datagrams: &'a mut DatagramSender,
    pub(crate) routed: &'a mut [RoutedQueue; 4],
    pub(crate) unconfirmed_routed: &'a mut UnconfirmedPackets,
    pub(crate) copies: &'a mut Copies,
    /// The hub of the packets that leave next, if that need not be the active one.
    pub(crate) hub: Option<GatewayId>,
    pub(crate) session_limiter: &'a mut SessionLimiter,
    pub(crate) buffer: &'a mut Vec<u8>,
    pub(crate) emit: Emit,
    /// When the part that is running has more to send without new input.
    pub(crate) timeout: Timestamp,
}

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Sends all that is allowed now, and returns when to run again.
    pub(crate) fn run(mut self) -> Timestamp {
        self.flows.release_urgent_openings();
        for path in 0..MAX_PATHS {
            if self.has_priority_work(path) {
                self.visit_subflow(SubflowIndex::new(path, Class::Payment), |this| {
                    let has_backlog = this.send_priority_traffic(path);
                    this.paths[path].controller.has_priority_backlog |= has_backlog;
                    this.paths[path].pacer.has_priority_backlog = has_backlog;
                });
            }
        }
        self.subflows.timers.session = self.flows.release_deferred(self.now);
        self.send_between_visits(Self::send_copies);
        self.serve_elastic_paths();
        self.subflows.timers.get_scheduler_time().min(self.subflows.timers.get_burst_time())
    }

    /// Calls `send`, which flushes all that it gives to a subflow. Those subflows keep their timers,
    /// or get earlier ones, and need no visit.
    pub(crate) fn send_between_visits(&mut self, send: impl FnOnce(&mut Self)) {
        let previous_timers = self.subflows.timers.subflows;
        self.timeout = Timestamp::MAX;
        send(self);
        let timers = &mut self.subflows.timers;
        timers.session = timers.session.min(self.timeout);
        for (timer, previous) in timers.subflows.iter_mut().zip(previous_timers) {
            if *timer == Timestamp::ZERO {
                *timer = previous.min(self.timeout);
            }
        }
    }

    fn has_priority_work(&self, path: usize) -> bool {
        let has_chunks = |class: Class| {
            self.flows.get_scheduled_count(class) > 0
                && self.routes.pinned[class as usize] == Some(path)
        };
        self.now >= self.subflows.timers.subflows[SubflowIndex::new(path, Class::Payment).0]
            || (self.flows.control.send.get_unsent_length() > 0
                && self.routes.control == Some(path))
            || has_chunks(Class::Payment)
            || has_chunks(Class::Voice)
    }

    /// Calls `send` for the subflow at `index`, and sets its timer to the resulting `timeout`.
    fn visit_subflow(&mut self, index: SubflowIndex, send: impl FnOnce(&mut Self)) {
        let pacer = &mut self.paths[index.get_path()].pacer;
        self.timeout = Timestamp::MAX;
        if self.subflows.has_subflows(index.get_path()) {
            pacer.batch_time = self.batch_time;
            pacer.refill(self.now);
            send(self);
        }
        self.subflows.timers.subflows[index.0] = self.timeout;
    }

    /// Whether the streams of `class` may use `path`. Other packets have one path each.
    fn can_use(&self, path: usize, class: Class) -> bool {
        self.routes.usable[class as usize][path]
            && self.subflows.is_usable(SubflowIndex::new(path, class))
    }

    fn has_work(&mut self, path: usize, class: Class) -> bool {
        let has_packets = self.has_datagrams(path, class) || self.has_routed_packets(path, class);
        (has_packets && self.subflows.is_usable(SubflowIndex::new(path, class)))
            || self.has_sendable_flow(path, class)
    }

    fn has_datagrams(&self, path: usize, class: Class) -> bool {
        self.routes.pinned[class as usize] == Some(path) && self.datagrams.has_queued(class)
    }

    fn has_sendable_flow(&mut self, path: usize, class: Class) -> bool {
        self.flows.get_scheduled_count(class) > 0
            && self.can_use(path, class)
            && self.flows.find_sendable_flow(class, self.compute_skip(path, class)).is_some()
    }

    /// The largest QUIC packet that `path` carries without fragmentation.
    fn get_packet_size(&self, path: usize) -> usize {
        usize::from(self.paths[path].controller.signal.max_inner_packet)
            .clamp(MIN_INNER_PACKET, MAX_QUIC_PACKET + 1)
            - 1
    }

    /// Sends every packet that the subflow of `path` and `class` has, and returns their bytes.
    fn flush(&mut self, path: usize, class: Class, content: Content) -> usize {
        let segment_size = self.get_packet_size(path) + 1;
        // The outer layer fragments a packet that only exceeds the path's MTU.
        let is_large = matches!(content, Content::Chunks | Content::RoutedBatch);
        let max_length = if is_large { segment_size } else { MAX_INNER_PACKET };
        let sender = &mut self.paths[path];
        let mut bytes = 0;
        for subflow in self.subflows.iter_slot(SubflowIndex::new(path, class)) {
            let deferrable = content == Content::Control && subflow.has_deferrable_control();
            let hub = self.hub.or(self.copies.handshake_hub.filter(|_| !subflow.is_confirmed()));
            let template = InnerPacket { deferrable, hub, ..content.make_packet(path, class) };
            let is_copied = subflow.is_copied() && self.hub.is_none();
            let copy_hub =
                is_copied.then(|| self.copies.handshake_relays.find_copy_hub(self.now, hub));
            let mut emit = |payload: &[u8]| {
                // The path need not have had a turn.
                sender.pacer.refill(self.now);
                bytes += emit_payload(&mut sender.pacer, &mut self.emit, template, payload);
                if let Some(hub @ Some(_)) = copy_hub {
                    (self.emit)(InnerPacket { hub, payload, ..template });
                }
            };
            let mut unsent = None;
            let is_paced = content == Content::Chunks && subflow.is_usable();
            subflow.transmit(self.now, self.buffer, |packet| {
                sender.longest_packet = sender.longest_packet.max(packet.len());
                if packet.len() <= max_length {
                    return emit(packet);
                }
                sender.segmented_packet_id = sender.segmented_packet_id.wrapping_add(1);
                let packet =
                    SegmentedPacket::new(sender.segmented_packet_id, class, packet, segment_size);
                let unpaced = if is_paced { unsent.replace(packet) } else { Some(packet) };
                if let Some(mut packet) = unpaced {
                    packet.emit_segments(usize::MAX, &mut emit);
                }
            });
            if unsent.is_some() {
                subflow.elastic.unsent = unsent;
            }
            self.timeout = self.timeout.min(subflow.poll_timeout());
        }
        bytes
    }
}

/// Emits `payload` with the other fields of `template`, and returns its bytes on the wire.
fn emit_payload(
    pacer: &mut Pacer,
    emit: &mut impl FnMut(InnerPacket<'_>),
    template: InnerPacket<'_>,
    payload: &[u8],
) -> usize {
    pacer.record_sent(payload.len() + RELAY_OVERHEAD);
    emit(InnerPacket { payload, ..template });
    payload.len() + RELAY_OVERHEAD
}

/// Gives the flows of `class` their turns until the packet is full. Each flow keeps its first
/// `skip` unsent bytes. A busy receiver gets each flow's bytes in few chunks, as each costs it a write.
fn fill_packet(
    now: Timestamp,
    writer: &mut ChunkWriter<'_>,
    flows: &mut FlowTable,
    class: Class,
    skip: usize,
    shares: &ClassShares,
) {
    let max_turn = match (class, flows.get_scheduled_count(class)) {
        (Class::Video | Class::Bulk, flow_count @ 2..) => {
            (shares.recent_bytes[class as usize] as usize / flow_count).max(MIN_TURN)
        }
        _ => usize::MAX,
    };
    let is_peer_busy = class >= Class::Video && !flows.coalescer.peer_batch_time.is_zero();
    while writer.has_capacity()
        && let Some(id) = flows.find_sendable_flow(class, skip)
    {
        if is_peer_busy && writer.is_next_packet_better(flows.get_unsent_length(id)) {
            break;
        }
        let length = writer.add_chunk(flows, id, skip, max_turn);
        if !takes_first_bytes(skip) {
            flows.wake_writer(now, id);
            continue;
        }
        let is_drained = flows.get_unsent_length(id) <= skip;
        flows.charge_turn(now, class, length, if is_drained { 0 } else { max_turn });
    }
}
