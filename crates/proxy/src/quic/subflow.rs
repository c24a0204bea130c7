//! One QUIC connection on one path, and the chunks that it has in flight.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nestgate_wire::Timestamp;

use crate::chunk::{ChunkParser, StreamItem};
use crate::error::ProtocolError;
use crate::flow::reassembler::Reassembler;
use crate::flow_descriptor::FlowId;
use crate::message::{Progress, SubflowReceipt};
use crate::quic::connection::{
    ConnectionKind, ConnectionSettings, LONG_HEADER_BIT, QuicConnection,
};
use crate::quic::direct::DirectChannel;
use crate::quic::handshake_repeater::{HandshakeRepeater, ResponseRepeater};
use crate::quic::recovery::{LengthLimit, ProbeTimer, ReceivedPackets};
use crate::quic::segment::SEGMENT_MARKER;
use crate::quic::segmented_packet::SegmentedPacket;

/// The most out-of-order pieces of a subflow's stream: 128 MB in full packets.
const MAX_PIECES: usize = 100_000;
/// During a call, timers wait up to this long for the next voice packet, whose outer packet takes the ACK.
const VOICE_TIMER_SLACK: Duration = Duration::from_millis(22);
/// No data depends on the timers of a confirmed elastic connection, so they run this much later. So
/// do those on a reliable path, whose transport repairs a loss in that time.
const ELASTIC_TIMER_SLACK: Duration = Duration::from_millis(400);
/// Between its timers, a connection is asked for an ACK once in this many received packets.
const POLL_PACKET_COUNT: u8 = 32;
/// A 1-RTT packet longer than this holds more than ACKs and other control frames.
const MAX_CONTROL_PACKET: usize = 100;
/// From this RTT, the 3 s of a failover leave no time to repeat a handshake or to dial a hub.
pub const LONG_RTT: Duration = Duration::from_millis(200);
/// On such a path, this many of a subflow's first transmissions cross two hubs: the handshake, and
/// the first payments.
const COPIED_TRANSMISSION_COUNT: u8 = 8;
/// A handshake that is younger than this many RTTs has not backed off.
const MAX_RESUMED_HANDSHAKE_RTTS: u32 = 3;

/// Whether an inner packet looks like a client's QUIC Initial (RFC 9000, section 17.2.2).
pub fn is_handshake_start(packet: &[u8]) -> bool {
    is_quic_initial(packet) && packet.last() != Some(&SEGMENT_MARKER)
}

/// Ignores the last byte, which is part of the authentication tag once the generation is removed.
fn is_quic_initial(packet: &[u8]) -> bool {
    packet.len() >= 1200 && packet[0] & 0xb0 == 0x80
}

/// What a subflow received.
pub(crate) enum Incoming {
    Stream(StreamItem),
    Datagram(Bytes),
    /// A packet with about this many stream bytes, none of them new.
    Duplicate(usize),
}

/// A chunk that the peer has not confirmed receiving.
pub(crate) struct SentChunk {
    pub(crate) flow: FlowId,
    pub(crate) range: Range<u64>,
    /// On a priority subflow, where the chunk ends in the stream. On an elastic one, the number of
    /// its packet plus one.
    pub(crate) position: u64,
    pub(crate) sent_at: Timestamp,
}

/// The first report since the last one that confirmed a chunk.
#[derive(Clone, Copy)]
pub(crate) struct StallStart {
    /// The peer's clock in that report.
    pub(crate) reported_at: Timestamp,
    /// When this end read it, plus the length of this end's later pauses.
    pub(crate) read_at: Timestamp,
}

/// Every turn of the scheduler reads the fields up to `sent_chunks`, so they share a cache line.
#[repr(C, align(64))]
pub(crate) struct Subflow {
    /// Distinguishes this connection from earlier ones with the same path and kind.
    pub(crate) generation: u8,
    kind: ConnectionKind,
    /// Whether the connection may have packets to send.
    needs_poll: bool,
    /// Whether the connection is open, has a stream to write to and knows `peer_instance`.
    is_usable: bool,
    /// Whether a receipt has shown that the peer can use this connection too.
    is_confirmed: bool,
    /// See [`PathSignal::is_reliable`](nestgate_wire::PathSignal::is_reliable).
    pub(crate) is_path_reliable: bool,
    /// Whether the path has recently lost packets.
    pub(crate) is_path_lossy: bool,
    /// Whether the peer accepts direct packets on an elastic subflow, which 0.2.1 does not.
    pub(crate) may_send_direct_video: bool,
    /// The packets received, modulo 256.
    received_count: u8,
    /// What remains of [`COPIED_TRANSMISSION_COUNT`].
    remaining_copy_count: u8,
    timeout: Timestamp,
    datagram_sent_at: Timestamp,
    /// Present once a priority subflow is usable, or an elastic one has had a direct packet.
    direct: Option<Box<DirectChannel>>,
    pub(crate) sent_chunks: VecDeque<SentChunk>,
    /// When a packet was first sent after the latest one received.
    pub(crate) unanswered_since: Option<Timestamp>,
    /// The peer's session instance. Nothing is sent or accepted before it is known.
    peer_instance: Option<u64>,
    connection: QuicConnection,
    pub(crate) elastic: ElasticState,
    pub(crate) created_at: Timestamp,
    pub(crate) stalled_since: Option<StallStart>,
    local_instance: u64,
    /// At the shop: whether the next transmission has a report, which attaches the session to the hub
    /// that relays it.
    has_queued_report: bool,
    /// At the shop, on a long path: until when a handshake is continued instead of replaced.
    resumable_until: Timestamp,
    /// At the shop, until the connector confirms the handshake.
    handshake_repeater: Option<Box<HandshakeRepeater>>,
    /// At the connector, during the handshake.
    response_repeater: Option<Box<ResponseRepeater>>,
    reassembler: Reassembler,
    parser: ChunkParser,
}

/// What only an elastic subflow uses.
#[derive(Default)]
pub(crate) struct ElasticState {
    pub(crate) probe_timer: ProbeTimer,
    pub(crate) length_limit: LengthLimit,
    /// The number of the next packet of chunks.
    pub(crate) next_number: u64,
    /// The latest packet, while the pacer holds back some of its segments.
    pub(crate) unsent: Option<SegmentedPacket>,
    pub(crate) received: ReceivedPackets,
}

/// What is needed to create a subflow.
pub(crate) struct SubflowSettings<'a> {
    pub(crate) connection: ConnectionSettings<'a>,
    pub(crate) local_instance: u64,
    pub(crate) generation: u8,
    /// Whether the path's base RTT is at least [`LONG_RTT`].
    pub(crate) has_long_rtt: bool,
}

impl Subflow {
    /// The bytes that most packets read.
    pub(crate) const HOT_BYTES: usize = std::mem::offset_of!(Self, stalled_since);

    /// Starts the shop's end.
    pub(crate) fn connect(now: Timestamp, settings: &SubflowSettings<'_>) -> Option<Self> {
        let mut subflow =
            Self::new(now, settings, QuicConnection::connect(now, &settings.connection)?);
        let rtt = settings.connection.rtt;
        subflow.handshake_repeater = Some(Box::new(HandshakeRepeater::new(now, rtt)));
        if settings.has_long_rtt {
            subflow.remaining_copy_count = COPIED_TRANSMISSION_COUNT;
            subflow.resumable_until = now + MAX_RESUMED_HANDSHAKE_RTTS * rtt;
        }
        Some(subflow)
    }

    /// Starts the connector's end, if `packet` is a valid QUIC Initial.
    pub(crate) fn accept(
        now: Timestamp,
        settings: &SubflowSettings<'_>,
        packet: &[u8],
    ) -> Option<Self> {
        let connection = is_quic_initial(packet)
            .then(|| QuicConnection::accept(now, &settings.connection, packet))??;
        let mut subflow = Self::new(now, settings, connection);
        subflow.response_repeater = Some(Box::default());
        subflow.remaining_copy_count = COPIED_TRANSMISSION_COUNT;
        Some(subflow)
    }

    fn new(now: Timestamp, settings: &SubflowSettings<'_>, connection: QuicConnection) -> Self {
        let mut subflow = Self {
            generation: settings.generation,
            kind: settings.connection.kind,
            needs_poll: true,
            is_usable: false,
            is_confirmed: false,
            is_path_reliable: false,
            is_path_lossy: true,
            may_send_direct_video: false,
            received_count: 0,
            timeout: Timestamp::MAX,
            datagram_sent_at: Timestamp::ZERO,
            direct: None,
            sent_chunks: VecDeque::new(),
            unanswered_since: None,
            peer_instance: None,
            elastic: ElasticState::default(),
            created_at: now,
            stalled_since: None,
            local_instance: settings.local_instance,
            remaining_copy_count: 0,
            has_queued_report: false,
            resumable_until: Timestamp::ZERO,
            handshake_repeater: None,
            response_repeater: None,
            reassembler: Reassembler::default(),
            parser: ChunkParser::default(),
            connection,
        };
        subflow.open_stream();
        subflow
    }

    /// Call it some time before a QUIC packet is sealed or opened.
    pub(crate) fn prefetch_connection(&self) {
        self.connection.prefetch_state();
    }

    /// Call it some time before a direct packet is opened.
    pub(crate) fn prefetch_receive_key(&self) {
        self.direct.iter().for_each(|direct| direct.prefetch_receive_key());
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.connection.is_closed()
    }

    /// At the shop: whether the connector has completed the handshake too.
    pub(crate) fn is_handshake_confirmed(&self) -> bool {
        self.connection.is_handshake_confirmed()
    }

    /// Whether the packets of the next transmission may also cross a second hub.
    pub(crate) fn is_copied(&self) -> bool {
        self.remaining_copy_count > 0 && !self.has_queued_report
    }

    /// At the shop: whether the Finished is about to leave through two hubs, so that no report may
    /// share its datagram.
    pub(crate) fn has_unsent_finished(&self) -> bool {
        let repeater = self.handshake_repeater.as_ref();
        self.is_copied() && self.needs_poll && repeater.is_some_and(|it| !it.has_finished())
    }

    /// At the shop: sends the unanswered packet of a young handshake on a long path again. Returns
    /// whether there is one.
    pub(crate) fn repeat_handshake(&mut self, now: Timestamp) -> bool {
        let is_resumable = now < self.resumable_until;
        let Some(repeater) = self.handshake_repeater.as_mut().filter(|_| is_resumable) else {
            return false;
        };
        repeater.request_copy();
        self.needs_poll = true;
        true
    }

    /// Sends the instance again on a new stream, unless that has happened, because QUIC would first
    /// wait for an ACK. Returns the chunks that this withdraws.
    pub(crate) fn repeat_instance(&mut self) -> VecDeque<SentChunk> {
        if self.connection.get_send_stream_index() != Some(0) {
            return VecDeque::new();
        }
        if self.kind == ConnectionKind::Elastic {
            self.connection.reset_stream();
            self.open_stream();
        }
        self.withdraw_chunks()
    }

    /// Counts this end's QUIC packets, and the peer's direct packets, whose loss only this end sees.
    pub(crate) fn count_sent_and_lost_packets(&self) -> [u64; 2] {
        let [sent_count, lost_count] = self.connection.count_sent_and_lost_packets();
        let direct = self.direct.as_ref().map_or([0; 2], |it| it.count_expected_and_lost_packets());
        [sent_count + direct[0], lost_count + direct[1]]
    }

    pub(crate) fn is_usable(&self) -> bool {
        self.is_usable
    }

    /// Whether a receipt has shown that the peer can use this connection too.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Whether no data depends on the packets that QUIC sends by itself, such as ACKs.
    pub(crate) fn has_deferrable_control(&self) -> bool {
        self.kind == ConnectionKind::Elastic && self.is_confirmed
    }

    pub(crate) fn get_peer_instance(&self) -> Option<u64> {
        self.peer_instance
    }

    pub(crate) fn set_peer_instance(&mut self, instance: u64) {
        self.peer_instance = Some(instance);
        if self.kind == ConnectionKind::Priority {
            self.open_direct_channel();
        }
        self.update_usability();
    }

    fn open_direct_channel(&mut self) {
        if self.direct.is_none() && self.peer_instance.is_some() {
            self.direct =
                self.connection.export_direct_keys().map(DirectChannel::new).map(Box::new);
        }
    }

    /// Takes a QUIC packet, and appends what it held to `incoming`.
    pub(crate) fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: BytesMut,
        incoming: &mut Vec<Incoming>,
    ) -> Result<(), ProtocolError> {
        let is_short_header = packet.first().is_some_and(|first| first & LONG_HEADER_BIT == 0);
        let length = packet.len();
        if let Some(repeater) = self.response_repeater.as_mut().filter(|_| is_quic_initial(&packet))
        {
            self.needs_poll |= repeater.record_initial(now);
        }
        if !self.connection.handle_packet(now, packet) {
            return Ok(());
        }
        self.received_count = self.received_count.wrapping_add(1);
        // With chunks in flight, an ACK can show a loss that QUIC must repair at once.
        let can_wait = self.kind == ConnectionKind::Elastic || self.sent_chunks.is_empty();
        if can_wait
            && self.is_confirmed
            && is_short_header
            && !self.received_count.is_multiple_of(POLL_PACKET_COUNT)
        {
            self.timeout = self.timeout.min(now);
        } else {
            self.needs_poll = true;
        }
        self.unanswered_since = None;
        if self.handshake_repeater.is_some()
            && self.is_handshake_confirmed()
            && self.handshake_repeater.take().is_some_and(|repeater| repeater.has_sent_copy())
        {
            // The ACK shows which data was lost with the Finished, before the backed-off probe.
            self.send_ping();
        }
        if self.connection.is_handshaking() {
            return Ok(());
        }
        self.response_repeater = None;
        self.open_stream();
        let mut has_new_data = self.connection.take_stream_event() && self.read_stream(incoming)?;
        while let Some(datagram) = self.connection.poll_datagram() {
            incoming.push(Incoming::Datagram(datagram));
            has_new_data = true;
        }
        if !has_new_data && is_short_header && length > MAX_CONTROL_PACKET {
            incoming.push(Incoming::Duplicate(self.get_stream_capacity(length)));
        }
        Ok(())
    }

    /// The most stream bytes in one packet of `packet_size` bytes.
    pub(crate) fn get_stream_capacity(&self, packet_size: usize) -> usize {
        self.connection.get_stream_capacity(packet_size)
    }

    pub(crate) fn get_written_length(&self) -> u64 {
        self.connection.get_written_length()
    }

    /// Writes whole chunks. Returns `false` if QUIC did not take them all; the chunks in flight
    /// must then be withdrawn.
    pub(crate) fn write_stream(&mut self, now: Timestamp, chunks: Vec<u8>) -> bool {
        self.needs_poll = true;
        self.unanswered_since.get_or_insert(now);
        self.connection.write_stream(chunks.into())
    }

    pub(crate) fn send_datagram(&mut self, now: Timestamp, mut frame: Bytes, is_realtime: bool) {
        if is_realtime {
            self.datagram_sent_at = now;
            if self.may_send_direct_video && self.is_confirmed {
                self.open_direct_channel();
            }
            let Err(refused) = self.send_direct(now, frame) else { return };
            frame = refused;
            self.prefetch_connection();
        }
        self.needs_poll = true;
        self.unanswered_since.get_or_insert(now);
        self.connection.send_datagram(now, frame);
    }

    pub(crate) fn send_report(&mut self, now: Timestamp, frame: Bytes) {
        self.has_queued_report = self.remaining_copy_count > 0 && self.connection.is_client();
        // Every packet of the peer answers it, and the peer reports on the call's datagrams.
        self.unanswered_since.get_or_insert(now);
        let is_direct = self.is_report_direct(now);
        if let Err(frame) = if is_direct { self.send_direct(now, frame) } else { Err(frame) } {
            self.send_datagram(now, frame, false);
        }
    }

    /// Seals a real-time frame in a direct packet in `buffer`, unless other packets must precede or
    /// accompany it. Returns whether it did.
    pub(crate) fn seal_direct_packet(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
        write_frame: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let is_steady = self.is_confirmed
            && !self.needs_poll
            && now < self.get_ack_time()
            && self.remaining_copy_count == 0
            && !self.needs_quic_packets(now);
        let Some(direct) = self.direct.as_mut().filter(|it| is_steady && it.can_seal()) else {
            return false;
        };
        direct.seal_packet(buffer, write_frame);
        buffer.push(self.generation);
        self.datagram_sent_at = now;
        true
    }

    /// Returns the frame of a direct packet that is authentic and new, and whether it follows a gap.
    pub(crate) fn open_direct_packet(&mut self, packet: BytesMut) -> Option<(Bytes, bool)> {
        self.open_direct_channel();
        let direct = self.direct.as_mut()?;
        let missing_count = direct.get_missing_count();
        let frame = direct.open_packet(packet)?;
        self.unanswered_since = None;
        Some((frame, direct.get_missing_count() > missing_count))
    }

    /// Whether a report that leaves at `now` travels in a direct packet, so that it causes no ACK.
    pub(crate) fn is_report_direct(&self, now: Timestamp) -> bool {
        // The second interval covers the jitter of a busy host.
        now < self.datagram_sent_at + 2 * VOICE_TIMER_SLACK
            && self.direct.is_some()
            && !self.needs_quic_packets(now)
    }

    /// Whether datagrams must travel in QUIC packets. For voice, their ACKs show the loss of a payment
    /// sooner than the probe timer does. Only on a lossy path is its repair likely to be lost too.
    fn needs_quic_packets(&self, now: Timestamp) -> bool {
        if self.kind == ConnectionKind::Elastic {
            return !self.may_send_direct_video;
        }
        let payment = self.sent_chunks.iter().rfind(|chunk| chunk.flow != FlowId::CONTROL);
        payment.is_some_and(|chunk| self.is_path_lossy || now < chunk.sent_at + VOICE_TIMER_SLACK)
    }

    /// From when a direct packet takes what QUIC has to send with it.
    fn get_ack_time(&self) -> Timestamp {
        if self.kind == ConnectionKind::Elastic { self.poll_timeout() } else { self.timeout }
    }

    /// Returns `frame` if it must travel in a QUIC packet.
    fn send_direct(&mut self, now: Timestamp, frame: Bytes) -> Result<(), Bytes> {
        let (needs_quic, ack_at) = (self.needs_quic_packets(now), self.get_ack_time());
        let Some(direct) = self.direct.as_mut().filter(|_| !needs_quic) else {
            return Err(frame);
        };
        // An ACK that is due shares the outer packet.
        self.needs_poll |= now >= ack_at;
        direct.send_frame(frame)
    }

    /// Elicits an ACK, which ends the backoff of QUIC's probe timer.
    pub(crate) fn send_ping(&mut self) {
        self.connection.send_ping();
        self.needs_poll = true;
    }

    /// Discards a priority subflow's RTT estimate if it exceeds `limit`. One ACK from a peer that
    /// was paused inflates the estimate, and with it the timeouts of the next hundred packets.
    pub(crate) fn limit_rtt(&mut self, now: Timestamp, limit: Duration) {
        if self.kind == ConnectionKind::Priority
            && !self.is_path_reliable
            && self.connection.limit_rtt(now, limit)
        {
            self.send_ping();
        }
    }

    /// Stops sending the chunks in flight, and returns those that the peer may lack.
    pub(crate) fn withdraw_chunks(&mut self) -> VecDeque<SentChunk> {
        match self.kind {
            ConnectionKind::Priority => {
                self.connection.reset_stream();
                self.needs_poll = true;
                self.open_stream();
            }
            ConnectionKind::Elastic => self.elastic.unsent = None,
        }
        self.stalled_since = None;
        std::mem::take(&mut self.sent_chunks)
    }

    pub(crate) fn make_receipt(&mut self, now: Timestamp, index: usize) -> Option<SubflowReceipt> {
        let progress = match self.kind {
            ConnectionKind::Priority => Progress::Stream {
                index: self.connection.get_receive_stream_index().filter(|_| !self.is_closed())?,
                offset: self.reassembler.get_offset(),
            },
            ConnectionKind::Elastic => {
                Progress::Packets(self.is_usable.then(|| self.elastic.received.make_receipt(now))?)
            }
        };
        Some(SubflowReceipt { index: index as u8, generation: self.generation, progress })
    }

    /// Takes the peer's receipt for this connection, and passes the lost chunks to `handle_loss`.
    pub(crate) fn handle_receipt(
        &mut self,
        progress: &Progress,
        mut handle_loss: impl FnMut(SentChunk),
    ) {
        self.is_confirmed = true;
        let stream_index = self.connection.get_send_stream_index();
        let mut resolve_chunks = |(end, is_received): (u64, bool)| {
            let mut packet_length = 0;
            while let Some(chunk) = self.sent_chunks.pop_front_if(|chunk| chunk.position <= end) {
                packet_length += (chunk.range.end - chunk.range.start) as usize;
                if self.sent_chunks.front().is_none_or(|next| next.position != chunk.position) {
                    let length = std::mem::take(&mut packet_length);
                    self.elastic.length_limit.record_outcome(length, is_received);
                }
                if is_received {
                    self.stalled_since = None;
                } else {
                    handle_loss(chunk);
                }
            }
        };
        match *progress {
            Progress::Stream { index, offset } if stream_index == Some(index) => {
                resolve_chunks((offset, true))
            }
            Progress::Stream { .. } => {}
            Progress::Packets(ref receipt) => receipt.iter_runs().for_each(resolve_chunks),
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        if self.has_late_timers() {
            return self.timeout + ELASTIC_TIMER_SLACK;
        }
        let next_voice_at = self.datagram_sent_at + VOICE_TIMER_SLACK;
        next_voice_at.clamp(self.timeout, self.timeout + VOICE_TIMER_SLACK)
    }

    /// When to call [`transmit`](Self::transmit).
    pub(crate) fn get_transmit_time(&self) -> Timestamp {
        if self.needs_poll { Timestamp::ZERO } else { self.poll_timeout() }
    }

    /// Runs the timers that are due, and passes every packet to `emit`, each followed by the
    /// generation. `buffer` is scratch space, which `emit` may take.
    pub(crate) fn transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
        mut emit: impl FnMut(&mut Vec<u8>),
    ) {
        let (is_copied, mut has_output) = (self.is_copied(), false);
        let mut emit = |packet: &mut Vec<u8>| {
            has_output = true;
            emit(packet)
        };
        // The opening of a flow travels in a QUIC packet, and precedes its first datagram.
        self.poll_connection(now, buffer, &mut emit);
        if let Some(direct) = &mut self.direct {
            direct.emit_packets(buffer, |packet| {
                packet.push(self.generation);
                emit(packet);
            });
        }
        self.remaining_copy_count -= u8::from(is_copied && has_output);
        self.has_queued_report &= !has_output;
    }

    fn has_late_timers(&self) -> bool {
        self.is_confirmed && (self.kind == ConnectionKind::Elastic || self.is_path_reliable)
    }

    fn poll_connection(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
        mut emit: impl FnMut(&mut Vec<u8>),
    ) {
        let is_timer_due = now >= self.poll_timeout();
        if !std::mem::take(&mut self.needs_poll) && !is_timer_due {
            return;
        }
        if !self.has_late_timers() {
            self.connection.handle_timeout(now);
        } else if is_timer_due {
            // A loss timer can lower quinn's MTU, which discards a large queued datagram.
            self.emit_packets(now, buffer, &mut emit);
            self.connection.handle_timeout(now);
        }
        // The peer drops 1-RTT packets that precede the Finished.
        if let Some(packet) = self.handshake_repeater.as_mut().and_then(|it| it.poll_packet(now)) {
            emit(&mut packet.to_vec());
        }
        self.emit_packets(now, buffer, &mut emit);
        self.update_usability();
        self.timeout = self.connection.poll_timeout();
        if let Some(repeater) = &self.handshake_repeater {
            self.timeout = self.timeout.min(repeater.poll_timeout());
        }
    }

    fn emit_packets(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
        emit: &mut impl FnMut(&mut Vec<u8>),
    ) {
        if let Some(repeater) = &mut self.response_repeater {
            repeater.poll_datagrams().iter().for_each(|datagram| emit(&mut datagram.clone()));
        }
        while self.connection.poll_packet(now, buffer) {
            buffer.push(self.generation);
            if let Some(repeater) = &mut self.response_repeater {
                repeater.record_datagram(now, buffer);
            }
            if let Some(repeater) = &mut self.handshake_repeater {
                repeater.record_datagram(now, buffer, !self.connection.is_handshaking());
            }
            emit(buffer);
        }
    }

    /// Starts a stream with the instance, if there is none.
    fn open_stream(&mut self) {
        if self.connection.open_stream()
            && !self.connection.write_stream(self.local_instance.to_be_bytes().to_vec().into())
        {
            self.connection.reset_stream();
        }
        self.update_usability();
    }

    fn update_usability(&mut self) {
        self.is_usable = self.peer_instance.is_some()
            && self.connection.get_send_stream_index().is_some()
            && !self.is_closed();
    }

    /// Reads the peer's newest stream, and returns whether it had new bytes.
    fn read_stream(&mut self, incoming: &mut Vec<Incoming>) -> Result<bool, ProtocolError> {
        if self.connection.accept_stream() {
            self.reassembler = Reassembler::default();
            self.parser = ChunkParser::default();
        }
        let mut has_new_data = false;
        let mut result = Ok(());
        self.connection.read_stream(|offset, piece| {
            has_new_data = true;
            self.reassembler.insert(offset, piece, |mut bytes| {
                while result.is_ok() {
                    match self.parser.parse_item(&mut bytes) {
                        Ok(Some(item)) => incoming.push(Incoming::Stream(item)),
                        Ok(None) => break,
                        Err(error) => result = Err(error),
                    }
                }
            });
        });
        if self.reassembler.get_piece_count() > MAX_PIECES {
            return Err(ProtocolError::TooManyPieces { limit: MAX_PIECES });
        }
        result.map(|()| has_new_data)
    }
}
