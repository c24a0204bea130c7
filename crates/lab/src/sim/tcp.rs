//! The endpoints of routed connections: a small TCP with Cubic, ECN and selective acknowledgements.
//!
//! Rate-adaptive UDP is the same protocol inside datagrams, which behaves like HTTP/3. Every segment is
//! acknowledged at once, and all initial sequence numbers are 0.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use etherparse::{
    IpEcn, IpHeaders, IpNumber, Ipv4Header, Ipv4Slice, PacketBuilder, TcpHeader, TcpOptionElement,
    TcpSlice, UdpHeader,
};
use nestgate_wire::{FlowTuple, Timestamp, Transport};

use super::socket::{INBOUND_BYTES, Stream};
use crate::link::{Cubic, Feedback};

/// With all headers, a packet fits the TUN device's MTU.
const MAX_SEGMENT_BYTES: u64 = 1340;
/// Linux's retransmission timeouts: that of a SYN, and what the others add to the RTT at least.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// A connection is reset after this many consecutive timeouts, which take over 100 s.
const MAX_TIMEOUT_COUNT: u32 = 9;
/// The window scale (RFC 7323) of all connections.
const WINDOW_SHIFT: u32 = 3;

/// A parsed packet of a connection.
pub(super) struct Segment<'a> {
    pub(super) tuple: FlowTuple,
    pub(super) transport: Transport,
    pub(super) tcp: TcpSlice<'a>,
    is_marked: bool,
}

impl<'a> Segment<'a> {
    pub(super) fn parse(packet: &'a [u8]) -> Option<Self> {
        let ip = Ipv4Slice::from_slice(packet).ok()?;
        let (transport, bytes) = match ip.payload_ip_number() {
            IpNumber::TCP => (Transport::Tcp, ip.payload().payload),
            IpNumber::UDP => (Transport::Udp, ip.payload().payload.get(UdpHeader::LEN..)?),
            _ => return None,
        };
        let (header, tcp) = (ip.header(), TcpSlice::from_slice(bytes).ok()?);
        let source = (header.source(), tcp.source_port()).into();
        let destination = (header.destination(), tcp.destination_port()).into();
        let is_marked = header.ecn() == IpEcn::CongestionExperienced;
        Some(Self { tuple: FlowTuple { source, destination }, transport, tcp, is_marked })
    }

    /// The answer of a host that has no such connection.
    pub(super) fn build_reset(&self) -> Option<Vec<u8>> {
        let tuple = nestgate_flow::reverse_tuple(self.tuple);
        let header = TcpHeader { rst: true, ..TcpHeader::default() };
        (!self.tcp.rst()).then(|| build_packet(tuple, self.transport, header, &[]))
    }
}

/// Sequence numbers `start..end` that have been sent and not acknowledged.
struct SentSegment {
    start: u64,
    end: u64,
    sent_at: Timestamp,
    is_retransmitted: bool,
    is_lost: bool,
}

/// One end of a connection. Its [`Stream`] has the buffers. The SYN has the sequence number 0.
pub(super) struct Connection {
    /// The addresses of the packets that this end sends.
    pub(super) tuple: FlowTuple,
    transport: Transport,
    cubic: Cubic,
    /// In the order of their sequence numbers.
    sent: VecDeque<SentSegment>,
    /// The lowest sequence numbers that are unacknowledged, unsent, and beyond the peer's window.
    acknowledged: u64,
    next_sequence: u64,
    window_end: u64,
    /// The smoothed RTT.
    rtt: Option<Duration>,
    timeout_count: u32,
    pub(super) timeout: Timestamp,
    /// The next sequence number in order, and the later segments with their FIN flags.
    expected: u64,
    reordered: BTreeMap<u64, (Vec<u8>, bool)>,
    advertised_window: usize,
}

impl Connection {
    pub(super) fn new(tuple: FlowTuple, transport: Transport) -> Self {
        Self {
            tuple,
            transport,
            cubic: Cubic::new(),
            sent: VecDeque::new(),
            acknowledged: 0,
            next_sequence: 0,
            window_end: 0,
            rtt: None,
            timeout_count: 0,
            timeout: Timestamp::MAX,
            expected: 0,
            reordered: BTreeMap::new(),
            advertised_window: INBOUND_BYTES,
        }
    }

    /// Whether the peer has acknowledged the SYN.
    pub(super) fn is_established(&self) -> bool {
        self.acknowledged > 0
    }

    /// Whether both directions have ended.
    pub(super) fn is_finished(&self, stream: &Stream) -> bool {
        stream.is_finish_forwarded
            && self.acknowledged == self.next_sequence
            && stream.is_inbound_finished
    }

    /// Takes a `segment` of the peer, and appends its acknowledgement to `output`.
    pub(super) fn handle_segment(
        &mut self,
        now: Timestamp,
        stream: &mut Stream,
        segment: &Segment<'_>,
        output: &mut Vec<Vec<u8>>,
    ) {
        let tcp = &segment.tcp;
        if tcp.rst() {
            stream.is_reset = true;
            return;
        }
        if tcp.ack() {
            self.handle_acknowledgement(now, stream, tcp);
        }
        let start = expand_sequence(tcp.sequence_number(), self.expected);
        let end = start + tcp.payload().len() as u64 + u64::from(tcp.syn() || tcp.fin());
        if start == end {
            return;
        }
        let is_accepted =
            start + tcp.payload().len() as u64 <= self.expected + get_window(stream) as u64;
        if tcp.syn() {
            self.expected = self.expected.max(1);
        } else if is_accepted && start >= self.expected {
            self.reordered.insert(start, (tcp.payload().to_vec(), tcp.fin()));
        }
        while let Some((payload, is_fin)) = self.reordered.remove(&self.expected) {
            self.expected += payload.len() as u64 + u64::from(is_fin);
            stream.inbound.extend(payload);
            stream.is_inbound_finished |= is_fin;
        }
        // The SYN-ACK answers a SYN.
        if self.is_established() {
            let mut header = TcpHeader {
                ece: segment.is_marked,
                ..self.build_header(stream, self.next_sequence)
            };
            let block =
                TcpOptionElement::SelectiveAcknowledgement((start as u32, end as u32), [None; 3]);
            header.set_options(&[block][..usize::from(is_accepted)]).expect("one option fits");
            output.push(build_packet(self.tuple, self.transport, header, &[]));
        }
    }

    /// Appends to `output` the packets that are due at `now`.
    pub(super) fn send_segments(
        &mut self,
        now: Timestamp,
        stream: &mut Stream,
        output: &mut Vec<Vec<u8>>,
    ) {
        if now >= self.timeout {
            self.timeout_count += 1;
            if self.timeout_count > MAX_TIMEOUT_COUNT {
                stream.is_reset = true;
                return;
            }
            // The oldest segment leaves whatever the window is. Its acknowledgement shows the other losses.
            self.timeout = Timestamp::MAX;
            if let Some(oldest) = self.sent.front_mut() {
                if !oldest.is_lost {
                    self.cubic.handle_feedback(now, Feedback::Lost { sent_at: oldest.sent_at });
                }
                self.cubic.add_packet();
                output.push(self.send_segment(now, stream, 0));
            }
        }
        self.cubic.limit_window((INBOUND_BYTES as u64 / MAX_SEGMENT_BYTES) as f64);
        while let Some(index) = self.sent.iter().position(|it| it.is_lost)
            && self.cubic.reserve_packet()
        {
            output.push(self.send_segment(now, stream, index));
        }
        while let Some(end) = self.find_next_end(stream)
            && self.cubic.reserve_packet()
        {
            let start = std::mem::replace(&mut self.next_sequence, end);
            stream.is_finish_forwarded = end > self.get_data_end(stream);
            self.sent.push_back(SentSegment {
                start,
                end,
                sent_at: now,
                is_retransmitted: false,
                is_lost: false,
            });
            output.push(self.send_segment(now, stream, self.sent.len() - 1));
        }
        if self.advertised_window < INBOUND_BYTES / 2 && get_window(stream) >= INBOUND_BYTES * 3 / 4
        {
            let header = self.build_header(stream, self.next_sequence);
            output.push(build_packet(self.tuple, self.transport, header, &[]));
        }
    }

    fn handle_acknowledgement(&mut self, now: Timestamp, stream: &mut Stream, tcp: &TcpSlice<'_>) {
        let acknowledged = expand_sequence(tcp.acknowledgment_number(), self.acknowledged);
        if !(self.acknowledged..=self.next_sequence).contains(&acknowledged) {
            return;
        }
        let selected = tcp.options_iterator().find_map(|option| match option {
            Ok(TcpOptionElement::SelectiveAcknowledgement((start, _), _)) => Some(start),
            _ => None,
        });
        let byte_count =
            acknowledged.min(self.get_data_end(stream)).saturating_sub(self.acknowledged.max(1));
        stream.outbound.drain(..byte_count as usize);
        (self.acknowledged, self.timeout_count) = (acknowledged, 0);
        self.window_end = acknowledged + (u64::from(tcp.window_size()) << WINDOW_SHIFT);
        let mut newest_sent_at = None;
        self.sent.retain(|segment| {
            let SentSegment { start, end, sent_at, is_retransmitted, is_lost } = *segment;
            if end > acknowledged && selected != Some(start as u32) {
                return true;
            }
            if !is_lost {
                let feedback = if tcp.ece() {
                    Feedback::Lost { sent_at }
                } else {
                    Feedback::Acknowledged { sent_at }
                };
                self.cubic.handle_feedback(now, feedback);
            }
            if !is_retransmitted {
                self.rtt =
                    Some(self.rtt.map_or(now - sent_at, |rtt| (rtt * 7 + (now - sent_at)) / 8));
            }
            // So early an acknowledgement belongs to the first transmission.
            if !is_retransmitted || self.rtt.is_none_or(|rtt| now - sent_at >= rtt / 2) {
                newest_sent_at = newest_sent_at.max(Some(sent_at));
            }
            self.timeout = Timestamp::MAX;
            false
        });
        // A segment is lost if one that left a quarter of the RTT later has arrived (RFC 8985).
        let lost_before = newest_sent_at.unwrap_or_default() - self.rtt.unwrap_or_default() / 4;
        for segment in self.sent.iter_mut().filter(|it| !it.is_lost && it.sent_at < lost_before) {
            segment.is_lost = true;
            self.cubic.handle_feedback(now, Feedback::Lost { sent_at: segment.sent_at });
        }
        if !self.sent.is_empty() {
            self.start_timer(now);
        }
    }

    /// The sequence number after the last byte that the application has written.
    fn get_data_end(&self, stream: &Stream) -> u64 {
        let is_fin_acknowledged =
            stream.is_finish_forwarded && self.acknowledged == self.next_sequence;
        self.acknowledged.max(1) - u64::from(is_fin_acknowledged) + stream.outbound.len() as u64
    }

    /// The end of the next new segment, if there is one. A single one can exceed the window, to probe it.
    fn find_next_end(&self, stream: &Stream) -> Option<u64> {
        let (start, data_end) = (self.next_sequence, self.get_data_end(stream));
        if !self.is_established() || stream.is_finish_forwarded {
            return (start == 0).then_some(1);
        }
        let has_fin = stream.is_outbound_finished && start == data_end;
        let end = (start + MAX_SEGMENT_BYTES).min(data_end) + u64::from(has_fin);
        (start < end && (end <= self.window_end || self.sent.is_empty())).then_some(end)
    }

    fn send_segment(&mut self, now: Timestamp, stream: &Stream, index: usize) -> Vec<u8> {
        let segment = &mut self.sent[index];
        segment.is_retransmitted |= std::mem::replace(&mut segment.sent_at, now) != now;
        segment.is_lost = false;
        let (start, end, data_end) = (segment.start, segment.end, self.get_data_end(stream));
        let header =
            TcpHeader { syn: start == 0, fin: end > data_end, ..self.build_header(stream, start) };
        let get_offset =
            |sequence: u64| (sequence.clamp(1, data_end) - self.acknowledged.max(1)) as usize;
        let payload =
            Vec::from_iter(stream.outbound.range(get_offset(start)..get_offset(end)).copied());
        self.start_timer(now);
        build_packet(self.tuple, self.transport, header, &payload)
    }

    /// Does nothing if the retransmission timer runs.
    fn start_timer(&mut self, now: Timestamp) {
        if self.timeout == Timestamp::MAX {
            let timeout = self.rtt.map_or(INITIAL_TIMEOUT, |rtt| rtt + rtt.max(MIN_TIMEOUT_MARGIN));
            self.timeout = now + timeout * (1 << self.timeout_count);
        }
    }

    fn build_header(&mut self, stream: &Stream, sequence: u64) -> TcpHeader {
        self.advertised_window = get_window(stream);
        TcpHeader {
            sequence_number: sequence as u32,
            acknowledgment_number: self.expected as u32,
            ack: self.expected > 0,
            window_size: (self.advertised_window >> WINDOW_SHIFT) as u16,
            ..TcpHeader::default()
        }
    }
}

fn get_window(stream: &Stream) -> usize {
    INBOUND_BYTES - stream.inbound.len()
}

/// The sequence number with the low bits `sequence` that is nearest to `reference`.
fn expand_sequence(sequence: u32, reference: u64) -> u64 {
    reference.saturating_add_signed((sequence.wrapping_sub(reference as u32) as i32).into())
}

fn build_packet(
    tuple: FlowTuple,
    transport: Transport,
    header: TcpHeader,
    payload: &[u8],
) -> Vec<u8> {
    let (SocketAddr::V4(source), SocketAddr::V4(destination)) = (tuple.source, tuple.destination)
    else {
        unreachable!("the simulator has only IPv4");
    };
    let ip = Ipv4Header {
        source: source.ip().octets(),
        destination: destination.ip().octets(),
        ecn: if payload.is_empty() { IpEcn::NotEct } else { IpEcn::Ect0 },
        time_to_live: 64,
        ..Ipv4Header::default()
    };
    let header =
        TcpHeader { source_port: source.port(), destination_port: destination.port(), ..header };
    let (builder, mut packet) =
        (PacketBuilder::ip(IpHeaders::Ipv4(ip, Default::default())), Vec::new());
    let result = match transport {
        Transport::Tcp => builder.tcp_header(header).write(&mut packet, payload),
        Transport::Udp => {
            let datagram = [&header.to_bytes(), payload].concat();
            builder.udp(source.port(), destination.port()).write(&mut packet, &datagram)
        }
    };
    result.expect("a segment is far below the largest IP packet");
    packet
}
