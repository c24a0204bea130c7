//! The queues of routed IP packets: flow queueing with CoDel (RFC 8290), and L4S marking.
//!
//! The controller decides how much routed traffic may leave in all. These queues tell each flow's
//! own endpoints, by marks or drops, how fast that flow may be.

pub(crate) mod batch;
mod confirmation;
mod offload;
#[cfg(test)]
mod offload_tests;
mod queued_packet;
mod spacing;
mod sparse;

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{SpareCapacity, Timestamp};
use rustc_hash::FxHashMap;

pub(crate) use self::confirmation::{UnconfirmedPackets, is_udp, iter_numbers};
pub use self::offload::{MAX_GSO_SEGMENTS, SegmentLayout, complete_checksum};
use self::queued_packet::QueuedPacket;
use self::spacing::BatchSpacing;
use self::sparse::SparsePackets;

/// The largest routed IP packet. It fits one QUIC DATAGRAM frame on a 1,500-byte path.
pub const ROUTED_MTU: usize = 1400;
/// CoDel's default target and interval (RFC 8289). Both grow with the path's RTT.
const MIN_TARGET: Duration = Duration::from_millis(5);
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Far enough under `MAX_SOJOURN` that a responsive flow gets marks before it loses packets.
const MAX_TARGET: Duration = Duration::from_millis(100);
/// The threshold for L4S marks (RFC 9332).
const L4S_THRESHOLD: Duration = Duration::from_millis(1);
/// A flow that ignores marks loses the packets that wait longer than this.
const MAX_SOJOURN: Duration = Duration::from_millis(500);
/// The most bytes and flow queues of one class. Above the first, the longest queue loses packets.
const MAX_BYTES: usize = 4 << 20;
const BUCKET_COUNT: u64 = 1024;
/// A flow that has since queued more than this has no sparse packets: they only began its burst.
const MAX_SPARSE_BYTES: usize = 2 * ROUTED_MTU;
/// The most bytes that one overflow drops.
const MAX_DROP_BYTES: usize = 64 * ROUTED_MTU;
/// A flow can exceed its turn by the fragments of one largest datagram.
const MIN_DEFICIT: isize = -(1 << 17);

const NOT_ECT: u8 = 0;
const ECT_1: u8 = 1;
const CE: u8 = 3;
const IPV6_FRAGMENT_HEADER: u8 = 44;

/// The routed packets of one class.
#[derive(Default)]
pub struct RoutedQueue {
    flows: FxHashMap<u64, FlowQueue>,
    /// Flows that have just become active go first, so that sparse flows see no queue.
    new_flows: VecDeque<u64>,
    old_flows: VecDeque<u64>,
    /// Flows whose next packet continues a datagram go before all. Linux discards a datagram if 64 other
    /// fragments of its source come between two of its own. Entries can be stale.
    continued_flows: VecDeque<u64>,
    sparse: SparsePackets,
    pub(crate) spacing: BatchSpacing,
    /// The bucket of the latest packet that has left.
    latest_bucket: u64,
    byte_count: usize,
    /// Until then, the queue can hold packets that have waited for a working path.
    stalled_until: Timestamp,
    /// The packets that were accepted and never sent.
    pub(crate) drop_count: u64,
}

#[derive(Default)]
struct FlowQueue {
    packets: VecDeque<QueuedPacket>,
    byte_count: usize,
    deficit: isize,
    is_active: bool,
    /// When the next classic signal is due, while the delay is above the target.
    next_signal_at: Option<Timestamp>,
    signal_count: u32,
    signalled_at: Timestamp,
    /// The identification in the latest first fragment, and whether that fragment was sent.
    datagram_identification: Option<u32>,
    is_datagram_sent: bool,
}

/// What may leave a queue next.
#[derive(Clone, Copy)]
pub(crate) struct PopLimits {
    /// The path's, which bounds how fast endpoints can react.
    pub(crate) rtt: Duration,
    /// The longest GSO packet. With 0, only ordinary packets leave.
    pub(crate) max_length: usize,
    /// The bytes of a flow's turn.
    pub(crate) quantum: usize,
}

impl PopLimits {
    pub(crate) fn for_single_packet(rtt: Duration) -> Self {
        Self { rtt, max_length: 0, quantum: ROUTED_MTU }
    }
}

/// A packet that has left a queue.
pub(crate) struct PoppedPacket {
    pub(crate) segment_size: u16,
    sojourn: Duration,
}

/// What a queue does with its next packet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Send,
    Mark,
    /// Drops one segment, as a congestion signal.
    Drop,
    /// Drops all segments.
    Expire,
}

struct Fragment {
    identification: u32,
    is_first: bool,
}

impl RoutedQueue {
    /// Whether no packet waits.
    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }

    /// Queues a valid IP packet of the flow with `flow_hash`. Returns the start of each segment that this drops.
    pub fn push(&mut self, now: Timestamp, flow_hash: u64, packet: &[u8]) -> Vec<Vec<u8>> {
        self.push_segments(now, flow_hash, packet, None)
    }

    /// Like [`push`](Self::push). With a `layout`, `packet` is a GSO packet.
    pub(crate) fn push_segments(
        &mut self,
        now: Timestamp,
        flow_hash: u64,
        packet: &[u8],
        layout: Option<SegmentLayout>,
    ) -> Vec<Vec<u8>> {
        let bucket = flow_hash % BUCKET_COUNT;
        let flow = self.flows.entry(bucket).or_default();
        flow.packets.push_back(QueuedPacket::new(now, packet, layout));
        flow.byte_count += packet.len();
        self.byte_count += packet.len();
        if !std::mem::replace(&mut flow.is_active, true) {
            flow.deficit = ROUTED_MTU as isize;
            self.new_flows.push_back(bucket);
        }
        // Only the flow that was spaced waits.
        if bucket != self.latest_bucket {
            self.spacing.next_send_at = Timestamp::ZERO;
        }
        if flow.byte_count <= ROUTED_MTU {
            self.sparse.push_entry(now, bucket);
        }
        self.record_continuation(bucket);
        if self.byte_count > MAX_BYTES { self.shorten_longest_flow() } else { Vec::new() }
    }

    /// Removes the packets for which `is_selected` holds, given the time at which they were queued.
    /// Returns them as ordinary packets.
    pub fn extract_packets(
        &mut self,
        mut is_selected: impl FnMut(Timestamp, &[u8]) -> bool,
    ) -> Vec<Vec<u8>> {
        let mut extracted = Vec::new();
        for bucket in self.new_flows.iter().chain(&self.old_flows) {
            let Some(flow) = self.flows.get_mut(bucket) else { continue };
            for packet in std::mem::take(&mut flow.packets) {
                if is_selected(packet.queued_at, &packet.bytes) {
                    flow.byte_count -= packet.get_length();
                    self.byte_count -= packet.get_length();
                    packet.split_into(&mut extracted);
                } else {
                    flow.packets.push_back(packet);
                }
            }
        }
        extracted
    }

    /// Removes the packets that are too old for lack of a working path, not by congestion.
    pub(crate) fn extract_stalled_packets(
        &mut self,
        now: Timestamp,
        has_path: bool,
    ) -> Vec<Vec<u8>> {
        if self.is_empty() {
            return Vec::new();
        }
        if !has_path {
            self.stalled_until = now + MAX_SOJOURN;
        }
        let is_expired = |queued_at| now - queued_at > MAX_SOJOURN;
        let has_expired =
            |flow: &FlowQueue| flow.packets.front().is_some_and(|it| is_expired(it.queued_at));
        if now >= self.stalled_until || !self.flows.values().any(has_expired) {
            return Vec::new();
        }
        self.extract_packets(|queued_at, _| is_expired(queued_at))
    }

    /// The start of each waiting segment.
    pub(crate) fn list_quotes(&self) -> Vec<Vec<u8>> {
        let mut quotes = Vec::new();
        let packets = self.flows.values().flat_map(|flow| &flow.packets);
        packets.for_each(|packet| packet.append_quotes(&mut quotes));
        quotes
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.byte_count
    }

    /// Whether all waiting packets belong to the flow that has sent last.
    pub(crate) fn has_one_flow(&self) -> bool {
        self.flows.get(&self.latest_bucket).is_some_and(|flow| flow.byte_count == self.byte_count)
    }

    pub(crate) fn release_spare_capacity(&mut self) {
        self.flows.values_mut().for_each(|flow| flow.packets.release_spare_capacity());
        // This removes the entries of the packets that have left.
        self.find_sparse_flow();
        self.sparse.release_spare_capacity();
    }

    /// Returns the start of each segment that this drops.
    pub(crate) fn shorten_longest_flow(&mut self) -> Vec<Vec<u8>> {
        let Some(longest) = self.flows.values_mut().max_by_key(|flow| flow.byte_count) else {
            return Vec::new();
        };
        // Dropping many at once keeps the search rare, as in RFC 8290, section 4.1.
        let remaining_bytes = longest.byte_count - (longest.byte_count / 2).min(MAX_DROP_BYTES);
        let mut dropped = Vec::new();
        while longest.byte_count > remaining_bytes
            && let Some(packet) = longest.packets.pop_front()
        {
            longest.byte_count -= packet.get_length();
            self.byte_count -= packet.get_length();
            self.drop_count += packet.count_segments() as u64;
            packet.append_quotes(&mut dropped);
        }
        dropped
    }

    /// When the next packet of a sparse flow may leave without a turn of its class.
    pub(crate) fn get_sparse_send_time(&mut self) -> Option<Timestamp> {
        self.find_sparse_flow().map(|(_, send_at)| send_at)
    }

    /// Removes that packet, and returns it unless it is added to `dropped`.
    pub(crate) fn pop_sparse(
        &mut self,
        now: Timestamp,
        rtt: Duration,
        dropped: &mut Vec<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let (bucket, _) = self.find_sparse_flow()?;
        self.sparse.pop_entry();
        let mut packet = Vec::new();
        let limits = PopLimits::for_single_packet(rtt);
        self.pop_from_flow(now, limits, bucket, &mut packet, dropped).map(|_| packet)
    }

    /// Records the bytes on the wire of a packet from [`pop_sparse`](Self::pop_sparse).
    pub(crate) fn record_sparse_sent(&mut self, now: Timestamp, byte_count: usize) {
        self.sparse.record_sent(now, byte_count);
    }

    fn find_sparse_flow(&mut self) -> Option<(u64, Timestamp)> {
        self.sparse.find_next_entry(|bucket, queued_at| {
            let flow = self.flows.get(&bucket).filter(|flow| flow.byte_count <= MAX_SPARSE_BYTES);
            let oldest = flow.and_then(|flow| flow.packets.front());
            oldest.is_some_and(|oldest| oldest.queued_at <= queued_at)
        })
    }

    /// Like [`pop`](Self::pop), for a caller that refuses no dropped packet.
    pub fn pop_with_sojourn(
        &mut self,
        now: Timestamp,
        rtt: Duration,
    ) -> Option<(Vec<u8>, Duration)> {
        let mut packet = Vec::new();
        let popped =
            self.pop(now, PopLimits::for_single_packet(rtt), &mut packet, &mut Vec::new())?;
        Some((packet, popped.sojourn))
    }

    /// Appends the next packet to `output`. Those before it are added to `dropped`.
    pub(crate) fn pop(
        &mut self,
        now: Timestamp,
        limits: PopLimits,
        output: &mut Vec<u8>,
        dropped: &mut Vec<Vec<u8>>,
    ) -> Option<PoppedPacket> {
        let start = output.len();
        loop {
            let bucket = self.select_flow(limits.quantum)?;
            if let Some(popped) = self.pop_from_flow(now, limits, bucket, output, dropped) {
                self.flows.entry(bucket).or_default().deficit -= (output.len() - start) as isize;
                return Some(popped);
            }
        }
    }

    /// The bucket whose turn it is.
    fn select_flow(&mut self, quantum: usize) -> Option<u64> {
        while let Some(bucket) = self.continued_flows.pop_front() {
            if self.flows.get(&bucket).is_some_and(FlowQueue::continues_datagram) {
                return Some(bucket);
            }
        }
        loop {
            let is_new = !self.new_flows.is_empty();
            let list = if is_new { &mut self.new_flows } else { &mut self.old_flows };
            let bucket = *list.front()?;
            let flow = self.flows.get_mut(&bucket)?;
            if flow.deficit > 0 && !flow.packets.is_empty() {
                return Some(bucket);
            }
            list.pop_front();
            flow.is_active = is_new || flow.deficit <= 0;
            if flow.deficit <= 0 {
                flow.deficit += quantum as isize;
            }
            if flow.is_active {
                self.old_flows.push_back(bucket);
            }
        }
    }

    /// Removes the oldest segments of `bucket`, and appends them to `output` or to `dropped`.
    fn pop_from_flow(
        &mut self,
        now: Timestamp,
        limits: PopLimits,
        bucket: u64,
        output: &mut Vec<u8>,
        dropped: &mut Vec<Vec<u8>>,
    ) -> Option<PoppedPacket> {
        let flow = self.flows.get_mut(&bucket)?;
        let mut packet = flow.packets.pop_front()?;
        let (sojourn, queued_length) = (now - packet.queued_at, packet.get_length());
        let mut length = packet.get_part_length(limits.max_length);
        let has_standing_queue = flow.byte_count - length > ROUTED_MTU;
        let verdict =
            flow.judge_packet(now, sojourn, limits.rtt, &packet.bytes, has_standing_queue);
        let (start, mut popped) = (output.len(), None);
        match verdict {
            Verdict::Send | Verdict::Mark => {
                let segment_size = packet.take_part(length, output);
                if verdict == Verdict::Mark {
                    mark_congestion(&mut output[start..]);
                }
                popped = Some(PoppedPacket { segment_size, sojourn });
            }
            Verdict::Drop => {
                length = packet.get_part_length(0);
                packet.take_part(length, output);
                self.drop_count += 1;
                dropped.push(output.split_off(start));
            }
            Verdict::Expire => {
                length = queued_length;
                self.drop_count += packet.count_segments() as u64;
                packet.append_quotes(dropped);
            }
        }
        if popped.is_none() {
            tracing::debug!(?sojourn, "dropped a routed packet");
        }
        let mut removed_bytes = queued_length;
        if length < queued_length {
            removed_bytes -= packet.get_length();
            flow.packets.push_front(packet);
        }
        flow.byte_count -= removed_bytes;
        self.byte_count -= removed_bytes;
        self.latest_bucket = bucket;
        self.record_continuation(bucket);
        popped
    }

    fn record_continuation(&mut self, bucket: u64) {
        if self.flows.get(&bucket).is_some_and(FlowQueue::continues_datagram)
            && !self.continued_flows.contains(&bucket)
        {
            self.continued_flows.push_front(bucket);
        }
    }
}

impl FlowQueue {
    /// Whether its next packet is a later fragment of the datagram that it has begun.
    fn continues_datagram(&self) -> bool {
        let next = self.packets.front().and_then(|packet| parse_fragment(&packet.bytes));
        self.deficit > MIN_DEFICIT
            && next.is_some_and(|it| {
                !it.is_first && self.datagram_identification == Some(it.identification)
            })
    }

    /// Like [`select_signal`](Self::select_signal), but later fragments share the outcome of the
    /// first. Their wait behind each other is no congestion, and they are useless unless all arrive.
    fn judge_packet(
        &mut self,
        now: Timestamp,
        sojourn: Duration,
        rtt: Duration,
        packet: &[u8],
        has_standing_queue: bool,
    ) -> Verdict {
        let fragment = parse_fragment(packet);
        if let Some(Fragment { identification, is_first: false }) = fragment
            && self.datagram_identification == Some(identification)
        {
            if !has_standing_queue {
                self.next_signal_at = None;
            }
            return if self.is_datagram_sent { Verdict::Send } else { Verdict::Drop };
        }
        let verdict = self.select_signal(now, sojourn, rtt, get_ecn(packet), has_standing_queue);
        if let Some(Fragment { identification, is_first: true }) = fragment {
            self.datagram_identification = Some(identification);
            self.is_datagram_sent = matches!(verdict, Verdict::Send | Verdict::Mark);
        }
        verdict
    }

    /// Decides whether a packet with the codepoint `ecn` tells its sender that the flow is too fast.
    fn select_signal(
        &mut self,
        now: Timestamp,
        sojourn: Duration,
        rtt: Duration,
        ecn: u8,
        has_standing_queue: bool,
    ) -> Verdict {
        if sojourn > MAX_SOJOURN {
            return Verdict::Expire;
        }
        let is_signalled = if ecn == ECT_1 {
            has_standing_queue && sojourn > L4S_THRESHOLD
        } else {
            // A classic sender fills its path only with a queue, which here delays no other flow.
            // It also needs two round trips to drain that queue (journal/routed-queues.md).
            let target = rtt.clamp(MIN_TARGET, MAX_TARGET);
            let interval = MIN_INTERVAL.max(2 * (rtt + target));
            self.run_codel(now, has_standing_queue && sojourn > target, interval)
        };
        match (is_signalled, ecn) {
            (false, _) => Verdict::Send,
            (true, NOT_ECT) => Verdict::Drop,
            (true, _) => Verdict::Mark,
        }
    }

    fn run_codel(&mut self, now: Timestamp, is_above_target: bool, interval: Duration) -> bool {
        if !is_above_target {
            self.next_signal_at = None;
            return false;
        }
        let Some(due_at) = self.next_signal_at else {
            let is_recent = now - self.signalled_at < 16 * interval;
            self.signal_count = if is_recent { self.signal_count / 2 } else { 0 };
            self.next_signal_at = Some(now + interval);
            return false;
        };
        if now >= due_at {
            self.signal_count += 1;
            self.signalled_at = now;
            self.next_signal_at =
                Some(due_at + interval.div_f64(f64::from(self.signal_count).sqrt()));
        }
        now >= due_at
    }
}

fn is_ipv4(packet: &[u8]) -> bool {
    packet[0] >> 4 == 4
}

/// An IPv6 fragment header counts only directly after the fixed header.
fn parse_fragment(packet: &[u8]) -> Option<Fragment> {
    let read_word = |index: usize| Some(u32::from_be_bytes(*packet.get(index..)?.first_chunk()?));
    let (identification, offset, has_more) = if is_ipv4(packet) {
        let word = read_word(4)?;
        (word >> 16, word & 0x1fff, word & 0x2000 != 0)
    } else {
        let word = read_word(40).filter(|_| packet[6] == IPV6_FRAGMENT_HEADER)?;
        (read_word(44)?, word & 0xfff8, word & 1 != 0)
    };
    (has_more || offset > 0).then_some(Fragment { identification, is_first: offset == 0 })
}

fn get_ecn(packet: &[u8]) -> u8 {
    if is_ipv4(packet) { packet[1] & 3 } else { packet[1] >> 4 & 3 }
}

/// Sets CE, and updates the IPv4 header checksum (RFC 1624, equation 3).
fn mark_congestion(packet: &mut [u8]) {
    if !is_ipv4(packet) {
        packet[1] |= CE << 4;
        return;
    }
    let read_word =
        |packet: &[u8], index: usize| u16::from_be_bytes([packet[index], packet[index + 1]]);
    let old_word = read_word(packet, 0);
    packet[1] |= CE;
    let mut sum =
        u32::from(!read_word(packet, 10)) + u32::from(!old_word) + u32::from(read_word(packet, 0));
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    packet[10..12].copy_from_slice(&(!(sum as u16)).to_be_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_packet(queue: &mut RoutedQueue, now: Timestamp, rtt: Duration) -> Option<Vec<u8>> {
        queue.pop_with_sojourn(now, rtt).map(|(packet, _)| packet)
    }

    fn sum_header(packet: &[u8]) -> u32 {
        packet[..20].chunks(2).map(|word| u32::from(word[0]) << 8 | u32::from(word[1])).sum::<u32>()
            % 0xffff
    }

    /// Offers twice the service rate for 400 ms, and returns the packets that leave.
    fn simulate_overload(ecn: u8) -> Vec<Vec<u8>> {
        let mut packet = vec![7; 1000];
        packet[..2].copy_from_slice(&[0x45, ecn]);
        let (mut queue, mut output) = (RoutedQueue::default(), Vec::new());
        for millis in 0..400u16 {
            let now = Timestamp::from_nanos(u64::from(millis) * 1_000_000);
            for index in [2 * millis, 2 * millis + 1] {
                packet[20..22].copy_from_slice(&index.to_be_bytes());
                queue.push(now, 1, &packet);
            }
            output.extend(pop_packet(&mut queue, now, Duration::ZERO));
        }
        assert!(output.iter().all(|output| sum_header(output) == sum_header(&packet)));
        output
    }

    #[test]
    fn each_kind_of_flow_gets_its_own_signal() {
        let count_marks =
            |packets: Vec<Vec<u8>>| packets.iter().filter(|packet| get_ecn(packet) == CE).count();
        let get_last_index =
            |packets: Vec<Vec<u8>>| u16::from_be_bytes([packets[399][20], packets[399][21]]);
        assert!(count_marks(simulate_overload(ECT_1)) > 390);
        assert!((2..10).contains(&count_marks(simulate_overload(2))));
        assert_eq!(get_last_index(simulate_overload(2)), 399);
        assert_eq!(count_marks(simulate_overload(NOT_ECT)), 0);
        assert!(get_last_index(simulate_overload(NOT_ECT)) > 400);
    }

    #[test]
    fn classic_flow_may_queue_for_one_rtt() {
        let count_marks = |sojourn_ms: u64| {
            let (mut queue, mut mark_count) = (RoutedQueue::default(), 0);
            for millis in 0..1000 {
                let now = Timestamp::from_nanos(millis * 1_000_000);
                queue.push(now, 1, &[[0x45, 2]; 500].concat());
                if millis >= sojourn_ms {
                    let packet = pop_packet(&mut queue, now, Duration::from_millis(60)).unwrap();
                    mark_count += usize::from(get_ecn(&packet) == CE);
                }
            }
            mark_count
        };
        assert_eq!(count_marks(59), 0);
        assert!(count_marks(61) > 0);
    }

    #[test]
    fn overload_drops_only_whole_datagrams() {
        const FRAGMENT_COUNT: u8 = 20;
        for version in [4, 6] {
            let (mut queue, mut sent_counts) = (RoutedQueue::default(), [0; 200]);
            for millis in 0..4000 {
                let now = Timestamp::from_nanos(millis * 1_000_000);
                for index in (0..FRAGMENT_COUNT).filter(|_| millis < 2000 && millis % 10 == 0) {
                    let (number, has_more) =
                        ((millis / 10) as u8, u8::from(index + 1 < FRAGMENT_COUNT));
                    let mut packet = [number; 1000];
                    packet[..8].copy_from_slice(&[0x45, 0, 0, 0, 0, number, has_more << 5, index]);
                    if version == 6 {
                        packet[..7].copy_from_slice(&[0x60, 0, 0, 0, 0, 0, IPV6_FRAGMENT_HEADER]);
                        packet[42..44].copy_from_slice(&[index, has_more]);
                    }
                    queue.push(now, 1, &packet);
                }
                if let Some(packet) = pop_packet(&mut queue, now, Duration::ZERO) {
                    sent_counts[usize::from(packet[999])] += 1;
                }
            }
            assert!(sent_counts.iter().all(|count| [0, FRAGMENT_COUNT].contains(count)));
            let whole_count = sent_counts.iter().filter(|count| **count > 0).count();
            assert!((100..130).contains(&whole_count), "IPv{version}: {whole_count} datagrams");
            assert_eq!(
                queue.drop_count as usize,
                (200 - whole_count) * usize::from(FRAGMENT_COUNT)
            );
        }
    }

    #[test]
    fn fragments_of_a_datagram_leave_together() {
        let mut queue = RoutedQueue::default();
        for (flow, index) in (0..40).flat_map(|flow| [0, 1, 2].map(|index| (flow, index))) {
            let mut packet = [0; ROUTED_MTU];
            packet[..8].copy_from_slice(&[0x45, 0, 0, 0, 0, flow, u8::from(index < 2) << 5, index]);
            queue.push(Timestamp::ZERO, flow.into(), &packet);
        }
        let packets =
            std::iter::from_fn(|| pop_packet(&mut queue, Timestamp::ZERO, Duration::ZERO));
        assert!(packets.map(|packet| packet[5]).eq((0..40).flat_map(|flow| [flow; 3])));
    }

    #[test]
    fn sparse_flow_passes_a_flood() {
        let mut queue = RoutedQueue::default();
        for _ in 0..10_000 {
            queue.push(Timestamp::ZERO, 1, &[0x45; 1400]);
        }
        assert!(queue.byte_count <= MAX_BYTES);
        assert_eq!(queue.drop_count as usize + queue.byte_count / 1400, 10_000);
        pop_packet(&mut queue, Timestamp::ZERO, Duration::ZERO);
        queue.push(Timestamp::ZERO, 2, &[0x45; 84]);
        assert_eq!(pop_packet(&mut queue, Timestamp::ZERO, Duration::ZERO).unwrap().len(), 84);
    }
}
