//! Repeats unanswered handshake packets: the shop's Initial and Finished, and the connector's response.
//!
//! QUIC doubles its timeout, so it tries three times in 6 s on a satellite, each time with a burst
//! that a short buffer cuts. An exact copy costs the connector no second key exchange.

use std::time::Duration;

use nestgate_wire::Timestamp;
use quinn_proto::{DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, PartialDecode};

/// The time between copies is half of the RTT, and at least this.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The first copy of the Initial leaves after this many intervals, when QUIC's first probes are
/// unanswered too. The Finished is a fifth of its size, so it waits for one interval.
const INITIAL_DELAY_INTERVALS: u32 = 4;
/// The most copies of each packet, which bounds the bytes on a path that has failed.
const MAX_COPY_COUNT: u32 = 10;

pub(crate) struct HandshakeRepeater {
    /// The packet to repeat, followed by the generation of its subflow.
    packet: Vec<u8>,
    has_finished: bool,
    interval: Duration,
    next_copy_at: Timestamp,
    copy_count: u32,
}

impl HandshakeRepeater {
    pub(crate) fn new(now: Timestamp, rtt: Duration) -> Self {
        let interval = (rtt / 2).max(MIN_INTERVAL);
        let next_copy_at = now + INITIAL_DELAY_INTERVALS * interval;
        Self { packet: Vec::new(), has_finished: false, interval, next_copy_at, copy_count: 0 }
    }

    /// Takes each sent datagram, followed by the generation. The shop's first Handshake packet
    /// after `is_established` holds its Finished.
    pub(crate) fn record_datagram(&mut self, now: Timestamp, bytes: &[u8], is_established: bool) {
        if self.packet.is_empty() {
            self.packet = bytes.to_vec();
        } else if is_established
            && !self.has_finished
            && let Some((generation, datagram)) = bytes.split_last()
            && let Some(packet) = find_handshake_packet(datagram)
        {
            self.packet = [packet, &[*generation]].concat();
            self.has_finished = true;
            self.copy_count = 0;
            self.next_copy_at = now + self.interval;
        }
    }

    /// Whether the Finished has left.
    pub(crate) fn has_finished(&self) -> bool {
        self.has_finished
    }

    /// Makes the next copy due at once.
    pub(crate) fn request_copy(&mut self) {
        self.next_copy_at = Timestamp::ZERO;
    }

    /// Whether the present packet has been repeated.
    pub(crate) fn has_sent_copy(&self) -> bool {
        self.copy_count > 0
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        let is_active = !self.packet.is_empty() && self.copy_count < MAX_COPY_COUNT;
        if is_active { self.next_copy_at } else { Timestamp::MAX }
    }

    /// Returns the packet if a copy is due.
    pub(crate) fn poll_packet(&mut self, now: Timestamp) -> Option<&[u8]> {
        (now >= self.poll_timeout()).then(|| {
            self.next_copy_at = now + self.interval;
            self.copy_count += 1;
            &self.packet[..]
        })
    }
}

/// Answers each repeated Initial with the connector's first flight. QUIC's own probes back off, and
/// stop at its amplification limit.
#[derive(Default)]
pub(crate) struct ResponseRepeater {
    /// Each is followed by the generation of its subflow.
    datagrams: Vec<Vec<u8>>,
    /// When they were first sent, and when they may next be repeated. The first repetition does not
    /// wait, because it can answer the Initial's copy through another hub.
    sent_times: Option<[Timestamp; 2]>,
    is_due: bool,
}

impl ResponseRepeater {
    /// Takes each sent datagram, followed by the generation.
    pub(crate) fn record_datagram(&mut self, now: Timestamp, bytes: &[u8]) {
        if self.sent_times.get_or_insert([now; 2])[0] == now {
            self.datagrams.push(bytes.to_vec());
        }
    }

    /// Takes a further Initial, and returns whether copies are due.
    pub(crate) fn record_initial(&mut self, now: Timestamp) -> bool {
        if let Some([_, next_copy_at]) = self.sent_times.as_mut().filter(|it| now >= it[1]) {
            *next_copy_at = now + MIN_INTERVAL;
            self.is_due = true;
        }
        self.is_due
    }

    pub(crate) fn poll_datagrams(&mut self) -> &[Vec<u8>] {
        if std::mem::take(&mut self.is_due) { &self.datagrams } else { &[] }
    }
}

/// Finds the Handshake packet (RFC 9000, section 17.2.4) among the coalesced packets of `datagram`.
/// The others pad the datagram to a size that a short buffer drops.
fn find_handshake_packet(mut datagram: &[u8]) -> Option<&[u8]> {
    let parser = FixedLengthConnectionIdParser::new(0);
    loop {
        let (decoded, _) =
            PartialDecode::new(datagram.into(), &parser, DEFAULT_SUPPORTED_VERSIONS, false).ok()?;
        let (packet, remainder) = datagram.split_at_checked(decoded.len())?;
        if packet.first()? & 0xb0 == 0xa0 {
            return Some(packet);
        }
        datagram = remainder;
    }
}
