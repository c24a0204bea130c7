//! The lookups of one worker: their answers, and the packets that wait for them.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use nestgate_wire::{DropCause, GatewayId, SpareCapacity, Timestamp};

use crate::lookup::{FlowStatus, LookupKey, LookupKind};
use crate::{Event, PacketHeaders, PacketKind, PoolHop};

/// The most lookups. A full table forgets those for which nothing waits, and those of stray TCP
/// packets that wait for a failed connector. It does so at most once in [`EVICTION_INTERVAL`].
const MAX_LOOKUP_COUNT: usize = 1 << 16;
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// The most memory for held packets. TCP packets with much payload get only half of it, as those of
/// a dead connector's flows wait in vain.
const MAX_HELD_BYTES: usize = 16 << 20;
const MAX_SMALL_LENGTH: usize = 256;
/// The most memory for the held packets of one flow.
const MAX_FLOW_BYTES: usize = 1 << 20;
/// The memory of a held packet beside its bytes.
const PACKET_OVERHEAD: usize = 96;
/// A lookup is forgotten after this time without a packet.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A datagram flow that stays at this connector causes one question in this time, in a pool of any size.
const QUESTION_SPACING: Duration = Duration::from_millis(10);

pub(super) struct HeldPacket {
    pub(super) bytes: Vec<u8>,
    pub(super) received_at: Timestamp,
    pub(super) hop: PoolHop,
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub(super) connector: GatewayId,
    pub(super) status: FlowStatus,
    /// When its question left.
    pub(super) queried_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Lookup {
    pub(super) answers: Vec<Answer>,
    pub(super) queried_at: Timestamp,
    /// The start of a lookup that has no packet.
    pub(super) started_at: Option<Timestamp>,
    used_at: Timestamp,
    /// See [`LookupTable::keep_local`].
    local_until: Timestamp,
    /// For TCP segments: when the latest SYN with their addresses arrived.
    syn_at: Timestamp,
    packets: VecDeque<HeldPacket>,
    held_bytes: usize,
    /// While it waits for an answer, its entry in `timers`.
    retry_at: Option<Timestamp>,
}

/// The keys come from the network, so the table uses the standard keyed hasher.
#[derive(Default)]
pub(super) struct LookupTable {
    lookups: HashMap<LookupKey, Lookup>,
    timers: BTreeSet<(Timestamp, LookupKey)>,
    /// The lookups that are due to be decided again.
    ready: VecDeque<LookupKey>,
    held_bytes: usize,
    sweep_at: Timestamp,
    evict_at: Timestamp,
}

impl Lookup {
    pub(super) fn has_packets(&self) -> bool {
        !self.packets.is_empty()
    }

    pub(super) fn find_answer(&self, connector: GatewayId) -> Option<&Answer> {
        self.answers.iter().find(|answer| answer.connector == connector)
    }

    pub(super) fn record_answer(&mut self, answer: Answer) {
        match self.answers.iter_mut().find(|known| known.connector == answer.connector) {
            Some(known) if known.queried_at <= answer.queried_at => *known = answer,
            Some(_) => {}
            None => self.answers.push(answer),
        }
    }

    fn is_in_use(&self) -> bool {
        self.retry_at.is_some() || self.has_packets()
    }
}

impl LookupTable {
    pub(super) fn find_lookup(&self, key: &LookupKey) -> Option<&Lookup> {
        self.lookups.get(key)
    }

    /// Returns the lookup for `key`, which is new unless the table has one.
    pub(super) fn open_lookup(
        &mut self,
        now: Timestamp,
        key: LookupKey,
    ) -> Result<&mut Lookup, DropCause> {
        if self.lookups.len() >= MAX_LOOKUP_COUNT && !self.lookups.contains_key(&key) {
            if now >= self.evict_at {
                self.evict_lookups(now);
            }
            if self.lookups.len() >= MAX_LOOKUP_COUNT {
                return Err(DropCause::QueueFull);
            }
        }
        let lookup = self.lookups.entry(key).or_default();
        lookup.used_at = now;
        Ok(lookup)
    }

    /// Forgets a lookup, unless packets still wait for it.
    pub(super) fn close_lookup(&mut self, key: LookupKey) {
        if self.lookups.get(&key).is_some_and(|lookup| !lookup.has_packets())
            && let Some(retry_at) = self.lookups.remove(&key).and_then(|lookup| lookup.retry_at)
        {
            self.timers.remove(&(retry_at, key));
        }
    }

    /// Records that a datagram flow stays at this connector. While the flow has no path, each of its
    /// packets would otherwise ask the whole pool again.
    pub(super) fn keep_local(&mut self, now: Timestamp, key: LookupKey) {
        self.resume_lookup(key);
        if let Some(lookup) = self.lookups.get_mut(&key) {
            let answer_count = std::mem::take(&mut lookup.answers).len();
            lookup.local_until = now + QUESTION_SPACING * answer_count as u32;
        }
    }

    pub(super) fn is_local(&self, now: Timestamp, key: LookupKey) -> bool {
        self.lookups.get(&key).is_some_and(|lookup| now < lookup.local_until)
    }

    /// Queues a packet of an open lookup: first if it `was_held` before, and otherwise last.
    pub(super) fn hold_packet(
        &mut self,
        key: LookupKey,
        packet: HeldPacket,
        was_held: bool,
    ) -> Result<(), DropCause> {
        let lookup = self.lookups.get_mut(&key).ok_or(DropCause::QueueFull)?;
        let size = packet.bytes.len() + PACKET_OVERHEAD;
        let is_large = key.kind == LookupKind::Segment && packet.bytes.len() > MAX_SMALL_LENGTH;
        let limit = if is_large { MAX_HELD_BYTES / 2 } else { MAX_HELD_BYTES };
        if self.held_bytes + size > limit || lookup.held_bytes + size > MAX_FLOW_BYTES {
            return Err(DropCause::QueueFull);
        }
        self.held_bytes += size;
        lookup.held_bytes += size;
        if was_held {
            lookup.packets.push_front(packet);
        } else {
            lookup.packets.push_back(packet);
        }
        Ok(())
    }

    /// Records a SYN. The held segments with its addresses belong to an earlier connection.
    pub(super) fn record_syn(&mut self, key: LookupKey, received_at: Timestamp) {
        if let Some(lookup) = self.lookups.get_mut(&LookupKey { kind: LookupKind::Segment, ..key })
        {
            lookup.syn_at = lookup.syn_at.max(received_at);
        }
    }

    /// Whether a held segment with the addresses of `key` has followed the latest SYN. Its sender
    /// then has a SYN-ACK, from a connector that may be unreachable.
    pub(super) fn is_syn_answered(&self, key: LookupKey) -> bool {
        self.lookups.get(&LookupKey { kind: LookupKind::Segment, ..key }).is_some_and(|lookup| {
            let later = lookup.packets.iter().filter(|it| it.received_at > lookup.syn_at);
            later
                .filter_map(|packet| PacketHeaders::parse(&packet.bytes))
                .any(|headers| headers.kind == PacketKind::Data)
        })
    }

    /// Makes a lookup wait until `retry_at`, or until an answer arrives.
    pub(super) fn suspend_lookup(&mut self, key: LookupKey, retry_at: Timestamp) {
        let Some(lookup) = self.lookups.get_mut(&key) else { return };
        if let Some(previous) = lookup.retry_at.replace(retry_at) {
            self.timers.remove(&(previous, key));
        }
        self.timers.insert((retry_at, key));
    }

    pub(super) fn handle_answer(&mut self, key: LookupKey, answer: Answer) {
        if let Some(lookup) = self.lookups.get_mut(&key) {
            lookup.record_answer(answer);
            self.resume_lookup(key);
        }
    }

    pub(super) fn advance(&mut self, now: Timestamp) {
        while let Some(&(_, key)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.resume_lookup(key);
        }
        if now >= self.sweep_at {
            self.sweep_at = now + IDLE_TIMEOUT / 4;
            self.lookups.retain(|_, it| it.is_in_use() || now - it.used_at < IDLE_TIMEOUT);
            self.lookups.release_spare_capacity();
            self.ready.release_spare_capacity();
        }
    }

    /// Returns the first held packet of a resumed lookup. The driver offers it again before it polls
    /// for the next, so a flow's packets keep their order.
    pub(super) fn poll_event(&mut self) -> Option<Event> {
        loop {
            let key = *self.ready.front()?;
            if let Some(lookup) = self.lookups.get_mut(&key).filter(|it| it.retry_at.is_none()) {
                if let Some(HeldPacket { bytes, received_at, hop }) = lookup.packets.pop_front() {
                    lookup.held_bytes -= bytes.len() + PACKET_OVERHEAD;
                    self.held_bytes -= bytes.len() + PACKET_OVERHEAD;
                    return Some(Event::PassedPacket { packet: bytes, received_at, hop });
                }
                lookup.packets = VecDeque::new();
                if lookup.started_at.is_some() {
                    return self.ready.pop_front().map(Event::LookupResumed);
                }
            }
            self.ready.pop_front();
        }
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.timers.first().map_or(Timestamp::MAX, |(time, _)| *time)
    }

    pub(super) fn iter_held_packets(&self) -> impl Iterator<Item = &[u8]> {
        self.lookups.values().flat_map(|lookup| &lookup.packets).map(|packet| &packet.bytes[..])
    }

    fn evict_lookups(&mut self, now: Timestamp) {
        self.evict_at = now + EVICTION_INTERVAL;
        self.lookups.retain(|key, lookup| {
            let held_at = lookup.packets.front().and_then(|packet| packet.hop.held_at);
            let is_stuck = key.kind == LookupKind::Segment
                && held_at.is_some_and(|held_at| now - held_at >= EVICTION_INTERVAL);
            if is_stuck {
                self.held_bytes -= lookup.held_bytes;
                lookup.retry_at.into_iter().for_each(|at| _ = self.timers.remove(&(at, *key)));
            }
            lookup.is_in_use() && !is_stuck
        });
    }

    pub(super) fn resume_lookup(&mut self, key: LookupKey) {
        if let Some(retry_at) = self.lookups.get_mut(&key).and_then(|it| it.retry_at.take()) {
            self.timers.remove(&(retry_at, key));
            self.ready.push_back(key);
        }
    }
}
