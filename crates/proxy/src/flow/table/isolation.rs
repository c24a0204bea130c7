//! Keeps each owner of flows within its share of the gateway's budget.
//!
//! An owner that nears its share of the memory first gets smaller windows, in both directions, and
//! then no new flows. Flows are reset only if the gateway exceeds its limit all the same.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::{Class, ResetReason, Timestamp};

use super::peer_windows::count_needed_halvings;
use super::window::{MIN_SOCKET_BUFFER, MIN_WINDOW};
use super::{Flow, FlowTable, MAX_FLOWS};
use crate::flow::budget::{Limit, Reservation, ResourceBudget, Resources, get_class_limit};
use crate::flow::stream::FLOW_WINDOW;
use crate::flow_descriptor::{FlowId, Owner};
use crate::message::ControlMessage;
use crate::side::Side;

/// The bytes of an idle flow: about 1 kB here and 3 kB for its socket.
const FLOW_OVERHEAD: usize = 4 << 10;
/// Usage is measured at each maintenance, and whenever the buffers have grown by this many bytes.
const MEASUREMENT_STEP: usize = 2 << 20;
/// Windows halve this many times while an owner's headroom falls from half of the limit to zero.
const WINDOW_HALVINGS: usize = (FLOW_WINDOW / MIN_WINDOW).ilog2() as usize + 1;
/// A window limit is repeated at the first interval, and expires at the peer after the second.
const LIMIT_REPEAT_INTERVAL: Duration = Duration::from_secs(2);
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// A shop prefers another connector for this long after a refusal.
const REFUSAL_HOLD_TIME: Duration = Duration::from_secs(5);
/// Only a session with more than this part of the memory limit loses flows.
const EVICTION_DIVISOR: usize = 8;
/// A session loses none for this long after an outage, in which it sends its backlog.
const RECOVERY_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct OwnerState {
    usage: Resources,
    /// How often this end halves the largest window, and when the peer was last told.
    halvings: u8,
    announced_at: Timestamp,
    /// How often the peer halves it, and when that expires.
    peer_halvings: u8,
    peer_expires_at: Timestamp,
}

impl OwnerState {
    fn get_window_limit(&self) -> usize {
        FLOW_WINDOW >> self.halvings.max(self.peer_halvings)
    }
}

impl Flow {
    pub(super) fn get_owner(&self) -> Owner {
        let address = self.opening.map(|opening| opening.get_source().ip());
        Owner {
            address: address.unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
            class: self.profile.class,
        }
    }

    /// The bytes that it holds from its admission. A stream's sender can fill its socket at any time.
    pub(super) fn get_idle_memory(&self) -> usize {
        FLOW_OVERHEAD + if self.is_datagram_flow() { 0 } else { MIN_SOCKET_BUFFER }
    }

    fn get_memory(&self) -> usize {
        let socket_memory = self.window.get_socket_memory() - MIN_SOCKET_BUFFER;
        self.get_idle_memory() + self.stream.get_memory() + socket_memory
    }
}

impl FlowTable {
    /// Makes the session count against `budget`. Call it before the first flow opens.
    pub fn set_budget(&mut self, budget: Arc<ResourceBudget>) {
        self.reservation = Reservation::new(budget);
    }

    /// Whether the peer has recently refused a flow of `class` because of a limit or a drain.
    pub fn is_peer_full(&self, now: Timestamp, class: Class) -> bool {
        self.refused_at[class as usize].is_some_and(|time| now - time < REFUSAL_HOLD_TIME)
    }

    /// Counts the `length` bytes of all queued datagrams and routed packets against the budget.
    pub(crate) fn set_queued_packet_bytes(&mut self, length: usize) {
        let mut usage = self.reservation.get_usage();
        usage.memory =
            usage.memory + length - std::mem::replace(&mut self.queued_packet_bytes, length);
        self.reservation.set_usage(usage);
    }

    /// Whether a packet queue of `class` that holds `length` bytes may grow. It counts as an owner.
    pub(crate) fn has_queue_headroom(&self, class: Class, length: usize) -> bool {
        let usage = Resources { flow_count: 0, memory: length };
        compute_headroom(&self.reservation, self.side, class, usage).memory > 0
    }

    /// Counts a new flow of `owner` with `memory` bytes if it has headroom, and returns the flow's
    /// window limit.
    pub(super) fn admit_flow(&mut self, owner: Owner, memory: usize) -> Result<usize, Limit> {
        let usage = self.owners.get(&owner).map(|state| state.usage).unwrap_or_default();
        match compute_headroom(&self.reservation, self.side, owner.class, usage) {
            Resources { flow_count: 0, .. } => return Err(Limit::Flows),
            Resources { memory: 0, .. } => return Err(Limit::Memory),
            _ => {}
        }
        let mut session_usage = self.reservation.get_usage();
        let state = self.owners.entry(owner).or_default();
        for usage in [&mut session_usage, &mut state.usage] {
            usage.flow_count += 1;
            usage.memory += memory;
        }
        self.reservation.set_usage(session_usage);
        Ok(state.get_window_limit())
    }

    /// Counts `length` further bytes for `owner`, if it keeps `quarter_count` quarters of the limit as
    /// headroom. Returns whether it did. The next measurement replaces them with the real usage.
    pub(super) fn reserve_memory(
        &mut self,
        owner: Owner,
        length: usize,
        quarter_count: usize,
    ) -> bool {
        let Some(state) = self.owners.get_mut(&owner) else { return false };
        let limit = get_class_limit(self.reservation.budget.get_limit().memory, owner.class);
        let headroom = compute_headroom(&self.reservation, self.side, owner.class, state.usage);
        if headroom.memory < limit / 4 * quarter_count + length {
            return false;
        }
        let mut session_usage = self.reservation.get_usage();
        for usage in [&mut session_usage, &mut state.usage] {
            usage.memory += length;
        }
        self.reservation.set_usage(session_usage);
        true
    }

    /// Reverses [`admit_flow`](Self::admit_flow). The next measurement releases the flow's buffers.
    pub(super) fn release_flow(&mut self, owner: Owner, memory: usize) {
        let mut session_usage = self.reservation.get_usage();
        let owner_usage = self.owners.get_mut(&owner).map(|state| &mut state.usage);
        for usage in owner_usage.into_iter().chain([&mut session_usage]) {
            usage.flow_count = usage.flow_count.saturating_sub(1);
            usage.memory = usage.memory.saturating_sub(memory);
        }
        self.reservation.set_usage(session_usage);
    }

    pub(super) fn handle_window_limit(&mut self, now: Timestamp, owner: Owner, halvings: u8) {
        if let Some(state) = self.owners.get_mut(&owner) {
            state.peer_halvings = halvings.min(WINDOW_HALVINGS as u8);
            state.peer_expires_at = now + LIMIT_LIFETIME;
        }
    }

    /// Counts `length` new bytes in the buffers.
    pub(super) fn add_buffered_bytes(&mut self, length: usize) {
        self.buffered_bytes += length;
        if self.buffered_bytes > self.peak_bytes {
            self.reservation.add_expected_memory(self.buffered_bytes - self.peak_bytes);
            self.peak_bytes = self.buffered_bytes;
        }
        if self.buffered_bytes > self.measured_bytes + MEASUREMENT_STEP {
            self.enforce_limits(self.advanced_at);
        }
    }

    /// Measures every owner's usage, and sets the window limits of its flows.
    pub(super) fn enforce_limits(&mut self, now: Timestamp) {
        if self.is_peer_unreachable && self.buffered_bytes > 0 {
            self.outage_until = now + RECOVERY_TIME;
        }
        self.measure_usage(now);
        if self.evict_flows() {
            self.measure_usage(now);
        }
        let peer_windows = self.predict_peer_windows(now);
        let mut messages = Vec::new();
        // Repetitions would pile up during an outage.
        let can_repeat = self.control.send.get_unsent_length() == 0;
        for (&owner, state) in &mut self.owners {
            let limit = get_class_limit(self.reservation.budget.get_limit().memory, owner.class);
            let headroom = compute_headroom(&self.reservation, self.side, owner.class, state.usage);
            let doublings = 2.0 * WINDOW_HALVINGS as f64 * headroom.memory as f64 / limit as f64;
            let mut halvings = WINDOW_HALVINGS.saturating_sub(doublings as usize) as u8;
            if let Some(windows) = peer_windows.get(&owner) {
                // Its share is half of this sum. Several receiving owners each get less.
                let memory = (headroom.memory + 2 * state.usage.memory) / (peer_windows.len() + 1);
                halvings = halvings.max(count_needed_halvings(windows, memory));
            }
            let is_repetition_due =
                halvings > 0 && can_repeat && now - state.announced_at >= LIMIT_REPEAT_INTERVAL;
            if std::mem::replace(&mut state.halvings, halvings) != halvings || is_repetition_due {
                state.announced_at = now;
                messages.push(ControlMessage::WindowLimit { owner, halvings });
            }
            if now >= state.peer_expires_at {
                state.peer_halvings = 0;
            }
        }
        messages.into_iter().for_each(|message| self.send_control(message));
        let mut changed = Vec::new();
        for (&id, flow) in self.flows.iter_mut().filter(|(_, flow)| !flow.is_datagram_flow()) {
            let limit = self.owners[&flow.get_owner()].get_window_limit();
            if std::mem::replace(&mut flow.window.limit, limit) != limit {
                changed.push(id);
            }
        }
        changed.into_iter().for_each(|id| self.apply_window(now, id));
    }

    fn measure_usage(&mut self, now: Timestamp) {
        let (mut uncounted_memory, mut empty_memory) = (0, 0);
        let mut session_usage = Resources { flow_count: 0, memory: self.queued_packet_bytes };
        self.owners.values_mut().for_each(|state| state.usage = Resources::default());
        for flow in self.flows.values() {
            let state = self.owners.entry(flow.get_owner()).or_default();
            let memory = flow.get_memory();
            for usage in [&mut session_usage, &mut state.usage] {
                usage.flow_count += usize::from(flow.is_admitted);
                usage.memory += memory;
            }
            if !flow.is_datagram_flow() {
                uncounted_memory += flow.window.get_uncounted_socket_memory();
                empty_memory += if flow.window.is_blocked() { 0 } else { MIN_SOCKET_BUFFER };
            }
        }
        self.reservation.set_expected_memory(0);
        self.reservation.set_socket_memory(uncounted_memory, self.is_peer_unreachable);
        let is_in_outage = now < self.outage_until;
        self.reservation.set_exempt_memory(if is_in_outage {
            session_usage.memory
        } else {
            empty_memory
        });
        self.owners.retain(|_, state| state.usage.memory > 0);
        self.reservation.set_usage(session_usage);
        let limit = self.reservation.budget.get_limit().memory;
        self.reservation.set_excess_memory(self.compute_excess_memory(limit, session_usage.memory));
        let elastic = self.owners.iter().filter(|(owner, _)| owner.class >= Class::Video);
        self.reservation.set_elastic_memory(elastic.map(|(_, state)| state.usage.memory).sum());
        let largest_memory = self.owners.values().map(|state| state.usage.memory).max();
        let is_evictable = session_usage.memory > limit / EVICTION_DIVISOR && !is_in_outage;
        self.reservation.set_evictable_memory(largest_memory.filter(|_| is_evictable));
        (self.measured_bytes, self.peak_bytes) = (self.buffered_bytes, self.buffered_bytes);
    }

    /// The part of `session_memory` that exceeds the shares of [`compute_headroom`]. Flows that are idle
    /// at their admission can fill afterwards.
    fn compute_excess_memory(&self, limit: usize, session_memory: usize) -> usize {
        let is_connector = self.side == Side::Connector;
        let owners_excess = self.owners.iter().map(|(owner, state)| {
            let limit = get_class_limit(limit, owner.class);
            state.usage.memory.saturating_sub(if is_connector { limit / 5 * 2 } else { limit / 2 })
        });
        let session_share = if is_connector { limit / 3 * 2 } else { usize::MAX };
        owners_excess.sum::<usize>().max(session_memory.saturating_sub(session_share))
    }

    /// Resets the largest flows of the largest owner while the gateway is above its memory limit.
    /// Returns whether it reset any. If another session has that owner, its next measurement does so.
    fn evict_flows(&mut self) -> bool {
        let mut excess = self.reservation.get_memory_over_limit();
        if excess == 0 || !self.reservation.has_largest_owner() {
            return false;
        }
        let largest = self.owners.iter().max_by_key(|(_, state)| state.usage.memory);
        let largest = largest.map(|(owner, _)| *owner);
        let flows = self.flows.iter().filter(|(_, flow)| Some(flow.get_owner()) == largest);
        let mut flows: Vec<_> = flows.map(|(&id, flow)| (Reverse(flow.get_memory()), id)).collect();
        flows.sort_unstable();
        for (Reverse(memory), id) in flows {
            self.evict_flow(id);
            excess = excess.saturating_sub(memory);
            if excess == 0 {
                break;
            }
        }
        true
    }

    fn evict_flow(&mut self, id: FlowId) {
        match self.flows.get_mut(&id).filter(|flow| flow.opening.is_none()) {
            // Without the entry, the opening would create a flow that the peer has already closed.
            Some(flow) => {
                flow.is_aborted = true;
                self.buffered_bytes -= std::mem::take(&mut flow.stream).get_held_length();
            }
            None => self.reset_flow(id, ResetReason::LimitReached),
        }
    }
}

/// What an owner with `usage` may still take. Alone, it gets half of a shop's limit and two fifths of
/// a connector's. All owners of one shop together get two thirds of a connector's.
fn compute_headroom(
    session: &Reservation,
    side: Side,
    class: Class,
    usage: Resources,
) -> Resources {
    let limit = session.budget.get_limit();
    let [session_usage, total] = session.get_usages_within_shares();
    let compute_for_session = |select: fn(Resources) -> usize| {
        let threshold = if side == Side::Connector { select(session_usage) / 2 } else { 0 };
        get_class_limit(select(limit), class).saturating_sub(select(total) + threshold)
    };
    let free_entries =
        get_class_limit(MAX_FLOWS, class).saturating_sub(session.get_usage().flow_count);
    let mut memory = compute_for_session(|it| it.memory);
    // Video and bulk can fill the reserve after their admission, and an eviction then frees it.
    if class < Class::Video {
        let reserve = limit.memory - get_class_limit(limit.memory, Class::Bulk);
        let [session_memory, total_memory] = session.get_urgent_memories();
        let threshold = if side == Side::Connector { session_memory / 2 } else { 0 };
        memory = memory.max(reserve.saturating_sub(total_memory + threshold));
    }
    Resources {
        flow_count: compute_for_session(|it| it.flow_count)
            .min(free_entries)
            .saturating_sub(usage.flow_count),
        memory: memory.saturating_sub(usage.memory),
    }
}
