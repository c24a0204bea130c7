//! Application datagrams: their queues, age limit, order and outcomes.

mod clock;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{Class, ClassCounters, Timestamp, encode_record};

use self::clock::PeerClock;
use crate::message::{ApplicationHeader, DatagramHeader, DatagramReceipt};
use crate::{FlowId, FlowProfile};

/// The promised limit of 150 ms, less 2 ms for the LAN at both ends.
const REALTIME_AGE_LIMIT: Duration = Duration::from_millis(148);
/// The age limit of other datagrams, such as DNS queries over a satellite.
const ORDINARY_AGE_LIMIT: Duration = Duration::from_secs(2);
/// A datagram with no receipt this long after its age limit is reported as lost. It covers two
/// reports and a return delay of 230 ms, and gives a real-time sender its error within 1 s.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(830);
/// The payload bytes of a fragment: with all headers it fits a 1,280-byte IPv4 path.
const FRAGMENT_LENGTH: usize = 1150;
/// The largest payload that is sent whole.
const MAX_WHOLE_LENGTH: usize = 1372;
/// The largest UDP payload.
const MAX_PAYLOAD: usize = 65_527;
/// The most queued bytes per class, and the most datagrams that wait for a receipt.
const MAX_QUEUE_BYTES: usize = 2 << 20;
const MAX_LEDGER_LENGTH: usize = 1 << 17;
/// The payload bytes kept for an ICMP error.
const HEAD_LENGTH: usize = 64;
/// The receipts in one report, and the reports that repeat each.
const MAX_RECEIPTS: usize = 24;
const RECEIPT_REPEATS: u8 = 3;
/// A wire deadline is nanoseconds shifted right by this.
const DEADLINE_SHIFT: u32 = 16;

/// Why a datagram is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramRefusal {
    /// No permitted path works, or none can meet the age limit.
    NoPath,
    /// The queue is full.
    QueueFull,
}

/// A datagram for the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedDatagram {
    /// Its flow.
    pub flow: FlowId,
    /// The argument for [`Session::confirm_datagram`](crate::Session::confirm_datagram).
    pub sequence: u64,
    /// The latest time of delivery.
    pub deadline: Timestamp,
    /// The UDP payload.
    pub payload: Bytes,
}

/// An accepted datagram that expired or was lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UndeliveredDatagram {
    /// Its flow.
    pub flow: FlowId,
    /// The length of its payload.
    pub length: usize,
    /// The first 64 bytes of its payload.
    pub head: Vec<u8>,
}

/// Queues datagrams, and follows each until it has exactly one outcome.
#[derive(Default)]
pub(crate) struct DatagramSender {
    pub(crate) peer_clock: PeerClock,
    pub(crate) counters: [ClassCounters; 4],
    pub(crate) undelivered: VecDeque<UndeliveredDatagram>,
    queues: [VecDeque<Queued>; 4],
    queued_bytes: [usize; 4],
    /// One entry per sequence number from `first_sequence`; `None` once the outcome is known.
    ledger: VecDeque<Option<LedgerEntry>>,
    first_sequence: u64,
}

struct Queued {
    flow: FlowId,
    sequence: u64,
    realtime: bool,
    expires_at: Timestamp,
    payload: Vec<u8>,
    next_fragment: usize,
}

struct LedgerEntry {
    datagram: UndeliveredDatagram,
    class: Class,
    lost_at: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Delivered,
    Expired,
    Lost,
}

impl DatagramSender {
    pub(crate) fn push(
        &mut self,
        flow: FlowId,
        profile: FlowProfile,
        received_at: Timestamp,
        payload: &[u8],
    ) -> Result<(), DatagramRefusal> {
        let FlowProfile { class, realtime } = profile;
        if self.queued_bytes[class as usize] > MAX_QUEUE_BYTES
            || self.ledger.len() == MAX_LEDGER_LENGTH
            || payload.len() > MAX_PAYLOAD
        {
            return Err(DatagramRefusal::QueueFull);
        }
        let expires_at =
            received_at + if realtime { REALTIME_AGE_LIMIT } else { ORDINARY_AGE_LIMIT };
        let sequence = self.first_sequence + self.ledger.len() as u64;
        let head = payload[..payload.len().min(HEAD_LENGTH)].to_vec();
        let datagram = UndeliveredDatagram { flow, length: payload.len(), head };
        self.ledger.push_back(Some(LedgerEntry {
            datagram,
            class,
            lost_at: expires_at + RECEIPT_TIMEOUT,
        }));
        self.queued_bytes[class as usize] += payload.len();
        let payload = payload.to_vec();
        self.queues[class as usize].push_back(Queued {
            flow,
            sequence,
            realtime,
            expires_at,
            payload,
            next_fragment: 0,
        });
        Ok(())
    }

    /// Whether `class` has a datagram that can be sent.
    pub(crate) fn has_queued(&self, class: Class) -> bool {
        !self.queues[class as usize].is_empty()
            && self.peer_clock.translate(Timestamp::ZERO).is_some()
    }

    /// Encodes the next datagram or fragment of `class`, and says whether it is real-time. A
    /// datagram that would expire within `transit_time` is dropped.
    pub(crate) fn pop_frame(
        &mut self,
        now: Timestamp,
        class: Class,
        transit_time: Duration,
    ) -> Option<(Bytes, bool)> {
        self.expire_queued(class, now + transit_time);
        let queued = self.queues[class as usize].front_mut()?;
        let deadline = self.peer_clock.translate(queued.expires_at)?.as_nanos() >> DEADLINE_SHIFT;
        let (fragment, payload) = if queued.payload.len() <= MAX_WHOLE_LENGTH {
            (None, &queued.payload[..])
        } else {
            let mut fragments = queued.payload.chunks(FRAGMENT_LENGTH);
            (
                Some((queued.next_fragment as u8, fragments.len() as u8)),
                fragments.nth(queued.next_fragment)?,
            )
        };
        let header =
            ApplicationHeader { flow: queued.flow, sequence: queued.sequence, deadline, fragment };
        let mut frame = Vec::with_capacity(payload.len() + 32);
        encode_record(&DatagramHeader::Application(header), &mut frame);
        frame.extend_from_slice(payload);
        let realtime = queued.realtime;
        queued.next_fragment += 1;
        if fragment.is_none_or(|(index, count)| index + 1 == count) {
            self.queued_bytes[class as usize] -= queued.payload.len();
            self.queues[class as usize].pop_front();
        }
        Some((frame.into(), realtime))
    }

    pub(crate) fn handle_receipt(&mut self, receipt: DatagramReceipt) {
        let end = receipt
            .first
            .saturating_add(receipt.count)
            .min(self.first_sequence + self.ledger.len() as u64);
        for sequence in receipt.first.max(self.first_sequence)..end {
            self.resolve(
                sequence,
                if receipt.expired { Outcome::Expired } else { Outcome::Delivered },
            );
        }
    }

    /// When the oldest datagram without a receipt counts as lost.
    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.ledger.front().and_then(Option::as_ref).map_or(Timestamp::MAX, |entry| entry.lost_at)
    }

    /// Gives an outcome to the datagrams that are too old at `now`.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        for class in Class::ALL {
            self.expire_queued(class, now);
        }
        while !self.ledger.is_empty() && self.poll_timeout() <= now {
            self.resolve(self.first_sequence, Outcome::Lost);
        }
    }

    /// Drops the queued datagrams of a closed flow, and counts all without a receipt as lost.
    pub(crate) fn discard_flow(&mut self, flow: FlowId) {
        for (queue, bytes) in self.queues.iter_mut().zip(&mut self.queued_bytes) {
            queue.retain(|queued| queued.flow != flow);
            *bytes = queue.iter().map(|queued| queued.payload.len()).sum();
        }
        let entries = (self.first_sequence..).zip(&self.ledger);
        let sequences: Vec<_> = entries
            .filter(|(_, entry)| entry.as_ref().is_some_and(|entry| entry.datagram.flow == flow))
            .map(|(sequence, _)| sequence)
            .collect();
        sequences.into_iter().for_each(|sequence| self.resolve(sequence, Outcome::Lost));
    }

    fn expire_queued(&mut self, class: Class, time: Timestamp) {
        while let Some(queued) =
            self.queues[class as usize].pop_front_if(|queued| queued.expires_at <= time)
        {
            self.queued_bytes[class as usize] -= queued.payload.len();
            self.resolve(queued.sequence, Outcome::Expired);
        }
    }

    fn resolve(&mut self, sequence: u64, outcome: Outcome) {
        let index = sequence.checked_sub(self.first_sequence);
        let Some(entry) = index.and_then(|index| self.ledger.get_mut(index as usize)?.take())
        else {
            return;
        };
        let counters = &mut self.counters[entry.class as usize];
        match outcome {
            Outcome::Delivered => counters.datagrams_delivered += 1,
            Outcome::Expired => counters.datagrams_expired += 1,
            Outcome::Lost => counters.datagrams_lost += 1,
        }
        if outcome != Outcome::Delivered {
            self.undelivered.push_back(entry.datagram);
        }
        while self.ledger.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_sequence += 1;
        }
    }
}

/// The receiving state of one datagram flow.
#[derive(Default)]
pub(crate) struct DatagramReceiver {
    /// The lowest sequence number that keeps the order.
    next_sequence: u64,
    /// The sequence number, fragment count and bytes of an incomplete datagram.
    partial: Option<(u64, u8, Vec<u8>)>,
}

impl DatagramReceiver {
    /// Returns the datagram if it is complete, and in order where `realtime` requires that.
    pub(crate) fn receive(
        &mut self,
        header: ApplicationHeader,
        payload: Bytes,
        realtime: bool,
    ) -> Option<ReceivedDatagram> {
        let ApplicationHeader { flow, sequence, deadline, fragment } = header;
        if realtime && sequence < self.next_sequence {
            return None;
        }
        let payload = match fragment {
            None => payload,
            Some((index, count)) => {
                if index == 0 {
                    self.partial = Some((sequence, 0, Vec::new()));
                }
                let partial = self.partial.as_mut().filter(|partial| {
                    (partial.0, partial.1) == (sequence, index)
                        && index < count
                        && partial.2.len() < MAX_PAYLOAD
                })?;
                partial.1 += 1;
                partial.2.extend_from_slice(&payload);
                self.partial.take_if(|partial| partial.1 == count)?.2.into()
            }
        };
        self.next_sequence = self.next_sequence.max(sequence.saturating_add(1));
        let deadline = Timestamp::from_nanos(deadline.saturating_mul(1 << DEADLINE_SHIFT));
        Some(ReceivedDatagram { flow, sequence, deadline, payload })
    }
}

/// The receipts that reports carry to the sender.
#[derive(Default)]
pub(crate) struct ReceiptLog {
    /// Each receipt, and the number of reports that will still carry it.
    receipts: VecDeque<(DatagramReceipt, u8)>,
}

impl ReceiptLog {
    pub(crate) fn record(&mut self, sequence: u64, expired: bool) {
        let is_next = |receipt: &DatagramReceipt| {
            receipt.first.checked_add(receipt.count) == Some(sequence) && receipt.expired == expired
        };
        match self.receipts.iter_mut().rev().find(|entry| is_next(&entry.0)) {
            Some(entry) => {
                *entry = (DatagramReceipt { count: entry.0.count + 1, ..entry.0 }, RECEIPT_REPEATS)
            }
            None => self.receipts.push_back((
                DatagramReceipt { first: sequence, count: 1, expired },
                RECEIPT_REPEATS,
            )),
        }
        if self.receipts.len() > 4 * MAX_RECEIPTS {
            self.receipts.pop_front();
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.receipts.is_empty()
    }

    /// Whether the receipts fill a report.
    pub(crate) fn is_full(&self) -> bool {
        self.receipts.len() >= MAX_RECEIPTS
    }

    pub(crate) fn take_receipts(&mut self) -> Vec<DatagramReceipt> {
        let receipts = self.receipts.iter_mut().take(MAX_RECEIPTS).map(|entry| {
            entry.1 -= 1;
            entry.0
        });
        let receipts = receipts.collect();
        self.receipts.retain(|entry| entry.1 > 0);
        receipts
    }
}
