//! The subflows of one session: it creates them, replaces broken ones, and returns the chunks of a
//! failed one to their flows.

use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::{Class, MAX_PATHS, PathSignal, PublicKey, Routes, Timestamp, prefetch_start};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::flow::table::FlowTable;
use crate::message::{Report, SubflowReceipt};
use crate::quic::connection::{ConnectionKind, ConnectionSettings};
use crate::quic::segment::SEGMENT_MARKER;
use crate::quic::segmented_packet::SegmentedPacket;
use crate::quic::send_timers::SendTimers;
use crate::quic::subflow::{LONG_RTT, SentChunk, StallStart, Subflow, SubflowSettings};
use crate::quic::tls::Credentials;
use crate::side::Side;

/// The classes that have a subflow on each path. Voice and control use that of payments (the
/// priority subflow), and bulk uses that of video (the elastic subflow).
pub(crate) const SUBFLOW_CLASSES: [Class; 2] = [Class::Payment, Class::Video];
pub(crate) const SUBFLOW_COUNT: usize = MAX_PATHS * SUBFLOW_CLASSES.len();
/// On a working path, a subflow gets a ping after this long without an answer, plus one RTT.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// A subflow without progress is restarted or replaced after this long. That leaves the repair one
/// of the 3 s for which a flow may stall.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
/// Only these RTTs extend it: those in which a lost packet is repaired and reported, and those of a
/// handshake that loses a packet in each direction. On satellite, they take 1.8 and 3 s.
const MIN_STALL_RTTS: u32 = 3;
const HANDSHAKE_RTTS: u32 = 5;
/// A replacement delivers this many RTTs after its handshake starts. On a long path, it therefore starts
/// before `REPAIR_TIMEOUT`, beside the unanswered subflow, so that it delivers by `REPLACEMENT_DEADLINE`.
const REPLACEMENT_RTTS: f32 = 2.5;
const REPLACEMENT_DEADLINE: Duration = Duration::from_millis(2900);
/// The connector keeps an incomplete handshake for this many answer timeouts, longer than any shop.
const CANDIDATE_TIMEOUT_FACTOR: u32 = 16;
/// While another path can take over, video and bulk wait at most for the longer of these: three probe
/// timeouts. The subflow then gets no data for `SUSPENSION_TIME`.
const MIN_ELASTIC_STALL_TIMEOUT: Duration = Duration::from_millis(400);
const ELASTIC_STALL_RTTS: u32 = 8;
const SUSPENSION_TIME: Duration = Duration::from_secs(2);
/// A chunk on a path that its class has left is overdue after two RTTs and this margin, which covers
/// the interval between reports.
pub(crate) const ABANDONED_CHUNK_MARGIN: Duration = Duration::from_millis(150);
/// Another path also takes over when the queue delay exceeds the first of these times, and the
/// chunks in flight need more than the second to leave the queue. Both are in seconds.
const LONG_QUEUE_DELAY: f32 = 0.25;
const MAX_DRAIN_TIME: f32 = 1.0;
/// QUIC's RTT estimate is wrong if it exceeds twice the outer layer's by this much, which is more
/// than any delay of an ACK.
const RTT_MARGIN: Duration = Duration::from_millis(100);
/// A new subflow assumes no longer RTT than this. After a peer's pause, one signal shows its length.
const MAX_INITIAL_RTT: Duration = Duration::from_secs(1);
/// The least RTT of an elastic subflow through a saturated hub, which queues its packets for 0.4 s in
/// each direction. The repetitions of a handshake that assumes less would keep that queue.
const SATURATED_HUB_RTT: Duration = Duration::from_millis(800);
/// The handshakes of a path start at random times in consecutive intervals of this fraction of its
/// RTT. Sent together, or with those of another session, they overflow a short buffer, and repeat
/// that on equal timers.
const HANDSHAKE_SPACING_RTTS: f32 = 0.125;

/// From this loss, a path loses one payment in 100,000 twice.
const MIN_LOSSY_FRACTION: f32 = 0.003;

/// The path and class of a subflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SubflowIndex(pub(crate) usize);

impl SubflowIndex {
    pub(crate) fn new(path: usize, class: Class) -> Self {
        Self(
            path * SUBFLOW_CLASSES.len() + usize::from(matches!(class, Class::Video | Class::Bulk)),
        )
    }

    pub(crate) fn iter_all() -> impl Iterator<Item = Self> {
        (0..SUBFLOW_COUNT).map(Self)
    }

    pub(crate) fn get_path(self) -> usize {
        self.0 / SUBFLOW_CLASSES.len()
    }

    pub(crate) fn get_class(self) -> Class {
        SUBFLOW_CLASSES[self.0 % SUBFLOW_CLASSES.len()]
    }
}

/// The bytes of a [`Slot`] up to the end of its subflow's `elastic`.
const HOT_SLOT_BYTES: usize = std::mem::offset_of!(Slot, current) + Subflow::HOT_BYTES;

#[derive(Default)]
#[repr(C)]
struct Slot {
    /// A handshake that replaces `current` when it completes.
    candidate: Option<Box<Subflow>>,
    next_generation: u8,
    /// The shop starts no handshake before this.
    next_connect_at: Timestamp,
    /// When the shop starts the handshake that is due.
    planned_connect_at: Option<Timestamp>,
    /// Until then, other paths carry this class if they can.
    suspended_until: Timestamp,
    /// It is not boxed, which spares each access a dependent cache miss.
    current: Option<Subflow>,
}

pub(crate) struct SubflowSet {
    pub(crate) credentials: Arc<Credentials>,
    /// Identifies the state of this end's flows. It changes whenever this end discards that state
    /// by its own decision, so that the peer cannot continue a flow that no longer exists.
    pub(crate) local_instance: u64,
    pub(crate) peer_key: PublicKey,
    slots: [Slot; SUBFLOW_COUNT],
    /// Access to a subflow for sending makes its timer expire.
    pub(crate) timers: SendTimers,
    /// At the shop: whether the session's hub drops packets for lack of CPU time.
    pub(crate) is_hub_saturated: bool,
    rng: StdRng,
}

impl SubflowSet {
    pub(crate) fn new(credentials: Arc<Credentials>, peer_key: PublicKey, mut rng: StdRng) -> Self {
        let slots =
            std::array::from_fn(|_| Slot { next_generation: rng.random(), ..Slot::default() });
        Self {
            credentials,
            local_instance: rng.random(),
            peer_key,
            slots,
            timers: SendTimers::default(),
            is_hub_saturated: false,
            rng,
        }
    }

    pub(crate) fn prefetch_slot(&self, index: SubflowIndex) {
        // The first lines have the fields of every packet. A test for a subflow would wait for them.
        prefetch_start(&self.slots[index.0], HOT_SLOT_BYTES);
    }

    pub(crate) fn get_current(&self, index: SubflowIndex) -> Option<&Subflow> {
        self.slots[index.0].current.as_ref()
    }

    pub(crate) fn renew_instance(&mut self) {
        self.local_instance = self.rng.random();
    }

    /// Drops every subflow, and returns its chunks to their flows.
    pub(crate) fn remove_all(&mut self, flows: &mut FlowTable) {
        for slot in &mut self.slots {
            reinject(
                slot.current.take().into_iter().flat_map(|subflow| subflow.sent_chunks),
                flows,
            );
            slot.candidate = None;
            slot.next_connect_at = Timestamp::ZERO;
        }
    }

    /// The generation of each slot's latest handshake.
    pub(crate) fn iter_generations_mut(&mut self) -> impl Iterator<Item = &mut u8> {
        self.slots.iter_mut().map(|slot| &mut slot.next_generation)
    }

    /// Drops the subflows of an earlier instance of the peer, and returns their chunks to the flows.
    pub(crate) fn remove_instance(&mut self, peer_instance: u64, flows: &mut FlowTable) {
        for slot in &mut self.slots {
            if let Some(removed) =
                slot.current.take_if(|subflow| subflow.get_peer_instance() == Some(peer_instance))
            {
                reinject(removed.sent_chunks, flows);
                slot.next_connect_at = Timestamp::ZERO;
            }
        }
    }

    /// The current subflow and the handshake that may replace it.
    pub(crate) fn iter_slot(&mut self, index: SubflowIndex) -> impl Iterator<Item = &mut Subflow> {
        self.timers.wake_subflow(index);
        let slot = &mut self.slots[index.0];
        slot.current.iter_mut().chain(slot.candidate.as_deref_mut())
    }

    pub(crate) fn get_usable(&mut self, index: SubflowIndex) -> Option<&mut Subflow> {
        self.timers.wake_subflow(index);
        self.slots[index.0].current.as_mut().filter(|subflow| subflow.is_usable())
    }

    /// The packet of video or bulk whose segments have begun to leave on `path`.
    pub(crate) fn get_sealed_packet_mut(&mut self, path: usize) -> Option<&mut SegmentedPacket> {
        let subflow = self.slots[SubflowIndex::new(path, Class::Bulk).0].current.as_mut()?;
        // The test of `sent_chunks` spares an idle subflow a cache line.
        let has_chunks = subflow.is_usable() && !subflow.sent_chunks.is_empty();
        subflow.elastic.unsent.as_mut().filter(|_| has_chunks)
    }

    /// Discards the unsent segments of every sealed packet, and returns its chunks to their flows.
    pub(crate) fn withdraw_sealed_packets(&mut self, flows: &mut FlowTable) {
        for subflow in self.slots.iter_mut().filter_map(|slot| slot.current.as_mut()) {
            if subflow.elastic.unsent.take().is_some() {
                let position = subflow.elastic.next_number;
                let pop_chunk = || subflow.sent_chunks.pop_back_if(|it| it.position == position);
                reinject(std::iter::from_fn(pop_chunk), flows);
            }
        }
    }

    pub(crate) fn is_usable(&self, index: SubflowIndex) -> bool {
        self.slots[index.0].current.as_ref().is_some_and(|subflow| subflow.is_usable())
    }

    /// Whether a packet of `class` can be expected to cross `path`, whose latest signal is `signal`.
    pub(crate) fn is_working(&self, path: usize, class: Class, signal: &PathSignal) -> bool {
        signal.is_up() && !signal.is_suspect && self.is_usable(SubflowIndex::new(path, class))
    }

    /// Whether both ends can use the subflow.
    pub(crate) fn is_confirmed(&self, index: SubflowIndex) -> bool {
        let subflow = self.slots[index.0].current.as_ref();
        subflow.is_some_and(|subflow| subflow.is_usable() && subflow.is_confirmed())
    }

    pub(crate) fn has_sent_chunks(&self) -> bool {
        self.slots.iter().flat_map(|slot| &slot.current).any(|it| !it.sent_chunks.is_empty())
    }

    pub(crate) fn has_chunks_in_flight(&self, index: SubflowIndex) -> bool {
        self.slots[index.0].current.as_ref().is_some_and(|subflow| !subflow.sent_chunks.is_empty())
    }

    /// When the peer should have confirmed the subflow's handshake, which takes two RTTs, or else its
    /// oldest chunk in flight.
    pub(crate) fn get_confirmation_time(
        &self,
        index: SubflowIndex,
        rtt: Duration,
    ) -> Option<Timestamp> {
        let subflow = self.slots[index.0].current.as_ref()?;
        if subflow.is_confirmed() {
            Some(subflow.sent_chunks.front()?.sent_at + rtt)
        } else {
            Some(subflow.created_at + 2 * rtt)
        }
    }

    pub(crate) fn has_subflows(&self, path: usize) -> bool {
        let slots = &self.slots[path * SUBFLOW_CLASSES.len()..][..SUBFLOW_CLASSES.len()];
        slots.iter().any(|slot| slot.current.is_some() || slot.candidate.is_some())
    }

    /// The subflow with `generation`. The caller updates `timers` if it gives that one work.
    pub(crate) fn find(&mut self, index: SubflowIndex, generation: u8) -> Option<&mut Subflow> {
        let slot = &mut self.slots[index.0];
        let mut subflows = slot.current.iter_mut().chain(slot.candidate.as_deref_mut());
        subflows.find(|subflow| subflow.generation == generation)
    }

    /// At the connector, answers the first packet of a handshake.
    pub(crate) fn accept(
        &mut self,
        now: Timestamp,
        index: SubflowIndex,
        generation: u8,
        signal: &PathSignal,
        packet: &[u8],
    ) {
        if self.credentials.side == Side::Connector
            && let Some(subflow) =
                Subflow::accept(now, &self.make_settings(index, generation, signal), packet)
        {
            self.slots[index.0].candidate = Some(Box::new(subflow));
            self.timers.wake_subflow(index);
        }
    }

    /// Records the peer's instance on a subflow, which makes it the current one of its slot.
    pub(crate) fn promote_candidate(
        &mut self,
        index: SubflowIndex,
        generation: u8,
        peer_instance: u64,
        flows: &mut FlowTable,
    ) {
        let slot = &mut self.slots[index.0];
        if let Some(candidate) = slot.candidate.take_if(|subflow| subflow.generation == generation)
            && let Some(replaced) = slot.current.replace(*candidate)
        {
            reinject(replaced.sent_chunks, flows);
        }
        if let Some(subflow) = &mut slot.current {
            subflow.set_peer_instance(peer_instance);
        }
    }

    /// Returns a subflow's unconfirmed chunks to their flows, if `is_affected` holds for one.
    pub(crate) fn reinject_chunks(
        &mut self,
        index: SubflowIndex,
        flows: &mut FlowTable,
        is_affected: impl Fn(Option<Class>) -> bool,
    ) {
        if let Some(subflow) = &mut self.slots[index.0].current
            && subflow.sent_chunks.iter().any(|chunk| is_affected(flows.get_class(chunk.flow)))
        {
            reinject(subflow.withdraw_chunks(), flows);
        }
    }

    /// Restarts loss recovery on a path that works again, or runs through another hub. The shop
    /// replaces incomplete handshakes: their timers have backed off, and the connector may have
    /// discarded its half. On a long path it continues young ones, whose copies may have arrived.
    pub(crate) fn resume_path(&mut self, now: Timestamp, path: usize, flows: &mut FlowTable) {
        let is_shop = self.credentials.side == Side::Shop;
        for class in SUBFLOW_CLASSES {
            let slot = &mut self.slots[SubflowIndex::new(path, class).0];
            slot.candidate.take_if(|_| is_shop);
            if let Some(subflow) = &mut slot.current
                && subflow.repeat_handshake(now)
            {
                reinject(subflow.repeat_instance(), flows);
            } else if let Some(removed) =
                slot.current.take_if(|subflow| is_shop && !subflow.is_handshake_confirmed())
            {
                reinject(removed.sent_chunks, flows);
                slot.next_connect_at = now;
            }
            if let Some(subflow) = &mut slot.current {
                subflow.unanswered_since = Some(now);
                subflow.stalled_since = None;
                subflow.elastic.probe_timer.expires_at = now;
                subflow.send_ping();
            }
        }
    }

    /// At the shop: repeats the young handshakes of long paths.
    pub(crate) fn repeat_handshakes(&mut self, now: Timestamp) {
        for subflow in self.slots.iter_mut().filter_map(|slot| slot.current.as_mut()) {
            if subflow.repeat_handshake(now) {
                self.timers.wake_all_subflows();
            }
        }
    }

    /// Returns the overdue chunks of payments, voice and control to their flows, if `routes` have
    /// left their path. It may still answer, and pass none of them.
    pub(crate) fn withdraw_abandoned_chunks(
        &mut self,
        now: Timestamp,
        routes: &Routes,
        signals: [&PathSignal; MAX_PATHS],
        flows: &mut FlowTable,
    ) {
        for (path, signal) in signals.into_iter().enumerate() {
            let index = SubflowIndex::new(path, Class::Payment);
            if self.has_overdue_chunk(now, index, signal) {
                self.reinject_chunks(index, flows, |class| {
                    let route = class.map_or(routes.control, |class| routes.pinned[class as usize]);
                    route.is_some_and(|route| route != path)
                });
            }
        }
    }

    /// The same for video and bulk. It needs no report, since the peer may still send those on that path.
    pub(crate) fn withdraw_abandoned_elastic_chunks(
        &mut self,
        now: Timestamp,
        routes: &Routes,
        signals: [&PathSignal; MAX_PATHS],
        flows: &mut FlowTable,
    ) {
        for (path, signal) in signals.into_iter().enumerate() {
            let index = SubflowIndex::new(path, Class::Bulk);
            if self.has_overdue_chunk(now, index, signal) {
                self.reinject_chunks(index, flows, |class| {
                    let usable = class.map(|class| routes.usable[class as usize]);
                    usable.is_some_and(|usable| !usable[path] && usable.contains(&true))
                });
            }
        }
    }

    /// Excludes a pause of this end from the stalls of its subflows.
    pub(crate) fn handle_pause(&mut self, duration: Duration) {
        let subflows = self.slots.iter_mut().filter_map(|slot| slot.current.as_mut());
        for start in subflows.filter_map(|subflow| subflow.stalled_since.as_mut()) {
            start.read_at += duration;
        }
    }

    /// Replaces closed and unanswered subflows, and at the shop connects the missing ones.
    /// Returns when the next handshake starts.
    pub(crate) fn run_maintenance(
        &mut self,
        now: Timestamp,
        signals: [&PathSignal; MAX_PATHS],
        flows: &mut FlowTable,
    ) -> Timestamp {
        self.timers.wake_all_subflows();
        let mut next_connect_at = Timestamp::MAX;
        let is_shop = self.credentials.side == Side::Shop;
        for index in SubflowIndex::iter_all() {
            let signal = signals[index.get_path()];
            let rtt = self.get_rtt(index, signal);
            let timeout = ANSWER_TIMEOUT + rtt;
            let is_expired = |since: Timestamp, rtt_count: u32| {
                signal.is_up() && now - since > REPAIR_TIMEOUT.max(rtt_count * rtt)
            };
            let slot = &mut self.slots[index.0];
            slot.candidate.take_if(|subflow| {
                subflow.is_closed() || now - subflow.created_at > CANDIDATE_TIMEOUT_FACTOR * timeout
            });
            let removed = slot.current.take_if(|subflow| {
                let is_unanswered = if subflow.get_peer_instance().is_none() {
                    is_expired(subflow.created_at, HANDSHAKE_RTTS)
                } else {
                    subflow.unanswered_since.is_some_and(|since| is_expired(since, MIN_STALL_RTTS))
                };
                subflow.is_closed() || (is_shop && is_unanswered)
            });
            if let Some(removed) = removed {
                reinject(removed.sent_chunks, flows);
                slot.current = slot.candidate.take_if(|_| is_shop).map(|it| *it);
            }
            if !signal.is_up() {
                slot.planned_connect_at = None;
                continue;
            }
            if let Some(subflow) = &mut slot.current {
                subflow.is_path_reliable = signal.is_reliable;
                subflow.is_path_lossy = signal.loss >= MIN_LOSSY_FRACTION;
                subflow.limit_rtt(now, 2 * rtt + RTT_MARGIN);
                // Without stream credit it sends no report, so the credit can take a hub that the
                // shop has left. Only a new handshake then reaches the shop.
                if subflow.get_peer_instance().is_some() && !subflow.is_usable() {
                    subflow.unanswered_since.get_or_insert(now);
                }
                if subflow.unanswered_since.is_some_and(|since| now - since > timeout) {
                    subflow.send_ping();
                }
                let is_needed = is_shop && slot.candidate.is_none() && !signal.is_suspect;
                match compute_replacement_time(subflow, rtt).filter(|_| is_needed) {
                    Some(time) if now < time => next_connect_at = next_connect_at.min(time),
                    Some(_) => {
                        let candidate = self.start_handshake(now, index, signal);
                        self.slots[index.0].candidate = candidate.map(Box::new);
                    }
                    None => {}
                }
            } else if is_shop && now >= slot.next_connect_at {
                let connect_at = *slot.planned_connect_at.get_or_insert_with(|| {
                    let rank = (index.0 % SUBFLOW_CLASSES.len()) as f32 + self.rng.random::<f32>();
                    now + rtt.min(MAX_INITIAL_RTT).mul_f32(rank * HANDSHAKE_SPACING_RTTS)
                });
                if now < connect_at {
                    next_connect_at = next_connect_at.min(connect_at);
                    continue;
                }
                slot.next_connect_at = now + timeout;
                slot.planned_connect_at = None;
                self.slots[index.0].current = self.start_handshake(now, index, signal);
            }
        }
        next_connect_at
    }

    pub(crate) fn make_receipts(&mut self, now: Timestamp) -> Vec<SubflowReceipt> {
        self.slots
            .iter_mut()
            .enumerate()
            .filter_map(|(index, slot)| slot.current.as_mut()?.make_receipt(now, index))
            .collect()
    }

    /// When a receipt will show a loss that one made at `reported_at` does not.
    pub(crate) fn get_next_loss_time(&self, reported_at: Timestamp) -> Option<Timestamp> {
        let subflows = self.slots.iter().filter_map(|slot| slot.current.as_ref());
        subflows
            .filter_map(|subflow| subflow.elastic.received.get_next_loss_time(reported_at))
            .min()
    }

    /// Moves traffic off the paths whose subflows are missing or suspended, where it has another.
    pub(crate) fn adjust_routes(
        &self,
        now: Timestamp,
        routes: &Routes,
        signals: [&PathSignal; MAX_PATHS],
    ) -> Routes {
        let mut adjusted = *routes;
        for class in Class::ALL {
            for path in (0..MAX_PATHS).filter(|&path| !self.is_ready(now, path, class)) {
                let Some(other) = self.find_alternative(now, path, class, routes, signals) else {
                    continue;
                };
                adjusted.usable[class as usize][path] = false;
                if routes.pinned[class as usize] == Some(path) {
                    adjusted.pinned[class as usize] = Some(other);
                }
                if class == Class::Payment && routes.control == Some(path) {
                    adjusted.control = Some(other);
                }
            }
        }
        adjusted
    }

    /// Takes the receipts of a report, and withdraws the chunks of the subflows that have stalled on
    /// working paths. Returns whether there were any.
    pub(crate) fn handle_receipts(
        &mut self,
        now: Timestamp,
        report: &Report,
        routes: &Routes,
        signals: [&PathSignal; MAX_PATHS],
        flows: &mut FlowTable,
    ) -> bool {
        let mut has_restarted = false;
        let reported_at = Timestamp::from_nanos(report.clock.saturating_mul(1000));
        for index in SubflowIndex::iter_all() {
            let Some(subflow) = &mut self.slots[index.0].current else { continue };
            subflow.may_send_direct_video = report.interval_millis > 0;
            let key = (index.0 as u8, subflow.generation);
            let mut has_losses = false;
            match report.subflows.iter().find(|receipt| (receipt.index, receipt.generation) == key)
            {
                Some(receipt) => subflow.handle_receipt(&receipt.progress, |chunk| {
                    has_losses = true;
                    flows.reinject_chunk(chunk.flow, chunk.range);
                }),
                // The peer lacks this connection. It must answer, or the shop replaces it.
                None => drop(subflow.unanswered_since.get_or_insert(now)),
            }
            let (path, class) = (index.get_path(), index.get_class());
            if subflow.sent_chunks.is_empty() && !has_losses {
                subflow.stalled_since = None;
                continue;
            }
            if !signals[path].is_up() {
                continue;
            }
            let start =
                subflow.stalled_since.get_or_insert(StallStart { reported_at, read_at: now });
            // Reports from a pause of this end cannot confirm what it had yet to send, so it must have
            // run for half of the stall. The other half is a margin for the reports' jitter.
            let stall_time = (reported_at - start.reported_at).min(2 * (now - start.read_at));
            let is_throttled = is_behind_long_queue(subflow, signals[path]);
            let can_suspend = class != Class::Payment
                && self.find_alternative(now, path, class, routes, signals).is_some();
            if stall_time > compute_stall_timeout(signals[path], can_suspend) {
                tracing::info!(path, %class, ?stall_time, "restarted a subflow that made no progress");
                self.reinject_chunks(index, flows, |_| true);
                if can_suspend {
                    self.slots[index.0].suspended_until = now + SUSPENSION_TIME;
                }
                has_restarted = true;
            } else if can_suspend && is_throttled {
                let queue_delay = Duration::from_secs_f32(signals[path].queue_delay);
                tracing::debug!(path, ?queue_delay, "withdrew the chunks behind a long queue");
                self.reinject_chunks(index, flows, |_| true);
                self.slots[index.0].suspended_until = now + queue_delay.min(SUSPENSION_TIME);
                has_restarted = true;
            }
        }
        has_restarted
    }

    fn has_overdue_chunk(&self, now: Timestamp, index: SubflowIndex, signal: &PathSignal) -> bool {
        let oldest = self.slots[index.0].current.as_ref().and_then(|it| it.sent_chunks.front());
        let timeout = || 2 * Duration::from_secs_f32(signal.get_rtt()) + ABANDONED_CHUNK_MARGIN;
        oldest.is_some_and(|chunk| now - chunk.sent_at > timeout())
    }

    fn start_handshake(
        &mut self,
        now: Timestamp,
        index: SubflowIndex,
        signal: &PathSignal,
    ) -> Option<Subflow> {
        let slot = &mut self.slots[index.0];
        slot.next_generation = slot.next_generation.wrapping_add(1) % SEGMENT_MARKER;
        let generation = slot.next_generation;
        Subflow::connect(now, &self.make_settings(index, generation, signal))
    }

    fn get_rtt(&self, index: SubflowIndex, signal: &PathSignal) -> Duration {
        let rtt = Duration::from_secs_f32(signal.get_rtt());
        let is_queued = self.is_hub_saturated && index.get_class() != Class::Payment;
        if is_queued { rtt.max(SATURATED_HUB_RTT) } else { rtt }
    }

    fn is_ready(&self, now: Timestamp, path: usize, class: Class) -> bool {
        let index = SubflowIndex::new(path, class);
        self.is_usable(index) && now >= self.slots[index.0].suspended_until
    }

    /// The fastest other path that can carry all that `path` carries of `class`.
    fn find_alternative(
        &self,
        now: Timestamp,
        path: usize,
        class: Class,
        routes: &Routes,
        signals: [&PathSignal; MAX_PATHS],
    ) -> Option<usize> {
        let candidates = (0..MAX_PATHS).filter(|&other| {
            other != path
                && routes.usable[class as usize][other]
                && (routes.realtime_capable[other] || !routes.realtime_capable[path])
                && self.is_ready(now, other, class)
        });
        candidates.min_by(|&a, &b| signals[a].base_rtt.total_cmp(&signals[b].base_rtt))
    }

    fn make_settings(
        &mut self,
        index: SubflowIndex,
        generation: u8,
        signal: &PathSignal,
    ) -> SubflowSettings<'_> {
        let kind = match index.get_class() {
            Class::Payment | Class::Voice => ConnectionKind::Priority,
            Class::Video | Class::Bulk => ConnectionKind::Elastic,
        };
        let connection = ConnectionSettings {
            credentials: &self.credentials,
            peer_key: &self.peer_key,
            kind,
            rtt: self.get_rtt(index, signal).min(MAX_INITIAL_RTT),
            seed: self.rng.random(),
        };
        let has_long_rtt = signal.base_rtt >= LONG_RTT.as_secs_f32();
        SubflowSettings {
            connection,
            local_instance: self.local_instance,
            generation,
            has_long_rtt,
        }
    }
}

/// When the shop starts the handshake that replaces `subflow`, if its chunks have no answer.
fn compute_replacement_time(subflow: &Subflow, rtt: Duration) -> Option<Timestamp> {
    let since = subflow.unanswered_since?.max(subflow.sent_chunks.front()?.sent_at);
    let wait = REPLACEMENT_DEADLINE.saturating_sub(rtt.mul_f32(REPLACEMENT_RTTS));
    Some(since + wait.max(ANSWER_TIMEOUT + rtt))
}

/// How long reports may confirm no chunk of a subflow before its chunks are withdrawn.
fn compute_stall_timeout(signal: &PathSignal, can_suspend: bool) -> Duration {
    let rtt = Duration::from_secs_f32(signal.get_rtt());
    let limit = if can_suspend { ELASTIC_STALL_RTTS * rtt } else { REPAIR_TIMEOUT };
    limit.clamp(MIN_ELASTIC_STALL_TIMEOUT, REPAIR_TIMEOUT).max(MIN_STALL_RTTS * rtt)
}

/// Whether the path's capacity has fallen so far that its chunks would stall their flows.
fn is_behind_long_queue(subflow: &Subflow, signal: &PathSignal) -> bool {
    let lengths = subflow.sent_chunks.iter().map(|chunk| chunk.range.end - chunk.range.start);
    signal.queue_delay > LONG_QUEUE_DELAY
        && (signal.queue_delay > MAX_DRAIN_TIME
            || lengths.sum::<u64>() as f32
                > signal.delivery_rate * (MAX_DRAIN_TIME + signal.base_rtt))
}

pub(crate) fn reinject(chunks: impl IntoIterator<Item = SentChunk>, flows: &mut FlowTable) {
    for chunk in chunks {
        flows.reinject_chunk(chunk.flow, chunk.range);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_subflow_is_restarted_and_repaired_within_three_seconds() {
        for (base_rtt, expected_millis) in
            [(0.02, [2000, 400]), (0.125, [2000, 1000]), (0.4, [2000; 2]), (0.6, [2000; 2])]
        {
            let signal = PathSignal { base_rtt, ..PathSignal::default() };
            let millis = [false, true].map(|it| compute_stall_timeout(&signal, it).as_millis());
            assert_eq!(millis, expected_millis, "RTT {base_rtt}");
        }
    }
}
