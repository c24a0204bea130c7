//! The routed packets of a session, and the errors for those that will not arrive.

use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{Class, Timestamp};

use super::{ROUTED_HOLD, Session};
use crate::datagram::DatagramRefusal;
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow_descriptor::RoutedOpening;
use crate::message::ControlMessage;
use crate::routed::batch::{BatchEntry, split_entry};
use crate::routed::{ROUTED_MTU, RoutedQueue, SegmentLayout, iter_numbers};

/// The longest ICMP error on the control flow. A gateway's own errors are shorter.
const MAX_ERROR_LENGTH: usize = 576;
/// Errors leave the control flow alone while it has this many unsent bytes, as it precedes voice.
const MAX_ERROR_BACKLOG: usize = 32 << 10;
/// The most errors in a row: one for each datagram of 2 s of video at 20 Mbit/s.
const MAX_ERROR_CREDIT: u16 = 4096;
/// Limits the reliable errors for routed datagrams to 200 a second, with bursts of 100. A flood of
/// bulk would otherwise cause as many errors that precede voice.
const ROUTED_ERROR_INTERVAL: Duration = Duration::from_millis(5);
const ROUTED_ERROR_BURST: Duration = Duration::from_millis(500);

impl Session {
    /// Queues a valid IP packet of at most [`ROUTED_MTU`] bytes.
    pub fn send_routed(
        &mut self,
        now: Timestamp,
        class: Class,
        flow_hash: u64,
        packet: &[u8],
    ) -> Result<(), DatagramRefusal> {
        self.send_routed_segments(now, class, flow_hash, packet, None)
    }

    /// Like [`send_routed`](Self::send_routed). With a `layout`, `packet` is a GSO packet, and the
    /// limit applies to its segments.
    pub fn send_routed_segments(
        &mut self,
        now: Timestamp,
        class: Class,
        flow_hash: u64,
        packet: &[u8],
        layout: Option<SegmentLayout>,
    ) -> Result<(), DatagramRefusal> {
        self.record_payload(now);
        let path = self.routes.get_routed_path(class).ok_or(DatagramRefusal::NoPath)?;
        if packet.len() > ROUTED_MTU / 2 {
            self.routed_until[path] = now + ROUTED_HOLD;
        }
        let queue = &mut self.routed[class as usize];
        let mut dropped = queue.push_segments(now, flow_hash, packet, layout);
        let queued_bytes = queue.get_queued_bytes();
        if !self.check_queue_headroom(class, queued_bytes) {
            dropped.extend(self.routed[class as usize].shorten_longest_flow());
        }
        self.flows.events.extend(self.unconfirmed_routed.build_refusals(dropped));
        self.wake_pinned_path(class);
        Ok(())
    }

    pub(super) fn receive_routed(&mut self, number: u32, packet: Bytes, segment_size: u16) {
        if number != 0 {
            for number in iter_numbers(number, &packet, segment_size) {
                self.peer.routed_receipts.record(number.into(), false);
                self.add_error_credit();
            }
        }
        self.flows.events.push_back(SessionEvent::Routed { packet, segment_size });
    }

    pub(super) fn receive_routed_batch(&mut self, mut batch: Bytes) -> Result<(), ProtocolError> {
        // The sender's length limit needs the receipts as soon as that of the streams does.
        self.peer.unreported_bytes += batch.len() as u64;
        while !batch.is_empty() {
            let BatchEntry { number, segment_size, packet } = split_entry(&mut batch)?;
            self.receive_routed(number, packet, segment_size);
        }
        Ok(())
    }

    /// Permits one reliable error, for a datagram that a receipt will call delivered.
    pub(super) fn add_error_credit(&mut self) {
        self.peer.error_credit = (self.peer.error_credit + 1).min(MAX_ERROR_CREDIT);
    }

    /// Like [`send_datagram_error`](Self::send_datagram_error), for a routed datagram.
    pub fn send_routed_error(&mut self, now: Timestamp, packet: &[u8]) -> bool {
        let until = self.peer.routed_errors_until.max(now) + ROUTED_ERROR_INTERVAL;
        let is_accepted = until <= now + ROUTED_ERROR_BURST && self.send_datagram_error(packet);
        if is_accepted {
            self.peer.routed_errors_until = until;
        }
        is_accepted
    }

    /// Sends an ICMP error for one of the peer's delivered datagrams reliably, if the limits allow.
    /// Returns whether it did. The peer takes it as a routed packet.
    pub fn send_datagram_error(&mut self, packet: &[u8]) -> bool {
        let is_accepted = self.peer.error_credit > 0
            && packet.len() <= MAX_ERROR_LENGTH
            && self.flows.control.send.get_unsent_length() < MAX_ERROR_BACKLOG;
        if is_accepted {
            self.peer.error_credit -= 1;
            self.flows.send_control(ControlMessage::DatagramError(packet.to_vec()));
        }
        is_accepted
    }

    /// Sends `opening` reliably, unless the control flow has a backlog. Returns whether it did.
    pub fn send_routed_opening(&mut self, opening: RoutedOpening) -> bool {
        let is_accepted = self.flows.control.send.get_unsent_length() < MAX_ERROR_BACKLOG;
        if is_accepted {
            self.flows.send_control(ControlMessage::RoutedOpening(opening));
        }
        is_accepted
    }

    /// Reports a routed packet of the peer again, after the events so far.
    pub fn requeue_received_packet(&mut self, packet: Vec<u8>) {
        self.flows
            .events
            .push_back(SessionEvent::Routed { packet: packet.into(), segment_size: 0 });
    }

    /// Lets the owner filter the queued routed packets of `class` without borrowing the session.
    pub fn swap_routed_queue(&mut self, class: Class, queue: &mut RoutedQueue) {
        std::mem::swap(&mut self.routed[class as usize], queue);
    }

    /// Reports the UDP packets that have no receipt in time, or whose queue has had no working path.
    pub(super) fn expire_routed_packets(&mut self, now: Timestamp) {
        self.report_unconfirmed_packets(now);
        for class in Class::ALL {
            let path = self.adjusted_routes.get_routed_path(class);
            let has_path =
                path.is_some_and(|it| self.subflows.is_working(it, class, self.get_signal(it)));
            let packets = self.routed[class as usize].extract_stalled_packets(now, has_path);
            self.drop_routed_packets(class, packets);
        }
    }

    /// Reports all UDP packets that are queued or have no receipt, because the session ends.
    pub fn discard_routed_packets(&mut self) {
        self.report_unconfirmed_packets(Timestamp::MAX);
        for class in Class::ALL {
            let packets = self.routed[class as usize].extract_packets(|_, _| true);
            self.drop_routed_packets(class, packets);
        }
    }

    /// These count as no drops, because only their receipts may be lost.
    fn report_unconfirmed_packets(&mut self, now: Timestamp) {
        while let Some(quote) = self.unconfirmed_routed.pop_lost_packet(now) {
            self.flows.events.push_back(SessionEvent::RoutedExpired(quote));
        }
    }

    fn drop_routed_packets(&mut self, class: Class, packets: Vec<Vec<u8>>) {
        self.routed[class as usize].drop_count += packets.len() as u64;
        self.flows.events.extend(self.unconfirmed_routed.build_refusals(packets));
    }
}
