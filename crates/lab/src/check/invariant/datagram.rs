//! Invariants 3, 4 and 5: realtime flows.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Findings;
use crate::history::Host;
use crate::run_history::{Datagram, LinkHistory, ShopHistory};
use crate::scenario::{Direction, FlowPlan};

/// The promised age limit.
const MAX_AGE_MICROS: u32 = 150_000;
/// The most harness error that the age check allows for.
const MAX_HARNESS_ERROR_MS: f64 = 2.0;
/// The time that a gateway has to detect a hub outage, in addition to one base RTT.
const DETECTION_S: f64 = 1.0;
/// A gateway learns of a loss only from a missing receipt, so its refusal can take this long.
const MAX_REFUSAL_DELAY_S: f64 = 2.0;
/// A datagram that comes this close to an uplink's MTU can be too large once it is encapsulated.
const MAX_OVERHEAD_BYTES: f64 = 160.0;

/// Invariant 3. Applications report corrupted and misrouted datagrams themselves.
pub(super) fn check_order(shop: &ShopHistory<'_>, findings: &mut Findings) {
    for (position, (_, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            // Far ends beside different connectors are different senders.
            let mut highest_sequences = BTreeMap::new();
            let offered = &flow.datagrams[direction as usize];
            for delivery in &flow.deliveries[direction as usize] {
                let sequence = delivery.entry.sequence;
                let highest = highest_sequences.entry(delivery.entry.sender).or_insert(None);
                let cause = match *highest {
                    Some((highest, host)) if sequence <= highest => {
                        let receiver = delivery.receiver;
                        Some(format!("arrived at {receiver:?} after {highest} at {host:?}"))
                    }
                    _ if offered.binary_search_by_key(&sequence, |d| d.sequence).is_err() => {
                        Some("was never sent".to_owned())
                    }
                    _ => None,
                };
                *highest = Some((sequence, delivery.receiver)).max(*highest);
                if let Some(cause) = cause {
                    let datagram = describe_datagram(shop, position, direction, sequence);
                    findings.add_violation(3, delivery.time, format!("{datagram} {cause}"));
                }
            }
        }
    }
}

/// Invariant 4.
pub(super) fn check_age(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let harness = &shop.run.harness;
    let error_ms = harness.lateness.get_quantile_ms(0.99).unwrap_or(0.0)
        + harness.clock_error_micros as f64 / 1e3;
    let limit_micros = MAX_AGE_MICROS + (error_ms.min(MAX_HARNESS_ERROR_MS) * 1e3) as u32;
    for (position, (_, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            let deliveries = flow.deliveries[direction as usize].iter();
            for delivery in deliveries.filter(|d| d.entry.delay_micros > limit_micros) {
                let age_ms = f64::from(delivery.entry.delay_micros) / 1e3;
                let datagram =
                    describe_datagram(shop, position, direction, delivery.entry.sequence);
                let detail = format!("{datagram} was delivered after {age_ms:.1} ms");
                findings.add_violation(4, delivery.time, detail);
            }
        }
    }
}

/// Invariant 5.
pub(super) fn check_refusals(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let mtus = shop.uplinks.iter().map(|(uplink, _)| uplink.mtu.get_minimum());
    let largest_safe_length = mtus.fold(f64::INFINITY, f64::min) - MAX_OVERHEAD_BYTES;
    for (position, (plan, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            let mut losses = LinkLosses::new(shop, direction);
            let datagrams = flow.datagrams[direction as usize].iter();
            for datagram in datagrams.filter(|d| d.delay.is_none() && !d.is_refused) {
                let situation = if is_in_hub_outage(shop, plan, datagram.sent_at) {
                    "in a hub outage"
                } else if f64::from(datagram.length) > largest_safe_length
                    && !is_near_hub_failure(shop, plan, datagram.sent_at)
                {
                    "at a size near or above the MTU"
                } else {
                    continue;
                };
                if !is_sender_stopped(shop, datagram) && !losses.take_loss(datagram.sent_at) {
                    let name = describe_datagram(shop, position, direction, datagram.sequence);
                    let detail = format!("{name} was silently dropped {situation}");
                    findings.add_violation(5, datagram.sent_at, detail);
                }
            }
        }
    }
}

fn get_detection_time(shop: &ShopHistory<'_>, flow: &FlowPlan, time: f64) -> f64 {
    DETECTION_S + shop.get_best_rtt(flow.class, time)
}

fn is_in_hub_outage(shop: &ShopHistory<'_>, flow: &FlowPlan, time: f64) -> bool {
    shop.run.list_hub_failures().any(|fault| fault.interval.contains(&time))
        && !is_near_hub_failure(shop, flow, time)
}

/// Whether a datagram sent at `time` can meet a hub failure that is not detected yet.
fn is_near_hub_failure(shop: &ShopHistory<'_>, flow: &FlowPlan, time: f64) -> bool {
    let near = -f64::from(MAX_AGE_MICROS) / 1e6..=get_detection_time(shop, flow, time);
    shop.run.list_hub_failures().any(|fault| near.contains(&(time - fault.interval.start)))
}

/// Whether the gateway that owes the refusal was killed or frozen before it could give it.
fn is_sender_stopped(shop: &ShopHistory<'_>, datagram: &Datagram) -> bool {
    let deadline = datagram.sent_at + MAX_REFUSAL_DELAY_S;
    // A restarted gateway gets the same time to start as it would get to detect an outage.
    let overlaps =
        |stop: &Range<f64>| stop.start <= deadline && datagram.sent_at <= stop.end + DETECTION_S;
    match datagram.sender {
        Host::Shop(_) => shop.list_stops().any(overlaps),
        // Behind a router, any connector can be the one that took the datagram.
        Host::Connector(_) if shop.run.plan.get_pool_route().is_some() => (shop.faults.iter())
            .any(|fault| !fault.connectors.is_empty() && overlaps(&fault.interval)),
        Host::Connector(index) => (shop.faults.iter())
            .any(|fault| fault.connectors.contains(&index) && overlaps(&fault.interval)),
    }
}

/// The packets that a shop's links lost in one direction. The emulator cannot see into a packet,
/// so each loss explains at most one datagram of each flow.
struct LinkLosses<'a> {
    links: Vec<&'a LinkHistory>,
    /// The losses that explain a datagram already, by link and bin.
    used_counts: BTreeMap<(usize, usize), u32>,
}

impl<'a> LinkLosses<'a> {
    fn new(shop: &'a ShopHistory<'_>, direction: Direction) -> Self {
        let links = shop.uplinks.iter().flat_map(|(uplink, links)| {
            [Some(links), uplink.upstream.map(|index| &shop.run.upstreams[index])]
        });
        let links = links.flatten().map(|links| &links[direction as usize]).collect();
        Self { links, used_counts: BTreeMap::new() }
    }

    /// Uses up one loss within the lifetime of a datagram, if there is one.
    fn take_loss(&mut self, sent_at: f64) -> bool {
        let lifetime = sent_at..sent_at + f64::from(MAX_AGE_MICROS) / 1e6;
        self.links.iter().enumerate().any(|(link_index, link)| {
            link.find_bins(&lifetime).any(|bin| {
                let used_count = self.used_counts.entry((link_index, bin)).or_default();
                *used_count += 1;
                *used_count <= link.bins[bin].lost_packets
            })
        })
    }
}

fn describe_datagram(
    shop: &ShopHistory<'_>,
    position: usize,
    direction: Direction,
    sequence: u32,
) -> String {
    format!("{}: datagram {sequence} {}", shop.describe_flow(position), direction.as_str())
}
