//! Sends video and bulk: the turns of the two classes, the choice of paths and the size of packets.

use std::time::Duration;

use nestgate_wire::frame::RELAY_OVERHEAD;
use nestgate_wire::packet::{MAX_BATCH_PACKETS, Priority};
use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::chunk_writer::ChunkWriter;
use super::{Content, Scheduler};
use crate::packet::InnerPacket;
use crate::quic::connection::DATAGRAM_OVERHEAD;
use crate::quic::segment::TRAILER_LENGTH;
use crate::quic::subflow_set::SubflowIndex;

/// Video gets this many bytes for each byte of bulk when both wait. Bulk is shed first, but never
/// stalls.
const VIDEO_WEIGHT: f64 = 15.0;
/// Bulk's debt ends after this many seconds, but only once per turn of video. A path whose rate has fallen
/// would otherwise take many seconds to make up for one large packet.
const MAX_BULK_WAIT: f64 = 0.5;
/// The most bytes that bulk earns while it has nothing to send: one packet.
const MAX_IDLE_BULK_CREDIT: f64 = 1500.0;
/// The time constant of a class's average rate on a path, in seconds.
const AVERAGE_TIME: f64 = 0.5;
/// The segments of a packet take at most this many seconds at the path's rate. A receiver can read
/// none of the packet before the last one, and other streams wait behind them.
pub(super) const MAX_PACKET_TIME: f64 = 0.016;
/// While either end is short of CPU time, a packet holds this many bursts if that is more.
const BURSTS_PER_PACKET: f64 = 16.0;
/// At the rate that a backlog has really had, a packet takes at most this many seconds. If either end
/// pauses for most of the time, that rate is a hundredth of the path's.
const MAX_ACTUAL_PACKET_TIME: f64 = 0.25;
/// For `PAUSE_EFFECT_TIME` after a pause of this length, a packet is no longer than its first burst.
/// Its last segments would otherwise wait out the next pause, and delay all that follows by another.
const MIN_LONG_PAUSE: Duration = Duration::from_millis(250);
const PAUSE_EFFECT_TIME: Duration = Duration::from_secs(2);
/// The greatest probability that a packet of several segments loses one. It is under the 2% of
/// headers that such a packet saves.
const MAX_PACKET_LOSS: f64 = 0.01;
/// A slower path takes only the backlog that the faster ones cannot send within this many seconds,
/// which covers a camera's key frame, or that exceeds this many bytes per flow, which is half of
/// what a blocked writer has queued.
const SPILL_TIME: f64 = 0.25;
const SPILL_BYTES: f64 = 65_536.0;
/// The time for which the largest overhead of a packet is remembered.
const OVERHEAD_WINDOW: Duration = Duration::from_secs(1);

/// How video and bulk share one path.
#[derive(Default)]
pub(super) struct ClassShares {
    /// Bulk goes before video while this is positive, in bytes.
    bulk_credit: f64,
    /// The seconds since bulk's last turn.
    bulk_wait: f64,
    /// Whether `MAX_BULK_WAIT` has ended a debt since video's last turn.
    has_ended_debt: bool,
    /// Per class, the bytes sent in about the last `AVERAGE_TIME`, and when they were last decayed.
    pub(super) recent_bytes: [f64; 4],
    /// The seconds of that period in which video or bulk waited for the path.
    recent_backlog_time: f64,
    has_backlog: bool,
    decayed_at: Timestamp,
    pause_effect_until: Timestamp,
}

impl ClassShares {
    /// Takes a pause of this gateway that has begun since the latest [`update`](Self::update).
    pub(super) fn handle_pause(&mut self, duration: Duration) {
        if duration >= MIN_LONG_PAUSE {
            self.pause_effect_until = self.decayed_at + duration + PAUSE_EFFECT_TIME;
        }
    }

    pub(super) fn update(&mut self, now: Timestamp) {
        let elapsed = (now - std::mem::replace(&mut self.decayed_at, now)).as_secs_f64();
        self.bulk_wait += elapsed;
        if self.bulk_wait >= MAX_BULK_WAIT && !std::mem::replace(&mut self.has_ended_debt, true) {
            self.bulk_credit = self.bulk_credit.max(1.0);
        }
        let decay = (-elapsed / AVERAGE_TIME).exp();
        self.recent_bytes = self.recent_bytes.map(|bytes| bytes * decay);
        let added_time = if self.has_backlog { AVERAGE_TIME * (1.0 - decay) } else { 0.0 };
        self.recent_backlog_time = self.recent_backlog_time * decay + added_time;
    }

    fn select_class(&self, has_video: bool, has_bulk: bool) -> Option<Class> {
        match (has_video, has_bulk) {
            (false, false) => None,
            (true, true) if self.bulk_credit > 0.0 => Some(Class::Bulk),
            (true, _) => Some(Class::Video),
            (false, true) => Some(Class::Bulk),
        }
    }

    fn charge_turn(&mut self, class: Class, bytes: usize) {
        let bytes = bytes as f64;
        self.recent_bytes[class as usize] += bytes;
        if class == Class::Video {
            self.bulk_credit = self.bulk_credit.min(MAX_IDLE_BULK_CREDIT) + bytes / VIDEO_WEIGHT;
            self.has_ended_debt = false;
        } else if self.bulk_credit > 0.0 {
            self.bulk_credit -= bytes;
            self.bulk_wait = 0.0;
        }
    }

    /// The bytes per second that both classes can expect of a path with the capacity `estimate`.
    fn get_path_rate(&self, estimate: f64) -> f64 {
        // Calls, the window, pauses and a gain under 1 all keep video and bulk below the estimate.
        // Without a backlog the quotient is infinite or NaN, and `min` returns `estimate`.
        estimate.min(self.recent_bytes.iter().sum::<f64>() / self.recent_backlog_time)
    }

    /// The same for `class` alone.
    fn get_class_rate(&self, class: Class, estimate: f64) -> f64 {
        let path_rate = self.get_path_rate(estimate);
        let video_rate = if class == Class::Bulk {
            self.recent_bytes[Class::Video as usize] / AVERAGE_TIME
        } else {
            0.0
        };
        (path_rate - video_rate).max(path_rate / (1.0 + VIDEO_WEIGHT))
    }
}

/// The bytes that QUIC has recently added to a packet beyond [`DATAGRAM_OVERHEAD`], mostly for an
/// ACK frame. A packet that exceeds the estimate takes one more segment.
#[derive(Default)]
pub(super) struct OverheadFilter {
    /// The maximum of the present window and of the previous one.
    maxima: [u8; 2],
    window_end: Timestamp,
}

impl OverheadFilter {
    fn get_overhead(&self) -> usize {
        DATAGRAM_OVERHEAD + usize::from(self.maxima[0].max(self.maxima[1]))
    }

    fn record_sample(&mut self, now: Timestamp, overhead: usize) {
        if now >= self.window_end {
            self.maxima = [0, self.maxima[0]];
            self.window_end = now + OVERHEAD_WINDOW;
        }
        // Room for a rare, long ACK would cost more than its extra segment.
        self.maxima[0] =
            self.maxima[0].max(overhead.saturating_sub(DATAGRAM_OVERHEAD).min(24) as u8);
    }
}

/// The segments of a packet of at most `byte_count` bytes, on a path that loses the fraction `loss`.
pub(super) fn compute_segment_count(byte_count: f64, loss: f32, segment_size: usize) -> usize {
    let count = (byte_count / segment_size as f64).min(MAX_PACKET_LOSS / f64::from(loss));
    (count as usize).clamp(1, MAX_BATCH_PACKETS)
}

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Visits the elastic subflows that have work, the fastest path first.
    pub(super) fn serve_elastic_paths(&mut self) {
        let has_sources = self.has_elastic_flows() || self.flows.has_elastic_messages();
        if self.lowest_priority == Priority::Urgent {
            if has_sources {
                self.subflows.timers.session = self.now;
            }
            return;
        }
        let (mut order, mut path_count) = ([0; MAX_PATHS], 0);
        for path in 0..MAX_PATHS {
            let is_routed = self.routes.control == Some(path)
                || self.routes.usable[Class::Video as usize][path]
                || self.routes.usable[Class::Bulk as usize][path];
            if self.is_elastic_timer_due(path) || (has_sources && is_routed) {
                order[path_count] = path;
                path_count += 1;
            }
        }
        let get_rtt = |path: usize| self.paths[path].controller.signal.base_rtt;
        order[..path_count].sort_by(|&a, &b| get_rtt(a).total_cmp(&get_rtt(b)));
        self.update_read_ahead();
        for &path in &order[..path_count] {
            if self.is_elastic_timer_due(path) || self.has_unscheduled_work(path) {
                self.subflows.timers.bursts[path] = Timestamp::MAX;
                self.visit_subflow(SubflowIndex::new(path, Class::Bulk), |this| {
                    this.send_elastic_traffic(path)
                });
            }
        }
    }

    fn has_elastic_flows(&self) -> bool {
        self.flows.get_scheduled_count(Class::Video) + self.flows.get_scheduled_count(Class::Bulk)
            > 0
    }

    fn is_elastic_timer_due(&self, path: usize) -> bool {
        let timers = &self.subflows.timers;
        self.now >= timers.subflows[SubflowIndex::new(path, Class::Bulk).0].min(timers.bursts[path])
    }

    /// Whether `path` has work that its next burst does not cover.
    fn has_unscheduled_work(&mut self, path: usize) -> bool {
        let has_backlog = self.subflows.timers.bursts[path] < Timestamp::MAX;
        let has_messages = self.has_deferred_messages(path);
        self.subflows.timers.has_only_segments[path] &= !has_messages;
        !has_backlog
            && (has_messages
                || self.has_sendable_flow(path, Class::Video)
                || self.has_sendable_flow(path, Class::Bulk))
    }

    /// Tells the flow table how many unsent bytes keep the slow paths busy.
    fn update_read_ahead(&mut self) {
        for class in [Class::Video, Class::Bulk] {
            if self.flows.may_need_read_ahead(class) {
                let is_single_path = self.get_only_path(class).is_some();
                self.flows.is_single_path[class as usize] = is_single_path;
                let leads = (0..MAX_PATHS)
                    .filter(|&path| !is_single_path && self.can_use(path, class))
                    .map(|path| self.measure_faster_paths(path, class).lead_bytes);
                let total_rate: f64 =
                    self.paths.iter().map(|path| path.controller.get_coupled_rate()).sum();
                // The lead with a margin, and 2 ms of data between two reads of the application's socket.
                self.flows.read_ahead[class as usize] =
                    (1.25 * leads.fold(0.0, f64::max) + 0.002 * total_rate) as usize;
            }
        }
    }

    fn send_elastic_traffic(&mut self, path: usize) {
        let has_backlog = self.send_bursts(path);
        let mut has_packets = false;
        for class in [Class::Video, Class::Bulk] {
            self.send_overdue_routed(path, class);
            has_packets |= self.has_datagrams(path, class) || self.has_routed_packets(path, class);
        }
        let has_segments = has_backlog && self.get_unsent_class(path).is_some();
        // A backlog of datagrams or routed packets shows the receiver no gap: they have no numbers.
        if !(has_segments || (has_backlog && self.has_elastic_flows())) {
            self.send_probe(path);
        }
        self.flush(path, Class::Video, Content::Control);
        self.subflows.timers.has_only_segments[path] =
            has_segments && !has_packets && !self.has_deferred_messages(path);
        let sender = &mut self.paths[path];
        sender.shares.has_backlog = has_backlog;
        sender.pacer.has_elastic_backlog = has_backlog;
        if has_backlog {
            self.subflows.timers.bursts[path] = sender.pacer.get_send_time();
        }
    }

    /// The unsent bytes of each flow that `path` leaves to faster paths.
    pub(super) fn compute_skip(&self, path: usize, class: Class) -> usize {
        if matches!(class, Class::Payment | Class::Voice) || self.get_only_path(class).is_some() {
            return 0;
        }
        let FasterPaths { rate, lead_bytes } = self.measure_faster_paths(path, class);
        let flow_count = self.flows.get_scheduled_count(class).max(1) as f64;
        (rate * SPILL_TIME / flow_count).min(SPILL_BYTES).max(lead_bytes / flow_count) as usize
    }

    /// Returns whether traffic is left waiting.
    fn send_bursts(&mut self, path: usize) -> bool {
        let wire_size = self.get_packet_size(path) + 1 + RELAY_OVERHEAD;
        let mut burst = 0;
        loop {
            let unsent_class = self.get_unsent_class(path);
            let [has_video, has_bulk] = [Class::Video, Class::Bulk].map(|class| {
                unsent_class == Some(class)
                    || (self.has_work(path, class) && self.is_within_limit(path, class))
            });
            let has_messages = self.has_deferred_messages(path);
            let class = self.paths[path].shares.select_class(has_video, has_bulk || has_messages);
            if class.is_none() && !self.has_test_load(path) {
                return false;
            }
            if burst == 0 {
                burst = self.paths[path].pacer.get_burst(wire_size).min(MAX_BATCH_PACKETS);
            }
            if burst == 0 {
                return true;
            }
            let is_message_turn = &mut self.paths[path].is_message_turn;
            if class == Some(Class::Bulk) {
                *is_message_turn = has_messages && !(*is_message_turn && has_bulk);
            }
            let bytes = match class {
                Some(Class::Bulk) if *is_message_turn => self.send_deferred_messages(path),
                Some(class) => self.send_elastic_turn(path, class, burst),
                None => self.send_padding(path),
            };
            burst = burst.saturating_sub(bytes.div_ceil(wire_size));
            self.paths[path].pacer.record_elastic_turn();
        }
    }

    /// Whether openings or refusals of video and bulk wait for the pacer of `path`.
    fn has_deferred_messages(&self, path: usize) -> bool {
        self.flows.has_elastic_messages()
            && self.routes.control == Some(path)
            && self.subflows.is_usable(SubflowIndex::new(path, Class::Payment))
    }

    /// Sends one packet of those messages in a turn of bulk, and returns its bytes.
    fn send_deferred_messages(&mut self, path: usize) -> usize {
        self.flows.release_elastic_messages(self.get_packet_size(path) - DATAGRAM_OVERHEAD);
        let mut bytes = 0;
        while self.write_control(SubflowIndex::new(path, Class::Payment)) {
            bytes += self.flush(path, Class::Payment, Content::Message);
        }
        self.paths[path].shares.charge_turn(Class::Bulk, bytes);
        bytes
    }

    /// Returns the one path that `class` may use while the data centre is full. That bottleneck is
    /// behind all paths, so a second one would gain nothing.
    fn get_only_path(&self, class: Class) -> Option<usize> {
        self.routes.pinned[class as usize].filter(|&pinned| {
            (self.session_limiter.is_single_path(self.now, class)
                || self.paths[pinned].controller.is_ramping_up())
                && self.can_use(pinned, class)
        })
    }

    /// Whether the data centre's limit lets `class` start a packet on `path`.
    fn is_within_limit(&mut self, path: usize, class: Class) -> bool {
        self.get_only_path(class).is_none_or(|only_path| only_path == path)
            && self.is_within_rate_limit(class)
    }

    /// If it is too early for a packet of `class`, this sets the timer.
    pub(super) fn is_within_rate_limit(&mut self, class: Class) -> bool {
        if self.session_limiter.get_rate(self.now, class).is_none() {
            return true;
        }
        let send_time = self.session_limiter.get_send_time(class);
        if send_time > self.now {
            self.timeout = self.timeout.min(send_time);
        }
        send_time <= self.now
    }

    /// Sends at most `burst` outer packets in a turn of `class`, and returns their bytes.
    fn send_elastic_turn(&mut self, path: usize, class: Class, burst: usize) -> usize {
        if let Some(bytes) = self.send_unreliable(path, class, burst) {
            self.paths[path].shares.charge_turn(class, bytes);
            self.session_limiter.record_sent(self.now, class, bytes);
            return bytes;
        }
        let mut bytes = 0;
        // The streams of either class first complete the packet that has begun to leave.
        if self.get_unsent_class(path).is_none() && self.can_use(path, class) {
            bytes = self.seal_chunks(path, class, burst);
        }
        let sender = &mut self.paths[path];
        let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, class)) else {
            return bytes;
        };
        if let Some(packet) = &mut subflow.elastic.unsent {
            // An ACK can add one segment to a packet that was sized for this burst.
            let max_count = burst + usize::from(self.now < sender.shares.pause_effect_until);
            bytes += sender.send_segments(path, packet, max_count, &mut self.emit);
        }
        subflow.elastic.unsent.take_if(|packet| packet.is_sent());
        let loss = sender.controller.signal.loss;
        subflow.elastic.probe_timer.restart(self.now, loss, self.extra_report_delay);
        bytes
    }

    /// Builds the next packet of the streams of `class`. Sends it if it needs no segments, and
    /// returns the bytes sent.
    fn seal_chunks(&mut self, path: usize, class: Class, burst: usize) -> usize {
        let segment_size = self.get_packet_size(path) + 1;
        let skip = self.compute_skip(path, class);
        let sender = &mut self.paths[path];
        let mut rate = sender.controller.get_estimate();
        if self.datagrams.has_queued(Class::Video) || !self.routed[Class::Video as usize].is_empty()
        {
            // Those packets leave between the segments.
            rate = sender.shares.get_class_rate(class, rate);
        }
        if let Some(limit) = self.session_limiter.get_packet_rate(self.now, class) {
            rate = rate.min(limit);
        }
        let batch_time = self.batch_time.max(self.flows.coalescer.peer_batch_time.as_secs_f64());
        let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, class)) else {
            return 0;
        };
        let byte_count = (rate * MAX_PACKET_TIME.max(BURSTS_PER_PACKET * batch_time))
            .min(sender.shares.get_path_rate(rate) * MAX_ACTUAL_PACKET_TIME)
            .min(subflow.elastic.length_limit.get_max_length() as f64);
        let byte_count = if self.now < sender.shares.pause_effect_until {
            byte_count.min((burst * segment_size) as f64)
        } else {
            byte_count
        };
        let packet_length =
            match compute_segment_count(byte_count, sender.controller.signal.loss, segment_size) {
                1 => segment_size,
                segment_count => segment_count * (segment_size - TRAILER_LENGTH),
            };
        let capacity = packet_length - 1 - sender.overhead.get_overhead();
        let mut writer = ChunkWriter::for_datagram(self.now, subflow, capacity);
        super::fill_packet(self.now, &mut writer, self.flows, class, skip, &sender.shares);
        let frame_length = writer.finish(self.flows);
        sender.shares.charge_turn(class, frame_length);
        self.session_limiter.record_sent(self.now, class, frame_length);
        sender.longest_packet = 0;
        let bytes = self.flush(path, class, Content::Chunks);
        let sender = &mut self.paths[path];
        let overhead = sender.longest_packet.saturating_sub(frame_length + 1);
        sender.overhead.record_sample(self.now, overhead);
        bytes
    }

    /// Sends an empty packet if the last chunks have had no receipt.
    fn send_probe(&mut self, path: usize) {
        let subflow = self.subflows.get_usable(SubflowIndex::new(path, Class::Bulk));
        let Some(subflow) = subflow.filter(|subflow| !subflow.sent_chunks.is_empty()) else {
            return;
        };
        if !self.paths[path].controller.signal.is_up() {
            return;
        }
        let is_due = self.now >= subflow.elastic.probe_timer.expires_at;
        if is_due {
            subflow.elastic.probe_timer.back_off(self.now);
        }
        self.timeout = self.timeout.min(subflow.elastic.probe_timer.expires_at);
        if is_due {
            ChunkWriter::for_datagram(self.now, subflow, 0).finish(self.flows);
            // As video, it would overtake the bulk packets in a queue.
            self.flush(path, Class::Bulk, Content::Message);
        }
    }

    /// The class of the packet whose segments have begun to leave on `path`.
    pub(super) fn get_unsent_class(&mut self, path: usize) -> Option<Class> {
        self.subflows.get_sealed_packet_mut(path).map(|packet| packet.class)
    }

    fn measure_faster_paths(&self, path: usize, class: Class) -> FasterPaths {
        let delay = self.paths[path].controller.get_forward_delay();
        let ranks = self.routes.preference_ranks[class as usize];
        let mut faster = FasterPaths { rate: 0.0, lead_bytes: 0.0 };
        let mut min_lead_bytes: f64 = 0.0;
        for other in (0..MAX_PATHS).filter(|&other| other != path && self.can_use(other, class)) {
            let sender = &self.paths[other];
            let lead_time = delay - sender.controller.get_forward_delay();
            if (1..ranks[path]).contains(&ranks[other]) {
                // That path takes only a backlog too, and must have its turn before this one.
                let lead_bytes = self.measure_faster_paths(other, class).lead_bytes;
                min_lead_bytes = min_lead_bytes.max(lead_bytes + 2.0 * SPILL_BYTES);
            }
            if (ranks[other], 0.0) < (ranks[path], lead_time) {
                let rate = sender.shares.get_class_rate(class, sender.controller.get_estimate());
                faster.rate += rate;
                faster.lead_bytes += rate * lead_time.max(0.0);
            }
        }
        FasterPaths { lead_bytes: faster.lead_bytes.max(min_lead_bytes), ..faster }
    }
}

/// What the paths before a given one carry of a class: the more preferred, and those with less delay.
struct FasterPaths {
    /// Bytes per second.
    rate: f64,
    /// The bytes that they deliver before a byte sent on the given path arrives.
    lead_bytes: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_shrink_with_the_rate_and_with_loss() {
        for (megabits, loss, expected_count) in [
            (0.5, 0.0, 1),
            (8.0, 0.0, 11),
            (1000.0, 0.0, 44),
            (1000.0, 0.003, 3),
            (1000.0, 0.02, 1),
        ] {
            assert_eq!(
                compute_segment_count(megabits * 125e3 * MAX_PACKET_TIME, loss, 1436),
                expected_count
            );
        }
    }

    #[test]
    fn bulk_gets_a_sixteenth_beside_video_at_any_packet_size() {
        for packet_length in [1400, 16_000, 63_000] {
            let mut shares = ClassShares::default();
            for _ in 0..1600 {
                shares.charge_turn(shares.select_class(true, true).unwrap(), packet_length);
            }
            let bulk_turn_count =
                shares.recent_bytes[Class::Bulk as usize] as usize / packet_length;
            assert_eq!(bulk_turn_count, 100, "packet_length {packet_length}");
        }
    }

    #[test]
    fn bulk_has_its_next_turn_in_half_a_second_after_a_large_packet() {
        let mut shares = ClassShares::default();
        shares.charge_turn(Class::Video, 1400);
        shares.charge_turn(Class::Bulk, 63_000);
        for (millis, expected_class) in [(490, Class::Video), (510, Class::Bulk)] {
            shares.update(Timestamp::ZERO + Duration::from_millis(millis));
            assert_eq!(shares.select_class(true, true), Some(expected_class));
        }
    }

    #[test]
    fn video_has_every_second_turn_if_each_packet_outlasts_the_debt_of_bulk() {
        let mut shares = ClassShares::default();
        let classes = [1, 2, 3, 4].map(|seconds| {
            shares.update(Timestamp::ZERO + Duration::from_secs(seconds));
            let class = shares.select_class(true, true).unwrap();
            shares.charge_turn(class, 63_000);
            class
        });
        assert_eq!(classes, [Class::Bulk, Class::Video, Class::Bulk, Class::Video]);
    }

    #[test]
    fn class_rate_is_what_left_during_a_backlog() {
        for (has_backlog, expected_rate) in [(false, 80_000.0), (true, 10_000.0)] {
            let mut shares = ClassShares { has_backlog, ..ClassShares::default() };
            for millis in (0..5000).step_by(10) {
                shares.update(Timestamp::ZERO + Duration::from_millis(millis));
                shares.charge_turn(Class::Video, 100);
            }
            let rate = shares.get_class_rate(Class::Video, 80_000.0);
            assert!((rate / expected_rate - 1.0).abs() < 0.02, "{rate} bytes/s");
        }
    }

    #[test]
    fn overhead_of_an_ack_is_reserved_for_one_to_two_windows() {
        let mut filter = OverheadFilter::default();
        for (millis, ack_length, expected_reserve) in [(0, 9, 9), (1000, 0, 9), (2000, 0, 0)] {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            filter.record_sample(now, DATAGRAM_OVERHEAD + ack_length);
            assert_eq!(filter.get_overhead(), DATAGRAM_OVERHEAD + expected_reserve);
        }
    }
}
