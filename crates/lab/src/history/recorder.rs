//! Turns the link emulator's per-packet events, and gateways' status, into records.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_node::Status;
use nestgate_wire::{Role, Timestamp};
use rustc_hash::FxHashMap;

use super::{
    GatewayEvent, GatewayIndex, HubTraffic, LinkBin, LinkId, LinkSeries, Record, SessionCounters,
};

/// Records one direction of an uplink or an upstream.
///
/// Times need not be in order. An event in a bin that was already flushed counts in the oldest
/// open bin.
#[derive(Debug)]
pub struct LinkRecorder {
    link: LinkId,
    first_bin: u64,
    bins: VecDeque<LinkBin>,
}

impl LinkRecorder {
    /// Creates a recorder whose first bin starts at the clock's origin.
    pub fn new(link: LinkId) -> Self {
        Self { link, first_bin: 0, bins: VecDeque::new() }
    }

    /// Counts a packet of `length` IP bytes that is offered to the link, whatever becomes of it.
    pub fn record_offer(&mut self, time: Timestamp, length: usize) {
        self.get_bin(time).offered_bytes += length as u64;
    }

    /// Counts a packet that leaves the queue at `time`, which can be in the future.
    pub fn record_departure(&mut self, time: Timestamp, length: usize, queue_delay: Duration) {
        let bin = self.get_bin(time);
        bin.departed_bytes += length as u64;
        bin.queue_delays.record(queue_delay);
    }

    /// Counts a packet lost to the buffer limit, random loss, a NAT or a blackhole. A packet that
    /// exceeds the MTU does not count.
    pub fn record_loss(&mut self, time: Timestamp) {
        self.get_bin(time).lost_packets += 1;
    }

    /// Removes the bins that end at or before `until`. Call it every few seconds and at the end of
    /// the run, for idle links too. `get_capacity_bytes` gets the start and the end of each bin,
    /// and returns what the link could carry in it, with its walk or trace but without faults.
    pub fn flush(
        &mut self,
        until: Timestamp,
        mut get_capacity_bytes: impl FnMut(Timestamp, Timestamp) -> u64,
    ) -> Record {
        let width = self.link.get_bin_nanos();
        let first_bin = self.first_bin;
        self.first_bin = first_bin.max(until.as_nanos() / width);
        let bins = (first_bin..self.first_bin)
            .map(|index| {
                let [start, end] = [index, index + 1].map(|bin| Timestamp::from_nanos(bin * width));
                LinkBin {
                    capacity_bytes: get_capacity_bytes(start, end),
                    ..self.bins.pop_front().unwrap_or_default()
                }
            })
            .collect();
        Record::Link(LinkSeries { link: self.link, first_bin: first_bin as u32, bins })
    }

    fn get_bin(&mut self, time: Timestamp) -> &mut LinkBin {
        let bin = time.as_nanos() / self.link.get_bin_nanos();
        let index = bin.saturating_sub(self.first_bin) as usize;
        if index >= self.bins.len() {
            self.bins.resize_with(index + 1, LinkBin::default);
        }
        &mut self.bins[index]
    }
}

/// Records shop-side traffic per hub and shop. Any number of recorders can share the work.
#[derive(Debug, Default)]
pub struct HubRecorder {
    totals: FxHashMap<(usize, usize, u32), (u64, u32)>,
}

impl HubRecorder {
    /// Counts a packet of `length` IP bytes that `hub` received from `shop` or sent to it.
    pub fn record_packet(&mut self, time: Timestamp, hub: usize, shop: usize, length: usize) {
        let bin = (time.as_nanos() / HubTraffic::BIN_NANOS) as u32;
        let (bytes, packets) = self.totals.entry((hub, shop, bin)).or_default();
        *bytes += length as u64;
        *packets += 1;
    }

    /// Removes what was counted so far. Call it every few seconds and at the end of the run.
    pub fn flush(&mut self) -> impl Iterator<Item = Record> + '_ {
        self.totals.drain().map(|((hub, shop, bin), (bytes, packets))| {
            Record::HubTraffic(HubTraffic { hub, shop, bin, bytes, packets })
        })
    }
}

/// Extracts the session counters from the status of one worker of `gateway`. Sample them at least at
/// the end of warm-up and at the end of traffic.
pub fn list_session_records(
    time: Timestamp,
    gateway: GatewayIndex,
    status: &Status,
) -> impl Iterator<Item = Record> {
    status.sessions.iter().filter_map(move |session| {
        // Every gateway of the lab is named ROLE-INDEX.
        let peer = session.peer.rsplit_once('-')?.1.parse().ok()?;
        let (shop, connector) =
            if gateway.role == Role::Shop { (gateway.index, peer) } else { (peer, gateway.index) };
        let (delivered_bytes, duplicated_bytes) =
            (session.delivered_bytes, session.duplicated_bytes);
        let counters = SessionCounters { shop, connector, delivered_bytes, duplicated_bytes };
        Some(Record::Gateway { time, gateway, event: GatewayEvent::Session(counters) })
    })
}
