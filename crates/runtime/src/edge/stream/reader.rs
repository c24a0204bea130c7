//! Reads the bytes of one TCP connection into its flow.

use std::io;
use std::time::Duration;

use nestgate_node::Edge;
use nestgate_wire::{Class, Timestamp};

use super::receive_buffer::Read;
use super::{State, Stream, TURN_SIZE};
use crate::moderator::WakeupModerator;
use crate::socket::{get_unread_length, is_at_out_of_band_mark};

/// A loaded worker reads a slow one-way stream at this interval, so that its bytes cross the hub in
/// larger batches, or after `BATCHES_PER_READ` batch times if that is longer. Bulk waits twice as long.
const SLOW_READ_INTERVAL: Duration = Duration::from_millis(40);
const BATCHES_PER_READ: u32 = 10;
/// A stream is slow below this many bytes per second (4 Mbit/s), averaged over `RATE_AVERAGE_TIME`.
const MAX_SLOW_RATE: f32 = 500_000.0;
const RATE_AVERAGE_TIME: Duration = Duration::from_millis(200);
/// A read of under two packets suggests an interactive stream, which never waits.
const MIN_SLOW_READ: usize = 2800;

/// When a stream's socket is read next, and how much.
pub(super) struct ReadTimer {
    /// It grows whenever a read fills it. The flow must provide that much memory for each read.
    max_length: usize,
    /// The socket is not read before this.
    read_at: Timestamp,
    /// A decaying sum of the bytes read, as of `measured_at`.
    recent_length: f32,
    measured_at: Timestamp,
}

impl Default for ReadTimer {
    fn default() -> Self {
        Self {
            max_length: TURN_SIZE / 16,
            read_at: Timestamp::ZERO,
            recent_length: 0.0,
            measured_at: Timestamp::ZERO,
        }
    }
}

impl ReadTimer {
    pub(super) fn get_read_time(&self) -> Timestamp {
        self.read_at
    }

    /// Allows a read at once.
    pub(super) fn cancel(&mut self) {
        self.read_at = Timestamp::ZERO;
    }

    /// Records a read of `length` bytes, and returns whether the stream is slow and not interactive.
    fn record_read(&mut self, now: Timestamp, length: usize) -> bool {
        let pause = now - std::mem::replace(&mut self.measured_at, now);
        self.recent_length =
            self.recent_length * (-pause.div_duration_f32(RATE_AVERAGE_TIME)).exp() + length as f32;
        self.recent_length < MAX_SLOW_RATE * RATE_AVERAGE_TIME.as_secs_f32()
            && length >= MIN_SLOW_READ
    }

    fn postpone(&mut self, now: Timestamp, class: Option<Class>, batch_time: Duration) {
        let factor = if class == Some(Class::Bulk) { 2 } else { 1 };
        self.read_at = now + factor * SLOW_READ_INTERVAL.max(BATCHES_PER_READ * batch_time);
    }
}

impl Stream {
    /// Returns whether it has used up the turn.
    pub(super) fn read_from_application(
        &mut self,
        edge: &mut impl Edge,
        now: Timestamp,
        moderator: &mut WakeupModerator,
    ) -> bool {
        let mut read_length = 0;
        while self.is_readable
            && read_length < TURN_SIZE
            && !self.has_read_end
            && (now >= self.read_timer.read_at || self.needs_full_drain)
        {
            // A read stops before an out-of-band byte, unless that is its first. The first byte must
            // therefore be in the queue before the test for the mark.
            if !self.is_input_ordinary && !self.is_mark_reported {
                if !self.is_input_closed && get_unread_length(&self.socket) == 0 {
                    self.is_readable = false;
                    break;
                }
                if is_at_out_of_band_mark(&self.socket) {
                    self.is_mark_reported = true;
                    edge.mark_out_of_band(self.flow);
                }
            }
            let capacity = edge
                .poll_write_capacity(self.flow)
                .min(TURN_SIZE - read_length)
                .min(self.read_timer.max_length);
            if capacity == 0 {
                if read_length == 0 && self.receive_buffer.has_size() {
                    self.receive_buffer.compact_segments(&self.socket);
                }
                break;
            }
            let read = || edge.write_stream_from(now, self.flow, &mut &self.socket, capacity);
            match self.receive_buffer.read_bytes(&self.socket, read) {
                Ok(0) => {
                    self.has_read_end = true;
                    self.has_read_fin = self.state != State::Failed { is_end_reliable: false };
                    if self.has_read_fin {
                        edge.finish_stream(now, self.flow);
                    }
                }
                Ok(length) => {
                    if length == self.read_timer.max_length {
                        self.read_timer.max_length = (4 * length).min(TURN_SIZE);
                    }
                    self.is_mark_reported = false;
                    self.is_input_ordinary = false;
                    read_length += length;
                    // A short read has emptied the socket, and epoll reports further data.
                    self.is_readable = length == capacity || self.needs_full_drain;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) => {
                    self.has_read_end = true;
                    self.record_error(&error);
                }
            }
        }
        // In overload, iterations are too long for `is_loaded`.
        let batch_time = moderator.get_batch_time();
        let is_loaded = moderator.is_loaded() || !batch_time.is_zero();
        if read_length > 0 {
            let read = Read { length: read_length, has_backlog: self.is_readable };
            let buffer = &mut self.receive_buffer;
            if let Some(size) = buffer.record_read(&self.socket, now, read, is_loaded) {
                edge.request_socket_buffer(self.flow, size);
            }
        }
        if read_length >= TURN_SIZE {
            moderator.record_fast_stream();
        }
        if read_length > 0
            && self.read_timer.record_read(now, read_length)
            && !self.is_readable
            && is_loaded
            && !self.receive_buffer.is_window_limited(read_length)
            && edge.is_stream_one_way(self.flow)
        {
            self.read_timer.postpone(now, self.class, batch_time);
        }
        read_length >= TURN_SIZE && self.is_readable
    }
}
