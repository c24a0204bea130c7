//! Moves the bytes, the end and the errors of one TCP connection between its socket and its flow.

use std::io::{self, IoSlice};
use std::net::Shutdown;

use nestgate_node::{Confirmation, Edge};
use nestgate_wire::Timestamp;
use tracing::debug;

use super::{CONFIRM_INTERVALS, State, Stream, TURN_SIZE};
use crate::moderator::WakeupModerator;
use crate::socket::get_unacknowledged_length;

impl Stream {
    pub(super) fn complete_connect(&mut self) -> io::Result<()> {
        self.state = State::Established;
        if self.has_error
            && let Some(error) = self.socket.take_error()?
        {
            // These errors mean that the host accepted the connection, and reset it afterwards.
            if !matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe) {
                return Err(error);
            }
            self.record_error(&error);
        }
        Ok(())
    }

    /// Takes one turn. Returns whether another turn could make progress. The byte at
    /// `out_of_band_offset` is written as out-of-band data, and at most `confirmation_limit` bytes are confirmed.
    pub(super) fn transfer(
        &mut self,
        edge: &mut impl Edge,
        now: Timestamp,
        out_of_band_offset: Option<u64>,
        confirmation_limit: u64,
        moderator: &mut WakeupModerator,
    ) -> bool {
        let mut has_more_output = false;
        match self.state {
            State::Connecting => return false,
            State::Established if self.has_error => {
                self.state = State::Failed { is_end_reliable: true };
            }
            State::Established => match self.write_to_application(edge, out_of_band_offset) {
                Ok(has_more) => has_more_output = has_more,
                Err(error) => self.record_error(&error),
            },
            State::Failed { .. } => {}
        }
        if self.state != State::Established {
            self.is_readable = true;
            self.needs_full_drain = true;
            self.is_input_closed = true;
            self.is_confirmation_deferred = false;
        }
        if !self.is_confirmation_deferred {
            self.confirm_delivery(edge, now, confirmation_limit);
        }
        self.read_from_application(edge, now, moderator) || has_more_output
    }

    pub(super) fn record_error(&mut self, error: &io::Error) {
        debug!(flow = self.flow.0, %error, "the application's connection failed");
        // `shutdown` returns ENOTCONN, and leaves the socket's error for `read`.
        let is_end_reliable =
            matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::NotConnected);
        self.state = State::Failed { is_end_reliable };
    }

    pub(super) fn report_failure(&mut self, edge: &mut impl Edge, now: Timestamp) {
        // A host that has discarded its closed socket answers the FIN with a reset. Nothing is
        // lost.
        if self.has_read_fin && self.has_written_end && self.confirmed + 1 >= self.written {
            edge.confirm_delivery(now, self.flow, self.written - 1, true);
        } else {
            edge.abort_stream(now, self.flow, self.has_read_end);
        }
    }

    fn write_to_application(
        &mut self,
        edge: &mut impl Edge,
        out_of_band_offset: Option<u64>,
    ) -> io::Result<bool> {
        if self.has_written_end {
            return Ok(false);
        }
        let view = edge.peek_stream(self.flow);
        let (is_finished, remaining) = (view.finished, view.get_length());
        if remaining > 0 && self.is_writable {
            let (mut max_length, flags) =
                match out_of_band_offset.and_then(|offset| offset.checked_sub(self.written)) {
                    Some(0) => (1, libc::MSG_OOB),
                    distance => (distance.unwrap_or(u64::MAX).min(TURN_SIZE as u64) as usize, 0),
                };
            let slices = view.slices.map(|slice| {
                let length = slice.len().min(max_length);
                max_length -= length;
                IoSlice::new(&slice[..length])
            });
            let flags = flags | libc::MSG_NOSIGNAL;
            // `send` spares the kernel the import of a header and a vector.
            let result = match &slices[..slices.partition_point(|slice| !slice.is_empty())] {
                [slice] => self.socket.send_with_flags(slice, flags),
                slices => self.socket.send_vectored_with_flags(slices, flags),
            };
            match result {
                Ok(length) => {
                    self.add_written(length, edge.consume_stream(self.flow, length));
                    return Ok(is_finished || length < remaining);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if remaining == 0 && is_finished {
            self.socket.shutdown(Shutdown::Write)?;
            self.has_written_end = true;
            self.has_closed_first = !self.is_input_closed;
            self.add_written(1, Confirmation::Immediate);
        }
        Ok(false)
    }

    fn add_written(&mut self, length: usize, confirmation: Confirmation) {
        // The confirmations of a transit stream come from its second flow, at their own times.
        self.is_confirmation_deferred =
            confirmation == Confirmation::Deferred && self.transit.is_none();
        self.written += length as u64;
        self.read_timer.cancel();
        self.confirm_interval = CONFIRM_INTERVALS[0];
    }

    /// Confirms what the application's host has acknowledged. A returned `write` is not enough:
    /// the bytes would be lost with this process.
    pub(super) fn confirm_delivery(&mut self, edge: &mut impl Edge, now: Timestamp, limit: u64) {
        if self.confirmed == self.written {
            return;
        }
        let Ok(unacknowledged_length) = get_unacknowledged_length(&self.socket) else { return };
        let delivered = self.written.saturating_sub(unacknowledged_length).min(limit);
        if delivered > self.confirmed {
            self.confirmed = delivered;
            let is_finished = self.has_written_end && delivered == self.written;
            edge.confirm_delivery(now, self.flow, delivered - u64::from(is_finished), is_finished);
        }
    }
}
