//! Application datagrams: their age limit, encoding and outcomes.

mod clock;
mod flows;
mod queue;
mod receiver;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{
    Class, ClassCounters, MAX_REALTIME_AGE, SpareCapacity, Timestamp, encode_record,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::clock::Arrival;
use self::clock::{ClockHistory, PeerClock};
pub(crate) use self::flows::{DatagramFlow, DatagramFlows};
pub(crate) use self::queue::TransitTime;
use self::queue::{FairQueue, QueuedDatagram};
pub(crate) use self::receiver::ReceiptLog;
use crate::flow_descriptor::{FlowId, FlowProfile};
use crate::message::{ApplicationHeader, DatagramHeader, DatagramReceipt};

/// The promised limit, less 2 ms for the LAN at both ends.
pub(crate) const REALTIME_AGE_LIMIT: Duration =
    MAX_REALTIME_AGE.saturating_sub(Duration::from_millis(2));
/// The age limit of other datagrams, such as DNS queries over a satellite.
const ORDINARY_AGE_LIMIT: Duration = Duration::from_secs(2);
/// A datagram with no receipt this long after its age limit is reported as lost. It covers two
/// reports and a return delay of 230 ms, and gives a real-time sender its error within about 1 s.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(830);
/// The longest wait for a receipt from the departure, so that every sender has its error within 2 s.
/// It covers three reports and a satellite's RTT.
const MAX_RECEIPT_WAIT: Duration = Duration::from_millis(1750);
/// The payload bytes of a fragment: with all headers it fits a 1,280-byte IPv4 path.
const FRAGMENT_LENGTH: usize = 1150;
/// The largest payload that is sent whole.
const MAX_WHOLE_LENGTH: usize = 1372;
/// The largest UDP payload.
const MAX_PAYLOAD: usize = 65_527;
/// No datagram is accepted while this many wait for a receipt.
const MAX_UNACKNOWLEDGED_COUNT: usize = 1 << 17;
/// The spare buffers that outlast a burst.
const MAX_SPARE_PAYLOADS: usize = 16;
/// The payload bytes kept for an ICMP error.
const PREFIX_LENGTH: usize = 64;
/// The longest record with an [`ApplicationHeader`].
const MAX_HEADER_LENGTH: usize = 36;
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
    /// The DSCP and ECN bits with which it reached the sending gateway.
    pub traffic_class: u8,
    /// The UDP payload.
    pub payload: Bytes,
}

/// An accepted datagram that expired or was lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndeliveredDatagram {
    /// Its flow.
    pub flow: FlowId,
    /// The length of its payload.
    pub length: usize,
    /// The first 64 bytes of its payload.
    pub payload_prefix: Vec<u8>,
}

/// A datagram or a fragment that has its sequence number.
pub(crate) struct DatagramFrame {
    pub(crate) header: ApplicationHeader,
    pub(crate) realtime: bool,
    pub(crate) received_at: Timestamp,
    pub(crate) payload: Vec<u8>,
}

impl DatagramFrame {
    pub(crate) fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.reserve(MAX_HEADER_LENGTH + self.payload.len());
        encode_record(&DatagramHeader::Application(self.header), buffer);
        buffer.extend_from_slice(&self.payload);
    }
}

/// The buffers of earlier voice datagrams, which the next ones reuse.
pub(crate) type SparePayloads = SmallVec<[Vec<u8>; 1]>;

/// Queues datagrams, and follows each until it has exactly one outcome.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct DatagramSender {
    /// One entry per sequence number from `first_sequence`; `None` once the outcome is known.
    unacknowledged: VecDeque<Option<SentDatagram>>,
    first_sequence: u64,
    pub(crate) spare_payloads: SparePayloads,
    queues: [ClassQueue; 4],
    /// A bit for each class whose queue may hold datagrams.
    queued_classes: u8,
    pub(crate) outcomes: Outcomes,
    pub(crate) peer_clock: PeerClock,
}

#[derive(Default)]
#[repr(C, align(64))]
struct ClassQueue {
    /// The unsent fragments of the latest datagram that left `datagrams`.
    fragments: VecDeque<DatagramFrame>,
    datagrams: FairQueue,
}

/// The part of a [`DatagramSender`] that outlives an upgrade.
#[derive(Serialize, Deserialize)]
pub(crate) struct DatagramState {
    first_sequence: u64,
    unacknowledged: Vec<Option<(Class, UndeliveredDatagram)>>,
    /// When each entry of `unacknowledged` counts as lost. Release 0.1.0 hands over none.
    #[serde(default)]
    receipt_deadlines: Vec<Timestamp>,
    clock: ClockHistory,
}

/// What an outcome needs of a datagram.
struct SentDatagram {
    flow: FlowId,
    lost_at: Timestamp,
    length: u16,
    class: Class,
    prefix: [u8; PREFIX_LENGTH],
}

impl SentDatagram {
    /// `payload` can be only the start of the datagram's `length` bytes.
    fn new(flow: FlowId, class: Class, length: usize, payload: &[u8], lost_at: Timestamp) -> Self {
        let mut prefix = [0; PREFIX_LENGTH];
        let prefix_length = payload.len().min(PREFIX_LENGTH);
        prefix[..prefix_length].copy_from_slice(&payload[..prefix_length]);
        Self { flow, lost_at, length: length as u16, class, prefix }
    }

    fn from_queued(class: Class, queued: &QueuedDatagram) -> Self {
        Self::new(queued.flow, class, queued.payload.len(), &queued.payload, queued.expires_at)
    }

    fn to_undelivered(&self) -> UndeliveredDatagram {
        let length = usize::from(self.length);
        let payload_prefix = self.prefix[..length.min(PREFIX_LENGTH)].to_vec();
        UndeliveredDatagram { flow: self.flow, length, payload_prefix }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Delivered,
    Expired,
    Lost,
}

/// What has become of the accepted datagrams.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Outcomes {
    /// The datagrams whose senders have not been told yet.
    pub(crate) undelivered: VecDeque<UndeliveredDatagram>,
    pub(crate) counters: [ClassCounters; 4],
}

impl Outcomes {
    fn record(&mut self, datagram: &SentDatagram, outcome: Outcome) {
        let counters = &mut self.counters[datagram.class as usize];
        match outcome {
            Outcome::Delivered => counters.datagrams_delivered += 1,
            Outcome::Expired => counters.datagrams_expired += 1,
            Outcome::Lost => counters.datagrams_lost += 1,
        }
        if outcome != Outcome::Delivered {
            self.undelivered.push_back(datagram.to_undelivered());
        }
    }
}

impl DatagramSender {
    /// Copies what a new process needs. There, the queued datagrams count as sent and lost.
    pub(crate) fn export_state(&self) -> DatagramState {
        let queues = Class::ALL.into_iter().zip(&self.queues);
        let queued = queues.flat_map(|(class, queue)| {
            queue.datagrams.iter().map(move |it| Some(SentDatagram::from_queued(class, it)))
        });
        let queued: Vec<_> = queued.collect();
        let entries = self.unacknowledged.iter().chain(&queued).map(|entry| match entry {
            Some(sent) => (Some((sent.class, sent.to_undelivered())), sent.lost_at),
            None => (None, Timestamp::ZERO),
        });
        let (unacknowledged, receipt_deadlines) = entries.unzip();
        DatagramState {
            receipt_deadlines,
            first_sequence: self.first_sequence,
            unacknowledged,
            clock: self.peer_clock.export_history(),
        }
    }

    /// Call it before the first datagram.
    pub(crate) fn import_state(&mut self, now: Timestamp, state: DatagramState) {
        let deadlines =
            state.receipt_deadlines.into_iter().chain(std::iter::repeat(now + RECEIPT_TIMEOUT));
        let entries = state.unacknowledged.into_iter().zip(deadlines).map(|(sent, lost_at)| {
            let (class, UndeliveredDatagram { flow, length, payload_prefix }) = sent?;
            Some(SentDatagram::new(flow, class, length, &payload_prefix, lost_at))
        });
        self.first_sequence = state.first_sequence;
        self.unacknowledged = entries.collect();
        self.peer_clock.import_history(state.clock);
    }

    pub(crate) fn push(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        profile: FlowProfile,
        received_at: Timestamp,
        traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), DatagramRefusal> {
        let FlowProfile { class, realtime, .. } = profile;
        let expires_at =
            received_at + if realtime { REALTIME_AGE_LIMIT } else { ORDINARY_AGE_LIMIT };
        if realtime && self.queued_classes & !(1 << class as u8) != 0 {
            self.drop_from_other_classes(flow, class);
        }
        self.queued_classes |= 1 << class as u8;
        let mut buffer = match class {
            Class::Voice => self.spare_payloads.pop().unwrap_or_default(),
            _ => Vec::new(),
        };
        payload.clone_into(&mut buffer);
        let is_queued = self.unacknowledged.len() < MAX_UNACKNOWLEDGED_COUNT
            && payload.len() <= MAX_PAYLOAD
            && self.queues[class as usize].datagrams.push(QueuedDatagram {
                flow,
                realtime,
                traffic_class,
                received_at,
                queued_at: now,
                expires_at,
                payload: buffer,
            });
        is_queued.then_some(()).ok_or(DatagramRefusal::QueueFull)
    }

    pub(crate) fn get_queued_bytes(&self, class: Class) -> usize {
        self.queues[class as usize].datagrams.get_queued_bytes()
    }

    pub(crate) fn release_spare_capacity(&mut self) {
        self.unacknowledged.release_spare_capacity();
        self.outcomes.undelivered.release_spare_capacity();
        self.spare_payloads.truncate(MAX_SPARE_PAYLOADS);
        self.queues.iter_mut().for_each(|queue| queue.datagrams.release_spare_capacity());
    }

    pub(crate) fn is_flow_queued(&self, class: Class, flow: FlowId) -> bool {
        self.queues[class as usize].datagrams.has_flow(flow)
    }

    /// Whether `class` has a datagram that can be sent.
    pub(crate) fn has_queued(&self, class: Class) -> bool {
        let ClassQueue { fragments, datagrams } = &self.queues[class as usize];
        !(datagrams.is_empty() && fragments.is_empty()) && self.peer_clock.is_known()
    }

    /// Numbers the next datagram or fragment of `class`. One that would expire on the way is dropped.
    pub(crate) fn pop_frame(
        &mut self,
        now: Timestamp,
        class: Class,
        transit_time: TransitTime,
    ) -> Option<DatagramFrame> {
        let ClassQueue { fragments, datagrams } = &mut self.queues[class as usize];
        if !fragments.is_empty() {
            return fragments.pop_front();
        }
        let queued = datagrams.pop(now, transit_time, class != Class::Voice, |dropped| {
            self.outcomes.record(&SentDatagram::from_queued(class, &dropped), Outcome::Expired)
        })?;
        let QueuedDatagram { flow, realtime, traffic_class, received_at, expires_at, .. } = queued;
        let sequence = self.first_sequence + self.unacknowledged.len() as u64;
        self.unacknowledged.push_back(Some(SentDatagram {
            lost_at: (expires_at + RECEIPT_TIMEOUT).min(now + MAX_RECEIPT_WAIT),
            ..SentDatagram::from_queued(class, &queued)
        }));
        let deadline = self.peer_clock.translate(expires_at)? >> DEADLINE_SHIFT;
        let make_frame = |fragment, payload| DatagramFrame {
            header: ApplicationHeader { flow, sequence, deadline, fragment, traffic_class },
            realtime,
            received_at,
            payload,
        };
        if queued.payload.len() <= MAX_WHOLE_LENGTH {
            return Some(make_frame(None, queued.payload));
        }
        let pieces = queued.payload.chunks(FRAGMENT_LENGTH);
        let count = pieces.len() as u8;
        fragments.extend(
            pieces.zip(0..).map(|(piece, index)| make_frame(Some((index, count)), piece.to_vec())),
        );
        fragments.pop_front()
    }

    /// Completes a received datagram, whose header has a deadline on the local raw clock.
    pub(crate) fn make_received(
        &self,
        header: ApplicationHeader,
        payload: Bytes,
    ) -> ReceivedDatagram {
        let ApplicationHeader { flow, sequence, deadline, traffic_class, .. } = header;
        let deadline =
            self.peer_clock.convert_raw_time(deadline.saturating_mul(1 << DEADLINE_SHIFT));
        ReceivedDatagram { flow, sequence, deadline, traffic_class, payload }
    }

    pub(crate) fn handle_receipt(&mut self, receipt: DatagramReceipt) {
        let end = receipt
            .first
            .saturating_add(receipt.count)
            .min(self.first_sequence + self.unacknowledged.len() as u64);
        for sequence in receipt.first.max(self.first_sequence)..end {
            self.resolve(
                sequence,
                if receipt.expired { Outcome::Expired } else { Outcome::Delivered },
            );
        }
    }

    /// When the oldest datagram without a receipt counts as lost.
    pub(crate) fn poll_timeout(&self) -> Timestamp {
        let oldest = self.unacknowledged.front().and_then(Option::as_ref);
        oldest.map_or(Timestamp::MAX, |sent| sent.lost_at)
    }

    /// Gives an outcome to the datagrams that have had no receipt until `now`.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        while !self.unacknowledged.is_empty() && self.poll_timeout() <= now {
            self.resolve(self.first_sequence, Outcome::Lost);
        }
    }

    /// Drops the queued datagrams that have expired at `now`, as they do while no path works.
    pub(crate) fn expire_queued(&mut self, now: Timestamp) {
        self.drop_queued(|queued| queued.expires_at <= now, Outcome::Expired);
    }

    /// Gives every datagram an outcome and discards the peer's clock, after the peer has restarted.
    pub(crate) fn reset(&mut self) {
        self.expire_queued(Timestamp::MAX);
        self.handle_timeout(Timestamp::MAX);
        self.queues.iter_mut().for_each(|queue| queue.fragments.clear());
        self.peer_clock.reset();
    }

    /// Drops the queued datagrams of a closed flow, and counts all without a receipt as lost.
    pub(crate) fn discard_flow(&mut self, flow: FlowId) {
        self.drop_queued(|queued| queued.flow == flow, Outcome::Lost);
        self.queues
            .iter_mut()
            .for_each(|it| it.fragments.retain(|frame| frame.header.flow != flow));
        let sequences: Vec<_> = (self.first_sequence..)
            .zip(&self.unacknowledged)
            .filter(|(_, sent)| sent.as_ref().is_some_and(|sent| sent.flow == flow))
            .map(|(sequence, _)| sequence)
            .collect();
        sequences.into_iter().for_each(|sequence| self.resolve(sequence, Outcome::Lost));
    }

    /// Drops what `flow` queued before a policy moved it to `class`. Sequence numbers are assigned
    /// on departure, so the receiver could not tell that those datagrams were overtaken.
    fn drop_from_other_classes(&mut self, flow: FlowId, class: Class) {
        if Class::ALL.into_iter().any(|other| other != class && self.is_flow_queued(other, flow)) {
            self.drop_queued(|queued| queued.flow == flow, Outcome::Expired);
        }
    }

    fn drop_queued(&mut self, is_dropped: impl Fn(&QueuedDatagram) -> bool, outcome: Outcome) {
        for (class, queue) in Class::ALL.into_iter().zip(&mut self.queues) {
            if self.queued_classes & 1 << class as u8 != 0 {
                queue.datagrams.drop_oldest(&is_dropped, |dropped| {
                    self.outcomes.record(&SentDatagram::from_queued(class, &dropped), outcome)
                });
                self.queued_classes ^= u8::from(queue.datagrams.is_empty()) << class as u8;
            }
        }
    }

    fn resolve(&mut self, sequence: u64, outcome: Outcome) {
        let index = sequence.checked_sub(self.first_sequence);
        let entry = index.and_then(|index| self.unacknowledged.get_mut(index as usize));
        let Some(entry) = entry else { return };
        entry.iter().for_each(|sent| self.outcomes.record(sent, outcome));
        *entry = None;
        while self.unacknowledged.pop_front_if(|sent| sent.is_none()).is_some() {
            self.first_sequence += 1;
        }
    }
}
