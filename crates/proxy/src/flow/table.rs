//! The flows of one session, from their opening to their end.

mod abort;
mod coalescing;
mod compaction;
mod control;
mod datagram;
mod deferral;
mod handover;
mod isolation;
mod memory_pressure;
mod peer_windows;
mod receive;
mod reopening;
mod round_robin;
mod send;
mod shedding;
mod stalled_writers;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, VecDeque};

use nestgate_wire::{
    Class, ClassCounters, FlowEnd, ResetReason, Timestamp, Transport, prefetch_span, prefetch_value,
};

use self::abort::PeerAbort;
use self::coalescing::{Coalescer, UnansweredWrites};
pub use self::compaction::CompactionCursor;
use self::deferral::DeferredMessages;
pub(crate) use self::handover::FlowTableState;
use self::isolation::OwnerState;
pub use self::receive::Confirmation;
use self::receive::DeferredStreams;
use self::reopening::Reopening;
use self::shedding::Shedding;
use self::window::Window;
pub use self::window::{BURST_SOCKET_BUFFER, INITIAL_SOCKET_BUFFER};
use crate::datagram::DatagramFlows;
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow::budget::{Limit, Reservation, get_class_limit};
use crate::flow::stream::Stream;
use crate::flow_descriptor::{FlowId, FlowOpening, FlowProfile, FlowSummary, Owner};
use crate::message::ControlMessage;
use crate::side::Side;

/// The most open flows of a session.
pub const MAX_FLOWS: usize = 16_384;
/// No flow is opened while the control flow has more unacknowledged bytes than this.
const MAX_CONTROL_BACKLOG: usize = 1 << 20;
/// The most flows whose data can arrive before their opening, given that backlog.
const MAX_EARLY_FLOWS: usize = MAX_CONTROL_BACKLOG / 16;

struct Flow {
    /// `None` while only data has arrived.
    opening: Option<FlowOpening>,
    profile: FlowProfile,
    /// Whether it counts against its owner's share of the flows.
    is_admitted: bool,
    /// Whether the local opener waits for [`SessionEvent::Connected`].
    is_connecting: bool,
    reopening: Reopening,
    /// Whether the local application has reset its connection. Without an `opening`: whether the
    /// flow's data was evicted, so that its opening must be refused.
    is_aborted: bool,
    /// See [`FlowTable::set_shed_classes`].
    is_shed: bool,
    peer_abort: Option<PeerAbort>,
    stream: Stream,
    window: Window,
    unanswered: UnansweredWrites,
    /// When its unsent bytes last began to wait in the [`Coalescer`].
    deferred_at: Timestamp,
    created_at: Timestamp,
}

impl Flow {
    fn new(now: Timestamp) -> Box<Self> {
        Box::new(Self {
            opening: None,
            // Datagrams can share a packet with the opening, and must keep their order too.
            profile: FlowProfile { class: Class::Bulk, realtime: true, early_accept: false },
            is_admitted: false,
            is_connecting: false,
            reopening: Reopening::Impossible,
            is_aborted: false,
            is_shed: false,
            peer_abort: None,
            stream: Stream::default(),
            window: Window::default(),
            unanswered: UnansweredWrites::default(),
            deferred_at: Timestamp::ZERO,
            created_at: now,
        })
    }

    fn is_datagram_flow(&self) -> bool {
        self.opening.is_some_and(|opening| opening.transport == Transport::Udp)
    }
}

/// The flows of one session. Methods ignore a flow that is closed.
// Each packet of a stream reads the fields up to `events`.
#[repr(C, align(64))]
pub struct FlowTable {
    pub(crate) datagram_flows: DatagramFlows,
    /// The flows with unsent bytes, per class, in round-robin order.
    schedules: [VecDeque<FlowId>; 4],
    /// When the session last ran. It dates the start of backpressure.
    pub(crate) advanced_at: Timestamp,
    side: Side,
    /// Whether the session has no path, or its peer has stopped answering.
    pub(crate) is_peer_unreachable: bool,
    /// Whether each class is confined to one path, so that its flows need no backlog for another.
    pub(crate) is_single_path: [bool; 4],
    shedding: Shedding,
    flows: BTreeMap<FlowId, Box<Flow>>,
    next_local_id: u64,
    highest_remote_id: u64,
    pub(crate) coalescer: Coalescer,
    /// The bytes that video has sent since its schedule last rotated.
    video_turn_bytes: usize,
    /// The unsent bytes that each class needs to keep its slow paths busy.
    pub(crate) read_ahead: [usize; 4],
    /// The flows with deliveries that the peer has not been told, and their bytes.
    unannounced: Vec<FlowId>,
    unannounced_bytes: u64,
    deferred_streams: DeferredStreams,
    /// The bytes in all send and receive buffers: now, at the last measurement of usage, and the
    /// most since then.
    buffered_bytes: usize,
    measured_bytes: usize,
    peak_bytes: usize,
    reservation: Reservation,
    deferred: DeferredMessages,
    pub(crate) control: Stream,
    pub(crate) events: VecDeque<SessionEvent>,
    pub(crate) counters: [ClassCounters; 4],
    /// Until then the session counts as being in an outage, and loses no flows for memory.
    outage_until: Timestamp,
    /// The part of `reservation` that queued datagrams and routed packets hold.
    queued_packet_bytes: usize,
    owners: BTreeMap<Owner, OwnerState>,
    /// When the peer last refused a flow of each class because of a limit or a drain.
    refused_at: [Option<Timestamp>; 4],
}

impl FlowTable {
    pub(crate) fn new(side: Side) -> Self {
        Self {
            side,
            flows: BTreeMap::new(),
            datagram_flows: DatagramFlows::default(),
            control: Stream::default(),
            deferred: DeferredMessages::default(),
            is_peer_unreachable: false,
            outage_until: Timestamp::ZERO,
            next_local_id: if side == Side::Shop { 2 } else { 1 },
            highest_remote_id: 0,
            schedules: Default::default(),
            shedding: Shedding::default(),
            coalescer: Coalescer::default(),
            video_turn_bytes: 0,
            read_ahead: [0; 4],
            is_single_path: [false; 4],
            unannounced: Vec::new(),
            unannounced_bytes: 0,
            deferred_streams: DeferredStreams::default(),
            buffered_bytes: 0,
            measured_bytes: 0,
            peak_bytes: 0,
            queued_packet_bytes: 0,
            reservation: Reservation::default(),
            owners: BTreeMap::new(),
            refused_at: [None; 4],
            advanced_at: Timestamp::ZERO,
            counters: Default::default(),
            events: VecDeque::new(),
        }
    }

    pub(crate) fn prefetch_state(&self) {
        prefetch_span(&self.schedules, &self.events);
        prefetch_value(&self.counters[Class::Video as usize..]);
    }

    /// Opens a flow. [`SessionEvent::Renumbered`] can change a stream's identifier later.
    pub fn open_flow(
        &mut self,
        now: Timestamp,
        opening: FlowOpening,
        profile: FlowProfile,
    ) -> Result<FlowId, Limit> {
        // A flood of datagram flows leaves half of the backlog to streams.
        let divisor = if opening.transport == Transport::Udp { 2 } else { 1 };
        if self.control.send.get_length()
            > get_class_limit(MAX_CONTROL_BACKLOG, profile.class) / divisor
        {
            return Err(Limit::ControlBacklog);
        }
        self.advanced_at = now;
        let id = self.select_flow_id(opening.transport, profile.class);
        let flow = self.flows.entry(id).or_insert(Flow::new(now));
        flow.opening = Some(opening);
        flow.is_connecting = opening.transport == Transport::Tcp;
        flow.reopening = Reopening::new(self.side, &opening, profile);
        self.accept_flow(id, profile).inspect_err(|_| {
            self.flows.remove(&id);
            self.datagram_flows.remove_flow(id);
        })?;
        if profile.early_accept {
            self.handle_connected(id, 0);
        }
        if self.is_provisional(id) {
            self.deferred.insert_opening(id, &opening, profile.class);
        } else {
            self.send_opening(opening);
        }
        Ok(id)
    }

    /// Accepts a flow after [`SessionEvent::Opened`]. After an error, the caller resets it.
    pub fn accept_flow(&mut self, id: FlowId, profile: FlowProfile) -> Result<(), Limit> {
        self.set_profile(id, profile);
        let Some(flow) = self.flows.get(&id) else { return Ok(()) };
        let window_limit = self.admit_flow(flow.get_owner(), flow.get_idle_memory())?;
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.is_admitted = true;
            flow.window.limit = window_limit;
        }
        self.select_first_socket_buffer(id);
        self.apply_window(self.advanced_at, id);
        self.counters[profile.class as usize].flows_opened += 1;
        Ok(())
    }

    /// Tells the opener that the destination has accepted, with a SYN-ACK that had `dscp`.
    pub fn confirm_connection(&mut self, id: FlowId, dscp: u8) {
        self.send_control(ControlMessage::Connected { flow: id, dscp });
    }

    /// The state of an open flow.
    pub fn get_summary(&self, id: FlowId) -> Option<FlowSummary> {
        self.summarize(id, self.flows.get(&id)?)
    }

    /// The opening of an open flow.
    pub fn get_opening(&self, id: FlowId) -> Option<FlowOpening> {
        self.flows.get(&id)?.opening
    }

    /// The opening of a stream whose local opener still waits for the destination.
    pub fn get_pending_opening(&self, id: FlowId) -> Option<FlowOpening> {
        self.flows.get(&id).filter(|flow| flow.is_connecting)?.opening
    }

    /// Changes how a flow is treated.
    pub fn set_profile(&mut self, id: FlowId, profile: FlowProfile) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let previous = std::mem::replace(&mut flow.profile, profile);
        if flow.stream.is_scheduled && previous.class != profile.class {
            self.schedules[previous.class as usize].retain(|&other| other != id);
            self.schedules[profile.class as usize].push_back(id);
        }
        self.update_shedding(id);
        self.update_datagram_flow(id);
    }

    /// Ends a flow at both ends, and discards its undelivered bytes.
    pub fn reset_flow(&mut self, id: FlowId, reason: ResetReason) {
        self.announce_delivery(id);
        let must_defer = self.must_defer_reset(id, reason);
        if !self.remove_flow(id, FlowEnd::Reset(reason)) || self.is_provisional(id) {
            return;
        }
        if must_defer {
            self.defer_reset(id, reason);
        } else {
            self.send_control(ControlMessage::Close(id, Some(reason)));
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
        let reservation = Reservation::new(self.reservation.budget.clone());
        *self = Self {
            events,
            reservation,
            counters: self.counters,
            shedding: self.shedding,
            ..Self::new(self.side)
        };
    }

    /// Runs the periodic checks of all flows.
    pub(crate) fn run_maintenance(&mut self, now: Timestamp) {
        self.close_idle_flows(now);
        self.reset_stalled_aborts(now);
        self.enforce_limits(now);
        self.grant_write_credits(now);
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

    fn check_flow_count(&self) -> Result<(), ProtocolError> {
        let limit = MAX_FLOWS + MAX_EARLY_FLOWS;
        if self.flows.len() > limit { Err(ProtocolError::TooManyFlows { limit }) } else { Ok(()) }
    }

    fn handle_connected(&mut self, id: FlowId, dscp: u8) {
        if self.flows.get_mut(&id).is_some_and(|flow| std::mem::take(&mut flow.is_connecting)) {
            self.events.push_back(SessionEvent::Connected(id, dscp));
        }
    }

    fn remove_if_complete(&mut self, id: FlowId) {
        if self.flows.get(&id).is_some_and(|flow| flow.stream.is_complete()) {
            self.remove_flow(id, FlowEnd::Finished);
        }
    }

    fn remove_flow(&mut self, id: FlowId, end: FlowEnd) -> bool {
        let Some(flow) = self.flows.remove(&id) else { return false };
        self.datagram_flows.remove_flow(id);
        self.buffered_bytes -= flow.stream.send.get_length() + flow.stream.get_held_length();
        if let Some(opening) = flow.opening.filter(|_| self.is_provisional(id)) {
            self.deferred.remove_opening(id, &opening);
        }
        if flow.is_admitted {
            self.release_flow(flow.get_owner(), flow.get_idle_memory());
        }
        // Only a datagram flow can be finished by one end alone.
        let is_truncated =
            end == FlowEnd::Finished && !flow.is_datagram_flow() && !flow.stream.is_complete();
        let end = if is_truncated { FlowEnd::Reset(ResetReason::ProtocolError) } else { end };
        if let Some(summary) = self.summarize(id, &flow) {
            self.counters[summary.class as usize].flows_reset +=
                u64::from(end != FlowEnd::Finished);
            self.events.push_back(flow.build_end_event(summary, end));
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
            delivered_bytes: flow.stream.delivered.offset,
            is_request_aborted: flow.peer_abort.is_some() && flow.is_awaiting_answer(),
        })
    }

    fn is_local(&self, id: FlowId) -> bool {
        id.0.is_multiple_of(2) == (self.side == Side::Shop)
    }
}
