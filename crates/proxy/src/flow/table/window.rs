//! Flow control: how many bytes a stream takes from its application.
//!
//! A sender keeps bytes until they are delivered, so its window bounds the memory of both gateways.
//! The window follows what the far application reads, and a stalled reader's stays small.

use std::time::Duration;

use nestgate_wire::{ClassCounters, Timestamp};
use serde::{Deserialize, Serialize};

use super::memory_pressure::MemoryPressure;
use super::round_robin::schedule_flow;
use super::{Flow, FlowTable};
use crate::event::SessionEvent;
use crate::flow::stream::FLOW_WINDOW;
use crate::flow_descriptor::FlowId;

/// The bytes in the kernel's receive buffer of a new stream. Its window holds the ten segments that
/// a sender starts with, so a write before a reset arrives as it would through a router.
pub const INITIAL_SOCKET_BUFFER: usize = 40 << 10;
/// That buffer unless there is plenty of memory. It holds the window of the handshake.
pub(super) const MIN_SOCKET_BUFFER: usize = INITIAL_SOCKET_BUFFER / 2;
/// That buffer after a write of `MIN_BURST` bytes: the default of Linux.
pub const BURST_SOCKET_BUFFER: usize = 128 << 10;
const MIN_BURST: usize = 4 << 10;
/// The largest such buffer without a request: 2 Gbit/s at 2 ms of LAN round-trip time, and the kernel's overhead.
const MAX_SOCKET_BUFFER: usize = 1 << 20;
/// The window of a new stream. It exceeds the bytes after which a receiver reports at once.
pub(super) const INITIAL_WINDOW: usize = 320 << 10;
/// The largest window. The rest of [`FLOW_WINDOW`] keeps a blocked writer alive for 15 minutes.
const MAX_WINDOW: usize = 8 << 20;
/// The window of a stream whose owner has no headroom.
pub(super) const MIN_WINDOW: usize = 32 << 10;
/// The window is `WINDOW_GAIN` times the bytes delivered in about the last `DELIVERY_AVERAGE_TIME`.
/// It can triple per round trip, and covers the repair of two losses on a 600 ms path.
const WINDOW_GAIN: f32 = 2.0;
const DELIVERY_AVERAGE_TIME: Duration = Duration::from_secs(2);
/// The unsent bytes that a flow may hold beyond what the scheduler needs for slow paths.
const MIN_READ_AHEAD: usize = 128 << 10;
/// The same for a class on one path. A blocked writer has then filled the largest packet.
const SINGLE_PATH_READ_AHEAD: usize = super::coalescing::MAX_DEFERRED_LENGTH + MIN_WRITE;
/// A blocked writer is woken when it can write this much.
const MIN_WRITE: usize = 16 << 10;
/// A stream with this many unconfirmed out-of-band marks takes no bytes, as each mark is a control message.
const MAX_PENDING_MARKS: u8 = 16;

/// The most unacknowledged bytes of one stream, and the socket buffer that feeds it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Window {
    /// The bound that the owner's share of the memory sets.
    pub(super) limit: usize,
    /// Whether the next byte waits until the peer knows that it is urgent.
    is_held: bool,
    /// The marks that the peer has not confirmed.
    pending_mark_count: u8,
    /// A decaying sum of the delivered bytes, as of `delivered_at`.
    recent_bytes: f32,
    delivered_at: Timestamp,
    /// When the application was told that there is no write capacity.
    blocked_at: Option<Timestamp>,
    socket_buffer_size: usize,
    /// See [`FlowTable::request_socket_buffer`].
    #[serde(skip)]
    requested_buffer_size: usize,
    /// The bytes that the application may write beyond the window. See `stalled_writers`.
    #[serde(skip)]
    pub(super) credit: usize,
    /// `recent_bytes` and `delivered_at` of the opposite direction.
    #[serde(skip)]
    peer_recent_bytes: f32,
    #[serde(skip)]
    peer_delivered_at: Timestamp,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit: FLOW_WINDOW,
            is_held: false,
            pending_mark_count: 0,
            recent_bytes: 0.0,
            delivered_at: Timestamp::ZERO,
            blocked_at: None,
            socket_buffer_size: INITIAL_SOCKET_BUFFER,
            requested_buffer_size: 0,
            credit: 0,
            peer_recent_bytes: 0.0,
            peer_delivered_at: Timestamp::ZERO,
        }
    }
}

impl Window {
    #[cfg(test)]
    pub(super) fn with_burst_buffer() -> Self {
        Self { socket_buffer_size: BURST_SOCKET_BUFFER, ..Self::default() }
    }

    pub(super) fn record_delivery(&mut self, now: Timestamp, length: usize) {
        add_to_decaying_sum(&mut self.recent_bytes, &mut self.delivered_at, now, length);
    }

    /// Records that the local application's host has `length` further bytes.
    pub(super) fn record_peer_delivery(&mut self, now: Timestamp, length: usize) {
        add_to_decaying_sum(&mut self.peer_recent_bytes, &mut self.peer_delivered_at, now, length);
    }

    /// The window that the deliveries here earn the peer.
    pub(super) fn estimate_peer_window(&self, now: Timestamp) -> usize {
        compute_earned_window(
            self.peer_recent_bytes,
            now - self.peer_delivered_at,
            MemoryPressure::Low,
        )
    }

    pub(super) fn add_out_of_band_mark(&mut self) {
        self.pending_mark_count =
            self.pending_mark_count.max(self.is_held.into()).saturating_add(1);
        self.is_held = true;
    }

    pub(super) fn confirm_out_of_band_mark(&mut self) {
        self.pending_mark_count = self.pending_mark_count.saturating_sub(1);
        self.is_held = self.pending_mark_count > 0;
    }

    /// Whether the application has been told that there is no write capacity.
    pub(super) fn is_blocked(&self) -> bool {
        self.blocked_at.is_some()
    }

    pub(super) fn get_block_start(&self) -> Option<Timestamp> {
        self.blocked_at
    }

    /// The bytes to read from a full socket so that the kernel opens its window.
    pub(super) fn get_credit_step(&self) -> usize {
        (self.socket_buffer_size / 4).max(BURST_SOCKET_BUFFER)
    }

    /// The bytes that the socket's receive buffer counts as. It fills only while the stream is blocked.
    pub(super) fn get_socket_memory(&self) -> usize {
        let length = if self.blocked_at.is_some() { self.socket_buffer_size } else { self.credit };
        length.max(MIN_SOCKET_BUFFER)
    }

    /// The further bytes that the socket can take.
    pub(super) fn get_uncounted_socket_memory(&self) -> usize {
        self.socket_buffer_size.saturating_sub(self.get_socket_memory())
    }

    /// Whether it acts like the window of a new stream.
    pub(super) fn is_initial(&self) -> bool {
        self.get_size(self.delivered_at, MemoryPressure::Low) == INITIAL_WINDOW
            && self.socket_buffer_size == INITIAL_SOCKET_BUFFER
            && !self.is_held
            && self.blocked_at.is_none()
    }

    fn get_size(&self, now: Timestamp, pressure: MemoryPressure) -> usize {
        let earned = compute_earned_window(self.recent_bytes, now - self.delivered_at, pressure);
        earned.max(pressure.get_initial_window()).min(self.limit.max(MIN_WINDOW))
    }

    /// The socket buffer that its deliveries need: an eighth of the window that they earn.
    fn get_needed_socket_buffer(&self) -> usize {
        let earned = compute_earned_window(self.recent_bytes, Duration::ZERO, MemoryPressure::Low);
        1 << (earned.min(self.limit) / 8).clamp(MIN_SOCKET_BUFFER, MAX_SOCKET_BUFFER).ilog2()
    }

    /// The part of the requested socket buffer that its deliveries earn, so that a stalled reader's
    /// stays small. A sender in slow start needs a multiple of all that it has sent.
    fn get_earned_socket_buffer(&self) -> usize {
        let earned = compute_earned_window(self.recent_bytes, Duration::ZERO, MemoryPressure::Low);
        self.requested_buffer_size.min((2 * earned).next_power_of_two()).min(self.limit / 2)
    }
}

/// Lets `sum`, which was current at `time`, decay until `now`, and adds `length`.
fn add_to_decaying_sum(sum: &mut f32, time: &mut Timestamp, now: Timestamp, length: usize) {
    let interval = now - std::mem::replace(time, now);
    *sum = *sum * (-interval.div_duration_f32(DELIVERY_AVERAGE_TIME)).exp() + length as f32;
}

/// The window for `recent_bytes` of deliveries, of which the latest was `idle_time` ago.
fn compute_earned_window(
    recent_bytes: f32,
    idle_time: Duration,
    pressure: MemoryPressure,
) -> usize {
    let is_recent = idle_time < pressure.get_idle_timeout();
    if is_recent { ((WINDOW_GAIN * recent_bytes) as usize).min(MAX_WINDOW) } else { 0 }
}

impl Flow {
    /// Returns whether the application was blocked.
    pub(super) fn end_backpressure(
        &mut self,
        now: Timestamp,
        counters: &mut [ClassCounters; 4],
    ) -> bool {
        let Some(blocked_at) = self.window.blocked_at.take() else { return false };
        counters[self.profile.class as usize].backpressure_micros +=
            (now - blocked_at).as_micros() as u64;
        true
    }
}

impl FlowTable {
    /// How many bytes the stream accepts. After 0, [`SessionEvent::Writable`] follows.
    pub fn poll_write_capacity(&mut self, id: FlowId) -> usize {
        let capacity = self.get_write_capacity(id);
        if capacity == 0
            && let Some(flow) = self.flows.get_mut(&id)
        {
            flow.window.blocked_at.get_or_insert(self.advanced_at);
        }
        capacity
    }

    /// Tells the driver what follows from a change of a stream's window.
    pub(super) fn apply_window(&mut self, now: Timestamp, id: FlowId) {
        let Some(flow) = self.flows.get(&id) else { return };
        let (mut size, earned_size, previous_size) = (
            flow.window.get_needed_socket_buffer(),
            flow.window.get_earned_socket_buffer(),
            flow.window.socket_buffer_size,
        );
        if earned_size > size.max(previous_size)
            && self.reservation.get_projection().with_full_sockets + earned_size
                <= self.reservation.budget.get_limit().memory / 2
        {
            size = earned_size;
        }
        if size > previous_size {
            self.enlarge_socket_buffer(id, size);
        }
        self.wake_writer(now, id);
    }

    /// Asks for a socket buffer of `size` bytes. The stream gets it with its deliveries, while the
    /// gateway would stay within half of its memory limit if all sockets filled.
    pub fn request_socket_buffer(&mut self, id: FlowId, size: usize) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.window.requested_buffer_size = size;
        }
    }

    /// Sizes the socket buffer of a stream that has just been admitted.
    pub(super) fn select_first_socket_buffer(&mut self, id: FlowId) {
        let size = if self.has_spare_memory() { INITIAL_SOCKET_BUFFER } else { MIN_SOCKET_BUFFER };
        if let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.is_datagram_flow()) {
            flow.window.socket_buffer_size = size;
        }
    }

    /// Whether a socket buffer may be larger than its stream's deliveries need.
    fn has_spare_memory(&self) -> bool {
        let limit = self.reservation.budget.get_limit().memory;
        self.reservation.get_projection().current + BURST_SOCKET_BUFFER <= limit / 16
    }

    /// Enlarges the socket buffer after a write of `length` bytes, if more may follow than it holds.
    pub(super) fn expect_burst(&mut self, id: FlowId, length: usize) {
        if length >= MIN_BURST
            && self.get_socket_buffer_size(id).is_some_and(|size| size < BURST_SOCKET_BUFFER)
            && self.has_spare_memory()
        {
            self.enlarge_socket_buffer(id, BURST_SOCKET_BUFFER);
        }
    }

    fn enlarge_socket_buffer(&mut self, id: FlowId, size: usize) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let previous_size = std::mem::replace(&mut flow.window.socket_buffer_size, size);
        self.reservation.add_socket_memory(size - previous_size);
        self.events.push_back(SessionEvent::SocketBufferResized(id, size));
    }

    /// Gives free room in the window to the withheld bytes, and then to the application.
    pub(crate) fn wake_writer(&mut self, now: Timestamp, id: FlowId) {
        let capacity = self.get_window_capacity(id);
        let flow = self.flows.get_mut(&id).filter(|flow| capacity > 0 && !flow.window.is_held);
        let Some(flow) = flow else { return };
        let withheld_length = flow.stream.send.get_withheld_length();
        if withheld_length > 0 {
            flow.stream.send.release_withheld(capacity);
            schedule_flow(&mut self.schedules, id, flow);
        }
        if capacity > withheld_length {
            flow.window.credit = 0;
            if flow.end_backpressure(now, &mut self.counters) {
                self.events.push_back(SessionEvent::Writable(id));
            }
        }
    }

    pub(super) fn get_write_capacity(&self, id: FlowId) -> usize {
        let Some(Flow { window, stream, .. }) = self.flows.get(&id).map(Box::as_ref) else {
            return 0;
        };
        if window.is_held || window.credit > 0 || stream.send.get_withheld_length() > 0 {
            return if window.pending_mark_count < MAX_PENDING_MARKS { window.credit } else { 0 };
        }
        self.get_window_capacity(id)
    }

    /// The bytes that may become unsent.
    fn get_window_capacity(&self, id: FlowId) -> usize {
        let Some(flow) = self.flows.get(&id) else { return 0 };
        let (class, send) = (flow.profile.class as usize, &flow.stream.send);
        let minimum =
            if self.is_single_path[class] { SINGLE_PATH_READ_AHEAD } else { MIN_READ_AHEAD };
        let read_ahead = minimum + self.read_ahead[class] / self.schedules[class].len().max(1);
        let size = flow.window.get_size(self.advanced_at, self.get_memory_pressure(flow));
        let capacity = size
            .saturating_sub(send.get_length() - send.get_withheld_length())
            .min(read_ahead.saturating_sub(send.get_unsent_length()));
        if capacity < MIN_WRITE.min(size / 2) { 0 } else { capacity }
    }

    /// The size that the receive buffer of a stream's socket should have, in bytes.
    pub fn get_socket_buffer_size(&self, id: FlowId) -> Option<usize> {
        self.flows.get(&id).map(|flow| flow.window.socket_buffer_size)
    }
}
