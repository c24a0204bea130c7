//! The video and bulk packets that a worker has received and has had no CPU time for.
//!
//! Without it, they would wait in the kernel's socket buffer, and voice and payments behind them
//! (`journal/overload.md`).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use nestgate_wire::{Class, DropCounters, Timestamp};

/// What a packet costs beyond its length, in bytes: QUIC's work for it equals the decryption,
/// copying and writing of this many.
const PACKET_COST: usize = 4096;
/// The cost that sessions handle in one turn of the event loop: about 0.5 ms of work.
const TURN_COST: usize = 512 << 10;
/// The most cost that waits: under 0.1 s of a worker's time. Senders repeat dropped chunks.
const MAX_COST: usize = 64 << 20;
/// A longer turn is a pause of the process, and says nothing about its speed.
const MAX_TURN_TIME: Duration = Duration::from_millis(20);
/// The signal is this fraction of the delay. It takes two feedback intervals to reach a sender,
/// which oscillates at full gain. Voice does not wait here, so the longer queue costs it nothing.
const SIGNAL_GAIN: f64 = 0.25;
/// A longer delay would make a sender refuse voice on an LTE path.
const MAX_SIGNALLED_DELAY: Duration = Duration::from_millis(60);

/// A whole inner packet.
pub(crate) struct QueuedPacket {
    /// The index of its session.
    pub(crate) session: usize,
    pub(crate) path: usize,
    pub(crate) class: Class,
    pub(crate) packet: BytesMut,
}

impl QueuedPacket {
    fn get_cost(&self) -> usize {
        PACKET_COST + self.packet.len()
    }
}

/// Packets of all sessions in their order.
#[derive(Default)]
pub(crate) struct Backlog {
    packets: VecDeque<QueuedPacket>,
    queued_cost: usize,
    /// The cost of the packets of the present turn.
    handled_cost: usize,
    /// The end of the previous turn, if it left packets, and the average length of such turns.
    full_turn_at: Option<Timestamp>,
    turn_time: Duration,
    dropped_count: u64,
}

impl Backlog {
    /// Returns whether a packet of `length` bytes may be handled at once, and counts it if so.
    pub(crate) fn try_bypass(&mut self, length: usize) -> bool {
        let is_allowed = self.packets.is_empty() && self.handled_cost < TURN_COST;
        self.handled_cost += if is_allowed { PACKET_COST + length } else { 0 };
        is_allowed
    }

    pub(crate) fn push(&mut self, packet: QueuedPacket) {
        if self.queued_cost < MAX_COST {
            self.queued_cost += packet.get_cost();
            self.packets.push_back(packet);
        } else {
            self.dropped_count += 1;
        }
    }

    /// Removes the next packet of the turn at `now`. `None` ends the turn.
    pub(crate) fn pop(&mut self, now: Timestamp) -> Option<QueuedPacket> {
        if self.full_turn_at == Some(now) {
            return None;
        }
        let next = self.packets.pop_front_if(|_| self.handled_cost < TURN_COST);
        let cost = next.as_ref().map_or(0, QueuedPacket::get_cost);
        self.handled_cost += cost;
        self.queued_cost -= cost;
        if next.is_none() {
            if let Some(previous) = self.full_turn_at {
                let turn_time = (now - previous).min(MAX_TURN_TIME);
                self.turn_time = (self.turn_time * 7 + turn_time) / 8;
            }
            self.handled_cost = 0;
            self.full_turn_at = (!self.is_empty()).then_some(now);
        }
        next
    }

    pub(crate) fn remove_session(&mut self, session: usize) {
        self.packets.retain(|packet| packet.session != session);
        self.queued_cost = self.packets.iter().map(QueuedPacket::get_cost).sum();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// Returns `drops` with the packets that found the backlog full.
    pub(crate) fn add_drops(&self, drops: DropCounters) -> DropCounters {
        DropCounters { queue_full: drops.queue_full + self.dropped_count, ..drops }
    }

    /// Whether the signal has reached its limit, or packets are dropped.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.get_signalled_delay() == MAX_SIGNALLED_DELAY || self.queued_cost >= MAX_COST
    }

    /// The queue delay that senders are told.
    pub(crate) fn get_signalled_delay(&self) -> Duration {
        let turn_count = self.queued_cost as f64 / TURN_COST as f64;
        self.turn_time.mul_f64(SIGNAL_GAIN * turn_count).min(MAX_SIGNALLED_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_PACKETS: usize = TURN_COST / PACKET_COST;
    const MAX_PACKETS: usize = MAX_COST / PACKET_COST;

    fn make_packet(session: usize) -> QueuedPacket {
        QueuedPacket { session, path: 0, class: Class::Bulk, packet: BytesMut::new() }
    }

    #[test]
    fn packets_beyond_a_turn_wait_in_order_up_to_the_limit() {
        let (mut backlog, now) = (Backlog::default(), Timestamp::ZERO);
        assert!(backlog.try_bypass(TURN_COST) && !backlog.try_bypass(1));
        for session in 0..=MAX_PACKETS {
            backlog.push(make_packet(session));
        }
        assert_eq!(backlog.dropped_count, 1);
        assert!(backlog.pop(now).is_none(), "the first turn is used up");
        assert!(!backlog.try_bypass(1), "a packet must not overtake the backlog");
        backlog.remove_session(0);
        assert!(backlog.pop(now).is_none(), "a second turn needs a later time");
        let now = now + Duration::from_micros(1);
        assert!(
            std::iter::from_fn(|| backlog.pop(now))
                .map(|packet| packet.session)
                .eq(1..=TURN_PACKETS)
        );
    }

    #[test]
    fn signal_follows_the_length_and_the_speed() {
        let (mut backlog, mut now) = (Backlog::default(), Timestamp::ZERO);
        (0..120 * TURN_PACKETS).for_each(|_| backlog.push(make_packet(0)));
        for _ in 0..80 {
            now += Duration::from_millis(1);
            while backlog.pop(now).is_some() {}
        }
        let micros = backlog.get_signalled_delay().as_micros();
        assert!((9_990..=10_000).contains(&micros), "{micros} us for 40 turns of 1 ms");
    }
}
