//! Follows each routed UDP packet until the peer confirms it, so that its sender can be told of a
//! loss. TCP repairs its own losses, and an error would abort a connection that is being opened.
//! Large batches are followed too, because their losses limit the length of the next ones.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{Class, SpareCapacity, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Fragment, IPV6_FRAGMENT_HEADER, SegmentLayout, is_ipv4, parse_fragment};
use crate::event::SessionEvent;
use crate::message::DatagramReceipt;
use crate::quic::recovery::LengthLimit;

/// A packet counts as lost without a receipt after one RTT and this time, which covers three reports.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// From this many unconfirmed datagrams in a class, further packets are not followed.
const MAX_UNCONFIRMED_COUNT: usize = 1 << 16;
/// A packet's number has its class above this many bits of a counter, and so takes three bytes. The
/// classes count apart because their paths can differ, which would split the ranges of the receipts.
const COUNTER_BITS: u32 = 18;
const COUNTER_MASK: u32 = (1 << COUNTER_BITS) - 1;
/// The bytes that an ICMP error quotes: IPv6, fragment and UDP headers, and 64 bytes of payload.
pub(super) const QUOTE_LENGTH: usize = 120;
/// The most datagrams whose fragments can leave interleaved and still be followed.
const MAX_FRAGMENTED_COUNT: usize = 16;
const PROTOCOL_UDP: u8 = 17;

/// The routed packets of a session that have no receipt yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnconfirmedPackets {
    #[serde(skip)]
    length_limit: LengthLimit,
    /// Whether the peer's latest report says that it reads batches.
    #[serde(skip)]
    pub(crate) is_batch_accepted: bool,
    classes: [ClassPackets; 4],
    /// The identification and the start of the latest first fragments. An error must quote that.
    first_fragments: VecDeque<(u32, Vec<u8>)>,
    /// Always false. Release 0.2.1 requires this field in the handover state.
    is_disabled: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct ClassPackets {
    /// One entry per counter value from `first_counter`; `None` once it is confirmed.
    packets: VecDeque<Option<SentPacket>>,
    first_counter: u32,
    /// The counter value of one packet of each batch of several segments, and the batch's length.
    #[serde(skip)]
    batches: VecDeque<(u32, usize)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct SentPacket {
    /// Empty if the loss causes no error.
    quote: Vec<u8>,
    lost_at: Timestamp,
}

impl UnconfirmedPackets {
    /// Returns the number for the header of a packet that leaves now; 0 if it needs no receipt.
    pub(crate) fn record_packet(
        &mut self,
        now: Timestamp,
        class: Class,
        rtt: Duration,
        packet: &[u8],
    ) -> u32 {
        let Some(quote) = self.build_quote(packet) else { return 0 };
        self.add_packets(class, [quote], now + rtt + RECEIPT_TIMEOUT)
    }

    /// Like [`record_packet`](Self::record_packet), for a packet of a batch. Each datagram of a GSO
    /// packet takes a number, and the result is the first.
    pub(crate) fn record_segments(
        &mut self,
        now: Timestamp,
        class: Class,
        rtt: Duration,
        packet: &[u8],
        segment_size: u16,
    ) -> u32 {
        match parse_udp_layout(packet, segment_size) {
            Some(it) => {
                self.add_packets(class, it.iter_quotes(packet, 0), now + rtt + RECEIPT_TIMEOUT)
            }
            None => self.record_packet(now, class, rtt, packet),
        }
    }

    /// Follows a batch of `length` bytes by its last packet, which has `number` so far. Returns the
    /// number for that packet's header.
    pub(crate) fn record_batch(
        &mut self,
        now: Timestamp,
        class: Class,
        rtt: Duration,
        mut number: u32,
        length: usize,
    ) -> u32 {
        if number == 0 {
            number = self.add_packets(class, [Vec::new()], now + rtt + RECEIPT_TIMEOUT);
        }
        let batch = (number != 0).then_some((number & COUNTER_MASK, length));
        self.classes[class as usize].batches.extend(batch);
        number
    }

    /// Takes a packet of `length` bytes that has left alone. A limit that permits no batch grows only
    /// by these, so slowly that trying a batch again loses under 1% of the packets.
    pub(crate) fn record_single_packet(&mut self, length: usize) {
        self.length_limit.record_outcome(length / 16, true);
    }

    /// The longest batch, given the losses of earlier ones.
    pub(crate) fn get_max_batch_length(&self) -> usize {
        self.length_limit.get_max_length()
    }

    /// Follows all of `quotes` or none. Returns the number of the first.
    fn add_packets(
        &mut self,
        class: Class,
        quotes: impl IntoIterator<Item = Vec<u8>>,
        lost_at: Timestamp,
    ) -> u32 {
        let ClassPackets { packets, first_counter, .. } = &mut self.classes[class as usize];
        if packets.len() >= MAX_UNCONFIRMED_COUNT {
            return 0;
        }
        let counter = (*first_counter + packets.len() as u32) & COUNTER_MASK;
        packets.extend(quotes.into_iter().map(|quote| Some(SentPacket { quote, lost_at })));
        (class as u32 + 1) << COUNTER_BITS | counter
    }

    /// Takes the receipts of a report.
    pub(crate) fn handle_receipts(&mut self, receipts: Option<&[DatagramReceipt]>) {
        for receipt in receipts.into_iter().flatten() {
            // A range can continue from the last counter value of one class into the next class.
            for (index, class) in (1..).zip(&mut self.classes) {
                let start = receipt.first.max(index << COUNTER_BITS);
                let end =
                    receipt.first.saturating_add(receipt.count).min((index + 1) << COUNTER_BITS);
                // The start of a very long range has the counter values of the next packets.
                let start = start.max(end.saturating_sub(2 * MAX_UNCONFIRMED_COUNT as u64));
                if start < end {
                    class.confirm_packets(start as u32 & COUNTER_MASK, (end - start) as usize);
                }
            }
        }
        // A class keeps to one path, so a batch is lost if a later one has arrived.
        for class in &mut self.classes {
            let last_index = class.batches.iter().rposition(|it| class.is_resolved(it.0));
            for _ in 0..last_index.map_or(0, |index| index + 1) {
                let Some((counter, length)) = class.batches.pop_front() else { break };
                self.length_limit.record_outcome(length, class.is_resolved(counter));
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.classes.iter().map(ClassPackets::poll_timeout).fold(Timestamp::MAX, Timestamp::min)
    }

    /// Returns the start of a packet that counts as lost at `now`.
    pub(crate) fn pop_lost_packet(&mut self, now: Timestamp) -> Option<Vec<u8>> {
        loop {
            let mut classes = self.classes.iter_mut();
            let sent = classes.find(|it| !it.packets.is_empty() && it.poll_timeout() <= now)?;
            let packet = sent.packets.front_mut()?.take()?;
            if let Some((_, length)) = sent.batches.pop_front_if(|it| it.0 == sent.first_counter) {
                self.length_limit.record_outcome(length, false);
            }
            sent.remove_resolved();
            if !packet.quote.is_empty() {
                return Some(packet.quote);
            }
        }
    }

    pub(crate) fn release_spare_capacity(&mut self) {
        for class in &mut self.classes {
            class.packets.release_spare_capacity();
            class.batches.release_spare_capacity();
        }
    }

    /// Returns an event for each UDP packet of `dropped`, which a queue has not sent.
    pub(crate) fn build_refusals(
        &mut self,
        dropped: Vec<Vec<u8>>,
    ) -> impl Iterator<Item = SessionEvent> {
        let quotes = dropped.into_iter().filter_map(|packet| self.build_quote(&packet));
        quotes.map(SessionEvent::RoutedExpired)
    }

    /// What an error about `packet` must quote; `None` unless it is UDP with a known first fragment.
    fn build_quote(&mut self, packet: &[u8]) -> Option<Vec<u8>> {
        let quote = is_udp(packet).then(|| packet[..packet.len().min(QUOTE_LENGTH)].to_vec())?;
        match parse_fragment(packet) {
            None => {}
            Some(Fragment { identification, is_first: true }) => {
                self.first_fragments.truncate(MAX_FRAGMENTED_COUNT - 1);
                self.first_fragments.push_front((identification, quote.clone()));
            }
            Some(Fragment { identification, .. }) => {
                let first = self.first_fragments.iter().find(|first| first.0 == identification);
                return first.map(|(_, quote)| quote.clone());
            }
        }
        Some(quote)
    }
}

impl ClassPackets {
    fn confirm_packets(&mut self, counter: u32, count: usize) {
        // The range can start before `first_counter`, because receipts are repeated.
        let start = (counter.wrapping_sub(self.first_counter) & COUNTER_MASK) as usize;
        let wrapped_end = (start + count).saturating_sub(1 << COUNTER_BITS);
        let length = self.packets.len();
        for range in [start.min(length)..(start + count).min(length), 0..wrapped_end.min(length)] {
            self.packets.range_mut(range).for_each(|packet| *packet = None);
        }
        self.remove_resolved();
    }

    fn is_resolved(&self, counter: u32) -> bool {
        let index = counter.wrapping_sub(self.first_counter) & COUNTER_MASK;
        self.packets.get(index as usize).is_none_or(Option::is_none)
    }

    fn remove_resolved(&mut self) {
        while self.packets.pop_front_if(|packet| packet.is_none()).is_some() {
            self.first_counter = (self.first_counter + 1) & COUNTER_MASK;
        }
    }

    fn poll_timeout(&self) -> Timestamp {
        self.packets.front().and_then(Option::as_ref).map_or(Timestamp::MAX, |sent| sent.lost_at)
    }
}

/// The numbers that a receipt confirms for a received `packet` whose header has `first_number`.
pub(crate) fn iter_numbers(
    first_number: u32,
    packet: &[u8],
    segment_size: u16,
) -> impl Iterator<Item = u32> + use<> {
    let count = parse_udp_layout(packet, segment_size)
        .map_or(1, |layout| layout.count_segments(packet.len() - layout.header_length));
    (0..count as u32)
        .map(move |it| first_number & !COUNTER_MASK | first_number.wrapping_add(it) & COUNTER_MASK)
}

/// `None` unless `packet` is a GSO packet of UDP.
fn parse_udp_layout(packet: &[u8], segment_size: u16) -> Option<SegmentLayout> {
    (segment_size != 0 && is_udp(packet)).then(|| SegmentLayout::parse(packet, segment_size))?
}

/// IPv6 extension headers other than the fragment header hide the protocol.
pub(crate) fn is_udp(packet: &[u8]) -> bool {
    let protocol_index = match packet.get(6) {
        _ if is_ipv4(packet) => 9,
        Some(&IPV6_FRAGMENT_HEADER) => 40,
        _ => 6,
    };
    packet.get(protocol_index) == Some(&PROTOCOL_UDP)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROTOCOL_TCP: u8 = 6;

    /// An IPv4 packet whose last byte is `label`.
    fn build_packet(protocol: u8, fragment_field: u16, label: u8) -> Vec<u8> {
        let mut packet = vec![0; 29];
        (packet[0], packet[9], packet[28]) = (0x45, protocol, label);
        packet[6..8].copy_from_slice(&fragment_field.to_be_bytes());
        packet
    }

    fn record_packet(sent: &mut UnconfirmedPackets, packet: &[u8]) -> u64 {
        sent.record_packet(Timestamp::ZERO, Class::Voice, Duration::ZERO, packet).into()
    }

    fn confirm_range(sent: &mut UnconfirmedPackets, first: u64, count: u64) {
        sent.handle_receipts(Some(&[DatagramReceipt { first, count, expired: false }]));
    }

    fn list_lost_labels(sent: &mut UnconfirmedPackets) -> Vec<u8> {
        let pop_packet = || sent.pop_lost_packet(Timestamp::ZERO + RECEIPT_TIMEOUT);
        std::iter::from_fn(pop_packet).map(|quote| quote[28]).collect()
    }

    #[test]
    fn only_unconfirmed_udp_is_lost_also_when_the_counter_wraps() {
        for first_counter in [0, COUNTER_MASK - 2] {
            let mut sent = UnconfirmedPackets::default();
            sent.classes[Class::Voice as usize].first_counter = first_counter;
            assert_eq!(record_packet(&mut sent, &build_packet(PROTOCOL_TCP, 0, 9)), 0);
            let numbers = [0, 1, 2, 3, 4]
                .map(|it| record_packet(&mut sent, &build_packet(PROTOCOL_UDP, 0, it)));
            confirm_range(&mut sent, numbers[0], 1);
            confirm_range(&mut sent, numbers[0], 2);
            confirm_range(&mut sent, numbers[3], 1);
            assert_eq!(sent.pop_lost_packet(Timestamp::ZERO), None);
            assert_eq!(list_lost_labels(&mut sent), [2, 4]);
            confirm_range(&mut sent, 0, u64::MAX);
        }
    }

    #[test]
    fn each_datagram_of_a_gso_packet_is_confirmed_or_lost_also_when_the_counter_wraps() {
        let mut sent = UnconfirmedPackets::default();
        sent.classes[Class::Bulk as usize].first_counter = COUNTER_MASK - 4;
        for (labels, is_received) in [([1, 2, 3], false), ([4, 5, 6], true), ([7, 8, 9], false)] {
            let mut packet = Vec::new();
            let builder = etherparse::PacketBuilder::ipv4([1; 4], [2; 4], 64).udp(1, 2);
            builder.write(&mut packet, &labels).unwrap();
            let first =
                sent.record_segments(Timestamp::ZERO, Class::Bulk, Duration::ZERO, &packet, 1);
            for number in iter_numbers(first, &packet, 1).filter(|_| is_received) {
                confirm_range(&mut sent, number.into(), 1);
            }
        }
        assert_eq!(list_lost_labels(&mut sent), [1, 2, 3, 7, 8, 9]);
    }

    #[test]
    fn range_of_all_counter_values_confirms_no_later_packet() {
        let mut sent = UnconfirmedPackets::default();
        sent.classes[Class::Voice as usize].first_counter = COUNTER_MASK;
        let [_, first] =
            [1, 2].map(|it| record_packet(&mut sent, &build_packet(PROTOCOL_UDP, 0, it)));
        confirm_range(&mut sent, first, 1 << COUNTER_BITS);
        assert_eq!(list_lost_labels(&mut sent), [2]);
    }

    #[test]
    fn lost_fragment_is_reported_with_the_first_of_its_datagram() {
        let mut sent = UnconfirmedPackets::default();
        let number = record_packet(&mut sent, &build_packet(PROTOCOL_UDP, 0x2000, 1));
        record_packet(&mut sent, &build_packet(PROTOCOL_UDP, 100, 2));
        confirm_range(&mut sent, number, 1);
        assert_eq!(list_lost_labels(&mut sent), [1]);
    }
}
