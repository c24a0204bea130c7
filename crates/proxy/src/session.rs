//! One session between a shop and a connector.

mod activity;
mod age_bound;
mod datagrams;
mod direct_control;
mod handover;
mod hubs;
mod keyframes;
mod prefetch;
mod queue_budget;
mod receive;
mod report;
mod routed;
mod send;
mod signals;
mod test_load;
mod turn;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{
    Attachment, Class, ClassCounters, MAX_PATHS, PublicKey, ResetReason, Routes, Timestamp,
    Transport,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub use self::datagrams::DirectInput;
pub use self::handover::SessionState;
use self::hubs::HubState;
pub use self::send::release_spare_send_buffers;
use crate::datagram::{DatagramSender, ReceiptLog};
use crate::event::SessionEvent;
use crate::flow::table::FlowTable;
use crate::message::ApplicationHeader;
use crate::quic::subflow::Incoming;
use crate::quic::subflow_set::{SUBFLOW_CLASSES, SubflowIndex, SubflowSet};
use crate::quic::tls::Credentials;
use crate::routed::{RoutedQueue, UnconfirmedPackets};
use crate::scheduler::{Copies, PathSender, SessionLimiter};
use crate::side::Side;

/// A path counts as carrying routed flows for this long after a large routed packet.
const ROUTED_HOLD: Duration = Duration::from_secs(1);
/// The number of earlier instances of the peer that are refused.
const MAX_RETIRED_INSTANCES: usize = 32;

/// One end of a session.
///
/// After any input, drain [`poll_event`](Self::poll_event) and call [`run_turn`](Self::run_turn)
/// and [`send_packets`](Self::send_packets).
// A voice packet or a signal reads the first three cache lines, and then only the parts that it needs.
#[repr(C, align(64))]
pub struct Session {
    /// Whether a packet or a signal has given the session work that no timer shows.
    needs_turn: bool,
    /// The same for the scheduler alone.
    needs_send: bool,
    received_at: Timestamp,
    /// See [`Session::is_idle`].
    idle_at: Timestamp,
    /// Until then, this end counts as sending a call.
    call_until: Timestamp,
    /// When this end last began to send through another hub.
    attached_at: Timestamp,
    maintenance_at: Timestamp,
    /// See [`PathController::get_coupled_rate`](crate::congestion::controller::PathController::get_coupled_rate).
    coupled_rates: [f64; MAX_PATHS],
    routed_until: [Timestamp; MAX_PATHS],
    session_limiter: SessionLimiter,
    peer: PeerState,
    routes: Routes,
    /// `routes` without the subflows that cannot carry data now. Maintenance updates it.
    adjusted_routes: Routes,
    datagrams: DatagramSender,
    copies: Copies,
    subflows: SubflowSet,
    /// The session's flows.
    pub flows: FlowTable,
    paths: [PathSender; MAX_PATHS],
    routed: [RoutedQueue; 4],
    unconfirmed_routed: UnconfirmedPackets,
    hubs: HubState,
    retired_instances: VecDeque<u64>,
    attachment: Option<Attachment>,
    /// Whether the peer must be told the attachment.
    is_attachment_unconfirmed: bool,
    /// The latest maintenance at which no stream bytes waited for a receipt.
    confirmed_at: Timestamp,
    /// Whether the control path is metered.
    pub is_metered: bool,
    incoming: Vec<Incoming>,
}

/// What is known of, and owed to, one instance of the peer.
#[derive(Default)]
#[repr(C)]
struct PeerState {
    receipts: ReceiptLog,
    /// The delivered datagrams for which no error has been sent on the control flow.
    error_credit: u16,
    instance: Option<u64>,
    routed_receipts: ReceiptLog,
    /// Until then, the reliable errors for routed datagrams have used up their rate.
    routed_errors_until: Timestamp,
    early_datagrams: Vec<(ApplicationHeader, Bytes)>,
    /// Stream bytes received since the last report.
    unreported_bytes: u64,
    /// Whether those include a chunk that the peer repeats if its receipt is late.
    has_unreported_priority_chunk: bool,
    /// [`Report::interval_millis`](crate::message::Report::interval_millis) of this end's latest
    /// report, and of the peer's.
    announced_interval_millis: u8,
    interval_millis: u8,
    /// When a missing packet of video or bulk that no report has listed counts as lost.
    loss_at: Option<Timestamp>,
    /// `None` makes a report due at once.
    reported_at: Option<Timestamp>,
    /// The path of the next report, if that is a clock sample. No other is planned before the time.
    clock_sample_path: Option<usize>,
    next_clock_sample_at: Timestamp,
    test_packet_count: u64,
}

impl Session {
    /// Creates a session with the gateway that holds `peer_key`.
    pub fn new(
        now: Timestamp,
        credentials: Arc<Credentials>,
        peer_key: PublicKey,
        rng: &mut StdRng,
    ) -> Self {
        let mut paths: [PathSender; MAX_PATHS] = Default::default();
        for path in &mut paths {
            path.pacer.set_limits(now, path.controller.get_send_limits(now));
        }
        Self {
            flows: FlowTable::new(credentials.side),
            subflows: SubflowSet::new(credentials, peer_key, StdRng::from_rng(rng)),
            paths,
            routes: Routes::default(),
            adjusted_routes: Routes::default(),
            datagrams: DatagramSender::default(),
            routed: Default::default(),
            unconfirmed_routed: UnconfirmedPackets::default(),
            routed_until: Default::default(),
            coupled_rates: [0.0; MAX_PATHS],
            call_until: Timestamp::ZERO,
            copies: Copies::default(),
            hubs: HubState::default(),
            session_limiter: SessionLimiter::default(),
            peer: PeerState::default(),
            retired_instances: VecDeque::new(),
            attachment: None,
            is_attachment_unconfirmed: false,
            attached_at: Timestamp::ZERO,
            received_at: now,
            confirmed_at: now,
            idle_at: now,
            is_metered: false,
            maintenance_at: now,
            needs_turn: true,
            needs_send: false,
            incoming: Vec::new(),
        }
    }

    /// Takes the length of a pause of this gateway, before the packets that have waited for it.
    pub fn handle_pause(&mut self, duration: Duration) {
        self.subflows.handle_pause(duration);
        self.paths.iter_mut().for_each(|path| path.handle_pause(duration));
    }

    /// Says which paths have a wired uplink.
    pub fn set_wired_paths(&mut self, is_wired: [bool; MAX_PATHS]) {
        for (path, is_wired) in self.paths.iter_mut().zip(is_wired) {
            path.controller.is_wired = is_wired;
        }
    }

    /// Takes the outer layer's choice of paths. Chunks on a path that has failed go to the others,
    /// and chunks on a path that is now denied are withdrawn.
    pub fn set_routes(&mut self, routes: Routes) {
        if routes.control != self.routes.control {
            // The peer's clock credit belongs to the path of the latest report.
            self.peer.reported_at = None;
        }
        let has_changed = std::mem::replace(&mut self.routes, routes) != routes;
        for index in SubflowIndex::iter_all() {
            let path = index.get_path();
            let has_failed = !self.paths[path].controller.signal.is_up();
            // A path can fail after the routes have left it, with chunks still in flight.
            if !(has_changed || (has_failed && self.subflows.has_chunks_in_flight(index))) {
                continue;
            }
            (self.maintenance_at, self.needs_turn) = (Timestamp::ZERO, true);
            self.subflows.reinject_chunks(index, &mut self.flows, |class| match class {
                Some(class) => {
                    routes.denied[class as usize][path]
                        || (has_failed && routes.pinned[class as usize].is_some())
                }
                None => has_failed && routes.control.is_some(),
            });
        }
    }

    /// Takes the limits of an overloaded data centre. They expire unless they are renewed.
    pub fn set_rate_limits(&mut self, now: Timestamp, limits: nestgate_wire::RateLimits) {
        self.session_limiter.set_limits(now, limits);
    }

    /// The routes in force.
    pub fn get_routes(&self) -> &Routes {
        &self.routes
    }

    /// At the shop: sends through another hub from now on, and tells the connector.
    pub fn set_attachment(&mut self, now: Timestamp, attachment: Attachment) {
        let previous = self.attachment.replace(attachment);
        self.is_attachment_unconfirmed = true;
        self.peer.reported_at = None;
        if previous.is_some() {
            self.attached_at = now;
            self.clear_previous_hub();
        }
        if previous.is_some() && !attachment.graceful {
            for path in 0..MAX_PATHS {
                for class in SUBFLOW_CLASSES {
                    self.subflows.reinject_chunks(
                        SubflowIndex::new(path, class),
                        &mut self.flows,
                        |_| true,
                    );
                }
                self.paths[path].pacer.record_reported(now);
                self.subflows.resume_path(now, path, &mut self.flows);
            }
            self.maintenance_at = now;
        }
    }

    /// Counts and reports a routed packet that has waited in vain for a path.
    pub fn expire_routed(&mut self, class: Class, packet: Vec<u8>) {
        self.routed[class as usize].drop_count += 1;
        self.flows.events.push_back(SessionEvent::RoutedExpired(packet));
    }

    /// Ends every flow with `reason`, and starts again as a new instance.
    pub fn reset(&mut self, reason: ResetReason) {
        self.subflows.remove_all(&mut self.flows);
        self.subflows.renew_instance();
        self.discard_peer_state(reason);
    }

    /// At the shop: replaces every subflow, which shows whether the connector still has its flows.
    pub fn reconnect(&mut self) {
        self.subflows.remove_all(&mut self.flows);
        self.maintenance_at = Timestamp::ZERO;
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<SessionEvent> {
        // The owner discards a closed flow, so its datagrams need their outcomes first.
        if let Some(SessionEvent::Closed(summary, _)) = self.flows.events.front()
            && summary.opening.transport == Transport::Udp
        {
            self.datagrams.discard_flow(summary.flow);
        }
        self.datagrams
            .outcomes
            .undelivered
            .pop_front()
            .map(SessionEvent::Undelivered)
            .or_else(|| self.flows.events.pop_front())
    }

    /// Whether a subflow is usable.
    pub fn is_connected(&self) -> bool {
        SubflowIndex::iter_all().any(|index| self.subflows.is_usable(index))
    }

    /// When authenticated data last arrived, or when the session was created.
    pub fn get_receive_time(&self) -> Timestamp {
        self.received_at
    }

    /// The controller's capacity estimate of each path, in bytes per second.
    pub fn get_rates(&self) -> [f64; MAX_PATHS] {
        self.paths.each_ref().map(|path| path.controller.get_estimate())
    }

    /// Adds this session's counters to `totals`.
    pub fn add_counters(&self, totals: &mut [ClassCounters; 4]) {
        for (index, total) in totals.iter_mut().enumerate() {
            *total += self.flows.counters[index];
            *total += self.datagrams.outcomes.counters[index];
            total.routed_packets_dropped += self.routed[index].drop_count;
        }
    }

    /// Gives the paths of the datagrams and routed packets of `class` a turn of the scheduler.
    fn wake_pinned_path(&mut self, class: Class) {
        let routes = &self.adjusted_routes;
        for path in routes.pinned[class as usize].into_iter().chain(routes.get_routed_path(class)) {
            self.subflows.timers.wake_subflow(SubflowIndex::new(path, class));
        }
    }

    /// Returns whether `instance` is the peer's present one. A new one means that the peer has
    /// lost its flows, so they end here too, and nothing is replayed.
    fn accept_instance(&mut self, instance: u64) -> bool {
        // A slow path can complete a handshake of a process that has been replaced since.
        let is_replaced =
            self.peer.instance.is_some_and(|it| handover::is_predecessor(instance, it));
        if is_replaced || self.retired_instances.contains(&instance) {
            return false;
        }
        if let Some(previous) = self.peer.instance.filter(|&previous| previous != instance) {
            self.retired_instances.truncate(MAX_RETIRED_INSTANCES - 1);
            self.retired_instances.push_front(previous);
            self.subflows.remove_instance(previous, &mut self.flows);
            if !handover::is_continuation(previous, instance) {
                self.discard_peer_state(ResetReason::PeerLost);
            }
        }
        self.peer.instance = Some(instance);
        self.peer.reported_at = None;
        true
    }

    fn discard_peer_state(&mut self, reason: ResetReason) {
        self.datagrams.reset();
        self.copies.clear();
        self.flows.clear(reason);
        self.peer = PeerState::default();
        self.maintenance_at = Timestamp::ZERO;
        match self.subflows.credentials.side {
            Side::Shop => self.is_attachment_unconfirmed = true,
            Side::Connector => self.attachment = None,
        }
    }
}
