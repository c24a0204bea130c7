//! Decides for each payment connection of a shop whether its payments fail.
//!
//! The messages are opaque, so the verdicts rest on their direction, length and time. A request is
//! all that a till writes until the server's next byte.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::time::Duration;

use nestgate_wire::{FlowEnd, FlowTuple, ResetReason, SpareCapacity, Timestamp, Transport};
use serde::{Deserialize, Serialize};

use crate::{FlowHandle, OpenRetry, TrafficReport};

/// An opening or a request with no answer for this long has failed. An authorization takes 1 to 3 s.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// A failed payment counts as recent for this long.
const RECENT_FAILURE_AGE: Duration = Duration::from_secs(60);
/// The longest message that may need no answer: an acknowledgement, or a TLS `Finished` or alert.
const MAX_TRAILER_LENGTH: usize = 80;
/// Such a message follows the server's bytes, or precedes the till's end of stream, within this time.
const MAX_TRAILER_DELAY: Duration = Duration::from_millis(250);
/// The most answers that can precede a payment's own: two of TLS 1.2, and one to a sign-on.
const MAX_HANDSHAKE_ANSWERS: u8 = 3;
/// A till that closes a connection this long after its last bytes has waited for an answer.
const MIN_ANSWER_WAIT: Duration = Duration::from_secs(2);
/// Linux retransmits a SYN for this long. An ended connection absorbs late packets for as long.
const RETRANSMISSION_TIME: Duration = Duration::from_secs(127);
const IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Beyond this many entries, a new connection counts only if a gateway refuses or resets it.
const MAX_CONNECTIONS: usize = 4096;

/// The tuple's source is the connection's opener.
pub(crate) type PaymentKey = (Transport, FlowTuple);

/// What happens on a payment connection.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PaymentEvent {
    /// The till sends a SYN, or retransmits it.
    Opened,
    Connected,
    /// Bytes from the till.
    Sent(Payload),
    /// Bytes from the server.
    Received(Payload),
    /// The till ends its stream.
    Finished,
    /// The shop's own policy or limits refuse the connection.
    Refused,
    /// An ICMP error says that the server is unreachable.
    Unreachable,
    /// The server has reset the connection.
    Aborted,
    Closed(FlowEnd),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Payload {
    pub(crate) length: usize,
    /// For a routed TCP segment: the sequence number after its last byte.
    pub(crate) end_sequence: Option<u32>,
}

/// Every worker has one. Only a shop's gets events.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PaymentMonitor {
    connections: HashMap<PaymentKey, Connection>,
    failures: Failures,
    updated_at: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Failures {
    total_count: u64,
    /// Numbers the failures that extend a series.
    sequence: u64,
    /// `sequence` at the latest successful payment.
    success_sequence: u64,
    /// Whether the series has a connection that failed after an answer, such as a handshake.
    follows_answer: bool,
    failed_at: Option<Timestamp>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Connection {
    used_at: Timestamp,
    /// The latest flow with these addresses, if the connection is proxied.
    flow: Option<FlowHandle>,
    /// The time of the first SYN, until the server accepts.
    connecting_since: Option<Timestamp>,
    retry: OpenRetry,
    request: Option<Request>,
    answer_count: u8,
    received_at: Timestamp,
    /// [`Failures::sequence`] at the latest answer, while that may be a handshake.
    answer_sequence: Option<u64>,
    /// Whether a failure has been counted since the server's last byte.
    has_failed: bool,
    is_closed: bool,
    /// The highest [`Payload::end_sequence`] of the till, and of the server.
    end_sequences: [Option<u32>; 2],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request {
    sent_at: Timestamp,
    length: usize,
    /// Whether it is short and directly follows the server's bytes, so that it may need no answer.
    is_trailer: bool,
}

impl PaymentMonitor {
    pub(crate) fn has_connection(&self, key: &PaymentKey) -> bool {
        self.connections.contains_key(key)
    }

    /// `now` may be earlier than the latest [`update_report`](Self::update_report), whose time then applies.
    pub(crate) fn record_event(&mut self, now: Timestamp, key: PaymentKey, event: PaymentEvent) {
        let now = now.max(self.updated_at);
        // A stream without an opening has had its entry evicted.
        let answer_count = matches!((key.0, event), (Transport::Tcp, PaymentEvent::Sent(_))).into();
        let mut unknown = Connection { answer_count, ..Connection::default() };
        let connection = if self.connections.len() < MAX_CONNECTIONS {
            self.connections.entry(key).or_insert(unknown)
        } else {
            self.connections.get_mut(&key).unwrap_or(&mut unknown)
        };
        if connection.is_replaced_by(now, key.0, event) {
            if !connection.is_closed && connection.connecting_since.is_none() {
                connection.handle_end(now, FlowEnd::Finished, &mut self.failures);
            }
            *connection = Connection::default();
        }
        if !connection.is_closed {
            connection.handle_event(now, key.0, event, &mut self.failures);
            connection.used_at = now;
        } else if let PaymentEvent::Refused = event {
            connection.used_at = now;
        }
    }

    /// Like [`record_event`](Self::record_event), for a proxied `flow`. A till with a fixed port can
    /// open its next connection before the last events of the previous one, which are ignored.
    pub(crate) fn record_flow_event(
        &mut self,
        now: Timestamp,
        key: PaymentKey,
        flow: FlowHandle,
        event: PaymentEvent,
    ) {
        let latest = self.connections.get(&key).and_then(|connection| connection.flow);
        if latest.is_none_or(|latest| latest.0 <= flow.0) {
            self.record_event(now, key, event);
            self.connections.entry(key).and_modify(|connection| connection.flow = Some(flow));
        }
    }

    /// Ends the series of failures, as when a terminal answers on a connection of the server.
    pub(crate) fn record_success(&mut self) {
        self.failures.end_series(self.failures.sequence);
    }

    /// Runs the timers, and writes the counts to `report`.
    pub(crate) fn update_report(&mut self, now: Timestamp, report: &mut TrafficReport) {
        self.updated_at = now;
        let is_full = self.connections.len() >= MAX_CONNECTIONS;
        let failures = &mut self.failures;
        self.connections.retain(|(transport, _), connection| {
            connection.handle_timeout(now, failures);
            let is_open = !connection.is_closed && connection.connecting_since.is_none();
            let timeout = match transport {
                _ if is_full && connection.is_closed => Duration::ZERO,
                _ if is_full => PAYMENT_TIMEOUT,
                Transport::Tcp if is_open => IDLE_TIMEOUT,
                _ => RETRANSMISSION_TIME,
            };
            now - connection.used_at < timeout
        });
        self.connections.release_spare_capacity();
        report.failed_payment_count = failures.total_count;
        report.consecutive_payment_failures =
            (failures.sequence - failures.success_sequence).try_into().unwrap_or(u32::MAX);
        report.has_recent_payment_failure =
            failures.failed_at.is_some_and(|time| now - time < RECENT_FAILURE_AGE);
    }
}

impl Failures {
    fn count_failure(&mut self, now: Timestamp) {
        self.total_count += 1;
        self.failed_at = Some(now);
    }

    /// Takes a success that has followed the failure with `sequence`.
    fn end_series(&mut self, sequence: u64) {
        self.success_sequence = self.success_sequence.max(sequence);
        self.follows_answer &= self.success_sequence < self.sequence;
    }
}

impl Connection {
    /// Whether `event` belongs to a later connection with the same addresses.
    fn is_replaced_by(&self, now: Timestamp, transport: Transport, event: PaymentEvent) -> bool {
        match event {
            PaymentEvent::Opened => {
                self.is_closed
                    || self.connecting_since.is_none_or(|time| now - time >= RETRANSMISSION_TIME)
            }
            PaymentEvent::Refused => {
                self.is_closed && (!self.has_failed || now - self.used_at >= PAYMENT_TIMEOUT)
            }
            PaymentEvent::Sent(_) => self.is_closed && transport == Transport::Udp,
            _ => false,
        }
    }

    fn handle_event(
        &mut self,
        now: Timestamp,
        transport: Transport,
        event: PaymentEvent,
        failures: &mut Failures,
    ) {
        match event {
            PaymentEvent::Opened => _ = self.connecting_since.get_or_insert(now),
            PaymentEvent::Connected => self.connecting_since = None,
            PaymentEvent::Sent(payload) if is_new(&mut self.end_sequences[0], payload) => {
                self.record_request(now, payload.length)
            }
            PaymentEvent::Received(payload) if is_new(&mut self.end_sequences[1], payload) => {
                self.record_answer(now, failures)
            }
            PaymentEvent::Sent(_) | PaymentEvent::Received(_) => {}
            // The last bytes, such as the end of a TLS session, need no answer.
            PaymentEvent::Finished if self.answer_count > 0 || self.has_failed => {
                self.request.take_if(|request| now - request.sent_at < MAX_TRAILER_DELAY);
            }
            PaymentEvent::Finished => {}
            PaymentEvent::Refused => self.close(now, true, failures),
            PaymentEvent::Unreachable if self.connecting_since.is_some() => {
                self.close(now, true, failures)
            }
            // TCP retransmits after such an error.
            PaymentEvent::Unreachable if transport == Transport::Udp && self.request.is_some() => {
                self.record_failure(now, failures)
            }
            PaymentEvent::Unreachable => {}
            PaymentEvent::Aborted => {
                self.close(now, self.request.is_some() || self.connecting_since.is_some(), failures)
            }
            PaymentEvent::Closed(end) => self.handle_end(now, end, failures),
        }
    }

    fn record_request(&mut self, now: Timestamp, length: usize) {
        let follows_answer = self.answer_count > 0 && now - self.received_at < MAX_TRAILER_DELAY;
        self.request.take_if(|request| request.is_trailer && !follows_answer);
        let request =
            self.request.get_or_insert(Request { sent_at: now, length: 0, is_trailer: true });
        request.length = request.length.saturating_add(length);
        request.is_trailer &= follows_answer && request.length <= MAX_TRAILER_LENGTH;
    }

    /// A server that sends first answers the opening. Bytes after a timeout make no success.
    fn record_answer(&mut self, now: Timestamp, failures: &mut Failures) {
        let is_greeting =
            self.answer_count == 0 && !self.has_failed && self.received_at == Timestamp::ZERO;
        (self.received_at, self.connecting_since, self.has_failed) = (now, None, false);
        if self.request.take().is_none() && !is_greeting {
            return;
        }
        self.answer_count = self.answer_count.saturating_add(1);
        self.answer_sequence = Some(failures.sequence);
        if !failures.follows_answer || self.answer_count > MAX_HANDSHAKE_ANSWERS {
            self.confirm_answer(failures);
        }
    }

    fn confirm_answer(&mut self, failures: &mut Failures) {
        self.answer_sequence.take().into_iter().for_each(|it| failures.end_series(it));
    }

    fn handle_timeout(&mut self, now: Timestamp, failures: &mut Failures) {
        let has_expired = |time: Timestamp| now - time >= PAYMENT_TIMEOUT;
        let opened_at = self.connecting_since.filter(|_| !self.has_failed);
        let sent_at = self.request.filter(|it| !it.is_trailer).map(|it| it.sent_at);
        if opened_at.into_iter().chain(sent_at).any(has_expired) {
            self.record_failure(now, failures);
        } else if sent_at.is_none()
            && has_expired(self.received_at)
            && !(self.request.is_some() && self.answer_count < MAX_HANDSHAKE_ANSWERS)
        {
            self.confirm_answer(failures);
        }
    }

    fn handle_end(&mut self, now: Timestamp, end: FlowEnd, failures: &mut Failures) {
        let is_connecting = self.connecting_since.is_some();
        match end {
            // The driver opens another flow for the same SYN.
            FlowEnd::Reset(reason) if is_connecting && self.retry.record_reset(reason) => {}
            // The till's next retransmission opens another flow.
            FlowEnd::Reset(ResetReason::ConnectTimeout | ResetReason::PeerTimeout)
                if is_connecting =>
            {
                if !self.has_failed {
                    self.record_failure(now, failures);
                }
            }
            _ if is_connecting => self.close(now, true, failures),
            FlowEnd::Finished | FlowEnd::Reset(ResetReason::Application) => {
                let is_unanswered = self.request.is_some_and(|it| self.needs_answer(now, it));
                self.close(now, is_unanswered, failures);
            }
            // One lost connector resets every till at once, which says nothing about the next payment.
            FlowEnd::Reset(
                ResetReason::PeerLost | ResetReason::PeerTimeout | ResetReason::Shutdown,
            ) => {
                if !std::mem::replace(&mut self.has_failed, true) {
                    failures.count_failure(now);
                }
                self.close(now, true, failures);
            }
            FlowEnd::Reset(_) => self.close(now, true, failures),
        }
    }

    /// Whether `request`, with which the connection ends, is more than an acknowledgement or an alert.
    fn needs_answer(&self, now: Timestamp, request: Request) -> bool {
        if request.is_trailer {
            now - request.sent_at >= PAYMENT_TIMEOUT && self.answer_count < MAX_HANDSHAKE_ANSWERS
        } else {
            self.answer_count == 0
                || request.length > MAX_TRAILER_LENGTH
                || now - request.sent_at >= MIN_ANSWER_WAIT
        }
    }

    fn close(&mut self, now: Timestamp, is_failure: bool, failures: &mut Failures) {
        if !is_failure {
            self.confirm_answer(failures);
        } else if !self.has_failed {
            self.record_failure(now, failures);
        }
        let has_failed = self.has_failed;
        *self = Self { is_closed: true, has_failed, ..Self::default() };
    }

    fn record_failure(&mut self, now: Timestamp, failures: &mut Failures) {
        failures.count_failure(now);
        failures.sequence += 1;
        failures.follows_answer |= self.answer_count > 0;
        (self.request, self.answer_sequence, self.has_failed) = (None, None, true);
    }
}

/// Whether `payload` has bytes beyond `highest_sequence`, which it then advances.
fn is_new(highest_sequence: &mut Option<u32>, payload: Payload) -> bool {
    let sequences = highest_sequence.zip(payload.end_sequence);
    let is_new = sequences.is_none_or(|(highest, end)| end.wrapping_sub(highest).cast_signed() > 0);
    if is_new {
        *highest_sequence = payload.end_sequence;
    }
    is_new
}
