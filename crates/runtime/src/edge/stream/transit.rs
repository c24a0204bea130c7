//! Confirms the bytes of a connection between two shops only when the second shop has.
//!
//! Such a connection is two flows, joined by a TCP connection between two *transit* sockets of the
//! connectors. A TCP acknowledgement there proves only that a connector has the bytes. Each transit
//! stream therefore queries the other for what its shop has acknowledged.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use nestgate_node::{Edge, FlowHandle};
use nestgate_policy::Roster;
use nestgate_wire::{FlowTuple, GatewayId, SpareCapacity, Timestamp, encode_record, split_record};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use socket2::{Socket, TcpKeepalive};

use super::{State, Stream, Streams};
use crate::socket::to_ip_address;

/// Starts each message. No IP packet starts with it.
const MESSAGE_TAG: u8 = 0;
/// A query is repeated after an eighth of the time without progress, within this range.
const QUERY_INTERVALS: [Duration; 2] = [Duration::from_millis(4), Duration::from_secs(1)];
/// A stream is reset after this long without an answer, and a closed one answers for as long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The most closed connections that still answer. Further ones replace the oldest.
const MAX_CLOSED_COUNT: usize = 1 << 16;
/// A probe draws a reset once the other socket's connector is known to have exited. The probes
/// together outlast [`CONTACT_TIMEOUT`].
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(8))
    .with_retries(127);

/// Identifies one end of a connection between transit sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::edge) struct TransitEnd {
    /// The source is this end's address, which belongs to the shop of its flow.
    pub(in crate::edge) tuple: FlowTuple,
    /// The sequence number of the SYN, which tells successive connections apart. A stream from a
    /// release that did not record it has none, until the other end's first message.
    sequence_number: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::edge) struct TransitMessage {
    pub(in crate::edge) recipient: TransitEnd,
    /// `None` in a query. In an answer, what the sender's shop has acknowledged; the end of stream
    /// counts as one byte.
    acknowledged_length: Option<u64>,
    /// Whether the sender's flow has ended with a reset. After both FINs, TCP can no longer say so.
    /// In a query: whether its shop's application has reset, and the remaining bytes still follow.
    is_reset: bool,
    /// In a query: the connector from which the recipient has last sent a message.
    pub(in crate::edge) expected_connector: Option<GatewayId>,
}

/// A connection whose stream is gone, and which still answers.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::edge) struct ClosedTransit {
    pub(super) end: TransitEnd,
    /// Otherwise its shop has acknowledged everything.
    pub(super) is_reset: bool,
}

/// The queries of one transit stream.
pub(super) struct Transit {
    pub(super) end: TransitEnd,
    /// The highest answer.
    acknowledged_length: u64,
    /// When the present wait for a higher answer began.
    waiting_since: Option<Timestamp>,
    queried_at: Timestamp,
    /// For how long it has sent queries without an answer; `None` if the latest has one.
    silence: Option<Duration>,
    other_end: Location,
    /// Whether the application in this stream's shop has reset.
    is_aborted: bool,
    /// Whether a query has said that of the other shop, and this stream's flow has not been told.
    has_pending_abort: bool,
}

/// Where the other end of a connection is, by its latest message.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Location {
    Unknown,
    ThisWorker,
    Connector(GatewayId),
}

/// The transit streams of a worker.
#[derive(Default)]
pub(in crate::edge) struct TransitTable {
    /// `None` at a shop.
    pub(in crate::edge) roster: Option<Arc<Roster>>,
    /// The owner empties it after each call that serves streams.
    pub(in crate::edge) outgoing: Vec<TransitMessage>,
    /// A tuple has several while a stream outlasts its TCP connection.
    flows: FxHashMap<FlowTuple, Vec<FlowHandle>>,
    /// The closed connections, and when they expire.
    closed: BTreeMap<TransitEnd, (ClosedTransit, Timestamp)>,
    /// The same, oldest first. It can hold replaced entries.
    closed_order: VecDeque<(ClosedTransit, Timestamp)>,
}

impl TransitEnd {
    fn reverse(self) -> Self {
        let FlowTuple { source, destination } = self.tuple;
        Self { tuple: FlowTuple { source: destination, destination: source }, ..self }
    }

    fn is_same_connection(self, other: Self) -> bool {
        self.sequence_number.zip(other.sequence_number).is_none_or(|(own, other)| own == other)
    }
}

impl TransitMessage {
    fn new_query(sender: TransitEnd) -> Self {
        let recipient = sender.reverse();
        Self { recipient, acknowledged_length: None, is_reset: false, expected_connector: None }
    }

    fn new_answer(sender: TransitEnd, acknowledged_length: u64) -> Self {
        Self { acknowledged_length: Some(acknowledged_length), ..Self::new_query(sender) }
    }

    pub(in crate::edge) fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![MESSAGE_TAG];
        encode_record(self, &mut bytes);
        bytes
    }

    /// `None` for an IP packet.
    pub(in crate::edge) fn parse(bytes: &[u8]) -> Option<Self> {
        split_record(bytes.strip_prefix(&[MESSAGE_TAG])?).ok()?.0
    }
}

impl ClosedTransit {
    fn build_answer(self) -> TransitMessage {
        let length = if self.is_reset { 0 } else { u64::MAX };
        TransitMessage { is_reset: self.is_reset, ..TransitMessage::new_answer(self.end, length) }
    }
}

impl Transit {
    fn new(end: TransitEnd) -> Self {
        Self {
            end,
            acknowledged_length: 0,
            waiting_since: None,
            queried_at: Timestamp::ZERO,
            silence: None,
            other_end: Location::Unknown,
            is_aborted: false,
            has_pending_abort: false,
        }
    }

    /// The most bytes that the stream may confirm.
    pub(super) fn get_confirmation_limit(&self) -> u64 {
        self.acknowledged_length
    }

    /// Passes an application's reset between `flow` and the queries, ahead of its remaining bytes.
    pub(super) fn exchange_aborts(
        &mut self,
        edge: &mut impl Edge,
        now: Timestamp,
        flow: FlowHandle,
    ) {
        self.is_aborted = edge.forward_abort(flow);
        if std::mem::take(&mut self.has_pending_abort) {
            edge.abort_stream(now, flow, false);
        }
    }

    /// Queues a query if one is due for a stream that has `written` bytes. Returns false if the
    /// other end has been silent for [`CONTACT_TIMEOUT`].
    pub(super) fn send_query(
        &mut self,
        now: Timestamp,
        written: u64,
        table: &mut TransitTable,
    ) -> bool {
        if self.acknowledged_length >= written {
            return true;
        }
        let waiting_time = now - *self.waiting_since.get_or_insert(now);
        if now - self.queried_at >= (waiting_time / 8).clamp(QUERY_INTERVALS[0], QUERY_INTERVALS[1])
        {
            let interval =
                (now - std::mem::replace(&mut self.queried_at, now)).min(QUERY_INTERVALS[1]);
            self.silence = Some(self.silence.map_or(Duration::ZERO, |it| it + interval));
            table.outgoing.push(TransitMessage {
                is_reset: self.is_aborted,
                expected_connector: self.get_other_connector(),
                ..TransitMessage::new_query(self.end)
            });
        }
        self.silence < Some(CONTACT_TIMEOUT)
    }

    fn get_other_connector(&self) -> Option<GatewayId> {
        if let Location::Connector(id) = self.other_end { Some(id) } else { None }
    }

    fn handle_answer(&mut self, acknowledged_length: u64) {
        self.silence = None;
        if acknowledged_length > self.acknowledged_length {
            self.acknowledged_length = acknowledged_length;
            self.waiting_since = None;
        }
    }
}

impl TransitTable {
    /// Adds `flow` if both addresses of its `socket` belong to shops.
    pub(super) fn add_stream(
        &mut self,
        flow: FlowHandle,
        socket: &Socket,
        sequence_number: Option<u32>,
    ) -> Option<Box<Transit>> {
        let roster = self.roster.as_ref()?;
        let select_shop_address = |address: io::Result<_>| {
            let address = to_ip_address(&address.ok()?).ok()?;
            roster.find_by_address(address.ip()).map(|_| address)
        };
        let destination = select_shop_address(socket.peer_addr())?;
        let source = select_shop_address(socket.local_addr())?;
        _ = socket.set_tcp_keepalive(&KEEPALIVE);
        let end = TransitEnd { tuple: FlowTuple { source, destination }, sequence_number };
        Some(self.insert_stream(flow, end))
    }

    pub(super) fn insert_stream(&mut self, flow: FlowHandle, end: TransitEnd) -> Box<Transit> {
        self.flows.entry(end.tuple).or_default().push(flow);
        // The query and its answer tell both ends each other's location before any byte depends on it.
        self.outgoing.push(TransitMessage::new_query(end));
        Box::new(Transit::new(end))
    }

    /// Answers a query whose recipient this worker has lost, for example with its previous process.
    pub(in crate::edge) fn report_missing_end(&mut self, end: TransitEnd) {
        self.outgoing.push(ClosedTransit { end, is_reset: true }.build_answer());
    }

    pub(super) fn close_stream(&mut self, now: Timestamp, flow: FlowHandle, closed: ClosedTransit) {
        let end = closed.end;
        self.record_closed(now, closed);
        // This process can exit before the next query. Without a sequence number, the answer could
        // reach a later connection.
        if !closed.is_reset && end.sequence_number.is_some() {
            self.outgoing.push(closed.build_answer());
        }
        let flows = self.flows.entry(end.tuple).or_default();
        flows.retain(|other| *other != flow);
        if flows.is_empty() {
            self.flows.remove(&end.tuple);
        }
    }

    pub(in crate::edge) fn record_closed(&mut self, now: Timestamp, closed: ClosedTransit) {
        self.closed.insert(closed.end, (closed, now + CONTACT_TIMEOUT));
        self.closed_order.push_back((closed, now + CONTACT_TIMEOUT));
        if self.closed_order.len() > MAX_CLOSED_COUNT {
            self.remove_oldest_closed(Timestamp::MAX);
        }
    }

    /// The connection that `end` names, or else the latest that it can be.
    fn find_closed(&self, end: TransitEnd) -> Option<ClosedTransit> {
        let last = TransitEnd { sequence_number: end.sequence_number.or(Some(u32::MAX)), ..end };
        let entries = self.closed.range(end..=last).map(|(_, entry)| *entry);
        entries.max_by_key(|(_, expires_at)| *expires_at).map(|(closed, _)| closed)
    }

    pub(in crate::edge) fn list_closed(&self) -> Vec<ClosedTransit> {
        self.closed_order.iter().map(|(closed, _)| *closed).collect()
    }

    pub(in crate::edge) fn remove_expired(&mut self, now: Timestamp) {
        while self.remove_oldest_closed(now) {}
        self.flows.release_spare_capacity();
        self.closed_order.release_spare_capacity();
    }

    /// Returns whether the oldest closed connection had expired at `now`.
    fn remove_oldest_closed(&mut self, now: Timestamp) -> bool {
        let oldest = self.closed_order.pop_front_if(|(_, expires_at)| *expires_at <= now);
        let Some(entry @ (closed, _)) = oldest else { return false };
        if self.closed.get(&closed.end) == Some(&entry) {
            self.closed.remove(&closed.end);
        }
        true
    }
}

impl Stream {
    /// After the other end's FIN, TCP may be unable to report that its flow is gone.
    fn handle_transit_reset(&mut self) {
        if self.is_input_closed && self.state == State::Established {
            self.state = State::Failed { is_end_reliable: true };
        }
    }
}

impl Streams {
    /// Resets the streams that wait for an answer from a connector that `has_exited`.
    pub(in crate::edge) fn reset_orphaned_transits(
        &mut self,
        has_exited: impl Fn(GatewayId) -> bool,
    ) {
        for flow in self.transits.flows.values().flatten() {
            let stream = &mut self.streams[self.indexes[flow]];
            let waiting =
                stream.transit.as_ref().filter(|it| it.acknowledged_length < stream.written);
            // A waiting stream has a timer, which gives it a turn.
            if waiting.and_then(|it| it.get_other_connector()).is_some_and(&has_exited) {
                stream.handle_transit_reset();
            }
        }
    }

    /// Takes `message` and returns true, if its recipient is in this worker. `get_acknowledged_length`
    /// gives what the shop of a flow has acknowledged.
    pub(in crate::edge) fn handle_transit_message(
        &mut self,
        message: TransitMessage,
        sender: Option<GatewayId>,
        get_acknowledged_length: impl FnOnce(FlowHandle) -> Option<u64>,
    ) -> bool {
        let TransitMessage { recipient, acknowledged_length, is_reset, .. } = message;
        let closed = self.transits.find_closed(recipient);
        let is_closed = recipient.sequence_number.is_some() && closed.is_some();
        let flows = self.transits.flows.get(&recipient.tuple).into_iter().flatten();
        let ends = flows.filter_map(|flow| {
            Some((*flow, self.streams[self.indexes[flow]].transit.as_ref()?.end))
        });
        // An end without a sequence number matches any connection, so an exact match goes first.
        let flow = ends
            .filter(|(_, end)| {
                *end == recipient || (!is_closed && end.is_same_connection(recipient))
            })
            .min_by_key(|(_, end)| *end != recipient)
            .map(|(flow, _)| flow);
        if let Some(transit) = flow.and_then(|it| self.streams[self.indexes[&it]].transit.as_mut())
        {
            transit.end.sequence_number = transit.end.sequence_number.or(recipient.sequence_number);
            transit.other_end = sender.map_or(Location::ThisWorker, Location::Connector);
            transit.has_pending_abort |= is_reset && acknowledged_length.is_none();
        }
        let answer = match (flow, closed, acknowledged_length) {
            (Some(flow), _, Some(length)) => {
                let stream = &mut self.streams[self.indexes[&flow]];
                stream.transit.iter_mut().for_each(|transit| transit.handle_answer(length));
                if is_reset {
                    stream.handle_transit_reset();
                }
                self.schedule_flow(flow);
                return true;
            }
            (Some(flow), _, None) => {
                if is_reset {
                    self.schedule_flow(flow);
                }
                TransitMessage::new_answer(recipient, get_acknowledged_length(flow).unwrap_or(0))
            }
            (None, Some(closed), None) => ClosedTransit { end: recipient, ..closed }.build_answer(),
            (None, Some(_), Some(_)) if is_closed => return true,
            (None, ..) => return false,
        };
        self.transits.outgoing.push(answer);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_end(sequence_number: u32) -> TransitEnd {
        let (source, destination) = (([10, 1, 0, 1], 1).into(), ([10, 2, 0, 1], 2).into());
        TransitEnd {
            tuple: FlowTuple { source, destination },
            sequence_number: Some(sequence_number),
        }
    }

    #[test]
    fn each_closed_connection_of_a_tuple_keeps_its_answer() {
        let poll = mio::Poll::new().unwrap();
        let mut streams = Streams::new(poll.registry().try_clone().unwrap());
        for (sequence_number, is_reset) in [(7, false), (8, true)] {
            let closed = ClosedTransit { end: build_end(sequence_number), is_reset };
            streams.transits.record_closed(Timestamp::ZERO, closed);
        }
        let answers = [7, 8, 9].map(|sequence_number| {
            let query = TransitMessage::new_query(build_end(sequence_number).reverse());
            streams.handle_transit_message(query, None, |_| None);
            streams.transits.outgoing.pop().map(|it| (it.acknowledged_length, it.is_reset))
        });
        assert_eq!(answers, [Some((Some(u64::MAX), false)), Some((Some(0), true)), None]);
    }

    #[test]
    fn finished_end_answers_without_a_query() {
        let (mut table, end) = (TransitTable::default(), build_end(7));
        table.close_stream(Timestamp::ZERO, FlowHandle(1), ClosedTransit { end, is_reset: false });
        assert_eq!(table.outgoing, [TransitMessage::new_answer(end, u64::MAX)]);
    }
}
