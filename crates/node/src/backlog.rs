//! The video and bulk packets that a worker has received and has had no CPU time for.
//!
//! Without it, they would wait in the kernel's socket buffer, and voice and payments behind them
//! (`journal/overload.md`).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use nestgate_wire::{Class, DropCounters, Timestamp};

/// The packets that sessions handle in one turn of the event loop: two GSO batches, or about
/// 0.5 ms of work.
const TURN_PACKETS: usize = 88;
/// The most packets that wait: 24 MB, or 0.1 s of a worker's time. QUIC retransmits dropped ones.
const MAX_PACKETS: usize = 16_384;
/// A longer turn is a pause of the process, and says nothing about its speed.
const MAX_TURN_TIME: Duration = Duration::from_millis(20);
/// The signal is this fraction of the delay. It takes two feedback intervals to reach a sender,
/// which oscillates at full gain. Voice does not wait here, so the longer queue costs it nothing.
const SIGNAL_GAIN: f64 = 0.25;
/// A longer delay would make a sender refuse voice on an LTE path.
const MAX_SIGNALLED_DELAY: Duration = Duration::from_millis(60);

/// An inner packet with its path and class.
pub(crate) type Packet = (usize, Class, BytesMut);

/// Packets of all sessions in their order, each with its session's index.
#[derive(Default)]
pub(crate) struct Backlog {
    packets: VecDeque<(usize, Packet)>,
    handled_count: usize,
    /// The end of the previous turn, if it left packets, and the average length of such turns.
    full_turn_at: Option<Timestamp>,
    turn_time: Duration,
    dropped_count: u64,
}

impl Backlog {
    /// Returns whether `packet_count` packets may be handled at once, and counts them if so.
    pub(crate) fn try_bypass(&mut self, packet_count: usize) -> bool {
        let is_allowed = self.packets.is_empty() && self.handled_count < TURN_PACKETS;
        self.handled_count += if is_allowed { packet_count } else { 0 };
        is_allowed
    }

    pub(crate) fn push(&mut self, session: usize, packet: Packet) {
        if self.packets.len() < MAX_PACKETS {
            self.packets.push_back((session, packet));
        } else {
            self.dropped_count += 1;
        }
    }

    /// Removes the next packet of the turn at `now`, with its session. `None` ends the turn.
    pub(crate) fn pop(&mut self, now: Timestamp) -> Option<(usize, Packet)> {
        let next = self.packets.pop_front_if(|_| self.handled_count < TURN_PACKETS);
        self.handled_count += 1;
        if next.is_none() {
            if let Some(previous) = self.full_turn_at {
                let turn_time = (now - previous).min(MAX_TURN_TIME);
                self.turn_time = (self.turn_time * 7 + turn_time) / 8;
            }
            (self.handled_count, self.full_turn_at) = (0, (!self.is_empty()).then_some(now));
        }
        next
    }

    pub(crate) fn remove_session(&mut self, session: usize) {
        self.packets.retain(|entry| entry.0 != session);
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
        self.get_signalled_delay() == MAX_SIGNALLED_DELAY || self.packets.len() == MAX_PACKETS
    }

    /// The queue delay that senders are told.
    pub(crate) fn get_signalled_delay(&self) -> Duration {
        let turn_count = self.packets.len() as f64 / TURN_PACKETS as f64;
        self.turn_time.mul_f64(SIGNAL_GAIN * turn_count).min(MAX_SIGNALLED_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_beyond_a_turn_wait_in_order_up_to_the_limit() {
        let (mut backlog, now) = (Backlog::default(), Timestamp::ZERO);
        assert!(backlog.try_bypass(TURN_PACKETS) && !backlog.try_bypass(1));
        for session in 0..=MAX_PACKETS {
            backlog.push(session, (0, Class::Bulk, BytesMut::new()));
        }
        assert_eq!(backlog.dropped_count, 1);
        assert!(backlog.pop(now).is_none(), "the first turn is used up");
        assert!(!backlog.try_bypass(1), "a packet must not overtake the backlog");
        backlog.remove_session(0);
        assert!(std::iter::from_fn(|| backlog.pop(now)).map(|entry| entry.0).eq(1..=TURN_PACKETS));
    }

    #[test]
    fn signal_follows_the_length_and_the_speed() {
        let (mut backlog, mut now) = (Backlog::default(), Timestamp::ZERO);
        (0..140 * TURN_PACKETS).for_each(|_| backlog.push(0, (0, Class::Bulk, BytesMut::new())));
        for _ in 0..100 {
            now += Duration::from_millis(1);
            while backlog.pop(now).is_some() {}
        }
        let micros = backlog.get_signalled_delay().as_micros();
        assert!((9_990..=10_000).contains(&micros), "{micros} us for 40 turns of 1 ms");
    }
}
