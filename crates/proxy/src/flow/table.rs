//! The flows of one session, their buffers and their turns to send.

mod control;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{Class, ClassCounters, FlowEnd, ResetReason, Timestamp, Transport};
use serde::{Deserialize, Serialize};

use crate::datagram::DatagramReceiver;
use crate::flow::stream::{FLOW_WINDOW, Stream};
use crate::message::{ApplicationHeader, ControlMessage, FlowOpening};
use crate::quic::tls::Side;
use crate::session::{ProtocolError, SessionEvent};

/// The most open flows of a session.
pub const MAX_FLOWS: usize = 8192;
/// No flow is opened while the control flow has more unacknowledged bytes than this.
const MAX_CONTROL_BACKLOG: usize = 512 << 10;
/// The most flows whose data can arrive before their opening, given that backlog.
const MAX_EARLY_FLOWS: usize = MAX_CONTROL_BACKLOG / 16;
/// Above this many unacknowledged bytes in a session, each flow may hold only `MIN_FLOW_WINDOW`.
const SESSION_WINDOW: usize = 64 << 20;
const MIN_FLOW_WINDOW: usize = 32 << 10;
/// The most bytes that a peer within those limits can make this end hold, with a margin of two.
const MAX_HELD_BYTES: usize = 2 * (SESSION_WINDOW + MAX_FLOWS * MIN_FLOW_WINDOW);
/// The unsent bytes that a flow may hold beyond what the scheduler needs for slow paths.
const MIN_READ_AHEAD: usize = 128 << 10;
/// A blocked writer is woken when it can write this much.
const MIN_WRITE: usize = 16 << 10;
/// The bytes of a video flow's turn. Frames then arrive whole instead of interleaved, which is earlier
/// on average and takes the receiver one write each.
const VIDEO_TURN_SIZE: usize = 16 << 10;
/// A datagram flow ends after this long without a datagram (RFC 4787, REQ-5).
const DATAGRAM_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Identifies a flow within a session. Shops use even numbers and connectors odd ones. They
/// increase, so a late chunk of a closed flow cannot open it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowId(pub(crate) u64);

impl FlowId {
    pub(crate) const CONTROL: Self = Self(0);
}

/// How the policy treats a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowProfile {
    /// Its class.
    pub class: Class,
    /// Whether its datagrams are ordered and expire after 150 ms.
    pub realtime: bool,
}

/// The state of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowSummary {
    /// The flow.
    pub flow: FlowId,
    /// What its opener said.
    pub opening: FlowOpening,
    /// Whether this end opened it.
    pub opened_locally: bool,
    /// Its class.
    pub class: Class,
    /// Stream bytes taken from the application.
    pub accepted_bytes: u64,
    /// Stream bytes that the peer has delivered.
    pub acknowledged_bytes: u64,
    /// Stream bytes that this end has delivered.
    pub delivered_bytes: u64,
}

struct Flow {
    /// `None` while only data has arrived.
    opening: Option<FlowOpening>,
    profile: FlowProfile,
    stream: Stream,
    datagrams: DatagramReceiver,
    datagram_at: Timestamp,
}

impl Flow {
    fn new(now: Timestamp) -> Box<Self> {
        Box::new(Self {
            opening: None,
            // Datagrams can share a packet with the opening, and must keep their order too.
            profile: FlowProfile { class: Class::Bulk, realtime: true },
            stream: Stream::default(),
            datagrams: DatagramReceiver::default(),
            datagram_at: now,
        })
    }

    fn is_datagram_flow(&self) -> bool {
        self.opening.is_some_and(|opening| opening.transport == Transport::Udp)
    }
}

/// The flows of one session. Methods ignore a flow that is closed.
pub struct FlowTable {
    side: Side,
    flows: BTreeMap<FlowId, Box<Flow>>,
    pub(crate) control: Stream,
    next_local_id: u64,
    highest_remote_id: u64,
    /// The flows with unsent bytes, per class, in round-robin order.
    schedules: [VecDeque<FlowId>; 4],
    /// The bytes that video has sent since its schedule last rotated.
    video_turn_bytes: usize,
    /// The unsent bytes that each class needs to keep its slow paths busy.
    pub(crate) read_ahead: [usize; 4],
    /// The flows with deliveries that the peer has not been told, and their bytes.
    unannounced: Vec<FlowId>,
    pub(crate) unannounced_bytes: u64,
    unacknowledged_bytes: usize,
    held_bytes: usize,
    /// When the session last ran. It dates the start of backpressure.
    pub(crate) advanced_at: Timestamp,
    pub(crate) counters: [ClassCounters; 4],
    pub(crate) events: VecDeque<SessionEvent>,
}

impl FlowTable {
    pub(crate) fn new(side: Side) -> Self {
        Self {
            side,
            flows: BTreeMap::new(),
            control: Stream::default(),
            next_local_id: if side == Side::Shop { 2 } else { 1 },
            highest_remote_id: 0,
            schedules: Default::default(),
            video_turn_bytes: 0,
            read_ahead: [0; 4],
            unannounced: Vec::new(),
            unannounced_bytes: 0,
            unacknowledged_bytes: 0,
            held_bytes: 0,
            advanced_at: Timestamp::MAX,
            counters: Default::default(),
            events: VecDeque::new(),
        }
    }

    /// Opens a flow. Returns `None` at [`MAX_FLOWS`], or while too many openings are unconfirmed.
    pub fn open_flow(
        &mut self,
        now: Timestamp,
        opening: FlowOpening,
        profile: FlowProfile,
    ) -> Option<FlowId> {
        if self.flows.len() >= MAX_FLOWS || self.control.send.get_length() > MAX_CONTROL_BACKLOG {
            return None;
        }
        let id = FlowId(self.next_local_id);
        self.next_local_id += 2;
        self.flows.entry(id).or_insert(Flow::new(now)).opening = Some(opening);
        self.accept_flow(id, profile);
        self.send_control(ControlMessage::Open(id, opening));
        Some(id)
    }

    /// Accepts a flow after [`SessionEvent::Opened`].
    pub fn accept_flow(&mut self, id: FlowId, profile: FlowProfile) {
        self.counters[profile.class as usize].flows_opened += 1;
        self.set_profile(id, profile);
    }

    /// Changes how a flow is treated.
    pub fn set_profile(&mut self, id: FlowId, profile: FlowProfile) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let previous = std::mem::replace(&mut flow.profile, profile);
        if flow.stream.is_scheduled && previous.class != profile.class {
            self.schedules[previous.class as usize].retain(|&other| other != id);
            self.schedules[profile.class as usize].push_back(id);
        }
    }

    /// Aborts a flow at both ends.
    pub fn reset_flow(&mut self, id: FlowId, reason: ResetReason) {
        self.announce_delivery(id);
        if self.remove_flow(id, FlowEnd::Reset(reason)) {
            self.send_control(ControlMessage::Close(id, Some(reason)));
        }
    }

    /// How many bytes the stream accepts. After 0, [`SessionEvent::Writable`] follows.
    pub fn poll_write_capacity(&mut self, id: FlowId) -> usize {
        let capacity = self.get_write_capacity(id);
        if capacity == 0
            && let Some(flow) = self.flows.get_mut(&id)
        {
            flow.stream.blocked_at.get_or_insert(self.advanced_at);
        }
        capacity
    }

    /// Appends bytes, at most the write capacity, to a stream.
    pub fn write_stream(&mut self, id: FlowId, data: &[u8]) {
        let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.stream.is_send_finished)
        else {
            return;
        };
        flow.stream.send.append(data);
        self.unacknowledged_bytes += data.len();
        self.counters[flow.profile.class as usize].stream_bytes_accepted += data.len() as u64;
        schedule_flow(&mut self.schedules, id, flow);
    }

    /// Ends the local application's bytes.
    pub fn finish_stream(&mut self, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.stream.is_send_finished) {
            flow.stream.is_send_finished = true;
            let length = flow.stream.send.get_end();
            self.send_control(ControlMessage::Finish { flow: id, length });
        }
    }

    /// The bytes that are next in order, and whether the end of stream follows them.
    pub fn peek_stream(&self, id: FlowId) -> Option<([&[u8]; 2], bool)> {
        let stream = &self.flows.get(&id)?.stream;
        Some((stream.readable.as_slices().into(), stream.is_receive_finished()))
    }

    /// Removes bytes that the driver has written to the application.
    pub fn consume_stream(&mut self, id: FlowId, length: usize) {
        self.held_bytes -= self.flows.get_mut(&id).map_or(0, |flow| flow.stream.consume(length));
    }

    /// Records that the application's host has `offset` bytes, and the end of stream if `finished`.
    pub fn confirm_delivery(&mut self, id: FlowId, offset: u64, finished: bool) {
        let Some(Flow { stream, profile, .. }) = self.flows.get_mut(&id).map(Box::as_mut) else {
            return;
        };
        let offset = offset.min(stream.get_consumed_offset());
        let delivered = (
            offset,
            finished && stream.is_receive_finished() && offset == stream.get_received_offset(),
        );
        if delivered > stream.delivered {
            if stream.delivered == stream.announced {
                self.unannounced.push(id);
            }
            self.unannounced_bytes += offset - stream.delivered.0;
            self.counters[profile.class as usize].stream_bytes_delivered +=
                offset - stream.delivered.0;
            stream.delivered = delivered;
        }
    }

    /// The number of open flows.
    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    /// The state of every open flow.
    pub fn iter_summaries(&self) -> impl Iterator<Item = FlowSummary> {
        self.flows.iter().filter_map(|(&id, flow)| self.summarize(id, flow))
    }

    /// Closes every flow without telling the peer, and starts again with no state.
    pub(crate) fn clear(&mut self, reason: ResetReason) {
        while let Some(&id) = self.flows.keys().next() {
            self.remove_flow(id, FlowEnd::Reset(reason));
        }
        let events = std::mem::take(&mut self.events);
        *self = Self { events, counters: self.counters, ..Self::new(self.side) };
    }

    /// Takes a chunk from a subflow.
    pub(crate) fn receive_chunk(
        &mut self,
        now: Timestamp,
        id: FlowId,
        offset: u64,
        data: Bytes,
    ) -> Result<(), ProtocolError> {
        if id == FlowId::CONTROL {
            self.control.receive(offset, data)?;
            return self.read_control_messages(now);
        }
        if !self.is_local(id) && id.0 > self.highest_remote_id {
            if self.flows.len() > MAX_FLOWS + MAX_EARLY_FLOWS {
                return Err(ProtocolError("too many flows"));
            }
            self.flows.entry(id).or_insert_with(|| Flow::new(now));
        }
        let length = data.len();
        let Some(flow) = self.flows.get_mut(&id) else { return Ok(()) };
        let received_offset = flow.stream.get_received_offset();
        let new_count = flow.stream.receive(offset, data)?;
        self.counters[flow.profile.class as usize].stream_bytes_duplicated +=
            (length - new_count) as u64;
        self.held_bytes += new_count;
        let event = SessionEvent::Readable(id);
        if flow.stream.get_received_offset() > received_offset
            && flow.opening.is_some()
            && self.events.back() != Some(&event)
        {
            self.events.push_back(event);
        }
        if self.held_bytes > MAX_HELD_BYTES { Err(ProtocolError("session window")) } else { Ok(()) }
    }

    /// Takes a datagram or a fragment from a subflow.
    pub(crate) fn receive_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) -> Option<Bytes> {
        let profile = self.refresh_datagram_flow(now, header.flow)?;
        self.flows.get_mut(&header.flow)?.datagrams.receive(header, payload, profile.realtime)
    }

    /// Records activity on a datagram flow, and returns its profile.
    pub(crate) fn refresh_datagram_flow(
        &mut self,
        now: Timestamp,
        id: FlowId,
    ) -> Option<FlowProfile> {
        let flow = self.flows.get_mut(&id).filter(|flow| flow.is_datagram_flow())?;
        flow.datagram_at = now;
        Some(flow.profile)
    }

    pub(crate) fn close_idle_flows(&mut self, now: Timestamp) {
        let is_idle =
            |flow: &Flow| flow.is_datagram_flow() && now - flow.datagram_at > DATAGRAM_IDLE_TIMEOUT;
        let idle: Vec<_> =
            self.flows.iter().filter(|entry| is_idle(entry.1)).map(|entry| *entry.0).collect();
        for id in idle {
            self.remove_flow(id, FlowEnd::Finished);
            self.send_control(ControlMessage::Close(id, None));
        }
    }

    /// The number of flows of `class` that have unsent bytes.
    pub(crate) fn get_scheduled_count(&self, class: Class) -> usize {
        self.schedules[class as usize].len()
    }

    /// Rotates the schedule of `class` to a flow with more than `skip` unsent bytes, and returns it.
    pub(crate) fn find_sendable_flow(&mut self, class: Class, skip: usize) -> Option<FlowId> {
        /// Bounds the work per packet. Later calls reach the other flows.
        const MAX_CANDIDATES: usize = 32;
        let schedule = &mut self.schedules[class as usize];
        for _ in 0..schedule.len().min(MAX_CANDIDATES) {
            let id = *schedule.front()?;
            match self.flows.get_mut(&id).map(|flow| &mut flow.stream) {
                Some(stream) if stream.send.get_unsent_length() > skip => return Some(id),
                Some(stream) if stream.send.get_unsent_length() > 0 => schedule.rotate_left(1),
                stream => {
                    stream.into_iter().for_each(|stream| stream.is_scheduled = false);
                    schedule.pop_front();
                }
            }
        }
        None
    }

    /// Charges `length` bytes to the flow that [`find_sendable_flow`](Self::find_sendable_flow)
    /// returned, and ends its turn if that is used up or has reached `max_turn` bytes.
    pub(crate) fn charge_turn(
        &mut self,
        now: Timestamp,
        class: Class,
        length: usize,
        max_turn: usize,
    ) {
        if class == Class::Video {
            self.video_turn_bytes += length;
            if self.video_turn_bytes < VIDEO_TURN_SIZE.min(max_turn) {
                return;
            }
            self.video_turn_bytes = 0;
        }
        let Some(id) = self.schedules[class as usize].pop_front() else { return };
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.stream.is_scheduled = false;
            schedule_flow(&mut self.schedules, id, flow);
            self.wake_writer(now, id);
        }
    }

    pub(crate) fn get_stream_mut(&mut self, id: FlowId) -> Option<&mut Stream> {
        match id {
            FlowId::CONTROL => Some(&mut self.control),
            _ => self.flows.get_mut(&id).map(|flow| &mut flow.stream),
        }
    }

    /// The class of a flow; `None` for the control flow and closed flows.
    pub fn get_class(&self, id: FlowId) -> Option<Class> {
        self.flows.get(&id).map(|flow| flow.profile.class)
    }

    /// Schedules again a chunk that its subflow may not have delivered.
    pub(crate) fn reinject_chunk(&mut self, id: FlowId, range: Range<u64>) {
        let length = self.get_stream_mut(id).map_or(0, |stream| stream.send.mark_unsent(range));
        if let Some(flow) = self.flows.get_mut(&id) {
            self.counters[flow.profile.class as usize].stream_bytes_reinjected += length as u64;
            schedule_flow(&mut self.schedules, id, flow);
        }
    }

    fn get_write_capacity(&self, id: FlowId) -> usize {
        let Some(flow) = self.flows.get(&id) else { return 0 };
        let (class, send) = (flow.profile.class as usize, &flow.stream.send);
        let window = (send.get_length() + SESSION_WINDOW.saturating_sub(self.unacknowledged_bytes))
            .clamp(MIN_FLOW_WINDOW, FLOW_WINDOW);
        let read_ahead =
            MIN_READ_AHEAD + self.read_ahead[class] / self.schedules[class].len().max(1);
        let capacity = window
            .saturating_sub(send.get_length())
            .min(read_ahead.saturating_sub(send.get_unsent_length()));
        if capacity < MIN_WRITE { 0 } else { capacity }
    }

    fn wake_writer(&mut self, now: Timestamp, id: FlowId) {
        if self.get_write_capacity(id) > 0
            && let Some(flow) = self.flows.get_mut(&id)
            && let Some(blocked_at) = flow.stream.blocked_at.take()
        {
            self.counters[flow.profile.class as usize].backpressure_micros +=
                (now - blocked_at).as_micros() as u64;
            self.events.push_back(SessionEvent::Writable(id));
        }
    }

    fn remove_if_complete(&mut self, id: FlowId) {
        if self.flows.get(&id).is_some_and(|flow| flow.stream.is_complete()) {
            self.remove_flow(id, FlowEnd::Finished);
        }
    }

    fn remove_flow(&mut self, id: FlowId, end: FlowEnd) -> bool {
        let Some(flow) = self.flows.remove(&id) else { return false };
        self.unacknowledged_bytes -= flow.stream.send.get_length();
        self.held_bytes -= flow.stream.get_held_length();
        // Only a datagram flow can be finished by one end alone.
        let is_truncated =
            end == FlowEnd::Finished && !flow.is_datagram_flow() && !flow.stream.is_complete();
        let end = if is_truncated { FlowEnd::Reset(ResetReason::ProtocolError) } else { end };
        if let Some(summary) = self.summarize(id, &flow) {
            self.counters[summary.class as usize].flows_reset +=
                u64::from(end != FlowEnd::Finished);
            self.events.push_back(SessionEvent::Closed(Box::new(summary), end));
        }
        true
    }

    fn summarize(&self, id: FlowId, flow: &Flow) -> Option<FlowSummary> {
        Some(FlowSummary {
            flow: id,
            opening: flow.opening?,
            opened_locally: self.is_local(id),
            class: flow.profile.class,
            accepted_bytes: flow.stream.send.get_end(),
            acknowledged_bytes: flow.stream.send.get_start(),
            delivered_bytes: flow.stream.delivered.0,
        })
    }

    fn is_local(&self, id: FlowId) -> bool {
        id.0.is_multiple_of(2) == (self.side == Side::Shop)
    }
}

fn schedule_flow(schedules: &mut [VecDeque<FlowId>; 4], id: FlowId, flow: &mut Flow) {
    if flow.stream.send.get_unsent_length() > 0
        && !std::mem::replace(&mut flow.stream.is_scheduled, true)
    {
        schedules[flow.profile.class as usize].push_back(id);
    }
}
