//! Keeps the order of real-time datagrams between connectors.
//!
//! A datagram gets its sequence number only at the connector that owns its flow. On the way there,
//! the network or a change between the relayed and the direct tunnel can reorder it.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use nestgate_policy::Protocol;
use nestgate_wire::{MAX_REALTIME_AGE, Timestamp};

use crate::PacketHeaders;

/// One run of a connector's worker. It numbers the packets of all its tunnels in one sequence.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SenderRun {
    pub(super) run_id: u64,
    pub(super) worker_index: u16,
}

/// The highest packet number per sender, source and destination. Later fragments have no ports.
type PacketNumbers = HashMap<(SenderRun, IpAddr, IpAddr), u64>;

#[derive(Default)]
pub(super) struct ReorderDetector {
    /// An entry lasts one to two times [`MAX_REALTIME_AGE`] in these two tables.
    current: PacketNumbers,
    previous: PacketNumbers,
    rotated_at: Timestamp,
}

impl ReorderDetector {
    /// Returns the age to add to `packet`: [`MAX_REALTIME_AGE`] if it is UDP and was overtaken. A
    /// real-time datagram then expires, and is reported to its sender. A routed one has no age.
    pub(super) fn record_packet(
        &mut self,
        now: Timestamp,
        sender: SenderRun,
        packet_number: u64,
        packet: &[u8],
    ) -> Duration {
        let Some(PacketHeaders { protocol: Protocol::UDP, tuple, .. }) =
            PacketHeaders::parse(packet)
        else {
            return Duration::ZERO;
        };
        if now - self.rotated_at >= MAX_REALTIME_AGE {
            self.rotated_at = now;
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        let key = (sender, tuple.source.ip(), tuple.destination.ip());
        let find_previous = || self.previous.get(&key).copied().unwrap_or(0);
        let max_number = self.current.entry(key).or_insert_with(find_previous);
        *max_number = packet_number.max(*max_number);
        if packet_number < *max_number { MAX_REALTIME_AGE } else { Duration::ZERO }
    }
}
