//! Flow control: how many bytes a stream takes from its application.
//!
//! A sender keeps bytes until they are delivered, so its window bounds the memory of both gateways.
//! The window follows what the far application reads, and a stalled reader's stays small.

use std::time::Duration;

use nestgate_wire::{ClassCounters, Timestamp};
use serde::{Deserialize, Serialize};

use super::round_robin::schedule_flow;
use super::{Flow, FlowTable};
use crate::event::SessionEvent;
use crate::flow::stream::FLOW_WINDOW;
use crate::flow_descriptor::FlowId;

/// The bytes in the kernel's receive buffer of a new stream: the default of Linux.
const INITIAL_SOCKET_BUFFER: usize = 128 << 10;
/// The largest such buffer: 2 Gbit/s at 2 ms of LAN round-trip time, and the kernel's overhead.
const MAX_SOCKET_BUFFER: usize = 1 << 20;
/// The window of a new stream. It exceeds the bytes after which a receiver reports at once.
const INITIAL_WINDOW: usize = 320 << 10;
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

/// The most unacknowledged bytes of one stream, and the socket buffer that feeds it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Window {
    /// The bound that the owner's share of the memory sets.
    pub(super) limit: usize,
    /// Whether the next byte waits until the peer knows that it is urgent.
    pub(super) is_held: bool,
    /// A decaying sum of the delivered bytes, as of `delivered_at`.
    recent_bytes: f32,
    delivered_at: Timestamp,
    /// When the application was told that there is no write capacity.
    blocked_at: Option<Timestamp>,
    socket_buffer_size: usize,
    /// The bytes that the application may write beyond the window. See `stalled_writers`.
    #[serde(skip)]
    pub(super) credit: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit: FLOW_WINDOW,
            is_held: false,
            recent_bytes: 0.0,
            delivered_at: Timestamp::ZERO,
            blocked_at: None,
            socket_buffer_size: INITIAL_SOCKET_BUFFER,
            credit: 0,
        }
    }
}

impl Window {
    pub(super) fn record_delivery(&mut self, now: Timestamp, length: usize) {
        let interval = now - std::mem::replace(&mut self.delivered_at, now);
        let decay = (-interval.div_duration_f32(DELIVERY_AVERAGE_TIME)).exp();
        self.recent_bytes = self.recent_bytes * decay + length as f32;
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
        (self.socket_buffer_size / 4).max(INITIAL_SOCKET_BUFFER)
    }

    /// The bytes in the socket's receive buffer, which fills only while the stream is blocked.
    pub(super) fn get_socket_memory(&self) -> usize {
        if self.blocked_at.is_some() { self.socket_buffer_size } else { self.credit }
    }

    /// The further bytes that a stream with `length` unacknowledged ones takes in an outage.
    pub(super) fn get_expected_memory(&self, length: usize) -> usize {
        let socket_memory = self.socket_buffer_size.saturating_sub(self.get_socket_memory());
        if self.is_blocked() { 0 } else { socket_memory + MIN_READ_AHEAD.saturating_sub(length) }
    }

    /// Whether it acts like the window of a new stream.
    pub(super) fn is_initial(&self) -> bool {
        self.get_size() == INITIAL_WINDOW
            && self.socket_buffer_size == INITIAL_SOCKET_BUFFER
            && !self.is_held
            && self.blocked_at.is_none()
    }

    fn get_size(&self) -> usize {
        let needed = ((WINDOW_GAIN * self.recent_bytes) as usize).clamp(INITIAL_WINDOW, MAX_WINDOW);
        needed.min(self.limit).max(MIN_WINDOW)
    }

    /// Returns the socket buffer's size if it grows. It is an eighth of the largest window so far.
    fn update_socket_buffer(&mut self) -> Option<usize> {
        let size =
            1 << (self.get_size() / 8).clamp(self.socket_buffer_size, MAX_SOCKET_BUFFER).ilog2();
        (std::mem::replace(&mut self.socket_buffer_size, size) != size).then_some(size)
    }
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
        let flow = self.flows.get_mut(&id);
        if let Some(size) = flow.and_then(|flow| flow.window.update_socket_buffer()) {
            self.events.push_back(SessionEvent::SocketBufferResized(id, size));
        }
        self.wake_writer(now, id);
    }

    /// Gives free room in the window to the withheld bytes, and then to the application.
    pub(crate) fn wake_writer(&mut self, now: Timestamp, id: FlowId) {
        let capacity = self.get_window_capacity(id);
        let Some(flow) = self.flows.get_mut(&id).filter(|_| capacity > 0) else { return };
        let withheld_length = flow.stream.send.get_withheld_length();
        if withheld_length > 0 {
            flow.stream.send.release_withheld(capacity);
            schedule_flow(&mut self.schedules, id, flow);
        }
        if capacity > withheld_length && !flow.window.is_held {
            flow.window.credit = 0;
            if flow.end_backpressure(now, &mut self.counters) {
                self.events.push_back(SessionEvent::Writable(id));
            }
        }
    }

    fn get_write_capacity(&self, id: FlowId) -> usize {
        let Some(flow) = self.flows.get(&id).filter(|flow| !flow.window.is_held) else { return 0 };
        if flow.window.credit > 0 || flow.stream.send.get_withheld_length() > 0 {
            return flow.window.credit;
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
        let capacity = flow
            .window
            .get_size()
            .saturating_sub(send.get_length() - send.get_withheld_length())
            .min(read_ahead.saturating_sub(send.get_unsent_length()));
        if capacity < MIN_WRITE { 0 } else { capacity }
    }

    /// The size that the receive buffer of a stream's socket should have, in bytes.
    pub fn get_socket_buffer_size(&self, id: FlowId) -> Option<usize> {
        self.flows.get(&id).map(|flow| flow.window.socket_buffer_size)
    }
}
