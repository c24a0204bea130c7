//! One path of a tunnel: its sequence numbers, measurements, queues and timers.

#[cfg(test)]
mod tests;
mod validation;

use std::time::Duration;

use nestgate_wire::frame::{Feedback, Frame, RELAY_HEADER_LENGTH, RelayHeader, Token};
use nestgate_wire::packet::{DATA_OVERHEAD, DataHeader, Priority, TAG_LENGTH};
use nestgate_wire::{DropCause, PathSignal, Timestamp, prefetch_span};

use self::validation::{CHALLENGE_SIZE, Validation};
use crate::address::PathAddress;
use crate::arrival::{Arrival, OpenGaps};
use crate::estimator::Estimator;
use crate::fragment::FragmentBuffer;
use crate::handshake::SessionKeys;
use crate::kind::TunnelKind;
use crate::liveness::{Liveness, State};
use crate::mtu::MtuSearch;
use crate::pause::ArrivalFilter;
use crate::queue::{ClassQueues, FrameClass};
use crate::receiver::FeedbackCollector;
use crate::replay::{ReplayWindow, expand_counter};
use crate::segmentation::SegmentationMonitor;
use crate::train::Train;

/// The peer counts a new gap as unread, and subtracts it from the packets that arrive later. Beyond
/// this many, those count as part of an outage. Their loss would lower the rate to its minimum, at
/// which a gap of a few thousand packets takes minutes to subtract.
const MAX_UNCOUNTED_PACKETS: u64 = 32;
/// A path counts as carrying real-time traffic for this long after such a packet. A silent call
/// sends one every 400 ms.
const REALTIME_HOLD: Duration = Duration::from_secs(2);
/// The padding, in bytes, that a packet on an uplink may get to join a GSO batch.
const MAX_UPLINK_PADDING: usize = 24;

/// The longest time that a QUIC ACK waits on an uplink for another packet to share: the interval
/// between voice packets.
const MAX_ACK_WAIT: Duration = Duration::from_millis(20);
/// The same between hub and connector: the interval between a busy path's reports.
const MAX_BACKBONE_ACK_WAIT: Duration = Duration::from_millis(2);

/// A failure that ends within this time is a burst of loss. A longer one is an outage.
pub const MAX_LOSS_BURST: Duration = Duration::from_millis(500);
/// A peer sends at most this many pings in [`MAX_LOSS_BURST`] while it gets no answer.
const MAX_BURST_PINGS: u64 = 24;

/// The delay, in seconds, that a busy event loop adds without being overloaded.
const SCHEDULING_DELAY: f64 = 0.006;

/// Packets for one address, appended to the caller's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    /// Where they go.
    pub address: PathAddress,
    /// The number of bytes appended.
    pub length: usize,
    /// The size of each packet but the last.
    pub segment_size: usize,
}

/// One path of a tunnel. Its fields are in three ranges, which receiving, sending and feedback use.
#[repr(C, align(64))]
pub struct Path {
    /// One per priority, because any number of elastic packets can wait behind an urgent one.
    pub(crate) replay: [ReplayWindow; 2],
    arrivals: ArrivalFilter,
    received_bytes: u64,
    received_packet_count: u64,
    /// The incoming packets that outages have lost, and the sequence number that ended the latest.
    outage_packet_count: u64,
    resumed_sequence: u64,
    gaps: OpenGaps,
    pub(crate) collector: FeedbackCollector,
    address: PathAddress,
    /// Present until the peer has proved that it receives at `address`.
    validation: Option<Box<Validation>>,
    /// When the queued frames of each priority must leave.
    send_at: [Timestamp; 2],
    /// The first timer of `liveness` and `mtu`, so that a packet need not read their state.
    check_at: Timestamp,
    realtime_until: Timestamp,

    /// Whether messages avoid this path while another one works.
    pub is_metered: bool,
    kind: TunnelKind,
    /// Whether a queued urgent frame needs feedback. Every elastic one does.
    is_eliciting: bool,
    /// Whether an inner packet has been queued; on a metered path, one that nearly fills a packet.
    can_raise_mtu: bool,
    index: usize,
    queues: ClassQueues,
    pub(crate) sent_sequence: u64,
    sent_bytes: u64,
    probe_size: Option<usize>,
    segmentation: SegmentationMonitor,
    liveness: Liveness,
    mtu: MtuSearch,

    reported_sequence: u64,
    reported_packet_count: u32,
    /// The reported sequence number at which that count last rose.
    counted_sequence: u64,
    /// The newest packet whose report can have the losses of the latest outage.
    outage_sequence: u64,
    estimator: Estimator,

    pub(crate) fragments: FragmentBuffer,
}

impl Path {
    pub(crate) fn new(
        now: Timestamp,
        index: usize,
        kind: TunnelKind,
        address: PathAddress,
    ) -> Self {
        Self {
            is_metered: false,
            index,
            kind,
            address,
            validation: None,
            replay: [(); 2].map(|()| ReplayWindow::new()),
            gaps: OpenGaps::default(),
            collector: FeedbackCollector::default(),
            fragments: FragmentBuffer::default(),
            arrivals: ArrivalFilter::default(),
            estimator: Estimator::default(),
            liveness: Liveness::new(now),
            mtu: MtuSearch::new(address.get_max_payload(), kind == TunnelKind::Backbone),
            segmentation: SegmentationMonitor::default(),
            queues: ClassQueues::new(kind),
            send_at: [Timestamp::MAX; 2],
            check_at: Timestamp::ZERO,
            sent_sequence: 0,
            reported_sequence: 0,
            reported_packet_count: 0,
            counted_sequence: 0,
            outage_sequence: 0,
            is_eliciting: false,
            can_raise_mtu: kind != TunnelKind::Uplinks,
            probe_size: None,
            realtime_until: Timestamp::ZERO,
            sent_bytes: 0,
            received_bytes: 0,
            received_packet_count: 0,
            outage_packet_count: 0,
            resumed_sequence: 0,
        }
    }

    /// The present measurements, without a rate sample.
    pub fn get_signal(&self, now: Timestamp) -> PathSignal {
        PathSignal { sample_interval: 0.0, ..self.get_sampled_signal(now) }
    }

    /// Whether the path carries packets.
    pub fn is_up(&self) -> bool {
        self.liveness.is_up()
    }

    /// Whether the path has failed or its feedback is overdue.
    pub fn is_suspect(&self) -> bool {
        self.liveness.is_suspect()
    }

    /// For how long feedback has been overdue.
    pub fn get_overdue_duration(&self, now: Timestamp) -> Duration {
        self.liveness.get_overdue_duration(now)
    }

    /// The longest plausible pause: [`MAX_NORMAL_PAUSE`](crate::MAX_NORMAL_PAUSE), or more after
    /// recent ones.
    pub fn get_max_pause(&self) -> Duration {
        self.liveness.get_max_pause()
    }

    /// When feedback last acknowledged a new packet.
    pub fn get_progress_time(&self) -> Option<Timestamp> {
        self.liveness.get_progress_time()
    }

    /// When an authenticated packet last arrived.
    pub fn get_receive_time(&self) -> Option<Timestamp> {
        self.liveness.get_receive_time()
    }

    /// The round-trip time with empty queues; zero before the first feedback.
    pub fn get_base_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.estimator.get_base_rtt())
    }

    /// Where packets go.
    pub fn get_address(&self) -> PathAddress {
        self.address
    }

    /// Whether the peer has proved that it receives at the present address, or need not.
    pub(crate) fn is_validated(&self) -> bool {
        self.validation.is_none()
    }

    /// The largest IP packet that is known to pass.
    pub fn get_mtu(&self) -> u16 {
        (self.get_packet_size() + self.address.get_header_length()) as u16
    }

    /// The average delivery rate, and the rate when the path last had a queue, in bytes per second.
    pub fn get_rates(&self) -> (f64, Option<f64>) {
        (self.estimator.get_average_rate(), self.estimator.get_capacity())
    }

    /// IP bytes sent and received.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        (self.sent_bytes, self.received_bytes)
    }

    /// The packets sent, up to the newest that feedback has reported, and those that have arrived.
    /// Both counts wrap at 32 bits.
    pub fn get_outgoing_packet_counts(&self) -> (u64, u64) {
        self.estimator.get_packet_counts()
    }

    /// The packets that the peer has sent, up to the newest that arrived, and those received.
    /// Neither count has the packets that an outage lost.
    pub fn get_incoming_packet_counts(&self) -> (u64, u64) {
        let unread_count = u64::from(self.gaps.count_missing_packets());
        let sent_count = self.get_highest_received() - self.outage_packet_count;
        (sent_count, self.received_packet_count + unread_count)
    }

    /// Makes this the active end, which pings the path when it has been idle for `interval`.
    pub fn set_keepalive(&mut self, interval: Duration) {
        if self.liveness.set_keepalive(interval) {
            self.update_check_time();
        }
    }

    /// Adds a wait after the packets' arrival to the next feedback, so that it slows the sender.
    pub fn set_onward_delay(&mut self, delay: Duration) {
        self.collector.onward_delay = delay.as_micros() as u32;
    }

    /// The round trip's queue delay that is not explained by the scheduling of the two processes.
    pub fn get_congestion_delay(&self) -> Duration {
        let rtt = self.estimator.get_rtt_bound().unwrap_or_default();
        Duration::from_nanos(
            ((rtt - self.estimator.get_base_rtt() - SCHEDULING_DELAY) * 1e9) as u64,
        )
    }

    /// The bytes of the frames that wait for a packet.
    pub fn count_queued_bytes(&self) -> usize {
        self.queues.count_bytes()
    }

    /// Pings a failed path as often as a new one, because it may have another link now.
    pub fn restart_pings(&mut self, now: Timestamp) {
        self.liveness.reset_backoff(now);
        self.update_check_time();
        self.send_ping();
    }

    /// Queues a ping. While the hub is saturated, it can wait for a quarter of a second.
    pub fn send_ping(&mut self) {
        if self.liveness.is_throttled {
            self.liveness.has_deferred_ping = true;
            self.update_check_time();
        } else {
            self.queue_ping();
        }
    }

    /// Limits the rate of pings, extends the timeouts and suspends MTU probes, or ends that.
    pub(crate) fn set_throttled(&mut self, is_throttled: bool) {
        self.liveness.is_throttled = is_throttled;
        self.update_check_time();
    }

    fn queue_ping(&mut self) {
        self.push_signalling(&Frame::Ping);
        self.is_eliciting = true;
    }

    /// Queues an unreliable message of at most `MAX_INNER_PACKET` bytes.
    pub fn send_message(&mut self, message: &[u8]) -> Result<(), DropCause> {
        self.is_eliciting = true;
        self.send_at[Priority::Urgent as usize] = Timestamp::ZERO;
        self.queues.push(FrameClass::Urgent, &Frame::Message(message), self.get_frame_capacity())
    }

    /// Queues a short message that leaves with the next urgent packet, such as the next feedback.
    pub fn piggyback_message(&mut self, message: &[u8]) -> Result<(), DropCause> {
        self.queues.push(FrameClass::Urgent, &Frame::Message(message), self.get_frame_capacity())
    }

    /// Queues an inner packet.
    pub fn send_relay(
        &mut self,
        now: Timestamp,
        header: RelayHeader,
        packet: &[u8],
    ) -> Result<(), DropCause> {
        self.record_relay(now, header);
        self.liveness.prefetch_entries();
        let needs_mtu = !self.is_metered || 4 * packet.len() > 3 * self.get_frame_capacity();
        if needs_mtu && !std::mem::replace(&mut self.can_raise_mtu, true) {
            self.update_check_time();
        }
        let class = FrameClass::for_relay(header);
        self.is_eliciting |= class == FrameClass::Urgent;
        let send_at = &mut self.send_at[class.get_priority() as usize];
        *send_at = (*send_at).min(match (class, self.kind) {
            (FrameClass::Ack, TunnelKind::Uplinks) => now + MAX_ACK_WAIT,
            (FrameClass::Ack, _) => now + MAX_BACKBONE_ACK_WAIT,
            _ => Timestamp::ZERO,
        });
        let capacity = self.get_frame_capacity();
        if self.segmentation.can_batch() {
            self.queues.push_batched_relay(header, packet, capacity)
        } else {
            self.queues.push(class, &Frame::Relay(header, packet), capacity)
        }
    }

    pub(crate) fn get_sampled_signal(&self, now: Timestamp) -> PathSignal {
        PathSignal {
            state: self.liveness.get_state(now),
            is_suspect: self.is_suspect(),
            is_failure_likely: self.liveness.is_failure_likely(),
            is_reliable: self.address.is_tcp(),
            follows_pause: self.liveness.follows_pause(now),
            feedback_interval: self.collector.predict_interval(self.estimator.get_average_rate()),
            time_to_probe_rtt: self
                .estimator
                .get_time_to_probe_rtt(now, self.liveness.is_active_end()),
            max_inner_packet: (self.get_frame_capacity() - RELAY_HEADER_LENGTH) as u16,
            ..self.estimator.make_signal(now, now < self.realtime_until)
        }
    }

    /// Prefetches what a received packet of `priority` reads or writes. An urgent one has feedback.
    pub(crate) fn prefetch_receive_state(&self, priority: Priority) {
        if priority == Priority::Urgent {
            prefetch_span(&self.replay, &self.estimator);
        } else {
            prefetch_span(&self.replay, &self.realtime_until);
            self.liveness.prefetch_receive_time();
        }
    }

    /// Prefetches what queueing and sending a frame reads or writes.
    pub(crate) fn prefetch_send_state(&self) {
        prefetch_span(&self.gaps, &self.mtu);
    }

    pub(crate) fn set_address(&mut self, address: PathAddress) {
        if address.get_header_length() != self.address.get_header_length() {
            self.mtu.restart(address.get_max_payload());
            self.update_check_time();
        }
        self.address = address;
    }

    /// Limits what the present address gets, unless it is the validated one. `previous` is `None`
    /// on a new path.
    pub(crate) fn start_validation(&mut self, previous: Option<PathAddress>) {
        let fallback = self.validation.take().map_or(previous, |validation| validation.fallback);
        if fallback.is_none_or(|fallback| fallback.remote != self.address.remote) {
            self.validation = Some(Box::new(Validation::new(fallback, previous.is_none())));
        }
        self.update_check_time();
    }

    /// Records the `source` of an authenticated packet of `size` bytes.
    pub(crate) fn record_source(
        &mut self,
        now: Timestamp,
        source: Option<PathAddress>,
        size: usize,
    ) {
        if let Some(validation) = &mut self.validation
            && source == Some(self.address)
        {
            validation.record_packet(now, self.address, size, self.liveness.get_timeout() / 2);
        }
    }

    pub(crate) fn handle_challenge_response(&mut self, token: Token) {
        self.validation.take_if(|validation| validation.token == token);
        self.update_check_time();
    }

    pub(crate) fn record_relay(&mut self, now: Timestamp, header: RelayHeader) {
        if header.realtime {
            self.realtime_until = now + REALTIME_HOLD;
        }
    }

    pub(crate) fn get_highest_received(&self) -> u64 {
        self.replay[0].get_highest().max(self.replay[1].get_highest())
    }

    /// Records an authenticated packet of `size` bytes with the timestamp `sent_micros`. Returns its
    /// arrival time and its delay, both without the pauses of this host.
    pub(crate) fn record_packet(
        &mut self,
        now: Timestamp,
        arrival: Arrival,
        (priority, sequence): (Priority, u64),
        sent_micros: u32,
        size: usize,
    ) -> (Timestamp, u32) {
        let arrived_at = self.arrivals.correct_arrival(sent_micros, arrival.time);
        let delay = (arrived_at.as_micros() as u32).wrapping_sub(sent_micros);
        let highest = self.get_highest_received();
        self.replay[priority as usize].insert(sequence);
        // TCP loses packets only while one of its two connections is absent, which is an outage.
        while self.address.is_tcp()
            && let Some((lost_count, end_sequence)) = self.gaps.pop_lost_gap(arrival)
        {
            self.outage_packet_count += u64::from(lost_count);
            self.resumed_sequence = end_sequence;
        }
        if sequence > highest + 1 && self.is_outage_gap(now, sequence - highest - 1) {
            let unread_count = std::mem::take(&mut self.gaps).count_missing_packets();
            self.outage_packet_count += u64::from(unread_count) + sequence - highest - 1;
            self.resumed_sequence = sequence;
        } else {
            if sequence < highest && sequence < self.resumed_sequence {
                self.outage_packet_count = self.outage_packet_count.saturating_sub(1);
            }
            self.gaps.record_packet(highest, sequence, arrival);
        }
        self.received_packet_count += 1;
        let newest = (sequence > highest).then_some(sequence as u32);
        self.collector.record_packet(arrived_at, newest, delay, size);
        if self.gaps.is_empty() {
            self.collector.clear_reference();
        } else if priority == Priority::Elastic {
            self.collector.set_reference(arrived_at, delay);
        }
        self.liveness.record_received(now);
        self.received_bytes += (size + self.address.get_header_length()) as u64;
        (arrived_at, delay)
    }

    /// Whether an outage has lost the `missing_count` packets before the one that is read at `now`.
    fn is_outage_gap(&self, now: Timestamp, missing_count: u64) -> bool {
        let is_old = |time: Option<Timestamp>| time.is_none_or(|it| now - it > MAX_LOSS_BURST);
        if !self.is_up() {
            return is_old(self.get_progress_time());
        }
        // The passive end of an idle path learns of an outage only from its gap. TCP has no other loss.
        is_old(self.get_receive_time())
            && (missing_count > MAX_BURST_PINGS || self.address.is_tcp())
    }

    pub(crate) fn handle_ping(&mut self, now: Timestamp) {
        self.collector.request_feedback(now);
        if !self.is_eliciting && self.liveness.should_return_ping(now, self.is_metered) {
            self.send_ping();
        }
    }

    /// Takes feedback whose own packet had `delay`, and returns whether it reports new packets.
    pub(crate) fn handle_feedback(
        &mut self,
        now: Timestamp,
        feedback: Feedback,
        delay: u32,
    ) -> bool {
        let sequence = expand_counter(self.sent_sequence, feedback.sequence);
        if sequence <= self.reported_sequence || sequence > self.sent_sequence {
            return false;
        }
        let previous_sequence = std::mem::replace(&mut self.reported_sequence, sequence);
        self.liveness.prefetch_entries();
        let lost_probe_count = self.mtu.count_lost_probes(sequence, feedback.max_size.into());
        let packet_count = feedback.packet_count.wrapping_add(lost_probe_count);
        self.estimator.handle_feedback(now, Feedback { packet_count, ..feedback }, delay);
        self.collector.set_base_rtt(self.get_base_rtt());
        // TCP loses packets only with a connection, which is an outage too. What a saturated hub drops
        // is no loss of the path, and must cause no repeats.
        if !self.is_up() || self.address.is_tcp() || self.liveness.is_throttled {
            self.outage_sequence = self.sent_sequence;
        }
        // The first report after an outage can be from before it, or count its packets as unread.
        // The count then stays constant until as many have really arrived.
        let previous_count =
            std::mem::replace(&mut self.reported_packet_count, feedback.packet_count);
        let received_count = feedback.packet_count.wrapping_sub(previous_count).into();
        if received_count > 0 {
            self.counted_sequence = sequence;
        } else if feedback.large_delays.is_some()
            && previous_sequence - self.counted_sequence > MAX_UNCOUNTED_PACKETS
        {
            self.outage_sequence = self.outage_sequence.max(sequence);
        }
        if self.segmentation.handle_report(
            now,
            sequence,
            sequence - previous_sequence,
            received_count,
        ) {
            tracing::warn!(
                peer = %self.address.remote, path = self.index,
                "batches of UDP segmentation offload are dropped on the way; sending packets singly"
            );
        }
        if previous_sequence <= self.outage_sequence {
            self.estimator.clear_loss();
            if self.is_up() {
                self.estimator.clear_sample_loss();
            }
            if feedback.packet_count == previous_count {
                self.outage_sequence = self.outage_sequence.max(sequence);
            }
        }
        let rtt = self.estimator.get_rtt_bound().unwrap_or_default();
        self.liveness.record_peer_pause(now, Duration::from_millis(feedback.late_millis.into()));
        self.liveness.record_progress(now, sequence, rtt, self.estimator.get_jitter_margin());
        let times = (self.estimator.get_reported_time(), self.liveness.get_timeout());
        self.mtu.handle_feedback(now, feedback.max_size.into(), times);
        self.update_check_time();
        true
    }

    pub(crate) fn get_liveness_state(&self) -> State {
        self.liveness.state
    }

    pub(crate) fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.arrivals.record_pause(now, duration);
        self.liveness.record_pause(now, duration);
    }

    /// Runs the timers, and returns whether the path has just failed or become suspect. `peer_micros`
    /// is the timestamp of the peer's newest feedback on any path.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp, peer_micros: Option<u32>) -> bool {
        if now < self.check_at {
            return false;
        }
        if let Some(at) = peer_micros.and_then(|micros| self.arrivals.predict_arrival(micros)) {
            self.liveness.record_peer_activity(at);
        }
        let has_changed = self.liveness.check_deadline(now);
        if now >= self.liveness.get_ping_time() {
            if self.is_eliciting || self.queues.has_frames(Priority::Elastic) {
                self.send_at[Priority::Elastic as usize] = Timestamp::ZERO;
            } else {
                self.queue_ping();
            }
        }
        if self.can_probe_mtu() && self.probe_size.is_none() {
            self.probe_size =
                self.mtu.poll_probe(now, self.liveness.get_timeout(), self.can_raise_mtu);
            if self.probe_size.is_some() {
                // The ping shows that the path works, also if the probe is too large.
                self.send_ping();
            }
        }
        self.update_check_time();
        has_changed
    }

    /// When the path's next timer expires.
    pub fn poll_timeout(&self) -> Timestamp {
        if self.validation.as_ref().is_some_and(|validation| validation.has_packets()) {
            return Timestamp::ZERO;
        }
        self.send_at
            .into_iter()
            .fold(self.collector.get_deadline().min(self.check_at), Timestamp::min)
    }

    /// Appends the next batch of `priority`. No packet or batch holds both priorities.
    pub(crate) fn poll_transmit(
        &mut self,
        now: Timestamp,
        priority: Priority,
        keys: &SessionKeys,
        buffer: &mut Vec<u8>,
    ) -> Option<Batch> {
        if let Some(token) = self.validation.as_mut().and_then(|it| it.poll_challenge()) {
            self.write_packet(now, keys, CHALLENGE_SIZE, Priority::Urgent, buffer, |_, buffer| {
                Frame::Challenge(token).encode(buffer)
            });
            let (address, length) = (self.address, CHALLENGE_SIZE);
            return Some(Batch { address, length, segment_size: length });
        }
        loop {
            if let Some(copy) = self.validation.as_mut().and_then(|it| it.poll_copy(buffer)) {
                return Some(copy);
            }
            let batch = self.write_batch(now, priority, keys, buffer)?;
            let Some(validation) = &mut self.validation else { return Some(batch) };
            if let Some(batch) = validation.redirect_batch(batch, buffer) {
                return Some(batch);
            }
        }
    }

    fn write_batch(
        &mut self,
        now: Timestamp,
        priority: Priority,
        keys: &SessionKeys,
        buffer: &mut Vec<u8>,
    ) -> Option<Batch> {
        if priority == Priority::Urgent
            && (now >= self.collector.get_deadline()
                || (now >= self.send_at[priority as usize] && self.collector.can_piggyback(now)))
        {
            let feedback = self.collector.take_feedback(now, self.gaps.count_missing_packets());
            self.push_signalling(&Frame::Feedback(feedback));
        }
        let start = buffer.len();
        if !self.queues.has_frames(priority) {
            self.send_at[priority as usize] = Timestamp::MAX;
        }
        let segment_size = if now < self.send_at[priority as usize] {
            let size = self.probe_size.take_if(|_| priority == Priority::Urgent)?;
            let frames = |_: &mut ClassQueues, buffer: &mut Vec<u8>| Frame::Ping.encode(buffer);
            self.write_packet(now, keys, size, Priority::Urgent, buffer, frames);
            self.mtu.record_sent_probe(self.sent_sequence, size);
            size
        } else {
            self.write_queued_packets(now, priority, keys, buffer)
        };
        Some(Batch { address: self.address, length: buffer.len() - start, segment_size })
    }

    /// Appends a batch, and returns its segment size.
    fn write_queued_packets(
        &mut self,
        now: Timestamp,
        priority: Priority,
        keys: &SessionKeys,
        buffer: &mut Vec<u8>,
    ) -> usize {
        let first_sequence = self.sent_sequence + 1;
        let segment_size = match self.queues.pop_train(priority) {
            Some(train) => self.write_train(now, keys, train, buffer),
            None => self.write_planned_packets(now, priority, keys, buffer),
        };
        if self.is_eliciting || priority == Priority::Elastic {
            self.liveness.record_sent(now, first_sequence);
            self.mtu.record_sent(now, segment_size);
            self.update_check_time();
        }
        let packet_count = self.sent_sequence + 1 - first_sequence;
        self.segmentation.record_batch(self.sent_sequence, packet_count as usize);
        self.is_eliciting &= self.queues.has_frames(Priority::Urgent);
        segment_size
    }

    /// QUIC has encrypted and authenticated the inner packets. On an uplink, a second layer also hides
    /// that they are QUIC; a leg does without.
    fn write_train(
        &mut self,
        now: Timestamp,
        keys: &SessionKeys,
        mut train: Train,
        buffer: &mut Vec<u8>,
    ) -> usize {
        for (packet, has_one_frame) in train.iter_packets_mut() {
            let header = self.record_sent_packet(keys, Priority::Elastic, packet.len());
            let header = DataHeader { is_partly_encrypted: has_one_frame, ..header };
            keys.send.seal(header, self.sent_sequence, now, packet);
        }
        let segment_size = train.get_segment_size();
        train.move_packets(buffer);
        segment_size
    }

    fn write_planned_packets(
        &mut self,
        now: Timestamp,
        priority: Priority,
        keys: &SessionKeys,
        buffer: &mut Vec<u8>,
    ) -> usize {
        let max_padding = match self.kind {
            TunnelKind::Uplinks => MAX_UPLINK_PADDING,
            TunnelKind::Backbone | TunnelKind::Pool => usize::MAX,
        };
        let max_padding = self.segmentation.can_batch().then_some(max_padding);
        let plan = self.queues.plan_batch(priority, self.get_frame_capacity(), max_padding);
        let (segment_size, lengths) = (plan.longest + DATA_OVERHEAD, plan.get_lengths());
        for (index, length) in lengths.iter().copied().map(usize::from).enumerate() {
            let size =
                if index + 1 < lengths.len() { segment_size } else { length + DATA_OVERHEAD };
            self.write_packet(now, keys, size, priority, buffer, |queues, buffer| {
                queues.pop_packet(priority, length, buffer)
            });
        }
        segment_size
    }

    /// Appends one packet, padded to `size` bytes.
    fn write_packet(
        &mut self,
        now: Timestamp,
        keys: &SessionKeys,
        size: usize,
        priority: Priority,
        buffer: &mut Vec<u8>,
        write_frames: impl FnOnce(&mut ClassQueues, &mut Vec<u8>),
    ) {
        let (start, header) = (buffer.len(), self.record_sent_packet(keys, priority, size));
        buffer.extend([0; DATA_OVERHEAD - TAG_LENGTH]);
        write_frames(&mut self.queues, buffer);
        #[cfg(fuzzing)]
        nestgate_wire::fuzzing::corrupt_plaintext(
            "Packet",
            buffer,
            start + DATA_OVERHEAD - TAG_LENGTH,
        );
        buffer.resize(start + size, 0);
        keys.send.seal(header, self.sent_sequence, now, &mut buffer[start..]);
    }

    /// Gives a packet of `size` bytes the next sequence number, and returns its header.
    fn record_sent_packet(
        &mut self,
        keys: &SessionKeys,
        priority: Priority,
        size: usize,
    ) -> DataHeader {
        self.sent_sequence += 1;
        self.sent_bytes += (size + self.address.get_header_length()) as u64;
        let (key_index, sequence) = (keys.remote.key_index, self.sent_sequence as u32);
        DataHeader { path: self.index, key_index, sequence, is_partly_encrypted: false, priority }
    }

    /// Queues one of the tunnel's own frames.
    pub(crate) fn push_signalling(&mut self, frame: &Frame<'_>) {
        self.send_at[Priority::Urgent as usize] = Timestamp::ZERO;
        // A full queue already holds packets that serve the same purpose.
        let _ = self.queues.push(FrameClass::Urgent, frame, self.get_frame_capacity());
    }

    fn update_check_time(&mut self) {
        let probe_at = if self.can_probe_mtu() {
            self.mtu.get_probe_time(self.can_raise_mtu)
        } else {
            Timestamp::MAX
        };
        self.check_at =
            self.liveness.get_deadline().min(self.liveness.get_ping_time()).min(probe_at);
    }

    fn can_probe_mtu(&self) -> bool {
        // While no packet is answered, an unanswered probe says nothing about its size.
        !self.is_suspect()
            && self.validation.is_none()
            && !self.address.is_tcp()
            // A saturated hub drops probes of any size, and fragments would add to its load.
            && (!self.liveness.is_throttled || self.mtu.is_below_base_size())
    }

    /// TCP carries packets of any size.
    fn get_packet_size(&self) -> usize {
        if self.address.is_tcp() { self.address.get_max_payload() } else { self.mtu.get_size() }
    }

    fn get_frame_capacity(&self) -> usize {
        self.get_packet_size() - DATA_OVERHEAD
    }
}
