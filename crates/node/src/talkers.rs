//! The conversations with the most bytes in a shop, from the counts that its flows have anyway.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use nestgate_wire::{FlowTuple, Timestamp};
use serde::{Deserialize, Serialize};

/// The talkers in one report, and in one stored sample.
pub(crate) const TALKER_COUNT: usize = 5;
/// The time between two passes over the open flows.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(15);
/// A report needs this much traffic, so it costs under 0.05% of that, and an idle shop sends none.
const MIN_REPORTED_BYTES: u64 = 1_000_000;
/// Less traffic than that is discarded after this many passes.
const MAX_PASS_COUNT: u32 = 20;
/// The most conversations whose ended flows are counted between two passes. Beyond it, the smaller half goes.
const MAX_CONVERSATIONS: usize = 1024;

/// The flows between one device and one remote address that have the same server port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Conversation {
    /// The address in the shop's LAN.
    pub device: IpAddr,
    /// The other end.
    pub remote: IpAddr,
    /// The IP protocol.
    pub protocol: u8,
    /// The port of the end that has not opened the flows.
    pub port: u16,
}

impl Conversation {
    /// `tuple` leads from the flow's opener.
    pub(crate) fn new(protocol: u8, tuple: FlowTuple, is_opened_by_shop: bool) -> Self {
        let (opener, server) = (tuple.source.ip(), tuple.destination.ip());
        let (device, remote) = if is_opened_by_shop { (opener, server) } else { (server, opener) };
        Self { device, remote, protocol, port: tuple.destination.port() }
    }
}

/// A conversation and its traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Talker {
    /// Its addresses.
    pub conversation: Conversation,
    /// The bytes from the device.
    pub up_bytes: u64,
    /// The bytes toward it.
    pub down_bytes: u64,
}

impl Talker {
    /// The bytes in both directions.
    pub fn sum_bytes(&self) -> u64 {
        self.up_bytes.saturating_add(self.down_bytes)
    }

    fn add_bytes(&mut self, other: &Self) {
        self.up_bytes = self.up_bytes.saturating_add(other.up_bytes);
        self.down_bytes = self.down_bytes.saturating_add(other.down_bytes);
    }
}

/// Sums `talkers` by conversation, and returns the `count` largest, in that order.
pub fn rank_talkers(talkers: impl IntoIterator<Item = Talker>, count: usize) -> Vec<Talker> {
    let mut talkers =
        Vec::from_iter(sum_talkers(talkers).into_values().filter(|it| it.sum_bytes() > 0));
    talkers.sort_unstable_by_key(|it| (Reverse(it.sum_bytes()), it.conversation));
    talkers.truncate(count);
    talkers.shrink_to_fit();
    talkers
}

/// Adds a report to `talkers`, which keeps twice as many as are stored.
pub(crate) fn merge_talkers(talkers: &mut Vec<Talker>, added: &[Talker]) {
    let added = added.iter().take(TALKER_COUNT);
    *talkers = rank_talkers(talkers.iter().chain(added).copied(), 2 * TALKER_COUNT);
}

fn sum_talkers(talkers: impl IntoIterator<Item = Talker>) -> HashMap<Conversation, Talker> {
    let mut sums = HashMap::<_, Talker>::new();
    for mut talker in talkers {
        // In other protocols, such as ICMP, that field identifies one flow.
        talker.conversation.port *= u16::from(matches!(talker.conversation.protocol, 6 | 17));
        sums.entry(talker.conversation).and_modify(|it| it.add_bytes(&talker)).or_insert(talker);
    }
    sums
}

/// Turns the flows' totals into the traffic since the last report.
#[derive(Default)]
pub(crate) struct TalkerCounter {
    /// The totals of the flows that were open at the last pass.
    baseline: HashMap<Conversation, Talker>,
    /// The totals of the flows that have ended since.
    ended: Vec<Talker>,
    unreported: Vec<Talker>,
    pass_count: u32,
    /// `None` before the first pass, which only reads the totals of an earlier process's flows.
    collected_at: Option<Timestamp>,
}

impl TalkerCounter {
    /// Takes the totals of a flow that has ended, or bytes that belong to no total.
    pub(crate) fn record_bytes(&mut self, talker: Talker) {
        if talker.sum_bytes() == 0 {
            return;
        }
        if self.ended.len() == MAX_CONVERSATIONS {
            self.ended = rank_talkers(self.ended.drain(..), MAX_CONVERSATIONS / 2);
        }
        self.ended.push(talker);
    }

    pub(crate) fn is_due(&self, now: Timestamp) -> bool {
        self.collected_at.is_none_or(|time| now - time >= COLLECTION_INTERVAL)
    }

    /// Takes the totals of all open flows.
    pub(crate) fn record_open_flows(&mut self, now: Timestamp, open: impl Iterator<Item = Talker>) {
        let baseline = std::mem::replace(
            &mut self.baseline,
            sum_talkers(open.filter(|it| it.sum_bytes() > 0)),
        );
        let ended = std::mem::take(&mut self.ended);
        if self.collected_at.replace(now).is_none() {
            return;
        }
        let totals = sum_talkers(self.baseline.values().copied().chain(ended));
        let increases = totals.into_values().map(|mut total| {
            if let Some(earlier) = baseline.get(&total.conversation) {
                total.up_bytes = total.up_bytes.saturating_sub(earlier.up_bytes);
                total.down_bytes = total.down_bytes.saturating_sub(earlier.down_bytes);
            }
            total
        });
        self.pass_count = (self.pass_count + 1) % MAX_PASS_COUNT;
        let earlier = self.unreported.drain(..).filter(|_| self.pass_count > 0);
        self.unreported = rank_talkers(increases.chain(earlier), 2 * TALKER_COUNT);
    }

    /// Returns the talkers since the last report, if they have enough bytes.
    pub(crate) fn take_report(&mut self) -> Option<Vec<Talker>> {
        let byte_count = self.unreported.iter().map(Talker::sum_bytes).fold(0, u64::saturating_add);
        (byte_count >= MIN_REPORTED_BYTES).then(|| {
            self.pass_count = 0;
            self.unreported.drain(..).take(TALKER_COUNT).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_talker(port: u16, down_bytes: u64) -> Talker {
        let address = IpAddr::from([10, 0, 0, 1]);
        let conversation = Conversation { device: address, remote: address, protocol: 6, port };
        Talker { conversation, up_bytes: 0, down_bytes }
    }

    #[test]
    fn each_byte_is_reported_once_despite_a_flood_of_small_flows() {
        let mut counter = TalkerCounter::default();
        let run_pass = |counter: &mut TalkerCounter, open: &[Talker]| {
            counter.record_open_flows(Timestamp::ZERO, open.iter().copied());
            counter.take_report().map(|talkers| talkers[0])
        };
        // An earlier process has reported these bytes.
        assert_eq!(run_pass(&mut counter, &[build_talker(1, 9_000_000)]), None);
        assert_eq!(run_pass(&mut counter, &[build_talker(1, 9_600_000)]), None);
        counter.record_bytes(build_talker(1, 10_000_000));
        (2..60_000).for_each(|port| counter.record_bytes(build_talker(port, 100)));
        assert!(counter.ended.len() <= MAX_CONVERSATIONS);
        assert_eq!(
            run_pass(&mut counter, &[build_talker(1, 500)]),
            Some(build_talker(1, 1_000_500))
        );
        assert_eq!(run_pass(&mut counter, &[build_talker(1, 500)]), None);
    }
}
