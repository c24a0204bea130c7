//! Finds the UDP packets that another connector has not confirmed, so that their senders get an
//! ICMP error (promise 3).

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{DropCause, Timestamp};

use crate::message::PoolReceipt;

/// Over the time for which a receiver repeats its receipt. The error is due within 2 s.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The headers of IPv6, a fragment and UDP, and the 64 payload bytes that an error quotes.
const QUOTE_LENGTH: usize = 40 + 8 + 8 + 64;
/// The datagrams of 5,000 calls in 0.25 s, which exceeds the time to detect a tunnel's failure.
const MAX_UNCONFIRMED_COUNT: usize = 1 << 16;

/// A tunnel's identifier, and its latest receipt.
pub(super) struct LinkReceipts {
    link_id: u64,
    latest: PoolReceipt,
}

struct SentPacket {
    link_id: u64,
    packet_number: u64,
    lost_at: Timestamp,
    quote: Vec<u8>,
}

/// The packets of all tunnels, because a packet can outlive its tunnel.
#[derive(Default)]
pub(super) struct UnconfirmedPackets {
    packets: VecDeque<SentPacket>,
    lost_quotes: VecDeque<Vec<u8>>,
    link_count: u64,
}

impl PoolReceipt {
    /// Ignores an overtaken packet, which could otherwise hide a loss in the next receipt.
    pub(super) fn record_packet(&mut self, packet_number: u64) {
        if packet_number > self.max_packet_number {
            self.max_packet_number = packet_number;
            self.packet_count += 1;
        }
    }
}

impl UnconfirmedPackets {
    pub(super) fn add_link(&mut self) -> LinkReceipts {
        self.link_count += 1;
        LinkReceipts { link_id: self.link_count, latest: PoolReceipt::default() }
    }

    /// After an error, `packet` counts as lost and must not be sent.
    pub(super) fn record_packet(
        &mut self,
        now: Timestamp,
        link: &LinkReceipts,
        packet_number: u64,
        packet: &[u8],
    ) -> Result<(), DropCause> {
        let quote = packet[..packet.len().min(QUOTE_LENGTH)].to_vec();
        if self.packets.len() == MAX_UNCONFIRMED_COUNT {
            self.lost_quotes.push_back(quote);
            return Err(DropCause::QueueFull);
        }
        let lost_at = now + RECEIPT_TIMEOUT;
        self.packets.push_back(SentPacket { link_id: link.link_id, packet_number, lost_at, quote });
        Ok(())
    }

    /// A count does not say which packet is missing, so all since the previous receipt count as lost.
    pub(super) fn handle_receipt(&mut self, link: &mut LinkReceipts, receipt: PoolReceipt) {
        let previous = std::mem::replace(&mut link.latest, receipt);
        let is_covered = |packet: &SentPacket| {
            packet.link_id == link.link_id && packet.packet_number <= receipt.max_packet_number
        };
        let sent_count = self.packets.iter().filter(|packet| is_covered(packet)).count() as u64;
        let has_loss = receipt.packet_count.saturating_sub(previous.packet_count) < sent_count;
        self.packets.retain_mut(|packet| {
            let is_resolved = is_covered(packet);
            if is_resolved && has_loss {
                self.lost_quotes.push_back(std::mem::take(&mut packet.quote));
            }
            !is_resolved
        });
    }

    /// Returns the start of the next packet that counts as lost at `now`.
    pub(super) fn poll_lost_quote(&mut self, now: Timestamp) -> Option<Vec<u8>> {
        let pop_overdue = || Some(self.packets.pop_front_if(|it| it.lost_at <= now)?.quote);
        self.lost_quotes.pop_front().or_else(pop_overdue)
    }

    pub(super) fn iter_quotes(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.lost_quotes.iter().chain(self.packets.iter().map(|packet| &packet.quote))
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.packets.front().map_or(Timestamp::MAX, |packet| packet.lost_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_are_lost_in_an_incomplete_receipt_or_without_one() {
        let mut unconfirmed = UnconfirmedPackets::default();
        let (mut link, mut receipt) = (unconfirmed.add_link(), PoolReceipt::default());
        for number in 1..=7 {
            unconfirmed.record_packet(Timestamp::ZERO, &link, number.into(), &[number]).unwrap();
            if number != 3 {
                receipt.record_packet(number.into());
            }
            if number % 2 == 0 {
                unconfirmed.handle_receipt(&mut link, receipt);
            }
        }
        let timeout = unconfirmed.poll_timeout();
        let mut list_lost =
            |now| Vec::from_iter(std::iter::from_fn(|| unconfirmed.poll_lost_quote(now))).concat();
        assert_eq!(list_lost(Timestamp::ZERO), [3, 4]);
        assert_eq!(list_lost(timeout), [7]);
    }
}
